//! The value of delivering one piece to each segment of each request.
//!
//! A weight is a price times an urgency. The price is the airtime that a piece of the request usually costs, so a
//! partner that is hard to serve otherwise is preferred. The urgency paces each segment over its whole window, in which
//! it meets the most partners. Plain transmissions would fill a lightly loaded bus before those arrive, so a segment
//! that can expect partners takes them only to keep its pace. A cell without such a segment serves in order of due time.

use arrayvec::ArrayVec;
use xorcast_admission::Demand;
use xorcast_admission::time_budget::FAULT_GAP_S;
use xorcast_proto::MAX_SEGMENTS;
use xorcast_proto::timing::PROGRESS_INTERVAL;

use crate::cell::Cell;
use crate::clip::{Clip, ClipSlot};
use crate::groups::{Group, MAX_GROUP_SIZE, Member, SEGMENT_SET_COUNT, TermSegments};
use crate::request::{Request, RequestSlot};
use crate::segments::Part;

/// A cell paces its requests when its plain schedule is longer than this share of the deadline.
pub const PACING_BACKLOG_SHARE: f64 = 0.2;
/// The price is `(1 + PRICE_SLOPE * partners per piece) ^ -PRICE_EXPONENT`: 0.51 with one partner, 0.28 with five.
const PRICE_SLOPE: f64 = 4.0;
const PRICE_EXPONENT: f64 = 0.42;
/// With this many holders besides the partner, an XOR of the piece nearly always has a sender.
const SUFFICIENT_SENDER_COUNT: f64 = 4.0;
/// Receivers per transmission that each further requester of a clip adds.
const MULTICAST_GAIN: f64 = 0.7;
/// A segment is paced by its playback time if that is this long before its deadline.
const MIN_PLAYBACK_LEAD_S: f64 = 1.0;
/// Such a segment has less time to meet partners, so its price is higher by this factor.
const PLAYBACK_PRICE_FACTOR: f64 = 1.5;
/// That holds for a play's segment only within this time of its player. A later one has the second factor.
const NEAR_PLAYBACK_S: f64 = 5.0;
const FAR_PRICE_FACTOR: f64 = 0.8;
/// A play's segment is paced by this power of its remaining time, so most of it is sent late, when its fan has stayed.
const PLAY_PACE_EXPONENT: f64 = 0.6;
/// The urgency is the square root of the pieces left over those that an even pace leaves. Without this limit it would
/// grow without bound at the due time.
const MAX_URGENCY: f32 = 2.0;
/// A term of an XOR may come from any segment that has this share of its best segment's value. A sender holds few
/// pieces of each one.
const MIN_SEGMENT_VALUE_RATIO: f32 = 0.9;

/// On a lightly loaded bus, a segment waits for partners if [`estimate_price`] is below this (journal/waiting-for-partners.md).
const MAX_WAITING_PRICE: f64 = 0.85;

/// Returns the expected transmissions per piece for a sole requester of `clip` among `request_count` requests.
pub fn estimate_price(cell: &Cell, clip: &Clip, request_count: f64) -> f64 {
    if !cell.is_coding() {
        return 1.0;
    }
    // An XOR needs the piece on a partner and on another phone that sends it.
    let replicated_share = (clip.mean_holder_count - 1.0).clamp(0.0, SUFFICIENT_SENDER_COUNT) / SUFFICIENT_SENDER_COUNT;
    let partner_count = request_count * clip.cached_fraction * replicated_share;
    (1.0 + PRICE_SLOPE * partner_count).powf(-PRICE_EXPONENT)
}

/// Returns the expected receivers of a transmission of `clip`.
pub fn estimate_receiver_count(cell: &Cell, clip: &Clip, airtime_price: f64) -> f64 {
    let other_count = if cell.is_multicast() { clip.requesters.len() - 1 } else { 0 };
    1.0 / airtime_price + MULTICAST_GAIN * other_count as f64
}

/// Returns the factor on the price of a segment of `play`. Pieces for a fan who leaves are wasted, and waiting tells.
fn weigh_play(cell: &Cell, play: &Request, demand: &Demand) -> f64 {
    let factor = if demand.due_in_s < NEAR_PLAYBACK_S { PLAYBACK_PRICE_FACTOR } else { FAR_PRICE_FACTOR };
    factor * cell.estimate_watched_share(play, demand.due_in_s).powi(2)
}

#[derive(Clone, Copy, Debug, Default)]
struct Pace {
    price: f32,
    /// Pieces that the segment would have left if it advanced evenly.
    even_piece_count: f32,
    unplanned_count: f32,
    delivery_ratio: f32,
    /// Whether the segment counts as needing nothing, until [`Weights::resume_deferred_parts`].
    is_deferred: bool,
    /// Whether plain transmissions are limited to the even pace.
    expects_partners: bool,
}

/// The segments from which an XOR takes its pieces.
pub struct Selection {
    /// Only its eligible segments are selected.
    pub target: RequestSlot,
    /// The value of an XOR of each term's best segment.
    pub value: f32,
    pub terms: TermSegments,
}

#[derive(Debug, Default)]
pub struct Weights {
    /// Indexed by [`Part::to_index`], like `values`.
    paces: Vec<Pace>,
    /// Negative infinity for a segment that needs nothing.
    values: Vec<f32>,
    /// For each set of segments of a [`Member`], their highest value.
    member_values: Vec<f32>,
    is_paced: bool,
}

impl Weights {
    /// `unplanned_counts` parallels `demands`: the pieces that the bus should still deliver.
    pub fn new(cell: &Cell, demands: &[Demand], unplanned_counts: &[f64], backlog_share: f64) -> Self {
        let slot_count = cell.queue.iter().max().map_or(0, |slot| slot + 1);
        let is_loaded = backlog_share > PACING_BACKLOG_SHARE;
        // A request that waits holds its reserves at the origin for longer. An origin that cannot stand in for a full
        // bus limits the cell before its airtime does.
        let has_reserves = cell.refreshed_at >= cell.reserve_short_until && cell.envelope.estimate_outage_share() < 1.0;
        let may_wait = !is_loaded && cell.tuning.is_paced && has_reserves;
        let expects_partners = |demand: &Demand| {
            let clip = &cell.clips[cell.requests[demand.request].clip];
            let partner_count = (cell.requests.len() - clip.requesters.len()) as f64;
            may_wait && estimate_price(cell, clip, partner_count) < MAX_WAITING_PRICE
        };
        let mut weights = Self {
            paces: vec![Pace::default(); slot_count * MAX_SEGMENTS],
            values: vec![f32::NEG_INFINITY; slot_count * MAX_SEGMENTS],
            member_values: vec![f32::NEG_INFINITY; (slot_count + 1) * SEGMENT_SET_COUNT],
            is_paced: (is_loaded && cell.tuning.is_paced && cell.is_multicast())
                || demands.iter().any(expects_partners),
        };
        weights.member_values[0] = 0.0;
        let mut order: Vec<_> = demands.iter().zip(unplanned_counts).filter(|(_, count)| **count > 0.0).collect();
        if !weights.is_paced {
            order.sort_by(|left, right| left.0.due_in_s.total_cmp(&right.0.due_in_s));
        }
        for (rank, (demand, &unplanned_count)) in (1..).zip(order) {
            let segment = &cell.requests[demand.request].segments[demand.segment];
            let deadline_s = cell.parameters.deadline_s;
            let (price, time_share) = if demand.due_in_s < demand.time_left_s - MIN_PLAYBACK_LEAD_S {
                let window_s = segment.start_time.map_or(0.0, |time| time.as_secs_f64()).max(1.0);
                let time_share = (demand.due_in_s - FAULT_GAP_S).max(0.02) / window_s;
                match &cell.requests[demand.request] {
                    play if play.is_play => (weigh_play(cell, play, demand), time_share.powf(PLAY_PACE_EXPONENT)),
                    _ => (PLAYBACK_PRICE_FACTOR, time_share),
                }
            } else {
                (1.0, (demand.time_left_s - FAULT_GAP_S - PROGRESS_INTERVAL.as_secs_f64()).max(0.02) / deadline_s)
            };
            weights.paces[Part::from(demand).to_index()] = Pace {
                price: if weights.is_paced { price / demand.receiver_count } else { 1.0 + 1.0 / f64::from(rank) }
                    as f32,
                even_piece_count: (f64::from(segment.source_piece_count) * time_share) as f32,
                unplanned_count: unplanned_count as f32,
                delivery_ratio: demand.delivery_ratio as f32,
                is_deferred: demand.is_deferred,
                expects_partners: expects_partners(demand),
            };
        }
        cell.queue.iter().for_each(|&slot| weights.update_values(slot));
        weights
    }

    /// Gives the deferred parts their values. Returns whether there were any.
    pub fn resume_deferred_parts(&mut self) -> bool {
        let mut has_resumed = false;
        for index in 0..self.paces.len() {
            if std::mem::take(&mut self.paces[index].is_deferred) {
                self.update_values(index / MAX_SEGMENTS);
                has_resumed = true;
            }
        }
        has_resumed
    }

    /// Returns whether `part` should take no plain transmission that no obligation requires.
    pub fn is_waiting_for_partners(&self, part: Part) -> bool {
        let pace = &self.paces[part.to_index()];
        pace.expects_partners && pace.unplanned_count < pace.even_piece_count
    }

    pub fn member_values(&self) -> &[f32] {
        &self.member_values
    }

    pub fn part_count(&self) -> usize {
        self.values.len()
    }

    pub fn get_value(&self, part: Part) -> f32 {
        self.values[part.to_index()]
    }

    /// Selects the segments of an XOR for `group`. Its target is the most valuable eligible part. The requesters of a clip
    /// share one term, whose best segment is the target's, or else the most valuable one that they all need.
    pub fn select_segments(&self, cell: &Cell, group: &Group, is_eligible: impl Fn(Part) -> bool) -> Option<Selection> {
        // Each clip, and the sum of its requesters' values for each segment.
        let mut terms = ArrayVec::<(ClipSlot, [f32; MAX_SEGMENTS]), MAX_GROUP_SIZE>::new();
        let mut member_terms = ArrayVec::<_, MAX_GROUP_SIZE>::new();
        for member in group.members() {
            let (request, clip) = (member.get_request(), cell.requests[member.get_request()].clip);
            let term_index = terms.iter().position(|&(other, _)| other == clip).unwrap_or(terms.len());
            if term_index == terms.len() {
                terms.push((clip, [0.0; MAX_SEGMENTS]));
            }
            for (segment, sum) in terms[term_index].1.iter_mut().enumerate() {
                let value = self.get_value(Part { request, segment });
                *sum += if member.has_segment(segment) { value } else { f32::NEG_INFINITY };
            }
            member_terms.push((request, term_index));
        }
        let (mut target_value, mut target) = (0.0, None);
        for &(request, term_index) in &member_terms {
            for (segment, &value) in terms[term_index].1.iter().enumerate() {
                if value > target_value && is_eligible(Part { request, segment }) {
                    (target_value, target) = (value, Some((request, term_index)));
                }
            }
        }
        let (request, target_index) = target?;
        for segment in (0..MAX_SEGMENTS).filter(|&segment| !is_eligible(Part { request, segment })) {
            terms[target_index].1[segment] = f32::NEG_INFINITY;
        }
        let mut selection = Selection { target: request, value: 0.0, terms: TermSegments::new() };
        for (clip, values) in terms {
            let best_value = values.into_iter().fold(0.0, f32::max);
            if best_value == 0.0 {
                return None;
            }
            let is_selected = values.map(|value| u8::from(value >= best_value * MIN_SEGMENT_VALUE_RATIO));
            selection.terms.push((clip, (0..MAX_SEGMENTS).map(|segment| is_selected[segment] << segment).sum()));
            selection.value += best_value;
        }
        Some(selection)
    }

    /// Returns the transmissions that `part` can still use.
    pub fn count_usable(&self, part: Part) -> usize {
        let pace = &self.paces[part.to_index()];
        if pace.is_deferred { 0 } else { (pace.unplanned_count / pace.delivery_ratio).ceil() as usize }
    }

    /// Counts a transmission for `part`. Its value changes at the next [`Self::update_values`].
    pub fn record_transmission(&mut self, part: Part) {
        let pace = &mut self.paces[part.to_index()];
        pace.unplanned_count -= pace.delivery_ratio;
    }

    pub fn update_values(&mut self, request: RequestSlot) {
        for segment in 0..MAX_SEGMENTS {
            let index = Part { request, segment }.to_index();
            let pace = &self.paces[index];
            let value = if pace.unplanned_count <= 0.0 || pace.is_deferred {
                f32::NEG_INFINITY
            } else if self.is_paced {
                pace.price * (pace.unplanned_count / pace.even_piece_count).sqrt().min(MAX_URGENCY)
            } else {
                pace.price
            };
            self.values[index] = value;
        }
        Member::write_values(&mut self.member_values, request, &self.values[request * MAX_SEGMENTS..][..MAX_SEGMENTS]);
    }
}
