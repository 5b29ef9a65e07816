//! Keeps the bus's queue short, so that a new request's first frames do not wait behind placement.
//!
//! Orders are issued at a share of the configured rate. The last order of each round reports when it has left the
//! radio. While a report is overdue, no round starts. The share falls only if the delay grows from round to round, as it
//! does on a slow bus. After a stall of a phone or of the network, the delay shrinks (journal/real-cell-gap.md).

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::timing::FRAME_LIFETIME;
use xorcast_proto::{
    OrderOutcome, PhoneId, RoundTag, Timestamp, VenueParameters, estimate_header_bytes, to_bytes_per_second,
};

pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// A report is overdue this long after one round trip and its round's airtime.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// The factor by which each round lowers [`Pacer::extra_delay`].
const EXTRA_DELAY_DECAY: f64 = 0.98;
/// Limits of the share of the configured rate.
const RATE_SHARE_RANGE: (f64, f64) = (0.02, 0.95);
/// Added to the share for each report that is not overdue.
const RATE_SHARE_INCREMENT: f64 = 0.01;
/// Multiplies the share for each report that shows a slow bus.
const RATE_SHARE_FACTOR: f64 = 0.8;
/// On a bus with `RATE_SHARE_FACTOR` of the paced rate, each round's delay exceeds the previous one's by this much.
const MIN_DELAY_GROWTH_S: f64 = ROUND_INTERVAL.as_secs_f64() * (1.0 / RATE_SHARE_FACTOR - 1.0);

/// Counts the rounds from 1.
pub(super) type RoundIndex = u64;

struct OpenRound {
    index: RoundIndex,
    last_sender: PhoneId,
    overdue_at: Timestamp,
}

pub(super) struct Pacer {
    piece_airtime_s: f64,
    turnaround_s: f64,
    control_rtt: Duration,
    /// How much the round trips of the recent senders exceed `control_rtt`. Their orders reach the bus late, and then
    /// delay those of nearer senders.
    extra_delay: Duration,
    rate_share: f64,
    /// Airtime that the current round may still use. It is negative after a piece that takes longer than a round.
    credit_s: f64,
    round_airtime_s: f64,
    round_started_at: Timestamp,
    /// The time by which the last report was overdue; `None` if it was not.
    last_delay_s: Option<f64>,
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
        let piece_bytes =
            (f64::from(geometry.symbol_bytes) + estimate_header_bytes(1)) * f64::from(geometry.stripe_count);
        Self {
            piece_airtime_s: (piece_bytes / to_bytes_per_second(parameters.bus_mbit_s)).min(3600.0),
            turnaround_s: parameters.bus_turnaround_us / 1e6,
            control_rtt: parameters.control_rtt(),
            extra_delay: Duration::ZERO,
            rate_share: RATE_SHARE_RANGE.1,
            credit_s: 0.0,
            round_airtime_s: 0.0,
            round_started_at: Timestamp(0),
            last_delay_s: None,
            next_index: 1,
            open_rounds: VecDeque::new(),
        }
    }

    pub fn set_parameters(&mut self, parameters: &VenueParameters) {
        self.piece_airtime_s = Self::new(parameters).piece_airtime_s;
    }

    /// Returns whether the frames of round `index` and of all earlier rounds have left the bus or expired.
    pub fn has_ended(&self, index: RoundIndex) -> bool {
        self.open_rounds.front().is_none_or(|round| round.index > index)
    }

    /// Returns whether the result belongs to an open round.
    pub fn record_result(&mut self, now: Timestamp, phone: PhoneId, tag: RoundTag, outcome: OrderOutcome) -> bool {
        let is_match = |round: &OpenRound| (round.last_sender, to_tag(round.index)) == (phone, tag);
        let Some(position) = self.open_rounds.iter().position(is_match) else { return false };
        if outcome != OrderOutcome::Declined {
            self.adjust_rate(now.seconds_since(self.open_rounds[position].overdue_at), outcome);
        }
        // The bus sends in order, so the result also covers earlier rounds whose last sender has failed.
        let first_position = if outcome == OrderOutcome::Declined { position } else { 0 };
        self.open_rounds.drain(first_position..=position);
        true
    }

    fn adjust_rate(&mut self, delay_s: f64, outcome: OrderOutcome) {
        let is_growing = self.last_delay_s.is_some_and(|last_s| delay_s >= last_s + MIN_DELAY_GROWTH_S);
        self.last_delay_s = (delay_s >= 0.0).then_some(delay_s);
        if is_growing || outcome == OrderOutcome::Dropped {
            self.rate_share = (self.rate_share * RATE_SHARE_FACTOR).max(RATE_SHARE_RANGE.0);
        } else if self.last_delay_s.is_none() {
            self.rate_share = (self.rate_share + RATE_SHARE_INCREMENT).min(RATE_SHARE_RANGE.1);
        }
    }

    /// Returns the index of the next round, or `None` while a report is overdue.
    pub fn start_round(&mut self, now: Timestamp) -> Option<RoundIndex> {
        while self.open_rounds.pop_front_if(|round| now >= round.overdue_at + FRAME_LIFETIME).is_some() {
            self.adjust_rate(FRAME_LIFETIME.as_secs_f64(), OrderOutcome::Dropped);
        }
        if self.open_rounds.iter().any(|round| now >= round.overdue_at) {
            return None;
        }
        // A timer that fires late loses no airtime, but an idle period earns none.
        let elapsed = Some(now - self.round_started_at).filter(|&elapsed| elapsed < 2 * ROUND_INTERVAL);
        self.credit_s = self.credit_s.min(0.0) + elapsed.unwrap_or(ROUND_INTERVAL).as_secs_f64() * self.rate_share;
        (self.round_started_at, self.round_airtime_s) = (now, 0.0);
        Some(self.next_index)
    }

    pub fn count_permitted_pieces(&self) -> usize {
        (self.credit_s / self.piece_airtime_s).ceil() as usize
    }

    pub fn charge_order(&mut self, piece_count: usize, round_trip: Duration) {
        self.extra_delay = self.extra_delay.max(round_trip.saturating_sub(self.control_rtt));
        let airtime_s = piece_count as f64 * self.piece_airtime_s + self.turnaround_s;
        self.credit_s -= airtime_s;
        self.round_airtime_s += airtime_s;
    }

    /// Ends a round that has orders, and returns their tag. `last_sender` must be asked for its result.
    pub fn finish_round(&mut self, last_sender: PhoneId) -> RoundTag {
        let (index, airtime) = (self.next_index, Duration::from_secs_f64(self.round_airtime_s));
        let overdue_at = self.round_started_at + self.control_rtt + self.extra_delay + airtime + MAX_QUEUE_DELAY;
        self.extra_delay = self.extra_delay.mul_f64(EXTRA_DELAY_DECAY);
        self.open_rounds.push_back(OpenRound { index, last_sender, overdue_at });
        self.next_index += 1;
        to_tag(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ordered share of 10 s, and the longest queue after the first 2 s. `get_delay` delays a report.
    fn measure_ordered_share(bus_share: f64, get_delay: impl Fn(Timestamp) -> Duration) -> (f64, Duration) {
        let (mut pacer, mut now) = (Pacer::new(&VenueParameters::reference(50)), Timestamp(1_000_000));
        let (mut reports, mut bus_idle_at) = (VecDeque::new(), now);
        let (mut airtime_s, mut longest_queue) = (0.0, Duration::ZERO);
        while now < Timestamp(11_000_000) {
            while let Some((time, tag)) = reports.pop_front_if(|(time, _)| *time <= now) {
                pacer.record_result(time, PhoneId(1), tag, OrderOutcome::Sent);
            }
            if pacer.start_round(now).is_some() {
                pacer.charge_order(pacer.count_permitted_pieces(), pacer.control_rtt);
                airtime_s += pacer.round_airtime_s;
                if now > Timestamp(3_000_000) {
                    longest_queue = longest_queue.max(bus_idle_at - now);
                }
                bus_idle_at = bus_idle_at.max(now) + Duration::from_secs_f64(pacer.round_airtime_s / bus_share);
                let sent_at = bus_idle_at + pacer.control_rtt;
                reports.push_back((sent_at + get_delay(sent_at), pacer.finish_round(PhoneId(1))));
            }
            now = now + ROUND_INTERVAL + Duration::from_millis(2);
        }
        (airtime_s / 10.0, longest_queue)
    }

    #[test]
    fn late_timers_and_stalled_reports_cost_no_rate() {
        let (share, _) = measure_ordered_share(1.0, |_| Duration::ZERO);
        assert!(share > 0.94, "{share}");
        // No report arrives in the first 80 ms of every 400 ms. The rounds wait for about 40 ms of that.
        let (share, _) =
            measure_ordered_share(1.0, |time| Duration::from_micros(80_000_u64.saturating_sub(time.0 % 400_000)));
        assert!(share > 0.8, "{share}");
    }

    #[test]
    fn slow_bus_keeps_a_short_queue() {
        for bus_share in [0.1, 0.3, 0.8] {
            let (share, longest_queue) = measure_ordered_share(bus_share, |_| Duration::ZERO);
            let is_short = longest_queue < 4 * MAX_QUEUE_DELAY;
            assert!(share > 0.7 * bus_share && is_short, "{bus_share}: {share}, {longest_queue:?}");
        }
    }
}
