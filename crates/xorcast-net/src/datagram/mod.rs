//! Encrypted UDP datagrams beside a TLS connection, for messages that may be lost.
//!
//! Such a message costs one packet, where TCP adds an acknowledgment, and it is not retransmitted to a peer that is
//! overloaded or gone. The server sends the key on the connection. The path opens after a handshake of three
//! datagrams, and until then, or if UDP is blocked, the callers use the connection.

mod cipher;
mod client;
mod server;

pub use cipher::{DATAGRAM_OVERHEAD_BYTES, MAX_DATAGRAM_BYTES};
pub use client::DatagramClient;
pub use server::{DatagramPath, DatagramServer};
