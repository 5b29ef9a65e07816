//! Takes over an accepted request after a change of planner, a move or a reconnection. It needs no commit.
//!
//! An ignored `Resume` loses nothing: the phone's next `Progress` prompts another, and a phone whose `Progress` stays
//! unacknowledged fetches from the origin.

use std::time::Duration;

use xorcast_proto::{Acceptance, Accepted, MAX_OPEN_REQUESTS_PER_PHONE, PhoneId, Progress, Signed, Timestamp};

use super::Context;
use super::admission::build_request_spec;
use super::tenure::{ActiveRequest, Tenure, get_request_range};

/// A planner serves a late request until this long after its deadline.
pub(super) const ACCEPTANCE_GRACE_PERIOD: Duration = Duration::from_secs(600);
/// One planner takes over one request at most this often. Each time resets the planner's limit on the request's
/// airtime, so without this limit a phone could replay an acceptance for unbounded airtime.
const MAX_RESUMPTION_COUNT: u32 = 8;

pub(super) struct ResumptionCount {
    count: u32,
    pub(super) expires_at: Timestamp,
}

impl Tenure {
    pub(super) fn handle_resume(
        &mut self,
        context: &mut Context,
        phone: PhoneId,
        acceptance: Signed<Acceptance>,
        progress: &Progress,
    ) {
        let Acceptance { request: id, content, clip_hash, deadline, .. } = acceptance.payload;
        let Some(version) = context.state.get_version(content) else { return };
        if id.phone != phone || version.manifest.payload.clip_hash != clip_hash {
            return;
        }
        if self.active_requests.get(&id).is_none_or(|request| request.accepted.acceptance != acceptance) {
            if !self.authorize_resumption(context, &acceptance) {
                return;
            }
            // Two planners can both have admitted the request. The acceptance that the phone took prevails.
            self.pending_requests.remove(&id);
            self.planner.close(id);
            let manifest = version.manifest.clone();
            let accepted = Accepted { acceptance, seed_piece_count: manifest.payload.source_piece_count, manifest };
            self.active_requests.insert(id, ActiveRequest { accepted, last_progress_at: context.now });
            self.phones.entry(phone).and_modify(|announcements| announcements.repeat_count = 0);
            context.shared.counters.resumed_count += 1;
        }
        self.planner.resume(context.now, context.state, build_request_spec(id, version, deadline), progress);
    }

    fn authorize_resumption(&mut self, context: &Context, acceptance: &Signed<Acceptance>) -> bool {
        let id = acceptance.payload.request;
        let expires_at = acceptance.payload.deadline + ACCEPTANCE_GRACE_PERIOD;
        let other_requests = self.active_requests.range(get_request_range(id.phone)).filter(|(other, _)| **other != id);
        if context.now > expires_at
            || other_requests.count() >= MAX_OPEN_REQUESTS_PER_PHONE
            || context.shared.config.signing_key.verifying_key().verify(acceptance).is_err()
        {
            return false;
        }
        let resumptions = self.resumption_counts.entry(id).or_insert(ResumptionCount { count: 0, expires_at });
        resumptions.count = resumptions.count.saturating_add(1);
        resumptions.count <= MAX_RESUMPTION_COUNT
    }
}
