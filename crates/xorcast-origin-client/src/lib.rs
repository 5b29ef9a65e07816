//! Clients of the origins: fetches during delivery, fills during placement, and publishing.

mod fetch;
mod fill;
pub mod protocol;
mod publisher;
mod selection;

pub use fetch::*;
pub use fill::*;
pub use publisher::*;
pub use selection::*;
