//! Saves the app's changes of the settings. One thread does so, and one write covers all changes that wait.

use std::io;
use std::sync::Arc;

use tokio::sync::oneshot;

use super::Driver;
use crate::files::clone_error;
use crate::settings::Settings;

#[derive(Default)]
pub(super) struct SaveQueue {
    waiters: Vec<oneshot::Sender<io::Result<()>>>,
    is_running: bool,
    /// The opt-ins after which the data directory has not been checked. An earlier deletion must not withdraw them.
    pub unchecked_opt_in_count: usize,
}

impl Driver {
    /// Starts the write at once, so that a caller's cancellation cannot lose an opt-out.
    pub fn change_settings<F: FnOnce(&mut Settings)>(
        self: &Arc<Self>,
        is_opt_in: bool,
        update: F,
    ) -> impl Future<Output = io::Result<()>> + use<F> {
        let ((sender, receiver), mut queue) = (oneshot::channel(), self.saves.lock());
        self.apply_settings(update);
        queue.unchecked_opt_in_count += usize::from(is_opt_in);
        queue.waiters.push(sender);
        if !std::mem::replace(&mut queue.is_running, true) {
            let driver = self.clone();
            self.runtime.spawn_blocking(move || driver.run_saves());
        }
        async { receiver.await.map_err(|_| io::Error::other("the runtime has shut down"))? }
    }

    fn run_saves(self: Arc<Self>) {
        loop {
            let mut queue = self.saves.lock();
            let (waiters, opt_in_count) = (std::mem::take(&mut queue.waiters), queue.unchecked_opt_in_count);
            drop(queue);
            let result = self.restore_directory();
            self.saves.lock().unchecked_opt_in_count -= opt_in_count;
            let result = result.and_then(|()| self.save_settings());
            let mut queue = self.saves.lock();
            if queue.waiters.is_empty() {
                queue.is_running = false;
                drop(queue);
                // A caller that has its result can drop the phone, and expect an unlocked directory.
                drop(self);
                return send_result(waiters, &result);
            }
            drop(queue);
            send_result(waiters, &result);
        }
    }

    /// Blocks until the current settings are synced.
    pub fn save_settings(&self) -> io::Result<()> {
        self.storage.settings_file.save(|| *self.delivery.lock().refresh_settings())
    }
}

fn send_result(waiters: Vec<oneshot::Sender<io::Result<()>>>, result: &io::Result<()>) {
    for waiter in waiters {
        _ = waiter.send(result.as_ref().copied().map_err(clone_error));
    }
}
