//! Enrolment, filling and placement reports.
//!
//! [`Placement`] reconciles the cache with the phone's assignment, and keeps the coordinator's record a subset of
//! the cache: it reports growth only after the driver has verified and synced the pieces, and it evicts pieces only
//! after a majority has recorded their removal. The first report after a start replaces the whole record, which
//! corrects it after a cache was wiped or rolled back.
//!
//! It evicts intact pieces only of retired versions, or when it needs their space. It keeps all others, also beyond
//! the assignment.
//!
//! A filled phone needs 8 bytes per clip version.

mod collection;
mod exchange;
mod fill;
mod inventory;
mod radio;
mod retirement;
mod space;
mod withdrawal;

use std::ops::Range;
use std::time::Duration;

use xorcast_proto::{
    Assignment, CellId, ContentId, CoordinatorMessage, EnrolmentOptions, Geometry, Holding, PhoneMessage, PieceIndex,
    ReplicaIndex, Role, Timestamp,
};
use xorcast_radio_core::RadioCommand;

pub use self::collection::ReceivedPieces;
use self::exchange::Exchange;
use self::fill::FillPlan;
pub use self::fill::{DownloadBatch, DownloadRange};
use self::inventory::Inventory;
pub use self::radio::BufferFactory;
use self::radio::RadioFill;
use self::retirement::RetiredContents;
use self::withdrawal::Withdrawal;

/// Phones answer a changed allocation within this time, so that they do not all enrol at once.
const MAX_ENROLMENT_DELAY: Duration = Duration::from_secs(2);
const MIN_DOWNLOAD_BACKOFF: Duration = Duration::from_millis(500);
const MAX_DOWNLOAD_BACKOFF: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlacementConfig {
    pub ticket_cell: CellId,
    pub quota_bytes: u64,
    /// The venue's nominal piece size.
    pub piece_bytes: u64,
    /// The geometry of the payloads that this phone handles.
    pub payload_geometry: Geometry,
    /// The fraction of its assignment that the phone downloads before a match, from 0 to 1. With less than 1, it adds
    /// only newly published clips during the match.
    pub fill_fraction: f64,
    /// Determines the choice of replicas and the jitter of retries.
    pub random_state: u64,
}

/// The driver executes outputs in order.
#[derive(Clone, Debug)]
pub enum PlacementOutput {
    Send {
        replica: ReplicaIndex,
        message: PhoneMessage,
    },
    /// Download, verify, store and sync the pieces in order, then call [`Placement::finish_download`].
    Download(DownloadBatch),
    /// Verify the pieces against the origin's signed hashes, store and sync them in order up to the first wrong one,
    /// then call [`Placement::finish_store`].
    Store(DownloadBatch, ReceivedPieces),
    Radio(RadioCommand),
    /// Shorten each clip version's stored prefix to the given length.
    Evict(Vec<(ContentId, u32)>),
    /// Pass them to [`crate::Phone::set_retired_contents`].
    Retire(Vec<Range<ContentId>>),
    /// A majority has recorded `holdings`. With `is_full`, the record holds nothing else.
    Recorded {
        /// An origin's archive or every replica has the report too.
        is_confirmed: bool,
        role: Role,
        sequence: u64,
        is_full: bool,
        holdings: Vec<Holding>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FillProgress {
    /// The assignment's revision; 0 before enrolment.
    pub revision: u64,
    pub stored_bytes: u64,
    pub target_bytes: u64,
    /// The phone has stored its target, and a majority has recorded all of it.
    pub is_complete: bool,
}

/// One phone's placement. After any input, and at [`Self::next_timeout`], call [`Self::poll_outputs`].
pub struct Placement {
    config: PlacementConfig,
    create_buffer: BufferFactory,
    radio: RadioFill,
    random: fastrand::Rng,
    inventory: Inventory,
    exchange: Exchange,
    plan: FillPlan,
    /// `None` until the first assignment.
    role: Option<Role>,
    /// The role of the last assignment, or else of the pieces that were stored at the start.
    cached_role: Option<Role>,
    revision: u64,
    /// That of the latest enrolment.
    enrolment_serial: u64,
    /// The quota of the latest enrolment, and the serial of the first one that had it.
    enrolled_quota: Option<(u64, u64)>,
    report_sequence: u64,
    /// The sequence of the last acknowledged report.
    recorded_sequence: u64,
    is_full_report_due: bool,
    /// The last report that no eviction waited for.
    last_growth_report_at: Timestamp,
    /// Changes of the inventory are not reported before this time, unless an eviction waits for them.
    report_at: Timestamp,
    /// While the phone reached no replica, the coordinators may have been restored from a backup. A partial report
    /// would then hide that the record is old, so the next report is a full one.
    was_offline: bool,
    /// An answered report that the driver has not yet been told of.
    /// With whether it is confirmed.
    recorded_report: Option<(PhoneMessage, bool)>,
    enrol_at: Option<Timestamp>,
    /// Only announcements of later revisions have scheduled `enrol_at`.
    is_enrolment_dispensable: bool,
    /// An assignment takes effect between downloads.
    next_assignment: Option<Box<Assignment>>,
    retired: RetiredContents,
    /// The retired versions are evicted after `retire_at`, between downloads, and after any assignment that can be older.
    is_retirement_pending: bool,
    retire_at: Option<Timestamp>,
    withdrawal: Option<Withdrawal>,
    withdrawal_serial: u64,
    /// It is separate, so that the wait for other phones' requests delays no report or enrolment.
    withdrawal_exchange: Exchange,
    /// The phone is about to store pieces, so all planned downloads must fit the quota.
    is_space_needed: bool,
    /// The cache can exceed the quota.
    is_quota_check_due: bool,
    /// Executed when no change is unrecorded.
    evictions: Vec<(ContentId, u32)>,
    is_fill_allowed: bool,
    /// A `Download` or a `Store` is open.
    is_downloading: bool,
    /// Takes effect between downloads.
    is_fraction_lowered: bool,
    download_backoff: Duration,
    /// After a failed download, the phone enrols again first: its assignment or its fill grant may be obsolete.
    is_plan_suspended: bool,
    /// The phone has retracted or lacks pieces that the plan does not download.
    is_repair_due: bool,
    is_match_live: bool,
}

impl Placement {
    /// Returns the placement of a phone that has just started with `holdings` in its cache.
    pub fn new(
        config: PlacementConfig,
        holdings: impl IntoIterator<Item = Holding>,
        create_buffer: BufferFactory,
    ) -> Self {
        Self {
            config,
            create_buffer,
            radio: RadioFill::default(),
            random: fastrand::Rng::with_seed(config.random_state),
            inventory: holdings.into_iter().collect(),
            exchange: Exchange::default(),
            plan: FillPlan::default(),
            role: None,
            cached_role: None,
            enrolment_serial: 0,
            enrolled_quota: None,
            revision: 0,
            report_sequence: 0,
            recorded_sequence: 0,
            is_full_report_due: true,
            last_growth_report_at: Timestamp(0),
            report_at: Timestamp(0),
            was_offline: false,
            recorded_report: None,
            enrol_at: Some(Timestamp(0)),
            is_enrolment_dispensable: false,
            next_assignment: None,
            retired: RetiredContents::default(),
            is_retirement_pending: false,
            retire_at: None,
            withdrawal: None,
            withdrawal_serial: 0,
            withdrawal_exchange: Exchange::default(),
            is_space_needed: false,
            is_quota_check_due: false,
            evictions: Vec::new(),
            is_fill_allowed: true,
            is_downloading: false,
            is_fraction_lowered: false,
            download_backoff: MIN_DOWNLOAD_BACKOFF,
            is_plan_suspended: false,
            is_repair_due: false,
            is_match_live: true,
        }
    }

    /// States the role of the stored pieces, before the first poll.
    pub fn set_cached_role(&mut self, role: Option<Role>) {
        self.cached_role = role;
    }

    /// No replica is connected at first.
    pub fn set_replica_connected(&mut self, replica: ReplicaIndex, is_connected: bool) {
        self.exchange.set_replica_connected(replica, is_connected);
        self.withdrawal_exchange.set_replica_connected(replica, is_connected);
        self.was_offline |= self.exchange.is_offline();
        // A repeated report keeps its content, so a full one follows it.
        self.is_full_report_due |= self.exchange.is_offline() && self.exchange.is_reporting(self.report_sequence);
    }

    /// Returns whether a report or an enrolment waits for a connection.
    pub fn needs_replica(&self) -> bool {
        self.exchange.is_offline() && !self.exchange.is_idle()
    }

    /// Filling is allowed at first. Reports and evictions do not depend on it.
    pub fn set_fill_allowed(&mut self, is_allowed: bool) {
        self.radio.has_demand_changed |= std::mem::replace(&mut self.is_fill_allowed, is_allowed) != is_allowed;
    }

    /// Changes [`PlacementConfig::fill_fraction`]. A lower value ends the fill until the next assignment, and evicts nothing.
    pub fn set_fill_fraction(&mut self, now: Timestamp, fill_fraction: f64) {
        let previous_fraction = std::mem::replace(&mut self.config.fill_fraction, fill_fraction);
        self.is_fraction_lowered |= fill_fraction < previous_fraction;
        if fill_fraction > previous_fraction {
            self.schedule_enrolment(now, MAX_ENROLMENT_DELAY);
        }
    }

    pub fn set_quota(&mut self, now: Timestamp, quota_bytes: u64) {
        (self.config.quota_bytes, self.next_assignment) = (quota_bytes, None);
        self.request_assignment(now);
    }

    /// Suspends the fill, and enrols again at once.
    pub fn request_assignment(&mut self, now: Timestamp) {
        self.is_plan_suspended = true;
        (self.enrol_at, self.is_enrolment_dispensable) = (Some(now), false);
    }

    /// Outside a live match, the phone enrols again for retracted or omitted pieces. It assumes a live match at first.
    pub fn set_match_live(&mut self, is_live: bool) {
        self.is_match_live = is_live;
    }

    pub fn handle_message(&mut self, now: Timestamp, replica: ReplicaIndex, message: CoordinatorMessage) {
        match message {
            CoordinatorMessage::Assignment(assignment) => self.handle_assignment(now, assignment),
            CoordinatorMessage::AssignmentChanged { assignment, quota_bytes, is_poll } => {
                self.handle_changed_assignment(now, replica, assignment, quota_bytes, is_poll)
            }
            CoordinatorMessage::AllocationChanged { revision } if revision != self.revision => {
                // A lower revision is current if the cluster has lost writes. The enrolment finds that out.
                if revision > self.revision {
                    self.exchange.prefer_replica(replica);
                    self.plan.announced_revision = self.plan.announced_revision.max(revision);
                }
                if !self.exchange.is_enrolling() && self.next_assignment.is_none() {
                    let is_dispensable =
                        revision > self.revision && (self.enrol_at.is_none() || self.is_enrolment_dispensable);
                    self.schedule_enrolment(now, MAX_ENROLMENT_DELAY);
                    self.is_enrolment_dispensable = is_dispensable;
                }
            }
            CoordinatorMessage::PlacementRecorded { sequence, is_unconfirmed }
                if self.exchange.is_reporting(sequence) =>
            {
                self.recorded_sequence = sequence;
                self.recorded_report = self.exchange.take_request().map(|report| (report, !is_unconfirmed));
            }
            CoordinatorMessage::PlacementRejected { sequence } if self.exchange.is_reporting(sequence) => {
                self.exchange.take_request();
                (self.role, self.revision, self.is_full_report_due) = (None, 0, true);
                self.schedule_enrolment(now, MAX_ENROLMENT_DELAY);
            }
            CoordinatorMessage::ContentsRetired(notice) => self.schedule_retirement(now, &notice),
            CoordinatorMessage::WithdrawalRecorded { serial } => self.handle_withdrawal_commit(now, serial),
            CoordinatorMessage::EvictionPermitted { serial } => self.handle_eviction_permission(serial),
            CoordinatorMessage::Fill(command) => self.handle_fill_command(now, replica, command),
            _ => {}
        }
    }

    pub fn is_fill_allowed(&self) -> bool {
        self.is_fill_allowed
    }

    /// While this is `false`, the driver ends a download as soon as it can.
    pub fn is_download_permitted(&self) -> bool {
        self.is_fill_allowed
            && !self.is_plan_suspended
            && !self.is_fraction_lowered
            && self.next_assignment.is_none()
            && self.evictions.is_empty()
            && !self.is_retirement_due()
    }

    /// Ends a [`PlacementOutput::Download`] of which the first `stored_piece_count` pieces are verified and synced.
    /// The driver can end a batch early; `has_failed` delays the next one.
    pub fn finish_download(&mut self, now: Timestamp, stored_piece_count: u32, has_failed: bool) {
        self.report_at = now;
        self.record_stored(now, stored_piece_count, has_failed);
    }

    fn record_stored(&mut self, now: Timestamp, stored_piece_count: u32, has_failed: bool) {
        self.is_downloading = false;
        self.plan.record_stored(stored_piece_count, &mut self.inventory);
        if stored_piece_count > 0 {
            self.download_backoff = MIN_DOWNLOAD_BACKOFF;
        }
        if has_failed {
            self.is_plan_suspended = true;
            self.schedule_enrolment(now + self.download_backoff / 2, self.download_backoff / 2);
            self.download_backoff = (self.download_backoff * 2).min(MAX_DOWNLOAD_BACKOFF);
        }
    }

    /// Retracts stored `pieces` that failed verification. Idempotent. They are downloaded again outside a live match.
    pub fn retract_pieces(&mut self, content: ContentId, pieces: &[PieceIndex]) {
        // A retraction must not outlive a version that awaits its eviction, because another can get its content ID.
        if self.inventory.get_prefix_length(content) > 0 && self.inventory.retract_pieces(content, pieces) {
            (self.report_at, self.is_repair_due) = (Timestamp(0), true);
        }
    }

    /// Returns the assignment that the next [`Self::poll_outputs`] applies.
    pub fn peek_assignment(&self) -> Option<&Assignment> {
        self.next_assignment.as_deref().filter(|_| !self.is_downloading)
    }

    /// Removes stored clip versions that conflict with [`Self::peek_assignment`], such as those of another role.
    pub fn discard_contents(&mut self, contents: &[ContentId]) {
        self.evict_pieces(contents.iter().map(|&content| (content, 0)));
    }

    fn evict_pieces(&mut self, lengths: impl IntoIterator<Item = (ContentId, u32)>) {
        for (content, length) in lengths {
            self.inventory.set_prefix_length(content, length.min(self.inventory.get_prefix_length(content)));
            self.evictions.push((content, length));
            // The next assignment shows which retracted pieces remain in the prefix.
            self.is_repair_due |= !self.inventory.get_retracted(content).is_empty();
        }
        self.plan.update_surplus(&self.inventory);
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        let report_at = (self.role.is_some() && self.inventory.has_changes()).then_some(self.report_at);
        let exchange_timeout = if self.exchange.is_idle() {
            self.enrol_at.into_iter().chain(report_at).min()
        } else {
            self.exchange.next_timeout()
        };
        let RadioFill { repeat_demand_at, resumption_ends_at, grace_period_ends_at, planner_timeout_at, .. } =
            self.radio;
        let poll_at = self.get_query_time();
        let withdrawal_timeout =
            self.withdrawal_exchange.next_timeout().filter(|_| !self.withdrawal_exchange.is_idle());
        [
            exchange_timeout,
            poll_at,
            withdrawal_timeout,
            self.retire_at,
            resumption_ends_at.or(repeat_demand_at),
            grace_period_ends_at,
            planner_timeout_at,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn get_progress(&self) -> FillProgress {
        let (stored_count, missing_count) = (self.inventory.count_pieces(), self.plan.count_missing_pieces());
        let is_assignment_current = self.role.is_some() && self.enrol_at.is_none() && self.next_assignment.is_none();
        FillProgress {
            revision: self.revision,
            stored_bytes: stored_count * self.config.piece_bytes,
            target_bytes: (stored_count + missing_count) * self.config.piece_bytes,
            is_complete: is_assignment_current && missing_count == 0 && self.withdrawal.is_none() && self.is_recorded(),
        }
    }

    pub fn poll_outputs(&mut self, now: Timestamp, outputs: &mut Vec<PlacementOutput>) {
        if let (Some((PhoneMessage::ReportPlacement { sequence, is_full, holdings }, is_confirmed)), Some(role)) =
            (self.recorded_report.take(), self.role)
        {
            outputs.push(PlacementOutput::Recorded { role, sequence, is_full, holdings, is_confirmed });
        }
        outputs.extend(self.retired.take_output());
        if !self.is_downloading && std::mem::take(&mut self.is_fraction_lowered) {
            self.plan.cancel_limited_ranges();
            self.radio.has_demand_changed = true;
        }
        if let Some(assignment) = self.next_assignment.take_if(|_| !self.is_downloading) {
            self.apply_assignment(now, *assignment);
            self.volunteer_answers(now);
        }
        self.poll_retirement(now);
        let is_assignment_due = self.role.is_none() || self.exchange.is_enrolling() || self.next_assignment.is_some();
        if self.is_repair_due && !self.is_match_live && !is_assignment_due && self.enrol_at.is_none() {
            self.schedule_enrolment(now, MAX_ENROLMENT_DELAY);
        }
        if self.is_recorded() && !self.evictions.is_empty() {
            outputs.push(PlacementOutput::Evict(std::mem::take(&mut self.evictions)));
        }
        self.poll_radio(now, outputs);
        if !self.is_downloading
            && self.is_download_permitted()
            && !self.is_filling_by_radio()
            && self.plan.list_contents().next().is_some()
        {
            let batch = self.plan.build_batch(self.inventory.measure_free_space(&self.config));
            (self.is_downloading, self.is_space_needed) = (batch.is_some(), true);
            outputs.extend(batch.map(PlacementOutput::Download));
        }
        if self.exchange.is_idle()
            && let Some(request) = self.build_request(now)
        {
            self.exchange.start_request(request);
        }
        outputs.extend(self.exchange.poll_send(now, &mut self.random));
        self.poll_withdrawal(now, outputs);
    }

    /// An assignment for an earlier quota, or from a lagging replica, would evict pieces that the phone must keep.
    fn handle_assignment(&mut self, now: Timestamp, assignment: Box<Assignment>) {
        match self.exchange.get_enrolment() {
            Some(options) if options.serial != assignment.enrolment_serial => {}
            Some(options) if options.needs_commit || assignment.revision >= self.revision => {
                self.exchange.take_request();
                match assignment.revision < self.revision {
                    true => self.retired.replace_ranges(assignment.revision, &assignment.retired_contents),
                    false => self.retired.merge_ranges(assignment.revision, &assignment.retired_contents),
                }
                // A change of the quota since the request has scheduled another enrolment.
                let is_quota_current = self.enrolled_quota.is_some_and(|(bytes, _)| bytes == self.config.quota_bytes);
                self.next_assignment = is_quota_current.then_some(assignment);
            }
            // A lower revision comes from a lagging replica, or from all replicas after they have lost writes.
            Some(_) => self.enrolment_serial += u64::from(self.exchange.escalate_enrolment(self.enrolment_serial + 1)),
            // A delayed enrolment has replaced the quota in the replicated state.
            None if self.enrolled_quota.is_some_and(|(_, serial)| assignment.enrolment_serial < serial) => {
                self.schedule_enrolment(now, MAX_ENROLMENT_DELAY);
            }
            None => {}
        }
    }

    /// Applies an assignment that the phone has not requested, if a `RefreshAssignment` would have had that answer.
    fn handle_changed_assignment(
        &mut self,
        now: Timestamp,
        replica: ReplicaIndex,
        assignment: Box<Assignment>,
        quota_bytes: u64,
        is_poll: bool,
    ) {
        let is_applicable = self.role == Some(assignment.role)
            && assignment.revision > self.revision
            && quota_bytes == self.config.quota_bytes
            && self.enrolled_quota.is_some_and(|(enrolled_bytes, _)| enrolled_bytes == quota_bytes)
            && self.exchange.is_idle()
            && self.next_assignment.is_none()
            && self.plan.has_ended_fill();
        if !is_applicable {
            return self.handle_message(
                now,
                replica,
                CoordinatorMessage::AllocationChanged { revision: assignment.revision },
            );
        }
        self.exchange.prefer_replica(replica);
        self.withdrawal_exchange.prefer_replica(replica);
        self.enrol_at.take_if(|_| self.is_enrolment_dispensable);
        self.retired.merge_ranges(assignment.revision, &assignment.retired_contents);
        (self.next_assignment, self.radio.announcing_planner) = (Some(assignment), is_poll.then_some(replica));
    }

    fn is_recorded(&self) -> bool {
        self.exchange.is_idle() && !self.is_full_report_due && !self.inventory.has_changes()
    }

    fn schedule_enrolment(&mut self, earliest: Timestamp, max_jitter: Duration) {
        let time = earliest + max_jitter.mul_f64(self.random.f64());
        self.enrol_at = Some(self.enrol_at.map_or(time, |scheduled| scheduled.min(time)));
        self.is_enrolment_dispensable = false;
    }

    fn apply_assignment(&mut self, now: Timestamp, mut assignment: Assignment) {
        if self.plan.announced_revision > assignment.revision {
            self.schedule_enrolment(now, MAX_ENROLMENT_DELAY);
        }
        let is_first_assignment = self.role != Some(assignment.role);
        self.is_full_report_due |= is_first_assignment || assignment.report_sequence < self.recorded_sequence;
        (self.role, self.cached_role) = (Some(assignment.role), Some(assignment.role));
        self.revision = assignment.revision;
        // The previous run of this phone can still have its next report in flight.
        self.report_sequence = self.report_sequence.max(assignment.report_sequence.saturating_add(1));
        self.is_plan_suspended = false;
        (self.radio.is_origin_ordered, self.radio.has_demand_changed) = (false, true);
        assignment.entries.retain(|entry| !self.retired.contains(entry.layout.content));
        assignment.kept_lengths.retain(|kept| !self.retired.contains(kept.content));
        self.evict_retired_contents();
        self.plan = FillPlan::new(&self.config, assignment, &mut self.inventory);
        self.is_quota_check_due = true;
        self.revise_withdrawal(now);
        let has_retracted_pieces = self.inventory.count_pieces() < self.inventory.count_stored_pieces();
        self.is_repair_due = self.plan.omits_pieces || (self.plan.is_live() && has_retracted_pieces);
        // The grant covers only what the record lacks. The full report corrects that record before the next enrolment.
        if is_first_assignment && self.plan.exceeds_grant(self.config.piece_bytes) {
            self.request_assignment(now);
        }
        if self.plan.lacks_entries {
            self.schedule_enrolment(now, MAX_ENROLMENT_DELAY);
        }
    }

    fn build_request(&mut self, now: Timestamp) -> Option<PhoneMessage> {
        let are_changes_due = self.inventory.has_changes() && (now >= self.report_at || !self.evictions.is_empty());
        if self.role.is_some() && (self.is_full_report_due || are_changes_due) {
            if self.evictions.is_empty() {
                self.last_growth_report_at = now;
            }
            self.report_at = now;
            let is_full = std::mem::take(&mut self.is_full_report_due) | std::mem::take(&mut self.was_offline);
            // The clock separates the first reports of two runs that saw the same recorded sequence.
            self.report_sequence = self.report_sequence.saturating_add(1).max(if is_full { now.0 } else { 0 });
            let holdings = self.inventory.take_changes(is_full);
            if is_full {
                self.restart_withdrawal(now);
            }
            return Some(PhoneMessage::ReportPlacement { sequence: self.report_sequence, is_full, holdings });
        }
        self.enrol_at.take_if(|time| *time <= now)?;
        let PlacementConfig { ticket_cell, quota_bytes, .. } = self.config;
        // The clock separates the serials of two runs.
        self.enrolment_serial = (self.enrolment_serial + 1).max(now.0);
        self.enrolled_quota.take_if(|(enrolled_bytes, _)| *enrolled_bytes != quota_bytes);
        self.enrolled_quota.get_or_insert((quota_bytes, self.enrolment_serial));
        // The revision of the stored pieces' assignment is unknown until the first answer.
        let needs_commit = self.role.is_none() && self.cached_role.is_some();
        let options = EnrolmentOptions { serial: self.enrolment_serial, cached_role: self.cached_role, needs_commit };
        Some(match self.role.is_some() && self.plan.has_ended_fill() {
            true => PhoneMessage::RefreshAssignment { ticket_cell, quota_bytes, options },
            false => PhoneMessage::Enrol { ticket_cell, quota_bytes, options },
        })
    }
}
