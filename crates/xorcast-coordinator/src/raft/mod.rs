//! Replicates an [`Application`] with openraft.

mod appender;
mod backup;
mod election;
mod lineage;
mod network;
mod node;
mod proposer;
mod recovery;
mod recovery_plan;
mod restore_marker;
mod server;
mod storage;
mod types;

pub use backup::restore_backup;
pub use election::LEADER_LEASE;
pub use node::RaftNode;
pub use proposer::Proposer;
pub use storage::{ClusterIdentity, FORMAT_VERSION, has_replica_state};
pub use types::{Application, StateEncoder};
