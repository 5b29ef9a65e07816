//! Format version 3, which release 0.3.0 stored. A method returns `None` if its command was rejected.

mod arrivals;
mod from_version2;
mod operations;
mod replay;
mod state;
mod totals;

pub use state::State;
pub use totals::*;
