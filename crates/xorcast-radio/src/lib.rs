//! The radio interface, its back ends and the simulated bus.
//!
//! A phone talks to any radio in [`RadioCommand`] and [`RadioEvent`] values. [`Bus`] models one cell's broadcast
//! domain without I/O; the simulator and the bus server both run it. [`Radio`] is a phone's handle on a back end:
//! the bus server, or UDP multicast.

mod bus;
mod bus_client;
mod bus_protocol;
mod control_client;
mod event_batch;
mod frame_batch;
mod interface;
mod loss;
mod multicast;
mod piece_filter;
mod radio;
mod server;

pub use bus::*;
pub use bus_protocol::{CellStatistics, ControlError};
pub use control_client::*;
pub use event_batch::EventBatch;
pub use frame_batch::*;
pub use interface::*;
pub use multicast::*;
pub use radio::Radio;
pub use server::*;
