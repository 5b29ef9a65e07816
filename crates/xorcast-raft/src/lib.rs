//! Replicates an [`Application`] with openraft. The caller supplies the connections.
//!
//! | Module | Job |
//! | --- | --- |
//! | `recovery_plan`, `recovery` | when a replica may vote after a reboot, or on an old or empty disk |
//! | `log_feed`, `confirmation` | copying the log to the origins' archives, and when a write is confirmed |
//! | `replay` | restoring from an archive or a backup |
//! | `simulation` | all of the above under seeded faults |

mod appender;
mod backlog;
mod batch_group;
mod commit_delay;
mod compaction;
mod confirmation;
mod confirmation_waits;
mod election;
mod lineage;
mod log_feed;
mod metrics;
mod network;
mod node;
mod obstacle;
mod proposer;
mod recovery;
mod recovery_plan;
mod replay;
mod runtime;
mod server;
mod shared_snapshot;
#[cfg(test)]
mod simulation;
mod storage;
mod term_history;
mod types;

pub use election::LEADER_LEASE;
pub use network::{PeerRequest, PeerTransport, ProgressTimer};
/// For the fuzz targets.
#[doc(hidden)]
pub use network::{Request, RequestHeader};
pub use node::{RaftNode, RaftStatus};
pub use obstacle::Obstacle;
pub use proposer::{ProposalQueue, Proposer};
pub use replay::{ReplayedLog, check_backup_identity, select_longest_archive};
pub use runtime::JoinOnDrop;
pub use storage::{ClusterIdentity, FORMAT_VERSION, has_replica_state, is_directory_unused};
pub use types::{Application, StateEncoder};
