//! `/metrics` in the OpenMetrics text format. Each replica reports its own work, so queries sum over the replicas.

use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::Registry;
use xorcast_api::{Phase, Status};
use xorcast_control::{CellStatistics, RequestCounters, WAIT_BUCKET_COUNT};
use xorcast_planner::PlannerStatistics;
use xorcast_proto::MAX_TERMS;

use super::ContextState;
use super::status::build_status;
use crate::context::Context;
use crate::metrics::Metrics;

pub async fn get_metrics(State(context): ContextState) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("xorcast");
    registry.register_collector(Box::new(ReplicaCollector(context)));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

struct ReplicaCollector(Arc<Context>);

impl fmt::Debug for ReplicaCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReplicaCollector")
    }
}

impl Collector for ReplicaCollector {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let cells: Vec<_> = self.0.cells.iter().map(|cell| cell.statistics.lock().clone()).collect();
        let mut writer = MetricWriter(encoder);
        writer.write_status(&build_status(&self.0))?;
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
        let phases = [Phase::Placement, Phase::Live, Phase::Closed];
        let phases = phases.map(|phase| (phase.as_str(), ConstGauge::new(i64::from(phase == status.phase))));
        self.write_family("phase", "1 for the phase of the match", "phase", phases)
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
        let bytes = directions.map(|(direction, traffic)| (direction, traffic.byte_count.clone()));
        self.write_family("control_bytes", "Their bytes, each counted with a TLS record header", "direction", bytes)
    }

    fn write_cell_totals(&mut self, cells: &[CellStatistics]) -> fmt::Result {
        let sum_cells = |get_count: &dyn Fn(&CellStatistics) -> u64| cells.iter().map(get_count).sum::<u64>();
        let sum_requests =
            |get_count: fn(&RequestCounters) -> u64| ConstCounter::new(sum_cells(&|cell| get_count(&cell.counters)));
        let events = [
            ("accepted", sum_requests(|counters| counters.accepted_count)),
            ("refused_overloaded", sum_requests(|counters| counters.overloaded_count)),
            ("refused_other", sum_requests(|counters| counters.refused_count - counters.overloaded_count)),
            ("resumed", sum_requests(|counters| counters.resumed_count)),
            ("completed_on_time", sum_requests(|counters| counters.completed_count - counters.late_count)),
            ("completed_late", sum_requests(|counters| counters.late_count)),
            ("cancelled", sum_requests(|counters| counters.cancelled_count)),
        ];
        self.write_family("requests", "Events of requests", "event", events)?;
        let sources = [
            ("cache", sum_requests(|counters| counters.source_bytes.cache)),
            ("xor", sum_requests(|counters| counters.source_bytes.xor)),
            ("plain", sum_requests(|counters| counters.source_bytes.plain)),
            ("origin", sum_requests(|counters| counters.source_bytes.origin)),
        ];
        self.write_family("delivered_bytes", "Bytes of completed requests", "source", sources)?;
        self.write_metric(
            "takeovers",
            "Cells that the replica began to plan",
            &sum_requests(|counters| counters.takeover_count),
        )?;
        let transmissions = (0..MAX_TERMS).map(|index| {
            (index + 1, ConstCounter::new(sum_cells(&|cell| cell.planner_totals.transmission_counts[index])))
        });
        self.write_family("transmissions", "Ordered transmissions", "terms", transmissions)?;
        let priorities = [
            ("rescue", ConstCounter::new(sum_cells(&|cell| cell.planner_totals.rescue_piece_count))),
            ("spare", ConstCounter::new(sum_cells(&|cell| cell.planner_totals.spare_piece_count))),
        ];
        self.write_family("granted_pieces", "Pieces in origin grants", "priority", priorities)?;

        let get_bound = |index| if index + 1 < WAIT_BUCKET_COUNT { (index + 1) as f64 } else { f64::INFINITY };
        let buckets: [_; WAIT_BUCKET_COUNT] =
            std::array::from_fn(|index| (get_bound(index), sum_cells(&|cell| cell.counters.wait_histogram[index])));
        let wait_sum_s = cells.iter().map(|cell| cell.counters.wait_sum_s).sum();
        self.0
            .encode_descriptor("request_wait_seconds", "Time from request to completion", None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(
                wait_sum_s,
                sum_cells(&|cell| cell.counters.completed_count),
                &buckets,
                None,
            )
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
