//! JSON types and a client for the coordinator's HTTP API. docs/http-api.md describes the endpoints.

mod client;
mod types;

pub use client::{ApiClient, ApiError};
pub use types::*;
