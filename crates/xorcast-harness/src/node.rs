//! The command line and the files of a server process.

use std::fs::{File, OpenOptions};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::process::Command;
use xorcast_config::{Address, ClusterConfig};

use crate::{ClusterOptions, ProcessKind};

const LOG_TAIL_LINES: usize = 10;

/// Extensions of the files in which nodes record their activity.
pub(crate) const ORDER_LOG: &str = "orders";
pub(crate) const EGRESS_LOG: &str = "egress";
pub(crate) const FRAME_LOG: &str = "frames";
pub(crate) const SENDER_LOG: &str = "senders";
pub(crate) const COMMAND_LOG: &str = "commands";
pub(crate) const TRAFFIC_LOG: &str = "traffic";

/// A server, by its index in the cluster configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeId {
    Coordinator(usize),
    Origin(usize),
    Radio(usize),
}

impl NodeId {
    /// Returns every node of `config` with one of its addresses.
    pub(crate) fn list_nodes(config: &ClusterConfig) -> impl Iterator<Item = (Self, &Address)> {
        let coordinators = (0..).map(Self::Coordinator).zip(config.coordinators.iter().map(|node| &node.api_address));
        let origins = (0..).map(Self::Origin).zip(config.origins.iter().map(|node| &node.http_address));
        coordinators.chain(origins).chain((0..).map(Self::Radio).zip(config.radios.iter().map(|node| &node.address)))
    }

    pub fn get_kind(self) -> ProcessKind {
        match self {
            Self::Coordinator(_) => ProcessKind::Coordinator,
            Self::Origin(_) => ProcessKind::Origin,
            Self::Radio(_) => ProcessKind::Radio,
        }
    }

    pub fn get_index(self) -> usize {
        let (Self::Coordinator(index) | Self::Origin(index) | Self::Radio(index)) = self;
        index
    }

    pub(crate) fn get_data_directory(self, work_directory: &Path) -> PathBuf {
        work_directory.join(self.to_string())
    }

    pub(crate) fn get_file_path(self, directory: &Path, extension: &str) -> PathBuf {
        directory.join(format!("{self}.{extension}"))
    }

    pub(crate) fn build_command(self, options: &ClusterOptions, directory: &Path, log_path: &Path) -> Result<Command> {
        let get_path = |extension| self.get_file_path(directory, extension);
        let mut command = crate::priority::create_command(self.get_kind(), &options.executable);
        command.arg(self.get_kind().to_string()).arg(format!("--index={}", self.get_index()));
        command.arg("--config").arg(get_path("toml"));
        if let Self::Radio(_) = self {
            command.arg(format!("--seed={}", options.radio_seed));
            command.arg(format!("--loss-burst-frames={}", options.loss_burst_frames));
            command.arg("--sender-log").arg(get_path(SENDER_LOG));
            command.arg("--command-log").arg(get_path(COMMAND_LOG));
        } else {
            command.arg("--data-directory").arg(self.get_data_directory(directory));
        }
        match self {
            Self::Coordinator(_) => command.arg("--order-log").arg(get_path(ORDER_LOG)),
            Self::Origin(_) => command.arg("--egress-log").arg(get_path(EGRESS_LOG)),
            Self::Radio(_) if options.trace_frames => command.arg("--frame-log").arg(get_path(FRAME_LOG)),
            Self::Radio(_) => command.arg("--traffic-log").arg(get_path(TRAFFIC_LOG)),
        };
        command.args(options.log_filter.iter().map(|filter| format!("--log={filter}")));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(open_log(log_path)?);
        Ok(command)
    }
}

impl std::fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}-{}", self.get_kind(), self.get_index())
    }
}

pub(crate) fn open_log(path: &Path) -> Result<File> {
    OpenOptions::new().create(true).append(true).open(path).with_context(|| format!("cannot open {}", path.display()))
}

/// Returns the last lines of a log, for an error message.
pub(crate) fn read_log_tail(path: &Path) -> String {
    let text = std::fs::read_to_string(path).unwrap_or_else(|error| format!("cannot read the log: {error}"));
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}
