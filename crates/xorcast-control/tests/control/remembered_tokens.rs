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

/// See journal/bug-lost-caller-escapes-revocation.md. Token 4 was the caller of another revocation.
#[test]
#[should_panic(expected = "token 4 is still valid")]
fn late_revocation_covers_the_caller_of_another_revocation() {
    let (mut state, lost_state) = restore_backup();
    record_token(&mut state, 4, 4);
    state.apply(&Command::RevokeToken { token_id: 9, kept_token_ids: vec![4], keeps_phone_tokens: false });
    state.apply(&Command::RevokeToken { token_id: 1, kept_token_ids: vec![], keeps_phone_tokens: false });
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
