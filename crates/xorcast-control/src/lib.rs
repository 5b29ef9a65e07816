//! Coordinator logic without I/O: replicated state, cell ownership and request acceptance.
//!
//! For each replica, a driver holds
//!
//! - one [`VenueState`], to which it applies the committed [`Command`]s in log order;
//! - one [`Replica`]: failure detector, enrolment, placement reports and the leader's duties;
//! - one [`CellController`] for every cell, whether or not the replica plans that cell;
//! - one [`Session`] for every phone connection.
//!
//! The last three push [`Output`]s, which the driver delivers in order. They share no mutable state, so they can run
//! on different threads. They detect changes of the [`VenueState`] themselves.

mod cell;
mod command;
mod command_level;
mod interface;
mod play_acceptance;
mod replica;
mod session;
mod session_activity;
mod state;
mod stored_encoding;

pub use cell::*;
pub use command::*;
pub use command::{CommandLevel, UnsupportedLevel};
pub use interface::*;
pub use play_acceptance::has_earlier_acceptance;
pub use replica::*;
pub use session::*;
pub use session_activity::*;
pub use state::*;
pub use stored_encoding::{StoredValueError, decode_stored, encode_stored};
pub use xorcast_api::{
    CellForecast, ClipDetails, Forecast, LowRendition, ORIGIN_REPORT_INTERVAL, OriginReport, Phase, Publication,
};
pub use xorcast_proto::{MAX_CLIP_COUNT, list_successors};
