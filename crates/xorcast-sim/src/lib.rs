//! Runs a whole venue in virtual time, on the product's own state machines.
//!
//! Time advances in windows no longer than the control network's least one-way delay. No message can cross that network
//! within one window, so the cells and the origins run each window in parallel and exchange messages between windows,
//! in a fixed order. The results therefore depend only on the workload, not on the thread count.
//!
//! Three things are modelled instead of run. Raft is one log with commit and election delays. Symbols have 4 real
//! bytes, which phones decode and hash, while the bus and the origins charge the nominal size. The fill before the
//! match takes no time. A crash is silence: no peer sees a connection close.

mod cell;
mod client_request;
mod context;
mod coordinator;
mod downlinks;
mod interface;
mod library;
mod message;
mod origins;
mod phone;
mod planner_thread;
mod runtime;
mod statistics;
mod venue;

use std::path::Path;

use xorcast_workload::{
    DEFAULT_SCALE, GeneratorOptions, Report, Workload, generate_workload, prepare_output_directory,
};

use crate::context::Context;
pub use crate::interface::{SimulationError, SimulationOptions};
pub use crate::venue::CONNECTION_TIME_S;
use crate::venue::Venue;
pub use crate::venue::external::{ExternalContext, ExternalVenue, FilledPhone};

/// Simulates `workload` on the current rayon thread pool, and writes the result files to `output_directory`.
pub fn simulate(
    workload: &Workload,
    options: &SimulationOptions,
    output_directory: &Path,
) -> Result<Report, SimulationError> {
    prepare_output_directory(output_directory)?;
    let context = Context::new(workload, options);
    // On a thread of the pool, a window starts without a context switch.
    rayon::scope(|_| {
        let mut venue = Venue::new(&context, output_directory)?;
        while !venue.is_finished() {
            venue.run_window()?;
        }
        Ok(venue.write_results(output_directory)?)
    })
}

/// Like [`simulate`], but keeps no result files.
pub fn simulate_without_files(workload: &Workload, options: &SimulationOptions) -> Result<Report, SimulationError> {
    simulate(workload, options, tempfile::tempdir().map_err(SimulationError::TemporaryDirectory)?.path())
}

/// Simulates the workload of `options` at the default scale.
pub fn simulate_schedule(options: &GeneratorOptions) -> Result<Report, SimulationError> {
    simulate_without_files(&generate_workload(options)?.apply_scale(DEFAULT_SCALE)?, &SimulationOptions::default())
}

/// A schedule beyond the envelope may make requests late, and delay a publication until 10 s after a majority returns.
/// In any schedule, a request may be late if promise 2 excludes it: a fault after its acceptance has left its link or
/// its channel too slow for what it then lacked. The loss of sharers is no such fault.
pub fn has_schedule_failed(report: &Report, is_inside_envelope: bool) -> bool {
    let is_permitted = |rule| match rule {
        "late" | "late_play" => !is_inside_envelope || report.are_late_requests_on_slow_links(),
        rule => !is_inside_envelope && rule == "publish_delayed_by_quorum_loss",
    };
    let mut violations = report.verdicts.iter().flat_map(|verdict| &verdict.violations);
    violations.any(|violation| !is_permitted(violation.rule.as_str()))
}

/// Simulates the workload of `options`, and returns its report if it has failed.
pub fn test_fault_schedule(
    options: &GeneratorOptions,
    is_inside_envelope: bool,
) -> Result<Option<Report>, SimulationError> {
    Ok(Some(simulate_schedule(options)?).filter(|report| has_schedule_failed(report, is_inside_envelope)))
}
