//! The grants whose results have not arrived, and the work that they already cover.

use rustc_hash::FxHashMap;
use xorcast_admission::Demand;
use xorcast_proto::timing::HANDSHAKE_ROUND_TRIPS;
use xorcast_proto::{GrantSerial, PieceIndex, RequestId, Timestamp};

use crate::bits;
use crate::cell::Cell;
use crate::clip::ClipSlot;
use crate::phones::PhoneSlot;
use crate::relays::{RelayBuffers, RelayQuery};
use crate::request::RequestSlot;
use crate::schedule::{Class, GRANT_TIME_S, OUTCOME_TIME_S, OriginWork};
use crate::segments::Part;

#[derive(Debug)]
pub struct OpenGrant {
    pub serial: GrantSerial,
    pub phone: PhoneSlot,
    pub clip: ClipSlot,
    /// Its request slot is valid only while `beneficiary` is open.
    pub work: OriginWork,
    /// The request whose allowance pays.
    pub beneficiary: RequestId,
    /// The fetching phone's own request for the clip.
    pub request: Option<RequestSlot>,
    pub pieces: Vec<PieceIndex>,
    pub issued_at: Timestamp,
    pub due_at: Timestamp,
    pub deadline: Timestamp,
    pub request_deadline: Timestamp,
    /// Whether a later and less urgent grant has delivered pieces, so that this one does not wait for the origin.
    pub is_overtaken: bool,
    /// Whether other relays may be granted its pieces. A busy origin can still send them first, so its result counts.
    pub is_replaced: bool,
}

impl OpenGrant {
    fn is_fetched_for(&self, part: Part) -> bool {
        self.request == Some(part.request) && self.work.part.segment == part.segment
    }

    fn is_relaying(&self, cell: &Cell, clip: ClipSlot) -> bool {
        self.clip == clip && self.work.is_relayed && !self.is_replaced && cell.phones.can_relay(self.phone)
    }

    fn is_expected(&self, now: Timestamp) -> bool {
        self.work.class == Class::Deadline || !self.is_overdue(now)
    }

    /// Returns whether the phone's link has turned out too slow for the pieces, or has not even yielded a measurement.
    fn is_link_too_slow(&self, now: Timestamp, cell: &Cell) -> bool {
        let link = cell.get_link(self.phone);
        let time_s = OUTCOME_TIME_S + link.round_trip.as_secs_f64();
        match link.piece_rate {
            Some(rate) => self.pieces.len() as f64 > rate * time_s,
            None => self.is_overtaken && self.is_overdue(now - (HANDSHAKE_ROUND_TRIPS + 2) * link.round_trip),
        }
    }

    fn is_overdue(&self, now: Timestamp) -> bool {
        now.seconds_since(self.issued_at) >= OUTCOME_TIME_S
    }
}

fn get_filter_bit(request: RequestSlot) -> u128 {
    1 << (request % u128::BITS as usize)
}

/// The pieces of each open grant that are not expected to be on its link yet, with its class and its due time.
pub struct QueuedPieces(Vec<(Class, Timestamp, f64)>);

impl QueuedPieces {
    /// Returns those of `class` that are due by `due_at`.
    pub fn count_due_pieces(&self, class: Class, due_at: Timestamp) -> f64 {
        // A due time moves a little from round to round.
        let is_due = |&&(other, time, _): &&(Class, Timestamp, f64)| {
            other == class && time.seconds_since(due_at) <= GRANT_TIME_S
        };
        self.0.iter().filter(is_due).map(|&(.., piece_count)| piece_count).sum()
    }
}

#[derive(Debug, Default)]
pub struct OpenGrants {
    grants: Vec<OpenGrant>,
    /// A Bloom filter of the requests whose own phones fetch `grants`. Most requests have no grant.
    fetching_requests: u128,
    pub relays: RelayBuffers,
}

impl OpenGrants {
    pub fn insert_grant(&mut self, grant: OpenGrant) {
        if grant.request.is_none() {
            self.relays.insert_pieces(grant.serial, grant.phone, grant.clip, grant.beneficiary, grant.pieces.clone());
        }
        self.fetching_requests |= grant.request.map_or(0, get_filter_bit);
        self.grants.push(grant);
    }

    /// Replaces the relays that have used half of the requester's time, or whose links have turned out too slow.
    /// Each first gets the usual time of a grant, or every round near a deadline would repeat all grants.
    pub fn replace_stale_relays(&mut self, now: Timestamp, cell: &Cell) {
        for grant in self.grants.iter_mut().filter(|grant| grant.request.is_none() && !grant.is_replaced) {
            let min_time_s = 2.0 * cell.get_link(grant.phone).round_trip.as_secs_f64() + GRANT_TIME_S;
            let has_time =
                now.seconds_since(grant.issued_at) < grant.request_deadline.seconds_since(now).max(min_time_s);
            grant.is_replaced = !has_time || grant.is_link_too_slow(now, cell);
        }
    }

    /// Returns the pieces that each phone has on order in `class` and in more urgent ones.
    pub fn count_pieces_by_phone(&self, class: Class) -> FxHashMap<PhoneSlot, usize> {
        let mut counts = FxHashMap::default();
        for grant in self.grants.iter().filter(|grant| grant.work.class <= class) {
            *counts.entry(grant.phone).or_default() += grant.pieces.len();
        }
        counts
    }

    /// Like [`Self::count_pieces_by_phone`], for one phone.
    pub fn count_phone_pieces(&self, phone: PhoneSlot, class: Class) -> f64 {
        self.count_pieces(|grant| grant.phone == phone && grant.work.class <= class)
    }

    /// See [`RelayBuffers::reclaim_relay`].
    pub fn reclaim_relay(&mut self, cell: &mut Cell, query: RelayQuery) -> Option<PhoneSlot> {
        let is_open = |serial| self.grants.iter().any(|grant| grant.serial == serial);
        self.relays.reclaim_relay(cell, query, is_open)
    }

    /// Returns the pieces that the bus should leave to the origin.
    pub fn count_exclusive_pieces(&self, now: Timestamp, cell: &Cell, demand: &Demand) -> f64 {
        let can_wait = demand.due_in_s >= OUTCOME_TIME_S;
        self.count_own_pieces(cell, demand.into(), |grant| can_wait && !grant.is_overdue(now))
    }

    /// Returns the pieces of `work` that are being fetched in time for it; with `is_same_class`, only in its class.
    pub fn count_covered(&self, now: Timestamp, cell: &Cell, work: &OriginWork, is_same_class: bool) -> f64 {
        let can_wait = !is_same_class && work.time_left_s >= OUTCOME_TIME_S;
        let is_counted = |grant: &OpenGrant| (grant.work.class <= work.class || can_wait) && grant.is_expected(now);
        if !work.is_relayed {
            // An overdue grant has started, and waits for the origin or for the phone's link. So would another one.
            let is_ahead = |grant: &OpenGrant| grant.work.class <= work.class;
            return self.count_own_pieces(cell, work.part, |grant| is_ahead(grant) || is_counted(grant));
        }
        let request = &cell.requests[work.part.request];
        let count_useful = |grant: &OpenGrant| {
            if grant.request.is_some() && grant.is_link_too_slow(now, cell) {
                0
            } else if grant.work.is_relayed && grant.is_fetched_for(work.part) {
                grant.pieces.len()
            } else if grant.work.part.segment == work.part.segment
                && grant.deadline <= request.get_deadline(work.part.segment)
                && grant.is_relaying(cell, request.clip)
            {
                grant.pieces.iter().filter(|&&piece| bits::contains(&request.unsent, piece.into())).count()
            } else {
                0
            }
        };
        self.grants.iter().filter(|grant| is_counted(grant)).map(count_useful).sum::<usize>() as f64
    }

    pub fn has_deadline_grant(&self, slot: RequestSlot) -> bool {
        self.grants.iter().any(|grant| grant.request == Some(slot) && grant.work.class == Class::Deadline)
    }

    /// Omits the overdue grants, and those of [`Class::Deadline`], which has no window.
    pub fn list_queued_pieces(&self, now: Timestamp, cell: &Cell) -> QueuedPieces {
        let count_queued = |grant: &OpenGrant| {
            let piece_count = grant.pieces.len() as f64;
            let transfer_time_s = cell.get_link(grant.phone).piece_rate.map_or(0.0, |rate| piece_count / rate);
            let link_time_s = transfer_time_s + 2.0 * cell.get_extra_delay(grant.phone).as_secs_f64();
            piece_count * GRANT_TIME_S / (GRANT_TIME_S + link_time_s)
        };
        let grants = self.grants.iter().filter(|grant| grant.work.class != Class::Deadline && !grant.is_overdue(now));
        QueuedPieces(grants.map(|grant| (grant.work.class, grant.due_at, count_queued(grant))).collect())
    }

    fn count_own_pieces(&self, cell: &Cell, part: Part, is_counted: impl Fn(&OpenGrant) -> bool) -> f64 {
        if self.fetching_requests & get_filter_bit(part.request) == 0 {
            return 0.0;
        }
        let count = self.count_pieces(|grant| grant.is_fetched_for(part) && is_counted(grant));
        (count - f64::from(cell.requests[part.request].segments[part.segment].open_fetch_piece_count)).max(0.0)
    }

    fn count_pieces(&self, is_counted: impl Fn(&OpenGrant) -> bool) -> f64 {
        self.grants.iter().filter(|grant| is_counted(grant)).map(|grant| grant.pieces.len()).sum::<usize>() as f64
    }

    /// Removes the pieces of the open grants of `slot` from its unsent set, after a report has reset that set.
    /// A preempted grant can stay open for long, so the bus gets its pieces back.
    pub fn mark_granted_pieces(&self, now: Timestamp, cell: &mut Cell, slot: RequestSlot) {
        let pieces = self
            .grants
            .iter()
            .filter(|grant| grant.request == Some(slot) && grant.is_expected(now))
            .flat_map(|grant| &grant.pieces);
        pieces.for_each(|&piece| bits::remove(&mut cell.requests[slot].unsent, piece.into()));
    }

    pub fn remove_request(&mut self, slot: RequestSlot, removed_clip: Option<ClipSlot>) {
        self.grants.retain(|grant| grant.request != Some(slot) && Some(grant.clip) != removed_clip);
        if let Some(clip) = removed_clip {
            self.relays.remove_clip(clip);
        }
    }

    pub fn remove_phone(&mut self, slot: PhoneSlot) {
        self.grants.retain(|grant| grant.phone != slot);
    }

    pub fn handle_result(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        phone: PhoneSlot,
        serial: GrantSerial,
        fetched_count: u32,
    ) {
        let Some(index) = self.grants.iter().position(|grant| grant.serial == serial && grant.phone == phone) else {
            return;
        };
        let grant = self.grants.swap_remove(index);
        let requests = self.grants.iter().filter_map(|other| other.request);
        self.fetching_requests = requests.fold(0, |filter, request| filter | get_filter_bit(request));
        let (fetched, unfetched) = grant.pieces.split_at(grant.pieces.len().min(fetched_count as usize));
        for other in self.grants.iter_mut().filter(|other| other.issued_at < grant.issued_at && !fetched.is_empty()) {
            other.is_overtaken |= (other.work.class, other.deadline) <= (grant.work.class, grant.deadline);
        }
        // A preemptible grant also fails on a healthy link, when the origin is busy.
        if grant.work.class == Class::Deadline && fetched.is_empty() {
            cell.phones.start_relay_backoff(now, phone);
        }
        let is_sharer = cell.phones.is_sharer(phone);
        let is_holder = if is_sharer { cell.phones.can_relay(phone) } else { grant.request.is_some() };
        if (grant.work.is_shortfall || grant.work.class == Class::Deadline) && is_holder {
            cell.clips[grant.clip].insert_fetched_pieces(phone, fetched, is_sharer);
        }
        match grant.request.map(|slot| &mut cell.requests[slot]) {
            Some(request) => {
                request.has_failed_grant =
                    fetched.is_empty() && (request.has_failed_grant || grant.work.class == Class::Deadline);
                request.record_fetch(now, grant.work.part.segment, fetched.len() as u32);
                unfetched.iter().for_each(|&piece| bits::insert(&mut request.unsent, piece.into()));
            }
            None => self.relays.truncate_load(serial, fetched.len()),
        }
        let Some(slot) = cell.find_request(grant.beneficiary) else { return };
        let beneficiary = &mut cell.requests[slot];
        beneficiary.fetch_awaited_since.take_if(|_| !fetched.is_empty());
        if grant.work.class != Class::Deadline {
            *beneficiary.allowances.get_fetch_allowance_mut(grant.request == Some(slot)) += unfetched.len() as i64;
        }
    }

    /// Prefers pieces that the bus cannot supply, and among them low indexes, which are cheapest to decode.
    pub fn select_pieces(&self, cell: &Cell, part: Part, count: usize, is_relayed: bool) -> Vec<PieceIndex> {
        let request = &cell.requests[part.request];
        let clip = &cell.clips[request.clip];
        let mut lacking = request.unsent.clone();
        bits::intersect(&mut lacking, clip.segments.get_mask(part.segment));
        // An overdue grant's pieces can still arrive over a slow link, so the next grant has different ones.
        let open = self.grants.iter().filter(|grant| !is_relayed && grant.is_fetched_for(part));
        open.flat_map(|grant| &grant.pieces).for_each(|&piece| bits::remove(&mut lacking, piece.into()));
        let mut unavailable = lacking.clone();
        bits::subtract(&mut unavailable, &clip.available);
        let relaying = self.grants.iter().filter(|grant| grant.is_relaying(cell, request.clip));
        relaying.flat_map(|grant| &grant.pieces).for_each(|&piece| bits::remove(&mut unavailable, piece.into()));
        let available = bits::iterate(&clip.available).filter(|&piece| !is_relayed && bits::contains(&lacking, piece));
        // Relayed pieces start at index 0, so a phone's own fetch starts above those that they can reach.
        let first_word =
            if is_relayed || clip.requesters.len() == 1 { 0 } else { clip.available.len() % unavailable.len() };
        bits::iterate_from(&unavailable, first_word)
            .take_while(|&piece| !is_relayed || piece < clip.bus_piece_count)
            .chain(available)
            .take(count)
            .map(|piece| piece as PieceIndex)
            .collect()
    }
}
