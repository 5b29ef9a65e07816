//! The handlers that start a rehearsal at this replica, and report on it.

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use xorcast_api::{Phase, RehearsalPlan, RehearsalStatus};
use xorcast_net::BaseRevision;

use super::audit::AuditEntry;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state};
use crate::rehearsal::invite_phones;

const MAX_BURST_S: f64 = 3600.0;

pub async fn get_rehearsal(State(context): ContextState) -> Json<RehearsalStatus> {
    Json(context.monitor.rehearsal.get_status(context.configs.initial.venue.cell_count))
}

pub async fn start_rehearsal(
    State(context): ContextState,
    Extension(audit_entry): Extension<AuditEntry>,
    Extension(base_revision): Extension<BaseRevision>,
    Json(plan): Json<RehearsalPlan>,
) -> JsonResult<RehearsalStatus> {
    let RehearsalPlan { invited_share, burst_s, .. } = plan;
    for (name, value, limit) in [("invited_share", invited_share, 1.0), ("burst_s", burst_s, MAX_BURST_S)] {
        if !(0.0..=limit).contains(&value) {
            return Err(HttpError::for_invalid_input(format!("{name} is {value}; expected 0 to {limit}")));
        }
    }
    let Json((phase, mut clips)) =
        query_state(context.clone(), |_, state| (state.get_phase(), state.list_clips())).await?;
    // No fan can request an embargoed clip, so its refusal would predict nothing.
    clips.retain(|clip| !clip.is_embargoed);
    if phase != Phase::Placement {
        let cause = format!("the phase is {}; a rehearsal needs the phase placement", phase.as_str());
        return Err(HttpError::new(StatusCode::CONFLICT, cause));
    } else if clips.is_empty() {
        return Err(HttpError::new(
            StatusCode::CONFLICT,
            "the catalog is empty or embargoed; publish a playable clip first",
        ));
    }
    audit_entry.describe_request(format!("rehearse with a share of {invited_share} of the phones in {burst_s} s"));
    if context.monitor.rehearsal.begin_rehearsal(plan, base_revision.get_time())? {
        // The listener then gives new connections a later base time.
        context.venue.write_revision.send_modify(|_| {});
        tokio::spawn(context.bind_task(async move |context| {
            let send_message = |phone, message: &_| context.send_to_phone(phone, message);
            invite_phones(&context.monitor.rehearsal, &context.venue, &context.phones, plan, clips, send_message).await;
        }));
    }
    Ok(get_rehearsal(State(context)).await)
}
