//! Clients of the origins: fetches during delivery, fills during placement, and publishing.

mod fetch;
mod fill;
pub mod protocol;
mod publisher;

pub use fetch::*;
pub use fill::*;
pub use publisher::*;
