//! New requests that wait for the CPU time of their admission.

use std::time::Duration;

use xorcast_proto::*;

use crate::cluster::Cluster;

/// Returns a cluster whose planners know their senders, and admit only when the test does.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.send_request(9, 1, "clip-0");
    cluster.advance_ms(200);
    cluster.defers_admissions = true;
    cluster
}

#[test]
fn only_the_request_that_has_waited_too_long_is_refused() {
    let mut cluster = start_cluster();
    for phone in 0..3 {
        cluster.send_request(phone, 1, "clip-0");
        cluster.advance_ms(300);
    }
    let is_acknowledgment = |message: &CoordinatorMessage| matches!(message, CoordinatorMessage::ProgressAck { .. });
    for phone in 0..3 {
        assert!(cluster.list_decisions(phone).is_empty() && cluster.phones[phone].inbox.iter().any(is_acknowledgment));
    }
    cluster.defers_admissions = false;
    cluster.send_request(3, 1, "clip-0");
    cluster.advance_ms(100);
    let list_refusals = |phone| Vec::from_iter(cluster.list_decisions(phone).into_iter().map(Result::err));
    assert_eq!([0, 1, 2, 3].map(list_refusals), [[Some(RefusalReason::Overloaded)], [None], [None], [None]]);
}

/// Returns the deadline of a request that has waited in the driver's queue, and then waits for its admission.
fn measure_deadline(input_wait: Duration, admission_wait_ms: u64) -> Timestamp {
    let mut cluster = start_cluster();
    cluster.input_wait = input_wait;
    cluster.send_request(0, 1, "clip-0");
    cluster.advance_ms(admission_wait_ms);
    assert!(cluster.nodes[0].cells[0].has_queued_request());
    cluster.defers_admissions = false;
    cluster.send_request(1, 1, "clip-0");
    cluster.advance_ms(100);
    cluster.list_decisions(0).remove(0).unwrap().payload.deadline
}

#[test]
fn deadline_counts_from_before_the_waits_for_the_driver_and_the_admission() {
    let (deadline, input_wait) = (measure_deadline(Duration::ZERO, 10), Duration::from_millis(120));
    assert_eq!(measure_deadline(Duration::ZERO, 100), deadline);
    assert_eq!(measure_deadline(input_wait, 100) + input_wait, deadline);
}

#[test]
fn closed_request_is_not_admitted() {
    let mut cluster = start_cluster();
    let test_count = cluster.nodes[0].cells[0].count_admission_tests();
    cluster.send_request(0, 1, "clip-0");
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(50);
    cluster.defers_admissions = false;
    cluster.send_request(1, 1, "clip-0");
    cluster.advance_ms(100);
    assert_eq!([0, 1].map(|phone| cluster.list_decisions(phone).len()), [0, 1]);
    assert_eq!(cluster.nodes[0].cells[0].count_admission_tests(), test_count + 1);
}
