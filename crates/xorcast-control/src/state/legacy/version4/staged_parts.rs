//! The staged parts of batches.

use super::*;

const MAX_STAGED_WEIGHT_COUNT: usize = 10 * MAX_CLIP_COUNT;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedPart {
    pub batch_id: u64,
    pub part_index: u32,
    pub config_revision: u64,
    pub command: Arc<Command>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StagedParts(VecDeque<StagedPart>);

impl StagedParts {
    pub fn stage_part(&mut self, part: BatchPart, config_revision: u64, command: &Command) -> Result<(), CommandError> {
        let BatchPart { batch_id, part_index, .. } = part;
        let others = self.0.iter().filter(|other| other.batch_id == batch_id && other.part_index != part_index);
        check_catalog_limits(others.map(|other| &*other.command).chain([command]))?;
        self.0.retain(|other| (other.batch_id, other.part_index) != (batch_id, part_index));
        self.0.push_back(StagedPart { batch_id, part_index, config_revision, command: Arc::new(command.clone()) });
        while self.exceeds_limits() {
            self.0.pop_front();
        }
        Ok(())
    }

    pub fn merge_parts(
        &self,
        last_part: BatchPart,
        config_revision: u64,
        last_command: &Command,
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
                _ => return Err(CommandError::MissingPart(index)),
            }
        }
        Ok(merged)
    }

    pub fn list_weights(&self, last_part: BatchPart) -> Vec<Forecast> {
        let is_earlier =
            |part: &&StagedPart| part.batch_id == last_part.batch_id && part.part_index < last_part.part_index;
        self.0.iter().filter(is_earlier).flat_map(|part| get_weights(&part.command)).cloned().collect()
    }

    pub fn remove_batch(&mut self, batch_id: u64) {
        self.0.retain(|part| part.batch_id != batch_id);
    }

    pub fn clear_parts(&mut self) {
        self.0.clear();
    }

    fn exceeds_limits(&self) -> bool {
        let weight_count: usize = self.0.iter().map(|part| get_weights(&part.command).len()).sum();
        self.0.len() > MAX_CLIP_COUNT
            || weight_count > MAX_STAGED_WEIGHT_COUNT
            || check_catalog_limits(self.0.iter().map(|part| &*part.command)).is_err()
    }
}

fn check_catalog_limits<'a>(commands: impl Iterator<Item = &'a Command>) -> Result<(), CommandError> {
    let details = Vec::from_iter(commands.flat_map(list_details));
    match details.iter().flat_map(|details| &details.poster).map(|poster| poster.data.len()).sum() {
        _ if details.len() > MAX_CLIP_COUNT => Err(CommandError::CatalogFull(details.len())),
        poster_bytes if poster_bytes > MAX_TOTAL_POSTER_BYTES => Err(CommandError::PostersTooLarge(poster_bytes)),
        _ => Ok(()),
    }
}

fn get_weights(command: &Command) -> &[Forecast] {
    if let Command::SetForecast(weights) = command { weights } else { &[] }
}

fn list_details(command: &Command) -> Vec<&ClipDetails> {
    match command {
        Command::Publish(clips) => clips.iter().map(|clip| &clip.details).collect(),
        Command::UpdateClips(clips) => clips.iter().map(|clip| &clip.details).collect(),
        _ => Vec::new(),
    }
}
