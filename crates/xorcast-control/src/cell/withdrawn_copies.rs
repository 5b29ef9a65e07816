//! Releases the completed copies that phones have withdrawn, once the requests that can count on them have ended.

use std::collections::BTreeMap;

use xorcast_proto::{ClipOffer, ContentId, CoordinatorMessage, PhoneId, Timestamp};

use super::context::Context;
use super::requests::OpenRequests;

/// For each phone, when this planner first saw each of its withdrawals.
#[derive(Default)]
pub(super) struct WithdrawnCopies(BTreeMap<PhoneId, Vec<(ContentId, Timestamp)>>);

impl WithdrawnCopies {
    pub(super) fn set_offers(&mut self, now: Timestamp, phone: PhoneId, offers: &[ClipOffer]) {
        let previous = self.0.remove(&phone).unwrap_or_default();
        let find_copy = |offer: &ClipOffer| {
            previous.iter().copied().find(|&(content, _)| content == offer.content).unwrap_or((offer.content, now))
        };
        let copies: Vec<_> = offers.iter().filter(|offer| offer.is_withdrawn).map(find_copy).collect();
        if !copies.is_empty() {
            self.0.insert(phone, copies);
        }
    }

    pub(super) fn remove_phone(&mut self, phone: PhoneId) {
        self.0.remove(&phone);
    }

    /// A release is repeated until the phone's `Status` lacks the copy.
    pub(super) fn release_copies(&self, context: &mut Context, requests: &OpenRequests) {
        if self.0.is_empty() {
            return;
        }
        // The replicated state has the requests of earlier planners, and can lack the latest of this one.
        let mut requested = context.state.collect_requested_contents(context.shared.config.parameters.get_deadline());
        for acceptance in requests.active_requests.values().map(|request| &request.accepted.acceptance.payload) {
            requested.insert_request(acceptance.content, acceptance.deadline);
        }
        let first_pending_at = requests.pending_requests.values().map(|request| request.requested_at).min();
        let is_released = |&&(content, withdrawn_at): &&(ContentId, Timestamp)| {
            first_pending_at.is_none_or(|time| time > withdrawn_at)
                && !requested.has_request_until(content, withdrawn_at)
        };
        for (&phone, copies) in &self.0 {
            let contents: Vec<_> = copies.iter().filter(is_released).map(|&(content, _)| content).collect();
            if !contents.is_empty() {
                context.send_message(phone, CoordinatorMessage::ReleaseCopies { contents });
            }
        }
    }
}
