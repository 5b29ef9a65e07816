//! Whether a request may get a version now (journal/serving-rule.md).

use xorcast_proto::{ContentId, RefusalReason, Timestamp};

use super::VenueState;
use crate::{CommandLevel, Phase, Response};

impl VenueState {
    /// Returns the content to admit, or else the response to the [`crate::Command::Admit`] with these fields.
    ///
    /// A new request gets only a rendition of the current version. A resumed play keeps its version through a
    /// replacement, a takedown and an embargo.
    pub(super) fn check_admission(
        &self,
        clip_id: &str,
        content: Option<ContentId>,
        is_resumed: bool,
        requested_at: Option<Timestamp>,
        deadline: Timestamp,
    ) -> Result<ContentId, Box<Response>> {
        let refuse = |reason| Box::new(Response::Refused(reason));
        let current = self.get_current_version(clip_id);
        let has_due_time = !is_resumed && requested_at.is_some_and(|time| self.catalog.has_due_time(clip_id, time));
        if self.operations.is_restore_unconfirmed || has_due_time {
            return Err(refuse(RefusalReason::Unavailable));
        }
        let outlasts_takedown = is_resumed && self.command_level >= CommandLevel::VERSION_0_6;
        if current.is_none() && !outlasts_takedown {
            return Err(refuse(RefusalReason::UnknownClip));
        }
        if self.phase == Phase::Closed {
            return Err(refuse(RefusalReason::Closed));
        }
        if self.operations.is_paused_for_rollout || deadline < self.min_admitted_deadline {
            return Err(refuse(RefusalReason::Unavailable));
        }
        match (content, current) {
            (Some(content), _) if is_resumed => match self.catalog.versions.get(&content) {
                Some(entry) if entry.clip_id == clip_id => Ok(content),
                _ => Err(refuse(RefusalReason::UnknownClip)),
            },
            (_, Some(current)) => {
                let low_content = self.get_low_rendition(current.content).map(|low| low.content);
                let is_current = |&content: &ContentId| content == current.content || Some(content) == low_content;
                content.filter(is_current).ok_or_else(|| Box::new(Response::VersionChanged(current.clone())))
            }
            (_, None) => Err(refuse(RefusalReason::UnknownClip)),
        }
    }
}
