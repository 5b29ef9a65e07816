//! The period in which a clip can be played.

use serde::{Deserialize, Serialize};
use xorcast_api::ClipDetails;
use xorcast_proto::Timestamp;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Availability {
    pub(super) available_from: Option<Timestamp>,
    pub(super) expires_at: Option<Timestamp>,
    pub(super) is_embargoed: bool,
}

impl Availability {
    pub(super) fn is_unlimited(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn has_times_of(&self, other: &Self) -> bool {
        (self.available_from, self.expires_at) == (other.available_from, other.expires_at)
    }

    pub(super) fn merge_details(self, details: &ClipDetails) -> Self {
        Self {
            available_from: details.available_from.map_or(self.available_from, |time| time.0),
            expires_at: details.expires_at.map_or(self.expires_at, |time| time.0),
            is_embargoed: details.available_from.map_or(self.is_embargoed, |time| time.0.is_some()),
        }
    }

    pub(super) fn is_embargo_over(&self, now: Timestamp) -> bool {
        self.is_embargoed && self.available_from <= Some(now)
    }

    /// Returns the earliest time that the log has yet to apply, if the clip has a current version.
    pub(super) fn get_next_time(&self) -> Option<Timestamp> {
        let embargo_end = self.is_embargoed.then(|| self.available_from.unwrap_or_default());
        embargo_end.into_iter().chain(self.expires_at).min()
    }

    pub(super) fn is_expired(&self, now: Timestamp) -> bool {
        self.expires_at.is_some_and(|time| time <= now)
    }
}
