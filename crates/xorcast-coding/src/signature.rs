//! Ed25519 signatures over [`Signed`] payloads.
//!
//! The signed message is the payload type's domain, a zero byte and the payload's wire encoding, so a signature for
//! one type is never valid for another.

use ed25519_dalek::Signer;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xorcast_proto::{Acceptance, FillGrant, Grant, Manifest, PieceListDigest, Signed, wire};

/// A type that can be signed.
pub trait Signable: Serialize + Sized {
    /// Unique among signable types.
    const DOMAIN: &'static str;

    fn encode_payload(&self) -> Vec<u8> {
        wire::encode_message(self)
    }
}

macro_rules! impl_signable {
    ($($payload:ty => $domain:literal),* $(,)?) => {
        $(impl Signable for $payload {
            const DOMAIN: &'static str = $domain;
        })*
    };
}

impl_signable! {
    Acceptance => "xorcast acceptance v2",
    FillGrant => "xorcast fill grant v1",
    Grant => "xorcast grant v1",
    PieceListDigest => "xorcast piece list v1",
}

impl Signable for Manifest {
    const DOMAIN: &'static str = "xorcast manifest v1";

    /// An absent `playback` adds no byte, so the signatures in stores of format version 1 stay valid.
    fn encode_payload(&self) -> Vec<u8> {
        let Self { clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes, playback } =
            self;
        let fields = (clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes);
        [wire::encode_message(&fields), playback.as_ref().map(wire::encode_message).unwrap_or_default()].concat()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    #[error("the bytes are not an Ed25519 public key")]
    InvalidKey,
    #[error("invalid signature for domain {domain:?}")]
    InvalidSignature { domain: &'static str },
}

/// A private key. It serializes as the hexadecimal seed; its `Debug` output omits the seed.
#[derive(Clone, Debug)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    /// Draws a key from the operating system's random generator.
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the operating system provides random bytes");
        Self::from_seed(seed)
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed))
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.0.verifying_key())
    }

    pub fn sign<T: Signable>(&self, payload: T) -> Signed<T> {
        let signature = self.0.sign(&encode_signed_message(&payload));
        Signed { payload, signature: [*signature.r_bytes(), *signature.s_bytes()] }
    }
}

/// A public key. It serializes as hexadecimal text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifyingKey(ed25519_dalek::VerifyingKey);

impl VerifyingKey {
    pub fn from_bytes(bytes: [u8; 32]) -> Result<Self, SignatureError> {
        ed25519_dalek::VerifyingKey::from_bytes(&bytes).map(Self).map_err(|_| SignatureError::InvalidKey)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the payload if this key signed it.
    pub fn verify<'a, T: Signable>(&self, signed: &'a Signed<T>) -> Result<&'a T, SignatureError> {
        let signature = ed25519_dalek::Signature::from_components(signed.signature[0], signed.signature[1]);
        match self.0.verify_strict(&encode_signed_message(&signed.payload), &signature) {
            Ok(()) => Ok(&signed.payload),
            Err(_) => Err(SignatureError::InvalidSignature { domain: T::DOMAIN }),
        }
    }
}

fn encode_signed_message<T: Signable>(payload: &T) -> Vec<u8> {
    [T::DOMAIN.as_bytes(), &[0], &payload.encode_payload()].concat()
}

impl Serialize for SigningKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.to_seed(), serializer)
    }
}

impl<'de> Deserialize<'de> for SigningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::deserialize(deserializer).map(Self::from_seed)
    }
}

impl Serialize for VerifyingKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.to_bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for VerifyingKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(hex::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
