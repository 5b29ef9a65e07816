//! The identifiers that a state skips after it can have lost writes, and the list of those writes.

use xorcast_api::{ClipDetails, ClipUpdate, Poster, StaffToken, TokenScope, get_phone_group_id};
use xorcast_control::{Command, VenueState};
use xorcast_proto::{CellId, MediaType, PhoneId, Timestamp};

use crate::venue::create_publication;

const HOUR_US: u64 = 3_600_000_000;

fn get_time(hour: u64) -> Timestamp {
    Timestamp((500_000 + hour) * HOUR_US)
}

/// Returns the state after a restore of `backup` at `hour`.
fn restore_state(backup: &VenueState, hour: u64) -> VenueState {
    let (mut state, now) = (backup.clone(), get_time(hour));
    state.apply(&Command::Restore { restored_at: now, now });
    state.apply(&Command::BeginHistory { history_id: hour, lossy_history_id: 0, now });
    state
}

fn apply_write(state: &mut VenueState, command: Command) {
    let (base_revision, conditions) = (state.get_write_revision(), Box::default());
    let response = state.apply(&Command::ApiWrite { base_revision, conditions, command: Box::new(command) });
    assert!(!matches!(response, xorcast_control::Response::Rejected(_)), "{response:?}");
}

fn take_down_clip(state: &mut VenueState, clip_id: &str) {
    apply_write(state, Command::TakeDown { clip_ids: vec![clip_id.to_owned()] });
}

#[test]
fn restore_of_a_backup_without_phones_changes_no_layout() {
    let [first_parameters, parameters] = [1000, 30].map(|phones_per_cell| xorcast_proto::VenueParameters {
        phones_per_cell,
        typical_quota_bytes: 5_000_000,
        ..xorcast_proto::VenueParameters::reference(50)
    });
    let create_clip = |index| create_publication(&format!("clip-{index}"), index, Some(f64::from(index).powf(-1.5)));
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish((1..=20).map(create_clip).collect()));
    backup.apply(&backup.compute_allocation(&first_parameters));
    let has_same_layouts = |mut state: VenueState| {
        take_down_clip(&mut state, "clip-1");
        assert_eq!(state.apply(&state.compute_allocation(&parameters)), xorcast_control::Response::Done);
        let layouts = Vec::from_iter(backup.get_allocation().clips.iter().map(|clip| clip.layout));
        state.get_allocation().clips.iter().all(|clip| layouts.contains(&clip.layout))
    };
    assert_eq!([backup.clone(), restore_state(&backup, 1)].map(has_same_layouts), [false, true]);
}

/// See journal/bugs/restore-evicts-refilled-pieces.md.
#[test]
fn restore_keeps_the_pieces_that_phones_have_stored_since_the_backup() {
    use xorcast_control::Phase;
    let parameters = xorcast_proto::VenueParameters {
        cell_count: 1,
        phones_per_cell: 200,
        ..xorcast_proto::VenueParameters::reference(50)
    };
    let count_assigned_pieces = |state: &VenueState| -> u32 {
        state.get_assignment(xorcast_proto::PhoneId(0)).unwrap().entries.iter().map(|entry| entry.piece_count).sum()
    };
    let mut backup = crate::venue::create_filled_state(&parameters, 100);
    apply_write(&mut backup, Command::TakeDown { clip_ids: (0..40).map(|index| format!("clip-{index}")).collect() });
    backup.apply(&backup.compute_allocation(&parameters));
    let mut lost_state = backup.clone();
    for _ in 0..5 {
        for phase in [Phase::Live, Phase::Closed, Phase::Placement] {
            apply_write(&mut lost_state, Command::SetPhase(phase));
        }
        lost_state.apply(&lost_state.compute_allocation(&parameters));
    }
    let mut state = restore_state(&backup, 1);
    state.apply(&state.compute_allocation(&parameters));
    let (actual, expected) = (count_assigned_pieces(&state), count_assigned_pieces(&lost_state));
    assert!(
        100 * actual >= 99 * expected,
        "a restore assigns fewer pieces than phones have stored since the backup: {actual} of {expected}"
    );
}

#[test]
fn only_a_timeline_that_can_lack_entries_skips_version_numbers() {
    let mut state = VenueState::default();
    let mut seed = 0;
    let mut publish_in_history = |history_id, lossy_history_id| {
        let write_revision = state.get_write_revision();
        state.apply(&Command::BeginHistory { history_id, lossy_history_id, now: get_time(history_id) });
        assert!(state.get_write_revision() > write_revision + HOUR_US / 2);
        seed += 1;
        apply_write(&mut state, Command::Publish(vec![create_publication("goal", seed, None)]));
        (state.list_clips()[0].version, state.can_lack_writes())
    };
    assert_eq!([publish_in_history(1, 0), publish_in_history(2, 0)], [(1, false), (2, false)]);
    // No replica has recorded timeline 3.
    let (version, can_lack_writes) = publish_in_history(4, 3);
    assert!(version > 1_000_000 && can_lack_writes, "version {version}");
    assert_eq!(publish_in_history(5, 3).0, version + 1);
}

/// The new generation's timelines can be lower than the backup's.
#[test]
fn loss_after_a_restore_skips_content_ids_again() {
    let mut state = restore_state(&VenueState::default(), 9);
    state.apply(&Command::Restore { restored_at: get_time(10), now: get_time(10) });
    let next_content = state.get_next_content();
    state.apply(&Command::BeginHistory { history_id: 2, lossy_history_id: 2, now: get_time(11) });
    assert!(state.get_next_content().0 >= next_content.0 + 3600);
}

/// journal/bugs/restore-undoes-unnamed-writes.md
#[test]
fn lost_writes_include_a_poster_of_the_same_size_and_a_clip_that_was_taken_down_again() {
    let set_poster = |state: &mut VenueState, data: &'static [u8]| {
        let poster = Some(Poster { media_type: MediaType::Jpeg, data: data.into() });
        let details = ClipDetails { poster, ..Default::default() };
        let update = ClipUpdate { clip_id: "goal".into(), version: 1, manifest: None, details };
        apply_write(state, Command::UpdateClips(vec![update]));
    };
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish(vec![create_publication("goal", 0, None)]));
    set_poster(&mut backup, b"first");
    assert_eq!(backup.describe_lost_writes(&restore_state(&backup, 1)), [""; 0]);

    let mut later = backup.clone();
    set_poster(&mut later, b"other");
    apply_write(&mut later, Command::Publish(vec![create_publication("foul", 1, None)]));
    take_down_clip(&mut later, "foul");
    let expected = [r#"the publication and takedown of clip "foul""#, r#"the new poster of clip "goal""#];
    assert_eq!(backup.describe_lost_writes(&later), expected);
}

/// journal/bugs/conflict-remedy-discards-writes.md
#[test]
fn lost_writes_of_a_diverged_history_omit_the_kept_takedowns_and_publications() {
    let mut kept = VenueState::default();
    apply_write(&mut kept, Command::Publish(vec![create_publication("foul", 0, None)]));
    apply_write(&mut kept, Command::Publish(vec![create_publication("save", 1, None)]));
    let mut discarded = kept.clone();
    take_down_clip(&mut discarded, "save");

    take_down_clip(&mut kept, "foul");
    apply_write(&mut kept, Command::Publish(vec![create_publication("goal", 2, None)]));
    apply_write(&mut kept, Command::Publish(vec![create_publication("offside", 3, None)]));
    take_down_clip(&mut kept, "offside");
    assert_eq!(kept.describe_lost_writes(&discarded), [r#"the takedown of clip "save""#]);
}

/// journal/bugs/conflict-restore-omits-replacement.md. Both histories assign the same content ID and version number.
#[test]
fn lost_writes_of_a_diverged_history_include_another_file_under_the_same_identifiers() {
    let mut kept = VenueState::default();
    apply_write(&mut kept, Command::Publish(vec![create_publication("goal", 0, None)]));
    let mut discarded = kept.clone();
    apply_write(&mut kept, Command::Publish(vec![create_publication("goal", 1, None)]));
    apply_write(&mut discarded, Command::Publish(vec![create_publication("goal", 2, None)]));
    assert_eq!(kept.describe_lost_writes(&discarded), [r#"the new file of clip "goal""#]);

    take_down_clip(&mut kept, "goal");
    assert_eq!(kept.describe_lost_writes(&discarded), [r#"version 2 of clip "goal", which is restored as taken down"#]);
}

#[test]
fn lost_writes_include_a_phone_token_and_an_enrolment_with_the_same_sequence() {
    let enrol_phone = |state: &mut VenueState, quota_bytes| {
        state.apply(&Command::Enrol {
            phone: PhoneId(1),
            ticket_cell: CellId(0),
            quota_bytes,
            options: Default::default(),
        });
    };
    let mut backup = VenueState::default();
    enrol_phone(&mut backup, 1);
    let mut later = backup.clone();
    enrol_phone(&mut later, 2);
    later.apply(&Command::RecordTokenRequest { token_id: 7, now: get_time(0) });
    let expected = [
        "the placement records of 1 phones, until those report again",
        "the record of 1 phone tokens, which stay valid",
    ];
    assert_eq!(backup.describe_lost_writes(&later), expected);
}

fn record_token(state: &mut VenueState, token_id: u64, issuer_token_id: u64, scope: TokenScope) {
    let token = StaffToken { token_id, scope, issuer_token_id, issued_at_unix_s: 0, expires_at_unix_s: u64::MAX };
    state.apply(&Command::RecordToken { token, signer: [0; 32] });
}

/// Returns the restored state, which has token 1, and the lost one, in which 1 has issued 2 and 4, and they 3 and 5.
fn lose_tokens() -> (VenueState, VenueState) {
    let mut backup = VenueState::default();
    backup.apply(&Command::RaiseCommandLevel(xorcast_control::CommandLevel::VERSION_0_6));
    record_token(&mut backup, 1, 0, TokenScope::Operator);
    let mut lost_state = backup.clone();
    for (token_id, issuer_id) in [(2, 1), (3, 2), (4, 1), (5, 4)] {
        record_token(&mut lost_state, token_id, issuer_id, TokenScope::Operator);
    }
    (restore_state(&backup, 1), lost_state)
}

fn revoke_token(state: &mut VenueState, token_id: u64, kept_token_ids: &[u64], keeps_phone_tokens: bool) {
    state.apply(&Command::RevokeToken { token_id, kept_token_ids: kept_token_ids.to_vec(), keeps_phone_tokens });
}

/// Commits one command at a time, as a leader does that crashes after each.
fn correct_tokens(state: &mut VenueState, lost_state: &VenueState) {
    while let Some(command) = state.list_token_corrections(lost_state).first() {
        assert_eq!(state.apply(command), xorcast_control::Response::Done);
    }
}

fn list_revoked_tokens(state: &VenueState) -> Vec<u64> {
    (1..=6).filter(|id| state.get_revoked_token_ids().contains(id)).collect()
}

/// journal/bugs/restore-without-origins-revives-credentials.md
#[test]
fn revocation_before_the_return_of_an_origin_covers_its_tokens_except_the_callers() {
    for keeps_phone_tokens in [false, true] {
        let (mut state, lost_state) = lose_tokens();
        revoke_token(&mut state, 1, &[4], keeps_phone_tokens);
        correct_tokens(&mut state, &lost_state);
        assert_eq!(list_revoked_tokens(&state), [1, 2, 3]);
        assert_eq!(state.get_revoked_token_ids().contains(&get_phone_group_id(3)), !keeps_phone_tokens);
    }
}

#[test]
fn token_that_a_lost_revocation_has_kept_stays_valid_and_is_listed() {
    for has_returned_revocations in [false, true] {
        let (mut state, mut lost_state) = lose_tokens();
        revoke_token(&mut lost_state, 1, &[4], false);
        if has_returned_revocations {
            state.apply(&Command::AddRevocations(lost_state.get_revoked_token_ids().iter().copied().collect()));
        }
        correct_tokens(&mut state, &lost_state);
        assert_eq!(list_revoked_tokens(&state), [1, 2, 3]);
        assert!(state.has_staff_token(4) && state.has_staff_token(5));
    }
}

#[test]
fn late_revocation_covers_a_token_that_a_lost_one_has_issued_since_the_restore() {
    let (mut state, lost_state) = lose_tokens();
    record_token(&mut state, 6, 2, TokenScope::Operator);
    revoke_token(&mut state, 1, &[], false);
    correct_tokens(&mut state, &lost_state);
    assert_eq!(list_revoked_tokens(&state), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn lost_revocation_covers_a_token_that_only_the_kept_history_has() {
    for has_returned_revocations in [false, true] {
        let (mut state, mut lost_state) = lose_tokens();
        record_token(&mut state, 6, 1, TokenScope::Editor);
        revoke_token(&mut lost_state, 1, &[], false);
        if has_returned_revocations {
            state.apply(&Command::AddRevocations(lost_state.get_revoked_token_ids().iter().copied().collect()));
        }
        correct_tokens(&mut state, &lost_state);
        assert_eq!(list_revoked_tokens(&state), [1, 2, 3, 4, 5, 6]);
    }
}

#[test]
fn late_revocation_keeps_the_token_of_the_returning_origin() {
    let (mut state, mut lost_state) = lose_tokens();
    record_token(&mut lost_state, 6, 2, TokenScope::Origin);
    revoke_token(&mut state, 1, &[], false);
    correct_tokens(&mut state, &lost_state);
    assert_eq!(list_revoked_tokens(&state), [1, 2, 3, 4, 5]);
    assert!(state.has_staff_token(6));
}

#[test]
fn revocation_after_the_return_of_an_origin_has_the_effect_that_it_has_without_a_restore() {
    for (token_id, caller_id) in (1..=6).flat_map(|token_id| (0..=6).map(move |caller_id| (token_id, caller_id))) {
        let (mut state, lost_state) = lose_tokens();
        let mut expected = lost_state.clone();
        [&mut state, &mut expected].into_iter().for_each(|state| record_token(state, 6, 3, TokenScope::Operator));
        correct_tokens(&mut state, &lost_state);
        [&mut state, &mut expected].into_iter().for_each(|state| revoke_token(state, token_id, &[caller_id], false));
        assert_eq!(state.get_revoked_token_ids(), expected.get_revoked_token_ids(), "{token_id}, {caller_id}");
    }
}

/// Token 4 was the caller of another revocation.
#[test]
fn late_revocation_covers_the_caller_of_another_revocation() {
    let (mut state, lost_state) = lose_tokens();
    revoke_token(&mut state, 9, &[4], false);
    revoke_token(&mut state, 1, &[0], false);
    correct_tokens(&mut state, &lost_state);
    assert!(list_revoked_tokens(&state).contains(&4), "token 4 is still valid");
}

/// Token 6 is from after the restore, and its issuer is a lost token.
#[test]
fn late_revocations_have_the_effect_that_they_have_without_a_restore() {
    let pairs = (1..=6).flat_map(|token_id| (0..=6).map(move |caller_id| (token_id, caller_id)));
    let pairs = Vec::from_iter(pairs.filter(|(token_id, caller_id)| token_id != caller_id));
    for (first, second) in pairs.iter().flat_map(|&first| pairs.iter().map(move |&second| (first, second))) {
        let (mut state, lost_state) = lose_tokens();
        let mut expected = lost_state.clone();
        for state in [&mut state, &mut expected] {
            record_token(state, 6, 3, TokenScope::Operator);
            revoke_token(state, first.0, &[first.1], false);
        }
        if !expected.get_revoked_token_ids().contains(&second.1) {
            [&mut state, &mut expected].into_iter().for_each(|state| revoke_token(state, second.0, &[second.1], false));
            correct_tokens(&mut state, &lost_state);
            assert_eq!(state.get_revoked_token_ids(), expected.get_revoked_token_ids(), "{first:?}, {second:?}");
        }
    }
}
