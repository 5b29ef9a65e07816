//! Format version 1, which release 0.1.0 stored.

mod origin_pool;
mod replay;
mod types;
mod upgrade;

pub use types::State;
