//! The `statistics` object of report.json. Its keys are the fields of these types.

use std::collections::BTreeMap;

use serde::Serialize;
use xorcast_control::CellStatistics;
use xorcast_proto::cbor::{EncodeCbor, count_cbor_bytes};
use xorcast_proto::{CellId, MAX_TERMS};

/// A message's length prefix, and the header, content type and tag of its TLS record.
const MESSAGE_OVERHEAD_BYTES: u64 = 4 + 22;

/// The counters of one cell, or their sums.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Counters {
    /// Element `i` counts the ordered transmissions with `i + 1` terms.
    pub transmission_counts: [u64; MAX_TERMS],
    /// Origin pieces that planners granted for deadlines.
    pub rescue_piece_count: u64,
    /// Origin pieces that planners granted as preemptible.
    pub spare_piece_count: u64,
    /// The highest percentage of the origin's cap that the venue has needed in each scenario of the fault envelope:
    /// no fault, a sharer loss, a cell outage, moves and a lossy receiver.
    pub peak_origin_percents: [u32; 5],
    /// Starts of planners, including each cell's first.
    pub takeover_count: u64,
    pub refusal_counts: BTreeMap<String, u64>,
    /// For each clip that was published during the match, the time from its publication to the last
    /// acknowledgment, before time 0, of a phone's first record of it.
    pub placement_time_s_by_clip: BTreeMap<String, f64>,
    pub order_count: u64,
    pub frame_count: u64,
    /// Frames that reached a subscriber, counted once for each.
    pub reception_count: u64,
    /// Pieces that phones requested with an acceptance: for a repair, near the deadline, or without a planner.
    pub unplanned_piece_count: u64,
    /// Fetches of symbol hashes.
    pub hash_fetch_count: u64,
    /// Messages between phones and replicas, in both directions, with framing and TLS.
    pub control_bytes: u64,
    /// The part of `control_bytes` that is orders.
    pub order_bytes: u64,
    /// The part of `control_bytes` that is status reports and lease renewals, which idle phones send too.
    pub status_bytes: u64,
    /// The messages of `control_bytes` by kind.
    pub message_counts: BTreeMap<&'static str, u64>,
    /// Airtime within `active_time_s`.
    pub airtime_s: f64,
    /// Time during which a phone in the cell had an accepted request.
    pub active_time_s: f64,
    /// The longest time without a frame within `active_time_s`.
    pub longest_idle_gap: IdleGap,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct IdleGap {
    pub duration_s: f64,
    pub end_s: f64,
    pub cell: CellId,
}

#[derive(Debug, Serialize)]
pub(crate) struct Statistics {
    #[serde(flatten)]
    pub counters: Counters,
    /// `airtime_s` over `active_time_s`.
    pub bus_utilization: f64,
    pub simulated_time_s: f64,
    pub election_count: u64,
    /// The origins' egress for fills and their signatures.
    pub origin_fill_bytes: u64,
    /// Frames that left a phone before time 0, while its cell had no accepted request.
    pub placement_sent_bytes: ByteSummary,
    /// Frames that reached a phone while it collected pieces.
    pub placement_received_bytes: ByteSummary,
    /// Without fills.
    pub origin_bytes_by_clip: BTreeMap<String, u64>,
    /// What relays fetched for placement. The signatures are part of `origin_fill_bytes`.
    pub placement_origin_bytes_by_clip: BTreeMap<String, u64>,
}

/// Describes the phones whose byte count is not 0.
#[derive(Debug, Serialize)]
pub(crate) struct ByteSummary {
    phone_count: u64,
    mean: u64,
    max: u64,
}

impl ByteSummary {
    pub fn new(byte_counts: impl Iterator<Item = u64>) -> Self {
        let add_phone = |(count, sum, max): (u64, u64, u64), bytes: u64| (count + 1, sum + bytes, max.max(bytes));
        let (phone_count, sum, max) = byte_counts.filter(|&bytes| bytes > 0).fold((0, 0, 0), add_phone);
        Self { phone_count, mean: sum / phone_count.max(1), max }
    }
}

impl Counters {
    /// Counts one control message and returns its size.
    pub fn add_control_message<'a, T: EncodeCbor>(&mut self, message: &'a T) -> u64
    where
        &'a T: Into<&'static str>,
    {
        *self.message_counts.entry(message.into()).or_default() += 1;
        let byte_count = count_cbor_bytes(message) as u64 + MESSAGE_OVERHEAD_BYTES;
        self.control_bytes += byte_count;
        byte_count
    }

    pub fn add_placement_time(&mut self, clip_id: String, time_s: f64) {
        let longest_s = self.placement_time_s_by_clip.entry(clip_id).or_default();
        *longest_s = longest_s.max(time_s);
    }

    pub fn add_idle_gap(&mut self, gap: IdleGap) {
        if gap.duration_s > self.longest_idle_gap.duration_s {
            self.longest_idle_gap = gap;
        }
    }

    pub fn add_controller(&mut self, statistics: &CellStatistics) {
        self.add_counters(Self {
            transmission_counts: statistics.planner_totals.transmission_counts,
            rescue_piece_count: statistics.planner_totals.rescue_piece_count,
            spare_piece_count: statistics.planner_totals.spare_piece_count,
            peak_origin_percents: statistics.planner_totals.peak_origin_percents,
            takeover_count: statistics.counters.takeover_count,
            ..Self::default()
        });
    }

    pub fn add_counters(&mut self, other: Self) {
        self.transmission_counts.iter_mut().zip(other.transmission_counts).for_each(|(sum, count)| *sum += count);
        self.rescue_piece_count += other.rescue_piece_count;
        self.spare_piece_count += other.spare_piece_count;
        for (peak, percent) in self.peak_origin_percents.iter_mut().zip(other.peak_origin_percents) {
            *peak = percent.max(*peak);
        }
        self.takeover_count += other.takeover_count;
        for (reason, count) in other.refusal_counts {
            *self.refusal_counts.entry(reason).or_default() += count;
        }
        other
            .placement_time_s_by_clip
            .into_iter()
            .for_each(|(clip_id, time_s)| self.add_placement_time(clip_id, time_s));
        self.order_count += other.order_count;
        self.frame_count += other.frame_count;
        self.reception_count += other.reception_count;
        self.unplanned_piece_count += other.unplanned_piece_count;
        self.hash_fetch_count += other.hash_fetch_count;
        self.control_bytes += other.control_bytes;
        self.order_bytes += other.order_bytes;
        self.status_bytes += other.status_bytes;
        other
            .message_counts
            .into_iter()
            .for_each(|(kind, count)| *self.message_counts.entry(kind).or_default() += count);
        self.airtime_s += other.airtime_s;
        self.active_time_s += other.active_time_s;
        self.add_idle_gap(other.longest_idle_gap);
    }
}
