//! The driver of the placement state machine.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use xorcast_net::{generate_random_bytes, get_timestamp};
use xorcast_phone_core::placement::{Placement, PlacementConfig, PlacementOutput};
use xorcast_phone_core::{Output, Storage};
use xorcast_proto::{FillReport, PhoneMessage, Timestamp};
use xorcast_radio::EventBatch;

use super::Driver;
use super::fill::{BatchProgress, CacheOperation};
use super::scrubber::{FirstScrub, ScrubState};
use crate::buffer::check_fill_buffer_space;
use crate::files::clone_error;
use crate::storage::DiskStorage;
use crate::{FillError, PhoneOptions, PlacementRecord};

const RETIREMENT_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct PlacementState {
    machine: Placement,
    pub scrub: ScrubState,
    /// Bytes of the current download, which the state machine does not count yet.
    uncommitted_bytes: u64,
    queued_eviction_count: usize,
    /// The error of the last free-space check for a radio buffer, until the status has it.
    buffer_error: Arc<Mutex<Option<FillError>>>,
    cache_operations: mpsc::UnboundedSender<CacheOperation>,
    records: Option<mpsc::UnboundedSender<PlacementRecord>>,
}

impl PlacementState {
    pub fn new(
        options: &PhoneOptions,
        storage: Arc<DiskStorage>,
        cache_operations: mpsc::UnboundedSender<CacheOperation>,
    ) -> Self {
        let config = PlacementConfig {
            ticket_cell: options.ticket_cell,
            quota_bytes: options.quota_bytes,
            piece_bytes: options.cluster.venue.geometry.piece_bytes(),
            payload_geometry: options.cluster.venue.geometry,
            fill_fraction: options.fill_fraction,
            random_state: u64::from_le_bytes(generate_random_bytes()),
        };
        let (holdings, cached_role) = (storage.cache.list_holdings(), storage.cache.get_role());
        let mut scrub = ScrubState::default();
        if storage.cache.is_truncated() {
            scrub.first_scrub = FirstScrub::Running;
            storage.scrub_due.notify_one();
        }
        // A crash has interrupted an eviction.
        let is_evicting =
            storage.cache.has_unused_slots() && cache_operations.send(CacheOperation::Evict(Vec::new())).is_ok();
        let (directory, min_free_bytes) = (options.data_directory.clone(), options.min_free_bytes);
        let buffer_error = Arc::new(Mutex::new(None));
        let shared_error = buffer_error.clone();
        let create_buffer = move |byte_count| {
            check_fill_buffer_space(&directory, byte_count, min_free_bytes)
                .inspect_err(|error| *shared_error.lock() = Some(clone_error(error).into()))?;
            storage.create_buffer(byte_count)
        };
        let mut machine = Placement::new(config, holdings, Box::new(create_buffer));
        machine.set_cached_role(cached_role);
        machine.set_fill_allowed(false);
        Self {
            machine,
            scrub,
            uncommitted_bytes: 0,
            queued_eviction_count: usize::from(is_evicting),
            buffer_error,
            cache_operations,
            records: options.placement_records.clone(),
        }
    }
}

impl Driver {
    /// Passes an input to the placement state machine, and dispatches its outputs.
    pub fn update_placement(&self, input: impl FnOnce(&mut Placement, Timestamp)) {
        // After a suspension, a message can be read before the detector's timer fires.
        self.detect_suspension();
        self.update_placement_state(|state, now| input(&mut state.machine, now));
    }

    pub(super) fn pass_radio_events_to_placement(&self, events: &EventBatch) {
        let (_limit, mut state) = (self.wait_limit.enter(), self.placement.lock());
        let is_poll_due = events.iter().filter(|&event| state.machine.handle_radio_event(event)).count() > 0;
        drop(state);
        if is_poll_due {
            self.update_placement(|_, _| {});
        }
    }

    fn update_placement_state(&self, update: impl FnOnce(&mut PlacementState, Timestamp)) {
        let _limit = self.wait_limit.enter();
        let state = &mut *self.placement.lock();
        let now = get_timestamp();
        update(state, now);
        if let Some(error) = state.buffer_error.lock().take() {
            self.update_status(|status| _ = status.fill_error.get_or_insert(error));
        }
        if state.scrub.first_scrub == FirstScrub::Running {
            return;
        }
        if let Some(assignment) = state.machine.peek_assignment() {
            // An eviction waits for a majority, and no frame may be decoded with pieces of another clip until then.
            for entry in &assignment.entries {
                self.storage.cache.verify_encoding(entry.layout.content, &entry.encoding_hash);
            }
            state.machine.discard_contents(&self.storage.cache.find_conflicts(assignment));
        }
        let mut outputs = Vec::new();
        state.machine.set_connected_planner(self.delivery.lock().machine.get_connected_planner());
        state.machine.poll_outputs(now, &mut outputs);
        for output in outputs {
            match output {
                PlacementOutput::Send { replica, message } => {
                    self.delivery.lock().send_placement_message(replica, &message);
                    if let PhoneMessage::Fill(FillReport::Missing { content, pieces }) = message
                        && let Some(range) = state.machine.find_missing_range(content).filter(|_| !pieces.is_empty())
                    {
                        self.prefetch_proof(replica, range);
                    }
                }
                PlacementOutput::Download(batch) => _ = state.cache_operations.send(CacheOperation::Fill(batch, None)),
                PlacementOutput::Store(batch, received) => {
                    _ = state.cache_operations.send(CacheOperation::Fill(batch, Some(received)));
                }
                PlacementOutput::Radio(command) => {
                    self.update_delivery(|_, _, outputs| outputs.push(Output::Radio(command)))
                }
                PlacementOutput::Evict(lengths) => {
                    state.queued_eviction_count += 1;
                    _ = state.cache_operations.send(CacheOperation::Evict(lengths));
                }
                PlacementOutput::Retire(ranges) => {
                    self.update_delivery(|delivery, _, outputs| delivery.set_retired_contents(&ranges, outputs));
                }
                PlacementOutput::Recorded { role, sequence, is_full, holdings, is_confirmed } => {
                    let record = PlacementRecord { role, sequence, is_full, holdings, is_confirmed };
                    _ = state.records.as_ref().map(|records| records.send(record));
                }
            }
        }
        if state.machine.needs_replica() && !self.is_suspended.load(std::sync::atomic::Ordering::Relaxed) {
            self.connection_demands.send_replace(());
        }
        self.placement_timer.schedule_timeout(state.machine.next_timeout());
        self.update_status(|status| {
            status.fill = state.machine.get_progress();
            status.fill.stored_bytes += state.uncommitted_bytes;
            status.fill.is_complete &= state.queued_eviction_count == 0;
        });
    }

    /// Counts stored bytes of the current download. Returns whether the download may continue.
    pub(super) fn record_fill_progress(&self, byte_count: u64) -> bool {
        let mut state = self.placement.lock();
        state.uncommitted_bytes += byte_count;
        self.update_status(|status| status.fill.stored_bytes += byte_count);
        state.machine.is_download_permitted()
    }

    pub(super) async fn wait_for_due_retirement(&self) {
        while !self.placement.lock().machine.is_retirement_due() {
            tokio::time::sleep(RETIREMENT_POLL_INTERVAL).await;
        }
    }

    pub(super) fn finish_batch(&self, is_from_radio: bool, progress: BatchProgress, has_failed: bool) {
        self.update_placement_state(|state, now| {
            state.uncommitted_bytes = 0;
            match is_from_radio {
                true => state.machine.finish_store(now, progress.stored_count, &progress.wrong_pieces, has_failed),
                false => state.machine.finish_download(now, progress.stored_count, has_failed),
            }
            self.retract_damaged_pieces(&mut state.machine);
        });
    }

    /// Starts to evict `contents` without a majority's record. Returns whether the cache has none of their pieces.
    pub(super) fn evict_expired_contents(&self, contents: &[xorcast_proto::ContentId]) -> bool {
        let mut is_evicted = false;
        self.update_placement_state(|state, _| {
            if state.scrub.first_scrub != FirstScrub::Running
                && state.queued_eviction_count == 0
                && state.machine.expire_contents(contents)
            {
                is_evicted = contents.iter().all(|&content| self.storage.cache.get_prefix_length(content) == 0);
                if !is_evicted {
                    state.queued_eviction_count += 1;
                    let lengths = contents.iter().map(|&content| (content, 0)).collect();
                    _ = state.cache_operations.send(CacheOperation::Evict(lengths));
                }
            }
        });
        is_evicted
    }

    pub(super) fn finish_eviction(&self) {
        self.update_placement_state(|state, _| state.queued_eviction_count -= 1);
    }

    fn retract_damaged_pieces(&self, placement: &mut Placement) {
        for holding in self.storage.cache.list_holdings() {
            placement.retract_pieces(holding.content, &holding.retracted);
        }
    }

    pub(super) async fn run_placement_timer(self: Arc<Self>) {
        loop {
            self.placement_timer.wait_for_timeout().await;
            self.update_placement(|_, _| {});
        }
    }

    pub(super) fn finish_scrub(&self) {
        self.update_placement_state(|state, _| {
            state.scrub.first_scrub = FirstScrub::Complete;
            self.retract_damaged_pieces(&mut state.machine);
        });
    }
}
