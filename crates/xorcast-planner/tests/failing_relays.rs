//! A crowd requests three uncached clips while idle sharers keep their leases, but fail as relays.

mod support;

use std::collections::HashMap;
use std::time::Duration;

use support::{MockCell, MockPhone, create_reference_parameters};
use xorcast_planner::PlannerOutput;
use xorcast_proto::*;

const REQUEST_COUNT: usize = 36;

/// Returns how many requests are late for each seed. The first `idle_count` phones share and request nothing, so they
/// are the planner's first candidates for relays. `inject_fault` runs after all requests have been accepted.
fn count_late_requests(idle_count: usize, inject_fault: impl Fn(&mut MockCell)) -> Vec<usize> {
    let count_late = |seed| {
        let parameters =
            VenueParameters { typical_quota_bytes: 0, origin_mbit_s: 2.0, ..create_reference_parameters() };
        let mut cell = MockCell::new(parameters, Default::default(), 3, 450, seed);
        for index in 0..idle_count {
            cell.phones[index].status.is_sharing = true;
            cell.send_status(index);
        }
        for index in (idle_count + 2..).take(REQUEST_COUNT) {
            assert!(cell.request_clip(PhoneId(index as u64), ContentId(index as u32 % 3)), "seed {seed}");
        }
        inject_fault(&mut cell);
        cell.run_for(20.0, 0.0);
        REQUEST_COUNT - cell.finished.iter().filter(|download| download.is_served()).count()
    };
    (0..16).map(count_late).collect()
}

fn count_late_with_faulty_relays(faulty_count: usize, inject_fault: impl Fn(&mut MockPhone)) -> Vec<usize> {
    count_late_requests(faulty_count, |cell| cell.phones[..faulty_count].iter_mut().for_each(&inject_fault))
}

#[test]
fn relays_without_an_origin_make_no_request_late() {
    assert_eq!(count_late_with_faulty_relays(12, |phone| phone.is_origin_unreachable = true), [0; 16]);
}

#[test]
fn relays_get_grants_again_after_an_outage_of_the_origin() {
    let late_counts = count_late_requests(12, |cell| {
        cell.phones.iter_mut().for_each(|phone| phone.is_origin_unreachable = true);
        cell.run_for(4.0, 0.0);
        cell.phones.iter_mut().for_each(|phone| phone.is_origin_unreachable = false);
    });
    assert_eq!(late_counts, [0; 16]);
}

#[test]
fn many_relays_without_an_origin_make_no_request_late() {
    let late_counts = count_late_with_faulty_relays(200, |phone| phone.is_origin_unreachable = true);
    assert_eq!(late_counts, [0; 16]);
}

/// journal/bugs/relay-with-slow-radio.md.
#[test]
fn relays_with_slow_transmitters_make_no_request_late() {
    let late_counts = count_late_with_faulty_relays(200, |phone| phone.has_slow_transmitter = true);
    assert_eq!(late_counts, [0; 16], "relays with slow transmitters make requests late");
}

/// Plans rounds for `duration`, in which no grant has a result and the cell's only request receives nothing.
fn run_without_results(cell: &mut MockCell, duration: Duration) -> Vec<(Timestamp, PlannerOutput)> {
    let (spec, end, mut outputs) = (cell.open[0].spec.clone(), cell.now + duration, Vec::new());
    let build_segment =
        |segment: &Segment| SegmentProgress { deficit: segment.source_piece_count, open_fetch_piece_count: 0 };
    let (segments, pieces) = (spec.segments.iter().map(build_segment).collect(), Some(PieceSet::default()));
    let progress = PhoneMessage::Progress(Progress { serial: spec.id.serial, segments, pieces, ..Default::default() });
    while cell.now < end {
        let mut round_outputs = Vec::new();
        cell.now += Duration::from_millis(50);
        (0..cell.phones.len()).for_each(|index| cell.send_status(index));
        cell.planner.handle_message(cell.now, spec.id.phone, &progress, &mut round_outputs);
        cell.planner.handle_timeout(cell.now, &mut round_outputs);
        outputs.extend(round_outputs.into_iter().map(|output| (cell.now, output)));
    }
    outputs
}

/// Returns a cell in which phone 0, whose link carries almost nothing, has requested an uncached clip.
fn create_cell_with_slow_requester() -> MockCell {
    let parameters = VenueParameters { phones_per_cell: 60, typical_quota_bytes: 0, ..create_reference_parameters() };
    let mut cell = MockCell::new(parameters, Default::default(), 1, 200, 1);
    for index in 0..cell.phones.len() {
        cell.phones[index].status.downlink_bytes_per_second = Some(if index == 0 { 1 } else { 1 << 30 });
        cell.send_status(index);
    }
    assert!(cell.request_clip(PhoneId(0), ContentId(0)));
    cell
}

fn get_relayed_rescue(output: &PlannerOutput) -> Option<(&Grant, &[PieceIndex])> {
    let PlannerOutput::Grant { grant, pieces } = output else { return None };
    (grant.priority == Priority::Rescue && grant.phone != PhoneId(0)).then_some((grant, pieces))
}

/// journal/bugs/replaced-relays-overload-origin.md
#[test]
fn pieces_that_reach_a_relay_after_its_replacement_are_broadcast() {
    let mut cell = create_cell_with_slow_requester();
    let outputs = run_without_results(&mut cell, Duration::from_secs(12));
    let mut rescues = outputs.iter().filter_map(|(_, output)| get_relayed_rescue(output));
    let (grant, pieces) = rescues.next().unwrap();
    assert!(rescues.any(|(_, others)| others.contains(&pieces[0])), "the relay has not been replaced");

    let result = PhoneMessage::FetchResult { grant: grant.serial, fetched_count: grant.piece_count };
    cell.planner.handle_message(cell.now, grant.phone, &result, &mut Vec::new());
    let is_order_to_relay = |output: &PlannerOutput| matches!(output, PlannerOutput::Send { phone, message: CoordinatorMessage::Order(_) } if *phone == grant.phone);
    assert!(run_without_results(&mut cell, Duration::from_secs(6)).iter().any(|(_, output)| is_order_to_relay(output)));
}

/// journal/bugs/replaced-relays-overload-origin.md
#[test]
fn relay_has_the_usual_time_of_a_grant_even_at_the_deadline() {
    let (mut cell, mut granted_times) = (create_cell_with_slow_requester(), HashMap::new());
    // Earlier rounds would spend the allowance for relays.
    cell.now += Duration::from_millis(19_800);
    let outputs = run_without_results(&mut cell, Duration::from_secs(3));
    let intervals = outputs.iter().filter_map(|(time, output)| {
        let (_, pieces) = get_relayed_rescue(output)?;
        pieces.iter().filter_map(|&piece| Some(*time - granted_times.insert(piece, *time)?)).min()
    });
    let min_interval = intervals.min().expect("relays have been replaced");
    assert!(min_interval >= Duration::from_millis(400), "a piece was granted again after {min_interval:?}");
}
