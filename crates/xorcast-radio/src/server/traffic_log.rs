//! Counters of each sender's frames, from which `xorcast check` verifies consent and the rate cap without a frame log.

use rustc_hash::FxHashMap;
use xorcast_net::RecordLog;
use xorcast_proto::{CellId, PhoneId, Timestamp};

use crate::{FrameRecord, RadioCommand};

/// The senders of one cell in one second of Unix time.
#[derive(Default)]
pub(super) struct TrafficCounters {
    second: u64,
    by_sender: FxHashMap<PhoneId, SenderTraffic>,
}

#[derive(Default)]
struct SenderTraffic {
    first_frame_at: Option<Timestamp>,
    last_frame_at: Timestamp,
    sent_bytes: u64,
    max_frame_bytes: u32,
    xor_received_bytes: u64,
    plain_received_bytes: u64,
}

/// Displays a Unix time in seconds.
pub(super) struct UnixTime(pub Timestamp);

impl std::fmt::Display for UnixTime {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{:06}", self.0.0 / 1_000_000, self.0.0 % 1_000_000)
    }
}

/// Records when frames left `phone`, and when it purged them. Either can precede the server's read by any time.
pub(super) fn log_command(log: &RecordLog, phone: PhoneId, command: &RadioCommand, sent_at: Timestamp) {
    let (kind, frame_count) = match command {
        RadioCommand::Transmit { frames, .. } => ("transmit", frames.iter().count()),
        RadioCommand::Purge => ("purge", 0),
        _ => return,
    };
    let [sent_s, received_s] = [sent_at, xorcast_net::get_timestamp()].map(UnixTime);
    log.append(format_args!("{sent_s},{received_s},{phone},{kind},{frame_count}"));
}

impl TrafficCounters {
    pub fn add_frame(&mut self, cell: CellId, frame: &FrameRecord, log: &RecordLog) {
        let second = frame.started_at.0 / 1_000_000;
        if std::mem::replace(&mut self.second, second) != second {
            self.flush_rows(cell, log);
        }
        let traffic = self.by_sender.entry(frame.sender).or_default();
        traffic.first_frame_at.get_or_insert(frame.started_at);
        traffic.last_frame_at = frame.started_at;
        traffic.sent_bytes += u64::from(frame.frame_bytes);
        traffic.max_frame_bytes = traffic.max_frame_bytes.max(frame.frame_bytes);
        let received_bytes =
            if frame.clip_count > 1 { &mut traffic.xor_received_bytes } else { &mut traffic.plain_received_bytes };
        *received_bytes += u64::from(frame.frame_bytes) * u64::from(frame.receiver_count);
    }

    pub fn flush_rows(&mut self, cell: CellId, log: &RecordLog) {
        for (sender, traffic) in self.by_sender.drain() {
            let SenderTraffic { sent_bytes, max_frame_bytes, xor_received_bytes, plain_received_bytes, .. } = traffic;
            let [first_s, last_s] = [traffic.first_frame_at.unwrap_or_default(), traffic.last_frame_at].map(UnixTime);
            log.append(format_args!(
                "{first_s},{last_s},{cell},{sender},{sent_bytes},{max_frame_bytes},{xor_received_bytes},{plain_received_bytes}"
            ));
        }
    }
}
