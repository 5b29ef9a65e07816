//! The options and the errors of a simulation.

use xorcast_proto::{PhoneId, Scheme};
use xorcast_workload::WorkloadError;

#[derive(Clone, Debug, Default)]
pub struct SimulationOptions {
    pub scheme: Scheme,
    /// Writes frames.csv and every order. Otherwise orders.csv has only the orders that the checker can reject:
    /// those to a phone that has opted out or has left the cell.
    pub is_tracing_frames: bool,
    /// Logs every message that these phones send or receive, except frames.
    pub traced_phones: Vec<PhoneId>,
    /// The cores that a replica has for each cell. With `None`, planning takes no time.
    pub planner_cores: Option<f64>,
}

#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    #[error(transparent)]
    Workload(#[from] WorkloadError),
    #[error("the coordinator rejected the workload: {0}")]
    Rejected(xorcast_control::CommandError),
    #[error("phone {phone} violated the protocol at {time_s:.3} s: {cause}")]
    Protocol { phone: PhoneId, time_s: f64, cause: xorcast_control::SessionError },
    #[error("cannot create a temporary directory: {0}")]
    TemporaryDirectory(std::io::Error),
}
