//! A real MP4 travels from the publisher, by XOR between phones, to curl and ffmpeg. Needs both programs on the PATH.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tokio::process::Command;
use tokio::task::JoinSet;
use xorcast_harness::{ClusterOptions, LocalCluster, PhoneOptions};
use xorcast_phone::console::ClientEvent;
use xorcast_proto::{Geometry, PhoneId, VenueParameters};

use crate::{XORCAST, acquire_cluster_permit};

const CLIP_COUNT: usize = 8;
const CLIP_BYTES: u64 = 300_000;
const PHONE_COUNT: u32 = 30;
/// Each phone stores half of the library.
const QUOTA_BYTES: u64 = CLIP_COUNT as u64 * CLIP_BYTES / 2;
const FRAME_COUNT: usize = 75;

async fn read_output(directory: &Path, program: &str, arguments: &str) -> Result<Vec<u8>> {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).current_dir(directory).env("no_proxy", "127.0.0.1");
    let output = command.output().await.with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program} {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

/// Returns the hash of each decoded frame.
async fn decode_video(directory: &Path, input: &str) -> Result<Vec<String>> {
    let output =
        read_output(directory, "ffmpeg", &format!("-nostdin -v error -xerror -i {input} -f framemd5 -")).await?;
    Ok(String::from_utf8(output)?.lines().filter(|line| !line.starts_with('#')).map(str::to_owned).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn video_received_by_xor_matches_and_decodes() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters {
        cell_count: 1,
        phones_per_cell: PHONE_COUNT,
        typical_quota_bytes: QUOTA_BYTES,
        bus_mbit_s: 1.5,
        origin_mbit_s: 0.2,
        forecast_request_share: 1.0,
        forecast_burst_s: 1.0,
        tolerated_cell_outages: 0,
        geometry: Geometry::for_clip_size(CLIP_BYTES),
        ..VenueParameters::reference(50)
    };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    let directory = cluster.get_directory();
    std::fs::create_dir(directory.join("videos"))?;
    for index in 0..CLIP_COUNT {
        let source = format!("-f lavfi -i testsrc2=size=320x180,hue=h={} -frames:v {FRAME_COUNT}", index * 40);
        let encoding = "-c:v mpeg4 -b:v 800k -minrate 800k -maxrate 800k -bufsize 200k";
        read_output(directory, "ffmpeg", &format!("-nostdin {source} {encoding} videos/{index}.mp4")).await?;
    }
    read_output(directory, XORCAST, "clip publish videos --weight 1").await?;
    cluster.operator.wait_for_allocation().await?;

    let mut phones = Vec::new();
    for id in 0..PHONE_COUNT {
        phones.push(cluster.start_phone(PhoneOptions::new(PhoneId(id.into()), QUOTA_BYTES)).await?);
    }
    for phone in &mut phones {
        phone.wait_for_fill().await?;
    }
    cluster.operator.start_match().await?;

    let mut requests = JoinSet::new();
    for (index, mut phone) in phones.drain(..CLIP_COUNT).enumerate() {
        requests.spawn(async move { (index, phone.request_clip(&index.to_string()).await, phone) });
    }
    let mut coded_count = 0;
    for (index, event, phone) in &requests.join_all().await {
        let Ok(ClientEvent::Received(clip)) = event else { bail!("the request for clip {index} ended with {event:?}") };
        if clip.sources.xor <= clip.sources.plain + clip.sources.origin {
            continue;
        }
        coded_count += 1;
        let path = format!("videos/{index}.mp4");
        let url = format!("{}/clips/{index}", phone.gateway_url.as_ref().context("the phone has no gateway")?);
        let body = read_output(directory, "curl", &format!("--fail --silent --show-error {url}")).await?;
        assert!(body == std::fs::read(directory.join(&path))?, "clip {index} differs from the published file");
        let frames = decode_video(directory, &url).await?;
        assert_eq!(frames.len(), FRAME_COUNT);
        assert_eq!(frames, decode_video(directory, &path).await?);
    }
    assert!(coded_count > 0, "no phone received its clip mostly by XOR");
    Ok(())
}
