//! What every networked node shares: the cluster configuration, secrets, tokens, TLS and message framing.

mod address;
mod backoff;
mod config;
mod connection;
mod delay;
mod framing;
mod http;
mod http_server;
mod init;
mod process;
mod record_log;
mod route;
mod secrets;
mod tls;
mod token;
mod validation;

pub use address::*;
pub use backoff::*;
pub use config::*;
pub use connection::*;
pub use delay::delay_stream;
pub use framing::*;
pub use http::*;
pub use http_server::*;
pub use init::*;
pub use process::*;
pub use record_log::*;
pub use route::*;
pub use secrets::*;
pub use tls::*;
pub use token::*;
pub use validation::*;
