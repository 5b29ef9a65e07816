//! Applies the API's writes: each at most once, and only if what its handler has checked still holds.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xorcast_api::{BatchPart, Clip, Forecast, Poster, Publication};
use xorcast_coding::VerifyingKey;
use xorcast_proto::ContentId;

use super::VenueState;
use super::staged_parts::list_details;
use crate::command::{WriteConditions, WriteId};
use crate::{ClipVersion, Command, CommandError, CommandLevel, Response};

/// A write is recognized until this many later ones with an ID have been applied.
const MAX_APPLIED_WRITE_COUNT: usize = 1 << 16;
/// A response is kept until the later ones have this many clips, which bounds their memory.
const MAX_RESPONSE_CLIP_COUNT: usize = MAX_APPLIED_WRITE_COUNT;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AppliedWrites {
    /// Oldest first.
    write_ids: VecDeque<WriteId>,
    /// The responses that have clips, oldest first.
    responses: VecDeque<(WriteId, Arc<Vec<Clip>>)>,
    /// Over `responses`.
    clip_count: usize,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    cancelled_ids: VecDeque<WriteId>,
    /// The writes that change nothing if they are applied again, oldest first. Only a cancellation looks for them, and
    /// their own list keeps a back end's many revocations from displacing `write_ids`.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    idempotent_ids: VecDeque<WriteId>,
}

fn push_write_id(write_ids: &mut VecDeque<WriteId>, write_id: WriteId) {
    write_ids.push_back(write_id);
    write_ids.drain(..write_ids.len().saturating_sub(MAX_APPLIED_WRITE_COUNT));
}

impl AppliedWrites {
    fn record_write(&mut self, write_id: WriteId, response: &Response) {
        push_write_id(&mut self.write_ids, write_id);
        if let Response::Clips(clips) = response
            && !clips.is_empty()
        {
            self.responses.push_back((write_id, Arc::new(clips.clone())));
            self.clip_count += clips.len();
        }
        while let Some((_, clips)) =
            self.responses.pop_front_if(|(_, clips)| self.clip_count - clips.len() >= MAX_RESPONSE_CLIP_COUNT)
        {
            self.clip_count -= clips.len();
        }
    }

    fn repeat_response(&self, write_id: WriteId, command: &Command) -> Result<Response, CommandError> {
        match (self.responses.iter().rev().find(|(id, _)| *id == write_id), command) {
            (Some((_, clips)), _) => Ok(Response::Clips(clips.to_vec())),
            (None, Command::Publish(clips)) if clips.is_empty() => Ok(Response::Clips(Vec::new())),
            (None, Command::UpdateClips(clips)) if clips.is_empty() => Ok(Response::Clips(Vec::new())),
            (None, Command::Publish(_) | Command::UpdateClips(_)) => Err(CommandError::SupersededWrite),
            (None, _) => Ok(Response::Done),
        }
    }
}

/// Returns the ID that is recorded after `write_id` if its erasure has found a record.
fn derive_erased_record_id(write_id: WriteId) -> WriteId {
    *xorcast_coding::hash_bytes(&write_id).first_chunk().expect("a hash is longer than a write ID")
}

/// Returns the ID that the token of every attempt of the request with `write_id` has. It is below 2^53.
pub fn derive_token_id(write_id: WriteId) -> u64 {
    (u128::from_le_bytes(write_id) >> (u128::BITS - f64::MANTISSA_DIGITS)) as u64
}

impl VenueState {
    pub fn has_applied_write(&self, write_id: WriteId) -> bool {
        self.applied_writes.write_ids.contains(&write_id)
    }

    /// Returns the result of applying `command` again, if the write with `write_id` has been applied.
    pub fn find_repeated_result(
        &self,
        write_id: Option<WriteId>,
        command: &Command,
    ) -> Option<Result<Response, CommandError>> {
        let write_id =
            write_id.filter(|&write_id| self.can_undo_later_writes(command) && self.has_applied_write(write_id))?;
        Some(self.applied_writes.repeat_response(write_id, command))
    }

    /// Returns the command that `last_part` commits: `last_command` with the clips of the batch's staged parts.
    pub fn merge_batch(&self, last_part: BatchPart, last_command: &Command) -> Result<Command, CommandError> {
        self.staged_parts.merge_parts(last_part, self.config.revision, last_command, self.command_level)
    }

    /// Fails if `command` would take its batch or the catalog beyond a limit on its size. A proposer checks this at any
    /// command level, because every replica keeps a rejected entry in its log, and loads it at each start.
    pub fn check_write_limits(&self, batch_part: Option<BatchPart>, command: &Command) -> Result<(), CommandError> {
        self.staged_parts.check_batch_limits(batch_part, command, CommandLevel::SUPPORTED)?;
        let merged = match batch_part {
            None | Some(BatchPart { part_index: 0, is_last: true, .. }) => None,
            Some(part) => match part.is_last.then(|| self.merge_batch(part, command)) {
                Some(Ok(merged)) => Some(merged),
                // A later part can make room, and the commit reports a missing one.
                None | Some(Err(_)) => return Ok(()),
            },
        };
        let changes = list_details(merged.as_ref().unwrap_or(command));
        if changes.is_empty() {
            return Ok(());
        }
        self.catalog.validate_poster_total(changes.iter().copied())?;
        self.catalog.validate_subtitle_total(changes.into_iter())
    }

    /// Returns whether the write with `write_id` was an erasure that has found a record. Command level 1 does not store it.
    pub fn has_erased_record(&self, write_id: WriteId) -> bool {
        self.has_applied_write(derive_erased_record_id(write_id))
    }

    /// Returns whether `command` is an API write that has already been applied.
    pub(super) fn is_repeated_write(&self, command: &Command) -> bool {
        let Command::ApiWrite { conditions, .. } = command else { return false };
        conditions.write_id.is_some_and(|write_id| self.has_applied_write(write_id))
    }

    pub(super) fn cancel_write(&mut self, write_id: WriteId) -> Result<(), CommandError> {
        if self.has_applied_write(write_id)
            || self.applied_writes.idempotent_ids.contains(&write_id)
            || self.issued_tokens.has_request(derive_token_id(write_id))
        {
            return Err(CommandError::AppliedWrite);
        }
        let cancelled_ids = &mut self.applied_writes.cancelled_ids;
        if !cancelled_ids.contains(&write_id) {
            push_write_id(cancelled_ids, write_id);
        }
        Ok(())
    }

    /// Fails if the request for the token with `token_id` has been cancelled.
    pub(super) fn check_token_request(&self, token_id: u64) -> Result<(), CommandError> {
        let is_cancelled = self.applied_writes.cancelled_ids.iter().any(|&id| derive_token_id(id) == token_id);
        if is_cancelled { Err(CommandError::CancelledWrite) } else { Ok(()) }
    }

    pub(super) fn apply_api_write(
        &mut self,
        base_revision: u64,
        conditions: &WriteConditions,
        command: &Command,
    ) -> Result<Response, CommandError> {
        let write_id = conditions.write_id.filter(|_| self.can_undo_later_writes(command));
        if let Some(result) = self.find_repeated_result(write_id, command) {
            return result;
        }
        self.check_conditions(conditions)?;
        let match_number = self.get_match_number();
        let erases_record = matches!(command, &Command::ErasePhone(phone) if self.has_phone_record(phone));
        let result = match conditions.batch_part {
            None | Some(BatchPart { part_index: 0, is_last: true, .. }) => {
                self.apply_unless_superseded(base_revision, command, conditions)
            }
            Some(part) if part.is_last => self.apply_batch(base_revision, part, command, conditions),
            Some(part) => {
                self.staged_parts.stage_part(part, self.config.revision, command, self.command_level)?;
                return Ok(Response::Clips(Vec::new()));
            }
        };
        if self.get_match_number() != match_number {
            self.totals.match_ended_at = conditions.proposed_at;
        }
        if let (Some(write_id), Ok(response)) = (write_id, &result) {
            self.applied_writes.record_write(write_id, response);
            if erases_record {
                self.applied_writes.record_write(derive_erased_record_id(write_id), response);
            }
        } else if let (Some(write_id), Ok(_)) = (conditions.write_id, &result)
            && self.command_level >= CommandLevel::VERSION_0_6
        {
            push_write_id(&mut self.applied_writes.idempotent_ids, write_id);
        }
        result
    }

    /// Fails if a write after `base_revision` has changed a target of `command`.
    pub fn check_write_conflicts(&self, command: &Command, base_revision: u64) -> Result<(), CommandError> {
        self.write_revisions.check_conflicts(command, base_revision, self.command_level)
    }

    fn apply_unless_superseded(
        &mut self,
        base_revision: u64,
        command: &Command,
        conditions: &WriteConditions,
    ) -> Result<Response, CommandError> {
        self.check_write_conflicts(command, base_revision)?;
        let now = conditions.proposed_at;
        let reduced_command = self.remove_unneeded_posters(command);
        let command = reduced_command.as_ref().unwrap_or(command);
        let outdated_poster_ids = self.list_outdated_posters(command);
        let result = self.catalog.check_availability(command, now).and_then(|()| self.try_apply(command));
        match conditions.is_generated && self.command_level >= CommandLevel::VERSION_0_6 {
            true => self.write_revisions.record_generated_write(),
            false => self.write_revisions.record_api_write(command, result.is_err(), self.command_level),
        }
        let Ok(Response::Published(versions)) = result else { return result };
        self.catalog.end_past_embargoes(command, now);
        for clip_id in outdated_poster_ids {
            self.catalog.clips.get_mut(clip_id).expect("the clip has been published").poster = None;
        }
        let describe_version =
            |version: &ClipVersion| self.describe_version(&self.catalog.versions[&version.content].clip_id, version);
        Ok(Response::Clips(versions.iter().map(describe_version).collect()))
    }

    /// Returns a publication without the generated posters of the clips to which an editor has given one since the
    /// publisher read the catalog, or `None` if `command` has none.
    fn remove_unneeded_posters(&self, command: &Command) -> Option<Command> {
        let Command::Publish(publications) = command else { return None };
        let is_unneeded = |publication: &Publication| {
            let stored_poster = self.catalog.clips.get(&publication.clip_id).and_then(|clip| clip.poster.as_ref());
            publication.details.poster.as_ref().is_some_and(Poster::is_generated)
                && stored_poster.is_some_and(|(_, poster)| !poster.is_generated())
        };
        if self.command_level < CommandLevel::VERSION_0_6 || !publications.iter().any(is_unneeded) {
            return None;
        }
        let mut publications = publications.clone();
        for publication in publications.iter_mut().filter(|publication| is_unneeded(publication)) {
            publication.details.poster = None;
        }
        Some(Command::Publish(publications))
    }

    /// Lists the clips whose generated poster shows a file that `command` replaces, and that get no other from it.
    fn list_outdated_posters<'a>(&self, command: &'a Command) -> Vec<&'a String> {
        let Command::Publish(publications) = command else { return Vec::new() };
        let is_outdated = |Publication { clip_id, manifest, details, .. }: &&Publication| {
            let stored_poster = self.catalog.clips.get(clip_id).and_then(|clip| clip.poster.as_ref());
            let stored_hash = self.catalog.get_current(clip_id).map(|entry| entry.version.manifest.payload.clip_hash);
            self.command_level >= CommandLevel::VERSION_0_6
                && details.poster.is_none()
                && stored_poster.is_some_and(|(_, poster)| poster.is_generated())
                && stored_hash != Some(manifest.payload.clip_hash)
        };
        publications.iter().filter(is_outdated).map(|publication| &publication.clip_id).collect()
    }

    fn apply_batch(
        &mut self,
        base_revision: u64,
        last_part: BatchPart,
        last_command: &Command,
        conditions: &WriteConditions,
    ) -> Result<Response, CommandError> {
        let command = self.merge_batch(last_part, last_command)?;
        let result =
            self.apply_with_weights(base_revision, &command, self.staged_parts.list_weights(last_part), conditions);
        // The client repeats only the last part after a conflict.
        if !matches!(result, Err(CommandError::WriteConflict(_))) {
            self.staged_parts.remove_batch(last_part.batch_id);
        }
        result
    }

    /// Applies `weights` and then `command`, or neither. A new clip's default weight is the mean after `weights`.
    fn apply_with_weights(
        &mut self,
        mut base_revision: u64,
        command: &Command,
        weights: Vec<Forecast>,
        conditions: &WriteConditions,
    ) -> Result<Response, CommandError> {
        if let Command::Publish(publications) = command
            && !weights.is_empty()
            && self.check_write_conflicts(command, base_revision).is_ok()
            && self.catalog.check_availability(command, conditions.proposed_at).is_ok()
            && self.catalog.clone().publish_clips(publications).is_ok()
        {
            self.apply_unless_superseded(base_revision, &Command::SetForecast(weights), conditions)?;
            // `weights` can name a clip of `command`, which is no conflict.
            base_revision = self.write_revisions.latest;
        }
        self.apply_unless_superseded(base_revision, command, conditions)
    }

    fn check_conditions(&self, conditions: &WriteConditions) -> Result<(), CommandError> {
        let has_other_signer = |(first_content, key): (ContentId, VerifyingKey)| {
            self.list_manifests().any(|(content, signed)| content >= first_content && key.verify(signed).is_err())
        };
        let changed_target = if conditions.write_id.is_some_and(|id| self.applied_writes.cancelled_ids.contains(&id)) {
            return Err(CommandError::CancelledWrite);
        } else if conditions.token_id.is_some_and(|id| self.revoked_token_ids.contains(&id)) {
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

    /// Returns whether the ID of a write of `command` is recorded. That is the default for a new command.
    fn can_undo_later_writes(&self, command: &Command) -> bool {
        match command {
            // Applying one of these twice changes nothing.
            Command::RevokeToken { .. }
            | Command::RecordToken { .. }
            | Command::ReplaceSignatures(_)
            | Command::ConfirmRestore => false,
            Command::ErasePhone(_) => self.command_level >= CommandLevel::VERSION_0_6,
            _ => true,
        }
    }
}
