use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use xorcast_cluster::{ClusterSetup, Topology, reserve_loopback_address};
use xorcast_config::{Address, RadioConfig};
use xorcast_net::*;
use xorcast_proto::{CellId, PhoneId, VenueParameters};
use xorcast_radio::*;

use crate::support::*;

/// Returns a lossless venue with cells 0 and 1 on one server and cell 2 on another.
fn generate_setup() -> ClusterSetup {
    let mut topology = Topology::allocate_loopback(1, 1, 2).unwrap();
    topology.radios.push(RadioConfig { address: reserve_loopback_address().unwrap(), cells: 2..3 });
    let venue = VenueParameters { cell_count: 3, bus_mbit_s: 8.0, bus_loss: 0.0, ..VenueParameters::reference(50) };
    ClusterSetup::generate(venue, topology).unwrap()
}

fn build_options(index: usize) -> BusServerOptions {
    BusServerOptions {
        index,
        seed: 0,
        loss_burst_frames: 1.0,
        frame_log: None,
        sender_log: None,
        traffic_log: None,
        command_log: None,
    }
}

/// The returned future stops the server.
fn start_server(setup: &ClusterSetup, options: BusServerOptions) -> impl Future<Output = ()> + use<> {
    let (shutdown_sender, shutdown) = oneshot::channel::<()>();
    let server = BusServer::bind(setup.config.clone(), &setup.radio, options).unwrap();
    let task = tokio::spawn(server.serve(async { _ = shutdown.await }));
    async {
        drop(shutdown_sender);
        task.await.unwrap();
    }
}

async fn connect_phone(setup: &ClusterSetup, phone: u64, expected_cell: u32) -> Endpoint {
    let token = setup.issue_token(Scope::Phone(PhoneId(phone)));
    Endpoint::new(Radio::connect_to_bus(&setup.config, token, CellId(0)).unwrap(), expected_cell).await
}

async fn connect_operator(setup: &ClusterSetup) -> RadioControlClient {
    RadioControlClient::connect(&setup.config, &setup.issue_token(Scope::Operator)).await.unwrap()
}

async fn wait_for_phone_count(control: &mut RadioControlClient, cell: usize, phone_count: u32) {
    let poll_statistics = async {
        while control.get_statistics().await.unwrap()[cell].phone_count != phone_count {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll_statistics).await.unwrap();
}

#[tokio::test]
async fn frames_arrive_with_the_sender_of_the_token_and_use_contiguous_airtime() {
    let (setup, directory) = (generate_setup(), tempfile::tempdir().unwrap());
    let [frame_log, sender_log, traffic_log, command_log] =
        ["frames", "senders", "traffic", "commands"].map(|name| Some(directory.path().join(name)));
    let stop_server =
        start_server(&setup, BusServerOptions { frame_log, sender_log, traffic_log, command_log, ..build_options(0) });
    let (mut sender, mut receiver) = (connect_phone(&setup, u64::MAX, 0).await, connect_phone(&setup, 2, 0).await);
    receiver.set_subscriptions(&[5]).await;
    sender.transmit_frames(&[5, 6], 300, None).await;
    receiver.expect_events((0..300).map(|stripe| Event::Frame(u64::MAX, stripe))).await;
    stop_server.await;

    let read_log = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    assert_eq!(read_log("senders"), format!("{},300000\n", u64::MAX));
    let suffix = format!(",0,{},1000,2,1", u64::MAX);
    let parse_time = |line: &str| line.strip_suffix(&suffix).unwrap().replace('.', "").parse::<u64>().unwrap();
    let times_us = Vec::from_iter(read_log("frames").lines().map(parse_time));
    assert_eq!(times_us, Vec::from_iter((times_us[0]..).step_by(1000).take(300)));
    let mut expected_traffic = String::new();
    for times_us in times_us.chunk_by(|left, right| left / 1_000_000 == right / 1_000_000) {
        let [first_s, last_s] = [times_us[0], times_us[times_us.len() - 1]].map(|time_us| time_us as f64 / 1e6);
        let byte_count = 1000 * times_us.len();
        expected_traffic += &format!("{first_s:.6},{last_s:.6},0,{},{byte_count},1000,{byte_count},0\n", u64::MAX);
    }
    assert_eq!(read_log("traffic"), expected_traffic);
    let (commands, suffix) = (read_log("commands"), format!(",{},transmit,300", u64::MAX));
    let times = commands.lines().find_map(|line| line.strip_suffix(&suffix)).unwrap().replace('.', "");
    let command_times_us = times.split(',').map(|time| time.parse::<u64>().unwrap());
    assert!(command_times_us.chain([times_us[0]]).is_sorted(), "{commands}");
    assert!(commands.contains(&format!(",{},purge,0\n", u64::MAX)), "{commands}");
}

#[tokio::test]
async fn moved_phone_keeps_its_subscriptions_within_and_across_servers() {
    let setup = generate_setup();
    let _servers = [0, 1].map(|index| start_server(&setup, build_options(index)));
    let mut control = connect_operator(&setup).await;
    control.set_phone_cells(&[1, 2].map(|cell| (PhoneId(cell.into()), Some(CellId(cell))))).await.unwrap();
    let mut receiver = connect_phone(&setup, 9, 0).await;
    receiver.set_subscriptions(&[5]).await;
    let mut previous_sender = connect_phone(&setup, 10, 0).await;
    for cell in [1, 2] {
        let mut sender = connect_phone(&setup, cell.into(), cell).await;
        control.set_phone_cells(&[(PhoneId(9), Some(CellId(cell)))]).await.unwrap();
        receiver.expect_events([Event::Cell(Some(CellId(cell)))]).await;
        receiver.transmit_frames(&[], 0, None).await;
        previous_sender.transmit_frames(&[5], 1, None).await;
        sender.transmit_frames(&[5], 1, None).await;
        receiver.expect_events([Event::Frame(cell.into(), 0)]).await;
        previous_sender = sender;
    }
    control.set_phone_cells(&[(PhoneId(9), None)]).await.unwrap();
    receiver.expect_events([Event::Cell(None)]).await;
}

/// journal/bugs/mover-claims-previous-radio.md
#[tokio::test]
async fn moved_phone_reports_the_loss_of_its_radio_before_the_handshake_with_a_stopped_server_times_out() {
    let setup = generate_setup();
    let _server = start_server(&setup, build_options(0));
    // Like a stopped process, it accepts connections and never answers.
    let _stopped_server = BusServer::bind(setup.config.clone(), &setup.radio, build_options(1)).unwrap();
    let mut config = setup.config.clone();
    config.radios.truncate(1);
    let mut control = RadioControlClient::connect(&config, &setup.issue_token(Scope::Operator)).await.unwrap();
    let mut phone = connect_phone(&setup, 9, 0).await;
    control.set_phone_cells(&[(PhoneId(9), Some(CellId(2)))]).await.unwrap();
    tokio::time::timeout(Duration::from_secs(5), phone.expect_events([Event::Cell(None)])).await.unwrap();
}

#[tokio::test]
async fn operator_sets_rate_and_loss_and_a_disconnection_purges_frames() {
    let setup = generate_setup();
    let _servers = [0, 1].map(|index| start_server(&setup, build_options(index)));
    let mut control = connect_operator(&setup).await;
    control.set_phone_loss(PhoneId(3), 0.0).await.unwrap();
    control.set_loss(None, 1.0).await.unwrap();
    control.set_rate(Some(CellId(0)), 0.0).await.unwrap();
    let (mut sender, mut lossy) = (connect_phone(&setup, 1, 0).await, connect_phone(&setup, 2, 0).await);
    let (mut lossless, mut crashing) = (connect_phone(&setup, 3, 0).await, connect_phone(&setup, 4, 0).await);
    lossy.set_subscriptions(&[5]).await;
    lossless.set_subscriptions(&[5]).await;
    crashing.radio.send_command(build_transmit(&[5], 1, None));
    tokio::time::sleep(Duration::from_millis(250)).await;
    crashing.radio.send_command(build_transmit(&[5], 1, None));
    crashing.expect_events([DROPPED]).await;
    drop(crashing);
    wait_for_phone_count(&mut control, 0, 3).await;

    control.set_rate(None, 8.0).await.unwrap();
    sender.transmit_frames(&[5], 1, None).await;
    lossless.expect_events([Event::Frame(1, 0)]).await;
    // A frame would precede this confirmation.
    lossy.transmit_frames(&[], 0, None).await;
    assert_eq!(control.get_statistics().await.unwrap()[0].frame_count, 1);
}

#[tokio::test]
async fn phone_reconnects_after_a_server_restart() {
    // A child that another test starts holds a copy of this process's listener until its `exec`, which blocks the restart.
    #[cfg(target_os = "linux")]
    if crate::isolation::run_in_namespaces() {
        return;
    }
    let setup = generate_setup();
    let stop_server = start_server(&setup, build_options(0));
    let mut phone = connect_phone(&setup, 1, 0).await;
    phone.set_subscriptions(&[5]).await;
    stop_server.await;
    let _server = start_server(&setup, build_options(0));
    phone.expect_events([Event::Cell(None), Event::Cell(Some(CellId(0)))]).await;
    phone.radio.send_command(build_transmit(&[5], 1, None));
    phone.expect_events([Event::Frame(1, 0), SENT]).await;
}

/// Returns the address of a TCP proxy for `server_address`, and the bytes that its clients have sent.
fn start_recording_proxy(server_address: Address) -> (Address, Arc<Mutex<Vec<u8>>>) {
    let (address, sent_bytes) = (reserve_loopback_address().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let (listener, recording) = (address.listen().unwrap(), sent_bytes.clone());
    tokio::spawn(async move {
        loop {
            let (mut client_reader, mut client_writer) = accept_connection(&listener).await.0.into_split();
            let (mut server_reader, mut server_writer) = server_address.connect().await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut client_writer).await });
            let (recording, mut buffer) = (recording.clone(), [0; 4096]);
            tokio::spawn(async move {
                while let Ok(byte_count @ 1..) = client_reader.read(&mut buffer).await {
                    recording.lock().unwrap().extend(&buffer[..byte_count]);
                    server_writer.write_all(&buffer[..byte_count]).await.unwrap();
                }
            });
        }
    });
    (address, sent_bytes)
}

#[tokio::test]
async fn tokens_are_encrypted_and_frames_are_not() {
    let mut setup = generate_setup();
    let _servers = [0, 1].map(|index| start_server(&setup, build_options(index)));
    let (proxy_address, sent_bytes) = start_recording_proxy(setup.config.radios[0].address.clone());
    setup.config.radios[0].address = proxy_address;
    let [phone_token, operator_token] =
        [Scope::Phone(PhoneId(1)), Scope::Operator].map(|scope| setup.issue_token(scope));
    let radio = Radio::connect_to_bus(&setup.config, phone_token.clone(), CellId(0)).unwrap();
    Endpoint::new(radio, 0).await.transmit_frames(&[5], 2, None).await;
    RadioControlClient::connect(&setup.config, &operator_token).await.unwrap().get_statistics().await.unwrap();

    let was_sent = |bytes: &[u8]| sent_bytes.lock().unwrap().windows(bytes.len()).any(|window| window == bytes);
    assert!(was_sent(&[1; 900]), "the payload of stripe 1");
    assert!(!was_sent(phone_token.as_str().as_bytes()) && !was_sent(operator_token.as_str().as_bytes()));
}

#[tokio::test]
async fn client_refuses_a_server_without_the_radio_certificate() {
    let mut setup = generate_setup();
    setup.radio.tls = setup.origin.tls.clone();
    let _server = start_server(&setup, build_options(0));
    let error = RadioControlClient::connect(&setup.config, &setup.issue_token(Scope::Operator)).await.err().unwrap();
    assert!(error.to_string().contains("certificate"), "{error}");
}

#[tokio::test]
async fn control_requires_an_operator_token_and_valid_values() {
    let setup = generate_setup();
    let _servers = [0, 1].map(|index| start_server(&setup, build_options(index)));
    for (token, expected) in [
        (generate_setup().issue_token(Scope::Operator), TokenError::InvalidSignature),
        (setup.issue_token(Scope::Editor), TokenError::WrongScope),
        (setup.issue_token(Scope::Phone(PhoneId(1))), TokenError::WrongScope),
    ] {
        let message = RadioControlClient::connect(&setup.config, &token).await.err().unwrap().to_string();
        assert!(message.ends_with(&expected.to_string()), "{message}");
    }
    let mut control = connect_operator(&setup).await;
    for (result, expected) in [
        (control.set_loss(None, 1.5).await, "loss is 1.5"),
        (control.set_rate(None, f64::NAN).await, "rate is NaN"),
        (control.set_phone_cells(&[(PhoneId(1), Some(CellId(3)))]).await, "cell 3 does not exist"),
    ] {
        assert!(result.unwrap_err().to_string().contains(expected));
    }
}
