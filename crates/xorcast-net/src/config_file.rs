//! Configuration files, and the copy that a node keeps of the latest revision.

use std::path::Path;

use serde::de::DeserializeOwned;
use xorcast_config::{ClusterConfig, ConfigError, InvalidSetting, parse_toml};

use crate::replace_file;

/// File name of a node's copy within its data directory.
const LATEST_CONFIG_FILE: &str = "latest-cluster.toml";

/// The files of a [`ClusterConfig`].
pub trait ConfigFile: Sized {
    /// Reads and validates the file at `path`.
    fn load(path: &Path) -> Result<Self, ConfigError>;

    /// Like [`Self::load`], with [`ClusterConfig::parse_for_phone`].
    fn load_for_phone(path: &Path) -> Result<Self, ConfigError>;

    /// Writes the configuration to `path`, replacing any file there atomically.
    fn save(&self, path: &Path) -> Result<(), ConfigError>;

    /// Returns the copy in `data_directory` if that is a later revision, and otherwise this configuration.
    fn load_latest(&self, data_directory: &Path) -> Self;

    /// Stores the copy that [`Self::load_latest`] reads.
    fn save_latest(&self, data_directory: &Path) -> Result<(), ConfigError>;
}

impl ConfigFile for ClusterConfig {
    fn load(path: &Path) -> Result<Self, ConfigError> {
        parse_file(path, Self::parse)
    }

    fn load_for_phone(path: &Path) -> Result<Self, ConfigError> {
        parse_file(path, Self::parse_for_phone)
    }

    fn save(&self, path: &Path) -> Result<(), ConfigError> {
        replace_file(path, &self.to_toml(), 0o644)
    }

    fn load_latest(&self, data_directory: &Path) -> Self {
        let copy = load_copy(&data_directory.join(LATEST_CONFIG_FILE));
        copy.filter(|copy| self.is_superseded_by(copy)).unwrap_or_else(|| self.clone())
    }

    fn save_latest(&self, data_directory: &Path) -> Result<(), ConfigError> {
        self.save(&data_directory.join(LATEST_CONFIG_FILE))
    }
}

fn load_copy(path: &Path) -> Option<ClusterConfig> {
    let result = path.exists().then(|| parse_file(path, ClusterConfig::parse_known_keys))?;
    result.inspect_err(|error| tracing::warn!(%error, "ignoring the stored configuration")).ok()
}

pub fn load_toml<T: DeserializeOwned>(
    path: &Path,
    validate: impl FnOnce(&T) -> Result<(), InvalidSetting>,
) -> Result<T, ConfigError> {
    parse_file(path, |text| parse_toml(text, validate))
}

fn parse_file<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, ConfigError>) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path).map_err(ConfigError::from_io(path))?;
    parse(&text).map_err(|cause| ConfigError::File { path: path.to_owned(), cause: Box::new(cause) })
}
