//! Takes over an accepted request after a change of planner, a move or a reconnection. It needs no commit.
//!
//! An ignored `Resume` loses nothing: the phone's next `Progress` prompts another, and a phone whose `Progress` stays
//! unacknowledged fetches from the origin.

use xorcast_planner::RequestSpec;
use xorcast_proto::{Acceptance, Accepted, CoordinatorMessage, MAX_OPEN_REQUESTS_PER_PHONE, PhoneId, Progress, Signed};

use super::context::Context;
use super::renewal::renew_acceptance;
use super::request_spec::build_request_spec;
use super::requests::{ACCEPTANCE_GRACE_PERIOD, ActiveRequest, OpenRequests, get_request_range};

/// One planner gives one request new allowances at most this often. Without this limit, a phone could replay an
/// acceptance for unbounded airtime. A request that returns with its previous allowances does not count.
const MAX_RESUMPTION_COUNT: u32 = 8;
/// After this many postponements, a planner ignores the request's suspensions, which keep its capacity reserved.
const MAX_POSTPONEMENT_COUNT: u32 = 64;

/// Returns whether the cluster's previous key has signed `acceptance`, and this replica can sign with the current one.
/// A late or postponed request then outlasts the retirement of that key.
fn has_previous_key(context: &Context, acceptance: &Signed<Acceptance>) -> bool {
    let config = &context.shared.config;
    let current_key = config.verifying_key.without_previous_key();
    current_key != config.verifying_key
        && current_key.accepts_signer(&config.signing_key)
        && current_key.verify(acceptance).is_err()
}

impl OpenRequests {
    /// Returns whether the request is new to this planner, and has been taken over.
    pub(super) fn handle_resume(
        &mut self,
        context: &mut Context,
        phone: PhoneId,
        acceptance: Signed<Acceptance>,
        progress: &Progress,
        was_suspended: bool,
    ) -> bool {
        let Acceptance { request: id, content, encoding_hash, .. } = acceptance.payload;
        if id.phone != phone {
            return false;
        }
        let version = context.state.get_version(content);
        let Some(version) =
            version.filter(|known| xorcast_coding::hash_encoding(&known.manifest.payload) == encoding_hash)
        else {
            // The origins keep a version for longer than the catalog does.
            renew_acceptance(context, &acceptance);
            return false;
        };
        // A later deadline for the same version is a `Rescheduled` that the phone has not received yet.
        let is_known = self.planner.has_request(id)
            && self.active_requests.get(&id).is_some_and(|request| {
                let known = &request.accepted.acceptance;
                known.payload == acceptance.payload
                    || (was_suspended
                        && known.payload.content == content
                        && known.payload.deadline > acceptance.payload.deadline)
            });
        let (presented_deadline, has_previous_key) =
            (acceptance.payload.deadline, has_previous_key(context, &acceptance));
        let has_new_allowance = !is_known && !self.planner.is_returning(id);
        let resumptions = self.resumption_counts.get(&id).copied().unwrap_or_default();
        if has_new_allowance && resumptions.count >= MAX_RESUMPTION_COUNT {
            return false;
        }
        let was_suspended = was_suspended && resumptions.postponement_count < MAX_POSTPONEMENT_COUNT;
        if !is_known {
            if !self.authorize_resumption(context, &acceptance) {
                return renew_acceptance(context, &acceptance)
                    .is_some_and(|renewed| self.handle_resume(context, phone, renewed, progress, true));
            }
            // Two planners can both have admitted the request. The acceptance that the phone took prevails.
            self.pending_requests.remove(&id);
            self.planner.close_request(id);
            let manifest = version.manifest.clone();
            let offer_piece_count = manifest.payload.source_piece_count;
            let accepted = Accepted {
                acceptance,
                manifest,
                media_type: version.media_type,
                offer_piece_count,
                admitted_deficit: progress.sum_deficits(),
            };
            self.active_requests.insert(id, ActiveRequest { accepted, last_progress_at: context.now });
            context.shared.counters.resumed_count += 1;
        }
        let acceptance = &mut self.active_requests.get_mut(&id).expect("the request is active").accepted.acceptance;
        // `xorcast peering off` waits for the open requests and those of the planners, and cannot know of any other.
        let has_peering = acceptance.payload.has_peering && context.state.can_keep_peering(id);
        let is_released = context.state.get_reservation(id).is_some_and(|known| known.is_released(context.now));
        let spec = RequestSpec {
            has_peering,
            is_released,
            ..build_request_spec(id, version, acceptance.payload.deadline, acceptance.payload.play)
        };
        // The phone subtracts a postponement from its stalls only when it receives the `Rescheduled`.
        let postponed_ms = u32::try_from((spec.deadline - presented_deadline).as_millis()).unwrap_or(u32::MAX);
        let progress = &Progress { stalled_ms: progress.stalled_ms.saturating_sub(postponed_ms), ..progress.clone() };
        let deadline = self.planner.resume_request(context.now, context.state, spec, progress, was_suspended);
        if has_new_allowance || deadline != acceptance.payload.deadline {
            let resumptions = self.resumption_counts.entry(id).or_default();
            resumptions.count += u32::from(has_new_allowance);
            resumptions.postponement_count += u32::from(deadline != acceptance.payload.deadline);
            resumptions.expires_at =
                resumptions.expires_at.max(deadline + acceptance.payload.get_span() + ACCEPTANCE_GRACE_PERIOD);
        }
        if deadline != presented_deadline || has_previous_key {
            // The request is about to be open again. A phone takes other terms only with another deadline.
            let keeps_terms = is_known || deadline == presented_deadline;
            let has_peering = if keeps_terms { acceptance.payload.has_peering } else { has_peering };
            let terms = Acceptance { deadline, has_peering, ..acceptance.payload };
            *acceptance = context.shared.config.signing_key.sign(terms);
            context.send_message(phone, CoordinatorMessage::Rescheduled(Box::new(acceptance.clone())));
        }
        !is_known
    }

    fn authorize_resumption(&self, context: &Context, acceptance: &Signed<Acceptance>) -> bool {
        let id = acceptance.payload.request;
        let other_requests = self.active_requests.range(get_request_range(id.phone)).filter(|(other, _)| **other != id);
        context.now <= acceptance.payload.get_last_deadline() + ACCEPTANCE_GRACE_PERIOD
            && other_requests.count() < MAX_OPEN_REQUESTS_PER_PHONE
            && context.shared.config.verifying_key.verify(acceptance).is_ok()
    }
}
