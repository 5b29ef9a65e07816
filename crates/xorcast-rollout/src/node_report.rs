//! What each server reports about itself.

use serde::{Deserialize, Serialize};
use xorcast_config::ClusterConfig;
use xorcast_proto::{PROTOCOL_VERSION, Timestamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// The program's version.
    pub version: String,
    pub protocol_version: u16,
    /// The highest level of replicated commands that a replica supports.
    #[serde(default)]
    pub command_level: u32,
    /// The revision of the configuration that is in effect.
    pub config_revision: u64,
    /// The server is a replica that must restart to apply `latest_config`.
    #[serde(default)]
    pub needs_restart: bool,
    /// The latest configuration that the server knows, in TOML.
    pub latest_config: String,
    /// The server is a replica without a generation, with an unconfirmed restore, or with a later committed revision.
    /// A restore can have used an outdated file, which an origin's archive corrects.
    #[serde(default)]
    pub is_config_provisional: bool,
    pub timestamp: Timestamp,
    /// The system clock minus `timestamp`.
    pub system_clock_offset_s: f64,
    /// The server is a replica whose clock agreed with the others at the last comparison.
    pub is_clock_confirmed: bool,
    /// The number of origins whose clock agrees with a replica's.
    #[serde(default)]
    pub agreeing_origin_count: usize,
    /// The server's `/readyz` succeeds.
    pub is_ready: bool,
    /// The last start of the server, also within its process.
    pub started_at: Timestamp,
    /// The server is a replica, and the cluster accepts no request.
    pub is_admission_paused: bool,
    /// The token with which an origin authenticates.
    pub token_id: Option<u64>,
    /// The key that has signed that token.
    #[serde(default)]
    pub token_key: Option<xorcast_coding::VerifyingKey>,
    /// The indexes of the other replicas with which a replica exchanges heartbeats.
    #[serde(default)]
    pub connected_replicas: Vec<usize>,
    /// For each origin, whether its reports reach any replica. Empty unless the server is a ready replica.
    #[serde(default)]
    pub is_origin_alive: Vec<bool>,
    /// Why an origin cannot archive the log.
    #[serde(default)]
    pub archive_fault: Option<String>,
    /// The latest write that a replica has, or that an origin has heard of long enough for the replicas to confirm it
    /// without an archive.
    #[serde(default)]
    pub settled_write_revision: u64,
    /// When an origin last had the answers of a majority of the replicas, since its start.
    #[serde(default)]
    pub majority_heard_at: Option<Timestamp>,
    /// The latest write that an origin has heard of, however recently.
    #[serde(default)]
    pub heard_write_revision: u64,
    /// The files in which an origin keeps log entries that a restore has discarded.
    #[serde(default)]
    pub abandoned_logs: Vec<String>,
    /// Zero for an origin.
    #[serde(default)]
    pub applied_log_index: u64,
    /// The duration so far of the write to a replica's log that is in progress, or zero.
    #[serde(default)]
    pub log_write_s: f64,
    /// Why an origin cannot store clips.
    #[serde(default)]
    pub disk_fault: Option<String>,
    /// When a phone last reached an origin's `fetch_address`.
    #[serde(default)]
    pub reached_at: Option<Timestamp>,
    /// By origin index, a time after which a phone has tried that origin, and has then connected to this one.
    #[serde(default)]
    pub failover_times: Vec<Option<Timestamp>>,
}

impl NodeReport {
    pub fn new(config_revision: u64, latest_config: &ClusterConfig, started_at: Timestamp, now: Timestamp) -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            protocol_version: PROTOCOL_VERSION,
            command_level: 0,
            config_revision,
            needs_restart: false,
            latest_config: latest_config.to_toml(),
            is_config_provisional: false,
            timestamp: now,
            system_clock_offset_s: 0.0,
            is_clock_confirmed: false,
            agreeing_origin_count: 0,
            is_ready: false,
            started_at,
            is_admission_paused: false,
            token_id: None,
            token_key: None,
            connected_replicas: Vec::new(),
            is_origin_alive: Vec::new(),
            archive_fault: None,
            settled_write_revision: 0,
            majority_heard_at: None,
            heard_write_revision: 0,
            abandoned_logs: Vec::new(),
            applied_log_index: 0,
            log_write_s: 0.0,
            disk_fault: None,
            reached_at: None,
            failover_times: Vec::new(),
        }
    }
}
