//! The record of capped egress: headerless CSV rows of `UNIX_SECOND,BYTES`.
//!
//! The current second's row is rewritten before its bytes are sent, so SIGKILL loses nothing. Rows of the same second,
//! which a restart can cause, add up.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use xorcast_proto::Timestamp;

pub struct EgressLog {
    file: File,
    row_offset: u64,
    end_offset: u64,
    second: u64,
    sent_bytes: u64,
}

impl EgressLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let end_offset = file.metadata()?.len();
        Ok(Self { file, row_offset: end_offset, end_offset, second: 0, sent_bytes: 0 })
    }

    pub fn record_bytes(&mut self, now: Timestamp, byte_count: u64) {
        let second = (now - Timestamp(0)).as_secs();
        let is_new_row = second != self.second;
        if is_new_row {
            (self.row_offset, self.second, self.sent_bytes) = (self.end_offset, second, 0);
        }
        self.sent_bytes += byte_count;
        let row = format!("{second},{}\n", self.sent_bytes);
        match self.file.write_all_at(row.as_bytes(), self.row_offset) {
            Ok(()) => self.end_offset = self.row_offset + row.len() as u64,
            Err(error) if is_new_row => tracing::error!(%error, second, "cannot write the egress log"),
            Err(_) => {}
        }
    }
}
