//! What follows from the servers' reports: whose clock is right, when a change can be committed, and who restarts next.
//! It performs no I/O.

mod change_request;
mod clocks;
mod live_change;
mod node_report;
mod restarts;
mod survey;

pub use change_request::*;
pub use clocks::*;
pub use live_change::*;
pub use node_report::*;
pub use restarts::*;
pub use survey::*;
