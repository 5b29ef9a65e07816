//! The radio's back ends and the bus server. It also exports the interface and the bus model of `xorcast-radio-core`.
//!
//! [`Radio`] is a phone's handle on a back end: the bus server, or UDP multicast.

mod bus_client;
mod bus_protocol;
mod control_client;
mod event_batch;
#[cfg(test)]
#[path = "../../xorcast-proto/tests/frozen/mod.rs"]
mod frozen_messages;
mod multicast;
mod radio;
#[cfg(feature = "server")]
mod server;

pub use bus_protocol::{CellStatistics, ControlError};
pub use control_client::*;
pub use event_batch::EventBatch;
pub use multicast::*;
pub use radio::{Radio, RadioSender};
#[cfg(feature = "server")]
pub use server::*;
pub use xorcast_radio_core::*;
