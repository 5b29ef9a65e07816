//! The cluster configuration: its types, validation and revisions. It performs no I/O.

mod address;
mod advertised;
mod cdn;
mod cluster;
mod error;
mod example;
mod live_settings;
mod phone_config;
mod redaction;
mod revision;
mod server;
mod toml_text;
mod trust;
mod validation;

pub use address::*;
pub use advertised::*;
pub use cdn::*;
pub use cluster::*;
pub use error::*;
pub use example::*;
pub use redaction::*;
pub use server::*;
pub use toml_text::*;
pub use trust::*;
pub use validation::*;
