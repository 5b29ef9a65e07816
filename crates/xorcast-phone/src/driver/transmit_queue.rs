//! With an upload budget, frames wait until their count is stored, so that no crash lets the phone exceed the budget.
//! The write has its own thread, so that a stalled disk cannot delay the purge of an opt-out.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinHandle;
use xorcast_radio::{Radio, RadioCommand};

use super::Driver;

/// Frames that arrive when a write has lasted this long are dropped. The planner's timeout replaces their confirmation.
const WRITE_STALL_THRESHOLD: Duration = Duration::from_secs(1);

pub(super) struct TransmitQueue {
    driver: Arc<Driver>,
    commands: Vec<RadioCommand>,
    /// The length of the prefix of `commands` whose bytes `write` stores.
    covered_count: usize,
    /// The write in progress, and its start time.
    write: Option<(JoinHandle<()>, Instant)>,
}

impl TransmitQueue {
    pub fn new(driver: Arc<Driver>) -> Self {
        Self { driver, commands: Vec::new(), covered_count: 0, write: None }
    }

    pub fn submit_command(&mut self, command: RadioCommand, radio: &Radio) {
        match command {
            RadioCommand::Transmit { .. } if !self.commands.is_empty() || self.driver.is_upload_limited() => {
                if self.write.as_ref().is_none_or(|(_, started_at)| started_at.elapsed() < WRITE_STALL_THRESHOLD) {
                    self.commands.push(command);
                    self.start_write();
                }
            }
            RadioCommand::Purge => {
                (self.commands, self.covered_count) = (Vec::new(), 0);
                radio.send_command(command);
            }
            _ => radio.send_command(command),
        }
    }

    /// Cancel safe. Call [`Self::release_commands`] when it returns.
    pub async fn wait_for_write(&mut self) {
        match &mut self.write {
            Some((task, _)) => _ = task.await,
            None => std::future::pending().await,
        }
        self.write = None;
    }

    pub fn release_commands(&mut self, radio: &Radio) {
        self.commands.drain(..std::mem::take(&mut self.covered_count)).for_each(|command| radio.send_command(command));
        self.start_write();
    }

    fn start_write(&mut self) {
        if self.write.is_none() && !self.commands.is_empty() {
            let driver = self.driver.clone();
            self.covered_count = self.commands.len();
            self.write = Some((tokio::task::spawn_blocking(move || driver.write_upload_count()), Instant::now()));
        }
    }
}
