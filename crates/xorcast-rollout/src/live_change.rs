//! Decides when the cluster can commit a change of its configuration. `restarts` then decides when each server applies it.
//!
//! No server can know which others each phone reaches. So a running server moves or restarts only while no request is
//! open, and never during a match (journal/moves.md).

use std::collections::BTreeSet;

use xorcast_config::{ClusterConfig, ServerId, TrustAnchors};

use crate::{ClusterSurvey, Dependency};

/// What a change requires before its commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeCondition {
    /// Every running server applies the change without a restart.
    None,
    /// No request may be open, and none may be accepted until every server has the change.
    NoOpenRequest,
    /// The condition is likely to become true by itself.
    Wait(Dependency),
    /// The decision depends on a running server that this observer cannot reach. Another replica may reach it.
    Unreachable(ServerId),
    /// The operator must act first. The text names the cause and the remedy.
    Refusal(String),
}

impl ClusterSurvey {
    /// The survey must be that of `current`, and `next` must have passed [`ClusterConfig::validate_successor`].
    pub fn find_change_condition(
        &self,
        current: &ClusterConfig,
        next: &ClusterConfig,
        is_live: bool,
    ) -> ChangeCondition {
        let is_moved =
            |ServerId { role, index }| current.list_addresses(role, index) != next.list_addresses(role, index);
        // A moved server exits. One that is down can always move, because that stops nothing.
        let servers = self.list_servers().map(|(server, _)| server);
        let exiting_servers: Vec<_> = servers.filter(|&server| self.is_running(server) && is_moved(server)).collect();
        let mut unsafe_changes = current.list_unsafe_changes(next);
        unsafe_changes.extend(exiting_servers.iter().map(|server| format!("move {server}, which is running,")));
        let versions = BTreeSet::from_iter(self.list_running_servers().map(|(_, report)| report.version.as_str()));
        let adds_replicas = next.coordinators.len() > current.coordinators.len();
        let absent_server = self.list_servers().map(|(server, _)| server).find(|&server| !self.is_running(server));
        // An earlier release would drop the keys that it lacks, and then disagree under the same revision.
        if versions.len() > 1 && !current.differs_only_in_addresses(next) {
            return ChangeCondition::Refusal(format!(
                "the servers run the versions {}; only a move is possible until the upgrade is finished",
                Vec::from_iter(versions).join(" and ")
            ));
        }
        if adds_replicas && let Some(server) = absent_server {
            return ChangeCondition::Refusal(format!(
                "cannot add a replica while {server} is down, because all servers must answer; start or move it first"
            ));
        }
        match exiting_servers[..] {
            _ if unsafe_changes.is_empty() => ChangeCondition::None,
            _ if is_live => ChangeCondition::Refusal(format!(
                "cannot {} in the phase live, because accepted requests could miss their deadline; \
                 set the phase to closed{}, and repeat the change",
                unsafe_changes.join(" or "),
                if unsafe_changes.len() == exiting_servers.len() { " or stop the server" } else { "" }
            )),
            [] => ChangeCondition::NoOpenRequest,
            [server] => self.plan_move(server, current),
            _ => ChangeCondition::Refusal("cannot move several running servers at once; move one at a time".into()),
        }
    }

    /// Returns the first origin whose token `trust` does not accept. An origin with new certificates can still have a
    /// token that a replica signed with the previous key.
    pub fn find_untrusted_origin_token(&self, trust: &TrustAnchors) -> Option<usize> {
        let is_untrusted =
            |key| key != trust.token_key.without_previous_key() && Some(key) != trust.token_key.get_previous_key();
        let mut samples = self.origins.list_samples();
        samples.find(|(_, sample)| sample.report.token_key.is_some_and(is_untrusted)).map(|(index, _)| index)
    }

    /// The other servers must keep the cluster working until the operator has started `server` at its new address.
    fn plan_move(&self, server: ServerId, current: &ClusterConfig) -> ChangeCondition {
        let dependency = (self.find_missing_replacement(server))
            // A server that lags by two moves could lack the addresses of a majority.
            .or_else(|| self.find_outdated_server(current).map(Dependency::Restart));
        match dependency {
            None | Some(Dependency::NoOpenRequest) => ChangeCondition::NoOpenRequest,
            Some(Dependency::Answer(missing)) => ChangeCondition::Unreachable(missing),
            Some(Dependency::Start(missing)) => ChangeCondition::Refusal(format!(
                "cannot move {server} while {missing} is down; start or move {missing} first"
            )),
            Some(dependency) => ChangeCondition::Wait(dependency),
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_config::create_example_config;
    use xorcast_proto::Scheme;

    use super::*;
    use crate::restarts::tests::{ORIGINS, REPLICAS, create_survey};

    type Edit = fn(&mut ClusterConfig);

    const MOVE_REPLICA: Edit = |config| config.coordinators[0].api_address = config.radios[0].address.clone();
    const MOVE_ORIGIN: Edit = |config| config.origins[0].http_address = config.radios[0].address.clone();
    const RAISE_CAP: Edit = |config| config.venue.origin_mbit_s *= 2.0;
    const LOWER_CAP: Edit = |config| config.venue.origin_mbit_s /= 2.0;

    fn apply_edits(config: &ClusterConfig, edits: &[Edit]) -> ClusterConfig {
        let mut next = config.clone();
        edits.iter().for_each(|edit| edit(&mut next));
        next
    }

    fn describe_unsafe_changes(config: &ClusterConfig, edits: &[Edit]) -> String {
        config.list_unsafe_changes(&apply_edits(config, edits)).join(", ")
    }

    #[test]
    fn higher_rates_the_forecast_and_addresses_need_no_restart() {
        let config = create_example_config(3, 2);
        let edits: [Edit; _] = [
            |config| config.venue.bus_mbit_s *= 2.0,
            |config| (config.venue.forecast_request_share, config.venue.forecast_burst_s) = (1.0, 10.0),
            |config| config.advertised.public.push("video.test:443".parse().unwrap()),
            RAISE_CAP,
            MOVE_REPLICA,
            MOVE_ORIGIN,
        ];
        for edit in edits {
            assert_eq!(describe_unsafe_changes(&config, &[edit]), "");
            assert!(!config.needs_restart(&apply_edits(&config, &[edit])));
        }
        let without_bus = apply_edits(&config, &[|config| config.venue.bus_mbit_s = 0.0]);
        assert!(without_bus.needs_restart(&config) && config.needs_restart(&apply_edits(&config, &[LOWER_CAP])));
    }

    #[test]
    fn every_other_change_is_named() {
        let config = create_example_config(3, 2);
        let cases: [(Edit, &str); _] = [
            (|config| config.venue.bus_mbit_s = 1.0, "lower `venue.bus_mbit_s`"),
            (|config| config.venue.origin_mbit_s = 1.0, "lower `venue.origin_mbit_s`"),
            (|config| config.venue.bus_loss = 0.8, "change `venue.bus_loss`"),
            (|config| config.venue.bus_turnaround_us = 50_000.0, "change `venue.bus_turnaround_us`"),
            (|config| config.venue.control_rtt_ms = 2000.0, "change `venue.control_rtt_ms`"),
            (|config| config.venue.scheme = Scheme::Origin, "change `venue.scheme`"),
            (|config| config.venue.deadline_s = 30.0, "change `venue.deadline_s`"),
            (|config| config.venue.typical_quota_bytes = 0, "change `venue.typical_quota_bytes`"),
            (|config| config.venue.tolerated_sharer_loss = 0.0, "change `venue.tolerated_sharer_loss`"),
            (|config| config.venue.cell_count = 41, "change `venue.cell_count`"),
            (|config| config.trust = create_example_config(1, 1).trust, "change the keys"),
            (|config| config.emulate_control_rtt = true, "change `emulate_control_rtt`"),
            (|config| config.replicas_per_phone = Some(2), "change `replicas_per_phone`"),
            (|config| config.origins.push(config.origins[0].clone()), "add an origin"),
            (|config| config.coordinators.push(config.coordinators[0].clone()), "add a replica"),
            (|config| config.min_phone_version.0[1] = 5, "change `min_phone_version`"),
            (|config| config.radios.clear(), "change `radios`"),
            (|config| config.radios[0].cells.end = 1, "change `radios`"),
            (|config| config.radios[0].address = config.origins[0].http_address.clone(), "change `radios`"),
        ];
        for (edit, expected) in cases {
            assert_eq!(describe_unsafe_changes(&config, &[edit]), expected);
        }
    }

    /// `states` are those of [`create_survey`]; the current revision is 1.
    fn find_condition(states: &str, edits: &[Edit], is_live: bool) -> ChangeCondition {
        let (current, survey) = create_survey(states);
        survey.find_change_condition(&current, &apply_edits(&current, edits), is_live)
    }

    #[test]
    fn condition_depends_on_the_phase_and_on_the_other_servers() {
        use ChangeCondition::{NoOpenRequest, Wait};
        let cases: [(&str, &[Edit], bool, ChangeCondition); _] = [
            ("NN NNN", &[MOVE_REPLICA], false, NoOpenRequest),
            ("NN NNN", &[MOVE_ORIGIN], false, NoOpenRequest),
            ("N-N NNN", &[MOVE_ORIGIN], false, NoOpenRequest),
            ("- -NN", &[MOVE_REPLICA, MOVE_ORIGIN], true, ChangeCondition::None),
            ("N N", &[RAISE_CAP], true, ChangeCondition::None),
            ("-n NN-", &[RAISE_CAP], true, ChangeCondition::None),
            ("NN NNN", &[LOWER_CAP], false, NoOpenRequest),
            ("N NNN", &[MOVE_ORIGIN], false, NoOpenRequest),
            ("Nn NNN", &[MOVE_ORIGIN], false, Wait(Dependency::Readiness(ORIGINS[1]))),
            ("NN NnN", &[MOVE_REPLICA], false, Wait(Dependency::Readiness(REPLICAS[1]))),
            ("NO NNN", &[MOVE_REPLICA], false, Wait(Dependency::Restart(ORIGINS[1]))),
        ];
        for (states, edits, is_live, expected) in cases {
            assert_eq!(find_condition(states, edits, is_live), expected, "{states}");
        }
        let refusals: [(&str, &[Edit], bool, &str); _] = [
            ("NN NN-", &[MOVE_REPLICA], false, "cannot move replica 0 while replica 2 is down"),
            ("N- NNN", &[MOVE_ORIGIN], false, "cannot move origin 0 while origin 1 is down"),
            ("NN NNN", &[MOVE_REPLICA, MOVE_ORIGIN], false, "one at a time"),
            ("NN NNN", &[LOWER_CAP], true, "cannot lower `venue.origin_mbit_s` in the phase live"),
            ("NN NNN", &[MOVE_ORIGIN], true, "cannot move origin 0, which is running, in the phase live"),
            ("NN NNN", &[MOVE_REPLICA], true, "set the phase to closed or stop the server"),
        ];
        for (states, edits, is_live, expected) in refusals {
            let condition = find_condition(states, edits, is_live);
            assert!(matches!(&condition, ChangeCondition::Refusal(text) if text.contains(expected)), "{condition:?}");
        }
    }

    #[test]
    fn only_a_move_is_committed_during_an_upgrade() {
        let (current, mut survey) = create_survey("-N NNN");
        survey.replicas.0[2].as_mut().unwrap().report.version = "99.0.0".into();
        let find_condition = |edit| survey.find_change_condition(&current, &apply_edits(&current, &[edit]), true);
        assert_eq!(find_condition(MOVE_ORIGIN), ChangeCondition::None);
        assert!(matches!(find_condition(RAISE_CAP), ChangeCondition::Refusal(text) if text.contains("and 99.0.0")));
    }

    /// Makes every replica report the origins' liveness, and then finds the condition of `edit` outside a match.
    fn find_condition_with_health(states: &str, is_origin_alive: [bool; 2], edit: Edit) -> ChangeCondition {
        let (current, mut survey) = create_survey(states);
        for sample in survey.replicas.0.iter_mut().flatten() {
            sample.report.is_origin_alive = is_origin_alive.into();
        }
        survey.find_change_condition(&current, &apply_edits(&current, &[edit]), false)
    }

    #[test]
    fn origin_that_reports_to_a_replica_runs_although_the_observer_cannot_reach_it() {
        use ChangeCondition::{Refusal, Unreachable};
        let condition = find_condition_with_health("-- NNN", [true, false], MOVE_ORIGIN);
        assert!(matches!(&condition, Refusal(text) if text.contains("while origin 1 is down")), "{condition:?}");
        assert_eq!(find_condition_with_health("-- NNN", [true, true], MOVE_ORIGIN), Unreachable(ORIGINS[1]));
        assert_eq!(find_condition_with_health("-N NNN", [true, true], MOVE_ORIGIN), ChangeCondition::NoOpenRequest);
        assert_eq!(find_condition_with_health("-- NNN", [false, false], MOVE_ORIGIN), ChangeCondition::None);
    }

    #[test]
    fn origin_that_reaches_no_replica_is_no_replacement() {
        let condition = find_condition_with_health("NN NNN", [true, false], MOVE_ORIGIN);
        assert_eq!(condition, ChangeCondition::Wait(Dependency::Readiness(ORIGINS[1])));
    }

    #[test]
    fn replica_with_heartbeats_runs_although_the_observer_cannot_reach_it() {
        let (current, mut survey) = create_survey("NN -NNN-");
        survey.replicas.0[1].as_mut().unwrap().report.connected_replicas.push(0);
        let mut next = current.clone();
        MOVE_REPLICA(&mut next);
        let condition = survey.find_change_condition(&current, &next, false);
        assert!(matches!(&condition, ChangeCondition::Refusal(text) if text.contains("replica 4")), "{condition:?}");
    }
}
