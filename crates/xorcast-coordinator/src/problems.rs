//! Collects the faults of this replica and of the servers that it samples, each with its remedy.

use xorcast_api::{Problem, ServerVersion};
use xorcast_diagnostics::{describe_unconfirmed_restore, describe_version, list_survey_problems};
use xorcast_net::get_timestamp;
use xorcast_raft::Obstacle;

use crate::commit_stall::COMMIT_STALL_TIMEOUT;
use crate::context::Context;
use crate::leadership::count_working_links;

pub fn list_server_problems(context: &Context) -> Vec<Problem> {
    let own_index = context.peers.own_index;
    let describe_obstacle = |obstacle: Obstacle| Problem {
        summary: format!("Replica {own_index} cannot vote: {obstacle}"),
        remedy: obstacle.describe_remedy(),
    };
    let mut problems: Vec<_> = context.raft.list_obstacles().into_iter().map(describe_obstacle).collect();
    problems.extend(context.raft.list_abandoned_paths().map(|path| Problem {
        summary: format!(
            "Replica {own_index} started on a data directory of another history, and has set that state aside"
        ),
        remedy: format!(
            "If the cluster has the expected state, delete the data directory {} on replica {own_index}",
            path.display()
        ),
    }));

    problems.extend(
        context.peers.list_replicas().zip(&context.links).filter_map(|(replica, link)| {
            link.activity.lock().find_delay_problem(get_timestamp(), [own_index, replica])
        }),
    );
    if context.health.is_lagging() {
        problems.push(Problem {
            summary: format!("Replica {own_index} has fallen behind the log, and has given up its cells"),
            remedy: format!("Check the disk and the network of replica {own_index}; it returns when it has caught up"),
        });
    }
    problems.extend(find_commit_problem(context));
    let (survey, config) = (context.surveys.get_cluster_survey(), context.configs.get_latest());
    if context.venue.read_state().get_unconfirmed_restore_time().is_some() {
        problems.push(describe_unconfirmed_restore());
    }
    if config.trust.origin_key.get_previous_key().is_some() && config.trust.token_key.get_previous_key().is_none() {
        problems.push(Problem {
            summary: "The origins' retired key is still trusted, because a restored clip has its signature".to_owned(),
            remedy: "Run `xorcast config pull` and `xorcast keys retire`".to_owned(),
        });
    }
    let config_age = get_timestamp() - *context.configs.adopted_at.lock();
    problems.extend(list_survey_problems(own_index, survey, &config, config_age, *context.health.clock_state.borrow()));
    problems
}

/// Describes commits that have stopped, have never begun, or are too slow, although a majority is reachable.
fn find_commit_problem(context: &Context) -> Option<Problem> {
    let own_index = context.peers.own_index;
    let is_start_stalled = context.raft.get_running_duration() > COMMIT_STALL_TIMEOUT
        && !context.health.view.borrow().is_ready
        && context.raft.is_awaiting_quorum()
        && count_working_links(&context.links) >= context.peers.count_replicas() / 2;
    let disk = format!("the last sync of replica {own_index} took {} ms", context.raft.get_sync_duration().as_millis());
    let remedy = format!("Check the replicas' disks ({disk}), and TCP to each `peer_address`; requests are refused");
    let describe_wait = |awaited| format!("Replica {own_index} has waited over {COMMIT_STALL_TIMEOUT:?} for {awaited}");
    if !context.health.is_commit_stalled() && !is_start_stalled {
        let duration_s = context.raft.find_slow_commit_duration()?.as_secs_f64();
        return Some(Problem {
            summary: format!("The commits of replica {own_index} are slow; the last took {duration_s:.1} s"),
            remedy,
        });
    }
    // A follower can be cut off from a leader that commits, so only the leader's wait makes `xorcast status` fail.
    Some(match context.raft.get_status().leader {
        None => Problem { summary: describe_wait("a leader's election"), remedy },
        Some(leader) if leader == own_index => Problem { summary: describe_wait("a commit"), remedy },
        Some(_) => Problem {
            summary: describe_wait("a leader's log"),
            remedy: format!("Check the disk of replica {own_index} ({disk}), and TCP between it and the leader"),
        },
    })
}

/// Indexed by origin; `None` if the origin does not answer.
pub fn list_origin_versions(context: &Context) -> Vec<Option<ServerVersion>> {
    context
        .surveys
        .origins
        .lock()
        .0
        .iter()
        .map(|sample| Some(describe_version(&sample.as_ref().ok()?.report)))
        .collect()
}
