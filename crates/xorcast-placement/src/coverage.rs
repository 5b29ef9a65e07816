//! The number of distinct pieces that a cell's sharers hold, in expectation over independent refusals.

use xorcast_proto::{Layout, SubsetFamily};

use crate::ClipAllocation;

/// Returns the expected number of distinct pieces on the sharers among `phone_count` consecutive roles that store
/// `mean_piece_count` pieces each. The cell can rebuild the clip if this reaches `layout.source_piece_count`.
pub fn estimate_available_pieces(layout: &Layout, mean_piece_count: f64, phone_count: u32, refusal_share: f64) -> f64 {
    let placed_count = f64::from(layout.placed_piece_count.max(1));
    let stored_share = (mean_piece_count / placed_count).min(1.0);
    placed_count * (1.0 - estimate_missing_share(layout.family, stored_share, phone_count.into(), refusal_share))
}

impl ClipAllocation {
    /// Returns [`estimate_available_pieces`] for phones that have filled the typical quota.
    pub fn estimate_available_pieces(&self, phone_count: u32, refusal_share: f64) -> f64 {
        estimate_available_pieces(&self.layout, self.get_mean_piece_count(), phone_count, refusal_share)
    }
}

/// Returns the probability that no sharer holds a given piece when each phone stores `stored_share` of the pieces.
pub(crate) fn estimate_missing_share(
    family: SubsetFamily,
    stored_share: f64,
    phone_count: f64,
    refusal_share: f64,
) -> f64 {
    // A piece has the floor or the ceiling of the mean number of holders.
    let get_all_refuse_probability = |refusal_share: f64, holder_count: f64| {
        refusal_share.powi(holder_count as i32) * (1.0 - holder_count.fract() * (1.0 - refusal_share))
    };
    match family {
        SubsetFamily::Random => (1.0 - stored_share * (1.0 - refusal_share)).powi(phone_count as i32),
        SubsetFamily::Balanced { role_count } => {
            let block_size = f64::from(role_count.max(1));
            let (block_count, holder_count) = (phone_count / block_size, stored_share * block_size);
            // In the last block, an unassigned role counts as a refusal.
            let last_refusal_share = 1.0 - block_count.fract() * (1.0 - refusal_share);
            get_all_refuse_probability(refusal_share, holder_count).powi(block_count as i32)
                * get_all_refuse_probability(last_refusal_share, holder_count)
        }
        SubsetFamily::Grouped { group_size } | SubsetFamily::Complete { role_count: group_size, .. } => {
            let group_size = f64::from(group_size.max(1));
            let position_refusal_share = get_all_refuse_probability(refusal_share, phone_count / group_size);
            get_all_refuse_probability(position_refusal_share, stored_share * group_size)
        }
    }
}
