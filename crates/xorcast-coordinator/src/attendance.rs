//! Commits which phones are connected, so that `readiness` can tell them from those of earlier matches.

use std::sync::Arc;
use std::time::Duration;

use xorcast_control::Command;
use xorcast_net::get_timestamp;

use crate::context::Context;

const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds a log entry. Further phones wait for the next one.
const MAX_PHONES_PER_COMMAND: usize = 4096;

pub async fn record_attendance(context: Arc<Context>) {
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        let (now, mut phones) = (get_timestamp(), context.phones.list_token_ids());
        let is_period_over = {
            let state = context.venue.read_state();
            phones.retain(|&(phone, token_ids)| !state.is_attendance_recorded(phone, token_ids));
            state.is_attendance_period_over(now)
        };
        phones.truncate(MAX_PHONES_PER_COMMAND);
        if (is_period_over || !phones.is_empty()) && context.is_available() {
            context.proposer.commit_command(&Command::RecordAttendance { now, phones }).await;
        }
    }
}
