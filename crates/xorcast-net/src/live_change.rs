//! The changes of the cluster configuration that are safe while requests can be open.

use crate::{ClusterConfig, RadioConfig};

impl ClusterConfig {
    /// Describes each change to `next` that can take capacity from accepted requests, such as "lower `venue.bus_mbit_s`".
    /// A setting that has no rule here must not change. `next` must have passed [`Self::validate_successor`].
    pub fn list_unsafe_changes(&self, next: &Self) -> Vec<String> {
        // The pattern is exhaustive, so a new field does not compile without a rule.
        let Self {
            revision: _,
            trust: _,
            emulate_control_rtt,
            replicas_per_phone,
            venue,
            coordinators,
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
        let next_settings = next.list_shared_settings();
        let mut changes: Vec<_> = (self.list_shared_settings().into_iter())
            .filter(|(key, value)| key.starts_with("venue.") && next_settings[key] != *value)
            .filter_map(|(key, _)| Some(format!("{} `{key}`", find_unsafe_verb(&key)?)))
            .collect();

        // A moved server exits. The fault envelope covers that for one server that others can replace.
        let moved_replica_count = count_differences(coordinators, &next.coordinators);
        let moved_origin_count = count_differences(origins, &next.origins);
        let keeps_cells = |(radio, next_radio): (&RadioConfig, &RadioConfig)| {
            (&next_radio.address, next_radio.cells.start) == (&radio.address, radio.cells.start)
                && next_radio.cells.end >= radio.cells.end
        };
        let keeps_radios = next.radios.len() == radios.len() && radios.iter().zip(&next.radios).all(keeps_cells);
        let rules = [
            (next.emulate_control_rtt != *emulate_control_rtt, "change `emulate_control_rtt`"),
            (next.replicas_per_phone != *replicas_per_phone, "change `replicas_per_phone`"),
            (next.origins.len() != origins.len(), "add an origin"),
            (moved_replica_count + moved_origin_count > 1, "move more than one server"),
            (moved_replica_count > 0 && coordinators.len() < 3, "move one of fewer than 3 replicas"),
            (moved_origin_count > 0 && origins.len() < 2, "move the only origin"),
            (!keeps_radios, "change `radios`"),
        ];
        changes.extend(rules.into_iter().filter(|&(is_unsafe, _)| is_unsafe).map(|(_, change)| change.to_owned()));
        changes
    }
}

fn count_differences<T: PartialEq>(servers: &[T], next_servers: &[T]) -> usize {
    servers.iter().zip(next_servers).filter(|(server, next_server)| server != next_server).count()
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{Scheme, VenueParameters};

    use crate::{ClusterConfig, ClusterSetup, Topology};

    type Edit = fn(&mut ClusterConfig);

    const MOVE_REPLICA: Edit = |config| config.coordinators[0].api_address = config.radios[0].address.clone();
    const MOVE_ORIGIN: Edit = |config| config.origins[0].http_address = config.radios[0].address.clone();

    fn generate_config(replica_count: usize, origin_count: usize) -> ClusterConfig {
        let venue = VenueParameters { bus_turnaround_us: 100.0, ..VenueParameters::reference(1) };
        let topology = Topology::allocate_loopback(replica_count, origin_count, venue.cell_count).unwrap();
        ClusterSetup::generate(venue, topology).unwrap().config
    }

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
            MOVE_REPLICA,
            MOVE_ORIGIN,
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
        assert_eq!(describe_unsafe_changes(&config, &[MOVE_REPLICA, MOVE_ORIGIN]), "move more than one server");
        let config = generate_config(2, 1);
        assert_eq!(describe_unsafe_changes(&config, &[MOVE_REPLICA]), "move one of fewer than 3 replicas");
        assert_eq!(describe_unsafe_changes(&config, &[MOVE_ORIGIN]), "move the only origin");
    }
}
