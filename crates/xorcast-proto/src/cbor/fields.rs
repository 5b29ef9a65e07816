//! Codecs of fields, for `#[cbor(with = "...")]`.

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};

type EncodeResult<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;
type Error = minicbor::decode::Error;

/// A value behind an `Arc`.
pub mod arc {
    use std::sync::Arc;

    use super::*;

    pub fn encode<C, T: Encode<C>, W: Write>(
        value: &Arc<T>,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> EncodeResult<W> {
        T::encode(value, encoder, context)
    }

    pub fn decode<'b, C, T: Decode<'b, C>>(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Arc<T>, Error> {
        T::decode(decoder, context).map(Arc::new)
    }
}

/// An `ArrayVec`, as an array.
pub mod array_vec {
    use arrayvec::ArrayVec;

    use super::*;

    pub fn encode<C, T: Encode<C>, W: Write>(
        values: &[T],
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> EncodeResult<W> {
        values.encode(encoder, context)
    }

    pub fn decode<'b, C, T: Decode<'b, C>, const N: usize>(
        decoder: &mut Decoder<'b>,
        context: &mut C,
    ) -> Result<ArrayVec<T, N>, Error> {
        let mut values = ArrayVec::new();
        for value in decoder.array_iter_with(context)? {
            values.try_push(value?).map_err(|_| Error::message(format!("a list has more than {N} elements")))?;
        }
        Ok(values)
    }
}

/// A list of byte arrays, such as hashes, as one byte string.
pub mod byte_arrays {
    use super::*;

    pub fn encode<C, W: Write, const N: usize>(
        values: &[[u8; N]],
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> EncodeResult<W> {
        encoder.bytes(values.as_flattened())?.ok()
    }

    pub fn decode<C, const N: usize>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Vec<[u8; N]>, Error> {
        match decoder.bytes()?.as_chunks() {
            (values, []) => Ok(values.to_vec()),
            _ => Err(Error::message(format!("the length of a byte string is not a multiple of {N}"))),
        }
    }
}

/// `Bytes`, as a byte string.
pub mod byte_string {
    use bytes::Bytes;

    use super::*;

    pub fn encode<C, W: Write>(value: &Bytes, encoder: &mut Encoder<W>, _: &mut C) -> EncodeResult<W> {
        encoder.bytes(value)?.ok()
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, Error> {
        decoder.bytes().map(Bytes::copy_from_slice)
    }
}

/// A byte string with the value's postcard encoding. It is shorter, but the value's type can never change.
pub mod compact {
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::wire::{decode_message, encode_message};

    pub fn encode<C, T: Serialize, W: Write>(value: &T, encoder: &mut Encoder<W>, _: &mut C) -> EncodeResult<W> {
        encoder.bytes(&encode_message(value))?.ok()
    }

    pub fn decode<C, T: DeserializeOwned>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<T, Error> {
        decode_message(decoder.bytes()?).map_err(Error::custom)
    }
}

/// A list that loses the elements with an unknown kind, instead of making the receiver skip the message.
pub mod known_elements {
    pub use super::array_vec::encode;
    use super::*;

    pub fn decode<'b, C, T: Decode<'b, C>>(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Vec<T>, Error> {
        let element_count = decoder.array()?.ok_or_else(|| Error::message("a list has no length"))?;
        (0..element_count).filter_map(|_| crate::cbor::decode_if_known(decoder, context).transpose()).collect()
    }
}

/// A value in the CBOR form of its `serde` implementation. See [`crate::cbor::Named`].
pub mod serde_value {
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    use super::*;

    pub fn encode<C, T: Serialize, W: Write>(value: &T, encoder: &mut Encoder<W>, _: &mut C) -> EncodeResult<W> {
        let bytes = minicbor_serde::to_vec(value).map_err(minicbor::encode::Error::custom)?;
        encoder.writer_mut().write_all(&bytes).map_err(minicbor::encode::Error::write)
    }

    pub fn decode<C, T: DeserializeOwned>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<T, Error> {
        let mut deserializer = minicbor_serde::Deserializer::from(decoder.clone());
        let value = T::deserialize(&mut deserializer).map_err(Error::custom)?;
        *decoder = deserializer.into_decoder();
        Ok(value)
    }
}
