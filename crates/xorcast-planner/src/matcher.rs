//! Finds pieces and a sender for a given set of receivers.
//!
//! A transmission for a group has one term per clip. Each term is unsent for the group's requesters of that clip and
//! held by all its other members, and one sharer holds every term. The holders of the scarce terms' candidates limit the
//! senders, and each remaining sender's pieces are then intersected with the candidates.

use arrayvec::ArrayVec;
use xorcast_proto::{MAX_TERMS, PieceIndex};

use crate::bits;
use crate::cell::Cell;
use crate::clip::{Clip, ClipSlot};
use crate::groups::{Group, SenderList, TermSegments};
use crate::phones::PhoneSlot;
use crate::request::{Request, RequestSlot};
use crate::segments::Part;

/// A new sender is the least used of this many candidates.
const SENDER_CHOICES: usize = 3;
/// A term is scarce if a phone holds fewer of its candidates than this, on average.
const SCARCE_CANDIDATE_COUNT: f64 = 1.5;

#[derive(Clone, Debug)]
pub struct Match {
    pub sender: PhoneSlot,
    pub terms: ArrayVec<(ClipSlot, PieceIndex), MAX_TERMS>,
}

impl Match {
    /// Returns the part that the transmission has a piece of for `request`, which must request one of its clips.
    pub fn get_part(&self, cell: &Cell, request: RequestSlot) -> Part {
        let clip = cell.requests[request].clip;
        let &(_, piece) = self.terms.iter().find(|term| term.0 == clip).expect("each member's clip has a term");
        Part { request, segment: cell.clips[clip].segments.get_segment(piece) }
    }
}

/// The pieces that can be one term.
#[derive(Debug, Default)]
struct Candidates {
    clip: ClipSlot,
    pieces: Vec<u64>,
    piece_count: u32,
    /// Those of `pieces` that the selected sender holds.
    held_pieces: Vec<u64>,
    held_count: u32,
}

impl Candidates {
    fn load_sender(&mut self, clip: &Clip, sender: PhoneSlot) -> bool {
        self.held_count = bits::assign_common(&mut self.held_pieces, &self.pieces, clip.get_held_pieces(sender));
        self.held_count > 0
    }
}

#[derive(Debug)]
pub struct Matcher {
    /// The first `term_count` elements belong to the loaded group, the scarcest clip first.
    terms: [Candidates; MAX_TERMS],
    term_count: usize,
    /// The clip and the role group to which the placement confines the loaded group's sender.
    role_group: Option<(ClipSlot, u32)>,
    /// The sharers that have not been ruled out as senders for the loaded group.
    senders: Vec<u64>,
    /// The sender whose pieces the terms have loaded.
    last_sender: Option<PhoneSlot>,
    phone_set: Vec<u64>,
    piece_set: Vec<u64>,
    random: fastrand::Rng,
}

impl Matcher {
    pub fn new(seed: u64) -> Self {
        Self {
            terms: Default::default(),
            term_count: 0,
            role_group: None,
            senders: Vec::new(),
            last_sender: None,
            phone_set: Vec::new(),
            piece_set: Vec::new(),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Loads the candidates of `group`, and removes its segments that have none. Returns whether every term has some.
    pub fn load_group(&mut self, cell: &Cell, group: &mut Group) -> bool {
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
        for (term, clip_slot) in self.terms.iter_mut().zip(clips) {
            let clip = &cell.clips[clip_slot];
            let (mut sets, mut segments) = ([&clip.available[..]; 1 + MAX_TERMS], u8::MAX);
            for (set, member) in sets[1..].iter_mut().zip(group.members()) {
                *set = get_allowed_pieces(cell, clip_slot, member.get_request());
                if cell.requests[member.get_request()].clip == clip_slot {
                    segments &= member.get_segments();
                }
            }
            // Most groups have at most three members.
            term.clip = clip_slot;
            term.piece_count = bits::assign_intersection(&mut term.pieces, &[sets[0], sets[1], sets[2], sets[3]]);
            if group.members().count() > 3 && term.piece_count > 0 {
                std::mem::swap(&mut term.pieces, &mut self.piece_set);
                term.piece_count =
                    bits::assign_intersection(&mut term.pieces, &[&self.piece_set, sets[4], sets[5], sets[6]]);
            }
            segments = if term.piece_count == 0 { 0 } else { clip.segments.filter_segments(segments, &term.pieces) };
            group.retain_segments(cell, clip_slot, segments);
            if segments == 0 {
                return false;
            }
        }
        let mut phones = group.requests().map(|slot| cell.requests[slot].phone);
        let first_phone = phones.next().expect("a group has members");
        let get_role_group = |term: &Candidates| Some((term.clip, cell.clips[term.clip].get_role_group(first_phone)?));
        self.role_group = self.terms[..self.term_count].iter().find_map(get_role_group);
        phones.all(|phone| self.is_in_role_group(cell, phone))
    }

    /// Returns whether each term of the loaded group keeps a candidate if `request` joins it.
    pub fn can_extend_group(&self, cell: &Cell, request: RequestSlot) -> bool {
        let mut terms = self.terms[..self.term_count].iter();
        terms.all(|term| bits::intersects(&term.pieces, get_allowed_pieces(cell, term.clip, request)))
    }

    fn is_in_role_group(&self, cell: &Cell, phone: PhoneSlot) -> bool {
        self.role_group.is_none_or(|(clip, role_group)| cell.clips[clip].get_role_group(phone) == Some(role_group))
    }

    /// Limits each term of the loaded group to the segments that `selected` has for its clip.
    pub fn select_segments(&mut self, cell: &Cell, selected: &TermSegments) {
        for term in &mut self.terms[..self.term_count] {
            let &(_, segments) = selected.iter().find(|(clip, _)| *clip == term.clip).expect("each clip has segments");
            self.piece_set.clear();
            self.piece_set.resize(term.pieces.len(), 0);
            for segment in bits::iterate(&[segments.into()]) {
                bits::unite(&mut self.piece_set, cell.clips[term.clip].segments.get_mask(segment));
            }
            bits::intersect(&mut term.pieces, &self.piece_set);
            term.piece_count = bits::count_common(&term.pieces, &term.pieces);
        }
    }

    /// Makes `phones` the loaded group's possible senders. Returns false if the scarce terms rule out all of them.
    pub fn load_senders(&mut self, cell: &Cell, phones: &[u64]) -> bool {
        bits::assign(&mut self.senders, phones);
        self.last_sender = None;
        let mut sender_count = bits::count_common(phones, phones);
        for term in &self.terms[..self.term_count] {
            let clip = &cell.clips[term.clip];
            let is_scarce = f64::from(term.piece_count) * clip.cached_fraction < SCARCE_CANDIDATE_COUNT;
            // Reading a candidate's holders costs about half as much as testing a sender.
            if is_scarce && term.piece_count < 2 * sender_count {
                clip.collect_holders(&term.pieces, &mut self.phone_set);
                bits::intersect(&mut self.senders, &self.phone_set);
                sender_count = bits::count_common(&self.senders, &self.senders);
            }
        }
        sender_count > 0
    }

    /// Returns the phones that have not been ruled out as senders for the loaded group.
    pub fn get_senders(&self) -> &[u64] {
        &self.senders
    }

    /// Like [`Self::load_senders`] with all sharers, for the pieces that the last [`Self::match_plain`] has left.
    pub fn load_plain_senders(&mut self, cell: &Cell, clip: ClipSlot) {
        let term = &mut self.terms[0];
        (term.clip, term.piece_count) = (clip, bits::count_common(&term.pieces, &term.pieces));
        self.term_count = 1;
        self.load_senders(cell, cell.phones.get_sharers());
    }

    /// Returns the loaded group's possible senders, or none if they are too many.
    pub fn list_senders(&self) -> SenderList {
        let is_short = bits::count_common(&self.senders, &self.senders) as usize <= SenderList::new().capacity();
        let senders = is_short.then(|| bits::iterate(&self.senders).map(|phone| phone.try_into().ok()).collect());
        senders.flatten().unwrap_or_default()
    }

    /// Makes those of `senders` that are in `phones` the loaded group's possible senders.
    pub fn load_listed_senders(&mut self, senders: &SenderList, phones: &[u64]) {
        self.senders.clear();
        self.senders.resize(phones.len(), 0);
        self.last_sender = None;
        senders.iter().for_each(|&phone| bits::insert(&mut self.senders, phone.into()));
        bits::intersect(&mut self.senders, phones);
    }

    /// Takes a further transmission of the loaded group from `last_sender`.
    ///
    /// The highest indexes go first, which keeps the source pieces for later: only those are in completed copies.
    fn repeat_match(&mut self) -> Option<Match> {
        let sender =
            self.last_sender.filter(|_| self.terms[..self.term_count].iter().all(|term| term.held_count > 0))?;
        let mut terms = ArrayVec::new();
        for term in &self.terms[..self.term_count] {
            terms.push((term.clip, bits::find_last_common(&term.held_pieces, &term.pieces)? as PieceIndex));
        }
        for (term, &(_, piece)) in self.terms.iter_mut().zip(&terms) {
            bits::remove(&mut term.pieces, piece.into());
            term.held_count -= 1;
        }
        Some(Match { sender, terms })
    }

    /// Takes a transmission of the loaded group from the sender of the last one, or else from the next possible sender
    /// that has one. That is one in `preferred`, unless there is none and `may_add_sender`.
    pub fn take_match(&mut self, cell: &Cell, preferred: &[u64], may_add_sender: bool) -> Option<Match> {
        loop {
            if let Some(found) = self.repeat_match() {
                return Some(found);
            }
            let sender = match may_add_sender {
                true => select_sender(cell, &self.senders, preferred, &mut self.random)?,
                false => bits::find_last_common(&self.senders, preferred)?,
            };
            bits::remove(&mut self.senders, sender);
            let is_holder = self.is_in_role_group(cell, sender)
                && self.terms[..self.term_count]
                    .iter_mut()
                    .all(|term| term.load_sender(&cell.clips[term.clip], sender));
            self.last_sender = is_holder.then_some(sender);
        }
    }

    /// Returns up to `limit` plain transmissions for `target`, from the senders in `preferred` and at most one other.
    ///
    /// It prefers pieces that the clip's other requesters also lack, then pieces that no XOR partner holds.
    pub fn match_plain(
        &mut self,
        cell: &Cell,
        target: Part,
        limit: usize,
        preferred: &[u64],
        mut may_add_sender: bool,
    ) -> Vec<Match> {
        let Request { clip: clip_slot, ref unsent, .. } = cell.requests[target.request];
        let (clip, set) = (&cell.clips[clip_slot], &mut self.terms[0].pieces);
        bits::assign_intersection(set, &[&clip.available, unsent, unsent, clip.segments.get_mask(target.segment)]);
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
        let (mut matches, mut preferred_senders) = (Vec::with_capacity(limit), bits::iterate(preferred));
        while matches.len() < limit {
            // Only the holders include the pieces that a phone has fetched under grants.
            let (sender, mut first_piece) = match preferred_senders.next() {
                Some(sender) => (sender, None),
                None if !may_add_sender => break,
                None => {
                    let Some(piece) = bits::iterate(set).next() else { break };
                    bits::assign(&mut self.phone_set, clip.get_holders(piece as PieceIndex));
                    bits::intersect(&mut self.phone_set, cell.phones.get_sharers());
                    let Some(sender) = select_sender(cell, &self.phone_set, preferred, &mut self.random) else {
                        bits::remove(set, piece);
                        continue;
                    };
                    may_add_sender = bits::contains(preferred, sender);
                    (sender, Some(piece))
                }
            };
            let held = clip.get_held_pieces(sender);
            while matches.len() < limit
                && let Some(piece) = first_piece.take().or_else(|| bits::find_last_common(set, held))
            {
                bits::remove(set, piece);
                matches.push(Match { sender, terms: [(clip_slot, piece as PieceIndex)].into_iter().collect() });
            }
        }
        matches
    }
}

/// Returns the pieces of `clip` that can be a term of an XOR for `slot`: it needs them, or it can cancel them.
fn get_allowed_pieces(cell: &Cell, clip: ClipSlot, slot: RequestSlot) -> &[u64] {
    let request = &cell.requests[slot];
    if request.clip == clip { &request.unsent } else { cell.clips[clip].side_information(slot) }
}

fn select_sender(cell: &Cell, candidates: &[u64], preferred: &[u64], random: &mut fastrand::Rng) -> Option<PhoneSlot> {
    bits::find_last_common(candidates, preferred).or_else(|| {
        let choices = bits::iterate_from(candidates, random.usize(..candidates.len()));
        cell.phones.select_least_used(choices.take(SENDER_CHOICES))
    })
}
