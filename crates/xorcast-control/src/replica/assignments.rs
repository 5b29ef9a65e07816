//! Tells the connected phones about new allocations, and answers their enrolments.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{
    Assignment, CellId, CoordinatorMessage, EnrolmentOptions, FillGrant, ListingRevision, PhoneId, ReplicaIndex, Role,
    Timestamp,
};

use super::detector::FailureDetector;
use super::notification_pass::NotificationPass;
use super::phone_session::PhoneSession;
use crate::{ControlConfig, Output, ReplicaInput, SessionId, VenueState};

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
    pub(super) sessions: FxHashMap<PhoneId, PhoneSession>,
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
        if current.id < session {
            *current = PhoneSession { id: session, ..PhoneSession::default() };
        }
        outputs.push(build_notification(phone, state.get_allocation_revision()));
    }

    pub(super) fn is_current_session(&self, phone: PhoneId, session: SessionId) -> bool {
        self.sessions.get(&phone).is_some_and(|current| current.id == session)
    }

    /// Returns the announcement that the phone may have lost with its former planner.
    pub(super) fn locate_phone(
        &mut self,
        state: &VenueState,
        (phone, session): (PhoneId, SessionId),
        (cell, planner): (CellId, Option<ReplicaIndex>),
    ) -> Option<Output> {
        let current = self.sessions.get_mut(&phone).filter(|current| current.id == session)?;
        (current.cell, current.planner) = (Some(cell), planner);
        std::mem::take(&mut current.has_missed_announcement)
            .then(|| build_notification(phone, state.get_allocation_revision()))
    }

    pub(super) fn remove_session(&mut self, phone: PhoneId, session: SessionId) {
        if self.is_current_session(phone, session) {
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
        Enrolment { options, .. }: Enrolment,
    ) -> Option<Output> {
        let assignment = match state.is_match_in_progress() {
            true => self.build_short_assignment(state, phone)?,
            false => state.get_assignment(phone)?,
        };
        Some(build_answer(now, config, state, phone, options, assignment))
    }

    fn build_short_assignment(&mut self, state: &VenueState, phone: PhoneId) -> Option<Assignment> {
        let revisions = Some((state.get_allocation_revision(), state.get_listing_revision()));
        if std::mem::replace(&mut self.short_assignment_revisions, revisions) != revisions
            || self.short_assignments.len() == MAX_SHORT_ASSIGNMENTS
        {
            self.short_assignments.clear();
        }
        let (role, report_sequence) = state.get_enrolment(phone)?;
        let (ticket_cell, quota_bytes) = state.get_ticket_and_quota(phone)?;
        let assignment =
            match self.short_assignments.entry((state.find_allocation_index(ticket_cell), role, quota_bytes)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let mut assignment = state.get_assignment(phone)?;
                    assignment.omit_old_entries();
                    entry.insert(assignment)
                }
            };
        Some(Assignment { report_sequence, ..assignment.clone() })
    }

    /// During a match, only a phone's planner notifies it.
    pub(super) fn notify_phones(
        &mut self,
        replica: ReplicaIndex,
        state: &VenueState,
        is_overloaded: bool,
        outputs: &mut Vec<Output>,
    ) {
        let revision = state.get_allocation_revision();
        for phone in Vec::from_iter(self.pass.take_batch(revision, &self.sessions, is_overloaded)) {
            let Some(session) = self.sessions.get_mut(&phone) else { continue };
            let planner = session.planner.filter(|_| state.is_match_in_progress());
            session.has_missed_announcement = planner.is_some_and(|planner| planner != replica);
            match planner {
                None => outputs.push(build_notification(phone, revision)),
                Some(_) if session.has_missed_announcement => {}
                Some(_) => outputs.push(Output::Replica(ReplicaInput::AssignmentDue { phone })),
            }
        }
    }

    /// Returns the phone's assignment, which saves it the request, or else only the revision.
    pub(super) fn build_change(
        &mut self,
        now: Timestamp,
        config: &ControlConfig,
        state: &VenueState,
        phone: PhoneId,
        detector: &FailureDetector,
    ) -> Output {
        let planner =
            self.sessions.get(&phone).and_then(|session| detector.planners.get_summaries().get(&session.cell?));
        let is_poll = planner.is_some_and(|planner| !planner.has_open_requests);
        let quota_bytes =
            state.get_ticket_and_quota(phone).filter(|_| detector.is_available && state.is_match_in_progress());
        let change = quota_bytes.and_then(|(_, quota_bytes)| {
            let assignment = add_fill_grant(now, config, state, phone, self.build_short_assignment(state, phone)?);
            Some(Output::Phone {
                phone,
                message: CoordinatorMessage::AssignmentChanged { assignment, quota_bytes, is_poll },
            })
        });
        change.unwrap_or_else(|| build_notification(phone, state.get_allocation_revision()))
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
    assignment: Assignment,
) -> Output {
    let assignment =
        add_fill_grant(now, config, state, phone, Assignment { enrolment_serial: options.serial, ..assignment });
    Output::Phone { phone, message: CoordinatorMessage::Assignment(assignment) }
}

fn add_fill_grant(
    now: Timestamp,
    config: &ControlConfig,
    state: &VenueState,
    phone: PhoneId,
    mut assignment: Assignment,
) -> Box<Assignment> {
    if state.is_match_in_progress() {
        // The factor covers hashes, headers and downloads that are interrupted and repeated.
        let byte_count =
            2 * state.count_missing_pieces(phone, &assignment.entries) * config.parameters.geometry.piece_bytes();
        let grant = FillGrant { phone, byte_count, expires_at: now + FILL_GRANT_LIFETIME };
        assignment.fill_grant = Some(config.signing_key.sign(grant));
    }
    Box::new(assignment)
}
