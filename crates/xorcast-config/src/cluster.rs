//! The cluster configuration. It holds no secret, so every node and every phone can have a copy.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_coding::{format_hash, hash_bytes};
use xorcast_proto::wire::encode_message;
use xorcast_proto::{CellId, ReleaseVersion, ReplicaIndex, VenueParameters, list_successors};

use crate::{Address, AdvertisedAddresses, BaseUrl, ConfigError, PhoneListener, ServerRole, TrustAnchors, format_toml};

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
fn get_default_offline_age_s() -> u64 {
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

impl ClusterConfig {
    /// Returns revision 0 without servers, and with the default of every optional key.
    pub fn new(venue: VenueParameters, trust: TrustAnchors) -> Self {
        Self {
            revision: 0,
            emulate_control_rtt: false,
            min_phone_version: Default::default(),
            replicas_per_phone: None,
            max_offline_age_s: get_default_offline_age_s(),
            fill_base_url: None,
            fill_ca_certificate: None,
            venue,
            coordinators: Vec::new(),
            origins: Vec::new(),
            radios: Vec::new(),
            advertised: Default::default(),
            trust,
        }
    }

    /// Returns the hash of the cluster's first coordinator key, in hexadecimal. A rotation does not change it.
    pub fn get_cluster_id(&self) -> String {
        let hash_key = || format_hash(&hash_bytes(&encode_message(&self.trust.coordinator_key)));
        self.trust.cluster_id.clone().unwrap_or_else(hash_key)
    }

    pub fn to_toml(&self) -> String {
        format_toml(self)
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

    /// Fails if `latest` gives the server other addresses. Its old process must not act under its index any more.
    pub fn check_server_addresses(&self, latest: &Self, role: ServerRole, index: usize) -> Result<(), ConfigError> {
        match latest.list_addresses(role, index) {
            addresses if addresses.is_empty() || addresses == self.list_addresses(role, index) => Ok(()),
            addresses => Err(ConfigError::Moved(addresses[0].clone())),
        }
    }

    /// Lists each listener with its own address.
    pub fn list_phone_listeners(&self) -> impl Iterator<Item = (PhoneListener, &Address)> {
        let replicas = (0..).map(PhoneListener::Replica).zip(self.coordinators.iter().map(|node| &node.phone_address));
        let fetches = (0..).map(PhoneListener::Fetch).zip(self.origins.iter().map(|node| &node.fetch_address));
        let fills = (0..).map(PhoneListener::Fill).zip(self.origins.iter().map(|node| &node.http_address));
        let radios = (0..).map(PhoneListener::Radio).zip(self.radios.iter().map(|node| &node.address));
        replicas.chain(fetches).chain(fills).chain(radios)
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

fn is_zero(number: &u64) -> bool {
    *number == 0
}
