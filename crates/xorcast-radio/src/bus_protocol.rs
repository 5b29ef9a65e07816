//! The bus server's protocol.
//!
//! A connection starts with the TLS and token handshake of `xorcast-net`. The token's scope selects what follows.
//!
//! - An operator stays in TLS and sends [`ControlRequest`]s, each answered by a [`ControlResponse`].
//! - A phone continues in plain TCP, so frames cost no encryption. It sends its default `CellId`, then framed
//!   [`StampedCommand`]s, and receives the records of [`crate::EventBatch`]. The server writes nothing between
//!   the handshake and that `CellId`, so neither TLS layer can consume plain bytes.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, PhoneId, Timestamp};

use crate::RadioCommand;

pub(crate) const MAX_MESSAGE_BYTES: usize = crate::MAX_BATCH_BYTES + 64;

#[derive(Debug, Encode, Decode)]
pub(crate) struct StampedCommand {
    #[n(0)]
    pub command: RadioCommand,
    /// The phone's time when it wrote the command to the connection. Only the server's command log uses it.
    #[n(1)]
    pub sent_at: Timestamp,
}

impl From<RadioCommand> for StampedCommand {
    fn from(command: RadioCommand) -> Self {
        Self { command, sent_at: xorcast_net::get_timestamp() }
    }
}

/// A `cell` of `None` means every cell, except in `SetPhoneCells`, where it means no radio link.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) enum ControlRequest {
    #[n(0)]
    SetPhoneCells(#[n(0)] Vec<(PhoneId, Option<CellId>)>),
    #[n(1)]
    SetPhoneLoss {
        #[n(0)]
        phone: PhoneId,
        #[n(1)]
        loss: f64,
    },
    #[n(2)]
    SetRate {
        #[n(0)]
        cell: Option<CellId>,
        #[n(1)]
        mbit_s: f64,
    },
    #[n(3)]
    SetLoss {
        #[n(0)]
        cell: Option<CellId>,
        #[n(1)]
        loss: f64,
    },
    #[n(4)]
    GetStatistics,
}

/// Only `GetStatistics` returns a list that is not empty.
pub(crate) type ControlResponse = Result<Vec<CellStatistics>, ControlError>;

/// Totals since the server started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct CellStatistics {
    #[n(0)]
    pub cell: CellId,
    /// The phones that are in the cell now.
    #[n(1)]
    pub phone_count: u32,
    #[n(2)]
    pub frame_count: u64,
    #[n(3)]
    pub frame_bytes: u64,
    /// Bytes of events that were discarded because a phone did not read its connection.
    #[n(4)]
    pub overrun_bytes: u64,
}

/// Why a server refused a control request.
#[derive(Clone, Debug, PartialEq, Encode, Decode, thiserror::Error)]
pub enum ControlError {
    #[error("cell {cell} does not exist; the venue has {cell_count} cells")]
    #[n(0)]
    UnknownCell {
        #[n(0)]
        cell: CellId,
        #[n(1)]
        cell_count: u32,
    },
    #[error("loss is {0}; expected a value from 0 to 1")]
    #[n(1)]
    InvalidLoss(#[n(0)] f64),
    #[error("rate is {0} Mbit/s; expected a finite value of at least 0")]
    #[n(2)]
    InvalidRate(#[n(0)] f64),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frozen_messages_decode() {
        crate::frozen_messages::assert_decodable::<StampedCommand>("StampedCommand");
    }
}
