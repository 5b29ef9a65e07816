//! JSON types and a client for the coordinator's HTTP API. docs/http-api.md describes the endpoints.

#[cfg(feature = "client")]
mod client;
mod readiness;
mod types;

#[cfg(feature = "client")]
pub use client::{ApiClient, ApiError};
pub use readiness::*;
pub use types::*;
