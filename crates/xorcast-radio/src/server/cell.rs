//! Runs one cell's bus in real time, and batches each receiver's events into few writes.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc};
use xorcast_net::{RecordLog, get_timestamp, sleep_until};
use xorcast_proto::{CellId, PhoneId, Timestamp};

use super::traffic_log::{TrafficCounters, UnixTime};
use crate::event_batch::append_event;
use crate::{Bus, BusConfig, BusSink, CellStatistics, FrameRecord, RadioCommand, RadioEvent, Station};

/// The shortest sleep of the timer, which otherwise wakes only to flush or to deliver a confirmation.
const MIN_SLEEP: Duration = Duration::from_micros(200);
/// Each receiver's frames are written at this interval, or when they fill [`CHUNK_BYTES`]. The planner expects
/// receivers to have a round's frames 60 ms after its end.
const FLUSH_INTERVAL: Duration = Duration::from_millis(40);
/// A real radio does not delay frames, and a delay adds to the startup time. A receiver that has changed its
/// subscriptions within [`STARTUP_PERIOD`] therefore gets its frames at this interval.
const STARTUP_FLUSH_INTERVAL: Duration = Duration::from_millis(4);
const STARTUP_PERIOD: Duration = Duration::from_millis(1000);
/// At high rates the timer also wakes after this many bits of airtime, so that chunks are written while in cache.
const MAX_BITS_PER_WAKEUP: f64 = 4e6;
const CHUNK_BYTES: usize = 120 << 10;

/// Chunks of event records on their way to one connection.
pub(super) type ChunkSender = mpsc::Sender<Vec<u8>>;

pub(super) struct Logs {
    pub frames: Option<RecordLog>,
    pub senders: Option<RecordLog>,
    pub traffic: Option<RecordLog>,
}

struct Outbox {
    records: Vec<u8>,
    previous_chunk_bytes: usize,
    connection: ChunkSender,
    /// Frame bytes that the phone has sent and that are not in the log.
    sent_bytes: u64,
}

impl Outbox {
    fn log_sent_bytes(&mut self, phone: PhoneId, logs: &Logs) {
        if let (sent_bytes @ 1.., Some(log)) = (std::mem::take(&mut self.sent_bytes), &logs.senders) {
            log.append(format_args!("{phone},{sent_bytes}"));
        }
    }

    fn flush_records(&mut self, statistics: &mut CellStatistics) {
        self.previous_chunk_bytes = self.records.len();
        if let Err(mpsc::error::TrySendError::Full(chunk)) = self.connection.try_send(std::mem::take(&mut self.records))
        {
            statistics.overrun_bytes += chunk.len() as u64;
        }
    }
}

struct Outboxes {
    by_phone: FxHashMap<PhoneId, Outbox>,
    /// Includes every phone whose outbox is not empty.
    unflushed_phones: Vec<PhoneId>,
    /// The end of each [`STARTUP_PERIOD`], for each phone that is in one.
    starting_phones: Vec<(Timestamp, PhoneId)>,
    statistics: CellStatistics,
    traffic: TrafficCounters,
    logs: Arc<Logs>,
}

impl BusSink for Outboxes {
    fn deliver_event(&mut self, _time: Timestamp, receiver: PhoneId, event: RadioEvent<'_>) {
        let Some(outbox) = self.by_phone.get_mut(&receiver) else { return };
        if outbox.records.is_empty() {
            self.unflushed_phones.push(receiver);
            outbox.records.reserve(outbox.previous_chunk_bytes.next_power_of_two());
        }
        append_event(&mut outbox.records, event);
        if outbox.records.len() >= CHUNK_BYTES || !matches!(event, RadioEvent::Frame { .. }) {
            outbox.flush_records(&mut self.statistics);
        }
    }

    fn record_frame(&mut self, record: FrameRecord) {
        let FrameRecord { started_at, sender, frame_bytes, clip_count, receiver_count } = record;
        self.statistics.frame_count += 1;
        self.statistics.frame_bytes += u64::from(frame_bytes);
        if let Some(outbox) = self.by_phone.get_mut(&sender) {
            outbox.sent_bytes += u64::from(frame_bytes);
        }
        let cell = self.statistics.cell;
        if let Some(log) = &self.logs.traffic {
            self.traffic.add_frame(cell, &record, log);
        }
        if let Some(log) = &self.logs.frames {
            let time_s = UnixTime(started_at);
            log.append(format_args!("{time_s},{cell},{sender},{frame_bytes},{clip_count},{receiver_count}"));
        }
    }
}

impl Outboxes {
    fn remove_outbox(&mut self, phone: PhoneId) {
        if let Some(mut outbox) = self.by_phone.remove(&phone) {
            outbox.log_sent_bytes(phone, &self.logs);
        }
    }

    /// Flushes the starting phones' outboxes, or all of them.
    fn flush_outboxes(&mut self, now: Timestamp, includes_all: bool) {
        self.starting_phones.retain(|&(end, _)| end > now);
        let other_count = if includes_all { self.unflushed_phones.len() } else { 0 };
        for phone in
            self.starting_phones.iter().map(|&(_, phone)| phone).chain(self.unflushed_phones.drain(..other_count))
        {
            if let Some(outbox) = self.by_phone.get_mut(&phone).filter(|outbox| !outbox.records.is_empty()) {
                outbox.flush_records(&mut self.statistics);
            }
        }
    }
}

struct CellState {
    bus: Bus,
    outboxes: Outboxes,
    /// The bus had no timeout when the timer last ran.
    is_bus_idle: bool,
}

pub(super) struct Cell {
    pub id: CellId,
    state: Mutex<CellState>,
    timer_wakeup: Notify,
    max_sleep: Duration,
}

impl Cell {
    pub fn new(id: CellId, config: BusConfig, logs: Arc<Logs>) -> Self {
        let statistics = CellStatistics { cell: id, ..CellStatistics::default() };
        let outboxes = Outboxes {
            by_phone: FxHashMap::default(),
            unflushed_phones: Vec::new(),
            starting_phones: Vec::new(),
            statistics,
            traffic: TrafficCounters::default(),
            logs,
        };
        let state = Mutex::new(CellState { bus: Bus::new(config), outboxes, is_bus_idle: true });
        let max_sleep = Duration::from_micros((MAX_BITS_PER_WAKEUP / config.mbit_s) as u64);
        Self { id, state, timer_wakeup: Notify::new(), max_sleep }
    }

    fn lock_state(&self) -> MutexGuard<'_, CellState> {
        self.state.lock().expect("no holder of the cell panics")
    }

    /// Advances the bus to the current time, which it also returns.
    fn lock_current_state(&self) -> (MutexGuard<'_, CellState>, Timestamp) {
        let mut guard = self.lock_state();
        let (state, now) = (&mut *guard, get_timestamp());
        state.bus.advance_time(now, &mut state.outboxes);
        (guard, now)
    }

    pub async fn run_timer(&self) {
        let mut next_flush_at = Timestamp::default();
        loop {
            let timeout = {
                let (mut state, now) = self.lock_current_state();
                let is_flush_due = now >= next_flush_at;
                state.outboxes.flush_outboxes(now, is_flush_due);
                if is_flush_due {
                    next_flush_at = now + FLUSH_INTERVAL;
                }
                let interval =
                    if state.outboxes.starting_phones.is_empty() { FLUSH_INTERVAL } else { STARTUP_FLUSH_INTERVAL };
                state.is_bus_idle = state.bus.next_timeout().is_none();
                let has_work = !state.is_bus_idle || !state.outboxes.unflushed_phones.is_empty();
                let confirmation_at = state.bus.estimate_next_confirmation().unwrap_or(next_flush_at);
                has_work.then(|| {
                    confirmation_at.min(next_flush_at).min(now + self.max_sleep.min(interval)).max(now + MIN_SLEEP)
                })
            };
            tokio::select! {
                () = sleep_until(timeout) => {}
                () = self.timer_wakeup.notified() => {}
            }
        }
    }

    pub fn update_bus(&self, update: impl FnOnce(&mut Bus, Timestamp)) {
        let (mut state, now) = self.lock_current_state();
        update(&mut state.bus, now);
        self.timer_wakeup.notify_one();
    }

    pub fn handle_command(&self, phone: PhoneId, command: RadioCommand) {
        if matches!(&command, RadioCommand::Subscribe(contents) if !contents.is_empty()) {
            let starting_phones = &mut self.lock_state().outboxes.starting_phones;
            starting_phones.retain(|&(_, other)| other != phone);
            starting_phones.push((get_timestamp() + STARTUP_PERIOD, phone));
        }
        let RadioCommand::Transmit { confirmation, .. } = command else {
            return self.update_bus(|bus, now| bus.handle_command(now, phone, command));
        };
        let mut state = self.lock_state();
        state.bus.handle_command(get_timestamp(), phone, command);
        if std::mem::take(&mut state.is_bus_idle) || confirmation.is_some() {
            self.timer_wakeup.notify_one();
        }
    }

    /// Replaces any earlier connection of `phone`.
    pub fn attach_phone(&self, phone: PhoneId, connection: ChunkSender) {
        let (mut state, now) = self.lock_current_state();
        state.bus.detach_phone(now, phone);
        state.bus.attach_phone(phone, Station::default());
        let outbox = Outbox { records: Vec::new(), previous_chunk_bytes: 0, connection, sent_bytes: 0 };
        state.outboxes.remove_outbox(phone);
        state.outboxes.by_phone.insert(phone, outbox);
    }

    /// Does nothing if another connection has replaced `connection`.
    pub fn detach_phone(&self, phone: PhoneId, connection: &ChunkSender) {
        let (mut state, now) = self.lock_current_state();
        if state.outboxes.by_phone.get(&phone).is_some_and(|outbox| outbox.connection.same_channel(connection)) {
            state.outboxes.remove_outbox(phone);
            state.bus.detach_phone(now, phone);
            self.timer_wakeup.notify_one();
        }
    }

    /// Also brings the sender and traffic logs up to date.
    pub fn get_statistics(&self) -> CellStatistics {
        let (mut state, _) = self.lock_current_state();
        let Outboxes { by_phone, traffic, logs, .. } = &mut state.outboxes;
        logs.traffic.iter().for_each(|log| traffic.flush_rows(self.id, log));
        by_phone.iter_mut().for_each(|(&phone, outbox)| outbox.log_sent_bytes(phone, logs));
        CellStatistics { phone_count: state.outboxes.by_phone.len() as u32, ..state.outboxes.statistics }
    }
}
