//! Tells the connected phones about new allocations, and answers their enrolments.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{CellId, CoordinatorMessage, FillGrant, PhoneId, Timestamp};

use crate::{ControlConfig, Output, Phase, SessionId, VenueState};

/// Phones notified at each heartbeat: 40,000 in 4 s. Each one asks for its assignment, which costs about 50 µs.
const NOTIFICATIONS_PER_TICK: usize = 500;
const FILL_GRANT_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct AssignmentService {
    pub(super) sessions: FxHashMap<PhoneId, SessionId>,
    announced_revision: u64,
    /// In descending order. All replicas notify in the same order, so their number does not multiply the rate.
    unnotified_phones: Vec<PhoneId>,
    /// Committed enrolments that the local state has not applied yet.
    unapplied_enrolments: BTreeMap<PhoneId, (CellId, u64)>,
}

impl AssignmentService {
    pub(super) fn add_session(
        &mut self,
        state: &VenueState,
        phone: PhoneId,
        session: SessionId,
        outputs: &mut Vec<Output>,
    ) {
        let current = self.sessions.entry(phone).or_default();
        *current = session.max(*current);
        outputs.push(build_notification(phone, state.get_allocation_revision()));
    }

    pub(super) fn remove_session(&mut self, phone: PhoneId, session: SessionId) {
        if self.sessions.get(&phone) == Some(&session) {
            self.sessions.remove(&phone);
            self.unapplied_enrolments.remove(&phone);
        }
    }

    pub(super) fn defer_enrolment(&mut self, phone: PhoneId, ticket_cell: CellId, quota_bytes: u64) {
        self.unapplied_enrolments.insert(phone, (ticket_cell, quota_bytes));
    }

    pub(super) fn handle_tick(
        &mut self,
        now: Timestamp,
        config: &ControlConfig,
        state: &VenueState,
        outputs: &mut Vec<Output>,
    ) {
        self.unapplied_enrolments.retain(|&phone, &mut (ticket_cell, quota_bytes)| {
            let answer = answer_enrolment(now, config, state, phone, ticket_cell, quota_bytes);
            answer.map(|answer| outputs.push(answer)).is_none()
        });
        let revision = state.get_allocation_revision();
        // A pass ends before the next starts, so frequent changes starve no phone.
        if self.unnotified_phones.is_empty() && std::mem::replace(&mut self.announced_revision, revision) != revision {
            self.unnotified_phones.extend(self.sessions.keys());
            self.unnotified_phones.sort_unstable_by_key(|&phone| std::cmp::Reverse(phone));
        }
        let batch = self.unnotified_phones.drain(self.unnotified_phones.len().saturating_sub(NOTIFICATIONS_PER_TICK)..);
        outputs.extend(batch.map(|phone| build_notification(phone, revision)));
    }
}

fn build_notification(phone: PhoneId, revision: u64) -> Output {
    Output::Phone { phone, message: CoordinatorMessage::AllocationChanged { revision } }
}

/// Returns the `Assignment` message, or `None` if `state` lacks this enrolment.
pub(super) fn answer_enrolment(
    now: Timestamp,
    config: &ControlConfig,
    state: &VenueState,
    phone: PhoneId,
    ticket_cell: CellId,
    quota_bytes: u64,
) -> Option<Output> {
    let mut assignment = state.is_enrolled(phone, ticket_cell, quota_bytes).then(|| state.get_assignment(phone))??;
    if state.get_phase() == Phase::Live {
        // The factor covers hashes, headers and downloads that are interrupted and repeated.
        let byte_count =
            2 * state.count_missing_pieces(phone, &assignment.entries) * config.parameters.geometry.piece_bytes();
        let grant = FillGrant { phone, byte_count, expires_at: now + FILL_GRANT_LIFETIME };
        assignment.fill_grant = Some(config.signing_key.sign(grant));
    }
    Some(Output::Phone { phone, message: CoordinatorMessage::Assignment(Box::new(assignment)) })
}
