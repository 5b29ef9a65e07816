//! The deadline-ordered schedule of plain multicast.

/// What one request still needs. Functions take slices in deadline order.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    /// A small index that is equal for requests that one plain transmission serves together.
    pub flow: usize,
    /// Time until the delivery deadline.
    pub time_left_s: f64,
    pub piece_count: f64,
    /// Pieces that `piece_count` omits because they have been ordered, and that an outage would lose.
    pub in_flight_count: f64,
    /// The part of `piece_count` that the bus has to carry.
    pub bus_piece_count: f64,
    /// Limit on the pieces of `bus_piece_count` that the transmissions for earlier requests of the flow can deliver.
    /// It binds when the phones lack different pieces.
    pub shareable_count: f64,
    /// The part of `piece_count` that admission has assigned to the origin for lack of airtime.
    pub booked_count: f64,
    /// Share of transmissions that reach the receiver.
    pub delivery_ratio: f64,
    /// Pieces that the cell's sharers cannot supply now.
    pub shortfall: f64,
    /// Pieces that the cell's sharers could not supply after the tolerated sharer loss.
    pub shortfall_after_loss: f64,
    /// Pieces that the origin must send for each piece of a shortfall. It exceeds 1 if a relay's losses are not repeated.
    pub fetches_per_piece: f64,
    /// Whether a copy that another phone fetches for the flow can reach this receiver.
    pub is_reachable: bool,
}

/// Accumulates the work of a schedule in which requests of one flow share their transmissions.
#[derive(Debug, Default)]
pub struct PlainSchedule {
    flow_counts: Vec<f64>,
    total_count: f64,
}

impl PlainSchedule {
    /// Appends a request that needs `count` transmissions of `flow`, and returns the length of the schedule.
    pub fn append(&mut self, flow: usize, count: f64) -> f64 {
        self.append_within(flow, count, f64::INFINITY);
        self.total_count
    }

    /// Appends as much of a request as keeps the schedule's length within `limit`, and returns the excess.
    fn append_within(&mut self, flow: usize, count: f64, limit: f64) -> f64 {
        if flow >= self.flow_counts.len() {
            self.flow_counts.resize(flow + 1, 0.0);
        }
        let marginal_count = (count - self.flow_counts[flow]).max(0.0);
        let appended_count = marginal_count.min((limit - self.total_count).max(0.0));
        self.flow_counts[flow] += appended_count;
        self.total_count += appended_count;
        marginal_count - appended_count
    }

    /// Appends the transmissions of `demand` that keep the schedule's length within `limit`, and returns the excess.
    pub fn append_transmissions(&mut self, demand: &Demand, limit: f64) -> f64 {
        let exclusive_count = (demand.bus_piece_count - demand.shareable_count).max(0.0) / demand.delivery_ratio;
        let flow_count = self.flow_counts.get(demand.flow).copied().unwrap_or(0.0);
        self.append_within(demand.flow, demand.count_transmissions().max(flow_count + exclusive_count), limit)
    }

    /// Appends the transmissions of `demand` that end in time, and returns the pieces that are left to the origin.
    pub fn append_before_deadline(&mut self, demand: &Demand, bus_rate: f64) -> f64 {
        self.append_transmissions(demand, demand.time_left_s * bus_rate) * demand.delivery_ratio + demand.booked_count
    }

    pub fn total_count(&self) -> f64 {
        self.total_count
    }
}

impl Demand {
    /// Returns a demand for nothing that has the same deadline.
    pub fn without_work(&self) -> Self {
        Self { time_left_s: self.time_left_s, delivery_ratio: 1.0, ..Self::default() }
    }

    /// Returns the plain transmissions that deliver `bus_piece_count` pieces after loss.
    pub fn count_transmissions(&self) -> f64 {
        self.bus_piece_count / self.delivery_ratio
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_of_one_flow_cost_their_maximum() {
        let mut schedule = PlainSchedule::default();
        assert_eq!(schedule.append(3, 40.0), 40.0);
        assert_eq!(schedule.append(0, 10.0), 50.0);
        assert_eq!(schedule.append(3, 100.0), 110.0);
        assert_eq!(schedule.append(3, 70.0), 110.0);
    }

    #[test]
    fn work_beyond_the_limit_is_returned_as_excess() {
        let mut schedule = PlainSchedule::default();
        assert_eq!(schedule.append_within(0, 100.0, 60.0), 40.0);
        assert_eq!(schedule.append_within(0, 100.0, 90.0), 10.0);
        assert_eq!(schedule.append_within(1, 5.0, 20.0), 5.0);
        assert_eq!(schedule.total_count(), 90.0);
    }
}
