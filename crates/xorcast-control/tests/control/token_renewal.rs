//! Which phone tokens a rotation of the keys renews (journal/bug-rotation-renews-leaked-tokens.md).

use xorcast_api::{StaffToken, TokenScope, get_phone_group_id};
use xorcast_control::{Command, LegacyState, VenueState};
use xorcast_proto::wire::encode_message;

const LEGACY_ISSUER_ID: u64 = 1;
const LEGACY_OPERATOR_ID: u64 = 2;
const LEGACY_EDITOR_ID: u64 = 3;
const NEW_ISSUER_ID: u64 = 4;
/// The index of `RecordToken` among the commands of format version 3.
const RECORD_TOKEN_INDEX: u32 = 8;

/// Returns the state after an upgrade from 0.3.0 and the revocation of `token_id`.
fn revoke_after_upgrade(token_id: u64, keeps_phone_tokens: bool) -> VenueState {
    let create_token =
        |token_id, scope| StaffToken { token_id, scope, issuer_token_id: 0, issued_at_unix_s: 0, expires_at_unix_s: 1 };
    let mut legacy_state = LegacyState::default();
    for token in [
        create_token(LEGACY_ISSUER_ID, TokenScope::PhoneIssuer),
        create_token(LEGACY_OPERATOR_ID, TokenScope::Operator),
        create_token(LEGACY_EDITOR_ID, TokenScope::Editor),
    ] {
        legacy_state.replay_command(3, &encode_message(&(RECORD_TOKEN_INDEX, token, [0_u8; 32]))).unwrap();
    }
    let mut state = VenueState::from(legacy_state);
    state.apply(&Command::RecordToken { token: create_token(NEW_ISSUER_ID, TokenScope::PhoneIssuer), signer: [0; 32] });
    state.apply(&Command::RevokeToken { token_id, kept_token_ids: Vec::new(), keeps_phone_tokens });
    state
}

#[test]
fn revocation_of_a_legacy_issuer_ends_the_renewal_of_only_the_tokens_without_a_group() {
    let state = revoke_after_upgrade(LEGACY_ISSUER_ID, false);
    assert!(!state.can_renew_phone_token(None));
    assert!(state.can_renew_phone_token(Some(get_phone_group_id(NEW_ISSUER_ID))));
}

#[test]
fn tokens_without_a_group_are_renewed_after_other_revocations() {
    for (token_id, keeps_phone_tokens) in
        [(LEGACY_ISSUER_ID, true), (LEGACY_EDITOR_ID, false), (NEW_ISSUER_ID, false), (99, false)]
    {
        assert!(revoke_after_upgrade(token_id, keeps_phone_tokens).can_renew_phone_token(None), "token {token_id}");
    }
}

#[test]
#[should_panic(expected = "known bug: a rotation renews the phone tokens of a revoked operator")]
fn phone_token_of_a_revoked_legacy_operator_is_not_renewed() {
    let is_renewed = revoke_after_upgrade(LEGACY_OPERATOR_ID, false).can_renew_phone_token(None);
    assert!(!is_renewed, "known bug: a rotation renews the phone tokens of a revoked operator");
}
