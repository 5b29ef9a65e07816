//! Turns a replica's observations into the problems of `xorcast status`, and the alerts and views of the dashboard.
//! It performs no I/O.

mod alerts;
mod cell_faults;
mod matches;
mod observations;
mod origin_problems;
mod server_problems;
mod service_alerts;
mod view;

pub use alerts::*;
pub use matches::*;
pub use observations::*;
pub use origin_problems::*;
pub use server_problems::*;
pub use service_alerts::*;
pub use view::*;
