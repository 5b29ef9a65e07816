//! The coordinator process: Raft, phone connections and the operator API, around the logic of `xorcast-control`.
//!
//! Each kind of work has its own threads, so that an overload of one does not queue in front of another:
//!
//! | Threads | Work |
//! | --- | --- |
//! | `replica` | heartbeats, failure detection, enrolment and placement reports |
//! | `raft`, `raft-log` | elections, replication and log writes |
//! | `planner` | the cell controllers |
//! | `handshake` | TLS handshakes of phones |
//! | `phone` | reads and writes of the phone connections |
//! | `api` | the HTTP API |

mod admission_pause;
mod api;
mod attendance;
mod catalog_feed;
mod cell_driver;
mod command_level;
mod commit_stall;
mod configs;
mod confirmation;
mod context;
mod coordinator;
mod cpu_starvation;
mod expired_tokens;
mod health;
mod heartbeats;
mod history;
mod input_lag;
mod late_archive_table;
mod leadership;
mod log_lag;
mod mailbox;
mod metrics;
mod monitor;
mod order_log;
mod origin_tokens;
mod peer_link;
mod peer_server;
mod peers;
mod phone_server;
mod phone_table;
mod phone_updates;
mod phone_versions;
mod problems;
mod proofs;
mod query_cache;
mod raft_transport;
mod rehearsal;
mod replica_driver;
mod restore;
mod retention;
mod session_review;
mod state_checks;
mod state_copies;
mod supervision;
mod surveys;
mod threads;
mod venue;

pub use coordinator::{Coordinator, CoordinatorError, CoordinatorOptions};
pub use restore::{Completeness, RestoreOptions, RestorePlan};
