//! The function from a layout and a role to an ordered list of pieces.
//!
//! Placement records hold only prefix lengths, so this function is a stored format. Test vectors pin it.

use xorcast_proto::{Layout, PieceIndex, Role, SubsetFamily};

use crate::CompleteFamily;
use crate::permutation::{LANE_COUNT, Permutation, derive_key};

/// Replaces the contents of `pieces` with the first `count` pieces of the list of `role`.
///
/// The pieces are distinct and below `layout.placed_piece_count`, and a smaller `count` gives a prefix. The result is
/// shorter than `count` only if the list is: a `Complete` list has the pieces of the role's subsets, and every other
/// list has all placed pieces.
pub fn list_pieces(layout: &Layout, role: Role, count: u32, pieces: &mut Vec<PieceIndex>) {
    pieces.clear();
    let placed_count = layout.placed_piece_count.min(Permutation::MAX_LENGTH);
    let count = count.min(placed_count);
    if count == 0 {
        return;
    }
    pieces.reserve(count as usize);
    if let SubsetFamily::Complete { role_count, subset_size } = layout.family {
        if let Some(family) = CompleteFamily::new(role_count, subset_size) {
            let is_held = |piece: &PieceIndex| family.get_holders(*piece) >> (role.0 % role_count) & 1 == 1;
            pieces.extend((0..placed_count).map(|piece| piece as PieceIndex).filter(is_held).take(count as usize));
        }
        return;
    }
    let position = RolePosition::new(layout, role);
    // Clearing the largest bitmap would cost more than listing a typical entry.
    match placed_count {
        ..=4096 => list_balanced_pieces(position, placed_count, count, &mut [0; 64], pieces),
        4097..=16_384 => list_balanced_pieces(position, placed_count, count, &mut [0; 256], pieces),
        _ => list_balanced_pieces(position, placed_count, count, &mut [0; 1024], pieces),
    }
}

/// A role's position within the block of roles over which one clip's pieces are balanced.
#[derive(Clone, Copy)]
pub(crate) struct RolePosition {
    block_key: u64,
    pub(crate) index: u32,
    pub(crate) block_size: u32,
}

impl RolePosition {
    pub(crate) fn new(layout: &Layout, role: Role) -> Self {
        let (block_size, is_repeated) = match layout.family {
            SubsetFamily::Balanced { role_count } => (role_count, false),
            SubsetFamily::Grouped { group_size } => (group_size, true),
            SubsetFamily::Random | SubsetFamily::Complete { .. } => (1, false),
        };
        let block_size = block_size.clamp(1, Permutation::MAX_LENGTH);
        let block_index = if is_repeated { 0 } else { role.0 / block_size };
        let block_key = derive_key(0, u64::from(layout.content.0) << 32 | u64::from(block_index));
        let index = Permutation::new(block_size).permute_index(block_key, (role.0 % block_size) as u16).into();
        Self { block_key, index, block_size }
    }

    /// Returns an offset in `0..unit` for rounding a piece count. It decreases with `index`, so the roles that round
    /// up take the next slots of the block, and the pieces stay balanced.
    pub(crate) fn get_rounding_offset(self, unit: u64) -> u64 {
        let reverse_index = u64::from(self.block_size - 1 - self.index);
        (reverse_index * unit + self.block_key % unit) / u64::from(self.block_size)
    }
}

/// The slots of a block are the concatenation of independent permutations of the pieces, and its roles take slots in
/// round-robin order. Each permutation adds one holder to every piece. A role skips a piece that it already has.
fn list_balanced_pieces(
    position: RolePosition,
    placed_count: u32,
    count: u32,
    bitmap: &mut [u64],
    pieces: &mut Vec<PieceIndex>,
) {
    let permutation = Permutation::new(placed_count);
    let mut append_pieces = |pieces: &mut Vec<PieceIndex>, candidates: [PieceIndex; LANE_COUNT], max_count: usize| {
        for piece in candidates {
            let (word, bit) = (&mut bitmap[usize::from(piece / 64)], 1 << (piece % 64));
            if *word & bit == 0 {
                *word |= bit;
                pieces.push(piece);
                if pieces.len() == max_count {
                    break;
                }
            }
        }
    };
    let (permutation_step, offset_step) = (position.block_size / placed_count, position.block_size % placed_count);
    let (mut permutation_index, mut offset) = (u64::from(position.index / placed_count), position.index % placed_count);
    let balanced_count = count.min(placed_count.div_ceil(2)) as usize;
    while pieces.len() < balanced_count {
        let (mut keys, mut offsets) = ([0; LANE_COUNT], [0; LANE_COUNT]);
        for lane in 0..LANE_COUNT {
            (keys[lane], offsets[lane]) = (derive_key(position.block_key, permutation_index), offset as u16);
            offset += offset_step;
            let has_wrapped = offset >= placed_count;
            offset -= u32::from(has_wrapped) * placed_count;
            permutation_index += u64::from(permutation_step) + u64::from(has_wrapped);
        }
        append_pieces(pieces, permutation.permute_indexes(keys, offsets), balanced_count);
    }
    // Beyond half of the pieces, most slots would be duplicates. One permutation per role orders the rest.
    let role_key = derive_key(!position.block_key, position.index.into());
    let mut first_index = 0;
    while pieces.len() < count as usize {
        let indexes = std::array::from_fn(|lane| (first_index + lane as u32).min(placed_count - 1) as u16);
        append_pieces(pieces, permutation.permute_indexes([role_key; LANE_COUNT], indexes), count as usize);
        first_index += LANE_COUNT as u32;
    }
}
