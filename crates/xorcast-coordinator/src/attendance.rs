//! Commits which phones are connected, so that `readiness` can tell them from those of earlier matches.

use std::sync::Arc;
use std::time::Duration;

use xorcast_control::Command;
use xorcast_net::{Claims, get_timestamp};

use crate::context::Context;

const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// The dashboard must also answer while commits stall.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds a log entry. Further phones wait for the next one.
const MAX_PHONES_PER_COMMAND: usize = 4096;

pub async fn record_attendance(context: Arc<Context>) {
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        commit_unrecorded_phones(&context).await;
    }
}

/// A phone from before format version 4 has no recorded token, so only its attempt to connect shows its revocation.
pub fn record_revoked_phone(context: &Context, claims: Claims) {
    if let Ok(phone) = claims.require_phone()
        && context.venue.read_state().has_unknown_token(phone)
    {
        let phones = vec![(phone, (claims.id, claims.group_id))];
        context.proposer.submit_command(&Command::RecordAttendance { now: get_timestamp(), phones }, drop);
    }
}

/// A new period counts no phone until it is recorded again, so a query of the expected phones calls this first.
pub async fn wait_for_attendance(context: &Context) {
    let commit_all = async { while context.has_majority() && commit_unrecorded_phones(context).await {} };
    _ = tokio::time::timeout(COMMIT_TIMEOUT, commit_all).await;
    if context.config.replicas_per_phone.is_some() {
        // The other replicas record their phones by themselves.
        let elapsed = get_timestamp() - context.venue.read_state().get_match_end_time();
        tokio::time::sleep((2 * RECORD_INTERVAL).saturating_sub(elapsed)).await;
    }
}

/// Returns whether a commit has succeeded that can have left connected phones unrecorded.
async fn commit_unrecorded_phones(context: &Context) -> bool {
    let (now, mut phones) = (get_timestamp(), context.phones.list_token_ids());
    let is_period_over = {
        let state = context.venue.read_state();
        let is_period_over = state.is_attendance_period_over(now);
        phones.retain(|&(phone, token_ids)| is_period_over || !state.is_attendance_recorded(phone, token_ids));
        is_period_over
    };
    let has_remainder = phones.len() > MAX_PHONES_PER_COMMAND;
    phones.truncate(MAX_PHONES_PER_COMMAND);
    (is_period_over || !phones.is_empty())
        && context.is_available()
        && context.proposer.commit_command(&Command::RecordAttendance { now, phones }).await.is_some()
        && has_remainder
}
