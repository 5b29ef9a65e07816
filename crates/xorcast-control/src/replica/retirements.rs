//! Tells the connected phones which versions to delete, while requests defer the allocation that would do so.

use std::ops::Range;
use std::time::Duration;

use xorcast_proto::{ContentId, CoordinatorMessage, PhoneId, RetirementNotice, Timestamp};

use super::assignments::AssignmentService;
use super::notification_pass::NotificationPass;
use crate::{Output, VenueState};

/// A check reads all open requests.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Each eviction waits for a placement report. This limits those to 4,000 a second in the whole venue.
const DELAY_PER_PHONE: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct RetirementNotifier {
    next_check_at: Timestamp,
    /// The retired versions that a notice or an allocation has announced.
    announced_contents: Vec<Range<ContentId>>,
    /// Present until the allocation is up to date.
    notice: Option<RetirementNotice>,
    notice_count: u64,
    pass: NotificationPass,
}

impl RetirementNotifier {
    pub(super) fn notify_phones(
        &mut self,
        now: Timestamp,
        state: &VenueState,
        assignments: &mut AssignmentService,
        is_overloaded: bool,
        outputs: &mut Vec<Output>,
    ) {
        if now >= self.next_check_at {
            self.next_check_at = now + CHECK_INTERVAL;
            self.update_notice(state, assignments);
        }
        let batch = Vec::from_iter(self.pass.take_batch(self.notice_count, &assignments.sessions, is_overloaded));
        outputs.extend(batch.into_iter().filter_map(|phone| self.build_notification(phone)));
    }

    pub(super) fn build_notification(&self, phone: PhoneId) -> Option<Output> {
        Some(Output::Phone { phone, message: CoordinatorMessage::ContentsRetired(Box::new(self.notice.clone()?)) })
    }

    fn update_notice(&mut self, state: &VenueState, assignments: &mut AssignmentService) {
        let retired_contents = state.list_retired_contents();
        if !state.needs_allocation() {
            (self.announced_contents, self.notice) = (retired_contents, None);
        } else if retired_contents != self.announced_contents
            && (self.notice.is_some() || state.is_allocation_deferred())
        {
            self.announced_contents.clone_from(&retired_contents);
            let max_delay = DELAY_PER_PHONE * state.count_enrolled_phones() as u32;
            self.notice =
                Some(RetirementNotice { retired_contents, revision: state.get_allocation_revision(), max_delay });
            self.notice_count += 1;
            assignments.clear_short_assignments();
        }
    }
}
