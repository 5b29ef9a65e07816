//! The bus server's protocol.
//!
//! A connection starts with the TLS and token handshake of `xorcast-net`. The token's scope selects what follows.
//!
//! - An operator stays in TLS and sends [`ControlRequest`]s, each answered by a [`ControlResponse`].
//! - A phone continues in plain TCP, so frames cost no encryption. It sends its default `CellId`, then framed
//!   [`crate::RadioCommand`]s, and receives the records of [`crate::EventBatch`]. The server writes nothing between
//!   the handshake and that `CellId`, so neither TLS layer can consume plain bytes.

use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, PhoneId};

pub(crate) const MAX_MESSAGE_BYTES: usize = crate::MAX_BATCH_BYTES + 64;

/// A `cell` of `None` means every cell, except in `SetPhoneCells`, where it means no radio link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ControlRequest {
    SetPhoneCells(Vec<(PhoneId, Option<CellId>)>),
    SetPhoneLoss { phone: PhoneId, loss: f64 },
    SetRate { cell: Option<CellId>, mbit_s: f64 },
    SetLoss { cell: Option<CellId>, loss: f64 },
    GetStatistics,
}

/// Only `GetStatistics` returns a list that is not empty.
pub(crate) type ControlResponse = Result<Vec<CellStatistics>, ControlError>;

/// Totals since the server started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellStatistics {
    pub cell: CellId,
    /// The phones that are in the cell now.
    pub phone_count: u32,
    pub frame_count: u64,
    pub frame_bytes: u64,
    /// Bytes of events that were discarded because a phone did not read its connection.
    pub overrun_bytes: u64,
}

/// Why a server refused a control request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum ControlError {
    #[error("cell {cell} does not exist; the venue has {cell_count} cells")]
    UnknownCell { cell: CellId, cell_count: u32 },
    #[error("loss is {0}; expected a value from 0 to 1")]
    InvalidLoss(f64),
    #[error("rate is {0} Mbit/s; expected a finite value of at least 0")]
    InvalidRate(f64),
}
