//! The effect of each command. A method returns `None` if its command was rejected.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_proto::wire::{DecodeError, decode_message};

use super::types::*;

const MAX_CLIP_COUNT: usize = 10_000;
const MAX_CLIP_ID_BYTES: usize = 255;
const MAX_RETRACTED_PIECES: usize = 1 << 16;
const CHANGED_PHONES_CAPACITY: usize = 4096;

impl State {
    /// Applies one encoded command of format version 1.
    pub fn replay_command(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        self.apply_command(decode_message(bytes)?);
        Ok(())
    }

    fn apply_command(&mut self, command: Command) -> Option<()> {
        match command {
            Command::SetPhase(phase) => {
                match phase {
                    Phase::Placement if self.phase != phase => self.purge_versions(),
                    Phase::Live => self.allocation_update.allocation.download_ledger = (0, 0),
                    _ => {}
                }
                self.phase = phase;
            }
            Command::SetPeering(true) => self.peering = Peering::Enabled,
            Command::SetPeering(false) => self.peering = Peering::Disabled,
            Command::Publish(clips) => self.publish_clips(clips)?,
            Command::TakeDown(clip_ids) => {
                self.find_contents(clip_ids.iter())?;
                clip_ids.iter().for_each(|clip_id| self.retire_clip(clip_id));
                self.catalog_revision += clip_ids.len() as u64;
                self.sum_weights();
            }
            Command::SetForecast(clips) => {
                validate_clips(clips.iter().map(|(clip_id, weight)| (clip_id, Some(*weight))))?;
                let contents = self.find_contents(clips.iter().map(|(clip_id, _)| clip_id))?;
                contents.into_iter().zip(clips).for_each(|(content, (_, weight))| self.set_weight(content, weight));
                self.sum_weights();
            }
            Command::ImportSeats(seats) => {
                let map: BTreeMap<_, _> = seats.iter().cloned().collect();
                self.seats = seats.iter().all(|(seat, cell)| map[seat] == *cell).then_some(map)?;
            }
            Command::RevokeToken(token_id) => _ = self.revoked_token_ids.insert(token_id),
            Command::SetAllocation(update) => self.set_allocation(update)?,
            Command::Enrol { phone, ticket_cell, quota_bytes } => self.enrol_phone(phone, ticket_cell, quota_bytes),
            Command::RecordPlacement { phone, sequence, is_full, holdings } => {
                let entry = self.phones.get_mut(&phone).filter(|entry| entry.report_sequence <= sequence)?;
                entry.report_sequence = sequence;
                let cleared_count = if is_full { entry.prefix_lengths.len() as u32 / 2 } else { 0 };
                let records = holdings.into_iter().filter_map(|holding| {
                    Some((self.versions.get(&holding.content)?.slot, holding.prefix_length, holding.retracted))
                });
                let cleared = (0..cleared_count).map(|slot| (slot, 0, Vec::new()));
                entry.set_records(&mut self.holder_counts, cleared.chain(records));
                self.placement_revision += 1;
                self.changed_phones.push_front(phone);
                self.changed_phones.truncate(CHANGED_PHONES_CAPACITY);
            }
            Command::Admit { request, clip_id, content, deadline, booking } => {
                if self.phase != Phase::Closed
                    && let Some(content) = content.filter(|_| content == self.find_content(&clip_id))
                {
                    self.open_request(request, OpenRequest { content, deadline, booking });
                }
            }
            Command::CloseRequests(ids) => ids.iter().for_each(|id| _ = self.open_requests.remove(id)),
            Command::ExpireRequests { deadline_before } => {
                self.open_requests.retain(|_, open| open.deadline >= deadline_before);
            }
            Command::SkipIdentifiers { now } => {
                self.allocation_revision = self.allocation_revision.max(now / 1_000_000);
                self.next_content = self.next_content.saturating_add(MAX_CLIP_COUNT as u32);
            }
            Command::RecordLoad(load) => load.record_in(&mut self.loads),
            Command::ApiWrite { base_revision, command } => self.apply_write(base_revision, *command)?,
        }
        Some(())
    }

    fn apply_write(&mut self, base_revision: u64, command: Command) -> Option<()> {
        let targets = match &command {
            Command::SetPhase(_) => vec![Target::Phase],
            Command::SetPeering(_) => vec![Target::Peering],
            Command::ImportSeats(_) => vec![Target::Seats],
            Command::Publish(clips) => clips.iter().map(|clip| Target::Clip(clip.0.clone())).collect(),
            Command::SetForecast(clips) => clips.iter().map(|clip| Target::Clip(clip.0.clone())).collect(),
            Command::TakeDown(clip_ids) => clip_ids.iter().cloned().map(Target::Clip).collect(),
            _ => Vec::new(),
        };
        let get_revision = |target| *self.write_revisions.get(target).unwrap_or(&self.default_write_revision);
        if targets.iter().any(|target| get_revision(target) > base_revision) {
            return None;
        }
        let result = self.apply_command(command);
        self.latest_write_revision += 1;
        for target in targets {
            if result.is_some() || self.write_revisions.contains_key(&target) {
                self.write_revisions.insert(target, self.latest_write_revision);
            } else {
                self.default_write_revision = self.latest_write_revision;
            }
        }
        result
    }

    fn open_request(&mut self, id: RequestId, request: OpenRequest) {
        if let Some(booking) = request.booking.filter(|_| self.open_requests.get(&id) != Some(&request)) {
            if !booking.is_met(&self.loads) {
                return;
            }
            booking.load.record_in(&mut self.loads);
        }
        self.open_requests.insert(id, request);
    }

    fn find_content(&self, clip_id: &str) -> Option<u32> {
        self.clips.get(clip_id)?.current
    }

    fn find_contents<'a>(&self, clip_ids: impl Iterator<Item = &'a String>) -> Option<Vec<u32>> {
        clip_ids.map(|clip_id| self.find_content(clip_id)).collect()
    }

    fn publish_clips(&mut self, clips: Vec<(String, SignedManifest, Option<f64>)>) -> Option<()> {
        if self.versions.len() > 2 * MAX_CLIP_COUNT {
            self.purge_versions();
        }
        validate_clips(clips.iter().map(|(clip_id, _, weight)| (clip_id, *weight)))?;
        let clip_count = self.clips.values().filter_map(|clip| clip.current).count();
        if clip_count + clips.iter().filter(|clip| self.find_content(&clip.0).is_none()).count() > MAX_CLIP_COUNT {
            return None;
        }
        let mean_weight = if self.weight_sum > 0.0 { self.weight_sum / clip_count as f64 } else { 1.0 };
        for (clip_id, manifest, weight) in clips {
            let current = self.find_content(&clip_id).and_then(|content| self.versions.get(&content));
            let weight = weight.unwrap_or(current.map_or(mean_weight, |entry| entry.forecast_weight));
            match current {
                Some(entry) if entry.manifest.0 == manifest.0 => self.set_weight(entry.content, weight),
                _ => self.add_version(clip_id, manifest, weight),
            }
        }
        self.sum_weights();
        Some(())
    }

    fn add_version(&mut self, clip_id: String, manifest: SignedManifest, forecast_weight: f64) {
        self.retire_clip(&clip_id);
        let (content, slot) = (self.next_content, self.free_slots.pop_first().unwrap_or(self.versions.len() as u32));
        let version = self.clips.get(&clip_id).map_or(1, |clip| clip.version_count + 1);
        self.clips.insert(clip_id.clone(), Clip { version_count: version, current: Some(content) });
        let entry = Version { clip_id, content, version, manifest, slot, forecast_weight, is_retired: false };
        self.versions.insert(content, entry);
        self.next_content += 1;
        self.catalog_revision += 1;
    }

    fn retire_clip(&mut self, clip_id: &str) {
        let content = self.clips.get_mut(clip_id).and_then(|clip| clip.current.take());
        if let Some(entry) = content.and_then(|content| self.versions.get_mut(&content)) {
            entry.is_retired = true;
        }
    }

    fn set_weight(&mut self, content: u32, weight: f64) {
        if let Some(entry) = self.versions.get_mut(&content).filter(|entry| entry.forecast_weight != weight) {
            (entry.forecast_weight, self.catalog_revision) = (weight, self.catalog_revision + 1);
        }
    }

    fn sum_weights(&mut self) {
        let current = self.clips.values().filter_map(|clip| self.versions.get(&clip.current?));
        self.weight_sum = current.map(|entry| entry.forecast_weight).sum();
    }

    fn purge_versions(&mut self) {
        let requested: BTreeSet<_> = self.open_requests.values().map(|open| open.content).collect();
        let is_used = |content: &u32| requested.contains(content) || self.allocation_indexes.contains_key(content);
        let purged = self.versions.extract_if(.., |content, entry| entry.is_retired && !is_used(content));
        let slots: BTreeSet<_> = purged.map(|(_, entry)| entry.slot).collect();
        for phone in self.phones.values_mut() {
            let lengths = phone.prefix_lengths.as_chunks::<2>().0;
            if slots.iter().any(|&slot| lengths.get(slot as usize).is_some_and(|&length| length != [0; 2])) {
                phone.set_records(&mut self.holder_counts, slots.iter().map(|&slot| (slot, 0, Vec::new())));
            }
        }
        self.free_slots.extend(slots);
    }

    fn set_allocation(&mut self, update: AllocationUpdate) -> Option<()> {
        let is_stale = |clip: &ClipAllocation| {
            self.allocation_indexes.get(&clip.content).is_some_and(|&index| {
                let current = self.allocation_update.allocation.clips[index as usize];
                (current.layout != clip.layout && !self.phones.is_empty())
                    || (clip.millipiece_count < current.millipiece_count
                        && self.open_requests.values().any(|open| open.content == clip.content))
            })
        };
        if update.base_revision != self.allocation_revision || update.allocation.clips.iter().any(is_stale) {
            return None;
        }
        self.allocation_revision += 1;
        self.allocation_indexes = update.allocation.clips.iter().map(|clip| clip.content).zip(0..).collect();
        self.allocation_update = update;
        Some(())
    }

    fn enrol_phone(&mut self, phone: u64, ticket_cell: u32, quota_bytes: u64) {
        let previous = self.phones.remove(&phone);
        if let Some(entry) = &previous {
            self.role_counts.entry(entry.ticket_cell).or_default()[entry.role as usize] -= 1;
        }
        let counts = self.role_counts.entry(ticket_cell).or_default();
        let free_role = counts.iter().take_while(|&&count| count > 0).count() as u32;
        let entry = previous.unwrap_or(Phone { role: free_role, ..Phone::default() });
        *extend_to(counts, entry.role) += 1;
        self.phones.insert(phone, Phone { ticket_cell, quota_bytes, ..entry });
    }
}

impl Phone {
    /// A record is a slot, its prefix length and its retracted pieces.
    fn set_records(&mut self, holder_counts: &mut Vec<u32>, records: impl Iterator<Item = (u32, u32, Vec<u16>)>) {
        let mut lengths: Vec<[u8; 2]> = self.prefix_lengths.as_chunks().0.to_vec();
        let mut free_count = MAX_RETRACTED_PIECES - self.retracted.values().map(Vec::len).sum::<usize>();
        for (slot, length, retracted) in records {
            free_count += self.retracted.remove(&slot).unwrap_or_default().len();
            let length = if retracted.len() > free_count { 0 } else { length.min(u16::MAX.into()) as u16 };
            if length > 0 && !retracted.is_empty() {
                free_count -= retracted.len();
                self.retracted.insert(slot, retracted);
            }
            let previous = std::mem::replace(extend_to(&mut lengths, slot), length.to_le_bytes());
            let holder_count = extend_to(holder_counts, slot);
            *holder_count = *holder_count + u32::from(length > 0) - u32::from(previous != [0; 2]);
        }
        self.prefix_lengths = lengths.into_flattened().into();
    }
}

/// Returns the element at `index`, after appending default elements up to it.
fn extend_to<T: Clone + Default>(elements: &mut Vec<T>, index: u32) -> &mut T {
    elements.resize(elements.len().max(index as usize + 1), T::default());
    &mut elements[index as usize]
}

fn validate_clips<'a>(mut clips: impl Iterator<Item = (&'a String, Option<f64>)>) -> Option<()> {
    let mut seen_ids = BTreeSet::new();
    let is_valid = |(clip_id, weight): (&'a String, Option<f64>)| {
        (1..=MAX_CLIP_ID_BYTES).contains(&clip_id.len())
            && !clip_id.contains(char::is_control)
            && weight.is_none_or(|weight| (0.0..=1e300).contains(&weight))
            && seen_ids.insert(clip_id)
    };
    clips.all(is_valid).then_some(())
}
