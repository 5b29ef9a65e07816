//! The state machine in virtual time.

mod failover;
mod fixture;
mod scheduling;
