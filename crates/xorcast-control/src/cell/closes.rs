//! Batches the closes of requests, and repeats them until they commit.

use std::time::Duration;

use xorcast_proto::{RequestId, Timestamp};

use super::context::Context;
use crate::Command;

const PROPOSAL_INTERVAL: Duration = Duration::from_secs(1);
/// Older closes are dropped during a long outage of the log. The leader then expires their requests.
const MAX_CLOSES_PER_PROPOSAL: usize = 4096;

#[derive(Default)]
pub(super) struct CloseQueue {
    /// Closes that have not committed, oldest first.
    ids: Vec<RequestId>,
    /// The serial of the last `CloseRequests`, and the length of the prefix of `ids` that it holds.
    proposal: Option<(u64, usize)>,
    next_proposal_at: Timestamp,
}

impl CloseQueue {
    pub(super) fn insert_request(&mut self, id: RequestId) {
        if !self.ids.contains(&id) {
            self.ids.push(id);
        }
    }

    pub(super) fn next_timeout(&self) -> Option<Timestamp> {
        (!self.ids.is_empty()).then_some(self.next_proposal_at)
    }

    pub(super) fn handle_timeout(&mut self, context: &mut Context) {
        if self.next_timeout().is_some_and(|timeout| timeout <= context.now) {
            let serial = context.allocate_proposal_serial();
            self.ids.drain(..self.ids.len().saturating_sub(MAX_CLOSES_PER_PROPOSAL));
            (self.proposal, self.next_proposal_at) = (Some((serial, self.ids.len())), context.now + PROPOSAL_INTERVAL);
            context.propose_command(serial, Command::CloseRequests(self.ids.clone()));
        }
    }

    pub(super) fn handle_commit(&mut self, serial: u64) {
        if let Some((_, count)) = self.proposal.take_if(|(close_serial, _)| *close_serial == serial) {
            self.ids.drain(..count);
        }
    }
}
