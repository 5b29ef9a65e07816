//! Finds pieces and a sender for a given set of receivers.
//!
//! A transmission for a group has one term per clip. Each term is unsent for the group's requesters of that clip and
//! held by all its other members, and one sharer holds every term.

use arrayvec::ArrayVec;
use xorcast_proto::{MAX_TERMS, PerSegment, PieceIndex};

use crate::bits;
use crate::cell::Cell;
use crate::clip::ClipSlot;
use crate::groups::Group;
use crate::phones::PhoneSlot;
use crate::segments::Part;

/// A sender is the least used of this many candidates.
const SENDER_CHOICES: usize = 3;
/// Pieces among which a plain transmission looks for one that a preferred sender holds.
const PREFERENCE_SEARCH_LIMIT: usize = 64;

#[derive(Clone, Debug)]
pub struct Match {
    pub sender: PhoneSlot,
    pub terms: ArrayVec<(ClipSlot, PieceIndex), MAX_TERMS>,
}

#[derive(Clone, Debug)]
pub struct SegmentFilter {
    pub clip: ClipSlot,
    pub segments: PerSegment<usize>,
}

#[derive(Debug, Default)]
struct Candidates {
    clip: ClipSlot,
    set: Vec<u64>,
    pieces: Vec<PieceIndex>,
}

#[derive(Debug)]
pub struct Matcher {
    /// The first `term_count` elements belong to the loaded group, the scarcest term first.
    terms: [Candidates; MAX_TERMS],
    term_count: usize,
    /// Sharers that hold a candidate of every term.
    senders: Vec<u64>,
    phone_set: Vec<u64>,
    piece_set: Vec<u64>,
    random: fastrand::Rng,
}

impl Matcher {
    pub fn new(seed: u64) -> Self {
        Self {
            terms: Default::default(),
            term_count: 0,
            senders: Vec::new(),
            phone_set: Vec::new(),
            piece_set: Vec::new(),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Loads up to `candidate_limit` candidates for each term of `group`. Returns whether they allow a transmission.
    /// A clip in `filters` gives only pieces of those segments, and the first one's first.
    pub fn load_group(
        &mut self,
        cell: &Cell,
        group: &Group,
        filters: &[SegmentFilter],
        candidate_limit: usize,
    ) -> bool {
        if !self.collect_sets(cell, group) {
            return false;
        }
        bits::assign(&mut self.senders, cell.phones.sharers());
        if !self.confine_to_role_group(cell, group) {
            return false;
        }
        for term in &mut self.terms[..self.term_count] {
            let (clip, start) = (&cell.clips[term.clip], self.random.usize(..term.set.len()));
            let append_pieces = |set: &[u64], pieces: &mut Vec<PieceIndex>| {
                let count = candidate_limit - pieces.len();
                bits::iterate_from(set, start).take(count).for_each(|piece| pieces.push(piece as PieceIndex));
            };
            term.pieces.clear();
            match filters.iter().find(|filter| filter.clip == term.clip) {
                None => append_pieces(&term.set, &mut term.pieces),
                Some(filter) => {
                    for &segment in &filter.segments {
                        bits::assign(&mut self.piece_set, &term.set);
                        bits::intersect(&mut self.piece_set, clip.segments.mask(segment));
                        append_pieces(&self.piece_set, &mut term.pieces);
                    }
                }
            }
            self.phone_set.clear();
            self.phone_set.resize(self.senders.len(), 0);
            term.pieces.iter().for_each(|&piece| bits::unite(&mut self.phone_set, clip.holders(piece)));
            bits::intersect(&mut self.senders, &self.phone_set);
            if bits::is_empty(&self.senders) {
                return false;
            }
        }
        true
    }

    /// Removes the segments of which the loaded `group` has no candidate.
    pub fn retain_loaded_segments(&self, cell: &Cell, group: &mut Group) {
        for term in &self.terms[..self.term_count] {
            group.retain_segments(cell, term.clip, cell.clips[term.clip].segments.list_segments_of(&term.set));
        }
    }

    fn collect_sets(&mut self, cell: &Cell, group: &Group) -> bool {
        let mut clips: ArrayVec<ClipSlot, MAX_TERMS> = ArrayVec::new();
        for clip in group.requests().map(|slot| cell.requests[slot].clip) {
            if !clips.contains(&clip) {
                clips.push(clip);
            }
        }
        clips.sort_unstable_by(|&left, &right| {
            cell.clips[left].cached_fraction.total_cmp(&cell.clips[right].cached_fraction)
        });
        self.term_count = clips.len();
        self.terms.iter_mut().zip(clips).all(|(term, clip_slot)| {
            let clip = &cell.clips[clip_slot];
            term.clip = clip_slot;
            bits::assign(&mut term.set, &clip.available);
            for slot in group.requests() {
                let request = &cell.requests[slot];
                let allowed = if request.clip == clip_slot { &request.unsent } else { clip.side_information(slot) };
                bits::intersect(&mut term.set, allowed);
            }
            !bits::is_empty(&term.set)
        })
    }

    fn confine_to_role_group(&mut self, cell: &Cell, group: &Group) -> bool {
        let mut phones = group.requests().map(|slot| cell.requests[slot].phone);
        let first_phone = phones.next().expect("a group has members");
        let mut clips = self.terms[..self.term_count].iter().map(|term| &cell.clips[term.clip]);
        let Some(clip) = clips.find(|clip| clip.get_role_group(first_phone).is_some()) else { return true };
        let is_inside = |phone| clip.get_role_group(phone) == clip.get_role_group(first_phone);
        if !phones.all(is_inside) {
            return false;
        }
        let outsiders = bits::iterate(cell.phones.sharers()).filter(|&phone| !is_inside(phone));
        outsiders.for_each(|phone| bits::remove(&mut self.senders, phone));
        true
    }

    /// Limits the loaded group to `senders`.
    pub fn restrict_senders(&mut self, senders: &[u64]) {
        bits::intersect(&mut self.senders, senders);
    }

    /// Takes one transmission from the loaded group. Senders in `preferred` come first, which saves orders.
    pub fn take_match(&mut self, cell: &Cell, preferred: &[u64]) -> Option<Match> {
        let (scarcest, others) = self.terms[..self.term_count].split_first_mut()?;
        while !scarcest.pieces.is_empty() && !bits::is_empty(&self.senders) {
            bits::assign(&mut self.phone_set, &self.senders);
            bits::intersect(&mut self.phone_set, preferred);
            let has_preferred_holder =
                |&piece: &PieceIndex| bits::intersects(cell.clips[scarcest.clip].holders(piece), &self.phone_set);
            let piece = scarcest.pieces.remove(scarcest.pieces.iter().position(has_preferred_holder).unwrap_or(0));
            bits::assign(&mut self.phone_set, cell.clips[scarcest.clip].holders(piece));
            bits::intersect(&mut self.phone_set, &self.senders);
            while let Some(sender) = select_sender(cell, &self.phone_set, preferred, &mut self.random) {
                let find_position = |term: &Candidates| {
                    let clip = &cell.clips[term.clip];
                    term.pieces.iter().position(|&piece| bits::contains(clip.holders(piece), sender))
                };
                let positions: Option<ArrayVec<usize, MAX_TERMS>> = others.iter().map(find_position).collect();
                if let Some(positions) = positions {
                    let other_terms = others
                        .iter_mut()
                        .zip(positions)
                        .map(|(term, position)| (term.clip, term.pieces.remove(position)));
                    return Some(Match {
                        sender,
                        terms: std::iter::once((scarcest.clip, piece)).chain(other_terms).collect(),
                    });
                }
                bits::remove(&mut self.phone_set, sender);
                bits::remove(&mut self.senders, sender);
            }
        }
        None
    }

    /// Returns up to `limit` plain transmissions for `leader`, from few senders.
    ///
    /// It prefers pieces that the clip's other requesters also lack, then pieces that no XOR partner holds.
    pub fn match_plain(&mut self, cell: &Cell, leader: Part, limit: usize, preferred: &[u64]) -> Vec<Match> {
        let clip_slot = cell.requests[leader.request].clip;
        let clip = &cell.clips[clip_slot];
        let Candidates { set, pieces, .. } = &mut self.terms[0];
        bits::assign(set, &clip.available);
        bits::intersect(set, &cell.requests[leader.request].unsent);
        bits::intersect(set, clip.segments.mask(leader.segment));
        if cell.is_multicast() {
            for other in clip.requesters.iter().map(|&slot| &cell.requests[slot]) {
                if other.estimate_remaining(leader.segment) > 0.0 && bits::intersects(set, &other.unsent) {
                    bits::intersect(set, &other.unsent);
                }
            }
        }
        if cell.is_coding() {
            bits::assign(&mut self.piece_set, set);
            for (slot, _) in cell.requests.iter().filter(|(_, other)| other.clip != clip_slot) {
                bits::subtract(&mut self.piece_set, clip.side_information(slot));
            }
            if !bits::is_empty(&self.piece_set) {
                std::mem::swap(set, &mut self.piece_set);
            }
        }
        let mut matches = Vec::new();
        while matches.len() < limit {
            let has_preferred_holder = |&piece: &usize| bits::intersects(clip.holders(piece as PieceIndex), preferred);
            let preferred_piece = bits::iterate(set).take(PREFERENCE_SEARCH_LIMIT).find(has_preferred_holder);
            let Some(first_piece) = preferred_piece.or_else(|| bits::iterate(set).next()) else { break };
            bits::assign(&mut self.phone_set, clip.holders(first_piece as PieceIndex));
            bits::intersect(&mut self.phone_set, cell.phones.sharers());
            let Some(sender) = select_sender(cell, &self.phone_set, preferred, &mut self.random) else {
                bits::remove(set, first_piece);
                continue;
            };
            clip.list_held_pieces(sender, pieces);
            for piece in std::iter::once(first_piece as PieceIndex).chain(pieces.iter().copied()) {
                if matches.len() < limit && bits::contains(set, piece.into()) {
                    bits::remove(set, piece.into());
                    matches.push(Match { sender, terms: [(clip_slot, piece)].into_iter().collect() });
                }
            }
        }
        matches
    }
}

fn select_sender(cell: &Cell, candidates: &[u64], preferred: &[u64], random: &mut fastrand::Rng) -> Option<PhoneSlot> {
    let start = random.usize(..candidates.len());
    let is_preference_possible = bits::intersects(candidates, preferred);
    let choices = bits::iterate_from(candidates, start)
        .filter(|&slot| !is_preference_possible || bits::contains(preferred, slot));
    cell.phones.select_least_used(choices.take(SENDER_CHOICES))
}
