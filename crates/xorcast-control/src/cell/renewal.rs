//! Replaces an acceptance that has expired, or whose key has been retired, while its phone was suspended or offline.
//!
//! A retired key only proves which version the request has pinned. The phone's connection has a valid, unrevoked token,
//! and the planner postpones the request if it would delay others.

use xorcast_proto::{Acceptance, CoordinatorMessage, Signed};

use super::context::Context;
use super::requests::ACCEPTANCE_GRACE_PERIOD;

/// Sends the phone a current acceptance for the request and version of an outdated `acceptance`, and returns it.
/// Returns `None` if `acceptance` is still valid, or if no key of the cluster has signed it.
pub(super) fn renew_acceptance(context: &mut Context, acceptance: &Signed<Acceptance>) -> Option<Signed<Acceptance>> {
    let (config, deadline) = (&context.shared.config, acceptance.payload.deadline);
    let is_expired = context.now > deadline + ACCEPTANCE_GRACE_PERIOD;
    let is_outdated = match config.verifying_key.verify(acceptance) {
        Ok(_) => is_expired,
        Err(_) => config.retired_keys.iter().any(|key| key.verify(acceptance).is_ok()),
    };
    if !is_outdated {
        return None;
    }
    let deadline = deadline.max(context.now + config.parameters.get_deadline());
    let renewed = config.signing_key.sign(Acceptance { deadline, ..acceptance.payload });
    context.send_message(renewed.payload.request.phone, CoordinatorMessage::Rescheduled(Box::new(renewed.clone())));
    Some(renewed)
}
