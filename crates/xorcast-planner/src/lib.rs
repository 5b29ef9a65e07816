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
mod holder_counts;
mod inherited_pieces;
mod interface;
mod links;
mod matcher;
mod obligation;
mod open_grants;
mod pairing;
mod phones;
mod planner;
mod plays;
mod pricing;
mod prober;
mod ranking;
mod receptions;
mod records;
mod relays;
mod request;
mod round;
mod schedule;
mod segments;
mod shedding;
mod silent_requests;
mod streaming;
mod tuning;
mod weights;

pub use admission::HANDOVER_TIME;
pub use bus_clock::get_round_duration;
pub use interface::*;
pub use links::Link;
pub use planner::Planner;
pub use silent_requests::MAX_BRIEF_SUSPENSION;
pub use tuning::Tuning;
