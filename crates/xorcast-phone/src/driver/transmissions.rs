//! Holds frames until their upload count is stored, and pauses sharing while the storage is stalled or fails.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::FRAME_LIFETIME;
use xorcast_radio::{ConfirmationId, FrameBatch, RadioCommand};

use super::Driver;
use super::delivery::DeliveryState;
use crate::files::run_blocking;
use crate::settings::Settings;
use crate::wait_limit::STORAGE_TIMEOUT;

/// Sharing pauses for a multiple of this, so that slow storage does not waste an order in every round.
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Transmissions {
    /// The frames that no write of the upload count covers yet.
    pub unsaved: Vec<(FrameBatch, Option<ConfirmationId>)>,
    /// The frames that the running write covers.
    saving: Vec<(FrameBatch, Option<ConfirmationId>)>,
    is_write_overdue: bool,
    /// The latest write of the upload count has failed.
    has_write_failed: bool,
    pub paused_until: Option<Timestamp>,
}

impl DeliveryState {
    /// Discards the frames that have not reached the radio, and subtracts them from the upload count.
    pub(super) fn discard_transmissions(&mut self, now: Timestamp) {
        let Transmissions { unsaved, saving, .. } = &mut self.transmissions;
        let byte_count: usize = unsaved.drain(..).chain(saving.drain(..)).map(|(frames, _)| frames.byte_count()).sum();
        let uploaded_bytes = self.machine.get_uploaded_bytes().saturating_sub(byte_count as u64);
        self.machine.set_uploaded_bytes(now, uploaded_bytes, &mut self.outputs);
    }

    fn send_transmissions(&self, batches: Vec<(FrameBatch, Option<ConfirmationId>)>) {
        for (frames, confirmation) in batches {
            _ = self.queues.radio.send(RadioCommand::Transmit { frames, confirmation });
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
                self.upload_count_changed.notify_one();
            }
            let is_stalled =
                must_retry_write || state.transmissions.is_write_overdue || self.wait_limit.has_overdue_operation();
            state.transmissions.paused_until = is_stalled.then_some(now + PAUSE_INTERVAL);
            state.machine.set_storage_stalled(now, is_stalled, &mut state.outputs);
        }
        if !has_budget {
            let batches = std::mem::take(&mut state.transmissions.unsaved);
            state.send_transmissions(batches);
        } else if !state.transmissions.unsaved.is_empty() {
            self.upload_count_changed.notify_one();
        }
    }

    /// With an upload budget, stores the count before its frames leave, so that no crash lets the phone exceed it.
    pub(super) async fn run_upload_count_writer(self: Arc<Self>) {
        loop {
            self.upload_count_changed.notified().await;
            let (started_at, batch_count) = self.update_delivery_state(|state, now| {
                state.transmissions.saving = std::mem::take(&mut state.transmissions.unsaved);
                (now, state.transmissions.saving.len())
            });
            let driver = self.clone();
            let mut write = std::pin::pin!(run_blocking(move || driver.write_upload_count()));
            let result = tokio::time::timeout(STORAGE_TIMEOUT, &mut write).await;
            let (is_overdue, has_failed) = (result.is_err(), matches!(result, Ok(Err(_))));
            self.update_delivery_state(|state, now| {
                state.transmissions.is_write_overdue = is_overdue;
                state.transmissions.has_write_failed = has_failed;
                // After a suspension of the process, the timeout does not fire if the write has ended.
                if is_overdue || has_failed || now - started_at > FRAME_LIFETIME {
                    state.pause_sharing(now);
                }
                let batches = std::mem::take(&mut state.transmissions.saving);
                if batches.len() < batch_count {
                    // The stored count includes discarded frames.
                    self.upload_count_changed.notify_one();
                }
                state.send_transmissions(batches);
            });
            if is_overdue {
                let has_failed = write.await.is_err();
                let transmissions = &mut self.delivery.lock().transmissions;
                (transmissions.is_write_overdue, transmissions.has_write_failed) = (false, has_failed);
            }
        }
    }

    fn write_upload_count(&self) -> io::Result<()> {
        let get_settings = || {
            let state = self.delivery.lock();
            Settings { uploaded_bytes: state.machine.get_uploaded_bytes(), ..state.settings }
        };
        let result = self.storage.settings_file.write_record(get_settings);
        result.inspect_err(|error| tracing::debug!(%error, "cannot store the upload count"))
    }
}
