//! Single phones against a cluster of real processes.

mod app_api;
mod cache_faults;
mod channels;
mod current_version;
#[cfg(target_os = "linux")]
mod damaged_copies;
mod expiries;
mod fill_changes;
pub mod network_change;
mod offline_plays;
mod plays;
mod posters;
mod revocation;
mod stale_replica;
mod storage_recovery;
mod streams;
mod takedowns;

use std::time::Duration;

use anyhow::{Context, Result};
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster};
use xorcast_proto::{Holding, PhoneId, VenueParameters};

use crate::{XORCAST, acquire_cluster_permit};

const PHONE: PhoneId = PhoneId(1);
const CLIP_BYTES: usize = 3_000_000;
const TIMEOUT: Duration = Duration::from_secs(120);

fn generate_clip(clip_id: &str, seed: u64) -> ClipContent {
    let mut content = vec![0; CLIP_BYTES];
    fastrand::Rng::with_seed(seed).fill(&mut content);
    ClipContent { clip_id: clip_id.to_owned(), content: content.into(), forecast_weight: 1.0 }
}

/// Starts a one-cell venue whose clips have the IDs and seeds 0 to `clip_count - 1`.
async fn start_cluster(clip_count: u64) -> Result<LocalCluster> {
    let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    cluster.operator.publish_clips((0..clip_count).map(|seed| generate_clip(&seed.to_string(), seed))).await?;
    Ok(cluster)
}

async fn get_recorded_holdings(cluster: &LocalCluster) -> Result<Vec<Holding>> {
    Ok(cluster.operator.api.get_phone_placement(PHONE).await?.context("the phone is not enrolled")?.holdings)
}

async fn count_recorded_bytes(cluster: &LocalCluster) -> Result<u64> {
    let count_pieces = |holding: &Holding| u64::from(holding.prefix_length) - holding.retracted.len() as u64;
    let piece_count: u64 = get_recorded_holdings(cluster).await?.iter().map(count_pieces).sum();
    Ok(piece_count * cluster.setup.config.venue.geometry.piece_bytes())
}

fn count_disk_bytes(cluster: &LocalCluster) -> Result<u64> {
    std::fs::read_dir(cluster.phone_launcher.get_data_directory(PHONE))?.map(|entry| Ok(entry?.metadata()?.len())).sum()
}
