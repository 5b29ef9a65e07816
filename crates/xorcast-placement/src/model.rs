//! What a request costs in one cell's burst, and how likely admission is to accept it.
//!
//! A request uses three resources: airtime, the origin for the pieces that no sharer holds, and the origin after the
//! tolerated sharer loss. Each has the price at which the accepted requests fit it. The constants are fitted to the
//! simulator (journal/allocation.md). The model's figures select an allocation, and are never reported.

use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_admission::{Envelope, HEADROOM};
use xorcast_proto::{Scheme, SubsetFamily, VenueParameters, to_bytes_per_second};

use crate::coverage::estimate_missing_share;
use crate::storage::{ClipStorage, get_surviving_share};

/// Share of the bus's goodput and the origin's cap that carries useful pieces during a burst.
const AIRTIME_EFFICIENCY: f64 = 0.88;
/// A transmission has `sqrt(1 + XOR_GAIN_SLOPE * h)` receivers if the partners cache `h` copies of the clip.
const XOR_GAIN_SLOPE: f64 = 1.6;
/// In a group of `g` phones, a piece on fewer than this factor times `sqrt(g)` senders has proportionally fewer XORs.
const SUFFICIENT_SENDER_FACTOR: f64 = 0.158;
/// A bus that carries `x` clips in one window has at most this factor times `x ^ 1.5` partners open in a long burst.
/// Playback takes more of a slow bus. Admission counts on few XORs, so their airtime serves only later arrivals.
const PARTNER_LIMIT_FACTOR: f64 = 0.86;
/// Share of a clip's other concurrent requesters that a transmission also serves. Few XORs reach two of them.
const MULTICAST_EFFICIENCY: f64 = 0.6;
/// Few phones can send an XOR, so the sender changes this often per XOR.
const TURNAROUNDS_PER_XOR: f64 = 0.4;
/// The share of a clip that a sharer loss would leave to the origin counts to this power, because a small one ends early.
const EXPOSURE_EXPONENT: f64 = 1.2;
/// The price at which half of a resource is used, because arrivals are uneven. It keeps every price positive.
const HALF_LOAD_PRICE: f64 = 0.05;

/// One value each for airtime, the origin, and the origin after the tolerated sharer loss.
type PerResource = [f64; 3];

/// The forecast for one clip in one cell.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClipDemand {
    pub request_count: f64,
    pub piece_count: f64,
}

/// The effect of all other requests on one request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CellLoad {
    /// For a clip of the mean requested size.
    prices: PerResource,
    /// Concurrent requests for coded clips.
    partner_count: f64,
}

impl CellLoad {
    /// Returns the accepted share of the requests of mean size that need plain transmissions, and no origin.
    pub(crate) fn estimate_plain_acceptance(self) -> f64 {
        estimate_acceptance(self.prices[0])
    }
}

/// What a request needs for each of its clip's source pieces.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PieceCost {
    amounts: PerResource,
    /// Receivers per transmission, without the clip's other requesters.
    xor_gain: f64,
}

/// One cell of a venue.
pub(crate) struct CellModel<'a> {
    parameters: &'a VenueParameters,
    request_count: f64,
    /// The mean size of a requested clip.
    mean_piece_count: f64,
    /// What one burst can use, in clips of that size.
    capacities: PerResource,
    /// Share of the burst's requests that are open at one time.
    concurrent_share: f64,
    max_partner_count: f64,
    /// The airtime of an XOR over that of a plain transmission.
    xor_airtime: f64,
}

impl<'a> CellModel<'a> {
    pub(crate) fn new(parameters: &'a VenueParameters, demands: &[ClipDemand]) -> Self {
        let is_peering = parameters.has_radio();
        let envelope = Envelope::new(parameters, is_peering);
        let goodput_mbit_s = if is_peering { parameters.bus_mbit_s * (1.0 - parameters.bus_loss) } else { 0.0 };
        let bus_rate = to_bytes_per_second(goodput_mbit_s) / parameters.geometry.piece_bytes() as f64;
        // The origin's pieces cross the cell's part of the Wi-Fi channels, each of which has too few requests to stay full.
        let channel_count = f64::from(parameters.phones_per_cell) / f64::from(parameters.phones_per_channel.max(1));
        let channel_rate = match parameters.channel_mbit_s {
            0.0 => f64::INFINITY,
            mbit_s => HEADROOM * channel_count * to_bytes_per_second(mbit_s) / parameters.geometry.piece_bytes() as f64,
        };
        let origin_rate = envelope.origin_share_rate.min(channel_rate);
        let rates = [
            AIRTIME_EFFICIENCY * (bus_rate + origin_rate),
            (envelope.origin_share_rate * envelope.estimate_unreserved_share()).min(channel_rate),
            origin_rate,
        ];
        let window_s = get_usable_time_s(parameters.deadline_s).max(1.0);
        let duration_s = parameters.forecast_burst_s + window_s;
        let concurrent_share = window_s / duration_s;
        let request_count: f64 = demands.iter().map(|demand| demand.request_count).sum();
        let mean_piece_count =
            demands.iter().map(|demand| demand.request_count * demand.piece_count).sum::<f64>() / request_count;
        Self {
            parameters,
            request_count,
            mean_piece_count,
            capacities: rates.map(|rate| rate * duration_s / mean_piece_count),
            concurrent_share,
            max_partner_count: PARTNER_LIMIT_FACTOR
                * (bus_rate * window_s / mean_piece_count).powf(1.5)
                * (1.0 - concurrent_share).powi(2),
            xor_airtime: 1.0 + TURNAROUNDS_PER_XOR * parameters.bus_turnaround_us * 1e-6 * bus_rate,
        }
    }

    /// Returns a start for [`Self::update_load`].
    pub(crate) fn build_initial_load(&self) -> CellLoad {
        CellLoad { prices: [1.0; 3], partner_count: self.request_count * self.concurrent_share }
    }

    pub(crate) fn estimate_piece_cost(&self, storage: ClipStorage, load: CellLoad) -> PieceCost {
        let ClipStorage { fraction, expansion, family, is_coded } = storage;
        let (phone_count, deficit) = (f64::from(self.parameters.phones_per_cell.max(1)), 1.0 - fraction);
        if !self.parameters.has_radio() {
            return PieceCost { amounts: [deficit, 0.0, 0.0], xor_gain: 1.0 };
        }
        let estimate_shortfall = |sharing_share: f64| {
            let missing_share = estimate_missing_share(family, fraction / expansion, phone_count, 1.0 - sharing_share);
            (1.0 - expansion * (1.0 - missing_share)).clamp(0.0, deficit)
        };
        let sharing_share = 1.0 - self.parameters.forecast_refusal_share;
        let [shortfall, exposure] = [sharing_share, get_surviving_share(self.parameters)].map(estimate_shortfall);

        let group_size =
            if let SubsetFamily::Grouped { group_size } = family { group_size.into() } else { phone_count };
        let sender_count = (fraction / expansion * group_size - 1.0).max(0.0) * sharing_share;
        // A group has fewer partners, but they share more senders.
        let partner_count = if is_coded { load.partner_count * (group_size / phone_count).sqrt() } else { 0.0 };
        let cached_copy_count =
            partner_count * fraction * (sender_count / (SUFFICIENT_SENDER_FACTOR * group_size.sqrt())).min(1.0);
        let xor_gain = (1.0 + XOR_GAIN_SLOPE * cached_copy_count).sqrt() / self.xor_airtime;
        PieceCost { amounts: [deficit, shortfall, exposure.powf(EXPOSURE_EXPONENT)], xor_gain: xor_gain.max(1.0) }
    }

    /// Returns what one request uses of each resource, in clips of the mean size.
    fn estimate_usage(&self, demand: ClipDemand, cost: PieceCost) -> PerResource {
        let is_multicast = self.parameters.has_radio() && self.parameters.scheme != Scheme::Unicast;
        let efficiency = if is_multicast { MULTICAST_EFFICIENCY } else { 0.0 };
        let overlap_count = efficiency * demand.request_count * self.concurrent_share;
        let receiver_counts = [cost.xor_gain, 1.0, 1.0].map(|count| count + overlap_count);
        let relative_size = demand.piece_count / self.mean_piece_count;
        std::array::from_fn(|resource| relative_size * cost.amounts[resource] / receiver_counts[resource])
    }

    /// Returns the clip's accepted requests, less those that their resources could have served instead.
    pub(crate) fn estimate_surplus(&self, demand: ClipDemand, cost: PieceCost, load: CellLoad) -> f64 {
        let price = sum_prices(self.estimate_usage(demand, cost), load.prices);
        demand.request_count * (1.0 - price / get_smooth_maximum(price))
    }

    /// Returns the share of the airtime, which includes the origin's rate, that all requests would need.
    pub(crate) fn estimate_load_share(&self, demands: &[ClipDemand], costs: impl Iterator<Item = PieceCost>) -> f64 {
        let amounts = demands
            .iter()
            .zip(costs)
            .map(|(&demand, cost)| demand.request_count * self.estimate_usage(demand, cost)[0]);
        amounts.sum::<f64>() / self.capacities[0].max(f64::MIN_POSITIVE)
    }

    /// Moves `load` towards the one that results if each clip has its element of `costs`, and returns the accepted share
    /// of the requests. Each price is multiplied by its resource's utilization to the power `step_size`.
    pub(crate) fn update_load(
        &self,
        demands: &[ClipDemand],
        costs: &[PieceCost],
        load: &mut CellLoad,
        step_size: f64,
    ) -> f64 {
        let (mut used_amounts, mut accepted_count, mut coded_count) = ([0.0; 3], 0.0, 0.0);
        for (&demand, &cost) in demands.iter().zip(costs) {
            let usage = self.estimate_usage(demand, cost);
            let count = demand.request_count * estimate_acceptance(sum_prices(usage, load.prices));
            used_amounts.iter_mut().zip(usage).for_each(|(used_amount, amount)| *used_amount += count * amount);
            accepted_count += count;
            coded_count += count * f64::from(cost.xor_gain > 1.0);
        }
        for ((price, used_amount), capacity) in load.prices.iter_mut().zip(used_amounts).zip(self.capacities) {
            let usable_amount = capacity * *price / (*price + HALF_LOAD_PRICE);
            *price *= (used_amount / usable_amount.max(f64::MIN_POSITIVE)).clamp(0.5, 2.0).powf(step_size);
        }
        load.partner_count = (coded_count * self.concurrent_share).min(self.max_partner_count);
        accepted_count / self.request_count
    }
}

fn sum_prices(usage: PerResource, prices: PerResource) -> f64 {
    usage.iter().zip(prices).map(|(amount, price)| amount * price).sum()
}

/// Returns the 4-norm of 1 and `price`. A request above a price of 1 is refused, but real prices vary over a burst.
fn get_smooth_maximum(price: f64) -> f64 {
    (1.0 + price.powi(4)).sqrt().sqrt()
}

/// Returns the accepted share of the requests with `price`, which is the rate at which their surplus falls with it.
fn estimate_acceptance(price: f64) -> f64 {
    get_smooth_maximum(price).powi(-5)
}
