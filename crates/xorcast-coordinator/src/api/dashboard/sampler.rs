//! Samples every replica and origin once a second. Each replica does so, and can therefore show the whole venue.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use reqwest::Client;
use tokio::time::MissedTickBehavior;
use xorcast_config::{Address, ServerRole};
use xorcast_control::CellStatistics;
use xorcast_dashboard::{PhoneCounts, RequestCounts};
use xorcast_diagnostics::{OriginStatistics, PlannerSample, ReplicaStatistics};
use xorcast_net::{Claims, Scope, Token, build_https_client};

use crate::api::status::build_status;
use crate::context::Context;

pub const STATISTICS_PATH: &str = "/v1/replica-statistics";
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(800);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

pub fn collect_own_statistics(context: &Context) -> ReplicaStatistics {
    let planners = context.cells.iter().map(|cell| describe_planner(&cell.statistics.lock())).collect();
    ReplicaStatistics { status: build_status(context), planners }
}

fn describe_planner(statistics: &CellStatistics) -> Option<PlannerSample> {
    statistics.planner.as_ref().map(|&(epoch, ref planner)| PlannerSample {
        epoch,
        phones: PhoneCounts { phone_count: planner.phone_count as u64, sharer_count: planner.sharer_count as u64 },
        open_request_count: planner.open_request_count as u64,
        bus_mbit_s: planner.bus_mbit_s,
        radio: statistics.radio,
        loss_share: 1.0 - planner.delivery_ratio,
        shed_share: statistics.shed_share,
    })
}

pub async fn sample_cluster(context: &Context) -> io::Result<Infallible> {
    let config = &context.configs.initial;
    let replica_client = build_https_client(config, ServerRole::Coordinator, None).map_err(io::Error::other)?;
    let origin_client = build_https_client(config, ServerRole::Origin, None).map_err(io::Error::other)?;
    let (start_time, mut ticks) = (Instant::now(), tokio::time::interval(SAMPLE_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let config = context.configs.get_latest();
        let time_s = start_time.elapsed().as_secs_f64();
        let token = Token::issue(Claims::new(Scope::Viewer, TOKEN_LIFETIME), &context.secrets.token_key);
        let replicas =
            config.coordinators.iter().map(|node| sample_replica(&replica_client, &node.api_address, &token));
        let origins = config.origins.iter().map(|node| sample_origin(&origin_client, &node.http_address, &token));
        let (replicas, origins) = tokio::join!(join_all(replicas), join_all(origins));

        let origin_bytes: Vec<_> = origins.iter().map(|&origin| Some(origin?.capped_bytes)).collect();
        let totals = RequestCounts::sum_counts(&context.venue.read_state().list_cell_totals(config.venue.cell_count));
        let mut observations = context.monitor.observations.lock();
        (observations.replicas, observations.origins) = (replicas, origins);
        let phones = PhoneCounts {
            phone_count: observations.sum_planners(|planner| planner.phones.phone_count),
            sharer_count: observations.sum_planners(|planner| planner.phones.sharer_count),
        };
        // Catching up with the log would show as a peak that did not happen.
        if context.health.view.borrow().is_ready {
            observations.history.add_sample(time_s, totals, phones, &origin_bytes);
        }
    }
}

async fn fetch_url(client: &Client, url: String, token: &Token) -> Option<reqwest::Response> {
    client.get(url).bearer_auth(token.as_str()).timeout(SAMPLE_TIMEOUT).send().await.ok()?.error_for_status().ok()
}

async fn sample_replica(client: &Client, address: &Address, token: &Token) -> Option<ReplicaStatistics> {
    fetch_url(client, address.format_url(STATISTICS_PATH), token).await?.json().await.ok()
}

async fn sample_origin(client: &Client, address: &Address, token: &Token) -> Option<OriginStatistics> {
    let metrics = fetch_url(client, address.format_url("/metrics"), token).await?.text().await.ok()?;
    let get_metric = |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
    Some(OriginStatistics {
        capped_bytes: get_metric("xorcast_origin_capped_bytes_total")?,
        is_serving: get_metric("xorcast_origin_holds_lease")? > 0,
    })
}
