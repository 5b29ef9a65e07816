//! What every networked node shares: sockets, TLS, tokens, message framing and configuration files.

mod accept;
mod address;
mod atomic_file;
mod backoff;
mod base_revision;
mod config_file;
mod connection;
mod connection_fault;
mod datagram;
mod delay;
mod dialer;
mod framing;
#[cfg(test)]
#[path = "../../xorcast-proto/tests/frozen/mod.rs"]
mod frozen_messages;
mod handshake;
mod http;
mod http_proxy;
mod http_server;
mod listener_check;
mod poll_timer;
mod process;
mod record_log;
mod resolver;
mod route;
mod thread;
mod tls;
mod token;

pub use accept::*;
pub use address::*;
pub use atomic_file::*;
pub use backoff::*;
pub use base_revision::BaseRevision;
pub use config_file::*;
pub use connection::*;
pub use connection_fault::ConnectionFault;
pub use datagram::*;
pub use delay::delay_stream;
pub use dialer::{ConnectionPath, Dialer};
pub use framing::*;
pub use handshake::{ConnectError, HANDSHAKE_TIMEOUT, Rejection, answer_hello, send_hello};
pub use http::*;
pub use http_proxy::{InvalidProxy, ProxySettings};
pub use http_server::*;
pub use poll_timer::PollTimer;
pub use process::*;
pub use record_log::*;
pub use resolver::ResolveError;
pub use route::*;
pub use thread::spawn_detached_thread;
pub use tls::*;
pub use token::*;
