//! Keeps the bus's queue short, so that a new request's first frames do not wait behind placement.
//!
//! Orders are issued at a share of the configured rate. The last order of each round reports when it has left the
//! radio. While a report is overdue, no round starts, and the share falls.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::timing::FRAME_LIFETIME;
use xorcast_proto::{OrderOutcome, PhoneId, RoundTag, Timestamp, VenueParameters, to_bytes_per_second};

pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// A report is overdue this long after one round trip and its round's airtime.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// Limits of the share of the configured rate.
const RATE_SHARE_RANGE: (f64, f64) = (0.02, 0.95);
/// Added to the share for each report that is not overdue.
const RATE_SHARE_INCREMENT: f64 = 0.01;
/// Multiplies the share for each overdue report.
const RATE_SHARE_FACTOR: f64 = 0.8;
/// The longest header of a frame with one term.
const FRAME_HEADER_BYTES: u32 = 14;

/// Counts the rounds from 1.
pub(super) type RoundIndex = u64;

struct OpenRound {
    index: RoundIndex,
    last_sender: PhoneId,
    overdue_at: Timestamp,
    is_overdue: bool,
}

pub(super) struct Pacer {
    piece_airtime_s: f64,
    turnaround_s: f64,
    control_rtt: Duration,
    rate_share: f64,
    /// Airtime that the current round may still use. It is negative after a piece that takes longer than a round.
    credit_s: f64,
    round_airtime_s: f64,
    round_started_at: Timestamp,
    next_index: RoundIndex,
    /// Oldest first.
    open_rounds: VecDeque<OpenRound>,
}

/// Returns a tag from the upper half of the range, which a new planner's rounds reach last.
fn to_tag(index: RoundIndex) -> RoundTag {
    RoundTag(index as u16 | 1 << 15)
}

impl Pacer {
    pub fn new(parameters: &VenueParameters) -> Self {
        let geometry = parameters.geometry;
        let piece_bytes = f64::from(geometry.symbol_bytes + FRAME_HEADER_BYTES) * f64::from(geometry.stripe_count);
        Self {
            piece_airtime_s: (piece_bytes / to_bytes_per_second(parameters.bus_mbit_s)).min(3600.0),
            turnaround_s: parameters.bus_turnaround_us / 1e6,
            control_rtt: parameters.control_rtt(),
            rate_share: RATE_SHARE_RANGE.1,
            credit_s: 0.0,
            round_airtime_s: 0.0,
            round_started_at: Timestamp(0),
            next_index: 1,
            open_rounds: VecDeque::new(),
        }
    }

    /// Returns whether the frames of round `index` and of all earlier rounds have left the bus or expired.
    pub fn has_ended(&self, index: RoundIndex) -> bool {
        self.open_rounds.front().is_none_or(|round| round.index > index)
    }

    /// Returns whether the result belongs to an open round.
    pub fn record_result(&mut self, phone: PhoneId, tag: RoundTag, outcome: OrderOutcome) -> bool {
        let is_match = |round: &OpenRound| (round.last_sender, to_tag(round.index)) == (phone, tag);
        let Some(position) = self.open_rounds.iter().position(is_match) else { return false };
        if outcome == OrderOutcome::Sent && !self.open_rounds[position].is_overdue {
            self.rate_share = (self.rate_share + RATE_SHARE_INCREMENT).min(RATE_SHARE_RANGE.1);
        }
        // The bus sends in order, so the result also covers earlier rounds whose last sender has failed.
        let first_position = if outcome == OrderOutcome::Declined { position } else { 0 };
        self.open_rounds.drain(first_position..=position);
        true
    }

    /// Returns the index of the next round, or `None` while a report is overdue.
    pub fn start_round(&mut self, now: Timestamp) -> Option<RoundIndex> {
        self.open_rounds.retain(|round| now < round.overdue_at + FRAME_LIFETIME);
        for round in self.open_rounds.iter_mut().filter(|round| now >= round.overdue_at && !round.is_overdue) {
            round.is_overdue = true;
            self.rate_share = (self.rate_share * RATE_SHARE_FACTOR).max(RATE_SHARE_RANGE.0);
        }
        if self.open_rounds.iter().any(|round| round.is_overdue) {
            return None;
        }
        self.credit_s = self.credit_s.min(0.0) + ROUND_INTERVAL.as_secs_f64() * self.rate_share;
        (self.round_started_at, self.round_airtime_s) = (now, 0.0);
        Some(self.next_index)
    }

    pub fn count_permitted_pieces(&self) -> usize {
        (self.credit_s / self.piece_airtime_s).ceil() as usize
    }

    pub fn charge_order(&mut self, piece_count: usize) {
        let airtime_s = piece_count as f64 * self.piece_airtime_s + self.turnaround_s;
        self.credit_s -= airtime_s;
        self.round_airtime_s += airtime_s;
    }

    /// Ends a round that has orders, and returns their tag. `last_sender` must be asked for its result.
    pub fn finish_round(&mut self, last_sender: PhoneId) -> RoundTag {
        let (index, airtime) = (self.next_index, Duration::from_secs_f64(self.round_airtime_s));
        let overdue_at = self.round_started_at + self.control_rtt + airtime + MAX_QUEUE_DELAY;
        self.open_rounds.push_back(OpenRound { index, last_sender, overdue_at, is_overdue: false });
        self.next_index += 1;
        to_tag(index)
    }
}
