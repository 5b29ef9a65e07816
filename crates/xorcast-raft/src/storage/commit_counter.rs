//! Counts the database's transactions in a file in memory, which no rollback of a disk moves back.
//!
//! The file is in `$XORCAST_RUNTIME_DIRECTORY`, or else in `/dev/shm`. It holds the count in 8 little-endian bytes, the
//! path of the data directory, a zero byte, the inode of the counted database, and a hash of the other users' files' metadata.
//! It needs no sync, because it matters only until the machine restarts.
//!
//! Each user has its own file for a data directory, because `xorcast restore` can run as another user than the replica.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use xorcast_coding::{format_hash, hash_bytes};

use super::format::DATABASE_FILE;

const DIRECTORY_VARIABLE: &str = "XORCAST_RUNTIME_DIRECTORY";
const DEFAULT_DIRECTORY: &str = "/dev/shm";
const FILE_PREFIX: &str = "xorcast-commit-count-";
/// The counter of a deleted data directory is removed after this long without a transaction.
const ORPHAN_LIFETIME: Duration = Duration::from_secs(3600);

pub struct CommitCounter {
    file: File,
    /// The bytes that follow the count.
    suffix: Vec<u8>,
    /// Another database at this path has had the last transaction. After a counter's removal, the counts cannot show that.
    pub has_other_database: bool,
    /// The stored count at the start, also if it is outdated, or zero.
    pub min_count: u64,
}

impl CommitCounter {
    /// Also returns the stored count, unless the file is new or another user has opened the data directory since its last change.
    pub fn open(data_directory: &Path) -> io::Result<(Self, Option<u64>)> {
        Self::open_for_user(&get_runtime_directory(), data_directory, rustix::process::geteuid().as_raw())
    }

    fn open_for_user(directory: &Path, data_directory: &Path, user_id: u32) -> io::Result<(Self, Option<u64>)> {
        remove_orphans(directory);
        let data_directory = data_directory.canonicalize()?;
        let path_bytes = data_directory.as_os_str().as_bytes();
        let prefix = format!("{FILE_PREFIX}{}-", format_hash(&hash_bytes(path_bytes)));
        let path = directory.join(format!("{prefix}{user_id}"));
        let inode = fs::metadata(data_directory.join(DATABASE_FILE)).map_or(0, |metadata| metadata.ino());
        let identity = [path_bytes, &[0], &inode.to_le_bytes()].concat();
        let open_file = || {
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false).mode(0o600);
            // Every user can create files in the default directory.
            let file = options.custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32).open(&path)?;
            let metadata = file.metadata()?;
            if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
                return Err(io::Error::other("the file has another owner or a second link"));
            }
            let mut bytes = [0xff; 8];
            let count = file.read_exact_at(&mut bytes, 0).ok().map(|()| u64::from_le_bytes(bytes));
            let mut stored_identity = vec![0; identity.len()];
            let has_other_database = file.read_exact_at(&mut stored_identity, 8).is_ok() && stored_identity != identity;
            file.write_all_at(&[&bytes, path_bytes].concat(), 0)?;
            // Any change of another user's file counts. The order of two modification times would depend on the clock.
            let others = list_files(directory, &prefix).filter(|entry| entry.path() != path);
            let mut others = Vec::from_iter(
                others.map(|entry| (entry.path(), entry.metadata().and_then(|own| own.modified()).ok())),
            );
            others.sort_unstable();
            let (others_hash, mut stored_hash) = (hash_bytes(format!("{others:?}").as_bytes()), [0; 32]);
            let is_outdated =
                file.read_exact_at(&mut stored_hash, 8 + identity.len() as u64).is_err() || stored_hash != others_hash;
            let suffix = [identity.as_slice(), &others_hash].concat();
            let count = count.filter(|&count| count != u64::MAX);
            Ok((
                Self { file, suffix, has_other_database, min_count: count.unwrap_or_default() },
                count.filter(|_| !is_outdated),
            ))
        };
        open_file().map_err(super::format::describe_error("open", &path))
    }

    pub fn set_count(&self, count: u64) -> io::Result<()> {
        self.file.write_all_at(&[&count.to_le_bytes()[..], &self.suffix].concat(), 0)
    }
}

fn get_runtime_directory() -> PathBuf {
    std::env::var_os(DIRECTORY_VARIABLE).map_or_else(|| DEFAULT_DIRECTORY.into(), PathBuf::from)
}

/// Removing a counter is always safe: its replica then waits for all others at its next start.
fn remove_orphans(directory: &Path) {
    let is_orphan = |entry: &fs::DirEntry| {
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        metadata.modified().ok()?.elapsed().ok().filter(|&age| age > ORPHAN_LIFETIME)?;
        let bytes = fs::read(entry.path()).ok()?;
        Some(!Path::new(OsStr::from_bytes(bytes.get(8..)?.split(|&byte| byte == 0).next()?)).try_exists().ok()?)
    };
    for entry in list_files(directory, FILE_PREFIX).filter(|entry| is_orphan(entry) == Some(true)) {
        _ = fs::remove_file(entry.path());
    }
}

fn list_files(directory: &Path, prefix: &str) -> impl Iterator<Item = fs::DirEntry> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter(move |entry| entry.file_name().as_bytes().starts_with(prefix.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn directory_that_is_moved_back_after_a_restore_by_another_user_is_not_current() {
        use super::super::database::{ClusterIdentity, LogDatabase, Mutation};
        let root = tempfile::tempdir().unwrap();
        let [directory, earlier, later] = ["replica", "earlier", "later"].map(|name| root.path().join(name));
        let run_replica = |commit_count| {
            let identity = ClusterIdentity { key_hash: [7; 32], replica_count: 3 };
            let (mut database, content) = LogDatabase::open(&directory, identity).unwrap();
            (0..commit_count).for_each(|_| database.commit_mutations(vec![Mutation::SetCurrent(true)]).unwrap());
            content.is_current
        };
        run_replica(5);
        fs::rename(&directory, &earlier).unwrap();
        fs::create_dir(&directory).unwrap();
        CommitCounter::open_for_user(&get_runtime_directory(), &directory, u32::MAX).unwrap();
        // File times have the resolution of the kernel's tick.
        std::thread::sleep(Duration::from_millis(30));
        run_replica(1);
        fs::rename(&directory, later).unwrap();
        fs::rename(earlier, &directory).unwrap();
        assert!(!run_replica(0));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn counter_of_an_abandoned_upgrade_makes_no_database_of_format_version_3_current() {
        use super::super::database::{ClusterIdentity, FORMAT_VERSION_KEY, LogDatabase, METADATA_TABLE, Mutation};
        let directory = tempfile::tempdir().unwrap();
        let identity = ClusterIdentity { key_hash: [7; 32], replica_count: 3 };
        let open_database = || LogDatabase::open(directory.path(), identity).unwrap();
        open_database().0.commit_mutations(vec![Mutation::SetCurrent(true)]).unwrap();
        assert!(open_database().1.is_current);
        let database = redb::Database::open(directory.path().join(super::super::format::DATABASE_FILE)).unwrap();
        let transaction = database.begin_write().unwrap();
        transaction.open_table(METADATA_TABLE).unwrap().insert(FORMAT_VERSION_KEY, [3].as_slice()).unwrap();
        transaction.commit().unwrap();
        drop(database);
        assert!(!open_database().1.is_current);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn directory_that_is_moved_back_after_the_removal_of_its_counter_is_not_current() {
        use super::super::database::{ClusterIdentity, LogDatabase, Mutation};
        let root = tempfile::tempdir().unwrap();
        let [directory, earlier] = ["replica", "earlier"].map(|name| root.path().canonicalize().unwrap().join(name));
        let run_replica = |commit_count| {
            let identity = ClusterIdentity { key_hash: [7; 32], replica_count: 3 };
            let (mut database, content) = LogDatabase::open(&directory, identity).unwrap();
            (0..commit_count).for_each(|_| database.commit_mutations(vec![Mutation::SetCurrent(true)]).unwrap());
            database.commit_mutations(vec![Mutation::SaveLineage(Default::default())]).unwrap();
            (content.is_current, content.lineage.is_replaced)
        };
        run_replica(5);
        fs::rename(&directory, &earlier).unwrap();
        let prefix = format!("{FILE_PREFIX}{}", format_hash(&hash_bytes(directory.as_os_str().as_bytes())));
        list_files(&get_runtime_directory(), &prefix).for_each(|entry| _ = fs::remove_file(entry.path()));
        run_replica(4);
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(earlier, &directory).unwrap();
        assert_eq!(run_replica(0), (false, true));
    }

    #[test]
    fn modification_time_in_the_future_neither_hides_nor_repeats_the_use_by_another_user() {
        let directory = tempfile::tempdir().unwrap();
        let replace_count = |user_id, count, is_clock_ahead| {
            let (counter, previous) =
                CommitCounter::open_for_user(directory.path(), directory.path(), user_id).unwrap();
            counter.set_count(count).unwrap();
            if is_clock_ahead {
                counter.file.set_modified(std::time::SystemTime::now() + Duration::from_secs(600)).unwrap();
            }
            previous
        };
        let starts = [(7, 1, true), (0, 2, false), (7, 3, false), (0, 4, true), (7, 5, false), (7, 6, false)];
        let counts = starts.map(|(user_id, count, is_clock_ahead)| replace_count(user_id, count, is_clock_ahead));
        assert_eq!(counts, [None, None, None, None, None, Some(5)]);
    }

    #[test]
    fn another_user_invalidates_the_count_for_one_start() {
        let directory = tempfile::tempdir().unwrap();
        let replace_count = |user_id, count| {
            // File times have the resolution of the kernel's tick.
            std::thread::sleep(Duration::from_millis(30));
            let (counter, previous) =
                CommitCounter::open_for_user(directory.path(), directory.path(), user_id).unwrap();
            counter.set_count(count).unwrap();
            previous
        };
        let counts =
            [(0, 1), (7, 2), (7, 3), (0, 4), (7, 5), (7, 6)].map(|(user_id, count)| replace_count(user_id, count));
        assert_eq!(counts, [None, None, Some(2), None, None, Some(5)]);
    }
}
