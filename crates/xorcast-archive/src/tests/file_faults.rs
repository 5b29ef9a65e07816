//! The archive's file is deleted, truncated or bit-flipped, its creation is interrupted, or its write is slow.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;

use super::*;
use crate::database::ENTRY_TABLE;

const ENTRY: &[u8] = b"take the clip down";

struct SilentReplica;

impl Transport for SilentReplica {
    fn count_servers(&self) -> usize {
        1
    }

    fn send_request(&self, _: usize, _: Bytes) -> BoxFuture<'_, io::Result<Bytes>> {
        Box::pin(std::future::pending())
    }
}

/// Returns an archive with [`ENTRY`], and its content.
async fn create_archive(directory: &Path) -> (Archive, ArchivedLog) {
    let archive = Archive::open(directory).unwrap();
    let generation = Generation::new(7, []);
    let entries = vec![(3, Bytes::from(ENTRY))];
    assert!(store_update(&archive, LogUpdate { entries, ..create_update(&generation, Some(2), 3..=3) }).await);
    assert!(store_update(&archive, create_update(&generation, None, 4..=4)).await);
    let log = send_request(&archive, ArchiveRequest::ReadLog).await;
    (archive, log)
}

#[tokio::test]
async fn running_archive_with_a_damaged_entry_fails_instead_of_returning_it() {
    let directory = tempdir().unwrap();
    let (archive, _) = create_archive(directory.path()).await;
    let path = directory.path().join(DATABASE_FILE);
    let file = File::options().write(true).open(&path).unwrap();
    for (offset, window) in fs::read(&path).unwrap().windows(ENTRY.len()).enumerate() {
        if window == ENTRY {
            file.write_all_at(&[ENTRY[0] ^ 1], offset as u64).unwrap();
        }
    }
    let error = archive.answer_request(encode_record(&ArchiveRequest::ReadLog)).await.unwrap_err();
    assert_eq!(archive.pull_log(0, &SilentReplica).await.to_string(), error.to_string());
}

#[tokio::test]
async fn damaged_entry_in_a_page_with_a_valid_checksum_is_refused() {
    let directory = tempdir().unwrap();
    drop(create_archive(directory.path()).await);
    let database = redb::Database::open(directory.path().join(DATABASE_FILE)).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(ENTRY_TABLE).unwrap().insert(3, &ENTRY[1..]).unwrap();
    transaction.commit().unwrap();
    drop(database);
    for error in [read_log_file(directory.path()).err(), Archive::open(directory.path()).err()] {
        assert!(error.unwrap().to_string().contains("entry 3 is damaged"));
    }
}

#[tokio::test]
async fn truncated_or_flipped_file_is_read_whole_or_refused() {
    let directory = tempdir().unwrap();
    let (_, expected) = create_archive(directory.path()).await;
    let path = directory.path().join(DATABASE_FILE);
    let bytes = fs::read(&path).unwrap();
    let offsets = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset] != 0));
    let mut refusal_count = 0;
    for &offset in offsets.iter().step_by(offsets.len() / 60 + 1) {
        let mut flipped = bytes.clone();
        flipped[offset] ^= 1;
        for content in [&flipped[..], &bytes[..offset]] {
            fs::write(&path, content).unwrap();
            match read_log_file(&path) {
                Ok(log) => assert_eq!(log, expected, "at byte {offset}"),
                Err(_) => refusal_count += 1,
            }
        }
    }
    assert!(refusal_count > 0);
}

#[tokio::test]
async fn zeroed_page_of_a_crashed_archive_never_rolls_its_last_write_back() {
    const PAGE_BYTES: usize = 4096;
    let directory = tempdir().unwrap();
    let (archive, log) = create_archive(directory.path()).await;
    assert!(store_update(&archive, create_update(&log.status.generation, None, 5..=5)).await);
    let bytes = fs::read(directory.path().join(DATABASE_FILE)).unwrap();
    let crashed_path = directory.path().join("crashed.redb");
    let mut refusal_count = 0;
    for (index, _) in bytes.chunks(PAGE_BYTES).enumerate().filter(|(_, page)| page.iter().any(|&byte| byte != 0)) {
        let mut damaged = bytes.clone();
        damaged[index * PAGE_BYTES..][..PAGE_BYTES].fill(0);
        fs::write(&crashed_path, damaged).unwrap();
        match read_log_file(&crashed_path) {
            Ok(log) => assert_eq!(log.status, archive.get_status(), "without page {index}"),
            Err(_) => refusal_count += 1,
        }
    }
    assert!(refusal_count > 0);
}

#[tokio::test]
async fn reading_changes_no_file_even_if_its_origin_has_crashed() {
    let directory = tempdir().unwrap();
    let (archive, expected) = create_archive(directory.path()).await;
    let path = directory.path().join(DATABASE_FILE);
    assert!(read_log_file(&path).unwrap_err().to_string().contains("already open"));
    let crashed_path = directory.path().join("crashed.redb");
    fs::copy(&path, &crashed_path).unwrap();
    drop(archive);
    for path in [path, crashed_path] {
        let bytes = fs::read(&path).unwrap();
        assert_eq!(read_log_file(&path).unwrap(), expected);
        assert!(fs::read(&path).unwrap() == bytes, "{} has changed", path.display());
    }
}

#[tokio::test]
async fn archive_whose_file_is_deleted_fails_with_and_without_a_write() {
    for is_written in [true, false] {
        let directory = tempdir().unwrap();
        let (archive, log) = create_archive(directory.path()).await;
        fs::remove_dir_all(&directory).unwrap();
        let error = match is_written {
            true => {
                archive.store_update(&log.status, create_update(&log.status.generation, None, 5..=5)).await.unwrap_err()
            }
            false => archive.pull_log(0, &SilentReplica).await,
        };
        assert!(error.to_string().contains("deleted, moved or replaced"), "{error}");
        assert_eq!(archive.get_status(), log.status);
        assert_eq!(Archive::open(directory.path()).unwrap().get_status().position, None);
    }
}

#[test]
fn database_gets_its_name_only_when_it_is_complete() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(DATABASE_FILE);
    let partial_path = path.with_extension("partial");
    fs::create_dir(&partial_path).unwrap();
    assert!(DatabaseFile::open(&path, 1 << 20).is_err() && !path.exists());
    fs::remove_dir(&partial_path).unwrap();

    // redb sizes the file, writes the header without its magic number, and completes that after a sync.
    drop(DatabaseFile::open(&path, 1 << 20).unwrap());
    let complete = fs::read(&path).unwrap();
    for content in [vec![], vec![0; complete.len()], [&[0; 9], &complete[9..]].concat(), complete] {
        fs::remove_file(&path).unwrap();
        fs::write(&partial_path, content).unwrap();
        assert_eq!(Archive::open(directory.path()).unwrap().get_status().position, None);
        assert!(!partial_path.exists());
    }
}

#[tokio::test]
async fn timeline_is_raised_although_its_request_is_cancelled() {
    let directory = tempdir().unwrap();
    let (archive, _) = create_archive(directory.path()).await;
    let create_request = |timeline| ArchiveRequest::RaiseTimeline { generation_id: 7, timeline };
    drop(archive.answer_request(encode_record(&create_request(9))).now_or_never());
    // This request changes nothing, but waits for the write.
    assert_eq!(send_request::<ArchiveStatus>(&archive, create_request(0)).await.timeline, 9);
}
