//! Runs a workload in virtual time on the product's state machines.
