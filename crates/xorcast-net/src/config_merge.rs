//! Merges two revisions of the cluster configuration, of which neither need descend from the other.
//!
//! After a restore, a change of the configuration gets a higher revision than the lost changes that a stopped origin
//! remembers. So each setting has the revision of its own last change, and a merge keeps the later value of each.

use std::collections::BTreeMap;

use toml::{Table, Value};

use crate::ClusterConfig;

const OPTIONAL_KEY: &str = "replicas_per_phone";
const TRUST_KEY: &str = "trust";

impl ClusterConfig {
    /// Sets `setting_revisions` for a change from `previous`. Call it once `revision` is final.
    pub fn record_changes(&mut self, previous: &Self) {
        let mut base = previous.clone();
        // The extension of a radio follows from `venue.cell_count`, and must not override a move of that radio.
        base.set_cell_count(self.venue.cell_count);
        base.venue.cell_count = previous.venue.cell_count;
        let base_settings = base.split_settings();
        let mut settings = self.split_settings();
        // The keys themselves show the order of their generations.
        settings.remove(TRUST_KEY);
        self.setting_revisions = base.setting_revisions;
        for (key, _) in settings.into_iter().filter(|(key, value)| base_settings.get(key) != Some(value)) {
            let revision = self.setting_revisions.entry(key).or_default();
            // `revision` starts again at 0 in an empty cluster.
            *revision = self.revision.max(revision.saturating_add(1));
        }
    }

    /// Returns a later revision that also has the changes of `other`, or `None` if this one lacks none, or if the two are
    /// of different clusters. The result is `other`, or else has a new revision of at least `min_revision`.
    pub fn merge_changes(&self, other: &Self, min_revision: u64) -> Option<Self> {
        self.check_fixed_settings(other).ok()?;
        let (earlier, later) = if self.revision < other.revision { (self, other) } else { (other, self) };
        let merged = later.combine_settings(earlier).unwrap_or_else(|error| {
            let (earlier_revision, changes) = (earlier.revision, later.list_changes(earlier).join(", "));
            tracing::warn!(earlier_revision, changes, %error, "cannot merge an earlier revision of the configuration");
            later.clone()
        });
        if merged.split_settings() == later.split_settings() {
            return (later.revision > self.revision).then(|| later.clone());
        }
        Some(Self { revision: min_revision.max(later.revision + 1), ..merged })
    }

    fn get_setting_revision(&self, key: &str) -> u64 {
        self.setting_revisions.get(key).copied().unwrap_or_default()
    }

    fn set_cell_count(&mut self, cell_count: u32) {
        let first_new_cell = std::mem::replace(&mut self.venue.cell_count, cell_count);
        self.extend_last_radio(first_new_cell);
    }

    /// Takes the settings that `earlier` has changed last. Cells and origins cannot be removed, so all are kept.
    fn combine_settings(&self, earlier: &Self) -> Result<Self, Box<dyn std::error::Error>> {
        let cell_count = self.venue.cell_count.max(earlier.venue.cell_count);
        let [mut settings, earlier_settings] = [self, earlier].map(|config| {
            let mut config = config.clone();
            config.set_cell_count(cell_count);
            config.split_settings()
        });
        // An operator who sets `revision = 0` for an empty cluster can edit `[venue]` too, which records no change.
        let is_reset = earlier.setting_revisions.values().any(|&revision| revision > earlier.revision);
        for (key, value) in earlier_settings {
            let order = earlier.get_setting_revision(&key).cmp(&self.get_setting_revision(&key));
            let is_later = match key.as_str() {
                TRUST_KEY => earlier.trust.is_later_than(&self.trust),
                _ => order.is_gt() || (order.is_eq() && is_reset && key.starts_with("venue.")),
            };
            if is_later || !settings.contains_key(&key) {
                settings.insert(key, value);
            }
        }
        let mut config = self.join_settings(settings)?;
        for (key, &revision) in &earlier.setting_revisions {
            config.setting_revisions.insert(key.clone(), revision.max(self.get_setting_revision(key)));
        }
        Ok(config)
    }

    /// Lists the units of a merge. The replicas' addresses are none: every replica has answered at its present address
    /// since the restore, and a lost move would stop it.
    fn split_settings(&self) -> BTreeMap<String, Value> {
        let mut settings = BTreeMap::new();
        for (key, value) in Table::try_from(self).expect("configuration types are representable in TOML") {
            match (key.as_str(), value) {
                ("revision" | "setting_revisions" | "coordinators", _) => {}
                ("venue", Value::Table(venue)) => {
                    settings.extend(venue.into_iter().map(|(name, value)| (format!("venue.{name}"), value)))
                }
                ("origins", Value::Array(origins)) => {
                    settings.extend((0..).zip(origins).map(|(index, value)| (format!("origins.{index}"), value)))
                }
                (_, value) => drop(settings.insert(key, value)),
            }
        }
        // TOML has no null.
        settings.entry(OPTIONAL_KEY.to_owned()).or_insert(Value::Boolean(false));
        settings
    }

    /// Inverts [`Self::split_settings`], and validates the combination.
    fn join_settings(&self, mut settings: BTreeMap<String, Value>) -> Result<Self, Box<dyn std::error::Error>> {
        let (mut table, mut venue) = (Table::try_from(self)?, Table::new());
        let origins = Vec::from_iter((0..).map_while(|index| settings.remove(&format!("origins.{index}"))));
        for (key, value) in settings {
            match key.strip_prefix("venue.") {
                Some(name) => venue.insert(name.to_owned(), value),
                None if key == OPTIONAL_KEY && value.is_bool() => table.remove(&key),
                None => table.insert(key, value),
            };
        }
        table.extend([("venue".to_owned(), venue.into()), ("origins".to_owned(), origins.into())]);
        Ok(Self::parse(&toml::to_string(&table)?)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterSetup;
    use crate::rollout::tests::generate_config;

    fn change_config(previous: &ClusterConfig, revision: u64, edit: impl Fn(&mut ClusterConfig)) -> ClusterConfig {
        let mut config = ClusterConfig { revision, ..previous.clone() };
        edit(&mut config);
        config.record_changes(previous);
        config
    }

    #[test]
    fn descendant_needs_no_further_revision() {
        let first = change_config(&generate_config(3, 2), 2, |config| config.replicas_per_phone = Some(2));
        let second = change_config(&first, 3, |config| config.replicas_per_phone = None);
        assert_eq!(second.merge_changes(&first, 100), None);
        assert_eq!(first.merge_changes(&second, 100), Some(second));
        assert_eq!(generate_config(3, 2).merge_changes(&first, 100), None);
    }

    #[test]
    fn merge_keeps_the_last_change_of_each_setting_and_every_cell_and_origin() {
        let base = generate_config(3, 2);
        let lost = change_config(&base, 2, |config| {
            (config.venue.bus_mbit_s, config.venue.origin_mbit_s, config.replicas_per_phone) = (1.0, 2.0, Some(2));
            config.origins.push(config.origins[0].clone());
            config.origins[0].http_address.host = "moved".into();
            config.origins[0].fetch_address.host = "moved".into();
            config.radios[0].address.host = "moved".into();
            config.coordinators[0].api_address.host = "moved".into();
        });
        let restored = change_config(&base, 100, |config| {
            config.venue.origin_mbit_s = 3.0;
            config.set_cell_count(41);
        });
        let actual = restored.merge_changes(&lost, 100).unwrap();
        let mut expected = ClusterConfig { revision: 101, coordinators: base.coordinators, ..lost.clone() };
        expected.setting_revisions.extend(restored.setting_revisions.clone());
        expected.venue.origin_mbit_s = 3.0;
        expected.set_cell_count(41);
        assert_eq!(actual, expected);
        assert_eq!(lost.merge_changes(&restored, 100), Some(expected));
        assert_eq!([lost, restored].map(|other| actual.merge_changes(&other, 100)), [None, None]);
    }

    #[test]
    fn rotation_and_retirement_of_an_earlier_revision_are_kept() {
        let base = generate_config(3, 2);
        let rotating = ClusterSetup::generate_successor(&base).unwrap().config;
        assert_eq!(
            ClusterConfig { revision: 100, ..base }.merge_changes(&rotating, 100).unwrap().trust,
            rotating.trust
        );
        let retired = ClusterConfig { revision: 2, trust: rotating.trust.without_previous_keys(), ..rotating.clone() };
        let restored = change_config(&rotating, 100, |config| config.venue.bus_mbit_s = 1.0);
        assert_eq!(restored.merge_changes(&retired, 100).unwrap().trust, retired.trust);
        let partial = ClusterConfig { trust: restored.trust.with_partial_retirement(), ..restored };
        assert_eq!(partial.merge_changes(&retired, 100).unwrap().trust, retired.trust);
        assert_eq!(partial.merge_changes(&rotating, 100), None);
    }

    #[test]
    fn invalid_combination_leaves_the_later_revision() {
        let base = generate_config(3, 2);
        let [lost, restored] = [(0, 2), (1, 100)].map(|(index, revision)| {
            change_config(&base, revision, |config| config.origins[index].http_address = "moved:1".parse().unwrap())
        });
        assert_eq!(restored.merge_changes(&lost, 100), None);
    }

    #[tokio::test]
    async fn overwritten_changes_stay_stored_across_later_revisions() {
        let (directory, base) = (tempfile::tempdir().unwrap(), generate_config(3, 2));
        let lost = change_config(&base, 2, |config| config.venue.bus_mbit_s = 1.0);
        let first = change_config(&base, 100, |config| config.venue.origin_mbit_s = 2.0);
        let second = change_config(&first, 101, |config| config.venue.origin_mbit_s = 3.0);
        first.save_latest_with_retries(&lost, directory.path()).await;
        second.save_latest_with_retries(&first, directory.path()).await;
        let venue = second.load_stored_changes(directory.path()).unwrap().venue;
        assert_eq!((venue.bus_mbit_s, venue.origin_mbit_s), (1.0, 3.0));
    }
}
