//! The cluster configuration. It holds no secret, so every node and every phone can have a copy.

use std::fs::{File, Permissions};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_coding::VerifyingKey;
use xorcast_proto::{CellId, ReleaseVersion, ReplicaIndex, VenueParameters, list_successors};

use crate::redaction::describe_toml_error;
use crate::{Address, AdvertisedAddresses, BaseUrl, InvalidSetting, ServerRole, validate_config};

/// Three quarters of a common limit of 20,000 open files.
const DEFAULT_CONNECTIONS_PER_REPLICA: usize = 15_000;

/// File name of the cluster configuration within the directory that `xorcast init` creates.
pub const CONFIG_FILE: &str = "cluster.toml";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// Counts the changes that the cluster has committed. Every node follows the highest revision that it learns of.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub revision: u64,
    /// Makes phones add `venue.control_rtt_ms` to their connections. For tests on a network without that latency.
    #[serde(default)]
    pub emulate_control_rtt: bool,
    /// A phone connects to only this many replicas while it reaches any of them: its cell's default planner and first
    /// standbys. [`Self::count_phone_replicas`] has the default.
    #[serde(default)]
    pub replicas_per_phone: Option<usize>,
    /// The replicas refuse phones with an earlier version of the library.
    #[serde(default, skip_serializing_if = "ReleaseVersion::is_zero")]
    pub min_phone_version: ReleaseVersion,
    /// An offline play is refused this long after the phone's last confirmed listing. 0 refuses every one.
    #[serde(default = "get_default_offline_age_s", skip_serializing_if = "is_default_offline_age")]
    pub max_offline_age_s: u64,
    /// Phones fill through this CDN in the placement phase, and otherwise from the origins.
    #[serde(default)]
    pub fill_base_url: Option<BaseUrl>,
    /// The CDN's certificate authority in PEM, unless it is a public one.
    #[serde(default)]
    pub fill_ca_certificate: Option<String>,
    pub venue: VenueParameters,
    /// Indexed by `ReplicaIndex`.
    pub coordinators: Vec<CoordinatorConfig>,
    pub origins: Vec<OriginConfig>,
    /// The simulated buses. Empty in a venue with another radio back end.
    #[serde(default)]
    pub radios: Vec<RadioConfig>,
    #[serde(default, skip_serializing_if = "AdvertisedAddresses::is_default")]
    pub advertised: AdvertisedAddresses,
    pub trust: TrustAnchors,
}

/// A day covers the trip between an overnight fill and the match.
pub(crate) fn get_default_offline_age_s() -> u64 {
    24 * 3600
}

fn is_default_offline_age(age_s: &u64) -> bool {
    *age_s == get_default_offline_age_s()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// Framed messages from phones.
    pub phone_address: Address,
    /// Framed messages from other replicas, over mutual TLS.
    pub peer_address: Address,
    /// The HTTPS API and the dashboard.
    pub api_address: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OriginConfig {
    /// Framed messages from phones.
    pub fetch_address: Address,
    /// HTTPS: publishing and fills.
    pub http_address: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioConfig {
    pub address: Address,
    /// The cells that this process simulates; `end` is exclusive.
    pub cells: Range<u32>,
}

/// The public keys that nodes verify against.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustAnchors {
    /// Set by the first rotation; see [`ClusterConfig::get_cluster_id`].
    #[serde(default)]
    pub cluster_id: Option<String>,
    /// Verifies what origins sign: manifests and piece hashes.
    pub origin_key: VerifyingKey,
    /// Verifies what coordinators sign: acceptances and grants.
    pub coordinator_key: VerifyingKey,
    /// They identify the version of a request that has outlasted its key, so that its acceptance can be renewed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_coordinator_keys: Vec<VerifyingKey>,
    /// Verifies tokens.
    pub token_key: VerifyingKey,
    /// The certificate of the cluster's certificate authority, in PEM. During a rotation, the previous one follows.
    #[serde(deserialize_with = "deserialize_pem")]
    pub ca_certificate: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: std::io::Error },
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<ConfigError> },
    /// The text contains no secret from the file.
    #[error("{0}")]
    Syntax(String),
    #[error(transparent)]
    Setting(#[from] InvalidSetting),
    #[error("invalid certificate or private key: {0}")]
    Tls(String),
    #[error("the configuration differs from the cluster's: {0}; get the cluster's with `xorcast config pull`")]
    Disagreement(String),
    #[error(
        "this server has moved to {0} in a later configuration; to run it here, copy that configuration to this host"
    )]
    Moved(Address),
}

impl ConfigError {
    pub(crate) fn from_io(path: &Path) -> impl Fn(std::io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub(crate) fn from_tls(cause: impl std::fmt::Display) -> Self {
        Self::Tls(cause.to_string())
    }
}

impl ClusterConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        parse_file(path, Self::parse)
    }

    /// Parses and validates the text of a configuration file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        parse_toml(text, validate_config)
    }

    pub fn to_toml(&self) -> String {
        format_toml(self)
    }

    /// Writes the configuration to `path`, replacing any file there atomically.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        replace_file(path, &self.to_toml(), 0o644)
    }

    /// Lists the HTTPS addresses of the servers of `role`. A radio has none.
    pub fn list_http_addresses(&self, role: ServerRole) -> Vec<&Address> {
        match role {
            ServerRole::Coordinator => self.coordinators.iter().map(|node| &node.api_address).collect(),
            ServerRole::Origin => self.origins.iter().map(|node| &node.http_address).collect(),
            ServerRole::Radio => Vec::new(),
        }
    }

    /// Lists the addresses on which server `index` of `role` listens.
    pub fn list_addresses(&self, role: ServerRole, index: usize) -> Vec<&Address> {
        let addresses = match role {
            ServerRole::Coordinator => self
                .coordinators
                .get(index)
                .map(|node| vec![&node.api_address, &node.phone_address, &node.peer_address]),
            ServerRole::Origin => self.origins.get(index).map(|node| vec![&node.http_address, &node.fetch_address]),
            ServerRole::Radio => self.radios.get(index).map(|node| vec![&node.address]),
        };
        addresses.unwrap_or_default()
    }

    /// Waits for a first lookup of every replica's and origin's name, so that no later timeout has to cover one.
    pub async fn resolve_server_names(&self) {
        let addresses = [ServerRole::Coordinator, ServerRole::Origin].map(|role| self.list_http_addresses(role));
        futures_util::future::join_all(addresses.concat().into_iter().map(Address::resolve_peers)).await;
    }

    /// Fails if `latest` gives the server other addresses. Its old process must not act under its index any more.
    pub fn check_server_addresses(&self, latest: &Self, role: ServerRole, index: usize) -> Result<(), ConfigError> {
        match latest.list_addresses(role, index) {
            addresses if addresses.is_empty() || addresses == self.list_addresses(role, index) => Ok(()),
            addresses => Err(ConfigError::Moved(addresses[0].clone())),
        }
    }

    pub fn find_radio(&self, cell: CellId) -> Option<&RadioConfig> {
        self.radios.iter().find(|radio| radio.cells.contains(&cell.0))
    }

    /// Lists the replicas to which a phone in `cell` connects.
    pub fn list_phone_replicas(&self, cell: CellId) -> impl Iterator<Item = ReplicaIndex> + use<> {
        list_successors(cell, self.coordinators.len() as u8).take(self.count_phone_replicas())
    }

    /// By default, a phone connects to all of three replicas, and to as many of five as their open files permit.
    pub fn count_phone_replicas(&self) -> usize {
        let replica_count = self.coordinators.len();
        let phone_count = self.venue.cell_count as usize * self.venue.phones_per_cell as usize;
        let default_count = match replica_count {
            ..=3 => replica_count,
            _ => (DEFAULT_CONNECTIONS_PER_REPLICA * replica_count / phone_count.max(1)).max(2),
        };
        self.replicas_per_phone.unwrap_or(default_count).min(replica_count)
    }

    /// Returns the round trip time that a phone adds to its connections: zero without `emulate_control_rtt`.
    pub fn get_emulated_rtt(&self) -> Duration {
        if self.emulate_control_rtt { self.venue.control_rtt() } else { Duration::ZERO }
    }
}

/// A multi-line TOML string keeps the file's line endings, and certificates are compared as text.
pub(crate) fn deserialize_pem<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    String::deserialize(deserializer).map(|text| text.replace('\r', ""))
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// Replaces the file at `path`, or the target of that link, atomically and durably.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> Result<(), ConfigError> {
    let write_file = || {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let directory = path.parent().unwrap_or(&path);
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(directory)?.sync_all()
    };
    write_file().map_err(ConfigError::from_io(path))
}

pub(crate) fn format_toml<T: Serialize>(value: &T) -> String {
    toml::to_string_pretty(value).expect("configuration types are representable in TOML")
}

pub(crate) fn load_toml<T: DeserializeOwned>(
    path: &Path,
    validate: impl FnOnce(&T) -> Result<(), InvalidSetting>,
) -> Result<T, ConfigError> {
    parse_file(path, |text| parse_toml(text, validate))
}

pub(crate) fn parse_file<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, ConfigError>) -> Result<T, ConfigError> {
    let text = std::fs::read_to_string(path).map_err(ConfigError::from_io(path))?;
    parse(&text).map_err(|cause| ConfigError::File { path: path.to_owned(), cause: Box::new(cause) })
}

pub(crate) fn parse_toml<T: DeserializeOwned>(
    text: &str,
    validate: impl FnOnce(&T) -> Result<(), InvalidSetting>,
) -> Result<T, ConfigError> {
    let value = toml::from_str(text).map_err(|error| ConfigError::Syntax(describe_toml_error(text, &error)))?;
    validate(&value)?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_endings_do_not_change_the_trust_table() {
        let config = crate::rollout::tests::generate_config(3, 2);
        let parsed = ClusterConfig::parse(&config.to_toml().replace('\n', "\r\n")).unwrap();
        assert!(parsed.trust == config.trust, "CRLF changes the authority");
    }

    /// A cluster that began with such a file under 0.3.0 has stored it with escaped carriage returns.
    #[test]
    fn stored_carriage_returns_do_not_change_the_trust_table() {
        let config = crate::rollout::tests::generate_config(3, 2);
        let mut stored = config.clone();
        stored.trust.ca_certificate = config.trust.ca_certificate.replace('\n', "\r\n");
        assert_eq!(ClusterConfig::parse(&stored.to_toml()).unwrap(), config);
    }
}
