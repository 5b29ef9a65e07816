//! Each file of a data directory is missing, truncated, bit-flipped or outdated, or its creation is interrupted.

use std::collections::BTreeMap;
use std::ffi::OsString;

use super::*;

type Image = BTreeMap<OsString, Vec<u8>>;

const ROUND_COUNT: u8 = 2;
/// Each round appends this many commands, and compacts all but the last.
const ROUND_LENGTH: u8 = 3;

/// Returns the files after each round.
async fn write_rounds(directory: &TempDir) -> Vec<Image> {
    let mut images = Vec::new();
    for round in 0..ROUND_COUNT {
        let (mut log_store, mut machine, _) = load_directory(directory).await.unwrap();
        let commands = round * ROUND_LENGTH..(round + 1) * ROUND_LENGTH;
        let entries =
            Vec::from_iter(commands.map(|command| create_entry(command.into(), u64::from(command) + 1, command)));
        let (last, compacted) = entries.split_last().unwrap();
        log_store.blocking_append(entries.clone()).await.unwrap();
        log_store.save_committed(Some(last.log_id)).await.unwrap();
        apply_entries(&mut machine, compacted).await;
        machine.save_snapshot().await.unwrap();
        let mutations = vec![Mutation::Purge(machine.get_last_applied().unwrap()), Mutation::SetCurrent(true)];
        log_store.commit_mutations(mutations).await.unwrap();
        drop(log_store);
        let files = fs::read_dir(directory).unwrap().map(Result::unwrap);
        images.push(files.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect());
    }
    images
}

async fn load_directory(directory: &TempDir) -> io::Result<(LogStore, StateMachine<CommandList>, Vec<u8>)> {
    let log_store = LogStore::open(directory.path(), IDENTITY)?;
    let application = Arc::new(CommandList::default());
    let mut machine = StateMachine::open(application.clone(), open_files(directory), Arc::default()).await?;
    machine.load_log(&log_store).await?;
    let commands = application.0.lock().clone();
    Ok((log_store, machine, commands))
}

/// `None` is a missing file. The flipped bytes are spread over those that are not zero, because most pages are unused.
fn list_damages(bytes: &[u8], outdated_bytes: &[u8]) -> Vec<(String, Option<Vec<u8>>)> {
    let mut damages = vec![("missing".to_owned(), None), ("outdated".to_owned(), Some(outdated_bytes.to_vec()))];
    for length in [0, bytes.len().min(9), bytes.len() / 2, bytes.len().saturating_sub(1)] {
        damages.push((format!("truncated to {length} bytes"), Some(bytes[..length].to_vec())));
    }
    let offsets = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset] != 0));
    for &offset in offsets.iter().step_by(offsets.len() / 24 + 1) {
        let mut flipped = bytes.to_vec();
        flipped[offset] ^= 1;
        damages.push((format!("flipped at byte {offset}"), Some(flipped)));
    }
    damages
}

#[tokio::test]
async fn damaged_file_yields_the_whole_state_an_unchecked_prefix_or_the_remedy() {
    let expected = Vec::from_iter(0..ROUND_COUNT * ROUND_LENGTH);
    let images = write_rounds(&tempdir().unwrap()).await;
    assert_eq!(images[1].len(), 4, "{:?}", images[1].keys());
    for (name, bytes) in &images[1] {
        for index in 0..list_damages(bytes, bytes).len() {
            // A copy of a directory is never current, so each case damages an original.
            let directory = tempdir().unwrap();
            let images = write_rounds(&directory).await;
            let mut damages = list_damages(&images[1][name], &images[0][name]).into_iter();
            let Some((damage, content)) = damages.nth(index) else { continue };
            match content {
                Some(content) => fs::write(directory.path().join(name), content).unwrap(),
                None => fs::remove_file(directory.path().join(name)).unwrap(),
            }
            match load_directory(&directory).await {
                Err(error) => assert!(error.to_string().contains("whole data directory"), "{name:?} {damage}: {error}"),
                Ok((log_store, _, commands)) => assert!(
                    commands == expected || (expected.starts_with(&commands) && !log_store.is_current()),
                    "{name:?} {damage}: the state is {commands:?}"
                ),
            }
        }
    }
}

#[tokio::test]
async fn snapshot_without_a_log_is_set_aside() {
    let directory = tempdir().unwrap();
    write_rounds(&directory).await;
    fs::remove_file(directory.path().join(DATABASE_FILE)).unwrap();
    assert_eq!(load_directory(&directory).await.unwrap().2, [0; 0]);
    assert!(directory.path().join("abandoned-0-1/snapshot").exists());
}

#[tokio::test]
async fn snapshot_of_another_history_is_refused() {
    let directory = tempdir().unwrap();
    write_rounds(&directory).await;
    let (mut machine, _) = open_machine(&directory).await;
    let snapshot = machine.get_current_snapshot().await.unwrap().unwrap();
    let meta = SnapshotMeta { last_log_id: Some(LogId::new(Vote::new(4, 0).leader_id, 5)), ..snapshot.meta };
    fs::write(directory.path().join("snapshot"), encode_snapshot(&crate::types::Snapshot { meta, ..snapshot }))
        .unwrap();
    assert_error(load_directory(&directory).await, "of another history");
}

#[tokio::test]
async fn entries_with_a_gap_are_not_applied() {
    let directory = tempdir().unwrap();
    let (mut machine, application) = open_machine(&directory).await;
    assert_error(machine.apply_entries(vec![create_entry(0, 1, 1), create_entry(2, 2, 2)]).await, "lacks entry 1");
    assert!(application.0.lock().is_empty());
}

#[tokio::test]
async fn running_replica_writes_a_lost_snapshot_again() {
    let directory = tempdir().unwrap();
    let images = write_rounds(&directory).await;
    let (_log_store, mut machine, commands) = load_directory(&directory).await.unwrap();
    let path = directory.path().join("snapshot");
    for content in [None, Some(&images[0][path.file_name().unwrap()][..]), Some(b"XCSNAPSH")] {
        content.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        assert_eq!(machine.get_current_snapshot().await.unwrap().unwrap().meta.last_log_id, machine.get_last_applied());
        assert_eq!(*open_machine(&directory).await.1.0.lock(), commands);
    }
}

#[tokio::test]
async fn running_replica_acknowledges_no_write_to_a_deleted_log() {
    let directory = tempdir().unwrap();
    let mut log_store = open_log(&directory);
    fs::remove_file(directory.path().join(DATABASE_FILE)).unwrap();
    assert_error(log_store.save_vote(&Vote::new(5, 2)).await, "deleted, moved or replaced");
}

#[tokio::test]
async fn received_snapshot_that_cannot_be_stored_is_not_visible() {
    let source = tempdir().unwrap();
    write_rounds(&source).await;
    let snapshot = open_machine(&source).await.0.get_current_snapshot().await.unwrap().unwrap();
    let directory = tempdir().unwrap();
    let (mut machine, application) = open_machine(&directory).await;
    fs::create_dir(directory.path().join("snapshot.partial")).unwrap();
    assert_error(machine.install_snapshot(&snapshot.meta, snapshot.snapshot).await, "cannot write");
    assert_eq!((machine.get_last_applied(), application.0.lock().len()), (None, 0));
}
