//! Clients of the origins: fetches during delivery, fills during placement, and publishing.

mod content;
mod fetch;
mod fill;
pub mod protocol;
mod publisher;
mod selection;
mod transfer;

pub use content::*;
pub use fetch::*;
pub use fill::*;
pub use publisher::*;
pub use selection::*;
pub use transfer::*;
