//! Replaces an acceptance that has expired, or whose key has been retired, while its phone was suspended or offline,
//! or whose deadline a correction of the servers' clocks has made wrong.
//!
//! A retired key can have leaked, so its signature counts only for a request that the replicated state has admitted and
//! that its phone has not closed. The planner postpones the request if it would delay others.

use std::time::Duration;

use xorcast_proto::{Acceptance, CoordinatorMessage, PhoneId, Signed};

use super::context::Context;
use super::requests::ACCEPTANCE_GRACE_PERIOD;

/// A deadline can exceed the phone's by the offset between two replicas' clocks, and by the jitter of the network.
const MAX_DEADLINE_ERROR: Duration = Duration::from_millis(500);

/// Returns `acceptance`, or a new one that it also sends to `phone`, if the deadline is later than the phone's
/// `time_left`. The servers' clocks have then been set back, and the planner and the origins would serve it last.
///
/// The same holds for an earlier deadline after the clocks have been set forward. A delayed `Resume` also has too much
/// `time_left`, so that time counts from the replica's start, which no message can precede.
///
/// A false `time_left` moves the request's allowances ahead of other requests, as a false deficit near the deadline does.
pub(super) fn correct_deadline(
    context: &mut Context,
    phone: PhoneId,
    acceptance: Signed<Acceptance>,
    time_left: Duration,
) -> Signed<Acceptance> {
    let (config, span) = (&context.shared.config, acceptance.payload.get_span());
    let last_deadline = acceptance.payload.get_last_deadline();
    let is_too_late = (last_deadline - context.now).saturating_sub(time_left) > MAX_DEADLINE_ERROR;
    let is_too_early = !time_left.is_zero()
        && time_left.saturating_sub(span) <= config.parameters.get_deadline() + ACCEPTANCE_GRACE_PERIOD
        && context.shared.started_at + time_left - last_deadline > MAX_DEADLINE_ERROR;
    if !(is_too_late || is_too_early)
        || acceptance.payload.request.phone != phone
        || config.verifying_key.verify(&acceptance).is_err()
    {
        return acceptance;
    }
    let corrected =
        config.signing_key.sign(Acceptance { deadline: context.now + time_left - span, ..acceptance.payload });
    context.send_message(phone, CoordinatorMessage::Rescheduled(Box::new(corrected.clone())));
    corrected
}

/// Sends the phone a current acceptance for the request and version of an outdated `acceptance`, and returns it.
/// Returns `None` if `acceptance` is still valid, or if the cluster has not issued it.
pub(super) fn renew_acceptance(context: &mut Context, acceptance: &Signed<Acceptance>) -> Option<Signed<Acceptance>> {
    let (config, deadline) = (&context.shared.config, acceptance.payload.deadline);
    let is_expired = context.now > acceptance.payload.get_last_deadline() + ACCEPTANCE_GRACE_PERIOD;
    let is_outdated = match config.verifying_key.verify(acceptance) {
        Ok(_) => is_expired,
        Err(_) if !config.retired_keys.iter().any(|key| key.verify(acceptance).is_ok()) => false,
        Err(_) if context.state.has_unfinished_request(&acceptance.payload) => true,
        Err(_) => {
            let rejection = CoordinatorMessage::RenewalRejected(Box::new(acceptance.clone()));
            context.send_message(acceptance.payload.request.phone, rejection);
            return None;
        }
    };
    if !is_outdated {
        return None;
    }
    // A later deadline is that of a postponed request, or forged.
    let min_deadline = context.now + config.parameters.get_deadline();
    let deadline = deadline.clamp(min_deadline - acceptance.payload.get_span(), min_deadline + ACCEPTANCE_GRACE_PERIOD);
    let renewed = config.signing_key.sign(Acceptance { deadline, ..acceptance.payload });
    context.send_message(renewed.payload.request.phone, CoordinatorMessage::Rescheduled(Box::new(renewed.clone())));
    Some(renewed)
}
