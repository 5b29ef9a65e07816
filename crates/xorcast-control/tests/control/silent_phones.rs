//! Suspended and slow phones harm only themselves.

use std::time::Duration;

use xorcast_proto::*;

use crate::cluster::{Cluster, PHONES_PER_CELL, Phone};
use crate::consent::report_progress;

/// Keeps cell 0 busy for `duration_s`, with one open request of phone 0. Calls `step` every 50 ms.
fn run_requests(cluster: &mut Cluster, duration_s: u64, mut step: impl FnMut(&mut Cluster)) {
    for _ in 0..duration_s {
        let serial = cluster.list_decisions(0).len() as u64;
        cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(serial) });
        cluster.send_request(0, serial + 1, "clip-0");
        cluster.advance_ms(100);
        for _ in 0..18 {
            step(cluster);
            report_progress(cluster, 50);
        }
    }
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.confirms_orders = true;
    cluster
}

fn count_backlog(cluster: &Cluster, phone: usize, is_counted: fn(&CoordinatorMessage) -> bool) -> usize {
    cluster.phones[phone].backlog.iter().flatten().filter(|(_, message)| is_counted(message)).count()
}

#[test]
fn suspended_sharer_has_at_most_two_polls_to_answer_and_shares_when_it_resumes() {
    let mut cluster = start_cluster();
    let suspended_phones = 1..PHONES_PER_CELL / 2;
    suspended_phones.clone().for_each(|phone| cluster.suspend_phone(phone));
    run_requests(&mut cluster, 30, |_| {});
    for phone in suspended_phones.clone() {
        let is_poll =
            |message: &_| matches!(message, CoordinatorMessage::RequestLease { .. } | CoordinatorMessage::Probe);
        assert!((1..=2).contains(&count_backlog(&cluster, phone, is_poll)), "{:?}", cluster.phones[phone].backlog);
    }
    let count_sharers = |cluster: &Cluster| cluster.nodes[0].cells[0].get_statistics().planner.unwrap().1.sharer_count;
    assert_eq!(count_sharers(&cluster), PHONES_PER_CELL - suspended_phones.len());
    suspended_phones.for_each(|phone| cluster.resume_phone(phone));
    report_progress(&mut cluster, 100);
    assert_eq!(count_sharers(&cluster), PHONES_PER_CELL);
}

#[test]
fn cell_of_suspended_phones_sends_each_at_most_one_probe() {
    let mut cluster = start_cluster();
    run_requests(&mut cluster, 2, |_| {});
    (0..PHONES_PER_CELL).for_each(|phone| cluster.suspend_phone(phone));
    cluster.advance_ms(60_000);
    for phone in 0..PHONES_PER_CELL {
        assert!(count_backlog(&cluster, phone, |message| *message == CoordinatorMessage::Probe) <= 1);
    }
}

/// The phones answer the sampled orders, so only the lease requests can reveal them.
#[test]
fn sender_that_renews_nothing_gets_orders_for_a_fraction_of_its_lease() {
    let mut cluster = start_cluster();
    run_requests(&mut cluster, 1, |_| {});
    for phone in &mut cluster.phones[1..PHONES_PER_CELL / 2] {
        (phone.is_sharing, phone.inbox) = (false, Vec::new());
    }
    run_requests(&mut cluster, 5, |_| {});
    let measure_order_period = |phone: &Phone| {
        let times = phone.inbox.iter().filter_map(CoordinatorMessage::get_order).map(|order| order.sent_at);
        Some(times.clone().max()? - times.min()?)
    };
    let periods = Vec::from_iter(cluster.phones[1..PHONES_PER_CELL / 2].iter().filter_map(measure_order_period));
    assert!(periods.iter().max().unwrap() <= &Duration::from_millis(300), "{periods:?}");
}

#[test]
fn late_answers_of_most_phones_shed_no_load() {
    let mut cluster = start_cluster();
    run_requests(&mut cluster, 2, |_| {});
    let mut step_index = 0;
    // Each phone reads its messages every 0.8 s.
    run_requests(&mut cluster, 15, |cluster| {
        step_index += 1;
        for phone in (1..PHONES_PER_CELL).filter(|phone| (phone + step_index) % 16 == 0) {
            cluster.resume_phone(phone);
            cluster.suspend_phone(phone);
        }
        assert_eq!(cluster.nodes[0].cells[0].get_statistics().shed_share, 0.0);
    });
    assert!(cluster.list_decisions(0).iter().all(Result::is_ok));
}
