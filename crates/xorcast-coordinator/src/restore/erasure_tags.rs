//! The trace through which an erasure outlasts a restore, also if the phone had no record or another one in that history.
//!
//! The tag is a keyed hash of the phone's ID and of the number of its earlier erasures. It is stored among the revocations,
//! which every restore and every origin keeps. The key is in no log or backup, and a rotation keeps it.

use xorcast_cluster::CoordinatorSecrets;
use xorcast_coding::hash_bytes;
use xorcast_control::{Command, VenueState};
use xorcast_proto::PhoneId;

/// Returns the tag of the next erasure of `phone` in `state`. Like a token's ID, it is below 2^53.
fn find_next_tag(secrets: &CoordinatorSecrets, state: &VenueState, phone: PhoneId) -> u64 {
    let key = secrets.get_report_key().to_secret_bytes();
    let compute_tag = |serial: u64| {
        let hash =
            hash_bytes(&[b"xorcast erasure tag", &key[..], &phone.0.to_le_bytes(), &serial.to_le_bytes()].concat());
        u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")) >> (u64::BITS - f64::MANTISSA_DIGITS)
    };
    (0..).map(compute_tag).find(|tag| !state.get_revoked_token_ids().contains(tag)).expect("the range is unbounded")
}

/// Returns the command that records a further erasure of `phone`.
pub fn build_tag_command(secrets: &CoordinatorSecrets, state: &VenueState, phone: PhoneId) -> Command {
    let token_id = find_next_tag(secrets, state, phone);
    Command::RevokeToken { token_id, kept_token_ids: Vec::new(), keeps_phone_tokens: true }
}

/// Returns the commands that erase the phones whose next tag in `state` is revoked in a discarded history.
pub fn list_lost_erasures(
    secrets: &CoordinatorSecrets,
    state: &VenueState,
    is_revoked: impl Fn(&u64) -> bool,
) -> Vec<Command> {
    state.list_erasure_commands(|phone| is_revoked(&find_next_tag(secrets, state, phone)), &is_revoked)
}
