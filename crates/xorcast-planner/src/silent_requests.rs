//! The remaining work of the requests that are not in the schedule because their phones are silent.
//!
//! A phone that returns from a brief suspension gets its time back, ahead of the requests that were admitted meanwhile.
//!
//! After a takeover, some requests are *uncertain*: the ledger shows how much of their work the previous planner had
//! reserved, but not whose. That much stays reserved for those that need the origin most, which covers any of the others.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_admission::Demand;
use xorcast_proto::{ContentId, PhoneId, RequestId, Timestamp};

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
    is_uncertain: bool,
}

impl SilentRequest {
    fn count_pieces(&self) -> u64 {
        self.demands.iter().map(|demand| demand.piece_count).sum::<f64>().ceil() as u64
    }

    /// Returns the origin's share of the pieces without a fault, plus its share after a sharer loss.
    fn get_origin_need(&self) -> f64 {
        let shortfall: f64 = self.demands.iter().map(|demand| demand.shortfall + demand.shortfall_after_loss).sum();
        shortfall / self.count_pieces().max(1) as f64
    }
}

#[derive(Clone, Debug, Default)]
pub struct SilentRequests {
    requests: Vec<SilentRequest>,
    /// Only the first uncertain requests that cover this many pieces are reserved. `None` is no limit.
    pub uncertain_piece_limit: Option<u64>,
}

impl SilentRequests {
    pub fn insert_request(&mut self, request: &Request, content: ContentId, demands: Vec<Demand>) {
        self.remove_request(request.id);
        let expires_at = request.reported_at + MAX_BRIEF_SUSPENSION;
        self.requests.push(SilentRequest { id: request.id, content, expires_at, demands, is_uncertain: false });
    }

    /// Marks `ids` as uncertain, and orders the uncertain requests by their need of the origin. Returns their pieces.
    pub fn mark_uncertain(&mut self, ids: &[RequestId]) -> u64 {
        let mut uncertain =
            Vec::from_iter(self.requests.extract_if(.., |request| request.is_uncertain || ids.contains(&request.id)));
        uncertain.sort_by_key(|request| Reverse(request.expires_at));
        let piece_count = uncertain.iter().map(SilentRequest::count_pieces).sum();
        let mut relayed_contents = FxHashSet::default();
        let rank_request = |request: SilentRequest| {
            // One relayed copy serves all requesters of a clip.
            let is_shared =
                request.demands.iter().all(|demand| demand.is_reachable) && !relayed_contents.insert(request.content);
            (if is_shared { 0.0 } else { request.get_origin_need() }, SilentRequest { is_uncertain: true, ..request })
        };
        let mut ranked: Vec<_> = uncertain.into_iter().map(rank_request).collect();
        ranked.sort_by(|left, right| right.0.total_cmp(&left.0));
        self.requests.extend(ranked.into_iter().map(|(_, request)| request));
        piece_count
    }

    /// Raises the limit to the end of the last reserved request, but not above `max_limit`.
    pub fn round_up_limit(&mut self, max_limit: u64) {
        let uncertain = self.list_reserved().filter(|request| request.is_uncertain);
        self.uncertain_piece_limit = Some(max_limit.min(uncertain.map(SilentRequest::count_pieces).sum()));
    }

    /// Removes a request whose phone has returned. It had at most `max_piece_count` pieces of the uncertain work.
    pub fn remove_resumed_request(&mut self, id: RequestId, max_piece_count: u64) {
        for request in self.requests.extract_if(.., |request| request.id == id) {
            if let Some(limit) = self.uncertain_piece_limit.as_mut().filter(|_| request.is_uncertain) {
                *limit = limit.saturating_sub(request.count_pieces().min(max_piece_count));
            }
        }
    }

    fn list_reserved(&self) -> impl Iterator<Item = &SilentRequest> {
        let mut piece_count = 0;
        self.requests.iter().filter(move |request| {
            let is_below_limit = self.uncertain_piece_limit.is_none_or(|limit| piece_count < limit);
            piece_count += if request.is_uncertain { request.count_pieces() } else { 0 };
            is_below_limit || !request.is_uncertain
        })
    }

    pub fn remove_request(&mut self, id: RequestId) {
        self.retain_requests(|other| other != id);
    }

    pub fn retain_requests(&mut self, is_retained: impl Fn(RequestId) -> bool) {
        self.requests.retain(|request| is_retained(request.id));
    }

    /// Lets the requests for which `is_selected` is true expire by `expires_at`.
    pub fn limit_expiry(&mut self, expires_at: Timestamp, is_selected: impl Fn(RequestId) -> bool) {
        for request in self.requests.iter_mut().filter(|request| is_selected(request.id)) {
            request.expires_at = request.expires_at.min(expires_at);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.list_reserved().next().is_none()
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.requests.retain(|request| now < request.expires_at);
    }

    /// Returns `demands` and those of the silent requests in deadline order, or `None` if no request is silent.
    /// `find_slot` returns the slot of a phone that is in the cell.
    pub fn merge_demands(
        &self,
        demands: &[Demand],
        find_slot: impl Fn(PhoneId) -> Option<usize>,
    ) -> Option<Vec<Demand>> {
        self.list_reserved().next()?;
        // The slots of the silent requests, their clips and their phones are reused, and their XOR partners have finished.
        let first_flow = demands.iter().map(|demand| demand.flow + 1).max().unwrap_or(0);
        let (mut merged, mut flows) = (demands.to_vec(), FxHashMap::default());
        let first_phone = demands.iter().map(|demand| demand.phone + 1).max().unwrap_or(0);
        let mut phones = FxHashMap::default();
        for (index, silent) in self.list_reserved().enumerate() {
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
            expires_at: Timestamp(1),
            demands: vec![Demand { phone: slot, ..Demand::default() }],
            is_uncertain: false,
        };
        // Phones 7 and 8 have left slot 0. Phone 9 has left slot 1, and has returned to slot 0.
        let requests = [(7, 1, 0), (7, 2, 0), (8, 1, 0), (9, 1, 1)].map(create_request).into();
        let merged = SilentRequests { requests, uncertain_piece_limit: None }
            .merge_demands(&[Demand::default()], |phone| (phone == PhoneId(9)).then_some(0))
            .unwrap();
        let find_first_index = |demand: &Demand| merged.iter().position(|other| other.phone == demand.phone).unwrap();
        assert_eq!(Vec::from_iter(merged.iter().map(find_first_index)), [0, 1, 1, 3, 0]);
    }
}
