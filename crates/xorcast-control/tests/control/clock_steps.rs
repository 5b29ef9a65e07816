//! The servers' clocks are corrected, and every replica restarts.

use std::time::Duration;

use xorcast_admission::{Booking, CellLoad, ScenarioLoad};
use xorcast_control::{Command, Response};
use xorcast_proto::*;

use crate::cluster::{Cluster, create_progress};

const STEP: Duration = Duration::from_secs(300);

fn step_clocks_back(cluster: &mut Cluster) {
    cluster.advance_ms(100);
    cluster.now = cluster.now - STEP;
    cluster.nodes = (0..3).map(|index| cluster.create_node(index)).collect();
    cluster.advance_ms(1000);
}

/// Books 60 of the origin's 100 units for `cell`.
fn book_origin(cluster: &mut Cluster, cell: u32) -> Response {
    let (deadline, scenarios) =
        (cluster.now + Duration::from_secs(20), [ScenarioLoad { summed_rate: 60, peak_rate: 0 }; _]);
    let load = CellLoad {
        cell: CellId(cell),
        measured_at: cluster.now,
        expires_at: deadline,
        scenarios,
        ..CellLoad::default()
    };
    cluster.state.apply(&Command::Admit {
        requested_at: None,
        channel_booking: None,
        request: RequestId { phone: PhoneId(cell.into()), serial: RequestSerial(cluster.now.0) },
        clip_id: "clip-0".to_owned(),
        content: Some(ContentId(0)),
        deadline,
        booking: Some(Booking { load, limits: [Some(100); _] }),
        play: None,
    })
}

#[test]
fn origin_is_booked_once_after_the_step() {
    let mut cluster = Cluster::start();
    for cell in [0, 1] {
        cluster.state.apply(&Command::RecordLoad(CellLoad {
            cell: CellId(cell),
            measured_at: cluster.now,
            ..CellLoad::default()
        }));
    }
    step_clocks_back(&mut cluster);
    assert_eq!(book_origin(&mut cluster, 0), Response::Admitted);
    assert_eq!(book_origin(&mut cluster, 1), Response::Refused(RefusalReason::Overloaded));
}

#[test]
fn abandoned_request_and_its_booking_expire_in_their_usual_time() {
    let mut cluster = Cluster::start();
    assert_eq!(book_origin(&mut cluster, 7), Response::Admitted);
    step_clocks_back(&mut cluster);
    assert_eq!(book_origin(&mut cluster, 8), Response::Refused(RefusalReason::Overloaded));
    cluster.advance_ms(41_000);
    assert_eq!(cluster.state.count_open_requests(), 0);
    assert_eq!(book_origin(&mut cluster, 8), Response::Admitted);
}

#[test]
fn resumed_request_keeps_the_time_that_its_phone_has_left() {
    const TIME_LEFT: Duration = Duration::from_secs(15);
    for is_stepped in [false, true] {
        let mut cluster = Cluster::start();
        cluster.send_request(0, 1, "clip-0");
        cluster.advance_ms(5000);
        let acceptance = cluster.list_decisions(0).remove(0).unwrap();
        if is_stepped {
            step_clocks_back(&mut cluster);
            (0..3).for_each(|replica| cluster.connect_all_phones(replica));
            cluster.advance_ms(3000);
        }
        let (progress, expected) = (create_progress(&acceptance), cluster.now + TIME_LEFT);
        let acceptance = Box::new(acceptance);
        cluster.send_to_planner(
            0,
            PhoneMessage::Resume { acceptance, progress, was_suspended: false, time_left: TIME_LEFT },
        );
        assert_corrected_deadline(&mut cluster, is_stepped, expected);
    }
}

/// Without a step, the same `Resume` has been delayed by 5 s.
#[test]
fn only_a_forward_step_moves_the_deadline_to_the_time_that_the_phone_has_left() {
    const TIME_LEFT: Duration = Duration::from_secs(19);
    for step_s in [0, 30, 3600] {
        let mut cluster = Cluster::start();
        cluster.send_request(0, 1, "clip-20");
        cluster.advance_ms(3000);
        let acceptance = Box::new(cluster.phones[0].acceptances.remove(0));
        if step_s > 0 {
            cluster.now += Duration::from_secs(step_s);
            cluster.nodes = (0..3).map(|index| cluster.create_node(index)).collect();
            (0..3).for_each(|replica| cluster.connect_all_phones(replica));
        }
        cluster.advance_ms(3000);
        let (progress, expected) = (create_progress(&acceptance), cluster.now + TIME_LEFT);
        cluster.send_to_planner(
            0,
            PhoneMessage::Resume { acceptance, progress, was_suspended: false, time_left: TIME_LEFT },
        );
        assert_corrected_deadline(&mut cluster, step_s > 0, expected);
    }
}

fn assert_corrected_deadline(cluster: &mut Cluster, is_stepped: bool, expected: Timestamp) {
    cluster.advance_ms(50);
    let deadlines = cluster.phones[0].inbox.iter().filter_map(|message| match message {
        CoordinatorMessage::Rescheduled(acceptance) => Some(acceptance.payload.deadline),
        _ => None,
    });
    let errors: Vec<_> = deadlines.map(|deadline| deadline.seconds_since(expected).abs()).collect();
    assert!(errors.len() == usize::from(is_stepped) && errors.iter().all(|&error_s| error_s <= 0.05), "{errors:?}");
    assert_eq!(cluster.count_planned_requests(0, 0), 1);
}
