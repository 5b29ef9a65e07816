//! Reduces the ledger to what one cell's test needs of the other cells, in one pass and without copying their loads.

use xorcast_proto::CellId;

use crate::{CellLoad, Envelope, OriginLedger, Scenario};

/// What a cell would add to, or take from, the movers that go to it.
#[derive(Clone, Copy)]
struct Destination {
    cell: CellId,
    moving_rate: u64,
    occupied_bus_rate: u64,
    sharer_count: u32,
}

impl From<&CellLoad> for Destination {
    fn from(&CellLoad { cell, moving_rate, occupied_bus_rate, sharer_count, .. }: &CellLoad) -> Self {
        Self { cell, moving_rate, occupied_bus_rate, sharer_count }
    }
}

/// Rates are in bytes per second.
#[derive(Clone, Copy, Default)]
struct Totals {
    summed_rates: [u64; Scenario::ALL.len()],
    highest_peaks: [u64; Scenario::ALL.len()],
    failed_count: usize,
    moving_rate: u64,
    sharer_count: u64,
    max_sharer_count: u32,
    /// The two highest values of `largest_request_rate`, in descending order.
    largest_requests: [(u64, CellId); 2],
}

impl Totals {
    fn add_load(mut self, load: &CellLoad) -> Self {
        for (index, scenario) in load.scenarios.iter().enumerate() {
            self.summed_rates[index] = self.summed_rates[index].saturating_add(scenario.summed_rate);
            self.highest_peaks[index] = self.highest_peaks[index].max(scenario.peak_rate);
        }
        self.failed_count += usize::from(load.has_failed);
        self.moving_rate = self.moving_rate.saturating_add(load.moving_rate);
        self.sharer_count += u64::from(load.sharer_count);
        self.max_sharer_count = self.max_sharer_count.max(load.sharer_count);
        let ([first, second], request) = (self.largest_requests, (load.largest_request_rate, load.cell));
        self.largest_requests = [first.max(request), second.max(first.min(request))];
        self
    }
}

/// The loads of all cells but one. Each method takes a load of that cell.
pub(crate) struct OtherLoads<'a> {
    envelope: &'a Envelope,
    totals: Totals,
    /// The highest peaks in [`Scenario::CellOutage`], in descending order.
    outage_peaks: Vec<u64>,
    destinations: Vec<Destination>,
}

impl<'a> OtherLoads<'a> {
    pub(crate) fn new(envelope: &'a Envelope, ledger: &OriginLedger, own: &CellLoad) -> Self {
        let (mut totals, mut outage_peaks) = (Totals::default(), Vec::new());
        let mut destinations = Vec::with_capacity(envelope.cell_count as usize);
        for load in ledger.iterate_loads(envelope.cell_count, own.measured_at).filter(|load| load.cell != own.cell) {
            totals = totals.add_load(&load);
            outage_peaks.extend(Some(load.scenarios[Scenario::CellOutage as usize].peak_rate).filter(|&rate| rate > 0));
            destinations.push(Destination::from(&load));
        }
        let outage_count = envelope.outage_count as usize;
        if outage_count < outage_peaks.len() {
            outage_peaks.select_nth_unstable_by(outage_count, |left, right| right.cmp(left));
            outage_peaks.truncate(outage_count);
        }
        outage_peaks.sort_unstable_by(|left, right| right.cmp(left));
        Self { envelope, totals, outage_peaks, destinations }
    }

    pub(crate) fn sum_rates(&self, own: &CellLoad, scenario: Scenario) -> f64 {
        self.totals.add_load(own).summed_rates[scenario as usize] as f64
    }

    /// Returns how many further cells may fail.
    pub(crate) fn count_possible_outages(&self, own: &CellLoad) -> usize {
        (self.envelope.outage_count as usize).saturating_sub(self.totals.add_load(own).failed_count)
    }

    /// Returns the rate that `scenario` needs in addition to the summed ones.
    pub(crate) fn compute_reserve(&self, own: &CellLoad, scenario: Scenario) -> f64 {
        let totals = self.totals.add_load(own);
        let get_peak = |scenario: Scenario| totals.highest_peaks[scenario as usize] as f64;
        match scenario {
            Scenario::Nominal => 0.0,
            Scenario::LossyReceiver | Scenario::SharerLoss => get_peak(Scenario::LossyReceiver),
            Scenario::CellOutage => {
                let own_peak = own.scenarios[scenario as usize].peak_rate;
                let (higher, lower) =
                    self.outage_peaks.split_at(self.outage_peaks.partition_point(|&peak| peak > own_peak));
                let peaks = higher.iter().chain([&own_peak]).chain(lower).take(self.count_possible_outages(own));
                peaks.map(|&peak| peak as f64).sum::<f64>() + get_peak(Scenario::LossyReceiver)
            }
            Scenario::Moves => get_peak(scenario) + self.estimate_moving_overflow(&totals, own),
        }
    }

    /// Returns what the origin has to send if all movers, and the busiest phone, go to the worst cell.
    fn estimate_moving_overflow(&self, totals: &Totals, own: &CellLoad) -> f64 {
        let (envelope, [first_request, second_request]) = (self.envelope, totals.largest_requests);
        let total_rate = totals.moving_rate as f64;
        if envelope.has_partial_radio || totals.moving_rate.max(first_request.0) == 0 {
            return total_rate + first_request.0 as f64;
        }
        let best_supply = envelope.estimate_supply(totals.max_sharer_count.into());
        let estimate_overflow = |destination: Destination| {
            let moving_rate = total_rate - destination.moving_rate as f64;
            let largest_rate =
                if first_request.1 == destination.cell { second_request.0 } else { first_request.0 } as f64;
            let free_rate = envelope.bus_goodput * envelope.piece_bytes - destination.occupied_bus_rate as f64;
            // Movers bring their own sharers, so a sparse cell needs the origin most when it is half supplied by them.
            let unsupplied_share =
                1.0 - (envelope.estimate_supply(destination.sharer_count.into()) / best_supply).min(1.0);
            let brought_share = envelope.moving_share
                * (totals.sharer_count - u64::from(destination.sharer_count)) as f64
                / (envelope.sufficient_sharer_count * best_supply);
            let moved_share = (unsupplied_share / brought_share / 2.0).min(1.0);
            let unsupplied_rate = (unsupplied_share - moved_share * brought_share) * moved_share * moving_rate
                + unsupplied_share * largest_rate;
            (moving_rate + largest_rate - free_rate).max(unsupplied_rate)
        };
        self.destinations.iter().copied().chain([own.into()]).map(estimate_overflow).fold(0.0, f64::max)
    }
}
