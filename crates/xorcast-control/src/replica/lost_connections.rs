//! The phones whose connections to this replica have failed without a packet that tells them.
//!
//! An idle phone would notice that only after 60 s. Heartbeats name these phones, and the peers tell them to check.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_proto::{PhoneId, ReplicaIndex, Timestamp};

use crate::interface::LostConnectionBatch;

/// Limits the size of a heartbeat, and the rate of the reconnections.
const MAX_BATCH_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct LostConnections {
    pub(super) unreported_phones: BTreeSet<PhoneId>,
    batch: Option<LostConnectionBatch>,
    /// For each peer, `created_at` of the last batch that it has sent.
    received_batch_times: BTreeMap<ReplicaIndex, Timestamp>,
}

impl LostConnections {
    /// Returns the batch for the heartbeats of `now`. `acknowledged` is the oldest acknowledgment of a reachable peer.
    pub(super) fn update_batch(
        &mut self,
        now: Timestamp,
        acknowledged: Option<Timestamp>,
    ) -> Option<LostConnectionBatch> {
        self.batch.take_if(|batch| acknowledged >= Some(batch.created_at));
        if self.batch.is_none() && !self.unreported_phones.is_empty() {
            let phones = std::iter::from_fn(|| self.unreported_phones.pop_first()).take(MAX_BATCH_SIZE).collect();
            self.batch = Some(LostConnectionBatch { created_at: now, phones });
        }
        self.batch.clone()
    }

    /// Returns the phones of `batch`, or none if `peer` has repeated it.
    pub(super) fn receive_batch<'a>(&mut self, peer: ReplicaIndex, batch: &'a LostConnectionBatch) -> &'a [PhoneId] {
        let is_repeated = self.received_batch_times.insert(peer, batch.created_at) == Some(batch.created_at);
        if is_repeated { &[] } else { &batch.phones }
    }
}
