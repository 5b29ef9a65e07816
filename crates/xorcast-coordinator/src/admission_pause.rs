//! The leader's part in a rollout: it pauses admission for the restarts, and resumes it at the end.
//!
//! A pause begins only while no request is open, so it interrupts none. Outside a match, new requests are refused
//! until then.

use std::convert::Infallible;
use std::time::Duration;

use xorcast_api::Phase;
use xorcast_cluster::ClusterSampler;
use xorcast_config::ConfigError;
use xorcast_control::Command;
use xorcast_net::get_timestamp;
use xorcast_rollout::ROLLOUT_POLL_INTERVAL;

use crate::context::Context;

/// Each refusal of new requests lasts this long, which covers the commit of the next.
const REFUSAL_DURATION: Duration = Duration::from_secs(3);

pub async fn control_admission(context: &Context) -> Result<Infallible, ConfigError> {
    let mut configs = context.configs.latest.subscribe();
    loop {
        let target = configs.borrow_and_update().clone();
        let sampler = ClusterSampler::new(&target)?;
        while !configs.has_changed().unwrap_or(true) {
            tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
            let (stored_config, is_paused, phase) = {
                let state = context.venue.read_state();
                (state.get_config().clone(), state.is_paused_for_rollout(), state.get_phase())
            };
            let is_leader = context.raft.get_status().leader == Some(context.peers.own_index);
            if !is_leader || stored_config.revision != target.revision {
                continue;
            } else if is_paused {
                let survey = sampler.fetch_survey().await;
                // A replica that has moved still commits for a moment, but is not part of the new majority.
                let has_majority = survey.replicas.list_samples().count() > target.coordinators.len() / 2;
                if has_majority && survey.find_outdated_server(&target).is_none() {
                    context.proposer.submit_command(&Command::ResumeAdmission { revision: target.revision }, drop);
                }
            } else if !context.configs.needs_restart(&target) {
                continue;
            } else if context.venue.read_state().count_open_requests() == 0 {
                // A restore can commit a revision without a pause. The repeated commit makes the pause depend on it.
                let command = Box::new(Command::SetConfig { config: stored_config, needs_allocation: false });
                context.proposer.submit_command(&Command::WhileIdle { command, pauses_admission: true }, drop);
            } else if phase == Phase::Placement {
                context.proposer.submit_command(&build_refusal_command(context, REFUSAL_DURATION), drop);
            }
        }
    }
}

/// Returns the command that refuses the requests of the next `duration`, so that the cluster becomes idle.
pub fn build_refusal_command(context: &Context, duration: Duration) -> Command {
    Command::RefuseRequests {
        deadline_before: get_timestamp() + context.configs.initial.venue.get_deadline() + duration,
    }
}
