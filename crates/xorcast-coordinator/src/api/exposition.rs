//! `/metrics` in the OpenMetrics text format. Each replica reports its own work, so queries sum over the replicas.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;
use xorcast_api::{Phase, PlacementProgress, Readiness, Status};
use xorcast_control::{CellCounters, CellStatistics};
use xorcast_planner::PlannerStatistics;
use xorcast_proto::{DurationHistogram, MAX_TERMS, RefusalReason, RequestCounts, SourceBytes};

use super::handler::ContextState;
use super::status::{build_status, get_cached_progress, get_cached_readiness};
use crate::context::Context;
use crate::metrics::Metrics;

const STARTUP_LIMITS_S: [f64; 16] =
    [0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.6, 0.75, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0, 20.0];

pub async fn get_metrics(State(context): ContextState) -> impl IntoResponse {
    // The queries read every phone's record, so only one replica runs them, and never during a match.
    let is_leader = context.raft.get_status().leader == Some(context.peers.own_index);
    let (progress, readiness) = match is_leader && context.venue.read_state().get_phase() == Phase::Placement {
        true => (get_cached_progress(&context).await, get_cached_readiness(&context).await),
        false => (None, None),
    };
    let mut registry = Registry::with_prefix("xorcast");
    registry.register_collector(Box::new(ReplicaCollector(context, progress.zip(readiness))));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

struct ReplicaCollector(Arc<Context>, Option<(Arc<PlacementProgress>, Arc<Readiness>)>);

impl fmt::Debug for ReplicaCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReplicaCollector")
    }
}

impl Collector for ReplicaCollector {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let cells: Vec<_> = self.0.cells.iter().map(|cell| cell.statistics.lock().clone()).collect();
        let mut writer = MetricWriter(encoder);
        let status = build_status(&self.0);
        writer.write_status(&status)?;
        self.1.iter().try_for_each(|(progress, readiness)| writer.write_readiness(progress, readiness))?;
        // While the replica replays its log, the totals are lower than before, which would read as a counter reset.
        if status.is_ready {
            let counts = self.0.venue.read_state().get_replica_totals(status.replica);
            writer.write_request_totals(&counts, &cells)?;
        }
        writer.write_driver_metrics(&self.0.metrics)?;
        writer.write_cell_totals(&cells)?;
        writer.write_cell_gauges(&cells)
    }
}

struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn write_status(&mut self, status: &Status) -> fmt::Result {
        let reachable_count = status.replicas.iter().filter(|replica| replica.is_reachable).count();
        for (name, help, value) in [
            ("ready", "1 if the replica has caught up", status.is_ready.into()),
            ("leader", "1 if the replica is the Raft leader", (status.leader == Some(status.replica)).into()),
            ("raft_term", "The Raft term", status.term as usize),
            ("raft_applied_index", "The last applied log index", status.applied_log_index as usize),
            ("replicas", "Replicas in the configuration", status.replicas.len()),
            ("problems", "Faults that need an operator", status.problems.len()),
            ("reachable_replicas", "Replicas in two-way contact, this one included", reachable_count),
            ("planned_cells", "Cells that the replica plans", status.planned_cells.len()),
            ("peering_enabled", "1 if phones may transmit", status.is_peering_enabled.into()),
            ("clips", "Clips in the catalog", status.clip_count),
            ("lost_clips", "Clips that no live origin holds intact", status.lost_clip_count),
            ("enrolled_phones", "Phones with a role", status.enrolled_phone_count),
            ("connected_phones", "Phones connected to the replica", status.connected_phone_count),
            ("open_requests", "Accepted requests in the venue that are not closed", status.open_request_count),
        ] {
            self.write_metric(name, help, &ConstGauge::new(value as i64))?;
        }
        let origins = status.origins.iter().map(|origin| ConstGauge::new(i64::from(origin.is_alive))).enumerate();
        self.write_family("origin_alive", "1 if some replica receives the origin's reports", "origin", origins)?;
        let lags = status.archive_lags.iter().enumerate();
        let lags = lags.filter_map(|(index, &lag)| Some((index, ConstGauge::new(lag? as i64))));
        self.write_family("archive_lag_entries", "Applied log entries that the archive lacks", "origin", lags)?;
        let servers = status.origin_versions.iter().flatten().chain([&status.server_version]);
        let versions = BTreeMap::from_iter(servers.map(|server| (&server.version, ConstGauge::new(1))));
        self.write_family("server_version", "1 if this replica or an origin runs the version", "version", versions)?;
        let phones = status.phone_counts_by_version.iter().map(|(key, &count)| (key, ConstGauge::new(count as i64)));
        self.write_family("phones_by_version", "Connected phones by their library's version", "version", phones)?;
        let phases = [Phase::Placement, Phase::Live, Phase::Closed];
        let phases = phases.map(|phase| (phase.as_str(), ConstGauge::new(i64::from(phase == status.phase))));
        self.write_family("phase", "1 for the phase of the match", "phase", phases)
    }

    fn write_readiness(&mut self, progress: &PlacementProgress, readiness: &Readiness) -> fmt::Result {
        for (name, help, value) in [
            ("expected_phones", "Phones that count for the next match", progress.enrolled_phone_count as u64),
            ("complete_phones", "Those that have their whole assignment", progress.complete_phone_count as u64),
            ("assigned_pieces", "Pieces in their assignments", progress.assigned_piece_count),
            ("recorded_pieces", "Assigned pieces with a committed record", progress.recorded_piece_count),
            ("unplaced_clips", "Clips that no phone stores", progress.unplaced_clip_count as u64),
        ] {
            self.write_metric(name, help, &ConstGauge::new(value as i64))?;
        }
        let cells = readiness.cells.iter().filter(|_| readiness.clip_count > 0);
        let shares =
            cells.map(|cell| (cell.cell, ConstGauge::new(cell.at_forecast_refusals.rebuildable_request_share)));
        self.write_family("cell_ready_ratio", "Share of the forecast that needs no origin", "cell", shares)
    }

    fn write_driver_metrics(&mut self, metrics: &Metrics) -> fmt::Result {
        self.write_metric("commit_seconds", "Time from a proposal to its response", &metrics.commit_seconds)?;
        self.write_metric("round_planning_seconds", "Time to plan a round", &metrics.round_planning_seconds)?;
        self.write_metric("round_cpu_seconds", "CPU time to plan a round", &metrics.round_cpu_seconds)?;
        self.write_metric("round_delay_seconds", "Time from due to planned", &metrics.round_delay_seconds)?;
        self.write_metric("reduced_effort_rounds", "Rounds with a reduced search", &metrics.reduced_effort_count)?;
        self.write_metric("cell_busy_seconds", "Time in cell controllers", &metrics.cell_busy_seconds)?;
        self.write_metric("orders", "Orders sent to phones", &metrics.order_count)?;
        self.write_metric("failed_handshakes", "Phone handshakes that failed", &metrics.failed_handshake_count)?;
        let directions = [("received", &metrics.received_traffic), ("sent", &metrics.sent_traffic)];
        let messages = directions.map(|(direction, traffic)| (direction, traffic.message_count.clone()));
        self.write_family("control_messages", "Messages on phone connections", "direction", messages)?;
        let kinds = directions.into_iter().flat_map(|(_, traffic)| traffic.counts_by_kind.lock().clone());
        let kinds = kinds.fold(BTreeMap::<_, Counter>::new(), |mut sums, (kind, counter)| {
            sums.entry(kind).or_default().inc_by(counter.get());
            sums
        });
        self.write_family("control_messages_by_kind", "The same messages by kind", "kind", kinds)?;
        let datagrams = directions.map(|(direction, traffic)| (direction, traffic.datagram_count.clone()));
        self.write_family("control_datagrams", "Those among them that used UDP", "direction", datagrams)?;
        let bytes = directions.map(|(direction, traffic)| (direction, traffic.byte_count.clone()));
        self.write_family("control_bytes", "Their bytes, with the overhead of encryption", "direction", bytes)
    }

    fn write_cell_totals(&mut self, cells: &[CellStatistics]) -> fmt::Result {
        let sum_cells = |get_count: &dyn Fn(&CellStatistics) -> u64| cells.iter().map(get_count).sum::<u64>();
        let sum_counters =
            |get_count: fn(&CellCounters) -> u64| ConstCounter::new(sum_cells(&|cell| get_count(&cell.counters)));
        let decisions = [
            ("accepted", sum_counters(|counters| counters.accepted_count)),
            ("refused_overloaded", sum_counters(|counters| counters.overloaded_count)),
            ("refused_other", sum_counters(|counters| counters.refused_count - counters.overloaded_count)),
        ];
        self.write_family("planner_decisions", "Admission decisions of the planners", "decision", decisions)?;
        let takeovers = sum_counters(|counters| counters.takeover_count);
        self.write_metric("takeovers", "Cells that the replica began to plan", &takeovers)?;
        let shed_share = ConstGauge::new(cells.iter().map(|cell| cell.shed_share).fold(0.0, f64::max));
        self.write_metric("load_shedding", "How strongly overload restricts originals, from 0 to 1", &shed_share)?;
        let transmissions = (0..MAX_TERMS).map(|index| {
            (index + 1, ConstCounter::new(sum_cells(&|cell| cell.planner_totals.transmission_counts[index])))
        });
        self.write_family("transmissions", "Ordered transmissions", "terms", transmissions)?;
        let priorities = [
            ("rescue", ConstCounter::new(sum_cells(&|cell| cell.planner_totals.rescue_piece_count))),
            ("spare", ConstCounter::new(sum_cells(&|cell| cell.planner_totals.spare_piece_count))),
        ];
        self.write_family("granted_pieces", "Pieces in origin grants", "priority", priorities)
    }

    fn write_request_totals(&mut self, counts: &RequestCounts, cells: &[CellStatistics]) -> fmt::Result {
        let overloaded_count = counts.refusal_counts.get(&RefusalReason::Overloaded).copied().unwrap_or(0);
        let mut write_counters = |name, help, label_name, counts: &[(&str, u64)]| {
            self.write_family(
                name,
                help,
                label_name,
                counts.iter().map(|&(label, count)| (label, ConstCounter::new(count))),
            )
        };
        let events = [
            ("accepted", counts.accepted_count),
            ("refused_overloaded", overloaded_count),
            ("refused_other", counts.refused_count - overloaded_count),
            ("resumed", cells.iter().map(|cell| cell.counters.resumed_count).sum()),
            ("completed_on_time", counts.count_played()),
            ("completed_late", counts.late_count),
            ("cancelled", counts.cancelled_count),
        ];
        write_counters("requests", "Events of requests", "event", &events)?;
        let refusals: Vec<_> = counts.refusal_counts.iter().map(|(reason, &count)| (reason.as_str(), count)).collect();
        write_counters("refusals", "Refused requests", "reason", &refusals)?;
        let renditions = [("original", counts.served_count), ("low", counts.low_count)];
        write_counters("played_requests", "Requests that completed by the deadline", "rendition", &renditions)?;
        let SourceBytes { cache, origin, xor, plain } = counts.source_bytes;
        let sources = [("cache", cache), ("xor", xor), ("plain", plain), ("origin", origin)];
        write_counters("delivered_bytes", "Bytes of completed requests", "source", &sources)?;
        let wait_limits_s = (1..=30).map(f64::from);
        self.write_histogram("request_wait_seconds", "Time from request to completion", &counts.waits, wait_limits_s)?;
        let help = "Time that the fan of an abandoned request has waited for playback";
        self.write_histogram("abandoned_wait_seconds", help, &counts.abandoned_waits, STARTUP_LIMITS_S)?;
        self.write_histogram("startup_seconds", "Time until playback can begin", &counts.startups, STARTUP_LIMITS_S)
    }

    /// No element of `limits_s` has more than two significant digits.
    fn write_histogram(
        &mut self,
        name: &str,
        help: &str,
        histogram: &DurationHistogram,
        limits_s: impl IntoIterator<Item = f64>,
    ) -> fmt::Result {
        let mut buckets: Vec<_> = limits_s.into_iter().chain([f64::INFINITY]).map(|limit_s| (limit_s, 0)).collect();
        for (duration, count) in histogram.list_buckets() {
            let index = buckets.partition_point(|&(limit_s, _)| limit_s < duration.as_millis() as f64 / 1000.0);
            buckets[index].1 += count;
        }
        let (sum_s, count) = (histogram.get_sum().as_secs_f64(), histogram.count_durations());
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        encoder.encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)
    }

    fn write_cell_gauges(&mut self, cells: &[CellStatistics]) -> fmt::Result {
        let mut write_gauge = |name, help, get_value: fn(&PlannerStatistics) -> f64| {
            let planners = cells.iter().filter_map(|cell| Some((cell.cell, &cell.planner.as_ref()?.1)));
            self.write_family(
                name,
                help,
                "cell",
                planners.map(|(cell, planner)| (cell, ConstGauge::new(get_value(planner)))),
            )
        };
        write_gauge("cell_phones", "Phones in the cell", |planner| planner.phone_count as f64)?;
        write_gauge("cell_sharers", "Phones that consent to transmit", |planner| planner.sharer_count as f64)?;
        write_gauge("cell_quarantined_phones", "Excluded senders", |planner| planner.quarantined_count as f64)?;
        write_gauge("cell_open_requests", "Requests in delivery", |planner| planner.open_request_count as f64)?;
        write_gauge("cell_bus_bits_per_second", "Measured bus rate", |planner| planner.bus_mbit_s * 1e6)?;
        write_gauge("cell_delivery_ratio", "Share of ordered frames that arrive", |planner| planner.delivery_ratio)
    }

    fn write_metric(&mut self, name: &str, help: &str, metric: &impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn write_family<M: EncodeMetric + TypedMetric>(
        &mut self,
        name: &str,
        help: &str,
        label_name: &str,
        members: impl IntoIterator<Item = (impl ToString, M)>,
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, M::TYPE)?;
        members
            .into_iter()
            .try_for_each(|(label, metric)| metric.encode(encoder.encode_family(&[(label_name, label.to_string())])?))
    }
}
