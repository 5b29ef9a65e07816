use std::fs;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EmptyNode, EntryPayload, Membership, RaftSnapshotBuilder, StorageError};
use parking_lot::Mutex;
use redb::{ReadableDatabase, ReadableTable};
use tempfile::{TempDir, tempdir};
use xorcast_coding::hash_bytes;

use super::database::{ENTRY_TABLE, FORMAT_VERSION_KEY, METADATA_TABLE};
use super::format::DATABASE_FILE;
use super::*;
use crate::types::{Application, Batch, Entry, LogId, SnapshotMeta, StateEncoder, TypeConfig, Vote};

mod file_faults;

const IDENTITY: ClusterIdentity = ClusterIdentity { key_hash: [7; 32], replica_count: 3 };
/// The application is busy while this is its last command.
const BUSY_COMMAND: u8 = 255;

/// The state is the list of applied commands.
#[derive(Default)]
struct CommandList(Mutex<Vec<u8>>);

impl Application for CommandList {
    type Command = u8;
    type Response = ();

    fn is_busy(&self) -> bool {
        self.0.lock().last() == Some(&BUSY_COMMAND)
    }

    fn apply_commands(&self, commands: &[u8]) -> Vec<()> {
        commands.iter().map(|&command| self.0.lock().push(command)).collect()
    }

    fn replay_commands(&self, _: u32, commands: &[Bytes]) -> io::Result<()> {
        self.0.lock().extend(commands.concat());
        Ok(())
    }

    fn capture_state(&self) -> StateEncoder {
        let commands = self.0.lock().clone();
        Box::new(move || (FORMAT_VERSION, commands.clone()))
    }

    fn decode_state(&self, format_version: u32, bytes: &[u8]) -> io::Result<impl FnOnce()> {
        super::format::check_format_version(format_version)?;
        Ok(|| *self.0.lock() = bytes.to_vec())
    }
}

struct TemporaryStore;

impl StoreBuilder<TypeConfig, LogStore, StateMachine<CommandList>, TempDir> for TemporaryStore {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine<CommandList>), StorageError<TypeConfig>> {
        let directory = tempdir().unwrap();
        let (log_store, (machine, _)) = (open_log(&directory), open_machine(&directory).await);
        Ok((directory, log_store, machine))
    }
}

fn open_log(directory: &TempDir) -> LogStore {
    LogStore::open(directory.path(), IDENTITY).unwrap()
}

fn open_files(directory: &TempDir) -> Arc<Directory> {
    Arc::new(Directory(directory.path().to_owned()))
}

async fn open_machine(directory: &TempDir) -> (StateMachine<CommandList>, Arc<CommandList>) {
    let application = Arc::new(CommandList::default());
    (StateMachine::open(application.clone(), open_files(directory), Arc::default()).await.unwrap(), application)
}

fn create_entry(index: u64, serial: u64, command: u8) -> Entry {
    let batch =
        Batch { proposer_id: 9, serial, commands: vec![xorcast_archive::encode_record(&command)], format_version: 5 };
    Entry { log_id: LogId::new(Vote::new(5, 2).leader_id, index), payload: EntryPayload::Normal(batch) }
}

async fn apply_entries(machine: &mut StateMachine<CommandList>, entries: &[Entry]) {
    let items: Vec<_> = entries.iter().map(|entry| Ok((entry.clone(), None))).collect();
    machine.apply(futures_util::stream::iter(items)).await.unwrap();
}

#[track_caller]
fn assert_error<T>(result: io::Result<T>, expected: &str) {
    let message = result.err().expect("the operation fails").to_string();
    assert!(message.contains(expected), "{message}");
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    crate::runtime::AsyncRuntime::scope(0, Suite::test_all(TemporaryStore)).await.unwrap();
}

#[tokio::test]
async fn busy_application_defers_a_snapshot_until_the_log_has_doubled() {
    for (command, expected_mib) in [(1, 24), (BUSY_COMMAND, 48)] {
        let directory = tempdir().unwrap();
        let (mut machine, _) = open_machine(&directory).await;
        apply_entries(&mut machine, &[create_entry(0, 1, command)]).await;
        let (snapshot_due, mut log_mib) = (machine.snapshot_due.clone(), 0);
        let mut notification = std::pin::pin!(snapshot_due.notified());
        while !notification.as_mut().enable() {
            log_mib += 1;
            // This application replays the bytes of an earlier format, whatever their number.
            let commands = vec![vec![command; 1 << 20].into()];
            let batch = Batch { proposer_id: 9, serial: log_mib + 1, commands, format_version: 4 };
            let entry = Entry { payload: EntryPayload::Normal(batch), ..create_entry(log_mib, 0, 0) };
            apply_entries(&mut machine, &[entry]).await;
        }
        assert_eq!(log_mib, expected_mib);
    }
}

#[tokio::test]
async fn repeated_batch_is_applied_once_across_a_restart() {
    let directory = tempdir().unwrap();
    let (mut machine, _) = open_machine(&directory).await;
    apply_entries(&mut machine, &[create_entry(0, 1, 10), create_entry(1, 1, 10), create_entry(2, 2, 20)]).await;
    machine.get_snapshot_builder().await.build_snapshot().await.unwrap();

    let (mut machine, application) = open_machine(&directory).await;
    apply_entries(&mut machine, &[create_entry(3, 2, 20), create_entry(4, 3, 30), create_entry(5, 1, 10)]).await;
    assert_eq!(*application.0.lock(), [10, 20, 30]);
}

#[tokio::test]
async fn stored_bytes_match_format_version_5() {
    let directory = tempdir().unwrap();
    let members: Membership<_, _> = std::collections::BTreeMap::from([(0, EmptyNode {}), (2, EmptyNode {})]).into();
    let entries =
        [Entry { payload: EntryPayload::Membership(members), ..create_entry(0, 0, 0) }, create_entry(1, 4, 42)];
    let mut log_store = open_log(&directory);
    log_store.blocking_append(entries.clone()).await.unwrap();
    log_store.save_vote(&Vote::new_committed(5, 2)).await.unwrap();
    drop(log_store);

    let database = redb::Database::open(directory.path().join(DATABASE_FILE)).unwrap();
    let transaction = database.begin_read().unwrap();
    let read_metadata =
        |key| transaction.open_table(METADATA_TABLE).unwrap().get(key).unwrap().unwrap().value().to_vec();
    let read_entry = |index| transaction.open_table(ENTRY_TABLE).unwrap().get(index).unwrap().unwrap().value().to_vec();
    assert_eq!(["format_version", "vote", "continuity"].map(read_metadata), [vec![5], vec![5, 2, 1], vec![0, 2]]);
    assert_eq!(read_metadata("cluster_identity"), [[7; 32].as_slice(), &[3]].concat());
    assert_eq!(
        [0, 1].map(read_entry),
        [vec![5, 2, 0, 2, 1, 2, 0, 2, 2, 0, 2], vec![5, 2, 1, 1, 9, 4, 1, 2, 24, 42, 5]]
    );

    let (mut machine, _) = open_machine(&directory).await;
    apply_entries(&mut machine, &entries).await;
    machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    let bytes = fs::read(directory.path().join("snapshot")).unwrap();
    let (header, payload) = bytes.split_at(44);
    let log_id =
        |index: u8| [b"\xa2\x69leader_id\xa2\x64term\x05\x67node_id\x02\x65index".as_slice(), &[index]].concat();
    let trailer: [&[u8]; 5] = [
        b"\xa2\x67history\xa2\x6dfirst_log_ids\x81",
        &log_id(0),
        b"\x6blast_log_id",
        &log_id(1),
        b"\x6ageneration\xf6",
    ];
    let data = [&[1, 9, 4, 1, 42, 5], trailer.concat().as_slice()].concat();
    let meta = [1, 5, 2, 1, 1, 5, 2, 0, 1, 2, 0, 2, 2, 0, 2, 0];
    assert_eq!(payload, [meta.as_slice(), &[data.len() as u8], &data].concat());
    assert_eq!(header, [b"XCSNAPSH\x05\0\0\0".as_slice(), &hash_bytes(payload)].concat());
}

#[tokio::test]
async fn damaged_or_newer_snapshot_is_refused() {
    let directory = tempdir().unwrap();
    let snapshot = open_machine(&directory).await.0.get_snapshot_builder().await.build_snapshot().await.unwrap();
    for (offset, expected) in
        [(0, "not an xorcast snapshot"), (8, "format version is 6; expected 1 to 5"), (45, "checksum")]
    {
        let mut bytes = encode_snapshot(&snapshot);
        bytes[offset] += 1;
        fs::write(directory.path().join("snapshot"), bytes).unwrap();
        assert_error(
            StateMachine::open(Arc::new(CommandList::default()), open_files(&directory), Arc::default()).await,
            expected,
        );
    }
}

#[test]
fn database_in_use_or_of_another_cluster_or_version_is_refused() {
    let directory = tempdir().unwrap();
    let open_as = |identity| LogStore::open(directory.path(), identity);
    let log_store = open_log(&directory);
    assert_error(open_as(IDENTITY), "already open");
    drop(log_store);
    assert_error(open_as(ClusterIdentity { key_hash: [8; 32], ..IDENTITY }), "another coordinator key");
    assert_error(open_as(ClusterIdentity { replica_count: 1, ..IDENTITY }), "3 replicas; the configuration has 1");
    drop(open_as(ClusterIdentity { replica_count: 5, ..IDENTITY }).unwrap());
    assert_error(open_as(IDENTITY), "5 replicas; the configuration has 3");

    let database = redb::Database::open(directory.path().join(DATABASE_FILE)).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(METADATA_TABLE).unwrap().insert(FORMAT_VERSION_KEY, [6].as_slice()).unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert_error(open_as(IDENTITY), "format version is 6; expected 1 to 5");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn earlier_copy_of_the_directory_is_not_current() {
    for restored_files in [&[][..], &[DATABASE_FILE], &[DATABASE_FILE, "start-marker"]] {
        let directory = tempdir().unwrap();
        let mut log_store = open_log(&directory);
        assert!(!log_store.is_current());
        log_store.commit_mutations(vec![Mutation::SetCurrent(true)]).await.unwrap();
        let paths = restored_files.iter().map(|name| directory.path().join(name));
        let copies: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        log_store.save_vote(&Vote::new(5, 2)).await.unwrap();
        drop(log_store);

        // Inode times can have the resolution of a timer tick.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        for _ in 0..3 {
            let mut log_store = open_log(&directory);
            assert_eq!(log_store.is_current(), restored_files.is_empty(), "{restored_files:?}");
            log_store.save_vote(&Vote::new(6, 2)).await.unwrap();
        }
    }
}

#[tokio::test]
async fn damaged_entry_is_never_read_as_another_command() {
    let directory = tempdir().unwrap();
    let entry = create_entry(0, u64::MAX / 3, 42);
    let mut log_store = open_log(&directory);
    log_store.blocking_append([entry.clone()]).await.unwrap();
    log_store.commit_mutations(vec![Mutation::SetCurrent(true)]).await.unwrap();
    drop(log_store);

    let (path, encoding) = (directory.path().join(DATABASE_FILE), xorcast_proto::wire::encode_message(&entry));
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(encoding.len()).position(|window| window == encoding).unwrap();
    bytes[offset + encoding.len() - 2] = 43;
    fs::write(&path, &bytes).unwrap();
    assert_error(LogStore::open(directory.path(), IDENTITY), "corrupted");
    fs::write(&path, &bytes[..offset]).unwrap();
    assert_error(LogStore::open(directory.path(), IDENTITY), "cannot open");
}

#[tokio::test]
async fn log_finds_a_repeated_batch_and_limits_the_bytes_before_a_snapshot() {
    let directory = tempdir().unwrap();
    let (mut log_store, command) = (open_log(&directory), Bytes::from(vec![0; 10 << 20]));
    let create_large_entry = |index| {
        let batch = Batch { proposer_id: 9, serial: index + 1, commands: vec![command.clone()], format_version: 4 };
        Entry { payload: EntryPayload::Normal(batch), ..create_entry(index, 0, 0) }
    };
    log_store.blocking_append((0..4).map(create_large_entry)).await.unwrap();
    assert_eq!([(9, 2), (9, 3), (9, 5), (8, 3)].map(|key| log_store.has_batch(2, key)), [false, true, false, false]);
    assert_eq!([1, 2, 3].map(|index| log_store.find_purge_index(index)), [None, Some(0), Some(1)]);
}

#[tokio::test]
async fn received_snapshot_that_the_application_rejects_leaves_the_stored_one() {
    let directory = tempdir().unwrap();
    let (mut machine, _) = open_machine(&directory).await;
    apply_entries(&mut machine, &[create_entry(0, 1, 10)]).await;
    let stored = machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    let data = SnapshotData { format_version: FORMAT_VERSION + 1, ..SnapshotData::decode(&stored).unwrap() };
    let meta = SnapshotMeta { last_log_id: Some(create_entry(5, 0, 0).log_id), ..stored.meta };
    assert_error(machine.install_snapshot(&meta, data.encode()).await, "the format version is");

    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    assert_eq!(*open_machine(&directory).await.1.0.lock(), [10]);
}

#[tokio::test]
async fn committed_position_survives_a_restart_and_with_the_next_sync_a_power_failure() {
    let directory = tempdir().unwrap();
    let entries = [0, 1, 2].map(|index| create_entry(index, index + 1, 0));
    let mut log_store = open_log(&directory);
    log_store.blocking_append(entries[..2].to_vec()).await.unwrap();
    log_store.save_committed(Some(entries[0].log_id)).await.unwrap();
    log_store.blocking_append(entries[2..].to_vec()).await.unwrap();
    log_store.save_committed(Some(entries[2].log_id)).await.unwrap();
    drop(log_store);

    assert_eq!(open_log(&directory).get_progress().committed, Some(entries[2].log_id));
    fs::write(directory.path().join("progress"), [0; 64]).unwrap();
    assert_eq!(open_log(&directory).get_progress().committed, Some(entries[0].log_id));
}

#[tokio::test]
async fn abandoned_log_is_set_aside_at_the_next_start_and_its_timeline_stays() {
    let directory = tempdir().unwrap();
    let mut log_store = open_log(&directory);
    log_store.blocking_append([create_entry(0, 1, 10)]).await.unwrap();
    open_machine(&directory).await.0.save_snapshot().await.unwrap();
    log_store.update_lineage(|lineage| (lineage.is_abandoned, lineage.timeline.id) = (true, 77)).await.unwrap();
    drop(log_store);

    for _ in 0..2 {
        let log_store = open_log(&directory);
        assert_eq!((log_store.get_state().last_log_id, log_store.get_lineage().timeline.id), (None, 77));
        assert_eq!(list_abandoned_states(directory.path()), [directory.path().join("abandoned-77-1")]);
        assert!(
            directory.path().join("abandoned-77-1/snapshot").exists() && !directory.path().join("snapshot").exists()
        );
    }
}
