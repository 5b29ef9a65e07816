//! Ed25519 signatures over [`Signed`] payloads.
//!
//! The signed message is the payload type's domain, a zero byte and the payload's encoding, so a signature for
//! one type is never valid for another.

use ed25519_dalek::Signer;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xorcast_proto::{Acceptance, FillGrant, Grant, Manifest, PieceListDigest, Signed, wire};

/// A type that can be signed.
pub trait Signable: Sized {
    /// Unique among signable types.
    const DOMAIN: &'static str;

    /// Returns the bytes that the signature covers.
    fn encode_payload(signed: &Signed<Self>) -> Vec<u8>;
}

/// The signature covers the bytes that travel, so it also holds for a receiver that does not know all fields.
macro_rules! impl_signable_message {
    ($($payload:ty => $domain:literal),* $(,)?) => {
        $(impl Signable for $payload {
            const DOMAIN: &'static str = $domain;

            fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
                signed.encode_payload().into_owned()
            }
        })*
    };
}

impl_signable_message! {
    Acceptance => "xorcast acceptance v3",
    FillGrant => "xorcast fill grant v2",
    Grant => "xorcast grant v2",
}

impl Signable for PieceListDigest {
    const DOMAIN: &'static str = "xorcast piece list v1";

    fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
        wire::encode_message(&signed.payload)
    }
}

impl Signable for Manifest {
    const DOMAIN: &'static str = "xorcast manifest v1";

    fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
        encode_manifest(&signed.payload)
    }
}

/// Returns the signed and stored bytes of `manifest`.
/// An absent `playback` adds no byte, so the signatures in stores of format version 1 stay valid.
pub fn encode_manifest(manifest: &Manifest) -> Vec<u8> {
    let Manifest { clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes, playback } =
        manifest;
    let fields = (clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes);
    [wire::encode_message(&fields), playback.as_ref().map(wire::encode_message).unwrap_or_default()].concat()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    #[error("the bytes are not an Ed25519 public key")]
    InvalidKey,
    #[error("invalid signature for domain {domain:?}")]
    InvalidSignature { domain: &'static str },
}

/// A private key. It serializes as the hexadecimal secret; its `Debug` output omits the secret.
#[derive(Clone, Debug)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    /// Draws a key from the operating system's random generator.
    pub fn generate() -> Self {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).expect("the operating system provides random bytes");
        Self::from_secret_bytes(secret)
    }

    pub fn from_secret_bytes(secret: [u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&secret))
    }

    pub fn to_secret_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey { current: self.0.verifying_key(), previous: None }
    }

    pub fn sign<T: Signable>(&self, payload: T) -> Signed<T> {
        let mut signed = Signed::new(payload, Default::default());
        let signature = self.0.sign(&encode_signed_message(&signed));
        signed.signature = [*signature.r_bytes(), *signature.s_bytes()];
        signed
    }
}

/// A public key, and during a rotation the one that it replaces.
/// It serializes as hexadecimal text, in which a comma precedes the previous key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifyingKey {
    current: ed25519_dalek::VerifyingKey,
    previous: Option<[u8; 32]>,
}

impl VerifyingKey {
    pub fn from_bytes(bytes: [u8; 32]) -> Result<Self, SignatureError> {
        let current = ed25519_dalek::VerifyingKey::from_bytes(&bytes).map_err(|_| SignatureError::InvalidKey)?;
        Ok(Self { current, previous: None })
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.current.to_bytes()
    }

    pub fn with_previous_key(self, previous: Self) -> Self {
        Self { previous: Some(previous.to_bytes()), ..self }
    }

    pub fn without_previous_key(self) -> Self {
        Self { previous: None, ..self }
    }

    pub fn get_previous_key(&self) -> Option<Self> {
        Self::from_bytes(self.previous?).ok()
    }

    pub fn accepts_signer(&self, signer: &SigningKey) -> bool {
        [Some(self.to_bytes()), self.previous].contains(&Some(signer.verifying_key().to_bytes()))
    }

    /// Returns the payload if this key or the previous one signed it.
    pub fn verify<'a, T: Signable>(&self, signed: &'a Signed<T>) -> Result<&'a T, SignatureError> {
        let signature = ed25519_dalek::Signature::from_components(signed.signature[0], signed.signature[1]);
        match (self.current.verify_strict(&encode_signed_message(signed), &signature), self.previous) {
            (Ok(()), _) => Ok(&signed.payload),
            (Err(_), Some(previous)) => Self::from_bytes(previous)?.verify(signed),
            (Err(_), None) => Err(SignatureError::InvalidSignature { domain: T::DOMAIN }),
        }
    }
}

fn encode_signed_message<T: Signable>(signed: &Signed<T>) -> Vec<u8> {
    [T::DOMAIN.as_bytes(), &[0], &T::encode_payload(signed)].concat()
}

impl Serialize for SigningKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.to_secret_bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for SigningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::deserialize(deserializer).map(Self::from_secret_bytes)
    }
}

impl Serialize for VerifyingKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let keys: Vec<_> = std::iter::once(self.to_bytes()).chain(self.previous).map(hex::encode).collect();
        keys.join(",").serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for VerifyingKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let parse_key = |text: &str| {
            Self::from_bytes(hex::FromHex::from_hex(text).map_err(D::Error::custom)?).map_err(D::Error::custom)
        };
        let text = String::deserialize(deserializer)?;
        match text.split_once(',') {
            Some((current, previous)) => Ok(parse_key(current)?.with_previous_key(parse_key(previous)?)),
            None => parse_key(&text),
        }
    }
}
