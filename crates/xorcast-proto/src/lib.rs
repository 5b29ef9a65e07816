//! Identifiers, wire messages and the frame format.
//!
//! This crate holds data and its encoding only. Every other crate depends on it.

mod catalog;
pub mod cbor;
mod content;
mod control;
mod fill;
mod frame;
mod grant;
pub mod hls_archive;
mod ids;
mod listing;
mod media_type;
mod negotiation;
mod origin;
mod origin_order;
mod parameters;
mod piece_set;
mod play;
mod play_request;
mod rehearsal;
mod release;
mod report;
mod schema;
mod segment;
mod signed;
mod succession;
mod time;
pub mod timing;
pub mod transport_stream;
pub mod wire;

pub use catalog::*;
pub use content::*;
pub use control::*;
pub use fill::*;
pub use frame::*;
pub use grant::*;
pub use ids::*;
pub use listing::*;
pub use media_type::*;
pub use negotiation::*;
pub use origin::*;
pub use origin_order::*;
pub use parameters::*;
pub use piece_set::*;
pub use play::*;
pub use play_request::*;
pub use rehearsal::*;
pub use release::*;
pub use report::*;
pub use segment::*;
pub use signed::*;
pub use succession::*;
pub use time::*;
