//! The leader's part in a rollout: it pauses admission for a server that no other replaces, and resumes it at the end.
//!
//! A pause begins only while no request is open, so it interrupts none. Outside a match, new requests are refused
//! until then.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use xorcast_api::Phase;
use xorcast_control::Command;
use xorcast_net::{ClusterSampler, ConfigError, Dependency, ROLLOUT_POLL_INTERVAL, get_timestamp};

use crate::context::Context;

/// Outside a match, a rollout waits this long for a server that is down or not ready. It exceeds a server's restart.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a server that could restart by the leader's survey, but whose own survey can lack a link.
const UNEXPLAINED_STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn control_admission(context: &Context) -> Result<Infallible, ConfigError> {
    let mut configs = context.latest_config.subscribe();
    loop {
        let target = configs.borrow_and_update().clone();
        let (sampler, mut progress_time) = (ClusterSampler::new(&target)?, Instant::now());
        while !configs.has_changed().unwrap_or(true) {
            tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
            let (stored_config, is_paused, phase) = {
                let state = context.venue.read_state();
                (state.get_config().clone(), state.is_paused_for_rollout(), state.get_phase())
            };
            let is_leader = context.raft.get_status().leader == Some(context.peers.own_index);
            let has_work = is_paused || context.get_survey().find_outdated_server(&target).is_some();
            if !is_leader || !has_work || stored_config.revision != target.revision {
                progress_time = Instant::now();
                continue;
            }
            let survey = sampler.fetch_survey().await;
            let needs_pause = match survey.find_next_restart(&target) {
                // A replica that has moved still commits for a moment, but is not part of the new majority.
                None if is_paused && survey.replicas.list_samples().count() > target.coordinators.len() / 2 => {
                    context.proposer.submit_command(&Command::ResumeAdmission { revision: target.revision }, drop);
                    false
                }
                Some((_, Some(Dependency::NoOpenRequest | Dependency::PhoneContact(_)))) => true,
                Some((_, Some(dependency))) if dependency.is_stall() => {
                    phase != Phase::Live && progress_time.elapsed() >= STALL_TIMEOUT
                }
                Some((_, None)) => phase != Phase::Live && progress_time.elapsed() >= UNEXPLAINED_STALL_TIMEOUT,
                _ => {
                    progress_time = Instant::now();
                    false
                }
            };
            if !needs_pause || is_paused {
                continue;
            } else if context.venue.read_state().count_open_requests() == 0 {
                // The repeated commit makes the pause depend on the revision.
                let command = Box::new(Command::SetConfig { config: stored_config, needs_allocation: false });
                context.proposer.submit_command(&Command::WhileIdle { command, pauses_admission: true }, drop);
            } else if phase == Phase::Placement {
                context.proposer.submit_command(&build_refusal_command(context, STALL_TIMEOUT), drop);
            }
        }
    }
}

/// Returns the command that refuses the requests of the next `duration`, so that the cluster becomes idle.
pub fn build_refusal_command(context: &Context, duration: Duration) -> Command {
    Command::RefuseRequests { deadline_before: get_timestamp() + context.config.venue.get_deadline() + duration }
}
