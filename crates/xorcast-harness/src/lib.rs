//! Runs xorcast as real processes.
//!
//! [`LocalCluster`] starts servers and phones and injects faults; tests use it directly. [`Run`] replays a workload
//! on such a cluster and writes the result files.

mod cluster;
mod cluster_options;
mod fan_page;
mod node;
mod operator;
mod partition;
mod phone;
mod priority;
mod process;
mod run;
mod usage;

pub use cluster::LocalCluster;
pub use cluster_options::{ClusterOptions, get_default_work_directory};
pub use fan_page::FanPage;
pub use node::NodeId;
pub use operator::{ClipContent, Operator, wait_until};
pub use phone::{PhoneLauncher, PhoneOptions, PhoneProcess};
pub use priority::raise_priority;
pub use run::{
    Editor, HostOptions, MatchClock, Progress, Run, RunOptions, Stage, merge_results, write_replica_records,
};
pub use usage::{ProcessKind, Usage};
