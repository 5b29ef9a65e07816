//! The records that the client of one phone collects during a replay.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;
use xorcast_phone::console::RequestTag;
use xorcast_proto::{ContentId, Holding, RefusalReason};
use xorcast_workload::{EventKind, Outcome, PlacementAckRecord, ReplayRecord, RequestRecord, SeekLog};

/// What the client of one phone has observed.
#[derive(Default)]
pub struct Observations {
    /// Keyed by the index of the `request` event.
    pub requests: BTreeMap<RequestTag, RequestRecord>,
    /// The time and the length of each prefix that the client has read of a request's clip.
    pub progress: BTreeMap<RequestTag, Vec<(f64, u64)>>,
    pub seeks: BTreeMap<RequestTag, SeekLog>,
    pub placement_acks: Vec<PlacementAckRecord>,
    pub replayed_events: Vec<ReplayRecord>,
    /// The index in `replayed_events` and the value of each change of consent that the process has yet to confirm.
    unconfirmed_consents: Vec<(usize, bool)>,
    pub stored_bytes: u64,
    pub is_filled: bool,
    pub is_connected: bool,
    pub last_error: Option<String>,
    /// The phone exited by itself.
    pub unexpected_exit: Option<anyhow::Error>,
    pub gateway_url: Option<String>,
    pub has_replayed_all_events: bool,
    pub recorded_piece_counts: FxHashMap<ContentId, u64>,
}

impl Observations {
    pub fn list_open_requests(&mut self) -> impl Iterator<Item = (&RequestTag, &mut RequestRecord)> {
        self.requests.iter_mut().filter(|(_, record)| record.finished_at_s.is_none())
    }

    /// Returns the record if the request was open.
    pub fn close_request(&mut self, tag: RequestTag, outcome: Outcome, time_s: f64) -> Option<&mut RequestRecord> {
        let record = self.requests.get_mut(&tag).filter(|record| record.finished_at_s.is_none())?;
        (record.outcome, record.finished_at_s) = (outcome, Some(time_s));
        Some(record)
    }

    pub fn close_all_requests(&mut self, outcome: Outcome, time_s: f64) {
        for (_, record) in self.list_open_requests() {
            (record.outcome, record.finished_at_s) = (outcome, Some(time_s));
        }
    }

    pub fn record_progress(&mut self, tag: RequestTag, time_s: f64, readable_bytes: u64) {
        let progress = self.progress.entry(tag).or_default();
        if progress.last().is_none_or(|&(_, last_bytes)| readable_bytes > last_bytes) {
            progress.push((time_s, readable_bytes));
        }
    }

    pub fn record_replay(&mut self, record: ReplayRecord, kind: EventKind, has_process: bool) {
        match kind {
            EventKind::OptIn { .. } | EventKind::OptOut { .. } if has_process => {
                self.unconfirmed_consents.push((self.replayed_events.len(), matches!(kind, EventKind::OptIn { .. })))
            }
            EventKind::PhoneCrash { .. } => self.unconfirmed_consents.clear(),
            _ => {}
        }
        self.replayed_events.push(record);
    }

    pub fn confirm_consent(&mut self, is_sharing: bool, applied_at_s: f64, time_s: f64) {
        if let Some((index, _)) = self.unconfirmed_consents.extract_if(.., |(_, other)| *other == is_sharing).next() {
            let record = &mut self.replayed_events[index];
            (record.applied_at_s, record.confirmed_at_s) = (Some(applied_at_s), Some(time_s));
        }
    }

    /// A refusal after an acceptance is a dropped request.
    pub fn refuse_request(&mut self, tag: RequestTag, reason: Option<RefusalReason>, time_s: f64) {
        if let Some(record) = self.close_request(tag, Outcome::Unfinished, time_s)
            && record.decided_at_s.is_none()
        {
            (record.outcome, record.decided_at_s, record.refusal_reason) = (Outcome::Refused, Some(time_s), reason);
        }
    }
}

#[derive(Clone, Default)]
pub struct SharedObservations(Arc<Mutex<Observations>>);

impl SharedObservations {
    pub fn lock(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().expect("no holder of the observations panics")
    }
}

pub fn count_pieces(holding: &Holding) -> u64 {
    u64::from(holding.prefix_length).saturating_sub(holding.retracted.len() as u64)
}
