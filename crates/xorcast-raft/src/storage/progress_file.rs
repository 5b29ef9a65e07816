//! The committed and the confirmed position, with which a restart rebuilds the applied state.
//!
//! They change with every commit, and a sync for each would delay the next append. So they are written to the file
//! `progress` without a sync, which survives a crash of the process, and with each transaction of the database.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use xorcast_coding::hash_bytes;
use xorcast_proto::Hash;
use xorcast_proto::wire::encode_message;

use super::format::PROGRESS_FILE;
use crate::types::LogId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub committed: Option<LogId>,
    pub confirmed: Option<LogId>,
}

pub struct ProgressFile {
    file: File,
    directory_id: u64,
}

impl ProgressFile {
    /// Also returns the content, unless it is damaged or of another database.
    pub fn open(directory: &Path, directory_id: u64) -> io::Result<(Self, Option<Progress>)> {
        let mut options = File::options();
        let mut file =
            options.read(true).write(true).create(true).truncate(false).open(directory.join(PROGRESS_FILE))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let content = postcard::from_bytes::<(Progress, Hash)>(&bytes).ok();
        let content = content.filter(|&(progress, checksum)| checksum == compute_checksum(directory_id, progress));
        Ok((Self { file, directory_id }, content.map(|(progress, _)| progress)))
    }

    pub fn write_progress(&self, progress: Progress) -> io::Result<()> {
        self.file.write_all_at(&encode_message(&(progress, compute_checksum(self.directory_id, progress))), 0)
    }
}

fn compute_checksum(directory_id: u64, progress: Progress) -> Hash {
    hash_bytes(&encode_message(&(directory_id, progress)))
}
