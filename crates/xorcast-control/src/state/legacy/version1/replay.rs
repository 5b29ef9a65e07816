//! The effect of each command. A method returns `None` if its command was rejected.

use std::collections::BTreeSet;

use super::types::*;
use crate::state::legacy::common::*;

impl State {
    pub fn apply_command(&mut self, command: Command) -> Option<()> {
        match command {
            Command::SetPhase(phase) => {
                match phase {
                    Phase::Placement if self.phase != phase => self.purge_versions(),
                    Phase::Live => self.allocation.update.allocation.download_ledger = (0, 0),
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
            Command::ImportSeats(seats) => self.seats = build_seat_map(seats)?,
            Command::RevokeToken(token_id) => _ = self.revoked_token_ids.insert(token_id),
            Command::SetAllocation(update) => {
                let is_requested = |content| self.open_requests.values().any(|open| open.content == content);
                self.allocation.apply_update(update, &self.phones, is_requested)?;
            }
            Command::Enrol { phone, ticket_cell, quota_bytes } => {
                self.phones.enrol_phone(phone, ticket_cell, quota_bytes)
            }
            Command::RecordPlacement(report) => {
                let find_slot = |content| Some(self.versions.get(&content)?.slot);
                self.phones.record_placement(report, &mut self.placement_changes, find_slot)?;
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
                self.allocation.revision = self.allocation.revision.max(now / 1_000_000);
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
        self.write_revisions.check_conflicts(&targets, base_revision)?;
        let result = self.apply_command(command);
        self.write_revisions.record_write(targets, result.is_some());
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
        let is_used = |content: &u32| requested.contains(content) || self.allocation.clip_indexes.contains_key(content);
        let purged = self.versions.extract_if(.., |content, entry| entry.is_retired && !is_used(content));
        let slots: BTreeSet<_> = purged.map(|(_, entry)| entry.slot).collect();
        self.phones.clear_slots(&slots);
        self.free_slots.extend(slots);
    }
}
