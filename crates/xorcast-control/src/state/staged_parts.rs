//! The parts of a batch that is too large for one request. They change nothing until the last one commits them all.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xorcast_api::{BatchPart, ClipDetails, Forecast};
use xorcast_proto::{ClipError, MAX_CLIP_COUNT, MAX_TOTAL_POSTER_BYTES, MAX_TOTAL_SUBTITLE_BYTES};

use super::catalog::create_clip_error;
use crate::{Command, CommandError, CommandLevel};

/// A forecast can also name taken-down clips, so it can be longer than the catalog.
const MAX_STAGED_WEIGHT_COUNT: usize = 10 * MAX_CLIP_COUNT;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct StagedPart {
    batch_id: u64,
    part_index: u32,
    /// The part's manifests have been checked against this configuration.
    config_revision: u64,
    command: Arc<Command>,
}

/// Oldest first. Together they are within the limits of one catalog, so an interrupted batch yields to a later one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StagedParts(VecDeque<StagedPart>);

impl StagedParts {
    /// `command` must be `Publish`, `UpdateClips` or `SetForecast`.
    /// Fails if its batch alone exceeds a limit, because sending all parts again would not help.
    pub(super) fn stage_part(
        &mut self,
        part: BatchPart,
        config_revision: u64,
        command: &Command,
        level: CommandLevel,
    ) -> Result<(), CommandError> {
        let BatchPart { batch_id, part_index, .. } = part;
        self.check_batch_limits(Some(part), command, level)?;
        self.0.retain(|other| (other.batch_id, other.part_index) != (batch_id, part_index));
        self.0.push_back(StagedPart { batch_id, part_index, config_revision, command: Arc::new(command.clone()) });
        while self.exceeds_limits(level) {
            self.0.pop_front();
        }
        Ok(())
    }

    /// Fails if `command` and the other staged parts of its batch have more than one catalog can hold.
    pub(super) fn check_batch_limits(
        &self,
        part: Option<BatchPart>,
        command: &Command,
        level: CommandLevel,
    ) -> Result<(), CommandError> {
        let is_other_part = |other: &&StagedPart| {
            part.is_some_and(|part| {
                other.batch_id == part.batch_id
                    && if part.is_last {
                        other.part_index < part.part_index
                    } else {
                        other.part_index != part.part_index
                    }
            })
        };
        check_catalog_limits(self.0.iter().filter(is_other_part).map(|other| &*other.command).chain([command]), level)
    }

    /// Returns one command with the clips of all parts, in their order.
    pub(super) fn merge_parts(
        &self,
        last_part: BatchPart,
        config_revision: u64,
        last_command: &Command,
        level: CommandLevel,
    ) -> Result<Command, CommandError> {
        let find_command = |index| {
            let key = (last_part.batch_id, index, config_revision);
            let part = self.0.iter().find(|part| (part.batch_id, part.part_index, part.config_revision) == key);
            part.map(|part| &*part.command).ok_or(CommandError::MissingPart(index))
        };
        let mut merged = last_command.clone();
        for index in (0..last_part.part_index).rev() {
            match (&mut merged, find_command(index)?) {
                (Command::Publish(clips), Command::Publish(part)) => drop(clips.splice(..0, part.iter().cloned())),
                (Command::UpdateClips(clips), Command::UpdateClips(part)) => {
                    drop(clips.splice(..0, part.iter().cloned()))
                }
                (Command::Publish(_), Command::SetForecast(_)) => {}
                _ if level < CommandLevel::VERSION_0_6 => return Err(CommandError::MissingPart(index)),
                (Command::SetForecast(weights), Command::SetForecast(part)) => {
                    drop(weights.splice(..0, part.iter().cloned()))
                }
                _ => return Err(CommandError::MixedBatch(index)),
            }
        }
        Ok(merged)
    }

    /// Lists the weights of the `SetForecast` parts that precede `last_part`.
    pub(super) fn list_weights(&self, last_part: BatchPart) -> Vec<Forecast> {
        let is_earlier =
            |part: &&StagedPart| part.batch_id == last_part.batch_id && part.part_index < last_part.part_index;
        self.0.iter().filter(is_earlier).flat_map(|part| get_weights(&part.command)).cloned().collect()
    }

    pub(super) fn remove_batch(&mut self, batch_id: u64) {
        self.0.retain(|part| part.batch_id != batch_id);
    }

    pub(super) fn clear_parts(&mut self) {
        self.0.clear();
    }

    fn exceeds_limits(&self, level: CommandLevel) -> bool {
        let weight_count: usize = self.0.iter().map(|part| get_weights(&part.command).len()).sum();
        self.0.len() > MAX_CLIP_COUNT
            || weight_count > MAX_STAGED_WEIGHT_COUNT
            || check_catalog_limits(self.0.iter().map(|part| &*part.command), level).is_err()
    }
}

fn check_catalog_limits<'a>(
    commands: impl Iterator<Item = &'a Command>,
    level: CommandLevel,
) -> Result<(), CommandError> {
    let clips = Vec::from_iter(commands.flat_map(list_details));
    let poster_bytes = clips.iter().flat_map(|(_, details)| &details.poster).map(|poster| poster.data.len()).sum();
    let subtitles = clips.iter().flat_map(|(_, details)| details.subtitles.iter().flatten());
    let subtitle_bytes = subtitles.map(|file| file.text.len()).sum();
    if clips.len() > MAX_CLIP_COUNT {
        Err(CommandError::CatalogFull(clips.len()))
    } else if poster_bytes > MAX_TOTAL_POSTER_BYTES {
        Err(CommandError::PostersTooLarge(poster_bytes))
    } else if subtitle_bytes > MAX_TOTAL_SUBTITLE_BYTES && level >= CommandLevel::VERSION_0_6 {
        Err(create_clip_error(clips[0].0, ClipError::SubtitlesTooLarge(subtitle_bytes)))
    } else {
        Ok(())
    }
}

fn get_weights(command: &Command) -> &[Forecast] {
    if let Command::SetForecast(weights) = command { weights } else { &[] }
}

/// Has one element for each clip of a `Publish` or an `UpdateClips`.
pub(super) fn list_details(command: &Command) -> Vec<(&String, &ClipDetails)> {
    match command {
        Command::Publish(clips) => clips.iter().map(|clip| (&clip.clip_id, &clip.details)).collect(),
        Command::UpdateClips(clips) => clips.iter().map(|clip| (&clip.clip_id, &clip.details)).collect(),
        _ => Vec::new(),
    }
}
