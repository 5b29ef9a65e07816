//! Write revisions and their conflicts.

use super::*;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteRevisions {
    pub latest: u64,
    pub by_target: BTreeMap<Target, u64>,
    pub default_revision: u64,
    pub rejected_targets: BTreeMap<Target, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Target {
    Phase,
    Peering,
    Seats,
    Clip(String),
    Config,
    Revocation { token_id: u64, caller_id: u64 },
    ClosureOutsideMatch,
}

impl WriteRevisions {
    pub fn is_closed_outside_match(&self) -> bool {
        self.by_target.contains_key(&Target::ClosureOutsideMatch)
    }

    pub fn set_closed_outside_match(&mut self, is_closed: bool) {
        self.by_target.remove(&Target::ClosureOutsideMatch);
        self.by_target.extend(is_closed.then_some((Target::ClosureOutsideMatch, self.latest)));
    }

    pub fn record_caller(&mut self, token_id: u64, caller_id: u64) {
        self.by_target.entry(Target::Revocation { token_id, caller_id }).or_insert(self.latest);
    }

    pub fn list_callers(&self) -> impl Iterator<Item = (u64, u64)> {
        self.by_target.keys().filter_map(|target| match *target {
            Target::Revocation { token_id, caller_id } => Some((token_id, caller_id)),
            _ => None,
        })
    }

    pub fn check_conflicts(&self, command: &Command, base_revision: u64) -> Result<(), CommandError> {
        let is_newer = |target: &Target| {
            *self.by_target.get(target).or(self.rejected_targets.get(target)).unwrap_or(&self.default_revision)
                > base_revision
        };
        let Some(target) = list_targets(command).into_iter().find(is_newer) else { return Ok(()) };
        Err(CommandError::WriteConflict(match target {
            Target::Phase | Target::ClosureOutsideMatch => "the phase".to_owned(),
            Target::Peering => "the peering switch".to_owned(),
            Target::Seats => "the seat map".to_owned(),
            Target::Config => "the configuration".to_owned(),
            Target::Clip(clip_id) => format!("clip {clip_id:?}"),
            Target::Revocation { token_id, .. } => format!("token {token_id}"),
        }))
    }

    pub fn record_write(&mut self, command: &Command, is_rejected: bool) {
        self.latest += 1;
        for target in list_targets(command) {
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

fn list_targets(command: &Command) -> Vec<Target> {
    match command {
        Command::SetPhase(_) | Command::ChangePhase(_) => vec![Target::Phase],
        Command::SetPeering(_) => vec![Target::Peering],
        Command::ImportSeats(_) => vec![Target::Seats],
        Command::SetConfig { .. } => vec![Target::Config],
        Command::Publish(clips) => clips.iter().map(|clip| Target::Clip(clip.clip_id.clone())).collect(),
        Command::UpdateClips(clips) => clips.iter().map(|clip| Target::Clip(clip.clip_id.clone())).collect(),
        Command::SetForecast(clips) => clips.iter().map(|clip| Target::Clip(clip.clip_id.clone())).collect(),
        Command::TakeDown { clip_ids } => clip_ids.iter().cloned().map(Target::Clip).collect(),
        _ => Vec::new(),
    }
}
