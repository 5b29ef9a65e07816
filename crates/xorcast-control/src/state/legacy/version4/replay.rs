//! The state, and the effect of each command.

use super::*;

const CHANGED_PHONES_CAPACITY: usize = 4096;
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub content: ContentId,
    pub deadline: Timestamp,
    pub booking: Option<Booking>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub phase: Phase,
    pub first_live_content: ContentId,
    pub is_peering_enabled: bool,
    pub seats: BTreeMap<String, CellId>,
    pub revoked_token_ids: BTreeSet<u64>,
    pub catalog: Catalog,
    pub allocation: CommittedAllocation,
    pub phones: PhoneTable,
    pub open_requests: BTreeMap<RequestId, OpenRequest>,
    pub expired_requests: BTreeMap<RequestId, ExpiredRequest>,
    pub origin_ledger: OriginLedger,
    pub arrivals: ArrivalHistory,
    pub placement_revision: u64,
    pub changed_phones: VecDeque<PhoneId>,
    pub write_revisions: WriteRevisions,
    pub applied_writes: AppliedWrites,
    pub staged_parts: StagedParts,
    pub config: StoredConfig,
    pub totals: RequestTotals,
    pub origin_health: Vec<OriginHealth>,
    pub operations: Operations,
    pub restoration: Restoration,
    pub attendance: Attendance,
    pub first_reopening_at: Option<Timestamp>,
    pub min_admitted_deadline: Timestamp,
}

impl Default for State {
    fn default() -> Self {
        Self {
            phase: Phase::Placement,
            first_live_content: ContentId(0),
            is_peering_enabled: true,
            seats: BTreeMap::new(),
            revoked_token_ids: BTreeSet::new(),
            catalog: Catalog::default(),
            allocation: CommittedAllocation::default(),
            phones: PhoneTable::default(),
            open_requests: BTreeMap::new(),
            expired_requests: BTreeMap::new(),
            origin_ledger: OriginLedger::default(),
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
            first_reopening_at: None,
            min_admitted_deadline: Timestamp(0),
        }
    }
}

impl State {
    pub fn apply(&mut self, command: &Command) -> Response {
        self.try_apply(command).unwrap_or_else(Response::Rejected)
    }

    pub fn try_apply(&mut self, command: &Command) -> Result<Response, CommandError> {
        match *command {
            Command::SetPhase(phase) => self.set_phase(phase, false),
            Command::ChangePhase(phase) => {
                self.set_phase(phase, self.phase == Phase::Placement || self.write_revisions.is_closed_outside_match());
            }
            Command::SetPeering(is_enabled) => self.is_peering_enabled = is_enabled,
            Command::Publish(ref publications) => {
                self.limit_retired_versions();
                let first_content = self.catalog.next_content;
                let versions = self.catalog.publish_clips(publications)?;
                self.record_new_clips(first_content, &versions);
                publications.iter().for_each(|clip| self.record_decision(&clip.clip_id));
                return Ok(Response::Published(versions));
            }
            Command::UpdateClips(ref updates) => {
                if self.phase == Phase::Live && updates.iter().any(|update| self.catalog.changes_segments(update)) {
                    return Err(CommandError::MatchIsLive);
                }
                self.limit_retired_versions();
                let versions = self.catalog.update_clips(updates)?;
                self.remove_repeated_changes();
                return Ok(Response::Published(versions));
            }
            Command::TakeDown { ref clip_ids } => self.take_down_clips(clip_ids)?,
            Command::SetForecast(ref forecasts) => self.catalog.set_forecast(forecasts)?,
            Command::ImportSeats(ref seats) => self.seats = build_seat_map(seats)?,
            Command::RevokeToken { token_id, ref kept_token_ids, keeps_phone_tokens } => {
                return Ok(Response::Revoked(self.revoke_token_tree(token_id, kept_token_ids, keeps_phone_tokens)));
            }
            Command::RecordToken { ref token, signer } => self.record_token(token, signer)?,
            Command::SetAllocation(ref update) => self.set_allocation(update)?,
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
            Command::Admit { request, ref clip_id, content, deadline, booking } => {
                return Ok(self.admit_request(request, clip_id, content, deadline, booking));
            }
            Command::SetOriginHealth(ref origins) => self.origin_health.clone_from(origins),
            Command::RecordLoad(load) => self.origin_ledger.record_load(load),
            Command::RecordArrivals(ref report) => self.arrivals.record_report(report),
            Command::CloseRequests(ref ids) => self.close_requests(ids),
            Command::Restore { restored_at, now } => self.record_restore(restored_at, now),
            Command::BeginHistory { history_id, now } => self.begin_history(history_id, now),
            Command::MergeOriginMemory { now, origin_index, ref revoked_token_ids, ref catalog } => {
                self.merge_origin_memory(now, origin_index, revoked_token_ids, catalog)
            }
            Command::MergeTokens(ref tokens) => self.merge_tokens(tokens),
            Command::RecordCaller { token_id, caller_id } => self.write_revisions.record_caller(token_id, caller_id),
            Command::AdoptLayoutsWithoutAmounts(ref layouts) => {
                self.adopt_layouts(layouts.iter().copied().map(Into::into))
            }
            Command::AdoptLayouts(ref clips) => self.adopt_layouts(clips.iter().copied()),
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
            Command::MergeConfig { base_revision, ref config } => self.merge_config(base_revision, config)?,
            Command::ReplaceSignatures(ref manifests) => self.replace_signatures(manifests),
            Command::ApiWrite { base_revision, ref conditions, ref command } => {
                return self.apply_api_write(base_revision, conditions, command);
            }
        }
        Ok(Response::Done)
    }

    fn set_phase(&mut self, phase: Phase, is_outside_match: bool) {
        self.write_revisions.set_closed_outside_match(is_outside_match && phase == Phase::Closed);
        self.restoration.lost_changes.clear();
        self.min_admitted_deadline = Timestamp(0);
        self.first_reopening_at.take_if(|_| phase != Phase::Closed);
        if self.phase != Phase::Live {
            self.first_live_content = self.catalog.next_content;
        }
        if std::mem::replace(&mut self.phase, phase) != phase && phase == Phase::Placement {
            if !is_outside_match {
                self.totals.end_match();
            }
            self.staged_parts.clear_parts();
            self.purge_versions();
        }
        if phase == Phase::Live {
            self.allocation.update.allocation.reset_download_limit();
        }
    }

    fn admit_request(
        &mut self,
        id: RequestId,
        clip_id: &str,
        content: Option<ContentId>,
        deadline: Timestamp,
        booking: Option<Booking>,
    ) -> Response {
        match self.get_current_version(clip_id) {
            _ if self.operations.is_restore_unconfirmed => Response::Refused(RefusalReason::Unavailable),
            None => Response::Refused(RefusalReason::UnknownClip),
            Some(_) if self.phase == Phase::Closed => Response::Refused(RefusalReason::Closed),
            Some(_) if self.operations.is_paused_for_rollout => Response::Refused(RefusalReason::Unavailable),
            Some(_) if deadline < self.min_admitted_deadline => Response::Refused(RefusalReason::Unavailable),
            Some(current) => {
                let low_content = self.get_low_rendition(current.content).map(|low| low.content);
                let is_current = |&content: &ContentId| content == current.content || Some(content) == low_content;
                let Some(content) = content.filter(is_current) else {
                    return Response::VersionChanged(current.clone());
                };
                let request = OpenRequest { content, deadline, booking };
                // A repeated proposal books nothing further.
                let is_repeated = self.open_requests.get(&id) == Some(&request);
                if !is_repeated && booking.is_some_and(|booking| !self.origin_ledger.try_book(booking)) {
                    return Response::Refused(RefusalReason::Overloaded);
                }
                self.open_requests.insert(id, request);
                Response::Admitted
            }
        }
    }

    fn take_down_clips(&mut self, clip_ids: &[String]) -> Result<(), CommandError> {
        let is_only_retained =
            |clip_id: &&String| self.has_retained_files(clip_id) && self.get_current_version(clip_id).is_none();
        let listed_ids: Vec<_> = clip_ids.iter().filter(|clip_id| !is_only_retained(clip_id)).cloned().collect();
        self.catalog.take_down_clips(&listed_ids)?;
        clip_ids.iter().for_each(|clip_id| self.record_decision(clip_id));
        Ok(())
    }

    fn record_changed_phone(&mut self, phone: PhoneId) {
        self.placement_revision += 1;
        self.changed_phones.truncate(CHANGED_PHONES_CAPACITY - 1);
        self.changed_phones.push_front(phone);
    }

    fn limit_retired_versions(&mut self) {
        if self.catalog.versions.values().filter(|entry| entry.is_retired).count() > MAX_CLIP_COUNT {
            self.purge_versions();
        }
    }

    fn purge_versions(&mut self) {
        let allocated = self.get_allocation().clips.iter().map(|clip| clip.layout.content);
        let used_contents = allocated.chain(self.open_requests.values().map(|request| request.content)).collect();
        self.phones.clear_slots(&self.catalog.purge_versions(&used_contents));
    }

    pub fn get_write_revision(&self) -> u64 {
        self.write_revisions.latest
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

impl State {
    pub fn get_current_version(&self, clip_id: &str) -> Option<&ClipVersion> {
        self.catalog.get_current(clip_id).map(|entry| &entry.version)
    }

    pub fn get_low_rendition(&self, original: ContentId) -> Option<&ClipVersion> {
        self.catalog.get_low_rendition(original).map(|entry| &entry.version)
    }

    pub fn get_version(&self, content: ContentId) -> Option<&ClipVersion> {
        self.catalog.versions.get(&content).map(|entry| &entry.version)
    }

    pub fn count_enrolled_phones(&self) -> usize {
        self.phones.entries.len()
    }

    pub fn describe_version(&self, clip_id: &str, version: &ClipVersion) -> Clip {
        let (content, manifest) = (version.content, &version.manifest.payload);
        let entry = self.catalog.versions.get(&content);
        let details = self.catalog.clips.get(clip_id).filter(|clip| clip.current == Some(content));
        let mean_piece_count = self.allocation.get_clip(content).map_or(0.0, ClipAllocation::get_mean_piece_count);
        Clip {
            clip_id: clip_id.to_owned(),
            version: version.version,
            content,
            size_bytes: manifest.size_bytes,
            clip_hash: manifest.clip_hash,
            encoding_hash: hash_encoding(manifest),
            forecast_weight: entry.map_or(0.0, |entry| entry.forecast_weight),
            stored_fraction: mean_piece_count / f64::from(manifest.source_piece_count),
            holder_count: entry.map_or(0, |entry| self.phones.count_holders(entry.slot)),
            media_type: version.media_type,
            named_type: details.and_then(|clip| clip.named_type),
            duration_s: manifest.playback.as_ref().map(|playback| playback.duration.as_secs_f64()),
            title: details.and_then(|clip| clip.title.clone()),
            poster_bytes: details.and_then(|clip| Some(clip.poster.as_ref()?.1.data.len())),
            low_rendition: self.get_low_rendition(content).map(|low| Box::new(self.describe_version(clip_id, low))),
        }
    }

    pub fn get_enrolment(&self, phone: PhoneId) -> Option<(Role, u64)> {
        self.phones.entries.get(&phone).map(|entry| (entry.role, entry.report_sequence))
    }
}
