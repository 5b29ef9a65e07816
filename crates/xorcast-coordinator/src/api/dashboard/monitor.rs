//! Samples every replica and origin once a second. Each replica does so, and can therefore show the whole venue.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use reqwest::Client;
use serde::{Deserialize, Serialize};
use tokio::time::MissedTickBehavior;
use xorcast_api::Status;
use xorcast_control::CellStatistics;
use xorcast_dashboard::{CellSample, Crowd, History, PlannerSample, ReplicaSample, RequestCounts};
use xorcast_net::{Address, Claims, Scope, ServerRole, Token, build_https_client, get_timestamp};
use xorcast_proto::{SourceBytes, Timestamp};

use crate::api::status::build_status;
use crate::context::Context;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(800);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

/// What replicas fetch from each other.
#[derive(Serialize, Deserialize)]
pub struct ReplicaStatistics {
    pub status: Status,
    sample: ReplicaSample,
}

#[derive(Clone, Copy)]
pub struct OriginStatistics {
    capped_bytes: u64,
    pub holds_lease: bool,
}

/// `None` if the process did not answer the last request.
#[derive(Default)]
pub struct Observations {
    pub history: History,
    pub replicas: Vec<Option<ReplicaStatistics>>,
    pub origins: Vec<Option<OriginStatistics>>,
}

pub struct Monitor {
    started_at: Timestamp,
    pub(super) observations: Mutex<Observations>,
    pub(super) placement: super::PlacementCache,
}

impl Monitor {
    pub fn new(cell_count: u32) -> Self {
        let observations = Observations { history: History::new(cell_count as usize), ..Observations::default() };
        Self { started_at: get_timestamp(), observations: Mutex::new(observations), placement: Default::default() }
    }
}

pub fn collect_own_statistics(context: &Context) -> ReplicaStatistics {
    let cells = context.cells.iter().map(|cell| convert_statistics(&cell.statistics.lock())).collect();
    ReplicaStatistics {
        status: build_status(context),
        sample: ReplicaSample { process_start_us: context.monitor.started_at.0, cells },
    }
}

fn convert_statistics(CellStatistics { planner, counters, .. }: &CellStatistics) -> CellSample {
    let SourceBytes { cache, origin, xor, plain } = counters.source_bytes;
    let counts = RequestCounts {
        accepted_count: counters.accepted_count,
        refused_count: counters.refused_count,
        served_count: counters.completed_count - counters.late_count,
        late_count: counters.late_count,
        source_bytes: [cache, xor, plain, origin],
        wait_histogram: counters.wait_histogram.to_vec(),
    };
    let planner = planner.as_ref().map(|(epoch, planner)| PlannerSample {
        epoch_counter: epoch.counter,
        crowd: Crowd { phone_count: planner.phone_count as u64, sharer_count: planner.sharer_count as u64 },
        open_request_count: planner.open_request_count as u64,
        bus_mbit_s: planner.bus_mbit_s,
    });
    CellSample { counts, planner }
}

pub async fn sample_cluster(context: &Context) -> io::Result<Infallible> {
    let config = &context.config;
    let replica_client = build_https_client(config, ServerRole::Coordinator, None).map_err(io::Error::other)?;
    let origin_client = build_https_client(config, ServerRole::Origin, None).map_err(io::Error::other)?;
    let (start_time, mut ticks) = (Instant::now(), tokio::time::interval(SAMPLE_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let time_s = start_time.elapsed().as_secs_f64();
        let token = Token::issue(Claims::new(Scope::Viewer, TOKEN_LIFETIME), &context.secrets.token_key);
        let replicas =
            config.coordinators.iter().map(|node| sample_replica(&replica_client, &node.api_address, &token));
        let origins = config.origins.iter().map(|node| sample_origin(&origin_client, &node.http_address, &token));
        let (replicas, origins) = tokio::join!(join_all(replicas), join_all(origins));

        let samples: Vec<_> = replicas.iter().map(|replica| Some(&replica.as_ref()?.sample)).collect();
        let origin_bytes: Vec<_> = origins.iter().map(|&origin| Some(origin?.capped_bytes)).collect();
        let mut observations = context.monitor.observations.lock();
        observations.history.add_samples(time_s, &samples, &origin_bytes);
        (observations.replicas, observations.origins) = (replicas, origins);
    }
}

async fn fetch_url(client: &Client, url: String, token: &Token) -> Option<reqwest::Response> {
    client.get(url).bearer_auth(token.as_str()).timeout(SAMPLE_TIMEOUT).send().await.ok()?.error_for_status().ok()
}

async fn sample_replica(client: &Client, address: &Address, token: &Token) -> Option<ReplicaStatistics> {
    fetch_url(client, address.format_url(super::STATISTICS_PATH), token).await?.json().await.ok()
}

async fn sample_origin(client: &Client, address: &Address, token: &Token) -> Option<OriginStatistics> {
    let metrics = fetch_url(client, address.format_url("/metrics"), token).await?.text().await.ok()?;
    let get_metric = |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
    Some(OriginStatistics {
        capped_bytes: get_metric("xorcast_origin_capped_bytes_total")?,
        holds_lease: get_metric("xorcast_origin_holds_lease")? > 0,
    })
}
