//! The faults of servers that only an operator can repair, each with its remedy.

use std::time::Duration;

use xorcast_api::{Problem, ServerVersion};
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_proto::ReplicaIndex;
use xorcast_rollout::{ClockState, ClusterSurvey, Dependency, NodeReport, SampleError, Survey};

/// A rollout that nothing holds up takes less than this.
const ROLLOUT_TIMEOUT: Duration = Duration::from_secs(30);

/// `survey` and `clock_state` are those of replica `own_index`, which adopted `config` `config_age` ago.
pub fn list_survey_problems(
    own_index: ReplicaIndex,
    survey: ClusterSurvey,
    config: &ClusterConfig,
    config_age: Duration,
    clock_state: ClockState,
) -> Vec<Problem> {
    let mut problems = list_config_problems(&survey, config, config_age);
    let unreached_origins = survey.list_running_servers().filter(|&(server, _)| survey.is_unreached_origin(server));
    problems.extend(unreached_origins.map(|(origin, _)| Problem {
        summary: format!("Phones have failed over from {origin}, and none has reached it since"),
        remedy: format!("Repair the network between the phones and {origin}; if it works, restart {origin}"),
    }));
    let ClusterSurvey { replicas, origins } = survey;
    problems.extend(replicas.list_disagreements(config, ServerRole::Coordinator).into_iter().map(|difference| {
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
    match clock_state {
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

pub fn describe_version(report: &NodeReport) -> ServerVersion {
    ServerVersion {
        version: report.version.clone(),
        protocol_version: report.protocol_version,
        config_revision: report.config_revision,
    }
}

#[cfg(test)]
mod tests {
    use xorcast_config::create_example_config;
    use xorcast_proto::Timestamp;
    use xorcast_rollout::NodeSample;

    use super::*;

    #[test]
    fn only_a_ready_replica_shows_that_the_cluster_lacks_the_revision_of_an_origin() {
        let config = ClusterConfig { revision: 0, ..create_example_config(1, 1) };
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
