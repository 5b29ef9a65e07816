//! The age of what an offline play relies on.

use serde::{Deserialize, Serialize};

/// The last time at which the phone knew of every takedown and replacement. A version can have become outdated since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// By the coordinator's clock.
    pub confirmed_at_unix_s: u64,
    /// The time from then until the decision, rounded up. It does not depend on the phone's clock.
    pub age_s: u64,
}
