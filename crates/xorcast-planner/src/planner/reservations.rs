//! Starts and ends the reservations for requests whose phones are silent.

use std::time::Duration;

use xorcast_proto::timing::DEFAULT_DECODE_MB_S;
use xorcast_proto::{PhoneId, PhoneStatus, RequestId, Timestamp};

use super::{MAX_OPEN_REQUESTS, Planner};
use crate::admission::HANDOVER_TIME;
use crate::request::{Request, Stage};
use crate::{PlacementView, RequestSpec};

impl Planner {
    /// Reserves capacity for requests that an earlier planner has accepted, and whose phones have not answered this one.
    /// Their progress is unknown, so each counts like a new request. A repeated call replaces the estimate.
    pub fn reserve_unresumed_requests(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        mut specs: Vec<RequestSpec>,
    ) {
        specs.retain(|spec| !self.has_request(spec.id) && !self.is_returning(spec.id));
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
            decode_mb_s: DEFAULT_DECODE_MB_S,
            offers: Vec::new(),
        };
        let (deadline, mut added_phones) = (now + self.cell.parameters.get_deadline(), Vec::new());
        for spec in &specs {
            let phone = self.cell.phones.find_slot(spec.id.phone).unwrap_or_else(|| {
                added_phones.push(spec.id.phone);
                self.cell.phones.update_phone(now, spec.id.phone, &status)
            });
            self.cell.reload_phone(view, phone);
            let slot = self.cell.insert_request(now, view, phone, &RequestSpec { deadline, ..spec.clone() });
            self.cell.requests[slot].stage = Stage::Activated;
            // The latest time at which its suspension can have started.
            self.cell.requests[slot].reported_at = now.min(spec.deadline);
        }
        let is_unresumed = |request: &Request| specs.iter().any(|spec| spec.id == request.id);
        self.cell.refresh_availability(now);
        self.record_silent_requests(now, is_unresumed);
        self.remove_requests(is_unresumed);
        added_phones.into_iter().for_each(|phone| self.remove_phone(phone));
    }

    /// Limits the reservations of `ids` to the work with which the cell has the load that the ledger records for it.
    /// That work stays reserved while any of them can need it.
    pub fn limit_uncertain_requests(&mut self, now: Timestamp, view: &dyn PlacementView, ids: &[RequestId]) {
        self.admission.limit_uncertain_requests(now, view, (&self.cell, &self.clock), ids);
    }

    /// Frees the inherited load of `specs`, which an earlier planner has booked, and whose phones repeat them as undecided.
    pub fn release_repeated_requests(&mut self, now: Timestamp, view: &dyn PlacementView, mut specs: Vec<RequestSpec>) {
        specs.retain(|spec| !self.has_request(spec.id));
        specs.iter().for_each(|spec| self.admission.silent_requests.remove_resumed_request(spec.id, u64::MAX));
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
    /// that was already silent can be suspended, and keeps a reservation.
    pub fn remove_disconnected_phone(&mut self, now: Timestamp, phone: PhoneId) {
        self.remove_silent_requests(now, |request| {
            request.id.phone == phone && request.is_active() && !request.is_reporting(now)
        });
        let released_count = self.cell.requests.iter().filter(|(_, request)| request.id.phone == phone).count();
        self.remove_phone(phone);
        self.departed_requests.iter_mut().rev().take(released_count).for_each(|request| request.is_released = true);
    }

    /// Removes an overdue request whose phone is silent. Unlike [`Self::close_request`], it keeps a reservation.
    pub fn abandon_request(&mut self, now: Timestamp, id: RequestId) {
        self.record_silent_requests(now, |request| request.id == id);
        self.close_request(id);
    }

    /// Returns whether the planner has any request or reservation.
    pub fn has_load(&self) -> bool {
        !(self.cell.requests.is_empty() && self.admission.silent_requests.is_empty())
    }

    /// Ends the reservations of the silent requests for which `is_unfinished` is false.
    pub fn retain_reservations(&mut self, is_unfinished: impl Fn(RequestId) -> bool) {
        self.admission.silent_requests.retain_requests(is_unfinished);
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
        let demands = self.cell.list_demands(&self.clock, now, |_| true);
        for parts in demands.chunk_by(|left, right| left.request == right.request) {
            let request = &self.cell.requests[parts[0].request];
            if is_silent(request) && request.is_active() {
                let content = self.cell.clips[request.clip].content;
                self.admission.silent_requests.insert_request(request, content, parts.to_vec());
            }
        }
    }
}
