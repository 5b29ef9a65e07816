//! The radio interface, its back ends and the simulated bus.
//!
//! A phone talks to any radio in [`RadioCommand`] and [`RadioEvent`] values. [`Bus`] models one cell's broadcast
//! domain without I/O; the simulator and the bus server both run it.

mod bus;
mod frame_batch;
mod interface;
mod loss;

pub use bus::*;
pub use frame_batch::*;
pub use interface::*;
