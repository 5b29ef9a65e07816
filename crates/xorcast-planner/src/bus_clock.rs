//! The planner's model of its bus: when it will be free, and how fast it is.
//!
//! Rounds are issued open loop at the estimated rate, slightly ahead of the bus. The last few orders of each round
//! report back. Late or dropped samples lower the rate, timely ones raise it up to the configured rate, and missing
//! ones reveal crashed senders. The earliest sample of a round counts, so one slow phone cannot slow the cell.
//! A late sample that the radio has not delayed shows a slow control path instead, and leaves the rate alone.

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use xorcast_admission::Conditions;
use xorcast_proto::timing::FRAME_LIFETIME;
use xorcast_proto::{OrderOutcome, PhoneId, RoundTag, Timestamp, VenueParameters, to_bytes_per_second};

/// The airtime of a round at full effort. A new request waits for up to two rounds.
pub const ROUND_DURATION: Duration = Duration::from_millis(50);
/// The radio queues up to two rounds, which must stay well within [`FRAME_LIFETIME`].
const MAX_ROUND_DURATION: Duration = Duration::from_millis(150);
/// Rounds have [`MAX_ROUND_DURATION`] from this effort down.
const LONGEST_ROUND_EFFORT: f64 = 0.5;
pub const SAMPLES_PER_ROUND: usize = 3;
/// A sample that is later than predicted by more than this indicates a slower bus.
/// A sender is silent if its result is this much later than those of other senders.
const DELAY_TOLERANCE: Duration = Duration::from_millis(150);
/// Time from the end of a round until every receiver has processed its frames.
const SETTLING_TIME: Duration = Duration::from_millis(60);
/// After this long without a late sample, the estimate returns to the configured rate quickly.
const CONGESTION_MEMORY: Duration = Duration::from_secs(8);
/// Lower limit on `speed`. It keeps a few samples flowing during an outage.
const MIN_SPEED: f64 = 0.02;

/// Returns the airtime of a round at `effort`, from 0 to 1. It is also how late the round may be before the bus idles.
pub fn get_round_duration(effort: f64) -> Duration {
    let share = ((1.0 - effort) / (1.0 - LONGEST_ROUND_EFFORT)).clamp(0.0, 1.0);
    ROUND_DURATION + (MAX_ROUND_DURATION - ROUND_DURATION).mul_f64(share)
}

/// Counts rounds. Its low 16 bits are the [`RoundTag`].
pub type RoundIndex = u64;

#[derive(Debug)]
struct Round {
    index: RoundIndex,
    /// When the round's samples are expected at the planner.
    due_at: Timestamp,
    speed: f64,
    sample_count: usize,
    unanswered: ArrayVec<PhoneId, SAMPLES_PER_ROUND>,
    confirmed_at: Option<Timestamp>,
    /// Whether one of its own samples has left the radio.
    has_sent_sample: bool,
    has_dropped_sample: bool,
    is_overdue: bool,
}

impl Round {
    fn is_expired(&self, now: Timestamp) -> bool {
        self.due_at + 2 * FRAME_LIFETIME <= now
    }
}

#[derive(Debug, Default)]
pub struct SampleOutcomes {
    pub answered_count: u32,
    pub silent: Vec<PhoneId>,
}

#[derive(Debug)]
pub struct BusClock {
    configured_bytes_per_s: f64,
    symbol_bytes: f64,
    stripe_count: f64,
    turnaround_s: f64,
    one_way_delay: Duration,
    /// What queues of the network and the hosts add to the round trip.
    control_delay: Duration,
    /// How much earlier than usual rounds are planned.
    pub lookahead: Duration,
    /// See [`get_round_duration`].
    pub round_duration: Duration,
    /// Estimated rate as a share of the configured rate.
    speed: f64,
    /// Recent orders per transmission: the share of transmissions that pay a turnaround.
    turnaround_share: f64,
    free_at: Timestamp,
    congested_at: Timestamp,
    dropped_at: Timestamp,
    /// When a bus that had been healthy began to drop frames, and its `speed` until then.
    interruption: Option<(Timestamp, f64)>,
    next_index: RoundIndex,
    rounds: VecDeque<Round>,
}

impl BusClock {
    pub fn new(parameters: &VenueParameters, now: Timestamp) -> Self {
        Self {
            configured_bytes_per_s: to_bytes_per_second(parameters.bus_mbit_s).max(1.0),
            symbol_bytes: parameters.geometry.symbol_bytes.into(),
            stripe_count: parameters.geometry.stripe_count.into(),
            turnaround_s: parameters.bus_turnaround_us * 1e-6,
            one_way_delay: parameters.control_rtt() / 2,
            control_delay: Duration::ZERO,
            lookahead: Duration::ZERO,
            round_duration: ROUND_DURATION,
            speed: 1.0,
            turnaround_share: 0.5,
            free_at: now,
            congested_at: Timestamp::default(),
            dropped_at: Timestamp::default(),
            interruption: None,
            // Time advances faster than rounds do, so tags differ from those of the previous planner's last frames.
            next_index: now.0 / 1000,
            rounds: VecDeque::new(),
        }
    }

    /// The estimate stays the same share of the configured rate, until samples correct it.
    pub fn set_configured_rate(&mut self, mbit_s: f64) {
        self.configured_bytes_per_s = to_bytes_per_second(mbit_s).max(1.0);
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.configured_bytes_per_s * self.speed
    }

    pub fn turnaround_s(&self) -> f64 {
        self.turnaround_s
    }

    /// Returns the airtime of one transmission, without turnaround.
    pub fn get_airtime_s(&self, term_count: usize) -> f64 {
        self.stripe_count * (self.symbol_bytes + xorcast_proto::estimate_header_bytes(term_count)) / self.bytes_per_s()
    }

    /// Returns plain transmissions per second.
    pub fn get_transmission_rate(&self) -> f64 {
        1.0 / (self.get_airtime_s(1) + self.turnaround_s * self.turnaround_share)
    }

    /// Returns the conditions of a schedule on this bus, without movement.
    pub fn get_conditions(&self, extra_time_s: f64) -> Conditions {
        Conditions { bus_rate: self.get_transmission_rate(), moving_share: 0.0, leaving_rate: 0.0, extra_time_s }
    }

    /// Returns whether a healthy bus has begun to drop frames, and has sent none since. Its estimate takes seconds to fall.
    pub fn is_interrupted(&self) -> bool {
        self.interruption.is_some()
    }

    /// Returns the estimated rate as a share of the configured one.
    pub fn get_speed(&self) -> f64 {
        self.speed
    }

    /// Returns whether the bus is so slow that its rate cannot be told from an outage.
    pub fn is_down(&self) -> bool {
        self.speed < 2.0 * MIN_SPEED
    }

    pub fn next_index(&self) -> RoundIndex {
        self.next_index
    }

    /// Returns when the next round must be planned so that its orders reach the radio one round early.
    pub fn get_next_round_time(&self) -> Timestamp {
        self.free_at - (self.one_way_delay + self.round_duration + self.lookahead)
    }

    /// Returns how long senders must hold the orders of a round that is planned at `now`.
    pub fn get_order_delay(&self, now: Timestamp) -> Duration {
        self.get_next_round_time() + self.lookahead - now
    }

    /// Returns when a round that is planned at `now` goes on air.
    pub fn get_start_time(&self, now: Timestamp) -> Timestamp {
        self.free_at.max(now + self.one_way_delay)
    }

    pub fn record_round(
        &mut self,
        now: Timestamp,
        airtime_s: f64,
        turnaround_share: f64,
        sampled: ArrayVec<PhoneId, SAMPLES_PER_ROUND>,
    ) {
        self.free_at = self.get_start_time(now) + Duration::from_secs_f64(airtime_s);
        self.turnaround_share += 0.05 * (turnaround_share - self.turnaround_share);
        self.rounds.push_back(Round {
            index: self.next_index,
            due_at: self.free_at + self.one_way_delay + self.control_delay,
            speed: self.speed,
            sample_count: sampled.len(),
            unanswered: sampled,
            confirmed_at: None,
            has_sent_sample: false,
            has_dropped_sample: false,
            is_overdue: false,
        });
        self.next_index += 1;
    }

    /// Returns the recent round that has `tag`.
    pub fn resolve_tag(&self, tag: RoundTag) -> Option<RoundIndex> {
        self.find_position(tag).map(|position| self.rounds[position].index)
    }

    /// Returns whether the radio is known to have sent a part of the recent round `index`.
    pub fn is_round_sent(&self, index: RoundIndex) -> bool {
        self.find_position(RoundTag(index as u16)).is_some_and(|position| self.rounds[position].has_sent_sample)
    }

    fn find_position(&self, tag: RoundTag) -> Option<usize> {
        let position = usize::from(tag.0.wrapping_sub(self.rounds.front()?.index as u16));
        (position < self.rounds.len()).then_some(position)
    }

    /// Returns the first round whose frames a report that arrives at `now` may not reflect.
    pub fn get_first_unsettled(&self, now: Timestamp) -> RoundIndex {
        let is_unsettled = |round: &&Round| {
            now < round.confirmed_at.map_or(round.due_at + DELAY_TOLERANCE, |at| at.max(round.due_at)) + SETTLING_TIME
        };
        self.rounds.iter().find(is_unsettled).map_or(self.next_index, |round| round.index)
    }

    /// Returns the length of the interruption that the result ends, if any.
    pub fn handle_result(
        &mut self,
        now: Timestamp,
        phone: PhoneId,
        tag: RoundTag,
        outcome: OrderOutcome,
    ) -> Option<Duration> {
        // A planner that hears no phone plans no round, so its old rounds remain. Their results measure the partition.
        let position = self.find_position(tag).filter(|&position| !self.rounds[position].is_expired(now))?;
        let round = &mut self.rounds[position];
        let sample_index = round.unanswered.iter().position(|&sampled| sampled == phone)?;
        round.unanswered.swap_remove(sample_index);
        if round.confirmed_at.is_some() {
            return None;
        }
        match outcome {
            OrderOutcome::Sent | OrderOutcome::Delayed => {
                (round.confirmed_at, round.has_sent_sample) = (Some(now), true);
                // A stall or an outage has ended, or the bus has become slow. The first two are likelier. The third
                // drops frames again, and is then measured, because the bus no longer counts as healthy.
                if let Some((started_at, speed)) = self.interruption.take() {
                    (self.speed, self.congested_at) = (speed, now);
                    self.rounds.iter_mut().for_each(|round| round.confirmed_at = round.confirmed_at.or(Some(now)));
                    return Some(now - started_at);
                }
                let is_overtaken = self.rounds.range(position + 1..).any(|later| later.confirmed_at.is_some());
                if !is_overtaken {
                    self.adjust_speed(now, position, outcome == OrderOutcome::Delayed);
                }
            }
            // A frame is dropped only after its lifetime, so an earlier claim is false.
            OrderOutcome::Dropped if !round.has_dropped_sample && now > round.due_at => {
                round.has_dropped_sample = true;
                if now - std::mem::replace(&mut self.dropped_at, now) > CONGESTION_MEMORY {
                    self.interruption = Some((round.due_at, self.speed));
                }
                self.speed = (self.speed * 0.7).max(MIN_SPEED);
                self.congested_at = now;
            }
            OrderOutcome::Dropped | OrderOutcome::Declined => {}
        }
        None
    }

    /// Compares the first sample of the round at `position` with its prediction.
    fn adjust_speed(&mut self, now: Timestamp, position: usize, has_radio_delay: bool) {
        let Round { due_at, speed: round_speed, .. } = self.rounds[position];
        self.control_delay = self.control_delay.saturating_sub((due_at - now) / 4);
        if let Some(excess) = (now - due_at).checked_sub(DELAY_TOLERANCE) {
            self.rounds.range_mut(position..).for_each(|round| round.due_at += excess);
            if !has_radio_delay {
                self.control_delay += excess;
                return;
            }
            self.free_at += excess;
            // One late round can be a stalled host. Consecutive late rounds measure the bus.
            if now - self.congested_at < FRAME_LIFETIME {
                let measured_speed = round_speed * self.round_duration.div_duration_f64(self.round_duration + excess);
                self.speed = self.speed.min((self.speed + measured_speed) / 2.0).max(MIN_SPEED);
            }
            self.congested_at = now;
        } else if due_at - now > self.round_duration * 5 / 4 || now - self.congested_at > CONGESTION_MEMORY {
            self.recover_speed(1.15);
        } else {
            // An early sample means that the queue has drained. Otherwise the estimate is near the real rate.
            self.recover_speed(if due_at - now > self.round_duration / 2 { 1.005 } else { 1.001 });
        }
    }

    /// Forgets old rounds, and returns the outcomes of the rounds whose samples have just become overdue.
    ///
    /// The timeout runs from the first result of the same or a later round, so a uniform delay makes no sender silent.
    pub fn collect_samples(&mut self, now: Timestamp) -> SampleOutcomes {
        let mut outcomes = SampleOutcomes::default();
        let mut overtaken_at = now;
        for round in self.rounds.iter_mut().rev() {
            overtaken_at = round.confirmed_at.map_or(overtaken_at, |time| time.min(overtaken_at));
            let overdue_at = (overtaken_at + DELAY_TOLERANCE).min(round.due_at + FRAME_LIFETIME + DELAY_TOLERANCE);
            if now >= overdue_at && !std::mem::replace(&mut round.is_overdue, true) {
                outcomes.answered_count += (round.sample_count - round.unanswered.len()) as u32;
                outcomes.silent.extend(&round.unanswered);
            }
        }
        while self.rounds.pop_front_if(|round| round.is_expired(now)).is_some() {}
        outcomes
    }

    /// Multiplies the estimate by `factor`, up to the configured rate.
    pub fn recover_speed(&mut self, factor: f64) {
        self.speed = (self.speed * factor).min(1.0);
    }
}
