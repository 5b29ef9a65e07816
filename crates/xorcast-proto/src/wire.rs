//! The postcard encoding of stored, hashed and signed bytes. It is positional, so an encoded type can never change.
//!
//! Messages use [`crate::cbor`].

use serde::{Deserialize, Serialize};

/// The bytes are not exactly one message of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed message of {byte_count} bytes: {cause}")]
pub struct DecodeError {
    pub byte_count: usize,
    cause: String,
}

impl DecodeError {
    pub(crate) fn new(bytes: &[u8], cause: impl ToString) -> Self {
        Self { byte_count: bytes.len(), cause: cause.to_string() }
    }
}

/// Encodes `message` with postcard.
pub fn encode_message<T: Serialize>(message: &T) -> Vec<u8> {
    postcard::to_vec(message).expect("message types have no fallible serializer")
}

/// Decodes one message that fills `bytes`.
pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError::new(bytes, error))
}
