//! A small file with one writer, which merges the changes during a write and repeats a write that fails.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::Notify;
use xorcast_net::replace_file;

use crate::run_blocking;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct StateFile {
    path: PathBuf,
    change_signal: Notify,
}

impl StateFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, change_signal: Notify::new() }
    }

    /// Never waits for the disk.
    pub fn mark_changed(&self) {
        self.change_signal.notify_one();
    }

    /// Stores the result of `format_text` after each change. `description` names the content in the log.
    pub async fn save_changes(&self, description: &str, format_text: impl Fn() -> String) -> Infallible {
        loop {
            self.change_signal.notified().await;
            let (path, text) = (self.path.clone(), format_text());
            if let Err(error) = run_blocking(move || replace_file(&path, &text, 0o644)).await {
                tracing::error!(%error, "cannot store {description}");
                self.mark_changed();
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn changes_during_a_write_share_one_further_write() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let file = StateFile::new(path.clone());
        let write_count = Cell::new(0);
        let format_text = || {
            if write_count.replace(write_count.get() + 1) == 0 {
                (0..2000).for_each(|_| file.mark_changed());
            }
            write_count.get().to_string()
        };
        let wait_for_second_write = async {
            while std::fs::read_to_string(&path).ok().is_none_or(|text| text == "1") {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        };
        file.mark_changed();
        tokio::select! {
            never = file.save_changes("the state", format_text) => match never {},
            () = wait_for_second_write => assert_eq!(write_count.get(), 2),
        }
    }
}
