//! The settings that a running server can follow, and those that need a restart.

use xorcast_proto::VenueParameters;

use crate::ClusterConfig;

impl ClusterConfig {
    /// Returns whether a server that runs with this configuration must restart to apply `next`. It follows higher rates,
    /// the forecast of requests and the addresses of other servers while it runs.
    pub fn needs_restart(&self, next: &Self) -> bool {
        self.with_live_settings_of(next).describe_differences(next, "").is_some()
    }

    pub fn differs_only_in_addresses(&self, next: &Self) -> bool {
        let Self { revision, coordinators, origins, radios, .. } = self.clone();
        self.describe_differences(next, "").is_none()
            && *self == Self { revision, coordinators, origins, radios, ..next.clone() }
    }

    fn with_live_settings_of(&self, next: &Self) -> Self {
        let venue = VenueParameters {
            // A venue without a bus has other reserves.
            bus_mbit_s: if self.venue.bus_mbit_s > 0.0 {
                self.venue.bus_mbit_s.max(next.venue.bus_mbit_s)
            } else {
                0.0
            },
            origin_mbit_s: self.venue.origin_mbit_s.max(next.venue.origin_mbit_s),
            forecast_request_share: next.venue.forecast_request_share,
            forecast_burst_s: next.venue.forecast_burst_s,
            ..self.venue.clone()
        };
        Self { venue, ..self.clone() }
    }

    /// Describes each change to `next` that restarts a server or reconnects phones, such as "lower `venue.bus_mbit_s`".
    /// Moves of replicas and origins depend on which servers run.
    pub fn list_unsafe_changes(&self, next: &Self) -> Vec<String> {
        // The pattern is exhaustive, so a new field does not compile without a rule.
        let Self {
            revision: _,
            trust,
            emulate_control_rtt,
            replicas_per_phone,
            venue,
            min_phone_version,
            coordinators,
            origins,
            radios,
            // Only new connections of phones use them.
            advertised: _,
            fill_base_url: _,
            fill_ca_certificate: _,
            // Only offline plays use it, and they have no deadline.
            max_offline_age_s: _,
        } = self;
        let get_verb = |key: &str| match key {
            "venue.bus_mbit_s" if next.venue.bus_mbit_s < venue.bus_mbit_s => "lower",
            "venue.origin_mbit_s" => "lower",
            _ => "change",
        };
        let next_settings = next.list_replicated_settings();
        let mut changes: Vec<_> = (self.with_live_settings_of(next).list_replicated_settings().into_iter())
            .filter(|(key, value)| key.starts_with("venue.") && next_settings[key] != *value)
            .map(|(key, _)| format!("{} `{key}`", get_verb(&key)))
            .collect();
        let rules = [
            (next.trust != *trust, "change the keys"),
            (next.emulate_control_rtt != *emulate_control_rtt, "change `emulate_control_rtt`"),
            (next.replicas_per_phone != *replicas_per_phone, "change `replicas_per_phone`"),
            (next.min_phone_version != *min_phone_version, "change `min_phone_version`"),
            (next.coordinators.len() != coordinators.len(), "add a replica"),
            (next.origins.len() != origins.len(), "add an origin"),
            (next.radios != *radios, "change `radios`"),
        ];
        changes.extend(rules.into_iter().filter(|&(is_unsafe, _)| is_unsafe).map(|(_, change)| change.to_owned()));
        changes
    }
}
