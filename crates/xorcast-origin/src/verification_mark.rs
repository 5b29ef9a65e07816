//! Remembers across restarts up to which change time the catalog's files have been verified.
//!
//! A starting origin does not tell the replicas that it holds a later file before it has read it. The others count at
//! once, so an ordinary restart refuses no request.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use xorcast_net::replace_file;

use crate::context::Context;
use crate::run_blocking;

/// Nanoseconds since the Unix epoch, within the data directory.
const MARK_FILE: &str = "verified-until";

/// Without a valid file, no file counts as verified.
pub fn read_mark(data_directory: &Path) -> i128 {
    let text = std::fs::read_to_string(data_directory.join(MARK_FILE)).unwrap_or_default();
    text.trim().parse().unwrap_or(i128::MIN)
}

pub async fn store_marks(context: Arc<Context>, data_directory: PathBuf) {
    let (mut surveys, mut stored_mark) = (context.surveyor.survey.subscribe(), None);
    while surveys.changed().await.is_ok() {
        let mark = surveys.borrow_and_update().as_ref().and_then(|survey| survey.verified_until_ns);
        if let Some(mark) = mark.filter(|&mark| stored_mark != Some(mark)) {
            let path = data_directory.join(MARK_FILE);
            match run_blocking(move || replace_file(&path, &format!("{mark}\n"), 0o644)).await {
                Ok(()) => stored_mark = Some(mark),
                Err(error) => tracing::warn!(%error, "cannot store the time of the last verification"),
            }
        }
    }
}
