//! Admission while phones are about to evict pieces (journal/bugs/eviction-after-admission.md).

use xorcast_control::{Command, Phase, Response};
use xorcast_planner::PlacementView;
use xorcast_proto::{ContentId, CoordinatorMessage, PhoneId};

use crate::cluster::Cluster;
use crate::venue::{create_full_report, create_publication};

const CONTENT: ContentId = ContentId(20);

/// Commits an allocation that gives [`CONTENT`] no storage. No phone has evicted it yet.
fn remove_storage(cluster: &mut Cluster) {
    let create_clip = |index| create_publication(&format!("clip-{index}"), index, Some(1000.0));
    cluster.state.apply(&Command::Publish((30..600).map(create_clip).collect()));
    assert_eq!(cluster.state.apply(&cluster.state.compute_allocation(&cluster.parameters)), Response::Done);
    let clip = cluster.state.get_allocation().clips.iter().find(|clip| clip.layout.content == CONTENT);
    assert_eq!(clip.unwrap().millipiece_count, 0);
}

fn report_evictions(cluster: &mut Cluster) {
    for phone in cluster.state.list_phones() {
        assert_eq!(cluster.state.apply(&create_full_report(&cluster.state, phone)), Response::Done);
    }
}

fn count_recorded_pieces(cluster: &Cluster) -> u32 {
    let records = cluster.state.list_phones().into_iter().filter_map(|phone| cluster.state.get_record(phone, CONTENT));
    records.map(|record| record.prefix_length).sum()
}

/// Returns the deficit with which the request of phone 0 was accepted, or `None` if it was refused.
fn get_admitted_deficit(cluster: &Cluster) -> Option<u32> {
    assert_eq!(cluster.list_decisions(0).len(), 1);
    cluster.phones[0].inbox.iter().find_map(|message| match message {
        CoordinatorMessage::Accepted(accepted) => Some(accepted.admitted_deficit),
        _ => None,
    })
}

fn request_clip(mut cluster: Cluster) -> Option<u32> {
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(200);
    get_admitted_deficit(&cluster)
}

fn request_evicted_clip() -> Option<u32> {
    let mut cluster = Cluster::start();
    remove_storage(&mut cluster);
    report_evictions(&mut cluster);
    request_clip(cluster)
}

#[test]
fn admission_outside_a_match_does_not_count_on_pieces_beyond_the_assignment() {
    let mut cluster = Cluster::start();
    assert!(cluster.state.get_record(PhoneId(0), CONTENT).is_some());
    remove_storage(&mut cluster);
    assert_eq!(count_recorded_pieces(&cluster), 0);
    assert_eq!(request_clip(cluster), request_evicted_clip());
}

#[test]
fn request_is_priced_again_if_an_allocation_is_committed_before_it() {
    let mut cluster = Cluster::start();
    cluster.is_log_available = false;
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(100);
    remove_storage(&mut cluster);
    cluster.is_log_available = true;
    cluster.advance_ms(500);
    assert_eq!(get_admitted_deficit(&cluster), request_evicted_clip());
    assert_ne!(request_clip(Cluster::start()), request_evicted_clip());
}

#[test]
fn pieces_beyond_the_assignment_count_while_phones_keep_them() {
    let mut cluster = Cluster::start();
    let expected = count_recorded_pieces(&cluster);
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    remove_storage(&mut cluster);
    for phase in [Phase::Live, Phase::Closed, Phase::Placement] {
        cluster.state.apply(&Command::SetPhase(phase));
        assert_eq!(count_recorded_pieces(&cluster), expected, "{phase:?}");
    }
}

#[test]
#[should_panic(expected = "known bug: an eviction for a top-up removes pieces of an accepted request")]
fn accepted_request_keeps_the_surplus_on_which_it_counts_during_a_match() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    remove_storage(&mut cluster);
    let expected = count_recorded_pieces(&cluster);
    cluster.send_request(0, 1, "clip-20");
    cluster.advance_ms(200);
    assert!(get_admitted_deficit(&cluster).is_some());
    // The phones needed the space just before the request, and their reports arrive after it.
    for phone in 0..cluster.phones.len() {
        let Command::RecordPlacement { sequence, is_full, holdings, .. } =
            create_full_report(&cluster.state, PhoneId(phone as u64))
        else {
            panic!("expected RecordPlacement")
        };
        cluster.send_message(phone, 1, xorcast_proto::PhoneMessage::ReportPlacement { sequence, is_full, holdings });
    }
    cluster.advance_ms(3000);
    assert_eq!(cluster.state.count_open_requests(), 1);
    assert_eq!(
        count_recorded_pieces(&cluster),
        expected,
        "known bug: an eviction for a top-up removes pieces of an accepted request"
    );
}

#[test]
#[should_panic(expected = "known bug: admission counts the surplus that a phone evicts after a match")]
fn surplus_does_not_count_after_an_assignment_without_a_fill_grant() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    remove_storage(&mut cluster);
    // The open request defers the allocation that would replace the top-up.
    cluster.send_request(1, 1, "clip-20");
    cluster.advance_ms(200);
    cluster.state.apply(&Command::SetPhase(Phase::Placement));
    let (ticket_cell, quota_bytes) = (xorcast_proto::CellId(0), cluster.parameters.typical_quota_bytes);
    let options = Default::default();
    cluster.send_message(0, 1, xorcast_proto::PhoneMessage::Enrol { ticket_cell, quota_bytes, options });
    cluster.advance_ms(200);
    let assignment = cluster.phones[0].inbox.iter().find_map(|message| match message {
        CoordinatorMessage::Assignment(assignment) => Some(assignment),
        _ => None,
    });
    // Without a fill grant, a phone evicts its surplus at once.
    let assignment = assignment.unwrap();
    assert!(assignment.fill_grant.is_none());
    assert!(assignment.entries.iter().all(|entry| entry.layout.content != CONTENT || entry.piece_count == 0));
    assert_eq!(
        cluster.state.get_record(PhoneId(0), CONTENT).map_or(0, |record| record.prefix_length),
        0,
        "known bug: admission counts the surplus that a phone evicts after a match"
    );
}
