//! The phones' links: their rates and their caps.

use rustc_hash::FxHashMap;
use xorcast_proto::to_bytes_per_second;

use super::summaries::RequestSummary;
use super::{Findings, Promise};
use crate::timeline::Timeline;
use crate::{EventKind, Workload};

/// In any interval, a link or a channel carries at most its rate times the duration plus this.
pub(super) const MAX_BURST_S: f64 = 0.25;

/// Returns each phone's rate in bytes per second, which is infinite without a limit.
pub(super) fn list_link_rates(workload: &Workload) -> Vec<Timeline<f64>> {
    let rates = workload.phones.iter().map(|phone| phone.link_mbit_s.map_or(f64::INFINITY, to_bytes_per_second));
    let mut rates = Vec::from_iter(rates.map(Timeline::new));
    for event in &workload.events {
        if let EventKind::LinkRate { phone, mbit_s } = event.kind {
            rates[phone].push(event.time_s, to_bytes_per_second(mbit_s));
        }
    }
    rates
}

/// Returns the time of each phone's first event for each clip. A request can report bytes that arrived since then.
pub(super) fn list_first_times(workload: &Workload) -> FxHashMap<(usize, usize), f64> {
    let mut first_times = FxHashMap::default();
    for event in &workload.events {
        if let EventKind::Request { phone, clip }
        | EventKind::Play { phone, clip }
        | EventKind::Prefetch { phone, clip } = event.kind
        {
            first_times.entry((phone, clip)).or_insert(event.time_s);
        }
    }
    first_times
}

pub(super) fn check_link_rates(workload: &Workload, summaries: &[RequestSummary], findings: &mut Findings) {
    let first_times = list_first_times(workload);
    for &RequestSummary { record, phone, clip, .. } in summaries {
        let Some((mbit_s, finish_s)) = workload.phones[phone].link_mbit_s.zip(record.finished_at_s) else { continue };
        let (duration_s, byte_count) = (finish_s - first_times[&(phone, clip)], record.get_source_bytes().origin);
        let is_within_cap = byte_count as f64 <= to_bytes_per_second(mbit_s) * (duration_s + MAX_BURST_S);
        findings.check_rule(is_within_cap, Promise::RateCaps, "link_over_cap", || {
            let label = workload.phone_labels.get_label(record.phone_id);
            format!("phone {label} got {byte_count} origin bytes in {duration_s:.3} s at {mbit_s} Mbit/s")
        });
    }
}
