//! Gets from a replica the digest that the pieces from the radio must have.
//!
//! The phone asks when it starts to collect, and the answer travels with a later message. Without an answer, or after a
//! mismatch, an origin checks the pieces, which also tells the wrong ones.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::watch;
use xorcast_proto::{Hash, MAX_COLLECTIONS, PhoneMessage, PieceListRange, ReplicaIndex};

use super::Driver;

const PROOF_TIMEOUT: Duration = Duration::from_secs(3);

struct Proof {
    range: PieceListRange,
    /// The replica's answer.
    digest: Option<Option<Hash>>,
}

/// The latest requests, oldest first.
#[derive(Default)]
pub(super) struct Proofs(watch::Sender<VecDeque<Proof>>);

impl Proofs {
    /// Returns `false` if `range` has been requested already.
    fn insert_request(&self, range: &PieceListRange) -> bool {
        self.0.send_if_modified(|proofs| {
            if proofs.iter().any(|proof| proof.range == *range) {
                return false;
            }
            proofs.drain(..proofs.len().saturating_sub(2 * MAX_COLLECTIONS));
            proofs.push_back(Proof { range: range.clone(), digest: None });
            true
        })
    }

    pub fn record_answer(&self, range: &PieceListRange, digest: Option<Hash>) {
        self.0.send_modify(|proofs| {
            proofs.iter_mut().filter(|proof| proof.range == *range).for_each(|proof| proof.digest = Some(digest))
        });
    }

    fn take_digest(&self, range: &PieceListRange) -> Option<Hash> {
        let mut digest = None;
        self.0.send_modify(|proofs| {
            let index = proofs.iter().position(|proof| proof.range == *range);
            digest = index.and_then(|index| proofs.remove(index)?.digest?);
        });
        digest
    }
}

impl Driver {
    pub(super) fn prefetch_proof(&self, replica: ReplicaIndex, range: PieceListRange) {
        if self.proofs.insert_request(&range) {
            self.delivery
                .lock()
                .send_placement_message(replica, &PhoneMessage::RequestProof { range, is_urgent: false });
        }
    }

    /// Each call consumes the answer, because a restore can give a content ID to another clip.
    pub(super) async fn fetch_proof(&self, range: PieceListRange) -> Option<Hash> {
        if let Some(digest) = self.proofs.take_digest(&range) {
            return Some(digest);
        }
        self.proofs.insert_request(&range);
        {
            let state = self.delivery.lock();
            let planner = state.machine.get_epoch().and_then(|epoch| state.replicas.get(&epoch.replica));
            let message = PhoneMessage::RequestProof { range: range.clone(), is_urgent: true };
            planner.or(state.replicas.values().next())?.send(&message);
        }
        let is_answered =
            |proofs: &VecDeque<Proof>| proofs.iter().any(|proof| proof.range == range && proof.digest.is_some());
        drop(tokio::time::timeout(PROOF_TIMEOUT, self.proofs.0.subscribe().wait_for(is_answered)).await);
        self.proofs.take_digest(&range)
    }
}
