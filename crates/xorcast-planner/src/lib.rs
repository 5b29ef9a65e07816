//! One cell's schedule: XOR search, sender choice and origin grants.
//!
//! There is no batch plan to go stale: [`Planner`] plans one round of 50 ms at a time, just ahead of the bus.
//! It performs no I/O and reads no clock.

mod admission;
mod bits;
mod bus_clock;
mod cell;
mod clip;
mod demands;
mod flow;
mod grants;
mod groups;
mod guard;
mod interface;
mod matcher;
mod pairing;
mod phones;
mod planner;
mod pricing;
mod prober;
mod relays;
mod request;
mod round;
mod segments;
mod tuning;
mod weights;

pub use interface::*;
pub use planner::Planner;
pub use tuning::Tuning;
