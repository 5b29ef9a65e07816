use std::time::Duration;

use xorcast_proto::timing::LEASE_DURATION;
use xorcast_proto::*;

use crate::cluster::{Cluster, PHONES_PER_CELL, create_progress};

fn count_messages(cluster: &mut Cluster, is_counted: fn(&CoordinatorMessage) -> bool) -> usize {
    let inboxes = cluster.phones[1..PHONES_PER_CELL].iter_mut().flat_map(|phone| phone.inbox.drain(..));
    inboxes.filter(is_counted).count()
}

fn is_order(message: &CoordinatorMessage) -> bool {
    matches!(message, CoordinatorMessage::Order(_))
}

fn is_lease_request(message: &CoordinatorMessage) -> bool {
    matches!(message, CoordinatorMessage::RequestLease { .. })
}

#[test]
fn delayed_renewals_and_statuses_extend_no_lease() {
    let mut cluster = Cluster::start();
    cluster.confirms_orders = true;
    cluster.send_request(0, 1, "clip-0");
    cluster.advance_ms(200);
    // The phones opt out now, but the planner keeps receiving only what they sent earlier.
    let (opted_out_at, mut last_order_at) = (cluster.now, cluster.now);
    for step in 0..100 {
        if step % 10 == 0 {
            cluster.send_request(0, step + 2, &format!("clip-{}", step / 10));
        }
        let acceptance = cluster.list_decisions(0).into_iter().flatten().next_back().unwrap();
        for phone in 1..PHONES_PER_CELL {
            cluster.phones[phone].is_sharing = true;
            cluster.send_status(phone, 0);
            cluster.phones[phone].is_sharing = false;
            let renewal = PhoneMessage::RenewLease { requested_at: opted_out_at, has_placement_budget: true };
            cluster.send_to_planner(phone, renewal);
        }
        cluster.send_to_planner(0, PhoneMessage::Progress(create_progress(&acceptance)));
        let start_time = cluster.now;
        cluster.advance_ms(100);
        if count_messages(&mut cluster, is_order) > 0 {
            last_order_at = start_time;
        }
    }
    let delay = last_order_at - opted_out_at;
    assert!((LEASE_DURATION / 2..=LEASE_DURATION).contains(&delay), "{delay:?}");
}

#[test]
fn idle_cell_requests_no_leases_and_has_senders_one_round_trip_after_a_request() {
    let mut cluster = Cluster::start();
    count_messages(&mut cluster, is_lease_request);
    cluster.advance_ms(20_000);
    assert_eq!(count_messages(&mut cluster, is_lease_request), 0);
    assert_eq!(cluster.nodes[0].cells[0].get_statistics().planner.unwrap().1.sharer_count, PHONES_PER_CELL);
    cluster.send_request(0, 1, "clip-0");
    cluster.advance_ms(100);
    assert!(cluster.list_decisions(0)[0].is_ok());
    assert!(count_messages(&mut cluster, is_order) > 0);
}

/// Keeps the request of phone 0 reporting for `duration_ms`.
pub fn report_progress(cluster: &mut Cluster, duration_ms: u64) {
    let acceptance = cluster.list_decisions(0).into_iter().flatten().next_back().unwrap();
    for _ in 0..duration_ms / 50 {
        cluster.send_to_planner(0, PhoneMessage::Progress(create_progress(&acceptance)));
        cluster.advance_ms(50);
    }
}

/// Runs for `duration_ms`, and returns the orders to the other phones since the last count.
fn count_orders(cluster: &mut Cluster, duration_ms: u64) -> usize {
    report_progress(cluster, duration_ms);
    count_messages(cluster, is_order)
}

fn start_busy_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.confirms_orders = true;
    cluster.advance_ms(6000);
    cluster.send_request(0, 1, "clip-0");
    cluster.advance_ms(200);
    assert!(count_orders(&mut cluster, 100) > 0);
    cluster
}

#[test]
fn end_of_a_lease_stops_orders_without_the_status_and_despite_an_earlier_renewal() {
    let mut cluster = start_busy_cluster();
    let renewal = PhoneMessage::RenewLease { requested_at: cluster.now, has_placement_budget: true };
    for phone in 1..PHONES_PER_CELL {
        cluster.phones[phone].is_sharing = false;
        cluster.send_to_planner(phone, PhoneMessage::EndLease);
        cluster.send_to_planner(phone, renewal.clone());
    }
    cluster.advance_ms(20);
    count_messages(&mut cluster, is_order);
    assert_eq!(count_orders(&mut cluster, 300), 0);
    // A phone that consents again needs no further status.
    cluster.phones.iter_mut().for_each(|phone| phone.is_sharing = true);
    assert!(count_orders(&mut cluster, 1000) > 0);
}

/// Queues a request and then `EndLease` from each of `leaving_phones` while a round is overdue. Returns the phones that
/// get an order in that round.
fn list_senders_of_overdue_round(leaving_phones: &[usize]) -> Vec<usize> {
    let mut cluster = start_busy_cluster();
    cluster.defers_admissions = true;
    cluster.now += Duration::from_millis(50);
    cluster.send_request(0, 2, "clip-1");
    leaving_phones.iter().for_each(|&phone| cluster.send_to_planner(phone, PhoneMessage::EndLease));
    // The first step delivers earlier orders and plans the round. The second delivers that round's orders.
    cluster.advance_ms(10);
    count_messages(&mut cluster, is_order);
    cluster.advance_ms(10);
    assert!(cluster.nodes[0].cells[0].has_queued_request());
    (1..PHONES_PER_CELL).filter(|&phone| cluster.phones[phone].inbox.iter().any(is_order)).collect()
}

#[test]
fn end_of_a_lease_behind_a_queued_request_precedes_the_next_round() {
    let leaving_phones = list_senders_of_overdue_round(&[]);
    assert!(!leaving_phones.is_empty());
    let senders = list_senders_of_overdue_round(&leaving_phones);
    assert!(senders.iter().all(|phone| !leaving_phones.contains(phone)), "{senders:?} overlaps {leaving_phones:?}");
}

#[test]
fn planner_orders_nothing_while_its_lease_requests_are_overdue() {
    let mut cluster = start_busy_cluster();
    // Every phone has opted out, but its messages are in a queue.
    cluster.phones.iter_mut().for_each(|phone| phone.is_sharing = false);
    let opted_out_at = cluster.now;
    while cluster.phones.iter().filter(|phone| phone.has_ignored_lease_request).count() < PHONES_PER_CELL * 3 / 5 {
        report_progress(&mut cluster, 50);
    }
    assert!(cluster.now - opted_out_at < LEASE_DURATION * 3 / 4, "the leases have nearly expired");
    count_orders(&mut cluster, 200);
    // The first request has used its allowance of airtime.
    cluster.send_request(0, 2, "clip-1");
    cluster.advance_ms(100);
    assert_eq!((count_orders(&mut cluster, 400), cluster.list_decisions(0)[1].is_ok()), (0, true));
    let renewal = PhoneMessage::RenewLease { requested_at: cluster.now, has_placement_budget: true };
    cluster.send_to_planner(1, renewal);
    assert!(count_orders(&mut cluster, 200) > 0);
}

/// The opt-out never arrives, as behind an uplink that has been cut. The phone is the only one that shares.
#[test]
#[should_panic(expected = "known bug: an order follows an opt-out that is still in the network")]
fn phone_with_a_cut_uplink_gets_no_order_250_ms_after_its_opt_out() {
    let mut cluster = Cluster::start();
    for phone in 2..PHONES_PER_CELL {
        cluster.phones[phone].is_sharing = false;
        cluster.send_status(phone, 0);
    }
    cluster.advance_ms(100);
    cluster.phones[1].is_sharing = false;
    cluster.advance_ms(250);
    cluster.send_request(0, 1, "clip-0");
    cluster.advance_ms(100);
    assert!(cluster.list_decisions(0)[0].is_ok());
    report_progress(&mut cluster, 500);
    let order_count = count_messages(&mut cluster, is_order);
    assert_eq!(order_count, 0, "known bug: an order follows an opt-out that is still in the network");
}
