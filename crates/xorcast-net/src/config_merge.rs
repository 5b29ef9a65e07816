//! Merges two revisions of the cluster configuration, of which neither need descend from the other.
//!
//! A merge keeps what no change can undo: cells, origins and the later generation of keys. It takes all other settings
//! from the revision that an operator has committed last, and never combines them.

use std::time::Duration;

use futures_util::future::join_all;

use crate::{ClusterConfig, RadioConfig};

/// A radio that accepts no connection within this time counts as down.
const RADIO_CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// `settings_revision` is a comment, because version 0.3.0 rejects unknown keys.
const COMMENT_PREFIX: &str = "# Revision ";
const COMMENT_SEPARATOR: &str = " has the settings of revision ";

impl ClusterConfig {
    /// Returns a later revision that also has the changes of `other`, or `None` if this one lacks none, or if the two are
    /// of different clusters. The result is `other`, or else has a new revision of at least `min_revision`.
    pub fn merge_changes(&self, other: &Self, min_revision: u64) -> Option<Self> {
        self.check_fixed_settings(other).ok()?;
        let (earlier, later) = if self.revision < other.revision { (self, other) } else { (other, self) };
        // An operator who sets `revision = 0` for an empty cluster can edit the settings too.
        let rank_settings =
            |config: &Self| (config.get_settings_revision(), config.get_settings_revision() > config.revision);
        let (source, replaced) =
            if rank_settings(earlier) > rank_settings(later) { (earlier, later) } else { (later, earlier) };
        let mut merged = source.with_revision(later.revision);
        // Every replica has answered at its present address since the restore, and a lost move would stop it.
        merged.coordinators.clone_from(&later.coordinators);
        merged.trust = if earlier.trust.is_later_than(&later.trust) { &earlier.trust } else { &later.trust }.clone();
        merged.add_cells(replaced.venue.cell_count);
        merged
            .edit_if_valid(|config| config.origins.extend(replaced.origins.iter().skip(source.origins.len()).cloned()));
        if merged == *later {
            return (later.revision > self.revision).then_some(merged);
        }
        Some(merged.with_revision(min_revision.max(later.revision + 1)))
    }

    /// Returns these settings with the part of `merged` that cannot wait for the end of a match: its keys, its cells, and
    /// its move or addition of `movable_origin`. The result has this revision, or is `merged` if it lacks nothing of that.
    ///
    /// Even a higher rate waits, because another origin can remember that an operator has lowered it again.
    pub fn select_safe_changes(&self, merged: &Self, movable_origin: Option<usize>) -> Self {
        let mut safe = Self { trust: merged.trust.clone(), ..self.clone() };
        safe.add_cells(merged.venue.cell_count);
        if let Some(index) = movable_origin.filter(|&index| index < merged.origins.len()) {
            safe.edit_if_valid(|config| {
                config.origins.extend(merged.origins[..=index].iter().skip(self.origins.len()).cloned());
                config.origins[index] = merged.origins[index].clone();
            });
        }
        let renumbered =
            Self { revision: merged.revision, settings_revision: merged.settings_revision, ..safe.clone() };
        if renumbered == *merged { renumbered } else { safe }
    }

    /// Returns a copy with the cells and the radios of `other`.
    pub fn with_radios_of(&self, other: &Self) -> Self {
        let mut config = self.clone();
        config.add_cells(other.venue.cell_count);
        config.edit_if_valid(|config| config.radios.clone_from(&other.radios));
        config
    }

    /// Returns whether `other` has other radios, and a running one for each of its cells that has one in this revision.
    pub async fn can_use_radios_of(&self, other: &Self) -> bool {
        self.radios != other.radios && {
            let (cells, other_cells) = tokio::join!(self.probe_served_cells(), other.probe_served_cells());
            cells.iter().all(|cell| *cell >= other.venue.cell_count || other_cells.contains(cell))
        }
    }

    /// Returns whether `other` is a later revision that takes no capacity and moves no server but `movable_origin`.
    pub fn is_safe_successor(&self, other: &Self, movable_origin: Option<usize>) -> bool {
        let with_rates = Self { venue: other.venue.clone(), radios: other.radios.clone(), ..self.clone() };
        self.list_unsafe_changes(other).is_empty()
            && self.merge_changes(other, 0).as_ref() == Some(other)
            && with_rates.select_safe_changes(other, movable_origin) == *other
    }

    pub async fn has_unreachable_radio(&self) -> bool {
        self.probe_served_cells().await.len() < self.radios.iter().map(|radio| radio.cells.len()).sum()
    }

    /// Returns the cells whose radio accepts a connection.
    async fn probe_served_cells(&self) -> Vec<u32> {
        let probes = self.radios.iter().map(|RadioConfig { address, cells }| async move {
            let result = tokio::time::timeout(RADIO_CONNECT_TIMEOUT, address.connect()).await;
            if matches!(result, Ok(Ok(_))) { cells.clone() } else { 0..0 }
        });
        join_all(Vec::from_iter(probes)).await.into_iter().flatten().collect()
    }

    /// Returns a copy with `revision`, whose settings count as no later than these.
    pub fn with_revision(&self, revision: u64) -> Self {
        let settings_revision = Some(self.get_settings_revision()).filter(|&source| source != revision);
        Self { revision, settings_revision, ..self.clone() }
    }

    /// Returns the `settings_revision` of the successor `next`. A change of only the keys does not confirm the settings
    /// of a merge, which can have deferred later ones.
    pub fn select_settings_revision(&self, next: &Self) -> Option<u64> {
        let with_next_keys = Self {
            revision: next.revision,
            settings_revision: next.settings_revision,
            trust: next.trust.clone(),
            ..self.clone()
        };
        self.settings_revision
            .filter(|&source| source < self.revision && next.trust != self.trust && *next == with_next_keys)
    }

    /// Returns the revision in which an operator committed these settings.
    pub fn get_settings_revision(&self) -> u64 {
        self.settings_revision.unwrap_or(self.revision)
    }

    pub(crate) fn format_revision_comment(&self) -> String {
        format!("\n{COMMENT_PREFIX}{}{COMMENT_SEPARATOR}{}\n", self.revision, self.get_settings_revision())
    }

    /// Sets `settings_revision` from the comment in `text`, unless a client has raised `revision` since.
    pub(crate) fn read_revision_comment(&mut self, text: &str) {
        let parse_line = |line: &str| {
            let (revision, source) = line.trim().strip_prefix(COMMENT_PREFIX)?.split_once(COMMENT_SEPARATOR)?;
            (revision.parse::<u64>().ok()? >= self.revision).then_some(source.parse().ok()?)
        };
        self.settings_revision = text.lines().rev().find_map(parse_line).filter(|&source| source != self.revision);
    }

    fn add_cells(&mut self, min_cell_count: u32) {
        self.edit_if_valid(|config| {
            let first_new_cell = config.venue.cell_count;
            config.venue.cell_count = first_new_cell.max(min_cell_count);
            config.extend_last_radio(first_new_cell);
        });
    }

    /// An invalid part of a merge, such as an address that two origins would share, must not drop the other parts.
    fn edit_if_valid(&mut self, edit: impl FnOnce(&mut Self)) {
        let mut edited = self.clone();
        edit(&mut edited);
        match crate::validate_config(&edited) {
            Ok(()) => *self = edited,
            Err(error) => {
                let changes = self.list_changes(&edited).join(", ");
                tracing::warn!(changes, %error, "cannot merge a change of another revision of the configuration");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rollout::tests::generate_config;
    use crate::{ClusterSetup, OriginConfig};

    fn change_config(previous: &ClusterConfig, revision: u64, edit: impl Fn(&mut ClusterConfig)) -> ClusterConfig {
        let mut config = ClusterConfig { revision, settings_revision: None, ..previous.clone() };
        edit(&mut config);
        config
    }

    fn create_origin(host: &str) -> OriginConfig {
        let [fetch_address, http_address] = [1, 2].map(|port| format!("{host}:{port}").parse().unwrap());
        OriginConfig { fetch_address, http_address }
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
    fn merge_keeps_the_last_settings_and_every_cell_and_origin() {
        let base = generate_config(3, 2);
        let lost = change_config(&base, 2, |config| {
            config.venue.origin_mbit_s = 2.0;
            config.origins.push(create_origin("added"));
            config.add_cells(41);
        });
        let restored = change_config(&base, 100, |config| config.venue.origin_mbit_s = 3.0);
        let actual = restored.merge_changes(&lost, 100).unwrap();
        let mut expected = ClusterConfig { revision: 101, settings_revision: Some(100), ..lost.clone() };
        expected.venue.origin_mbit_s = 3.0;
        assert_eq!((&actual, actual.venue.cell_count), (&expected, 41));
        assert_eq!(lost.merge_changes(&restored, 100), Some(expected));
        assert_eq!([lost, restored].map(|other| actual.merge_changes(&other, 100)), [None, None]);
    }

    #[test]
    fn merge_ignores_a_lost_move_of_a_replica() {
        let base = generate_config(3, 2);
        let lost = change_config(&base, 2, |config| {
            config.coordinators[0].api_address.host = "moved".into();
            config.venue.origin_mbit_s = 2.0;
        });
        let merged = base.with_revision(100).merge_changes(&lost, 100).unwrap();
        assert_eq!((merged.coordinators, merged.venue), (base.coordinators, lost.venue));
    }

    #[test]
    fn undone_setting_stays_undone_in_either_order_of_origins() {
        let base = generate_config(3, 2);
        let changed = change_config(&base, 1, |config| config.venue.origin_mbit_s = 2.0);
        let undone = change_config(&base, 2, |_| {});
        for origins in [[&changed, &undone], [&undone, &changed]] {
            let merge = |config: ClusterConfig, other| config.merge_changes(other, 100).unwrap_or(config);
            assert_eq!(origins.into_iter().fold(base.with_revision(100), merge).venue, base.venue);
        }
    }

    #[test]
    fn settings_revision_is_a_comment_that_a_raised_revision_invalidates() {
        let config = change_config(&generate_config(3, 2), 2, |_| {}).with_revision(100);
        let text = config.to_toml();
        assert_eq!(ClusterConfig::parse(&text).unwrap(), config);
        let mut keys = Vec::from_iter(text.parse::<toml::Table>().unwrap().keys().cloned());
        keys.sort();
        assert_eq!(keys, ["coordinators", "emulate_control_rtt", "origins", "radios", "revision", "trust", "venue"]);
        let raised = ClusterConfig::parse(&text.replace("revision = 100", "revision = 101")).unwrap();
        assert_eq!(raised.settings_revision, None);
    }

    #[test]
    fn safe_changes_take_no_capacity_and_stop_no_server() {
        let base = generate_config(3, 2);
        let raised = change_config(&base, 1, |config| config.venue.origin_mbit_s *= 2.0);
        assert_eq!(base.select_safe_changes(&raised, None), base);
        let expected = change_config(&base, base.revision, |config| {
            config.origins[1] = create_origin("returned");
            config.add_cells(41);
        });
        let edits: [fn(&mut ClusterConfig); _] = [
            |config| config.venue.origin_mbit_s /= 2.0,
            |config| config.origins[0] = create_origin("moved"),
            |config| config.origins.push(create_origin("added")),
            |config| config.radios[0].address.host = "moved".into(),
            |config| config.coordinators[0].api_address.host = "moved".into(),
        ];
        for edit in edits {
            assert_eq!(base.select_safe_changes(&change_config(&expected, 1, edit), Some(1)), expected);
        }
    }

    /// See journal/bugs/live-merge-ignores-added-origin.md.
    #[test]
    fn safe_changes_include_the_addition_of_the_returning_origin() {
        let base = generate_config(3, 1);
        let lost = change_config(&base, 2, |config| config.origins.push(create_origin("added")));
        let safe = base.select_safe_changes(&base.merge_changes(&lost, 100).unwrap(), Some(1));
        assert_eq!(safe.origins, lost.origins, "known bug: a safe merge omits the returning origin");
    }

    /// See journal/bugs/live-merge-revives-replaced-cap.md.
    #[test]
    fn safe_changes_omit_a_cap_that_an_omitted_revision_has_replaced() {
        let base = generate_config(3, 2);
        let raised = change_config(&base, 2, |config| config.venue.origin_mbit_s *= 2.0);
        let lowered = change_config(&base, 3, |config| config.venue.origin_mbit_s /= 2.0);
        let merge_safely = |config: ClusterConfig, other| match config.merge_changes(other, 100) {
            Some(merged) => config.select_safe_changes(&merged, None).with_revision(100.max(config.revision + 1)),
            None => config,
        };
        let actual = [&lowered, &raised].into_iter().fold(base.clone(), merge_safely).venue.origin_mbit_s;
        assert!(actual <= base.venue.origin_mbit_s, "known bug: a safe merge applies a replaced cap");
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
    fn conflicting_address_drops_no_other_change() {
        let base = ClusterSetup::generate_successor(&generate_config(3, 2)).unwrap().config;
        let lost = change_config(&base, 2, |config| {
            config.origins.push(create_origin("spare"));
            config.trust = config.trust.without_previous_keys();
            config.add_cells(41);
        });
        let restored = change_config(&base, 100, |config| config.origins[0] = create_origin("spare"));
        let merged = restored.merge_changes(&lost, 100).unwrap();
        assert_eq!((merged.trust, merged.venue.cell_count, merged.origins), (lost.trust, 41, restored.origins));
    }

    #[tokio::test]
    async fn overwritten_changes_stay_stored_across_later_revisions() {
        let (directory, base) = (tempfile::tempdir().unwrap(), generate_config(3, 2));
        let lost = change_config(&base, 2, |config| config.add_cells(41));
        let first = change_config(&base, 100, |config| config.venue.origin_mbit_s = 2.0);
        let second = change_config(&first, 101, |config| config.venue.origin_mbit_s = 3.0);
        first.save_latest_with_retries(&lost, directory.path()).await;
        second.save_latest_with_retries(&first, directory.path()).await;
        let venue = second.load_stored_changes(directory.path()).unwrap().venue;
        assert_eq!((venue.cell_count, venue.origin_mbit_s), (41, 3.0));
    }
}
