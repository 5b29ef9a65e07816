//! Tells the connected phones about new allocations, and answers their enrolments.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{
    Assignment, CellId, CoordinatorMessage, EnrolmentOptions, FillGrant, ListingRevision, PhoneId, Role, Timestamp,
};

use super::notification_pass::NotificationPass;
use crate::{ControlConfig, Output, SessionId, VenueState};

/// Limit on [`AssignmentService::short_assignments`], each of which has 8 bytes per clip version.
const MAX_SHORT_ASSIGNMENTS: usize = 2048;
const FILL_GRANT_LIFETIME: Duration = Duration::from_secs(3600);

/// The fields of `Enrol` and of `RefreshAssignment`.
#[derive(Clone, Copy)]
pub(super) struct Enrolment {
    pub(super) ticket_cell: CellId,
    pub(super) quota_bytes: u64,
    pub(super) options: EnrolmentOptions,
}

impl Enrolment {
    pub(super) fn is_recorded(self, state: &VenueState, phone: PhoneId) -> bool {
        state.is_enrolled(phone, self.ticket_cell, self.quota_bytes, self.options.cached_role)
    }
}

#[derive(Default)]
pub(super) struct AssignmentService {
    pub(super) sessions: FxHashMap<PhoneId, SessionId>,
    pass: NotificationPass,
    /// Committed enrolments that the local state has not applied yet.
    unapplied_enrolments: BTreeMap<PhoneId, Enrolment>,
    /// The answers to `RefreshAssignment` by allocation, role and quota. Every cell has the same roles.
    short_assignments: FxHashMap<(Option<usize>, Role, u64), Assignment>,
    /// The revisions of the allocation and of the listing from which they were built.
    short_assignment_revisions: Option<(u64, ListingRevision)>,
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

    pub(super) fn defer_enrolment(&mut self, phone: PhoneId, enrolment: Enrolment) {
        self.unapplied_enrolments.insert(phone, enrolment);
    }

    pub(super) fn handle_tick(
        &mut self,
        now: Timestamp,
        config: &ControlConfig,
        state: &VenueState,
        outputs: &mut Vec<Output>,
    ) {
        self.unapplied_enrolments.retain(|&phone, &mut enrolment| {
            let answer = answer_enrolment(now, config, state, phone, enrolment);
            answer.map(|answer| outputs.push(answer)).is_none()
        });
    }

    /// Call it when the retired versions change, which the end of a request does without a new revision.
    pub(super) fn clear_short_assignments(&mut self) {
        self.short_assignments.clear();
    }

    /// The caller has checked that `state` has this enrolment.
    pub(super) fn answer_refresh(
        &mut self,
        now: Timestamp,
        config: &ControlConfig,
        state: &VenueState,
        phone: PhoneId,
        Enrolment { ticket_cell, quota_bytes, options }: Enrolment,
    ) -> Option<Output> {
        if !state.is_match_in_progress() {
            return Some(build_answer(now, config, state, phone, options, state.get_assignment(phone)?));
        }
        let revisions = Some((state.get_allocation_revision(), state.get_listing_revision()));
        if std::mem::replace(&mut self.short_assignment_revisions, revisions) != revisions
            || self.short_assignments.len() == MAX_SHORT_ASSIGNMENTS
        {
            self.short_assignments.clear();
        }
        let (role, report_sequence) = state.get_enrolment(phone)?;
        let assignment =
            match self.short_assignments.entry((state.find_allocation_index(ticket_cell), role, quota_bytes)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let mut assignment = state.get_assignment(phone)?;
                    assignment.omit_old_entries();
                    entry.insert(assignment)
                }
            };
        Some(build_answer(now, config, state, phone, options, Assignment { report_sequence, ..assignment.clone() }))
    }

    pub(super) fn notify_phones(&mut self, state: &VenueState, is_overloaded: bool, outputs: &mut Vec<Output>) {
        let revision = state.get_allocation_revision();
        let batch = self.pass.take_batch(revision, &self.sessions, is_overloaded);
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
    enrolment: Enrolment,
) -> Option<Output> {
    let assignment = enrolment.is_recorded(state, phone).then(|| state.get_assignment(phone))??;
    Some(build_answer(now, config, state, phone, enrolment.options, assignment))
}

fn build_answer(
    now: Timestamp,
    config: &ControlConfig,
    state: &VenueState,
    phone: PhoneId,
    options: EnrolmentOptions,
    mut assignment: Assignment,
) -> Output {
    assignment.enrolment_serial = options.serial;
    if state.is_match_in_progress() {
        // The factor covers hashes, headers and downloads that are interrupted and repeated.
        let byte_count =
            2 * state.count_missing_pieces(phone, &assignment.entries) * config.parameters.geometry.piece_bytes();
        let grant = FillGrant { phone, byte_count, expires_at: now + FILL_GRANT_LIFETIME };
        assignment.fill_grant = Some(config.signing_key.sign(grant));
    }
    Output::Phone { phone, message: CoordinatorMessage::Assignment(Box::new(assignment)) }
}
