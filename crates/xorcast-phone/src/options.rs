//! The options of [`crate::Phone::start`].

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use xorcast_config::ClusterConfig;
use xorcast_net::Token;
use xorcast_proto::{CellId, ChannelId, Holding, Role};

/// The default of [`PhoneOptions::min_free_bytes`] in pieces: the buffers of one typical request.
const DEFAULT_MIN_FREE_PIECES: u64 = 3 * xorcast_proto::TYPICAL_SOURCE_PIECES;

#[derive(Clone, Debug)]
pub struct PhoneOptions {
    pub cluster: ClusterConfig,
    pub token: Token,
    /// Holds the cache, the consent and the clips being played. One phone can use it at a time.
    pub data_directory: PathBuf,
    pub ticket_cell: CellId,
    /// The Wi-Fi channel of the ticketed seat. It applies until the first [`crate::Phone::set_channel`].
    pub ticket_channel: Option<ChannelId>,
    /// Limit on everything stored except requested clips and the catalog's listing. Posters take precedence.
    pub quota_bytes: u64,
    /// Replaces `quota_bytes` with the `typical_quota_bytes` of the latest configuration, until the app sets a quota.
    pub follows_typical_quota: bool,
    /// The fill leaves this much of the file system free.
    pub min_free_bytes: u64,
    /// The index of the origin from which the phone tries to fill first. By default, phones spread evenly.
    pub fill_origin: Option<usize>,
    /// The gateway's port on 127.0.0.1. With 0, the default, the operating system chooses one.
    pub gateway_port: u16,
    pub radio: RadioBackEnd,
    /// For tests: the share of its assignment that the phone downloads.
    pub fill_fraction: f64,
    /// For tests: receives each acknowledged placement report.
    pub placement_records: Option<mpsc::UnboundedSender<PlacementRecord>>,
}

impl PhoneOptions {
    pub fn new(
        cluster: ClusterConfig,
        token: Token,
        data_directory: PathBuf,
        ticket_cell: CellId,
        quota_bytes: u64,
    ) -> Self {
        Self {
            min_free_bytes: DEFAULT_MIN_FREE_PIECES * cluster.venue.geometry.piece_bytes(),
            cluster,
            token,
            data_directory,
            ticket_cell,
            ticket_channel: None,
            quota_bytes,
            follows_typical_quota: false,
            fill_origin: None,
            gateway_port: 0,
            radio: RadioBackEnd::default(),
            fill_fraction: 1.0,
            placement_records: None,
        }
    }
}

/// A report that a coordinator majority has recorded. Each holding replaces the record of its clip version; with
/// `is_full`, the record holds nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementRecord {
    pub role: Role,
    pub sequence: u64,
    pub is_full: bool,
    pub holdings: Vec<Holding>,
    /// An origin's archive or every replica has it too. Otherwise the phone reports again if the cluster loses it.
    pub is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RadioBackEnd {
    /// The origin serves the phone's requests, and the phone never transmits.
    None,
    /// The simulated bus of the cluster configuration. If it lists none, the phone has no radio.
    #[default]
    Bus,
    /// UDP multicast. `interface` is a local address, or `0.0.0.0` for the interface that routes `group`.
    Multicast { group: SocketAddrV4, interface: Ipv4Addr },
}

#[cfg(test)]
impl PhoneOptions {
    /// Returns the options of a phone whose cluster does not run.
    pub(crate) fn new_offline(data_directory: &std::path::Path) -> Self {
        Self::new_offline_with_setup(data_directory).0
    }

    /// Like [`Self::new_offline`], and also returns the cluster's keys.
    pub(crate) fn new_offline_with_setup(data_directory: &std::path::Path) -> (Self, xorcast_cluster::ClusterSetup) {
        let venue = xorcast_proto::VenueParameters::reference(50);
        let topology = xorcast_cluster::Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
        let setup = xorcast_cluster::ClusterSetup::generate(venue, topology).unwrap();
        let token = setup.issue_token(xorcast_net::Scope::Phone(xorcast_proto::PhoneId(1)));
        (Self::new(setup.config.clone(), token, data_directory.to_owned(), CellId(0), 0), setup)
    }
}
