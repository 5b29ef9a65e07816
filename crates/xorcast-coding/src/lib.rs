//! Reed-Solomon stripes, XOR, hashes and signatures.
//!
//! A segment with `k` source pieces is cut into stripes of `k * symbol_bytes` consecutive bytes, and zero-padded at its
//! end. Symbol `p` of stripe `s` is symbol `s` of piece `p`, and a piece's bytes are its symbols in stripe order.
//! A receiver can therefore decode, verify and write out a clip one stripe at a time.

mod blocks;
mod code;
mod hash;
mod listing;
mod manifest;
mod signature;
mod synthetic;

pub use blocks::*;
pub use code::*;
pub use hash::*;
pub use listing::Listing;
pub use manifest::*;
pub use signature::*;
pub use synthetic::*;

/// XORs `source` into `target`.
///
/// # Panics
/// If the lengths differ.
#[inline]
pub fn xor_into(target: &mut [u8], source: &[u8]) {
    assert_eq!(target.len(), source.len(), "XOR operands must have equal lengths");
    target.iter_mut().zip(source).for_each(|(target_byte, source_byte)| *target_byte ^= source_byte);
}
