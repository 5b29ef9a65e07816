//! The Wi-Fi channels: their rate caps, and the late requests that no order of service could have saved.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::{ChannelId, list_segment_end_times, to_bytes_per_second};

use super::links::{MAX_BURST_S, list_first_times};
use super::summaries::RequestSummary;
use super::{Findings, Promise};
use crate::timeline::Timeline;
use crate::{EventKind, Outcome, Workload};

/// A replay can apply a move this much later or earlier than the records show.
const MOVE_TOLERANCE_S: f64 = 0.25;
/// An admission can know of a change of its channel after this time: a phone's report, its planner's and a commit.
const REPORT_DELAY_S: f64 = 0.5;
/// The time step of the ideal schedule.
const STEP_S: f64 = 0.02;

/// Origin bytes that one phone receives between two times.
#[derive(Clone, Copy)]
struct Transfer {
    /// The row of requests.csv.
    request: usize,
    phone: usize,
    start_s: f64,
    due_s: f64,
    byte_count: f64,
    /// The origin cannot order the bytes of a phone that does not report its channel, so it takes an equal share.
    is_ordered: bool,
}

/// Each phone's channel, and each channel's rate in bytes per second.
struct ChannelHistory {
    phones: Vec<Timeline<Option<ChannelId>>>,
    rates: FxHashMap<ChannelId, Timeline<f64>>,
}

impl ChannelHistory {
    fn new(workload: &Workload) -> Self {
        let mut phones = Vec::from_iter(workload.phones.iter().map(|phone| Timeline::new(phone.channel)));
        for event in &workload.events {
            if let EventKind::Move { phone, channel: channel @ Some(_), .. } = event.kind {
                phones[phone].push(event.time_s, channel);
            }
        }
        let channels = phones.iter().flat_map(|phone| phone.list_values(f64::NEG_INFINITY, f64::INFINITY)).flatten();
        let configured_rate = to_bytes_per_second(workload.scenario.channel_mbit_s);
        let mut rates = FxHashMap::from_iter(channels.map(|channel| (channel, Timeline::new(configured_rate))));
        for event in &workload.events {
            if let EventKind::ChannelRate { channel, mbit_s } = event.kind {
                let changed = rates.iter_mut().filter(|(other, _)| channel.is_none_or(|channel| channel == **other));
                changed.for_each(|(_, rate)| rate.push(event.time_s, to_bytes_per_second(mbit_s)));
            }
        }
        Self { phones, rates }
    }

    /// Serves `transfers` at each channel's whole rate in deadline order, which meets every deadline if any order does.
    /// Calls `visit` after each step for every unfinished transfer that is on a channel. Changes of channels and
    /// rates after `frozen_at_s` are ignored.
    fn run_ideal_schedule(
        &self,
        mut transfers: Vec<Transfer>,
        frozen_at_s: f64,
        mut visit: impl FnMut(f64, ChannelId, &Transfer),
    ) {
        transfers.sort_by(|left, right| right.start_s.total_cmp(&left.start_s));
        let (mut open_transfers, mut time_s) = (Vec::<Transfer>::new(), f64::NEG_INFINITY);
        while !(transfers.is_empty() && open_transfers.is_empty()) {
            if let Some(next) = transfers.last().filter(|_| open_transfers.is_empty()) {
                time_s = next.start_s;
            }
            while let Some(transfer) = transfers.pop_if(|next| next.start_s < time_s + STEP_S) {
                open_transfers.insert(open_transfers.partition_point(|other| other.due_s <= transfer.due_s), transfer);
            }
            let get_channel = |transfer: &Transfer| self.phones[transfer.phone].get_value(time_s.min(frozen_at_s));
            // All ordered transfers of a channel have one share.
            let get_share_owner = |transfer: &Transfer| (!transfer.is_ordered).then_some(transfer.phone);
            let mut shares = FxHashMap::<_, FxHashMap<_, f64>>::default();
            for transfer in &open_transfers {
                let Some(channel) = get_channel(transfer) else { continue };
                shares.entry(channel).or_default().insert(get_share_owner(transfer), 0.0);
            }
            for (channel, shares) in &mut shares {
                let byte_count = self.rates[channel].get_value(time_s.min(frozen_at_s)) * STEP_S / shares.len() as f64;
                shares.values_mut().for_each(|free_bytes| *free_bytes = byte_count);
            }
            open_transfers.retain_mut(|transfer| {
                let Some(channel) = get_channel(transfer) else { return false };
                let free_bytes = shares.entry(channel).or_default().entry(get_share_owner(transfer)).or_default();
                let sent_bytes = transfer.byte_count.min(*free_bytes);
                *free_bytes -= sent_bytes;
                transfer.byte_count -= sent_bytes;
                if transfer.byte_count > 0.0 {
                    visit(time_s, channel, transfer);
                }
                transfer.byte_count > 0.0 && time_s < transfer.due_s
            });
            time_s += STEP_S;
        }
    }
}

/// A transfer during a change of channel counts for none.
pub(super) fn check_channel_rates(workload: &Workload, summaries: &[RequestSummary], findings: &mut Findings) {
    if !workload.has_channels() {
        return;
    }
    let (history, first_times) = (ChannelHistory::new(workload), list_first_times(workload));
    // The requests of one phone for one clip can report the same bytes.
    let mut transfers = FxHashMap::<_, Transfer>::default();
    for (request, &RequestSummary { record, phone, clip, .. }) in summaries.iter().enumerate() {
        let Some(finish_s) = record.finished_at_s else { continue };
        let (start_s, byte_count) = (first_times[&(phone, clip)], record.get_source_bytes().origin as f64);
        let mut channels = history.phones[phone].list_values(start_s - MOVE_TOLERANCE_S, finish_s + MAX_BURST_S);
        if channels.nth(1).is_none() && transfers.get(&(phone, clip)).is_none_or(|other| other.byte_count < byte_count)
        {
            transfers.insert(
                (phone, clip),
                Transfer { request, phone, start_s, due_s: finish_s + MAX_BURST_S, byte_count, is_ordered: true },
            );
        }
    }
    history.run_ideal_schedule(transfers.into_values().collect(), f64::INFINITY, |time_s, channel, transfer| {
        findings.check_rule(time_s < transfer.due_s, Promise::RateCaps, "channel_over_cap", || {
            format!("the phones of channel {channel} got more origin bytes by {time_s:.3} s than it can carry")
        });
    });
}

/// A deadline that the ideal schedule misses.
#[derive(Clone, Copy)]
struct Miss {
    channel: ChannelId,
    transfer: Transfer,
}

/// Finds the requests that no order of service could have saved after an event that followed the admissions.
pub(super) struct ChannelOverloads<'a> {
    summaries: &'a [RequestSummary<'a>],
    history: ChannelHistory,
    transfers: Vec<Transfer>,
    /// The time at which each request's phone lost its radio, by request index.
    radio_losses: &'a [Option<f64>],
}

impl<'a> ChannelOverloads<'a> {
    pub fn new(workload: &Workload, summaries: &'a [RequestSummary<'a>], radio_losses: &'a [Option<f64>]) -> Self {
        let transfers =
            summaries.iter().enumerate().flat_map(|(index, summary)| list_transfers(workload, index, summary));
        Self { summaries, history: ChannelHistory::new(workload), transfers: transfers.collect(), radio_losses }
    }

    /// Describes the overload of each of `late_requests` that has one, by request index. The order of service decides
    /// which request of a full channel is late, so a miss of the ideal schedule explains one late request at most: its
    /// own, or else one that overlaps it.
    pub fn describe_overloads(&self, late_requests: &[usize]) -> FxHashMap<usize, String> {
        let misses = self.list_misses(self.transfers.clone(), f64::INFINITY);
        let mut unused_misses =
            Vec::from_iter(misses.iter().filter(|miss| !late_requests.contains(&miss.transfer.request)));
        let describe_overload = |&index: &usize| {
            let late = &self.summaries[index];
            let is_overlapping = |Miss { channel, transfer }: &Miss| {
                self.history.phones[late.phone].list_values(late.start_s, late.due_s).any(|id| id == Some(*channel))
                    && transfer.start_s < late.due_s
                    && late.start_s < transfer.due_s
            };
            let Miss { channel, transfer } = match misses.iter().find(|miss| miss.transfer.request == index) {
                Some(miss) => Some(miss).filter(|miss| !self.is_foreseeable(miss))?,
                None => {
                    unused_misses.extract_if(.., |miss| is_overlapping(miss) && !self.is_foreseeable(miss)).next()?
                }
            };
            let cause = "roaming, other traffic or the loss of a radio";
            let due_s = transfer.due_s;
            Some((index, format!("at {due_s:.1} s, {cause} has left channel {channel} more bytes than it can carry")))
        };
        late_requests.iter().filter_map(describe_overload).collect()
    }

    /// Returns each request's first miss if channels and their rates do not change after `frozen_at_s`.
    fn list_misses(&self, transfers: Vec<Transfer>, frozen_at_s: f64) -> Vec<Miss> {
        let (mut misses, mut requests) = (Vec::new(), FxHashSet::default());
        self.history.run_ideal_schedule(transfers, frozen_at_s, |time_s, channel, &transfer| {
            if time_s >= transfer.due_s && requests.insert(transfer.request) {
                misses.push(Miss { channel, transfer });
            }
        });
        misses
    }

    /// Returns whether `miss` also follows from the conditions at the last admission that has contributed to it.
    fn is_foreseeable(&self, &Miss { channel, transfer: missed }: &Miss) -> bool {
        let has_contributed = |other: &&Transfer| {
            other.is_ordered
                && missed.is_ordered
                && other.due_s <= missed.due_s
                && self.history.phones[other.phone].get_value(other.start_s) == Some(channel)
        };
        let start_times = self.transfers.iter().filter(has_contributed).map(|other| other.start_s);
        let admitted_at_s = start_times.fold(missed.start_s, f64::max);
        let frozen_at_s = admitted_at_s - REPORT_DELAY_S;
        let is_known = |other: &&Transfer| {
            other.start_s <= admitted_at_s
                && self.radio_losses[other.request].is_none_or(|time_s| time_s <= frozen_at_s)
        };
        let misses = self.list_misses(self.transfers.iter().filter(is_known).copied().collect(), frozen_at_s);
        misses.iter().any(|miss| miss.transfer.request == missed.request && miss.transfer.due_s <= missed.due_s)
    }
}

/// Returns the origin bytes of the request with index `request` by deadline, without those that are due after its cancel.
fn list_transfers(workload: &Workload, request: usize, summary: &RequestSummary) -> Vec<Transfer> {
    let &RequestSummary { record, phone, clip, start_s, .. } = summary;
    let bytes = record.get_source_bytes();
    let size_bytes = workload.get_rendition_size(clip, record.rendition) as f64;
    let duration_s = workload.clips[clip].duration_s;
    let received_s = duration_s * (bytes.cache + bytes.origin + bytes.xor + bytes.plain) as f64 / size_bytes;
    // A segment of a play is readable only as a whole.
    let end_times = summary.play.iter().flat_map(|_| list_segment_end_times(Duration::from_secs_f64(duration_s)));
    let end_times = end_times.map(|time| time.as_secs_f64()).filter(|&end_s| end_s < received_s).chain([received_s]);
    let mut position_s = 0.0;
    let transfers = end_times.filter(|_| bytes.origin > 0).map(|end_s| {
        let segment_start_s = std::mem::replace(&mut position_s, end_s);
        Transfer {
            request,
            phone,
            // The decision and the fetch each take a round trip.
            start_s: start_s + 2.0 * workload.get_round_trip_s(phone),
            due_s: start_s + workload.scenario.deadline_s + segment_start_s,
            byte_count: bytes.origin as f64 * (end_s - segment_start_s) / received_s,
            is_ordered: workload.phones[phone].reports_channel,
        }
    });
    let is_needed =
        |transfer: &Transfer| record.outcome == Outcome::Completed || record.finished_at_s >= Some(transfer.due_s);
    transfers.filter(is_needed).collect()
}
