//! An editor's download of a whole clip, and the cap.

use std::time::{Duration, Instant};

use xorcast_proto::VenueParameters;

use crate::cluster::*;

#[tokio::test]
async fn editor_download_in_a_match_stays_under_the_cap() {
    let venue = VenueParameters { geometry: GEOMETRY, origin_mbit_s: 0.1, ..VenueParameters::reference(50) };
    let cluster = Cluster::start_venue(venue, 1).await;
    let clip = cluster.upload_clip(300_000).await;
    cluster.set_live_phase().await;
    let (start, path) = (Instant::now(), cluster.get_path(0, "download"));
    cluster.create_publisher().download_clip(&clip.to_catalog_entry(), &path).await.unwrap();
    assert!(start.elapsed() > Duration::from_secs(23), "the download has taken only {:?}", start.elapsed());
}

#[tokio::test]
async fn editor_download_continues_at_the_next_origin() {
    const SIZE_BYTES: usize = 8_000_000;
    let mut cluster = Cluster::start(2).await;
    let clip = cluster.upload_clip(SIZE_BYTES).await;
    cluster.set_live_phase().await;
    let (publisher, entry, path) =
        (cluster.create_publisher(), clip.to_catalog_entry(), cluster.get_path(1, "download"));
    let stop_origin = async {
        wait_until(async || std::fs::metadata(&path).is_ok_and(|status| status.len() > 2_000_000)).await;
        cluster.stop_origin(0).await;
    };
    tokio::join!(publisher.download_clip(&entry, &path), stop_origin).0.unwrap();
    assert!(std::fs::read(&path).unwrap() == clip.content);
    cluster.stop_origin(1).await;
    let capped_bytes = [0, 1].map(|index| cluster.read_egress_log(index).iter().sum::<u64>() as usize);
    assert!((SIZE_BYTES..SIZE_BYTES * 6 / 5).contains(&(capped_bytes[0] + capped_bytes[1])), "{capped_bytes:?}");
}

#[tokio::test]
async fn editor_download_needs_only_one_reachable_origin() {
    let cluster = Cluster::start(2).await;
    let clip = cluster.upload_clip(300_000).await;
    cluster.set_live_phase().await;
    let (mut config, path) = (cluster.setup.config.clone(), cluster.get_path(1, "download"));
    config.origins.remove(0);
    let publisher =
        xorcast_origin_client::Publisher::new(&config, &cluster.setup.issue_token(xorcast_net::Scope::Editor));
    publisher.unwrap().download_clip(&clip.to_catalog_entry(), &path).await.unwrap();
}
