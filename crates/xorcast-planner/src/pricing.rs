//! Estimates what a request costs, and compares that with the price of airtime.

use std::ops::Range;

use xorcast_admission::{
    ArrivalCounts, ArrivalForecast, ArrivalHistory, ArrivalReport, Capacity, DueWork, PRICE_MEMORY_S, PeakClaim,
    PlaybackLoad, RateMeter, compute_playback_price, compute_price, get_second,
};
use xorcast_proto::{CellId, Timestamp};

use crate::cell::Cell;
use crate::request::RequestSlot;
use crate::segments::Part;
use crate::weights::estimate_price;

/// The power of a segment's weight that is its airtime. Weights exaggerate what XORs save, to serve others first.
const AIRTIME_EXPONENT: f64 = 0.6;
/// The bus has time for a play's segments that are due long after the last arrival. Their cost falls to 0 over this range.
const DRAINING_TIMES_S: Range<f64> = 10.0..50.0;
/// The typical work of an arrival is the mean of about this many.
const ARRIVAL_SAMPLE_COUNT: f64 = 50.0;
/// A request that is shed without a test counts as the costliest of up to this many tested ones.
const COSTLY_SAMPLE_COUNT: u32 = 4;

/// In transmissions; see [`ArrivalCounts`].
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    cost: f64,
    work: f64,
    /// The work of the low rendition that the phone takes otherwise.
    low_work: f64,
    due_work: DueWork,
}

impl Estimate {
    pub fn new(cell: &Cell, forecast: &ArrivalForecast, slot: RequestSlot, low_piece_count: u32) -> Self {
        let (request, window_s) = (&cell.requests[slot], cell.get_playback_window_s());
        let clip = &cell.clips[request.clip];
        // At the start of a burst, the partners are still to come.
        let partner_count = forecast.count_requests(window_s / 2.0).max(cell.requests.len() as f64);
        let airtime = estimate_price(cell, clip, partner_count).powf(AIRTIME_EXPONENT);
        let (mut cost, mut work, mut due_work, mut priced_count) = (0.0, 0.0, DueWork::default(), 0.0);
        for (segment, state) in request.segments.iter().enumerate() {
            // Only the requests that arrive before a segment is due can share it.
            let time_share = state.start_time.map_or(1.0, |time| (time.as_secs_f64() / window_s).min(1.0));
            let time_left_s = (request.delivery.deadline + state.delay).seconds_since(cell.refreshed_at);
            let due_in_s = state.start_time.map_or(time_left_s, |time| time.as_secs_f64().min(time_left_s));
            let watched_share = cell.estimate_watched_share(request, due_in_s);
            let piece_count = cell.count_exclusive_pieces(Part { request: slot, segment }) * watched_share;
            due_work.add_work(due_in_s, piece_count / request.delivery_ratio);
            let Range { start, end } = DRAINING_TIMES_S;
            let busy_share = ((forecast.duration_s + end - state.delay.as_secs_f64()) / (end - start)).clamp(0.0, 1.0);
            priced_count += f64::from(state.source_piece_count) * watched_share * busy_share;
            let segment_work = piece_count * airtime * busy_share;
            work += segment_work;
            cost += segment_work / (1.0 + clip.expected_overlap * time_share);
        }
        let low_count = f64::from(low_piece_count) * (priced_count / f64::from(clip.source_piece_count));
        Self { cost, work, due_work, low_work: (low_count / (1.0 + clip.expected_overlap)).min(work) }
    }

    fn get_priced_cost(&self) -> f64 {
        (self.cost - self.low_work).max(0.0)
    }
}

#[derive(Debug)]
pub struct Pricing {
    cell: CellId,
    /// The cell's recent requests, and how many of them a typical mix would have lost to its price.
    request_count: RateMeter,
    refused_count: RateMeter,
    /// Includes the requests of earlier planners. `None` before the first request.
    totals: Option<ArrivalCounts>,
    /// The second of the first request that has not been reported.
    unreported_second: Option<u64>,
    unreported_claim: Option<PeakClaim>,
    /// The time of the last request, and the backlog in transmissions with the work that was accepted since.
    last_backlog: Option<(Timestamp, f64)>,
    /// The seconds of airtime by which the backlog has fallen, and the seconds that this took.
    drained_time: RateMeter,
    busy_time: RateMeter,
    /// The mean of the last `sample_count` arrivals.
    arrival_work: DueWork,
    sample_count: f64,
    /// That of the costliest of the last few tested requests, and how many have been tested since.
    costly_estimate: Option<(Estimate, u32)>,
}

impl Pricing {
    pub fn new(cell: CellId) -> Self {
        let meter = RateMeter::new(PRICE_MEMORY_S);
        Self {
            cell,
            request_count: meter,
            refused_count: meter,
            totals: None,
            unreported_second: None,
            unreported_claim: None,
            last_backlog: None,
            drained_time: meter,
            busy_time: meter,
            arrival_work: DueWork::default(),
            sample_count: 0.0,
            costly_estimate: None,
        }
    }

    /// Counts a request for an original, unless it `is_retry`. If it is worth its airtime, returns the share of the
    /// venue's recent requests that were cheaper. `bus` has a [`PlaybackLoad`] while playback times limit the cell.
    pub fn check_price(
        &mut self,
        now: Timestamp,
        (history, forecast): (&ArrivalHistory, &ArrivalForecast),
        bus: Option<(Capacity, Option<PlaybackLoad>)>,
        estimate: Estimate,
        is_retry: bool,
    ) -> Option<f64> {
        let cost = estimate.get_priced_cost();
        if !is_retry {
            self.count_arrival(now, history, estimate);
            let is_kept = |&(other, age): &(Estimate, u32)| other.get_priced_cost() > cost && age < COSTLY_SAMPLE_COUNT;
            let aged = self.costly_estimate.map(|(other, age)| (other, age + 1));
            self.costly_estimate = aged.filter(is_kept).or(Some((estimate, 0)));
        }
        let price = bus.map_or(f64::INFINITY, |(capacity, playback_load)| {
            let efficiency = self.measure_efficiency(now, capacity);
            match playback_load {
                Some(load) => compute_playback_price(history.get_recent(), forecast, load, &self.arrival_work),
                None => compute_price(history.get_recent(), forecast, capacity, efficiency),
            }
        });
        self.request_count.add_amount(now, 1.0);
        if price.is_finite() {
            self.refused_count.add_amount(now, 1.0 - history.get_recent().get_cost_quantile(price));
        }
        let quantile = history.get_recent().get_cost_quantile(cost);
        let has_room = !is_retry || bus.is_none_or(|(capacity, _)| capacity.has_room_for_retry());
        (has_room && cost <= price).then_some(quantile)
    }

    /// Counts a request for an original that has no estimate. Otherwise the forecast, and with it the price, would fall.
    pub fn count_shed_arrival(&mut self, now: Timestamp, history: &ArrivalHistory) {
        self.costly_estimate.into_iter().for_each(|(estimate, _)| self.count_arrival(now, history, estimate));
    }

    fn count_arrival(&mut self, now: Timestamp, history: &ArrivalHistory, estimate: Estimate) {
        let totals = self.totals.get_or_insert_with(|| history.get_totals(self.cell));
        totals.add_request(estimate.get_priced_cost(), estimate.work - estimate.low_work, estimate.low_work);
        self.sample_count = (self.sample_count + 1.0).min(ARRIVAL_SAMPLE_COUNT);
        self.arrival_work.blend_with(&estimate.due_work, self.sample_count.recip());
        self.unreported_second.get_or_insert(get_second(now));
    }

    /// Returns the share of a typical mix of requests that the cell's recent prices refuse.
    pub fn get_refused_share(&self, now: Timestamp) -> f64 {
        self.refused_count.get_rate(now) / self.request_count.get_rate(now).max(f64::MIN_POSITIVE)
    }

    pub fn has_low_renditions(&self) -> bool {
        self.totals.as_ref().is_some_and(ArrivalCounts::has_low_renditions)
    }

    pub fn record_peak_claim(&mut self, claim: Option<PeakClaim>) {
        self.unreported_claim = self.unreported_claim.max(claim);
    }

    pub fn record_acceptance(&mut self, estimate: Estimate) {
        self.last_backlog.iter_mut().for_each(|(_, backlog)| *backlog += estimate.work);
    }

    /// Returns a report once a second with requests has ended.
    pub fn take_report(&mut self, now: Timestamp) -> Option<ArrivalReport> {
        let second = self.unreported_second.take_if(|second| *second != get_second(now))?;
        Some(ArrivalReport {
            cell: self.cell,
            second,
            totals: self.totals.clone()?,
            peak_claim: self.unreported_claim.take(),
        })
    }

    /// Returns how fast the backlog has recently fallen, apart from the accepted work. That covers the origin's help,
    /// the phones that move in, and every error of the estimates. The prior of 1 weighs as much as a full measurement.
    fn measure_efficiency(&mut self, now: Timestamp, capacity: Capacity) -> f64 {
        // An overdue request makes the occupancy infinite.
        let backlog_s = capacity.occupancy.min(2.0) * capacity.window_s;
        let previous = self.last_backlog.replace((now, backlog_s * capacity.rate));
        // A bus with a shorter backlog may have been idle.
        if let Some((time, backlog)) = previous.filter(|&(time, _)| backlog_s > now.seconds_since(time)) {
            self.drained_time.add_amount(now, backlog / capacity.rate - backlog_s);
            self.busy_time.add_amount(now, now.seconds_since(time));
        }
        ((self.drained_time.get_rate(now) + 1.0) / (self.busy_time.get_rate(now) + 1.0)).max(0.0)
    }
}
