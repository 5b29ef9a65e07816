//! Computed examples and properties of the admission model.

mod arrivals;
mod channel_ledger;
mod feasibility;
mod fixtures;
mod forecast;
mod ledger;
mod plays;
mod price;
mod rate_meter;
mod schedule;
