//! The planner's estimate of one request's progress.
//!
//! The estimate is the last reported deficit, less the expected yield of the transmissions that the report cannot
//! reflect yet. Nothing is acknowledged per frame.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::{PieceIndex, PieceSet, Progress, RequestId, Timestamp, count_code_pieces};

use crate::bits;
use crate::bus_clock::{BusClock, RoundIndex};
use crate::clip::{Clip, ClipSlot};
use crate::phones::PhoneSlot;

/// A request whose phone has not reported for this long gets neither airtime nor grants.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1000);
/// With less time left than this, lost pieces are repeated rather than replaced by new ones from the origin.
const MIN_REPLACEMENT_TIME: Duration = Duration::from_secs(1);
/// Weight of the cell's delivery ratio in a receiver's, in transmissions.
const PRIOR_WEIGHT: f64 = 48.0;
/// Weight that reception samples keep from one report to the next.
const SAMPLE_DECAY: f64 = 0.85;
/// Limits on what one request can cost whatever its phone reports, as multiples of its clip.
const AIRTIME_ALLOWANCE: f64 = 2.5;
const GRANT_ALLOWANCE: f64 = 1.5;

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

/// One round's transmissions of the request's clip.
#[derive(Debug)]
struct InFlightRound {
    index: RoundIndex,
    audible_count: u32,
    useful_count: u32,
}

/// Decayed counts of transmissions.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReceptionSamples {
    pub ordered: f64,
    pub heard: f64,
}

impl ReceptionSamples {
    pub fn estimate_ratio(self, prior_ratio: f64) -> f64 {
        ((self.heard + PRIOR_WEIGHT * prior_ratio) / (self.ordered + PRIOR_WEIGHT)).clamp(0.02, 1.0)
    }
}

#[derive(Debug)]
pub struct Request {
    pub id: RequestId,
    pub phone: PhoneSlot,
    pub clip: ClipSlot,
    pub deadline: Timestamp,
    pub delivery_deadline: Timestamp,
    pub stage: Stage,
    /// Pieces of the whole code that the phone neither holds nor has been sent or granted.
    pub unsent: Vec<u64>,
    pub delivery_ratio: f64,
    pub samples: ReceptionSamples,
    pub reported_at: Timestamp,
    pub piece_set_reported_at: Timestamp,
    /// Pieces that have arrived for open grants.
    pub open_fetch_piece_count: u32,
    /// Pieces that admission has assigned to the origin and that have not been fetched yet.
    pub booked_count: u32,
    /// Whether unsent pieces may run out, so that the planner needs to know which ones were lost.
    pub is_piece_set_needed: bool,
    pub are_losses_repeated: bool,
    /// Transmissions and granted pieces that the request may still cost.
    pub airtime_allowance: i64,
    pub grant_allowance: i64,
    pub reported_deficit: u32,
    source_piece_count: u32,
    /// Useful transmissions that the last report does not reflect.
    in_flight_count: f64,
    in_flight_rounds: VecDeque<InFlightRound>,
    in_flight_pieces: VecDeque<PieceIndex>,
    settled_frame_count: u32,
    has_settled_round: bool,
}

impl Request {
    pub fn new(
        now: Timestamp,
        spec: &crate::RequestSpec,
        (phone, clip): (PhoneSlot, ClipSlot),
        delivery_deadline: Timestamp,
        held_pieces: &[PieceIndex],
        delivery_ratio: f64,
    ) -> Self {
        let code_piece_count = count_code_pieces(spec.source_piece_count);
        let mut unsent = bits::create_full(code_piece_count as usize);
        held_pieces.iter().for_each(|&piece| bits::remove(&mut unsent, piece.into()));
        let held_count = code_piece_count - bits::count_common(&unsent, &unsent);
        let get_allowance = |multiple: f64| (multiple * f64::from(spec.source_piece_count)) as i64 + 64;
        Self {
            id: spec.id,
            phone,
            clip,
            deadline: spec.deadline,
            delivery_deadline,
            stage: Stage::Admitted,
            unsent,
            delivery_ratio,
            samples: ReceptionSamples::default(),
            reported_at: now,
            piece_set_reported_at: now,
            open_fetch_piece_count: 0,
            booked_count: 0,
            is_piece_set_needed: false,
            are_losses_repeated: true,
            airtime_allowance: get_allowance(AIRTIME_ALLOWANCE),
            grant_allowance: get_allowance(GRANT_ALLOWANCE),
            source_piece_count: spec.source_piece_count,
            reported_deficit: spec.source_piece_count.saturating_sub(held_count),
            in_flight_count: 0.0,
            in_flight_rounds: VecDeque::new(),
            in_flight_pieces: VecDeque::new(),
            settled_frame_count: 0,
            has_settled_round: false,
        }
    }

    pub fn is_active(&self) -> bool {
        self.stage != Stage::Admitted
    }

    /// Returns whether the phone listens. If not, the planner may be partitioned, and its orders would arrive stale.
    pub fn is_reporting(&self, now: Timestamp) -> bool {
        self.is_active() && now - self.reported_at <= REPORT_TIMEOUT
    }

    /// Returns the pieces that the phone is expected to lack after the transmissions in flight.
    pub fn estimate_remaining(&self) -> f64 {
        self.estimate_remaining_with_margin(0.0)
    }

    /// Like [`Self::estimate_remaining`], if `margin` more of the transmissions in flight are lost.
    pub fn estimate_remaining_with_margin(&self, margin: f64) -> f64 {
        if self.reported_deficit == 0 {
            return 0.0;
        }
        (f64::from(self.reported_deficit) + margin - self.in_flight_count * self.delivery_ratio).max(0.0)
    }

    /// Returns the different pieces that the phone lacks even if every transmission in flight arrives.
    pub fn count_distinct_remaining(&self) -> f64 {
        f64::from(self.reported_deficit.saturating_sub(self.in_flight_pieces.len() as u32))
    }

    /// Records a transmission of the request's clip. `useful_piece` is what the phone can decode from it, if anything.
    pub fn record_transmission(&mut self, round: RoundIndex, useful_piece: Option<PieceIndex>) {
        if self.in_flight_rounds.back().is_none_or(|last| last.index != round) {
            self.in_flight_rounds.push_back(InFlightRound { index: round, audible_count: 0, useful_count: 0 });
        }
        let in_flight = self.in_flight_rounds.back_mut().expect("a round has just been ensured");
        in_flight.audible_count += 1;
        if let Some(piece) = useful_piece {
            in_flight.useful_count += 1;
            self.in_flight_count += 1.0;
            self.in_flight_pieces.push_back(piece);
            self.airtime_allowance -= 1;
            bits::remove(&mut self.unsent, piece.into());
        }
    }

    /// Credits the pieces of an ended grant, so that a round planned before the next report does not grant them again.
    pub fn record_fetch(&mut self, fetched_count: u32) {
        let reflected_count = fetched_count.min(self.open_fetch_piece_count);
        self.open_fetch_piece_count -= reflected_count;
        self.booked_count = self.booked_count.saturating_sub(fetched_count);
        self.reported_deficit = self.reported_deficit.saturating_sub(fetched_count - reflected_count);
    }

    pub fn handle_progress(&mut self, now: Timestamp, clock: &BusClock, stripe_count: f64, progress: &Progress) {
        self.reported_at = now;
        self.reported_deficit = progress.sum_deficits().min(self.source_piece_count);
        self.open_fetch_piece_count = progress.segments.iter().map(|segment| segment.open_fetch_piece_count).sum();

        let first_unsettled = clock.get_first_unsettled(now);
        let (current_round, current_frame_count) = progress
            .latest_round
            .and_then(|(tag, frame_count)| Some((clock.resolve_tag(tag)?, frame_count)))
            .filter(|&(index, _)| index >= first_unsettled)
            .unwrap_or((first_unsettled, 0));
        let mut ordered_count = 0;
        while let Some(round) = self.in_flight_rounds.pop_front_if(|round| round.index < current_round) {
            ordered_count += round.audible_count;
            self.in_flight_pieces.drain(..round.useful_count as usize);
        }
        self.in_flight_count = self.in_flight_pieces.len() as f64;
        if let Some(round) = self.in_flight_rounds.front().filter(|round| round.index == current_round) {
            let expected_frame_count = f64::from(round.audible_count) * stripe_count * self.delivery_ratio;
            let elapsed_share = (f64::from(current_frame_count) / expected_frame_count).min(1.0);
            self.in_flight_count -= f64::from(round.useful_count) * elapsed_share;
        }

        let settled_frame_count = progress.frame_count.saturating_sub(current_frame_count);
        let heard_count = f64::from(settled_frame_count.saturating_sub(self.settled_frame_count)) / stripe_count;
        self.settled_frame_count = settled_frame_count;
        // The first settled frames include rounds that were ordered before the request, which would hide losses.
        if self.has_settled_round {
            self.samples.ordered = self.samples.ordered * SAMPLE_DECAY + f64::from(ordered_count);
            self.samples.heard =
                (self.samples.heard * SAMPLE_DECAY + heard_count).min(self.samples.ordered + PRIOR_WEIGHT);
        }
        self.has_settled_round |= ordered_count > 0;
    }

    /// Makes the lost pieces unsent again, unless new pieces of `clip` replace them.
    pub fn handle_piece_set(&mut self, now: Timestamp, clip: &Clip, held: &PieceSet) {
        self.piece_set_reported_at = now;
        let new_pieces = || bits::iterate(&self.unsent).take_while(|&piece| piece < clip.bus_piece_count);
        self.are_losses_repeated = !(clip.is_relayed && clip.has_many_requesters())
            || self.delivery_deadline < now + MIN_REPLACEMENT_TIME
            || (new_pieces().count() as f64) < self.count_distinct_remaining();
        if self.are_losses_repeated {
            self.unsent = bits::create_full(count_code_pieces(self.source_piece_count) as usize);
        }
        self.unsent.iter_mut().zip(held.iterate_words()).for_each(|(word, held)| *word &= !held);
        self.in_flight_pieces.iter().for_each(|&piece| bits::remove(&mut self.unsent, piece.into()));
    }
}
