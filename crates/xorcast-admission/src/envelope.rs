//! The fault envelope as capacity limits on one cell.
//!
//! The origin cap has two parts. A reserve replaces the radios of `tolerated_cell_outages` cells, and the remainder is
//! the [`crate::OriginPool`]. A sharer loss is not combined with an outage, so it may use the whole cap.

use std::time::Duration;

use xorcast_proto::{VenueParameters, to_bytes_per_second};

use crate::time_budget::{OUTAGE_DETECTION_S, get_usable_time_s};
use crate::{Demand, HandoverEnvelope, OriginNeed, PlainSchedule};

/// Share of the origin cap that carries symbols. The remainder is framing, hashes and repairs.
const ORIGIN_EFFICIENCY: f64 = 0.95;
/// Requests with less time left than this have nearly finished, and their last pieces do not set a cell's reservation.
const MIN_RESERVATION_TIME_S: f64 = 2.0;
/// The outage reserve of one cell as a multiple of its bus rate: the origin sends each requester its own copy.
const OUTAGE_RATE_PER_BUS_RATE: f64 = 2.0;
/// Share of the cap that stays out of the pool even without an outage reserve, for repairs, losses and handovers.
const MIN_RESERVE_SHARE: f64 = 0.2;
/// Share of the cap that a sharer loss may need. The remainder replaces the grants of phones that vanish in mid-fetch.
const SHARER_LOSS_UTILIZATION: f64 = 0.9;
/// Limit on the outage reserve's share of the origin cap.
const MAX_OUTAGE_RESERVE_SHARE: f64 = 0.66;
/// A cell is sparse if it has less than this share of the sharers for which the placement was computed.
const SUFFICIENT_SURVIVOR_SHARE: f64 = 0.8;
/// The frame loss that the envelope tolerates at a few receivers.
const MAX_RECEIVER_LOSS: f64 = 0.4;
/// Stands for an origin rate of 0, in pieces per second, so that all shares are finite.
const MIN_ORIGIN_RATE: f64 = 1e-6;

/// One cell's rights to the origin, in pieces per second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Envelope {
    /// The cap divided by the cell count.
    pub origin_share_rate: f64,
    pub handover: HandoverEnvelope,
    /// The rate to which shares of the cap refer.
    reservable_rate: f64,
    pool_rate: f64,
    outage_rate: Option<f64>,
    /// The rate that the time budget leaves unused on a full bus.
    bus_slack_rate: f64,
    /// The share of one request's pieces that can need further airtime.
    overflow_ratio: f64,
    /// Share of phones that still transmit after the tolerated sharer loss.
    surviving_share: f64,
    /// A cell with fewer sharers than this is sparse.
    sufficient_sharer_count: f64,
}

/// Accepted work as a share of each limit. The invariant holds while none exceeds 1.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Occupancy {
    /// Plain multicast on the bus.
    pub bus: f64,
    /// One copy per requester from the outage reserve.
    pub outage: f64,
    /// The cell's part of the limits that the whole venue shares.
    pub origin: OriginNeed,
    /// Not a share: the pieces that the origin would have to send after the tolerated sharer loss.
    pub sharer_loss_piece_count: f64,
}

impl Occupancy {
    /// Returns the occupancy of the binding limit.
    pub fn get_maximum(&self) -> f64 {
        self.bus.max(self.origin.sharer_loss_share.into()).max(self.outage)
    }
}

impl Envelope {
    /// Without peering no radio can fail, so nothing is reserved.
    pub fn new(parameters: &VenueParameters, is_peering: bool) -> Self {
        let to_piece_rate = |mbit_s| to_bytes_per_second(mbit_s) / parameters.geometry.piece_bytes() as f64;
        let origin_rate = to_piece_rate(parameters.origin_mbit_s) * ORIGIN_EFFICIENCY;
        let cell_count = f64::from(parameters.cell_count);
        let origin_share_rate = origin_rate / cell_count;
        let outage_count = if is_peering { f64::from(parameters.tolerated_cell_outages).min(cell_count) } else { 0.0 };
        let reserve_rate = (outage_count * OUTAGE_RATE_PER_BUS_RATE * to_piece_rate(parameters.bus_mbit_s))
            .min(MAX_OUTAGE_RESERVE_SHARE * origin_rate);

        let sharing_share = 1.0 - parameters.forecast_refusal_share;
        let surviving_share = sharing_share * (1.0 - parameters.tolerated_sharer_loss);
        let sufficient_share = if surviving_share > 0.0 { surviving_share } else { sharing_share };
        let reservable_rate = (SHARER_LOSS_UTILIZATION * origin_rate).max(MIN_ORIGIN_RATE);
        let slack_share = 1.0 - get_usable_time_s(parameters.deadline_s) / parameters.deadline_s;
        let can_move = parameters.cell_count > 1 && parameters.tolerated_moving_share > 0.0;
        Self {
            origin_share_rate,
            handover: HandoverEnvelope {
                cell_count: parameters.cell_count,
                moving_share: parameters.tolerated_moving_share as f32,
            },
            bus_slack_rate: slack_share * to_piece_rate(parameters.bus_mbit_s),
            overflow_ratio: if can_move { 1.0 } else { MAX_RECEIVER_LOSS },
            reservable_rate,
            pool_rate: origin_rate - reserve_rate.max(if is_peering { MIN_RESERVE_SHARE * origin_rate } else { 0.0 }),
            outage_rate: (outage_count > 0.0).then(|| reserve_rate / outage_count),
            surviving_share,
            sufficient_sharer_count: (SUFFICIENT_SURVIVOR_SHARE
                * sufficient_share
                * f64::from(parameters.phones_per_cell))
            .max(1.0),
        }
    }

    /// Returns the probability that a current sharer still transmits after the tolerated sharer loss.
    pub fn get_survival_probability(&self, phone_count: usize, sharer_count: usize) -> f64 {
        (self.surviving_share * phone_count as f64 / sharer_count.max(1) as f64).min(1.0)
    }

    /// Returns how long `piece_count` pieces occupy the pool, or `None` if they are too few to book.
    pub fn get_pool_time(&self, piece_count: f64) -> Option<Duration> {
        (piece_count >= 1.0).then(|| Duration::try_from_secs_f64(piece_count / self.pool_rate).unwrap_or(Duration::MAX))
    }

    /// Returns the value of [`crate::CellLoad::supply_share`].
    pub fn estimate_supply_share(&self, sharer_count: usize) -> f32 {
        (sharer_count as f64 / self.sufficient_sharer_count).min(1.0) as f32
    }

    /// Measures each prefix of `demands` that includes `first_position` against the time that its last request has
    /// left, and returns each limit's highest occupancy. `bus_rate` is in transmissions per second.
    pub fn measure_occupancy(&self, demands: &[Demand], first_position: usize, bus_rate: f64) -> Occupancy {
        let [mut bus, mut feasible_bus, mut relayed, mut relayed_after_loss] = <[PlainSchedule; 4]>::default();
        let (mut direct_count, mut direct_count_after_loss, mut unicast_count) = (0.0, 0.0, 0.0);
        let mut occupancy = Occupancy::default();
        let divide = |count: f64, capacity: f64| if count > 0.0 { count / capacity.max(0.0) } else { 0.0 };

        for (position, demand) in demands.iter().enumerate() {
            bus.append_transmissions(demand, f64::INFINITY);
            unicast_count += demand.piece_count + demand.in_flight_count;
            let overflow_count = feasible_bus.append_before_deadline(demand, bus_rate);
            direct_count += overflow_count;
            direct_count_after_loss += overflow_count;
            if demand.is_reachable {
                relayed.append(demand.flow, demand.shortfall * demand.fetches_per_piece);
            } else {
                direct_count += demand.shortfall;
            }
            if demand.is_reachable && self.surviving_share > 0.0 {
                relayed_after_loss.append(demand.flow, demand.shortfall_after_loss * demand.fetches_per_piece);
            } else {
                direct_count_after_loss += demand.shortfall_after_loss;
            }

            let time_s = get_usable_time_s(demand.time_left_s);
            let to_share = |count: f64| (count / time_s.max(MIN_RESERVATION_TIME_S) / self.reservable_rate) as f32;
            let origin = &mut occupancy.origin;
            origin.sharer_loss_share =
                origin.sharer_loss_share.max(to_share(relayed_after_loss.total_count() + direct_count_after_loss));
            let overflow_share = to_share(demand.bus_piece_count * self.overflow_ratio)
                - (self.bus_slack_rate / self.reservable_rate) as f32;
            origin.overflow_share = origin.overflow_share.max(overflow_share);
            origin.bus_request_count += f32::from(demand.bus_piece_count > 0.0);
            origin.unicast_share += to_share(demand.bus_piece_count);
            origin.unicast_square_sum += to_share(demand.bus_piece_count).powi(2);
            if position >= first_position {
                occupancy.bus = occupancy.bus.max(divide(bus.total_count(), bus_rate * time_s));
                let outage =
                    self.outage_rate.map_or(0.0, |rate| divide(unicast_count, rate * (time_s - OUTAGE_DETECTION_S)));
                occupancy.outage = occupancy.outage.max(outage);
            }
        }
        occupancy.sharer_loss_piece_count = relayed_after_loss.total_count() + direct_count_after_loss;
        occupancy.origin.pool_time_s =
            ((relayed.total_count() + direct_count) / self.pool_rate.max(MIN_ORIGIN_RATE)) as f32;
        occupancy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIP_PIECES: f64 = 2233.0;
    const BUS_RATE: f64 = 2950.0;

    fn create_demand(flow: usize) -> Demand {
        Demand {
            flow,
            time_left_s: 18.8,
            piece_count: CLIP_PIECES,
            bus_piece_count: CLIP_PIECES,
            shareable_count: CLIP_PIECES,
            delivery_ratio: 0.95,
            is_reachable: true,
            fetches_per_piece: 1.0,
            ..Demand::default()
        }
    }

    fn count_admissible(parameters: &VenueParameters, create: impl Fn(usize) -> Demand) -> usize {
        let envelope = Envelope::new(parameters, true);
        let demands: Vec<_> = (0..200).map(create).collect();
        (1..200)
            .take_while(|&count| envelope.measure_occupancy(&demands[..count], 0, BUS_RATE).get_maximum() <= 1.0)
            .count()
    }

    #[test]
    fn pool_and_reserve_never_exceed_the_origin_cap() {
        for outage_count in [0, 1, 2, 10, 40, 100] {
            let parameters = VenueParameters { tolerated_cell_outages: outage_count, ..VenueParameters::reference(50) };
            let envelope = Envelope::new(&parameters, true);
            let outage_count = f64::from(outage_count.min(40));
            let total_rate = envelope.pool_rate + outage_count * envelope.outage_rate.unwrap_or(0.0);
            assert!(total_rate <= 40.0 * envelope.origin_share_rate + 1e-6, "{outage_count} outages: {total_rate}");
        }
    }

    #[test]
    fn distinct_clips_are_limited_by_plain_airtime() {
        assert_eq!(count_admissible(&VenueParameters::reference(50), create_demand), 21);
    }

    #[test]
    fn requesters_of_one_clip_are_limited_by_the_outage_reserve() {
        let count = count_admissible(&VenueParameters::reference(50), |_| create_demand(0));
        assert!((30..60).contains(&count), "admitted {count}");
    }

    fn create_single_cell() -> VenueParameters {
        VenueParameters {
            cell_count: 1,
            origin_mbit_s: 5.0,
            tolerated_cell_outages: 0,
            ..VenueParameters::reference(50)
        }
    }

    #[test]
    fn unplaced_clip_is_charged_once_per_cell() {
        let create = |flow| Demand { shortfall: CLIP_PIECES, shortfall_after_loss: CLIP_PIECES, ..create_demand(flow) };
        assert_eq!(count_admissible(&create_single_cell(), create), 3);
        assert_eq!(count_admissible(&create_single_cell(), |_| create(0)), 199);
    }

    #[test]
    fn total_sharer_loss_charges_every_requester() {
        let parameters = VenueParameters { tolerated_sharer_loss: 1.0, ..create_single_cell() };
        assert_eq!(
            count_admissible(&parameters, |_| Demand { shortfall_after_loss: CLIP_PIECES, ..create_demand(0) }),
            3
        );
    }
}
