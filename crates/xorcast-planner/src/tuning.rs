//! Switches for comparing the planner's mechanisms one at a time. The product always uses the defaults.

use crate::groups::MAX_GROUP_SIZE;

/// journal/delivery-tuning.md gives what each switch gains.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tuning {
    /// Admission assumes that one transmission replaces this many plain ones. 1.6 serves up to 1.4 points more, but any
    /// value above 1 counts on XORs that a sharer loss can remove, and so voids the deadline promise. Raise it only to
    /// measure the price of that promise (journal/admission.md).
    pub xor_credit: f64,
    /// Share of the window that admission keeps for requests that cost little airtime.
    pub reserved_share: f64,
    /// Limit on the receivers that the search combines.
    pub max_group_size: usize,
    /// Whether a loaded cell spreads each request over its whole window.
    pub is_paced: bool,
    /// Whether a loaded cell uses idle origin capacity.
    pub uses_spare_origin: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            xor_credit: 1.0,
            reserved_share: 0.3,
            max_group_size: MAX_GROUP_SIZE,
            is_paced: true,
            uses_spare_origin: true,
        }
    }
}
