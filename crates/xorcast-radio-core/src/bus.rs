//! One cell's broadcast domain, without I/O.
//!
//! All senders share one FIFO queue. A frame goes on air when the previous one ends, and is delivered when it ends
//! itself. Airtime is accounted in nanoseconds from the times at which frames were queued, so calling
//! [`Bus::advance`] late delays deliveries but loses no airtime. Call `advance(now)` before any other method that
//! takes `now`, except that a [`RadioCommand::Transmit`] needs no such call.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_proto::timing::FRAME_LIFETIME;
use xorcast_proto::{ContentId, FrameHeader, PhoneId, Timestamp};

use crate::loss::{LossModel, LossState};
use crate::piece_filter::PieceFilter;
use crate::{BatchedFrame, ConfirmationId, FrameBatch, MAX_SUBSCRIPTIONS, RadioCommand, RadioEvent, TransmitOutcome};

/// A batch that would make the queue longer than this is dropped at once.
pub const MAX_QUEUE_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BusConfig {
    /// Shared by all senders; frame headers count. 0 is an outage.
    pub mbit_s: f64,
    /// Mean frame loss of each receiver, from 0 to 1.
    pub loss: f64,
    /// Mean length of a loss burst; 1 means independent losses.
    pub loss_burst_frames: f64,
    /// Airtime lost at each change of sender.
    pub turnaround: Duration,
    /// Charges and records every payload as this long. The simulator uses it with shrunken symbols.
    pub nominal_payload_bytes: Option<u32>,
    pub seed: u64,
}

/// One frame that went on air.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameRecord {
    pub started_at: Timestamp,
    pub sender: PhoneId,
    /// The charged length, header included.
    pub frame_bytes: u32,
    pub clip_count: u8,
    /// Subscribers other than the sender that the frame reached after loss.
    pub receiver_count: u32,
}

/// Receives the outputs of [`Bus::advance`]. It is a callback so that receivers can borrow the queued frame.
pub trait BusSink {
    /// `time` is when the frame ended, or when the confirmed batch's last frame ended or was dropped.
    fn deliver_event(&mut self, time: Timestamp, receiver: PhoneId, event: RadioEvent<'_>);
    fn record_frame(&mut self, _record: FrameRecord) {}
    /// Receives every frame, whether or not it has receivers. A real radio uses the bus to pace its transmissions.
    fn forward_frame(&mut self, _frame: BatchedFrame<'_>) {}
}

/// A phone's receiver. It moves from one cell's bus to another with its subscriptions and its own loss.
#[derive(Clone, Debug, Default)]
pub struct Station {
    subscriptions: Vec<ContentId>,
    loss_override: Option<LossModel>,
    loss_state: LossState,
}

struct QueuedBatch {
    sender: PhoneId,
    queued_at_ns: u64,
    frames: FrameBatch,
    /// Offset in `frames` of the first frame not yet sent.
    offset: usize,
    confirmation: Option<ConfirmationId>,
}

impl QueuedBatch {
    fn count_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.frames.byte_count()
    }
}

/// What happens next to the batch at the head of the queue.
enum Step<'a> {
    Send { frame: BatchedFrame<'a>, header: FrameHeader, charged_bytes: u32, start_ns: u64, next_offset: usize },
    Finish(TransmitOutcome),
}

struct Receivers {
    stations: FxHashMap<PhoneId, Station>,
    subscribers: FxHashMap<ContentId, Vec<PhoneId>>,
    piece_filter: PieceFilter,
    loss_model: LossModel,
    frame_sequence: u64,
    rng: fastrand::Rng,
}

pub struct Bus {
    config: BusConfig,
    receivers: Receivers,
    queue: VecDeque<QueuedBatch>,
    queue_bytes: usize,
    /// Confirmations of the batches that did not fit the queue.
    overflows: Vec<(Timestamp, PhoneId, ConfirmationId)>,
    idle_since_ns: u64,
    last_sender: Option<PhoneId>,
}

impl Bus {
    pub fn new(config: BusConfig) -> Self {
        let receivers = Receivers {
            stations: FxHashMap::default(),
            subscribers: FxHashMap::default(),
            piece_filter: PieceFilter::default(),
            loss_model: LossModel::new(config.loss, config.loss_burst_frames),
            frame_sequence: 0,
            rng: fastrand::Rng::with_seed(config.seed),
        };
        let (queue, overflows) = (VecDeque::new(), Vec::new());
        Self { config, receivers, queue, queue_bytes: 0, overflows, idle_since_ns: 0, last_sender: None }
    }

    /// Adds a phone with `Station::default()`, or with the station that another bus returned.
    /// The caller gives the phone its [`RadioEvent::Cell`].
    pub fn attach_phone(&mut self, phone: PhoneId, mut station: Station) {
        let subscriptions = std::mem::take(&mut station.subscriptions);
        self.receivers.replace_subscriptions(phone, Vec::new());
        self.receivers.stations.insert(phone, Station { loss_state: LossState::default(), ..station });
        self.receivers.replace_subscriptions(phone, subscriptions);
    }

    /// Removes a phone that moves, crashes or disconnects, and discards its queued frames.
    pub fn detach_phone(&mut self, now: Timestamp, phone: PhoneId) -> Option<Station> {
        self.purge_frames(now, phone);
        self.receivers.piece_filter.remove_phone(phone);
        let subscriptions = self.receivers.replace_subscriptions(phone, Vec::new());
        self.receivers.stations.remove(&phone).map(|station| Station { subscriptions, ..station })
    }

    /// Commands of a phone that is not attached are ignored.
    pub fn handle_command(&mut self, now: Timestamp, phone: PhoneId, command: RadioCommand) {
        match command {
            RadioCommand::Subscribe(contents) => drop(self.receivers.replace_subscriptions(phone, contents)),
            _ if !self.receivers.stations.contains_key(&phone) => {}
            RadioCommand::SubscribePieces { content, pieces } => {
                self.receivers.piece_filter.set_pieces(phone, content, pieces)
            }
            RadioCommand::Transmit { frames, confirmation } => {
                let batch =
                    QueuedBatch { sender: phone, queued_at_ns: to_nanoseconds(now), frames, offset: 0, confirmation };
                if self.queue_bytes + batch.count_memory_bytes() > MAX_QUEUE_BYTES {
                    self.overflows.extend(confirmation.map(|id| (now, phone, id)));
                } else {
                    self.queue_bytes += batch.count_memory_bytes();
                    self.queue.push_back(batch);
                }
            }
            RadioCommand::Purge => self.purge_frames(now, phone),
        }
    }

    /// A frame that is on air starts again at the new rate.
    pub fn set_rate(&mut self, now: Timestamp, mbit_s: f64) {
        self.config.mbit_s = mbit_s;
        self.idle_since_ns = self.idle_since_ns.max(to_nanoseconds(now));
    }

    /// Sets the mean loss of the receivers that have none of their own.
    pub fn set_loss(&mut self, loss: f64) {
        self.receivers.loss_model = LossModel::new(loss, self.config.loss_burst_frames);
    }

    /// Sets one attached receiver's mean loss.
    pub fn set_phone_loss(&mut self, phone: PhoneId, loss: f64) {
        if let Some(station) = self.receivers.stations.get_mut(&phone) {
            station.loss_override = Some(LossModel::new(loss, self.config.loss_burst_frames));
        }
    }

    /// Returns when the next frame ends or expires; `None` while the queue is empty.
    pub fn next_timeout(&self) -> Option<Timestamp> {
        let overflow_time = self.overflows.first().map(|&(time, ..)| time);
        overflow_time.or_else(|| self.queue.front().map(|batch| to_timestamp(self.plan_step(batch).0)))
    }

    /// Returns about when the next confirmation is due, if no frame is dropped and turnaround takes no time.
    pub fn estimate_next_confirmation(&self) -> Option<Timestamp> {
        let mut end_ns = self.idle_since_ns;
        self.queue.iter().find_map(|batch| {
            let airtime_ns = self.compute_airtime_ns((batch.frames.byte_count() - batch.offset) as u32);
            end_ns = end_ns.max(batch.queued_at_ns).saturating_add(airtime_ns);
            batch.confirmation.map(|_| to_timestamp(end_ns))
        })
    }

    fn compute_airtime_ns(&self, byte_count: u32) -> u64 {
        (f64::from(byte_count) * 8000.0 / self.config.mbit_s).ceil() as u64
    }

    /// Delivers every frame that has ended by `now`, and drops those that have expired.
    pub fn advance_time(&mut self, now: Timestamp, sink: &mut impl BusSink) {
        for (time, sender, id) in self.overflows.drain(..) {
            sink.deliver_event(time, sender, RadioEvent::Confirmation { id, outcome: TransmitOutcome::Dropped });
        }
        while let Some(batch) = self.queue.front() {
            let (end_ns, step) = self.plan_step(batch);
            if end_ns > to_nanoseconds(now) {
                return;
            }
            let (time, sender) = (to_timestamp(end_ns), batch.sender);
            match step {
                Step::Send { frame, header, charged_bytes, start_ns, next_offset } => {
                    let receiver_count = self.receivers.deliver_frame(time, sender, frame, &header, sink);
                    sink.forward_frame(frame);
                    sink.record_frame(FrameRecord {
                        started_at: to_timestamp(start_ns),
                        sender,
                        frame_bytes: charged_bytes,
                        clip_count: header.count_clips() as u8,
                        receiver_count,
                    });
                    (self.idle_since_ns, self.last_sender) = (end_ns, Some(sender));
                    self.queue[0].offset = next_offset;
                }
                Step::Finish(outcome) => {
                    if let Some(id) = batch.confirmation {
                        sink.deliver_event(time, sender, RadioEvent::Confirmation { id, outcome });
                    }
                    self.queue_bytes -= batch.count_memory_bytes();
                    self.queue.pop_front();
                }
            }
        }
    }

    /// Returns the next step of `batch` and the time at which it ends. A malformed frame drops the rest of its batch.
    fn plan_step<'a>(&self, batch: &'a QueuedBatch) -> (u64, Step<'a>) {
        let ready_ns = self.idle_since_ns.max(batch.queued_at_ns);
        let Some((frame, next_offset)) = batch.frames.read_frame(batch.offset) else {
            return (ready_ns, Step::Finish(TransmitOutcome::Sent));
        };
        let Ok((header, payload)) = FrameHeader::parse(frame.bytes) else {
            return (ready_ns, Step::Finish(TransmitOutcome::Dropped));
        };
        let is_new_sender = self.last_sender.is_some_and(|sender| sender != batch.sender);
        let start_ns = ready_ns + if is_new_sender { self.config.turnaround.as_nanos() as u64 } else { 0 };
        let expiry_ns = batch.queued_at_ns + FRAME_LIFETIME.as_nanos() as u64;
        if self.config.mbit_s <= 0.0 || start_ns > expiry_ns {
            return (expiry_ns.max(ready_ns), Step::Finish(TransmitOutcome::Dropped));
        }
        let header_bytes = (frame.bytes.len() - payload.len()) as u32;
        let charged_bytes = header_bytes + self.config.nominal_payload_bytes.unwrap_or(payload.len() as u32);
        let airtime_ns = self.compute_airtime_ns(charged_bytes);
        (start_ns.saturating_add(airtime_ns), Step::Send { frame, header, charged_bytes, start_ns, next_offset })
    }

    /// Discards the queued frames of `sender`, and aborts the one that is on air.
    fn purge_frames(&mut self, now: Timestamp, sender: PhoneId) {
        if self.queue.front().is_some_and(|batch| batch.sender == sender) {
            self.idle_since_ns = self.idle_since_ns.max(to_nanoseconds(now));
        }
        self.queue.retain(|batch| batch.sender != sender);
        self.queue_bytes = self.queue.iter().map(QueuedBatch::count_memory_bytes).sum();
    }
}

impl Receivers {
    /// Returns the previous subscriptions.
    fn replace_subscriptions(&mut self, phone: PhoneId, mut contents: Vec<ContentId>) -> Vec<ContentId> {
        let Some(station) = self.stations.get_mut(&phone) else { return Vec::new() };
        contents.truncate(MAX_SUBSCRIPTIONS);
        contents.shrink_to(MAX_SUBSCRIPTIONS);
        for content in &station.subscriptions {
            let Some(subscribers) = self.subscribers.get_mut(content) else { continue };
            subscribers.retain(|&subscriber| subscriber != phone);
            if subscribers.is_empty() {
                self.subscribers.remove(content);
            }
        }
        contents.iter().for_each(|&content| self.subscribers.entry(content).or_default().push(phone));
        std::mem::replace(&mut station.subscriptions, contents)
    }

    /// Returns the number of phones other than `sender` that received the frame as subscribers of its clips.
    fn deliver_frame(
        &mut self,
        time: Timestamp,
        sender: PhoneId,
        frame: BatchedFrame<'_>,
        header: &FrameHeader,
        sink: &mut impl BusSink,
    ) -> u32 {
        self.frame_sequence += 1;
        let mut receiver_count = 0;
        let requesters = header.terms.iter().filter_map(|term| self.subscribers.get(&term.content)).flatten();
        let collectors = self.piece_filter.list_receivers(header).iter().map(|&phone| (phone, false));
        for (receiver, is_requester) in requesters.map(|&phone| (phone, true)).chain(collectors) {
            if frame.addressee.is_some_and(|addressee| addressee != receiver) {
                continue;
            }
            let station = self.stations.get_mut(&receiver).expect("every subscriber is attached");
            let loss_model = station.loss_override.unwrap_or(self.loss_model);
            if !station.loss_state.has_sampled(self.frame_sequence)
                && !station.loss_state.sample_loss(loss_model, self.frame_sequence, &mut self.rng)
            {
                sink.deliver_event(time, receiver, RadioEvent::Frame { sender, frame: frame.bytes });
                receiver_count += u32::from(is_requester && receiver != sender);
            }
        }
        receiver_count
    }
}

fn to_nanoseconds(time: Timestamp) -> u64 {
    time.0.saturating_mul(1000)
}

fn to_timestamp(time_ns: u64) -> Timestamp {
    Timestamp(time_ns.div_ceil(1000))
}
