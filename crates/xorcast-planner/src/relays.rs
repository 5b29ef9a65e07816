//! The planner's copy of the phones' relay buffers, which hold origin pieces of clips that they have not requested.

use rustc_hash::FxHashSet;
use xorcast_proto::{GrantSerial, PieceIndex, RELAY_BUFFER_PIECES, RequestId, Timestamp};

use crate::bits;
use crate::cell::Cell;
use crate::clip::ClipSlot;
use crate::phones::PhoneSlot;
use crate::request::Request;
use crate::schedule::MIN_GRANT_PIECES;

/// Of this many phones with free space, the one that buffers the fewest pieces becomes the relay.
const CANDIDATE_COUNT: usize = 16;

/// Which phones may fetch a grant of `piece_count` pieces of `clip` for other phones.
#[derive(Clone, Copy, Debug)]
pub struct RelayQuery {
    pub now: Timestamp,
    pub clip: ClipSlot,
    pub piece_count: usize,
    pub ignores_backoff: bool,
}

impl RelayQuery {
    pub fn allows_phone(&self, cell: &Cell, phone: PhoneSlot) -> bool {
        cell.phones.can_relay(phone) && (self.ignores_backoff || !cell.phones.has_relay_backoff(self.now, phone))
    }

    fn allows_relay(&self, cell: &Cell, phone: PhoneSlot) -> bool {
        self.allows_phone(cell, phone) && is_relay(cell, self.clip, phone)
    }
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

    /// Returns a relay that can store the pieces of `query` without evicting any.
    pub fn find_free_relay(&self, cell: &Cell, query: RelayQuery) -> Option<PhoneSlot> {
        let relays = bits::iterate(cell.phones.get_sharers())
            .filter(|&phone| query.allows_relay(cell, phone) && self.has_space(phone, query.piece_count));
        let candidates: Vec<_> = relays.take(CANDIDATE_COUNT).map(|phone| (phone, self.count_pieces(phone))).collect();
        let min_count = candidates.iter().map(|&(_, count)| count).min()?;
        cell.phones
            .select_least_used(candidates.iter().filter(|&&(_, count)| count == min_count).map(|&(phone, _)| phone))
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
