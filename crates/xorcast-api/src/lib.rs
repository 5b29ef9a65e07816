//! JSON types and a client for the coordinator's HTTP API. docs/http-api.md describes the endpoints.

#[cfg(feature = "client")]
mod archive;
mod catalog;
mod channels;
#[cfg(feature = "client")]
mod client;
mod clip_id;
mod clip_values;
mod connectivity;
mod demand;
mod expected_version;
mod match_figures;
mod origins;
mod readiness;
mod rehearsal;
#[cfg(feature = "client")]
pub mod server;
mod tokens;
mod types;

#[cfg(feature = "client")]
pub use archive::*;
pub use catalog::*;
pub use channels::*;
#[cfg(feature = "client")]
pub use client::{ApiClient, ApiError, DASHBOARD_PATH, DEFAULT_WAIT_TIMEOUT, PhaseError};
pub use clip_id::{KnownClipIds, compose_clip_id};
pub use clip_values::*;
pub use connectivity::*;
pub use demand::*;
pub use expected_version::ExpectedVersion;
pub use match_figures::*;
pub use origins::*;
pub use readiness::*;
pub use rehearsal::*;
pub use tokens::*;
pub use types::*;
