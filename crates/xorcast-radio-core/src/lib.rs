//! The radio interface and the bus model, without I/O.
//!
//! A phone talks to any radio in [`RadioCommand`] and [`RadioEvent`] values. [`Bus`] models one cell's broadcast
//! domain; the simulator and the bus server both run it.

mod bus;
mod frame_batch;
mod interface;
mod loss;
mod piece_filter;

pub use bus::*;
pub use frame_batch::*;
pub use interface::*;
pub use piece_filter::PieceFilter;
