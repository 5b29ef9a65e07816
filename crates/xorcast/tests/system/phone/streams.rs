//! Streams of the library, against a cluster.

use xorcast_harness::{NodeId, PhoneOptions, wait_until};
use xorcast_net::build_loopback_client;
use xorcast_phone::console::Command;
use xorcast_phone::{Phone, damage_cache};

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

#[tokio::test]
async fn stream_pins_its_version_through_a_replacement_and_a_takedown() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(1).await?;
    let (phone, client) = (start_app(&cluster, 0).await?, build_loopback_client());
    let replacement = cluster.operator.upload_clip(generate_clip("0", 1)).await?;
    cluster.operator.start_match().await?;
    cluster.pause_node(NodeId::Origin(0));
    let stream = phone.request_clip("0").wait_for_stream().await?;
    let response = client.get(&stream.url).send().await?;
    cluster.operator.api.publish_clips(&[replacement]).await?;
    cluster.operator.api.take_down_clips(&["0".to_owned()]).await?;
    cluster.recover_node(NodeId::Origin(0)).await?;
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
