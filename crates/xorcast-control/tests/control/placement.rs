//! Enrolment, placement records and the allocation.

use xorcast_control::{Command, CommandError, Phase, Response, VenueState};
use xorcast_planner::PlacementView;
use xorcast_proto::*;

use crate::cluster::{Cluster, PHONES_PER_CELL};
use crate::venue::create_publication;

fn create_report(sequence: u64, is_full: bool, prefix_length: u32) -> PhoneMessage {
    let holdings = vec![Holding { content: ContentId(3), prefix_length, retracted: vec![9] }];
    PhoneMessage::ReportPlacement { sequence, is_full, holdings }
}

fn list_holdings(state: &VenueState, phone: u64) -> Vec<Holding> {
    state.get_phone_placement(PhoneId(phone)).unwrap().holdings
}

#[test]
fn placement_is_acknowledged_only_after_its_commit() {
    let mut cluster = Cluster::start();
    let acknowledgment = CoordinatorMessage::PlacementRecorded { sequence: 5, is_unconfirmed: false };
    cluster.is_log_available = false;
    cluster.send_message(0, 1, create_report(5, true, 7));
    cluster.advance_ms(5000);
    assert!(!cluster.phones[0].inbox.contains(&acknowledgment));
    cluster.is_log_available = true;
    cluster.advance_ms(2500);
    assert!(cluster.phones[0].inbox.contains(&acknowledgment));
    assert_eq!(
        list_holdings(&cluster.state, 0),
        [Holding { content: ContentId(3), prefix_length: 7, retracted: vec![9] }]
    );
}

#[test]
fn older_report_is_rejected_and_changes_nothing() {
    let mut cluster = Cluster::start();
    cluster.send_message(0, 1, create_report(5, false, 7));
    cluster.advance_ms(100);
    let expected = list_holdings(&cluster.state, 0);
    assert!(expected.len() > 1);
    cluster.send_message(0, 2, create_report(4, true, 100));
    cluster.advance_ms(100);
    assert_eq!(cluster.phones[0].inbox.last(), Some(&CoordinatorMessage::PlacementRejected { sequence: 4 }));
    assert_eq!(list_holdings(&cluster.state, 0), expected);
}

#[test]
fn lagging_replica_answers_an_enrolment_once_it_has_applied_it() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    cluster.nodes[1].lagging_state = Some(cluster.state.clone());
    cluster.phones[0].inbox.clear();
    cluster.send_message(
        0,
        1,
        PhoneMessage::Enrol { ticket_cell: CellId(0), quota_bytes: 40_000_000, options: Default::default() },
    );
    cluster.advance_ms(200);
    assert_eq!(cluster.phones[0].inbox, []);
    cluster.nodes[1].lagging_state = None;
    cluster.advance_ms(200);
    let [CoordinatorMessage::Assignment(assignment)] = &cluster.phones[0].inbox[..] else { panic!("no assignment") };
    assert!(assignment.fill_grant.as_ref().unwrap().payload.byte_count >= 10_000_000);
}

#[test]
fn claimed_role_replaces_another_and_its_records_unless_it_is_out_of_range() {
    let mut state = Cluster::start().state;
    let mut enrol_phone = |phone, role| {
        let options = xorcast_proto::EnrolmentOptions { cached_role: Some(Role(role)), ..Default::default() };
        state.apply(&Command::Enrol { phone: PhoneId(phone), ticket_cell: CellId(30), quota_bytes: 1, options })
    };
    let responses = [(9000, 7), (9001, 7), (9002, u32::MAX), (0, 500)].map(|(phone, role)| enrol_phone(phone, role));
    assert_eq!(responses, [7, 7, 0, 500].map(|role| Response::Enrolled(Role(role))));
    assert_eq!(list_holdings(&state, 0), []);
    assert_ne!(list_holdings(&Cluster::start().state, 0), []);
}

#[test]
fn phone_keeps_its_role_in_another_cell_and_frees_it_in_the_first() {
    let mut state = VenueState::default();
    let mut enrol_phone = |phone, cell| {
        state.apply(&Command::Enrol {
            phone: PhoneId(phone),
            ticket_cell: CellId(cell),
            quota_bytes: 1,
            options: Default::default(),
        })
    };
    let responses =
        [(10, 0), (11, 0), (11, 0), (11, 1), (12, 0), (13, 1), (14, 1)].map(|(phone, cell)| enrol_phone(phone, cell));
    assert_eq!(responses, [0, 1, 1, 1, 1, 0, 2].map(|role| Response::Enrolled(Role(role))));
}

#[test]
fn leader_allocates_a_new_clip_and_keeps_the_other_layouts() {
    let mut cluster = Cluster::start();
    let list_layouts = |state: &VenueState| (0..30).map(|index| state.get_layout(ContentId(index))).collect::<Vec<_>>();
    let mut expected = list_layouts(&cluster.state);
    // The new clip displaces the last whole one, which gets a new content ID for a layout with recovery pieces.
    let displaced = expected[4].take().unwrap();
    assert_eq!(displaced.placed_piece_count, displaced.source_piece_count);
    cluster.state.apply(&Command::Publish(vec![create_publication("new", 100, Some(5.0))]));
    cluster.advance_ms(5000);
    assert!(cluster.state.is_allocation_current() && cluster.state.get_layout(ContentId(30)).is_some());
    assert_eq!(list_layouts(&cluster.state), expected);
    let renewed = cluster.state.get_layout(cluster.state.get_current_version("clip-4").unwrap().content).unwrap();
    assert!(renewed.placed_piece_count > renewed.source_piece_count);
    assert_eq!(cluster.phones[0].inbox.last(), Some(&CoordinatorMessage::AllocationChanged { revision: 2 }));
}

/// Publishes a clip during one open request for a clip that the allocation would shrink without that request.
/// Returns whether the allocation is committed.
fn publish_during_request(change_parameters: fn(&mut VenueParameters)) -> bool {
    let mut cluster = Cluster::start();
    // One open request is a burst in a venue with fewer than 200 phones.
    for phone in (1000..1100).map(PhoneId) {
        let (ticket_cell, quota_bytes) = (CellId(0), cluster.parameters.typical_quota_bytes);
        cluster.state.apply(&Command::Enrol { phone, ticket_cell, quota_bytes, options: Default::default() });
    }
    let mut parameters = cluster.parameters.clone();
    change_parameters(&mut parameters);
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    let publication = Command::Publish(vec![create_publication("new", 100, Some(5.0))]);
    let mut idle_state = cluster.state.clone();
    idle_state.apply(&publication);
    assert_eq!(idle_state.apply(&idle_state.compute_allocation(&parameters)), Response::Done);
    let get_amount = |state: &VenueState, content| {
        state.get_allocation().clips.iter().find(|clip| clip.layout.content.0 == content).unwrap().millipiece_count
    };
    let content = (0..30).rfind(|&content| get_amount(&idle_state, content) < get_amount(&cluster.state, content));
    cluster.send_request(0, 1, &format!("clip-{}", content.unwrap()));
    cluster.advance_ms(200);
    assert_eq!(cluster.state.count_open_requests(), 1);
    cluster.state.apply(&publication);
    cluster.state.apply(&cluster.state.compute_allocation(&parameters)) == Response::Done
}

/// journal/bugs/light-traffic-blocks-top-up.md
#[test]
fn open_request_does_not_block_a_top_up() {
    assert!(publish_during_request(|_| ()));
}

/// journal/bugs/light-traffic-blocks-top-up.md
#[test]
fn open_request_does_not_block_a_top_up_after_a_reduction_of_the_typical_quota() {
    assert!(
        publish_during_request(|parameters| parameters.typical_quota_bytes /= 2),
        "an open request blocks a top-up after a reduction of the typical quota"
    );
}

#[test]
fn allocation_from_an_outdated_revision_is_rejected() {
    let mut cluster = Cluster::start();
    let command = cluster.state.compute_allocation(&cluster.parameters);
    assert_eq!(cluster.state.apply(&command), Response::Done);
    assert_eq!(cluster.state.apply(&command), Response::Rejected(CommandError::StaleAllocation { base_revision: 1 }));
}

#[test]
fn clip_that_is_taken_down_stays_assigned_until_its_requests_end() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    cluster.state.apply(&Command::TakeDown { clip_ids: vec!["clip-20".into()] });
    cluster.advance_ms(4000);
    assert!(cluster.state.get_layout(ContentId(20)).is_some());
    let list_retired = |cluster: &Cluster| {
        let ranges = cluster.state.get_assignment(cluster.state.list_phones()[0]).unwrap().retired_contents;
        Vec::from_iter(ranges.into_iter().flat_map(|range| range.start.0..range.end.0))
    };
    assert!(list_retired(&cluster).is_empty());
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(3000);
    assert_eq!(cluster.state.get_layout(ContentId(20)), None);
    assert_eq!(list_retired(&cluster), [20]);

    // The next clip reuses the purged version's slot, and must not inherit its records.
    cluster.state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(cluster.state.get_version(ContentId(20)), None);
    cluster.state.apply(&Command::Publish(vec![create_publication("new", 100, None)]));
    assert_eq!(cluster.state.list_clips().into_iter().find(|clip| clip.clip_id == "new").unwrap().holder_count, 0);
    assert_eq!(list_retired(&cluster), [20]);
}

#[test]
fn snapshot_restores_an_equal_state() {
    let mut cluster = Cluster::start();
    cluster.send_message(0, 1, create_report(5, false, 7));
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    assert_eq!(
        xorcast_control::decode_stored::<VenueState>(&xorcast_control::encode_stored(&cluster.state)).unwrap(),
        cluster.state
    );
}

#[test]
fn readiness_follows_the_recorded_holders() {
    let parameters = VenueParameters { cell_count: 3, phones_per_cell: 200, ..VenueParameters::reference(50) };
    let mut state = crate::venue::create_filled_state(&parameters, 100);
    // Cell 1 keeps the records of 60 phones, and cell 2 of none.
    for phone in (260..600).map(PhoneId) {
        state.apply(&Command::RecordPlacement { phone, sequence: 2, is_full: true, holdings: Vec::new() });
    }
    state.apply(&Command::Publish(vec![create_publication("unplaced", 100, None)]));
    let cells = state.get_readiness(&parameters).cells;
    assert_eq!(cells[0].at_forecast_refusals.missing_clip_ids, ["unplaced"]);
    assert!(
        cells[1].at_tolerated_refusals.rebuildable_clip_count < cells[1].at_forecast_refusals.rebuildable_clip_count
    );
    assert_eq!((cells[2].enrolled_phone_count, cells[2].at_forecast_refusals.rebuildable_clip_count), (200, 0));
    assert_eq!(state.get_placement_progress().complete_phone_count, 260);
}

#[test]
fn live_match_counts_a_phone_as_complete_where_its_fill_stops() {
    let parameters = VenueParameters { cell_count: 1, phones_per_cell: 3, ..VenueParameters::reference(50) };
    let mut state = crate::venue::create_filled_state(&parameters, 100);
    state.apply(&Command::SetPhase(Phase::Live));
    state.apply(&Command::Publish(vec![create_publication("new", 100, Some(5.0))]));
    assert_eq!(state.apply(&state.compute_allocation(&parameters)), Response::Done);
    // The phones lack one piece of an earlier clip, one piece of the new clip, and an earlier clip's minimum.
    let entries = state.get_assignment(PhoneId(2)).unwrap().entries;
    let entry = entries.iter().find(|entry| entry.layout.content.0 == 0).unwrap();
    let below_minimum_count = entry.piece_count - entry.min_piece_count + 1;
    for (phone, content, missing_count) in [(0, 0, 1), (1, 100, 1), (2, 0, below_minimum_count)] {
        let mut report = crate::venue::create_full_report(&state, PhoneId(phone));
        let Command::RecordPlacement { holdings, .. } = &mut report else { panic!("expected RecordPlacement") };
        holdings.iter_mut().find(|holding| holding.content.0 == content).unwrap().prefix_length -= missing_count;
        assert_eq!(state.apply(&report), Response::Done);
    }
    let progress = state.get_placement_progress();
    assert_eq!(
        (progress.complete_phone_count, progress.assigned_piece_count - progress.recorded_piece_count),
        (1, 2 + u64::from(below_minimum_count))
    );
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(state.get_placement_progress().complete_phone_count, 0);
}

/// journal/bugs/unplaced-clip-at-kickoff.md
#[test]
fn live_match_does_not_count_a_phone_as_complete_that_lacks_an_earlier_clip() {
    let parameters = VenueParameters { cell_count: 1, phones_per_cell: 200, ..VenueParameters::reference(50) };
    let mut state = crate::venue::create_filled_state(&parameters, 600);
    state.apply(&Command::SetPhase(Phase::Live));
    let entries = state.get_assignment(PhoneId(0)).unwrap().entries;
    let entry = entries.iter().filter(|entry| entry.piece_count > 1).min_by_key(|entry| entry.piece_count).unwrap();
    assert!(100 * entry.piece_count < entries.iter().map(|entry| entry.piece_count).sum());
    let holdings = vec![Holding { content: entry.layout.content, prefix_length: 0, retracted: Vec::new() }];
    state.apply(&Command::RecordPlacement { phone: PhoneId(0), sequence: 2, is_full: false, holdings });
    assert_eq!(state.get_placement_progress().complete_phone_count, 199);
}

#[test]
fn missing_piece_is_ordered_only_from_a_sharer_with_spare_upload_budget() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    let content = ContentId(0);
    for phone in 0..PHONES_PER_CELL {
        cluster.phones[phone].is_sharing = matches!(phone, 1 | 2);
        (0..3).for_each(|replica| cluster.send_status(phone, replica));
    }
    cluster.phones[2].has_placement_budget = false;
    cluster.advance_ms(5000);
    cluster.send_to_planner(
        0,
        PhoneMessage::Fill(FillReport::Demand { contents: vec![content], wrong_senders: Vec::new() }),
    );
    cluster.advance_ms(100);
    assert!(cluster.phones[0].inbox.contains(&CoordinatorMessage::Fill(FillCommand::Poll(content))));
    cluster.send_to_planner(0, PhoneMessage::Fill(FillReport::Missing { content, pieces: (0..2000).collect() }));
    cluster.advance_ms(300);
    let is_asked_to_send = |&phone: &usize| {
        let mut messages = cluster.phones[phone].inbox.iter();
        messages.any(|message| matches!(message, CoordinatorMessage::Order(_) | CoordinatorMessage::Fetch { .. }))
    };
    assert_eq!(Vec::from_iter((0..PHONES_PER_CELL).filter(is_asked_to_send)), [1]);
}

#[test]
fn short_assignment_has_the_same_lengths_and_each_phones_own_sequence() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    cluster.send_message(0, 1, create_report(5, false, 7));
    // The first phones of two cells have the same role.
    for phone in [0, crate::cluster::PHONES_PER_CELL] {
        let (ticket_cell, quota_bytes) = (cluster.phones[phone].cell, cluster.parameters.typical_quota_bytes);
        cluster.advance_ms(100);
        cluster.send_message(
            phone,
            1,
            PhoneMessage::RefreshAssignment { ticket_cell, quota_bytes, options: Default::default() },
        );
        cluster.advance_ms(100);
        let Some(CoordinatorMessage::Assignment(short)) = cluster.phones[phone].inbox.pop() else {
            panic!("no answer")
        };
        let full = cluster.state.get_assignment(PhoneId(phone as u64)).unwrap();
        let lengths = Vec::from_iter(full.entries.iter().map(
            |&AssignmentEntry { layout, piece_count, min_piece_count, .. }| KeptLength {
                content: layout.content,
                piece_count,
                min_piece_count,
            },
        ));
        assert_eq!((short.entries, short.kept_lengths, short.report_sequence), (vec![], lengths, full.report_sequence));
    }
}

/// Outside a match, a phone refills its cache and reserves storage for new posters.
#[test]
fn phones_are_told_of_the_end_of_a_match_only_in_the_placement_phase() {
    let mut cluster = Cluster::start();
    for (phase, expected) in [(Phase::Live, true), (Phase::Closed, true), (Phase::Placement, false)] {
        cluster.state.apply(&Command::SetPhase(phase));
        let (ticket_cell, quota_bytes, options) = (CellId(0), 40_000_000, Default::default());
        cluster.send_message(0, 1, PhoneMessage::RefreshAssignment { ticket_cell, quota_bytes, options });
        cluster.advance_ms(200);
        let has_fill_grant = cluster.phones[0].inbox.drain(..).rev().find_map(|message| match message {
            CoordinatorMessage::Assignment(assignment) => Some(assignment.fill_grant.is_some()),
            _ => None,
        });
        let is_live = cluster.state.build_catalog_snapshot().summary.is_live;
        assert_eq!((is_live, has_fill_grant), (expected, Some(expected)), "{phase:?}");
    }
}

#[test]
fn unallocated_clip_that_is_taken_down_is_retired_when_its_requests_end() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    let content = cluster.state.get_next_content();
    cluster.state.apply(&Command::Publish(vec![create_publication("goal", 900, None)]));
    cluster.send_request(0, 1, "goal");
    cluster.advance_ms(100);
    assert_eq!((cluster.state.count_open_requests(), cluster.state.get_layout(content)), (1, None));
    cluster.state.apply(&Command::TakeDown { clip_ids: vec!["goal".into()] });
    let is_retired = |cluster: &Cluster| {
        let ranges = cluster.state.get_assignment(cluster.state.list_phones()[0]).unwrap().retired_contents;
        ranges.iter().any(|range| range.contains(&content))
    };
    assert!(!is_retired(&cluster));
    cluster.advance_ms(4000);
    assert!(!is_retired(&cluster));
    let revision = cluster.state.get_allocation_revision();
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(3000);
    assert!(is_retired(&cluster));
    assert!(cluster.state.get_allocation_revision() > revision, "no phone is notified");
}

/// journal/bugs/takedown-not-purged-under-load.md
#[test]
fn continuous_requests_defer_the_allocation_for_one_forecast_burst() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    let phone = cluster.state.list_phones()[0];
    let expected = cluster.state.get_assignment(phone).unwrap();
    let content = expected.entries[0].layout.content;
    let burst_s = cluster.parameters.forecast_burst_s as u64;
    for serial in 1..=2 * burst_s + 5 {
        cluster.send_request(0, serial, &format!("clip-{}", content.0 ^ 1));
        cluster.advance_ms(500);
        match serial {
            1 => _ = cluster.state.apply(&Command::TakeDown { clip_ids: vec![format!("clip-{}", content.0)] }),
            _ => cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(serial - 1) }),
        }
        cluster.advance_ms(500);
        assert_eq!(cluster.state.count_open_requests(), 1);
        assert!(serial > burst_s || cluster.state.get_allocation_revision() == expected.revision);
    }
    let actual = cluster.state.get_assignment(phone).unwrap();
    assert_eq!(actual.revision, expected.revision + 1);
    assert!(cluster.phones[0].inbox.contains(&CoordinatorMessage::AllocationChanged { revision: actual.revision }));
    assert_eq!(actual.retired_contents, [content..ContentId(content.0 + 1)]);
    assert!(cluster.state.is_allocation_current(), "open requests block the top-up");
}

/// journal/bugs/takedown-not-purged-under-load.md
#[test]
fn takedown_reaches_the_phones_within_one_deadline_despite_other_requests() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    for serial in 1..=cluster.parameters.get_deadline().as_secs() + 1 {
        cluster.send_request(0, serial, "clip-21");
        cluster.advance_ms(500);
        match serial {
            1 => _ = cluster.state.apply(&Command::TakeDown { clip_ids: vec!["clip-20".into()] }),
            _ => cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(serial - 1) }),
        }
        cluster.advance_ms(500);
    }
    assert_eq!(list_notified_contents(&cluster), [20], "requests for another clip delay the deletion");
    let revision = cluster.state.get_allocation_revision();
    let is_current =
        |message: &_| matches!(message, CoordinatorMessage::ContentsRetired(notice) if notice.revision == revision);
    assert!(cluster.phones[0].inbox.iter().any(is_current), "a phone ignores a notice with an earlier revision");
}

/// Lists the distinct content IDs in the retirement notices that phone 0 has received.
fn list_notified_contents(cluster: &Cluster) -> Vec<u32> {
    let ranges = cluster.phones[0].inbox.iter().flat_map(|message| match message {
        CoordinatorMessage::ContentsRetired(notice) => &notice.retired_contents[..],
        _ => &[],
    });
    std::collections::BTreeSet::from_iter(ranges.flat_map(|range| range.start.0..range.end.0)).into_iter().collect()
}

#[test]
fn retirement_notice_omits_a_version_until_its_requests_end() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    cluster.send_request(0, 1, "clip-20");
    cluster.send_request(0, 2, "clip-21");
    cluster.advance_ms(500);
    cluster.state.apply(&Command::TakeDown { clip_ids: vec!["clip-19".into(), "clip-20".into()] });
    cluster.advance_ms(2000);
    assert_eq!((cluster.state.count_open_requests(), list_notified_contents(&cluster)), (2, vec![19]));
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(2000);
    assert_eq!((cluster.state.count_open_requests(), list_notified_contents(&cluster)), (1, vec![19, 20]));
}

#[test]
fn only_the_planner_announces_a_top_up_until_the_phone_loses_it() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    let name_planner = |cluster: &mut Cluster, replica, planner| {
        let status = PhoneStatus { planner, ..cluster.create_status(0) };
        cluster.send_message(0, replica, PhoneMessage::Status(status));
    };
    let take_announcements = |cluster: &mut Cluster, phone: usize| {
        let select_announcement = |message| match message {
            CoordinatorMessage::AllocationChanged { revision } => Some((revision, 0)),
            CoordinatorMessage::AssignmentChanged { assignment, .. } => {
                Some((assignment.revision, assignment.entries.len()))
            }
            _ => None,
        };
        Vec::from_iter(cluster.phones[phone].inbox.drain(..).filter_map(select_announcement))
    };
    cluster.advance_ms(3000);
    cluster.phones.iter_mut().for_each(|phone| phone.inbox.clear());
    (0..3).for_each(|replica| name_planner(&mut cluster, replica, Some(ReplicaIndex(0))));
    cluster.state.apply(&Command::Publish(vec![create_publication("new", 100, Some(5.0))]));
    cluster.advance_ms(3000);
    let revision = cluster.state.get_allocation_revision();
    assert_eq!(take_announcements(&mut cluster, 0), [(revision, 1)]);
    assert_eq!(take_announcements(&mut cluster, 1), [(revision, 0); 3]);
    name_planner(&mut cluster, 1, None);
    cluster.advance_ms(100);
    assert_eq!(take_announcements(&mut cluster, 0), [(revision, 0)]);
}
