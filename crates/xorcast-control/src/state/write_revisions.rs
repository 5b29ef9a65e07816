//! Optimistic concurrency control for API writes (journal/delayed-writes.md).
//!
//! Each write gets the next *write revision*. Its *base revision* is one that was committed before its client sent it.
//! If a target's last write is newer than that, it can have been sent later, and must not be overridden.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Command, CommandError, CommandLevel, MAX_CLIP_COUNT};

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
    /// A clip's forecast weight. A forecast overrides nothing else of the clip.
    Weight(String),
    /// One byte of the hash of a phone's ID, because the state must not name an erased phone.
    ErasureBucket(u8),
}

impl WriteRevisions {
    pub(super) fn is_closed_outside_match(&self) -> bool {
        self.by_target.contains_key(&Target::ClosureOutsideMatch)
    }

    pub(super) fn set_closed_outside_match(&mut self, is_closed: bool) {
        self.by_target.remove(&Target::ClosureOutsideMatch);
        self.by_target.extend(is_closed.then_some((Target::ClosureOutsideMatch, self.latest)));
    }

    pub(super) fn check_conflicts(
        &self,
        command: &Command,
        base_revision: u64,
        level: CommandLevel,
    ) -> Result<(), CommandError> {
        let is_newer = |target: &Target| {
            *self.by_target.get(target).or(self.rejected_targets.get(target)).unwrap_or(&self.default_revision)
                > base_revision
        };
        let Some(target) = list_checked_targets(command, level).into_iter().find(is_newer) else { return Ok(()) };
        Err(CommandError::WriteConflict(match target {
            Target::Phase | Target::ClosureOutsideMatch => "the phase".to_owned(),
            Target::Peering => "the peering switch".to_owned(),
            Target::TokenRenewal => "the tokens".to_owned(),
            Target::CellForecasts => "the forecasts of the cells".to_owned(),
            Target::Seats => "the seat map".to_owned(),
            Target::Config => "the configuration".to_owned(),
            Target::Clip(clip_id) | Target::Weight(clip_id) => format!("clip {clip_id:?}"),
            Target::ErasureBucket(_) => "the phone's record".to_owned(),
        }))
    }

    /// A rejected write counts too: a takedown that finds no clip must still supersede a delayed publication.
    pub(super) fn record_api_write(&mut self, command: &Command, is_rejected: bool, level: CommandLevel) {
        self.record_targets(list_recorded_targets(command, level), is_rejected);
    }

    /// Records a write that is no API request.
    pub(super) fn record_write(&mut self, command: &Command, is_rejected: bool) {
        self.record_targets(list_targets(command), is_rejected);
    }

    pub(super) fn record_generated_write(&mut self) {
        self.record_targets(Vec::new(), false);
    }

    fn record_targets(&mut self, targets: Vec<Target>, is_rejected: bool) {
        self.latest += 1;
        for target in targets {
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

/// Lists the targets whose later writes supersede `command`.
fn list_checked_targets(command: &Command, level: CommandLevel) -> Vec<Target> {
    let mut targets = list_targets(command);
    match command {
        _ if level < CommandLevel::VERSION_0_6 => {}
        Command::Publish(clips) => {
            let weighted_clips = clips.iter().filter(|clip| clip.forecast_weight.is_some());
            targets.extend(weighted_clips.map(|clip| create_weight_target(&clip.clip_id)));
        }
        Command::SetForecast(_) | Command::ErasePhone(_) => targets.extend(list_recorded_targets(command, level)),
        _ => {}
    }
    targets
}

/// Lists the targets whose delayed writes `command` supersedes.
fn list_recorded_targets(command: &Command, level: CommandLevel) -> Vec<Target> {
    match command {
        // A revocation conflicts with nothing, but a delayed request to resume the renewal must not follow it.
        Command::RevokeToken { .. } => vec![Target::TokenRenewal],
        _ if level < CommandLevel::VERSION_0_6 => list_targets(command),
        Command::SetForecast(clips) => clips.iter().map(|clip| create_weight_target(&clip.clip_id)).collect(),
        Command::ErasePhone(phone) => {
            vec![Target::ErasureBucket(xorcast_coding::hash_bytes(&phone.0.to_le_bytes())[0])]
        }
        _ => list_targets(command),
    }
}

fn create_weight_target(clip_id: &str) -> Target {
    Target::Weight(xorcast_api::compose_clip_id(clip_id))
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
