//! A payload with its signature.

use std::borrow::Cow;

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};

use crate::cbor::{DecodeCbor, EncodeCbor, decode_cbor, encode_cbor};

/// A payload with an Ed25519 signature over its encoding. `xorcast-coding` signs and verifies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub payload: T,
    /// The signature's `R` and `s` components.
    pub signature: [[u8; 32]; 2],
    /// The payload's bytes as received, if this release would write others: the signer knows more or fewer fields.
    #[serde(skip)]
    received_bytes: Option<Box<[u8]>>,
}

impl<T> Signed<T> {
    pub fn new(payload: T, signature: [[u8; 32]; 2]) -> Self {
        Self { payload, signature, received_bytes: None }
    }
}

impl<T: EncodeCbor + DecodeCbor + PartialEq> Signed<T> {
    /// Returns the payload in CBOR, as its signer wrote it unless `payload` has been modified since.
    pub fn encode_payload(&self) -> Cow<'_, [u8]> {
        let is_unmodified =
            |bytes: &&[u8]| matches!(decode_cbor::<T>(bytes), Ok(Some(payload)) if payload == self.payload);
        self.received_bytes
            .as_deref()
            .filter(is_unmodified)
            .map_or_else(|| encode_cbor(&self.payload).into(), Cow::from)
    }
}

#[derive(Encode, Decode)]
struct Envelope<'a> {
    #[cbor(b(0), with = "minicbor::bytes")]
    payload: &'a [u8],
    #[cbor(n(1), with = "minicbor::bytes")]
    r: [u8; 32],
    #[cbor(n(2), with = "minicbor::bytes")]
    s: [u8; 32],
}

impl<C, T: EncodeCbor + DecodeCbor + PartialEq> Encode<C> for Signed<T> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        let [r, s] = self.signature;
        Envelope { payload: &self.encode_payload(), r, s }.encode(encoder, context)
    }
}

impl<C, T: EncodeCbor + DecodeCbor> Decode<'_, C> for Signed<T> {
    fn decode(decoder: &mut Decoder<'_>, context: &mut C) -> Result<Self, decode::Error> {
        let Envelope { payload: bytes, r, s } = Envelope::decode(decoder, context)?;
        let mut payload_decoder = Decoder::new(bytes);
        let payload = payload_decoder.decode()?;
        if payload_decoder.position() < bytes.len() {
            return Err(decode::Error::message("bytes follow the end of a signed payload"));
        }
        let received_bytes = (encode_cbor(&payload) != bytes).then(|| bytes.into());
        Ok(Self { payload, signature: [r, s], received_bytes })
    }
}
