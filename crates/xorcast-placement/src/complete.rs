//! The family of all `t`-subsets of `K` roles: the Maddah-Ali/Niesen and Ji/Caire/Molisch placement.

use xorcast_proto::PieceIndex;

/// All subsets of `subset_size` out of `role_count` roles, in colexicographic order.
/// Piece `i` belongs to subset `i % subset_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CompleteFamily {
    role_count: u32,
    subset_size: u32,
}

impl CompleteFamily {
    /// Returns `None` unless `1 <= subset_size <= role_count <= 64`.
    pub fn new(role_count: u32, subset_size: u32) -> Option<Self> {
        ((1..=role_count).contains(&subset_size) && role_count <= u64::BITS).then_some(Self { role_count, subset_size })
    }

    pub fn count_subsets(self) -> u64 {
        count_combinations(self.role_count, self.subset_size)
    }

    /// Returns the roles that store `piece`, as a bit mask.
    pub fn get_holders(self, piece: PieceIndex) -> u64 {
        let (mut rank, mut remaining_size) = (u64::from(piece) % self.count_subsets(), self.subset_size);
        let mut holders = 0;
        for role in (0..self.role_count).rev() {
            let lower_subset_count = count_combinations(role, remaining_size);
            if remaining_size > 0 && rank >= lower_subset_count {
                holders |= 1 << role;
                rank -= lower_subset_count;
                remaining_size -= 1;
            }
        }
        holders
    }
}

fn count_combinations(set_size: u32, subset_size: u32) -> u64 {
    let multiply = |product: u128, index| product * u128::from(set_size.saturating_sub(index)) / u128::from(index + 1);
    (0..subset_size).fold(1, multiply) as u64
}
