//! Optimistic concurrency control for API writes (journal/delayed-writes.md).
//!
//! Each write gets the next *write revision*. Its *base revision* is one that was committed before its client sent it.
//! If a target's last write is newer than that, it can have been sent later, and must not be overridden.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Command, CommandError, MAX_CLIP_COUNT};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct WriteRevisions {
    pub(super) latest: u64,
    by_target: BTreeMap<Target, u64>,
    /// The revision of every target without an entry.
    default_revision: u64,
    /// The targets that only rejected writes have named. When there are too many, `default_revision` replaces them.
    rejected_targets: BTreeMap<Target, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Target {
    Phase,
    Peering,
    Seats,
    TokenRenewal,
    Clip(String),
    Config,
    /// Has an entry from a [`Command::ChangePhase`] from `placement` to `closed` until the next phase.
    ClosureOutsideMatch,
    CellForecasts,
}

impl WriteRevisions {
    pub(super) fn is_closed_outside_match(&self) -> bool {
        self.by_target.contains_key(&Target::ClosureOutsideMatch)
    }

    pub(super) fn set_closed_outside_match(&mut self, is_closed: bool) {
        self.by_target.remove(&Target::ClosureOutsideMatch);
        self.by_target.extend(is_closed.then_some((Target::ClosureOutsideMatch, self.latest)));
    }

    pub(super) fn check_conflicts(&self, command: &Command, base_revision: u64) -> Result<(), CommandError> {
        let is_newer = |target: &Target| {
            *self.by_target.get(target).or(self.rejected_targets.get(target)).unwrap_or(&self.default_revision)
                > base_revision
        };
        let Some(target) = list_targets(command).into_iter().find(is_newer) else { return Ok(()) };
        Err(CommandError::WriteConflict(match target {
            Target::Phase | Target::ClosureOutsideMatch => "the phase".to_owned(),
            Target::Peering => "the peering switch".to_owned(),
            Target::TokenRenewal => "the tokens".to_owned(),
            Target::CellForecasts => "the forecasts of the cells".to_owned(),
            Target::Seats => "the seat map".to_owned(),
            Target::Config => "the configuration".to_owned(),
            Target::Clip(clip_id) => format!("clip {clip_id:?}"),
        }))
    }

    /// A rejected write counts too: a takedown that finds no clip must still supersede a delayed publication.
    pub(super) fn record_write(&mut self, command: &Command, is_rejected: bool) {
        self.latest += 1;
        // A revocation conflicts with nothing, but a delayed request to resume the renewal must not follow it.
        let revoked_target = matches!(command, Command::RevokeToken { .. }).then_some(Target::TokenRenewal);
        for target in list_targets(command).into_iter().chain(revoked_target) {
            if is_rejected && !self.by_target.contains_key(&target) {
                self.rejected_targets.insert(target, self.latest);
            } else {
                self.rejected_targets.remove(&target);
                self.by_target.insert(target, self.latest);
            }
        }
        if self.rejected_targets.len() > MAX_CLIP_COUNT {
            self.rejected_targets.clear();
            self.default_revision = self.latest;
        }
    }
}

/// A revocation has no target, because no write reverses it.
fn list_targets(command: &Command) -> Vec<Target> {
    match command {
        Command::SetPhase(_) | Command::ChangePhase(_) => vec![Target::Phase],
        Command::SetPeering(_) => vec![Target::Peering],
        Command::ResumeTokenRenewal => vec![Target::TokenRenewal],
        Command::SetCellForecasts(_) => vec![Target::CellForecasts],
        Command::ImportSeats(_) | Command::ImportSeatsWithChannels { .. } => vec![Target::Seats],
        Command::SetConfig { .. } => vec![Target::Config],
        Command::Publish(clips) => clips.iter().map(|clip| create_clip_target(&clip.clip_id)).collect(),
        Command::UpdateClips(clips) => clips.iter().map(|clip| create_clip_target(&clip.clip_id)).collect(),
        Command::SetForecast(clips) => clips.iter().map(|clip| create_clip_target(&clip.clip_id)).collect(),
        Command::TakeDown { clip_ids } => clip_ids.iter().map(|clip_id| create_clip_target(clip_id)).collect(),
        _ => Vec::new(),
    }
}

/// Two spellings of a new ID conflict, so that the later write is repeated, and then names the clip of the earlier one.
fn create_clip_target(clip_id: &str) -> Target {
    Target::Clip(xorcast_api::compose_clip_id(clip_id))
}
