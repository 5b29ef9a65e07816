//! One copy of the snapshot file for all transfers to the archives.

use std::io;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::storage::{FileStore, read_snapshot_bytes};

/// A snapshot's log index and its verified file.
struct LoadedSnapshot(u64, Bytes);

struct SnapshotReference(Arc<LoadedSnapshot>);

impl AsRef<[u8]> for SnapshotReference {
    fn as_ref(&self) -> &[u8] {
        &self.0.1
    }
}

/// Holds the snapshot file for as long as a transfer uses it. After a restore, all archives need it at once.
#[derive(Default)]
pub struct SharedSnapshot(Mutex<Weak<LoadedSnapshot>>);

impl SharedSnapshot {
    /// Like [`read_snapshot_bytes`], but shares a copy in memory that has reached `min_index`. It blocks.
    pub fn load_snapshot(&self, files: &dyn FileStore, min_index: Option<u64>) -> io::Result<Option<(u64, Bytes)>> {
        let mut shared = self.0.lock();
        let snapshot = match shared.upgrade().filter(|snapshot| Some(snapshot.0) >= min_index) {
            Some(snapshot) => snapshot,
            None => match read_snapshot_bytes(files)? {
                Some((index, bytes)) => Arc::new(LoadedSnapshot(index, bytes)),
                None => return Ok(None),
            },
        };
        *shared = Arc::downgrade(&snapshot);
        Ok(Some((snapshot.0, Bytes::from_owner(SnapshotReference(snapshot)))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::{Directory, encode_snapshot};
    use crate::types::{Snapshot, SnapshotMeta, to_log_id};

    #[test]
    fn concurrent_transfers_share_one_copy_until_the_snapshot_changes() {
        let directory = tempfile::tempdir().unwrap();
        let (files, shared) = (Directory(directory.path().to_owned()), SharedSnapshot::default());
        let write_snapshot = |index| {
            let last_log_id = Some(to_log_id(xorcast_archive::LogPosition { term: 1, leader: 0, index }));
            let snapshot = Snapshot { meta: SnapshotMeta { last_log_id, ..Default::default() }, snapshot: "x".into() };
            files.replace_file("snapshot", [&encode_snapshot(&snapshot), &[]]).unwrap();
        };
        let load_snapshot = |min_index| shared.load_snapshot(&files, Some(min_index)).unwrap().unwrap();
        write_snapshot(1);
        let transfers = [load_snapshot(1), load_snapshot(1)];
        assert_eq!(transfers[0].1.as_ptr(), transfers[1].1.as_ptr());
        write_snapshot(2);
        assert_eq!(load_snapshot(2).0, 2);
        assert!(shared.0.lock().upgrade().is_none());
    }
}
