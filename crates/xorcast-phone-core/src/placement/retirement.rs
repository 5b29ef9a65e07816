//! Follows which versions are retired, and evicts those of a [`RetirementNotice`] without a new assignment.

use std::collections::BTreeSet;
use std::ops::Range;

use xorcast_proto::{ContentId, RetirementNotice, Timestamp};

use super::{Placement, PlacementOutput};

/// The versions that were replaced or taken down, according to the latest allocation revision that the phone has seen.
#[derive(Default)]
pub(super) struct RetiredContents {
    revision: u64,
    ranges: Vec<Range<ContentId>>,
    /// The versions that the phone has expired on its own authority, which the coordinator can still list.
    expired: BTreeSet<ContentId>,
    /// The driver has not yet been told of a change.
    has_changed: bool,
}

impl RetiredContents {
    /// A lagging replica lacks the latest retirements, at a lower revision or at the same one.
    pub fn merge_ranges(&mut self, revision: u64, ranges: &[Range<ContentId>]) {
        if revision > self.revision {
            self.replace_ranges(revision, ranges);
        } else if revision == self.revision && ranges != self.ranges {
            let mut merged = [&self.ranges, ranges].concat();
            merged.sort_unstable_by_key(|range| range.start);
            merged.dedup_by(|later, earlier| {
                let is_joined = later.start <= earlier.end;
                earlier.end = if is_joined { earlier.end.max(later.end) } else { earlier.end };
                is_joined
            });
            self.replace_ranges(revision, &merged);
        }
    }

    pub fn replace_ranges(&mut self, revision: u64, ranges: &[Range<ContentId>]) {
        self.has_changed |= ranges != self.ranges;
        self.revision = revision;
        self.ranges = ranges.to_vec();
    }

    pub fn contains(&self, content: ContentId) -> bool {
        self.expired.contains(&content) || self.ranges.iter().any(|range| range.contains(&content))
    }

    pub fn take_output(&mut self) -> Option<PlacementOutput> {
        let expired_ranges = self.expired.iter().map(|&content| content..ContentId(content.0 + 1));
        let ranges = self.ranges.iter().cloned().chain(expired_ranges);
        std::mem::take(&mut self.has_changed).then(|| PlacementOutput::Retire(ranges.collect()))
    }
}

impl Placement {
    pub(super) fn schedule_retirement(&mut self, now: Timestamp, notice: &RetirementNotice) {
        self.retired.merge_ranges(notice.revision, &notice.retired_contents);
        let mut contents = self.inventory.list_contents().into_iter().chain(self.plan.list_contents());
        let is_affected = contents.any(|content| self.retired.contains(content));
        if (is_affected || self.is_awaiting_assignment()) && !std::mem::replace(&mut self.is_retirement_pending, true) {
            self.retire_at = Some(now + notice.max_delay.mul_f64(self.random.f64()));
        }
    }

    /// Retires `contents` on the phone's own authority; the driver evicts them without waiting for a report.
    /// Returns `false` during a download, and the driver calls it again.
    pub fn expire_contents(&mut self, contents: &[ContentId]) -> bool {
        for &content in contents {
            self.retired.has_changed |= self.retired.expired.insert(content);
        }
        if !self.is_downloading {
            self.evict_retired_contents();
        }
        !self.is_downloading
    }

    /// Leaves the versions of [`Self::expire_contents`] to the coordinator again, which can have extended their times.
    pub fn clear_expired_contents(&mut self) {
        if !self.retired.expired.is_empty() {
            self.retired.expired.clear();
            self.retired.has_changed = true;
            self.is_repair_due = true;
        }
    }

    pub(super) fn is_awaiting_assignment(&self) -> bool {
        self.exchange.is_enrolling() || self.next_assignment.is_some()
    }

    /// While this is `true`, the driver aborts a transfer, which a burst can starve at the origin.
    pub fn is_retirement_due(&self) -> bool {
        // `next_assignment` waits for the download too, and is applied first.
        let has_assignment = self.next_assignment.is_some() || (self.role.is_some() && !self.exchange.is_enrolling());
        self.is_retirement_pending && self.retire_at.is_none() && has_assignment
    }

    pub(super) fn poll_retirement(&mut self, now: Timestamp) {
        self.retire_at.take_if(|time| *time <= now);
        if self.is_retirement_due() && !self.is_downloading {
            self.evict_retired_contents();
        }
    }

    /// It needs no withdrawal, because a version counts as retired only once its requests have ended.
    pub(super) fn evict_retired_contents(&mut self) {
        (self.is_retirement_pending, self.retire_at) = (false, None);
        let mut contents = self.inventory.list_contents();
        contents.retain(|&content| self.retired.contains(content));
        self.discard_contents(&contents);
        self.radio.has_demand_changed |= self.plan.cancel_contents(|content| self.retired.contains(content));
    }
}
