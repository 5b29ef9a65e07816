//! One cell's phones and bus, reduced to what the coordinator observes. No payload exists: the model only tracks
//! which pieces each requester could decode. Fetches from the origin succeed at once, and consent never changes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use xorcast_net::MessageSender;
use xorcast_proto::timing::PROGRESS_INTERVAL;
use xorcast_proto::*;

use crate::CLIP_COUNT;

const TICK: Duration = Duration::from_millis(5);
const FRAME_HEADER_BYTES: u64 = 12;
const SERIAL: RequestSerial = RequestSerial(1);

/// Messages from the coordinator, with the index of their phone.
pub type Inbox = mpsc::UnboundedReceiver<(usize, CoordinatorMessage)>;

pub struct ModelPhone {
    sender: MessageSender,
    assignment: Assignment,
    cache: FxHashMap<ContentId, PieceSet>,
}

impl ModelPhone {
    pub fn new(sender: MessageSender, assignment: Assignment) -> Self {
        Self { sender, assignment, cache: FxHashMap::default() }
    }

    fn has_piece(&mut self, Term { content, piece }: Term) -> bool {
        let build_set = || list_cached_pieces(&self.assignment, content).into_iter().collect();
        self.cache.entry(content).or_insert_with(build_set).contains(piece)
    }
}

fn list_cached_pieces(assignment: &Assignment, content: ContentId) -> Vec<PieceIndex> {
    let mut pieces = Vec::new();
    if let Some(entry) = assignment.entries.iter().find(|entry| entry.layout.content == content) {
        xorcast_placement::list_pieces(&entry.layout, assignment.role, entry.piece_count, &mut pieces);
    }
    pieces
}

struct Download {
    phone_index: usize,
    deadline: Timestamp,
    pieces: PieceSet,
    progress: Progress,
}

impl Download {
    fn insert_piece(&mut self, piece: PieceIndex) {
        self.progress.segments[0].deficit =
            self.progress.segments[0].deficit.saturating_sub((!self.pieces.contains(piece)).into());
        self.pieces.insert(piece);
    }
}

pub struct CellModel {
    venue: VenueParameters,
    cell: CellId,
    phones: Vec<ModelPhone>,
    downloads: FxHashMap<ContentId, Vec<Download>>,
    /// Each order with the time at which its last frame ends, and its sender.
    bus_queue: VecDeque<(Instant, usize, Order)>,
    random: fastrand::Rng,
}

impl CellModel {
    pub fn new(venue: VenueParameters, cell: CellId, phones: Vec<ModelPhone>) -> Self {
        let random = fastrand::Rng::with_seed(cell.0.into());
        Self { venue, cell, phones, downloads: FxHashMap::default(), bus_queue: VecDeque::new(), random }
    }

    /// Requests arrive at the forecast rate, with Zipf popularity, from `idle_duration` on.
    pub async fn run(mut self, mut inbox: Inbox, idle_duration: Duration) {
        (0..self.phones.len()).for_each(|index| self.send_status(index));
        let count_copies = |index: usize| (10_000.0 * ((index + 1) as f64).powf(-0.8)) as usize;
        let clips: Vec<_> = (0..CLIP_COUNT).flat_map(|index| std::iter::repeat_n(index, count_copies(index))).collect();
        let VenueParameters { phones_per_cell, forecast_request_share, forecast_burst_s, .. } = self.venue;
        let requests_per_s = f64::from(phones_per_cell) * forecast_request_share / forecast_burst_s;
        let mut requesters: Vec<_> = (0..self.phones.len()).collect();
        self.random.shuffle(&mut requesters);
        let mut timer = tokio::time::interval(TICK);
        for tick in 0..u32::MAX {
            timer.tick().await;
            while let Ok((index, message)) = inbox.try_recv() {
                self.handle_message(index, message);
            }
            self.deliver_frames();
            self.send_periodic_messages(tick as usize);
            if TICK * tick >= idle_duration && self.random.f64() < requests_per_s * TICK.as_secs_f64() {
                let clip_id = self.random.choice(&clips).unwrap().to_string();
                let request = PhoneMessage::Request {
                    serial: SERIAL,
                    clip_id,
                    allows_low_rendition: false,
                    age: Duration::ZERO,
                    intact_pieces: None,
                    play: None,
                };
                self.phones[requesters.pop().unwrap()].sender.send(&request);
            }
        }
    }

    fn send_status(&self, index: usize) {
        let is_sharing = fastrand::Rng::with_seed(index as u64).f64() >= self.venue.forecast_refusal_share;
        let status = PhoneStatus {
            cell: self.cell,
            has_radio: true,
            is_sharing,
            downlink_bytes_per_second: None,
            round_trip_ms: None,
            channel: None,
            planner: None,
            decode_mb_s: 300,
            offers: Vec::new(),
        };
        self.phones[index].sender.send(&PhoneMessage::Status(status));
    }

    fn handle_message(&mut self, index: usize, message: CoordinatorMessage) {
        let phone = &self.phones[index];
        if matches!(message, CoordinatorMessage::Announce { .. } | CoordinatorMessage::Probe) {
            self.send_status(index);
        }
        if let CoordinatorMessage::Announce { sent_at, .. }
        | CoordinatorMessage::RequestLease { sent_at, .. }
        | CoordinatorMessage::Order(xorcast_proto::Order { lease_requested_at: Some(sent_at), .. }) = message
        {
            phone.sender.send(&PhoneMessage::RenewLease { requested_at: sent_at, has_placement_budget: true });
        }
        match message {
            CoordinatorMessage::Accepted(accepted) => {
                let (content, deficit) =
                    (accepted.acceptance.payload.content, accepted.manifest.payload.source_piece_count);
                let progress = Progress {
                    serial: SERIAL,
                    segments: [xorcast_proto::SegmentProgress { deficit, open_fetch_piece_count: 0 }]
                        .into_iter()
                        .collect(),
                    ..Progress::default()
                };
                let deadline = accepted.acceptance.payload.deadline;
                let mut download = Download { phone_index: index, deadline, pieces: PieceSet::default(), progress };
                list_cached_pieces(&phone.assignment, content)
                    .into_iter()
                    .for_each(|piece| download.insert_piece(piece));
                self.downloads.entry(content).or_default().push(download);
            }
            CoordinatorMessage::Order(order) => {
                let byte_count =
                    order.transmissions.len() as u64 * (self.venue.geometry.piece_bytes() + FRAME_HEADER_BYTES);
                let airtime = Duration::from_secs_f64(byte_count as f64 / to_bytes_per_second(self.venue.bus_mbit_s));
                let start_time = self.bus_queue.back().map_or_else(Instant::now, |&(end_time, ..)| end_time);
                self.bus_queue.push_back((start_time + airtime, index, order));
            }
            CoordinatorMessage::ProgressAck { is_piece_set_requested: true, .. } => {
                for download in self.downloads.values_mut().flatten().filter(|download| download.phone_index == index) {
                    download.progress.pieces = Some(download.pieces.clone());
                }
            }
            CoordinatorMessage::Fetch { grant, pieces } => {
                let Grant { serial, content, .. } = grant.payload;
                phone.sender.send(&PhoneMessage::FetchResult { grant: serial, fetched_count: pieces.len() as u32 });
                let downloads = self.downloads.entry(content).or_default();
                if let Some(download) = downloads.iter_mut().find(|download| download.phone_index == index) {
                    pieces.into_iter().for_each(|piece| download.insert_piece(piece));
                    phone.sender.send(&PhoneMessage::Progress(download.progress.clone()));
                }
            }
            _ => {}
        }
    }

    fn deliver_frames(&mut self) {
        let now = Instant::now();
        while let Some((_, sender_index, order)) = self.bus_queue.pop_front_if(|(end_time, ..)| *end_time <= now) {
            order.transmissions.iter().for_each(|transmission| self.deliver_frame(order.round, &transmission.terms));
            if order.is_result_requested {
                let result = PhoneMessage::OrderResult { round: order.round, outcome: OrderOutcome::Sent };
                self.phones[sender_index].sender.send(&result);
            }
        }
    }

    fn deliver_frame(&mut self, round: RoundTag, terms: &[Term]) {
        for term in terms {
            let downloads = self.downloads.get_mut(&term.content).into_iter().flatten();
            for download in downloads.filter(|_| self.random.f64() >= self.venue.bus_loss) {
                let progress = &mut download.progress;
                let round_count = progress.latest_round.filter(|latest| latest.0 == round).map_or(0, |latest| latest.1);
                progress.latest_round = Some((round, round_count + 1));
                progress.frame_count += 1;
                if terms.iter().all(|other| other == term || self.phones[download.phone_index].has_piece(*other)) {
                    download.insert_piece(term.piece);
                }
            }
        }
    }

    fn send_periodic_messages(&mut self, tick: usize) {
        let progress_ticks = (PROGRESS_INTERVAL.as_millis() / TICK.as_millis()) as usize;
        for downloads in self.downloads.values_mut() {
            downloads.retain_mut(|Download { phone_index, deadline, progress, .. }| {
                let sender = &self.phones[*phone_index].sender;
                if progress.segments[0].deficit == 0 {
                    sender.send(&PhoneMessage::Close { serial: SERIAL });
                    if xorcast_net::get_timestamp() > *deadline {
                        let (clip_id, stage) = (String::new(), RequestStage::Late);
                        let reports =
                            vec![RequestReport { serial: SERIAL, clip_id, cell: CellId(0), stage, age_ms: 0 }];
                        let min_sent_at = xorcast_net::get_timestamp();
                        sender.send(&PhoneMessage::ReportRequests { sequence: 1, reports, min_sent_at });
                    }
                } else if (tick + *phone_index).is_multiple_of(progress_ticks) {
                    sender.send(&PhoneMessage::Progress(progress.clone()));
                    progress.pieces = None;
                }
                progress.segments[0].deficit > 0
            });
        }
    }
}
