//! The remaining work of the requests that are not in the schedule because their phones are silent.
//!
//! A phone that returns from a brief suspension gets its time back, ahead of the requests that were admitted meanwhile.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_admission::Demand;
use xorcast_proto::{ContentId, RequestId, Timestamp};

use crate::request::Request;

/// After a longer suspension, a request has no reserved capacity, and resumes only if it fits.
pub const MAX_BRIEF_SUSPENSION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
struct SilentRequest {
    id: RequestId,
    content: ContentId,
    expires_at: Timestamp,
    /// Their times run from the phone's return.
    demands: Vec<Demand>,
}

#[derive(Clone, Debug, Default)]
pub struct SilentRequests(Vec<SilentRequest>);

impl SilentRequests {
    pub fn insert_request(&mut self, request: &Request, content: ContentId, demands: Vec<Demand>) {
        self.remove_request(request.id);
        let expires_at = request.reported_at + MAX_BRIEF_SUSPENSION;
        self.0.push(SilentRequest { id: request.id, content, expires_at, demands });
    }

    pub fn remove_request(&mut self, id: RequestId) {
        self.retain_requests(|other| other != id);
    }

    pub fn retain_requests(&mut self, is_retained: impl Fn(RequestId) -> bool) {
        self.0.retain(|request| is_retained(request.id));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|request| now < request.expires_at);
    }

    /// Returns `demands` and those of the silent requests in deadline order, or `None` if no request is silent.
    pub fn merge_demands(&self, demands: &[Demand]) -> Option<Vec<Demand>> {
        self.0.first()?;
        // The slots of the silent requests and of their clips have been reused, and their XOR partners have finished.
        let first_flow = demands.iter().map(|demand| demand.flow + 1).max().unwrap_or(0);
        let (mut merged, mut flows) = (demands.to_vec(), FxHashMap::default());
        for (index, silent) in self.0.iter().enumerate() {
            for demand in &silent.demands {
                let next_flow = first_flow + flows.len();
                let flow = *flows.entry((silent.content, demand.flow)).or_insert(next_flow);
                merged.push(Demand { request: usize::MAX - index, flow, paired_count: 0.0, ..*demand });
            }
        }
        merged.sort_by(|left, right| left.time_left_s.total_cmp(&right.time_left_s));
        Some(merged)
    }
}
