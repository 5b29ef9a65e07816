//! The faults of servers that only an operator can repair, each with its remedy.

use std::time::Duration;

use xorcast_api::{Problem, ServerVersion};
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_net::get_timestamp;
use xorcast_raft::Obstacle;
use xorcast_rollout::{ClockState, ClusterSurvey, Dependency, NodeReport, SampleError, Survey};

use crate::commit_stall::COMMIT_STALL_TIMEOUT;
use crate::context::Context;

/// A rollout that nothing holds up takes less than this.
const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(30);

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
    if context.health.is_commit_stalled() {
        // A follower can be cut off from a leader that commits, so only the leader's wait makes `xorcast status` fail.
        let (awaited, remedy) = if context.raft.get_status().leader == Some(own_index) {
            let remedy =
                "Check the replicas' disks, and TCP to each `peer_address`; without commits, requests are refused";
            ("a commit", remedy.to_owned())
        } else {
            ("a leader's log", format!("Check the disk of replica {own_index}, and TCP between it and the leader"))
        };
        problems.push(Problem {
            summary: format!("Replica {own_index} has waited over {COMMIT_STALL_TIMEOUT:?} for {awaited}"),
            remedy,
        });
    }
    let (survey, config) = (context.surveys.get_cluster_survey(), context.configs.get_latest());
    if context.venue.read_state().get_unconfirmed_restore_time().is_some() {
        problems.push(describe_unconfirmed_restore());
    }
    problems.extend(list_config_problems(&survey, &config, get_timestamp() - *context.configs.adopted_at.lock()));
    let unreached_origins = survey.list_running_servers().filter(|&(server, _)| survey.is_unreached_origin(server));
    problems.extend(unreached_origins.map(|(origin, _)| Problem {
        summary: format!("Phones have failed over from {origin}, and none has reached it since"),
        remedy: format!("Repair the network between the phones and {origin}; if it works, restart {origin}"),
    }));
    let ClusterSurvey { replicas, origins } = survey;
    problems.extend(replicas.list_disagreements(&config, ServerRole::Coordinator).into_iter().map(|difference| {
        Problem {
            summary: format!("Replica {own_index} refuses a replica with another configuration: {difference}"),
            remedy: "Give every server the same cluster.toml, and restart those that had another".to_owned(),
        }
    }));
    problems
        .extend(list_incompatible_servers("replica", &replicas).chain(list_incompatible_servers("origin", &origins)));
    problems.extend(origins.list_samples().filter_map(|(index, sample)| {
        Some(Problem {
            summary: format!("Origin {index} cannot store clips: {}", sample.report.disk_fault.as_ref()?),
            remedy: format!("Free or replace the disk of origin {index}; it then copies the clips that it has missed"),
        })
    }));
    problems.extend(origins.list_samples().flat_map(|(index, sample)| list_archive_problems(index, &sample.report)));
    match *context.health.clock_state.borrow() {
        ClockState::Unknown => {}
        ClockState::Wrong { offset_s } => problems.push(describe_clock(&format!("replica {own_index}"), offset_s)),
        ClockState::Tied { .. } | ClockState::Confirmed => {
            problems.extend(list_wrong_clocks("replica", &replicas).chain(list_wrong_clocks("origin", &origins)))
        }
    }
    problems
}

pub fn describe_unconfirmed_restore() -> Problem {
    Problem {
        summary: "The cluster has been restored, and serves nobody until an operator confirms".to_owned(),
        remedy:
            "Run `xorcast token recover > recovery.token`. With `--token-file recovery.token`, repeat the writes that \
                 `xorcast restore` has listed as lost, and then confirm with `xorcast phase PHASE`"
                .to_owned(),
    }
}

fn list_archive_problems(index: usize, report: &NodeReport) -> impl Iterator<Item = Problem> {
    let fault = report.archive_fault.as_ref().map(|fault| Problem {
        summary: format!("Origin {index} cannot archive the log: {fault}"),
        remedy: format!(
            "Free or replace the disk of origin {index}; if the archive is damaged, move its directory away"
        ),
    });
    fault.into_iter().chain(report.abandoned_logs.iter().map(move |path| Problem {
        summary: format!("Origin {index} has log entries that a restore has discarded, and deletes no clip while it keeps them"),
        remedy: format!(
            "List them with `xorcast restore --dry-run --archive {index}={path} FILE`, where FILE is the restored backup or \
             a new one, against which the list also has settings and details that you have changed since. Repeat the writes \
             that you need, and delete {path} on origin {index}"
        ),
    }))
}

/// Names the servers that run another configuration than `config`, unless a rollout is about to change that.
fn list_config_problems(survey: &ClusterSurvey, config: &ClusterConfig, config_age: Duration) -> Vec<Problem> {
    let (revision, mut problems) = (config.revision, Vec::new());
    if let Some((server, dependency)) = survey.find_next_restart(config) {
        let remedy = match dependency {
            Some(Dependency::NoOpenRequest) => Some("Wait, or close the match with `xorcast phase closed`".to_owned()),
            None if config_age >= ROLLOUT_TIMEOUT => Some(format!("Read the log of {server}, and restart or stop it")),
            _ => None,
        };
        let cause =
            dependency.map_or("does not restart".to_owned(), |dependency| format!("is waiting for {dependency}"));
        let effect = if survey.is_admission_paused() { ", and new requests are refused" } else { "" };
        let summary = format!("Configuration {revision} is not in effect{effect}: {server} {cause}");
        problems.extend(remedy.map(|remedy| Problem { summary, remedy }));
    }
    let newest_revision = survey.replicas.list_samples().map(|(_, sample)| sample.config.revision).max();
    // Replicas without a majority can lack a committed revision.
    let later_origins = survey
        .origins
        .list_samples()
        .filter(|_| survey.replicas.has_ready_server())
        .filter(|(_, sample)| Some(sample.config.revision) > newest_revision.max(Some(revision)));
    let differences = later_origins
        .map(|(index, sample)| {
            format!("origin {index} has revision {}, and the cluster {revision}", sample.config.revision)
        })
        .chain(survey.origins.list_disagreements(config, ServerRole::Origin));
    problems.extend(differences.map(|difference| Problem {
        summary: format!("An origin has another configuration: {difference}"),
        remedy: "Commit the right settings with `xorcast config set`".to_owned(),
    }));
    problems
}

fn list_incompatible_servers(role: &str, survey: &Survey) -> impl Iterator<Item = Problem> {
    survey.0.iter().enumerate().filter_map(move |(index, sample)| match sample.as_ref().err()? {
        SampleError::Unreachable => None,
        SampleError::Incompatible => Some(Problem {
            summary: format!("The release of {role} {index} has another protocol, so it takes no part in the cluster"),
            remedy: format!("Install release {} on {role} {index}", env!("CARGO_PKG_VERSION")),
        }),
        SampleError::Untrusted => Some(Problem {
            summary: format!("The keys of {role} {index} have been retired, or are those of another cluster"),
            remedy: format!("Copy the current cluster.toml and secrets to {role} {index}, and restart it"),
        }),
    })
}

fn list_wrong_clocks(role: &str, survey: &Survey) -> impl Iterator<Item = Problem> {
    let samples = survey.0.iter().zip(survey.to_system_clocks().0).enumerate();
    samples.filter_map(move |(index, (sample, system_sample))| {
        let wrong_sample = sample.iter().chain(&system_sample).find(|sample| sample.excludes_clock_offset(0.0))?;
        Some(describe_clock(&format!("{role} {index}"), wrong_sample.clock_offset_s))
    })
}

fn describe_clock(server: &str, offset_s: f64) -> Problem {
    let direction = if offset_s > 0.0 { "ahead" } else { "behind" };
    Problem {
        summary: format!("The clock of {server} is {:.1} s {direction}", offset_s.abs()),
        remedy: format!("Correct the system clock of {server}; it needs no restart"),
    }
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

pub fn describe_version(report: &NodeReport) -> ServerVersion {
    ServerVersion {
        version: report.version.clone(),
        protocol_version: report.protocol_version,
        config_revision: report.config_revision,
    }
}

#[cfg(test)]
mod tests {
    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_proto::{Timestamp, VenueParameters};
    use xorcast_rollout::NodeSample;

    use super::*;

    #[test]
    fn only_a_ready_replica_shows_that_the_cluster_lacks_the_revision_of_an_origin() {
        let venue = VenueParameters::reference(1);
        let topology = Topology::allocate_loopback(1, 1, venue.cell_count).unwrap();
        let config = ClusterSetup::generate(venue, topology).unwrap().config;
        let create_survey = |revision, is_ready| {
            let config = ClusterConfig { revision, ..config.clone() };
            let report = NodeReport { is_ready, ..NodeReport::new(revision, &config, Timestamp(0), Timestamp(0)) };
            Survey(vec![Ok(NodeSample { report, config: config.into(), clock_offset_s: 0.0, clock_error_s: 0.0 })])
        };
        for (is_ready, expected_count) in [(true, 1), (false, 0)] {
            let survey = ClusterSurvey { replicas: create_survey(0, is_ready), origins: create_survey(1, true) };
            assert_eq!(list_config_problems(&survey, &config, Duration::ZERO).len(), expected_count);
        }
    }
}
