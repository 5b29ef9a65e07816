//! Clients of the origins: fetches during delivery, fills during placement, and publishing.

mod cdn;
mod content;
mod digests;
mod error;
mod fetch;
mod fill;
pub mod fill_objects;
mod http_connection;
mod inspection;
pub mod protocol;
mod transfer;

pub use cdn::CdnBackoff;
pub use content::*;
pub use digests::*;
pub use error::*;
pub use fetch::*;
pub use fill::*;
pub use inspection::*;
pub use transfer::*;
