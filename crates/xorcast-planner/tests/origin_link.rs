//! A phone without a radio, whose grants pass through a slow or interrupted link or a small cap, or that needs none.

mod support;

use std::collections::VecDeque;
use std::time::Duration;

use support::{MockCell, create_reference_parameters};
use xorcast_planner::PlannerOutput;
use xorcast_proto::*;

const PHONE: PhoneId = PhoneId(0);
const STEP: Duration = Duration::from_millis(50);
/// The phone ends a fetch after this long without an origin.
const FAILOVER_TIME: Duration = Duration::from_millis(1500);

fn create_cell(origin_mbit_s: f64, source_piece_count: u32) -> MockCell {
    let parameters =
        VenueParameters { phones_per_cell: 10, typical_quota_bytes: 0, origin_mbit_s, ..create_reference_parameters() };
    let mut cell = MockCell::new(parameters, Default::default(), 1, source_piece_count, 1);
    cell.phones[0].status.has_radio = false;
    cell.send_status(0);
    cell
}

/// As a phone does with the first bytes of a response.
fn report_link_rate(cell: &mut MockCell, phone: PhoneId, piece_rate: f64) {
    let bytes_per_second = (piece_rate * cell.parameters.geometry.piece_bytes() as f64) as u64;
    cell.phones[phone.0 as usize].status.downlink_bytes_per_second = Some(bytes_per_second);
    cell.send_status(phone.0 as usize);
}

fn measure_download_time(cell: MockCell, outage: Duration, step_piece_count: usize) -> Duration {
    run_download(cell, outage, step_piece_count).0
}

/// Returns the time that a request needs if the link is down for `outage`, and then carries `step_piece_count` pieces
/// in each step, in the order of their grants. Also returns the number of granted pieces.
fn run_download(mut cell: MockCell, outage: Duration, step_piece_count: usize) -> (Duration, usize) {
    assert!(cell.request_clip(PHONE, ContentId(0)));
    let (spec, started_at) = (cell.open[0].spec.clone(), cell.now);
    let map = PieceMap::new(&Vec::from_iter(spec.segments.iter().map(|segment| segment.source_piece_count)));
    let mut deficits: Vec<_> = spec.segments.iter().map(|segment| segment.source_piece_count).collect();
    let (mut pieces, mut outputs, mut granted_count) = (PieceSet::default(), Vec::new(), 0);
    // The time, serial and pieces of each open grant, and how many of those have arrived.
    let mut fetches: VecDeque<(Timestamp, GrantSerial, Vec<PieceIndex>, usize)> = VecDeque::new();
    while deficits.iter().any(|&deficit| deficit > 0) && cell.now < spec.deadline {
        cell.now += STEP;
        let (now, mut ended) = (cell.now, Vec::new());
        if now < started_at + outage {
            ended.extend(std::iter::from_fn(|| fetches.pop_front_if(|fetch| now - fetch.0 >= FAILOVER_TIME)));
        }
        for _ in (0..step_piece_count).filter(|_| now >= started_at + outage) {
            let Some((_, _, granted, received_count)) = fetches.front_mut() else { break };
            let (piece, deficit) = (granted[*received_count], &mut deficits[map.locate_piece(granted[0]).0]);
            *deficit = deficit.saturating_sub(u32::from(!pieces.contains(piece)));
            pieces.insert(piece);
            *received_count += 1;
            report_link_rate(&mut cell, PHONE, step_piece_count as f64 / STEP.as_secs_f64());
            ended.extend(fetches.pop_front_if(|(_, _, granted, received_count)| *received_count == granted.len()));
        }
        for (_, grant, _, received_count) in ended {
            let result = PhoneMessage::FetchResult { grant, fetched_count: received_count as u32 };
            cell.planner.handle_message(now, PHONE, &result, &mut outputs);
        }
        let mut segments: PerSegment<_> =
            deficits.iter().map(|&deficit| SegmentProgress { deficit, open_fetch_piece_count: 0 }).collect();
        if let Some((_, _, granted, received_count)) = fetches.front() {
            segments[map.locate_piece(granted[0]).0].open_fetch_piece_count = *received_count as u32;
        }
        let progress =
            Progress { serial: spec.id.serial, segments, pieces: Some(pieces.clone()), ..Default::default() };
        cell.planner.handle_message(now, PHONE, &PhoneMessage::Progress(progress), &mut outputs);
        cell.planner.handle_timeout(now, &mut outputs);
        for output in outputs.drain(..) {
            if let PlannerOutput::Grant { grant, pieces } = output {
                granted_count += pieces.len();
                fetches.push_back((now, grant.serial, pieces, 0));
            }
        }
    }
    (cell.now - started_at, granted_count)
}

#[test]
fn request_completes_at_the_rate_of_a_slow_link() {
    for (is_segmented, source_piece_count) in [(false, 240), (true, 240), (true, 100)] {
        let mut cell = create_cell(100.0, source_piece_count);
        cell.playback.take_if(|_| !is_segmented);
        let (time, link_time) = (measure_download_time(cell, Duration::ZERO, 1), source_piece_count * STEP);
        // A deadline grant can still repeat an overdue preemptible one, and exceed what an early segment needs.
        let max_time = link_time.mul_f64(if is_segmented { 1.25 } else { 1.05 });
        assert!(time <= max_time, "{time:?} for {link_time:?} of the link; is_segmented {is_segmented}");
    }
}

/// journal/bugs/slow-downlink-gets-duplicates.md
#[test]
fn slow_link_is_granted_about_one_copy_of_a_segmented_clip() {
    // One copy takes 15 s of the deadline's 20 s.
    let source_piece_count = 300;
    let (time, granted_count) = run_download(create_cell(100.0, source_piece_count), Duration::ZERO, 1);
    assert!(
        granted_count as f64 <= 1.1 * f64::from(source_piece_count),
        "rescue grants repeat preemptible grants on a slow link: {granted_count} pieces in {time:?}"
    );
}

#[test]
fn cache_hit_is_admitted_only_with_time_for_a_stall() {
    for (deadline_s, is_expected) in [(2.2, true), (1.8, false)] {
        let mut cell = create_cell(100.0, 2000);
        cell.parameters.deadline_s = deadline_s;
        // Decoding takes 0.54 s, and a stall 1.5 s.
        cell.phones[0].status.decode_mb_s = 5;
        cell.phones[0].status.offers.push(ClipOffer { content: ContentId(0), piece_count: 2000, is_withdrawn: false });
        cell.send_status(0);
        assert_eq!(cell.request_clip(PHONE, ContentId(0)), is_expected, "deadline_s {deadline_s}");
    }
}

#[test]
fn outage_of_the_link_leaves_enough_allowance_for_the_rest() {
    for outage in [6, 10, 13].map(Duration::from_secs) {
        let time = measure_download_time(create_cell(100.0, 100), outage, 10);
        assert!(time < outage + Duration::from_secs(2), "{time:?} with an outage of {outage:?}");
    }
}

#[test]
fn admission_counts_only_the_whole_pieces_that_the_cap_carries_in_a_second() {
    for (piece_rate, whole_count) in [(0.95, 0), (1.95, 1), (2.95, 2)] {
        let piece_mbit = create_reference_parameters().geometry.piece_bytes() as f64 / to_bytes_per_second(1.0);
        let mut cell = create_cell(piece_rate * piece_mbit, 4);
        cell.planner.set_peering(false);
        let accepted_count = (0..10).filter(|&phone| cell.request_clip(PhoneId(phone), ContentId(0))).count();
        // About 15 s of the deadline are for transmission.
        let expected_counts = 10 * whole_count..=16 * whole_count;
        assert!(expected_counts.contains(&(4 * accepted_count)), "{accepted_count} requests at {piece_rate} pieces/s");
    }
}

#[test]
fn phone_without_a_radio_is_admitted_only_if_its_measured_link_suffices() {
    // About 15 s of the deadline are for transmission, and the planner counts on 80% of a rate.
    for (piece_rate, is_expected) in [(30.0, true), (20.0, false)] {
        let mut cell = create_cell(100.0, 300);
        report_link_rate(&mut cell, PHONE, piece_rate);
        assert_eq!(cell.request_clip(PHONE, ContentId(0)), is_expected, "{piece_rate} pieces/s");
    }
}

#[test]
fn overdue_requests_on_slow_links_leave_the_origin_to_new_ones() {
    assert!(is_admitted_behind_overdue_requests(Some(2.0)));
}

/// journal/bugs/overdue-request-blocks-admission.md
#[test]
fn overdue_requests_without_a_link_leave_the_origin_to_new_ones() {
    assert!(is_admitted_behind_overdue_requests(None));
}

#[test]
fn requests_without_a_link_book_no_more_towards_their_deadlines() {
    for age_s in [10, 15, 19, 21, 23] {
        assert!(is_admitted_behind_stalled_requests(None, Duration::from_secs(age_s), 1), "after {age_s} s");
    }
}

#[test]
fn overdue_requests_without_a_link_book_nothing() {
    assert!(is_admitted_behind_stalled_requests(None, Duration::from_secs(24), 3));
}

fn is_admitted_behind_overdue_requests(piece_rate: Option<f64>) -> bool {
    is_admitted_behind_stalled_requests(piece_rate, Duration::from_secs(40), 1)
}

/// Returns whether `new_count` requests are admitted behind two that have received nothing for `age`. Those two phones
/// have measured `piece_rate` after their acceptance.
fn is_admitted_behind_stalled_requests(piece_rate: Option<f64>, age: Duration, new_count: u64) -> bool {
    let piece_mbit = create_reference_parameters().geometry.piece_bytes() as f64 / to_bytes_per_second(1.0);
    let mut cell = create_cell(50.0 * piece_mbit, 100);
    cell.planner.set_peering(false);
    (0..3).for_each(|phone| assert!(cell.request_clip(PhoneId(phone), ContentId(0))));
    // The origin has capacity for the third request.
    cell.planner.close_request(cell.open.pop().unwrap().spec.id);
    piece_rate.inspect(|&rate| (0..2).for_each(|phone| report_link_rate(&mut cell, PhoneId(phone), rate)));
    let end = cell.now + age;
    while cell.now < end {
        cell.now += STEP;
        for spec in cell.open.iter().map(|download| &download.spec) {
            let deficits = spec.segments.iter().map(|segment| segment.source_piece_count);
            let segments = deficits.map(|deficit| SegmentProgress { deficit, open_fetch_piece_count: 0 }).collect();
            let message = PhoneMessage::Progress(Progress { serial: spec.id.serial, segments, ..Default::default() });
            cell.planner.handle_message(cell.now, spec.id.phone, &message, &mut Vec::new());
        }
        cell.planner.handle_timeout(cell.now, &mut Vec::new());
    }
    (2..2 + new_count).all(|phone| cell.request_clip(PhoneId(phone), ContentId(0)))
}
