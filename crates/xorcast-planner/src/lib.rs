//! One cell's schedule: XOR search, sender choice and origin grants.
//!
//! There is no batch plan to go stale: [`Planner`] plans one round of 50 ms at a time, just ahead of the bus.
//! It performs no I/O and reads no clock.

mod admission;
mod bits;
mod bus_clock;
mod cell;
mod clip;
mod grants;
mod groups;
mod guard;
mod interface;
mod matcher;
mod phones;
mod planner;
mod request;
mod round;
mod weights;

pub use interface::*;
pub use planner::Planner;

macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("T_", $name)).map_or($default, |text| text.parse().unwrap())
        });
        *VALUE
    }};
}
pub(crate) use tune;
