//! The family of all `t`-subsets of `K` roles: the Maddah-Ali/Niesen and Ji/Caire/Molisch placement.

use xorcast_proto::{ContentId, Layout, MAX_SOURCE_PIECES, PieceIndex, Role, SubsetFamily};

/// One XOR of the textbook delivery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextbookTransmission {
    pub sender: Role,
    pub terms: Vec<(ContentId, PieceIndex)>,
}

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

    /// Returns the Ji/Caire/Molisch layout, which has `t` uncoded pieces per subset,
    /// or `None` if that is more than [`MAX_SOURCE_PIECES`] pieces.
    pub fn build_layout(self, content: ContentId) -> Option<Layout> {
        let piece_count = u32::try_from(self.count_subsets()).ok()?.checked_mul(self.subset_size)?;
        (piece_count <= MAX_SOURCE_PIECES).then_some(Layout {
            content,
            source_piece_count: piece_count,
            placed_piece_count: piece_count,
            family: SubsetFamily::Complete { role_count: self.role_count, subset_size: self.subset_size },
        })
    }

    /// Returns the optimal one-shot delivery for [`Self::build_layout`] when role `i` requests `demands[i]`.
    /// It is a reference for tests. Returns `None` without a layout, or unless there is one demand per role.
    ///
    /// In each subset of `t + 1` roles, every member sends one XOR for the other `t` (Ji, Caire and Molisch).
    /// Each sender selects one leader per requested clip and omits the XORs that serve no leader, because they are
    /// linear combinations of the others (Yapar et al.).
    pub fn plan_delivery(self, demands: &[ContentId]) -> Option<Vec<TextbookTransmission>> {
        self.build_layout(ContentId(0)).filter(|_| demands.len() == self.role_count as usize)?;
        // Colexicographic order is the numeric order of the bit masks.
        let subsets: Vec<_> = (0..self.count_subsets() as PieceIndex).map(|piece| self.get_holders(piece)).collect();
        let mut transmissions = Vec::new();
        for sender in 0..demands.len() {
            let is_leader = |role: usize| (0..role).all(|other| other == sender || demands[other] != demands[role]);
            for receiver_mask in subsets.iter().filter(|&subset| subset >> sender & 1 == 0) {
                let receivers = (0..demands.len()).filter(|role| receiver_mask >> role & 1 == 1);
                let select_term = |receiver: usize| {
                    let holders = receiver_mask ^ 1 << receiver | 1 << sender;
                    let sender_rank = (holders & ((1 << sender) - 1)).count_ones() as usize;
                    let piece = sender_rank * subsets.len() + subsets.partition_point(|&subset| subset < holders);
                    (demands[receiver], piece as PieceIndex)
                };
                if receivers.clone().any(is_leader) {
                    let terms = receivers.map(select_term).collect();
                    transmissions.push(TextbookTransmission { sender: Role(sender as u32), terms });
                }
            }
        }
        Some(transmissions)
    }
}

fn count_combinations(set_size: u32, subset_size: u32) -> u64 {
    let multiply = |product: u128, index| product * u128::from(set_size.saturating_sub(index)) / u128::from(index + 1);
    (0..subset_size).fold(1, multiply) as u64
}
