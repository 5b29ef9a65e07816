//! The committed cluster configuration, and the signatures that a rotation of the origins' key replaces.

use std::sync::Arc;

use xorcast_proto::{ContentId, Manifest, Signed};

use super::VenueState;
use crate::{CommandError, StoredConfig};

impl VenueState {
    pub fn get_config(&self) -> &StoredConfig {
        &self.config
    }

    /// Lists the manifests of all known versions, retired ones included.
    pub fn list_manifests(&self) -> impl Iterator<Item = (ContentId, &Signed<Manifest>)> {
        self.catalog.versions.iter().map(|(&content, entry)| (content, &*entry.version.manifest))
    }

    pub(super) fn set_config(&mut self, config: &StoredConfig, needs_allocation: bool) -> Result<(), CommandError> {
        if config.revision > self.config.revision {
            self.config = config.clone();
            self.catalog.revision += u64::from(needs_allocation);
        }
        if self.config == *config { Ok(()) } else { Err(CommandError::StaleConfig { revision: self.config.revision }) }
    }

    pub(super) fn replace_signatures(&mut self, manifests: &[(ContentId, Signed<Manifest>)]) {
        for (content, signed) in manifests {
            let manifest = self.catalog.versions.get_mut(content).map(|entry| &mut entry.version.manifest);
            if let Some(manifest) = manifest.filter(|manifest| manifest.payload == signed.payload) {
                *manifest = Arc::new(signed.clone());
            }
        }
    }
}
