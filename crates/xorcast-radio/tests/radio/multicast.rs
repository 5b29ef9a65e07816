//! Phones on UDP multicast, each in its own network namespace, joined by a bridge in another.
//! Requires `ip` and `ss` from iproute2.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::process::Command;
use std::time::Duration;

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use xorcast_proto::{CellId, ContentId, PhoneId};
use xorcast_radio::{MulticastConfig, Radio, RadioCommand, TransmitOutcome};

use crate::isolation::run_in_namespaces;
use crate::support::*;

fn run_ip(arguments: &str) -> String {
    let output = Command::new("ip").args(arguments.split(' ')).output().expect("iproute2 is installed");
    assert!(output.status.success(), "ip {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

struct Namespace(String);

impl Namespace {
    fn create(suffix: &str) -> Self {
        let name = format!("xorcast-{}-{suffix}", std::process::id());
        run_ip(&format!("netns add {name}"));
        Self(name)
    }

    fn run_ip(&self, arguments: &str) -> String {
        run_ip(&format!("-n {} {arguments}", self.0))
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        run_ip(&format!("netns delete {}", self.0));
    }
}

const CELL: Option<CellId> = Some(CellId(0));

struct Host {
    endpoint: Endpoint,
    cell: watch::Sender<Option<CellId>>,
    /// Its thread is in the namespace.
    runtime: Option<Runtime>,
    namespace: Namespace,
}

impl Host {
    /// Starts a radio without a network.
    async fn start(name: &str, phone: u8, interface: Ipv4Addr) -> Self {
        Self::start_with_rate(name, phone, interface, 8.0).await
    }

    async fn start_with_rate(name: &str, phone: u8, interface: Ipv4Addr, mbit_s: f64) -> Self {
        let namespace = Namespace::create(name);
        let file = std::fs::File::open(format!("/run/netns/{}", namespace.0)).unwrap();
        let enter_namespace =
            move || move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .on_thread_start(enter_namespace)
            .enable_all()
            .build()
            .unwrap();
        let group = SocketAddrV4::new(Ipv4Addr::new(239, 255, 0, 1), 7500);
        let config = MulticastConfig { phone: PhoneId(phone.into()), group, interface, mbit_s };
        let (cell, cell_receiver) = watch::channel(CELL);
        let radio = runtime.spawn(async move { Radio::open_multicast(config, cell_receiver) }).await.unwrap().unwrap();
        Self { endpoint: Endpoint::with_cell(radio, None).await, cell, runtime: Some(runtime), namespace }
    }

    /// Adds the interface `wlan{number}` with the address `192.0.2.{number}`, and waits until the bridge forwards.
    async fn add_interface(&self, switch: &Namespace, number: u8) {
        switch.run_ip(&format!("link add port{number} type veth peer name wlan{number} netns {}", self.namespace.0));
        switch.run_ip(&format!("link set port{number} master bridge0 up"));
        self.namespace.run_ip(&format!("address add 192.0.2.{number}/24 dev wlan{number}"));
        self.namespace.run_ip(&format!("link set wlan{number} up"));
        let wait_for_port = async {
            while !switch.run_ip(&format!("-details link show port{number}")).contains("state forwarding") {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, wait_for_port).await.unwrap();
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

async fn create_host(switch: &Namespace, phone: u8) -> Host {
    create_host_with_rate(switch, phone, 8.0).await
}

async fn create_host_with_rate(switch: &Namespace, phone: u8, mbit_s: f64) -> Host {
    let mut host = Host::start_with_rate(&phone.to_string(), phone, Ipv4Addr::new(192, 0, 2, phone), mbit_s).await;
    host.add_interface(switch, phone).await;
    host.endpoint.expect_events([Event::Cell(CELL)]).await;
    host
}

fn create_switch() -> Namespace {
    let switch = Namespace::create("switch");
    switch.run_ip("link add bridge0 up type bridge mcast_snooping 0");
    switch
}

#[tokio::test]
async fn phone_whose_datagrams_the_system_rejects_has_no_cell() {
    if run_in_namespaces() {
        return;
    }
    let (switch, mut host) = (create_switch(), Host::start("rejected", 1, Ipv4Addr::UNSPECIFIED).await);
    host.add_interface(&switch, 1).await;
    host.namespace.run_ip("route add default dev wlan1");
    host.endpoint.expect_events([Event::Cell(CELL)]).await;
    // Only the sending socket is bound to the wildcard address. A rule for its port leaves the route intact.
    let sockets =
        run_ip(&format!("netns exec {} ss --no-header --numeric --all --udp src 0.0.0.0/32", host.namespace.0));
    let port = sockets.split_whitespace().find_map(|field| field.strip_prefix("0.0.0.0:")).unwrap();
    host.namespace.run_ip(&format!("rule add ipproto udp sport {port} prohibit"));
    host.endpoint.radio.send_command(build_transmit(&[5], 1, None));
    host.endpoint
        .expect_events([Event::Confirmation(1, TransmitOutcome::Dropped), Event::Cell(None), Event::Cell(CELL)])
        .await;
}

#[tokio::test]
async fn multicast_follows_the_route_and_has_no_cell_without_one() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let mut sender = create_host(&switch, 4).await;
    let mut receiver = Host::start("roaming", 5, Ipv4Addr::UNSPECIFIED).await;
    receiver.endpoint.radio.send_command(build_subscribe(&[5]));
    for number in [5, 6] {
        receiver.add_interface(&switch, number).await;
        receiver.namespace.run_ip(&format!("route replace default dev wlan{number}"));
        if number == 6 {
            receiver.namespace.run_ip("link delete wlan5");
        }
        let wait_for_membership = async {
            while !receiver.namespace.run_ip(&format!("maddress show wlan{number}")).contains("239.255.0.1") {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, wait_for_membership).await.unwrap();
        receiver.endpoint.expect_events((number == 5).then_some(Event::Cell(CELL))).await;
        sender.endpoint.transmit_frames(&[5], 1, None).await;
        receiver.endpoint.expect_events([Event::Frame(4, 0)]).await;
    }
    sender.namespace.run_ip("link set wlan4 down");
    sender.endpoint.expect_events([Event::Cell(None)]).await;
    receiver.namespace.run_ip("link delete wlan6");
    receiver.endpoint.expect_events([Event::Cell(None)]).await;
}

#[tokio::test]
async fn multicast_delivers_by_subscription_addressee_and_cell_between_namespaces() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let mut sender = create_host(&switch, 1).await;
    let (mut first, mut second) = (create_host(&switch, 2).await, create_host(&switch, 3).await);
    first.endpoint.set_subscriptions(&[5]).await;
    second.endpoint.set_subscriptions(&[6]).await;

    sender.endpoint.transmit_frames(&[5, 6], 50, None).await;
    for receiver in [&mut first, &mut second] {
        receiver.endpoint.expect_events((0..50).map(|stripe| Event::Frame(1, stripe))).await;
    }

    // None of these frames may reach `first`: they are purged, not subscribed to, not addressed to it, or in cell 1.
    sender.endpoint.radio.send_command(build_transmit(&[5], 2, None));
    sender.endpoint.radio.send_command(RadioCommand::Purge);
    sender.endpoint.transmit_frames(&[7], 2, None).await;
    sender.endpoint.transmit_frames(&[5, 6], 2, Some(PhoneId(3))).await;
    second.endpoint.expect_events([Event::Frame(1, 0), Event::Frame(1, 1)]).await;
    second.cell.send_replace(Some(CellId(1)));
    second.endpoint.expect_events([Event::Cell(Some(CellId(1)))]).await;
    second.endpoint.transmit_frames(&[5], 2, None).await;
    for _ in 0..2 {
        sender.endpoint.transmit_frames(&[5], 1, None).await;
        first.endpoint.expect_events([Event::Frame(1, 0)]).await;
    }
}

#[tokio::test]
async fn frames_that_a_slow_link_cannot_carry_wait_where_a_purge_reaches_them() {
    /// The frames that the link carries in the 0.25 s that may follow an opt-out.
    const MAX_BACKLOG_FRAMES: usize = 1_000_000 / 8 / 4 / FRAME_BYTES;
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let (mut sender, mut receiver) = (create_host(&switch, 1).await, create_host(&switch, 2).await);
    receiver.endpoint.set_subscriptions(&[6]).await;
    let namespace = sender.namespace.0.clone();
    let run_tc = |arguments: &str| run_ip(&format!("netns exec {namespace} tc {arguments}"));
    run_tc("qdisc add dev wlan1 root tbf rate 1mbit burst 2000 limit 2000000");
    let count_backlog_frames = || -> usize {
        let statistics = run_tc("-statistics qdisc show dev wlan1");
        let field = statistics.split_whitespace().skip_while(|&field| field != "backlog").nth(2).unwrap();
        field.trim_end_matches('p').parse().unwrap()
    };

    // The pacer would send these within their lifetime.
    sender.endpoint.radio.send_command(build_transmit(&[5], 400, None));
    sender.endpoint.expect_events([DROPPED]).await;
    assert!(count_backlog_frames() <= MAX_BACKLOG_FRAMES);
    while count_backlog_frames() > 0 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    sender.endpoint.transmit_frames(&[6], 5, None).await;
    receiver.endpoint.expect_events((0..5).map(|stripe| Event::Frame(1, stripe))).await;
}

#[tokio::test]
async fn kernel_holds_one_frame_of_a_sender_with_a_small_share_of_the_medium() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let mut sender = create_host(&switch, 1).await;
    let namespace = sender.namespace.0.clone();
    let run_tc = |arguments: &str| run_ip(&format!("netns exec {namespace} tc {arguments}"));
    // Each of 40 senders has this share of 2 Mbit/s, so one frame takes the 0.25 s that may follow an opt-out.
    run_tc("qdisc add dev wlan1 root tbf rate 50kbit burst 2000 limit 2000000");
    sender.endpoint.radio.send_command(build_transmit(&[5], 12, None));
    sender.endpoint.expect_events([DROPPED]).await;
    let statistics = run_tc("-statistics -raw qdisc show dev wlan1");
    let field = statistics.split_whitespace().skip_while(|&field| field != "backlog").nth(1).unwrap();
    assert!(field.trim_end_matches('b').parse::<usize>().unwrap() < 2 * FRAME_BYTES, "{statistics}");
}

/// journal/bugs/kernel-frame-after-opt-out.md
#[tokio::test]
async fn kernel_holds_no_frame_of_a_drained_radio() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let sender = create_host(&switch, 1).await;
    let run_tc = |arguments: &str| run_ip(&format!("netns exec {} tc {arguments}", sender.namespace.0));
    // One frame takes 0.6 s.
    run_tc("qdisc add dev wlan1 root tbf rate 20kbit burst 2000 limit 2000000");
    let has_queued_frame = || {
        let statistics = run_tc("-statistics -raw qdisc show dev wlan1");
        let field = statistics.split_whitespace().skip_while(|&field| field != "backlog").nth(1).unwrap();
        field.trim_end_matches('b').parse::<usize>().unwrap() >= FRAME_BYTES
    };
    let radio = sender.endpoint.radio.get_sender();
    let fill_queue = async {
        while !has_queued_frame() {
            radio.send_command(build_transmit(&[5], 12, None));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, fill_queue).await.unwrap();
    radio.send_command(RadioCommand::Purge);
    tokio::time::timeout(TEST_TIMEOUT, radio.wait_until_drained()).await.unwrap();
    assert!(!has_queued_frame());
}

#[tokio::test]
async fn frames_expire_while_the_sender_is_suspended() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let mut sender = create_host(&switch, 1).await;
    // At the first confirmation, the pacer has the second batch, which needs 0.4 s of airtime.
    let frame_count = (400_000 / FRAME_BYTES) as u16;
    for command in [build_transmit(&[5], 20, None), build_transmit(&[5], frame_count, None)] {
        sender.endpoint.radio.send_command(command);
    }
    sender.endpoint.expect_events([SENT]).await;
    // This blocks the runtime's only thread.
    sender.runtime.as_ref().unwrap().spawn(async { std::thread::sleep(Duration::from_secs(1)) });
    sender.endpoint.expect_events([DROPPED]).await;
}

#[tokio::test]
async fn phone_is_a_member_of_the_group_only_while_it_has_subscriptions() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let (mut sender, mut receiver) = (create_host(&switch, 1).await, create_host(&switch, 2).await);
    let is_member = |host: &Host, name: &str| host.namespace.run_ip(&format!("maddress show {name}")).contains("239.");
    let collect = |pieces: &[u16]| RadioCommand::SubscribePieces {
        content: ContentId(5),
        pieces: pieces.iter().copied().collect(),
    };
    for (start, end) in [(build_subscribe(&[5]), build_subscribe(&[])), (collect(&[0]), collect(&[]))] {
        receiver.endpoint.radio.send_command(start);
        receiver.endpoint.transmit_frames(&[], 0, None).await;
        sender.endpoint.transmit_frames(&[5], 1, None).await;
        receiver.endpoint.expect_events([Event::Frame(1, 0)]).await;
        assert!(is_member(&receiver, "wlan2") && !is_member(&sender, "wlan1"));
        receiver.endpoint.radio.send_command(end);
        let wait_for_leave = async {
            while is_member(&receiver, "wlan2") {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, wait_for_leave).await.unwrap();
    }
}

/// Returns how many packets the host has given to its interface. A batch counts as one.
fn count_sends(host: &Host) -> usize {
    let path = "/sys/class/net/wlan1/statistics/tx_packets";
    run_ip(&format!("netns exec {} cat {path}", host.namespace.0)).trim().parse().unwrap()
}

#[tokio::test]
async fn fast_link_carries_frames_in_batches_unless_its_mtu_is_small() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let (mut sender, mut receiver) = (create_host_with_rate(&switch, 1, 1600.0).await, create_host(&switch, 2).await);
    receiver.endpoint.set_subscriptions(&[5]).await;
    for mtu in [1500, 900] {
        sender.namespace.run_ip(&format!("link set wlan1 mtu {mtu}"));
        let initial_count = count_sends(&sender);
        for _ in 0..40 {
            // The frames of the two clips have the same length, and only the second ones are subscribed to.
            let RadioCommand::Transmit { frames, .. } = build_transmit(&[6], 3, None) else { unreachable!() };
            sender.endpoint.radio.send_command(RadioCommand::Transmit { frames, confirmation: None });
            sender.endpoint.transmit_frames(&[5], 40, None).await;
            receiver.endpoint.expect_events((0..40).map(|stripe| Event::Frame(1, stripe))).await;
        }
        assert_eq!(count_sends(&sender) - initial_count < 40 * 40, mtu == 1500);
    }
}

#[tokio::test]
async fn opt_out_waits_for_the_batch_on_a_link_that_has_slowed_and_the_next_sends_are_single() {
    if run_in_namespaces() {
        return;
    }
    let switch = create_switch();
    let mut sender = create_host_with_rate(&switch, 1, 1600.0).await;
    let namespace = sender.namespace.0.clone();
    let run_tc = |arguments: &str| run_ip(&format!("netns exec {namespace} tc {arguments}"));
    let count_queued_frames = || {
        let statistics = run_tc("-statistics -raw qdisc show dev wlan1");
        let field = statistics.split_whitespace().skip_while(|&field| field != "backlog").nth(1).unwrap();
        field.trim_end_matches('b').parse::<usize>().unwrap() / FRAME_BYTES
    };
    sender.endpoint.transmit_frames(&[5], 1000, None).await;
    // A batch takes 1 s.
    run_tc("qdisc add dev wlan1 root tbf rate 200kbit burst 2000 limit 2000000");
    for max_frame_count in [25, 1] {
        sender.endpoint.radio.send_command(build_transmit(&[5], 1000, None));
        sender.endpoint.expect_events([DROPPED]).await;
        assert!(count_queued_frames() <= max_frame_count);
        sender.endpoint.radio.send_command(RadioCommand::Purge);
        tokio::time::timeout(TEST_TIMEOUT, sender.endpoint.radio.get_sender().wait_until_drained()).await.unwrap();
        assert_eq!(count_queued_frames(), 0);
    }
}
