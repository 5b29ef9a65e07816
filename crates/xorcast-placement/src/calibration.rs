//! The constants of the cell model. journal/allocation.md describes their fit.

use serde::{Deserialize, Serialize};

/// The model's fitted constants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    /// Share of the bus rate after loss that carries useful symbols.
    pub bus_efficiency: f64,
    /// Share of the cell's origin rate that replaces airtime.
    pub origin_efficiency: f64,
    /// Delivery continues for this share of a window after the last request.
    pub drain_share: f64,
    /// Share of the concurrent requesters of a clip that one plain transmission also serves.
    pub multicast_efficiency: f64,
    /// Share of the possible two-term XORs that the planner can use. Early segments have few partners.
    pub pair_efficiency: f64,
    /// Share of the possible three-term XORs that the planner can use.
    pub triple_efficiency: f64,
    /// Coding gain that unlimited two-term XORs add.
    pub pair_gain: f64,
    /// Coding gain per unit of the logarithm of the three-term XORs per piece.
    pub triple_gain: f64,
    /// Share of the coding gain that is lost at `n = k`, because a late partner's pieces have already been received.
    pub depletion_loss: f64,
    /// Share of the possible senders that the planner finds.
    pub sender_efficiency: f64,
    /// Multicast and coding gains combine as a norm of this order, since few XORs reach two requesters of one clip.
    pub gain_norm_order: f64,
    /// The odds of refusal are proportional to this power of a request's airtime.
    pub pricing_exponent: f64,
    /// The odds of refusal of a request that needs no airtime of its own, relative to those of an average request.
    pub base_refusal_odds: f64,
    /// How fast the bus's idle time vanishes as more requests fit in its window.
    pub bus_sharpness: f64,
    /// The same for the origin's limits.
    pub origin_sharpness: f64,
    /// Throughput of current shortfalls, as a multiple of the cell's origin rate.
    pub shortfall_factor: f64,
    /// Throughput of shortfalls after the tolerated sharer loss, as a multiple of the cell's origin rate.
    pub sharer_loss_factor: f64,
    /// Share of a current shortfall that also loads the limit for sharer loss. The origin delivers it early.
    pub shortfall_exposure: f64,
    /// Share of the earlier requesters of a clip that remove its shortfall by offering it.
    pub offer_efficiency: f64,
}

impl Calibration {
    pub const FITTED: Self = Self {
        bus_efficiency: 1.135,
        origin_efficiency: 0.539,
        drain_share: 0.415,
        multicast_efficiency: 0.985,
        pair_efficiency: 0.45,
        triple_efficiency: 0.434,
        pair_gain: 1.048,
        triple_gain: 0.192,
        depletion_loss: 0.188,
        sender_efficiency: 0.613,
        gain_norm_order: 1.433,
        pricing_exponent: 3.795,
        base_refusal_odds: 0.174,
        bus_sharpness: 1.017,
        origin_sharpness: 0.096,
        shortfall_factor: 1.031,
        sharer_loss_factor: 4.944,
        shortfall_exposure: 0.065,
        offer_efficiency: 0.097,
    };
}
