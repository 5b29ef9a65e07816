//! Finds the late requests that promise 2 does not cover (docs/guarantees.md, "Limits").
//!
//! A request is excused only if its radio fails, or its link or channel slows or fills by roaming, **after** its
//! acceptance, and if what remains cannot carry what was missing **at that time**, although it could without that fault.
//! The inputs are the workload and the progress up to the fault, so no later neglect of a request earns an excuse.

use std::cell::OnceCell;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::timing::{HANDSHAKE_ROUND_TRIPS, ORIGIN_IDLE_TIMEOUT};
use xorcast_proto::{CellId, ChannelId};

use super::TIME_RESOLUTION_S;
use super::channels::{ChannelHistory, Transfer};
use super::links::list_link_rates;
use super::radios::Radio;
use super::remainders::{Remainder, RemainderHistory};
use super::summaries::RequestSummary;
use crate::Workload;
use crate::timeline::Timeline;

/// A segment's deadline can follow that of its first byte by this much, because segments have whole pieces.
const DEADLINE_TOLERANCE_S: f64 = 0.1;

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Excuse {
    #[error("at {0:.1} s, a phone whose link is too slow loses its radio")]
    LostRadio(f64),
    #[error("at {0:.1} s, a phone's link becomes too slow")]
    SlowedLink(f64),
    #[error(
        "at {0:.1} s, roaming, other traffic or the loss of a radio has left channel {1} more bytes than it can carry"
    )]
    FullChannel(f64, ChannelId),
}

/// The rates from a fault on: the real ones, or those that would have stayed without it.
#[derive(Clone, Copy)]
struct Outlook {
    fault_s: f64,
    /// The changes after this time are ignored.
    frozen_at_s: f64,
}

impl Outlook {
    /// Returns the outlooks with and without the fault at `fault_s`.
    fn build_pair(fault_s: f64) -> [Self; 2] {
        [f64::INFINITY, fault_s - TIME_RESOLUTION_S].map(|frozen_at_s| Self { fault_s, frozen_at_s })
    }

    fn count_bytes(self, rates: &Timeline<f64>, period: Range<f64>) -> f64 {
        match self.frozen_at_s.is_finite() {
            true => Timeline::new(rates.get_value(self.frozen_at_s)).integrate_over(period),
            false => rates.integrate_over(period),
        }
    }
}

/// A deadline that the ideal schedule of a channel misses only because of the fault at `fault_s`.
#[derive(Clone, Copy)]
struct ChannelMiss {
    fault_s: f64,
    channel: ChannelId,
    request: usize,
}

/// The inputs that are the same for every model of the buses.
pub(super) struct RunHistory<'a> {
    pub workload: &'a Workload,
    pub summaries: &'a [RequestSummary<'a>],
    pub remainders: RemainderHistory<'a>,
    /// By phone index.
    pub cells: &'a [Timeline<CellId>],
    pub pauses: &'a FxHashMap<usize, Vec<Range<f64>>>,
}

pub(super) struct ExcuseFinder<'a> {
    run: &'a RunHistory<'a>,
    bus_rates: Vec<Timeline<f64>>,
    channels: ChannelHistory,
    /// The following three are by phone index.
    link_rates: Vec<Timeline<f64>>,
    radios: Vec<OnceCell<Radio>>,
    phone_requests: Vec<Vec<&'a RequestSummary<'a>>>,
}

impl<'a> ExcuseFinder<'a> {
    /// `bus_rates` has each cell's goodput.
    pub fn new(run: &'a RunHistory<'a>, bus_rates: Vec<Timeline<f64>>) -> Self {
        let phone_count = run.workload.phones.len();
        let mut phone_requests = vec![Vec::new(); phone_count];
        run.summaries.iter().for_each(|summary| phone_requests[summary.phone].push(summary));
        Self {
            run,
            bus_rates,
            channels: ChannelHistory::new(run.workload),
            link_rates: list_link_rates(run.workload),
            radios: std::iter::repeat_with(OnceCell::new).take(phone_count).collect(),
            phone_requests,
        }
    }

    /// Returns the excuse of each of `late_requests` that has one, by request index.
    pub fn find_excuses(&self, late_requests: &[usize]) -> FxHashMap<usize, Excuse> {
        let find_excuse = |&request: &usize| Some((request, self.find_link_excuse(&self.run.summaries[request])?));
        let mut excuses = FxHashMap::from_iter(late_requests.iter().filter_map(find_excuse));
        let mut misses = self.list_channel_misses(late_requests);
        // The order of service decides which request of a full channel is late. So a miss explains one late request
        // at most: its own, or else another that the same fault has met.
        for must_be_own in [true, false] {
            for &request in late_requests {
                let is_explanation = |miss: &&ChannelMiss| match must_be_own {
                    true => miss.request == request,
                    false => !excuses.contains_key(&request),
                };
                let mut own_misses = misses.iter().filter(|miss| self.meets_fault(request, miss.fault_s, miss.channel));
                if let Some(&miss) = own_misses.find(is_explanation) {
                    misses.retain(|other| other.request != miss.request);
                    excuses.entry(request).or_insert(Excuse::FullChannel(miss.fault_s, miss.channel));
                }
            }
        }
        excuses
    }

    fn get_radio(&self, phone: usize) -> &Radio {
        self.radios[phone].get_or_init(|| Radio::new(self.run.workload, &self.run.cells[phone], &self.bus_rates))
    }

    /// Returns the period in which a fault can excuse `late`.
    fn get_fault_period(&self, late: &RequestSummary) -> Range<f64> {
        let period = late.get_open_period(self.run.workload);
        period.start..period.end.min(late.due_s)
    }

    fn find_link_excuse(&self, late: &RequestSummary) -> Option<Excuse> {
        let period = self.get_fault_period(late);
        let is_cause = |fault_s: f64, detection_s: f64| {
            let exceeds_paths = |outlook| self.exceeds_link_and_bus(late, outlook, detection_s);
            period.contains(&fault_s) && Outlook::build_pair(fault_s).map(exceeds_paths) == [true, false]
        };
        // Until a stall has lasted `tolerated_stall_s`, nothing shows that the radio is lost.
        let detection_s = self.run.workload.scenario.tolerated_stall_s + self.run.workload.get_round_trip_s(late.phone);
        let radio_fault_s =
            self.get_radio(late.phone).fault_times.iter().find(|&&time_s| is_cause(time_s, detection_s));
        let find_slowdown = || self.link_rates[late.phone].list_decrease_times().find(|&time_s| is_cause(time_s, 0.0));
        radio_fault_s.copied().map(Excuse::LostRadio).or_else(|| find_slowdown().map(Excuse::SlowedLink))
    }

    /// Returns whether the link of `late`'s phone cannot carry what that phone lacks by `late.due_s`, and its bus cannot
    /// carry what the links of its cell leave. The links start `detection_s` after the fault.
    fn exceeds_link_and_bus(&self, late: &RequestSummary, outlook: Outlook, detection_s: f64) -> bool {
        let (summaries, cell) = (self.run.summaries, self.run.cells[late.phone].get_value(outlook.fault_s));
        let mut remainders = self.list_cell_remainders(cell, outlook.fault_s);
        remainders.retain(|remainder| remainder.due_s <= late.due_s + DEADLINE_TOLERANCE_S);
        let mut has_own_excess = false;
        // The remainders are in the order of their phones.
        for parts in
            remainders.chunk_by_mut(|left, right| summaries[left.request].phone == summaries[right.request].phone)
        {
            let phone = summaries[parts[0].request].phone;
            let due_s = parts.iter().map(|part| part.due_s).fold(f64::NEG_INFINITY, f64::max);
            let first_byte_s = self.get_first_byte_time(phone, outlook.fault_s).max(outlook.fault_s + detection_s);
            let link_bytes = self.count_link_bytes(phone, outlook, first_byte_s..due_s);
            let excess_share = (1.0 - link_bytes / parts.iter().map(|part| part.byte_count).sum::<f64>()).max(0.0);
            parts.iter_mut().for_each(|part| part.byte_count *= excess_share);
            has_own_excess |= phone == late.phone && excess_share > 0.0;
        }
        has_own_excess && self.compute_bus_share(late.phone, outlook, late.due_s, &remainders) < 1.0
    }

    fn list_cell_remainders(&self, cell: CellId, time_s: f64) -> Vec<Remainder> {
        self.run.remainders.list_remainders(time_s, |phone| self.run.cells[phone].get_value(time_s) == cell)
    }

    /// Returns the earliest arrival of an origin's byte for the requests of `phone` that are open at `time_s`.
    fn get_first_byte_time(&self, phone: usize, time_s: f64) -> f64 {
        let (workload, requests) = (self.run.workload, &self.phone_requests[phone]);
        let first_open = requests.iter().find(|request| request.get_open_period(workload).contains(&time_s));
        let start_s = first_open.map_or(time_s, |request| request.start_s);
        let has_left_connection = |RequestSummary { record, .. }: &&RequestSummary| {
            let is_recent = |finish_s| finish_s <= time_s && start_s - finish_s < ORIGIN_IDLE_TIMEOUT.as_secs_f64();
            record.get_source_bytes().origin > 0 && record.finished_at_s.is_some_and(is_recent)
        };
        let handshake_count = if requests.iter().any(has_left_connection) { 0 } else { HANDSHAKE_ROUND_TRIPS };
        // The decision and the fetch each take a round trip.
        start_s + f64::from(2 + handshake_count) * workload.get_round_trip_s(phone)
    }

    /// A paused phone reads nothing. A pause beyond the tolerated stall extends the deadline instead.
    fn count_link_bytes(&self, phone: usize, outlook: Outlook, period: Range<f64>) -> f64 {
        let pauses = self.run.pauses.get(&phone).into_iter().flatten();
        let overlaps = pauses.map(|pause| (pause.end.min(period.end) - pause.start.max(period.start)).max(0.0));
        let paused_s = overlaps.sum::<f64>().min(self.run.workload.scenario.tolerated_stall_s);
        outlook.count_bytes(&self.link_rates[phone], period.start..period.end - paused_s)
    }

    /// Returns the share of `remainders`, which are those of one cell, that the radio of `phone` can carry by `due_s`.
    /// One transmission serves all requesters of a file.
    fn compute_bus_share(&self, phone: usize, outlook: Outlook, due_s: f64, remainders: &[Remainder]) -> f64 {
        // The return of a radio takes as long to notice as its loss.
        let period = outlook.fault_s..due_s - self.run.workload.scenario.tolerated_stall_s;
        let bus_bytes = outlook.count_bytes(&self.get_radio(phone).rates, period);
        if bus_bytes == 0.0 {
            return 0.0;
        }
        let mut file_bytes = FxHashMap::<_, f64>::default();
        for parts in remainders.chunk_by(|left, right| left.request == right.request) {
            let summary = &self.run.summaries[parts[0].request];
            let due_parts = parts.iter().filter(|part| part.due_s <= due_s + DEADLINE_TOLERANCE_S);
            let byte_count = file_bytes.entry((summary.clip, summary.record.rendition)).or_default();
            *byte_count = byte_count.max(due_parts.map(|part| part.byte_count).sum());
        }
        bus_bytes / file_bytes.values().sum::<f64>().max(bus_bytes)
    }

    /// Returns whether the late `request` is accepted and on `channel` at `fault_s`.
    fn meets_fault(&self, request: usize, fault_s: f64, channel: ChannelId) -> bool {
        let late = &self.run.summaries[request];
        self.get_fault_period(late).contains(&fault_s)
            && self.channels.get_channel(late.phone, fault_s) == Some(channel)
    }

    /// Returns the misses after the faults that any of `late_requests` meets.
    fn list_channel_misses(&self, late_requests: &[usize]) -> Vec<ChannelMiss> {
        if !self.run.workload.has_channels() {
            return Vec::new();
        }
        let mut faults = self.channels.list_slowdowns();
        for summary in self.run.summaries {
            let (phone, period) = (summary.phone, summary.get_open_period(self.run.workload));
            let times =
                self.channels.list_roaming_times(phone).chain(self.get_radio(phone).fault_times.iter().copied());
            let times = times.filter(|time_s| period.contains(time_s));
            faults.extend(times.filter_map(|time_s| Some((time_s, self.channels.get_channel(phone, time_s)?))));
        }
        faults.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
        faults.dedup();
        faults.retain(|&(time_s, channel)| late_requests.iter().any(|&late| self.meets_fault(late, time_s, channel)));
        let list_misses = |(fault_s, channel)| {
            let [missed, foreseeable] =
                Outlook::build_pair(fault_s).map(|outlook| self.list_missed_requests(channel, outlook));
            let mut requests = Vec::from_iter(missed.difference(&foreseeable).copied());
            requests.sort_unstable();
            requests.into_iter().map(move |request| ChannelMiss { fault_s, channel, request })
        };
        faults.into_iter().flat_map(list_misses).collect()
    }

    /// Returns the requests that miss a deadline if `channel` carries what their buses cannot, in the ideal order.
    fn list_missed_requests(&self, channel: ChannelId, outlook: Outlook) -> FxHashSet<usize> {
        let (run, fault_s) = (self.run, outlook.fault_s);
        let is_on_channel = |phone| self.channels.get_channel(phone, fault_s) == Some(channel);
        let (mut cell_remainders, mut transfers) = (FxHashMap::default(), Vec::new());
        for Remainder { request, due_s, byte_count } in run.remainders.list_remainders(fault_s, is_on_channel) {
            let phone = run.summaries[request].phone;
            let cell = run.cells[phone].get_value(fault_s);
            let others = cell_remainders.entry(cell).or_insert_with(|| self.list_cell_remainders(cell, fault_s));
            let byte_count = byte_count * (1.0 - self.compute_bus_share(phone, outlook, due_s, others));
            // The decision and the fetch each take a round trip.
            let start_s = fault_s.max(run.summaries[request].start_s + 2.0 * run.workload.get_round_trip_s(phone));
            transfers.push(Transfer { request, phone, start_s, due_s, byte_count });
        }
        let mut requests = FxHashSet::default();
        self.channels
            .run_ideal_schedule(transfers, outlook.frozen_at_s, |_, _, missed| _ = requests.insert(missed.request));
        requests
    }
}
