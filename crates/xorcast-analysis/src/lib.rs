//! Offline analysis of a venue: capacity planning by simulation, and an upper bound on the served share.

mod bound;
mod capacity_plan;
mod deployments;
mod sample;

pub use bound::{BoundError, UpperBound, compute_upper_bound, list_forecasts};
pub use capacity_plan::*;
pub use deployments::*;
pub use sample::draw_requested_clips;
