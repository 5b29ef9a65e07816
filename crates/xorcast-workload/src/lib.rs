//! Workload and result formats, the workload generator and the promise checker.
