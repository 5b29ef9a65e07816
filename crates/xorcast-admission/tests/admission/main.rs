//! Computed examples and properties of the admission model.

mod feasibility;
mod fixtures;
mod ledger;
mod rate_meter;
mod schedule;
