//! The two phases of an eviction, for pieces and for completed copies (journal/eviction.md).

use std::time::Duration;

use xorcast_control::{Command, Phase};
use xorcast_planner::PlacementView;
use xorcast_proto::*;

use crate::cluster::{Cluster, PHONES_PER_CELL};
use crate::venue::create_full_report;

const CONTENT: ContentId = ContentId(20);
const HOLDER: usize = 5;
const PERMISSION: CoordinatorMessage = CoordinatorMessage::EvictionPermitted { serial: 7 };

fn send_withdrawal(cluster: &mut Cluster, replica: usize, age: Option<Duration>) {
    cluster.send_message(HOLDER, replica, PhoneMessage::WithdrawPieces { serial: 7, lengths: vec![(CONTENT, 0)], age });
    cluster.advance_ms(100);
}

/// Returns the time at which [`HOLDER`] has learned of the commit.
fn withdraw_pieces(cluster: &mut Cluster) -> Timestamp {
    send_withdrawal(cluster, 1, None);
    assert_eq!(cluster.phones[HOLDER].inbox.pop(), Some(CoordinatorMessage::WithdrawalRecorded { serial: 7 }));
    cluster.now
}

/// Asks every replica.
fn is_eviction_permitted(cluster: &mut Cluster, withdrawn_at: Timestamp) -> bool {
    (0..3).for_each(|replica| send_withdrawal(cluster, replica, Some(cluster.now - withdrawn_at)));
    cluster.phones[HOLDER].inbox.contains(&PERMISSION)
}

fn open_request(cluster: &mut Cluster, phone: usize) {
    cluster.send_request(phone, 1, "clip-20");
    cluster.advance_ms(200);
    assert!(cluster.list_decisions(phone)[0].is_ok());
}

fn close_request(cluster: &mut Cluster, phone: usize) {
    cluster.send_to_planner(phone, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.advance_ms(1500);
}

/// Returns the recorded length of [`HOLDER`], and the one on which a new admission counts.
fn get_lengths(cluster: &Cluster) -> (u32, u32) {
    let record = cluster.state.get_record(PhoneId(HOLDER as u64), CONTENT).unwrap();
    (record.prefix_length, record.kept_length)
}

/// journal/bugs/eviction-after-admission.md
#[test]
fn eviction_waits_for_earlier_requests_in_every_phase_and_not_for_later_ones() {
    for phase in [Phase::Placement, Phase::Live, Phase::Closed] {
        let mut cluster = Cluster::start();
        let (prefix_length, _) = get_lengths(&cluster);
        // The holder can move to the requester's cell.
        open_request(&mut cluster, PHONES_PER_CELL);
        let withdrawn_at = withdraw_pieces(&mut cluster);
        cluster.advance_ms(3000);
        open_request(&mut cluster, 1);
        cluster.state.apply(&Command::SetPhase(phase));
        assert!(!is_eviction_permitted(&mut cluster, withdrawn_at), "{phase:?}");
        assert_eq!(get_lengths(&cluster), (prefix_length, 0));
        close_request(&mut cluster, PHONES_PER_CELL);
        assert_eq!(cluster.state.count_open_requests(), 1);
        assert!(is_eviction_permitted(&mut cluster, withdrawn_at), "{phase:?}");
    }
}

#[test]
fn eviction_waits_for_an_admission_that_is_committed_after_the_withdrawal() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].drops_proposals = true;
    cluster.send_request(0, 1, "clip-20");
    let withdrawn_at = withdraw_pieces(&mut cluster);
    assert!(!is_eviction_permitted(&mut cluster, withdrawn_at));
    assert_eq!(cluster.state.count_open_requests(), 0);
    cluster.nodes[0].drops_proposals = false;
    cluster.advance_ms(3000);
    assert_eq!(cluster.state.count_open_requests(), 1);
    assert!(!is_eviction_permitted(&mut cluster, withdrawn_at));
}

#[test]
fn eviction_waits_for_the_holders_own_later_request() {
    let mut cluster = Cluster::start();
    let withdrawn_at = withdraw_pieces(&mut cluster);
    cluster.advance_ms(3000);
    open_request(&mut cluster, HOLDER);
    assert!(!is_eviction_permitted(&mut cluster, withdrawn_at));
    close_request(&mut cluster, HOLDER);
    assert!(is_eviction_permitted(&mut cluster, withdrawn_at));
}

/// A restarted phone sends a full report, and a restore can lose the withdrawal too.
#[test]
fn withdrawal_that_the_state_lacks_is_recorded_again_instead_of_permitted() {
    let mut cluster = Cluster::start();
    let expected = get_lengths(&cluster);
    let withdrawn_at = withdraw_pieces(&mut cluster);
    cluster.advance_ms(3000);
    cluster.state.apply(&create_full_report(&cluster.state, PhoneId(HOLDER as u64)));
    assert_eq!(get_lengths(&cluster), expected);
    let age = cluster.now - withdrawn_at;
    send_withdrawal(&mut cluster, 1, Some(age));
    assert_eq!(cluster.phones[HOLDER].inbox.last(), Some(&CoordinatorMessage::WithdrawalRecorded { serial: 7 }));
    assert!(!cluster.phones[HOLDER].inbox.contains(&PERMISSION));
}

/// journal/bugs/full-sharers-delete-requested-copies.md
#[test]
fn planner_releases_a_withdrawn_copy_when_the_earlier_requests_have_ended() {
    let mut cluster = Cluster::start();
    open_request(&mut cluster, 0);
    let other_content = ContentId(21);
    let offers = [CONTENT, other_content].map(|content| ClipOffer { content, piece_count: 3000, is_withdrawn: true });
    cluster.phones[HOLDER].offers = offers.to_vec();
    cluster.send_status(HOLDER, 0);
    let take_release = |cluster: &mut Cluster| {
        cluster.advance_ms(1500);
        cluster.phones[HOLDER].inbox.drain(..).rev().find_map(|message| match message {
            CoordinatorMessage::ReleaseCopies { contents } => Some(contents),
            _ => None,
        })
    };
    assert_eq!(take_release(&mut cluster), Some(vec![other_content]));
    open_request(&mut cluster, 1);
    close_request(&mut cluster, 0);
    assert_eq!(take_release(&mut cluster), Some(vec![CONTENT, other_content]));
}
