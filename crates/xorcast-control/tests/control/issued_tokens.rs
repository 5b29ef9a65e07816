//! The recent token requests, and the renewal of phone tokens without an issuer.

use xorcast_control::{Command, Response, VenueState};
use xorcast_proto::{PhoneId, Timestamp};

#[test]
fn attempts_of_a_token_request_share_a_time_until_it_is_displaced() {
    let mut state = VenueState::default();
    let mut request_token =
        |token_id, time| state.apply(&Command::RecordTokenRequest { token_id, now: Timestamp(time) });
    (0..1 << 18).for_each(|token_id| _ = request_token(token_id, 1));
    assert_eq!(request_token(0, 2), Response::TokenIssuedAt(Timestamp(1)));
    request_token(1 << 18, 3);
    assert_eq!(request_token(0, 4), Response::TokenIssuedAt(Timestamp(4)));
}

#[test]
fn only_a_possible_issuer_of_old_phone_tokens_suspends_their_renewal() {
    let mut state = VenueState::default();
    let (recent_id, phone_token_id, unknown_id) = (1, 2, 3);
    state.apply(&Command::RecordTokenRequest { token_id: recent_id, now: Timestamp(1) });
    state.apply(&Command::RecordAttendance { now: Timestamp(1), phones: vec![(PhoneId(7), (phone_token_id, None))] });
    for (token_id, keeps_phone_tokens, expected) in [
        (recent_id, false, false),
        (phone_token_id, false, false),
        (unknown_id, true, false),
        (unknown_id, false, true),
    ] {
        state.apply(&Command::RevokeToken { token_id, kept_token_ids: Vec::new(), keeps_phone_tokens });
        assert_eq!(state.is_renewal_suspended(), expected, "token {token_id}");
    }
    state.apply(&Command::ResumeTokenRenewal);
    assert!(!state.is_renewal_suspended());
}
