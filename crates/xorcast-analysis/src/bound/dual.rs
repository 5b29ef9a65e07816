//! Minimizes the Lagrangian dual of the linear program.
//!
//! Each request has a price per piece, and so has each time slice of each bus and of the origin. The dual is the sum of
//! the capacities at their prices, each request's value beyond the price of its deficit, and each group's limit times
//! the excess of its members' prices over its cheapest slice. By weak duality, *any* prices give an upper bound, so
//! imperfect convergence only makes the bound less tight.

use std::ops::RangeInclusive;

use rayon::prelude::*;

use super::groups::CellProgram;

const SLICES_PER_DEADLINE: f64 = 8.0;
const MAX_INTERVAL_LENGTH: usize = SLICES_PER_DEADLINE as usize + 3;
const MAX_SLICE_COUNT: f64 = 1000.0;
const STEP_COUNT: i32 = 1000;
/// A step changes a price by at most about this share, which decays by `STEP_DECAY` per step.
const INITIAL_STEP: f64 = 0.02;
const INITIAL_SMOOTHING: f64 = 0.5;
const STEP_DECAY: f64 = 0.996;

/// Rates are in pieces per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Capacity {
    pub deadline_s: f64,
    pub bus_rate: f64,
    pub origin_rate: f64,
}

/// A positive variable that follows the Adam method in the logarithmic domain.
#[derive(Clone, Copy, Debug, Default)]
struct Price {
    value: f64,
    gradient: f64,
    mean_gradient: f64,
    mean_squared_gradient: f64,
}

impl Price {
    fn apply_gradient(&mut self, step: f64) {
        let gradient = std::mem::take(&mut self.gradient);
        self.mean_gradient += 0.1 * (gradient - self.mean_gradient);
        self.mean_squared_gradient += 0.05 * (gradient * gradient - self.mean_squared_gradient);
        self.value *= (-step * self.mean_gradient / (self.mean_squared_gradient.sqrt() + 1e-12)).exp();
    }
}

/// Rises linearly from 0 to 1 over an interval of `width` around 0.
fn smooth_step(value: f64, width: f64) -> f64 {
    (0.5 + value / width).clamp(0.0, 1.0)
}

/// The time slices of a bus or of the origin.
#[derive(Clone, Debug)]
struct Resource {
    slice_s: f64,
    deadline_s: f64,
    /// Gradients are those of a dual whose corners are rounded over this share of a price.
    smoothing: f64,
    prices: Vec<Price>,
    /// Indexed by the first slice, then by the number of further slices.
    intervals: Vec<[Interval; MAX_INTERVAL_LENGTH]>,
}

/// Consecutive slices in which the members of a group are all open.
#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    min_price: f64,
    transmission_count: f64,
}

impl Resource {
    fn reset_intervals(&mut self, smoothing: f64) {
        self.smoothing = smoothing;
        for (first_slice, intervals) in self.intervals.iter_mut().enumerate() {
            let mut min_price = f64::INFINITY;
            for (interval, price) in intervals.iter_mut().zip(&self.prices[first_slice..]) {
                min_price = min_price.min(price.value);
                *interval = Interval { min_price, transmission_count: 0.0 };
            }
        }
    }

    /// Returns the dual's term for the capacity, and divides each interval's transmissions among its cheapest slices.
    fn evaluate_capacity(&mut self, rate: f64) -> f64 {
        for (first_slice, intervals) in self.intervals.iter().enumerate() {
            for (last_slice, interval) in (first_slice..self.prices.len()).zip(intervals) {
                let prices = &mut self.prices[first_slice..=last_slice];
                let get_weight =
                    |price: &Price| (4.0 * (1.0 - price.value / interval.min_price) / self.smoothing).exp();
                let count_per_weight = interval.transmission_count / prices.iter().map(get_weight).sum::<f64>();
                prices.iter_mut().for_each(|price| price.gradient -= count_per_weight * get_weight(price));
            }
        }
        self.prices.iter_mut().for_each(|price| price.gradient += rate * self.slice_s);
        self.prices.iter().map(|price| price.value * rate * self.slice_s).sum()
    }

    /// Returns the dual's term for a group whose members arrive during `arrival_times_s`.
    fn evaluate_group(
        &mut self,
        request_prices: &mut [Price],
        members: &[u32],
        arrival_times_s: RangeInclusive<f64>,
        limit: u32,
    ) -> f64 {
        let first_slice = (arrival_times_s.end() / self.slice_s) as usize;
        let last_slice = ((arrival_times_s.start() + self.deadline_s) / self.slice_s) as usize;
        let interval = &mut self.intervals[first_slice][last_slice - first_slice];
        let excess =
            members.iter().map(|&member| request_prices[member as usize].value).sum::<f64>() - interval.min_price;
        let transmission_count = f64::from(limit) * smooth_step(excess, self.smoothing * interval.min_price);
        if transmission_count > 0.0 {
            interval.transmission_count += transmission_count;
            members.iter().for_each(|&member| request_prices[member as usize].gradient += transmission_count);
        }
        excess.max(0.0) * f64::from(limit)
    }
}

/// Returns an upper bound on the served requests of `cells`.
pub(super) fn minimize_dual(cells: &[CellProgram], capacity: Capacity) -> f64 {
    let requests = || cells.iter().flat_map(|cell| &cell.requests);
    let request_count = requests().count() as f64;
    let total_deficit: f64 = requests().map(|request| f64::from(request.deficit)).sum();
    let initial_price = Price { value: request_count / total_deficit.max(1.0), ..Price::default() };
    let end_s = requests().map(|request| request.time_s).fold(0.0, f64::max) + capacity.deadline_s;
    let slice_count = (end_s / capacity.deadline_s * SLICES_PER_DEADLINE).ceil().min(MAX_SLICE_COUNT);
    let mut origin = Resource {
        slice_s: end_s / slice_count * (1.0 + 1e-9),
        deadline_s: capacity.deadline_s,
        smoothing: INITIAL_SMOOTHING,
        prices: vec![initial_price; slice_count as usize],
        intervals: vec![Default::default(); slice_count as usize],
    };
    let mut states: Vec<_> =
        cells.iter().map(|cell| (cell, origin.clone(), vec![initial_price; cell.requests.len()])).collect();

    let mut bound = request_count;
    for step_index in 0..STEP_COUNT {
        origin.reset_intervals(origin.smoothing * STEP_DECAY);
        let evaluate_bus = |(cell, bus, prices): &mut (&CellProgram, Resource, Vec<Price>)| {
            bus.reset_intervals(origin.smoothing);
            let get_time_s = |member: u32| cell.requests[member as usize].time_s;
            let evaluate_group = |(members, limit): (&[u32], u32)| {
                bus.evaluate_group(
                    prices,
                    members,
                    get_time_s(members[0])..=get_time_s(members[members.len() - 1]),
                    limit,
                )
            };
            cell.list_groups().map(evaluate_group).sum::<f64>() + bus.evaluate_capacity(capacity.bus_rate)
        };
        let bus_terms: Vec<_> = states.par_iter_mut().map(evaluate_bus).collect();
        let mut dual = bus_terms.iter().sum::<f64>();
        for (cell, _, prices) in &mut states {
            for (index, request) in cell.requests.iter().enumerate() {
                dual +=
                    origin.evaluate_group(prices, &[index as u32], request.time_s..=request.time_s, request.deficit);
                let surplus = 1.0 - prices[index].value * f64::from(request.deficit);
                dual += surplus.max(0.0);
                prices[index].gradient -= f64::from(request.deficit) * smooth_step(surplus, origin.smoothing);
            }
        }
        bound = bound.min(dual + origin.evaluate_capacity(capacity.origin_rate));

        let cell_prices = states.iter_mut().flat_map(|(_, bus, prices)| bus.prices.iter_mut().chain(prices));
        let step = INITIAL_STEP * STEP_DECAY.powi(step_index);
        cell_prices.chain(&mut origin.prices).for_each(|price| price.apply_gradient(step));
    }
    bound
}

#[cfg(test)]
mod tests {
    use super::super::groups::Request;
    use super::*;

    /// Ten requests lack 100 pieces each. The bus carries 300 pieces, and the origin 100.
    #[track_caller]
    fn assert_bound(xor_limit_per_pair: u32, optimum: f64) {
        let mut cell = CellProgram::default();
        cell.requests = (0..10).map(|index| Request { time_s: 0.0, deficit: 100, phone: index, clip: index }).collect();
        (0..10).for_each(|index| cell.push_group(&[index], 100));
        (0..5).for_each(|pair| cell.push_group(&[2 * pair, 2 * pair + 1], xor_limit_per_pair));
        let bound = minimize_dual(&[cell], Capacity { deadline_s: 20.0, bus_rate: 15.0, origin_rate: 5.0 });
        assert!((optimum..optimum * 1.01).contains(&bound), "bound {bound}, optimum {optimum}");
    }

    #[test]
    fn bound_is_within_one_percent_above_known_optima() {
        assert_bound(0, 4.0);
        assert_bound(20, 5.0);
        assert_bound(100, 7.0);
    }
}
