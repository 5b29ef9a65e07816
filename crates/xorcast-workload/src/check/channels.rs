//! The Wi-Fi channels: their rates, their caps and their ideal schedule.

use rustc_hash::FxHashMap;
use xorcast_proto::{ChannelId, to_bytes_per_second};

use super::links::{MAX_BURST_S, list_first_times};
use super::summaries::RequestSummary;
use super::{Findings, Promise};
use crate::timeline::Timeline;
use crate::{EventKind, Workload};

/// A replay can apply a move this much later or earlier than the records show.
const MOVE_TOLERANCE_S: f64 = 0.25;
/// The time step of the ideal schedule.
const STEP_S: f64 = 0.02;

/// Origin bytes that one phone receives between two times.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    /// The row of requests.csv.
    pub request: usize,
    pub phone: usize,
    pub start_s: f64,
    pub due_s: f64,
    pub byte_count: f64,
}

/// Each phone's channel, and each channel's rate in bytes per second.
pub(super) struct ChannelHistory {
    phones: Vec<Timeline<Option<ChannelId>>>,
    rates: FxHashMap<ChannelId, Timeline<f64>>,
}

impl ChannelHistory {
    pub fn new(workload: &Workload) -> Self {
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

    pub fn get_channel(&self, phone: usize, time_s: f64) -> Option<ChannelId> {
        self.phones[phone].get_value(time_s)
    }

    pub fn list_roaming_times(&self, phone: usize) -> impl Iterator<Item = f64> {
        self.phones[phone].list_change_times()
    }

    /// Returns the time and the channel of each decrease of a rate, in any order.
    pub fn list_slowdowns(&self) -> Vec<(f64, ChannelId)> {
        let channels = self.rates.iter();
        channels
            .flat_map(|(&channel, rates)| rates.list_decrease_times().map(move |time_s| (time_s, channel)))
            .collect()
    }

    /// Serves `transfers` at each channel's whole rate in deadline order, which meets every deadline if any order does.
    /// Calls `visit_miss` for each transfer that is unfinished on a channel at its deadline. Changes of channels and
    /// rates after `frozen_at_s` are ignored.
    pub fn run_ideal_schedule(
        &self,
        mut transfers: Vec<Transfer>,
        frozen_at_s: f64,
        mut visit_miss: impl FnMut(f64, ChannelId, &Transfer),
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
            let (state_s, mut free_bytes) = (time_s.min(frozen_at_s), FxHashMap::default());
            open_transfers.retain_mut(|transfer| {
                let Some(channel) = self.get_channel(transfer.phone, state_s) else { return false };
                let free_bytes = free_bytes.entry(channel).or_insert(self.rates[&channel].get_value(state_s) * STEP_S);
                let sent_bytes = transfer.byte_count.min(*free_bytes);
                *free_bytes -= sent_bytes;
                transfer.byte_count -= sent_bytes;
                if transfer.byte_count > 0.0 && time_s >= transfer.due_s {
                    visit_miss(time_s, channel, transfer);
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
            transfers
                .insert((phone, clip), Transfer { request, phone, start_s, due_s: finish_s + MAX_BURST_S, byte_count });
        }
    }
    history.run_ideal_schedule(transfers.into_values().collect(), f64::INFINITY, |time_s, channel, _| {
        findings.check_rule(false, Promise::RateCaps, "channel_over_cap", || {
            format!("the phones of channel {channel} got more origin bytes by {time_s:.3} s than it can carry")
        });
    });
}
