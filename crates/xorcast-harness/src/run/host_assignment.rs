//! The division of a run among hosts.
//!
//! Hosts exchange no commands. Each derives its part from the cluster configuration and the workload, replays by
//! the common start time, and otherwise follows the cluster's own state.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use xorcast_cluster::ClusterSetup;
use xorcast_config::{ClusterConfig, validate_config};
use xorcast_net::AddressExt;
use xorcast_proto::{Timestamp, VenueParameters};
use xorcast_workload::{EventKind, Workload};

use crate::{LocalCluster, NodeId, ProcessKind, wait_until};

/// The operator's host waits this long for the phones' hosts that are behind their schedule.
pub const LATE_HOST_TIMEOUT: Duration = Duration::from_secs(180);
/// A connection to a radio that is neither accepted nor refused within this time is tried again.
const RADIO_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Selects one host's part of a run on several hosts.
#[derive(Clone, Debug)]
pub struct HostOptions {
    /// A configuration from `xorcast init`, with its secrets beside it. The workload replaces its venue parameters.
    pub config_path: PathBuf,
    /// This host, as the configuration's addresses name it.
    pub host: String,
    /// The Unix time at which the replay starts. Placement must have ended by then.
    pub start_unix_s: u64,
}

impl HostOptions {
    pub(super) fn get_start_time(&self) -> Timestamp {
        Timestamp(self.start_unix_s.saturating_mul(1_000_000))
    }

    pub(super) fn load_setup(&self, workload: &Workload, venue: &VenueParameters) -> Result<ClusterSetup> {
        let mut setup = ClusterSetup::load(&self.config_path)?;
        let (config, scenario) = (&mut setup.config, &workload.scenario);
        for (key, configured, expected) in [
            ("cell_count", config.radios.iter().map(|radio| radio.cells.len()).sum(), scenario.cell_count as usize),
            ("coordinator_count", config.coordinators.len(), scenario.coordinator_count.into()),
            ("origin_count", config.origins.len(), config.origins.len().max(scenario.origin_count.into())),
        ] {
            ensure!(configured == expected, "the workload has {key} = {expected}, but the cluster has {configured}");
        }
        let is_named = NodeId::list_nodes(config).any(|(_, address)| address.host == self.host);
        ensure!(is_named, "no address in {} names the host {:?}", self.config_path.display(), self.host);
        ensure!(!has_partitions(workload), "partition events need a run on one host");
        config.venue = venue.clone();
        validate_config(config)?;
        Ok(setup)
    }
}

pub struct HostAssignment {
    pub host: String,
    /// This host publishes the clips, sets the phase and reads the placement records.
    pub is_operator: bool,
    pub coordinator_count: usize,
    pub origin_count: usize,
    pub replicas_per_phone: Option<usize>,
    /// The index of each phone on this host, with the indexes of its events.
    pub phones: BTreeMap<usize, Vec<usize>>,
}

impl HostAssignment {
    pub fn for_single_host(workload: &Workload, replicas_per_phone: Option<usize>) -> Self {
        Self {
            host: "localhost".to_owned(),
            is_operator: true,
            coordinator_count: workload.scenario.coordinator_count.into(),
            origin_count: workload.scenario.origin_count.into(),
            replicas_per_phone,
            phones: group_events(workload, 0..workload.phones.len()),
        }
    }

    /// The host of the first origin is the operator. A phone runs on the host of its first cell's radio.
    pub fn for_host(workload: &Workload, config: &ClusterConfig, host: &str) -> Result<Self> {
        let mut phones = Vec::new();
        for (index, phone) in workload.phones.iter().enumerate() {
            let cell = phone.cell.unwrap_or(phone.ticket_cell);
            if config.find_radio(cell).with_context(|| format!("no radio serves cell {cell}"))?.address.host == host {
                phones.push(index);
            }
        }
        Ok(Self {
            host: host.to_owned(),
            is_operator: config.origins[0].http_address.host == host,
            coordinator_count: config.coordinators.iter().filter(|node| node.api_address.host == host).count(),
            origin_count: config.origins.iter().filter(|node| node.http_address.host == host).count(),
            replicas_per_phone: Some(config.count_phone_replicas()),
            phones: group_events(workload, phones.into_iter()),
        })
    }

    /// Call it once this host has recorded its phones' acknowledgments. On the operator's host, it returns when every host has.
    /// A host shows that by stopping its radios: every host with phones has one, whose port stays open however late it is.
    pub async fn synchronize_end(&self, cluster: &mut LocalCluster) -> Result<()> {
        for radio in cluster.list_nodes(ProcessKind::Radio) {
            cluster.kill_node(radio).await;
        }
        if !self.is_operator {
            return Ok(());
        }
        let waits = cluster.setup.config.radios.iter().map(async |radio| {
            let connect_to_radio = || tokio::time::timeout(RADIO_CONNECT_TIMEOUT, radio.address.connect());
            let is_stopped = async || Ok(connect_to_radio().await?.is_err());
            wait_until(&format!("the end of the host {}", radio.address.host), LATE_HOST_TIMEOUT, is_stopped).await
        });
        futures_util::future::join_all(waits).await.into_iter().collect()
    }
}

fn group_events(workload: &Workload, phones: impl Iterator<Item = usize>) -> BTreeMap<usize, Vec<usize>> {
    let mut groups: BTreeMap<_, _> = phones.map(|phone| (phone, Vec::new())).collect();
    for (index, event) in workload.events.iter().enumerate() {
        if let Some(event_indexes) = event.kind.get_phone().and_then(|phone| groups.get_mut(&phone)) {
            event_indexes.push(index);
        }
    }
    groups
}

pub fn has_partitions(workload: &Workload) -> bool {
    workload.events.iter().any(|event| matches!(event.kind, EventKind::CoordinatorPartition { .. }))
}
