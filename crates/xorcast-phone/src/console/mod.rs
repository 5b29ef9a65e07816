//! The control interface of a phone process: one JSON [`Command`] per line on standard input, and one JSON
//! [`Event`] per line on standard output.
//!
//! Only the parent process holds these pipes, so no other program can change the phone's consent.

mod client;
mod reader;
mod server;

pub use client::{ClientEvent, ConsoleClient, ProcessOptions, ReceivedClip};
pub use server::Console;

pub use crate::messages::{Booking, Command, Event, RequestTag};

/// The environment variable from which `xorcast phone` reads the phone's token.
pub const TOKEN_VARIABLE: &str = "XORCAST_PHONE_TOKEN";
