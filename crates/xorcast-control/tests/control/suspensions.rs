//! The requests of suspended phones keep their origin capacity, whichever planner or cell admits the next ones.

use std::ops::Range;
use std::time::Duration;

use xorcast_admission::{Reservation, ReservationState, Scenario};
use xorcast_control::Command;
use xorcast_planner::PlacementView;
use xorcast_proto::{CellId, CoordinatorMessage, PhoneId, PhoneMessage, Progress, RequestId, RequestSerial, Timestamp};

use crate::cluster::{Cluster, PHONES_PER_CELL, create_progress};
use crate::venue::create_publication;

const SUSPENDED_PHONES: Range<usize> = 0..PHONES_PER_CELL * 3 / 4;
const OTHER_CELLS_PHONES: Range<usize> = 2 * PHONES_PER_CELL..3 * PHONES_PER_CELL;
const SERIALS: Range<u64> = 1..9;

/// Each of `phones` requests one unpopular clip for each of `SERIALS`. Returns the number of accepted requests.
fn send_requests(cluster: &mut Cluster, phones: Range<usize>) -> usize {
    for phone in phones.clone() {
        SERIALS.for_each(|serial| cluster.send_request(phone, serial, &format!("clip-{}", 30 - serial)));
    }
    cluster.advance_ms(200);
    let decisions: Vec<_> = phones.clone().flat_map(|phone| cluster.list_decisions(phone)).collect();
    assert_eq!(decisions.len(), phones.len() * SERIALS.count());
    decisions.iter().flatten().count()
}

/// Fills the origin with the requests of `SUSPENDED_PHONES`. Returns the number of those requests.
fn start_with_full_origin() -> (Cluster, usize) {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPeering(false));
    let capacity = send_requests(&mut cluster, SUSPENDED_PHONES);
    assert!((10..SUSPENDED_PHONES.len() * SERIALS.count()).contains(&capacity), "capacity = {capacity}");
    (cluster, capacity)
}

/// Their sessions stay open, and carry no further message.
fn suspend_phones(cluster: &mut Cluster, phones: Range<usize>) {
    cluster.nodes.iter_mut().for_each(|node| node.sessions.retain(|phone, _| !phones.contains(phone)));
}

fn pause_replica(cluster: &mut Cluster, index: usize) {
    cluster.nodes[index].is_paused = true;
    cluster.advance_ms(5000);
}

fn wait_for_takeover(cluster: &mut Cluster, phones: Range<usize>) {
    let (former_epoch, timeout_at) = (cluster.phones[0].epoch, cluster.now + Duration::from_secs(5));
    while cluster.phones[phones.clone()].iter().any(|phone| phone.epoch == former_epoch) {
        assert!(cluster.now < timeout_at, "no takeover within 5 s");
        cluster.advance_ms(10);
    }
}

#[track_caller]
fn assert_reservation(cluster: &mut Cluster, capacity: usize, is_expected: bool) {
    let accepted_count = send_requests(cluster, OTHER_CELLS_PHONES);
    let expected_counts = if is_expected { 0..capacity / 2 } else { capacity * 9 / 10..usize::MAX };
    assert!(expected_counts.contains(&accepted_count), "accepted_count = {accepted_count}, capacity = {capacity}");
}

#[test]
fn reservation_outlasts_a_takeover_and_the_return_of_a_restarted_planner() {
    let (mut cluster, capacity) = start_with_full_origin();
    suspend_phones(&mut cluster, SUSPENDED_PHONES);
    pause_replica(&mut cluster, 0);
    cluster.nodes[0] = cluster.create_node(0);
    (SUSPENDED_PHONES.end..cluster.phones.len()).for_each(|phone| _ = cluster.connect_phone(phone, 0));
    cluster.advance_ms(20_000);
    assert_eq!(cluster.list_planners(0), [0]);
    assert_reservation(&mut cluster, capacity, true);
}

#[test]
fn reservation_outlasts_the_deadline_in_a_cell_whose_phones_are_all_suspended() {
    let (mut cluster, capacity) = start_with_full_origin();
    suspend_phones(&mut cluster, 0..PHONES_PER_CELL);
    cluster.advance_ms(29_000);
    assert_reservation(&mut cluster, capacity, true);
}

#[test]
fn new_planner_reserves_nothing_for_a_phone_that_answers_without_resuming() {
    let (mut cluster, capacity) = start_with_full_origin();
    cluster.phones.iter_mut().for_each(|phone| phone.acceptances.clear());
    pause_replica(&mut cluster, 0);
    assert_reservation(&mut cluster, capacity, false);
}

#[test]
fn close_in_another_cell_ends_the_reservation() {
    let (mut cluster, capacity) = start_with_full_origin();
    suspend_phones(&mut cluster, SUSPENDED_PHONES);
    pause_replica(&mut cluster, 0);
    for phone in SUSPENDED_PHONES.map(|index| PhoneId(index as u64)) {
        let ids = SERIALS.map(|serial| RequestId { phone, serial: RequestSerial(serial) });
        cluster.state.apply(&Command::CloseRequests(ids.collect()));
    }
    cluster.advance_ms(10_000);
    assert_reservation(&mut cluster, capacity, false);
}

fn disconnect_phones(cluster: &mut Cluster, phones: Range<usize>) {
    for (phone, replica) in phones.flat_map(|phone| (0..3).map(move |replica| (phone, replica))) {
        let session = cluster.nodes[replica].sessions.remove(&phone).unwrap();
        cluster.close_session(session, replica);
    }
}

#[test]
fn new_planner_reserves_nothing_for_phones_that_have_disconnected() {
    let (mut cluster, capacity) = start_with_full_origin();
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    cluster.advance_ms(4000);
    pause_replica(&mut cluster, 0);
    assert_reservation(&mut cluster, capacity, false);
}

/// Each of `SUSPENDED_PHONES` returns after a disconnection of 4 s, and is then suspended during a takeover.
fn suspend_reconnected_phones(cluster: &mut Cluster) {
    disconnect_phones(cluster, SUSPENDED_PHONES);
    cluster.advance_ms(4000);
    for phone in SUSPENDED_PHONES {
        cluster.phones[phone].epoch = None;
        (0..3).for_each(|replica| _ = cluster.connect_phone(phone, replica));
    }
    cluster.advance_ms(1200);
    suspend_phones(cluster, SUSPENDED_PHONES);
    pause_replica(cluster, 0);
}

#[test]
fn new_planner_reserves_nothing_for_the_earlier_requests_of_restarted_apps() {
    let (mut cluster, capacity) = start_with_full_origin();
    cluster.phones.iter_mut().for_each(|phone| phone.acceptances.clear());
    suspend_reconnected_phones(&mut cluster);
    assert_reservation(&mut cluster, capacity, false);
}

#[test]
fn new_planner_reserves_for_requests_that_reconnected_phones_have_resumed() {
    let (mut cluster, capacity) = start_with_full_origin();
    suspend_reconnected_phones(&mut cluster);
    assert_reservation(&mut cluster, capacity, true);
}

/// The planner fails before it can report the disconnections, so the ledger still has their load.
#[test]
fn load_of_phones_that_disconnect_at_a_takeover_ends_with_the_stall_reserve() {
    let (mut cluster, capacity) = start_with_full_origin();
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    pause_replica(&mut cluster, 0);
    cluster.advance_ms((1000.0 * cluster.parameters.tolerated_stall_s) as u64);
    assert_reservation(&mut cluster, capacity, false);
}

#[test]
fn restarted_planner_reserves_nothing_that_its_predecessor_has_released() {
    let (mut cluster, capacity) = start_with_full_origin();
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    pause_replica(&mut cluster, 0);
    cluster.nodes[0] = cluster.create_node(0);
    (SUSPENDED_PHONES.end..cluster.phones.len()).for_each(|phone| _ = cluster.connect_phone(phone, 0));
    cluster.advance_ms(20_000);
    assert_eq!(cluster.list_planners(0), [0]);
    assert_reservation(&mut cluster, capacity, false);
}

/// Returns the number of requests that another cell accepts during a suspension and after a restart of the planner.
/// `departed_phones` have left before that restart with later requests, which end after it.
fn count_acceptances_after_a_restart(departed_phones: Range<usize>) -> usize {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPeering(false));
    let suspended_phones = 0..departed_phones.start;
    assert_eq!(send_requests(&mut cluster, suspended_phones.clone()), suspended_phones.len() * SERIALS.count());
    suspend_phones(&mut cluster, suspended_phones);
    assert_eq!(send_requests(&mut cluster, departed_phones.clone()), departed_phones.len() * SERIALS.count());
    disconnect_phones(&mut cluster, departed_phones.clone());
    cluster.advance_ms(2000);
    pause_replica(&mut cluster, 0);
    cluster.nodes[0] = cluster.create_node(0);
    (departed_phones.end..cluster.phones.len()).for_each(|phone| _ = cluster.connect_phone(phone, 0));
    cluster.advance_ms(15_000);
    assert_eq!(cluster.list_planners(0), [0]);
    for phone in departed_phones.map(|index| PhoneId(index as u64)) {
        let ids = SERIALS.map(|serial| RequestId { phone, serial: RequestSerial(serial) });
        cluster.state.apply(&Command::CloseRequests(ids.collect()));
    }
    cluster.advance_ms(4000);
    send_requests(&mut cluster, OTHER_CELLS_PHONES)
}

#[test]
fn restarted_planner_prefers_suspended_phones_to_departed_ones() {
    let expected_count = count_acceptances_after_a_restart(6..6);
    let accepted_count = count_acceptances_after_a_restart(6..12);
    assert!(
        accepted_count <= expected_count * 11 / 10,
        "the suspended requests have lost their reservation: accepted_count = {accepted_count}, expected_count = {expected_count}"
    );
}

#[test]
fn repeated_requests_use_the_capacity_that_the_former_planner_has_booked_for_them() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPeering(false));
    let phones = 0..PHONES_PER_CELL / 2;
    for phone in phones.clone() {
        SERIALS.for_each(|serial| cluster.send_request(phone, serial, &format!("clip-{}", 30 - serial)));
    }
    // The admissions commit in two steps, and the planner stops before it answers.
    cluster.advance_ms(20);
    let request_count = phones.len() * SERIALS.count();
    assert_eq!((cluster.state.count_open_requests(), cluster.list_decisions(0).len()), (request_count, 0));
    cluster.nodes[0].is_paused = true;
    wait_for_takeover(&mut cluster, phones.clone());
    assert_eq!(send_requests(&mut cluster, phones), request_count);
}

/// Each phone of cell 0 requests one of 20 unpopular clips for each of `SERIALS`.
fn send_request_burst(cluster: &mut Cluster) {
    for phone in 0..PHONES_PER_CELL {
        for serial in SERIALS {
            cluster.send_request(phone, serial, &format!("clip-{}", 10 + (phone as u64 + serial) % 20));
        }
    }
}

/// Replaces a planner whose messages to phones are lost, and sends a burst to its successor. If `is_repeated`, the former
/// planner receives the burst first. Returns the numbers of requests that it has booked and that the successor accepts.
fn count_requests_after_output_loss(is_repeated: bool) -> (usize, usize) {
    let mut cluster = Cluster::start();
    // The leases of an idle cell expire, so the first request starts a poll for sharers.
    cluster.advance_ms(5000);
    cluster.nodes[0].drops_phone_output = true;
    if is_repeated {
        send_request_burst(&mut cluster);
    }
    // The poll times out, and the planner admits the held requests without sharers.
    cluster.advance_ms(1200);
    let booked_count = cluster.state.count_open_requests();
    cluster.nodes[0].is_paused = true;
    wait_for_takeover(&mut cluster, 0..PHONES_PER_CELL);
    send_request_burst(&mut cluster);
    cluster.advance_ms(500);
    let decisions: Vec<_> = (0..PHONES_PER_CELL).flat_map(|phone| cluster.list_decisions(phone)).collect();
    assert_eq!(decisions.len(), PHONES_PER_CELL * SERIALS.count());
    (booked_count, decisions.iter().flatten().count())
}

#[test]
fn successor_accepts_repeated_requests_that_were_booked_without_sharers() {
    let request_count = PHONES_PER_CELL * SERIALS.count();
    assert_eq!(count_requests_after_output_loss(false), (0, request_count), "the burst must fit without a booking");
    let (booked_count, accepted_count) = count_requests_after_output_loss(true);
    assert!(booked_count > request_count / 2, "booked_count = {booked_count}, request_count = {request_count}");
    assert!(
        accepted_count >= booked_count,
        "the successor has refused booked requests: accepted_count = {accepted_count}, booked_count = {booked_count}"
    );
}

/// Returns the origin rate that cell 0 has booked for the case without a fault, in bytes per second.
fn get_nominal_rate(cluster: &Cluster) -> u64 {
    cluster.state.get_origin_ledger().get_load(CellId(0), cluster.now).scenarios[Scenario::Nominal as usize].summed_rate
}

/// Restarts replica 0, and runs until it plans cell 0 again. The first `absent_count` phones do not connect to it.
fn restart_planner(cluster: &mut Cluster, absent_count: usize) {
    pause_replica(cluster, 0);
    cluster.nodes[0] = cluster.create_node(0);
    (absent_count..cluster.phones.len()).for_each(|phone| _ = cluster.connect_phone(phone, 0));
    cluster.advance_ms(15_000);
    assert_eq!(cluster.list_planners(0), [0]);
}

#[test]
fn restarted_planner_prefers_uncached_clips_to_later_cached_ones() {
    let mut cluster = Cluster::start();
    for serial in SERIALS {
        let clip_id = format!("uncached-{serial}");
        cluster.state.apply(&Command::Publish(vec![create_publication(&clip_id, (100 + serial) as _, None)]));
        cluster.send_request(0, serial, &clip_id);
    }
    cluster.advance_ms(200);
    suspend_phones(&mut cluster, 0..1);
    (1..6).for_each(|phone| SERIALS.for_each(|serial| cluster.send_request(phone, serial, &format!("clip-{serial}"))));
    cluster.advance_ms(200);
    assert_eq!(cluster.state.count_open_requests(), 6 * SERIALS.count());
    disconnect_phones(&mut cluster, 1..6);
    cluster.advance_ms(2000);
    restart_planner(&mut cluster, 6);
    let size_bytes =
        cluster.state.get_current_version("uncached-1").unwrap().manifest.payload.size_bytes * SERIALS.count() as u64;
    let (rate, min_rate) = (get_nominal_rate(&cluster), 0.8 * size_bytes as f64 / cluster.parameters.deadline_s);
    assert!(rate as f64 >= min_rate, "rate = {rate}, min_rate = {min_rate}");
}

#[test]
fn departed_phones_inherit_no_reservation_from_suspended_ones_that_have_returned() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPeering(false));
    send_requests(&mut cluster, 0..6);
    suspend_phones(&mut cluster, 0..6);
    send_requests(&mut cluster, 6..12);
    disconnect_phones(&mut cluster, 6..12);
    cluster.advance_ms(2000);
    restart_planner(&mut cluster, 12);
    let suspended_rate = get_nominal_rate(&cluster);
    for phone in 0..6 {
        cluster.connect_phone(phone, 0);
        for acceptance in std::mem::take(&mut cluster.phones[phone].acceptances) {
            let (progress, acceptance) = (create_progress(&acceptance), Box::new(acceptance));
            let close = PhoneMessage::Close { serial: progress.serial };
            let resume = PhoneMessage::Resume { acceptance, progress, was_suspended: true, time_left: Duration::MAX };
            [resume, close].into_iter().for_each(|message| cluster.send_message(phone, 0, message));
        }
    }
    cluster.advance_ms(2000);
    let rate = get_nominal_rate(&cluster);
    assert!(rate < suspended_rate / 4, "rate = {rate}, suspended_rate = {suspended_rate}");
}

/// Commits the requests of `phones` with peering off, and replaces the planner before it answers. Returns their number.
fn book_requests_and_replace_planner(cluster: &mut Cluster, phones: Range<usize>) -> usize {
    cluster.state.apply(&Command::SetPeering(false));
    for phone in phones.clone() {
        SERIALS.for_each(|serial| cluster.send_request(phone, serial, &format!("clip-{}", 30 - serial)));
    }
    cluster.nodes[0].drops_phone_output = true;
    cluster.advance_ms(20);
    cluster.nodes[0].is_paused = true;
    wait_for_takeover(cluster, phones);
    cluster.state.count_open_requests()
}

#[test]
fn requests_that_are_repeated_after_the_warm_up_use_their_booked_capacity() {
    let [expected_count, accepted_count] = [0, 300].map(|delay_ms| {
        let mut cluster = Cluster::start();
        book_requests_and_replace_planner(&mut cluster, 0..PHONES_PER_CELL);
        cluster.advance_ms(delay_ms);
        send_requests(&mut cluster, 0..PHONES_PER_CELL)
    });
    assert!(
        expected_count > 100 && accepted_count >= expected_count * 9 / 10,
        "accepted_count = {accepted_count}, expected_count = {expected_count}"
    );
}

#[test]
fn repeated_requests_leave_the_inherited_load_of_other_requests() {
    let mut cluster = Cluster::start();
    let capacity = book_requests_and_replace_planner(&mut cluster, 0..PHONES_PER_CELL);
    cluster.advance_ms(300);
    assert!(send_requests(&mut cluster, 0..3) > 0);
    assert_reservation(&mut cluster, capacity, true);
}

#[test]
fn repeated_requests_that_the_successor_refuses_end_with_their_closes() {
    let mut cluster = Cluster::start();
    let booked_count = book_requests_and_replace_planner(&mut cluster, 0..PHONES_PER_CELL);
    cluster.advance_ms(4000);
    let other_count = send_requests(&mut cluster, OTHER_CELLS_PHONES);
    let accepted_count = send_requests(&mut cluster, 0..PHONES_PER_CELL);
    assert!(accepted_count < booked_count / 2, "accepted_count = {accepted_count}, booked_count = {booked_count}");
    for phone in 0..PHONES_PER_CELL {
        for message in std::mem::take(&mut cluster.phones[phone].inbox) {
            if let CoordinatorMessage::Refused { serial, .. } = message {
                cluster.send_to_planner(phone, PhoneMessage::Close { serial });
            }
        }
    }
    cluster.advance_ms(1200);
    assert_eq!(cluster.state.count_open_requests(), other_count + accepted_count);
}

/// The planner hears no phone, so it runs no round that would find the requests silent.
#[test]
fn reservation_outlasts_the_timeout_of_silent_connections() {
    let (mut cluster, capacity) = start_with_full_origin();
    let sessions = Vec::from_iter(SUSPENDED_PHONES.map(|phone| cluster.nodes[0].sessions[&phone].clone()));
    suspend_phones(&mut cluster, 0..PHONES_PER_CELL);
    cluster.advance_ms(13_000);
    sessions.into_iter().for_each(|session| cluster.close_session(session, 0));
    cluster.connect_phone(SUSPENDED_PHONES.end, 0);
    cluster.advance_ms(4000);
    assert_reservation(&mut cluster, capacity, true);
}

#[test]
fn reservation_outlasts_a_disconnection_early_in_a_suspension() {
    let (mut cluster, capacity) = start_with_full_origin();
    cluster.advance_ms(2000);
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    cluster.advance_ms(4000);
    assert_reservation(&mut cluster, capacity, true);
}

/// The connections of `SUSPENDED_PHONES` close at the start of a suspension of 10 s. Just before its end, `later_phones`
/// send requests. Returns the share of the origin cap that the venue then needs, and the longest postponement.
fn resume_after_disconnection(later_phones: Range<usize>) -> (f64, Duration) {
    let (mut cluster, _) = start_with_full_origin();
    let deadline = cluster.phones[0].acceptances[0].payload.deadline;
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    cluster.advance_ms(9800);
    send_requests(&mut cluster, later_phones);
    resume_phones(&mut cluster, 0, deadline)
}

/// Returns `SUSPENDED_PHONES` to `replica` after 10 s. The results are those of [`resume_after_disconnection`].
fn resume_phones(cluster: &mut Cluster, replica: usize, deadline: Timestamp) -> (f64, Duration) {
    for phone in SUSPENDED_PHONES {
        cluster.connect_phone(phone, replica);
        for acceptance in std::mem::take(&mut cluster.phones[phone].acceptances) {
            let progress = Progress { stalled_ms: 10_000, ..create_progress(&acceptance) };
            let acceptance = Box::new(acceptance);
            let resume = PhoneMessage::Resume { acceptance, progress, was_suspended: true, time_left: Duration::MAX };
            cluster.send_message(phone, replica, resume);
        }
    }
    cluster.advance_ms(600);
    let get_postponement = |message: &CoordinatorMessage| match message {
        CoordinatorMessage::Rescheduled(acceptance) => Some(acceptance.payload.deadline - deadline),
        _ => None,
    };
    let postponements = cluster.phones.iter().flat_map(|phone| &phone.inbox).filter_map(get_postponement);
    let cap = xorcast_proto::to_bytes_per_second(cluster.parameters.origin_mbit_s);
    let loads = (0..6).map(|cell| cluster.state.get_origin_ledger().get_load(CellId(cell), cluster.now));
    let rate: u64 = loads.map(|load| load.scenarios[Scenario::Nominal as usize].summed_rate).sum();
    (rate as f64 / cap, postponements.max().unwrap())
}

#[test]
fn requests_that_return_without_a_reservation_leave_the_capacity_of_others() {
    let (cap_share, _) = resume_after_disconnection(OTHER_CELLS_PHONES);
    // The ledger's rates exclude the 2.7 s for a stall and two takeovers, of a delivery time of at least 10 s.
    assert!(cap_share <= 1.27, "cap_share = {cap_share}");
}

/// See journal/bugs/closed-connection-ends-reservation.md.
#[test]
#[should_panic(expected = "known bug: the postponement exceeds the suspension")]
fn suspension_that_starts_with_a_disconnection_postpones_by_at_most_its_duration() {
    let suspension = Duration::from_secs(10);
    assert!(resume_after_disconnection(0..0).1 <= suspension, "an idle venue must keep the bound");
    let (_, postponement) = resume_after_disconnection(OTHER_CELLS_PHONES);
    assert!(postponement <= suspension, "known bug: the postponement exceeds the suspension: {postponement:?}");
}

#[test]
fn reservation_outlasts_a_takeover_after_the_expiry_of_the_requests() {
    let (mut cluster, _) = start_with_full_origin();
    for _ in 0..75 {
        for phone in SUSPENDED_PHONES {
            for acceptance in cluster.phones[phone].acceptances.clone() {
                let mut progress = create_progress(&acceptance);
                progress.segments[0].deficit = 100;
                cluster.send_to_planner(phone, PhoneMessage::Progress(progress));
            }
        }
        cluster.advance_ms(200);
    }
    suspend_phones(&mut cluster, SUSPENDED_PHONES);
    cluster.advance_ms(16_000);
    // The leader does so as soon as any request of the venue is 20 s overdue.
    cluster.state.apply(&Command::ExpireRequests { deadline_before: cluster.now - Duration::from_secs(10) });
    assert_eq!(cluster.state.count_open_requests(), 0);
    let expected_rate = get_nominal_rate(&cluster);
    pause_replica(&mut cluster, 0);
    let rate = get_nominal_rate(&cluster);
    assert!(rate.abs_diff(expected_rate) < expected_rate / 10, "rate = {rate}, expected_rate = {expected_rate}");
}

/// Phone 0 reconnects while it has a request, and is suspended with uncached clips during a takeover. The successor
/// counts the nearly complete requests of the other suspended phones as new, so they alone reach the ledger's load.
fn assert_reservation_of_reconnected_phone(reconnects_after_requests: bool) {
    let mut cluster = Cluster::start();
    let reconnect_phone = |cluster: &mut Cluster| {
        disconnect_phones(cluster, 0..1);
        cluster.phones[0].epoch = None;
        (0..3).for_each(|replica| _ = cluster.connect_phone(0, replica));
        cluster.advance_ms(200);
    };
    cluster.send_request(0, 0, "clip-1");
    cluster.advance_ms(200);
    reconnect_phone(&mut cluster);
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(0) });
    cluster.phones[0].acceptances.clear();
    for serial in SERIALS {
        let clip_id = format!("uncached-{serial}");
        cluster.state.apply(&Command::Publish(vec![create_publication(&clip_id, (100 + serial) as _, None)]));
        cluster.send_request(0, serial, &clip_id);
        (1..6).for_each(|phone| cluster.send_request(phone, serial, &format!("clip-{serial}")));
    }
    cluster.advance_ms(200);
    if reconnects_after_requests {
        reconnect_phone(&mut cluster);
    }
    for _ in 0..10 {
        for phone in 1..6 {
            for acceptance in cluster.phones[phone].acceptances.clone() {
                let mut progress = create_progress(&acceptance);
                progress.segments[0].deficit = 1;
                cluster.send_to_planner(phone, PhoneMessage::Progress(progress));
            }
        }
        cluster.advance_ms(200);
    }
    suspend_phones(&mut cluster, 0..6);
    let booked_rate = get_nominal_rate(&cluster);
    assert_ne!(booked_rate, 0);
    pause_replica(&mut cluster, 0);
    let rate = get_nominal_rate(&cluster);
    assert!(rate > booked_rate / 2, "the successor reserves rate = {rate} of booked_rate = {booked_rate}");
}

#[test]
fn takeover_keeps_the_reservation_of_a_phone_that_reconnected_before_its_requests() {
    assert_reservation_of_reconnected_phone(false);
}

#[test]
fn takeover_keeps_the_reservation_of_a_phone_that_reconnected_during_its_requests() {
    assert_reservation_of_reconnected_phone(true);
}

#[test]
fn partly_delivered_requests_that_return_leave_the_reservation_of_other_suspended_phones() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPeering(false));
    send_requests(&mut cluster, 0..6);
    suspend_phones(&mut cluster, 0..6);
    let expected_rate = get_nominal_rate(&cluster);
    send_requests(&mut cluster, 6..12);
    let create_last_progress = |acceptance: &_| {
        let mut progress = create_progress(acceptance);
        progress.segments[0].deficit = 100;
        progress
    };
    for phone in 6..12 {
        for acceptance in cluster.phones[phone].acceptances.clone() {
            cluster.send_to_planner(phone, PhoneMessage::Progress(create_last_progress(&acceptance)));
        }
    }
    suspend_phones(&mut cluster, 6..12);
    cluster.advance_ms(1000);
    // The restarted standbys have no session with the suspended phones.
    for replica in 1..3 {
        cluster.nodes[replica] = cluster.create_node(replica);
        (12..cluster.phones.len()).for_each(|phone| _ = cluster.connect_phone(phone, replica));
        cluster.advance_ms(4000);
    }
    pause_replica(&mut cluster, 0);
    let successor = *cluster.list_planners(0).last().unwrap();
    for phone in 6..12 {
        let acceptances = std::mem::take(&mut cluster.phones[phone].acceptances);
        cluster.connect_phone(phone, successor);
        for acceptance in acceptances {
            let (progress, acceptance) = (create_last_progress(&acceptance), Box::new(acceptance));
            let close = PhoneMessage::Close { serial: progress.serial };
            let resume = PhoneMessage::Resume { acceptance, progress, was_suspended: true, time_left: Duration::MAX };
            [resume, close].into_iter().for_each(|message| cluster.send_message(phone, successor, message));
        }
    }
    cluster.advance_ms(2000);
    let rate = get_nominal_rate(&cluster);
    assert!(rate > expected_rate / 2, "rate = {rate}, expected_rate = {expected_rate}");
}

#[test]
fn restart_of_an_app_that_was_killed_during_a_suspension_ends_its_reservation() {
    let (mut cluster, capacity) = start_with_full_origin();
    cluster.advance_ms(2000);
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    for phone in SUSPENDED_PHONES {
        cluster.phones[phone].acceptances.clear();
        (0..3).for_each(|replica| _ = cluster.connect_phone(phone, replica));
    }
    cluster.advance_ms(5000);
    assert_reservation(&mut cluster, capacity, false);
}

#[test]
fn reservation_outlasts_a_disconnection_during_a_suspension_and_a_takeover() {
    let (mut cluster, _) = start_with_full_origin();
    cluster.advance_ms(3000);
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    cluster.advance_ms(2000);
    let booked_rate = get_nominal_rate(&cluster);
    assert!(booked_rate > 0);
    pause_replica(&mut cluster, 0);
    cluster.advance_ms(4000);
    let rate = get_nominal_rate(&cluster);
    assert!(
        rate > booked_rate / 2,
        "the takeover has ended the reservation: rate = {rate}, booked_rate = {booked_rate}"
    );
}

#[test]
fn announced_suspension_that_starts_with_a_disconnection_postpones_by_at_most_its_duration() {
    let (mut cluster, capacity) = start_with_full_origin();
    let deadline = cluster.phones[0].acceptances[0].payload.deadline;
    SUSPENDED_PHONES
        .for_each(|phone| cluster.send_to_planner(phone, PhoneMessage::SetSuspended { is_suspended: true }));
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    cluster.advance_ms(9800);
    assert_reservation(&mut cluster, capacity, true);
    let (_, postponement) = resume_phones(&mut cluster, 0, deadline);
    assert!(postponement <= Duration::from_secs(10), "postponement = {postponement:?}");
}

#[test]
fn app_that_is_killed_after_the_end_of_an_announced_suspension_keeps_no_reservation() {
    let (mut cluster, capacity) = start_with_full_origin();
    for (phone, is_suspended) in SUSPENDED_PHONES.flat_map(|phone| [(phone, true), (phone, false)]) {
        cluster.send_to_planner(phone, PhoneMessage::SetSuspended { is_suspended });
    }
    disconnect_phones(&mut cluster, SUSPENDED_PHONES);
    cluster.advance_ms(4000);
    assert_reservation(&mut cluster, capacity, false);
}

#[test]
fn released_requests_that_return_to_a_successor_or_another_cell_leave_the_capacity_of_others() {
    for is_takeover in [true, false] {
        let (mut cluster, _) = start_with_full_origin();
        let deadline = cluster.phones[0].acceptances[0].payload.deadline;
        disconnect_phones(&mut cluster, SUSPENDED_PHONES);
        cluster.advance_ms(4800);
        cluster.nodes[0].is_paused = is_takeover;
        cluster.advance_ms(5000);
        send_requests(&mut cluster, OTHER_CELLS_PHONES);
        let cell = usize::from(!is_takeover);
        SUSPENDED_PHONES.for_each(|phone| cluster.phones[phone].cell = CellId(cell as u32));
        let planner = *cluster.list_planners(cell).last().unwrap();
        let (cap_share, _) = resume_phones(&mut cluster, planner, deadline);
        assert!(cap_share <= 1.27, "cap_share = {cap_share}, is_takeover = {is_takeover}");
    }
}

const FIRST_REQUEST: RequestId = RequestId { phone: PhoneId(0), serial: RequestSerial(1) };

fn get_reservation(cluster: &Cluster) -> Reservation {
    cluster.state.get_reservation(FIRST_REQUEST).unwrap().into_owned()
}

/// Phone 0 reports its requests to its planner for `duration_ms`.
fn report_progress(cluster: &mut Cluster, duration_ms: u64) {
    for _ in 0..duration_ms / 200 {
        for acceptance in cluster.phones[0].acceptances.clone() {
            cluster.send_to_planner(0, PhoneMessage::Progress(create_progress(&acceptance)));
        }
        cluster.advance_ms(200);
    }
}

#[test]
fn reservation_follows_a_silent_phone_to_its_new_cell() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPeering(false));
    send_requests(&mut cluster, 0..1);
    cluster.advance_ms(7000);
    let former = get_reservation(&cluster);
    assert!(matches!(former, Reservation { cell: CellId(0), state: ReservationState::Silent(_), .. }), "{former:?}");
    cluster.move_phone(0, 1);
    cluster.advance_ms(100);
    report_progress(&mut cluster, 4000);
    assert_eq!(get_nominal_rate(&cluster), 0, "the former cell must end its reservation");
    // A delayed proposal of the former cell has no effect.
    let release = Reservation { state: ReservationState::Released, ..former };
    cluster.state.apply(&Command::RecordReservations(vec![(FIRST_REQUEST, release)]));
    let current = get_reservation(&cluster);
    assert_eq!((current.cell, current.state), (CellId(1), ReservationState::Active));
}

#[test]
fn lost_change_of_a_reservation_is_repeated_and_ends_with_its_request() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPeering(false));
    send_requests(&mut cluster, 0..1);
    cluster.is_log_available = false;
    disconnect_phones(&mut cluster, 0..1);
    cluster.advance_ms(3000);
    assert_eq!(get_reservation(&cluster).state, ReservationState::Active);
    cluster.is_log_available = true;
    cluster.advance_ms(2000);
    let release = get_reservation(&cluster);
    assert_eq!(release.state, ReservationState::Released);
    cluster.state.apply(&Command::CloseRequests(vec![FIRST_REQUEST]));
    cluster.state.apply(&Command::RecordReservations(vec![(FIRST_REQUEST, release)]));
    assert_eq!(cluster.state.get_reservation(FIRST_REQUEST), None);
}
