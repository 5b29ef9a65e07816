//! The encoding of commands and snapshots since format version 5: CBOR, with the names of fields and variants.
//!
//! The order of fields and variants is free. A decoder skips unknown fields, takes the serde default of absent ones, and
//! fails on an unknown variant. A released name never changes (journal/store-migration.md).

use serde::{Deserialize, Serialize};

/// The bytes are not exactly one stored value of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("cannot decode a stored value of {byte_count} bytes: {cause}")]
pub struct StoredValueError {
    byte_count: usize,
    cause: String,
}

pub fn encode_stored<T: Serialize>(value: &T) -> Vec<u8> {
    minicbor_serde::to_vec(value).expect("stored types have no fallible serializer")
}

/// Decodes one value that fills `bytes`.
pub fn decode_stored<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, StoredValueError> {
    let create_error = |cause| StoredValueError { byte_count: bytes.len(), cause };
    let mut deserializer = minicbor_serde::Deserializer::new(bytes);
    let value = T::deserialize(&mut deserializer).map_err(|error| create_error(error.to_string()))?;
    match deserializer.decoder().position() {
        offset if offset == bytes.len() => Ok(value),
        offset => Err(create_error(format!("the value ends at offset {offset}"))),
    }
}

/// Stores holdings as one byte string of postcard tuples. Placement reports are most of the log, and names would make
/// them ten times as large. The tuple is fixed: further data of a report goes in a field of its own.
pub(crate) mod packed_holdings {
    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use xorcast_proto::Holding;
    use xorcast_proto::wire::{decode_message, encode_message};

    pub fn serialize<S: Serializer>(holdings: &[Holding], serializer: S) -> Result<S::Ok, S::Error> {
        let tuples = holdings.iter().map(|holding| (holding.content, holding.prefix_length, &holding.retracted));
        serializer.serialize_bytes(&encode_message(&Vec::from_iter(tuples)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Holding>, D::Error> {
        let tuples: Vec<_> = decode_message(&Bytes::deserialize(deserializer)?).map_err(D::Error::custom)?;
        let create_holding = |(content, prefix_length, retracted)| Holding { content, prefix_length, retracted };
        Ok(tuples.into_iter().map(create_holding).collect())
    }
}
