//! Any bytes give an error or a record of the log archive. Any archive or backup gives an error or is replayed.
#![no_main]

use std::io;
use std::sync::LazyLock;

use bytes::Bytes;
use tokio::runtime::{Builder, Runtime};
use xorcast_archive::{ArchiveRequest, ArchivedLog, LogUpdate, PullRequest, decode_record, encode_record};
use xorcast_coding::hash_bytes;
use xorcast_raft::{Application, FORMAT_VERSION, ReplayedLog, StateEncoder};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

/// The target `stored_state` covers the coordinator's commands and state.
struct StatelessApplication;

impl Application for StatelessApplication {
    type Command = u8;
    type Response = ();

    fn apply_commands(&self, commands: &[u8]) -> Vec<()> {
        vec![(); commands.len()]
    }

    fn replay_commands(&self, _: u32, _: &[Bytes]) -> io::Result<()> {
        Ok(())
    }

    fn capture_state(&self) -> StateEncoder {
        Box::new(|| (FORMAT_VERSION, Vec::new()))
    }

    fn decode_state(&self, _: u32, _: &[u8]) -> io::Result<impl FnOnce()> {
        Ok(|| ())
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = (decode_record::<ArchiveRequest>(bytes), decode_record::<Option<LogUpdate>>(bytes));
    if let Ok(PullRequest { status, .. }) = decode_record(bytes) {
        _ = status.is_compaction_due();
    }
    if let Ok(log) = decode_record::<ArchivedLog>(bytes) {
        assert_eq!(decode_record::<ArchivedLog>(&encode_record(&log)).unwrap(), log);
        _ = RUNTIME.block_on(ReplayedLog::from_archive(&log, StatelessApplication));
    }
    // A fuzzer cannot guess the checksum.
    let backup = [b"XCSNAPSH", &FORMAT_VERSION.to_le_bytes()[..], &hash_bytes(bytes), bytes].concat();
    for backup in [backup, bytes.to_vec()] {
        _ = RUNTIME.block_on(ReplayedLog::from_backup(backup.into(), StatelessApplication));
    }
});
