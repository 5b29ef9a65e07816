//! A fluid model of one cell's burst, which ranks allocation policies in microseconds.
//!
//! Requests for each class of clips arrive as a continuous flow. Origin shortfalls block some of them. The rest share
//! the airtime, cheap ones first, at a cost that falls with the number of other accepted requests. The constants are
//! fitted to the simulator (journal/allocation.md). The model's figures select a policy, and are never reported.

use xorcast_admission::Envelope;
use xorcast_admission::time_budget::get_usable_time_s;
use xorcast_proto::timing::FINAL_FETCH_MARGIN;
use xorcast_proto::{Scheme, VenueParameters, to_bytes_per_second};

use crate::Calibration;
use crate::capacity_limit::{CapacityLimit, Load};
use crate::catalog::{ClipClass, RankedCatalog};
use crate::coding_gain::CodingGainModel;
use crate::coverage::estimate_missing_share;
use crate::policy::{AllocationPolicy, ClassStorage, get_surviving_share, uses_xor};

/// Share of the origin's cap that carries symbols.
const ORIGIN_PAYLOAD_SHARE: f64 = 0.95;

/// Acceptance and coding gain depend on each other. They converge in this many steps.
const FIXED_POINT_STEP_COUNT: usize = 4;
/// Few phones can send an XOR, so the sender changes this often per XOR.
const TURNAROUNDS_PER_XOR: f64 = 0.4;

/// What happens in a burst, which can differ from the forecast.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BurstConditions {
    /// Requests as a multiple of the forecast.
    pub demand_factor: f64,
    /// Share of roles that do not transmit.
    pub refusal_share: f64,
    /// Popularity is proportional to this power of the forecast. Error exaggerates the differences in a forecast, so
    /// the exponent of an inexact one is below 1.
    pub popularity_exponent: f64,
}

/// The requests for one class of clips.
struct Flow {
    request_count: f64,
    /// Pieces that a requester lacks.
    deficit: f64,
    shortfall: f64,
    shortfall_after_loss: f64,
    /// Share of the delivery during which `shortfall_after_loss` falls to 0.
    exposed_share: f64,
    /// Share of the requests that find no offered copy.
    unoffered_share: f64,
}

/// One cell of a venue. Rates are in pieces per second.
#[derive(Clone, Debug)]
pub struct CellModel<'a> {
    parameters: &'a VenueParameters,
    catalog: &'a RankedCatalog,
    calibration: Calibration,
    window_s: f64,
    bus_rate: f64,
    origin_rate: f64,
    /// Share of the origin that is not reserved for outages.
    pool_share: f64,
}

impl<'a> CellModel<'a> {
    pub fn new(parameters: &'a VenueParameters, catalog: &'a RankedCatalog, calibration: Calibration) -> Self {
        let is_peering = parameters.scheme != Scheme::Origin;
        let time_left_s = (parameters.deadline_s - FINAL_FETCH_MARGIN.as_secs_f64()).max(3.0);
        let window_s = get_usable_time_s(time_left_s);
        let envelope = Envelope::new(parameters, is_peering);
        let goodput_mbit_s = if is_peering { parameters.bus_mbit_s * (1.0 - parameters.bus_loss) } else { 0.0 };
        Self {
            parameters,
            catalog,
            calibration,
            window_s,
            bus_rate: calibration.bus_efficiency * to_bytes_per_second(goodput_mbit_s)
                / parameters.geometry.piece_bytes() as f64,
            origin_rate: ORIGIN_PAYLOAD_SHARE * envelope.origin_share_rate,
            pool_share: envelope.estimate_unreserved_share(),
        }
    }

    /// Returns the served share of `policy` under each of `conditions`.
    pub fn estimate_served_shares<const N: usize>(
        &self,
        policy: &AllocationPolicy,
        conditions: [BurstConditions; N],
    ) -> [f64; N] {
        let classes = self.catalog.list_classes(policy.get_rank_limits());
        let storage = policy.divide_storage(self.parameters, &classes);
        conditions.map(|conditions| self.estimate_served_share(&classes, &storage, conditions))
    }

    fn estimate_served_share(
        &self,
        classes: &[ClipClass],
        storage: &[ClassStorage],
        conditions: BurstConditions,
    ) -> f64 {
        let (parameters, calibration) = (self.parameters, &self.calibration);
        let phone_count = f64::from(parameters.phones_per_cell);
        let request_count = (phone_count * parameters.forecast_request_share * conditions.demand_factor).max(1.0);
        let get_weight = |class: &ClipClass| {
            let clip_count = class.ranks.len() as f64;
            clip_count * (class.request_share / clip_count).powf(conditions.popularity_exponent)
        };
        let count_per_weight = request_count / classes.iter().map(get_weight).sum::<f64>();
        let build_flow = |(class, storage)| {
            self.build_flow(class, storage, count_per_weight * get_weight(class), conditions.refusal_share)
        };
        let flows: Vec<_> = classes.iter().zip(storage).map(build_flow).collect();

        // Two requests of a burst overlap if they are less than one window apart.
        let window_share = (self.window_s / parameters.forecast_burst_s).min(1.0);
        let concurrent_share = window_share * (1.0 - window_share / 2.0);
        let multicast_efficiency =
            if parameters.scheme == Scheme::Unicast { 0.0 } else { calibration.multicast_efficiency };
        let coding = uses_xor(parameters.scheme).then(|| {
            CodingGainModel::new(
                classes,
                storage,
                phone_count,
                calibration.sender_efficiency * (1.0 - conditions.refusal_share),
            )
        });
        let xor_airtime = 1.0 + TURNAROUNDS_PER_XOR * parameters.bus_turnaround_us * 1e-6 * self.bus_rate;
        let mut accepted_counts: Vec<_> = flows.iter().map(|flow| flow.request_count).collect();
        let mut acceptances = [(); 3].map(|()| vec![1.0; flows.len()]);
        for _ in 0..FIXED_POINT_STEP_COUNT {
            let concurrent_counts: Vec<_> = accepted_counts.iter().map(|count| count * concurrent_share).collect();
            let coding_gains = coding.as_ref().map(|coding| coding.estimate_gains(&concurrent_counts, calibration));
            let estimate_airtime = |index: usize| {
                let multicast_gain =
                    multicast_efficiency * concurrent_counts[index] / classes[index].ranks.len() as f64;
                let order = calibration.gain_norm_order;
                let add_coding_gain = |gains: &Vec<f64>| {
                    let coding_gain = ((1.0 + gains[index]) / xor_airtime - 1.0).max(0.0);
                    (multicast_gain.powf(order) + coding_gain.powf(order)).powf(order.recip())
                };
                flows[index].deficit / (1.0 + coding_gains.as_ref().map_or(multicast_gain, add_coding_gain))
            };
            accepted_counts =
                self.admit_flows(&mut acceptances, &flows, &(0..flows.len()).map(estimate_airtime).collect::<Vec<_>>());
        }
        accepted_counts.iter().sum::<f64>() / request_count
    }

    fn build_flow(&self, class: &ClipClass, storage: &ClassStorage, request_count: f64, refusal_share: f64) -> Flow {
        let parameters = self.parameters;
        let deficit = class.source_piece_count * (1.0 - storage.fraction);
        let estimate_supply = |refusal_share| {
            let (stored_share, phone_count) = (storage.fraction / storage.expansion, parameters.phones_per_cell.into());
            let missing_share = estimate_missing_share(storage.family, stored_share, phone_count, refusal_share);
            class.source_piece_count * storage.expansion * (1.0 - missing_share)
        };
        let surviving_share = get_surviving_share(parameters);
        let (supply, supply_after_loss) =
            (estimate_supply(refusal_share), estimate_supply(refusal_share.max(1.0 - surviving_share)));
        let [shortfall, shortfall_after_loss] =
            [supply, supply_after_loss].map(|supply| (class.source_piece_count - supply).clamp(0.0, deficit));
        let lost_share = 1.0 - supply_after_loss / supply.max(1e-9);
        Flow {
            request_count,
            deficit,
            shortfall,
            shortfall_after_loss,
            unoffered_share: 1.0 / (1.0 + self.calibration.offer_efficiency * request_count / class.ranks.len() as f64),
            exposed_share: (shortfall_after_loss / (lost_share * deficit).max(1e-9)).min(1.0),
        }
    }

    /// Updates each limit's `acceptances` for what the other limits accept. Returns the accepted requests of each flow.
    fn admit_flows(&self, acceptances: &mut [Vec<f64>; 3], flows: &[Flow], airtimes: &[f64]) -> Vec<f64> {
        let calibration = &self.calibration;
        let duration_s = self.parameters.forecast_burst_s + calibration.drain_share * self.window_s;
        let build_limit = |backlog_rate: f64, work_rate: f64, sharpness| CapacityLimit {
            max_backlog: backlog_rate * self.window_s,
            max_work: work_rate * duration_s,
            sharpness,
        };
        let airtime_rate = self.bus_rate + calibration.origin_efficiency * self.origin_rate;
        let limits = [
            build_limit(self.bus_rate.max(self.origin_rate), airtime_rate, calibration.bus_sharpness),
            build_limit(
                self.origin_rate,
                calibration.shortfall_factor * self.pool_share * self.origin_rate,
                calibration.origin_sharpness,
            ),
            build_limit(
                self.origin_rate,
                calibration.sharer_loss_factor * self.origin_rate,
                calibration.origin_sharpness,
            ),
        ];
        let miss_count: f64 = flows.iter().filter(|flow| flow.deficit > 0.0).map(|flow| flow.request_count).sum();
        let total_airtime: f64 = flows.iter().zip(airtimes).map(|(flow, airtime)| flow.request_count * airtime).sum();
        let mean_airtime = (total_airtime / miss_count).max(1e-9);
        // A lightly loaded bus delivers in a small part of the window.
        let delay_share = (total_airtime / limits[0].max_work.max(1e-9)).powi(2).tanh();
        for (limit_index, limit) in limits.into_iter().enumerate() {
            let build_load = |(index, flow): (usize, &Flow)| {
                let (reserved_amount, work, relative_odds) = match limit_index {
                    0 => {
                        let price_odds = (airtimes[index] / mean_airtime).powf(calibration.pricing_exponent);
                        (
                            flow.deficit,
                            airtimes[index],
                            price_odds + calibration.base_refusal_odds * flow.deficit / mean_airtime,
                        )
                    }
                    1 => (flow.shortfall, flow.shortfall * flow.unoffered_share, flow.shortfall * flow.unoffered_share),
                    _ => (
                        flow.shortfall_after_loss,
                        (flow.shortfall_after_loss - flow.shortfall) * flow.exposed_share * delay_share
                            + calibration.shortfall_exposure * flow.shortfall,
                        flow.shortfall_after_loss,
                    ),
                };
                let other_acceptance =
                    acceptances[(limit_index + 1) % 3][index] * acceptances[(limit_index + 2) % 3][index];
                Load { request_count: flow.request_count * other_acceptance, reserved_amount, work, relative_odds }
            };
            acceptances[limit_index] = limit.estimate_acceptance(flows.iter().enumerate().map(build_load));
        }
        let count_accepted = |(index, flow): (usize, &Flow)| {
            acceptances.iter().fold(flow.request_count, |count, shares| count * shares[index])
        };
        flows.iter().enumerate().map(count_accepted).collect()
    }
}
