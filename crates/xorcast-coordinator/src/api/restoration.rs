//! Gets the origins' memories into a restored state before an operator changes it, and before an origin replaces its own.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use xorcast_api::{CatalogRecord, CatalogRecordQuery, OriginRecord};
use xorcast_net::{Address, get_timestamp};

use super::access::require_ready;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state, wait_for_commit};
use crate::context::Context;
use crate::origin_memory::{merge_origin_memories, merge_origin_memory, wait_for_origin_revocation};

/// For this long after a restore, the origins' health can be that of the backup.
const HEALTH_DELAY: Duration = Duration::from_secs(2);
/// Limit on the wait for an origin to learn of a write. It covers five of its polls.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn get_catalog_record(
    State(context): ContextState,
    Json(CatalogRecordQuery { origin_index, http_address, revision, last_layout }): Json<CatalogRecordQuery>,
) -> JsonResult<Option<OriginRecord>> {
    let address: Address = http_address.parse().map_err(HttpError::for_invalid_input)?;
    // The replica can need this origin's memory to become ready.
    context.reported_origin_addresses.lock().insert(origin_index, address);
    require_ready(&context)?;
    let needs_merge = || context.venue.read_state().needs_origin_memory(origin_index, revision);
    if needs_merge() {
        // This replica may only be lagging.
        wait_for_commit(context.proposer.commit_barrier()).await?;
        if needs_merge() {
            let result = merge_origin_memory(&context, origin_index).await;
            result.map_err(HttpError::for_unavailable_service)?;
        }
    }
    if !needs_merge() {
        context
            .venue
            .remembered_revision
            .send_if_modified(|known| (revision > *known).then(|| *known = revision).is_some());
    }
    let position = {
        let state = context.venue.read_state();
        (state.get_write_revision(), state.list_frozen_layouts().map(|frozen| frozen.layout.content).max())
    };
    if (revision, last_layout) >= position {
        return Ok(Json(None));
    }
    // After skipping the terms of an abandoned history, this one's ID no longer bounds its terms.
    let term = context.raft.get_status().term;
    query_state(context, move |_, state| {
        let record = state.get_unmerged_restore_time(origin_index).is_none().then(|| state.build_catalog_record())?;
        let catalog = CatalogRecord { history_id: record.history_id.max(term), ..record };
        Some(OriginRecord { catalog, layouts: state.list_frozen_layouts().collect() })
    })
    .await
}

/// Fails while an origin that may be running has not been read. One that is down is read when it returns.
pub async fn require_origin_memories(context: &Context) -> Result<(), HttpError> {
    let origin_indexes = merge_origin_memories(context).await;
    let state = context.venue.read_state();
    let may_be_running = |&origin_index: &u8| {
        state.get_origin_health().get(usize::from(origin_index)).is_none_or(|origin| origin.is_alive)
            || state.get_unmerged_restore_time(origin_index).is_some_and(|time| get_timestamp() < time + HEALTH_DELAY)
    };
    origin_indexes.into_iter().find(may_be_running).map_or(Ok(()), |origin_index| {
        Err(HttpError::for_wait(format_args!(
            "origin {origin_index} to send its revocations and its catalog, or to stop"
        )))
    })
}

/// Delays the response to a change of clips or a revocation until a running origin remembers it, so that a restore from
/// an earlier backup does not undo it unnoticed. The write has been committed, so a timeout is no error.
pub async fn wait_for_origin_memory(context: &Context, revoked_token_id: Option<u64>) {
    let (revision, origin_health) = {
        let state = context.venue.read_state();
        (state.get_write_revision(), state.get_origin_health().to_vec())
    };
    if !origin_health.iter().any(|origin| origin.is_alive) {
        return;
    }
    let wait_until_remembered = async {
        // Only the record's revision shows a rollback, also one that has lost a revocation.
        drop(context.venue.remembered_revision.subscribe().wait_for(|&known| known >= revision).await);
        if let Some(token_id) = revoked_token_id {
            wait_for_origin_revocation(context, token_id).await;
        }
    };
    _ = tokio::time::timeout(MEMORY_TIMEOUT, wait_until_remembered).await;
}
