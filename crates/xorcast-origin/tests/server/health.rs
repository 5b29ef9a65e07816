//! Readiness, reports to the replicas, and damage to the files of a running origin.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use xorcast_proto::{ContentId, FetchRejection};

use crate::cluster::*;

const DAMAGES: [fn(&Path); 6] = [
    |path| open_file(path).set_len(0).unwrap(),
    |path| open_file(path).set_len(5000).unwrap(),
    |path| open_file(path).write_all_at(b"damage", 90_000).unwrap(),
    |path| open_file(path).write_all_at(&[0xff; 4], 0).unwrap(),
    |path| fs::remove_file(path).unwrap(),
    |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
];

fn open_file(path: &Path) -> fs::File {
    fs::File::options().write(true).open(path).unwrap()
}

async fn wait_for_report(cluster: &Cluster, origin_index: u8, expected: &[ContentId]) {
    cluster.state.lock().unwrap().reports.clear();
    let has_report = async || {
        let state = cluster.state.lock().unwrap();
        state.reports.get(&origin_index).is_some_and(|missing| missing.iter().eq(expected))
    };
    wait_until(has_report).await;
}

#[tokio::test]
async fn origin_is_unready_until_it_has_copied_every_clip() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop_origin(1).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.set_catalog(&[&clip]);
    cluster.stop_origin(0).await;
    cluster.launch_origin(1);
    wait_for_report(&cluster, 1, &[ContentId(0)]).await;
    let error = cluster.get_readiness(1).await.unwrap_err();
    assert_eq!(error, "1 of the catalog's files are missing or damaged, first \"clip-0\"");
    cluster.start_origin(0).await;
    wait_until(async || cluster.get_readiness(1).await.is_ok()).await;
    cluster.stop_origin(0).await;
    cluster.assert_pieces_are_served(1, &clip, &[0, 500]).await;
    wait_for_report(&cluster, 1, &[]).await;
}

#[tokio::test]
async fn damage_that_no_phone_has_met_is_repaired() {
    let cluster = Cluster::start(2).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.set_catalog(&[&clip]);
    let (path, pieces) = (cluster.get_clip_path(0, &clip), [0, 234, 500]);
    let expected = fs::read(&path).unwrap();
    for damage_file in DAMAGES {
        cluster.assert_pieces_are_served(0, &clip, &pieces).await;
        damage_file(&path);
        wait_until(async || fs::read(&path).is_ok_and(|content| content == expected)).await;
    }
    cluster.assert_pieces_are_served(0, &clip, &pieces).await;
}

#[tokio::test]
async fn damage_to_the_only_copy_is_reported_until_the_clip_is_uploaded_again() {
    let cluster = Cluster::start(1).await;
    let (clip, other_clip) = (cluster.upload_clip(100_000).await, cluster.upload_clip(10).await);
    cluster.set_catalog(&[&other_clip, &clip]);
    for damage_file in &DAMAGES[..5] {
        cluster.assert_pieces_are_served(0, &clip, &[234]).await;
        damage_file(&cluster.get_clip_path(0, &clip));
        wait_for_report(&cluster, 0, &[ContentId(1)]).await;
        assert!(cluster.get_readiness(0).await.is_err());
        cluster.assert_pieces_are_served(0, &other_clip, &[0]).await;
        cluster.upload_clip(100_000).await;
        wait_for_report(&cluster, 0, &[]).await;
        assert!(cluster.get_readiness(0).await.is_ok());
    }
}

#[tokio::test]
async fn damage_while_the_origin_was_down_is_found_before_it_is_ready() {
    let mut cluster = Cluster::start(2).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.set_catalog(&[&clip]);
    cluster.stop_origin(1).await;
    DAMAGES[2](&cluster.get_clip_path(1, &clip));
    cluster.start_origin(1).await;
    assert!(fs::read(cluster.get_clip_path(1, &clip)).unwrap() == fs::read(cluster.get_clip_path(0, &clip)).unwrap());
}

#[tokio::test]
async fn truncation_of_an_open_clip_fails_one_fetch() {
    let cluster = Cluster::start(2).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.assert_pieces_are_served(0, &clip, &[234]).await;
    DAMAGES[0](&cluster.get_clip_path(0, &clip));
    assert_eq!(cluster.fetch_pieces(0, &clip, &[234]).await, Err(FetchRejection::Unavailable));
    cluster.assert_pieces_are_served(0, &clip, &[234]).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn truncated_recovery_pieces_are_encoded_again() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.assert_pieces_are_served(0, &clip, &[500]).await;
    // The file is unlinked, so only this process's descriptor leads to it.
    for path in fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path()) {
        if path.read_link().is_ok_and(|target| target.starts_with(cluster.get_path(0, "temporary"))) {
            DAMAGES[0](&path);
        }
    }
    assert_eq!(cluster.fetch_pieces(0, &clip, &[500]).await, Err(FetchRejection::Unavailable));
    cluster.assert_pieces_are_served(0, &clip, &[500]).await;
}
