//! The phones that may send pieces for placement.

use rustc_hash::FxHashMap;
use xorcast_planner::Planner;
use xorcast_proto::{PhoneId, Timestamp};

/// The planner's trusted sharers at one time, less those that keep their upload budget for requests.
pub(super) struct Sharers<'a> {
    pub now: Timestamp,
    pub planner: &'a Planner,
    /// When each phone's last [`xorcast_proto::FillReport::UploadBudgetLow`] expires.
    pub low_budget_ends: &'a FxHashMap<PhoneId, Timestamp>,
}

impl Sharers<'_> {
    fn has_budget(&self, phone: PhoneId) -> bool {
        self.low_budget_ends.get(&phone).is_none_or(|&end| end <= self.now)
    }

    pub fn contains(&self, phone: PhoneId) -> bool {
        self.planner.is_trusted_sharer(self.now, phone) && self.has_budget(phone)
    }

    pub fn iter(&self) -> impl Iterator<Item = PhoneId> {
        self.planner.list_trusted_sharers(self.now).filter(|&phone| self.has_budget(phone))
    }
}
