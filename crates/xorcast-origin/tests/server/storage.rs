//! The store's format, recovery and garbage collection.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::{Duration, UNIX_EPOCH};

use xorcast_coding::format_hash;
use xorcast_net::Scope;
use xorcast_origin::{OriginServer, StartError, StoreError};
use xorcast_origin_client::FillError;
use xorcast_proto::{FetchRejection, VenueParameters};

use crate::cluster::*;

#[tokio::test]
async fn stored_bytes_match_format_version_2() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(600).await;
    assert_eq!(fs::read(cluster.get_path(0, "format")).unwrap(), b"xorcast origin store 2, 3 stripes of 128 bytes\n");
    let counts = [0xd8, 0x04, 0x80, 0x01, 3, 2, 64, 3];
    let header = [&[136, 0, 0, 0], &clip.hash[..], &counts, clip.manifest.stripe_hashes.as_flattened()].concat();
    let padded = [&clip.content[..], &[0; 168]].concat();
    let pieces = [0, 2, 4, 1, 3, 5].map(|symbol_index| &padded[128 * symbol_index..][..128]).concat();
    assert_eq!(fs::read(cluster.get_clip_path(0, &clip)).unwrap(), [header, pieces].concat());
}

/// A clip without segments has the bytes of version 1, which `stored_bytes_match_format_version_2` pins.
#[tokio::test]
async fn store_of_format_version_1_is_upgraded_with_its_clips() {
    let mut cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.stop_origin(0).await;
    fs::write(cluster.get_path(0, "format"), "xorcast origin store 1, 3 stripes of 128 bytes\n").unwrap();
    cluster.start_origin(0).await;
    cluster.assert_pieces_are_served(0, &clip, &[0, 260, 1000]).await;
    assert!(fs::read(cluster.get_path(0, "format")).unwrap().starts_with(b"xorcast origin store 2,"));
}

#[tokio::test]
async fn locked_store_other_geometry_and_other_version_are_refused() {
    let mut cluster = Cluster::start(1).await;
    let get_error = |options| OriginServer::start(options).err().unwrap();
    assert!(matches!(get_error(cluster.build_options(0)), StartError::Store(StoreError::Locked(_))));
    cluster.stop_origin(0).await;
    let mut options = cluster.build_options(0);
    options.config.venue.geometry.stripe_count = 4;
    assert!(matches!(get_error(options), StartError::Store(StoreError::Format { .. })));
    fs::write(cluster.get_path(0, "format"), "xorcast origin store 3, 3 stripes of 128 bytes\n").unwrap();
    assert!(matches!(get_error(cluster.build_options(0)), StartError::Store(StoreError::Format { .. })));
}

#[tokio::test]
async fn damaged_clip_is_never_served_and_is_repaired_from_another_origin() {
    let mut cluster = Cluster::start(2).await;
    let clip = cluster.upload_clip(100_000).await;
    cluster.stop_origin(0).await;
    cluster.stop_origin(1).await;
    let path = cluster.get_clip_path(0, &clip);
    let mut content = fs::read(&path).unwrap();
    content[50_000] ^= 1;
    fs::write(&path, content).unwrap();
    cluster.start_origin(0).await;
    assert_eq!(cluster.fetch_pieces(0, &clip, &[0]).await, Err(FetchRejection::Unavailable));
    cluster.start_origin(1).await;
    wait_until(async || cluster.fetch_pieces(0, &clip, &[0]).await.is_ok()).await;
    cluster.assert_pieces_are_served(0, &clip, &[129, 500]).await;
    assert!(fs::read(path).unwrap() == fs::read(cluster.get_clip_path(1, &clip)).unwrap());
}

#[tokio::test]
async fn damage_to_an_open_clip_is_never_served_and_is_repaired() {
    let cluster = Cluster::start(2).await;
    let (clip, mut client) = (cluster.publish_clip(100_000).await, cluster.create_fill_client());
    let damage_piece_129 = || {
        let file = fs::File::options().write(true).open(cluster.get_clip_path(0, &clip)).unwrap();
        file.write_all_at(b"damage", 49_700).unwrap();
    };
    cluster.assert_pieces_are_served(0, &clip, &[129]).await;
    damage_piece_129();
    assert_eq!(cluster.fetch_pieces(0, &clip, &[129]).await, Err(FetchRejection::Unavailable));
    cluster.assert_pieces_are_served(0, &clip, &[129]).await;
    damage_piece_129();
    client = client.with_first_origin(0);
    assert!(client.download_pieces(&clip.hash, &[129], None).await.unwrap() == clip.encode_pieces(&[129]));
    cluster.assert_pieces_are_served(0, &clip, &[129]).await;
}

#[tokio::test]
async fn damage_late_in_a_fill_aborts_the_response() {
    let cluster = Cluster::start(1).await;
    let (clip, mut client) = (cluster.publish_clip(100_000).await, cluster.create_fill_client());
    let pieces = Vec::from_iter(0..260);
    client.download_pieces(&clip.hash, &pieces, None).await.unwrap();
    let file = fs::File::options().write(true).open(cluster.get_clip_path(0, &clip)).unwrap();
    file.write_all_at(b"damage", 90_000).unwrap();
    let error = client.download_pieces(&clip.hash, &pieces, None).await.err();
    assert!(matches!(error, Some(FillError::Transport { .. })), "{error:?}");
}

#[tokio::test]
async fn damaged_padding_is_detected() {
    let mut cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(600).await;
    cluster.stop_origin(0).await;
    let mut content = fs::read(cluster.get_clip_path(0, &clip)).unwrap();
    *content.last_mut().unwrap() = 1;
    fs::write(cluster.get_clip_path(0, &clip), content).unwrap();
    cluster.start_origin(0).await;
    assert_eq!(cluster.fetch_pieces(0, &clip, &[5]).await, Err(FetchRejection::Unavailable));
}

#[tokio::test]
async fn restarted_origin_copies_missed_clips_and_deletes_unreferenced_ones() {
    let mut cluster = Cluster::start(2).await;
    let (kept, replaced) = (cluster.upload_clip(1000).await, cluster.upload_clip(2000).await);
    cluster.stop_origin(1).await;
    let missed = cluster.upload_clip(3000).await;
    cluster.set_catalog(&[&kept, &missed]);
    cluster.retention = Duration::ZERO;
    cluster.start_origin(1).await;
    wait_until(async || cluster.get_clip_path(1, &missed).exists()).await;
    assert!(!cluster.get_clip_path(1, &replaced).exists() && cluster.get_clip_path(0, &replaced).exists());
    cluster.stop_origin(0).await;
    for clip in [kept, missed] {
        cluster.assert_pieces_are_served(1, &clip, &[0, 50]).await;
    }
}

#[tokio::test]
async fn large_clips_are_encoded_before_any_fetch() {
    let mut cluster = Cluster::start(1).await;
    let stored = cluster.upload_clip(10_000_000).await;
    let absent = TestClip { hash: [0; 32], content: stored.content.clone(), manifest: stored.manifest.clone() };
    cluster.stop_origin(0).await;
    cluster.set_catalog(&[&absent, &stored]);
    cluster.launch_origin(0);
    let (client, url) = (cluster.create_http_client(Scope::Viewer), cluster.format_url(0, "/metrics"));
    let get_metrics = async || client.get(&url).send().await.unwrap().text().await.unwrap();
    wait_until(async || get_metrics().await.contains("xorcast_origin_unencoded_clips 1\n")).await;
}

async fn restart_with_edit(cluster: &mut Cluster, edit_store: impl FnOnce()) {
    cluster.stop_origin(0).await;
    edit_store();
    cluster.start_origin(0).await;
}

#[tokio::test]
async fn recovery_pieces_outlast_a_restart_and_are_encoded_again_after_damage() {
    let mut cluster = Cluster::start_venue(VenueParameters::reference(1), 1).await;
    let clip = cluster.upload_clip(10_000_000).await;
    let path = cluster.get_path(0, "recovery").join(format_hash(&clip.hash));
    let piece_bytes = clip.manifest.geometry.piece_bytes();
    let index_offset = u64::from(clip.manifest.code_piece_count) * piece_bytes;
    let wait_for_index =
        async || wait_until(async || path.metadata().is_ok_and(|file| file.len() > index_offset)).await;
    let open_file = || fs::File::options().write(true).open(&path).unwrap();
    let (pieces, piece_offset) = ([0, 160, 200], 160 * piece_bytes);
    cluster.set_catalog(&[&clip]);
    wait_for_index().await;

    restart_with_edit(&mut cluster, || open_file().set_modified(UNIX_EPOCH).unwrap()).await;
    cluster.assert_pieces_are_served(0, &clip, &pieces).await;
    let filled = cluster.create_fill_client().download_pieces(&clip.hash, &pieces, None).await.unwrap();
    assert!(filled == clip.encode_pieces(&pieces));
    assert_eq!(path.metadata().unwrap().modified().unwrap(), UNIX_EPOCH, "the origin has encoded the clip again");

    let edits: [&dyn Fn(); _] = [
        &|| open_file().write_all_at(b"damage", piece_offset).unwrap(),
        &|| {
            [piece_offset, index_offset + 100]
                .into_iter()
                .for_each(|offset| open_file().write_all_at(b"x", offset).unwrap())
        },
        &|| open_file().set_len(piece_offset).unwrap(),
        &|| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
    ];
    for edit in edits {
        restart_with_edit(&mut cluster, edit).await;
        wait_until(async || cluster.fetch_pieces(0, &clip, &pieces).await.is_ok()).await;
        cluster.assert_pieces_are_served(0, &clip, &pieces).await;
        wait_for_index().await;
    }

    cluster.set_catalog(&[&cluster.upload_clip(1000).await]);
    cluster.retention = Duration::ZERO;
    restart_with_edit(&mut cluster, || {}).await;
    wait_until(async || !path.exists()).await;
}

#[tokio::test]
async fn origin_that_cannot_write_refuses_uploads_and_still_serves_every_clip() {
    let cluster = Cluster::start(2).await;
    let earlier = cluster.upload_clip(10_000).await;
    // Every write starts in this directory, so all of them fail as on a full disk.
    fs::remove_dir(cluster.get_path(0, "temporary")).unwrap();
    fs::write(cluster.get_path(0, "temporary"), "").unwrap();
    let later = cluster.upload_clip(20_000).await;
    assert!(!cluster.get_clip_path(0, &later).exists());
    for clip in [earlier, later] {
        cluster.assert_pieces_are_served(0, &clip, &[0, 100]).await;
    }
}
