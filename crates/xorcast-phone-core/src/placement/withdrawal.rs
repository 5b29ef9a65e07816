//! Frees space in two phases, so that no accepted request loses a piece (journal/eviction.md).
//!
//! 1. The phone withdraws pieces. Once that is committed, new admissions ignore them, and the phone still sends them.
//! 2. A replica permits their eviction when the requests that were admitted earlier have ended.
//!
//! The phone then reports the shorter prefixes, and deletes the pieces after that commit.

use std::time::Duration;

use xorcast_proto::timing::COMMIT_TIMEOUT;
use xorcast_proto::{ContentId, PhoneMessage, Timestamp};

use super::{Placement, PlacementOutput};

/// While the phone awaits frames, its question waits this long for the answer to a poll, whose packet it then shares.
const MAX_QUERY_DEFERRAL: Duration = Duration::from_secs(10);

pub(super) struct Withdrawal {
    serial: u64,
    /// The lengths to which prefixes will shrink. An empty list cancels the previous withdrawal.
    lengths: Vec<(ContentId, u32)>,
    /// When the phone learned of the commit.
    recorded_at: Option<Timestamp>,
    /// The earliest time at which the phone can get the permission.
    poll_at: Option<Timestamp>,
}

impl Withdrawal {
    fn build_message(&self, now: Timestamp) -> PhoneMessage {
        let age: Option<Duration> = self.recorded_at.map(|recorded_at| now - recorded_at);
        PhoneMessage::WithdrawPieces { serial: self.serial, lengths: self.lengths.clone(), age }
    }
}

impl Placement {
    fn start_withdrawal(&mut self, now: Timestamp, lengths: Vec<(ContentId, u32)>) {
        // The clock separates the serials of two runs.
        self.withdrawal_serial = (self.withdrawal_serial + 1).max(now.0);
        let withdrawal = Withdrawal { serial: self.withdrawal_serial, lengths, recorded_at: None, poll_at: None };
        self.withdrawal_exchange.start_request(withdrawal.build_message(now));
        self.withdrawal = Some(withdrawal);
    }

    /// Call it for each full report, which ends the withdrawal in the replicated state.
    pub(super) fn restart_withdrawal(&mut self, now: Timestamp) {
        if let Some(withdrawal) = self.withdrawal.take() {
            self.start_withdrawal(now, withdrawal.lengths);
        }
    }

    /// Call it for each new plan, which can assign withdrawn pieces again or need less space.
    pub(super) fn revise_withdrawal(&mut self, now: Timestamp) {
        let Some(Withdrawal { lengths: withdrawn, .. }) = &self.withdrawal else { return };
        let lengths = self.plan.select_evictions(&self.config, &self.inventory, self.is_space_needed);
        let count_pieces = |lengths: &[(ContentId, u32)]| -> u64 {
            let count_evicted =
                |&(content, length): &_| self.inventory.get_prefix_length(content).saturating_sub(length);
            lengths.iter().map(count_evicted).map(u64::from).sum()
        };
        if !self.plan.permits_evictions(withdrawn) || count_pieces(withdrawn) > count_pieces(&lengths) {
            self.start_withdrawal(now, lengths);
        }
    }

    pub(super) fn handle_withdrawal_commit(&mut self, now: Timestamp, serial: u64) {
        let Some(withdrawal) = self.withdrawal.as_mut().filter(|withdrawal| withdrawal.serial == serial) else {
            return;
        };
        self.withdrawal_exchange.take_request();
        // An admission that was priced before the commit is decided within `COMMIT_TIMEOUT`.
        (withdrawal.recorded_at, withdrawal.poll_at) = (Some(now), Some(now + COMMIT_TIMEOUT));
        self.withdrawal.take_if(|withdrawal| withdrawal.lengths.is_empty());
    }

    /// While an assignment is due, the phone ignores the permission and asks again.
    pub(super) fn handle_eviction_permission(&mut self, serial: u64) {
        let is_current = self.is_plan_current();
        let Some(withdrawal) = self.withdrawal.take_if(|withdrawal| is_current && withdrawal.serial == serial) else {
            return;
        };
        self.withdrawal_exchange.take_request();
        self.evict_pieces(withdrawal.lengths);
    }

    fn is_plan_current(&self) -> bool {
        self.role.is_some() && self.plan.quota_bytes == self.config.quota_bytes && !self.is_awaiting_assignment()
    }

    /// Returns when the phone starts to ask for the permission.
    pub(super) fn get_query_time(&self) -> Option<Timestamp> {
        let is_deferred = self.is_awaiting_frames() && !self.radio.has_answered_poll;
        Some(self.withdrawal.as_ref()?.poll_at? + if is_deferred { MAX_QUERY_DEFERRAL } else { Duration::ZERO })
    }

    pub(super) fn poll_withdrawal(&mut self, now: Timestamp, outputs: &mut Vec<PlacementOutput>) {
        if self.withdrawal.is_none() && self.is_plan_current() {
            let includes_queue = std::mem::take(&mut self.is_space_needed);
            let is_check_due = std::mem::take(&mut self.is_quota_check_due) || includes_queue;
            let lengths =
                is_check_due.then(|| self.plan.select_evictions(&self.config, &self.inventory, includes_queue));
            if let Some(lengths) = lengths.filter(|lengths| !lengths.is_empty()) {
                self.is_space_needed = includes_queue;
                self.start_withdrawal(now, lengths);
            }
        }
        let is_query_due = self.get_query_time().is_some_and(|time| time <= now);
        self.radio.has_answered_poll = false;
        let Some(withdrawal) = &mut self.withdrawal else { return };
        if withdrawal.poll_at.take_if(|_| is_query_due).is_some() {
            self.withdrawal_exchange.start_request(withdrawal.build_message(now));
        }
        if let Some(PlacementOutput::Send { replica, .. }) = self.withdrawal_exchange.poll_send(now, &mut self.random) {
            outputs.push(PlacementOutput::Send { replica, message: withdrawal.build_message(now) });
        }
    }
}
