//! What a local cluster runs, and where.

use std::path::PathBuf;

use xorcast_proto::VenueParameters;

/// Returns `TMPDIR` if it is set, and otherwise /var/tmp: /tmp is often in memory, and caches take gigabytes.
pub fn get_default_work_directory() -> PathBuf {
    std::env::var_os("TMPDIR").map_or_else(|| "/var/tmp".into(), PathBuf::from)
}

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `xorcast` executable.
    pub executable: PathBuf,
    pub venue: VenueParameters,
    pub coordinator_count: usize,
    /// See [`xorcast_config::ClusterConfig::replicas_per_phone`].
    pub replicas_per_phone: Option<usize>,
    pub origin_count: usize,
    /// The cluster's files are in a new subdirectory of this one, which is removed at the end.
    pub work_directory: PathBuf,
    /// Keeps the nodes' logs here instead of in the removed directory.
    pub log_directory: Option<PathBuf>,
    /// The `--log` option of every node.
    pub log_filter: Option<String>,
    /// Routes every link to a replica through a proxy, which [`LocalCluster::partition_replica`] needs.
    pub enable_partitions: bool,
    pub trace_frames: bool,
    pub radio_seed: u64,
    pub loss_burst_frames: f64,
    /// Makes [`LocalCluster::supervise_nodes`] record a server's exit and continue.
    pub tolerates_exits: bool,
}

impl ClusterOptions {
    /// Returns the options of three coordinators, one origin and one radio in the temporary directory.
    pub fn new(executable: impl Into<PathBuf>, venue: VenueParameters) -> Self {
        Self {
            executable: executable.into(),
            venue,
            coordinator_count: 3,
            replicas_per_phone: None,
            origin_count: 1,
            work_directory: get_default_work_directory(),
            log_directory: None,
            log_filter: None,
            enable_partitions: false,
            trace_frames: false,
            radio_seed: 1,
            loss_burst_frames: 8.0,
            tolerates_exits: false,
        }
    }
}
