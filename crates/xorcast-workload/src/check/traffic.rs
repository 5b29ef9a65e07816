//! Promise 4 and the rate caps: checks the records of the bus, the origins and the planners.

use std::collections::BTreeMap;
use std::path::Path;

use rustc_hash::FxHashMap;
use xorcast_proto::timing::{LEASE_DURATION, MAX_CLOCK_OFFSET_S};
use xorcast_proto::{CellId, MAX_FRAME_BYTES, PhoneId, to_bytes_per_second};

use super::Promise::{Consent, ConsistentRecords, RateCaps};
use super::opt_outs::check_radio_commands;
use super::replay::ReplayHistory;
use super::{EVENT_TOLERANCE_S, Findings};
use crate::records::{RATE_WINDOW_S, get_window_index};
use crate::timeline::Timeline;
use crate::{
    EventKind, Figures, FrameRecord, OrderRecord, OriginRecord, Record, SenderRecord, TrafficRecord, Workload,
    WorkloadError, read_records, visit_records,
};

/// Allows for a token bucket's burst and for frames at a window's edge.
const RATE_TOLERANCE: f64 = 1.02;

/// What the workload says about one phone over time.
struct PhoneHistory {
    is_sharing: Timeline<bool>,
    /// Like `is_sharing`, with each opt-out at the time at which the library had it.
    has_library_consent: Timeline<bool>,
    /// Like `has_library_consent`, with each opt-out later by the time that its purge waited for the radio.
    has_radio_consent: Timeline<bool>,
    is_running: Timeline<bool>,
    is_present: Timeline<bool>,
}

impl PhoneHistory {
    fn set_consent(&mut self, is_sharing: bool, time_s: f64, applied_s: f64, purge_delay_s: f64) {
        self.is_sharing.push(time_s, is_sharing);
        for (timeline, change_s) in
            [(&mut self.has_library_consent, applied_s), (&mut self.has_radio_consent, applied_s + purge_delay_s)]
        {
            timeline.push(timeline.list_change_times().fold(change_s, f64::max), is_sharing);
        }
    }

    /// Records a violation of `rule` unless `is_permitted` accepts the consent of the workload's events. It follows
    /// from the replay if `is_permitted` accepts `recorded_consent`.
    fn check_consent(
        &self,
        rule: &str,
        recorded_consent: &Timeline<bool>,
        is_permitted: impl Fn(&Timeline<bool>) -> bool,
        describe: impl FnOnce() -> String,
        findings: &mut Findings,
    ) {
        let is_satisfied = is_permitted(&self.is_sharing);
        findings.check_rule(is_satisfied, Consent, rule, describe);
        if !is_satisfied && is_permitted(recorded_consent) {
            findings.attribute_to_replay(Consent, rule);
        }
    }
}

/// What the workload says about the venue over time.
struct History {
    phones: FxHashMap<PhoneId, PhoneHistory>,
    bus_rates: Vec<Timeline<f64>>,
    is_replica_paused: Timeline<bool>,
    is_replica_partitioned: Timeline<bool>,
}

impl History {
    fn new(workload: &Workload, replay: &ReplayHistory, purge_delays_s: &FxHashMap<usize, f64>) -> Self {
        let start_history = |phone: &crate::Phone| PhoneHistory {
            is_sharing: Timeline::new(phone.is_sharing),
            has_library_consent: Timeline::new(phone.is_sharing),
            has_radio_consent: Timeline::new(phone.is_sharing),
            is_running: Timeline::new(true),
            is_present: Timeline::new(phone.cell.is_some()),
        };
        let mut phones: Vec<_> = workload.phones.iter().map(start_history).collect();
        let mut bus_rates = vec![Timeline::new(workload.scenario.bus_mbit_s); workload.scenario.cell_count as usize];
        let (mut is_replica_paused, mut is_replica_partitioned) = (Timeline::new(false), Timeline::new(false));
        for (index, &crate::Event { time_s, kind }) in workload.events.iter().enumerate() {
            match kind {
                EventKind::OptIn { phone } => phones[phone].set_consent(true, time_s, time_s, 0.0),
                EventKind::OptOut { phone } => {
                    let applied_s = replay.get_application_time_s(index).unwrap_or(time_s);
                    phones[phone].set_consent(
                        false,
                        time_s,
                        applied_s,
                        purge_delays_s.get(&index).copied().unwrap_or(0.0),
                    )
                }
                EventKind::PhoneRestart { phone } => phones[phone].is_running.push(time_s, true),
                EventKind::PhoneCrash { phone } => phones[phone].is_running.push(time_s, false),
                EventKind::Move { phone, .. } => phones[phone].is_present.push(time_s, true),
                EventKind::BusRate { cell: Some(cell), mbit_s } => bus_rates[cell.0 as usize].push(time_s, mbit_s),
                EventKind::BusRate { cell: None, mbit_s } => {
                    bus_rates.iter_mut().for_each(|rate| rate.push(time_s, mbit_s))
                }
                EventKind::CoordinatorPause { .. } => is_replica_paused.push(time_s, true),
                EventKind::CoordinatorRecover { .. } => is_replica_paused.push(time_s, false),
                EventKind::CoordinatorPartition { .. } => is_replica_partitioned.push(time_s, true),
                EventKind::CoordinatorHeal => is_replica_partitioned.push(time_s, false),
                _ => {}
            }
        }
        let phones = workload.phones.iter().map(|phone| phone.id).zip(phones).collect();
        Self { phones, bus_rates, is_replica_paused, is_replica_partitioned }
    }
}

/// Returns whether `timeline` has `value` at some time in the `window_s` up to `time_s`.
fn had_value(timeline: &Timeline<bool>, value: bool, time_s: f64, window_s: f64) -> bool {
    timeline.list_values(time_s - window_s, time_s).any(|other| other == value)
}

/// Also sets the figures that come from these records.
pub(super) fn check_traffic(
    workload: &Workload,
    directory: &Path,
    replay: &ReplayHistory,
    figures: &mut Figures,
    findings: &mut Findings,
) -> Result<(), WorkloadError> {
    let history = History::new(workload, replay, &check_radio_commands(workload, directory, replay, findings)?);
    check_origin(workload, directory, replay, figures, findings)?;
    let has_traffic = check_bus(workload, &history, directory, figures, findings)?;
    let has_orders = check_orders(workload, &history, directory, findings)?;
    findings.require_file(has_traffic, TrafficRecord::FILE_NAME, &[Consent, RateCaps, ConsistentRecords]);
    findings.require_file(has_orders, OrderRecord::FILE_NAME, &[Consent]);
    let mut sender_bytes = FxHashMap::default();
    visit_records(directory, |sender: SenderRecord| {
        *sender_bytes.entry(sender.phone_id).or_insert(0.0) += sender.sent_bytes as f64;
    })?;
    figures.max_phone_sent_bytes = figures.max_phone_sent_bytes.or(sender_bytes.values().map(|&sum| sum as u64).max());
    Ok(())
}

fn check_window(rule: &str, source: &str, window_index: i64, byte_count: f64, mbit_s: f64, findings: &mut Findings) {
    let cap_bytes = to_bytes_per_second(mbit_s) * RATE_WINDOW_S;
    findings.check_rule(byte_count <= cap_bytes * RATE_TOLERANCE, RateCaps, rule, || {
        let start_s = window_index as f64 * RATE_WINDOW_S;
        format!("{source} sent {byte_count} bytes in the {RATE_WINDOW_S} s from {start_s} s; the cap is {cap_bytes:.0}")
    });
}

fn check_origin(
    workload: &Workload,
    directory: &Path,
    replay: &ReplayHistory,
    figures: &mut Figures,
    findings: &mut Findings,
) -> Result<(), WorkloadError> {
    let (mut window_bytes, mut bytes_by_second) = (BTreeMap::new(), BTreeMap::<i64, Vec<f64>>::new());
    for record in read_records::<OriginRecord>(directory)? {
        *window_bytes.entry(get_window_index(record.second as f64)).or_insert(0.0) += record.sent_bytes as f64;
        bytes_by_second.entry(record.second).or_default().push(record.sent_bytes as f64);
    }
    let cap_bytes = to_bytes_per_second(workload.scenario.origin_mbit_s);
    let clock_offset_s = if replay.has_several_hosts() { MAX_CLOCK_OFFSET_S } else { 0.0 };
    for (second, row_bytes) in bytes_by_second {
        let (byte_count, largest_row_bytes) =
            (row_bytes.iter().sum::<f64>(), row_bytes.into_iter().fold(0.0, f64::max));
        // Each origin uses its host's clock, so another origin's row can include bytes of an adjacent second.
        let adjacent_bytes = (byte_count - largest_row_bytes).min(cap_bytes * clock_offset_s);
        findings.check_rule(byte_count - adjacent_bytes <= cap_bytes, RateCaps, "origin_over_cap", || {
            format!("the origins sent {byte_count} bytes in the second from {second} s; the cap is {cap_bytes:.0}")
        });
    }
    for (&index, &byte_count) in &window_bytes {
        check_window("origin_over_cap", "the origin", index, byte_count, workload.scenario.origin_mbit_s, findings);
    }
    figures.origin_sent_bytes = window_bytes.values().sum::<f64>() as u64;
    let (received, sent) = (figures.source_bytes.origin, figures.origin_sent_bytes);
    findings.check_rule(received <= sent, ConsistentRecords, "origin_bytes_not_sent", || {
        format!("clients report {received} bytes from the origin, which sent {sent}")
    });
    Ok(())
}

/// Reads frames.csv, or without it traffic.csv. Returns whether either exists.
fn check_bus(
    workload: &Workload,
    history: &History,
    directory: &Path,
    figures: &mut Figures,
    findings: &mut Findings,
) -> Result<bool, WorkloadError> {
    let mut window_bytes: BTreeMap<(CellId, i64), f64> = BTreeMap::new();
    let mut sender_bytes: FxHashMap<PhoneId, u64> = FxHashMap::default();
    let (mut xor_bytes, mut plain_bytes) = (0.0, 0.0);
    let mut check_row = |row: TrafficRecord| {
        let TrafficRecord { first_frame_s, last_frame_s, cell, sender, sent_bytes, max_frame_bytes, .. } = row;
        let describe = || {
            let label = workload.phone_labels.get_label(sender);
            format!("phone {label} sent {sent_bytes} bytes in cell {cell} from {first_frame_s} s to {last_frame_s} s")
        };
        let phone = history.phones.get(&sender);
        let is_present = phone.is_some_and(|phone| phone.is_present.get_value(first_frame_s));
        findings.check_rule(is_present, ConsistentRecords, "absent_sender", describe);
        if let Some(phone) = phone {
            let is_permitted = |is_sharing: &_| {
                [first_frame_s, last_frame_s]
                    .into_iter()
                    .all(|time_s| had_value(is_sharing, true, time_s, EVENT_TOLERANCE_S))
            };
            phone.check_consent("opted_out_sender", &phone.has_radio_consent, is_permitted, describe, findings);
        }
        let has_valid_size = (1..=MAX_FRAME_BYTES as u32).contains(&max_frame_bytes);
        findings.check_rule(has_valid_size, RateCaps, "invalid_frame_size", describe);
        *window_bytes.entry((cell, get_window_index(first_frame_s))).or_default() += sent_bytes as f64;
        let total_bytes = sender_bytes.entry(sender).or_default();
        *total_bytes = total_bytes.saturating_add(sent_bytes);
        xor_bytes += row.xor_received_bytes as f64;
        plain_bytes += row.plain_received_bytes as f64;
    };
    let has_frames = visit_records(directory, |frame: FrameRecord| check_row((&frame).into()))?;
    if !has_frames && !visit_records(directory, check_row)? {
        return Ok(false);
    }
    for ((cell, index), byte_count) in window_bytes {
        let start_s = index as f64 * RATE_WINDOW_S;
        let rates = history.bus_rates.get(cell.0 as usize).into_iter();
        let rates = rates.flat_map(|rates| rates.list_values(start_s - EVENT_TOLERANCE_S, start_s + RATE_WINDOW_S));
        check_window("bus_over_cap", &format!("cell {cell}"), index, byte_count, rates.fold(0.0, f64::max), findings);
    }
    for (rule, received, delivered) in [
        ("xor_bytes_not_on_bus", figures.source_bytes.xor, xor_bytes),
        ("plain_bytes_not_on_bus", figures.source_bytes.plain, plain_bytes),
    ] {
        findings.check_rule(received as f64 <= delivered, ConsistentRecords, rule, || {
            format!("clients report {received} bytes; the bus delivered {delivered}")
        });
    }
    figures.max_phone_sent_bytes = sender_bytes.into_values().max();
    Ok(true)
}

/// A planner must stop ordering once the opt-out has had time to reach it. If a fault can have blocked that message,
/// it must stop when the lease expires.
fn check_orders(
    workload: &Workload,
    history: &History,
    directory: &Path,
    findings: &mut Findings,
) -> Result<bool, WorkloadError> {
    const RULE: &str = "opted_out_order";
    let round_trips_s: FxHashMap<_, _> =
        workload.phones.iter().enumerate().map(|(index, phone)| (phone.id, workload.get_round_trip_s(index))).collect();
    visit_records(directory, |OrderRecord { time_s, cell, phone_id, .. }| {
        let describe = || {
            let label = workload.phone_labels.get_label(phone_id);
            format!("the planner of cell {cell} ordered phone {label} to transmit at {time_s} s")
        };
        let Some(phone) = history.phones.get(&phone_id) else {
            return findings.check_rule(false, Consent, RULE, describe);
        };
        let message_delay_s = EVENT_TOLERANCE_S + round_trips_s[&phone_id];
        let lease_s = message_delay_s + LEASE_DURATION.as_secs_f64();
        let is_blocked = had_value(&phone.is_running, false, time_s, lease_s)
            || had_value(&history.is_replica_paused, true, time_s, message_delay_s)
            || had_value(&history.is_replica_partitioned, true, time_s, lease_s);
        let window_s = if is_blocked { lease_s } else { message_delay_s };
        phone.check_consent(
            RULE,
            &phone.has_library_consent,
            |is_sharing| had_value(is_sharing, true, time_s, window_s),
            describe,
            findings,
        );
    })
}
