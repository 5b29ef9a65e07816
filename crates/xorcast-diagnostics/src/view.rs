//! Fills the dashboard's view from the replicated state and the latest samples.

use xorcast_api::{CellReadiness, PlacementProgress, Readiness, Status};
use xorcast_control::VenueState;
use xorcast_dashboard::{
    CellView, ClipView, Figure, Health, Indicator, ReadinessView, RequestCounts, Row, format_count, format_percentage,
    format_share,
};
use xorcast_proto::{CellId, VenueParameters};

use crate::cell_faults::{CellFault, find_cell_fault};
use crate::observations::{Observations, ReplicaStatistics};

/// A cell is ready if its sharers can rebuild the clips of this share of the forecast requests.
const READY_REQUEST_SHARE: f64 = 0.9;

/// A cell without a radio depends on the origin in any case, so it is ready once its phones have whole clips.
pub fn is_cell_ready(cell: &CellReadiness) -> bool {
    match cell.cache_hit_share {
        Some(share) => share > 0.0,
        None => cell.at_forecast_refusals.rebuildable_request_share >= READY_REQUEST_SHARE,
    }
}

pub fn describe_cells(
    totals: Vec<RequestCounts>,
    status: &Status,
    parameters: &VenueParameters,
    observations: &Observations,
) -> Vec<CellView> {
    let describe_cell = |(cell, counts)| {
        let planner = observations.get_planner(cell);
        let fault = find_cell_fault(status, parameters.has_radio_in(CellId(cell as u32)), planner);
        let cause = fault.map(|fault| Row::with_text("Fault", fault.get_cause()));
        let details = planner.map(|planner| {
            vec![
                Row::with_text("Open requests", format_count(planner.open_request_count)),
                Row::with_text("Measured bus capacity", format!("{:.0} Mbit/s", planner.bus_mbit_s)),
                Row::with_text("Planner", format!("replica {}", planner.epoch.replica)),
            ]
        });
        CellView {
            counts,
            exact_startups_s: None,
            phones: planner.map(|planner| planner.phones).unwrap_or_default(),
            fault: fault.map(CellFault::get_label),
            details: cause.into_iter().chain(details.unwrap_or_default()).collect(),
        }
    };
    totals.into_iter().enumerate().map(describe_cell).collect()
}

pub fn describe_clips(state: &VenueState) -> Vec<ClipView> {
    let describe_clip = |(clip_id, counts): (&String, &RequestCounts)| {
        let share = format!("{:.2}%", 100.0 * state.estimate_demand_share(clip_id));
        let details = vec![Row::with_text("Expected share of the next requests", share)];
        let title = state.get_clip_title(clip_id).map(str::to_owned);
        ClipView { clip_id: clip_id.clone(), title, counts: counts.clone(), exact_startups_s: None, details }
    };
    state.get_clip_totals().iter().map(describe_clip).collect()
}

/// An argument is `None` while it is being computed.
pub fn describe_readiness(
    status: &Status,
    progress: Option<&PlacementProgress>,
    readiness: Option<&Readiness>,
) -> ReadinessView {
    let get_share =
        |cell: &CellReadiness| cell.cache_hit_share.unwrap_or(cell.at_forecast_refusals.rebuildable_request_share);
    let mut cells: Vec<_> = readiness.iter().flat_map(|readiness| &readiness.cells).collect();
    cells.sort_by(|first, second| get_share(first).total_cmp(&get_share(second)));
    let ready_count = cells.iter().filter(|cell| is_cell_ready(cell)).count();
    let (ready_value, ready_note) = match readiness {
        Some(_) => (
            format!("{ready_count} of {}", cells.len()),
            match cells.iter().all(|cell| cell.cache_hit_share.is_some()) {
                true => "have clips on their phones".to_owned(),
                false => format!("cover {}% of the forecast", 100.0 * READY_REQUEST_SHARE),
            },
        ),
        None => ("–".to_owned(), "being computed".to_owned()),
    };
    let progress = progress.cloned().unwrap_or_default();
    let allocation = match progress.unplaced_clip_count {
        _ if !progress.is_allocation_current => "the allocation is being updated".to_owned(),
        0 => "all allocated".to_owned(),
        count => format!("{} on no phone", format_count(count as u64)),
    };
    let figures = vec![
        Figure::new("Cells ready", ready_value, ready_note),
        Figure::with_share(
            "Phones filled",
            progress.complete_phone_count as u64,
            progress.enrolled_phone_count as u64,
            "enrolled",
        ),
        Figure::with_share("Pieces recorded", progress.recorded_piece_count, progress.assigned_piece_count, "assigned"),
        Figure::new("Clips", format_count(status.clip_count as u64), allocation),
    ];
    let describe_cell = |cell: &&CellReadiness| {
        let tolerated_share = format_percentage(cell.at_tolerated_refusals.rebuildable_request_share, 1);
        let note = match cell.cache_hit_share {
            Some(_) => " cache hits; no radio".to_owned(),
            None => format!("; {tolerated_share} after the tolerated loss of sharers"),
        };
        let (share, phone_count) =
            (format_percentage(get_share(cell), 1), format_count(cell.enrolled_phone_count as u64));
        let value = format!("{share}{note}; {phone_count} phones");
        let health = if is_cell_ready(cell) { Health::Good } else { Health::Degraded };
        Row::new(format!("Cell {}", cell.cell), value, Indicator::Health(health))
    };
    ReadinessView { figures, cells: cells.iter().map(describe_cell).collect() }
}

pub fn describe_placement(progress: &PlacementProgress, status: &Status) -> Vec<Row> {
    let describe_part = |label, part, total| {
        Row::new(
            label,
            format!("{} of {}", format_share(part, total), format_count(total)),
            Indicator::Progress { part, total },
        )
    };
    let freshness = if progress.is_allocation_current { "current" } else { "being updated" };
    let allocation = format!("{} clips, revision {}, {freshness}", status.clip_count, progress.allocation_revision);
    vec![
        describe_part("Pieces recorded", progress.recorded_piece_count, progress.assigned_piece_count),
        describe_part("Phones filled", progress.complete_phone_count as u64, progress.enrolled_phone_count as u64),
        Row::with_text("Allocation", allocation),
    ]
}

pub fn describe_replicas(observations: &Observations) -> Vec<Row> {
    describe_nodes("Replica", &observations.replicas, |ReplicaStatistics { status, .. }| {
        let reaches_all = status.replicas.iter().all(|replica| replica.is_reachable);
        let (role, is_healthy) = match status.leader {
            _ if !status.is_ready => ("not ready", false),
            None => ("no leader", false),
            Some(leader) => (if leader == status.replica { "leader" } else { "follower" }, reaches_all),
        };
        let (cell_count, phone_count) = (status.planned_cells.len(), format_count(status.connected_phone_count as u64));
        let warning = if reaches_all { "" } else { ", a peer is unreachable" };
        let description = format!("{role}{warning} · cells: {cell_count} · phones: {phone_count}");
        (description, if is_healthy { Health::Good } else { Health::Degraded })
    })
}

pub fn describe_origins(observations: &Observations) -> Vec<Row> {
    describe_nodes("Origin", &observations.origins, |origin| {
        (
            if origin.is_serving { "serves under the cap" } else { "waits for shares of the cap" }.to_owned(),
            Health::Good,
        )
    })
}

fn describe_nodes<T>(kind: &str, nodes: &[Option<T>], describe_node: impl Fn(&T) -> (String, Health)) -> Vec<Row> {
    let create_row = |(index, node): (usize, &Option<T>)| {
        let (description, health) = node.as_ref().map_or(("unreachable".to_owned(), Health::Failed), &describe_node);
        Row::new(format!("{kind} {index}"), description, Indicator::Health(health))
    };
    nodes.iter().enumerate().map(create_row).collect()
}
