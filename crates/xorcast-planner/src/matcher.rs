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
/// Rows of a holder matrix that are read in one pass, so that their cache misses overlap. No decision depends on it.
const ROW_BATCH_SIZE: usize = 8;
/// Bits of a word that are listed without a branch. No decision depends on it.
const BIT_BATCH_SIZE: usize = 4;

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

impl Candidates {
    /// Appends the pieces of `set` within `mask` until there are `limit`, starting at word `start` and wrapping around.
    fn append_pieces(&mut self, mask: Option<&[u64]>, start: usize, limit: usize) {
        let mut count = self.pieces.len();
        // The last word can exceed `limit` by all its bits.
        self.pieces.resize(limit + 64, 0);
        let (buffer, set) = (&mut self.pieces[..], &self.set[..]);
        let mask = &mask.unwrap_or(set)[..set.len()];
        for range in [start..set.len(), 0..start] {
            for word_index in range {
                let mut word = set[word_index] & mask[word_index];
                if count >= limit {
                    break;
                }
                while word != 0 {
                    // Writing past the word's last bit is cheaper than a mispredicted branch for each bit.
                    for _ in 0..BIT_BATCH_SIZE {
                        buffer[count] = (word_index * 64 + word.trailing_zeros() as usize) as PieceIndex;
                        count += usize::from(word != 0);
                        word &= word.wrapping_sub(1);
                    }
                }
            }
        }
        self.pieces.truncate(count.min(limit));
    }

    /// Removes the `phones` that hold none of `pieces`. `non_holders` is a scratch buffer.
    fn retain_holders(&self, cell: &Cell, phones: &mut [u64], non_holders: &mut Vec<u64>) {
        let clip = &cell.clips[self.clip];
        bits::assign(non_holders, phones);
        for batch in self.pieces.chunks(ROW_BATCH_SIZE) {
            if bits::is_empty(non_holders) {
                return;
            }
            // Repeating a row pads the last batch, so that the compiler unrolls the loop over the rows.
            let rows: [_; ROW_BATCH_SIZE] =
                std::array::from_fn(|index| clip.get_holders(batch[index.min(batch.len() - 1)]));
            bits::subtract_all(non_holders, rows);
        }
        bits::subtract(phones, non_holders);
    }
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

    /// Returns whether the first `candidate_limit` candidates of each term of `group` allow a transmission.
    pub fn test_group(&mut self, cell: &Cell, group: &Group, candidate_limit: usize) -> bool {
        self.load_candidates(cell, group, &[], candidate_limit)
    }

    /// Loads up to `candidate_limit` candidates for each term of `group`. Returns whether they allow a transmission,
    /// even if only from a sender outside `allowed_senders`, to which [`Self::take_match`] is then limited.
    /// A clip in `filters` gives only pieces of those segments, and the first one's first.
    pub fn load_group(
        &mut self,
        cell: &Cell,
        group: &Group,
        filters: &[SegmentFilter],
        candidate_limit: usize,
        allowed_senders: &[u64],
    ) -> bool {
        if !self.load_candidates(cell, group, filters, candidate_limit) {
            return false;
        }
        self.restrict_senders(allowed_senders);
        self.terms[self.term_count - 1].retain_holders(cell, &mut self.senders, &mut self.phone_set);
        true
    }

    /// Returns whether a sharer holds a candidate of every term. `senders` does not reflect the last term yet, because
    /// the first candidate that one of them holds decides the result.
    fn load_candidates(&mut self, cell: &Cell, group: &Group, filters: &[SegmentFilter], limit: usize) -> bool {
        if !self.collect_sets(cell, group) {
            return false;
        }
        bits::assign(&mut self.senders, cell.phones.get_sharers());
        if !self.confine_to_role_group(cell, group) {
            return false;
        }
        self.terms[..self.term_count].iter_mut().zip(1..).all(|(term, loaded_count)| {
            let (clip, start) = (&cell.clips[term.clip], self.random.usize(..term.set.len()));
            term.pieces.clear();
            match filters.iter().find(|filter| filter.clip == term.clip) {
                None => term.append_pieces(None, start, limit),
                Some(filter) => (filter.segments.iter())
                    .for_each(|&segment| term.append_pieces(Some(clip.segments.get_mask(segment)), start, limit)),
            }
            if loaded_count == self.term_count {
                return term.pieces.iter().any(|&piece| bits::intersects(clip.get_holders(piece), &self.senders));
            }
            term.retain_holders(cell, &mut self.senders, &mut self.phone_set);
            !bits::is_empty(&self.senders)
        })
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
            let mut allowed_sets = group.requests().map(|slot| {
                let request = &cell.requests[slot];
                if request.clip == clip_slot { &request.unsent } else { clip.side_information(slot) }
            });
            let mut take_set = || allowed_sets.next().unwrap_or(&clip.available);
            // Most groups have at most three members.
            bits::assign_intersection(&mut term.set, [&clip.available, take_set(), take_set(), take_set()]);
            allowed_sets.for_each(|allowed| bits::intersect(&mut term.set, allowed));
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
        let outsiders = bits::iterate(cell.phones.get_sharers()).filter(|&phone| !is_inside(phone));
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
                |&piece: &PieceIndex| bits::intersects(cell.clips[scarcest.clip].get_holders(piece), &self.phone_set);
            let piece = scarcest.pieces.remove(scarcest.pieces.iter().position(has_preferred_holder).unwrap_or(0));
            bits::assign(&mut self.phone_set, cell.clips[scarcest.clip].get_holders(piece));
            bits::intersect(&mut self.phone_set, &self.senders);
            while let Some(sender) = select_sender(cell, &self.phone_set, preferred, &mut self.random) {
                let find_position = |term: &Candidates| {
                    let clip = &cell.clips[term.clip];
                    term.pieces.iter().position(|&piece| bits::contains(clip.get_holders(piece), sender))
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

    /// Returns up to `limit` plain transmissions for `target`, from few senders.
    ///
    /// It prefers pieces that the clip's other requesters also lack, then pieces that no XOR partner holds.
    pub fn match_plain(&mut self, cell: &Cell, target: Part, limit: usize, preferred: &[u64]) -> Vec<Match> {
        let clip_slot = cell.requests[target.request].clip;
        let clip = &cell.clips[clip_slot];
        let Candidates { set, pieces, .. } = &mut self.terms[0];
        bits::assign(set, &clip.available);
        bits::intersect(set, &cell.requests[target.request].unsent);
        bits::intersect(set, clip.segments.get_mask(target.segment));
        if cell.is_multicast() {
            for other in clip.requesters.iter().map(|&slot| &cell.requests[slot]) {
                if other.estimate_remaining(target.segment) > 0.0 && bits::intersects(set, &other.unsent) {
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
            let has_preferred_holder =
                |&piece: &usize| bits::intersects(clip.get_holders(piece as PieceIndex), preferred);
            let preferred_piece = bits::iterate(set).take(PREFERENCE_SEARCH_LIMIT).find(has_preferred_holder);
            let Some(first_piece) = preferred_piece.or_else(|| bits::iterate(set).next()) else { break };
            bits::assign(&mut self.phone_set, clip.get_holders(first_piece as PieceIndex));
            bits::intersect(&mut self.phone_set, cell.phones.get_sharers());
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
