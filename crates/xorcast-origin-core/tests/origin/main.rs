//! The state machine in virtual time.

mod failover;
mod fixture;
mod handover;
mod read_failures;
mod scheduling;
