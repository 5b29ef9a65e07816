//! The timing of elections.
//!
//! A leader writes only within [`LEADER_LEASE`] of sending a request that a majority has acknowledged, so the lease must
//! exceed the round trip. openraft's followers campaign a whole election timeout after the lease, and that timeout
//! grows with it. A follower's first campaign is therefore triggered here, and openraft repeats it if it fails.
//!
//! openraft's timeout is fixed, but an election needs several syncs in sequence. So each change of a replica's vote pauses
//! its campaigns until the term has a commit, for a time that follows its own syncs and doubles with each failed term.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::type_config::TypeConfigExt;
use tokio::sync::watch;

use crate::metrics::wait_for_metrics;
use crate::runtime::generate_random_u64;
use crate::storage::{Raft, VoteWrite};
use crate::types::{Application, TypeConfig};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(75);
pub const LEADER_LEASE: Duration = Duration::from_millis(575);
/// The range of the random delay of a campaign, which prevents split votes.
pub const CAMPAIGN_JITTER: Duration = Duration::from_millis(200);
/// After the candidate's vote, a term's first commit needs the voter's, the committed vote on both, and an entry on both.
const SYNCS_PER_ELECTION: u32 = 5;
/// Before the jitter. It bounds the delay that a leader's crash during a pause causes.
pub const MAX_CAMPAIGN_PAUSE: Duration = Duration::from_secs(16);

/// Enables elections, and times them.
pub async fn run_election_timer<A: Application>(raft: &Raft<A>, vote_writes: watch::Receiver<VoteWrite>) -> Infallible {
    tokio::select! {
        biased;
        never = pause_campaigns(raft, vote_writes) => never,
        never = trigger_first_campaigns(raft) => never,
    }
}

async fn pause_campaigns<A: Application>(raft: &Raft<A>, mut vote_writes: watch::Receiver<VoteWrite>) -> Infallible {
    let (mut term, mut failed_term_count) = (0, 0);
    loop {
        let write = *vote_writes.borrow_and_update();
        if write.term != term {
            let applied_term = raft.metrics().borrow_watched().last_applied.map_or(0, |log_id| log_id.leader_id.term);
            failed_term_count = if applied_term >= term { 0 } else { failed_term_count + 1 };
            term = write.term;
        }
        let pause = async {
            // Term 0 shows that this process has written no vote.
            if term > 0 {
                raft.runtime_config().elect(false);
                let Some(sync_duration) = write.duration else { return std::future::pending().await };
                let commit = wait_for_metrics(raft, |own| own.last_applied.is_some_and(|id| id.leader_id.term >= term));
                let duration = compute_pause(sync_duration, failed_term_count);
                drop(tokio::time::timeout(duration + draw_jitter(duration / 4), commit).await);
            }
            raft.runtime_config().elect(true);
            std::future::pending().await
        };
        tokio::select! {
            never = pause => return never,
            _ = vote_writes.changed() => {}
        }
    }
}

/// The backoff covers slower disks and links of other replicas. It exceeds openraft's timeout after two failed terms.
fn compute_pause(sync_duration: Duration, failed_term_count: u32) -> Duration {
    let backoff = (LEADER_LEASE / 2).saturating_mul(2_u32.saturating_pow(failed_term_count));
    MAX_CAMPAIGN_PAUSE.min(backoff.max(SYNCS_PER_ELECTION * sync_duration))
}

fn draw_jitter(range: Duration) -> Duration {
    range.mul_f64(f64::from(generate_random_u64() as u16) / f64::from(u16::MAX))
}

/// Starts an election 650 to 850 ms after the last contact with a leader, unless campaigns are paused.
async fn trigger_first_campaigns<A: Application>(raft: &Raft<A>) -> Infallible {
    let metrics = raft.server_metrics();
    let get_contact_time = || metrics.borrow_watched().last_leader_contact.map(|time| time.into_inner());
    let mut expired_contact_time = None;
    loop {
        let Some(contact_time) = get_contact_time().filter(|&time| Some(time) != expired_contact_time) else {
            TypeConfig::sleep(HEARTBEAT_INTERVAL).await;
            continue;
        };
        let jitter = draw_jitter(CAMPAIGN_JITTER);
        // A voter can have received one heartbeat more, and refuses its vote until that lease has ended.
        TypeConfig::sleep_until(contact_time + HEARTBEAT_INTERVAL + LEADER_LEASE + jitter).await;
        expired_contact_time = Some(contact_time);
        if get_contact_time() == Some(contact_time) && raft.runtime_config().is_elect_enabled() {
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
