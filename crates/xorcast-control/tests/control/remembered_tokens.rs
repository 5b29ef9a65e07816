//! Staff tokens that a restore has lost, and that an origin remembers.

use xorcast_api::{StaffToken, TokenScope, get_phone_group_id};
use xorcast_control::{Command, VenueState};
use xorcast_proto::Timestamp;

const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

fn record_token(state: &mut VenueState, token_id: u64, issuer_token_id: u64) {
    let (scope, issued_at_unix_s, expires_at_unix_s) = (TokenScope::Operator, 0, u64::MAX);
    let token = StaffToken { token_id, scope, issuer_token_id, issued_at_unix_s, expires_at_unix_s };
    state.apply(&Command::RecordToken { token, signer: [0; 32] });
}

/// Returns the restored state, which has token 1, and the lost one, in which 1 has issued 2 and 4, and they 3 and 5.
fn restore_backup() -> (VenueState, VenueState) {
    let mut state = VenueState::default();
    record_token(&mut state, 1, 0);
    let mut lost_state = state.clone();
    [(2, 1), (3, 2), (4, 1), (5, 4)].into_iter().for_each(|(id, issuer)| record_token(&mut lost_state, id, issuer));
    state.apply(&Command::Restore { restored_at: NOW, now: NOW });
    (state, lost_state)
}

fn merge_memory(state: &mut VenueState, origin_index: u8, lost_state: &VenueState) {
    let revoked_token_ids = lost_state.get_revoked_token_ids().iter().copied().collect();
    let catalog = lost_state.build_catalog_record();
    state.apply(&Command::MergeTokens(catalog.staff_tokens.clone()));
    state.apply(&Command::MergeOriginMemory { now: NOW, origin_index, revoked_token_ids, catalog });
}

/// Applies the commands that the API commits for a revocation before the origins have returned.
fn revoke_token(state: &mut VenueState, token_id: u64, caller_id: u64) {
    state.apply(&Command::RecordCaller { token_id, caller_id });
    state.apply(&Command::RevokeToken { token_id, kept_token_ids: vec![caller_id], keeps_phone_tokens: false });
}

fn list_revoked_tokens(state: &VenueState) -> Vec<u64> {
    (1..=5).filter(|id| state.get_revoked_token_ids().contains(id)).collect()
}

#[test]
fn revocation_before_the_return_of_an_origin_covers_its_tokens_except_the_callers() {
    for keeps_phone_tokens in [false, true] {
        let (mut state, lost_state) = restore_backup();
        record_token(&mut state, 4, 4);
        state.apply(&Command::RevokeToken { token_id: 1, kept_token_ids: vec![4], keeps_phone_tokens });
        (0..2).for_each(|origin_index| merge_memory(&mut state, origin_index, &lost_state));
        assert_eq!(list_revoked_tokens(&state), [1, 2, 3]);
        assert_eq!(state.get_revoked_token_ids().contains(&get_phone_group_id(3)), !keeps_phone_tokens);
    }
}

#[test]
fn token_that_a_lost_revocation_has_kept_stays_valid() {
    let (mut state, mut lost_state) = restore_backup();
    lost_state.apply(&Command::RevokeToken { token_id: 1, kept_token_ids: vec![4], keeps_phone_tokens: false });
    (0..2).for_each(|origin_index| merge_memory(&mut state, origin_index, &lost_state));
    assert_eq!(list_revoked_tokens(&state), [1, 2, 3]);
}

#[test]
fn late_revocation_covers_a_token_that_a_lost_one_has_issued_since_the_restore() {
    let (mut state, lost_state) = restore_backup();
    record_token(&mut state, 6, 2);
    state.apply(&Command::RevokeToken { token_id: 1, kept_token_ids: vec![], keeps_phone_tokens: false });
    merge_memory(&mut state, 0, &lost_state);
    assert!(state.get_revoked_token_ids().contains(&6));
}

/// Token 4 was the caller of another revocation.
#[test]
fn late_revocation_covers_the_caller_of_another_revocation() {
    let (mut state, lost_state) = restore_backup();
    revoke_token(&mut state, 9, 4);
    revoke_token(&mut state, 1, 0);
    merge_memory(&mut state, 0, &lost_state);
    assert!(list_revoked_tokens(&state).contains(&4), "token 4 is still valid");
}

#[test]
fn late_revocation_keeps_the_token_of_the_returning_origin() {
    let (mut state, mut lost_state) = restore_backup();
    let (scope, issued_at_unix_s, expires_at_unix_s) = (TokenScope::Origin, 0, u64::MAX);
    let token = StaffToken { token_id: 6, scope, issuer_token_id: 2, issued_at_unix_s, expires_at_unix_s };
    lost_state.apply(&Command::RecordToken { token, signer: [0; 32] });
    state.apply(&Command::RevokeToken { token_id: 1, kept_token_ids: vec![], keeps_phone_tokens: false });
    merge_memory(&mut state, 0, &lost_state);
    assert!(!state.get_revoked_token_ids().contains(&6));
}

/// Token 6 is from after the restore, and its issuer is a lost token.
#[test]
fn late_revocations_have_the_effect_that_they_have_without_a_restore() {
    let pairs = (1..=6).flat_map(|token_id| (0..=6).map(move |caller_id| (token_id, caller_id)));
    let pairs = Vec::from_iter(pairs.filter(|(token_id, caller_id)| token_id != caller_id));
    for (first, second) in pairs.iter().flat_map(|&first| pairs.iter().map(move |&second| (first, second))) {
        let (mut state, lost_state) = restore_backup();
        let mut expected = lost_state.clone();
        for state in [&mut state, &mut expected] {
            record_token(state, 6, 3);
            revoke_token(state, first.0, first.1);
        }
        if !expected.get_revoked_token_ids().contains(&second.1) {
            [&mut state, &mut expected].into_iter().for_each(|state| revoke_token(state, second.0, second.1));
            (0..2).for_each(|origin_index| merge_memory(&mut state, origin_index, &lost_state));
            assert_eq!(state.get_revoked_token_ids(), expected.get_revoked_token_ids(), "{first:?}, {second:?}");
        }
    }
}
