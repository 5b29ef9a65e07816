//! Stores that have been emptied, restored or damaged.

use std::fs;
use std::os::unix::fs::FileExt;

use xorcast_net::Scope;
use xorcast_origin::{OriginServer, StartError, StoreError};
use xorcast_proto::{ContentId, FetchRejection};

use crate::cluster::*;
use crate::delivery::format_fill_path;

#[tokio::test]
async fn refilled_origins_keep_a_replaced_version() {
    let mut cluster = Cluster::start(2).await;
    let (replaced, current) = (cluster.upload_clip(100_000).await, cluster.upload_clip(1000).await);
    cluster.set_catalog(&[&current]);
    for index in 0..2 {
        cluster.stop_origin(index).await;
        fs::remove_dir_all(cluster.get_path(index, "")).unwrap();
        cluster.start_origin(index).await;
        assert!(cluster.get_clip_path(index, &replaced).exists(), "origin {index} is ready without the version");
    }
    cluster.stop_origin(0).await;
    wait_until(async || cluster.fetch_pieces(1, &replaced, &[0, 500]).await == Ok(replaced.encode_pieces(&[0, 500])))
        .await;
}

#[tokio::test]
async fn origin_restarts_after_it_has_repaired_its_deleted_directory() {
    let mut cluster = Cluster::start(2).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.set_catalog(&[&clip]);
    // Unlike a recursive deletion, this is atomic.
    fs::rename(cluster.get_path(0, ""), cluster.get_path(2, "")).unwrap();
    wait_until(async || cluster.get_clip_path(0, &clip).exists()).await;
    let error = OriginServer::start(cluster.build_options(0)).err().unwrap();
    assert!(matches!(error, StartError::Store(StoreError::Locked(_))), "{error}");
    assert!(cluster.get_path(0, "format").exists());
    cluster.stop_origin(0).await;
    cluster.start_origin(0).await;
    wait_until(async || cluster.fetch_pieces(0, &clip, &[0, 500]).await == Ok(clip.encode_pieces(&[0, 500]))).await;
}

#[tokio::test]
async fn store_without_its_lock_file_opens_and_another_directory_does_not() {
    let mut cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(100_000).await;
    for names in [&["lock"][..], &["lock", "format"]] {
        cluster.stop_origin(0).await;
        names.iter().for_each(|name| fs::remove_file(cluster.get_path(0, name)).unwrap());
        cluster.start_origin(0).await;
        cluster.assert_pieces_are_served(0, &clip, &[0, 500]).await;
    }
    cluster.stop_origin(0).await;
    fs::remove_file(cluster.get_path(0, "lock")).unwrap();
    fs::write(cluster.get_path(0, "temporary/notes.txt"), "text").unwrap();
    assert!(matches!(OriginServer::start(cluster.build_options(0)), Err(StartError::Store(StoreError::NotAStore(_)))));
}

/// A FIFO in place of one clip blocks the verification, as a large catalog would.
#[tokio::test]
async fn file_that_changed_while_the_origin_was_down_is_never_reported_as_held() {
    let mut cluster = Cluster::start(1).await;
    let (intact, damaged) = (cluster.upload_clip(1000).await, cluster.upload_clip(100_000).await);
    let blocking = cluster.upload_clip(10).await;
    cluster.set_catalog(&[&intact, &damaged, &blocking]);
    cluster.stop_origin(0).await;
    cluster.start_origin(0).await;
    wait_until(async || cluster.get_path(0, "verified-until").exists()).await;
    cluster.stop_origin(0).await;
    let file = fs::File::options().write(true).open(cluster.get_clip_path(0, &damaged)).unwrap();
    file.write_all_at(b"damage", 90_000).unwrap();
    let fifo_path = cluster.get_clip_path(0, &blocking);
    fs::remove_file(&fifo_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    cluster.state.lock().unwrap().reports.clear();
    cluster.launch_origin(0);
    wait_until(async || !cluster.state.lock().unwrap().reports.is_empty()).await;
    let missing_contents = cluster.state.lock().unwrap().reports[&0].clone();
    // Opening the FIFO releases the blocked thread.
    let _writer = fs::File::options().read(true).write(true).open(&fifo_path).unwrap();
    fs::remove_file(&fifo_path).unwrap();
    assert_eq!(Vec::from_iter(missing_contents), [ContentId(1), ContentId(2)]);
    cluster.assert_pieces_are_served(0, &intact, &[0]).await;
}

#[tokio::test]
async fn clip_that_stays_damaged_counts_as_absent() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(100_000).await;
    fs::File::options().write(true).open(cluster.get_clip_path(0, &clip)).unwrap().set_len(5000).unwrap();
    wait_until(async || cluster.fetch_pieces(0, &clip, &[0]).await == Err(FetchRejection::UnknownClip)).await;
}

/// The clip's file is deleted, so it is served only while it stays open.
#[tokio::test]
async fn unknown_hashes_close_no_clip() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.assert_pieces_are_served(0, &clip, &[0]).await;
    fs::remove_file(cluster.get_clip_path(0, &clip)).unwrap();
    let client = cluster.create_http_client(Scope::Phone(PHONE));
    for index in 0..3100_u32 {
        let path = format_fill_path(&xorcast_coding::hash_bytes(&index.to_le_bytes()), &[0]);
        assert_eq!(client.get(cluster.format_url(0, &path)).send().await.unwrap().status(), 404);
    }
    cluster.assert_pieces_are_served(0, &clip, &[0]).await;
}
