//! Posters stay within the quota, and are served while a replica is paused.

use futures_util::future::try_join_all;
use xorcast_api::{ClipDetails, Publication};
use xorcast_harness::{NodeId, wait_until};
use xorcast_phone::Phone;

use super::*;
use crate::editor::generate_poster;

async fn publish_posters(cluster: &LocalCluster, poster_count: usize, size_bytes: usize) -> Result<()> {
    let clip = ClipContent { clip_id: String::new(), content: vec![1; 2000].into(), forecast_weight: 1.0 };
    let template = cluster.operator.upload_clip(clip).await?;
    let build_publication = |index| Publication {
        clip_id: format!("poster-{index}"),
        details: ClipDetails { poster: Some(generate_poster(index, size_bytes)), ..Default::default() },
        ..template.clone()
    };
    cluster.operator.api.publish_clips(&Vec::from_iter((0..poster_count).map(build_publication))).await?;
    cluster.operator.wait_for_allocation().await
}

async fn wait_for_listing(phone: &Phone, clip_count: usize) -> Result<()> {
    wait_until("the listing", TIMEOUT, || async { Ok(phone.get_catalog().list_clips().len() == clip_count) }).await
}

/// Reads the posters concurrently.
async fn assert_posters_are_served(phone: &Phone, poster_count: usize, size_bytes: usize) -> Result<()> {
    let assert_poster_is_served = async |index| -> Result<()> {
        let poster = phone.get_catalog().get_poster(&format!("poster-{index}")).await?.context("no poster")?;
        assert!(poster.data == generate_poster(index, size_bytes).data);
        Ok(())
    };
    try_join_all((0..poster_count).map(assert_poster_is_served)).await.map(drop)
}

/// Returns the bytes of the cache, and those of the posters.
fn measure_storage(cluster: &LocalCluster) -> (u64, u64) {
    let directory = cluster.phone_launcher.get_data_directory(PHONE);
    let measure_file = |path: std::path::PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
    let posters = std::fs::read_dir(directory.join("posters")).into_iter().flatten().flatten();
    (
        ["pieces", "index", "index.copy"].map(|name| measure_file(directory.join(name))).iter().sum(),
        posters.map(|entry| measure_file(entry.path())).sum(),
    )
}

#[tokio::test]
async fn posters_stay_within_the_quota_during_a_match_and_after_it_shrinks() -> Result<()> {
    const QUOTA_BYTES: u64 = 3_000_000;
    const POSTER_COUNT: usize = 20;
    const POSTER_BYTES: usize = 50_000;
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let phone = Phone::start(cluster.build_app_options(PHONE, QUOTA_BYTES)).await?;
    phone.set_fill_allowed(true);
    wait_until("the fill", TIMEOUT, || async { Ok(phone.get_status().fill.is_complete) }).await?;
    cluster.operator.start_match().await?;
    publish_posters(&cluster, POSTER_COUNT, POSTER_BYTES).await?;
    wait_for_listing(&phone, 2 + POSTER_COUNT).await?;
    assert_posters_are_served(&phone, POSTER_COUNT, POSTER_BYTES).await?;
    let (cache_bytes, poster_bytes) = measure_storage(&cluster);
    assert!(cache_bytes + poster_bytes <= QUOTA_BYTES, "{cache_bytes} + {poster_bytes} bytes");

    cluster.operator.api.set_phase(xorcast_api::Phase::Placement).await?;
    for (quota_bytes, expected_count) in [(QUOTA_BYTES, POSTER_COUNT), (520_000, 10), (QUOTA_BYTES, POSTER_COUNT)] {
        phone.set_quota(quota_bytes);
        let is_divided = || async {
            let (cache_bytes, poster_bytes) = measure_storage(&cluster);
            Ok(poster_bytes == (expected_count * POSTER_BYTES) as u64 && cache_bytes + poster_bytes <= quota_bytes)
        };
        wait_until("the division of the quota", Duration::from_secs(25), is_divided).await?;
        assert_posters_are_served(&phone, POSTER_COUNT, POSTER_BYTES).await?;
        assert!(is_divided().await?);
    }
    Ok(())
}

/// Phones select a replica at random, so about a third of them start at the paused one.
#[tokio::test]
async fn concurrent_reads_fail_over_from_a_paused_replica_once() -> Result<()> {
    const POSTER_COUNT: usize = 18;
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(0).await?;
    publish_posters(&cluster, POSTER_COUNT, 100).await?;
    let mut phones = Vec::new();
    for id in 0..12 {
        let phone = Phone::start(cluster.build_app_options(PhoneId(id), 0)).await?;
        wait_for_listing(&phone, POSTER_COUNT).await?;
        phones.push(phone);
    }
    let is_connected = || async { Ok(phones.iter().all(|phone| phone.get_status().connected_replica_count == 3)) };
    wait_until("the connections", TIMEOUT, is_connected).await?;
    cluster.pause_node(NodeId::Coordinator(2));
    try_join_all(phones.iter().map(|phone| assert_posters_are_served(phone, POSTER_COUNT, 100))).await.map(drop)
}

/// journal/bugs/damaged-poster-not-stored-again.md
#[tokio::test]
async fn fill_replaces_a_damaged_poster_of_the_right_length_within_a_full_quota() -> Result<()> {
    const POSTER_BYTES: usize = 50_000;
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(0).await?;
    publish_posters(&cluster, 1, POSTER_BYTES).await?;
    let expected = generate_poster(0, POSTER_BYTES).data;
    let directory = cluster.phone_launcher.get_data_directory(PHONE).join("posters");
    let path = directory.join(xorcast_coding::format_hash(&xorcast_coding::hash_bytes(&expected)));
    std::fs::create_dir_all(directory)?;
    std::fs::write(&path, [0; POSTER_BYTES])?;
    let phone = Phone::start(cluster.build_app_options(PHONE, 3 * POSTER_BYTES as u64 / 2)).await?;
    phone.set_fill_allowed(true);
    wait_until("the poster's repair", TIMEOUT, async || Ok(std::fs::read(&path)? == expected)).await
}
