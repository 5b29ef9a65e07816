//! The bus in virtual time, and both back ends on real sockets.

mod bus;
#[cfg(target_os = "linux")]
mod isolation;
mod multicast;
mod server;
mod support;
