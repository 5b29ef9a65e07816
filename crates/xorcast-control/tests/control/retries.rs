//! Requests that repeat a refusal for overload.

use std::time::Duration;

use xorcast_planner::PlacementView;
use xorcast_proto::*;

use crate::cluster::{Cluster, PHONES_PER_CELL, create_progress};

const PHONE: usize = 0;
const CLIP_ID: &str = "clip-29";
const DECISION_TIME_MS: u64 = 50;

/// Lets every accepted request report that it has received nothing, for `duration_ms`.
fn keep_requests_open(cluster: &mut Cluster, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        for phone in 0..PHONES_PER_CELL {
            for acceptance in cluster.phones[phone].acceptances.clone() {
                cluster.send_to_planner(phone, PhoneMessage::Progress(create_progress(&acceptance)));
            }
        }
        cluster.advance_ms(100);
    }
}

/// Requests [`CLIP_ID`], and returns the `retry_after` of its refusal.
fn request_clip(cluster: &mut Cluster, serial: u64) -> Option<Duration> {
    cluster.phones[PHONE].inbox.clear();
    cluster.send_request(PHONE, serial, CLIP_ID);
    cluster.advance_ms(DECISION_TIME_MS);
    assert_eq!(cluster.list_decisions(PHONE).len(), 1);
    cluster.phones[PHONE].inbox.iter().find_map(|message| match *message {
        CoordinatorMessage::Refused { reason: RefusalReason::Overloaded, retry_after, .. } => Some(retry_after),
        _ => None,
    })
}

fn start_overloaded_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.confirms_orders = true;
    let count_accepted = |cluster: &Cluster| cluster.phones.iter().map(|phone| phone.acceptances.len()).sum::<usize>();
    let mut previous_count = 0;
    for serial in 0..10 {
        previous_count = count_accepted(&cluster);
        for phone in 1..PHONES_PER_CELL {
            cluster.send_request(phone, serial as u64 + 1, &format!("clip-{}", (phone + 7 * serial) % 29));
        }
        keep_requests_open(&mut cluster, 100);
    }
    let accepted_count = count_accepted(&cluster) - previous_count;
    assert!(accepted_count < PHONES_PER_CELL / 2, "the cell has accepted {accepted_count} requests of the last batch");
    cluster
}

#[test]
fn first_early_retry_doubles_the_wait() {
    let (mut cluster, step) = (start_overloaded_cluster(), Duration::from_millis(DECISION_TIME_MS));
    let waits = [1, 2, 3].map(|serial| request_clip(&mut cluster, serial).unwrap());
    assert_eq!(waits[1..], [2 * waits[0] - step, 2 * waits[0] - 2 * step]);
}

#[test]
fn early_retry_is_accepted_by_an_idle_cell_and_counts_as_no_arrival() {
    let mut cluster = start_overloaded_cluster();
    request_clip(&mut cluster, 1).unwrap();
    keep_requests_open(&mut cluster, 1200);
    let totals = cluster.state.get_arrival_history().get_totals(CellId(0));
    for phone in 1..PHONES_PER_CELL {
        for acceptance in std::mem::take(&mut cluster.phones[phone].acceptances) {
            cluster.send_to_planner(phone, PhoneMessage::Close { serial: acceptance.payload.request.serial });
        }
    }
    cluster.advance_ms(100);
    assert_eq!(request_clip(&mut cluster, 2), None);
    keep_requests_open(&mut cluster, 1200);
    assert_eq!(cluster.state.get_arrival_history().get_totals(CellId(0)), totals);
}
