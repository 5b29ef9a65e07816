//! Streams of the library, against a cluster.

use std::time::Duration;

use tokio::sync::watch;
use xorcast_harness::{NodeId, PhoneOptions, wait_until};
use xorcast_net::build_loopback_client;
use xorcast_phone::console::Command;
use xorcast_phone::gateway::IDLE_DOWNLOAD_TIMEOUT;
use xorcast_phone::{Phone, damage_cache};

use super::current_version::start_proxy;
use super::*;

async fn start_app(cluster: &LocalCluster, quota_bytes: u64) -> Result<Phone> {
    let phone = Phone::start(cluster.build_app_options(PHONE, quota_bytes)).await?;
    phone.set_fill_allowed(true);
    tokio::time::timeout(TIMEOUT, phone.watch_status().wait_for(|status| status.fill.is_complete)).await??;
    Ok(phone)
}

/// Publishes the clip with the ID and the seed `seed` in several segments.
async fn publish_segmented_clip(cluster: &LocalCluster, seed: u64) -> Result<()> {
    std::fs::write(cluster.get_directory().join(seed.to_string()), generate_clip("", seed).content)?;
    let mut command = tokio::process::Command::new(XORCAST);
    command.args(["clip", "publish", &seed.to_string(), "--duration", "60"]).current_dir(cluster.get_directory());
    anyhow::ensure!(command.output().await?.status.success(), "cannot publish clip {seed}");
    cluster.operator.wait_for_allocation().await
}

/// Returns a phone without a cache, and the switch of its link to the origins' fetch ports. The link is down at first.
pub(super) async fn start_app_without_origin(cluster: &LocalCluster) -> Result<(Phone, watch::Sender<bool>)> {
    let mut options = cluster.build_app_options(PHONE, 0);
    let is_link_up = watch::Sender::new(false);
    for origin in &mut options.cluster.origins {
        origin.fetch_address = start_proxy(origin.fetch_address.to_string(), is_link_up.subscribe()).await?.into();
    }
    let phone = Phone::start(options).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    Ok((phone, is_link_up))
}

#[tokio::test]
async fn stream_pins_its_version_through_a_replacement_and_a_takedown() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let (phone, is_link_up) = start_app_without_origin(&cluster).await?;
    let client = build_loopback_client();
    let replacement = cluster.operator.upload_clip(generate_clip("0", 1)).await?;
    cluster.operator.start_match().await?;
    let stream = phone.request_clip("0").wait_for_stream().await?;
    let response = client.get(&stream.url).send().await?;
    cluster.operator.api.publish_clips(&[replacement]).await?;
    cluster.operator.api.take_down_clips(&["0".to_owned()]).await?;
    is_link_up.send_replace(true);
    assert!(response.bytes().await? == generate_clip("0", 0).content);

    let url = stream.url.clone();
    assert_eq!(client.get(format!("{}/clips/0", phone.get_gateway_url())).send().await?.status(), 404);
    assert!(client.get(&url).send().await?.bytes().await? == generate_clip("0", 0).content);
    drop(stream);
    wait_until("the release", TIMEOUT, async || Ok(client.head(&url).send().await?.status() == 404)).await
}

#[tokio::test]
async fn swiping_through_a_feed_never_reaches_the_limit_on_open_requests() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    // A phone can have 8 clips of this size open.
    let clip_count = 12;
    let cluster = start_cluster(clip_count).await?;
    let phone = start_app(&cluster, 0).await?;
    cluster.operator.start_match().await?;
    for index in 0..clip_count {
        drop(phone.request_clip(&index.to_string()).wait_for_stream().await?);
        let response = build_loopback_client().get(format!("{}/clips/{index}", phone.get_gateway_url())).send().await?;
        assert_eq!(response.status(), 200);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupting_senders_and_a_damaged_cache_get_no_wrong_byte_to_a_player() -> Result<()> {
    const CLIP_COUNT: u64 = 3;
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(0).await?;
    for seed in 0..CLIP_COUNT {
        publish_segmented_clip(&cluster, seed).await?;
    }
    let (library_bytes, mut peers) = (CLIP_COUNT * CLIP_BYTES as u64, Vec::new());
    for id in 2..6 {
        let mut peer = cluster.start_phone(PhoneOptions::new(PhoneId(id), 2 * library_bytes)).await?;
        peer.wait_for_fill().await?;
        if id % 2 == 0 {
            peer.send_command(Command::CorruptPayloads);
        }
        peers.push(peer);
    }
    let phone = start_app(&cluster, library_bytes / 3).await?;
    cluster.operator.start_match().await?;
    for id in [PHONE, PhoneId(3)] {
        assert!(damage_cache(&cluster.phone_launcher.get_data_directory(id), 0.1, 1)? > 0);
    }
    let mut peer_bytes = 0;
    for seed in 0..CLIP_COUNT {
        let stream = phone.request_clip(&seed.to_string()).wait_for_stream().await?;
        let body = build_loopback_client().get(&stream.url).timeout(TIMEOUT).send().await?.bytes().await?;
        assert!(body == generate_clip("", seed).content, "clip {seed} has a wrong byte");
        peer_bytes += stream.wait_for_clip().await?.source_bytes.plain;
    }
    assert!(peer_bytes > 0);
    Ok(())
}

/// Returns the `url` of a listed clip, once the listing has `version` of it.
async fn wait_for_catalog_url(phone: &Phone, clip_id: &str, version: u32) -> Result<String> {
    let find_clip = || phone.get_catalog().find_clip(clip_id).filter(|clip| clip.version == version);
    wait_until("the listing", TIMEOUT, async || Ok(find_clip().is_some())).await?;
    Ok(find_clip().unwrap().url)
}

#[tokio::test]
async fn catalog_url_is_admitted_once_and_serves_its_version_until_a_takedown() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let (phone, is_link_up) = start_app_without_origin(&cluster).await?;
    let client = build_loopback_client();
    let [url, unread_url] = [wait_for_catalog_url(&phone, "0", 1).await?, wait_for_catalog_url(&phone, "1", 1).await?];
    let mut replacements = Vec::new();
    for clip_id in ["0", "1"] {
        replacements.push(cluster.operator.upload_clip(generate_clip(clip_id, 7)).await?);
    }
    cluster.operator.start_match().await?;

    // The player leaves before the first byte, for longer than a download of `/clips/{id}` would last.
    assert_eq!(client.get(&url).send().await?.status(), 200);
    cluster.operator.api.publish_clips(&replacements).await?;
    tokio::time::sleep(IDLE_DOWNLOAD_TIMEOUT + Duration::from_millis(200)).await;
    is_link_up.send_replace(true);
    let new_url = wait_for_catalog_url(&phone, "0", 2).await?;
    wait_until("an acceptance", TIMEOUT, async || Ok(client.get(&new_url).send().await?.status() != 503)).await?;
    assert!(client.get(&new_url).send().await?.bytes().await? == generate_clip("0", 7).content);
    assert_eq!(client.get(&unread_url).send().await?.status(), 404);

    // More reads than a phone's rate limit admits.
    let content = generate_clip("0", 0).content;
    for offset in (0..300).map(|index| index * 1000) {
        let response = client.get(&url).header("range", format!("bytes={offset}-{}", offset + 999)).send().await?;
        assert_eq!(response.headers()["xorcast-version"], "1");
        assert_eq!(response.bytes().await?, content[offset..offset + 1000]);
    }
    cluster.operator.api.take_down_clips(&["0".to_owned()]).await?;
    for url in [url, new_url] {
        wait_until("the takedown", TIMEOUT, async || Ok(client.get(&url).send().await?.status() == 404)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn head_is_answered_without_an_admission() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(1).await?;
    let (phone, client) = (start_app(&cluster, 0).await?, build_loopback_client());
    let catalog_url = wait_for_catalog_url(&phone, "0", 1).await?;
    cluster.operator.api.set_phase(xorcast_api::Phase::Closed).await?;
    assert_eq!(client.get(&catalog_url).send().await?.headers()["xorcast-refusal"], "closed");
    for url in [catalog_url, format!("{}/clips/0", phone.get_gateway_url())] {
        assert_eq!(client.head(url).send().await?.headers()["content-length"], CLIP_BYTES.to_string());
    }
    assert_eq!(client.head(format!("{}/streams/0", phone.get_gateway_url())).send().await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn prefetched_start_is_readable_while_the_origin_is_paused_and_positions_are_validated() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(0).await?;
    publish_segmented_clip(&cluster, 0).await?;
    let (phone, client) = (start_app(&cluster, 0).await?, build_loopback_client());
    cluster.operator.start_match().await?;
    let prefetch_url = format!("{}/prefetch/0", phone.get_gateway_url());
    assert_eq!(client.get(&prefetch_url).send().await?.status(), 405);
    assert_eq!(client.post(&prefetch_url).send().await?.status(), 204);
    tokio::time::sleep(Duration::from_secs(3)).await;

    cluster.pause_node(NodeId::Origin(0));
    let (stream, content) = (phone.request_clip("0").wait_for_stream().await?, generate_clip("", 0).content);
    assert!(tokio::time::timeout(TIMEOUT, stream.read_bytes(0, 50_000)).await?? == content[..50_000]);
    for (query, status) in [("position_s=48", 204), ("position_s=1e18", 204), ("position_s=-1", 400), ("", 400)] {
        assert_eq!(client.post(format!("{}?{query}", stream.url)).send().await?.status(), status, "{query}");
    }
    cluster.recover_node(NodeId::Origin(0)).await?;
    assert!(stream.read_bytes(2_400_000, 1000).await? == content[2_400_000..2_401_000]);
    Ok(())
}
