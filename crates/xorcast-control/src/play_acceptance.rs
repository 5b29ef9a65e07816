//! The proof that a play has been accepted before a takedown, or before the expiry of its phone's token.

use xorcast_coding::VerifyingKey;
use xorcast_proto::{Acceptance, PhoneId, ResumedPlay};

/// Returns whether `key` has signed an acceptance of `resumed` for `phone`.
pub fn has_earlier_acceptance(resumed: &ResumedPlay, phone: PhoneId, key: &VerifyingKey) -> bool {
    resumed.acceptance.as_deref().is_some_and(|signed| {
        let Acceptance { request, content, play, .. } = signed.payload;
        request.phone == phone && content == resumed.content && play.is_some() && key.verify(signed).is_ok()
    })
}
