//! Which phones `readiness` counts after a match.

use std::ops::Range;
use std::time::Duration;

use xorcast_control::{AnonymousReport, Command, Phase, VenueState};
use xorcast_proto::*;

use crate::venue::create_filled_state;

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
