//! The coordinator's live totals agree with report.json, which comes from the clients' own records.

use std::time::Duration;

use anyhow::{Result, ensure};
use xorcast_api::DASHBOARD_PATH;
use xorcast_config::ServerRole;
use xorcast_harness::{LocalCluster, Run, RunOptions, wait_until};
use xorcast_net::{Claims, Scope, Token, build_https_client};
use xorcast_proto::{RefusalReason, RequestCounts};
use xorcast_workload::{Event, EventKind, Outcome, RequestRecord, read_records};

use crate::faults::{SCALE, build_workload, get_compact_venue};
use crate::{XORCAST, acquire_cluster_permit};

const TIMEOUT: Duration = Duration::from_secs(60);
/// The phone's and the client's times of one event differ by less than this.
const TIME_TOLERANCE_S: f64 = 0.25;

/// Returns the concatenated responses of all replicas.
async fn fetch_from_replicas(cluster: &LocalCluster, path: &str) -> Result<String> {
    let token = Token::issue(Claims::new(Scope::Viewer, TIMEOUT), &cluster.setup.coordinator.token_key);
    let client = build_https_client(&cluster.setup.config, ServerRole::Coordinator, Some(&token))?;
    let mut text = String::new();
    for node in &cluster.setup.config.coordinators {
        text += &client.get(node.api_address.format_url(path)).send().await?.text().await?;
    }
    Ok(text)
}

fn sum_metric(metrics: &str, prefix: &str) -> f64 {
    let lines = metrics.lines().filter_map(|line| line.strip_prefix("xorcast_")?.strip_prefix(prefix));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_match_the_report_after_a_radio_outage_and_a_lost_majority() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut workload = build_workload(get_compact_venue(), "quorum-loss@2+5 leader-wipe@16+4");
    workload.scenario.deadline_s = 10.0;
    workload.scenario.low_rendition_ratio = 0.125;
    // Neither the radio nor the origin works for longer than the deadline, so every request that is open then is late.
    let faults = [
        (11.0, EventKind::BusRate { cell: None, mbit_s: 0.0 }),
        (11.0, EventKind::OriginCrash { origin: 0 }),
        (23.0, EventKind::OriginRecover),
        (28.0, EventKind::BusRate { cell: None, mbit_s: workload.scenario.bus_mbit_s }),
    ];
    workload.events.extend(faults.map(|(time_s, kind)| Event { time_s, kind }));
    workload.events.sort_by(|first, second| first.time_s.total_cmp(&second.time_s));
    let (workload, directory) = (workload.apply_scale(SCALE)?, tempfile::tempdir()?);
    let options = RunOptions { output_directory: Some(directory.path().to_owned()), ..RunOptions::new(XORCAST) };
    let mut run = Run::start(workload.clone(), options).await?;
    let figures = run.replay_workload().await?.unwrap().figures;

    let records: Vec<RequestRecord> = read_records(directory.path())?;
    let completed = workload.list_requests().zip(&records).filter(|(_, record)| record.outcome == Outcome::Completed);
    let waits_s: Vec<_> = completed.map(|((start_s, ..), record)| record.finished_at_s.unwrap() - start_s).collect();
    let is_borderline = |wait_s: &&f64| (*wait_s - workload.scenario.deadline_s).abs() < TIME_TOLERANCE_S;
    let borderline_count = waits_s.iter().filter(is_borderline).count() as u64;
    let late_count = figures.request_count - figures.played_count - figures.refused_count;
    assert!(late_count > borderline_count && (1..figures.played_count).contains(&figures.served_count), "{figures:?}");

    wait_until("the phones' reports", TIMEOUT, async || {
        let totals = RequestCounts::sum_counts(&run.cluster.operator.api.list_request_counts().await?);
        let counts = [totals.count_settled(), totals.refused_count, totals.waits.count_durations()];
        ensure!(
            counts == [figures.request_count, figures.refused_count, waits_s.len() as u64],
            "{totals:?} {figures:?}"
        );
        assert!(totals.late_count.abs_diff(late_count) <= borderline_count, "{totals:?} {figures:?}");
        assert!(totals.served_count.abs_diff(figures.served_count) <= borderline_count, "{totals:?} {figures:?}");
        assert!(totals.refusal_counts[&RefusalReason::Unavailable] > 0);
        assert_eq!(totals.source_bytes, figures.source_bytes);
        let startup_s = totals.startups.get_quantile(0.5).unwrap().as_secs_f64();
        let tolerance_s = 0.1 * startup_s + TIME_TOLERANCE_S;
        assert!(
            totals.late_count != late_count || (startup_s - figures.startup_p50_s).abs() < tolerance_s,
            "{startup_s} {figures:?}"
        );

        let metrics = fetch_from_replicas(&run.cluster, "/metrics").await?;
        let events = ["completed_on_time", "completed_late", "refused"];
        let sums = events.map(|event| sum_metric(&metrics, &format!("requests_total{{event=\"{event}")) as u64);
        ensure!(sums == [totals.count_played(), totals.late_count, totals.refused_count], "{metrics}");
        let pages = fetch_from_replicas(&run.cluster, DASHBOARD_PATH).await?;
        let played_text = format!("Played</dt><dd>{:.1}%", 100.0 * totals.count_played() as f64 / counts[0] as f64);
        Ok(pages.matches(&played_text).count() == 3)
    })
    .await
}
