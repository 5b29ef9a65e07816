//! The trace through which an erasure outlasts a restore, also if the phone had no record or another one in that history.
//!
//! The tag is a keyed hash of the phone's ID. It is stored among the revocations, which every restore and every origin
//! keeps. The key is in no log or backup, and a rotation keeps it.

use xorcast_cluster::CoordinatorSecrets;
use xorcast_coding::hash_bytes;
use xorcast_control::{Command, VenueState};
use xorcast_proto::PhoneId;

/// Like a token's ID, the tag is below 2^53.
fn compute_erasure_tag(secrets: &CoordinatorSecrets, phone: PhoneId) -> u64 {
    let key = secrets.get_report_key().to_secret_bytes();
    let hash = hash_bytes(&[b"xorcast erasure tag", &key[..], &phone.0.to_le_bytes()].concat());
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")) >> (u64::BITS - f64::MANTISSA_DIGITS)
}

/// Returns the command that records the erasure of `phone`. It precedes [`Command::ErasePhone`].
pub fn build_tag_command(secrets: &CoordinatorSecrets, phone: PhoneId) -> Command {
    let token_id = compute_erasure_tag(secrets, phone);
    Command::RevokeToken { token_id, kept_token_ids: Vec::new(), keeps_phone_tokens: true }
}

/// Returns the commands that erase the phones whose tags are revoked in a discarded history, but not in `state`.
pub fn list_lost_erasures(
    secrets: &CoordinatorSecrets,
    state: &VenueState,
    is_revoked: impl Fn(&u64) -> bool,
) -> Vec<Command> {
    state.list_erasure_commands(|phone| {
        let tag = compute_erasure_tag(secrets, phone);
        is_revoked(&tag) && !state.get_revoked_token_ids().contains(&tag)
    })
}
