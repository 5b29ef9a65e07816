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
        samples.silent.iter().for_each(|_| self.history = self.history << 1 | 1);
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
                outputs.push(PlannerOutput::Send {
                    phone,
                    message: CoordinatorMessage::RequestLease { sent_at: now, is_retry: true },
                });
            }
        }
    }
}
