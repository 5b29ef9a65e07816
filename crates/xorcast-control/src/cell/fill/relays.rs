//! The sharers that have fetched pieces from the origin in order to broadcast them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_coding::hash_encoding;

use xorcast_proto::{
    ContentId, CoordinatorMessage, FILL_RELAY_PIECES, Grant, GrantSerial, PhoneId, PieceIndex, Priority, Timestamp,
    VenueParameters, to_bytes_per_second,
};

use super::sharers::Sharers;
use crate::cell::context::Context;

/// Separates these grants from the planner's.
const FILL_SERIAL_FLAG: u64 = 1 << 63;
/// The origin drops a fetch that it has not started within this time. All cells fetch a new clip at once.
const GRANT_LIFETIME: Duration = Duration::from_secs(60);
/// A pass ends with its last fetch, so a grant has only the pieces that its relay's link carries in this time.
const FETCH_TIME_S: f64 = 2.0;
/// The size of the grant that measures a link. A link that carries fewer pieces is the last choice.
const UNMEASURED_GRANT_PIECES: usize = 16;

/// Returns how many pieces a grant to `phone` may have.
fn get_grant_limit(sharers: &Sharers, phone: PhoneId) -> usize {
    let piece_rate = sharers.planner.get_link(phone).and_then(|link| link.piece_rate);
    piece_rate.map_or(UNMEASURED_GRANT_PIECES, |rate| ((rate * FETCH_TIME_S) as usize).clamp(1, FILL_RELAY_PIECES))
}

/// Returns how many pieces one grant to each sharer can have.
pub(super) fn count_grantable_pieces(sharers: &Sharers) -> usize {
    sharers.iter().map(|phone| get_grant_limit(sharers, phone)).sum()
}

/// Returns how many fetches a cell may have open. The origin pays keepalives for each one that waits, which can take
/// a fifth of a small cap from the requests.
fn get_max_fetch_count(parameters: &VenueParameters) -> usize {
    let piece_rate = to_bytes_per_second(parameters.origin_mbit_s) / parameters.geometry.piece_bytes() as f64;
    (piece_rate / f64::from(parameters.cell_count) * FETCH_TIME_S / UNMEASURED_GRANT_PIECES as f64).ceil() as usize
}

struct Relay {
    content: ContentId,
    pieces: Vec<PieceIndex>,
    /// Present until the phone reports the result.
    open_grant: Option<GrantSerial>,
    granted_at: Timestamp,
    /// The current pass of `content` sends some of `pieces`, so no other grant may replace them.
    is_in_use: bool,
}

/// A relay keeps its pieces after a broadcast, so a later pass needs the origin only if the relay has gone.
#[derive(Default)]
pub(super) struct Relays(FxHashMap<PhoneId, Relay>);

impl Relays {
    pub fn is_fill_grant(serial: GrantSerial) -> bool {
        serial.0 & FILL_SERIAL_FLAG != 0
    }

    pub fn remove_phone(&mut self, phone: PhoneId) {
        self.0.remove(&phone);
    }

    /// Records the pieces that an earlier planner had `phone` fetch, unless this one has granted it others.
    pub fn inherit_relay(&mut self, now: Timestamp, phone: PhoneId, content: ContentId, pieces: &[PieceIndex]) {
        let pieces = pieces.iter().copied().take(FILL_RELAY_PIECES).collect();
        self.0.entry(phone).or_insert(Relay { content, pieces, open_grant: None, granted_at: now, is_in_use: false });
    }

    /// Forgets the fetches that will have no usable result, or whose links have turned out too slow.
    pub fn remove_unavailable(&mut self, sharers: &Sharers) {
        self.0.retain(|&phone, relay| {
            relay.open_grant.is_none()
                || (sharers.now < relay.granted_at + 2 * GRANT_LIFETIME
                    && sharers.contains(phone)
                    && relay.pieces.len() <= 2 * get_grant_limit(sharers, phone))
        });
    }

    pub fn is_fetching(&self, content: ContentId) -> bool {
        self.0.values().any(|relay| relay.content == content && relay.open_grant.is_some())
    }

    /// Returns the pieces that `phone` has fetched, unless `serial` is not its open grant.
    pub fn record_fetch(
        &mut self,
        phone: PhoneId,
        serial: GrantSerial,
        fetched_count: u32,
    ) -> Option<(ContentId, Vec<PieceIndex>)> {
        let relay = self.0.get_mut(&phone)?;
        relay.open_grant.take_if(|open_serial| *open_serial == serial)?;
        relay.pieces.truncate(fetched_count as usize);
        Some((relay.content, relay.pieces.clone()))
    }

    /// Clears in `is_missing` the pieces that a relay among `sharers` holds, and returns them by relay.
    pub fn claim_pieces(
        &mut self,
        content: ContentId,
        sharers: &[PhoneId],
        is_missing: &mut [bool],
    ) -> Vec<(PhoneId, Vec<PieceIndex>)> {
        let claim_relay_pieces = |(&phone, relay): (&PhoneId, &mut Relay)| {
            let held_pieces = if sharers.contains(&phone) { &relay.pieces[..] } else { &[] };
            let pieces: Vec<_> = held_pieces
                .iter()
                .copied()
                .filter(|&piece| is_missing.get_mut(usize::from(piece)).is_some_and(std::mem::take))
                .collect();
            relay.is_in_use = !pieces.is_empty();
            (phone, pieces)
        };
        self.0.iter_mut().filter(|(_, relay)| relay.content == content).map(claim_relay_pieces).collect()
    }

    /// Ends the use of the relays of `content`, and forgets those that may not hold what they have reported.
    /// If nothing has arrived, that is only the one that is cheapest to replace.
    pub fn release_content(&mut self, content: ContentId, outcome: Outcome) {
        let used_relays = self.0.iter().filter(|(_, relay)| relay.content == content && relay.is_in_use);
        if matches!(outcome, Outcome::Undelivered { .. })
            && let Some((&phone, _)) = used_relays.min_by_key(|(_, relay)| relay.pieces.len())
        {
            self.0.remove(&phone);
        }
        self.0.retain(|_, relay| {
            relay.is_in_use &= relay.content != content;
            relay.content != content || outcome != Outcome::Stalled
        });
    }

    /// Divides `pieces` among those of `phones` that were granted a fetch least recently. If too few are free, the
    /// remaining pieces wait for a later pass.
    pub fn fetch_pieces(
        &mut self,
        context: &mut Context,
        content: ContentId,
        mut pieces: &[PieceIndex],
        sharers: &Sharers,
        mut phones: Vec<PhoneId>,
    ) {
        let Some(version) = context.state.get_version(content).filter(|_| !pieces.is_empty()) else { return };
        let (now, encoding_hash) = (context.now, hash_encoding(&version.manifest.payload));
        phones.retain(|phone| self.0.get(phone).is_none_or(|relay| !relay.is_in_use && relay.open_grant.is_none()));
        phones.sort_by_cached_key(|&phone| {
            let is_slow = get_grant_limit(sharers, phone) < UNMEASURED_GRANT_PIECES;
            (is_slow, self.0.get(&phone).map(|relay| relay.granted_at))
        });
        let open_count = self.0.values().filter(|relay| relay.open_grant.is_some()).count();
        phones.truncate(get_max_fetch_count(&context.shared.config.parameters).saturating_sub(open_count).max(1));
        for phone in phones {
            let count = pieces.len().min(get_grant_limit(sharers, phone));
            let Some(pieces) = pieces.split_off(..count).filter(|pieces| !pieces.is_empty()) else { break };
            // A phone gets at most one grant at one time.
            let serial = GrantSerial(FILL_SERIAL_FLAG | now.0);
            let (piece_count, deadline) = (pieces.len() as u32, now + GRANT_LIFETIME);
            let grant =
                Grant { phone, serial, content, encoding_hash, piece_count, priority: Priority::Fill, deadline };
            let grant = Box::new(context.shared.config.signing_key.sign(grant));
            context.send_message(phone, CoordinatorMessage::Fetch { grant, pieces: pieces.to_vec() });
            let relay =
                Relay { content, pieces: pieces.to_vec(), open_grant: Some(serial), granted_at: now, is_in_use: true };
            self.0.insert(phone, relay);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    /// No phone lacks a piece, or the version has left the allocation.
    Finished,
    /// Some pieces have arrived, so the senders of the others are suspect.
    Stalled,
    /// No piece has arrived, so the radio may be losing every frame.
    Undelivered { missing_count: usize },
}
