//! The driver of a phone's placement state machine. Fills during the match pass through the origin's rate limiter.

use std::sync::Arc;
use std::time::Duration;

use xorcast_control::Command;
use xorcast_origin_core::{ConnectionId, VerifiedFill, verify_fill};
use xorcast_phone_core::placement::{DownloadBatch, Placement, PlacementConfig, PlacementOutput, ReceivedPieces};
use xorcast_phone_core::{Buffer, MemoryBuffer};
use xorcast_placement::list_pieces;
use xorcast_proto::{
    Assignment, CoordinatorMessage, FillGrant, Holding, PhoneId, PhoneMessage, PieceIndex, ReplicaIndex, Signed,
    Timestamp,
};
use xorcast_radio::RadioEvent;

use super::PhoneNode;
use super::cache::Cache;
use crate::context::{Context, to_seconds};
use crate::message::{Message, OriginInput, PhoneInput, ProcessInput};
use crate::runtime::Runtime;

/// The speed at which a phone reads and verifies its whole cache.
const SCRUB_BYTES_PER_SECOND: f64 = 300e6;
/// A request for a signature covers at most this many bytes of pieces.
const VERIFIED_CHUNK_BYTES: u64 = 1 << 20;
/// The HTTP headers and the signature of a fill response.
const FILL_HEADER_BYTES: u64 = 264;
const DIGEST_BYTES: u64 = 32;
/// The time to verify and sync pieces from the radio.
const STORE_DURATION: Duration = Duration::from_millis(20);

struct OpenFill {
    batch: DownloadBatch,
    /// Present for pieces from the radio: those that do not match the origin's.
    wrong_pieces: Option<Vec<PieceIndex>>,
}

fn start_machine(config: PlacementConfig, holdings: Vec<Holding>) -> Placement {
    Placement::new(config, holdings, Box::new(|_| Ok(Arc::new(MemoryBuffer::default()) as Arc<dyn Buffer>)))
}

/// Compares the pieces with the origin's bytes, which has the same result as comparing their hashes.
fn find_wrong_pieces(context: &Context, batch: &DownloadBatch, received: &ReceivedPieces) -> Vec<PieceIndex> {
    let (range, mut pieces) = (&batch.ranges[0], Vec::new());
    list_pieces(&range.entry.layout, batch.role, range.list_range.end, &mut pieces);
    let (clip, piece_bytes) = (
        &context.library.get_version(range.entry.layout.content).pieces,
        context.payload_geometry.piece_bytes() as usize,
    );
    let mut data = vec![0; range.list_range.len() * piece_bytes];
    received.read_pieces(range.list_range.start, &mut data).expect("a complete collection has all its bytes");
    let pairs = pieces.into_iter().skip(range.list_range.start as usize).zip(data.chunks(piece_bytes));
    pairs.filter(|&(piece, bytes)| bytes != clip.get_piece(piece)).map(|(piece, _)| piece).collect()
}

pub(crate) struct PlacementDriver {
    config: PlacementConfig,
    pub(super) machine: Placement,
    pub(super) cache: Arc<Cache>,
    open_fill: Option<OpenFill>,
    verified_grant: Option<(Box<Signed<FillGrant>>, VerifiedFill)>,
    /// Counts the failed fills. Each moves the phone to the next origin.
    failure_count: usize,
    is_scrubbing: bool,
    /// Pieces in the acknowledged reports, indexed by content ID.
    recorded_counts: Vec<u16>,
    /// The sequence number of the last acknowledged report.
    pub recorded_sequence: u64,
    /// Nominal bytes of the frames that arrived while the phone collected pieces.
    pub received_bytes: u64,
}

impl PlacementDriver {
    /// Runs the whole fill of `assignment` at once. The caller applies the returned reports to the replicated state.
    pub fn new(
        context: &Context,
        phone: &xorcast_workload::Phone,
        assignment: Assignment,
        random_state: u64,
    ) -> (Self, Vec<Command>) {
        let config = PlacementConfig {
            ticket_cell: phone.ticket_cell,
            quota_bytes: phone.storage_bytes,
            piece_bytes: context.parameters.geometry.piece_bytes(),
            payload_geometry: context.payload_geometry,
            fill_fraction: phone.fill_fraction,
            random_state,
        };
        let mut driver = Self {
            config,
            machine: start_machine(config, Vec::new()),
            cache: Arc::new(Cache::new(context.library.clone())),
            open_fill: None,
            verified_grant: None,
            failure_count: 0,
            is_scrubbing: false,
            recorded_counts: vec![0; context.library.versions.len()],
            recorded_sequence: 0,
            received_bytes: 0,
        };
        let (now, replica, mut assignment) = (Timestamp(0), ReplicaIndex(0), Some(Box::new(assignment)));
        let (mut outputs, mut reports) = (Vec::new(), Vec::new());
        driver.machine.set_replica_connected(replica, true);
        driver.machine.poll_outputs(now, &mut outputs);
        while !outputs.is_empty() {
            for output in outputs.drain(..) {
                match output {
                    PlacementOutput::Send {
                        message: PhoneMessage::ReportPlacement { sequence, is_full, holdings },
                        ..
                    } => {
                        reports.push(Command::RecordPlacement { phone: phone.id, sequence, is_full, holdings });
                        driver.machine.handle_message(
                            now,
                            replica,
                            CoordinatorMessage::PlacementRecorded { sequence, is_unconfirmed: false },
                        );
                    }
                    PlacementOutput::Send { message, .. } => {
                        let PhoneMessage::Enrol { options, .. } = message else {
                            unreachable!("the fill has not ended")
                        };
                        let mut assignment = assignment.take().expect("a fill without faults enrols once");
                        assignment.enrolment_serial = options.serial;
                        driver.machine.handle_message(now, replica, CoordinatorMessage::Assignment(assignment));
                    }
                    PlacementOutput::Download(batch) => {
                        driver.cache.store_pieces(&batch, batch.count_pieces());
                        driver.machine.finish_download(now, batch.count_pieces(), false);
                    }
                    PlacementOutput::Recorded { sequence, is_full, holdings, .. } => {
                        driver.record_ack(sequence, is_full, &holdings)
                    }
                    PlacementOutput::Retire(_) => {}
                    PlacementOutput::Evict(_) => unreachable!("the cache was empty"),
                    PlacementOutput::Store(..) | PlacementOutput::Radio(_) => {
                        unreachable!("the phone has no radio link yet")
                    }
                }
            }
            driver.machine.poll_outputs(now, &mut outputs);
        }
        driver.machine.set_replica_connected(replica, false);
        (driver, reports)
    }

    /// Discards what a crash loses.
    pub fn reset_process_state(&mut self) {
        self.machine = start_machine(self.config, self.cache.list_holdings());
        (self.open_fill, self.is_scrubbing) = (None, false);
    }

    pub fn count_recorded_pieces(&self) -> u64 {
        self.recorded_counts.iter().map(|&count| u64::from(count)).sum()
    }

    fn measure_placement_times(&self, now_s: f64, holdings: &[Holding], runtime: &mut Runtime) {
        for holding in holdings.iter().filter(|holding| self.recorded_counts[holding.content.0 as usize] == 0) {
            let version = runtime.context.library.get_version(holding.content);
            if now_s < 0.0 && version.publish_time_s.is_finite() {
                let clip_id = runtime.context.workload.clips[version.clip].id.clone();
                runtime.counters.add_placement_time(clip_id, now_s - version.publish_time_s);
            }
        }
    }

    /// Checks the signature of each grant once.
    fn verify_grant(&mut self, context: &Context, phone: PhoneId, grant: &Signed<FillGrant>) -> Option<VerifiedFill> {
        self.verified_grant.take_if(|(verified, _)| **verified != *grant);
        if self.verified_grant.is_none() {
            let fill = verify_fill(&context.coordinator_public_key, phone, grant).ok()?;
            self.verified_grant = Some((Box::new(grant.clone()), fill));
        }
        self.verified_grant.as_ref().map(|&(_, fill)| fill)
    }

    fn record_ack(&mut self, sequence: u64, is_full: bool, holdings: &[Holding]) {
        self.recorded_sequence = sequence;
        if is_full {
            self.recorded_counts.fill(0);
        }
        for holding in holdings {
            self.recorded_counts[holding.content.0 as usize] = count_held_pieces(holding) as u16;
        }
    }
}

pub(crate) fn count_held_pieces(holding: &Holding) -> u64 {
    u64::from(holding.prefix_length) - holding.retracted.len() as u64
}

impl PhoneNode {
    pub(super) fn poll_placement(&mut self, now: Timestamp, runtime: &mut Runtime) {
        let Some(process) = &self.process else { return };
        let (connection, mut outputs) = (process.connection, Vec::new());
        self.placement.machine.set_connected_planner(process.phone.get_connected_planner());
        self.placement.machine.poll_outputs(now, &mut outputs);
        for output in outputs {
            let driver = &mut self.placement;
            match output {
                PlacementOutput::Send { replica, message } => self.send_to_replica(now, replica, message, runtime),
                PlacementOutput::Download(batch) => self.start_fill(now, connection, batch, None, runtime),
                PlacementOutput::Store(batch, received) => {
                    let wrong_pieces = find_wrong_pieces(runtime.context, &batch, &received);
                    self.start_fill(now, connection, batch, Some(wrong_pieces), runtime);
                }
                PlacementOutput::Radio(command) => runtime.radio_commands.push((self.id, command)),
                PlacementOutput::Evict(lengths) => {
                    lengths.into_iter().for_each(|(content, length)| driver.cache.set_prefix_length(content, length));
                }
                PlacementOutput::Retire(ranges) => {
                    self.call_phone(now, runtime, |phone, outputs| phone.set_retired_contents(&ranges, outputs));
                }
                PlacementOutput::Recorded { sequence, is_full, holdings, .. } => {
                    driver.measure_placement_times(to_seconds(now), &holdings, runtime);
                    driver.record_ack(sequence, is_full, &holdings)
                }
            }
        }
        self.schedule_timeout(self.placement.machine.next_timeout(), runtime);
    }

    pub(super) fn pass_radio_event_to_placement(
        &mut self,
        now: Timestamp,
        event: RadioEvent<'_>,
        runtime: &mut Runtime,
    ) {
        if let RadioEvent::Frame { frame, .. } = event {
            if !self.placement.machine.is_collecting() {
                return;
            }
            let Context { parameters, payload_geometry, .. } = runtime.context;
            self.placement.received_bytes +=
                frame.len() as u64 + u64::from(parameters.geometry.symbol_bytes - payload_geometry.symbol_bytes);
        }
        if self.placement.machine.handle_radio_event(event) {
            self.poll_placement(now, runtime);
        }
    }

    /// Applies [`xorcast_workload::Workload::get_fill_setting`].
    pub(super) fn update_fill_setting(&mut self, now: Timestamp, runtime: &mut Runtime) {
        let Context { workload, parameters, .. } = runtime.context;
        let setting = workload.get_fill_setting(self.index, parameters.scheme, self.has_consent, to_seconds(now));
        self.placement.machine.set_fill_allowed(setting.is_allowed);
        self.placement.machine.set_fill_fraction(now, setting.fill_fraction);
        if self.pause_backlog.is_none() {
            self.poll_placement(now, runtime);
        }
    }

    pub(super) fn start_scrub(&mut self, now: Timestamp, connection: ConnectionId, runtime: &mut Runtime) {
        if !std::mem::replace(&mut self.placement.is_scrubbing, true) {
            let end = now + Duration::from_secs_f64(self.placement.config.quota_bytes as f64 / SCRUB_BYTES_PER_SECOND);
            runtime
                .mailbox
                .push(end, Message::Phone(self.id, PhoneInput::Process(connection, ProcessInput::ScrubEnded)));
        }
    }

    pub(super) fn finish_scrub(&mut self, now: Timestamp, runtime: &mut Runtime) {
        let driver = &mut self.placement;
        driver.is_scrubbing = false;
        driver.cache.scrub_pieces();
        for holding in driver.cache.list_holdings().iter().filter(|holding| !holding.retracted.is_empty()) {
            driver.machine.retract_pieces(holding.content, &holding.retracted);
        }
        self.poll_placement(now, runtime);
    }

    fn start_fill(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        batch: DownloadBatch,
        wrong_pieces: Option<Vec<PieceIndex>>,
        runtime: &mut Runtime,
    ) {
        // A replica has sent the proof with one of its polls.
        if wrong_pieces.as_ref().is_some_and(Vec::is_empty) {
            self.placement.open_fill = Some(OpenFill { batch, wrong_pieces });
            let input = PhoneInput::Process(connection, ProcessInput::FillEnded { piece_count: 0, has_failed: false });
            return runtime.mailbox.push(now + STORE_DURATION, Message::Phone(self.id, input));
        }
        let fill =
            batch.fill_grant.as_ref().and_then(|grant| self.placement.verify_grant(runtime.context, self.id, grant));
        let batch_count = batch.count_pieces();
        let batch_bytes = u64::from(batch_count) * runtime.context.parameters.geometry.piece_bytes();
        let signature_bytes = batch_bytes.div_ceil(VERIFIED_CHUNK_BYTES) * FILL_HEADER_BYTES;
        let (piece_count, header_bytes) = match wrong_pieces.as_deref() {
            None => (batch_count, signature_bytes),
            Some(_) => (0, 2 * signature_bytes + u64::from(batch_count) * DIGEST_BYTES),
        };
        self.placement.open_fill = Some(OpenFill { batch, wrong_pieces });
        let channel = self.process.as_ref().and_then(|process| process.phone.get_channel());
        let origin_count = runtime.context.workload.scenario.origin_count.into();
        let first_origin = xorcast_proto::list_origins(self.id, channel, origin_count)[0];
        match fill.map(|fill| fill.with_channel(channel)) {
            Some(fill) => runtime.send_to_origin(
                now,
                self.id,
                ((first_origin + self.placement.failure_count) % origin_count) as u8,
                OriginInput::Fill { connection, fill, piece_count, header_bytes },
            ),
            None => self.finish_fill(now, 0, true, runtime),
        }
    }

    pub(super) fn finish_fill(&mut self, now: Timestamp, piece_count: u32, has_failed: bool, runtime: &mut Runtime) {
        let driver = &mut self.placement;
        let Some(OpenFill { batch, wrong_pieces }) = driver.open_fill.take() else { return };
        let is_verified = !has_failed && wrong_pieces.as_ref().is_some_and(Vec::is_empty);
        let piece_count = if is_verified { batch.count_pieces() } else { piece_count };
        driver.cache.store_pieces(&batch, piece_count);
        match wrong_pieces {
            Some(_) if has_failed => driver.machine.finish_store(now, 0, &[], true),
            Some(wrong_pieces) => driver.machine.finish_store(now, piece_count, &wrong_pieces, false),
            None => driver.machine.finish_download(now, piece_count, has_failed),
        }
        driver.failure_count += usize::from(has_failed);
        self.poll_placement(now, runtime);
    }
}
