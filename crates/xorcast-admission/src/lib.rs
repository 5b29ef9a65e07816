//! The admission invariant, the fault envelope and the origin budget.
