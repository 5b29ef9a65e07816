//! The state machine in virtual time.

mod changing_demand;
mod channels;
mod cluster;
mod failover;
mod fixture;
mod placement;
mod reachability;
mod read_ahead;
mod read_failures;
mod scheduling;
