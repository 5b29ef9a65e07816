//! Evicts the versions of a [`RetirementNotice`] without a new assignment.

use xorcast_proto::{RetirementNotice, Timestamp};

use super::Placement;

impl Placement {
    pub(super) fn schedule_retirement(&mut self, now: Timestamp, mut notice: Box<RetirementNotice>) {
        let is_retired = |content| notice.retired_contents.iter().any(|range| range.contains(&content));
        let is_affected = self.inventory.list_contents().into_iter().chain(self.plan.list_contents()).any(is_retired);
        if !is_affected && !self.is_awaiting_assignment() {
            return;
        }
        match self.retirement.take() {
            None => self.retire_at = Some(now + notice.max_delay.mul_f64(self.random.f64())),
            Some(pending) if pending.revision > notice.revision => notice = pending,
            Some(_) => {}
        }
        self.retirement = Some(notice);
    }

    fn is_awaiting_assignment(&self) -> bool {
        self.exchange.is_enrolling() || self.next_assignment.is_some()
    }

    /// While this is `true`, the driver aborts a transfer, which a burst can starve at the origin.
    pub fn is_retirement_due(&self) -> bool {
        // `next_assignment` waits for the download too, and is applied first.
        let has_assignment = self.next_assignment.is_some() || (self.role.is_some() && !self.exchange.is_enrolling());
        self.retirement.is_some() && self.retire_at.is_none() && has_assignment
    }

    pub(super) fn poll_retirement(&mut self, now: Timestamp) {
        self.retire_at.take_if(|time| *time <= now);
        if self.is_retirement_due()
            && !self.is_downloading
            && let Some(notice) = self.retirement.take().filter(|notice| notice.revision >= self.revision)
        {
            self.radio.has_demand_changed |=
                self.plan.remove_contents(&notice.retired_contents, &mut self.inventory, &mut self.evictions);
        }
    }
}
