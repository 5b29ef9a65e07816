//! Finds crashed senders sooner than their leases expire.
//!
//! When many sampled senders are silent, every sharer must answer a probe to keep its lease. A congested network looks
//! similar, and probes add to its load, so they are spread over several rounds and repeated rarely.

use std::time::Duration;

use xorcast_proto::timing::LEASE_DURATION;
use xorcast_proto::{CoordinatorMessage, PhoneId, Timestamp};

use crate::bus_clock::SampleOutcomes;
use crate::phones::PhoneTable;
use crate::{PlannerOutput, bits};

/// All sharers are probed when this many of the last 16 samples were silent.
const SILENT_SAMPLE_THRESHOLD: u32 = 5;
const PROBES_PER_ROUND: usize = 80;
/// A probed sharer has this long, beyond the round trip, to keep its lease.
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);
/// A sender whose round trip exceeds the cell's median by more can be silent only because its result is still under way.
const DISTANT_ROUND_TRIP_EXCESS: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Prober {
    /// One bit per recent sample, set if it was silent.
    history: u16,
    unprobed: Vec<PhoneId>,
    started_at: Timestamp,
}

impl Prober {
    pub fn probe_senders(
        &mut self,
        now: Timestamp,
        control_rtt: Duration,
        samples: SampleOutcomes,
        phones: &mut PhoneTable,
        outputs: &mut Vec<PlannerOutput>,
    ) {
        self.history = self.history.unbounded_shl(samples.answered_count);
        let max_round_trip = phones.get_median_round_trip() + DISTANT_ROUND_TRIP_EXCESS;
        for &phone in &samples.silent {
            if phones.find_slot(phone).is_none_or(|slot| phones[slot].round_trip <= max_round_trip) {
                self.history = self.history << 1 | 1;
            }
        }
        if self.history.count_ones() >= SILENT_SAMPLE_THRESHOLD && now - self.started_at >= LEASE_DURATION / 2 {
            (self.history, self.started_at) = (0, now);
            self.unprobed = bits::iterate(phones.get_sharers()).map(|slot| phones[slot].id).collect();
        }
        // An overloaded replica must not lose its sharers to its own delay.
        let round_trip = control_rtt + 2 * phones.get_round_trip().saturating_sub(control_rtt);
        let batch = self.unprobed.drain(self.unprobed.len().saturating_sub(PROBES_PER_ROUND)..);
        let suspended = samples.silent.into_iter().map(|phone| (phone, now));
        for (phone, expires_at) in suspended.chain(batch.map(|phone| (phone, now + round_trip + PROBE_TIMEOUT))) {
            if let Some(slot) = phones.find_slot(phone).filter(|&slot| phones.is_sharer(slot)) {
                phones.shorten_lease(slot, expires_at);
                // A retry moves the phone's orders to its connection, which a distant phone does not need.
                let is_retry = phones[slot].round_trip <= max_round_trip;
                let message = CoordinatorMessage::RequestLease { sent_at: now, is_retry };
                outputs.push(PlannerOutput::Send { phone, message });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{CellId, PhoneStatus};

    use super::*;

    /// Returns `is_retry` of each probe after eight silent samples of phones with `round_trip_ms`, among 40 sharers.
    fn list_probes(round_trip_ms: u32) -> Vec<bool> {
        let (now, mut phones, mut outputs) = (Timestamp(1_000_000_000), PhoneTable::default(), Vec::new());
        for id in 0..40 {
            let status = PhoneStatus {
                cell: CellId(0),
                has_radio: true,
                is_sharing: true,
                decode_mb_s: 300,
                offers: Vec::new(),
                downlink_bytes_per_second: None,
                round_trip_ms: Some(if id < 8 { round_trip_ms } else { 40 }),
                channel: None,
                planner: None,
            };
            phones.update_phone(now, PhoneId(id), &status);
        }
        phones.expire_leases(now, false);
        let samples = SampleOutcomes { answered_count: 8, silent: (0..8).map(PhoneId).collect() };
        Prober::default().probe_senders(now, Duration::from_millis(40), samples, &mut phones, &mut outputs);
        let get_is_retry = |output| match output {
            PlannerOutput::Send { message: CoordinatorMessage::RequestLease { is_retry, .. }, .. } => is_retry,
            _ => panic!("expected a lease request"),
        };
        outputs.into_iter().map(get_is_retry).collect()
    }

    #[test]
    fn silence_of_distant_senders_causes_no_probe_of_the_others() {
        assert_eq!(list_probes(40), [true; 48]);
        assert_eq!(list_probes(250), [false; 8]);
    }
}
