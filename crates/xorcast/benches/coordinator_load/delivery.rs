//! Halftime on one of two surviving replicas. Only the phones of its own cells connect to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;
use xorcast_cluster::ClusterSetup;
use xorcast_config::ServerRole;
use xorcast_harness::{LocalCluster, NodeId, ProcessKind};
use xorcast_net::{Scope, build_https_client};
use xorcast_proto::{CellId, PhoneId, ReplicaIndex};

use crate::PHONES_PER_CELL;
use crate::cell_model::{CellModel, Inbox, ModelPhone};
use crate::scripted_phone::ScriptedPhone;

/// 21 cells stay below a limit of 20,000 open files.
const PRESENT_PHONES_PER_CELL: u64 = 940;

/// Cumulative values by series name.
type Sample = BTreeMap<String, f64>;

pub async fn measure_delivery(cluster: &mut LocalCluster) -> Result<()> {
    cluster.kill_node(NodeId::Coordinator(2)).await;
    cluster.operator.start_match().await?;
    let is_own_cell = |&cell: &CellId| {
        xorcast_control::list_successors(cell, 3).find(|replica| replica.0 != 2) == Some(ReplicaIndex(0))
    };
    let cells = (0..cluster.setup.config.venue.cell_count).map(CellId).filter(is_own_cell);
    let mut models = JoinSet::new();
    for result in JoinSet::from_iter(cells.map(|cell| connect_cell(cluster.setup.clone(), cell))).join_all().await {
        let (model, inbox) = result?;
        models.spawn(model.run(inbox, Duration::from_secs(14)));
    }
    sleep(Duration::from_secs(4)).await;
    measure_interval(cluster, "idle", Duration::from_secs(10)).await?;
    sleep(Duration::from_secs(25)).await;
    measure_interval(cluster, "peak", Duration::from_secs(65)).await
}

async fn connect_cell(setup: Arc<ClusterSetup>, cell: CellId) -> Result<(CellModel, Inbox)> {
    let (inbox_sender, inbox) = mpsc::unbounded_channel();
    let mut phones = Vec::new();
    for (index, id) in (u64::from(cell.0) * PHONES_PER_CELL..).take(PRESENT_PHONES_PER_CELL as usize).enumerate() {
        let mut phone = ScriptedPhone::connect(&setup, 0, PhoneId(id)).await?;
        let assignment = phone.request_assignment(cell).await?;
        phones.push(ModelPhone::new(phone.writer.spawn_sender(1 << 20), assignment));
        let inbox_sender = inbox_sender.clone();
        tokio::spawn(async move {
            while phone.reader.receive().await.is_ok_and(|message| inbox_sender.send((index, message)).is_ok()) {}
        });
    }
    Ok((CellModel::new(setup.config.venue.clone(), cell, phones), inbox))
}

async fn take_sample(cluster: &LocalCluster) -> Result<Sample> {
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Viewer));
    let client = build_https_client(config, ServerRole::Coordinator, Some(&token))?;
    let text = client.get(config.coordinators[0].api_address.format_url("/metrics")).send().await?.text().await?;
    let series = text.lines().filter_map(|line| line.strip_prefix("xorcast_")?.rsplit_once(' '));
    let cpu_series = ("cpu_s".to_owned(), cluster.measure_usage()[&ProcessKind::Coordinator].cpu_s);
    Ok(series.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).chain([cpu_series]).collect())
}

async fn measure_interval(cluster: &LocalCluster, description: &str, duration: Duration) -> Result<()> {
    let (first, start_time) = (take_sample(cluster).await?, Instant::now());
    sleep(duration).await;
    let (last, duration_s) = (take_sample(cluster).await?, start_time.elapsed().as_secs_f64());
    let list_rates = |prefix: String| {
        last.iter()
            .filter_map(move |(name, value)| Some((name.strip_prefix(&prefix)?, name, value)))
            .map(|(suffix, name, value)| (suffix, (value - first.get(name).unwrap_or(&0.0)) / duration_s))
    };
    let get_rate = |prefix: &str| list_rates(prefix.to_owned()).map(|(_, rate)| rate).sum::<f64>();
    let get_p99_bound_ms = |name: &str| {
        let threshold = 0.99 * get_rate(&format!("{name}_count"));
        let buckets = list_rates(format!("{name}_bucket{{le=\"")).filter(|&(_, rate)| rate >= threshold && rate > 0.0);
        1e3 * buckets.map(|(suffix, _)| suffix.trim_end_matches("\"}").parse().unwrap()).fold(f64::NAN, f64::min)
    };
    let phone_count = last["connected_phones"];
    println!("{description}: {} cells, {phone_count} connections", last["planned_cells"]);
    for (label, value) in [
        ("cores, both replicas together", get_rate("cpu_s")),
        ("cores in cell controllers", get_rate("cell_busy_seconds")),
        ("MB peak memory", cluster.measure_usage()[&ProcessKind::Coordinator].peak_resident_bytes as f64 / 1e6),
        ("control bytes/s per phone", get_rate("control_bytes") / phone_count),
        ("messages/s", get_rate("control_messages")),
        ("orders/s", get_rate("orders")),
        ("transmissions/s", get_rate("transmissions")),
        ("µs per transmission", 1e6 * get_rate("round_planning_seconds_sum") / get_rate("transmissions")),
        ("ms bound on p99 round planning", get_p99_bound_ms("round_planning_seconds")),
        ("CPU µs per transmission", 1e6 * get_rate("round_cpu_seconds_sum") / get_rate("transmissions")),
        ("ms bound on p99 round CPU", get_p99_bound_ms("round_cpu_seconds")),
        ("ms bound on p99 round delay", get_p99_bound_ms("round_delay_seconds")),
        ("% of rounds with reduced effort", 100.0 * get_rate("reduced") / get_rate("round_planning_seconds_count")),
        ("ms bound on p99 commit", get_p99_bound_ms("commit_seconds")),
        ("accepted/s", get_rate("planner_decisions_total{decision=\"accepted")),
        ("refused/s", get_rate("planner_decisions_total{decision=\"refused")),
        ("late/s", get_rate("requests_total{event=\"completed_late")),
        ("takeovers and elections", duration_s * (get_rate("takeovers") + get_rate("raft_term"))),
    ] {
        if value > 0.0 {
            println!("{value:>12.2} {label}");
        }
    }
    Ok(())
}
