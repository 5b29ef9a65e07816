//! The planner's estimate of one request's progress.
//!
//! The estimate is the last reported deficit, less the expected yield of the transmissions that the report cannot
//! reflect yet. Nothing is acknowledged per frame.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use xorcast_proto::timing::{MAX_PROGRESS_INTERVAL, MIN_SUSPENSION, OVERDUE_MARGIN, PROGRESS_INTERVAL};
use xorcast_proto::{
    MAX_OVERLAPPING_ROUNDS, MAX_SEGMENTS, PerSegment, PhoneId, PieceIndex, PieceSet, Progress, RequestId,
    SEGMENT_END_TIMES, TYPICAL_SOURCE_PIECES, Timestamp, VenueParameters, count_code_pieces,
};

use crate::RequestSpec;
use crate::bits;
use crate::bus_clock::{BusClock, RoundIndex};
use crate::clip::{Clip, ClipSlot};
use crate::phones::{MAX_REPORTS_PER_RECEIVER, PhoneSlot};
use crate::receptions::Receptions;
use crate::schedule::MIN_RELAY_TIME_S;

/// The schedule lets playback start this long after the admission at the latest.
const STARTUP_TIME: Duration = Duration::from_millis(400);
/// A play that starts within a segment reads it from the origin. The schedule completes it within this time.
const MAX_SEEK_TIME: Duration = Duration::from_secs(5);
/// Weight of the cell's delivery ratio in a receiver's, in transmissions.
const PRIOR_WEIGHT: f64 = 48.0;
/// Lower limit on an estimated delivery ratio.
pub const MIN_MEASURED_RATIO: f64 = 0.02;
/// Weight that reception samples keep over one [`PROGRESS_INTERVAL`].
const SAMPLE_DECAY: f64 = 0.85;
/// More consecutive transmissions than a burst of losses usually has.
const MIN_UNHEARD_COUNT: u32 = 48;
/// The initial [`Allowances`], as multiples of the clip. [`crate::cell::Cell`] adds the configured loss to the airtime.
const AIRTIME_ALLOWANCE: f64 = 2.5;
const GRANT_ALLOWANCE: f64 = 1.5;
/// A file of up to 2% of a typical clip, such as a poster or a playlist, is due at once.
const MAX_SMALL_FILE_PIECES: u32 = TYPICAL_SOURCE_PIECES.div_ceil(50) as u32;

/// Fetches, or a whole request, have stalled after this long without a piece. A phone tries the origins for 1.5 s.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Index of a request in its cell.
pub type RequestSlot = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Capacity is reserved while the admission commits.
    Admitted,
    /// The phone listens, and its XOR partners have not been searched yet.
    Activated,
    Searched,
}

/// The pieces that one request can still cost, whatever its phone reports.
#[derive(Clone, Copy, Debug)]
pub struct Allowances {
    pub airtime: i64,
    /// For its own fetches.
    pub grant: i64,
    /// For other phones' fetches. It is separate, so that failed relays leave the request its own.
    pub relay: i64,
}

impl Allowances {
    pub fn get_fetch_allowance_mut(&mut self, is_own_fetch: bool) -> &mut i64 {
        if is_own_fetch { &mut self.grant } else { &mut self.relay }
    }
}

/// One round's transmissions of the request's clip.
#[derive(Debug, Default)]
struct InFlightRound {
    index: RoundIndex,
    audible_count: u32,
    /// Those of [`Clip::excluded_holder`].
    holder_count: u32,
    useful_counts: [u32; MAX_SEGMENTS],
}

/// Settled transmissions since the last report that showed that the phone may hear [`Clip::excluded_holder`].
#[derive(Clone, Copy, Debug, Default)]
struct HolderSamples {
    holder_count: u32,
    other_count: u32,
    heard_count: f64,
}

impl HolderSamples {
    /// Adds one report's samples. Keeps the sums only while the other senders account for every heard frame, and the
    /// phone hears less than half of `configured_ratio` of the transmissions.
    fn add_report(&mut self, report: Self, configured_ratio: f64) {
        self.holder_count += report.holder_count;
        self.other_count += report.other_count;
        self.heard_count += report.heard_count;
        let expected_count = configured_ratio * f64::from(self.holder_count + self.other_count);
        if self.holder_count == 0 || self.heard_count > f64::from(self.other_count).min(expected_count / 2.0) {
            *self = Self::default();
        }
    }
}

/// Decayed counts of transmissions.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReceptionSamples {
    pub ordered: f64,
    pub heard: f64,
}

impl ReceptionSamples {
    pub fn estimate_ratio(self, prior_ratio: f64) -> f64 {
        ((self.heard + PRIOR_WEIGHT * prior_ratio) / (self.ordered + PRIOR_WEIGHT)).clamp(MIN_MEASURED_RATIO, 1.0)
    }
}

#[derive(Debug)]
pub struct SegmentState {
    pub source_piece_count: u32,
    /// When a player needs the segment, after the start of playback. `None` if only the deadline applies.
    pub start_time: Option<Duration>,
    /// How long after the request's deadline the segment is due. It is 0 except in a play.
    pub delay: Duration,
    /// 0 for a segment that ends before the position of a play, and otherwise `source_piece_count`.
    max_deficit: u32,
    pub reported_deficit: u32,
    /// Pieces that have arrived for open grants.
    pub open_fetch_piece_count: u32,
    /// Whether unsent pieces may run out, so that the planner needs to know which ones were lost.
    pub is_supply_short: bool,
    pub are_losses_repeated: bool,
    /// The most pieces that the origin would have had to send after the tolerated sharer loss, which admission booked.
    pub peak_exposed_count: f64,
    /// Useful transmissions in the rounds that are not settled.
    unsettled_count: u32,
    /// The part of those that the last report does not reflect.
    in_flight_count: f64,
}

impl SegmentState {
    /// Returns the different pieces that the phone lacks even if every transmission in flight arrives.
    pub fn count_distinct_remaining(&self) -> f64 {
        f64::from(self.reported_deficit.saturating_sub(self.unsettled_count))
    }
}

#[derive(Debug)]
pub struct Request {
    pub id: RequestId,
    pub phone: PhoneSlot,
    pub clip: ClipSlot,
    pub is_play: bool,
    /// Each segment adds its [`SegmentState::delay`] to this and to `delivery_deadline`.
    pub deadline: Timestamp,
    pub delivery_deadline: Timestamp,
    /// The part of the time after `delivery_deadline` that is kept for stalls.
    pub stall_reserve: Duration,
    /// The part of that reserve that stalls have used. Rounds regain it if they can, for a further stall.
    pub recovery_time: Duration,
    /// How far `delivery_deadline` has followed the phone's silence. The next report undoes it.
    pub silence_shift: Duration,
    /// From the last report.
    pub stalled_ms: u32,
    /// What the phone needs to decode the clip once.
    pub decode_time: Duration,
    /// What it needs to finish from its cache: that, the decoding of its other clips, and a stall.
    pub cache_hit_time: Duration,
    /// The time from which the schedule lets the player run without a stall.
    pub playback_start: Timestamp,
    /// Whether admission has removed the playback times of its segments.
    pub has_lost_playback: bool,
    /// Whether peering was on at the admission or at a resumption. Otherwise the request has no airtime.
    pub has_peering: bool,
    /// Whether the planner has learned of the request from its phone, after some planner had accepted it.
    pub is_resumed: bool,
    pub stage: Stage,
    pub segments: PerSegment<SegmentState>,
    /// Pieces of the whole code that the phone neither holds nor has been sent or granted.
    pub unsent: Vec<u64>,
    /// The pieces that their holders had withdrawn at the admission. They can vanish, so they count as no supply.
    pub withdrawn_pieces: Option<Vec<u64>>,
    /// The share of the pairable segments' remainder that [`crate::pairing`] has found XORs for.
    pub paired_share: f64,
    pub delivery_ratio: f64,
    pub samples: ReceptionSamples,
    pub reported_at: Timestamp,
    /// When orders first reach the bus after the acceptance has reached the phone.
    pub listens_at: Timestamp,
    /// The time between the last two reports, clamped to the range of the periodic ones.
    report_interval: Duration,
    pub piece_set_reported_at: Timestamp,
    /// Transmissions and granted pieces that the request may still cost.
    pub allowances: Allowances,
    /// The part of the charged airtime that other requests have paid for too, since the last refund.
    shared_airtime: f64,
    /// Whether a deadline grant has ended without a piece, and no later grant has delivered one.
    pub has_failed_grant: bool,
    /// When the first deadline grant for the request, to any phone, was issued since a grant last delivered a piece.
    pub fetch_awaited_since: Option<Timestamp>,
    /// When a report last showed a lower deficit.
    advanced_at: Timestamp,
    /// The senders that the phone has reported for this request. It discards their frames.
    pub reported_senders: Vec<PhoneId>,
    /// The sender of the latest transmissions, and their number since the phone last heard a frame.
    sender_run: (PhoneSlot, u32),
    holder_samples: HolderSamples,
    reported_frame_count: u32,
    in_flight_rounds: VecDeque<InFlightRound>,
    in_flight_pieces: VecDeque<(PieceIndex, PhoneSlot)>,
    pub receptions: Receptions,
    settled_frame_count: u32,
    has_settled_round: bool,
    first_sampled_round: RoundIndex,
}

impl Request {
    /// The caller sets the times that depend on the venue and on the phone.
    pub fn new(
        now: Timestamp,
        spec: &RequestSpec,
        (phone, clip_slot): (PhoneSlot, ClipSlot),
        clip: &Clip,
        held_pieces: &[PieceIndex],
        delivery_ratio: f64,
    ) -> Self {
        let mut unsent = bits::create_full(count_code_pieces(clip.source_piece_count) as usize);
        held_pieces.iter().for_each(|&piece| bits::remove(&mut unsent, piece.into()));
        let is_timed = spec.has_playback || clip.source_piece_count <= MAX_SMALL_FILE_PIECES;
        let delays = spec.play.map(|play| play.list_segment_delays(&spec.segments));
        let position = spec.play.map_or(Duration::ZERO, |play| play.position);
        let build_segment = |(index, segment): (usize, &xorcast_proto::Segment)| {
            let mask = clip.segments.get_mask(index);
            let held_count = bits::count_common(mask, mask) - bits::count_common(mask, &unsent);
            let delay = delays.as_ref().map_or(Some(Duration::ZERO), |delays| delays[index]);
            let max_deficit = delay.map_or(0, |_| segment.source_piece_count);
            let known_deficit = spec.deficits.as_ref().and_then(|deficits| deficits.get(index).copied());
            let start_time = segment.start_time.checked_sub(position).unwrap_or_else(|| {
                let next = spec.segments.get(index + 1);
                next.map_or(MAX_SEEK_TIME, |next| next.start_time.saturating_sub(position).min(MAX_SEEK_TIME))
            });
            SegmentState {
                source_piece_count: segment.source_piece_count,
                start_time: is_timed.then_some(start_time),
                delay: delay.unwrap_or_default(),
                max_deficit,
                reported_deficit: max_deficit.saturating_sub(held_count).min(known_deficit.unwrap_or(u32::MAX)),
                open_fetch_piece_count: 0,
                is_supply_short: false,
                peak_exposed_count: 0.0,
                are_losses_repeated: !clip.can_replace_losses(clip.requesters.len()),
                unsettled_count: 0,
                in_flight_count: 0.0,
            }
        };
        let get_allowance = |multiple: f64| (multiple * f64::from(clip.source_piece_count)) as i64 + 64;
        Self {
            id: spec.id,
            phone,
            clip: clip_slot,
            is_play: spec.play.is_some(),
            deadline: spec.deadline,
            delivery_deadline: spec.deadline,
            stall_reserve: Duration::ZERO,
            recovery_time: Duration::ZERO,
            silence_shift: Duration::ZERO,
            stalled_ms: 0,
            decode_time: Duration::ZERO,
            cache_hit_time: Duration::ZERO,
            playback_start: now + STARTUP_TIME,
            has_lost_playback: false,
            has_peering: spec.has_peering,
            is_resumed: false,
            stage: Stage::Admitted,
            segments: spec.segments.iter().enumerate().map(build_segment).collect(),
            unsent,
            withdrawn_pieces: None,
            paired_share: 0.0,
            delivery_ratio,
            samples: ReceptionSamples::default(),
            reported_at: now,
            listens_at: now,
            report_interval: MAX_PROGRESS_INTERVAL,
            piece_set_reported_at: now,
            allowances: Allowances {
                airtime: get_allowance(AIRTIME_ALLOWANCE),
                grant: get_allowance(GRANT_ALLOWANCE),
                relay: get_allowance(GRANT_ALLOWANCE),
            },
            shared_airtime: 0.0,
            has_failed_grant: false,
            fetch_awaited_since: None,
            advanced_at: now,
            reported_senders: Vec::new(),
            sender_run: (0, 0),
            holder_samples: HolderSamples::default(),
            reported_frame_count: 0,
            in_flight_rounds: VecDeque::new(),
            in_flight_pieces: VecDeque::new(),
            receptions: Receptions::default(),
            settled_frame_count: 0,
            has_settled_round: false,
            first_sampled_round: 0,
        }
    }

    /// Returns the segments that can wait for an XOR partner: the last one and those after [`SEGMENT_END_TIMES`], or all
    /// without playback times. A pair needs one deadline for each request, so a play has none.
    pub fn get_pairable_segments(&self) -> Range<usize> {
        let first_index = (self.segments.len() - 1).min(SEGMENT_END_TIMES.len());
        usize::from(self.is_timed()) * first_index..usize::from(!self.is_play) * self.segments.len()
    }

    pub fn get_deadline(&self, segment: usize) -> Timestamp {
        self.deadline + self.segments[segment].delay
    }

    /// Returns the delay of the first incomplete segment, or else that of the last one.
    pub fn get_next_delay(&self) -> Duration {
        let incomplete = self.segments.iter().find(|segment| segment.reported_deficit > 0);
        incomplete.or(self.segments.last()).map_or(Duration::ZERO, |segment| segment.delay)
    }

    pub fn get_next_deadline(&self) -> Timestamp {
        self.deadline + self.get_next_delay()
    }

    /// Returns whether the request has missed a deadline. The silence of a phone can be a suspension, which extends it.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        self.get_next_deadline() + self.silence_shift + OVERDUE_MARGIN < now
    }

    /// Returns whether the origin's pieces for the request have stopped. A silent phone may be suspended instead, and
    /// then needs its booked rate on its return.
    pub fn is_fetch_stalled(&self, now: Timestamp) -> bool {
        self.is_reporting(now) && self.fetch_awaited_since.is_some_and(|time| now - time >= STALL_TIMEOUT)
    }

    /// An overdue request that receives nothing has no booking. The origin serves it after all others if it recovers.
    pub fn is_booked(&self, now: Timestamp) -> bool {
        !self.is_overdue(now) || now - self.advanced_at < STALL_TIMEOUT
    }

    /// Returns whether the planner aims at the playback times of the segments.
    pub fn is_timed(&self) -> bool {
        self.segments[0].start_time.is_some()
    }

    pub fn is_active(&self) -> bool {
        self.stage != Stage::Admitted
    }

    /// Returns whether the phone listens, and so gets airtime and grants.
    /// If not, the planner may be partitioned, and its orders would arrive stale.
    pub fn is_reporting(&self, now: Timestamp) -> bool {
        self.is_active() && self.listens_at <= now && now - self.reported_at <= MIN_SUSPENSION
    }

    /// Returns whether the next report should have arrived by `time`, with half a [`PROGRESS_INTERVAL`] for jitter.
    pub fn is_report_overdue(&self, time: Timestamp) -> bool {
        self.is_active() && time - self.reported_at > self.report_interval + PROGRESS_INTERVAL / 2
    }

    /// Returns the pieces of `segment` that the phone is expected to lack after the transmissions in flight.
    pub fn estimate_remaining(&self, segment: usize) -> f64 {
        self.estimate_remaining_with_margin(segment, 0.0)
    }

    /// Like [`Self::estimate_remaining`], if `margin` more of the transmissions in flight are lost.
    pub fn estimate_remaining_with_margin(&self, segment: usize, margin: f64) -> f64 {
        match self.segments[segment] {
            SegmentState { reported_deficit: 0, .. } => 0.0,
            SegmentState { reported_deficit, in_flight_count, .. } => {
                (f64::from(reported_deficit) + margin - in_flight_count * self.delivery_ratio).max(0.0)
            }
        }
    }

    pub fn sum_remaining(&self) -> f64 {
        (0..self.segments.len()).map(|segment| self.estimate_remaining(segment)).sum()
    }

    pub fn sum_deficits(&self) -> u32 {
        self.segments.iter().map(|segment| segment.reported_deficit).sum()
    }

    /// Delays the start of playback so that no incomplete segment is overdue. A stall delays all later segments too.
    pub fn delay_playback(&mut self, now: Timestamp) {
        let mut incomplete = self.segments.iter().filter(|segment| segment.reported_deficit > 0);
        if let Some(start_time) = incomplete.next().and_then(|segment| segment.start_time) {
            self.playback_start = self.playback_start.max(now - start_time);
        }
    }

    /// Records a transmission of the request's clip, and the piece and segment that the phone can decode from it.
    pub fn record_transmission(
        &mut self,
        round: RoundIndex,
        clip: &Clip,
        sender: PhoneSlot,
        useful: Option<(PieceIndex, usize)>,
    ) {
        self.sender_run = (sender, if self.sender_run.0 == sender { self.sender_run.1 + 1 } else { 1 });
        if self.in_flight_rounds.back().is_none_or(|last| last.index != round) {
            self.in_flight_rounds.push_back(InFlightRound { index: round, ..InFlightRound::default() });
        }
        let in_flight = self.in_flight_rounds.back_mut().expect("a round has just been ensured");
        in_flight.audible_count += 1;
        in_flight.holder_count += u32::from(clip.excluded_holder == Some(sender));
        if let Some((piece, segment)) = useful {
            in_flight.useful_counts[segment] += 1;
            self.segments[segment].unsettled_count += 1;
            self.segments[segment].in_flight_count += 1.0;
            self.in_flight_pieces.push_back((piece, sender));
            self.allowances.airtime -= 1;
            bits::remove(&mut self.unsent, piece.into());
        }
    }

    /// Records that the last useful transmission was charged to `payer_count` requests that needed it and had allowance.
    pub fn record_shared_airtime(&mut self, payer_count: usize) {
        self.shared_airtime += 1.0 - (payer_count.max(1) as f64).recip();
    }

    /// Leaves the request charged with only its own share of each transmission. The shares of one transmission add up
    /// to at least 1, so a clip's airtime stays within the sum of its requests' allowances, whatever their phones report.
    pub fn refund_shared_airtime(&mut self) {
        self.allowances.airtime += std::mem::take(&mut self.shared_airtime) as i64;
    }

    fn count_in_flight_transmissions(&self) -> u32 {
        self.in_flight_rounds.iter().map(|round| round.audible_count).sum()
    }

    /// Returns the only sender of the latest [`MIN_UNHEARD_COUNT`] settled transmissions, if the phone has heard none.
    /// A holder that returns from an exclusion alternates with relays, so its transmissions need not be consecutive.
    pub fn find_unheard_sender(&self, clip: &Clip) -> Option<PhoneSlot> {
        let (sender, count) = self.sender_run;
        let holder = clip.excluded_holder.filter(|_| self.holder_samples.holder_count >= MIN_UNHEARD_COUNT);
        (count >= MIN_UNHEARD_COUNT + self.count_in_flight_transmissions()).then_some(sender).or(holder)
    }

    /// Forgets the measured loss, and ignores the frames up to the next report, which a stall has made the phone miss.
    pub fn discard_samples(&mut self) {
        (self.samples, self.has_settled_round) = (ReceptionSamples::default(), false);
        (self.sender_run.1, self.holder_samples) = (0, HolderSamples::default());
        self.receptions = Receptions::default();
    }

    /// Like [`Self::discard_samples`], and also ignores the rounds in flight, whose frames the phone will discard.
    pub fn discard_ordered_samples(&mut self) {
        self.discard_samples();
        self.first_sampled_round = self.in_flight_rounds.back().map_or(0, |round| round.index + 1);
    }

    pub fn record_reported_senders(&mut self, senders: &[PhoneId]) {
        for &sender in senders {
            if self.reported_senders.len() < MAX_REPORTS_PER_RECEIVER && !self.reported_senders.contains(&sender) {
                self.reported_senders.push(sender);
            }
        }
    }

    /// Credits the pieces of an ended grant, so that a round planned before the next report does not grant them again.
    pub fn record_fetch(&mut self, now: Timestamp, segment: usize, fetched_count: u32) {
        if fetched_count > 0 {
            self.advanced_at = now;
        }
        let segment = &mut self.segments[segment];
        let reflected_count = fetched_count.min(segment.open_fetch_piece_count);
        segment.open_fetch_piece_count -= reflected_count;
        segment.reported_deficit = segment.reported_deficit.saturating_sub(fetched_count - reflected_count);
    }

    pub fn handle_progress(
        &mut self,
        now: Timestamp,
        clock: &BusClock,
        parameters: &VenueParameters,
        progress: &Progress,
        extra_delay: Duration,
    ) {
        let stripe_count = f64::from(parameters.geometry.stripe_count);
        let decay = SAMPLE_DECAY.powf((now - self.reported_at).div_duration_f64(PROGRESS_INTERVAL).min(1.0));
        self.report_interval = (now - self.reported_at).clamp(PROGRESS_INTERVAL, MAX_PROGRESS_INTERVAL);
        self.reported_at = now;
        for (segment, report) in self.segments.iter_mut().zip(&progress.segments) {
            if report.deficit < segment.reported_deficit {
                self.advanced_at = now;
            }
            if report.open_fetch_piece_count > segment.open_fetch_piece_count {
                self.fetch_awaited_since = None;
            }
            segment.reported_deficit = report.deficit.min(segment.max_deficit);
            segment.open_fetch_piece_count = report.open_fetch_piece_count;
        }

        let first_unsettled = clock.get_first_unsettled(now - extra_delay);
        let list_heard_rounds = || {
            let rounds =
                progress.overlapping_rounds.iter().flatten().take(MAX_OVERLAPPING_ROUNDS).chain(&progress.latest_round);
            let rounds = rounds.filter_map(|&(tag, frame_count)| Some((clock.resolve_tag(tag)?, frame_count)));
            rounds.filter(|&(index, _)| index >= first_unsettled)
        };
        let current_round = list_heard_rounds().map(|(index, _)| index).min().unwrap_or(first_unsettled);
        let current_frame_count = list_heard_rounds().fold(0_u32, |sum, (_, count)| sum.saturating_add(count));
        let (mut ordered_count, mut holder_count) = (0, 0);
        while let Some(round) = self.in_flight_rounds.pop_front_if(|round| round.index < current_round) {
            if round.index >= self.first_sampled_round {
                ordered_count += round.audible_count;
                holder_count += round.holder_count;
            }
            let is_sampled = round.index >= self.first_sampled_round && clock.is_round_sent(round.index);
            for (segment, useful_count) in self.segments.iter_mut().zip(round.useful_counts) {
                segment.unsettled_count -= useful_count;
                let settled = self.in_flight_pieces.drain(..useful_count as usize);
                self.receptions.transmissions.extend(settled.filter(|_| is_sampled));
            }
        }
        self.segments.iter_mut().for_each(|segment| segment.in_flight_count = segment.unsettled_count.into());
        for round in &self.in_flight_rounds {
            let Some((_, frame_count)) = list_heard_rounds().find(|&(index, _)| index == round.index) else { continue };
            // The frames that have been heard may belong to the round's other transmissions.
            let heard_count = f64::from(frame_count) / stripe_count / self.delivery_ratio;
            for (segment, useful_count) in self.segments.iter_mut().zip(round.useful_counts) {
                let other_count = f64::from(round.audible_count - useful_count);
                segment.in_flight_count -= (heard_count - other_count).clamp(0.0, useful_count.into());
            }
        }

        if std::mem::replace(&mut self.reported_frame_count, progress.frame_count) != progress.frame_count {
            self.sender_run.1 = self.sender_run.1.min(self.count_in_flight_transmissions());
        }
        let settled_frame_count = progress.frame_count.saturating_sub(current_frame_count);
        let heard_count = f64::from(settled_frame_count.saturating_sub(self.settled_frame_count)) / stripe_count;
        self.settled_frame_count = settled_frame_count;
        // The first settled frames include rounds that were ordered before the request, which would hide losses.
        if self.has_settled_round {
            self.samples.ordered = self.samples.ordered * decay + f64::from(ordered_count);
            self.samples.heard = (self.samples.heard * decay + heard_count).min(self.samples.ordered + PRIOR_WEIGHT);
            let report = HolderSamples { holder_count, other_count: ordered_count - holder_count, heard_count };
            self.holder_samples.add_report(report, 1.0 - parameters.bus_loss);
        }
        self.has_settled_round |= ordered_count > 0;
    }

    /// Makes the lost pieces unsent again, unless new pieces of `clip` from the origin replace them to save airtime.
    pub fn handle_piece_set(&mut self, now: Timestamp, clip: &Clip, held: &PieceSet, is_airtime_scarce: bool) {
        self.piece_set_reported_at = now;
        let can_replace = is_airtime_scarce && clip.can_replace_losses(clip.requesters.len());
        for (index, segment) in self.segments.iter_mut().enumerate() {
            let mask = clip.segments.get_mask(index);
            let due_at = segment.start_time.map_or(self.deadline + segment.delay, |time| self.playback_start + time);
            let count_new = || bits::count_common_within(&self.unsent, &bits::create_full(clip.bus_piece_count), mask);
            segment.are_losses_repeated = !can_replace
                || (self.delivery_deadline + segment.delay).min(due_at).seconds_since(now) < MIN_RELAY_TIME_S
                || f64::from(count_new()) < segment.count_distinct_remaining();
            if segment.are_losses_repeated {
                bits::unite(&mut self.unsent, mask);
            }
        }
        self.unsent.iter_mut().zip(held.iterate_words()).for_each(|(word, held)| *word &= !held);
        self.in_flight_pieces.iter().for_each(|&(piece, _)| bits::remove(&mut self.unsent, piece.into()));
    }
}
