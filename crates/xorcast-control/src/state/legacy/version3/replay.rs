//! The commands and their effects. A command whose effect has not changed is applied by the rules of version 2.

use serde::Deserialize;

use super::State;
use super::arrivals::ArrivalReport;
use super::operations::StaffToken;
use crate::state::legacy::common::*;
use crate::state::legacy::version2::{
    Booking, ClipUpdate, Command as BaseCommand, Load, OriginHealth, Publication, Report, SignedManifest,
};

#[derive(Deserialize)]
pub enum Command {
    SetPhase(Phase),
    SetPeering(Peering),
    Publish(Vec<Publication>),
    UpdateClips(Vec<ClipUpdate>),
    TakeDown(Vec<String>),
    SetForecast(Vec<(String, f64)>),
    ImportSeats(Vec<(String, u32)>),
    RevokeToken { token_id: u64, kept_token_ids: Vec<u64> },
    RecordToken(StaffToken),
    SetAllocation(AllocationUpdate),
    Enrol { phone: u64, ticket_cell: u32, quota_bytes: u64 },
    RecordPlacement(PlacementReport),
    Admit { request: RequestId, clip_id: String, content: Option<u32>, deadline: u64, booking: Option<Booking> },
    CloseRequests(Vec<RequestId>),
    ExpireRequests { deadline_before: u64 },
    Restore { restored_at: u64, revoked_token_ids: Vec<u64> },
    ConfirmRestore,
    WhileIdle { command: Box<Command>, pauses_admission: bool },
    ResumeAdmission { revision: u64 },
    RecordLoad(Load),
    RecordArrivals(ArrivalReport),
    ApiWrite { base_revision: u64, command: Box<Command> },
    SetConfig { revision: u64, text: String, needs_allocation: bool },
    ReplaceSignatures(Vec<(u32, SignedManifest)>),
    SetOriginHealth(Vec<OriginHealth>),
    RecordRequests { replica: u8, now: u64, reports: Vec<Report> },
}

impl State {
    pub fn apply_command(&mut self, command: Command) -> Option<()> {
        let Self { base, arrivals, totals, operations } = self;
        match command {
            Command::SetPhase(phase) => {
                if phase == Phase::Placement && base.phase != phase {
                    totals.end_match();
                }
                base.apply_command(BaseCommand::SetPhase(phase));
                base.totals = Default::default();
            }
            Command::SetPeering(peering) => base.peering = peering,
            Command::Publish(clips) => {
                base.limit_retired_versions();
                for clip_id in base.catalog.publish_clips(clips)?.into_iter().filter(|_| base.phase == Phase::Live) {
                    totals.demand.record_publication(clip_id);
                }
            }
            Command::UpdateClips(updates) => base.apply_command(BaseCommand::UpdateClips(updates))?,
            Command::TakeDown(clip_ids) => base.apply_command(BaseCommand::TakeDown(clip_ids))?,
            Command::SetForecast(clips) => {
                validate_clips(clips.iter().map(|(clip_id, weight)| (clip_id, Some(*weight))))?;
                clips.iter().all(|(clip_id, _)| base.catalog.clips.contains_key(clip_id)).then_some(())?;
                clips.iter().for_each(|(clip_id, weight)| base.catalog.set_weight(clip_id, *weight));
                base.catalog.sum_weights();
            }
            Command::ImportSeats(seats) => base.seats = build_seat_map(seats)?,
            Command::RevokeToken { token_id, kept_token_ids } => {
                base.revoked_token_ids.extend(operations.list_token_tree(token_id, &kept_token_ids));
            }
            Command::RecordToken(token) => {
                (!base.revoked_token_ids.contains(&token.issuer_token_id)).then(|| operations.record_token(token))?;
            }
            Command::SetAllocation(update) => base.apply_command(BaseCommand::SetAllocation(update))?,
            Command::Enrol { phone, ticket_cell, quota_bytes } => {
                base.phones.enrol_phone(phone, ticket_cell, quota_bytes)
            }
            Command::RecordPlacement(report) => base.apply_command(BaseCommand::RecordPlacement(report))?,
            Command::Admit { .. } if operations.is_restore_unconfirmed || operations.is_paused_for_rollout => {}
            Command::Admit { request, clip_id, content, deadline, booking } => {
                base.apply_command(BaseCommand::Admit { request, clip_id, content, deadline, booking });
            }
            Command::CloseRequests(ids) => base.apply_command(BaseCommand::CloseRequests(ids))?,
            Command::ExpireRequests { deadline_before } => {
                base.apply_command(BaseCommand::ExpireRequests { deadline_before })?;
            }
            Command::Restore { restored_at, revoked_token_ids } => {
                base.revoked_token_ids.extend(revoked_token_ids);
                if restored_at > operations.restored_at {
                    (operations.restored_at, operations.is_restore_unconfirmed) = (restored_at, true);
                    base.apply_command(BaseCommand::SkipIdentifiers { now: restored_at });
                }
            }
            Command::ConfirmRestore => operations.is_restore_unconfirmed = false,
            Command::WhileIdle { command, pauses_admission } => {
                base.open_requests.is_empty().then_some(())?;
                self.apply_command(*command)?;
                self.operations.is_paused_for_rollout |= pauses_admission;
            }
            Command::ResumeAdmission { revision } => {
                operations.is_paused_for_rollout &= revision != base.config_revision;
            }
            Command::RecordLoad(load) => base.apply_command(BaseCommand::RecordLoad(load))?,
            Command::RecordArrivals(report) => arrivals.record_report(report),
            Command::ApiWrite { base_revision, command } => {
                let targets = list_targets(&command);
                base.write_revisions.check_conflicts(&targets, base_revision)?;
                let result = self.apply_command(*command);
                self.base.write_revisions.record_write(targets, result.is_some());
                result?;
            }
            Command::SetConfig { revision, text, needs_allocation } => {
                base.apply_command(BaseCommand::SetConfig { revision, text: text.clone(), needs_allocation });
                (base.config_revision == revision && base.config_text == text).then_some(())?;
            }
            Command::ReplaceSignatures(manifests) => base.apply_command(BaseCommand::ReplaceSignatures(manifests))?,
            Command::SetOriginHealth(origins) => base.origin_health = origins,
            Command::RecordRequests { replica, now, reports } => {
                totals.demand.follow_catalog(&base.catalog);
                totals.record_reports(replica, now, reports);
            }
        }
        Some(())
    }
}

fn list_targets(command: &Command) -> Vec<Target> {
    let create_target = |clip_id: &String| Target::Clip(clip_id.clone());
    match command {
        Command::SetPhase(_) => vec![Target::Phase],
        Command::SetPeering(_) => vec![Target::Peering],
        Command::ImportSeats(_) => vec![Target::Seats],
        Command::Publish(clips) => clips.iter().map(|clip| create_target(&clip.clip_id)).collect(),
        Command::UpdateClips(clips) => clips.iter().map(|clip| create_target(&clip.clip_id)).collect(),
        Command::SetForecast(clips) => clips.iter().map(|(clip_id, _)| create_target(clip_id)).collect(),
        Command::TakeDown(clip_ids) => clip_ids.iter().map(create_target).collect(),
        _ => Vec::new(),
    }
}
