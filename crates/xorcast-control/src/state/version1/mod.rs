//! The replicated state and the commands of format version 1, which release 0.1.0 stored (journal/store-migration.md).
//!
//! The old part of a log is replayed by the rules under which it was written, and the result is converted once. Every
//! replica therefore reaches the same [`VenueState`](super::VenueState), wherever its snapshot is and however the
//! current commands change. Only `convert` follows the current types; never edit the other modules.

mod convert;
mod origin_pool;
mod replay;
mod types;

pub use types::State as Version1State;
