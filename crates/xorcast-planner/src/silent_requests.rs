//! The remaining work of the requests that are not in the schedule because their phones are silent.
//!
//! A phone that returns from a brief suspension gets its time back, ahead of the requests that were admitted meanwhile.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_admission::{Demand, SilentWork};
use xorcast_proto::{ContentId, PhoneId, RequestId, Timestamp};

use crate::cell::Cell;
use crate::request::Request;

/// After a longer suspension, a request has no reserved capacity, and resumes only if it fits.
pub const MAX_BRIEF_SUSPENSION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct SilentRequest {
    pub id: RequestId,
    pub content: ContentId,
    /// The time of its last report.
    pub heard_at: Timestamp,
    pub work: SilentWork,
    /// Their times run from the phone's return.
    pub demands: Vec<Demand>,
}

impl SilentRequest {
    /// `demands` must be those of one request of `cell`.
    pub fn new(cell: &Cell, demands: &[Demand]) -> Self {
        let request = &cell.requests[demands[0].request];
        let (content, work) = (cell.clips[request.clip].content, describe_silent_work(cell, request));
        Self { id: request.id, content, heard_at: request.reports.reported_at, work, demands: demands.to_vec() }
    }
}

pub fn describe_silent_work(cell: &Cell, request: &Request) -> SilentWork {
    SilentWork {
        deficits: request.segments.iter().map(|segment| segment.reported_deficit).collect(),
        time_left: request.get_deadline(request.segments.len() - 1)
            - (request.reports.get_silence_start() + cell.get_max_silence()),
        expires_at: request.reports.reported_at + MAX_BRIEF_SUSPENSION,
    }
}

#[derive(Clone, Debug, Default)]
pub struct SilentRequests {
    requests: Vec<SilentRequest>,
}

impl SilentRequests {
    pub fn insert_request(&mut self, request: SilentRequest) {
        self.remove_request(request.id);
        self.requests.push(request);
    }

    pub fn iter(&self) -> impl Iterator<Item = &SilentRequest> {
        self.requests.iter()
    }

    pub fn remove_request(&mut self, id: RequestId) {
        self.retain_requests(|other, _| other != id);
    }

    /// `is_retained` also takes the time of the request's last report.
    pub fn retain_requests(&mut self, is_retained: impl Fn(RequestId, Timestamp) -> bool) {
        self.requests.retain(|request| is_retained(request.id, request.heard_at));
    }

    /// Lets the requests for which `is_selected` is true expire by `expires_at`.
    pub fn limit_expiry(&mut self, expires_at: Timestamp, is_selected: impl Fn(RequestId) -> bool) {
        for request in self.requests.iter_mut().filter(|request| is_selected(request.id)) {
            request.work.expires_at = request.work.expires_at.min(expires_at);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.requests.retain(|request| now < request.work.expires_at);
    }

    /// Returns `demands` and those of the silent requests in deadline order, or `None` if no request is silent.
    /// `find_slot` returns the slot of a phone that is in the cell.
    pub fn merge_demands(
        &self,
        demands: &[Demand],
        find_slot: impl Fn(PhoneId) -> Option<usize>,
    ) -> Option<Vec<Demand>> {
        self.requests.first()?;
        // The slots of the silent requests, their clips and their phones are reused, and their XOR partners have finished.
        let first_flow = demands.iter().map(|demand| demand.flow + 1).max().unwrap_or(0);
        let (mut merged, mut flows) = (demands.to_vec(), FxHashMap::default());
        let first_phone = demands.iter().map(|demand| demand.phone + 1).max().unwrap_or(0);
        let mut phones = FxHashMap::default();
        for (index, silent) in self.requests.iter().enumerate() {
            let slot = find_slot(silent.id.phone).filter(|&slot| slot < first_phone);
            let phone = slot.unwrap_or_else(|| *phones.entry(silent.id.phone).or_insert(first_phone + index));
            for demand in &silent.demands {
                let next_flow = first_flow + flows.len();
                let flow = *flows.entry((silent.content, demand.flow)).or_insert(next_flow);
                merged.push(Demand { request: usize::MAX - index, phone, flow, paired_count: 0.0, ..*demand });
            }
        }
        merged.sort_by(|left, right| left.time_left_s.total_cmp(&right.time_left_s));
        Some(merged)
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::RequestSerial;

    use super::*;

    #[test]
    fn merged_demands_have_equal_phone_indexes_only_for_one_phone() {
        let create_request = |(phone, serial, slot)| SilentRequest {
            id: RequestId { phone: PhoneId(phone), serial: RequestSerial(serial) },
            content: ContentId(0),
            heard_at: Timestamp(0),
            work: SilentWork { deficits: Vec::new(), time_left: Duration::ZERO, expires_at: Timestamp(1) },
            demands: vec![Demand { phone: slot, ..Demand::default() }],
        };
        // Phones 7 and 8 have left slot 0. Phone 9 has left slot 1, and has returned to slot 0.
        let requests = [(7, 1, 0), (7, 2, 0), (8, 1, 0), (9, 1, 1)].map(create_request).into();
        let merged = SilentRequests { requests }
            .merge_demands(&[Demand::default()], |phone| (phone == PhoneId(9)).then_some(0))
            .unwrap();
        let find_first_index = |demand: &Demand| merged.iter().position(|other| other.phone == demand.phone).unwrap();
        assert_eq!(Vec::from_iter(merged.iter().map(find_first_index)), [0, 1, 1, 3, 0]);
    }
}
