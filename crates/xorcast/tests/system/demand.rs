//! `xorcast demand` against a cluster of real processes.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use xorcast_api::{CellForecast, ClipDemand, Phase};
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, PhoneOptions, ProcessKind, wait_until};
use xorcast_proto::{CellId, PhoneId, VenueParameters};

use crate::dashboard::create_clip;
use crate::shell::{assign_free_ports, run_script};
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
        // The phase `placement` would wait for the expiry of a request that a kill leaves open.
        let is_idle = async || Ok(cluster.operator.api.get_status().await?.open_request_count == 0);
        wait_until("the end of the requests", Duration::from_secs(60), is_idle).await?;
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

    // A rehearsal of one request follows, and then the publication of a new clip.
    cluster.operator.start_match().await?;
    phones[0].request_clip("advert").await?;
    let is_counted = async || Ok(list_counts(&cluster).await?[0] == ("advert".to_owned(), 1, 1));
    wait_until("the rehearsal's count", Duration::from_secs(60), is_counted).await?;
    cluster.operator.api.set_phase(Phase::Placement).await?;
    cluster.operator.publish_clips([ClipContent { forecast_weight: 100.0, ..create_clip("derby") }]).await?;
    let matches = run_command(&cluster, &["demand", "--list-matches"]).await?;
    let rows: Vec<Vec<_>> = matches.lines().skip(1).map(|line| line.split_whitespace().take(3).collect()).collect();
    assert_eq!(rows, [["1", "ended", "4"], ["2", "ended", "1"], ["3", "current", "0"]]);
    let error = run_command(&cluster, &["demand", "--match", "4"]).await.unwrap_err().to_string();
    assert!(error.contains("no counts of match 4 are kept"), "{error}");

    assert!(run_command(&cluster, &[&export[..], &["--match", "1"]].concat()).await?.contains("taken down"));
    assert!(std::fs::read_to_string(cluster.get_directory().join("next.csv"))?.contains("\n\"'=1+1"));
    run_command(&cluster, &["clip", "take-down", "save"]).await?;
    run_command(&cluster, &["clip", "forecast", "next.csv"]).await?;
    let clips = cluster.operator.api.list_clips().await?;
    let weights: BTreeMap<_, _> = clips.iter().map(|clip| (clip.clip_id.as_str(), clip.forecast_weight)).collect();
    assert_eq!(weights, [(FORMULA_ID, 1.6667), ("advert", 0.33333), ("derby", 100.0)].into());

    // The export also accompanies a publication of other files.
    std::fs::write(cluster.get_directory().join("removed.bin"), "again")?;
    run_command(&cluster, &["clip", "publish", "removed.bin", "--forecast", "next.csv"]).await?;
    run_command(&cluster, &["clip", "publish", "removed.bin", "--id", "save"]).await?;
    std::fs::write(cluster.get_directory().join("typo.csv"), "clip_id,forecast_weight\nsafe,7\nadvert,7")?;
    let error = run_command(&cluster, &["clip", "publish", "removed.bin", "--id", "new", "--csv", "typo.csv"])
        .await
        .unwrap_err();
    assert!(error.to_string().contains("clip \"safe\" is not in the catalog"), "{error}");
    let clips = cluster.operator.api.list_clips().await?;
    let weights: Vec<_> = clips.iter().map(|clip| clip.forecast_weight).collect();
    assert_eq!(weights, [1.6667, 0.33333, 100.0, 1.0, 1.0]);
    Ok(())
}

#[tokio::test]
async fn section_s_demand_becomes_the_forecast_of_its_cells() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 2, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    cluster.operator.publish_clips(["home", "away"].map(create_clip)).await?;
    let mut phones = Vec::new();
    for cell in [0, 1].map(CellId) {
        let options = PhoneOptions::new(PhoneId(u64::from(cell.0) + 1), 30_000_000);
        phones.push(cluster.start_phone(PhoneOptions { ticket_cell: cell, ..options }).await?);
    }
    for (phone, clip_id) in phones.iter_mut().zip(["home", "away"]) {
        phone.wait_for_fill().await?;
        phone.request_clip(clip_id).await?;
    }
    let api = cluster.operator.api.clone();
    let is_counted = async || Ok(api.list_matches().await?[0].viewer_count == 2);
    wait_until("the counts", Duration::from_secs(60), is_counted).await?;

    run_command(&cluster, &["demand", "--match", "1", "--export", "next.csv", "--section", "1"]).await?;
    run_command(&cluster, &["clip", "forecast", "next.csv"]).await?;
    let create_forecast = |(clip_id, forecast_weight): (&str, f64)| CellForecast {
        cell: CellId(1),
        clip_id: clip_id.to_owned(),
        forecast_weight,
    };
    let expected = [("away", 1.5), ("home", 0.5)].map(create_forecast);
    assert_eq!(api.list_cell_forecasts().await?, expected);
    assert_eq!(Vec::from_iter(api.list_clips().await?.iter().map(|clip| clip.forecast_weight)), [0.5, 1.5]);
    cluster.operator.wait_for_allocation().await?;

    let import_rows = async |rows: &str| {
        std::fs::write(cluster.get_directory().join("cells.csv"), format!("cell,clip_id,forecast_weight\n{rows}"))?;
        run_command(&cluster, &["clip", "forecast", "cells.csv"]).await
    };
    for (rows, cause) in
        [("2,home,1", "cell 2 does not exist"), ("0,home,1\n,typo,1", "\"typo\" is not in the catalog")]
    {
        let error = import_rows(rows).await.unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
        assert_eq!(api.list_cell_forecasts().await?, expected);
    }
    import_rows(",home,1").await?;
    assert_eq!(api.list_cell_forecasts().await?, []);
    Ok(())
}

#[tokio::test]
async fn phone_counts_once_across_key_rotations() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    run_script(directory.path(), "xorcast init --cells 1 --phones-per-cell 2 --typical-clip-bytes 6000");
    assign_free_ports(directory.path());
    let script = r#"
        start_servers() {
            for index in 0 1 2; do xorcast coordinator --index $index & done
            for index in 0 1; do xorcast origin --index $index & done
            xorcast radio &
            until xorcast status | grep '2 of 2 running'; do sleep 0.2; done
        }
        # Reports keep their order, so a count of the second clip shows that the first request has been recorded.
        request_clips() {
            xorcast token issue phone --phone-id 1 > phone.token
            xorcast phone --token-file phone.token --data-directory phone < /dev/null > $1.events &
            until url=$(grep -om1 'http://[^"]*' $1.events); do sleep 0.2; done
            for clip in goal $1; do until curl -fsS $url/clips/$clip > /dev/null; do sleep 0.2; done; done
            until xorcast demand | grep -E "^$1 +1 "; do sleep 0.2; done
            xorcast demand | grep -E '^goal +1 +1 +0 +0 '
        }
        start_servers
        for clip in goal first second third; do seq -f "$clip %g" 500 > $clip.bin; done
        xorcast clip publish *.bin
        xorcast phase live
        request_clips first
        for clip in second third; do
            xorcast phase closed
            [[ $clip == second ]] || xorcast keys retire
            xorcast keys rotate; xorcast phase live
            kill $(jobs -pr); wait
            start_servers
            request_clips $clip
        done
        kill $(jobs -pr); wait
    "#;
    run_script(directory.path(), script);
}
