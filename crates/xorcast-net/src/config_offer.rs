//! The configuration that a replica offers a phone, and what the phone takes from it.
//!
//! A restore can lose the revision that a phone runs. The phone then takes the cluster's settings under its own revision
//! number, so that no revision between the two replaces the radios, which follow only later revisions themselves.

use crate::{ClusterConfig, ConfigError, RadioConfig, TrustAnchors};

/// Begins the first line of an offer, which TOML ignores.
const LOSS_PREFIX: &str = "# A restore has lost any later revision below ";

impl ClusterConfig {
    /// Returns the text for a phone. The revisions between this one and `lost_revision_end` are not in effect.
    pub fn format_offer(&self, lost_revision_end: Option<u64>) -> String {
        lost_revision_end.map(|end| format!("{LOSS_PREFIX}{end}\n")).unwrap_or_default() + &self.to_toml()
    }

    fn is_declared_lost(&self, offered: &Self, text: &str) -> bool {
        let lost_revision_end = text.lines().next().and_then(|line| line.strip_prefix(LOSS_PREFIX)?.parse().ok());
        (offered.revision + 1..lost_revision_end.unwrap_or(0)).contains(&self.revision)
    }

    /// Returns the radios of the offer `text` if it declares this revision lost. A radio can run at either address.
    pub fn find_restored_radios(&self, text: &str) -> Option<Vec<RadioConfig>> {
        let offered = text.starts_with(LOSS_PREFIX).then(|| Self::parse_for_phone(text))?.ok()?;
        (self.is_declared_lost(&offered, text) && self.check_fixed_settings(&offered).is_ok()).then_some(offered.radios)
    }

    /// Returns what a phone with this configuration runs after a replica has offered `text`.
    pub fn apply_offer(&self, text: &str) -> Result<Self, ConfigError> {
        let mut offered = Self::parse_for_phone(text)?;
        // A merge can still recover a quota that a restore has lost, but not the pieces that the phone would evict.
        if offered.get_settings_revision() <= self.get_settings_revision() {
            offered.venue.typical_quota_bytes = offered.venue.typical_quota_bytes.max(self.venue.typical_quota_bytes);
        }
        let is_lost = self.is_declared_lost(&offered, text);
        let is_recovered = offered.revision == self.revision && self.settings_revision.is_some();
        Ok(if self.check_fixed_settings(&offered).is_err() {
            self.clone()
        } else if offered.revision > self.revision || (is_recovered && self.revision > 0) {
            offered
        } else if is_lost {
            // The phone trusts no retired key again, except the one that has signed the restored manifests.
            let trust = if self.trust.is_later_than(&offered.trust) { &self.trust } else { &offered.trust }.clone();
            let trust = TrustAnchors { origin_key: offered.trust.origin_key, ..trust };
            Self { trust, ..offered.with_radios_of(self).with_revision(self.revision) }
        } else {
            self.clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterSetup;
    use crate::rollout::tests::generate_config;

    fn generate_revisions() -> (ClusterConfig, ClusterConfig) {
        let restored = ClusterSetup::generate_successor(&generate_config(3, 2)).unwrap().config;
        let mut lost = ClusterConfig { revision: 9, trust: restored.trust.without_previous_keys(), ..restored.clone() };
        lost.origins[0].fetch_address.host = "moved".into();
        lost.radios[0].address.host = "moved".into();
        (restored, lost)
    }

    #[test]
    fn phone_ignores_the_earlier_revision_of_a_lagging_replica() {
        let (earlier, later) = generate_revisions();
        for lost_revision_end in [None, Some(later.revision)] {
            assert_eq!(later.apply_offer(&earlier.format_offer(lost_revision_end)).unwrap(), later);
        }
    }

    #[test]
    fn phone_keeps_the_radios_and_the_retirement_of_a_lost_revision_and_follows_its_recovery() {
        let (restored, lost) = generate_revisions();
        let offer = restored.format_offer(Some(100));
        let actual = lost.apply_offer(&offer).unwrap();
        assert_eq!((&actual.origins, &actual.radios), (&restored.origins, &lost.radios));
        assert_eq!(actual.trust, restored.trust.with_partial_retirement());
        let reloaded = ClusterConfig::parse(&actual.to_toml()).unwrap();
        assert_eq!(reloaded.apply_offer(&offer).unwrap(), actual);
        assert_eq!(reloaded.apply_offer(&lost.format_offer(None)).unwrap(), lost);
    }

    /// journal/bugs/restore-shrinks-phone-quota.md
    #[test]
    fn only_later_settings_lower_the_quota_of_a_phone() {
        let (restored, mut lost) = generate_revisions();
        lost.venue.typical_quota_bytes *= 3;
        let offers = [
            (restored.format_offer(Some(100)), &lost),
            (restored.with_revision(100).format_offer(None), &lost),
            (restored.with_revision(100).format_offer(None), &lost),
            (ClusterConfig { revision: 101, ..restored.clone() }.format_offer(None), &restored),
        ];
        let mut actual = lost.clone();
        for (index, (offer, expected)) in offers.iter().enumerate() {
            actual = ClusterConfig::parse(&actual.apply_offer(offer).unwrap().to_toml()).unwrap();
            assert_eq!(actual.venue.typical_quota_bytes, expected.venue.typical_quota_bytes, "offer {index}");
        }
    }
}
