//! The replicated state: everything that must survive the loss of a replica.
//!
//! [`VenueState::apply`] is deterministic and accepts any command without panicking. A snapshot is the state's
//! [`encode_stored`](crate::encode_stored) encoding, so a field that is added after a release needs a serde default.

mod admission;
mod allocation;
mod api_writes;
mod attendance;
mod availability;
mod availability_window;
mod catalog;
mod cell_allocations;
mod cell_forecasts;
mod channels;
mod clock_steps;
mod configuration;
mod demand;
mod expired_requests;
mod issued_tokens;
mod legacy;
mod listing;
mod lost_writes;
mod match_history;
mod operations;
mod origins;
mod phone_map;
mod phones;
mod queries;
mod readiness;
mod reopening;
mod reservations;
mod restoration;
mod retention;
mod section;
mod staged_parts;
mod totals;
mod withdrawals;
mod write_revisions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub(crate) use crate::command::CellAllocations;
pub use allocation::AllocationJob;
use allocation::CommittedAllocation;
use api_writes::AppliedWrites;
pub use api_writes::derive_token_id;
use attendance::Attendance;
use catalog::{Catalog, validate_catalog_command};
use expired_requests::ExpiredRequest;
use issued_tokens::IssuedTokens;
pub use legacy::LegacyState;
pub use listing::CatalogSnapshot;
use operations::Operations;
use phones::PhoneTable;
use restoration::Restoration;
use serde::{Deserialize, Serialize};
use staged_parts::StagedParts;
use totals::RequestTotals;
use write_revisions::WriteRevisions;
use xorcast_admission::{ArrivalHistory, Booking, ChannelBooking, ChannelLedger, OriginLedger, Reservation};
use xorcast_planner::{PlacementRecord, PlacementView, SharedRecords};
use xorcast_proto::{CellId, ContentId, Layout, PhoneId, PlayTerms, RefusalReason, RequestId, Timestamp};

use crate::{Command, CommandError, CommandLevel, MAX_CLIP_COUNT, OriginHealth, Phase, Response, StoredConfig};

/// A planner that has missed more placement reports than this rereads the records of all its phones.
const CHANGED_PHONES_CAPACITY: usize = 4096;
/// A paused play has no open request, so its version stays known for at least the 24 hours for which origins keep it.
const MIN_RETIRED_DAY_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct OpenRequest {
    content: ContentId,
    deadline: Timestamp,
    booking: Option<Booking>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    play: Option<PlayTerms>,
    /// It has been reopened while peering was off, so `xorcast peering off` can have returned without it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_lost_peering: bool,
}

impl OpenRequest {
    fn get_span(&self) -> Duration {
        self.play.map_or(Duration::ZERO, |play| play.span)
    }

    fn get_last_deadline(&self) -> Timestamp {
        self.deadline + self.get_span()
    }
}

/// The replicated state. A clone takes milliseconds, so a driver clones it and serializes the clone without a lock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VenueState {
    /// It is the first field, so that an executable of a lower level fails on it, and not on a name that it lacks.
    command_level: CommandLevel,
    phase: Phase,
    /// The next content ID when the current or latest match went live.
    first_live_content: ContentId,
    is_peering_enabled: bool,
    seats: BTreeMap<String, CellId>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    seat_channels: BTreeMap<String, xorcast_proto::ChannelId>,
    revoked_token_ids: BTreeSet<u64>,
    issued_tokens: IssuedTokens,
    catalog: Catalog,
    allocation: CommittedAllocation,
    phones: PhoneTable,
    open_requests: BTreeMap<RequestId, OpenRequest>,
    expired_requests: BTreeMap<RequestId, ExpiredRequest>,
    /// Only those that have changed since their admission.
    reservations: BTreeMap<RequestId, Reservation>,
    origin_ledger: OriginLedger,
    #[serde(default, skip_serializing_if = "ChannelLedger::is_empty")]
    channel_ledger: ChannelLedger,
    arrivals: ArrivalHistory,
    /// Counts the recorded placement reports.
    placement_revision: u64,
    /// The phones of the latest reports, newest first.
    changed_phones: VecDeque<PhoneId>,
    write_revisions: WriteRevisions,
    applied_writes: AppliedWrites,
    staged_parts: StagedParts,
    config: StoredConfig,
    totals: RequestTotals,
    origin_health: Vec<OriginHealth>,
    operations: Operations,
    restoration: Restoration,
    attendance: Attendance,
    #[serde(default)]
    retention: retention::Retention,
    /// The time of the first [`Command::ReopenRequests`] since the phase became `closed`.
    first_reopening_at: Option<Timestamp>,
    /// See [`Command::RefuseRequests`].
    min_admitted_deadline: Timestamp,
}

impl Default for VenueState {
    fn default() -> Self {
        Self {
            command_level: CommandLevel::default(),
            phase: Phase::Placement,
            first_live_content: ContentId(0),
            is_peering_enabled: true,
            seats: BTreeMap::new(),
            seat_channels: BTreeMap::new(),
            revoked_token_ids: BTreeSet::new(),
            issued_tokens: IssuedTokens::default(),
            catalog: Catalog::default(),
            allocation: CommittedAllocation::default(),
            phones: PhoneTable::default(),
            open_requests: BTreeMap::new(),
            expired_requests: BTreeMap::new(),
            reservations: BTreeMap::new(),
            origin_ledger: OriginLedger::default(),
            channel_ledger: ChannelLedger::default(),
            arrivals: ArrivalHistory::default(),
            placement_revision: 0,
            changed_phones: VecDeque::new(),
            write_revisions: WriteRevisions::default(),
            applied_writes: AppliedWrites::default(),
            staged_parts: StagedParts::default(),
            config: StoredConfig::default(),
            totals: RequestTotals::default(),
            origin_health: Vec::new(),
            operations: Operations::default(),
            restoration: Restoration::default(),
            attendance: Attendance::default(),
            retention: Default::default(),
            first_reopening_at: None,
            min_admitted_deadline: Timestamp(0),
        }
    }
}

impl VenueState {
    pub fn apply(&mut self, command: &Command) -> Response {
        self.try_apply(command).unwrap_or_else(Response::Rejected)
    }

    fn try_apply(&mut self, command: &Command) -> Result<Response, CommandError> {
        match *command {
            Command::SetPhase(phase) => self.set_phase(phase, false),
            Command::ChangePhase(phase) => {
                self.set_phase(phase, self.phase == Phase::Placement || self.write_revisions.is_closed_outside_match());
            }
            Command::SetPeering(is_enabled) => self.is_peering_enabled = is_enabled,
            Command::RaiseCommandLevel(level) => self.command_level = self.command_level.max(level),
            Command::RecordTokenRequest { token_id, now } => {
                self.check_token_request(token_id)?;
                return Ok(Response::TokenIssuedAt(self.issued_tokens.record_request(token_id, now)));
            }
            Command::RecordPhoneTokenRequest { token_id, phone, now } => {
                self.check_token_request(token_id)?;
                return Ok(Response::TokenIssuedAt(self.issued_tokens.record_phone_request(token_id, phone, now)));
            }
            Command::WithToken { token_ids, .. } if self.is_token_revoked(token_ids) => {
                return Err(CommandError::RevokedIssuer);
            }
            Command::WithToken { ref command, .. } => return self.try_apply(command),
            Command::ResumeTokenRenewal => self.issued_tokens.is_renewal_suspended = false,
            Command::Publish(ref publications) => {
                self.limit_retired_versions();
                let first_content = self.catalog.next_content;
                let versions = self.catalog.publish_clips(publications)?;
                self.record_new_clips(first_content, &versions);
                return Ok(Response::Published(versions));
            }
            Command::UpdateClips(ref updates) => {
                if self.phase == Phase::Live && updates.iter().any(|update| self.catalog.changes_segments(update)) {
                    return Err(CommandError::MatchIsLive);
                }
                self.limit_retired_versions();
                return Ok(Response::Published(self.catalog.update_clips(updates)?));
            }
            Command::TakeDown { ref clip_ids } => self.catalog.take_down_clips(clip_ids)?,
            Command::ApplyClipTimes { now } => self.apply_clip_times(now)?,
            Command::SetForecast(ref forecasts) => self.catalog.set_forecast(forecasts)?,
            Command::SetCellForecasts(ref forecasts) => self.catalog.set_cell_forecasts(forecasts)?,
            Command::ImportSeats(ref seats) => {
                (self.seats, self.seat_channels) = (build_seat_map(seats)?, BTreeMap::new())
            }
            Command::ImportSeatsWithChannels { ref seats, ref channels } => {
                (self.seats, self.seat_channels) = (build_seat_map(seats)?, channels.clone());
            }
            Command::RevokeToken { token_id, ref kept_token_ids, keeps_phone_tokens } => {
                return Ok(Response::Revoked(self.revoke_token_tree(token_id, kept_token_ids, keeps_phone_tokens)));
            }
            Command::RecordToken { ref token, signer } => self.record_token(token, signer)?,
            Command::SetAllocation(ref update) => self.set_allocation(update)?,
            Command::RenewContents(ref contents) => self.renew_contents(contents),
            Command::Enrol { phone, ticket_cell, quota_bytes, options } => {
                let previous_role = self.get_enrolment(phone).map(|(role, _)| role);
                let role = self.phones.enrol_phone(phone, ticket_cell, quota_bytes, options.cached_role);
                if previous_role.is_some_and(|previous_role| previous_role != role) {
                    self.record_changed_phone(phone);
                }
                return Ok(Response::Enrolled(role));
            }
            Command::RecordPlacement { phone, sequence, is_full, ref holdings } => {
                self.phones.record_placement(&self.catalog, phone, sequence, is_full, holdings)?;
                self.record_changed_phone(phone);
            }
            Command::WithdrawPieces { phone, ref lengths, .. } => self.withdraw_pieces(phone, lengths)?,
            Command::Admit {
                request,
                ref clip_id,
                content,
                deadline,
                booking,
                play,
                ref channel_booking,
                requested_at,
            } => {
                let is_resumed = play.is_some_and(|play| play.is_resumed);
                return Ok(match self.check_admission(clip_id, content, is_resumed, requested_at, deadline) {
                    Ok(content) => {
                        let open_request = OpenRequest {
                            content,
                            deadline,
                            booking,
                            play: play.map(|play| play.terms),
                            has_lost_peering: false,
                        };
                        self.admit_request(request, open_request, channel_booking.as_deref())
                    }
                    Err(response) => *response,
                });
            }
            Command::SetOriginHealth(ref origins) => self.origin_health.clone_from(origins),
            Command::RecordChannels(ref report) => self.record_channel_report(report),
            Command::RecordLoad(load) => self.origin_ledger.record_load(load),
            Command::RecordReservations(ref changes) => self.record_reservations(changes),
            Command::RecordArrivals(ref report) => self.arrivals.record_report(report),
            Command::CloseRequests(ref ids) => self.close_requests(ids),
            Command::Restore { restored_at, now } => self.record_restore(restored_at, now),
            Command::BeginHistory { history_id, lossy_history_id, now } => {
                self.begin_history(history_id, lossy_history_id, now)
            }
            Command::AddRevocations(ref token_ids) => self.add_revocations(token_ids),
            Command::ErasePhone(phone) => self.erase_phone(phone),
            Command::BeginDay { now } => self.begin_day(now),
            Command::ConfirmRestore => self.operations.is_restore_unconfirmed = false,
            Command::WhileIdle { ref command, pauses_admission } => {
                return self.apply_while_idle(command, pauses_admission);
            }
            Command::RefuseRequests { deadline_before } => {
                if self.phase != Phase::Live {
                    self.min_admitted_deadline = deadline_before;
                }
            }
            Command::ResumeAdmission { revision } => {
                self.operations.is_paused_for_rollout &= revision != self.config.revision;
            }
            Command::ExpireRequests { deadline_before } => self.expire_requests(deadline_before),
            Command::RecordRequests { replica, now, ref reports } => {
                self.totals.demand.follow_catalog(&self.catalog);
                self.totals.record_reports(replica, now, reports);
            }
            Command::InMatch { match_number, .. } if match_number != self.get_match_number() => {
                return Err(CommandError::StaleMatch(match_number));
            }
            Command::InMatch { ref command, .. } => return Ok(self.apply(command)),
            Command::ReopenRequests { now, ref requests } => self.reopen_requests(now, requests),
            Command::RecordAttendance { now, ref phones } => self.record_attendance(now, phones),
            Command::CorrectTimes { now, deadline } => {
                self.min_admitted_deadline = Timestamp(0);
                self.correct_times(now, deadline);
            }
            Command::SetConfig { ref config, needs_allocation } => self.set_config(config, needs_allocation)?,
            Command::ReplaceSignatures(ref manifests) => self.replace_signatures(manifests),
            Command::CancelWrite(write_id) => self.cancel_write(write_id)?,
            Command::ApiWrite { base_revision, ref conditions, ref command } => {
                return self.apply_api_write(base_revision, conditions, command);
            }
        }
        Ok(Response::Done)
    }

    fn set_phase(&mut self, phase: Phase, is_outside_match: bool) {
        self.write_revisions.set_closed_outside_match(is_outside_match && phase == Phase::Closed);
        self.min_admitted_deadline = Timestamp(0);
        self.first_reopening_at.take_if(|_| phase != Phase::Closed);
        if self.phase != Phase::Live {
            self.first_live_content = self.catalog.next_content;
        }
        if std::mem::replace(&mut self.phase, phase) != phase && phase == Phase::Placement {
            if !is_outside_match {
                self.end_match();
                self.channel_ledger = ChannelLedger::default();
            }
            self.staged_parts.clear_parts();
            let keeps_recent_versions = self.command_level >= CommandLevel::VERSION_0_6;
            self.purge_versions(if keeps_recent_versions { MIN_RETIRED_DAY_COUNT } else { 0 });
        }
    }

    fn admit_request(
        &mut self,
        id: RequestId,
        request: OpenRequest,
        channel_booking: Option<&ChannelBooking>,
    ) -> Response {
        // A repeated proposal books nothing further.
        let is_repeated = self.open_requests.get(&id) == Some(&request);
        if is_repeated {
            return Response::Admitted;
        }
        if channel_booking.is_some_and(|booking| !self.fits_channel(id, booking))
            || request.booking.is_some_and(|booking| !self.origin_ledger.try_book(booking))
        {
            return Response::Refused(RefusalReason::Overloaded);
        }
        self.reservations.remove(&id);
        self.channel_ledger.remove_claim(id);
        self.open_requests.insert(id, request);
        channel_booking.inspect(|booking| self.record_claims(&booking.claims));
        Response::Admitted
    }

    fn record_changed_phone(&mut self, phone: PhoneId) {
        self.placement_revision += 1;
        self.changed_phones.truncate(CHANGED_PHONES_CAPACITY - 1);
        self.changed_phones.push_front(phone);
    }

    fn limit_retired_versions(&mut self) {
        if self.catalog.versions.values().filter(|entry| entry.is_retired).count() > MAX_CLIP_COUNT {
            self.purge_versions(0);
        }
    }

    /// Removes the retired versions that are neither allocated nor requested, and their placement records. It keeps
    /// those that have seen fewer than `min_day_count` days begin since their retirement.
    fn purge_versions(&mut self, min_day_count: u8) {
        let allocated = self.get_allocation().clips.iter().map(|clip| clip.layout.content);
        let used_contents = allocated.chain(self.open_requests.values().map(|request| request.content)).collect();
        self.phones.clear_slots(&self.catalog.purge_versions(&used_contents, min_day_count));
    }

    /// Returns the revision of the latest [`Command::ApiWrite`].
    pub fn get_write_revision(&self) -> u64 {
        self.write_revisions.latest
    }

    pub(crate) fn get_catalog_revision(&self) -> u64 {
        self.catalog.revision
    }

    pub fn get_command_level(&self) -> CommandLevel {
        self.command_level
    }

    pub(crate) fn get_placement_revision(&self) -> u64 {
        self.placement_revision
    }

    /// Lists the phones whose records have changed since `placement_revision`, or returns `None` if it is too old.
    pub(crate) fn list_changed_phones(&self, placement_revision: u64) -> Option<impl Iterator<Item = PhoneId>> {
        let change_count = usize::try_from(self.placement_revision.checked_sub(placement_revision)?).ok()?;
        (change_count <= self.changed_phones.len()).then(|| self.changed_phones.iter().copied().take(change_count))
    }

    pub fn has_open_request(&self, phone: PhoneId) -> bool {
        self.open_requests
            .range(RequestId { phone, serial: Default::default() }..)
            .next()
            .is_some_and(|(id, _)| id.phone == phone)
    }
}

impl PlacementView for VenueState {
    fn is_same_clip(&self, left: ContentId, right: ContentId) -> bool {
        let get_clip_id = |content| self.catalog.versions.get(&content).map(|entry| &entry.clip_id);
        get_clip_id(left) == get_clip_id(right)
    }

    fn get_origin_ledger(&self) -> &OriginLedger {
        &self.origin_ledger
    }

    fn fits_channel(&self, request: RequestId, booking: &ChannelBooking) -> bool {
        self.channel_ledger.fits_booking(request, booking, |channel| self.get_measured_rate(channel))
    }

    fn get_low_rendition_load(&self) -> f64 {
        f64::from(self.get_allocation().low_load_percent) / 100.0
    }

    fn get_arrival_history(&self) -> &ArrivalHistory {
        &self.arrivals
    }

    fn get_layout(&self, content: ContentId) -> Option<Layout> {
        self.allocation.get_clip(content).map(|clip| clip.layout)
    }

    fn get_forecast_share(&self, content: ContentId) -> f64 {
        let entry = self.catalog.versions.get(&content).filter(|entry| !entry.is_retired);
        entry.map_or(0.0, |entry| self.estimate_demand_share(&entry.clip_id))
    }

    fn has_origin(&self, content: ContentId) -> bool {
        self.is_held_by_origin(content)
    }

    fn get_record(&self, phone: PhoneId, content: ContentId) -> Option<PlacementRecord<'_>> {
        let (entry, slot) = (self.phones.entries.get(&phone)?, self.catalog.versions.get(&content)?.slot);
        entry.build_record(slot, || self.get_layout(content))
    }

    fn share_records(&self, phone: PhoneId) -> Option<SharedRecords> {
        self.phones.entries.get(&phone).map(|entry| SharedRecords {
            role: entry.role,
            prefix_lengths: entry.prefix_lengths.clone(),
            kept_lengths: entry.kept_lengths.clone(),
            has_retractions: !entry.retracted.is_empty(),
            next_content: self.catalog.next_content,
            allocation_revision: self.allocation.revision,
        })
    }

    fn find_record_index(&self, content: ContentId) -> Option<u32> {
        self.catalog.versions.get(&content).map(|version| version.slot)
    }
}

/// Fails if every state would reject `command`.
pub fn validate_command(command: &Command) -> Result<(), CommandError> {
    match command {
        Command::ImportSeats(seats) | Command::ImportSeatsWithChannels { seats, .. } => build_seat_map(seats).map(drop),
        Command::SetCellForecasts(forecasts) => cell_forecasts::group_forecasts(forecasts).map(drop),
        command => validate_catalog_command(command),
    }
}

fn build_seat_map(seats: &[(String, CellId)]) -> Result<BTreeMap<String, CellId>, CommandError> {
    let mut map = BTreeMap::new();
    for (seat, cell) in seats {
        if let Some(first_cell) = map.insert(seat.clone(), *cell).filter(|first_cell| first_cell != cell) {
            return Err(CommandError::ConflictingSeat { seat: seat.clone(), first_cell, second_cell: *cell });
        }
    }
    Ok(map)
}
