//! The transmissions of a request's clip that have been ordered, and that no report has settled yet.

use std::collections::VecDeque;

use xorcast_proto::{MAX_OVERLAPPING_ROUNDS, MAX_SEGMENTS, PieceIndex, Progress};

use super::loss_estimate::{Receptions, Settlement};
use super::segment_state::SegmentState;
use crate::bus_clock::{BusClock, RoundIndex};
use crate::phones::PhoneSlot;

/// One round's transmissions of the request's clip.
#[derive(Debug, Default)]
struct InFlightRound {
    index: RoundIndex,
    audible_count: u32,
    /// Those of the clip's excluded holder.
    holder_count: u32,
    useful_counts: [u32; MAX_SEGMENTS],
}

/// A report, and what turns its frame counts into transmissions.
#[derive(Clone, Copy)]
pub struct RoundReport<'a> {
    pub progress: &'a Progress,
    /// The first round that the phone can still hear.
    pub first_unsettled: RoundIndex,
    pub stripe_count: f64,
    pub delivery_ratio: f64,
}

#[derive(Debug, Default)]
pub struct InFlight {
    rounds: VecDeque<InFlightRound>,
    /// The useful transmissions of `rounds`, with their senders.
    pieces: VecDeque<(PieceIndex, PhoneSlot)>,
    first_sampled_round: RoundIndex,
}

impl InFlight {
    /// `useful` has the piece and the segment that the phone can decode from the transmission.
    pub fn record_transmission(
        &mut self,
        round: RoundIndex,
        sender: PhoneSlot,
        is_excluded_holder: bool,
        useful: Option<(PieceIndex, usize)>,
    ) {
        if self.rounds.back().is_none_or(|last| last.index != round) {
            self.rounds.push_back(InFlightRound { index: round, ..InFlightRound::default() });
        }
        let in_flight = self.rounds.back_mut().expect("a round has just been ensured");
        in_flight.audible_count += 1;
        in_flight.holder_count += u32::from(is_excluded_holder);
        if let Some((piece, segment)) = useful {
            in_flight.useful_counts[segment] += 1;
            self.pieces.push_back((piece, sender));
        }
    }

    pub fn count_transmissions(&self) -> u32 {
        self.rounds.iter().map(|round| round.audible_count).sum()
    }

    pub fn iterate_pieces(&self) -> impl Iterator<Item = PieceIndex> {
        self.pieces.iter().map(|&(piece, _)| piece)
    }

    /// The rounds that are in flight now will yield no samples of the loss.
    pub fn exclude_from_samples(&mut self) {
        self.first_sampled_round = self.rounds.back().map_or(0, |round| round.index + 1);
    }

    /// Moves the rounds that `report` reflects to `receptions`, and updates the counts in flight of `segments`.
    pub fn settle_rounds(
        &mut self,
        clock: &BusClock,
        report: RoundReport,
        segments: &mut [SegmentState],
        receptions: &mut Receptions,
    ) -> Settlement {
        let RoundReport { progress, first_unsettled, stripe_count, delivery_ratio } = report;
        let list_heard_rounds = || {
            let rounds =
                progress.overlapping_rounds.iter().flatten().take(MAX_OVERLAPPING_ROUNDS).chain(&progress.latest_round);
            let rounds = rounds.filter_map(|&(tag, frame_count)| Some((clock.resolve_tag(tag)?, frame_count)));
            rounds.filter(|&(index, _)| index >= first_unsettled)
        };
        let current_round = list_heard_rounds().map(|(index, _)| index).min().unwrap_or(first_unsettled);
        let current_frame_count = list_heard_rounds().fold(0_u32, |sum, (_, count)| sum.saturating_add(count));
        let (mut ordered_count, mut holder_count) = (0, 0);
        while let Some(round) = self.rounds.pop_front_if(|round| round.index < current_round) {
            if round.index >= self.first_sampled_round {
                ordered_count += round.audible_count;
                holder_count += round.holder_count;
            }
            let is_sampled = round.index >= self.first_sampled_round && clock.is_round_sent(round.index);
            for (segment, useful_count) in segments.iter_mut().zip(round.useful_counts) {
                segment.unsettled_count -= useful_count;
                let settled = self.pieces.drain(..useful_count as usize);
                receptions.transmissions.extend(settled.filter(|_| is_sampled));
            }
        }
        segments.iter_mut().for_each(|segment| segment.in_flight_count = segment.unsettled_count.into());
        for round in &self.rounds {
            let Some((_, frame_count)) = list_heard_rounds().find(|&(index, _)| index == round.index) else { continue };
            // The frames that have been heard may belong to the round's other transmissions.
            let heard_count = f64::from(frame_count) / stripe_count / delivery_ratio;
            for (segment, useful_count) in segments.iter_mut().zip(round.useful_counts) {
                let other_count = f64::from(round.audible_count - useful_count);
                segment.in_flight_count -= (heard_count - other_count).clamp(0.0, useful_count.into());
            }
        }
        Settlement {
            ordered_count,
            holder_count,
            in_flight_count: self.count_transmissions(),
            frame_count: progress.frame_count,
            settled_frame_count: progress.frame_count.saturating_sub(current_frame_count),
        }
    }
}
