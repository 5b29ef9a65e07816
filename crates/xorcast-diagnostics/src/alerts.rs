//! What is wrong with the servers and the radios, each with its remedy.

use std::collections::BTreeSet;

use xorcast_api::{Problem, Status, list_link_problems, merge_problems};
use xorcast_dashboard::Severity::{Critical, Warning};
use xorcast_dashboard::{Alert, CellView, format_count};
use xorcast_proto::ReplicaIndex;

use crate::cell_faults::CellFault;
use crate::observations::Observations;

/// An alert names at most this many cells.
const MAX_NAMED_CELL_COUNT: usize = 8;

/// `status` is that of the replica that renders the page.
pub fn list_alerts(status: &Status, observations: &Observations, cells: &[CellView]) -> Vec<Alert> {
    let mut alerts = list_replica_alerts(status, observations);
    let statuses = [status].into_iter().chain(observations.replicas.iter().flatten().map(|sample| &sample.status));
    alerts.extend(merge_problems(statuses.clone()).into_iter().map(create_alert));
    let servers = statuses.map(|status| &status.server_version).chain(status.origin_versions.iter().flatten());
    let versions = Vec::from_iter(servers.map(|server| server.version.as_str()).collect::<BTreeSet<_>>());
    if versions.len() > 1 {
        let summary = format!("The servers run different versions: {}", versions.join(", "));
        alerts.push(Alert::new(Warning, summary, "Finish the upgrade. `xorcast status` lists each server's version."));
    }
    alerts.extend(list_origin_alerts(status, observations));
    alerts.extend(list_cell_alerts(cells));
    if !status.is_peering_enabled {
        alerts.push(Alert::new(
            Warning,
            "Peering is off, so the origin alone serves all requests",
            "Run `xorcast peering on` when phones may transmit again.",
        ));
    }
    alerts
}

fn list_replica_alerts(status: &Status, observations: &Observations) -> Vec<Alert> {
    let mut alerts = Vec::new();
    let statuses = observations.replicas.iter().map(|sample| Some(&sample.as_ref()?.status));
    let (serving_count, replica_count) =
        (statuses.clone().flatten().filter(|status| status.is_serving()).count(), observations.replicas.len());
    // Without their API addresses, the heartbeats still show that the others run.
    let has_majority = serving_count > replica_count / 2 || (status.is_serving() && status.leader.is_some());
    if !has_majority {
        alerts.push(Alert::new(
            Critical,
            "The coordinator has no majority: new requests are refused",
            "Start or reconnect the replicas below. Accepted requests continue. The totals on this page stand still, \
             and catch up when a majority returns.",
        ));
    } else if !status.is_serving() {
        alerts.push(Alert::new(
            Critical,
            format!("Replica {} reaches no majority, so the phase and the totals here are outdated", status.replica),
            "Open the page of another replica, or run `xorcast dashboard`.",
        ));
    }
    // The loop below names this replica's own links.
    let others = Vec::from_iter(statuses.clone().flatten().filter(|other| other.replica != status.replica));
    alerts.extend(list_link_problems(&others).iter().map(create_alert));
    for (index, other) in statuses.enumerate() {
        let has_heartbeats = status.replicas.get(index).is_some_and(|replica| replica.is_reachable);
        let (summary, remedy) = match other {
            None if has_heartbeats => (
                "does not answer on its API address",
                format!("Open its `api_address` to replica {}; its cells are missing from this page.", status.replica),
            ),
            None => {
                alerts.push(create_alert(&Problem::for_unreachable_replica(ReplicaIndex(index as u8))));
                continue;
            }
            Some(other) if !other.is_ready => {
                ("is not ready", "Unless another alert names a cause, it is catching up or shutting down.".to_owned())
            }
            Some(_) if !has_heartbeats => (
                "exchanges no heartbeats with this replica",
                format!("Check the network between its `peer_address` and that of replica {}.", status.replica),
            ),
            Some(_) => continue,
        };
        alerts.push(Alert::new(Critical, format!("Replica {index} {summary}"), remedy));
    }
    alerts
}

/// The status names the origins that are down, but changes only with a majority.
fn list_origin_alerts(status: &Status, observations: &Observations) -> impl Iterator<Item = Alert> {
    let is_unreported = |&index: &usize| {
        observations.origins[index].is_none() && status.origins.get(index).is_none_or(|origin| origin.is_alive)
    };
    (0..observations.origins.len()).filter(is_unreported).map(|index| {
        let remedy = format!(
            "Check that it runs (`xorcast origin --index {index}`), and that replica {} reaches its `http_address`.",
            status.replica
        );
        Alert::new(Warning, format!("Origin {index} does not answer, so its load is missing from this page"), remedy)
    })
}

fn list_cell_alerts(cells: &[CellView]) -> Vec<Alert> {
    let faults = [
        (
            CellFault::SilentRadio,
            "The radio carries nothing",
            "Restart the access points, or `xorcast radio`. If that takes long, `xorcast peering off` admits only what \
             the origin can serve. The alert ends with the next confirmed transmission.",
        ),
        (
            CellFault::NoRadio,
            "No phone has a radio link",
            "Start the access points, or `xorcast radio`. Until then, only the origin serves these phones.",
        ),
        (CellFault::NoPlanner, "No reachable replica plans", "A takeover needs under a second. Check the replicas."),
    ];
    let describe_fault = |(fault, summary, remedy): (CellFault, _, _)| {
        let has_fault = |&cell: &usize| cells[cell].fault == Some(fault.get_label());
        let names = format_cells((0..cells.len()).filter(has_fault))?;
        Some(Alert::new(Critical, format!("{summary} in {names}"), remedy))
    };
    let mut alerts: Vec<_> = faults.into_iter().filter_map(describe_fault).collect();
    if let Some(names) = format_cells((0..cells.len()).filter(|&cell| cells[cell].counts.late_count > 0)) {
        let count = format_count(cells.iter().map(|cell| cell.counts.late_count).sum());
        alerts.push(Alert::new(
            Warning,
            format!("Late requests in this match: {count}, in {names}"),
            "A suspended app is a harmless cause. If the count rises, check those cells' radios and the origin's load.",
        ));
    }
    alerts
}

/// Returns `None` for no cell.
pub(crate) fn format_cells(cells: impl Iterator<Item = usize>) -> Option<String> {
    let numbers: Vec<_> = cells.map(|cell| cell.to_string()).collect();
    match numbers.len() {
        0 => None,
        1 => Some(format!("cell {}", numbers[0])),
        2..=MAX_NAMED_CELL_COUNT => Some(format!("cells {}", numbers.join(", "))),
        cell_count => Some(format!("{cell_count} cells")),
    }
}

pub fn create_alert(Problem { summary, remedy }: &Problem) -> Alert {
    Alert::new(Critical, summary, format!("{remedy}."))
}
