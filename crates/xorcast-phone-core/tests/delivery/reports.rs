use std::time::Duration;

use xorcast_proto::timing::DECISION_TIMEOUT;
use xorcast_proto::*;

use crate::fixture::*;

/// Lists the replica, the sequence and the stages of each `ReportRequests` since the last call.
fn take_reports(fixture: &mut Fixture) -> Vec<(u8, u64, Vec<RequestStage>)> {
    fixture.advance_time(Duration::ZERO);
    let select_reports = |(replica, message)| match message {
        PhoneMessage::ReportRequests { sequence, reports, .. } => {
            Some((replica, sequence, reports.iter().map(|report| report.stage).collect()))
        }
        _ => None,
    };
    fixture.log.messages.drain(..).filter_map(select_reports).collect()
}

/// Returns the stages of the latest message, and acknowledges them.
fn record_reports(fixture: &mut Fixture) -> Vec<RequestStage> {
    let Some((replica, sequence, stages)) = take_reports(fixture).pop() else { return Vec::new() };
    fixture.send_message(replica, CoordinatorMessage::RequestsRecorded { sequence });
    stages
}

#[test]
fn local_refusal_is_repeated_at_other_replicas_until_it_is_recorded() {
    let mut fixture = Fixture::new();
    fixture.request_clip(1);
    fixture.advance_time(DECISION_TIMEOUT + Duration::from_secs(5));
    let stages = vec![RequestStage::Refused(RefusalReason::Unavailable)];
    assert_eq!(take_reports(&mut fixture), [0, 1, 2].map(|replica| (replica, 1, stages.clone())));
    fixture.send_message(1, CoordinatorMessage::RequestsRecorded { sequence: 1 });
    fixture.advance_time(DEADLINE);
    assert_eq!(take_reports(&mut fixture), []);
}

/// The second pair of serials is that of a clock that was set back between the runs.
#[test]
fn acknowledgement_for_the_previous_run_of_the_app_discards_no_report() {
    for serials in [[1_000_000, 2_000_000], [2_000_000, 1_000_000]] {
        let clip = Clip::new(1, 4);
        let [mut previous_run, mut current_run] = serials.map(|serial| {
            let mut fixture = Fixture::new();
            fixture.start_download(serial, &clip);
            fixture
        });
        let (replica, sequence, _) = take_reports(&mut previous_run).pop().unwrap();
        take_reports(&mut current_run);
        current_run.send_message(replica, CoordinatorMessage::RequestsRecorded { sequence });
        current_run.cancel_request(serials[1]);
        current_run.advance_time(Duration::from_secs(2));
        let expected_stages = [RequestStage::Accepted(Rendition::Original), RequestStage::Abandoned(Duration::ZERO)];
        assert_eq!(record_reports(&mut current_run), expected_stages, "serials {serials:?}");
        current_run.advance_time(DEADLINE);
        assert_eq!(take_reports(&mut current_run), []);
    }
}

#[test]
fn open_request_is_late_at_its_original_deadline_although_it_was_rescheduled() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    assert_eq!(record_reports(&mut fixture), [RequestStage::Accepted(Rendition::Original)]);
    let mut acceptance = Box::new(clip.build_accepted(1).acceptance);
    acceptance.payload.deadline += DEADLINE;
    fixture.send_message(0, CoordinatorMessage::Rescheduled(acceptance));
    fixture.advance_time(DEADLINE);
    assert_eq!(record_reports(&mut fixture), []);
    fixture.advance_time(MICROSECOND);
    assert_eq!(record_reports(&mut fixture), [RequestStage::Late]);
    fixture.deliver_pieces(PEER, &clip, 0..4);
    let stages = record_reports(&mut fixture);
    assert!(matches!(stages[..], [RequestStage::Completed(Completion { wait, startup: None, .. })] if wait > DEADLINE));
}

#[test]
fn clip_of_one_segment_starts_at_its_completion() {
    let (mut fixture, clip, wait) = (Fixture::new(), Clip::new(1, 4), Duration::from_millis(700));
    (1..=2).for_each(|serial| fixture.start_download(serial, &clip));
    record_reports(&mut fixture);
    fixture.advance_time(wait);
    fixture.cancel_request(2);
    fixture.deliver_pieces(PEER, &clip, 0..4);
    let source_bytes = SourceBytes { plain: clip.build_accepted(1).manifest.payload.size_bytes, ..Default::default() };
    let completion = Completion { rendition: Rendition::Original, wait, startup: Some(wait), source_bytes };
    assert_eq!(record_reports(&mut fixture), [RequestStage::Abandoned(wait), RequestStage::Completed(completion)]);
}

#[test]
fn startup_time_is_the_earliest_start_without_a_stall() {
    // The segments are needed 0, 4 and 8 s after the start of playback.
    for (arrival_times_ms, expected_ms) in
        [([300, 4200, 8000], 300), ([300, 4900, 8000], 900), ([300, 400, 9500], 1500)]
    {
        let (mut fixture, clip) = (Fixture::new(), Clip::with_segments(1, &[4, 4, 4]));
        let start_time = fixture.now;
        fixture.start_download(1, &clip);
        for (segment, time_ms) in arrival_times_ms.into_iter().enumerate() {
            record_reports(&mut fixture);
            fixture.advance_time(start_time + Duration::from_millis(time_ms) - fixture.now);
            fixture.deliver_pieces(PEER, &clip, clip.list_pieces(segment, 0..4));
        }
        let [RequestStage::Completed(completion)] = record_reports(&mut fixture)[..] else { panic!("no completion") };
        assert_eq!(completion.startup, Some(Duration::from_millis(expected_ms)));
    }
}

/// journal/bugs/abandoned-requests-appear-nowhere.md
#[test]
fn abandoned_request_reports_the_wait_for_its_start_and_in_its_stalls() {
    // The first segment has 4 s of playback.
    for (arrival_ms, departure_ms, expected_ms) in
        [(None, 15_000, 15_000), (Some(800), 3000, 800), (Some(800), 9000, 5000)]
    {
        let (mut fixture, clip) = (Fixture::new(), Clip::with_segments(1, &[4, 4, 4]));
        let start_time = fixture.now;
        fixture.start_download(1, &clip);
        record_reports(&mut fixture);
        if let Some(arrival_ms) = arrival_ms {
            fixture.advance_time(Duration::from_millis(arrival_ms));
            fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..4));
        }
        fixture.advance_time(start_time + Duration::from_millis(departure_ms) - fixture.now);
        fixture.cancel_request(1);
        assert_eq!(record_reports(&mut fixture), [RequestStage::Abandoned(Duration::from_millis(expected_ms))]);
    }
}

#[test]
fn each_transmission_of_a_report_has_the_age_of_its_request() {
    let mut fixture = Fixture::new();
    fixture.request_clip(1);
    fixture.advance_time(DECISION_TIMEOUT + Duration::from_secs(5));
    let select_age = |(_, message): &(_, PhoneMessage)| match message {
        PhoneMessage::ReportRequests { reports, .. } => Some(u128::from(reports[0].age_ms)),
        _ => None,
    };
    let ages_ms = Vec::from_iter(fixture.log.messages.iter().filter_map(select_age));
    assert_eq!(ages_ms, [0, 1500, 4500].map(|delay_ms| DECISION_TIMEOUT.as_millis() + delay_ms));
}

#[test]
fn failure_before_the_acceptance_is_not_late() {
    let mut fixture = Fixture::new();
    fixture.storage.is_full.store(true, std::sync::atomic::Ordering::Relaxed);
    fixture.start_download(1, &Clip::new(1, 4));
    assert_eq!(record_reports(&mut fixture), [RequestStage::Cancelled]);
}

/// journal/bugs/retransmitted-report-in-next-match.md
#[test]
fn repeated_report_has_the_replicas_time_and_a_tolerance_that_doubles() {
    let (mut fixture, sent_at) = (Fixture::new(), Timestamp(1 << 50));
    fixture.request_clip(1);
    fixture.advance_time(DECISION_TIMEOUT);
    for tolerance_ms in [10, 20, 40] {
        fixture.log.messages.clear();
        fixture.send_message(0, CoordinatorMessage::RepeatReports { sent_at });
        fixture.advance_time(Duration::ZERO);
        let [(0, PhoneMessage::ReportRequests { min_sent_at, .. })] = fixture.log.messages[..] else {
            panic!("expected one ReportRequests to replica 0: {:?}", fixture.log.messages)
        };
        assert_eq!(min_sent_at, sent_at + Duration::from_millis(tolerance_ms));
    }
}
