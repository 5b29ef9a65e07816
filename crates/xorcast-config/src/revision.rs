//! Revisions of the cluster configuration, and how they may differ.

use std::collections::BTreeMap;

use toml::Value;

use crate::{ClusterConfig, InvalidSetting, ServerId, ServerRole, check_setting};

impl ClusterConfig {
    /// Describes the settings on which nodes must agree and that differ in `other`, or returns `None`.
    /// Addresses are not compared, because a node can reach another through a proxy.
    pub fn describe_differences(&self, other: &Self, other_name: &str) -> Option<String> {
        if self == other {
            return None;
        }
        let (own_settings, other_settings) = (self.list_replicated_settings(), other.list_replicated_settings());
        let describe_setting =
            |(key, own_value): (&String, &String)| match other_settings.get(key).map_or("absent", String::as_str) {
                other_value if other_value == own_value => None,
                _ if key.starts_with("trust.") => Some(format!("`{key}` is another one in {other_name}")),
                other_value => Some(format!("`{key}` is {own_value}, but {other_value} in {other_name}")),
            };
        let differences: Vec<_> = own_settings.iter().filter_map(describe_setting).collect();
        (!differences.is_empty()).then(|| differences.join("; "))
    }

    /// Describes each change to `next`, such as "`venue.bus_mbit_s` from 1600.0 to 1200.0".
    pub fn list_changes(&self, next: &Self) -> Vec<String> {
        let list_settings = |config: &Self| {
            let mut settings = config.list_replicated_settings();
            settings.insert("replicas_per_phone".to_owned(), format!("{:?}", config.replicas_per_phone));
            settings.insert("emulate_control_rtt".to_owned(), config.emulate_control_rtt.to_string());
            settings.insert("max_offline_age_s".to_owned(), config.max_offline_age_s.to_string());
            let base_url = config.fill_base_url.as_ref().map_or("none".to_owned(), ToString::to_string);
            settings.insert("fill_base_url".to_owned(), base_url);
            settings.insert("fill_ca_certificate".to_owned(), config.fill_ca_certificate.clone().unwrap_or_default());
            settings.insert("radios".to_owned(), format!("a list of {}", config.radios.len()));
            for (name, addresses) in [("venue", &config.advertised.venue), ("public", &config.advertised.public)] {
                let addresses = Vec::from_iter(addresses.iter().map(ToString::to_string));
                settings.insert(format!("advertised.{name}"), format!("{addresses:?}"));
            }
            for role in [ServerRole::Coordinator, ServerRole::Origin, ServerRole::Radio] {
                let address_lists = (0..).map(|index| config.list_addresses(role, index));
                for (index, addresses) in address_lists.take_while(|addresses| !addresses.is_empty()).enumerate() {
                    let addresses = Vec::from_iter(addresses.iter().map(ToString::to_string));
                    settings.insert(ServerId { role, index }.to_string(), addresses.join(" "));
                }
            }
            for (index, radio) in config.radios.iter().enumerate() {
                settings.insert(format!("radios.{index}.cells"), format!("{:?}", radio.cells));
            }
            settings
        };
        let settings = list_settings(self);
        let describe_change = |(key, value): (String, String)| match settings.get(&key) {
            Some(previous) if *previous == value => None,
            _ if key.ends_with("ca_certificate") => Some(format!("`{key}`")),
            Some(previous) => Some(format!("`{key}` from {previous} to {value}")),
            None => Some(format!("`{key}` to {value}")),
        };
        list_settings(next).into_iter().filter_map(describe_change).collect()
    }

    pub(crate) fn list_replicated_settings(&self) -> BTreeMap<String, String> {
        let mut settings = BTreeMap::from([
            ("coordinators".to_owned(), format!("a list of {}", self.coordinators.len())),
            ("origins".to_owned(), format!("a list of {}", self.origins.len())),
            ("min_phone_version".to_owned(), self.min_phone_version.to_string()),
        ]);
        let trust = crate::TrustAnchors { cluster_id: Some(self.get_cluster_id()), ..self.trust.clone() };
        let mut values =
            vec![("venue".to_owned(), Value::try_from(&self.venue)), ("trust".into(), Value::try_from(trust))];
        while let Some((key, value)) = values.pop() {
            match value.expect("configuration types are representable in TOML") {
                Value::Table(table) => {
                    values.extend(table.into_iter().map(|(name, value)| (format!("{key}.{name}"), Ok(value))))
                }
                value => drop(settings.insert(key, value.to_string())),
            }
        }
        settings
    }

    /// Checks what holds between any revision of a cluster and a later one.
    pub(crate) fn check_fixed_settings(&self, next: &Self) -> Result<(), InvalidSetting> {
        let (cluster_id, next_id) = (self.get_cluster_id(), next.get_cluster_id());
        check_setting(next_id == cluster_id, "trust", "that of another cluster", "that of this cluster")?;
        let [geometry, next_geometry] = [self, next].map(|config| format!("{:?}", config.venue.geometry));
        let expected = format_args!("{geometry}, because stored pieces depend on it");
        check_setting(next_geometry == geometry, "venue.geometry", &next_geometry, expected)?;
        let (count, next_count) = (self.coordinators.len(), next.coordinators.len());
        let expected = format_args!("at least {count}, because a replica can move but not leave");
        check_setting(next_count >= count, "coordinators", format_args!("a list of {next_count}"), expected)
    }

    /// Checks that a running cluster can change from this configuration to `next`.
    pub fn validate_successor(&self, next: &Self) -> Result<(), InvalidSetting> {
        self.check_fixed_settings(next)?;
        let (count, next_count) = (self.origins.len(), next.origins.len());
        let expected = format_args!("at least {count}, because an origin can move but not leave");
        check_setting(next_count >= count, "origins", format_args!("a list of {next_count}"), expected)?;
        let (count, next_count) = (self.venue.cell_count, next.venue.cell_count);
        let expected = format_args!("at least {count}, because seats and tickets name the cells");
        check_setting(next_count >= count, "venue.cell_count", next_count, expected)
    }

    /// A later revision can have fewer cells or origins, if a restore has lost their addition.
    pub fn is_superseded_by(&self, other: &Self) -> bool {
        other.revision > self.revision && self.check_fixed_settings(other).is_ok()
    }

    /// Gives the cells from `first_new_cell` on to the radio of the cell before it.
    pub fn extend_last_radio(&mut self, first_new_cell: u32) {
        if let Some(radio) = self.radios.iter_mut().find(|radio| radio.cells.end == first_new_cell) {
            radio.cells.end = self.venue.cell_count;
        }
    }
}
