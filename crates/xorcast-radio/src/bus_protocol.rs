//! The bus server's protocol, over TCP.
//!
//! A client sends [`Hello`] and the server answers with a verdict. A phone then sends framed [`crate::RadioCommand`]s
//! and receives the records of [`crate::EventBatch`].
//! An operator sends [`ControlRequest`]s, each answered by a [`ControlResponse`].

use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::tcp::OwnedReadHalf;
use xorcast_net::{Address, ConnectError, HANDSHAKE_TIMEOUT, MessageWriter, ReceiveError, Rejection, Token};
use xorcast_proto::wire::{PROTOCOL_VERSION, decode_message};
use xorcast_proto::{CellId, PhoneId};

pub(crate) const MAX_MESSAGE_BYTES: usize = crate::MAX_BATCH_BYTES + 64;
const MAX_VERDICT_BYTES: u32 = 64;

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub protocol_version: u16,
    pub token: Token,
    /// A phone's cell until an operator sets another. `None` opens an operator's connection.
    pub default_cell: Option<CellId>,
}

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

pub(crate) async fn connect_to_server(
    address: &Address,
    token: &Token,
    default_cell: Option<CellId>,
) -> Result<(OwnedReadHalf, MessageWriter), ConnectError> {
    let handshake = async {
        let (mut reader, writer) = address.connect().await?.into_split();
        let mut writer = MessageWriter::new(writer);
        writer.send(&Hello { protocol_version: PROTOCOL_VERSION, token: token.clone(), default_cell }).await?;
        let mut verdict = vec![0; reader.read_u32_le().await?.min(MAX_VERDICT_BYTES) as usize];
        reader.read_exact(&mut verdict).await?;
        let verdict: Result<(), Rejection> = decode_message(&verdict).map_err(ReceiveError::from)?;
        verdict.map(|()| (reader, writer)).map_err(ConnectError::Rejected)
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| ConnectError::Timeout)?
}
