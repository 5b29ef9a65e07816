use std::ops::RangeInclusive;

use bytes::Bytes;
use tempfile::tempdir;

use crate::*;

mod file_faults;

fn create_update(generation: &Generation, snapshot_index: Option<u64>, indexes: RangeInclusive<u64>) -> LogUpdate {
    let create_item = |index: u64| (index, Bytes::from(index.to_string()));
    LogUpdate {
        generation: generation.clone(),
        timeline: 5,
        position: LogPosition { term: 6, leader: 0, index: *indexes.end() },
        snapshot: snapshot_index.map(create_item),
        entries: indexes.map(create_item).collect(),
    }
}

async fn store_update(archive: &Archive, update: LogUpdate) -> bool {
    archive.store_update(&archive.get_status(), update).await.unwrap()
}

async fn send_request<T: serde::de::DeserializeOwned>(archive: &Archive, request: ArchiveRequest) -> T {
    decode_record(&archive.answer_request(encode_record(&request)).await.unwrap()).unwrap()
}

fn list_indexes(log: &ArchivedLog) -> Vec<u64> {
    log.entries.iter().map(|&(index, _)| index).collect()
}

#[tokio::test]
async fn archive_keeps_the_consecutive_entries_since_its_previous_snapshot() {
    let (directory, generation) = (tempdir().unwrap(), Generation::new(7, []));
    for (snapshot_index, indexes, expected) in [
        (None, 0..=3, 0..=3),
        (Some(2), 4..=5, 0..=5),
        (Some(6), 6..=7, 3..=7),
        (None, 8..=8, 3..=8),
        (Some(20), 21..=22, 21..=22),
    ] {
        let archive = Archive::open(directory.path()).unwrap();
        assert!(store_update(&archive, create_update(&generation, snapshot_index, indexes)).await);
        let log: ArchivedLog = send_request(&archive, ArchiveRequest::ReadLog).await;
        assert_eq!(list_indexes(&log), Vec::from_iter(expected));
        assert_eq!(log.snapshot, log.status.snapshot_index.map(|index| Bytes::from(index.to_string())));
        assert_eq!(log.status, archive.get_status());
    }
}

#[tokio::test]
async fn compaction_is_due_when_the_entries_have_twice_the_bytes_of_the_snapshot() {
    let (directory, generation) = (tempdir().unwrap(), Generation::new(7, []));
    // The snapshots and the entries have two bytes each.
    for (snapshot_index, index, is_due) in
        [(None, 10, true), (Some(10), 11, false), (None, 12, true), (Some(12), 13, false)]
    {
        let archive = Archive::open(directory.path()).unwrap();
        assert!(store_update(&archive, create_update(&generation, snapshot_index, index..=index)).await);
        assert_eq!(archive.get_status().is_compaction_due(), is_due, "at index {index}");
    }
}

#[tokio::test]
async fn raised_timeline_rejects_earlier_leaders_across_a_restart() {
    let (directory, generation) = (tempdir().unwrap(), Generation::new(7, []));
    let archive = Archive::open(directory.path()).unwrap();
    let raise_timeline = async |generation_id, timeline| {
        send_request::<ArchiveStatus>(&archive, ArchiveRequest::RaiseTimeline { generation_id, timeline })
            .await
            .timeline
    };
    assert_eq!(raise_timeline(0, 9).await, 0, "an empty archive takes no timeline");
    assert!(store_update(&archive, create_update(&generation, None, 0..=3)).await);
    let base = archive.get_status();
    assert_eq!([raise_timeline(8, 20).await, raise_timeline(7, 9).await, raise_timeline(7, 8).await], [5, 9, 9]);
    assert!(!archive.store_update(&base, create_update(&generation, None, 4..=4)).await.unwrap());
    drop(archive);

    let archive = Archive::open(directory.path()).unwrap();
    assert!(!store_update(&archive, create_update(&generation, None, 4..=4)).await);
    assert!(store_update(&archive, LogUpdate { timeline: 9, ..create_update(&generation, None, 4..=4) }).await);
}

#[tokio::test]
async fn replaced_generation_is_set_aside_only_with_entries_that_were_not_replayed() {
    let (directory, first) = (tempdir().unwrap(), Generation::new(7, []));
    let archive = Archive::open(directory.path()).unwrap();
    assert!(store_update(&archive, create_update(&first, None, 0..=3)).await);
    assert!(!store_update(&archive, create_update(&Generation::new(8, []), None, 0..=9)).await);
    assert!(store_update(&archive, create_update(&Generation::new(9, [&first]), Some(3), 4..=4)).await);
    assert!(!store_update(&archive, create_update(&first, None, 5..=5)).await);

    let ArchiveStatus { generation: second, position, .. } = archive.get_status();
    let third = Generation { replayed_positions: vec![(9, position.unwrap())], ..Generation::new(10, [&second]) };
    assert!(store_update(&archive, create_update(&third, Some(4), 5..=5)).await);

    assert_eq!(list_indexes(&send_request(&archive, ArchiveRequest::ReadLog).await), [5]);
    let [path] = &list_abandoned_logs(directory.path())[..] else { panic!("expected one abandoned log") };
    let abandoned = read_log_file(path).unwrap();
    assert_eq!((list_indexes(&abandoned), abandoned.status.generation), (vec![0, 1, 2, 3], first));
}
