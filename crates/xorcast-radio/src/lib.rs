//! The radio interface, its back ends and the simulated bus.
