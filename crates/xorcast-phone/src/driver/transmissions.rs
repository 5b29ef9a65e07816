//! Holds frames until a check of the storage has passed, and pauses sharing while the storage is stalled or fails.
//!
//! The check finds a deletion of the data directory, which withdraws the consent. With an upload budget, it also stores
//! the upload count, so that no crash lets the phone exceed the budget.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::FRAME_LIFETIME;
use xorcast_radio::{ConfirmationId, FrameBatch, RadioCommand};

use super::Driver;
use super::delivery::{DeliveryState, Transmissions};
use crate::files::run_blocking;
use crate::settings::Settings;
use crate::wait_limit::STORAGE_TIMEOUT;

/// Sharing pauses for a multiple of this, so that slow storage does not waste an order in every round.
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);

impl DeliveryState {
    /// Discards the frames that have not reached the radio, and subtracts them from the upload count.
    pub(super) fn discard_transmissions(&mut self, now: Timestamp) {
        let Transmissions { unchecked, checking, .. } = &mut self.transmissions;
        let byte_count: usize =
            unchecked.drain(..).chain(checking.drain(..)).map(|(frames, _)| frames.byte_count()).sum();
        let uploaded_bytes = self.machine.get_uploaded_bytes().saturating_sub(byte_count as u64);
        self.machine.set_uploaded_bytes(now, uploaded_bytes, &mut self.outputs);
    }

    fn send_transmissions(&self, batches: Vec<(FrameBatch, Option<ConfirmationId>)>) {
        for (frames, confirmation) in batches {
            self.send_radio_command(RadioCommand::Transmit { frames, confirmation });
        }
    }

    pub(super) fn pause_sharing(&mut self, now: Timestamp) {
        self.transmissions.paused_until = Some(now + PAUSE_INTERVAL);
        self.machine.set_storage_stalled(now, true, &mut self.outputs);
        self.discard_transmissions(now);
    }
}

impl Driver {
    /// Follows each input of the state machine, and can produce further outputs.
    pub(super) fn advance_transmissions(&self, state: &mut DeliveryState, now: Timestamp) {
        let has_budget = state.settings.limits.upload_budget_bytes.is_some();
        if self.wait_limit.take_read_timeout() {
            state.pause_sharing(now);
        } else if state.transmissions.paused_until.is_some_and(|paused_until| paused_until <= now) {
            let must_retry_write = has_budget && state.transmissions.has_write_failed;
            if must_retry_write {
                self.transmission_check_due.notify_one();
            }
            let is_stalled =
                must_retry_write || state.transmissions.is_check_overdue || self.wait_limit.has_overdue_operation();
            state.transmissions.paused_until = is_stalled.then_some(now + PAUSE_INTERVAL);
            state.machine.set_storage_stalled(now, is_stalled, &mut state.outputs);
        }
        if !state.transmissions.unchecked.is_empty() {
            self.transmission_check_due.notify_one();
        }
    }

    pub(super) async fn run_transmission_checks(self: Arc<Self>) {
        loop {
            self.transmission_check_due.notified().await;
            let (started_at, batch_count) = self.update_delivery_state(|state, now| {
                state.transmissions.checking = std::mem::take(&mut state.transmissions.unchecked);
                (now, state.transmissions.checking.len())
            });
            let driver = self.clone();
            let mut check = std::pin::pin!(run_blocking(move || driver.check_storage()));
            let result = tokio::time::timeout(STORAGE_TIMEOUT, &mut check).await;
            let (is_overdue, has_failed) = (result.is_err(), matches!(result, Ok(Err(_))));
            self.update_delivery_state(|state, now| {
                state.transmissions.is_check_overdue = is_overdue;
                state.transmissions.has_write_failed = has_failed;
                // After a suspension of the process, the timeout does not fire if the check has ended.
                if is_overdue || has_failed || now - started_at > FRAME_LIFETIME {
                    state.pause_sharing(now);
                }
                let batches = std::mem::take(&mut state.transmissions.checking);
                if batches.len() < batch_count {
                    // The stored count includes discarded frames.
                    self.transmission_check_due.notify_one();
                }
                state.send_transmissions(batches);
            });
            if is_overdue {
                let has_failed = check.await.is_err();
                let transmissions = &mut self.delivery.lock().transmissions;
                (transmissions.is_check_overdue, transmissions.has_write_failed) = (false, has_failed);
            }
        }
    }

    /// Blocks. After a deletion of the data directory, it discards the waiting frames.
    fn check_storage(&self) -> io::Result<()> {
        // The poll of the directory repeats and reports a failed restoration.
        _ = self.restore_directory();
        if self.delivery.lock().settings.limits.upload_budget_bytes.is_none() {
            return Ok(());
        }
        let get_settings = || {
            let state = self.delivery.lock();
            Settings { uploaded_bytes: state.machine.get_uploaded_bytes(), ..state.settings }
        };
        let result = self.storage.settings_file.write_record(get_settings);
        result.inspect_err(|error| tracing::debug!(%error, "cannot store the upload count"))
    }
}
