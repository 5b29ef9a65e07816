//! Decides when the cluster can commit a change of its configuration. `rollout` then decides when each server applies it.

use crate::{ClusterConfig, ClusterSurvey, Dependency, RadioConfig, ServerId};

/// What a change requires before its commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeCondition {
    /// Servers with the old and with the new configuration can serve side by side.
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
        let running_servers = self.list_servers().map(|(server, _)| server).filter(|&server| self.is_running(server));
        let exiting_servers: Vec<_> = running_servers.clone().filter(|&server| is_moved(server)).collect();
        let mut unsafe_changes = current.list_unsafe_changes(next);
        let mut dependency = None;
        if exiting_servers.len() > 1 {
            return ChangeCondition::Refusal("cannot move several running servers at once; move one at a time".into());
        } else if let [server] = exiting_servers[..] {
            let move_dependency = (self.find_missing_replacement(server))
                // A server that lags by two moves could lack the addresses of a majority.
                .or_else(|| self.find_outdated_server(current).map(Dependency::Restart));
            match move_dependency {
                Some(Dependency::NoOpenRequest) => {
                    unsafe_changes.push(format!("move {server}, which no other replaces,"))
                }
                // Without open requests, no phone may try that origin again.
                Some(Dependency::PhoneContact(_)) if !is_live => unsafe_changes.push(format!("move {server}")),
                Some(Dependency::Answer(missing)) => {
                    return ChangeCondition::Unreachable(missing);
                }
                Some(Dependency::Start(missing)) => {
                    return ChangeCondition::Refusal(format!(
                        "cannot move {server} while {missing} is down; start or move {missing} first"
                    ));
                }
                other => dependency = other,
            }
        } else if is_live && current.describe_differences(next, "").is_some() {
            for server in running_servers {
                match self.find_missing_replacement(server) {
                    Some(Dependency::Answer(missing)) => {
                        return ChangeCondition::Unreachable(missing);
                    }
                    Some(Dependency::Start(missing)) => {
                        return ChangeCondition::Refusal(format!(
                            "cannot restart {server} for this change in the phase live while {missing} is down; \
                             start {missing}, or set the phase to closed"
                        ));
                    }
                    // The restart then waits for a time without open requests.
                    Some(Dependency::NoOpenRequest | Dependency::PhoneContact(_)) | None => {}
                    other => dependency = other,
                }
            }
        }
        match dependency {
            _ if is_live && !unsafe_changes.is_empty() => ChangeCondition::Refusal(format!(
                "cannot {} in the phase live, because accepted requests could miss their deadline; \
                 set the phase to closed, and repeat the change",
                unsafe_changes.join(" or ")
            )),
            Some(dependency) => ChangeCondition::Wait(dependency),
            None if unsafe_changes.is_empty() => ChangeCondition::None,
            None => ChangeCondition::NoOpenRequest,
        }
    }
}

impl ClusterConfig {
    /// Describes each change to `next` that can take capacity from accepted requests, such as "lower `venue.bus_mbit_s`".
    /// A setting that has no rule here must not change. Moves of replicas and origins depend on which servers run.
    pub(crate) fn list_unsafe_changes(&self, next: &Self) -> Vec<String> {
        // The pattern is exhaustive, so a new field does not compile without a rule.
        let Self {
            revision: _,
            settings_revision: _,
            trust: _,
            emulate_control_rtt,
            replicas_per_phone,
            venue,
            coordinators: _,
            origins,
            radios,
        } = self;
        let find_unsafe_verb = |key: &str| match key {
            "venue.bus_mbit_s" => (next.venue.bus_mbit_s < venue.bus_mbit_s).then_some("lower"),
            "venue.origin_mbit_s" => (next.venue.origin_mbit_s < venue.origin_mbit_s).then_some("lower"),
            "venue.bus_loss" => (next.venue.bus_loss > venue.bus_loss).then_some("raise"),
            "venue.bus_turnaround_us" => (next.venue.bus_turnaround_us > venue.bus_turnaround_us).then_some("raise"),
            "venue.control_rtt_ms" => (next.venue.control_rtt_ms > venue.control_rtt_ms).then_some("raise"),
            "venue.cell_count" | "venue.forecast_request_share" | "venue.forecast_burst_s" => None,
            _ => Some("change"),
        };
        let next_settings = next.list_replicated_settings();
        let mut changes: Vec<_> = (self.list_replicated_settings().into_iter())
            .filter(|(key, value)| key.starts_with("venue.") && next_settings[key] != *value)
            .filter_map(|(key, _)| Some(format!("{} `{key}`", find_unsafe_verb(&key)?)))
            .collect();

        let keeps_cells = |(radio, next_radio): (&RadioConfig, &RadioConfig)| {
            (&next_radio.address, next_radio.cells.start) == (&radio.address, radio.cells.start)
                && next_radio.cells.end >= radio.cells.end
        };
        let keeps_radios = next.radios.len() == radios.len() && radios.iter().zip(&next.radios).all(keeps_cells);
        let rules = [
            (next.emulate_control_rtt != *emulate_control_rtt, "change `emulate_control_rtt`"),
            (next.replicas_per_phone != *replicas_per_phone, "change `replicas_per_phone`"),
            (next.origins.len() != origins.len(), "add an origin"),
            (!keeps_radios, "change `radios`"),
        ];
        changes.extend(rules.into_iter().filter(|&(is_unsafe, _)| is_unsafe).map(|(_, change)| change.to_owned()));
        changes
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{Scheme, Timestamp};

    use super::*;
    use crate::rollout::tests::{ORIGINS, REPLICAS, create_survey, generate_config};

    type Edit = fn(&mut ClusterConfig);

    const MOVE_REPLICA: Edit = |config| config.coordinators[0].api_address = config.radios[0].address.clone();
    const MOVE_ORIGIN: Edit = |config| config.origins[0].http_address = config.radios[0].address.clone();
    const RAISE_CAP: Edit = |config| config.venue.origin_mbit_s *= 2.0;
    const LOWER_CAP: Edit = |config| config.venue.origin_mbit_s /= 2.0;

    fn describe_unsafe_changes(config: &ClusterConfig, edits: &[Edit]) -> String {
        let mut next = config.clone();
        edits.iter().for_each(|edit| edit(&mut next));
        config.list_unsafe_changes(&next).join(", ")
    }

    #[test]
    fn changes_that_keep_capacity_are_safe() {
        let config = generate_config(3, 2);
        let edits: [Edit; _] = [
            |config| config.venue.bus_mbit_s *= 2.0,
            |config| config.venue.origin_mbit_s *= 2.0,
            |config| config.venue.bus_loss = 0.0,
            |config| config.venue.bus_turnaround_us = 0.0,
            |config| config.venue.control_rtt_ms = 1.0,
            |config| (config.venue.forecast_request_share, config.venue.forecast_burst_s) = (1.0, 10.0),
            |config| (config.venue.cell_count, config.radios[0].cells.end) = (41, 41),
            |config| config.trust = generate_config(1, 1).trust,
        ];
        for edit in edits {
            assert_eq!(describe_unsafe_changes(&config, &[edit]), "");
        }
    }

    #[test]
    fn every_other_change_is_named() {
        let config = generate_config(3, 2);
        let cases: [(Edit, &str); _] = [
            (|config| config.venue.bus_mbit_s = 1.0, "lower `venue.bus_mbit_s`"),
            (|config| config.venue.origin_mbit_s = 1.0, "lower `venue.origin_mbit_s`"),
            (|config| config.venue.bus_loss = 0.8, "raise `venue.bus_loss`"),
            (|config| config.venue.bus_turnaround_us = 50_000.0, "raise `venue.bus_turnaround_us`"),
            (|config| config.venue.control_rtt_ms = 2000.0, "raise `venue.control_rtt_ms`"),
            (|config| config.venue.scheme = Scheme::Origin, "change `venue.scheme`"),
            (|config| config.venue.deadline_s = 30.0, "change `venue.deadline_s`"),
            (|config| config.venue.typical_quota_bytes = 0, "change `venue.typical_quota_bytes`"),
            (|config| config.venue.tolerated_sharer_loss = 0.0, "change `venue.tolerated_sharer_loss`"),
            (|config| config.emulate_control_rtt = true, "change `emulate_control_rtt`"),
            (|config| config.replicas_per_phone = Some(2), "change `replicas_per_phone`"),
            (|config| config.origins.push(config.origins[0].clone()), "add an origin"),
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
        let mut next = current.clone();
        edits.iter().for_each(|edit| edit(&mut next));
        survey.find_change_condition(&current, &next, is_live)
    }

    #[test]
    fn condition_depends_on_the_phase_and_on_the_other_servers() {
        use ChangeCondition::{NoOpenRequest, Wait};
        let cases: [(&str, &[Edit], bool, ChangeCondition); _] = [
            ("NN NNN", &[MOVE_REPLICA], true, ChangeCondition::None),
            ("NN NNN", &[MOVE_ORIGIN], true, ChangeCondition::None),
            ("N-N NNN", &[MOVE_ORIGIN], true, ChangeCondition::None),
            ("- -NN", &[MOVE_REPLICA, MOVE_ORIGIN], true, ChangeCondition::None),
            ("N N", &[RAISE_CAP], true, ChangeCondition::None),
            ("N- NN-", &[RAISE_CAP], false, ChangeCondition::None),
            ("NN NNN", &[LOWER_CAP], false, NoOpenRequest),
            ("N NNN", &[MOVE_ORIGIN], false, NoOpenRequest),
            ("Nn NNN", &[MOVE_ORIGIN], false, Wait(Dependency::Readiness(ORIGINS[1]))),
            ("Nn NNN", &[RAISE_CAP], true, Wait(Dependency::Readiness(ORIGINS[1]))),
            ("NN NnN", &[MOVE_REPLICA], false, Wait(Dependency::Readiness(REPLICAS[1]))),
            ("NO NNN", &[MOVE_REPLICA], true, Wait(Dependency::Restart(ORIGINS[1]))),
        ];
        for (states, edits, is_live, expected) in cases {
            assert_eq!(find_condition(states, edits, is_live), expected, "{states}");
        }
        let refusals: [(&str, &[Edit], bool, &str); _] = [
            ("NN NN-", &[MOVE_REPLICA], false, "cannot move replica 0 while replica 2 is down"),
            ("N- NNN", &[MOVE_ORIGIN], false, "cannot move origin 0 while origin 1 is down"),
            ("NN NNN", &[MOVE_REPLICA, MOVE_ORIGIN], false, "one at a time"),
            ("NN NN-", &[RAISE_CAP], true, "while replica 2 is down"),
            ("-N NNN", &[RAISE_CAP], true, "while origin 0 is down"),
            ("NN NNN", &[LOWER_CAP], true, "cannot lower `venue.origin_mbit_s` in the phase live"),
            ("N NNN", &[MOVE_ORIGIN], true, "cannot move origin 0, which no other replaces"),
            ("NN NN", &[MOVE_REPLICA], true, "cannot move replica 0, which no other replaces"),
        ];
        for (states, edits, is_live, expected) in refusals {
            let condition = find_condition(states, edits, is_live);
            assert!(matches!(&condition, ChangeCondition::Refusal(text) if text.contains(expected)), "{condition:?}");
        }
    }

    /// Makes every replica report the origins' liveness, and then finds the condition of `edit` in the phase live.
    fn find_condition_with_health(states: &str, is_origin_alive: [bool; 2], edit: Edit) -> ChangeCondition {
        let (current, mut survey) = create_survey(states);
        for sample in survey.replicas.0.iter_mut().flatten() {
            sample.report.is_origin_alive = is_origin_alive.into();
        }
        let mut next = current.clone();
        edit(&mut next);
        survey.find_change_condition(&current, &next, true)
    }

    #[test]
    fn origin_that_reports_to_a_replica_runs_although_the_observer_cannot_reach_it() {
        use ChangeCondition::{Refusal, Unreachable};
        let condition = find_condition_with_health("-- NNN", [true, false], MOVE_ORIGIN);
        assert!(matches!(&condition, Refusal(text) if text.contains("while origin 1 is down")), "{condition:?}");
        assert_eq!(find_condition_with_health("-- NNN", [true, true], MOVE_ORIGIN), Unreachable(ORIGINS[1]));
        assert_eq!(find_condition_with_health("-- NNN", [true, true], RAISE_CAP), Unreachable(ORIGINS[1]));
        assert_eq!(find_condition_with_health("-N NNN", [true, true], MOVE_ORIGIN), ChangeCondition::None);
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
        let condition = survey.find_change_condition(&current, &next, true);
        assert!(matches!(&condition, ChangeCondition::Refusal(text) if text.contains("replica 4")), "{condition:?}");
    }

    /// Origin 1 records a failover at 100 s. The parameters are origin 0's times.
    fn create_failover_survey(states: &str, started_at_s: u64, reached_at_s: u64) -> (ClusterConfig, ClusterSurvey) {
        let get_time = |seconds| Timestamp(0) + std::time::Duration::from_secs(seconds);
        let (config, mut survey) = create_survey(states);
        survey.origins.0[1].as_mut().unwrap().report.failed_over_at = Some(get_time(100));
        survey.origins.0[1].as_mut().unwrap().report.reached_at = Some(get_time(200));
        let report = &mut survey.origins.0[0].as_mut().unwrap().report;
        (report.started_at, report.reached_at) = (get_time(started_at_s), Some(get_time(reached_at_s)));
        (config, survey)
    }

    fn find_move_condition(
        (current, survey): &(ClusterConfig, ClusterSurvey),
        origin_index: usize,
        is_live: bool,
    ) -> ChangeCondition {
        let mut next = current.clone();
        next.origins[origin_index].http_address = next.radios[0].address.clone();
        survey.find_change_condition(current, &next, is_live)
    }

    #[test]
    fn origin_that_no_phone_has_reached_since_a_failover_is_no_replacement() {
        let (dependency, cluster) = (Dependency::PhoneContact(ORIGINS[0]), create_failover_survey("NN NNN", 0, 99));
        assert_eq!(find_move_condition(&cluster, 1, true), ChangeCondition::Wait(dependency));
        assert_eq!(find_move_condition(&cluster, 1, false), ChangeCondition::NoOpenRequest);
        assert_eq!(find_move_condition(&cluster, 0, true), ChangeCondition::None);
        let (target, survey) = create_failover_survey("NO OOO", 0, 99);
        assert_eq!(survey.find_restart_dependency(ORIGINS[1], &target), Some(dependency));
        for (started_at_s, reached_at_s) in [(0, 101), (99, 0)] {
            let cluster = create_failover_survey("NN NNN", started_at_s, reached_at_s);
            assert_eq!(find_move_condition(&cluster, 1, true), ChangeCondition::None);
        }
    }

    #[test]
    fn fill_that_reaches_an_origin_cancels_only_the_failover_of_a_fill() {
        let wait = ChangeCondition::Wait(Dependency::PhoneContact(ORIGINS[0]));
        let cases = [
            (true, 99, 99, wait.clone()),
            (true, 99, 101, ChangeCondition::None),
            (true, 101, 99, ChangeCondition::None),
            (false, 99, 101, wait),
        ];
        for (is_fill_failover, reached_at_s, fill_reached_at_s, expected) in cases {
            let (config, mut survey) = create_failover_survey("NN NNN", 0, reached_at_s);
            survey.origins.0[0].as_mut().unwrap().report.fill_reached_at =
                Some(Timestamp(fill_reached_at_s * 1_000_000));
            let report = &mut survey.origins.0[1].as_mut().unwrap().report;
            report.fill_failed_over_at = report.failed_over_at.take_if(|_| is_fill_failover);
            assert_eq!(find_move_condition(&(config, survey), 1, true), expected);
        }
    }

    #[test]
    fn cap_can_rise_during_a_match_after_a_failover() {
        let (current, survey) = create_failover_survey("NN NNN", 0, 99);
        let mut next = current.clone();
        next.venue.origin_mbit_s *= 2.0;
        let condition = survey.find_change_condition(&current, &next, true);
        assert_eq!(condition, ChangeCondition::None, "an earlier failover blocks a higher cap");
    }

    /// journal/bugs/move-trusts-untried-origin.md
    #[test]
    #[should_panic(expected = "the move relies on origin 0")]
    fn origin_that_no_phone_has_tried_since_its_start_is_no_replacement() {
        let condition = find_move_condition(&create_failover_survey("NN NNN", 150, 0), 1, true);
        assert_ne!(condition, ChangeCondition::None, "the move relies on origin 0");
    }
}
