//! `xorcast demand` against a cluster of real processes.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use xorcast_api::{ClipDemand, Phase};
use xorcast_harness::{ClusterOptions, LocalCluster, PhoneOptions, ProcessKind, wait_until};
use xorcast_proto::{PhoneId, VenueParameters};

use crate::dashboard::create_clip;
use crate::{XORCAST, acquire_cluster_permit};

const FORMULA_ID: &str = "=1+1, \"ゴール\"";

/// Returns the standard output, or the standard error as the error.
async fn run_command(cluster: &LocalCluster, arguments: &[&str]) -> Result<String> {
    let mut command = tokio::process::Command::new(XORCAST);
    command.args(arguments).arg("--config").arg(cluster.get_config_path()).current_dir(cluster.get_directory());
    let output = command.output().await?;
    ensure!(output.status.success(), String::from_utf8(output.stderr)?);
    Ok(String::from_utf8(output.stdout)?)
}

#[tokio::test]
async fn counts_survive_restarts_and_become_the_next_forecast() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let mut cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    let clip_ids = [FORMULA_ID, "save", "advert", "removed"];
    cluster.operator.publish_clips(clip_ids.map(create_clip)).await?;
    cluster.operator.start_match().await?;
    let export = ["demand", "--export", "next.csv"];
    assert!(
        run_command(&cluster, &export).await.unwrap_err().to_string().contains("no clip of the catalog was requested")
    );

    // Phone 1 runs twice, and repeats its request.
    let mut phones = Vec::new();
    for (phone_id, requests) in [(1, [FORMULA_ID, FORMULA_ID]), (1, [FORMULA_ID, "removed"]), (2, [FORMULA_ID, "save"])]
    {
        if let Some(phone) = phones.pop_if(|_| phone_id == 1) {
            xorcast_harness::PhoneProcess::kill(phone).await;
        }
        let mut phone = cluster.start_phone(PhoneOptions::new(PhoneId(phone_id), 30_000_000)).await?;
        phone.wait_for_fill().await?;
        for clip_id in requests {
            phone.request_clip(clip_id).await?;
        }
        phones.push(phone);
    }
    let list_counts = async |cluster: &LocalCluster| -> Result<Vec<(String, u64, u64)>> {
        let clips: Vec<ClipDemand> = serde_json::from_str(&run_command(cluster, &["demand", "--json"]).await?)?;
        Ok(clips
            .into_iter()
            .map(|clip| (clip.clip_id, clip.counts.requested_count, clip.counts.original_count))
            .collect())
    };
    let expected =
        [(FORMULA_ID, 2), ("removed", 1), ("save", 1), ("advert", 0)].map(|(id, count)| (id.to_owned(), count, count));
    wait_until("the counts", Duration::from_secs(60), async || Ok(list_counts(&cluster).await? == expected)).await?;

    for node in cluster.list_nodes(ProcessKind::Coordinator) {
        cluster.kill_node(node).await;
    }
    cluster.recover_nodes(ProcessKind::Coordinator, false).await?;
    cluster.wait_until_ready().await?;
    cluster.operator.api.set_phase(Phase::Placement).await?;
    run_command(&cluster, &["clip", "take-down", "removed"]).await?;
    assert_eq!(list_counts(&cluster).await?, expected);

    assert!(run_command(&cluster, &export).await?.contains("taken down"));
    assert!(std::fs::read_to_string(cluster.get_directory().join("next.csv"))?.contains("\n\"'=1+1"));
    run_command(&cluster, &["clip", "forecast", "next.csv"]).await?;
    let clips = cluster.operator.api.list_clips().await?;
    let weights: BTreeMap<_, _> = clips.iter().map(|clip| (clip.clip_id.as_str(), clip.forecast_weight)).collect();
    assert_eq!(weights, [(FORMULA_ID, 2.5), ("save", 1.5), ("advert", 0.5)].into());
    Ok(())
}
