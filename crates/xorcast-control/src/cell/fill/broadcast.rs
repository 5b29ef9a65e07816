//! The placement of one clip version in one cell. Each *pass* polls the phones and sends what they lack once.
//!
//! A poll costs each phone's connection three or four packets, so a pass among many phones first polls a sample
//! (journal/highlight-messages.md).

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_placement::list_pieces;
use xorcast_planner::PlacementView;
use xorcast_proto::{ContentId, CoordinatorMessage, FillCommand, Layout, PhoneId, PieceIndex, Timestamp};

use super::demands::Demands;
use super::pacer::{Pacer, RoundIndex};
use super::relays::{Outcome, Relays};
use super::sharers::Sharers;
use super::volunteers::Volunteers;
use crate::cell::context::Context;

/// A phone that has not answered a poll within this time, after one round trip, is left out until its next demand.
const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// Time for the receivers to read a frame that has left the bus.
const RECEIVE_DELAY: Duration = Duration::from_millis(40);
/// A broadcast ends after this many consecutive passes that do not change the number of missing pieces.
const MAX_STALLED_PASSES: u32 = 4;
/// A pass after a stalled one repeats its pieces until it has this many frames, so that it outlasts a burst of losses.
const MIN_RETRY_FRAMES: usize = 32;
/// A receiver that loses half of the frames needs about 20 passes for a whole clip.
const MAX_PASSES: u32 = 40;
/// A sharer sends at most this many cached pieces in one pass, unless the cell has too few sharers for that.
const SENDER_PIECE_LIMIT: usize = 64;
/// The radio is tested with one piece for each of this many random phones, because some phones may receive nothing.
const TESTED_PHONE_COUNT: usize = 8;
const SAMPLE_SIZE: usize = 16;
/// With fewer phones, a pass polls all of them at once.
const MIN_SAMPLED_POPULATION: usize = 4 * SAMPLE_SIZE;
/// If a piece of the last pass is on average missing at this many phones, 95% are missing, and all are sent again.
const MIN_REPEATED_MISSING_RATIO: usize = 3;
/// A phone that has all pieces of a live version needs this long to store them, and then says so without a poll.
const STORE_DELAY: Duration = Duration::from_millis(700);

#[derive(Clone, Copy)]
enum Stage {
    Waiting {
        until: Timestamp,
    },
    Sampling {
        until: Timestamp,
    },
    /// Waits before it polls the phones outside the sample.
    Settling {
        until: Timestamp,
    },
    Polling {
        until: Timestamp,
    },
    Sending,
}

pub(super) struct Broadcast {
    pub content: ContentId,
    pub priority: f64,
    stage: Stage,
    unanswered_phones: FxHashSet<PhoneId>,
    /// The phones that this pass does not poll any more.
    polled_phones: FxHashSet<PhoneId>,
    /// The sampled phones that lack no piece.
    complete_count: usize,
    /// `is_missing` before the last pass has assigned its senders.
    was_missing: Vec<bool>,
    /// For each placed piece, whether a phone lacks it and no sender has been assigned in this pass.
    is_missing: Vec<bool>,
    /// The sum over the answers of this pass, and that of the previous pass.
    missing_counts: [usize; 2],
    has_delivered: bool,
    /// The outcome of the previous broadcast of `content`.
    previous_outcome: Option<Outcome>,
    /// After [`Outcome::Undelivered`], the first pass's answers of up to [`TESTED_PHONE_COUNT`] phones.
    tested_answers: FxHashMap<PhoneId, Vec<PieceIndex>>,
    pass_count: u32,
    stalled_pass_count: u32,
    queue: VecDeque<(PhoneId, Vec<PieceIndex>)>,
    last_round: RoundIndex,
}

impl Broadcast {
    pub fn new(content: ContentId, priority: f64, previous_outcome: Option<Outcome>) -> Self {
        Self {
            content,
            priority,
            stage: Stage::Waiting { until: Timestamp(0) },
            unanswered_phones: FxHashSet::default(),
            polled_phones: FxHashSet::default(),
            complete_count: 0,
            was_missing: Vec::new(),
            is_missing: Vec::new(),
            missing_counts: [0; 2],
            has_delivered: false,
            previous_outcome,
            tested_answers: FxHashMap::default(),
            pass_count: 0,
            stalled_pass_count: 0,
            queue: VecDeque::new(),
            last_round: 0,
        }
    }

    pub fn has_polled(&self) -> bool {
        !self.is_missing.is_empty()
    }

    pub fn record_answer(&mut self, phone: PhoneId, pieces: &[PieceIndex]) {
        if self.unanswered_phones.remove(&phone) {
            self.missing_counts[0] += pieces.len();
            self.complete_count += usize::from(pieces.is_empty());
            self.tested_answers.entry(phone).and_modify(|answer| *answer = pieces.to_vec());
            for &piece in pieces {
                self.is_missing.get_mut(usize::from(piece)).into_iter().for_each(|is_missing| *is_missing = true);
            }
        }
    }

    pub fn enqueue_pieces(&mut self, sender: PhoneId, pieces: Vec<PieceIndex>) {
        self.queue.extend((!pieces.is_empty()).then_some((sender, pieces)));
    }

    /// Removes up to `max_count` queued pieces of one sender, for an order of `round`.
    pub fn take_pieces(&mut self, round: RoundIndex, max_count: usize) -> Option<(PhoneId, Vec<PieceIndex>)> {
        let (sender, pieces) = self.queue.front_mut()?;
        self.last_round = round;
        match pieces.len().checked_sub(max_count) {
            Some(remaining_count @ 1..) => Some((*sender, pieces.split_off(remaining_count))),
            _ => self.queue.pop_front(),
        }
    }

    /// Enters the next stage if it is due. Returns the outcome when the broadcast has ended.
    pub fn advance_stage(
        &mut self,
        context: &mut Context,
        sharers: &Sharers,
        (demands, volunteers): (&mut Demands, &mut Volunteers),
        relays: &mut Relays,
        pacer: &Pacer,
    ) -> Option<Outcome> {
        let (now, content) = (context.now, self.content);
        let Some(layout) = context.state.get_layout(content) else { return Some(Outcome::Finished) };
        match self.stage {
            Stage::Waiting { until } if now >= until && !volunteers.is_growing(now, content) => {
                if self.pass_count == 0 && matches!(self.previous_outcome, Some(Outcome::Undelivered { .. })) {
                    let phones =
                        context.shared.random.choose_multiple(demands.list_phones(content), TESTED_PHONE_COUNT);
                    self.tested_answers = phones.into_iter().map(|phone| (phone, Vec::new())).collect();
                }
                let answers = volunteers.take_answers(content);
                let pieces = (0..=PieceIndex::MAX).take(layout.placed_piece_count as usize);
                self.is_missing = pieces.map(|piece| answers.pieces.contains(piece)).collect();
                self.missing_counts = [answers.missing_count, self.missing_counts[0]];
                (self.polled_phones, self.complete_count) = (answers.phones, 0);
                let phones = Vec::from_iter(demands.list_phones(content));
                self.stage = if self.pass_count > 0 && phones.len() >= MIN_SAMPLED_POPULATION {
                    let sample = context.shared.random.choose_multiple(phones, SAMPLE_SIZE);
                    Stage::Sampling { until: self.poll_phones(context, sample) }
                } else {
                    Stage::Polling { until: self.poll_phones(context, phones) }
                };
            }
            Stage::Sampling { until } if now >= until || 4 * self.unanswered_phones.len() <= SAMPLE_SIZE => {
                self.stage = self.evaluate_sample(context, demands);
            }
            Stage::Settling { until } if now >= until => {
                self.stage = Stage::Polling { until: self.poll_phones(context, demands.list_phones(content)) };
            }
            Stage::Polling { until } if now >= until || self.unanswered_phones.is_empty() => {
                self.unanswered_phones.drain().for_each(|phone| _ = demands.0.remove(&phone));
                let [missing_count, previous_count] = self.missing_counts;
                self.stalled_pass_count = if missing_count == previous_count { self.stalled_pass_count + 1 } else { 0 };
                self.pass_count += 1;
                self.has_delivered |= missing_count < previous_count;
                if missing_count == 0 {
                    return Some(Outcome::Finished);
                } else if self.stalled_pass_count == MAX_STALLED_PASSES || self.pass_count > MAX_PASSES {
                    return Some(if self.has_delivered {
                        Outcome::Stalled
                    } else {
                        Outcome::Undelivered { missing_count }
                    });
                }
                self.was_missing.clone_from(&self.is_missing);
                self.assign_senders(context, sharers, &layout, relays);
                if self.stalled_pass_count > 0 {
                    self.repeat_queued_pieces(context.shared.config.parameters.geometry.stripe_count.into());
                }
                self.stage = Stage::Sending;
            }
            Stage::Sending
                if self.queue.is_empty() && pacer.has_ended(self.last_round) && !relays.is_fetching(content) =>
            {
                self.stage = Stage::Waiting { until: now + RECEIVE_DELAY };
            }
            _ => {}
        }
        None
    }

    /// Polls those of `phones` that this pass has not, and returns the end of the wait for their answers.
    fn poll_phones(&mut self, context: &mut Context, phones: impl IntoIterator<Item = PhoneId>) -> Timestamp {
        for phone in phones.into_iter().filter(|&phone| self.polled_phones.insert(phone)) {
            self.unanswered_phones.insert(phone);
            context.send_message(phone, CoordinatorMessage::Fill(FillCommand::Poll(self.content)));
        }
        context.now + context.shared.config.parameters.control_rtt() + POLL_TIMEOUT
    }

    /// Returns the stage that follows [`Stage::Sampling`].
    fn evaluate_sample(&mut self, context: &Context, demands: &Demands) -> Stage {
        let (now, answer_count) = (context.now, SAMPLE_SIZE - self.unanswered_phones.len());
        let estimated_count = self.missing_counts[0] * demands.list_phones(self.content).count() / answer_count.max(1);
        let sent_count = self.was_missing.iter().filter(|&&was_missing| was_missing).count();
        // Without progress, only the exact counts tell whether the broadcast has stalled.
        if (MIN_REPEATED_MISSING_RATIO * sent_count..self.missing_counts[1] / 2).contains(&estimated_count) {
            self.is_missing
                .iter_mut()
                .zip(&self.was_missing)
                .for_each(|(is_missing, was_missing)| *is_missing |= was_missing);
            self.missing_counts[0] = estimated_count;
            self.unanswered_phones.clear();
            return Stage::Polling { until: now };
        }
        let is_live = self.content >= context.state.get_first_live_content();
        Stage::Settling {
            until: if is_live && 2 * self.complete_count > answer_count { now + STORE_DELAY } else { now },
        }
    }

    fn repeat_queued_pieces(&mut self, stripe_count: usize) {
        let frame_count = stripe_count * self.queue.iter().map(|(_, pieces)| pieces.len()).sum::<usize>();
        let repeat_count = MIN_RETRY_FRAMES.div_ceil(frame_count.max(1));
        self.queue.iter_mut().for_each(|(_, pieces)| *pieces = pieces.repeat(repeat_count));
    }

    /// Assigns each missing piece to a relay that holds it, or else to a sharer that has recorded it. Has the others
    /// fetched from the origin.
    fn assign_senders(&mut self, context: &mut Context, sharers: &Sharers, layout: &Layout, relays: &mut Relays) {
        let mut phones: Vec<_> = sharers.iter().collect();
        context.shared.random.shuffle(&mut phones);
        let mut remaining_count = self.is_missing.iter().filter(|&&is_missing| is_missing).count();
        let piece_limit = SENDER_PIECE_LIMIT.max(4 * remaining_count.div_ceil(phones.len().max(1)));
        for (sender, pieces) in relays.claim_pieces(self.content, &phones, &mut self.is_missing) {
            remaining_count -= pieces.len();
            self.enqueue_pieces(sender, pieces);
        }
        let (mut held_pieces, mut postponed_pieces) = (Vec::new(), Vec::new());
        for &sender in &phones {
            if remaining_count == 0 {
                return;
            }
            let Some(record) = context.state.get_record(sender, self.content) else { continue };
            list_pieces(layout, record.role, record.prefix_length, &mut held_pieces);
            held_pieces
                .retain(|piece| self.is_missing[usize::from(*piece)] && record.retracted.binary_search(piece).is_err());
            postponed_pieces.extend(held_pieces.drain(piece_limit.min(held_pieces.len())..));
            held_pieces.iter().for_each(|&piece| self.is_missing[usize::from(piece)] = false);
            remaining_count -= held_pieces.len();
            self.enqueue_pieces(sender, held_pieces.clone());
        }
        // A piece whose holders have all reached `piece_limit` waits for the next pass.
        postponed_pieces.into_iter().for_each(|piece| self.is_missing[usize::from(piece)] = false);
        let absent_pieces = (0..=PieceIndex::MAX).zip(&self.is_missing).filter(|&(_, &is_missing)| is_missing);
        let mut absent_pieces = Vec::from_iter(absent_pieces.map(|(piece, _)| piece));
        // Until the answers change, a few pieces of a new relay test whether the radio or the relays have failed.
        if self.previous_outcome == Some(Outcome::Undelivered { missing_count: self.missing_counts[0] }) {
            let is_absent = |piece: &PieceIndex| absent_pieces.binary_search(piece).is_ok();
            let answers = self.tested_answers.drain();
            let test_pieces: Vec<_> = answers.filter_map(|(_, pieces)| pieces.into_iter().find(is_absent)).collect();
            absent_pieces.retain(|piece| test_pieces.contains(piece));
        }
        relays.fetch_pieces(context, self.content, &absent_pieces, sharers, phones);
    }
}
