//! Operator commands wait for a request that a planner serves after its first deadline.

use std::time::Duration;

use xorcast_control::{Command, CommandError, Phase, Response};
use xorcast_proto::*;

use crate::cluster::{Cluster, create_progress, create_resume};

fn start_with_request() -> (Cluster, Signed<Acceptance>) {
    let mut cluster = Cluster::start();
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    let acceptance = cluster.list_decisions(0).pop().unwrap().unwrap();
    (cluster, acceptance)
}

fn end_match(cluster: &mut Cluster) -> Response {
    let command = Box::new(Command::SetPhase(Phase::Placement));
    cluster.state.apply(&Command::WhileIdle { command, pauses_admission: false })
}

/// Sends one `Progress` a second, with each of `deficits`.
fn report_deficits(cluster: &mut Cluster, acceptance: &Signed<Acceptance>, deficits: impl Iterator<Item = u32>) {
    for deficit in deficits {
        let segments = [SegmentProgress { deficit, open_fetch_piece_count: 0 }].into_iter().collect();
        cluster.send_to_planner(0, PhoneMessage::Progress(Progress { segments, ..create_progress(acceptance) }));
        cluster.advance_ms(1000);
    }
}

#[test]
fn request_that_resumes_after_a_long_suspension_is_open_until_it_closes() {
    let (mut cluster, acceptance) = start_with_request();
    cluster.advance_ms(45_000);
    assert_eq!(cluster.state.count_open_requests(), 0);
    let (serial, progress) = (acceptance.payload.request.serial, create_progress(&acceptance));
    cluster.send_to_planner(
        0,
        PhoneMessage::Resume { acceptance: acceptance.into(), progress, was_suspended: true, time_left: Duration::MAX },
    );
    cluster.advance_ms(200);
    assert_eq!(end_match(&mut cluster), Response::Rejected(CommandError::OpenRequests(1)));
    cluster.send_to_planner(0, PhoneMessage::Close { serial });
    cluster.advance_ms(1200);
    assert_eq!(end_match(&mut cluster), Response::Done);
}

#[test]
fn late_request_is_open_while_its_deficit_falls() {
    let (mut cluster, acceptance) = start_with_request();
    report_deficits(&mut cluster, &acceptance, (1940..2000).rev());
    assert_eq!(end_match(&mut cluster), Response::Rejected(CommandError::OpenRequests(1)));
    report_deficits(&mut cluster, &acceptance, std::iter::repeat_n(1940, 35));
    assert_eq!(end_match(&mut cluster), Response::Done);
}

#[test]
fn reopened_requests_do_not_keep_a_closed_match_from_ending() {
    let (mut cluster, acceptance) = start_with_request();
    let Acceptance { request, content, .. } = acceptance.payload;
    for (phase, minutes, expected) in [(Phase::Closed, 0, 1), (Phase::Closed, 11, 0), (Phase::Live, 12, 1)] {
        cluster.state.apply(&Command::SetPhase(phase));
        cluster.state.apply(&Command::CloseRequests(vec![request]));
        let now = cluster.now + Duration::from_mins(minutes);
        cluster.state.apply(&Command::ReopenRequests { now, requests: vec![(request, content)] });
        assert_eq!(cluster.state.count_open_requests(), expected, "after {minutes} minutes");
    }
}

/// A request ends during the partition of its planner, replica 0, whose log catches up 500 ms before its heartbeats.
fn check_closed_request_after_a_catch_up(is_partitioned: bool) {
    let mut cluster = Cluster::start();
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    assert_eq!(cluster.state.count_open_requests(), 1);
    if is_partitioned {
        cluster.nodes[0].lagging_state = Some(cluster.state.clone());
        cluster.nodes[0].sessions.clear();
        cluster.cut_links.extend([(0, 1), (1, 0), (0, 2), (2, 0)]);
    }
    cluster.advance_ms(1000);
    cluster.phones[0].acceptances.clear();
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(2000);
    assert_eq!(cluster.state.count_open_requests(), 0);
    cluster.nodes[0].lagging_state = None;
    cluster.advance_ms(500);
    cluster.cut_links.clear();
    cluster.advance_ms(3000);
    assert_eq!(cluster.state.count_open_requests(), 0, "known bug: a former planner reopens closed requests");
}

#[test]
fn closed_request_stays_closed() {
    check_closed_request_after_a_catch_up(false);
}

#[test]
fn closed_request_stays_closed_after_a_partition_of_its_planner() {
    check_closed_request_after_a_catch_up(true);
}

#[test]
fn messages_that_a_partition_has_delayed_reopen_no_closed_request() {
    let (mut cluster, acceptance) = start_with_request();
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(2000);
    cluster.send_to_planner(0, create_resume(acceptance.clone()));
    report_deficits(&mut cluster, &acceptance, std::iter::once(2000));
    cluster.advance_ms(2000);
    assert_eq!(cluster.state.count_open_requests(), 0);
}

/// A restore drops a running request too, and so can the refusal of a former planner.
#[test]
fn request_that_the_state_has_lost_is_reopened_while_its_phone_reports() {
    let (mut cluster, acceptance) = start_with_request();
    cluster.state.apply(&Command::CloseRequests(vec![acceptance.payload.request]));
    report_deficits(&mut cluster, &acceptance, std::iter::repeat_n(2000, 2));
    assert_eq!(cluster.state.count_open_requests(), 1);
}

#[test]
fn close_commits_after_the_term_of_its_planner_has_ended() {
    let (mut cluster, _) = start_with_request();
    cluster.is_log_available = false;
    cluster.phones[0].acceptances.clear();
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(100);
    cluster.nodes[0].is_paused = true;
    cluster.advance_ms(3000);
    (cluster.nodes[0].is_paused, cluster.is_log_available) = (false, true);
    cluster.advance_ms(2000);
    assert_eq!(cluster.state.count_open_requests(), 0);
}

/// A phone answers the late `Accepted` of a former planner in this way.
#[test]
fn standby_commits_a_close() {
    let (mut cluster, _) = start_with_request();
    cluster.send_message(0, 1, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(3000);
    assert_eq!(cluster.state.count_open_requests(), 0);
}

#[test]
fn waiting_change_refuses_requests_for_a_limited_time_and_never_in_a_match() {
    let (mut state, deadline_before) = (xorcast_control::VenueState::default(), xorcast_proto::Timestamp(10));
    state.apply(&Command::Publish(vec![crate::venue::create_publication("goal", 1, None)]));
    let mut is_admitted_after = |command, deadline_us| {
        state.apply(&command);
        let response = state.apply(&Command::Admit {
            requested_at: None,
            channel_booking: None,
            request: xorcast_proto::RequestId { phone: xorcast_proto::PhoneId(1), serial: Default::default() },
            clip_id: "goal".into(),
            content: Some(xorcast_proto::ContentId(0)),
            deadline: xorcast_proto::Timestamp(deadline_us),
            booking: None,
            play: None,
        });
        response == Response::Admitted
    };
    assert!(!is_admitted_after(Command::RefuseRequests { deadline_before }, 9));
    assert!(is_admitted_after(Command::RefuseRequests { deadline_before }, 10));
    assert!(is_admitted_after(Command::SetPhase(Phase::Live), 9));
    assert!(is_admitted_after(Command::RefuseRequests { deadline_before }, 9));
}
