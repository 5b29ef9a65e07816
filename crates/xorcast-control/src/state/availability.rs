//! Embargoes and expiries (journal/clip-rights.md).
//!
//! The log ends an embargo and takes an expired clip down, so every planner and every phone's listing changes at the
//! same entry. Between a time and its entry, the clip is not admitted, and no listing is confirmed.

use xorcast_api::ClipDetails;
use xorcast_proto::{Timestamp, validate_availability};

use super::VenueState;
use super::availability_window::Availability;
use super::catalog::{Catalog, create_clip_error};
use crate::{Command, CommandError};

fn list_details(command: &Command) -> Vec<(&String, &ClipDetails)> {
    match command {
        Command::Publish(clips) => clips.iter().map(|clip| (&clip.clip_id, &clip.details)).collect(),
        Command::UpdateClips(clips) => clips.iter().map(|clip| (&clip.clip_id, &clip.details)).collect(),
        _ => Vec::new(),
    }
}

impl Catalog {
    pub(super) fn is_embargoed(&self, clip_id: &str) -> bool {
        self.clips.get(clip_id).is_some_and(|clip| clip.availability.is_embargoed)
    }

    /// Returns whether a [`Command::ApplyClipTimes`] at `now` changes the clip.
    pub(super) fn has_due_time(&self, clip_id: &str, now: Timestamp) -> bool {
        let clip = self.clips.get(clip_id).filter(|clip| clip.current.is_some());
        clip.and_then(|clip| clip.availability.get_next_time()).is_some_and(|time| time <= now)
    }

    /// Returns the earliest time at which a [`Command::ApplyClipTimes`] has an effect.
    pub(super) fn find_next_time(&self) -> Option<Timestamp> {
        self.list_current_availabilities().filter_map(|(_, times)| times.get_next_time()).min()
    }

    /// Fails if `command` would leave one of its clips expired at `now`, or never available.
    pub(super) fn check_availability(&self, command: &Command, now: Timestamp) -> Result<(), CommandError> {
        list_details(command).into_iter().try_for_each(|(clip_id, details)| {
            let times =
                self.clips.get(clip_id).map(|clip| clip.availability).unwrap_or_default().merge_details(details);
            validate_availability(times.available_from, times.expires_at, now)
                .map_err(|cause| create_clip_error(clip_id, cause))
        })
    }

    /// Ends the embargoes that `command` has given its clips, if they are over at `now`.
    pub(super) fn end_past_embargoes(&mut self, command: &Command, now: Timestamp) {
        for (clip_id, _) in list_details(command) {
            if let Some(clip) = self.clips.get_mut(clip_id) {
                clip.availability.is_embargoed &= !clip.availability.is_embargo_over(now);
            }
        }
    }

    fn list_current_availabilities(&self) -> impl Iterator<Item = (&String, &Availability)> {
        self.clips
            .iter()
            .filter(|(_, clip)| clip.current.is_some())
            .map(|(clip_id, clip)| (clip_id, &clip.availability))
    }
}

impl VenueState {
    /// Returns whether a [`Command::ApplyClipTimes`] at `now` has an effect.
    pub fn has_due_clip_times(&self, now: Timestamp) -> bool {
        self.catalog.find_next_time().is_some_and(|time| time <= now)
    }

    pub(super) fn apply_clip_times(&mut self, now: Timestamp) -> Result<(), CommandError> {
        if !self.has_due_clip_times(now) {
            return Ok(());
        }
        self.catalog.embargo_revision += 1;
        for clip in self.catalog.clips.values_mut() {
            clip.availability.is_embargoed &= !clip.availability.is_embargo_over(now);
        }
        let expired = self.catalog.list_current_availabilities().filter(|(_, times)| times.is_expired(now));
        let clip_ids = Vec::from_iter(expired.map(|(clip_id, _)| clip_id.clone()));
        self.catalog.take_down_clips(&clip_ids)?;
        // The write revision is also the listing's.
        self.write_revisions.record_write(&Command::TakeDown { clip_ids }, false);
        Ok(())
    }
}
