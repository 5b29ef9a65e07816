//! The datagram format: the channel's ID, a counter, and a [`Packet`] under AES-128-GCM.

use std::sync::atomic::{AtomicU64, Ordering};

use minicbor::{Decode, Encode};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use xorcast_proto::DatagramKey;
use xorcast_proto::cbor::{DecodeCbor, EncodeCbor, decode_cbor, encode_cbor};

/// Fits the minimum MTU of IPv6.
pub const MAX_DATAGRAM_BYTES: usize = 1200;
const HEADER_BYTES: usize = 16;
/// The header, the variant of [`Packet`] and the authentication tag.
pub const DATAGRAM_OVERHEAD_BYTES: usize = HEADER_BYTES + 3 + 16;

#[derive(Debug, PartialEq, Encode, Decode)]
pub(super) enum Packet<T> {
    /// From the client.
    #[n(0)]
    Hello,
    /// The server's answer to `Hello`, and the client's answer to that.
    #[n(1)]
    Confirmation,
    #[n(2)]
    Message(#[n(0)] T),
}

#[derive(Clone, Copy)]
pub(super) enum Side {
    Client,
    Server,
}

/// Returns the [`DatagramKey::channel_id`] that `datagram` claims.
pub(super) fn read_channel_id(datagram: &[u8]) -> Option<u64> {
    datagram.first_chunk().copied().map(u64::from_le_bytes)
}

pub(super) struct Cipher {
    channel_id: u64,
    key: LessSafeKey,
    side: Side,
    sent_counter: AtomicU64,
    received_counter: AtomicU64,
}

/// Both directions share the key, so the sender's side is part of the nonce.
fn build_nonce(sender: Side, counter: u64) -> Nonce {
    let mut nonce = [sender as u8; NONCE_LEN];
    nonce[..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Cipher {
    pub fn new(DatagramKey { channel_id, secret }: &DatagramKey, side: Side) -> Self {
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, secret).expect("the secret has 128 bits"));
        Self { channel_id: *channel_id, key, side, sent_counter: 0.into(), received_counter: 0.into() }
    }

    /// Returns `None` if the datagram would exceed [`MAX_DATAGRAM_BYTES`].
    pub fn seal_packet<T: EncodeCbor>(&self, packet: &Packet<T>) -> Option<Vec<u8>> {
        let counter = self.sent_counter.fetch_add(1, Ordering::Relaxed) + 1;
        let mut payload = encode_cbor(packet);
        let tag =
            self.key.seal_in_place_separate_tag(build_nonce(self.side, counter), Aad::empty(), &mut payload).ok()?;
        let datagram = [&self.channel_id.to_le_bytes(), &counter.to_le_bytes(), &payload[..], tag.as_ref()].concat();
        (datagram.len() <= MAX_DATAGRAM_BYTES).then_some(datagram)
    }

    /// Returns `None` unless the peer has sealed `datagram` later than all that were opened before.
    pub fn open_packet<T: DecodeCbor>(&self, datagram: &mut [u8]) -> Option<Packet<T>> {
        let (header, ciphertext) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        let counter = u64::from_le_bytes(*header.last_chunk()?);
        let sender = if matches!(self.side, Side::Client) { Side::Server } else { Side::Client };
        let payload = self.key.open_in_place(build_nonce(sender, counter), Aad::empty(), ciphertext).ok()?;
        let is_new = self.received_counter.fetch_max(counter, Ordering::Relaxed) < counter;
        decode_cbor(payload).ok()?.filter(|_| is_new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_new_unchanged_datagrams_of_the_peer_open() {
        let key = DatagramKey { channel_id: 7, secret: [1; 16] };
        let (client, server) = (Cipher::new(&key, Side::Client), Cipher::new(&key, Side::Server));
        let [first, second] = [1_u8, 2].map(|value| client.seal_packet(&Packet::Message(value)).unwrap());
        assert_eq!((read_channel_id(&second), second.len()), (Some(7), DATAGRAM_OVERHEAD_BYTES + 1));
        for index in 8..second.len() {
            let mut changed = second.clone();
            changed[index] ^= 1;
            assert_eq!(server.open_packet::<u8>(&mut changed), None);
            assert_eq!(server.open_packet::<u8>(&mut second.clone()[..index]), None);
        }
        assert_eq!(client.open_packet::<u8>(&mut second.clone()), None);
        assert_eq!(server.open_packet(&mut second.clone()), Some(Packet::Message(2_u8)));
        assert!([first, second].iter_mut().all(|datagram| server.open_packet::<u8>(datagram).is_none()));
        assert_eq!(client.seal_packet(&Packet::Message(vec![0_u8; MAX_DATAGRAM_BYTES])), None);
    }

    #[test]
    fn frozen_messages_decode() {
        crate::frozen_messages::assert_variants_decodable::<Packet<xorcast_proto::PhoneMessage>>("Packet");
    }
}
