//! Descriptions of a clip version: its manifest and its placement.

use serde::{Deserialize, Serialize};

use crate::{ContentId, Geometry, PieceIndex};

/// A BLAKE3 hash.
pub type Hash = [u8; 32];

/// A payload with an Ed25519 signature over its encoding. `xorcast-coding` signs and verifies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub payload: T,
    /// The signature's `R` and `s` components.
    pub signature: [[u8; 32]; 2],
}

/// What a receiver needs to decode and verify a clip. The origin signs it, and stores the clip under `clip_hash`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub clip_hash: Hash,
    pub size_bytes: u64,
    pub geometry: Geometry,
    /// `k`: any this many symbols of a stripe decode it.
    pub source_piece_count: u32,
    /// `n`: every piece index is below this. It equals [`count_code_pieces`] of `k`.
    pub code_piece_count: u32,
    /// Hash of each stripe's source symbols.
    pub stripe_hashes: Vec<Hash>,
}

/// Returns the code length for `source_piece_count`.
///
/// A piece's bytes depend only on the clip and the piece's index, so a placement can use any prefix of the code.
pub fn count_code_pieces(source_piece_count: u32) -> u32 {
    let max_recovery_count = 65_536 - source_piece_count.next_power_of_two();
    (source_piece_count + (4 * source_piece_count).min(max_recovery_count)).max(64)
}

/// Returns the length of the code's prefix that is cheapest to encode and decode: at least `2 * source_piece_count`.
pub fn count_primary_pieces(source_piece_count: u32) -> u32 {
    source_piece_count + source_piece_count.next_power_of_two()
}

/// The family of role subsets that index a clip's pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SubsetFamily {
    /// Pseudo-random subsets of equal size, balanced over each `role_count` consecutive roles.
    Balanced { role_count: u32 },
    /// Like `Balanced`, but every group of `group_size` consecutive roles is a copy of the first,
    /// and the sender and receivers of an XOR belong to one group.
    Grouped { group_size: u32 },
    /// Every role draws its pieces independently.
    Random,
    /// All subsets of `subset_size` out of `role_count` roles.
    Complete { role_count: u32, subset_size: u32 },
}

/// Defines each role's ordered list of pieces for one clip version. It never changes once a phone stores a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    /// Also seeds the pseudo-random families.
    pub content: ContentId,
    pub source_piece_count: u32,
    /// Phones store pieces with indexes below this.
    pub placed_piece_count: u32,
    pub family: SubsetFamily,
}

/// Tells a phone to store the first `piece_count` pieces of its role's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentEntry {
    pub layout: Layout,
    pub clip_hash: Hash,
    pub piece_count: u32,
}

/// The pieces of one clip version that a phone has verified and synced: a prefix of its role's list, less exceptions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub content: ContentId,
    pub prefix_length: u32,
    /// Pieces of the prefix that the phone found damaged, in ascending order.
    pub retracted: Vec<PieceIndex>,
}
