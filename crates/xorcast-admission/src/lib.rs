//! The admission invariant, the fault envelope and the origin budget.
//!
//! The invariant: a deadline-ordered schedule of plain multicast, at the measured goodput, finishes every accepted
//! request in time under each fault of the envelope. It counts neither on future arrivals nor on spare origin capacity.

mod envelope;
mod handover;
mod origin_pool;
mod pricing;
mod schedule;
pub mod time_budget;

pub use envelope::{Envelope, Occupancy};
pub use handover::HandoverEnvelope;
pub use origin_pool::{CellLoad, OriginBooking, OriginNeed, OriginPool};
pub use pricing::AirtimePricing;
pub use schedule::{Demand, PlainSchedule};
