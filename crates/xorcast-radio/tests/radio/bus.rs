use std::time::Duration;

use xorcast_proto::cbor::{decode_cbor, encode_cbor};
use xorcast_proto::{PhoneId, Timestamp};
use xorcast_radio::*;

use crate::support::*;

/// A frame takes 1 ms.
const CONFIG: BusConfig = BusConfig {
    mbit_s: 8.0,
    loss: 0.0,
    loss_burst_frames: 1.0,
    turnaround: Duration::ZERO,
    nominal_payload_bytes: None,
    seed: 1,
};

#[derive(Default)]
struct Log {
    /// Microseconds, receiver and event.
    events: Vec<(u64, u64, Event)>,
    records: Vec<FrameRecord>,
}

impl BusSink for Log {
    fn deliver_event(&mut self, time: Timestamp, receiver: PhoneId, event: RadioEvent<'_>) {
        self.events.push((time.0, receiver.0, event.into()));
    }

    fn record_frame(&mut self, record: FrameRecord) {
        self.records.push(record);
    }
}

struct Fixture {
    bus: Bus,
    log: Log,
}

impl Fixture {
    /// Attaches phones 0 to 4.
    fn new(config: BusConfig) -> Self {
        let mut bus = Bus::new(config);
        (0..5).for_each(|phone| bus.attach_phone(PhoneId(phone), Station::default()));
        Self { bus, log: Log::default() }
    }

    fn advance_to(&mut self, time_us: u64) -> Timestamp {
        self.bus.advance_time(Timestamp(time_us), &mut self.log);
        Timestamp(time_us)
    }

    fn send_command(&mut self, time_us: u64, phone: u64, command: RadioCommand) {
        let now = self.advance_to(time_us);
        self.bus.handle_command(now, PhoneId(phone), command);
    }

    /// Returns each frame's start in microseconds, and its sender.
    fn drain_queue(&mut self) -> Vec<(u64, u64)> {
        while let Some(timeout) = self.bus.next_timeout() {
            self.advance_to(timeout.0);
        }
        self.log.records.iter().map(|record| (record.started_at.0, record.sender.0)).collect()
    }
}

#[test]
fn frames_share_airtime_in_order_with_turnaround_and_without_idle_credit() {
    let mut fixture = Fixture::new(BusConfig { turnaround: Duration::from_micros(60), ..CONFIG });
    fixture.send_command(0, 0, build_transmit(&[1], 2, None));
    fixture.send_command(500, 1, build_transmit(&[1], 1, None));
    fixture.send_command(50_000, 1, build_transmit(&[1], 2, None));
    assert_eq!(fixture.drain_queue(), [(0, 0), (1000, 0), (2060, 1), (50_000, 1), (51_000, 1)]);
    assert_eq!(fixture.log.events, [(2000, 0, SENT), (3060, 1, SENT), (52_000, 1, SENT)]);
}

#[test]
fn nominal_payload_is_charged_without_rounding_to_microseconds() {
    let mut fixture = Fixture::new(BusConfig { mbit_s: 1600.0, nominal_payload_bytes: Some(1344), ..CONFIG });
    fixture.send_command(0, 0, build_transmit(&[1], 100, None));
    fixture.drain_queue();
    assert!(fixture.log.records.iter().all(|record| record.frame_bytes == 1350));
    assert_eq!(fixture.log.events, [(675, 0, SENT)]);
}

#[test]
fn frame_reaches_each_subscriber_once_or_only_its_addressee() {
    let mut fixture = Fixture::new(CONFIG);
    for (phone, contents) in [(0, &[1][..]), (1, &[1, 2]), (2, &[2]), (3, &[1]), (3, &[3])] {
        fixture.send_command(0, phone, build_subscribe(contents));
    }
    fixture.send_command(0, 0, build_transmit(&[1, 2, 1], 1, None));
    fixture.send_command(0, 4, build_transmit(&[2], 1, Some(PhoneId(2))));
    fixture.send_command(0, 99, build_transmit(&[2], 1, None));
    fixture.drain_queue();
    fixture.log.events.retain(|&(.., event)| event != SENT);
    let (first, second) = (Event::Frame(0, 0), Event::Frame(4, 0));
    assert_eq!(fixture.log.events, [(1000, 0, first), (1000, 1, first), (1000, 2, first), (2000, 2, second)]);
    let counts = fixture.log.records.iter().map(|record| (record.clip_count, record.receiver_count));
    assert_eq!(Vec::from_iter(counts), [(2, 2), (1, 1)]);
}

#[test]
fn frames_expire_in_a_long_queue_and_during_an_outage() {
    let mut fixture = Fixture::new(CONFIG);
    fixture.send_command(0, 0, build_transmit(&[1], 600, None));
    assert_eq!(fixture.drain_queue().len(), 501);
    fixture.bus.set_rate(Timestamp(1_000_000), 0.0);
    fixture.send_command(1_000_000, 1, build_transmit(&[1], 1, None));
    fixture.send_command(1_400_000, 2, build_transmit(&[1], 1, None));
    let now = fixture.advance_to(1_600_000);
    fixture.bus.set_rate(now, 4.0);
    fixture.drain_queue();
    assert_eq!(fixture.log.events, [(501_000, 0, DROPPED), (1_500_000, 1, DROPPED), (1_602_000, 2, SENT)]);
}

#[test]
fn purge_and_detach_stop_a_sender_at_once() {
    let mut fixture = Fixture::new(CONFIG);
    [0, 1, 0, 2].into_iter().for_each(|phone| fixture.send_command(0, phone, build_transmit(&[1], 2, None)));
    fixture.send_command(1500, 0, RadioCommand::Purge);
    let now = fixture.advance_to(2600);
    fixture.bus.detach_phone(now, PhoneId(1));
    assert_eq!(fixture.drain_queue(), [(0, 0), (1500, 1), (2600, 2), (3600, 2)]);
    assert_eq!(fixture.log.events, [(4600, 2, SENT)]);
}

#[test]
fn station_keeps_its_subscriptions_and_loss_in_another_cell() {
    let [mut old_cell, mut new_cell] = [CONFIG; 2].map(Fixture::new);
    old_cell.bus.set_phone_loss(PhoneId(2), 1.0);
    for phone in [1, 2] {
        old_cell.send_command(0, phone, build_subscribe(&[1]));
        new_cell.bus.attach_phone(PhoneId(phone), old_cell.bus.detach_phone(Timestamp(0), PhoneId(phone)).unwrap());
    }
    for fixture in [&mut old_cell, &mut new_cell] {
        fixture.send_command(0, 0, build_transmit(&[1], 1, None));
        fixture.drain_queue();
    }
    assert_eq!(old_cell.log.events, [(1000, 0, SENT)]);
    assert_eq!(new_cell.log.events, [(1000, 1, Event::Frame(0, 0)), (1000, 0, SENT)]);
}

/// Returns the mean loss and the mean burst length of a receiver that subscribes to every `stride`-th frame.
fn measure_loss(loss: f64, loss_burst_frames: f64, stride: u16) -> (f64, f64) {
    let mut fixture = Fixture::new(BusConfig { mbit_s: 1e6, loss_burst_frames, ..CONFIG });
    fixture.bus.set_loss(loss);
    fixture.send_command(0, 1, build_subscribe(&[1]));
    let commands = [build_transmit(&[1], 1, None), build_transmit(&[2], stride - 1, None)];
    let mut losses = Vec::new();
    for time_us in 0..200_000 {
        commands.iter().for_each(|command| fixture.send_command(time_us, 0, command.clone()));
        fixture.advance_to(time_us + 1);
        losses.push(std::mem::take(&mut fixture.log).records[0].receiver_count == 0);
    }
    let loss_count = losses.iter().filter(|&&is_lost| is_lost).count() as f64;
    let burst_count = losses.windows(2).filter(|pair| *pair == [false, true]).count() as f64;
    (loss_count / losses.len() as f64, loss_count / burst_count)
}

#[test]
fn loss_has_the_configured_mean_and_burst_length_over_all_frames() {
    // With a stride of 5, a burst continues with probability 0.05 + 0.95 * (1 - 1 / (8 * 0.95))^5.
    for (loss, burst_frames, stride, expected_burst) in
        [(0.05, 8.0, 1, 8.0), (0.4, 8.0, 1, 8.0), (0.2, 1.0, 1, 1.25), (0.05, 8.0, 5, 2.08)]
    {
        let (actual_loss, actual_burst) = measure_loss(loss, burst_frames, stride);
        assert!((actual_loss / loss - 1.0).abs() < 0.1, "loss is {actual_loss}; expected {loss}");
        assert!(
            (actual_burst / expected_burst - 1.0).abs() < 0.1,
            "burst is {actual_burst}; expected {expected_burst}"
        );
    }
}

#[test]
fn arbitrary_batch_bytes_are_confirmed_once() {
    let (mut fixture, mut rng) = (Fixture::new(CONFIG), fastrand::Rng::with_seed(1));
    for _ in 0..10_000 {
        let bytes: Vec<u8> = (0..rng.usize(..40)).map(|_| [0, 8, 0x11, rng.u8(..)][rng.usize(..4)]).collect();
        let frames = decode_cbor(&encode_cbor(&minicbor::bytes::ByteVec::from(bytes))).unwrap().unwrap();
        fixture.send_command(0, 0, RadioCommand::Transmit { frames, confirmation: Some(1) });
    }
    fixture.drain_queue();
    assert_eq!(fixture.log.events.len(), 10_000);
}
