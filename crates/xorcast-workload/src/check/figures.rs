//! The figures of a run. docs/workloads.md defines each of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, SourceBytes, get_quantile_index};

use super::playback::STARTUP_TARGET_S;
use super::summaries::{PlaySummary, RequestSummary};
use crate::{Outcome, RequestRecord, Workload};

/// The `low_rtt_` figures count only the phones whose round trip is below this.
const LOW_RTT_S: f64 = 0.1;

/// Shares of requests leave out the abandoned ones: those that the workload cancels or interrupts before the deadline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    /// Requests that are not abandoned.
    pub request_count: u64,
    pub abandoned_count: u64,
    pub abandoned_wait_p50_s: f64,
    pub abandoned_wait_p99_s: f64,
    pub abandoned_wait_max_s: f64,
    pub served_count: u64,
    pub played_count: u64,
    pub refused_count: u64,
    pub served_share: f64,
    pub coded_share: f64,
    pub played_share: f64,
    pub started_share: f64,
    pub refused_share: f64,
    pub served_byte_share: f64,
    pub origin_share: f64,
    /// Served share of each quarter of the requests, ordered by their clip's request count, most popular first.
    pub served_share_by_quartile: [f64; 4],
    pub worst_cell: Option<CellId>,
    pub worst_cell_served_share: f64,
    pub startup_p50_s: f64,
    pub startup_p99_s: f64,
    pub startup_max_s: f64,
    pub low_rtt_request_count: u64,
    pub low_rtt_served_share: f64,
    pub low_rtt_played_share: f64,
    pub low_rtt_startup_p99_s: f64,
    pub seek_count: u64,
    pub seek_p50_s: f64,
    pub seek_p99_s: f64,
    pub seek_max_s: f64,
    pub latency_p50_s: f64,
    pub latency_p99_s: f64,
    pub latency_max_s: f64,
    pub slowest_refusal_s: f64,
    #[serde(flatten)]
    pub plays: PlayFigures,
    /// Of requests and plays.
    pub source_bytes: SourceBytes,
    pub origin_sent_bytes: u64,
    /// `None` without a record of the bus.
    pub max_phone_sent_bytes: Option<u64>,
}

/// The figures of the plays whose phone runs while its fan watches, for more than 1 s.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PlayFigures {
    pub play_count: u64,
    pub smooth_share: f64,
    pub watched_share: f64,
    pub refused_play_share: f64,
    pub coded_play_share: f64,
}

impl PlayFigures {
    fn from_summaries(summaries: &[RequestSummary]) -> Self {
        let plays = summaries.iter().filter_map(|summary| Some((summary.record, summary.play?)));
        let plays: Vec<_> = plays.filter(|(_, play)| play.is_counted).collect();
        let get_share = |predicate: fn(&RequestRecord, &PlaySummary) -> bool| {
            let count = plays.iter().filter(|(record, play)| predicate(record, play)).count();
            compute_share(count as f64, plays.len() as f64)
        };
        Self {
            play_count: plays.len() as u64,
            smooth_share: get_share(|_, play| play.is_smooth),
            watched_share: get_share(|_, play| play.is_watched),
            refused_play_share: get_share(|record, _| record.outcome == Outcome::Refused),
            coded_play_share: get_share(|record, play| play.is_smooth && is_coded(record)),
        }
    }
}

impl Figures {
    /// Computes the figures that come from requests.csv.
    pub(crate) fn from_summaries(workload: &Workload, all_summaries: &[RequestSummary]) -> Self {
        let summaries = &Vec::from_iter(all_summaries.iter().copied().filter(|summary| summary.play.is_none()));
        let mut counted: Vec<_> = summaries.iter().filter(|summary| !summary.is_abandoned).collect();
        let mut request_counts = vec![0; workload.clips.len()];
        let mut by_cell: BTreeMap<CellId, Vec<_>> = BTreeMap::new();
        for &summary in &counted {
            request_counts[summary.clip] += 1;
            by_cell.entry(summary.cell).or_default().push(summary);
        }
        counted.sort_by_key(|summary| (Reverse(request_counts[summary.clip]), summary.clip));
        let cell_shares = by_cell.into_iter().map(|(cell, summaries)| (cell, compute_served_share(&summaries)));
        let worst_cell = cell_shares.min_by(|left, right| left.1.total_cmp(&right.1));

        let served: Vec<_> = counted.iter().copied().filter(|summary| summary.is_served()).collect();
        let coded_count = served.iter().filter(|summary| is_coded(summary.record)).count();
        let refused_count = counted.iter().filter(|summary| summary.record.outcome == Outcome::Refused).count();
        let sum_sizes = |summaries: &[&RequestSummary]| {
            summaries.iter().map(|summary| workload.clips[summary.clip].size_bytes as f64).sum()
        };
        let totals @ [_, request_origin_bytes, ..] = sum_source_bytes(summaries);
        let [cache, origin, xor, plain] = sum_source_bytes(all_summaries);
        let mut low_rtt = counted.clone();
        low_rtt.retain(|summary| workload.get_round_trip_s(summary.phone) < LOW_RTT_S);
        let (startups, low_rtt_startups) = (list_startup_times(&counted), list_startup_times(&low_rtt));
        let started_count = startups.partition_point(|&startup_s| startup_s <= STARTUP_TARGET_S);
        let latencies = list_delays(summaries, Outcome::Completed, |summary| summary.record.finished_at_s);
        let refusal_delays = list_delays(all_summaries, Outcome::Refused, |summary| summary.record.decided_at_s);
        let mut abandoned_waits = Vec::from_iter(summaries.iter().filter_map(|summary| summary.abandoned_wait_s));
        abandoned_waits.sort_by(f64::total_cmp);
        Self {
            abandoned_wait_p50_s: get_quantile(&abandoned_waits, 0.5),
            abandoned_wait_p99_s: get_quantile(&abandoned_waits, 0.99),
            abandoned_wait_max_s: get_quantile(&abandoned_waits, 1.0),
            request_count: counted.len() as u64,
            abandoned_count: (summaries.len() - counted.len()) as u64,
            served_count: served.len() as u64,
            played_count: startups.len() as u64,
            refused_count: refused_count as u64,
            served_share: compute_served_share(&counted),
            coded_share: compute_share(coded_count as f64, counted.len() as f64),
            played_share: compute_share(startups.len() as f64, counted.len() as f64),
            started_share: compute_share(started_count as f64, counted.len() as f64),
            refused_share: compute_share(refused_count as f64, counted.len() as f64),
            served_byte_share: compute_share(sum_sizes(&served), sum_sizes(&counted)),
            origin_share: compute_share(request_origin_bytes as f64, totals.iter().map(|&total| total as f64).sum()),
            served_share_by_quartile: std::array::from_fn(|index| {
                compute_served_share(&counted[counted.len() * index / 4..counted.len() * (index + 1) / 4])
            }),
            worst_cell: worst_cell.map(|(cell, _)| cell),
            worst_cell_served_share: worst_cell.map_or(0.0, |(_, share)| share),
            startup_p50_s: get_quantile(&startups, 0.5),
            startup_p99_s: get_quantile(&startups, 0.99),
            startup_max_s: get_quantile(&startups, 1.0),
            low_rtt_request_count: low_rtt.len() as u64,
            low_rtt_served_share: compute_served_share(&low_rtt),
            low_rtt_played_share: compute_share(low_rtt_startups.len() as f64, low_rtt.len() as f64),
            low_rtt_startup_p99_s: get_quantile(&low_rtt_startups, 0.99),
            latency_p50_s: get_quantile(&latencies, 0.5),
            latency_p99_s: get_quantile(&latencies, 0.99),
            latency_max_s: get_quantile(&latencies, 1.0),
            slowest_refusal_s: get_quantile(&refusal_delays, 1.0),
            plays: PlayFigures::from_summaries(all_summaries),
            source_bytes: SourceBytes { cache, origin, xor, plain },
            ..Self::default()
        }
    }

    pub(crate) fn set_seek_waits(&mut self, mut waits_s: Vec<f64>) {
        waits_s.sort_by(f64::total_cmp);
        self.seek_count = waits_s.len() as u64;
        [self.seek_p50_s, self.seek_p99_s, self.seek_max_s] =
            [0.5, 0.99, 1.0].map(|share| get_quantile(&waits_s, share));
    }
}

fn is_coded(record: &RequestRecord) -> bool {
    let bytes = record.get_source_bytes();
    bytes.xor > bytes.plain.saturating_add(bytes.origin)
}

/// Returns the bytes from the cache, the origin, XORs and plain frames.
fn sum_source_bytes(summaries: &[RequestSummary]) -> [u64; 4] {
    summaries.iter().fold([0_u64; 4], |totals, summary| {
        let SourceBytes { cache, origin, xor, plain } = summary.record.get_source_bytes();
        std::array::from_fn(|index| totals[index].saturating_add([cache, origin, xor, plain][index]))
    })
}

fn compute_share(part: f64, total: f64) -> f64 {
    if part > 0.0 { part / total } else { 0.0 }
}

fn compute_served_share(summaries: &[&RequestSummary]) -> f64 {
    compute_share(summaries.iter().filter(|summary| summary.is_served()).count() as f64, summaries.len() as f64)
}

/// Returns the sorted startup times of the played requests.
fn list_startup_times(summaries: &[&RequestSummary]) -> Vec<f64> {
    let mut startups: Vec<_> = summaries.iter().filter_map(|summary| summary.startup_s).collect();
    startups.sort_by(f64::total_cmp);
    startups
}

/// Returns the sorted delays from the request to `get_time_s`, for the requests with `outcome`.
fn list_delays(
    summaries: &[RequestSummary],
    outcome: Outcome,
    get_time_s: fn(&RequestSummary) -> Option<f64>,
) -> Vec<f64> {
    let matches = summaries.iter().filter(|summary| summary.record.outcome == outcome);
    let mut delays: Vec<_> = matches.filter_map(|summary| Some(get_time_s(summary)? - summary.start_s)).collect();
    delays.sort_by(f64::total_cmp);
    delays
}

pub(crate) fn get_quantile(sorted_values: &[f64], quantile: f64) -> f64 {
    sorted_values.get(get_quantile_index(quantile, sorted_values.len() as u64) as usize).copied().unwrap_or(0.0)
}
