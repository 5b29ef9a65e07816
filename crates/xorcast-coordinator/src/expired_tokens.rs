//! What a phone may still do once its token has expired (journal/bugs/expired-token-ends-resumption.md).
//!
//! It may finish what has been accepted, and ask whether a clip has been taken down.

use std::time::Duration;

use xorcast_control::has_earlier_acceptance;
use xorcast_net::MessageSender;
use xorcast_proto::{CatalogRequest, CoordinatorMessage, PhoneId, PhoneMessage, RefusalReason, RequestId};

use crate::context::Context;

/// Only an app that does not know `TokenExpired` sees this `retry_after`.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// Returns whether the replica handles `message` of `phone`, whose token has expired.
pub fn is_message_permitted(context: &Context, phone: PhoneId, message: &PhoneMessage) -> bool {
    match message {
        PhoneMessage::Request { serial, play, .. } => {
            let key = context.configs.get_latest().trust.coordinator_key;
            let resumed = play.as_ref().and_then(|play| play.resumed.as_ref());
            resumed.is_some_and(|resumed| has_earlier_acceptance(resumed, phone, &key))
                // A phone repeats an accepted request if its cache has fewer pieces than the admission assumed.
                || context.venue.read_state().is_request_resumable(RequestId { phone, serial: *serial })
        }
        PhoneMessage::Prefetch { .. } => false,
        PhoneMessage::Catalog(CatalogRequest::KnownClipId { .. }) => true,
        PhoneMessage::Catalog(_)
        | PhoneMessage::Enrol { .. }
        | PhoneMessage::RefreshAssignment { .. }
        | PhoneMessage::Fill(_) => context.venue.read_state().has_open_request(phone),
        _ => true,
    }
}

/// Answers a `message` that is not permitted.
pub fn reject_message(message: &PhoneMessage, sender: &MessageSender) {
    if let &PhoneMessage::Request { serial, .. } = message {
        sender.send(&CoordinatorMessage::TokenExpired);
        sender.send(&CoordinatorMessage::Refused {
            serial,
            reason: RefusalReason::Unavailable,
            retry_after: RETRY_DELAY,
        });
    }
}
