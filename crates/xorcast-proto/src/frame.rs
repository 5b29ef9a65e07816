//! The radio frame: a header that names the terms, then their XOR.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 1 | format version (high 4 bits), term count (low 4 bits) |
//! | 2 | round tag, little-endian |
//! | 1 to 3 | stripe index, LEB128 |
//! | 2 to 8 per term | content ID and piece index, each LEB128 |
//! | the rest | the XOR of the terms' symbols |

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::{ContentId, PieceIndex, RoundTag, StripeIndex};

/// Limit on a frame's length, header included.
pub const MAX_FRAME_BYTES: usize = 1400;
/// Limit on the terms of one XOR.
pub const MAX_TERMS: usize = 6;
const FRAME_VERSION: u8 = 1;

/// Returns the bytes of a header with `term_count` terms, for indexes below 16,384.
pub fn estimate_header_bytes(term_count: usize) -> f64 {
    (4 + 4 * term_count) as f64
}

/// One operand of an XOR.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Term {
    pub content: ContentId,
    pub piece: PieceIndex,
}

pub type Terms = ArrayVec<Term, MAX_TERMS>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrameHeader {
    pub round: RoundTag,
    pub stripe: StripeIndex,
    pub terms: Terms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame has {0} bytes; the limit is {MAX_FRAME_BYTES}")]
    TooLong(usize),
    #[error("frame has format version {0}; expected {FRAME_VERSION}")]
    UnknownVersion(u8),
    #[error("frame has {0} terms; expected 1 to {MAX_TERMS}")]
    InvalidTermCount(usize),
    #[error("frame header is truncated or has an integer out of range")]
    MalformedHeader,
}

impl FrameHeader {
    /// Appends the header to `frame`. The caller appends the payload.
    pub fn write_to(&self, frame: &mut Vec<u8>) {
        frame.push(FRAME_VERSION << 4 | self.terms.len() as u8);
        append_field(frame, &(self.round.0.to_le_bytes(), self.stripe));
        self.terms.iter().for_each(|term| append_field(frame, term));
    }

    /// Splits `frame` into its header and its payload.
    #[inline]
    pub fn parse(mut frame: &[u8]) -> Result<(Self, &[u8]), FrameError> {
        if frame.len() > MAX_FRAME_BYTES {
            return Err(FrameError::TooLong(frame.len()));
        }
        let first_byte: u8 = take_field(&mut frame)?;
        let (version, term_count) = (first_byte >> 4, usize::from(first_byte & 0xf));
        if version != FRAME_VERSION {
            return Err(FrameError::UnknownVersion(version));
        }
        if !(1..=MAX_TERMS).contains(&term_count) {
            return Err(FrameError::InvalidTermCount(term_count));
        }
        let (round, stripe) = take_field(&mut frame)?;
        // Collecting the terms from an iterator would move them several times.
        let mut header = Self { round: RoundTag(u16::from_le_bytes(round)), stripe, terms: Terms::new() };
        for _ in 0..term_count {
            header.terms.push(take_field(&mut frame)?);
        }
        Ok((header, frame))
    }

    /// Returns the number of different clip versions among the terms.
    pub fn count_clips(&self) -> usize {
        let is_first =
            |&index: &usize| self.terms[..index].iter().all(|term| term.content != self.terms[index].content);
        (0..self.terms.len()).filter(is_first).count()
    }
}

fn append_field(frame: &mut Vec<u8>, field: &impl Serialize) {
    frame.extend_from_slice(postcard::to_slice(field, &mut [0; 8]).expect("a header field has at most 8 bytes"));
}

#[inline]
fn take_field<'a, T: Deserialize<'a>>(frame: &mut &'a [u8]) -> Result<T, FrameError> {
    let (field, remainder) = postcard::take_from_bytes(frame).map_err(|_| FrameError::MalformedHeader)?;
    *frame = remainder;
    Ok(field)
}
