//! The path of each opt-out on real processes: when the library had it, and when the radio read its purge.
//!
//! A frame on air after the workload's opt-out has one of three causes. The replay was late, so the library did not
//! have the opt-out yet. The radio was late in reading the purge. Or the phone sent the frame, or delayed its purge,
//! although it had the opt-out. The records show which, and only the first two count as `late_replay_count`.

use std::path::Path;

use rustc_hash::FxHashMap;
use xorcast_proto::PhoneId;

use super::replay::ReplayHistory;
use super::{Findings, Promise};
use crate::{EventKind, RadioCommandKind, RadioCommandRecord, Workload, WorkloadError, visit_records};

/// A period in which a phone's library had no consent, by its own record.
struct OptOut {
    event_index: Option<usize>,
    start_s: f64,
    end_s: f64,
    /// When the phone sent the period's first purge, and when the radio read it.
    purge_times_s: Option<(f64, f64)>,
}

fn list_opt_outs(workload: &Workload, replay: &ReplayHistory) -> FxHashMap<PhoneId, Vec<OptOut>> {
    let start_opt_out =
        |event_index, start_s| OptOut { event_index, start_s, end_s: f64::INFINITY, purge_times_s: None };
    let refusers = workload.phones.iter().filter(|phone| !phone.is_sharing);
    let mut by_phone = FxHashMap::from_iter(refusers.map(|phone| (phone.id, vec![start_opt_out(None, f64::MIN)])));
    for (index, event) in workload.events.iter().enumerate() {
        let (EventKind::OptIn { phone } | EventKind::OptOut { phone }) = event.kind else { continue };
        let (opt_outs, applied_s) =
            (by_phone.entry(workload.phones[phone].id).or_default(), replay.get_application_time_s(index));
        match (event.kind, opt_outs.last_mut().filter(|last| last.end_s.is_infinite())) {
            // A crash can lose the phone's record. The opt-in then had no effect before its event.
            (EventKind::OptIn { .. }, Some(current)) => current.end_s = applied_s.unwrap_or(event.time_s),
            (EventKind::OptOut { .. }, None) => {
                opt_outs.extend(applied_s.map(|time_s| start_opt_out(Some(index), time_s)))
            }
            _ => {}
        }
    }
    by_phone
}

/// Checks that no frame left a phone whose library had an opt-out. Returns, by the event index of each opt-out, for
/// how long its purge waited for the radio.
pub(super) fn check_radio_commands(
    workload: &Workload,
    directory: &Path,
    replay: &ReplayHistory,
    findings: &mut Findings,
) -> Result<FxHashMap<usize, f64>, WorkloadError> {
    let mut by_phone = list_opt_outs(workload, replay);
    visit_records(directory, |RadioCommandRecord { sent_at_s, received_at_s, phone_id, command, frame_count }| {
        let mut opt_outs = by_phone.get_mut(&phone_id).into_iter().flatten();
        let Some(opt_out) = opt_outs.find(|opt_out| (opt_out.start_s..opt_out.end_s).contains(&sent_at_s)) else {
            return;
        };
        if command == RadioCommandKind::Purge {
            let earlier = opt_out.purge_times_s.filter(|&(other_s, _)| other_s <= sent_at_s);
            opt_out.purge_times_s = earlier.or(Some((sent_at_s, received_at_s)));
            return;
        }
        findings.check_rule(false, Promise::Consent, "frame_after_library_opt_out", || {
            let label = workload.phone_labels.get_label(phone_id);
            let start = opt_out.event_index.map_or("its start".to_owned(), |_| format!("{} s", opt_out.start_s));
            format!(
                "{frame_count} frames left phone {label} at {sent_at_s} s; its library had the opt-out from {start}"
            )
        });
    })?;
    let get_delay = |opt_out: OptOut| {
        opt_out.event_index.zip(opt_out.purge_times_s.map(|(sent_s, received_s)| (received_s - sent_s).max(0.0)))
    };
    Ok(by_phone.into_values().flatten().filter_map(get_delay).collect())
}
