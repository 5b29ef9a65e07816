//! Message encoding.

use serde::{Deserialize, Serialize};

/// Version of the messages in this crate. Peers exchange it when they connect.
pub const PROTOCOL_VERSION: u16 = 4;

/// The bytes are not exactly one message of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed message of {byte_count} bytes: {cause}")]
pub struct DecodeError {
    pub byte_count: usize,
    cause: String,
}

/// Encodes `message` with postcard.
pub fn encode_message<T: Serialize>(message: &T) -> Vec<u8> {
    postcard::to_vec(message).expect("message types have no fallible serializer")
}

/// Decodes one message that fills `bytes`.
pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError { byte_count: bytes.len(), cause: error.to_string() })
}
