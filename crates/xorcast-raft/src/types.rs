//! The Raft type configuration and the interface of the replicated application.

use std::io;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_archive::LogPosition;

openraft::declare_raft_types!(
    /// A node ID is a replica index. Addresses come from the cluster configuration, and only `recovery` adds voters.
    pub TypeConfig: D = Batch, R = (), Node = openraft::EmptyNode, AsyncRuntime = crate::runtime::AsyncRuntime
);

pub type Entry = alias::EntryOf<TypeConfig>;
pub type LogId = alias::LogIdOf<TypeConfig>;
pub type Vote = alias::VoteOf<TypeConfig>;
pub type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;
pub type Snapshot = alias::SnapshotOf<TypeConfig, Bytes>;

pub fn to_position(log_id: LogId) -> LogPosition {
    LogPosition { term: log_id.leader_id.term, leader: log_id.leader_id.node_id, index: log_id.index }
}

pub fn to_log_id(position: LogPosition) -> LogId {
    LogId::new(Vote::new(position.term, position.leader).leader_id, position.index)
}

/// The payload of one log entry. A proposer repeats a batch until it is applied; only the first copy takes effect.
#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    /// Drawn at random by each process.
    pub proposer_id: u64,
    /// Counts the batches of one proposer from 1.
    pub serial: u64,
    /// Encoded commands, which replication and storage copy without decoding.
    pub commands: Vec<Bytes>,
    /// The format version of `commands`. In a log, it never decreases.
    pub format_version: u32,
}

impl Batch {
    pub fn count_bytes(&self) -> usize {
        self.commands.iter().map(Bytes::len).sum()
    }
}

impl std::fmt::Display for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "batch {} of proposer {}", self.serial, self.proposer_id)
    }
}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{self} with {} commands", self.commands.len())
    }
}

pub fn count_payload_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(batch) => batch.count_bytes(),
        _ => 0,
    }
}

/// The deterministic state that Raft replicates. Its methods may block, and are never called concurrently.
pub trait Application: Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send + Sync;
    type Response: Send;

    /// Returns whether `command` may wait longer for others with which it can share a batch.
    fn is_deferrable(_command: &Self::Command) -> bool {
        false
    }

    /// Returns whether `command` is deferrable, and later commands that are not bulk commands may precede it.
    fn is_bulk(_command: &Self::Command) -> bool {
        false
    }

    /// Returns whether `command` may reach the archives later, together with others. Its confirmation is then slower.
    fn is_routine(_command: &Self::Command) -> bool {
        false
    }

    /// Returns whether snapshots should wait. They do so for a bounded number of bytes and entries.
    fn is_busy(&self) -> bool {
        false
    }

    /// Returns whether the application is busy, or can become so at any moment. Archives that have the log then get no
    /// snapshot, for a bounded number of bytes.
    fn expects_peak(&self) -> bool {
        self.is_busy()
    }

    /// Returns one response for each command.
    fn apply_commands(&self, commands: &[Self::Command]) -> Vec<Self::Response>;

    /// Applies commands of an earlier `format_version`. Nothing waits for their responses.
    fn replay_commands(&self, format_version: u32, commands: &[Bytes]) -> io::Result<()>;

    /// Shows the effect of [`Self::replay_commands`] to readers. It can take as long as restoring a snapshot.
    fn publish_replayed_state(&self) {}

    /// Captures the current state. The returned function encodes it while later commands are applied.
    fn capture_state(&self) -> StateEncoder;

    /// Decodes a captured state. The returned function makes it the current one.
    fn decode_state(&self, format_version: u32, bytes: &[u8]) -> io::Result<impl FnOnce()>;
}

/// Returns a format version and the state in that format.
pub type StateEncoder = Box<dyn Fn() -> (u32, Vec<u8>) + Send + Sync>;
