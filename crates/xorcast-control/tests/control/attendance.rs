//! Which phones `readiness` counts after a match.

use std::ops::Range;
use std::time::Duration;

use xorcast_control::{AnonymousReport, Command, Phase, VenueState};
use xorcast_proto::*;

use crate::venue::{create_filled_state, create_full_report, create_publication};

const GROUP_ID: u64 = 1000;
const MATCH_END: Timestamp = Timestamp(1_000_000_000);

/// Each phone's token has the phone's ID.
fn connect_phones(state: &mut VenueState, hours_after_match: u64, phones: Range<u64>) {
    let now = MATCH_END + Duration::from_hours(hours_after_match);
    state.apply(&Command::RecordAttendance {
        now,
        phones: phones.map(|id| (PhoneId(id), (id, Some(GROUP_ID)))).collect(),
    });
}

#[test]
fn phones_of_an_earlier_match_count_only_when_they_return_and_keep_their_records() {
    let parameters = VenueParameters { cell_count: 1, phones_per_cell: 200, ..VenueParameters::reference(50) };
    let mut state = create_filled_state(&parameters, 30);
    let get_counts = |state: &VenueState| {
        let (cell, progress) = (state.get_readiness(&parameters).cells.remove(0), state.get_placement_progress());
        assert_eq!([progress.enrolled_phone_count, progress.complete_phone_count], [cell.enrolled_phone_count; 2]);
        (cell.enrolled_phone_count, cell.at_forecast_refusals.rebuildable_clip_count)
    };
    let placement = state.get_phone_placement(PhoneId(0));
    connect_phones(&mut state, 0, 0..200);
    state.apply(&Command::SetPhase(Phase::Live));
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(get_counts(&state), (200, 30), "a rehearsal without a viewer changes nothing");

    let (clip_id, stage) = (Some("clip-1".into()), RequestStage::Accepted(Rendition::Original));
    let reports = vec![AnonymousReport {
        report_tag: 1,
        viewer_tag: 1,
        clip_id,
        cell: CellId(0),
        stage,
        requested_at: Timestamp::default(),
    }];
    state.apply(&Command::SetPhase(Phase::Live));
    state.apply(&Command::RecordRequests { replica: ReplicaIndex(0), now: MATCH_END, reports });
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(get_counts(&state), (0, 0));

    connect_phones(&mut state, 1, 0..200);
    assert_eq!(get_counts(&state), (200, 30));
    assert!(state.is_attendance_period_over(MATCH_END + Duration::from_hours(4)));
    connect_phones(&mut state, 4, 0..0);
    assert_eq!(get_counts(&state), (0, 0), "the crowd has departed");
    assert_eq!(state.get_phone_placement(PhoneId(0)), placement);

    connect_phones(&mut state, 100, 0..200);
    assert_eq!(get_counts(&state), (200, 30));
    for (token_id, expected_count) in [(7, 199), (GROUP_ID, 0)] {
        state.apply(&Command::RevokeToken { token_id, kept_token_ids: Vec::new(), keeps_phone_tokens: false });
        assert_eq!(get_counts(&state).0, expected_count);
    }
}

/// Returns the least count, over 8 matches with 40 phones, of the 20 clips that are rebuildable at the tolerated refusals.
/// After each match, `replaced_count` new phones replace as many others.
fn count_rebuildable_clips_with_turnover(replaced_count: usize) -> usize {
    let (ticket_cell, quota_bytes) = (CellId(0), 8_300_000);
    let parameters = VenueParameters {
        cell_count: 1,
        phones_per_cell: 40,
        typical_quota_bytes: quota_bytes,
        geometry: VenueParameters::reference(50).geometry,
        // With the unscaled rates, which `init` writes, the allocation gives all clips equal shares of the storage.
        ..VenueParameters::reference(1)
    };
    let mut state = VenueState::default();
    let publications = (0..20).map(|index| create_publication(&format!("clip-{index}"), index, Some(1.0)));
    state.apply(&Command::Publish(publications.collect()));
    state.apply(&state.compute_allocation(&parameters));
    let fill_phone = |state: &mut VenueState, phone| {
        state.apply(&Command::Enrol { phone, ticket_cell, quota_bytes, options: Default::default() });
        state.apply(&create_full_report(state, phone));
    };
    (0..40).for_each(|id| fill_phone(&mut state, PhoneId(id)));
    let mut phone_ids = Vec::from_iter(0..40_u64);
    let run_match = |match_number: u64| {
        let now = MATCH_END + Duration::from_hours(100 * match_number);
        let reports = vec![AnonymousReport {
            report_tag: match_number as _,
            viewer_tag: match_number as _,
            clip_id: Some("clip-1".into()),
            cell: ticket_cell,
            stage: RequestStage::Accepted(Rendition::Original),
            requested_at: now,
        }];
        state.apply(&Command::SetPhase(Phase::Live));
        state.apply(&Command::RecordRequests { replica: ReplicaIndex(0), now, reports });
        state.apply(&Command::SetPhase(Phase::Placement));
        phone_ids.sort_by_key(|id| xorcast_coding::hash_bytes(&(id * 100 + match_number).to_le_bytes()));
        for (index, id) in phone_ids.iter_mut().enumerate().rev() {
            if index < replaced_count {
                *id = 100 * match_number + index as u64;
                fill_phone(&mut state, PhoneId(*id));
            }
            connect_phones(&mut state, 100 * match_number + 50, *id..*id + 1);
        }
        assert_eq!(state.get_placement_progress().complete_phone_count, 40);
        state.get_readiness(&parameters).cells[0].at_tolerated_refusals.rebuildable_clip_count
    };
    (1..=8).map(run_match).min().unwrap()
}

/// journal/bugs/crowd-turnover-unbalances-placement.md
#[test]
fn full_cell_keeps_its_redundancy_when_new_phones_replace_absent_ones() {
    assert_eq!(count_rebuildable_clips_with_turnover(0), 20);
    let clip_count = count_rebuildable_clips_with_turnover(12);
    assert!(clip_count >= 18, "{clip_count} of 20 clips are rebuildable");
}

#[test]
fn new_phone_takes_the_lowest_role_whose_phones_missed_the_last_match() {
    let parameters = VenueParameters { cell_count: 1, phones_per_cell: 6, ..VenueParameters::reference(50) };
    let mut state = create_filled_state(&parameters, 1);
    let enrol_phone = |state: &mut VenueState, id| {
        let (phone, quota_bytes) = (PhoneId(id), parameters.typical_quota_bytes);
        state.apply(&Command::Enrol { phone, ticket_cell: CellId(0), quota_bytes, options: Default::default() });
        state.get_phone_placement(phone).unwrap().role.0
    };
    connect_phones(&mut state, 0, 0..2);
    state.apply(&Command::SetPhase(Phase::Live));
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(enrol_phone(&mut state, 10), 6, "a rehearsal without a viewer frees no role");

    let (placement, stage) = (state.get_phone_placement(PhoneId(2)), RequestStage::Accepted(Rendition::Original));
    let (clip_id, cell, requested_at) = (Some("clip-0".into()), CellId(0), MATCH_END);
    let reports = vec![AnonymousReport { report_tag: 1, viewer_tag: 1, clip_id, cell, stage, requested_at }];
    connect_phones(&mut state, 0, 10..11);
    state.apply(&Command::SetPhase(Phase::Live));
    state.apply(&Command::RecordRequests { replica: ReplicaIndex(0), now: MATCH_END, reports });
    state.apply(&Command::SetPhase(Phase::Placement));
    // Phone 3 returns before the new phones, and phone 2 after them.
    connect_phones(&mut state, 100, 3..4);
    assert_eq!([11, 12, 13, 14, 2].map(|id| enrol_phone(&mut state, id)), [2, 4, 5, 7, 2]);
    assert_eq!(state.get_phone_placement(PhoneId(2)), placement);
}
