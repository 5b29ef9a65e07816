//! `xorcast rehearse`

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;
use tokio::task::JoinSet;
use xorcast_api::{ApiClient, ApiError, RehearsalCounts, RehearsalPlan, RehearsalStatus};
use xorcast_config::ClusterConfig;
use xorcast_dashboard::format_share;
use xorcast_net::generate_random_bytes;
use xorcast_proto::ReplicaIndex;

use crate::api_command::{ApiArguments, block_on, format_table};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Covers the way of the last invitation to its phone, and that of the answer.
const ANSWER_DELAY: Duration = Duration::from_secs(2);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// Invite this share of the connected phones, from 0 to 1 [default: what gives `forecast_request_share` after the
    /// forecast refusals].
    #[arg(long)]
    share: Option<f64>,
    /// Spread the requests over this time [default: `forecast_burst_s`].
    #[arg(long, value_name = "DURATION")]
    burst: Option<humantime::Duration>,
    #[command(flatten)]
    api: ApiArguments,
}

#[derive(Serialize)]
struct Report {
    /// The requests of a match's burst, according to the configuration.
    forecast_request_count: u64,
    total: RehearsalCounts,
    cells: Vec<RehearsalCounts>,
}

pub fn run(Arguments { share, burst, api }: Arguments) -> anyhow::Result<()> {
    let (config, token) = api.load_latest_credentials()?;
    let client = ApiClient::for_cluster(&config, &token)?;
    let report = block_on(async {
        let config = ClusterConfig::parse_known_keys(&client.get_config().await?)?;
        let venue = &config.venue;
        let plan = RehearsalPlan {
            rehearsal_id: u64::from_le_bytes(generate_random_bytes()) >> (u64::BITS - f64::MANTISSA_DIGITS),
            invited_share: share
                .unwrap_or((venue.forecast_request_share / (1.0 - venue.forecast_refusal_share)).min(1.0)),
            burst_s: burst.map_or(venue.forecast_burst_s, |burst| burst.as_secs_f64()),
        };
        let cells = run_rehearsal(&ApiClient::for_cluster(&config, &token)?, &config, plan).await?;
        let phone_count = f64::from(venue.cell_count) * f64::from(venue.phones_per_cell);
        let forecast_request_count = (phone_count * venue.forecast_request_share).round() as u64;
        anyhow::Ok(Report { forecast_request_count, total: sum_counts(&cells), cells })
    })??;
    api.print_result(&report, format_report)?;
    ensure!(report.total.count_requests() > 0, "no phone has made a request; it must be connected, with consent");
    Ok(())
}

/// Returns the counts by cell. A phone answers only one replica, so the counts need all of them.
async fn run_rehearsal(
    client: &ApiClient,
    config: &ClusterConfig,
    plan: RehearsalPlan,
) -> anyhow::Result<Vec<RehearsalCounts>> {
    let query_replicas = async |plan: Option<RehearsalPlan>| {
        let query_replica = |replica| {
            let client = client.clone();
            async move { client.query_rehearsal(replica, plan.as_ref(), QUERY_TIMEOUT).await }
        };
        let queries = JoinSet::from_iter((0..config.coordinators.len() as u8).map(ReplicaIndex).map(query_replica));
        queries.join_all().await.into_iter().collect::<Result<Vec<RehearsalStatus>, ApiError>>()
    };
    query_replicas(None).await?;
    let (mut statuses, mut invited_at) = (query_replicas(Some(plan)).await?, Instant::now());
    eprintln!("inviting {:.0}% of the connected phones within {} s", 100.0 * plan.invited_share, plan.burst_s);
    loop {
        for status in &statuses {
            ensure!(!status.is_aborted, "the rehearsal has ended early, because the phase has changed");
            let is_current = status.rehearsal_id == Some(plan.rehearsal_id);
            ensure!(is_current, "a replica has restarted, or has begun another rehearsal");
            invited_at = if status.is_inviting { Instant::now() } else { invited_at };
        }
        let sum_cell = |index| sum_counts(statuses.iter().filter_map(|status| status.cells.get(index)));
        let cells = Vec::from_iter((0..config.venue.cell_count as usize).map(sum_cell));
        let request_wait = if sum_counts(&cells).open_count > 0 { config.venue.get_deadline() } else { Duration::ZERO };
        if invited_at.elapsed() > POLL_INTERVAL + ANSWER_DELAY + request_wait {
            return Ok(cells);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        statuses = query_replicas(None).await?;
    }
}

fn sum_counts<'a>(parts: impl IntoIterator<Item = &'a RehearsalCounts>) -> RehearsalCounts {
    parts.into_iter().fold(RehearsalCounts::default(), RehearsalCounts::add_counts)
}

fn format_report(Report { forecast_request_count, total, cells }: &Report) -> String {
    let format_row = |(name, counts): (String, &RehearsalCounts)| {
        let RehearsalCounts { declined_count, open_count, refused_count, served_count, low_count, late_count } =
            *counts;
        let values =
            [counts.count_requests(), served_count, low_count, refused_count, late_count, open_count, declined_count];
        let mut row = [name].into_iter().chain(values.map(|value| value.to_string()));
        std::array::from_fn(|_| row.next().unwrap_or_default())
    };
    let rows =
        cells.iter().enumerate().map(|(index, counts)| (index.to_string(), counts)).chain([("all".into(), total)]);
    let header = ["CELL", "REQUESTS", "SERVED", "LOW", "REFUSED", "LATE", "UNANSWERED", "DECLINED"];
    format!(
        "{}\n\nServed {} of {} requests. The forecast of a match has {forecast_request_count}.",
        format_table(header, rows.map(format_row)),
        format_share(total.served_count, total.count_requests()),
        total.count_requests()
    )
}
