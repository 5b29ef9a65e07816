//! The driver of a phone's placement state machine. Fills during the match pass through the origin's rate limiter.

use std::sync::Arc;
use std::time::Duration;

use xorcast_control::Command;
use xorcast_origin_core::{ConnectionId, verify_fill};
use xorcast_phone_core::placement::{DownloadBatch, Placement, PlacementConfig, PlacementOutput};
use xorcast_proto::{Assignment, CoordinatorMessage, Holding, PhoneMessage, ReplicaIndex, Timestamp};

use super::PhoneNode;
use super::cache::Cache;
use crate::cell::Runtime;
use crate::context::Context;
use crate::message::{Message, OriginInput, PhoneInput, ProcessInput};

/// The speed at which a phone reads and verifies its whole cache.
const SCRUB_BYTES_PER_SECOND: f64 = 300e6;

pub(crate) struct PlacementDriver {
    config: PlacementConfig,
    pub(super) machine: Placement,
    pub(super) cache: Arc<Cache>,
    open_fill: Option<DownloadBatch>,
    fill_origin: u8,
    is_scrubbing: bool,
    /// Pieces in the acknowledged reports, indexed by content ID.
    recorded_counts: Vec<u16>,
    /// The sequence number of the last acknowledged report.
    pub recorded_sequence: u64,
}

impl PlacementDriver {
    /// Runs the whole fill of `assignment` at once. The caller applies the returned reports to the replicated state.
    pub fn new(
        context: &Context,
        phone: &xorcast_workload::Phone,
        assignment: Assignment,
        seed: u64,
    ) -> (Self, Vec<Command>) {
        let config = PlacementConfig {
            ticket_cell: phone.ticket_cell,
            quota_bytes: phone.storage_bytes,
            piece_bytes: context.parameters.geometry.piece_bytes(),
            fill_fraction: phone.fill_fraction,
            seed,
        };
        let mut driver = Self {
            config,
            machine: Placement::new(config, []),
            cache: Arc::new(Cache::new(context.library.clone())),
            open_fill: None,
            fill_origin: 0,
            is_scrubbing: false,
            recorded_counts: vec![0; context.library.versions.len()],
            recorded_sequence: 0,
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
                        driver.machine.handle_message(now, replica, CoordinatorMessage::PlacementRecorded { sequence });
                    }
                    PlacementOutput::Send { .. } => {
                        let assignment = assignment.take().expect("a fill without faults enrols once");
                        driver.machine.handle_message(now, replica, CoordinatorMessage::Assignment(assignment));
                    }
                    PlacementOutput::Download(batch) => {
                        driver.cache.store_pieces(&batch, batch.count_pieces());
                        driver.machine.finish_download(now, batch.count_pieces(), false);
                    }
                    PlacementOutput::Recorded { sequence, is_full, holdings, .. } => {
                        driver.record_ack(sequence, is_full, &holdings)
                    }
                    PlacementOutput::Evict(_) => unreachable!("the cache was empty"),
                }
            }
            driver.machine.poll_outputs(now, &mut outputs);
        }
        driver.machine.set_replica_connected(replica, false);
        (driver, reports)
    }

    /// Discards what a crash loses.
    pub fn reset(&mut self) {
        self.machine = Placement::new(self.config, self.cache.list_holdings());
        (self.open_fill, self.is_scrubbing) = (None, false);
    }

    pub fn count_recorded_pieces(&self) -> u64 {
        self.recorded_counts.iter().map(|&count| u64::from(count)).sum()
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
        self.placement.machine.poll_outputs(now, &mut outputs);
        for output in outputs {
            let driver = &mut self.placement;
            match output {
                PlacementOutput::Send { replica, message } => self.send_to_replica(now, replica, message, runtime),
                PlacementOutput::Download(batch) => self.start_fill(now, connection, batch, runtime),
                PlacementOutput::Evict(lengths) => {
                    lengths.into_iter().for_each(|(content, length)| driver.cache.set_prefix_length(content, length));
                }
                PlacementOutput::Recorded { sequence, is_full, holdings, .. } => {
                    driver.record_ack(sequence, is_full, &holdings)
                }
            }
        }
        self.schedule_timeout(self.placement.machine.next_timeout(), runtime);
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

    fn start_fill(&mut self, now: Timestamp, connection: ConnectionId, batch: DownloadBatch, runtime: &mut Runtime) {
        let batch = self.placement.open_fill.insert(batch);
        let (key, piece_count) = (&runtime.context.coordinator_public_key, batch.count_pieces());
        match batch.fill_grant.as_ref().and_then(|grant| verify_fill(key, self.id, grant).ok()) {
            Some(fill) => runtime.send_to_origin(
                now,
                self.placement.fill_origin,
                OriginInput::Fill { connection, fill, piece_count },
            ),
            None => self.finish_fill(now, 0, true, runtime),
        }
    }

    pub(super) fn finish_fill(&mut self, now: Timestamp, piece_count: u32, has_failed: bool, runtime: &mut Runtime) {
        let driver = &mut self.placement;
        let Some(batch) = driver.open_fill.take() else { return };
        driver.cache.store_pieces(&batch, piece_count);
        driver.machine.finish_download(now, piece_count, has_failed);
        driver.fill_origin =
            (driver.fill_origin + u8::from(has_failed)) % runtime.context.workload.scenario.origin_count;
        self.poll_placement(now, runtime);
    }
}
