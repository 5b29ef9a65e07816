//! Each test shows a known issue of the README, and fails once that is fixed.

use std::time::{Duration, Instant};

use xorcast_proto::VenueParameters;

use crate::cluster::*;

#[tokio::test]
#[should_panic(expected = "known bug: an editor's download is outside the cap")]
async fn editor_download_in_a_match_stays_under_the_cap() {
    let venue = VenueParameters { geometry: GEOMETRY, origin_mbit_s: 0.1, ..VenueParameters::reference(50) };
    let cluster = Cluster::start_venue(venue, 1).await;
    let clip = cluster.upload_clip(300_000).await;
    cluster.set_live_phase().await;
    let (start, path) = (Instant::now(), cluster.get_path(0, "download"));
    cluster.create_publisher().download_clip(&clip.to_catalog_entry(), &path).await.unwrap();
    assert!(start.elapsed() > Duration::from_secs(23), "known bug: an editor's download is outside the cap");
}
