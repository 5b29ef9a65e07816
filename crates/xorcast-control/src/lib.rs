//! Coordinator logic without I/O: replicated state, cell ownership and request acceptance.
