//! Switches for comparing the planner's mechanisms one at a time. The product always uses the defaults.

use crate::groups::MAX_GROUP_SIZE;

/// journal/delivery-tuning.md gives what each switch gains.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tuning {
    /// Whether admission counts on the XORs that it has found among accepted requests.
    pub counts_found_xors: bool,
    /// Limit on the receivers that the search combines.
    pub max_group_size: usize,
    /// Whether a loaded cell spreads each request over its whole window.
    pub is_paced: bool,
    /// Whether a loaded cell uses idle origin capacity.
    pub uses_spare_origin: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { counts_found_xors: true, max_group_size: MAX_GROUP_SIZE, is_paced: true, uses_spare_origin: true }
    }
}
