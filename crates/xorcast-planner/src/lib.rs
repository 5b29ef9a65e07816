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

macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<f64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| std::env::var($name).map_or($default as f64, |value| value.parse().unwrap()))
    }};
}
pub(crate) use knob;
