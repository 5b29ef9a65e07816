//! Starts and ends the reservations for requests whose phones are silent.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_admission::{Reservation, ReservationState, SilentWork, group_by_request};
use xorcast_proto::timing::DEFAULT_DECODE_MB_S;
use xorcast_proto::{PhoneId, PhoneStatus, RequestId, Timestamp};

use super::{MAX_OPEN_REQUESTS, Planner};
use crate::admission::HANDOVER_TIME;
use crate::request::{Request, RequestSlot, Stage};
use crate::silent_requests::{SilentRequest, describe_silent_work};
use crate::{MAX_BRIEF_SUSPENSION, PlacementView, RequestSpec, bits};

impl Planner {
    /// Takes over the reservations of an earlier planner whose phones have not answered this one.
    /// The progress of an active request is unknown, so it counts like a new one. A repeated call replaces the estimate.
    pub fn reserve_unresumed_requests(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        mut specs: Vec<(RequestSpec, Reservation)>,
    ) {
        specs.retain(|(spec, _)| !self.has_request(spec.id) && !self.is_returning(spec.id));
        specs.truncate(MAX_OPEN_REQUESTS.saturating_sub(self.cell.requests.len()));
        if specs.is_empty() {
            return;
        }
        let status = PhoneStatus {
            cell: self.cell_id,
            has_radio: true,
            is_sharing: false,
            downlink_bytes_per_second: None,
            round_trip_ms: None,
            channel: None,
            planner: None,
            decode_mb_s: DEFAULT_DECODE_MB_S,
            offers: Vec::new(),
        };
        let (mut added_phones, mut inherited) = (Vec::new(), FxHashMap::default());
        for (spec, Reservation { heard_at, state, .. }) in specs {
            let max_time_left = self.cell.parameters.get_deadline() + spec.get_span();
            let work = match state {
                ReservationState::Silent(work) => work,
                _ => SilentWork {
                    deficits: Vec::new(),
                    time_left: max_time_left,
                    expires_at: spec.deadline + spec.get_span() + MAX_BRIEF_SUSPENSION,
                },
            };
            let phone = self.cell.phones.find_slot(spec.id.phone).unwrap_or_else(|| {
                added_phones.push(spec.id.phone);
                self.cell.phones.update_phone(now, spec.id.phone, &status)
            });
            self.cell.reload_phone(view, phone);
            let deadline = now + work.time_left.min(max_time_left) - spec.get_span();
            let slot = self.cell.insert_request(now, view, phone, &RequestSpec { deadline, ..spec });
            self.cell.requests[slot].stage = Stage::Activated;
            let expires_at = work.expires_at.min(now + MAX_BRIEF_SUSPENSION);
            inherited.insert(slot, (heard_at, SilentWork { expires_at, ..work }));
        }
        self.cell.refresh_availability(now);
        inherited.iter().for_each(|(&slot, (_, work))| self.restore_deficits(slot, &work.deficits));
        let demands = self.cell.list_demands(&self.clock, now, |_| true);
        for parts in &group_by_request(&demands) {
            if let Some((heard_at, work)) = inherited.get(&parts[0].request).cloned() {
                let request = SilentRequest { heard_at, work, ..SilentRequest::new(&self.cell, parts) };
                self.admission.silent_requests.insert_request(request);
            }
        }
        inherited.into_keys().for_each(|slot| self.remove_request(slot));
        added_phones.into_iter().for_each(|phone| self.remove_phone(phone));
    }

    /// The record does not name the pieces that have arrived. The origin needs most if they are those that sharers hold.
    fn restore_deficits(&mut self, slot: RequestSlot, deficits: &[u32]) {
        let request = &mut self.cell.requests[slot];
        let (clip, mut held_pieces) = (&self.cell.clips[request.clip], Vec::new());
        for (index, (segment, &deficit)) in request.segments.iter_mut().zip(deficits).enumerate() {
            let received_count = segment.reported_deficit.saturating_sub(deficit);
            segment.reported_deficit = deficit.min(segment.source_piece_count);
            bits::assign_common(&mut held_pieces, &clip.available, clip.segments.get_mask(index));
            bits::subtract_lowest(&mut request.unsent, &held_pieces, received_count);
        }
    }

    /// Lists the accepted requests for which the cell keeps capacity.
    pub fn list_reservations(&mut self, now: Timestamp) -> Vec<(RequestId, Reservation)> {
        self.admission.silent_requests.remove_expired(now);
        let requests = self.cell.requests.iter().map(|(_, request)| request);
        let scheduled = requests.filter(|request| request.is_active() && request.sum_deficits() > 0).map(|request| {
            let state = if request.is_reporting(now) {
                ReservationState::Active
            } else {
                ReservationState::Silent(describe_silent_work(&self.cell, request))
            };
            (request.id, request.reports.reported_at.min(now), state)
        });
        let silent = self.admission.silent_requests.iter();
        let states = silent
            .map(|request| (request.id, request.heard_at, ReservationState::Silent(request.work.clone())))
            .chain(scheduled);
        states.map(|(id, heard_at, state)| (id, Reservation { cell: self.cell_id, heard_at, state })).collect()
    }

    /// Frees the inherited load of `specs`, which an earlier planner has booked, and whose phones repeat them as undecided.
    pub fn release_repeated_requests(&mut self, now: Timestamp, view: &dyn PlacementView, mut specs: Vec<RequestSpec>) {
        specs.retain(|spec| !self.has_request(spec.id));
        specs.iter().for_each(|spec| self.admission.silent_requests.remove_request(spec.id));
        specs.truncate(MAX_OPEN_REQUESTS.saturating_sub(self.cell.requests.len()));
        if specs.is_empty() || !self.admission.has_inherited_load(now, &self.cell) {
            return;
        }
        let insert_request = |spec: &RequestSpec| {
            let phone = self.cell.phones.find_slot(spec.id.phone)?;
            Some(self.cell.insert_request(now, view, phone, spec))
        };
        let slots: Vec<_> = specs.iter().filter_map(insert_request).collect();
        self.cell.update_estimates(now);
        self.admission.record_repeated_requests(now, (&self.cell, &self.clock), &slots);
        slots.into_iter().for_each(|slot| self.remove_request(slot));
    }

    /// Like [`Self::remove_phone`], for a phone whose connection has closed. A killed app reports until then, so a request
    /// that was already silent can be suspended, and keeps a reservation. So does each of an app that `is_suspended`.
    pub fn remove_disconnected_phone(&mut self, now: Timestamp, phone: PhoneId, is_suspended: bool) {
        self.remove_silent_requests(now, |request| {
            request.id.phone == phone && request.is_active() && (is_suspended || !request.is_reporting(now))
        });
        let released_count = self.cell.requests.iter().filter(|(_, request)| request.id.phone == phone).count();
        self.remove_phone(phone);
        self.departed_requests.iter_mut().rev().take(released_count).for_each(|request| request.is_released = true);
    }

    /// Removes an overdue request whose phone is silent. Unlike [`Self::close_request`], it keeps a reservation
    /// and the allowances.
    pub fn abandon_request(&mut self, now: Timestamp, id: RequestId) {
        self.remove_silent_requests(now, |request| request.id == id);
    }

    /// Returns whether the planner has any request or reservation.
    pub fn has_load(&self) -> bool {
        !(self.cell.requests.is_empty() && self.admission.silent_requests.is_empty())
    }

    /// Ends the reservations of the silent requests for which `is_needed` is false. It also takes their last report's time.
    pub fn retain_reservations(&mut self, is_needed: impl Fn(RequestId, Timestamp) -> bool) {
        self.admission.silent_requests.retain_requests(is_needed);
    }

    /// Ends the reservations for which `is_resume_due` is true, once their `Resume` has had time to arrive despite a stall.
    pub fn shorten_reservations(&mut self, now: Timestamp, is_resume_due: impl Fn(RequestId) -> bool) {
        let timeout = HANDOVER_TIME + Duration::from_secs_f64(self.cell.parameters.tolerated_stall_s);
        self.admission.silent_requests.limit_expiry(now + timeout, is_resume_due);
    }

    pub(super) fn remove_silent_requests(&mut self, now: Timestamp, is_silent: impl Fn(&Request) -> bool) {
        self.record_silent_requests(now, &is_silent);
        self.suspend_requests(is_silent);
    }

    fn record_silent_requests(&mut self, now: Timestamp, is_silent: impl Fn(&Request) -> bool) {
        if !self.cell.requests.iter().any(|(_, request)| is_silent(request)) {
            return;
        }
        let demands = self.cell.list_booked_demands(&self.clock, now, |_| true);
        for parts in &group_by_request(&demands) {
            let request = &self.cell.requests[parts[0].request];
            if is_silent(request) && request.is_active() {
                self.admission.silent_requests.insert_request(SilentRequest::new(&self.cell, parts));
            }
        }
    }
}
