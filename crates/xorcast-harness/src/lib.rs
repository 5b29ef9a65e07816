//! Runs a workload on real processes.
