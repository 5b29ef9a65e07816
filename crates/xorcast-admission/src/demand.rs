//! The planner's measurements of one segment of one request.

use std::collections::BTreeMap;

use crate::time_budget::get_origin_time_s;

/// What one segment of one request still needs. Functions take slices in the order of `time_left_s`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    /// Equal for the segments of one request.
    pub request: usize,
    pub segment: usize,
    /// A small index that is equal for the requests of one phone.
    pub phone: usize,
    /// A small index that is equal for the demands that one plain transmission serves together.
    pub flow: usize,
    /// Time until the last piece must have arrived.
    pub time_left_s: f64,
    /// The reserve for a stall of the radio, which follows `time_left_s`. The origin can use it.
    pub radio_reserve_s: f64,
    /// Extends the origin's time while the request is overdue or its fetches deliver nothing, and is otherwise 0.
    /// Its booked rate thus stays that of a new request, instead of growing towards its deadline.
    pub fetch_delay_s: f64,
    /// Time until a player needs the segment; at most `time_left_s`. Only the planner's preferences depend on it.
    pub due_in_s: f64,
    pub piece_count: f64,
    /// Pieces that `piece_count` omits because they have been ordered, and that an outage would lose.
    pub in_flight_count: f64,
    /// The part of `piece_count` that the bus can carry.
    pub bus_piece_count: f64,
    /// The part of `piece_count` that the phone's own link is not known to carry in time.
    pub link_deficit: f64,
    /// The same within `due_in_s`. Only the planner's preferences depend on it.
    pub playback_link_deficit: f64,
    /// Otherwise `link_deficit` is no limit for a receiver that loses the bus.
    pub is_link_measured: bool,
    /// Limit on the pieces of `bus_piece_count` that the transmissions for earlier demands of the flow can deliver.
    /// It binds when the phones lack different pieces.
    pub overlap_count: f64,
    /// The part of `bus_piece_count` that XORs with earlier demands deliver, even after the tolerated sharer loss.
    pub paired_count: f64,
    /// Share of transmissions that reach the receiver.
    pub delivery_ratio: f64,
    /// Pieces that the cell's sharers cannot supply now.
    pub shortfall: f64,
    /// Pieces that the cell's sharers could not supply after the tolerated sharer loss.
    pub shortfall_after_loss: f64,
    /// Pieces that the sharers hold only outside their caches, so that another cell may lack them. It omits those of
    /// `shortfall` and `shortfall_after_loss`: a move and a sharer loss share one reserve.
    pub unplaced_count: f64,
    /// Pieces that the origin must send for each piece of a shortfall. It exceeds 1 if a relay's losses are not repeated.
    pub fetches_per_piece: f64,
    /// Further pieces with which the origin replaces the lost ones of the sharers' supply, and those of failed relays.
    pub replacement_count: f64,
    /// Whether a copy that another phone fetches for the flow can reach this receiver.
    pub is_reachable: bool,
    /// Whether the tolerated sharer loss could leave no phone to relay that copy.
    pub can_lose_all_relays: bool,
    /// Whether one phone fetches the whole shortfall and broadcasts it. A sole requester fetches what its link can carry.
    pub is_shortfall_relayed: bool,
    /// Whether the bus must carry the pieces evenly, even before earlier deadlines. Their few holders could leave, and
    /// the origin could not send them again at the end.
    pub is_paced: bool,
    /// Whether the sharers' unsent pieces may not cover the losses.
    pub is_supply_short: bool,
    /// Whether a round serves it last, because a stalled receiver would miss the transmissions. Admission ignores it.
    pub is_deferred: bool,
    /// Expected receivers of one of its transmissions. A full bus leaves the lowest values to the origin.
    pub receiver_count: f64,
    /// Expected transmissions per piece for a sole requester in a loaded cell.
    pub airtime_price: f64,
    /// Expected requests for the clip that are open in any one other cell.
    pub foreign_request_count: f64,
}

impl Demand {
    /// Returns a demand for nothing that has the same deadline.
    pub fn without_work(&self) -> Self {
        let Self { request, segment, phone, flow, time_left_s, radio_reserve_s, due_in_s, .. } = *self;
        Self {
            request,
            segment,
            phone,
            flow,
            time_left_s,
            radio_reserve_s,
            due_in_s,
            delivery_ratio: 1.0,
            ..Self::default()
        }
    }

    /// Returns whether `other` is a segment of the same request with the same deadline.
    pub fn is_due_with(&self, other: &Self) -> bool {
        self.request == other.request && self.time_left_s == other.time_left_s
    }

    /// Returns the demand as it is if the bus may use the reserve for a stall of the radio.
    pub fn without_radio_reserve(&self) -> Self {
        Self { time_left_s: self.time_left_s + self.radio_reserve_s, radio_reserve_s: 0.0, ..*self }
    }

    /// Returns the time in which the origin can send the pieces.
    pub fn get_origin_time_s(&self) -> f64 {
        get_origin_time_s(self.time_left_s + self.radio_reserve_s + self.fetch_delay_s)
    }

    /// Returns the part of `shortfall` that reaches the receiver through another phone and the bus.
    pub fn count_relayed_pieces(&self) -> f64 {
        (self.shortfall + self.bus_piece_count - self.piece_count).clamp(0.0, self.shortfall)
    }

    /// Returns the plain transmissions that deliver the pieces that no XOR carries, after loss.
    pub fn count_transmissions(&self) -> f64 {
        (self.bus_piece_count - self.paired_count).max(0.0) / self.delivery_ratio
    }
}

/// Returns the demands of each request. Those of a play are not consecutive in `demands`.
pub fn group_by_request(demands: &[Demand]) -> Vec<Vec<Demand>> {
    let (mut groups, mut indexes) = (Vec::<Vec<_>>::new(), BTreeMap::new());
    for demand in demands {
        let index = *indexes.entry(demand.request).or_insert(groups.len());
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push(*demand);
    }
    groups
}
