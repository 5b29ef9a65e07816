//! Planned use of the origin.
//!
//! Rescue grants cover what the bus cannot deliver in time, and what no sharer holds; the latter is fetched once by a
//! sharer, which then broadcasts it. Spare grants spend idle origin capacity on the pieces that cost the most airtime.
//! Only a small window of either is open at a time, so a bus that recovers takes its work back.

use std::time::Duration;

use xorcast_admission::time_budget::FAULT_GAP_S;
use xorcast_admission::{Demand, FlowMaxima, Scenario, compute_schedule};
use xorcast_proto::{
    Grant, GrantSerial, MAX_SEGMENTS, PerSegment, PieceIndex, Priority, RELAY_BUFFER_PIECES, Timestamp,
};

use crate::bus_clock::BusClock;
use crate::cell::Cell;
use crate::clip::ClipSlot;
use crate::demands::list_playback_demands;
use crate::phones::PhoneSlot;
use crate::relays::RelayBuffers;
use crate::request::{Request, RequestSlot};
use crate::segments::Part;
use crate::weights::estimate_price;
use crate::{PlannerOutput, bits};

/// A request's open rescue pieces last at least this long at the cell's share of the origin.
const RESCUE_SHARE_WINDOW_S: f64 = 0.6;
/// A request's open rescue pieces last at least this long at the pace that its deadline needs.
const RESCUE_WINDOW_S: f64 = 1.0;
/// A request may always have this many open rescue pieces.
const MIN_WINDOW: f64 = 16.0;
/// A cell's open spare pieces last this long at its share of the origin.
const SPARE_WINDOW_S: f64 = 0.4;
/// Among requests of nearly equal price, the one that lags most gets the spare grant.
const SPARE_PACE_EXPONENT: f64 = 0.05;
const SPARE_LIFETIME: Duration = Duration::from_millis(1200);
/// The bus leaves granted pieces to the origin for this long.
const EXCLUSIVE_TIME: Duration = Duration::from_millis(1500);
/// With less time left than this, a requester fetches its shortfall itself instead of waiting for a broadcast.
const MIN_RELAY_TIME_S: f64 = 1.0;
/// Pieces can be broadcast only when their grant ends, so a relayed grant lasts this long at the cell's origin share.
const RELAY_GRANT_S: f64 = 0.15;
/// The origin helps with a segment that the bus would deliver this long after its usable time before playback.
const PLAYBACK_TOLERANCE_S: f64 = 1.1;

#[derive(Debug)]
struct OpenGrant {
    serial: GrantSerial,
    phone: PhoneSlot,
    clip: ClipSlot,
    segment: usize,
    /// The fetching phone's own request for the clip.
    request: Option<RequestSlot>,
    pieces: Vec<PieceIndex>,
    priority: Priority,
    /// Whether the phone is to broadcast the pieces.
    is_relayed: bool,
    issued_at: Timestamp,
    deadline: Timestamp,
    request_deadline: Timestamp,
}

/// Pieces that one request needs from the origin.
#[derive(Clone, Debug)]
struct RescueNeed<'a> {
    /// The request's demands, each with its part of the pieces.
    parts: PerSegment<(&'a Demand, f64)>,
    is_relayed: bool,
    /// When the origin must send the next of them.
    deadline: Timestamp,
    /// The grants of this many segments may be due by playback times instead.
    early_segment_count: usize,
}

#[derive(Debug)]
pub struct GrantLedger {
    open: Vec<OpenGrant>,
    relays: RelayBuffers,
    next_serial: u64,
    /// Pieces that may still pass the grants of earlier requests at the origin.
    early_credit: f64,
    credited_at: Timestamp,
}

impl GrantLedger {
    pub fn new(first_serial: u64) -> Self {
        Self {
            open: Vec::new(),
            relays: RelayBuffers::default(),
            next_serial: first_serial,
            early_credit: 0.0,
            credited_at: Timestamp::default(),
        }
    }

    /// Returns the pieces that the bus should leave to the origin.
    pub fn count_exclusive_pieces(&self, now: Timestamp, cell: &Cell, demand: &Demand) -> f64 {
        let is_urgent = demand.due_in_s < EXCLUSIVE_TIME.as_secs_f64();
        self.count_open_pieces(cell, demand.into(), |grant| !is_urgent && now - grant.issued_at < EXCLUSIVE_TIME)
    }

    fn count_open_pieces(&self, cell: &Cell, part: Part, is_counted: impl Fn(&OpenGrant) -> bool) -> f64 {
        let count = self.count_pieces(|grant| grant.is_fetched_for(part) && is_counted(grant));
        (count - f64::from(cell.requests[part.request].segments[part.segment].open_fetch_piece_count)).max(0.0)
    }

    fn count_pieces(&self, is_counted: impl Fn(&OpenGrant) -> bool) -> f64 {
        self.open.iter().filter(|grant| is_counted(grant)).map(|grant| grant.pieces.len()).sum::<usize>() as f64
    }

    /// Removes the pieces of the open grants of `slot` from its unsent set, after a report has reset that set.
    pub fn mark_granted_pieces(&self, cell: &mut Cell, slot: RequestSlot) {
        let pieces = self.open.iter().filter(|grant| grant.request == Some(slot)).flat_map(|grant| &grant.pieces);
        pieces.for_each(|&piece| bits::remove(&mut cell.requests[slot].unsent, piece.into()));
    }

    pub fn remove_request(&mut self, slot: RequestSlot, removed_clip: Option<ClipSlot>) {
        self.open.retain(|grant| grant.request != Some(slot) && Some(grant.clip) != removed_clip);
        if let Some(clip) = removed_clip {
            self.relays.remove_clip(clip);
        }
    }

    pub fn remove_phone(&mut self, slot: PhoneSlot) {
        self.open.retain(|grant| grant.phone != slot);
    }

    pub fn handle_result(&mut self, cell: &mut Cell, phone: PhoneSlot, serial: GrantSerial, fetched_count: u32) {
        let Some(index) = self.open.iter().position(|grant| grant.serial == serial && grant.phone == phone) else {
            return;
        };
        let grant = self.open.swap_remove(index);
        let (fetched, unfetched) = grant.pieces.split_at(grant.pieces.len().min(fetched_count as usize));
        let is_sharer = cell.phones.is_sharer(phone);
        let is_holder = if is_sharer { cell.phones.can_relay(phone) } else { grant.request.is_some() };
        if grant.priority == Priority::Rescue && is_holder {
            cell.clips[grant.clip].insert_fetched_pieces(phone, fetched, is_sharer);
        }
        if let Some(request) = grant.request.map(|slot| &mut cell.requests[slot]) {
            request.record_fetch(grant.segment, fetched.len() as u32);
            unfetched.iter().for_each(|&piece| bits::insert(&mut request.unsent, piece.into()));
            request.allowances.grant += if grant.priority == Priority::Spare { unfetched.len() as i64 } else { 0 };
        }
    }

    /// Grants what the bus cannot deliver by the deadlines. Up to `free_rate`, grants are due by playback times.
    /// Returns `demands` without the overflow that it is safe to leave to the origin.
    pub fn issue_rescue_grants(
        &mut self,
        now: Timestamp,
        (cell, clock): (&mut Cell, &BusClock),
        demands: &[Demand],
        free_rate: f64,
        outputs: &mut Vec<PlannerOutput>,
    ) -> Vec<Demand> {
        // A relay that has used half of the requester's time is replaced.
        self.open.retain(|grant| grant.request.is_some() || now - grant.issued_at < grant.request_deadline - now);
        // The guard keeps all of the fault reserve, so the origin starts only when a fault has used a part of it.
        let schedule =
            compute_schedule(&cell.envelope, clock.get_conditions(FAULT_GAP_S / 2.0), Scenario::Nominal, demands);
        let elapsed_s = (now - std::mem::replace(&mut self.credited_at, now)).as_secs_f64();
        let max_credit = 2.0 * free_rate * RESCUE_WINDOW_S;
        self.early_credit = (self.early_credit + free_rate * elapsed_s).min(max_credit);
        let (mut relayed_flows, mut relayed_count_sum) = (FlowMaxima::default(), 0.0);
        let mut bus_demands = demands.to_vec();
        let mut works = schedule.iter().zip(&mut bus_demands);
        for parts in demands.chunk_by(|left, right| left.request == right.request) {
            let (request, time_left_s) = (&cell.requests[parts[0].request], parts[0].time_left_s);
            let is_relayed = parts[0].is_reachable
                && time_left_s > MIN_RELAY_TIME_S
                && cell.clips[request.clip].requesters.len() > 1;
            let (mut direct, mut relayed) = (PerSegment::new(), PerSegment::new());
            for (demand, (work, bus_demand)) in parts.iter().zip(&mut works) {
                let overflow = work.overflow_count;
                if time_left_s > EXCLUSIVE_TIME.as_secs_f64() {
                    bus_demand.bus_piece_count = (demand.bus_piece_count - overflow).max(0.0);
                }
                let relayed_count = if is_relayed { (demand.shortfall - overflow).max(0.0) } else { 0.0 };
                let direct_count = if is_relayed { overflow } else { overflow + demand.shortfall };
                relayed_count_sum += relayed_flows.raise_flow(demand.flow, relayed_count / demand.delivery_ratio);
                relayed.push((demand, relayed_count));
                direct.push((demand, direct_count.min(demand.piece_count.max(demand.shortfall))));
            }
            if !request.is_reporting(now) {
                continue;
            }
            // The bus has to carry relayed pieces after the origin has, so they are due earlier than the request.
            let airtime = Duration::from_secs_f64(relayed_count_sum / clock.get_transmission_rate());
            let deadlines = [request.deadline - airtime, request.deadline];
            for ((parts, is_relayed), deadline) in [(relayed, true), (direct, false)].into_iter().zip(deadlines) {
                if parts.iter().any(|&(_, count)| count > 0.0) {
                    // The last half of the credit is kept for first segments.
                    let early_segment_count = if self.early_credit > max_credit / 2.0 {
                        MAX_SEGMENTS
                    } else {
                        usize::from(self.early_credit > 0.0)
                    };
                    self.refill_window(
                        now,
                        cell,
                        RescueNeed { parts, is_relayed, deadline, early_segment_count },
                        outputs,
                    );
                }
            }
        }
        bus_demands
    }

    /// Issues as much of `need`, in playback order, as keeps its open pieces within a window.
    fn refill_window(&mut self, now: Timestamp, cell: &mut Cell, need: RescueNeed, outputs: &mut Vec<PlannerOutput>) {
        let is_early = |demand: &Demand| demand.segment < need.early_segment_count;
        let (mut total_count, mut window) =
            (0.0, (cell.envelope.origin_share_rate * RESCUE_SHARE_WINDOW_S).max(MIN_WINDOW));
        for &(demand, piece_count) in &need.parts {
            total_count += piece_count;
            let get_window = |time_left_s: f64| total_count * RESCUE_WINDOW_S / time_left_s.max(RESCUE_WINDOW_S);
            let early_window = f64::from(is_early(demand)) * get_window(demand.due_in_s).min(self.early_credit);
            window = window.max(get_window(demand.time_left_s)).max(early_window);
        }
        let count_open = |&(demand, piece_count): &(&Demand, f64)| {
            match need.is_relayed {
                true => self.count_relayed_pieces(cell, demand.into()),
                false => self.count_open_pieces(cell, demand.into(), |grant| grant.priority == Priority::Rescue),
            }
            .min(piece_count)
        };
        let open_counts: PerSegment<_> = need.parts.iter().map(count_open).collect();
        let mut free_count = (window.min(total_count) - open_counts.iter().sum::<f64>()).ceil();
        // Waiting for a part of the window to free up keeps grants, which are signed, few and large.
        if free_count < (window.min(total_count) / 4.0).max(1.0)
            && !(is_early(need.parts[0].0) && need.parts[0].1 - open_counts[0] >= 1.0)
        {
            return;
        }
        let relay_limit =
            (cell.envelope.origin_share_rate * RELAY_GRANT_S).clamp(8.0, RELAY_BUFFER_PIECES as f64).floor();
        for (&(demand, piece_count), open_count) in need.parts.iter().zip(open_counts) {
            let lead = Duration::from_secs_f64(f64::from(is_early(demand)) * (demand.time_left_s - demand.due_in_s));
            let deadline = need.deadline.min(cell.requests[demand.request].deadline - lead);
            let mut count = (piece_count - open_count).ceil().min(free_count).max(0.0);
            free_count -= count;
            self.early_credit -= f64::from(deadline < need.deadline) * count;
            while count >= 1.0 {
                let (fetcher, grant_count) = match need.is_relayed {
                    true => {
                        (self.select_fetcher(now, cell, demand.into(), relay_limit as usize), count.min(relay_limit))
                    }
                    false => (Fetcher::Requester, count),
                };
                self.issue_grant(
                    now,
                    cell,
                    demand.into(),
                    fetcher,
                    (grant_count as usize, Priority::Rescue, deadline),
                    outputs,
                );
                count -= grant_count;
            }
        }
    }

    /// Returns the pieces that `part` lacks and that are being fetched in time for it.
    fn count_relayed_pieces(&self, cell: &Cell, part: Part) -> f64 {
        let request = &cell.requests[part.request];
        let count_useful = |grant: &OpenGrant| {
            if grant.is_relayed && grant.is_fetched_for(part) {
                grant.pieces.len()
            } else if grant.segment == part.segment
                && grant.deadline <= request.deadline
                && grant.is_relaying(cell, request.clip)
            {
                grant.pieces.iter().filter(|&&piece| bits::contains(&request.unsent, piece.into())).count()
            } else {
                0
            }
        };
        self.open.iter().map(count_useful).sum::<usize>() as f64
    }

    /// Chooses who fetches the shortfall of `part`: its own phone, unless that does not share and others wait too.
    fn select_fetcher(&mut self, now: Timestamp, cell: &mut Cell, part: Part, piece_count: usize) -> Fetcher {
        let slot = part.request;
        let Request { phone, clip, deadline, allowances, .. } = cell.requests[slot];
        let requests = cell.clips[clip].requesters.iter().map(|&other| (other, &cell.requests[other]));
        let mut waiting =
            requests.filter(|(_, other)| other.is_active() && other.estimate_remaining(part.segment) > 0.0);
        if cell.phones.can_relay(phone) || allowances.relay <= 0 || waiting.clone().count() <= 1 {
            return Fetcher::SharingRequester(slot);
        }
        if let Some(relay) = self.relays.find_free_relay(cell, clip, piece_count) {
            return Fetcher::Relay(relay);
        }
        // The grant counts as the fetcher's own supply, so it must not be due after the fetcher's request.
        let can_fetch = |other: &Request| {
            other.deadline >= deadline && other.is_reporting(now) && cell.phones.can_relay(other.phone)
        };
        if let Some((other, _)) = waiting.find(|(_, other)| can_fetch(other)) {
            return Fetcher::SharingRequester(other);
        }
        self.relays.reclaim_relay(cell, clip, piece_count).map_or(Fetcher::SharingRequester(slot), Fetcher::Relay)
    }

    /// Spends idle origin capacity on the segments that the bus would deliver too late for their players.
    pub fn issue_playback_grants(
        &mut self,
        now: Timestamp,
        (cell, clock): (&mut Cell, &BusClock),
        demands: &[Demand],
        outputs: &mut Vec<PlannerOutput>,
    ) {
        let demands = list_playback_demands(demands);
        let conditions = clock.get_conditions(PLAYBACK_TOLERANCE_S);
        let schedule = compute_schedule(&cell.envelope, conditions, Scenario::Nominal, &demands);
        let is_open = |grant: &OpenGrant| {
            grant.priority == Priority::Spare
                && grant.deadline - grant.issued_at < SPARE_LIFETIME
                && now < grant.deadline + SPARE_LIFETIME
        };
        let mut free_count = 2.0 * cell.envelope.origin_share_rate * SPARE_WINDOW_S - self.count_pieces(is_open);
        // Rescue grants fetch a shortfall once for all of its requesters.
        let works = demands.iter().zip(schedule).filter(|(demand, _)| demand.shortfall == 0.0);
        for (demand, work) in works.filter(|(_, work)| work.overflow_count >= 1.0) {
            let count = (work.overflow_count - self.count_open_pieces(cell, demand.into(), |_| true)).min(free_count);
            if count >= work.overflow_count.min(8.0) && cell.requests[demand.request].is_reporting(now) {
                free_count -= count;
                // The earlier expiry also ranks it before the other spare grants.
                let amount = (count as usize, Priority::Spare, now + SPARE_LIFETIME / 2);
                self.issue_grant(now, cell, demand.into(), Fetcher::Requester, amount, outputs);
            }
        }
    }

    pub fn issue_spare_grants(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        demands: &[Demand],
        outputs: &mut Vec<PlannerOutput>,
    ) {
        let window = (cell.envelope.origin_share_rate * SPARE_WINDOW_S).max(4.0);
        let is_open_spare =
            |grant: &OpenGrant| grant.priority == Priority::Spare && now - grant.issued_at < 2 * SPARE_LIFETIME;
        let free_count = window - self.count_pieces(is_open_spare);
        if free_count < window / 4.0 {
            return;
        }
        let evaluate_demand = |demand: &Demand| {
            let request = &cell.requests[demand.request];
            if !request.is_reporting(now)
                || request.allowances.grant <= 0
                || demand.shortfall > 0.0
                || demand.due_in_s <= 2.0
            {
                return None;
            }
            let (clip, part) = (&cell.clips[request.clip], Part::from(demand));
            let count = cell.count_unshared_pieces(part) - self.count_open_pieces(cell, part, |_| true);
            let pace = count / f64::from(request.segments[part.segment].source_piece_count) / demand.due_in_s;
            let value = estimate_price(cell, clip) / demand.delivery_ratio / (1.0 + clip.expected_overlap)
                * pace.powf(SPARE_PACE_EXPONENT);
            (count >= 8.0).then_some((value, part, count))
        };
        let best = demands.iter().filter_map(evaluate_demand).max_by(|left, right| left.0.total_cmp(&right.0));
        if let Some((_, part, count)) = best {
            let amount = (count.min(free_count) as usize, Priority::Spare, now + SPARE_LIFETIME);
            self.issue_grant(now, cell, part, Fetcher::Requester, amount, outputs);
        }
    }

    /// Grants `fetcher` up to `count` pieces that `part` lacks.
    fn issue_grant(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        part: Part,
        fetcher: Fetcher,
        (count, priority, deadline): (usize, Priority, Timestamp),
        outputs: &mut Vec<PlannerOutput>,
    ) {
        let Part { request: slot, segment } = part;
        let (request, phone, limit) = match fetcher {
            Fetcher::Requester => (Some(slot), cell.requests[slot].phone, usize::MAX),
            Fetcher::SharingRequester(own) => (Some(own), cell.requests[own].phone, usize::MAX),
            Fetcher::Relay(phone) => (None, phone, RELAY_BUFFER_PIECES),
        };
        let is_relayed = !matches!(fetcher, Fetcher::Requester);
        let allowances = cell.requests[slot].allowances;
        let is_own = request == Some(slot);
        let count = count.min(limit).min(if is_own { allowances.grant } else { allowances.relay }.max(0) as usize);
        let pieces = self.select_pieces(cell, part, count, is_relayed);
        if pieces.is_empty() {
            return;
        }
        let allowances = &mut cell.requests[slot].allowances;
        *if is_own { &mut allowances.grant } else { &mut allowances.relay } -= pieces.len() as i64;
        if let Some(own) = request {
            pieces.iter().for_each(|&piece| bits::remove(&mut cell.requests[own].unsent, piece.into()));
        }
        let clip = cell.requests[slot].clip;
        if request.is_none() {
            self.relays.insert_pieces(phone, clip, cell.requests[slot].id, pieces.clone());
        }
        self.next_serial += 1;
        let serial = GrantSerial(self.next_serial);
        let grant = Grant {
            phone: cell.phones[phone].id,
            serial,
            content: cell.clips[clip].content,
            encoding_hash: cell.clips[clip].encoding_hash,
            piece_count: pieces.len() as u32,
            priority,
            deadline,
        };
        outputs.push(PlannerOutput::Grant { grant, pieces: pieces.clone() });
        self.open.push(OpenGrant {
            serial,
            phone,
            clip,
            segment,
            request,
            pieces,
            priority,
            is_relayed,
            issued_at: now,
            deadline,
            request_deadline: cell.requests[slot].deadline,
        });
    }

    /// Prefers pieces that the bus cannot supply, and among them low indexes, which are cheapest to decode.
    fn select_pieces(&self, cell: &Cell, part: Part, count: usize, is_relayed: bool) -> Vec<PieceIndex> {
        let request = &cell.requests[part.request];
        let clip = &cell.clips[request.clip];
        let mut lacking = request.unsent.clone();
        bits::intersect(&mut lacking, clip.segments.mask(part.segment));
        let mut unavailable = lacking.clone();
        bits::subtract(&mut unavailable, &clip.available);
        let relaying = self.open.iter().filter(|grant| grant.is_relaying(cell, request.clip));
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

#[derive(Clone, Copy, Debug)]
enum Fetcher {
    /// Fetches for itself alone.
    Requester,
    /// Fetches for itself and, while it can relay, for the clip's other requesters.
    SharingRequester(RequestSlot),
    /// Fetches into its relay buffer.
    Relay(PhoneSlot),
}

impl OpenGrant {
    fn is_fetched_for(&self, part: Part) -> bool {
        self.request == Some(part.request) && self.segment == part.segment
    }

    fn is_relaying(&self, cell: &Cell, clip: ClipSlot) -> bool {
        self.clip == clip && self.is_relayed && cell.phones.can_relay(self.phone)
    }
}
