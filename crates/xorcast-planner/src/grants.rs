//! Turns the schedule's origin work into grants, in small portions, so that a bus that recovers takes its work back.
//!
//! Deadline work is issued no faster than the rate that the cell has booked, and nothing preempts it. The other classes
//! are preemptible: they expire unless the origin has capacity left, and each keeps one window of pieces open.

use std::time::Duration;

use xorcast_admission::HEADROOM;
use xorcast_proto::timing::{HANDSHAKE_ROUND_TRIPS, OVERDUE_DELAY};
use xorcast_proto::{Grant, GrantSerial, Priority, RELAY_BUFFER_PIECES, Timestamp};

use crate::cell::Cell;
use crate::open_grants::{OpenGrant, OpenGrants};
use crate::phones::PhoneSlot;
use crate::relays::{LinkGrade, RelayQuery, has_relay, lacks_fast_relays};
use crate::request::{Request, RequestSlot};
use crate::schedule::{
    CellSchedule, Class, GRANT_TIME_S, MIN_GRANT_PIECES, MIN_RELAY_TIME_S, OUTCOME_TIME_S, OriginWork,
    PREEMPTIBLE_LIFETIME,
};
use crate::segments::Part;
use crate::weights::PACING_BACKLOG_SHARE;
use crate::{PlannerOutput, bits};

/// Pieces can be broadcast only when their grant ends, so a relayed grant lasts this long at the cell's origin share.
const RELAY_GRANT_S: f64 = 0.15;
/// Only work that is due later than this waits for its requester's link, so that a relay still has two attempts.
const MIN_WAITING_TIME_S: f64 = 2.0 * OUTCOME_TIME_S + MIN_RELAY_TIME_S;
/// A first grant has measured a link within this time after its handshake, unless the link is very slow.
const MEASUREMENT_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
enum Fetcher {
    /// Fetches for itself and, if the work is relayed, for the clip's other requesters.
    Requester(RequestSlot),
    /// Fetches into its relay buffer.
    Relay(PhoneSlot),
}

impl Fetcher {
    fn get_phone(self, cell: &Cell) -> PhoneSlot {
        match self {
            Self::Requester(slot) => cell.requests[slot].phone,
            Self::Relay(phone) => phone,
        }
    }
}

#[derive(Debug)]
pub struct GrantIssuer {
    pub open: OpenGrants,
    next_serial: u64,
    /// The pieces by which the deadline work is ahead of its rate at `issued_at`.
    advance_count: f64,
    issued_at: Timestamp,
}

impl GrantIssuer {
    pub fn new(first_serial: u64) -> Self {
        Self {
            open: OpenGrants::default(),
            next_serial: first_serial,
            advance_count: 0.0,
            issued_at: Timestamp::default(),
        }
    }

    pub fn issue_grants(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        schedule: &CellSchedule,
        outputs: &mut Vec<PlannerOutput>,
    ) {
        self.open.replace_stale_relays(now, cell);
        let mut rates = [0.0_f64; 3];
        for work in &schedule.origin_work {
            rates[work.class as usize] = rates[work.class as usize].max(work.get_needed_rate() / HEADROOM);
        }
        // What exceeds the origin's cap would wait there, and block it after the bus has recovered.
        let share_rate = cell.envelope.origin_share_rate;
        let cap_rate = share_rate * f64::from(cell.parameters.cell_count);
        let exceeds_cap = rates[Class::Deadline as usize] * HEADROOM > cap_rate;
        let rates = rates.map(|rate| rate.min(cap_rate));
        let deadline_rate = rates[Class::Deadline as usize];
        let elapsed_s = (now - std::mem::replace(&mut self.issued_at, now)).as_secs_f64();
        self.advance_count =
            (self.advance_count - deadline_rate * elapsed_s).clamp(0.0, deadline_rate + MIN_GRANT_PIECES);
        // Most spare work has one due time, and only a new grant changes the pieces that are due by it.
        let (mut queued_pieces, mut last_due_count) = (None, None);
        for work in &schedule.origin_work {
            if !cell.requests[work.part.request].is_reporting(now)
                || (schedule.backlog_share > PACING_BACKLOG_SHARE && should_wait_for_own_link(now, cell, work))
            {
                continue;
            }
            let due_at =
                Duration::try_from_secs_f64(work.time_left_s.max(0.0)).map_or(Timestamp(u64::MAX), |time| now + time);
            // The rate for a few last pieces is too low to make up in time for the minimum size of the previous grant.
            let max_advance_count =
                deadline_rate * GRANT_TIME_S + f64::from(work.time_left_s < OUTCOME_TIME_S) * MIN_GRANT_PIECES;
            // Grants to unmeasured links are the most urgent ones, so those of a whole cell would block a small origin.
            let is_paced_by_link = work.is_link_bound
                && !(exceeds_cap && cell.get_link(cell.requests[work.part.request].phone).piece_rate.is_none());
            // The pieces that may be open, and those that count against that limit.
            let (window, used_count) = match work.class {
                // The link sets the pace, and admission has booked its rate.
                Class::Deadline if is_paced_by_link => (f64::INFINITY, 0.0),
                Class::Deadline if work.is_starting_playback => {
                    (share_rate.max(deadline_rate) * GRANT_TIME_S, self.open.count_covered(now, cell, work, true))
                }
                Class::Deadline if self.advance_count > max_advance_count => continue,
                Class::Deadline => {
                    // A distant phone's next grant follows two round trips after its last one.
                    let round_trip = cell.get_link(cell.requests[work.part.request].phone).round_trip;
                    let window_s =
                        (f64::from(!work.is_relayed) * 2.0 * round_trip.as_secs_f64() + GRANT_TIME_S).max(1.0);
                    let rate = (work.piece_count / work.time_left_s.max(1.0)).min(deadline_rate);
                    (rate * window_s, self.open.count_covered(now, cell, work, true))
                }
                class => {
                    let rate = rates[class as usize].max(share_rate);
                    queued_pieces.take_if(|(serial, _)| *serial != self.next_serial);
                    let (serial, queued) = queued_pieces
                        .get_or_insert_with(|| (self.next_serial, self.open.list_queued_pieces(now, cell)));
                    let key = (class, due_at, *serial);
                    last_due_count.take_if(|(last_key, _)| *last_key != key);
                    let count_due = || (key, queued.count_due_pieces(class, due_at));
                    (rate * GRANT_TIME_S, last_due_count.get_or_insert_with(count_due).1)
                }
            };
            let window = window.max(2.0 * MIN_GRANT_PIECES);
            if used_count >= window {
                continue;
            }
            let missing_count = (work.piece_count - self.open.count_covered(now, cell, work, false)).ceil();
            let count = missing_count.min((window - used_count).ceil());
            if count >= 1.0 && count >= missing_count.min(MIN_GRANT_PIECES.max(window / 4.0)) {
                // Failed deadline grants are not refunded, so single pieces find the end of an outage.
                let request = &cell.requests[work.part.request];
                let is_for_relay = work.is_relayed && request.allowances.relay > 0 && has_relay(cell, request.clip);
                let is_probe = work.class == Class::Deadline && request.has_failed_grant && !is_for_relay;
                if is_probe && self.open.has_deadline_grant(work.part.request) {
                    continue;
                }
                let (mut work, count) = (*work, if is_probe { 1.0 } else { count });
                work.is_relayed &= !is_probe;
                let deferred_count = self.issue_work(now, cell, (&work, due_at), count as usize, outputs);
                let is_paced = work.class == Class::Deadline && !is_paced_by_link;
                self.advance_count += f64::from(is_paced) * (count - deferred_count as f64);
            }
        }
    }

    /// Returns how many of the `count` pieces must wait for space in a relay buffer or in a link's window.
    fn issue_work(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        (work, due_at): (&OriginWork, Timestamp),
        mut count: usize,
        outputs: &mut Vec<PlannerOutput>,
    ) -> usize {
        let relay_limit = (cell.envelope.origin_share_rate * RELAY_GRANT_S).max(MIN_GRANT_PIECES) as usize;
        let limit = if work.is_relayed { relay_limit.min(RELAY_BUFFER_PIECES) } else { count };
        while count > 0 {
            let mut grant_count = count.min(limit);
            let fetcher = match work.is_relayed {
                true => self.select_fetcher(now, cell, work, limit, grant_count),
                false => Some(Fetcher::Requester(work.part.request)),
            };
            let Some(fetcher) = fetcher else {
                break;
            };
            if let Fetcher::Relay(relay) = fetcher {
                grant_count = grant_count.min(self.open.relays.count_free_pieces(relay));
            }
            grant_count = self.limit_to_link(cell, work, fetcher, grant_count);
            if grant_count == 0 {
                break;
            }
            self.issue_grant(now, cell, (work, due_at), fetcher, grant_count, outputs);
            count -= grant_count;
        }
        count
    }

    /// Returns how many of `count` pieces fit into the window of `fetcher`, or 0 if so small a grant should wait.
    fn limit_to_link(&self, cell: &Cell, work: &OriginWork, fetcher: Fetcher, count: usize) -> usize {
        let phone = fetcher.get_phone(cell);
        let link = cell.get_link(phone);
        let window = match link.piece_rate {
            _ if work.is_link_bound => link.get_saturating_window(),
            // A phone that has lost its radio has deadline work too, which must not wait behind this on a slow link.
            None if work.is_link_required && !cell.is_on_bus(&cell.requests[work.part.request]) => return count,
            // Even the slowest link advances a request that has nothing else.
            _ if work.is_link_required || work.class == Class::Deadline => link.get_window(work.class).max(2.0),
            _ => link.get_window(work.class),
        };
        let free_count = (window - self.open.count_phone_pieces(phone, work.class)) as usize;
        let count = if work.is_link_bound { count.min((window / 2.0) as usize) } else { count };
        let min_count = count.min(MIN_GRANT_PIECES.min(window / 2.0).ceil() as usize);
        if free_count >= min_count { count.min(free_count) } else { 0 }
    }

    /// Chooses who fetches the shortfall of `work`: its own phone if no other waits and its link suffices. Otherwise
    /// many relays do, so that no single opt-out loses much. Returns `None` if `work` must wait for a relay.
    fn select_fetcher(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        work: &OriginWork,
        max_grant_count: usize,
        grant_count: usize,
    ) -> Option<Fetcher> {
        let slot = work.part.request;
        let request @ &Request { clip, allowances, .. } = &cell.requests[slot];
        let time_s = (f64::from(!work.is_starting_playback) * work.time_left_s).max(GRANT_TIME_S) / 2.0;
        // The phone's earlier requests can need its link, if the bus fails.
        let earlier = cell.queue.iter().take_while(|&&other| other != slot).map(|&other| &cell.requests[other]);
        let earlier_count: f64 = earlier.filter(|other| other.phone == request.phone).map(Request::sum_remaining).sum();
        let is_link_sufficient = work.piece_count + earlier_count <= cell.count_reliable_pieces(request, time_s);
        if allowances.relay <= 0 || (is_link_sufficient && iterate_waiting_requests(cell, work.part).count() <= 1) {
            return Some(Fetcher::Requester(slot));
        }
        // Work that can wait measures further links, because a few relays would each hold too much of it.
        let can_wait = work.class != Class::Deadline || work.time_left_s > 2.0 * OUTCOME_TIME_S;
        let grades = match can_wait && lacks_fast_relays(cell) {
            true => [LinkGrade::Unmeasured, LinkGrade::Fast],
            false => [LinkGrade::Fast, LinkGrade::Unmeasured],
        };
        let (class, open_counts) = (work.class, &self.open.count_pieces_by_phone(work.class));
        let fetcher = [false, true].into_iter().find_map(|ignores_backoff| {
            let build_query =
                |grade| RelayQuery { now, clip, piece_count: grant_count, class, grade, open_counts, ignores_backoff };
            // Evicted pieces can be needed again, so only a slow link is worse than a full buffer.
            [&grades[..], &[LinkGrade::Slow]].into_iter().find_map(|grades| {
                let queries = grades.iter().map(|&grade| build_query(grade));
                let find_free = |query| {
                    self.find_free_fetcher(cell, work.part, RelayQuery { piece_count: max_grant_count, ..query })
                };
                let fetcher = queries.clone().find_map(find_free);
                fetcher.or_else(|| {
                    queries.clone().find_map(|query| self.open.reclaim_relay(cell, query)).map(Fetcher::Relay)
                })
            })
        });
        fetcher.or_else(|| {
            // Admission has booked one copy for all requesters, so only preemptible work may cost a copy for each.
            let must_wait = (work.class == Class::Deadline || !is_link_sufficient) && has_relay(cell, clip);
            (!must_wait).then_some(Fetcher::Requester(slot))
        })
    }

    /// Returns a relay that has space for the pieces of `query`, or else a requester of `part` that can relay.
    fn find_free_fetcher(&self, cell: &Cell, part: Part, query: RelayQuery) -> Option<Fetcher> {
        if let Some(relay) = self.open.relays.find_free_relay(cell, query) {
            return Some(Fetcher::Relay(relay));
        }
        let (phone, deadline) =
            (cell.requests[part.request].phone, cell.requests[part.request].get_deadline(part.segment));
        if query.allows_phone(cell, phone) {
            return Some(Fetcher::Requester(part.request));
        }
        // The grant counts as the fetcher's own supply, so it must not be due after the fetcher's request.
        let can_fetch = |other: &Request| {
            other.get_deadline(part.segment) >= deadline
                && other.is_reporting(query.now)
                && query.allows_phone(cell, other.phone)
        };
        iterate_waiting_requests(cell, part).find(|&other| can_fetch(&cell.requests[other])).map(Fetcher::Requester)
    }

    /// Grants `fetcher` up to `count` pieces of `work`.
    fn issue_grant(
        &mut self,
        now: Timestamp,
        cell: &mut Cell,
        (work, due_at): (&OriginWork, Timestamp),
        fetcher: Fetcher,
        count: usize,
        outputs: &mut Vec<PlannerOutput>,
    ) {
        let slot = work.part.request;
        let (request, phone) = match fetcher {
            Fetcher::Requester(own) => (Some(own), cell.requests[own].phone),
            Fetcher::Relay(phone) => (None, phone),
        };
        // A preemptible grant can stay open for long, so it leaves the allowance that the deadline could need.
        let kept_count = if work.class == Class::Deadline { 0 } else { cell.requests[slot].sum_deficits().into() };
        let allowance = *cell.requests[slot].allowances.get_fetch_allowance_mut(request == Some(slot)) - kept_count;
        let pieces = self.open.select_pieces(cell, work.part, count.min(allowance.max(0) as usize), work.is_relayed);
        if pieces.is_empty() {
            return;
        }
        *cell.requests[slot].allowances.get_fetch_allowance_mut(request == Some(slot)) -= pieces.len() as i64;
        if let Some(own) = request {
            pieces.iter().for_each(|&piece| bits::remove(&mut cell.requests[own].unsent, piece.into()));
        }
        let Request { id, clip, .. } = cell.requests[slot];
        let request_deadline = cell.requests[slot].get_deadline(work.part.segment);
        // The origin serves each priority in the order of these times.
        let expires_at = due_at.clamp(now + PREEMPTIBLE_LIFETIME / 2, now + PREEMPTIBLE_LIFETIME);
        let (priority, deadline) = match work.class {
            // Its link needs the time after the grant for the remaining pieces.
            Class::Deadline if work.is_link_bound && !cell.is_channel_bound(slot, work.time_left_s) => {
                let (remaining_count, time_left_s) = (cell.requests[slot].sum_remaining(), work.time_left_s.max(0.0));
                let link_time_s = cell.get_link(phone).piece_rate.map_or(time_left_s, |rate| remaining_count / rate);
                (Priority::Rescue, request_deadline - Duration::from_secs_f64(link_time_s.min(time_left_s)))
            }
            Class::Deadline => (Priority::Rescue, request_deadline - Duration::from_secs_f64(work.airtime_s)),
            Class::Playback => (Priority::Playback, expires_at),
            Class::Spare if work.is_shortfall => (Priority::Spare, now + PREEMPTIBLE_LIFETIME / 2),
            // So the cells that refuse the most get the spare capacity first.
            Class::Spare => (Priority::Spare, now + PREEMPTIBLE_LIFETIME.mul_f64((1.0 - cell.refused_share).max(0.5))),
        };
        // A distant phone's fetch reaches the origin later, and its first one after a handshake.
        let round_trip_count = if cell.get_link(phone).piece_rate.is_none() { 1 + HANDSHAKE_ROUND_TRIPS } else { 1 };
        let transit_time = 2 * round_trip_count * cell.get_extra_delay(phone);
        let deadline = if priority == Priority::Rescue {
            deadline
        } else {
            deadline + transit_time.saturating_sub(PREEMPTIBLE_LIFETIME / 4)
        };
        if priority == Priority::Rescue {
            cell.requests[slot].fetch_awaited_since.get_or_insert(now);
        }
        let is_overdue = priority == Priority::Rescue && cell.requests[slot].is_overdue(now);
        self.next_serial += 1;
        cell.phones.first_granted_at.get_or_insert(now);
        let grant = Grant {
            phone: cell.phones[phone].id,
            serial: GrantSerial(self.next_serial),
            content: cell.clips[clip].content,
            encoding_hash: cell.clips[clip].encoding_hash,
            piece_count: pieces.len() as u32,
            priority,
            deadline: if is_overdue { deadline + OVERDUE_DELAY } else { deadline },
        };
        let serial = grant.serial;
        outputs.push(PlannerOutput::Grant { grant, pieces: pieces.clone() });
        let (work, beneficiary, issued_at) = (*work, id, now);
        self.open.insert_grant(OpenGrant {
            serial,
            phone,
            clip,
            work,
            beneficiary,
            request,
            pieces,
            issued_at,
            due_at,
            deadline,
            request_deadline,
            is_overtaken: false,
            is_replaced: false,
        });
    }
}

/// Returns whether the relays should leave `work` for now, because its only requester's link may yet carry it.
/// A relayed piece costs the origin as much as a direct one, and a plain transmission too.
fn should_wait_for_own_link(now: Timestamp, cell: &Cell, work: &OriginWork) -> bool {
    let request = &cell.requests[work.part.request];
    let link = cell.get_link(request.phone);
    let is_measuring =
        link.piece_rate.is_none() && now < request.reports.listens_at + MEASUREMENT_TIME + 4 * link.round_trip;
    work.is_relayed
        && cell.clips[request.clip].requesters.len() == 1
        && match work.class {
            Class::Deadline => is_measuring && !work.is_starting_playback && work.time_left_s > MIN_WAITING_TIME_S,
            Class::Playback => false,
            Class::Spare => is_measuring || work.time_left_s > MIN_WAITING_TIME_S,
        }
}

/// Returns the active requests for the clip of `part` that lack pieces of its segment.
fn iterate_waiting_requests(cell: &Cell, part: Part) -> impl Iterator<Item = RequestSlot> {
    cell.clips[cell.requests[part.request].clip].requesters.iter().copied().filter(move |&slot| {
        cell.requests[slot].is_active() && cell.requests[slot].estimate_remaining(part.segment) > 0.0
    })
}
