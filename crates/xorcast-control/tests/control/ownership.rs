//! Which replica plans a cell under faults. The succession order of cell 0 is 0, 1, 2.

use xorcast_control::{Command, Phase};
use xorcast_proto::*;

use crate::cluster::{Cluster, PHONES_PER_CELL};

/// Makes the first `phone_count` phones of cell 0 report, for `duration_ms`, that their planner does not reply.
fn report_unresponsive(cluster: &mut Cluster, phone_count: usize, duration_ms: u64) {
    for _ in 0..duration_ms / 200 {
        for phone in 0..phone_count {
            let epoch = cluster.phones[phone].epoch;
            for replica in (0..3).filter(|&replica| epoch.unwrap().replica.0 != replica) {
                cluster.send_message(
                    phone,
                    replica.into(),
                    PhoneMessage::PlannerUnresponsive { cell: CellId(0), epoch },
                );
            }
        }
        cluster.advance_ms(200);
    }
}

#[test]
fn each_cell_starts_on_its_default_planner() {
    let mut cluster = Cluster::start();
    cluster.advance_ms(30_000);
    for cell in 0..6 {
        assert_eq!((cluster.list_planners(cell), cluster.count_takeovers(cell)), (vec![cell % 3], 1));
    }
}

#[test]
fn standby_orders_transmissions_within_600_ms_of_a_failure() {
    let mut cluster = Cluster::start();
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    cluster.nodes[0].is_paused = true;
    cluster.is_log_available = false;
    cluster.phones.iter_mut().for_each(|phone| phone.inbox.clear());
    cluster.advance_ms(600);
    assert_eq!((cluster.list_planners(0), cluster.list_planners(3)), (vec![1], vec![2]));
    assert_eq!(cluster.count_planned_requests(1, 0), 1);
    assert!(cluster.has_received(|message| matches!(message, CoordinatorMessage::Order(_))));
}

#[test]
fn resumed_replica_issues_no_order_from_its_old_plan() {
    let mut cluster = Cluster::start();
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    cluster.nodes[0].is_paused = true;
    cluster.advance_ms(3000);
    cluster.nodes[0].is_paused = false;
    cluster.advance_ms(10);
    cluster.phones.iter_mut().for_each(|phone| phone.inbox.clear());
    cluster.advance_ms(1000);
    let is_stale = |message: &CoordinatorMessage| matches!(message, CoordinatorMessage::Order(order) if order.epoch.replica.0 == 0);
    assert!(!cluster.has_received(is_stale));
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![1], 2));
}

#[test]
fn one_way_partition_in_either_direction_moves_the_cell() {
    for links in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let mut cluster = Cluster::start();
        cluster.cut_links.extend(links);
        cluster.advance_ms(600);
        assert_eq!(cluster.phones[0].epoch.unwrap().replica, ReplicaIndex(1));
        cluster.advance_ms(30_000);
        assert_eq!(cluster.count_takeovers(0), 2);
        cluster.cut_links.clear();
        cluster.advance_ms(6000);
        assert_eq!((cluster.list_planners(0), cluster.phones[0].epoch.unwrap().replica), (vec![0], ReplicaIndex(0)));
    }
}

#[test]
fn one_lost_link_moves_no_cell() {
    let mut cluster = Cluster::start();
    cluster.cut_links.extend([(0, 1), (1, 0)]);
    cluster.advance_ms(30_000);
    assert!((0..6).all(|cell| cluster.count_takeovers(cell) == 1));
}

#[test]
fn cell_moves_back_only_when_its_phones_have_reconnected() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].is_paused = true;
    cluster.advance_ms(1000);
    cluster.nodes[0] = cluster.create_node(0);
    cluster.advance_ms(10_000);
    assert_eq!(cluster.list_planners(0), [1]);
    cluster.connect_all_phones(0);
    cluster.advance_ms(10_000);
    assert_eq!(cluster.list_planners(0), [0]);
}

#[test]
fn replica_that_restarts_at_once_leaves_its_cells_to_the_standby() {
    let mut cluster = Cluster::start();
    cluster.nodes[0] = cluster.create_node(0);
    cluster.advance_ms(1000);
    assert_eq!(cluster.list_planners(0), [1]);
}

#[test]
fn replica_that_shuts_down_hands_over_all_cells() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].replica.set_available(false);
    cluster.advance_ms(200);
    assert_eq!(cluster.nodes[0].replica.list_planned_cells(), []);
    assert!((0..6).all(|cell| cluster.list_planners(cell).len() == 1));
}

#[test]
fn last_replica_takes_over_on_the_report_of_one_phone() {
    let mut cluster = Cluster::start();
    (cluster.nodes[0].is_paused, cluster.nodes[1].is_paused) = (true, true);
    cluster.advance_ms(500);
    report_unresponsive(&mut cluster, 1, 400);
    assert_eq!(cluster.list_planners(0), [2]);
}

#[test]
fn reports_of_three_phones_replace_a_planner_that_only_replicas_reach() {
    let mut cluster = Cluster::start();
    report_unresponsive(&mut cluster, 3, 200);
    cluster.advance_ms(1000);
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![1], 2));
}

#[test]
fn one_lying_phone_causes_few_takeovers() {
    let mut cluster = Cluster::start();
    report_unresponsive(&mut cluster, 1, 90_000);
    assert!(cluster.count_takeovers(0) <= 9, "{} takeovers", cluster.count_takeovers(0));
}

/// See journal/bugs/second-planner-cut-is-late.md.
#[test]
fn one_requester_replaces_each_planner_that_is_cut_off_from_the_phones_in_turn() {
    let mut cluster = Cluster::start();
    for serial in 1..=4 {
        let planner = cluster.list_planners(0)[0];
        cluster.send_request(0, serial, "clip-20");
        cluster.advance_ms(100);
        let sessions = std::mem::take(&mut cluster.nodes[planner].sessions);
        cluster.nodes[planner].drops_phone_output = true;
        report_unresponsive(&mut cluster, 1, 1400);
        assert_ne!(cluster.list_planners(0), [planner], "partition {serial}");
        cluster.nodes[planner].sessions = sessions;
        cluster.nodes[planner].drops_phone_output = false;
        cluster.advance_ms(7500);
    }
}

#[test]
fn invented_epochs_do_not_stop_the_planner() {
    let mut cluster = Cluster::start();
    let counter = cluster.phones[0].epoch.unwrap().counter;
    for (phone, counter) in [counter + 1, u64::MAX, u64::MAX, u64::MAX].into_iter().enumerate() {
        let epoch = Epoch { counter, replica: ReplicaIndex(1) };
        cluster.send_to_planner(phone, PhoneMessage::Superseded { cell: CellId(0), epoch });
    }
    cluster.advance_ms(100);
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], 1));
}

#[test]
fn planner_raises_its_epoch_above_that_of_a_failed_successor() {
    let mut cluster = Cluster::start();
    cluster.cut_links.extend([(0, 1), (0, 2), (1, 0), (2, 0)]);
    cluster.advance_ms(3000);
    (cluster.nodes[1].is_paused, cluster.nodes[2].is_paused) = (true, true);
    report_unresponsive(&mut cluster, 3, 200);
    assert_eq!(cluster.phones[5].epoch.unwrap().replica, ReplicaIndex(0));
}

#[test]
fn takeovers_back_off_when_they_do_not_end_the_reports() {
    let mut cluster = Cluster::start();
    report_unresponsive(&mut cluster, 20, 90_000);
    assert!(cluster.count_takeovers(0) <= 20, "{} takeovers", cluster.count_takeovers(0));
}

#[test]
fn planner_that_hears_no_phone_grants_no_fetch() {
    let mut cluster = Cluster::start();
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    cluster.nodes[0].sessions.clear();
    cluster.phones.iter_mut().for_each(|phone| phone.inbox.clear());
    cluster.advance_ms(20_000);
    assert!(!cluster.has_received(|message| matches!(message, CoordinatorMessage::Fetch { .. })));
}

#[test]
fn replica_that_loses_only_its_link_to_the_leader_gives_up_its_cells() {
    let mut cluster = Cluster::start();
    cluster.cut_links.insert((0, 2));
    cluster.advance_ms(1200);
    assert!(cluster.phones.iter().all(|phone| phone.epoch.unwrap().replica != ReplicaIndex(0)));
    cluster.advance_ms(30_000);
    assert_eq!((0..6).map(|cell| cluster.count_takeovers(cell)).sum::<u64>(), 8);
    cluster.cut_links.clear();
    cluster.advance_ms(6000);
    assert_eq!(cluster.nodes[0].replica.list_planned_cells(), [CellId(0), CellId(3)]);
}

#[test]
fn planner_reads_its_input_before_it_plans_after_a_short_stall() {
    let mut cluster = Cluster::start();
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    cluster.nodes[0].is_paused = true;
    cluster.advance_ms(200);
    cluster.nodes[0].is_paused = false;
    // The timer fires before the driver has read the opt-outs.
    cluster.advance_ms(10);
    for phone in 0..PHONES_PER_CELL {
        cluster.phones[phone].inbox.clear();
        cluster.phones[phone].is_sharing = false;
        cluster.send_status(phone, 0);
    }
    cluster.advance_ms(200);
    assert!(!cluster.has_received(|message| matches!(message, CoordinatorMessage::Order(_))));
}

#[test]
fn replica_without_the_phones_never_displaces_one_that_has_them() {
    let mut cluster = Cluster::start();
    for session in std::mem::take(&mut cluster.nodes[2].sessions).into_values() {
        cluster.close_session(session, 2);
    }
    cluster.nodes[1].replica.set_available(false);
    cluster.cut_links.extend([(0, 1), (0, 2)]);
    cluster.advance_ms(1000);
    assert_eq!(cluster.list_planners(0), [0, 2]);
    cluster.cut_links.clear();
    cluster.nodes[0].replica.set_available(false);
    cluster.advance_ms(5000);
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], 2));

    cluster.nodes[0].is_paused = true;
    cluster.advance_ms(600);
    cluster.nodes[1].replica.set_available(true);
    cluster.advance_ms(300);
    assert_eq!(cluster.list_planners(0), [1]);
}

#[test]
fn heartbeats_that_congestion_delays_cause_no_takeover() {
    let mut cluster = Cluster::start();
    let count_all_takeovers = |cluster: &Cluster| (0..6).map(|cell| cluster.count_takeovers(cell)).sum::<u64>();
    let initial_count = count_all_takeovers(&cluster);
    let links = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];
    for slowest in [0, 1, 2, 0, 1, 2] {
        cluster.cut_links.extend(links);
        cluster.advance_ms(400);
        cluster.cut_links.retain(|&(sender, receiver)| sender == slowest || receiver == slowest);
        cluster.advance_ms(500);
        cluster.cut_links.clear();
        cluster.advance_ms(200);
    }
    assert_eq!(count_all_takeovers(&cluster), initial_count);
}

#[test]
fn planner_that_phones_answer_loses_its_cell_only_to_lasting_reports() {
    let mut cluster = Cluster::start();
    let report_while_others_answer = |cluster: &mut Cluster, duration_ms: u64| {
        for _ in 0..duration_ms / 200 {
            cluster.send_to_planner(9, PhoneMessage::OrderResult { round: RoundTag(0), outcome: OrderOutcome::Sent });
            report_unresponsive(cluster, 5, 200);
        }
    };
    report_while_others_answer(&mut cluster, 800);
    assert_eq!(cluster.list_planners(0), [0]);
    report_while_others_answer(&mut cluster, 600);
    assert_eq!(cluster.list_planners(0), [1]);
}

/// journal/bugs/overloaded-standby-takes-cells.md
#[test]
fn overloaded_standby_replaces_an_answered_planner_only_for_a_quorum_of_phones() {
    for (is_overloaded, is_answered, phone_count, expected_planner) in
        [(false, true, 2, 1), (true, true, 2, 0), (true, true, 3, 1), (true, false, 2, 1)]
    {
        let mut cluster = Cluster::start();
        for _ in 0..10 {
            if is_overloaded {
                let now = cluster.now;
                cluster.nodes[1..].iter_mut().for_each(|node| node.replica.record_overload(now));
            }
            if is_answered {
                let result = PhoneMessage::OrderResult { round: RoundTag(0), outcome: OrderOutcome::Sent };
                cluster.send_to_planner(9, result);
            }
            report_unresponsive(&mut cluster, phone_count, 200);
        }
        assert_eq!(cluster.list_planners(0), [expected_planner], "{is_overloaded}, {is_answered}, {phone_count}");
    }
}

#[test]
fn phones_hear_of_a_restarted_replica_but_not_of_a_resumed_one() {
    let mut cluster = Cluster::start();
    let notice = CoordinatorMessage::CheckConnection { replica: ReplicaIndex(1) };
    for is_restarted in [false, true] {
        cluster.nodes[1].is_paused = true;
        cluster.advance_ms(2000);
        cluster.nodes[1].is_paused = false;
        if is_restarted {
            cluster.nodes[1] = cluster.create_node(1);
        }
        cluster.advance_ms(10_000);
        assert!(cluster.phones.iter().all(|phone| phone.inbox.contains(&notice) == is_restarted));
    }
}

#[test]
fn reports_replace_an_overloaded_planner_only_after_it_has_stopped_making_progress() {
    let mut cluster = Cluster::start();
    for _ in 0..10 {
        cluster.nodes[0].cells[0].record_round_delay(std::time::Duration::from_millis(300));
        cluster.advance_ms(100);
        report_unresponsive(&mut cluster, 20, 1000);
    }
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], 1));
    report_unresponsive(&mut cluster, 20, 1600);
    assert_eq!(cluster.list_planners(0), [1]);
}

#[test]
fn planner_without_cpu_time_stays_while_its_replica_sends_heartbeats() {
    for (was_running, expected_count) in [(true, 1), (false, 2)] {
        let mut cluster = Cluster::start();
        let (start, placeholder) = (cluster.now, cluster.create_node(0).cells.remove(0));
        let mut controller = std::mem::replace(&mut cluster.nodes[0].cells[0], placeholder);
        controller.handle_timeout(start, &cluster.state, &mut Vec::new());
        cluster.advance_ms(1500);
        let gap = std::time::Duration::from_millis(if was_running { 0 } else { 1400 });
        controller.set_running_period(start + gap..Timestamp(u64::MAX));
        cluster.nodes[0].cells[0] = controller;
        cluster.advance_ms(1000);
        assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], expected_count));
    }
}

/// Replica 1 has lost most of its connections in a partition, and the idle phones have not noticed.
#[test]
fn standby_that_lacks_most_phones_leaves_the_cell_to_the_next() {
    let mut cluster = Cluster::start();
    for phone in 4..PHONES_PER_CELL {
        let session = cluster.nodes[1].sessions.remove(&phone).unwrap();
        cluster.close_session(session, 1);
    }
    cluster.advance_ms(1000);
    cluster.nodes[0].is_paused = true;
    cluster.advance_ms(200);
    report_unresponsive(&mut cluster, 3, 600);
    assert_eq!(cluster.phones[0].epoch.unwrap().replica, ReplicaIndex(2));
    cluster.advance_ms(10_000);
    assert_eq!(cluster.phones[0].epoch.unwrap().replica, ReplicaIndex(2));

    cluster.nodes[2].replica.set_available(false);
    cluster.advance_ms(3000);
    assert_eq!(cluster.phones[0].epoch.unwrap().replica, ReplicaIndex(1));
}

/// The heartbeats have carried the epoch of a clock that has been corrected since.
#[test]
fn reports_about_a_known_epoch_count_although_it_is_ahead_of_the_clock() {
    let mut cluster = Cluster::start();
    let planner_time = cluster.now + std::time::Duration::from_secs(7200);
    let epoch = Epoch { counter: planner_time.0 / 1000, replica: ReplicaIndex(0) };
    let summary = xorcast_control::PlannerSummary {
        epoch,
        phone_count: 20,
        sharer_count: 20,
        has_open_requests: true,
        is_answered: false,
        is_leaving: false,
        is_isolated: false,
    };
    let view = xorcast_control::OwnershipView { is_available: true, peer_planner: Some(summary), ..Default::default() };
    let input = xorcast_control::CellInput::Ownership(view);
    cluster.nodes[1].cells[0].handle_input(cluster.now, &cluster.state, input, &mut Vec::new());
    cluster.phones[..PHONES_PER_CELL].iter_mut().for_each(|phone| phone.epoch = Some(epoch));
    report_unresponsive(&mut cluster, 3, 1000);
    assert!(cluster.phones[0].epoch > Some(epoch));
}

/// Starves replica 0, which has an open request, for 1 s.
fn starve_planner(cluster: &mut Cluster) {
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(300);
    let now = cluster.now;
    cluster.nodes[0].replica.record_starvation(now);
    cluster.advance_ms(1000);
}

#[test]
fn starved_replica_gives_up_its_cells_until_another_fails() {
    let mut cluster = Cluster::start();
    starve_planner(&mut cluster);
    assert_eq!((cluster.list_planners(0), cluster.list_planners(3)), (vec![1], vec![2]));
    assert_eq!(cluster.count_planned_requests(1, 0), 1);
    cluster.advance_ms(30_000);
    assert_eq!(cluster.list_planners(0), vec![1]);
    cluster.nodes[2].replica.set_available(false);
    cluster.advance_ms(1000);
    cluster.nodes[1].replica.set_available(false);
    cluster.advance_ms(1000);
    assert_eq!(cluster.list_planners(0), vec![0]);
}

#[test]
fn starved_replica_keeps_its_cells_while_another_is_overloaded() {
    let mut cluster = Cluster::start();
    let now = cluster.now;
    cluster.nodes[1].replica.record_overload(now);
    starve_planner(&mut cluster);
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], 1));
}

#[test]
fn phones_check_their_connections_twice_after_a_partition_that_can_have_closed_them() {
    let mut cluster = Cluster::start();
    cluster.cut_links.extend([(0, 1), (1, 0), (2, 1), (1, 2)]);
    cluster.advance_ms(7000);
    cluster.cut_links.clear();
    let notice = CoordinatorMessage::CheckConnection { replica: ReplicaIndex(1) };
    for (duration_ms, expected_count) in [(1500, 1), (20_000, 2)] {
        cluster.advance_ms(duration_ms);
        assert_eq!(cluster.phones[0].inbox.iter().filter(|&message| *message == notice).count(), expected_count);
    }
}

#[test]
fn phones_check_once_the_connections_that_a_replica_has_lost_although_heartbeats_are_lost_too() {
    let mut cluster = Cluster::start();
    // More than one batch. The last phone keeps its connection, and the first has a newer one.
    let lost_count = cluster.phones.len() - 1;
    let session = cluster.now.0 - 1_000_000;
    cluster.connect_phone(0, 1);
    cluster.advance_ms(100);
    for phone in 0..lost_count {
        let input = xorcast_control::ReplicaInput::ConnectionLost { phone: PhoneId(phone as u64), session };
        cluster.nodes[1].replica.handle_input(cluster.now, &cluster.state, input, &mut Vec::new());
    }
    cluster.cut_links.insert((1, 0));
    cluster.advance_ms(120);
    cluster.cut_links.clear();
    cluster.advance_ms(1000);
    let notice = CoordinatorMessage::CheckConnection { replica: ReplicaIndex(1) };
    for (index, phone) in cluster.phones.iter().enumerate() {
        // One from each of the two peers.
        let expected_count = if (1..lost_count).contains(&index) { 2 } else { 0 };
        assert_eq!(phone.inbox.iter().filter(|&message| *message == notice).count(), expected_count, "phone {index}");
    }
}

/// The replicas at the ends of `links` then assume congestion for 4 s.
fn delay_heartbeats(cluster: &mut Cluster, links: &[(usize, usize)]) {
    cluster.cut_links.extend(links.iter().flat_map(|&(first, second)| [(first, second), (second, first)]));
    cluster.advance_ms(400);
    cluster.cut_links.clear();
    // A planner that reappears is exempt from reports for `PLANNER_TIMEOUT`.
    cluster.advance_ms(700);
}

#[test]
fn slow_link_of_a_third_replica_delays_no_takeover() {
    let mut cluster = Cluster::start();
    delay_heartbeats(&mut cluster, &[(0, 2), (1, 2)]);
    report_unresponsive(&mut cluster, 3, 400);
    assert_eq!(cluster.list_planners(0), [1]);
}

#[test]
fn congestion_protects_a_planner_that_no_phone_answers_for_1500_ms() {
    for (is_answered, expected_planner) in [(true, 0), (false, 1)] {
        let mut cluster = Cluster::start();
        delay_heartbeats(&mut cluster, &[(0, 1), (0, 2), (1, 2)]);
        for elapsed_ms in (0..2000).step_by(200) {
            assert!(elapsed_ms > 1500 || cluster.list_planners(0) == [0], "takeover after {elapsed_ms} ms");
            if is_answered {
                cluster
                    .send_to_planner(9, PhoneMessage::OrderResult { round: RoundTag(0), outcome: OrderOutcome::Sent });
            }
            report_unresponsive(&mut cluster, 3, 200);
        }
        assert_eq!(cluster.list_planners(0), [expected_planner]);
    }
}

/// See journal/bugs/replica-without-commits-keeps-cells.md.
#[test]
fn cell_recovers_from_a_planner_that_sends_heartbeats_but_cannot_commit() {
    let [expected_count, accepted_count] = [false, true].map(|drops_proposals| {
        let mut cluster = Cluster::start();
        cluster.nodes[0].drops_proposals = drops_proposals;
        for phone in 0..10 {
            cluster.send_request(phone, 1, "clip-20");
            cluster.advance_ms(500);
        }
        (0..10).flat_map(|phone| cluster.list_decisions(phone)).flatten().count()
    });
    assert_eq!(expected_count, 10);
    assert!(accepted_count > 0, "known bug: the cell accepts no request for 5 s");
}

/// Sends a request in cell 0 every 500 ms for 10 s. Calls `update_faults` with the index of every 50 ms.
fn send_requests_during_faults(cluster: &mut Cluster, mut update_faults: impl FnMut(&mut Cluster, usize)) {
    for step in 0..200 {
        update_faults(cluster, step);
        if step % 10 == 0 {
            cluster.send_request(step / 10, cluster.now.0, "clip-20");
        }
        cluster.advance_ms(50);
    }
}

#[test]
fn replica_that_cannot_commit_gets_its_cell_back_only_when_it_can() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].drops_proposals = true;
    send_requests_during_faults(&mut cluster, |_, _| {});
    cluster.advance_ms(60_000);
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![1], 2));
    cluster.nodes[0].drops_proposals = false;
    cluster.advance_ms(5000);
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], 3));
}

#[test]
fn log_that_commits_for_no_replica_replaces_no_planner() {
    let mut cluster = Cluster::start();
    send_requests_during_faults(&mut cluster, |cluster, step| {
        cluster.is_log_available = step >= 140;
        // The planner's replica is the last to find the leader again.
        cluster.nodes[0].drops_proposals = step < 170;
    });
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], 1));
}

#[test]
fn packet_loss_that_stalls_the_proposals_replaces_no_planner() {
    for lossy_link in [(2, 0), (0, 2)] {
        let mut cluster = Cluster::start();
        cluster.nodes[0].drops_proposals = true;
        send_requests_during_faults(&mut cluster, |cluster, step| {
            cluster.cut_links = (step % 10 == 0).then_some(lossy_link).into_iter().collect();
        });
        assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![0], 1), "{lossy_link:?}");
    }
}

/// Restarts replica 1, the planner of cell 0, whose phones do not connect to replica 2. Replica 0 claims the cell
/// meanwhile, but only the last `reached_count` phones hear of that.
fn restart_only_reachable_planner(reached_count: usize) -> Cluster {
    let mut cluster = Cluster::start();
    for replica in [2, 0] {
        for phone in 0..PHONES_PER_CELL {
            let session = cluster.nodes[replica].sessions.remove(&phone).unwrap();
            cluster.close_session(session, replica);
        }
    }
    report_unresponsive(&mut cluster, 3, 1000);
    cluster.advance_ms(5000);
    assert_eq!(cluster.list_planners(0), [1]);
    cluster.nodes[1] = cluster.create_node(1);
    (PHONES_PER_CELL - reached_count..PHONES_PER_CELL).for_each(|phone| _ = cluster.connect_phone(phone, 0));
    cluster.advance_ms(2000);
    cluster.connect_all_phones(1);
    cluster.advance_ms(100);
    assert_eq!(cluster.list_planners(0), [0]);
    cluster
}

/// See journal/bugs/restarted-planner-never-retakes-cell.md.
#[test]
fn request_to_a_restarted_planner_takes_the_cell_from_a_planner_without_phones() {
    let mut cluster = restart_only_reachable_planner(0);
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(500);
    assert_eq!(cluster.list_planners(0), [1]);
    let takeover_count = cluster.count_takeovers(0);
    cluster.advance_ms(30_000);
    assert_eq!(cluster.count_takeovers(0), takeover_count);
}

#[test]
fn requests_to_a_restarted_planner_replace_only_a_planner_that_lacks_phones() {
    for (reached_count, expected_planner) in [(2, 1), (PHONES_PER_CELL, 0)] {
        let mut cluster = restart_only_reachable_planner(reached_count);
        for phone in 0..3 {
            cluster.phones[phone].epoch = Some(Epoch { counter: 1, replica: ReplicaIndex(1) });
        }
        for serial in 1..10 {
            (0..3).for_each(|phone| cluster.send_request(phone, serial, "clip-20"));
            cluster.advance_ms(200);
        }
        assert_eq!(cluster.list_planners(0), [expected_planner], "{reached_count} phones reach replica 0");
    }
}

/// See journal/bugs/single-requests-cause-no-retake.md.
#[test]
fn single_requests_to_a_restarted_planner_replace_a_planner_that_lacks_phones() {
    let mut cluster = restart_only_reachable_planner(2);
    for phone in 0..PHONES_PER_CELL - 2 {
        cluster.phones[phone].epoch = Some(Epoch { counter: 1, replica: ReplicaIndex(1) });
        cluster.send_request(phone, 1, "clip-20");
        cluster.advance_ms(2000);
    }
    assert_eq!(cluster.list_planners(0), [1]);
}

#[test]
fn one_request_causes_a_retake_before_its_commit_timeout() {
    for is_answered in [false, true] {
        let mut cluster = restart_only_reachable_planner(5);
        cluster.send_request(0, 1, "clip-20");
        for _ in 0..7 {
            if is_answered {
                let result = PhoneMessage::OrderResult { round: RoundTag(0), outcome: OrderOutcome::Sent };
                cluster.send_to_planner(PHONES_PER_CELL - 1, result);
            }
            cluster.advance_ms(200);
        }
        assert_eq!(cluster.list_planners(0), [1], "is_answered={is_answered}");
    }
}

/// Phone 0 closes its connection to replica 0, so that the standbys have more phones than the preferred planner.
#[test]
fn requests_of_one_lying_phone_cause_few_takeovers() {
    let mut cluster = Cluster::start();
    let session = cluster.nodes[0].sessions.remove(&0).unwrap();
    cluster.close_session(session, 0);
    for serial in 0..180 {
        cluster.phones[0].epoch = Some(Epoch { counter: 1, replica: ReplicaIndex(1 + serial % 2) });
        cluster.send_request(0, u64::from(serial) + 1, "clip-20");
        cluster.advance_ms(500);
    }
    assert!(cluster.count_takeovers(0) <= 9, "{} takeovers", cluster.count_takeovers(0));
}

/// See journal/bugs/idle-cell-keeps-unreachable-planner.md.
#[test]
fn former_planner_answers_a_demand_with_use_origin_after_the_announcement_of_its_successor() {
    let mut cluster = restart_only_reachable_planner(5);
    for is_answer_expected in [false, true] {
        let demand = FillReport::Demand { contents: vec![ContentId(0)], wrong_senders: Vec::new() };
        cluster.send_message(0, 1, PhoneMessage::Fill(demand));
        cluster.advance_ms(4000);
        let answer = CoordinatorMessage::Fill(FillCommand::UseOrigin);
        assert_eq!(cluster.phones[0].inbox.contains(&answer), is_answer_expected);
    }
    assert_eq!(cluster.list_planners(0), [0]);
}

fn start_match(mut cluster: Cluster) -> Cluster {
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    assert_eq!(cluster.state.get_phase(), Phase::Live);
    cluster
}

#[test]
fn cell_moves_back_during_a_match_only_from_an_overloaded_replica() {
    let mut cluster = start_match(Cluster::start());
    cluster.nodes[0] = cluster.create_node(0);
    cluster.advance_ms(1000);
    cluster.connect_all_phones(0);
    cluster.advance_ms(70_000);
    assert_eq!(cluster.list_planners(0), [1]);
    cluster.nodes[1].replica.record_overload(cluster.now);
    cluster.advance_ms(1000);
    assert_eq!(cluster.list_planners(0), [0]);
}

/// Returns a cluster in which phone 0 does not reach replica 0, and its reports have moved cell 0 to replica 1.
fn take_over_for_one_phone() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.nodes[0].sessions.remove(&0);
    report_unresponsive(&mut cluster, 1, 1000);
    assert_eq!(cluster.list_planners(0), [1]);
    cluster
}

/// See journal/bugs/move-back-strands-phones.md.
#[test]
fn cell_moves_back_only_when_its_reporter_reaches_the_preferred_replica() {
    let mut cluster = take_over_for_one_phone();
    cluster.advance_ms(70_000);
    assert_eq!((cluster.list_planners(0), cluster.count_takeovers(0)), (vec![1], 2));
    // Phone 1 has answered an earlier probe, so its suspension does not prevent the move.
    cluster.nodes[0].sessions.remove(&1);
    cluster.connect_phone(0, 0);
    cluster.advance_ms(70_000);
    assert_eq!(cluster.list_planners(0), [0]);
}

/// See journal/bugs/churn-keeps-cell-on-standby.md.
#[test]
fn cell_moves_back_although_its_standby_always_counts_a_departed_phone() {
    let mut cluster = take_over_for_one_phone();
    cluster.connect_phone(0, 0);
    // Each phone leaves silently. A probe ends its connection to replica 0, and only a later keepalive the others.
    for step in 0..8 {
        let (departed_phone, returned_phone) = (1 + step % 2, 2 - step % 2);
        let session = cluster.nodes[0].sessions.remove(&departed_phone).unwrap();
        cluster.close_session(session, 0);
        (0..3).for_each(|replica| _ = cluster.connect_phone(returned_phone, replica));
        cluster.advance_ms(30_000);
    }
    assert_eq!(cluster.list_planners(0), [0]);
}

/// Phone 0 sends a request, and reports its planner if no reply comes. Returns the planners of cell 0 after 1.9 s.
fn request_and_report(cluster: &mut Cluster) -> Vec<usize> {
    cluster.phones[0].inbox.clear();
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(500);
    let is_accepted = cluster.phones[0].inbox.iter().any(|message| matches!(message, CoordinatorMessage::Accepted(_)));
    report_unresponsive(cluster, usize::from(!is_accepted), 1400);
    cluster.list_planners(0)
}

/// See journal/bugs/churn-keeps-cell-on-standby.md.
#[test]
fn reporter_reverts_a_late_move_back_with_one_request() {
    for (delay_ms, is_session_closed) in [(0, false), (5000, false), (0, true), (5000, true)] {
        let mut cluster = take_over_for_one_phone();
        if is_session_closed {
            cluster.connect_phone(0, 0);
            let session = cluster.nodes[0].sessions.remove(&0).unwrap();
            cluster.close_session(session, 0);
        }
        assert!((0..2400).any(|_| {
            cluster.advance_ms(100);
            cluster.list_planners(0).contains(&0)
        }));
        cluster.advance_ms(delay_ms);
        let planners = request_and_report(&mut cluster);
        assert!(
            matches!(planners[..], [1 | 2]),
            "{planners:?} plan with delay_ms {delay_ms}, is_session_closed {is_session_closed}"
        );
    }
}

/// Closes the connection of phone 1 to replica 1. Returns the planners of cell 0 after a request of phone 0.
fn request_after_disconnection(mut cluster: Cluster) -> Vec<usize> {
    let session = cluster.nodes[1].sessions.remove(&1).unwrap();
    cluster.close_session(session, 1);
    cluster.advance_ms(10_000);
    request_and_report(&mut cluster)
}

/// See journal/bugs/move-back-strands-phones.md.
#[test]
fn reporter_keeps_a_planner_when_another_phone_does_not_reach_the_standby() {
    assert_ne!(request_after_disconnection(start_match(take_over_for_one_phone())), [0]);
}

/// See journal/bugs/move-back-strands-phones.md.
#[test]
#[should_panic(expected = "known bug: another phone counts in place of the reporter")]
fn reporter_keeps_a_planner_outside_a_match_when_another_phone_does_not_reach_the_standby() {
    let planners = request_after_disconnection(take_over_for_one_phone());
    assert_ne!(planners, [0], "known bug: another phone counts in place of the reporter");
}

/// Restarts replica 0, to which phone 0 does not connect. Returns the planners of cell 0 after that phone's request.
fn request_after_restart(mut cluster: Cluster) -> Vec<usize> {
    cluster.nodes[0] = cluster.create_node(0);
    cluster.advance_ms(1000);
    (1..PHONES_PER_CELL).for_each(|phone| _ = cluster.connect_phone(phone, 0));
    cluster.advance_ms(10_000);
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(1400);
    cluster.list_planners(0)
}

#[test]
fn request_of_one_phone_reverts_a_move_back_to_a_restarted_replica() {
    assert_eq!(request_after_restart(Cluster::start()), [1]);
}

/// See journal/bugs/move-back-strands-phones.md.
#[test]
fn reporter_keeps_a_planner_when_the_preferred_replica_restarts_after_the_takeover() {
    let planners = request_after_restart(start_match(take_over_for_one_phone()));
    assert_eq!(planners, [1]);
}

/// See journal/bugs/move-back-strands-phones.md.
#[test]
#[should_panic(expected = "known bug: a restarted replica takes the cell from its reporter")]
fn reporter_keeps_a_planner_outside_a_match_when_the_preferred_replica_restarts_after_the_takeover() {
    let planners = request_after_restart(take_over_for_one_phone());
    assert_eq!(planners, [1], "known bug: a restarted replica takes the cell from its reporter");
}
