//! The encoding of messages: CBOR with numbered fields and kinds (journal/protocol-5.md).
//!
//! A struct is an array of its fields, and an enum is its kind's number and such an array. Numbers are never reused.
//!
//! | The receiver finds | It |
//! | --- | --- |
//! | an unknown field | skips the field |
//! | no value for an `Option`, or for a field with `#[cbor(default)]` | takes the default |
//! | an unknown kind in a list with [`known_elements`] | skips the element |
//! | an unknown value of an enum with [`impl_value_enum`](crate::impl_value_enum) | takes that enum's fallback |
//! | any other unknown kind, at any depth | skips the message |
//!
//! A derived enum must not occur inside an `Option` field: `minicbor` loses its position after an unknown kind there.

mod fields;

use std::convert::Infallible;

pub use fields::*;
pub use minicbor;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::wire::DecodeError;

/// A type that can be sent.
pub trait EncodeCbor: Encode<()> {}
impl<T: Encode<()>> EncodeCbor for T {}

/// A type that can be received.
pub trait DecodeCbor: for<'b> Decode<'b, ()> {}
impl<T: for<'b> Decode<'b, ()>> DecodeCbor for T {}

pub fn encode_cbor(message: &impl EncodeCbor) -> Vec<u8> {
    // One allocation holds any of the frequent messages.
    let mut bytes = Vec::with_capacity(64);
    minicbor::encode(message, &mut bytes).expect("message types have no fallible encoder");
    bytes
}

/// Returns the length of [`encode_cbor`]'s result.
pub fn count_cbor_bytes(message: &impl EncodeCbor) -> usize {
    let mut counter = ByteCounter(0);
    minicbor::encode(message, &mut counter).expect("message types have no fallible encoder");
    counter.0
}

/// Decodes one message that fills `bytes`. Returns `None` if it has a kind that this release does not know.
pub fn decode_cbor<T: DecodeCbor>(bytes: &[u8]) -> Result<Option<T>, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let message = decode_if_known(&mut decoder, &mut ()).map_err(|error| DecodeError::new(bytes, error))?;
    match bytes.len() - decoder.position() {
        0 => Ok(message),
        byte_count => Err(DecodeError::new(bytes, format!("{byte_count} bytes follow its end"))),
    }
}

fn decode_if_known<'b, C, T: Decode<'b, C>>(
    decoder: &mut Decoder<'b>,
    context: &mut C,
) -> Result<Option<T>, decode::Error> {
    let start = decoder.position();
    match T::decode(decoder, context) {
        Err(error) if error.is_unknown_variant() => {
            decoder.set_position(start);
            decoder.skip().map(|()| None)
        }
        result => result.map(Some),
    }
}

struct ByteCounter(usize);

impl Write for ByteCounter {
    type Error = Infallible;

    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0 += bytes.len();
        Ok(())
    }
}

/// Sends a type that has only `serde` implementations, as those of other crates do. Its fields and kinds are named
/// instead of numbered. An unknown field is skipped, and an unknown kind is an error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Named<T>(pub T);

impl<C, T: Serialize> Encode<C> for Named<T> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        serde_value::encode(&self.0, encoder, context)
    }
}

impl<'b, C, T: DeserializeOwned> Decode<'b, C> for Named<T> {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, decode::Error> {
        serde_value::decode(decoder, context).map(Self)
    }
}

/// Encodes an enum without fields as its variant's index, so new variants are appended.
/// An unknown index decodes as `$fallback`. The enum derives `strum::FromRepr`.
#[macro_export]
macro_rules! impl_value_enum {
    ($name:ty, $fallback:ident) => {
        const _: () = {
            use $crate::cbor::minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

            impl<C> Encode<C> for $name {
                fn encode<W: encode::Write>(
                    &self,
                    encoder: &mut Encoder<W>,
                    _: &mut C,
                ) -> Result<(), encode::Error<W::Error>> {
                    encoder.u32(*self as u32)?.ok()
                }
            }

            impl<C> Decode<'_, C> for $name {
                fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
                    Ok(Self::from_repr(decoder.u32()? as usize).unwrap_or(Self::$fallback))
                }
            }
        };
    };
}
