//! The planner's copy of the phones' relay buffers, which hold origin pieces of clips that they have not requested.

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::{GrantSerial, PieceIndex, RELAY_BUFFER_PIECES, RequestId, Timestamp};

use crate::bits;
use crate::cell::Cell;
use crate::clip::ClipSlot;
use crate::links::Link;
use crate::phones::PhoneSlot;
use crate::request::Request;
use crate::schedule::{Class, MIN_GRANT_PIECES};

/// A relay is the best of this many phones with free space.
const CANDIDATE_COUNT: usize = 16;
/// A fast relay has a grant of the minimum size within this time beyond the cell's usual round trips.
const MAX_FAST_FETCH_TIME_S: f64 = 0.4;
/// Relays whose fetches differ by less than about this time are equally fast, so that they share the work.
const FETCH_TIME_STEP_S: f64 = 0.1;

/// What a phone's link is known to be, as a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkGrade {
    Fast,
    /// Its rate is unknown, and its round trip is that of a fast relay.
    Unmeasured,
    Slow,
}

impl LinkGrade {
    fn from_link(cell: &Cell, link: Link) -> Self {
        let max_time_s = MAX_FAST_FETCH_TIME_S + 2.0 * cell.get_usual_round_trip().as_secs_f64();
        match link.estimate_fetch_time_s(MIN_GRANT_PIECES) {
            Some(time_s) if time_s <= max_time_s => Self::Fast,
            None if 2.0 * link.round_trip.as_secs_f64()
                <= max_time_s / 2.0 + cell.get_usual_round_trip().as_secs_f64() =>
            {
                Self::Unmeasured
            }
            _ => Self::Slow,
        }
    }
}

/// Which phones may fetch a grant of `piece_count` pieces of `clip` for other phones.
#[derive(Clone, Copy, Debug)]
pub struct RelayQuery<'a> {
    pub now: Timestamp,
    pub clip: ClipSlot,
    pub piece_count: usize,
    pub class: Class,
    pub grade: LinkGrade,
    /// The pieces that each phone has on order, which count against its window.
    pub open_counts: &'a FxHashMap<PhoneSlot, usize>,
    pub ignores_backoff: bool,
}

impl RelayQuery<'_> {
    pub fn allows_phone(&self, cell: &Cell, phone: PhoneSlot) -> bool {
        if !cell.phones.can_relay(phone) {
            return false;
        }
        let link = cell.get_link(phone);
        let window = link.get_window(self.class);
        LinkGrade::from_link(cell, link) == self.grade
            && window - self.count_open_pieces(phone) >= MIN_GRANT_PIECES.min(window.floor()).max(1.0)
            && (self.ignores_backoff || !cell.phones.has_relay_backoff(self.now, phone))
    }

    fn allows_relay(&self, cell: &Cell, phone: PhoneSlot) -> bool {
        self.allows_phone(cell, phone) && is_relay(cell, self.clip, phone)
    }

    fn count_open_pieces(&self, phone: PhoneSlot) -> f64 {
        self.open_counts.get(&phone).map_or(0.0, |&count| count as f64)
    }
}

/// Returns whether the cell knows too few fast relays to choose from.
pub fn lacks_fast_relays(cell: &Cell) -> bool {
    let is_fast = |&phone: &PhoneSlot| LinkGrade::from_link(cell, cell.get_link(phone)) == LinkGrade::Fast;
    bits::iterate(cell.phones.get_sharers()).filter(is_fast).nth(CANDIDATE_COUNT - 1).is_none()
}

/// The pieces of one grant.
#[derive(Debug)]
struct RelayLoad {
    serial: GrantSerial,
    phone: PhoneSlot,
    /// `None` after the clip's last request has ended.
    clip: Option<ClipSlot>,
    /// The request that lacked the pieces.
    request: RequestId,
    pieces: Vec<PieceIndex>,
}

#[derive(Debug, Default)]
pub struct RelayBuffers {
    /// Oldest first, which is the order in which a phone evicts them.
    loads: Vec<RelayLoad>,
}

impl RelayBuffers {
    pub fn insert_pieces(
        &mut self,
        serial: GrantSerial,
        phone: PhoneSlot,
        clip: ClipSlot,
        request: RequestId,
        pieces: Vec<PieceIndex>,
    ) {
        self.loads.push(RelayLoad { serial, phone, clip: Some(clip), request, pieces });
    }

    /// Keeps only the `fetched_count` pieces that the grant `serial` has delivered.
    pub fn truncate_load(&mut self, serial: GrantSerial, fetched_count: usize) {
        self.loads.iter_mut().filter(|load| load.serial == serial).for_each(|load| load.pieces.truncate(fetched_count));
        self.loads.retain(|load| !load.pieces.is_empty());
    }

    pub fn remove_clip(&mut self, clip: ClipSlot) {
        // Obsolete pieces take space for as long as older ones of the same phone are needed.
        let mut busy_phones = FxHashSet::default();
        self.loads.retain_mut(|load| {
            load.clip = load.clip.filter(|&other| other != clip);
            busy_phones.extend(load.clip.and(Some(load.phone)));
            busy_phones.contains(&load.phone)
        });
    }

    /// Returns a relay that can store the pieces of `query` without evicting any: the fastest, and then the emptiest.
    pub fn find_free_relay(&self, cell: &Cell, query: RelayQuery) -> Option<PhoneSlot> {
        // Phones in adjacent slots can share a fault, so the search for a new relay starts elsewhere each time.
        let sharers = cell.phones.get_sharers();
        let offset = if query.grade == LinkGrade::Fast { 0 } else { self.loads.len() + query.open_counts.len() };
        let relays = bits::iterate_from(sharers, offset % sharers.len())
            .filter(|&phone| query.allows_relay(cell, phone) && self.has_space(phone, query.piece_count));
        let rank_relay = |phone| {
            let (link, piece_count) = (cell.get_link(phone), query.count_open_pieces(phone) + query.piece_count as f64);
            let time_s = link.estimate_fetch_time_s(piece_count).unwrap_or(2.0 * link.round_trip.as_secs_f64());
            let delay_s = time_s - 2.0 * cell.get_usual_round_trip().as_secs_f64();
            (phone, ((delay_s / FETCH_TIME_STEP_S) as u32, self.count_pieces(phone)))
        };
        let candidates: Vec<_> = relays.take(CANDIDATE_COUNT).map(rank_relay).collect();
        let best_rank = candidates.iter().map(|&(_, rank)| rank).min()?;
        cell.phones
            .select_least_used(candidates.iter().filter(|&&(_, rank)| rank == best_rank).map(|&(phone, _)| phone))
    }

    /// Like [`Self::find_free_relay`], but evicts loads that await no broadcast. A later requester needs them again.
    /// The load of a grant for which `is_open` is true stays, because its pieces can still arrive.
    /// If no relay has space for `piece_count` pieces even then, it returns one that has space for a smaller grant.
    pub fn reclaim_relay(
        &mut self,
        cell: &mut Cell,
        query: RelayQuery,
        is_open: impl Fn(GrantSerial) -> bool,
    ) -> Option<PhoneSlot> {
        if let Some(relay) = self.find_free_relay(cell, query) {
            return Some(relay);
        }
        let (mut blocked_phones, mut index) = (Vec::new(), 0);
        while let Some(load) = self.loads.get(index) {
            if blocked_phones.contains(&load.phone) {
                index += 1;
            } else if query.allows_relay(cell, load.phone)
                && !load.is_awaiting_broadcast(query.now, cell)
                && !is_open(load.serial)
            {
                let load = self.loads.remove(index);
                if let Some(evicted_clip) = load.clip {
                    cell.clips[evicted_clip].remove_relayed_pieces(load.phone, &load.pieces);
                }
                if self.has_space(load.phone, query.piece_count) {
                    return Some(load.phone);
                }
            } else {
                blocked_phones.push(load.phone);
            }
        }
        self.find_free_relay(cell, RelayQuery { piece_count: MIN_GRANT_PIECES as usize, ..query })
    }

    pub fn count_free_pieces(&self, phone: PhoneSlot) -> usize {
        RELAY_BUFFER_PIECES.saturating_sub(self.count_pieces(phone))
    }

    fn count_pieces(&self, phone: PhoneSlot) -> usize {
        self.loads.iter().filter(|load| load.phone == phone).map(|load| load.pieces.len()).sum()
    }

    fn has_space(&self, phone: PhoneSlot, piece_count: usize) -> bool {
        piece_count <= self.count_free_pieces(phone)
    }
}

impl RelayLoad {
    /// Returns whether the bus has yet to send at least half of the pieces. It never sends those that no listening
    /// requester needs, such as the surplus of a complete segment, nor those that the relay no longer holds.
    fn is_awaiting_broadcast(&self, now: Timestamp, cell: &Cell) -> bool {
        let Some(request) = cell.find_request(self.request).map(|slot| &cell.requests[slot]) else { return false };
        let Some(clip) = self.clip.map(|slot| &cell.clips[slot]) else { return false };
        let is_pending = |&&piece: &&PieceIndex| {
            let needs_piece = |other: &Request| {
                other.is_reporting(now)
                    && cell.is_on_bus(other)
                    && bits::contains(&other.unsent, piece.into())
                    && other.estimate_remaining(clip.segments.get_segment(piece)) > 0.0
            };
            bits::contains(&request.unsent, piece.into())
                && bits::contains(clip.get_holders(piece), self.phone)
                && clip.requesters.iter().any(|&slot| needs_piece(&cell.requests[slot]))
        };
        2 * self.pieces.iter().filter(is_pending).count() >= self.pieces.len()
    }
}

/// Returns whether any phone can buffer pieces of `clip`, now or after a broadcast.
pub fn has_relay(cell: &Cell, clip: ClipSlot) -> bool {
    iterate_relays(cell, clip).next().is_some()
}

pub fn iterate_relays(cell: &Cell, clip: ClipSlot) -> impl Iterator<Item = PhoneSlot> {
    bits::iterate(cell.phones.get_sharers()).filter(move |&phone| is_relay(cell, clip, phone))
}

/// A requester of `clip` stores fetched pieces in its download instead.
fn is_relay(cell: &Cell, clip: ClipSlot, phone: PhoneSlot) -> bool {
    cell.phones.can_relay(phone) && cell.clips[clip].requesters.iter().all(|&slot| cell.requests[slot].phone != phone)
}
