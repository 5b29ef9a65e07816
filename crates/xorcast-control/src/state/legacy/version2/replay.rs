//! The state, the commands and their effects.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Catalog, ClipUpdate, Publication, Report, SignedManifest, Totals};
use crate::state::legacy::common::*;

const SCENARIO_COUNT: usize = 5;

#[derive(Deserialize)]
pub enum Command {
    SetPhase(Phase),
    SetPeering(Peering),
    Publish(Vec<Publication>),
    UpdateClips(Vec<ClipUpdate>),
    TakeDown(Vec<String>),
    SetForecast(Vec<(String, f64)>),
    ImportSeats(Vec<(String, u32)>),
    RevokeToken(u64),
    SetAllocation(AllocationUpdate),
    Enrol { phone: u64, ticket_cell: u32, quota_bytes: u64 },
    RecordPlacement(PlacementReport),
    Admit { request: RequestId, clip_id: String, content: Option<u32>, deadline: u64, booking: Option<Booking> },
    CloseRequests(Vec<RequestId>),
    ExpireRequests { deadline_before: u64 },
    SkipIdentifiers { now: u64 },
    RecordLoad(Load),
    ApiWrite { base_revision: u64, command: Box<Command> },
    SetConfig { revision: u64, text: String, needs_allocation: bool },
    ReplaceSignatures(Vec<(u32, SignedManifest)>),
    SetOriginHealth(Vec<OriginHealth>),
    RecordRequests { replica: u8, now: u64, reports: Vec<Report> },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub phase: Phase,
    pub first_live_content: u32,
    pub peering: Peering,
    pub seats: BTreeMap<String, u32>,
    pub revoked_token_ids: BTreeSet<u64>,
    pub catalog: Catalog,
    pub allocation: CommittedAllocation,
    pub phones: PhoneTable,
    pub open_requests: BTreeMap<RequestId, OpenRequest>,
    pub loads: BTreeMap<u32, Load>,
    pub placement_changes: PlacementChanges,
    pub write_revisions: WriteRevisions,
    pub config_revision: u64,
    pub config_text: String,
    pub totals: Totals,
    pub origin_health: Vec<OriginHealth>,
}

/// Whether the origin is alive, and the content IDs that it lacks.
pub type OriginHealth = (bool, BTreeSet<u32>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub content: u32,
    pub deadline: u64,
    pub booking: Option<Booking>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Booking {
    pub load: Load,
    pub limits: [Option<u64>; SCENARIO_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub cell: u32,
    pub measured_at: u64,
    pub expires_at: u64,
    /// The summed rate and the peak rate.
    pub scenarios: [(u64, u64); SCENARIO_COUNT],
    pub moving_rate: u64,
    pub largest_request_rate: u64,
    pub occupied_bus_rate: u64,
    pub sharer_count: u32,
    pub has_failed: bool,
}

impl State {
    pub fn apply_command(&mut self, command: Command) -> Option<()> {
        match command {
            Command::SetPhase(phase) => self.set_phase(phase),
            Command::SetPeering(peering) => self.peering = peering,
            Command::Publish(clips) => {
                self.limit_retired_versions();
                for clip_id in self.catalog.publish_clips(clips)?.into_iter().filter(|_| self.phase == Phase::Live) {
                    self.totals.demand.record_publication(clip_id);
                }
            }
            Command::UpdateClips(updates) => {
                self.limit_retired_versions();
                self.catalog.update_clips(updates)?;
            }
            Command::TakeDown(clip_ids) => self.catalog.take_down_clips(&clip_ids)?,
            Command::SetForecast(clips) => self.catalog.set_forecast(&clips)?,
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
                let find_slot = |content| Some(self.catalog.versions.get(&content)?.slot);
                self.phones.record_placement(report, &mut self.placement_changes, find_slot)?;
            }
            Command::Admit { request, clip_id, content, deadline, booking } => {
                self.open_request(request, &clip_id, OpenRequest { content: content?, deadline, booking })?;
            }
            Command::CloseRequests(ids) => ids.iter().for_each(|id| _ = self.open_requests.remove(id)),
            Command::ExpireRequests { deadline_before } => {
                self.open_requests.retain(|_, open| open.deadline >= deadline_before);
            }
            Command::SkipIdentifiers { now } => {
                self.allocation.revision = self.allocation.revision.max(now / 1_000_000);
                self.catalog.next_content = self.catalog.next_content.saturating_add(2 * MAX_CLIP_COUNT as u32);
            }
            Command::RecordLoad(load) => self.record_load(load),
            Command::ApiWrite { base_revision, command } => {
                let targets = list_targets(&command);
                self.write_revisions.check_conflicts(&targets, base_revision)?;
                let result = self.apply_command(*command);
                self.write_revisions.record_write(targets, result.is_some());
                result?;
            }
            Command::SetConfig { revision, text, needs_allocation } if revision > self.config_revision => {
                (self.config_revision, self.config_text) = (revision, text);
                self.catalog.revision += u64::from(needs_allocation);
            }
            Command::SetConfig { .. } => {}
            Command::ReplaceSignatures(manifests) => {
                for (content, manifest) in manifests {
                    let entry = self.catalog.versions.get_mut(&content);
                    if let Some(entry) = entry.filter(|entry| entry.manifest.has_same_payload(&manifest)) {
                        entry.manifest = manifest;
                    }
                }
            }
            Command::SetOriginHealth(origins) => self.origin_health = origins,
            Command::RecordRequests { replica, now, reports } => self.totals.record_reports(replica, now, reports),
        }
        Some(())
    }

    fn set_phase(&mut self, phase: Phase) {
        if self.phase != Phase::Live {
            self.first_live_content = self.catalog.next_content;
        }
        if phase == Phase::Live {
            self.allocation.update.allocation.download_ledger = (0, 0);
        } else if phase == Phase::Placement && self.phase != phase {
            self.totals.end_match();
            self.purge_versions();
        }
        self.phase = phase;
    }

    fn open_request(&mut self, id: RequestId, clip_id: &str, request: OpenRequest) -> Option<()> {
        let clip = self.catalog.clips.get(clip_id).filter(|_| self.phase != Phase::Closed)?;
        [clip.current, clip.low_rendition].contains(&Some(request.content)).then_some(())?;
        if let Some(Booking { load, limits }) =
            request.booking.filter(|_| self.open_requests.get(&id) != Some(&request))
        {
            let others =
                self.loads.values().filter(|other| other.cell != load.cell && load.measured_at < other.expires_at);
            for (index, limit) in limits.into_iter().enumerate() {
                let rate =
                    others.clone().chain([&load]).map(|load| load.scenarios[index].0).fold(0, u64::saturating_add);
                (rate <= limit.unwrap_or(u64::MAX)).then_some(())?;
            }
            self.record_load(load);
        }
        self.open_requests.insert(id, request);
        Some(())
    }

    fn record_load(&mut self, load: Load) {
        if self.loads.get(&load.cell).is_none_or(|recorded| recorded.measured_at <= load.measured_at) {
            self.loads.insert(load.cell, load);
        }
    }

    pub fn limit_retired_versions(&mut self) {
        if self.catalog.versions.values().filter(|entry| entry.is_retired).count() > MAX_CLIP_COUNT {
            self.purge_versions();
        }
    }

    fn purge_versions(&mut self) {
        let requested = self.open_requests.values().map(|open| open.content);
        let used: BTreeSet<_> = requested.chain(self.allocation.clip_indexes.keys().copied()).collect();
        let purged = self.catalog.versions.extract_if(.., |content, entry| entry.is_retired && !used.contains(content));
        let slots = purged.map(|(_, entry)| entry.slot).collect();
        self.phones.clear_slots(&slots);
        self.catalog.free_slots.extend(slots);
    }
}

fn list_targets(command: &Command) -> Vec<Target> {
    let clip_ids: Vec<_> = match command {
        Command::SetPhase(_) => return vec![Target::Phase],
        Command::SetPeering(_) => return vec![Target::Peering],
        Command::ImportSeats(_) => return vec![Target::Seats],
        Command::Publish(clips) => clips.iter().map(|clip| &clip.clip_id).collect(),
        Command::UpdateClips(clips) => clips.iter().map(|clip| &clip.clip_id).collect(),
        Command::SetForecast(clips) => clips.iter().map(|(clip_id, _)| clip_id).collect(),
        Command::TakeDown(clip_ids) => clip_ids.iter().collect(),
        _ => Vec::new(),
    };
    clip_ids.into_iter().cloned().map(Target::Clip).collect()
}
