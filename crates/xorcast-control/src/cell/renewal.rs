//! Replaces an acceptance that has expired, or whose key has been retired, while its phone was suspended or offline.
//!
//! A retired key can have leaked, so its signature counts only for a request that the replicated state has admitted and
//! that its phone has not closed. The planner postpones the request if it would delay others.

use xorcast_proto::{Acceptance, CoordinatorMessage, Signed};

use super::context::Context;
use super::requests::ACCEPTANCE_GRACE_PERIOD;

/// Sends the phone a current acceptance for the request and version of an outdated `acceptance`, and returns it.
/// Returns `None` if `acceptance` is still valid, or if the cluster has not issued it.
pub(super) fn renew_acceptance(context: &mut Context, acceptance: &Signed<Acceptance>) -> Option<Signed<Acceptance>> {
    let (config, deadline) = (&context.shared.config, acceptance.payload.deadline);
    let is_expired = context.now > deadline + ACCEPTANCE_GRACE_PERIOD;
    let is_outdated = match config.verifying_key.verify(acceptance) {
        Ok(_) => is_expired,
        Err(_) => {
            context.state.has_unfinished_request(&acceptance.payload)
                && config.retired_keys.iter().any(|key| key.verify(acceptance).is_ok())
        }
    };
    if !is_outdated {
        return None;
    }
    // A later deadline is that of a postponed request, or forged.
    let min_deadline = context.now + config.parameters.get_deadline();
    let deadline = deadline.clamp(min_deadline, min_deadline + ACCEPTANCE_GRACE_PERIOD);
    let renewed = config.signing_key.sign(Acceptance { deadline, ..acceptance.payload });
    context.send_message(renewed.payload.request.phone, CoordinatorMessage::Rescheduled(Box::new(renewed.clone())));
    Some(renewed)
}
