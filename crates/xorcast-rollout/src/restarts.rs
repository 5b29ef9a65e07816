//! Decides when a server restarts with a committed configuration (journal/operator-commands.md).
//!
//! A server that serves phones restarts only while the cluster has no open request and accepts none. Every
//! server, `xorcast status` and the waiting command apply the same rule to their own survey.

use std::time::Duration;

use xorcast_config::{ClusterConfig, ServerId, ServerRole};
use xorcast_proto::timing::ORIGIN_TIMEOUT;

use crate::{ClusterSurvey, NodeReport};

/// The interval at which whoever waits for a rollout samples the servers.
pub const ROLLOUT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A server that has not answered for this long is down, and is not just restarting.
pub const RESTART_TIMEOUT: Duration = Duration::from_secs(5);
/// Phones get this long to reconnect to a server before the next restarts. It covers their first two attempts.
const RECONNECTION_DELAY: Duration = Duration::from_millis(1500);
/// With fewer replicas, a majority needs all of them.
pub const MIN_REDUNDANT_REPLICA_COUNT: usize = 3;

/// What must happen before a server can stop. The text continues "waiting for".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Dependency {
    #[error("{0} to apply the configuration")]
    Restart(ServerId),
    #[error("{0}, which is down")]
    Start(ServerId),
    /// The server is in contact with a replica, but does not answer the observer.
    #[error("{0}, which is running, but cannot be reached from every server")]
    Answer(ServerId),
    #[error("{0} to become ready")]
    Readiness(ServerId),
    #[error("{0} to catch up with the log")]
    Log(ServerId),
    #[error("a connection between {0} and {1}")]
    Link(ServerId, ServerId),
    #[error("phones to reconnect to {0}")]
    Reconnection(ServerId),
    #[error("a time without open requests")]
    NoOpenRequest,
}

impl ClusterSurvey {
    /// Returns whether the replicas are in contact with `server`, or `None` if no sampled replica can tell.
    fn has_replica_contact(&self, server: ServerId) -> Option<bool> {
        let reports = self.replicas.list_samples().map(|(_, sample)| &sample.report);
        let has_contact = |report: &NodeReport| match server.role {
            ServerRole::Origin => report.is_origin_alive.get(server.index).copied(),
            _ => report.connected_replicas.contains(&server.index).then_some(true),
        };
        reports.filter_map(has_contact).max()
    }

    /// Returns whether `server` answers this observer, or is in contact with a replica.
    pub(crate) fn is_running(&self, server: ServerId) -> bool {
        self.get_report(server).is_some() || self.has_replica_contact(server) == Some(true)
    }

    /// Returns whether `server` is an origin whose reports reach no replica. No planner counts on it, and it may be
    /// unable to learn of a change, so it is down for a rollout even if it answers.
    pub fn is_silent_origin(&self, server: ServerId) -> bool {
        self.has_replica_contact(server) == Some(false)
    }

    /// Returns whether a phone has failed over to another origin, and no phone has reached `server` since.
    pub fn is_unreached_origin(&self, server: ServerId) -> bool {
        let Some(report) = self.get_report(server).filter(|_| server.role == ServerRole::Origin) else { return false };
        // A restart explains a failover, and a sample from before the phone's attempt cannot show its contact.
        let contact_time = report.reached_at.unwrap_or_default().max(report.started_at + RESTART_TIMEOUT);
        let mut failover_times =
            self.origins.list_samples().filter_map(|(_, sample)| *sample.report.failover_times.get(server.index)?);
        failover_times.any(|time| contact_time < time && time + ORIGIN_TIMEOUT < report.timestamp)
    }

    /// Lists the silent origins that answer this observer with an earlier revision than `target`.
    pub fn list_skipped_origins(&self, target: &ClusterConfig) -> impl Iterator<Item = ServerId> {
        let outdated_servers =
            self.list_running_servers().filter(|(_, report)| report.config_revision < target.revision);
        outdated_servers.map(|(server, _)| server).filter(|&server| self.is_silent_origin(server))
    }

    fn list_working_servers(&self) -> impl Iterator<Item = (ServerId, &NodeReport)> + Clone {
        self.list_running_servers().filter(|&(server, _)| !self.is_silent_origin(server))
    }

    /// Returns a link that the replica `other` lacks, if it reaches no majority without the replica `server`.
    fn find_missing_link(&self, server: ServerId, other: ServerId, report: &NodeReport) -> Option<Dependency> {
        let replica_count = self.replicas.0.len();
        let peers = (0..replica_count).filter(|&index| index != server.index && index != other.index);
        let (connected, missing): (Vec<_>, Vec<_>) = peers.partition(|index| report.connected_replicas.contains(index));
        let index = *missing.first().filter(|_| connected.len() < replica_count / 2)?;
        Some(Dependency::Link(other, ServerId { index, ..other }))
    }

    /// Returns `None` if the others can serve without `server`: one other origin is ready, or all other replicas are
    /// ready and keep a majority.
    pub(crate) fn find_missing_replacement(&self, server: ServerId) -> Option<Dependency> {
        let others = self.list_servers().filter(|&(other, _)| other.role == server.role && other != server);
        let find_dependency = |(other, report): (ServerId, Option<&NodeReport>)| match report {
            None if self.is_running(other) => Some(Dependency::Answer(other)),
            None => Some(Dependency::Start(other)),
            Some(report) if !report.is_ready || self.is_silent_origin(other) => Some(Dependency::Readiness(other)),
            Some(report) if is_reconnecting(report) => Some(Dependency::Reconnection(other)),
            Some(report) if other.role == ServerRole::Coordinator => self.find_missing_link(server, other, report),
            Some(_) => None,
        };
        let rank_dependency = |dependency: &Option<Dependency>| {
            dependency.map(|dependency| match dependency {
                Dependency::Start(_) | Dependency::Answer(_) => 3,
                Dependency::Readiness(_) => 2,
                // A replica that has just restarted can still lack its links.
                Dependency::Reconnection(_) => 1,
                _ => 0,
            })
        };
        let dependencies = others.map(find_dependency);
        let dependency = match server.role {
            ServerRole::Coordinator if self.replicas.0.len() < MIN_REDUNDANT_REPLICA_COUNT => None,
            ServerRole::Coordinator => dependencies.max_by_key(rank_dependency),
            _ => dependencies.min_by_key(rank_dependency),
        };
        dependency.unwrap_or(Some(Dependency::NoOpenRequest))
    }

    /// Returns `None` if every server is ready, and each replica is linked to all others, so that any one can stop.
    pub fn find_missing_redundancy(&self) -> Option<Dependency> {
        self.list_servers().find_map(|(server, report)| match report {
            None if self.is_running(server) => Some(Dependency::Answer(server)),
            None => Some(Dependency::Start(server)),
            Some(report) if !report.is_ready || self.is_silent_origin(server) => Some(Dependency::Readiness(server)),
            Some(report) if is_reconnecting(report) => Some(Dependency::Reconnection(server)),
            Some(_) if server.role == ServerRole::Origin => None,
            Some(report) => (0..self.replicas.0.len())
                .find(|index| *index != server.index && !report.connected_replicas.contains(index))
                .map(|index| Dependency::Link(server, ServerId { index, ..server })),
        })
    }

    pub fn get_highest_log_index(&self) -> u64 {
        self.replicas.list_samples().map(|(_, sample)| sample.report.applied_log_index).max().unwrap_or_default()
    }

    /// Returns a replica that has not applied `log_index`. It can be ready, but commits nothing until it has that entry.
    /// Under load the samples always differ, so `log_index` must stay the same for successive surveys.
    pub fn find_missing_log(&self, log_index: u64) -> Option<Dependency> {
        let (index, _) =
            self.replicas.list_samples().find(|(_, sample)| sample.report.applied_log_index < log_index)?;
        Some(Dependency::Log(ServerId { role: ServerRole::Coordinator, index }))
    }

    /// Returns the first running server in the order of restarts that has an earlier revision than `target`.
    pub fn find_outdated_server(&self, target: &ClusterConfig) -> Option<ServerId> {
        self.list_working_servers()
            .find(|(_, report)| report.config_revision < target.revision)
            .map(|(server, _)| server)
    }

    pub fn is_admission_paused(&self) -> bool {
        self.list_running_servers().any(|(_, report)| report.is_admission_paused)
    }

    /// Returns `None` if `server` can restart with `target` now.
    pub fn find_restart_dependency(&self, server: ServerId, target: &ClusterConfig) -> Option<Dependency> {
        let is_ready = self.get_report(server).is_none_or(|report| report.is_ready);
        let earlier_servers = self.list_working_servers().take_while(|&(other, _)| other != server);
        let mut replica_reports = self.replicas.list_samples().map(|(_, sample)| &sample.report);
        match server.role {
            // A silent origin can need the addresses in `target` to report again.
            ServerRole::Origin if self.is_admission_paused() || self.is_silent_origin(server) => None,
            // A replica that is not ready serves nobody.
            ServerRole::Coordinator if !is_ready => None,
            // Without open requests, only the load of the reconnections is a reason to restart in turn.
            _ if self.is_admission_paused() => (earlier_servers.clone())
                .find_map(|(other, report)| {
                    (report.config_revision < target.revision).then_some(Dependency::Restart(other))
                })
                .or_else(|| {
                    let mut replicas = earlier_servers.filter(|(other, _)| other.role == server.role);
                    replicas
                        .find_map(|(other, report)| is_reconnecting(report).then_some(Dependency::Reconnection(other)))
                }),
            // The server has missed the rollout, and a planner can already count on what `target` changes.
            _ if replica_reports.any(|report| report.config_revision >= target.revision) => None,
            _ => Some(Dependency::NoOpenRequest),
        }
    }

    /// Returns the server that applies `target` next, and what it waits for. `None` if every running server has `target`.
    pub fn find_next_restart(&self, target: &ClusterConfig) -> Option<(ServerId, Option<Dependency>)> {
        let needs_restart = self.replicas.list_samples().any(|(_, sample)| sample.report.needs_restart);
        let outdated_servers =
            self.list_working_servers().filter(|(_, report)| report.config_revision < target.revision);
        let restarts = outdated_servers
            .map(|(server, _)| (server, self.find_restart_dependency(server, target).filter(|_| needs_restart)));
        restarts.min_by_key(|(_, dependency)| dependency.is_some())
    }

    /// Returns whether every working origin has `target`, so that a planner may count on its cap.
    pub fn do_origins_run(&self, target: &ClusterConfig) -> bool {
        self.find_outdated_server(target).is_none_or(|server| server.role != ServerRole::Origin)
    }
}

fn is_reconnecting(report: &NodeReport) -> bool {
    report.timestamp - report.started_at < RECONNECTION_DELAY
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use xorcast_config::create_example_config;
    use xorcast_proto::Timestamp;

    use super::*;
    use crate::{NodeSample, SampleError, Survey};

    const fn create_id(role: ServerRole, index: usize) -> ServerId {
        ServerId { role, index }
    }

    const NOW: Timestamp = Timestamp(1_800_000_000_000_000);
    pub const ORIGINS: [ServerId; 2] = [create_id(ServerRole::Origin, 0), create_id(ServerRole::Origin, 1)];
    pub const REPLICAS: [ServerId; 2] = [create_id(ServerRole::Coordinator, 0), create_id(ServerRole::Coordinator, 1)];

    /// `states` has a word for the origins and one for the replicas. A server has the new (`N`) or the old (`O`)
    /// revision, in lowercase if it is not ready; has just restarted (`R`); or is down (`-`). A last word pauses admission.
    pub fn create_survey(states: &str) -> (ClusterConfig, ClusterSurvey) {
        let words: Vec<_> = states.split(' ').collect();
        let config = create_example_config(words[1].len(), words[0].len());
        let create_sample = |state: char| {
            let mut report = NodeReport::new((!"Oo".contains(state)).into(), &config, Timestamp(0), NOW);
            (report.is_ready, report.is_admission_paused) = (state.is_uppercase(), words.len() > 2);
            report.connected_replicas = words[1].match_indices(|state| state != '-').map(|(index, _)| index).collect();
            report.started_at = if state == 'R' { report.timestamp } else { Timestamp(0) };
            let sample =
                NodeSample { report, config: Arc::new(config.clone()), clock_offset_s: 0.0, clock_error_s: 0.0 };
            if state == '-' { Err(SampleError::Unreachable) } else { Ok(sample) }
        };
        let [origins, replicas] = [words[0], words[1]].map(|word| Survey(word.chars().map(create_sample).collect()));
        (config, ClusterSurvey { replicas, origins })
    }

    #[test]
    fn serving_server_restarts_only_while_admission_is_paused_or_after_a_missed_rollout() {
        let cases = [
            ("OO OOO", ""),
            ("oO OOO", ""),
            ("NN OOO", ""),
            ("NN OOo", "replica 2"),
            ("O- NNN", "origin 0"),
            ("NN NNO", "replica 2"),
            ("OO OOO paused", "origin 0, origin 1"),
            ("O- OO- paused", "origin 0"),
            ("N- OO- paused", "replica 0"),
            ("N- RO- paused", ""),
            ("NN NOO paused", "replica 1"),
            ("n O paused", "replica 0"),
        ];
        for (states, expected) in cases {
            let (config, survey) = create_survey(states);
            let can_restart = |&(server, report): &(ServerId, &NodeReport)| {
                report.config_revision == 0 && survey.find_restart_dependency(server, &config).is_none()
            };
            let servers = survey.list_running_servers().filter(can_restart).map(|(server, _)| server.to_string());
            assert_eq!(Vec::from_iter(servers).join(", "), expected, "{states}");
        }
    }

    #[test]
    fn redundancy_needs_every_server_ready_and_linked() {
        let find_dependency = |states| create_survey(states).1.find_missing_redundancy();
        assert_eq!(find_dependency("NN NNN"), None);
        assert_eq!(find_dependency("N- NNN"), Some(Dependency::Start(ORIGINS[1])));
        assert_eq!(find_dependency("NN NnN"), Some(Dependency::Readiness(REPLICAS[1])));
        assert_eq!(find_dependency("NN RNN"), Some(Dependency::Reconnection(REPLICAS[0])));
        let (_, mut survey) = create_survey("NN NNN");
        survey.replicas.0[0].as_mut().unwrap().report.connected_replicas = vec![2];
        assert_eq!(survey.find_missing_redundancy(), Some(Dependency::Link(REPLICAS[0], REPLICAS[1])));
    }

    /// journal/bugs/wait-declares-unsafe-stop.md
    #[test]
    fn ready_replica_without_the_log_is_no_replacement() {
        let (_, mut survey) = create_survey("NN NNN");
        let set_indexes = |survey: &mut ClusterSurvey, indexes: [u64; 3]| {
            for (sample, index) in survey.replicas.0.iter_mut().zip(indexes) {
                sample.as_mut().unwrap().report.applied_log_index = index;
            }
        };
        set_indexes(&mut survey, [90, 7, 89]);
        let log_index = survey.get_highest_log_index();
        assert_eq!(survey.find_missing_log(log_index), Some(Dependency::Log(REPLICAS[1])));
        set_indexes(&mut survey, [99, 90, 98]);
        assert_eq!(survey.find_missing_log(log_index), None);
    }

    #[test]
    fn change_without_a_restart_waits_only_for_the_origins() {
        let (config, mut survey) = create_survey("NO OOO");
        assert_eq!(survey.find_next_restart(&config), Some((ORIGINS[1], None)));
        assert!(!survey.do_origins_run(&config) && create_survey("N- OOO").1.do_origins_run(&config));
        survey.replicas.0[0].as_mut().unwrap().report.needs_restart = true;
        assert_eq!(survey.find_next_restart(&config), Some((ORIGINS[1], Some(Dependency::NoOpenRequest))));
    }

    #[test]
    fn replica_that_only_the_observer_cannot_reach_is_not_called_down() {
        for (states, expected) in [("NN OOO", "replica 2, which is running"), ("NN OO-", "replica 2, which is down")] {
            let (_, mut survey) = create_survey(states);
            survey.replicas.0[2] = Err(SampleError::Unreachable);
            let dependency = survey.find_missing_replacement(REPLICAS[0]).unwrap().to_string();
            assert!(dependency.starts_with(expected), "{dependency}");
        }
    }

    /// Origin 1 records a failover at 100 s.
    #[test]
    fn origin_is_unreached_until_a_phone_reaches_it() {
        let get_time = |seconds| Timestamp(0) + Duration::from_secs(seconds);
        // When origin 0 started, and when it had a fetch.
        for (times_s, expected) in [([0, 99], true), ([0, 101], false), ([99, 0], false)] {
            let (_, mut survey) = create_survey("NN NNN");
            let report = &mut survey.origins.0[0].as_mut().unwrap().report;
            (report.started_at, report.reached_at) = (get_time(times_s[0]), Some(get_time(times_s[1])));
            survey.origins.0[1].as_mut().unwrap().report.failover_times = vec![Some(get_time(100)), None];
            assert_eq!(survey.is_unreached_origin(ORIGINS[0]), expected, "{times_s:?}");
        }
    }
}
