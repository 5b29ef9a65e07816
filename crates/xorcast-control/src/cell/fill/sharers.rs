//! The phones that may send pieces for placement.

use xorcast_planner::Planner;
use xorcast_proto::{PhoneId, Timestamp};

use crate::cell::leases::Leases;

/// The planner's trusted sharers at one time, less those that keep their upload budget for requests.
pub(super) struct Sharers<'a> {
    pub now: Timestamp,
    pub planner: &'a Planner,
    pub leases: &'a Leases,
}

impl Sharers<'_> {
    pub fn contains(&self, phone: PhoneId) -> bool {
        self.planner.is_trusted_sharer(self.now, phone) && self.leases.permits_placement(self.now, phone)
    }

    pub fn iter(&self) -> impl Iterator<Item = PhoneId> {
        self.planner.list_trusted_sharers(self.now).filter(|&phone| self.leases.permits_placement(self.now, phone))
    }
}
