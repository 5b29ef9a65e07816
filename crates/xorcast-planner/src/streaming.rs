//! Whether a cell can meet a new request's playback times.
//!
//! Trying in vain would cost the cell its XORs and the other requests their playback times. A fast bus is short of time
//! only for a moment, and turns the original down. A slow one accepts it without playback times.

use xorcast_admission::{Demand, measure_bus_occupancy};
use xorcast_proto::SEGMENT_END_TIMES;

use crate::bus_clock::BusClock;
use crate::cell::Cell;
use crate::request::RequestSlot;
use crate::schedule::sort_by_due_time;

/// Plain multicast may miss a playback time by this share of the request's last one. XORs make up for most of that.
const PLAYBACK_DELAY_SHARE: f64 = 0.35;
/// A full and slow bus tolerates no delay once this share of its requests has lost its playback times. It then gives up all,
/// so that it serves as many requests as whole-clip delivery does.
const MAX_UNTIMED_SHARE: f64 = 0.125;
/// A play that starts this much later than the schedule aims at still starts within a second.
const START_TOLERANCE_S: f64 = 0.6;
/// A bus is slow if a first segment takes this long, so that it carries only about seven streams.
const SLOW_FIRST_SEGMENT_S: f64 = 0.15;

pub fn is_bus_slow(cell: &Cell, clock: &BusClock, slot: RequestSlot) -> bool {
    f64::from(cell.requests[slot].segments[0].source_piece_count) > SLOW_FIRST_SEGMENT_S * clock.get_transmission_rate()
}

/// Returns whether the bus would not miss the playback times of `slot` by far. `demands` are the cell's.
pub fn can_stream(cell: &Cell, clock: &BusClock, demands: &[Demand], slot: RequestSlot) -> bool {
    let Some(last_start_time) = cell.requests[slot].segments.iter().filter_map(|segment| segment.start_time).max()
    else {
        return true;
    };
    let delay_share = if is_bus_slow(cell, clock, slot) {
        let occupancy = measure_bus_occupancy(clock.get_conditions(0.0), demands, demands.len() - 1);
        let untimed_count = cell.requests.iter().filter(|(_, request)| request.has_lost_playback).count();
        let untimed_share = untimed_count as f64 / cell.requests.len() as f64;
        PLAYBACK_DELAY_SHARE * (1.0 - untimed_share * occupancy.min(1.0).powi(3) / MAX_UNTIMED_SHARE)
    } else {
        PLAYBACK_DELAY_SHARE
    };
    let tolerance_s =
        delay_share * (1.0 + last_start_time.min(SEGMENT_END_TIMES[SEGMENT_END_TIMES.len() - 1]).as_secs_f64());
    let mut demands = sort_by_due_time(demands, cell.get_playback_gain());
    demands.retain(|demand| cell.requests[demand.request].is_timed());
    for demand in &mut demands {
        demand.bus_piece_count *= cell.estimate_watched_share(&cell.requests[demand.request], demand.due_in_s);
    }
    let position = demands.iter().position(|demand| demand.request == slot).expect("the request lacks pieces");
    measure_bus_occupancy(clock.get_conditions(tolerance_s), &demands, position) <= 1.0
}

/// Like [`can_stream`], if the bus carried no other request.
pub fn can_stream_alone(cell: &Cell, clock: &BusClock, demands: &[Demand], slot: RequestSlot) -> bool {
    can_stream(cell, clock, &Vec::from_iter(demands.iter().copied().filter(|demand| demand.request == slot)), slot)
}

/// Returns whether the origin could send what no sharer holds of request `slot` in time for its player, beside the
/// `booked_share` of its cap that deadlines need. `demands` are the cell's.
pub fn can_origin_stream(cell: &Cell, demands: &[Demand], slot: RequestSlot, booked_share: f64) -> bool {
    let request = &cell.requests[slot];
    let free_rate = cell.envelope.origin_share_rate * f64::from(cell.parameters.cell_count) * (1.0 - booked_share);
    let link_rate = cell.get_link(request.phone).piece_rate.unwrap_or(f64::INFINITY);
    let mut total_count = 0.0;
    demands.iter().filter(|demand| demand.request == slot).all(|demand| {
        let exclusive_count = cell.count_exclusive_pieces(demand.into());
        total_count += if demand.is_reachable { demand.shortfall.min(exclusive_count) } else { demand.shortfall };
        let rate = if demand.is_reachable { free_rate } else { free_rate.min(link_rate) };
        total_count == 0.0 || total_count <= rate * (demand.due_in_s + START_TOLERANCE_S)
    })
}
