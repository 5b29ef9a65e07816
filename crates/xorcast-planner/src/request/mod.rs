//! The planner's estimate of one request's progress.
//!
//! The estimate is the last reported deficit, less the expected yield of the transmissions that the report cannot
//! reflect yet. Nothing is acknowledged per frame.

mod allowances;
mod delivery_timing;
mod in_flight;
mod loss_estimate;
mod report_times;
mod segment_state;

use std::ops::Range;
use std::time::Duration;

use xorcast_proto::timing::OVERDUE_MARGIN;
use xorcast_proto::{
    PerSegment, PhoneId, PieceIndex, PieceSet, Progress, RequestId, SEGMENT_END_TIMES, TYPICAL_SOURCE_PIECES,
    Timestamp, VenueParameters, count_code_pieces,
};

pub use self::allowances::Allowances;
use self::delivery_timing::DeliveryTiming;
use self::in_flight::{InFlight, RoundReport};
use self::loss_estimate::LossEstimate;
pub use self::loss_estimate::{MIN_MEASURED_RATIO, ReceptionSamples};
use self::report_times::ReportTimes;
use self::segment_state::SegmentState;
use crate::RequestSpec;
use crate::bits;
use crate::bus_clock::{BusClock, RoundIndex};
use crate::clip::{Clip, ClipSlot};
use crate::phones::{MAX_REPORTS_PER_RECEIVER, PhoneSlot};
use crate::schedule::MIN_RELAY_TIME_S;

/// The schedule lets playback start this long after the admission at the latest.
const STARTUP_TIME: Duration = Duration::from_millis(400);
/// A play that starts within a segment reads it from the origin. The schedule completes it within this time.
const MAX_SEEK_TIME: Duration = Duration::from_secs(5);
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

#[derive(Debug)]
pub struct Request {
    pub id: RequestId,
    pub phone: PhoneSlot,
    pub clip: ClipSlot,
    pub is_play: bool,
    /// Each segment adds its [`SegmentState::delay`] to this and to [`DeliveryTiming::deadline`].
    pub deadline: Timestamp,
    pub delivery: DeliveryTiming,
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
    pub loss: LossEstimate,
    pub reports: ReportTimes,
    pub allowances: Allowances,
    /// Whether a deadline grant has ended without a piece, and no later grant has delivered one.
    pub has_failed_grant: bool,
    /// When the first deadline grant for the request, to any phone, was issued since a grant last delivered a piece.
    pub fetch_awaited_since: Option<Timestamp>,
    /// When a report last showed a lower deficit.
    advanced_at: Timestamp,
    /// The senders that the phone has reported for this request. It discards their frames.
    pub reported_senders: Vec<PhoneId>,
    in_flight: InFlight,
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
        Self {
            id: spec.id,
            phone,
            clip: clip_slot,
            is_play: spec.play.is_some(),
            deadline: spec.deadline,
            delivery: DeliveryTiming { deadline: spec.deadline, ..DeliveryTiming::default() },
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
            loss: LossEstimate::default(),
            reports: ReportTimes::new(now),
            allowances: Allowances::new(clip.source_piece_count),
            has_failed_grant: false,
            fetch_awaited_since: None,
            advanced_at: now,
            reported_senders: Vec::new(),
            in_flight: InFlight::default(),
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
        self.get_next_deadline() + self.delivery.silence_shift + OVERDUE_MARGIN < now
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
        self.is_active() && self.reports.is_listening(now)
    }

    /// Returns whether the next report should have arrived by `time`.
    pub fn is_report_overdue(&self, time: Timestamp) -> bool {
        self.is_active() && self.reports.is_overdue(time)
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
        self.loss.record_sender(sender);
        self.in_flight.record_transmission(round, sender, clip.excluded_holder == Some(sender), useful);
        if let Some((piece, segment)) = useful {
            self.segments[segment].unsettled_count += 1;
            self.segments[segment].in_flight_count += 1.0;
            self.allowances.airtime -= 1;
            bits::remove(&mut self.unsent, piece.into());
        }
    }

    /// See [`LossEstimate::find_unheard_sender`].
    pub fn find_unheard_sender(&self, clip: &Clip) -> Option<PhoneSlot> {
        self.loss.find_unheard_sender(clip.excluded_holder, self.in_flight.count_transmissions())
    }

    /// Like [`LossEstimate::discard_samples`], and also ignores the rounds in flight, whose frames the phone will discard.
    pub fn discard_ordered_samples(&mut self) {
        self.loss.discard_samples();
        self.in_flight.exclude_from_samples();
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
        let elapsed = self.reports.record_report(now, progress.get_interval());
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
        let stripe_count = f64::from(parameters.geometry.stripe_count);
        let report = RoundReport { progress, first_unsettled, stripe_count, delivery_ratio: self.delivery_ratio };
        let settlement = self.in_flight.settle_rounds(clock, report, &mut self.segments, &mut self.loss.receptions);
        self.loss.add_settlement(elapsed, parameters, settlement);
    }

    /// Makes the lost pieces unsent again, unless new pieces of `clip` from the origin replace them to save airtime.
    pub fn handle_piece_set(&mut self, now: Timestamp, clip: &Clip, held: &PieceSet, is_airtime_scarce: bool) {
        self.reports.piece_set_reported_at = now;
        let can_replace = is_airtime_scarce && clip.can_replace_losses(clip.requesters.len());
        for (index, segment) in self.segments.iter_mut().enumerate() {
            let mask = clip.segments.get_mask(index);
            let due_at = segment.start_time.map_or(self.deadline + segment.delay, |time| self.playback_start + time);
            let count_new = || bits::count_common_within(&self.unsent, &bits::create_full(clip.bus_piece_count), mask);
            segment.are_losses_repeated = !can_replace
                || (self.delivery.deadline + segment.delay).min(due_at).seconds_since(now) < MIN_RELAY_TIME_S
                || f64::from(count_new()) < segment.count_distinct_remaining();
            if segment.are_losses_repeated {
                bits::unite(&mut self.unsent, mask);
            }
        }
        self.unsent.iter_mut().zip(held.iterate_words()).for_each(|(word, held)| *word &= !held);
        self.in_flight.iterate_pieces().for_each(|piece| bits::remove(&mut self.unsent, piece.into()));
    }
}
