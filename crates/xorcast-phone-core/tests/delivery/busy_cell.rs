//! The reports of a phone whose planner has named an `ack_interval`.

use std::time::Duration;

use xorcast_proto::timing::*;
use xorcast_proto::*;

use crate::fixture::*;

const STEP: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);

/// Returns a download without playback times, whose first report has been acknowledged.
fn start_download(ack_interval: Option<Duration>) -> (Fixture, Clip) {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 600));
    fixture.ack_interval = ack_interval;
    fixture.send_message(0, CoordinatorMessage::SetProgressPace(ProgressPace::Relaxed));
    fixture.start_download(1, &clip);
    fixture.log.messages.clear();
    (fixture, clip)
}

/// Delivers one piece in each [`STEP`].
fn deliver_steadily(fixture: &mut Fixture, clip: &Clip, pieces: std::ops::Range<PieceIndex>) {
    for piece in pieces {
        fixture.deliver_pieces(PEER, clip, [piece]);
        fixture.advance_time(STEP);
    }
}

fn list_reports(fixture: &Fixture) -> Vec<&Progress> {
    let messages = fixture.log.messages.iter();
    messages
        .filter_map(|(_, message)| if let PhoneMessage::Progress(report) = message { Some(report) } else { None })
        .collect()
}

fn measure_time_until(fixture: &mut Fixture, is_reached: impl Fn(&Fixture) -> bool) -> Duration {
    let started_at = fixture.now;
    while !is_reached(fixture) {
        assert!(fixture.now - started_at < DEADLINE / 2);
        fixture.advance_time(STEP);
    }
    fixture.now - started_at
}

fn has_reported_planner(fixture: &Fixture) -> bool {
    fixture.has_sent(1, PhoneMessage::PlannerUnresponsive { cell: CELL, epoch: Some(EPOCH) })
}

#[test]
fn steady_download_omits_reports_and_acknowledgments_only_with_an_ack_interval() {
    for (ack_interval, expected) in
        [(None, (20, 20)), (Some(Duration::ZERO), (20, 20)), (Some(MAX_ACK_INTERVAL), (7, 3))]
    {
        let (mut fixture, clip) = start_download(ack_interval);
        deliver_steadily(&mut fixture, &clip, 0..200);
        let reports = list_reports(&fixture);
        assert_eq!((reports.len(), reports.iter().filter(|report| !report.is_ack_optional).count()), expected);
        assert!(!has_reported_planner(&fixture));
    }
}

#[test]
fn each_report_arrives_within_the_announced_interval_and_brings_the_pieces_in_time() {
    let (mut fixture, clip) = start_download(Some(MAX_ACK_INTERVAL));
    let (mut due_at, mut piece_set_sent_at) = (fixture.now + MAX_PROGRESS_INTERVAL, fixture.now + SECOND);
    for piece in 0..370 {
        deliver_steadily(&mut fixture, &clip, piece..piece + 1);
        for report in list_reports(&fixture) {
            due_at = fixture.now + report.get_interval().unwrap();
            report.pieces.iter().for_each(|_| piece_set_sent_at = fixture.now);
        }
        fixture.log.messages.clear();
        assert!(fixture.now < due_at && fixture.now - piece_set_sent_at <= PIECE_SET_INTERVAL + MAX_ANNOUNCED_INTERVAL);
    }
    assert!(due_at - fixture.now <= PROGRESS_INTERVAL, "the final fetch is near");
}

#[test]
fn fallback_after_a_failure_is_no_later_than_with_an_acknowledgment_of_each_report() {
    let [usual, busy] = [None, Some(MAX_ACK_INTERVAL)].map(|ack_interval| {
        let times = Vec::from_iter((20..90).map(|piece_count| {
            let (mut fixture, clip) = start_download(ack_interval);
            deliver_steadily(&mut fixture, &clip, 0..piece_count);
            fixture.is_planner_responsive = false;
            let time = measure_time_until(&mut fixture, |fixture| {
                fixture.log.fetches.iter().any(|fetch| matches!(fetch.query, FetchQuery::Symbols { .. }))
            });
            assert!(has_reported_planner(&fixture) && time >= FALLBACK_TIMEOUT - STEP, "{time:?}");
            time
        }));
        (times.iter().sum::<Duration>(), times.into_iter().max())
    });
    assert!(busy.0 <= usual.0 && busy.1 <= usual.1, "the sums and maxima are {busy:?} and {usual:?}");
}

#[test]
fn frames_hide_a_planner_that_does_not_hear_the_phone_for_one_ack_interval_at_most() {
    let (mut fixture, clip) = start_download(Some(MAX_ACK_INTERVAL));
    fixture.is_planner_responsive = false;
    let limit = MAX_ACK_INTERVAL + PLANNER_TIMEOUT;
    deliver_steadily(&mut fixture, &clip, 0..limit.div_duration_f64(STEP).round() as PieceIndex);
    assert!(has_reported_planner(&fixture));
}

#[test]
fn new_planner_gets_all_reports_until_it_names_an_ack_interval() {
    let (mut fixture, clip) = start_download(Some(MAX_ACK_INTERVAL));
    deliver_steadily(&mut fixture, &clip, 0..20);
    fixture.ack_interval = None;
    fixture.log.messages.clear();
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    deliver_steadily(&mut fixture, &clip, 20..40);
    let fields =
        Vec::from_iter(list_reports(&fixture).iter().map(|report| (report.is_ack_optional, report.interval_ms)));
    assert_eq!(fields, [(false, None); 5]);
}

#[test]
fn report_carries_the_result_of_the_grant_that_has_caused_it() {
    let (mut fixture, clip) = start_download(Some(MAX_ACK_INTERVAL));
    fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, (0..10).collect()));
    fixture.serve_fetch(&clip);
    let reports = list_reports(&fixture);
    let expected = (Some((GrantSerial(5), 10)), SegmentProgress { deficit: 590, open_fetch_piece_count: 0 });
    assert_eq!(
        Vec::from_iter(reports.iter().map(|report| (report.fetch_result.as_deref().copied(), report.segments[0]))),
        [expected]
    );
    assert!(!fixture.log.messages.iter().any(|(_, message)| matches!(message, PhoneMessage::FetchResult { .. })));
}

#[test]
fn stall_is_reported_before_the_announced_time() {
    let (mut fixture, clip) = start_download(Some(MAX_ACK_INTERVAL));
    deliver_steadily(&mut fixture, &clip, 0..10);
    fixture.now += MAX_PROGRESS_INTERVAL + 4 * STEP;
    fixture.apply_input(|phone, now, outputs| phone.handle_timeout(now, outputs));
    assert_eq!(fixture.get_last_progress().stalled_ms, 200);
}
