//! Applies the API's writes: each at most once, and only if what its handler has checked still holds.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use xorcast_coding::VerifyingKey;
use xorcast_proto::{ContentId, Rendition};

use super::VenueState;
use crate::{ClipVersion, Command, CommandError, Phase, Response};

/// A write is recognized until this many later ones with an ID have been applied.
const MAX_APPLIED_WRITE_COUNT: usize = 1 << 16;

/// Equal for all attempts of one request, and for no other request.
pub type WriteId = [u8; 16];

/// What must hold when a [`Command::ApiWrite`] commits. `None` requires nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteConditions {
    /// If a write with this ID has been applied, this one changes nothing and gets that one's response.
    pub write_id: Option<WriteId>,
    /// The token that must not have been revoked.
    pub token_id: Option<u64>,
    /// The configuration against whose keys and limits the request was checked.
    pub config_revision: Option<u64>,
    pub phase: Option<Phase>,
    /// The key must verify the manifests from this content ID on.
    pub manifest_key: Option<(ContentId, VerifyingKey)>,
}

/// Oldest first, each with the next content ID after it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AppliedWrites(VecDeque<(WriteId, ContentId)>);

impl AppliedWrites {
    fn find_next_content(&self, write_id: WriteId) -> Option<ContentId> {
        self.0.iter().rev().find(|(applied_id, _)| *applied_id == write_id).map(|&(_, next_content)| next_content)
    }
}

impl VenueState {
    pub fn has_applied_write(&self, write_id: WriteId) -> bool {
        self.applied_writes.find_next_content(write_id).is_some()
    }

    /// Returns whether `command` is an API write that has already been applied.
    pub(super) fn is_repeated_write(&self, command: &Command) -> bool {
        let Command::ApiWrite { conditions, .. } = command else { return false };
        conditions.write_id.is_some_and(|write_id| self.has_applied_write(write_id))
    }

    pub(super) fn apply_api_write(
        &mut self,
        base_revision: u64,
        conditions: &WriteConditions,
        command: &Command,
    ) -> Result<Response, CommandError> {
        let write_id = conditions.write_id.filter(|_| can_undo_later_writes(command));
        if let Some(next_content) = write_id.and_then(|write_id| self.applied_writes.find_next_content(write_id)) {
            return self.repeat_response(command, next_content);
        }
        self.check_conditions(conditions)?;
        self.write_revisions.check_conflicts(command, base_revision)?;
        let result = self.try_apply(command);
        self.write_revisions.record_write(command, result.is_err());
        if let Some(write_id) = write_id.filter(|_| result.is_ok()) {
            let writes = &mut self.applied_writes.0;
            writes.push_back((write_id, self.catalog.next_content));
            writes.drain(..writes.len().saturating_sub(MAX_APPLIED_WRITE_COUNT));
        }
        result
    }

    fn check_conditions(&self, conditions: &WriteConditions) -> Result<(), CommandError> {
        let has_other_signer = |(first_content, key): (ContentId, VerifyingKey)| {
            self.list_manifests().any(|(content, signed)| content >= first_content && key.verify(signed).is_err())
        };
        let changed_target = if conditions.token_id.is_some_and(|id| self.revoked_token_ids.contains(&id)) {
            return Err(CommandError::RevokedIssuer);
        } else if conditions.config_revision.is_some_and(|revision| revision != self.config.revision) {
            "the configuration"
        } else if conditions.phase.is_some_and(|phase| phase != self.phase) {
            "the phase"
        } else if conditions.manifest_key.is_some_and(has_other_signer) {
            "the catalog"
        } else {
            return Ok(());
        };
        Err(CommandError::WriteConflict(changed_target.to_owned()))
    }

    /// Rebuilds the response that `command` got. Each clip then had its last original below `next_content`.
    fn repeat_response(&self, command: &Command, next_content: ContentId) -> Result<Response, CommandError> {
        let mut entries = Vec::from_iter(self.catalog.versions.values());
        entries.retain(|entry| entry.version.content < next_content && entry.version.rendition == Rendition::Original);
        entries.sort_unstable_by_key(|entry| entry.version.content);
        let originals: BTreeMap<_, _> = entries.into_iter().map(|entry| (&entry.clip_id, &entry.version)).collect();
        let find_version = |clip_id: &String, is_result: &dyn Fn(&ClipVersion) -> bool| {
            originals.get(clip_id).copied().filter(|version| is_result(version)).cloned()
        };
        let versions: Option<_> = match command {
            Command::Publish(clips) => (clips.iter())
                .map(|clip| {
                    let clip_hash = clip.manifest.payload.clip_hash;
                    find_version(&clip.clip_id, &|stored| stored.manifest.payload.clip_hash == clip_hash)
                })
                .collect(),
            Command::UpdateClips(clips) => {
                clips.iter().map(|clip| find_version(&clip.clip_id, &|stored| stored.version == clip.version)).collect()
            }
            _ => return Ok(Response::Done),
        };
        versions.map(Response::Published).ok_or(CommandError::SupersededWrite)
    }
}

/// Applying any other command twice is harmless.
fn can_undo_later_writes(command: &Command) -> bool {
    use Command::*;
    matches!(
        command,
        SetPhase(_)
            | SetPeering(_)
            | ImportSeats(_)
            | Publish(_)
            | UpdateClips(_)
            | SetForecast(_)
            | TakeDown { .. }
            | SetConfig { .. }
    )
}
