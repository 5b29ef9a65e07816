//! The timing of elections.
//!
//! A leader writes only within [`LEADER_LEASE`] of sending a request that a majority has acknowledged, so the lease must
//! exceed the round trip. openraft's followers campaign a whole election timeout after the lease, and that timeout
//! grows with it. A follower's first campaign is therefore triggered here, and openraft repeats it if it fails.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::type_config::TypeConfigExt;

use crate::runtime::generate_random_u64;
use crate::storage::Raft;
use crate::types::{Application, TypeConfig};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(75);
pub const LEADER_LEASE: Duration = Duration::from_millis(575);
/// The range of the random delay of a campaign, which prevents split votes.
pub const CAMPAIGN_JITTER: Duration = Duration::from_millis(200);

/// Enables elections, and starts one 650 to 850 ms after the last contact with a leader.
pub async fn run_election_timer<A: Application>(raft: &Raft<A>) -> Infallible {
    raft.runtime_config().elect(true);
    let metrics = raft.server_metrics();
    let get_contact_time = || metrics.borrow_watched().last_leader_contact.map(|time| time.into_inner());
    let mut expired_contact_time = None;
    loop {
        let Some(contact_time) = get_contact_time().filter(|&time| Some(time) != expired_contact_time) else {
            TypeConfig::sleep(HEARTBEAT_INTERVAL).await;
            continue;
        };
        let jitter = CAMPAIGN_JITTER.mul_f64(f64::from(generate_random_u64() as u16) / f64::from(u16::MAX));
        // A voter can have received one heartbeat more, and refuses its vote until that lease has ended.
        TypeConfig::sleep_until(contact_time + HEARTBEAT_INTERVAL + LEADER_LEASE + jitter).await;
        if get_contact_time() == Some(contact_time) {
            expired_contact_time = Some(contact_time);
            _ = raft.trigger().elect(true).await;
        }
    }
}

/// A leader without a majority falls silent, so that the followers which it still reaches can vote. openraft's
/// `quorum_loss_probe_interval` would silence it at every lapse of the lease.
///
/// Working links can be only datagrams. After two leases without an acknowledgment, silence therefore alternates with
/// probes, which a leader needs if no other replica has its log.
pub fn are_heartbeats_enabled(acknowledgment_age: Duration, has_majority_links: bool) -> bool {
    let period_index = acknowledgment_age.as_millis() / (2 * LEADER_LEASE).as_millis();
    acknowledgment_age < LEADER_LEASE || has_majority_links && period_index.is_multiple_of(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unacknowledged_leader_with_working_links_is_silent_for_a_campaign_and_then_probes() {
        let mut states = (0..5000).map(|age_ms| are_heartbeats_enabled(Duration::from_millis(age_ms), true));
        assert!(states.position(|is_enabled| !is_enabled) > Some(LEADER_LEASE.as_millis() as usize));
        let silence = Duration::from_millis(states.position(|is_enabled| is_enabled).unwrap() as u64);
        assert!(silence > HEARTBEAT_INTERVAL + LEADER_LEASE + CAMPAIGN_JITTER, "{silence:?}");
    }
}
