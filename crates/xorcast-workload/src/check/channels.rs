//! The Wi-Fi channels: their rate caps, and the late requests that no order of service could have saved.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{ChannelId, list_segment_end_times, to_bytes_per_second};

use super::links::{MAX_BURST_S, list_first_times};
use super::requests::RequestSummary;
use super::{Findings, Promise};
use crate::timeline::Timeline;
use crate::{EventKind, Workload};

/// A replay can apply a move this much later or earlier than the records show.
const MOVE_TOLERANCE_S: f64 = 0.25;
/// The part of the time budget that no channel may use, apart from `tolerated_stall_s`: decoding and the phone's own fetch.
const FINAL_RESERVE_S: f64 = 2.0;
/// The time step of the ideal schedule.
const STEP_S: f64 = 0.02;

/// Origin bytes that one phone receives between two times.
#[derive(Clone, Copy)]
struct Transfer {
    phone: usize,
    start_s: f64,
    due_s: f64,
    byte_count: f64,
    /// The origin cannot order the bytes of a phone that does not report its channel, so they count as going first.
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
    /// Calls `visit` after each step for every unfinished transfer that is on a channel.
    fn run_ideal_schedule(&self, mut transfers: Vec<Transfer>, mut visit: impl FnMut(f64, ChannelId, &Transfer)) {
        transfers.sort_by(|left, right| right.start_s.total_cmp(&left.start_s));
        let (mut open_transfers, mut time_s) = (Vec::<Transfer>::new(), f64::NEG_INFINITY);
        while !(transfers.is_empty() && open_transfers.is_empty()) {
            if let Some(next) = transfers.last().filter(|_| open_transfers.is_empty()) {
                time_s = next.start_s;
            }
            while let Some(transfer) = transfers.pop_if(|next| next.start_s < time_s + STEP_S) {
                let get_rank = |transfer: &Transfer| (transfer.is_ordered, transfer.due_s);
                open_transfers
                    .insert(open_transfers.partition_point(|other| get_rank(other) <= get_rank(&transfer)), transfer);
            }
            let mut free_bytes = FxHashMap::default();
            open_transfers.retain_mut(|transfer| {
                let Some(channel) = self.phones[transfer.phone].get_value(time_s) else { return false };
                let free_bytes =
                    free_bytes.entry(channel).or_insert_with(|| self.rates[&channel].get_value(time_s) * STEP_S);
                let sent_bytes = transfer.byte_count.min(*free_bytes);
                *free_bytes -= sent_bytes;
                transfer.byte_count -= sent_bytes;
                if transfer.byte_count > 0.0 {
                    visit(time_s, channel, transfer);
                }
                transfer.byte_count > 0.0 && (time_s < transfer.due_s || !transfer.is_ordered)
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
    for &RequestSummary { record, phone, clip, .. } in summaries {
        let Some(finish_s) = record.finished_at_s else { continue };
        let (start_s, byte_count) = (first_times[&(phone, clip)], record.get_source_bytes().origin as f64);
        let mut channels = history.phones[phone].list_values(start_s - MOVE_TOLERANCE_S, finish_s + MAX_BURST_S);
        if channels.nth(1).is_none() && transfers.get(&(phone, clip)).is_none_or(|other| other.byte_count < byte_count)
        {
            transfers.insert(
                (phone, clip),
                Transfer { phone, start_s, due_s: finish_s + MAX_BURST_S, byte_count, is_ordered: true },
            );
        }
    }
    history.run_ideal_schedule(transfers.into_values().collect(), |time_s, channel, transfer| {
        findings.check_rule(time_s < transfer.due_s, Promise::RateCaps, "channel_over_cap", || {
            format!("the phones of channel {channel} got more origin bytes by {time_s:.3} s than it can carry")
        });
    });
}

/// The times at which a channel had more accepted work than it could carry, and the events that admission cannot foresee.
pub(super) struct ChannelOverloads {
    history: ChannelHistory,
    deadline_s: f64,
    /// The deadlines that the ideal schedule misses.
    missed_deadlines: Vec<(ChannelId, f64)>,
    /// Each with its start, its end and its description.
    disturbances: Vec<(ChannelId, f64, f64, &'static str)>,
}

impl ChannelOverloads {
    pub fn new(workload: &Workload, summaries: &[RequestSummary]) -> Self {
        let (history, scenario) = (ChannelHistory::new(workload), &workload.scenario);
        let reserve_s = FINAL_RESERVE_S + scenario.tolerated_stall_s;
        let (mut transfers, mut disturbances, mut missed_deadlines) = (Vec::new(), Vec::new(), Vec::new());
        for summary @ &RequestSummary { record, phone, start_s, .. } in summaries {
            let (bytes, end_s) = (record.get_source_bytes(), record.finished_at_s.unwrap_or(f64::INFINITY));
            if bytes.origin == 0 {
                continue;
            }
            let size_bytes = workload.get_rendition_size(summary.clip, record.rendition) as f64;
            let received_share = (bytes.cache + bytes.origin + bytes.xor + bytes.plain) as f64 / size_bytes;
            // A segment of a play is readable only as a whole.
            let duration = Duration::from_secs_f64(workload.clips[summary.clip].duration_s);
            let end_times = if summary.play.is_some() { list_segment_end_times(duration).to_vec() } else { Vec::new() };
            let (received_s, mut position_s) = (received_share * duration.as_secs_f64(), 0.0);
            for end_s in
                end_times.iter().map(Duration::as_secs_f64).filter(|&end_s| end_s < received_s).chain([received_s])
            {
                transfers.push(Transfer {
                    phone,
                    start_s,
                    due_s: start_s + scenario.deadline_s + position_s - reserve_s,
                    byte_count: bytes.origin as f64 * (end_s - position_s) / received_s,
                    is_ordered: workload.phones[phone].reports_channel,
                });
                position_s = end_s;
            }
            let channels = &history.phones[phone];
            for time_s in channels.list_change_times().filter(|time_s| (start_s..end_s).contains(time_s)) {
                let cause = "a phone has roamed to it with an open request";
                disturbances.extend(channels.get_value(time_s).map(|channel| (channel, time_s, end_s, cause)));
            }
            if !workload.phones[phone].reports_channel {
                let cause = "a phone that does not report it has used it";
                disturbances
                    .extend(channels.list_values(start_s, end_s).flatten().map(|id| (id, start_s, end_s, cause)));
            }
        }
        for (&channel, rates) in &history.rates {
            let is_slower = |&time_s: &f64| rates.get_value(time_s) < to_bytes_per_second(scenario.channel_mbit_s);
            for time_s in rates.list_change_times().filter(is_slower) {
                let end_s = rates.list_change_times().find(|&end_s| end_s > time_s).unwrap_or(f64::INFINITY);
                disturbances.push((channel, time_s, end_s, "other traffic has slowed it"));
            }
        }
        history.run_ideal_schedule(transfers, |time_s, channel, transfer| {
            missed_deadlines.extend(
                (transfer.due_s..transfer.due_s + 2.0 * STEP_S).contains(&time_s).then_some((channel, transfer.due_s)),
            );
        });
        Self { history, deadline_s: scenario.deadline_s, missed_deadlines, disturbances }
    }

    /// Describes why the channel of `late` could not carry its accepted requests, if a disturbance has caused that.
    /// The loss of the phone's radio is one if `has_lost_radio`.
    pub fn describe_overload(&self, late: &RequestSummary, has_lost_radio: bool) -> Option<String> {
        let channels = Vec::from_iter(self.history.phones[late.phone].list_values(late.start_s, late.due_s).flatten());
        let is_relevant = |(channel, due_s): &&(ChannelId, f64)| {
            channels.contains(channel) && (late.start_s..late.due_s).contains(due_s)
        };
        self.missed_deadlines.iter().filter(is_relevant).find_map(|&(channel, due_s)| {
            let disturbance = self.disturbances.iter().find(|&&(other, start_s, end_s, _)| {
                other == channel && start_s <= late.due_s && end_s >= due_s - self.deadline_s
            });
            let cause = disturbance
                .map(|&(.., cause)| cause)
                .or(has_lost_radio.then_some("its phones have lost their radio"))?;
            Some(format!(
                "at {due_s:.1} s, channel {channel} has more accepted bytes than it can carry, because {cause}"
            ))
        })
    }
}
