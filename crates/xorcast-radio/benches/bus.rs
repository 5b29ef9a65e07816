//! The cost of one frame in the bus and in the bus server. journal/radio-bus.md has the rooflines.

use std::io::{Read, Write};
use std::time::Duration;

use divan::Bencher;
use divan::counter::ItemsCount;
use rustix::time::{ClockId, clock_gettime};
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_net::Scope;
use xorcast_proto::{CellId, ContentId, FrameHeader, PhoneId, RoundTag, Term, Timestamp, VenueParameters};
use xorcast_radio::*;

const CLIP_COUNT: u32 = 36;
/// Each frame has three terms, so six phones receive it.
const REQUESTERS_PER_CLIP: u32 = 2;
const PAYLOAD_BYTES: usize = 1344;

/// Returns one transmission for three of the clips.
fn build_transmit(index: u32, stripe_count: u16, payload_bytes: usize) -> RadioCommand {
    let terms = (0..3).map(|term| Term { content: ContentId((3 * index + term) % CLIP_COUNT), piece: 1000 }).collect();
    let (mut header, mut frames) = (FrameHeader { round: RoundTag(0), stripe: 0, terms }, FrameBatchBuilder::default());
    for stripe in 0..stripe_count {
        header.stripe = stripe;
        frames.push_frame(None, &header, &vec![0; payload_bytes]);
    }
    RadioCommand::Transmit { frames: frames.build(), confirmation: None }
}

struct NullSink;

impl BusSink for NullSink {
    fn deliver_event(&mut self, _time: Timestamp, _receiver: PhoneId, event: RadioEvent<'_>) {
        divan::black_box(event);
    }
}

/// A round of 300 one-frame orders, as in the simulator.
#[divan::bench]
fn state_machine(bencher: Bencher) {
    let mut bus = Bus::new(BusConfig {
        mbit_s: 32.0,
        loss: 0.05,
        loss_burst_frames: 8.0,
        turnaround: Duration::ZERO,
        nominal_payload_bytes: Some(PAYLOAD_BYTES as u32),
        seed: 0,
    });
    let mut now = Timestamp(0);
    (0..1000).for_each(|phone| bus.attach_phone(PhoneId(phone), Station::default()));
    for phone in 0..CLIP_COUNT * REQUESTERS_PER_CLIP {
        bus.handle_command(now, PhoneId(phone.into()), RadioCommand::Subscribe(vec![ContentId(phone % CLIP_COUNT)]));
    }
    let commands = Vec::from_iter((0..300).map(|index| build_transmit(index, 1, 4)));
    bencher.counter(ItemsCount::new(commands.len())).bench_local(|| {
        (100..).zip(&commands).for_each(|(phone, command)| bus.handle_command(now, PhoneId(phone), command.clone()));
        now += Duration::from_millis(110);
        bus.advance_time(now, &mut NullSink);
    });
}

/// Returns the CPU time of the other threads, and of this one.
fn read_cpu_clocks() -> (Duration, Duration) {
    let read_clock = |clock| Duration::try_from(clock_gettime(clock)).unwrap();
    let thread_time = read_clock(ClockId::ThreadCPUTime);
    (read_clock(ClockId::ProcessCPUTime) - thread_time, thread_time)
}

/// A round of 300 orders (102 ms of airtime) through the server. One thread runs it, and another its 372 clients.
/// The argument is the scale: an order has 1 frame at scale 50, and 50 frames at scale 1.
#[divan::bench(args = [50, 1], sample_count = 30, sample_size = 1)]
fn server_and_clients(bencher: Bencher, scale: u64) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _guard = runtime.enter();
    let venue = VenueParameters { bus_loss: 0.0, ..VenueParameters::reference(scale) };
    let stripe_count = venue.geometry.stripe_count;
    let setup = ClusterSetup::generate(venue, Topology::allocate_loopback(1, 1, 1).unwrap()).unwrap();
    let options = BusServerOptions {
        index: 0,
        seed: 0,
        loss_burst_frames: 1.0,
        frame_log: None,
        sender_log: None,
        traffic_log: None,
        command_log: None,
    };
    let server_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let server =
        server_runtime.block_on(async { BusServer::bind(setup.config.clone(), &setup.radio, options).unwrap() });
    server_runtime.spawn(server.serve(std::future::pending()));
    let connect_phone = |phone: u32| {
        let token = setup.issue_token(Scope::Phone(PhoneId(phone.into())));
        let mut radio = Radio::connect_to_bus(&setup.config, token, CellId(0)).unwrap();
        runtime.block_on(radio.receive_events());
        radio
    };
    let senders = Vec::from_iter(
        (0..300).map(|index| (connect_phone(index), build_transmit(index, stripe_count, PAYLOAD_BYTES))),
    );
    let frame_count = senders.len() * usize::from(stripe_count);
    let (completion_sender, mut completions) = tokio::sync::mpsc::unbounded_channel();
    for index in 0..CLIP_COUNT * REQUESTERS_PER_CLIP {
        let (mut radio, completion_sender) = (connect_phone(1000 + index), completion_sender.clone());
        radio.send_command(RadioCommand::Subscribe(vec![ContentId(index % CLIP_COUNT)]));
        radio.send_command(RadioCommand::Transmit { frames: FrameBatch::default(), confirmation: Some(0) });
        runtime.block_on(radio.receive_events());
        tokio::spawn(
            async move { while completion_sender.send(radio.receive_events().await.iter().count()).is_ok() {} },
        );
    }
    let mut cpu_times = Vec::new();
    bencher.counter(ItemsCount::new(frame_count)).bench_local(|| {
        let (server_start, clients_start) = read_cpu_clocks();
        runtime.block_on(async {
            senders.iter().for_each(|(radio, command)| radio.send_command(command.clone()));
            let mut missing_count = frame_count * 3 * REQUESTERS_PER_CLIP as usize;
            while missing_count > 0 {
                missing_count -= completions.recv().await.unwrap();
            }
        });
        let (server_end, clients_end) = read_cpu_clocks();
        cpu_times.push([server_end - server_start, clients_end - clients_start].map(|time| time / frame_count as u32));
    });
    // The elapsed time includes the server's batching delay.
    cpu_times.sort();
    eprintln!("CPU time per frame [server, clients]: {:?}", cpu_times[cpu_times.len() / 2]);
}

/// The roofline's unit: one write and one read of this many bytes on a loopback TCP connection.
#[divan::bench(args = [1400, 35_000, 70_000])]
fn loopback_transfer(bencher: Bencher, byte_count: usize) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut writer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    writer.set_nodelay(true).unwrap();
    let (mut reader, mut bytes) = (listener.accept().unwrap().0, vec![0; byte_count]);
    bencher.bench_local(|| writer.write_all(&bytes).and_then(|()| reader.read_exact(&mut bytes)).unwrap());
}

fn main() {
    divan::main();
}
