//! The client with which a test harness moves phones and changes radio conditions.

use xorcast_config::{Address, ClusterConfig, ConfigError};
use xorcast_net::{ConnectError, Connector, MessageReader, MessageWriter, Scope, Token, TokenError};
use xorcast_proto::{CellId, PhoneId};

use crate::bus_protocol::{ControlRequest, ControlResponse, MAX_MESSAGE_BYTES};
use crate::{CellStatistics, ControlError};

/// Keeps a request below the message size limit.
const MAX_PHONES_PER_REQUEST: usize = 50_000;

#[derive(Debug, thiserror::Error)]
pub enum RadioControlError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Token(#[from] TokenError),
    #[error("cannot reach the radio at {address}: {cause}")]
    Connection { address: Address, cause: ConnectError },
    #[error("the radio at {address} refused a request: {cause}")]
    Refused { address: Address, cause: ControlError },
}

/// Sends each request to every bus server of the configuration. A call is not cancel safe.
/// A `cell` of `None` means every cell, except in [`Self::set_phone_cells`].
pub struct RadioControlClient {
    servers: Vec<(Address, MessageReader, MessageWriter)>,
}

impl RadioControlClient {
    pub async fn connect(config: &ClusterConfig, operator_token: &Token) -> Result<Self, RadioControlError> {
        let connector = Connector::for_radio(config, operator_token.clone())?;
        let mut servers = Vec::new();
        for address in config.radios.iter().map(|radio| radio.address.clone()) {
            let connection = connector.connect(&address, MAX_MESSAGE_BYTES).await;
            let (reader, writer) = connection.map_err(|cause| build_connection_error(&address, cause))?;
            servers.push((address, reader, writer));
        }
        // A server also accepts a phone's token, but then serves no control request.
        operator_token.read_unverified_claims()?.require_scope(Scope::Operator).map_err(TokenError::from)?;
        Ok(Self { servers })
    }

    /// Puts each phone in a cell, or out of radio range with `None`. It holds across the phone's connections,
    /// so it can precede the first.
    pub async fn set_phone_cells(&mut self, cells: &[(PhoneId, Option<CellId>)]) -> Result<(), RadioControlError> {
        for chunk in cells.chunks(MAX_PHONES_PER_REQUEST) {
            self.call_servers(ControlRequest::SetPhoneCells(chunk.to_vec())).await?;
        }
        Ok(())
    }

    /// Sets one receiver's mean loss, in any cell and across its connections.
    pub async fn set_phone_loss(&mut self, phone: PhoneId, loss: f64) -> Result<(), RadioControlError> {
        self.call_servers(ControlRequest::SetPhoneLoss { phone, loss }).await.map(drop)
    }

    pub async fn set_rate(&mut self, cell: Option<CellId>, mbit_s: f64) -> Result<(), RadioControlError> {
        self.call_servers(ControlRequest::SetRate { cell, mbit_s }).await.map(drop)
    }

    pub async fn set_loss(&mut self, cell: Option<CellId>, loss: f64) -> Result<(), RadioControlError> {
        self.call_servers(ControlRequest::SetLoss { cell, loss }).await.map(drop)
    }

    pub async fn get_statistics(&mut self) -> Result<Vec<CellStatistics>, RadioControlError> {
        self.call_servers(ControlRequest::GetStatistics).await
    }

    async fn call_servers(&mut self, request: ControlRequest) -> Result<Vec<CellStatistics>, RadioControlError> {
        for (address, _, writer) in &mut self.servers {
            writer.send(&request).await.map_err(|cause| build_connection_error(address, cause))?;
        }
        let mut responses = Vec::new();
        for (address, reader, _) in &mut self.servers {
            let response: ControlResponse =
                reader.receive().await.map_err(|cause| build_connection_error(address, cause))?;
            responses.push(response.map_err(|cause| RadioControlError::Refused { address: address.clone(), cause }));
        }
        Ok(responses.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }
}

fn build_connection_error(address: &Address, cause: impl Into<ConnectError>) -> RadioControlError {
    RadioControlError::Connection { address: address.clone(), cause: cause.into() }
}
