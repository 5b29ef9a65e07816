//! The handler that erases a fan.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use xorcast_api::Erasure;
use xorcast_control::{Command, CommandLevel};
use xorcast_proto::PhoneId;

use super::committer::Committer;
use super::handler::{ContextState, JsonResult, wait_for_commit};
use crate::attendance::wait_for_attendance;
use crate::restore::build_tag_command;

/// A revoked phone's connections close within 1 s. Until then, it can enrol again.
const DISCONNECTION_DELAY: Duration = Duration::from_millis(1500);

pub async fn erase_phone(
    State(context): ContextState,
    mut committer: Committer,
    Path(phone): Path<PhoneId>,
) -> JsonResult<Erasure> {
    committer.audit_entry.describe_request("erase the phone".to_owned());
    // The erasure revokes the token of the recorded connection.
    wait_for_attendance(&context).await;
    // From command level 2, an enrolment needs a valid token, so the first write is the whole erasure.
    let can_enrol_late = *context.venue.command_level.lock() < CommandLevel::VERSION_0_6;
    let is_repeated = committer.is_repeated();
    let had_record = !is_repeated && context.venue.read_state().has_phone_record(phone);
    committer.commit_command(Command::ErasePhone(phone)).await?;
    // The first attempt can have ended before its tag, but a further tag must not cover a later record.
    if !is_repeated || !context.venue.read_state().has_phone_record(phone) {
        let tag_command = build_tag_command(&context.secrets, &context.venue.read_state(), phone);
        wait_for_commit(context.proposer.commit_command(&tag_command)).await?;
    }
    if committer.conditions.write_id.is_some_and(|write_id| context.venue.read_state().has_erased_record(write_id)) {
        return Ok(Json(Erasure { had_record: true }));
    }
    if had_record && can_enrol_late {
        committer.begin_next_write();
        tokio::time::sleep(DISCONNECTION_DELAY).await;
        committer.commit_command(Command::ErasePhone(phone)).await?;
    }
    Ok(Json(Erasure { had_record }))
}
