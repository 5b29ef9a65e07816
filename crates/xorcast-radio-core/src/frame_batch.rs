//! Consecutive frames of one sender, in one allocation.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 2 | frame length, little-endian; the high bit says that an addressee follows |
//! | 0 or 8 | the addressee's phone ID, little-endian |
//! | the length | the frame |

use bytes::{Buf, Bytes};
use minicbor::{Decode, Encode};
use xorcast_proto::{FrameHeader, PhoneId};

/// Limit on a batch's encoded length.
pub const MAX_BATCH_BYTES: usize = 2 << 20;
/// Upper bound on the bytes that a batch adds to a payload: the batch's fields and the longest frame header.
pub const MAX_FRAME_OVERHEAD_BYTES: usize = 64;
const ADDRESSEE_FLAG: u16 = 1 << 15;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct FrameBatch(#[cbor(n(0), with = "xorcast_proto::cbor::byte_string")] Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchedFrame<'a> {
    /// A link-layer destination: no other phone receives the frame.
    pub addressee: Option<PhoneId>,
    pub bytes: &'a [u8],
}

impl FrameBatch {
    pub fn byte_count(&self) -> usize {
        self.0.len()
    }

    /// Iterates over the frames. A truncated entry ends the batch.
    pub fn iter(&self) -> impl Iterator<Item = BatchedFrame<'_>> {
        std::iter::successors(self.read_frame(0), |&(_, offset)| self.read_frame(offset)).map(|(frame, _)| frame)
    }

    /// Returns the same frames with wrong payloads. Tests of malicious senders use it.
    pub fn corrupt_payloads(&self) -> Self {
        let mut builder = FrameBatchBuilder::with_capacity(self.byte_count());
        for frame in self.iter() {
            if let Ok((header, payload)) = FrameHeader::parse(frame.bytes) {
                builder.push_frame(frame.addressee, &header, &Vec::from_iter(payload.iter().map(|byte| !byte)));
            }
        }
        builder.build()
    }

    /// Returns the entry at `offset` and the offset of the next one.
    pub fn read_frame(&self, offset: usize) -> Option<(BatchedFrame<'_>, usize)> {
        let mut remainder = self.0.get(offset..)?;
        let prefix = remainder.try_get_u16_le().ok()?;
        let addressee = if prefix & ADDRESSEE_FLAG == 0 { None } else { Some(remainder.try_get_u64_le().ok()?) };
        let (bytes, remainder) = remainder.split_at_checked(usize::from(prefix & !ADDRESSEE_FLAG))?;
        Some((BatchedFrame { addressee: addressee.map(PhoneId), bytes }, self.0.len() - remainder.len()))
    }
}

#[derive(Debug, Default)]
pub struct FrameBatchBuilder(Vec<u8>);

impl FrameBatchBuilder {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self(Vec::with_capacity(byte_count))
    }

    pub fn byte_count(&self) -> usize {
        self.0.len()
    }

    pub fn push_frame(&mut self, addressee: Option<PhoneId>, header: &FrameHeader, payload: &[u8]) {
        let entry_offset = self.0.len();
        self.0.extend_from_slice(&[0; 2]);
        if let Some(addressee) = addressee {
            self.0.extend_from_slice(&addressee.0.to_le_bytes());
        }
        let frame_offset = self.0.len();
        header.write_to(&mut self.0);
        self.0.extend_from_slice(payload);
        let prefix = (self.0.len() - frame_offset) as u16 | addressee.map_or(0, |_| ADDRESSEE_FLAG);
        self.0[entry_offset..][..2].copy_from_slice(&prefix.to_le_bytes());
    }

    pub fn build(self) -> FrameBatch {
        FrameBatch(self.0.into())
    }
}
