//! The operator's handlers.

use std::collections::{BTreeMap, HashSet};

use axum::extract::State;
use axum::{Extension, Json};
use bytes::Bytes;
use xorcast_api::{Phase, SeatImport};
use xorcast_control::Command;
use xorcast_proto::{CellId, ChannelId};

use super::archive::collect_revocations;
use super::audit::AuditEntry;
use super::committer::Committer;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state};
use super::seat_map::parse_seats;

/// Also confirms a restore; `check_access` has then required a recovery token.
pub async fn set_phase(State(context): ContextState, committer: Committer, Json(phase): Json<Phase>) -> JsonResult<()> {
    let (previous_phase, restored_at) = {
        let state = context.venue.read_state();
        (state.get_phase(), state.get_unconfirmed_restore_time())
    };
    if restored_at.is_some() {
        collect_revocations(&context).await?;
        committer.audit_entry.describe_request(format!("confirm the restore and set the phase to {}", phase.as_str()));
    }
    // The placement makes phones evict pieces, and lets fills take the origins' capacity.
    match phase == Phase::Placement && previous_phase != phase {
        true => committer.commit_while_idle(Command::ChangePhase(phase), false).await?,
        false => committer.commit_command(Command::ChangePhase(phase)).await?,
    };
    if restored_at.is_some() {
        committer.commit_command(Command::ConfirmRestore).await?;
    }
    Ok(Json(()))
}

pub async fn set_peering(committer: Committer, Json(is_enabled): Json<bool>) -> JsonResult<()> {
    committer.commit_command(Command::SetPeering(is_enabled)).await.map(|_| Json(()))
}

pub async fn list_seats(State(context): ContextState) -> JsonResult<BTreeMap<String, CellId>> {
    query_state(context, |_, state| state.get_seats().clone()).await
}

pub async fn list_seat_channels(State(context): ContextState) -> JsonResult<BTreeMap<String, ChannelId>> {
    query_state(context, |_, state| state.get_seat_channels().clone()).await
}

pub async fn import_seats(State(context): ContextState, committer: Committer, body: Bytes) -> JsonResult<SeatImport> {
    let cell_count = context.configs.get_committed().map_err(HttpError::for_unavailable_service)?.venue.cell_count;
    let parse_task = tokio::task::spawn_blocking(move || {
        let mut channels = BTreeMap::new();
        parse_seats(&body, cell_count, &mut channels).map(|seats| (seats, channels))
    });
    let (seats, channels) =
        parse_task.await.map_err(HttpError::for_unavailable_service)?.map_err(HttpError::for_invalid_input)?;
    if seats.is_empty() {
        return Err(HttpError::for_invalid_input("the seat map has no rows below its header"));
    }
    let mut seat_counts = vec![0; cell_count as usize];
    HashSet::<_>::from_iter(&seats).into_iter().for_each(|(_, cell)| seat_counts[cell.0 as usize] += 1);
    let command = if channels.is_empty() {
        Command::ImportSeats(seats)
    } else {
        Command::ImportSeatsWithChannels { seats, channels }
    };
    committer.commit_command(command).await?;
    Ok(Json(SeatImport { seat_counts }))
}

pub async fn create_backup(
    State(context): ContextState,
    Extension(audit_entry): Extension<AuditEntry>,
) -> Result<Vec<u8>, HttpError> {
    let identity = xorcast_raft::ClusterIdentity::new(&context.configs.initial);
    let backup = context.raft.create_backup(Some(identity)).await.map_err(HttpError::for_unavailable_service)?;
    audit_entry.describe_request(format!("download a backup of {} bytes", backup.len()));
    Ok(backup)
}
