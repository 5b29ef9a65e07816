//! Turns the origins' reports into the committed [`OriginHealth`] (journal/origin-health.md).
//!
//! Every replica receives the reports, so a new leader needs no time to learn them. Heartbeats relay which origins a
//! replica hears, so an origin that has lost only its link to the leader stays alive. Silence counts only while this
//! replica runs and reaches a majority, because otherwise the fault can be its own.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_api::{ORIGIN_REPORT_INTERVAL, OriginReport};
use xorcast_proto::Timestamp;

use crate::{Command, OriginHealth, VenueState};

/// An origin is dead when no replica has had a report for this long.
const REPORT_TIMEOUT: Duration = ORIGIN_REPORT_INTERVAL.saturating_mul(4);
/// Origins get this long to reconnect after this replica's start, pause or loss of the majority.
const RECONNECTION_TIMEOUT: Duration = Duration::from_millis(2500);
/// Ticks that are further apart show that this replica was paused.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(300);
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct OriginMonitor {
    pub(super) origin_count: u8,
    /// Each origin's latest report, with its arrival time.
    reports: BTreeMap<u8, (Timestamp, OriginReport)>,
    observing_since: Timestamp,
    last_tick_at: Timestamp,
    next_proposal_at: Timestamp,
}

impl OriginMonitor {
    pub(super) fn new(now: Timestamp) -> Self {
        Self {
            origin_count: 0,
            reports: BTreeMap::new(),
            observing_since: now,
            last_tick_at: now,
            next_proposal_at: now,
        }
    }

    pub(super) fn record_report(&mut self, now: Timestamp, report: OriginReport) {
        self.reports.insert(report.origin_index, (now, report));
    }

    /// Returns the origins whose reports this replica receives.
    pub(super) fn handle_tick(&mut self, now: Timestamp, has_majority: bool) -> Vec<u8> {
        if now - std::mem::replace(&mut self.last_tick_at, now) > MAX_TICK_INTERVAL || !has_majority {
            self.observing_since = now;
        }
        self.reports.retain(|_, (received_at, _)| now - *received_at < REPORT_TIMEOUT);
        self.reports.keys().copied().collect()
    }

    /// Returns the leader's correction of `state`, if one is due. `is_relayed` tells whether a peer hears an origin.
    pub(super) fn create_update(
        &mut self,
        now: Timestamp,
        state: &VenueState,
        is_relayed: impl Fn(u8) -> bool,
    ) -> Option<Command> {
        if now < self.next_proposal_at || self.observing_since == now {
            return None;
        }
        let (committed, is_silence_trusted) =
            (state.get_origin_health(), now - self.observing_since >= RECONNECTION_TIMEOUT);
        let observe_origin = |index: u8| match self.reports.get(&index) {
            Some((_, report)) => OriginHealth {
                is_alive: true,
                missing_contents: report.missing_contents.clone(),
                channel_rates: report.channel_rates.clone(),
            },
            None => {
                let previous = committed.get(usize::from(index)).cloned();
                let previous = previous.unwrap_or(OriginHealth { is_alive: true, ..OriginHealth::default() });
                OriginHealth { is_alive: is_relayed(index) || previous.is_alive && !is_silence_trusted, ..previous }
            }
        };
        let observed = Vec::from_iter((0..self.origin_count).map(observe_origin));
        (observed != committed).then(|| {
            self.next_proposal_at = now + PROPOSAL_INTERVAL;
            Command::SetOriginHealth(observed)
        })
    }
}
