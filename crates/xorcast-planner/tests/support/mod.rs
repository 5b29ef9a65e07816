//! One cell of piece-level phones around a real planner. It checks every order against its own record of the phones.
#![allow(dead_code, reason = "the tests and the benchmark each use a part")]

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use xorcast_admission::{ArrivalHistory, OriginLedger, Reservation, ReservationState};
use xorcast_placement::{ClipForecast, allocate_storage, list_pieces};
use xorcast_planner::{PlacementRecord, PlacementView, Planner, PlannerOutput, PlannerStatistics, RequestSpec, Tuning};
use xorcast_proto::timing::{FRAME_LIFETIME, LEASE_DURATION, PROGRESS_INTERVAL, URGENT_PROGRESS_INTERVAL};
use xorcast_proto::*;

const STEP: Duration = Duration::from_millis(5);
const FETCH_TIMEOUT: Duration = Duration::from_millis(1500);
/// What a phone measures with its first piece. The mock's links have no limit.
const LINK_BYTES_PER_SECOND: u64 = 1 << 30;
const START: Timestamp = Timestamp(1_000_000_000);

pub struct Placement {
    pub layouts: Vec<Option<Layout>>,
    pub forecast: Vec<f64>,
    /// Indexed by clip, then by phone.
    pub holdings: Vec<Vec<Holding>>,
    /// Whether the phones have withdrawn all their pieces.
    pub is_withdrawn: bool,
    pub ledger: OriginLedger,
    arrivals: ArrivalHistory,
}

impl Placement {
    fn list_held(&self, phone: PhoneId, content: ContentId) -> Vec<PieceIndex> {
        let mut pieces = Vec::new();
        if let (Some(layout), Some(record)) = (self.get_layout(content), self.get_record(phone, content)) {
            list_pieces(&layout, record.role, record.prefix_length, &mut pieces);
            pieces.retain(|piece| !record.retracted.contains(piece));
        }
        pieces
    }
}

impl PlacementView for Placement {
    fn get_layout(&self, content: ContentId) -> Option<Layout> {
        self.layouts[content.0 as usize]
    }

    fn get_origin_ledger(&self) -> &OriginLedger {
        &self.ledger
    }

    fn get_arrival_history(&self) -> &ArrivalHistory {
        &self.arrivals
    }

    fn get_forecast_share(&self, content: ContentId) -> f64 {
        self.forecast[content.0 as usize]
    }

    fn get_record(&self, phone: PhoneId, content: ContentId) -> Option<PlacementRecord<'_>> {
        let holding = &self.holdings[content.0 as usize][phone.0 as usize];
        Some(PlacementRecord {
            role: Role(phone.0 as u32),
            prefix_length: holding.prefix_length,
            kept_length: if self.is_withdrawn { 0 } else { holding.prefix_length },
            retracted: &holding.retracted,
        })
    }
}

#[derive(Clone)]
pub struct MockPhone {
    pub status: PhoneStatus,
    pub is_crashed: bool,
    pub loss: f64,
    /// Reports a full deficit for ever.
    pub is_misreporting: bool,
    /// Its frames use airtime, and reach no phone.
    pub drops_sent_frames: bool,
    /// Its fetches fail after [`FETCH_TIMEOUT`].
    pub is_origin_unreachable: bool,
    /// Its frames expire in its own queue, and use no airtime.
    pub has_slow_transmitter: bool,
    pub ordered_count: u64,
    renewed_at: Timestamp,
}

pub struct Download {
    pub spec: RequestSpec,
    pub finished_at: Option<Timestamp>,
    pub xor_count: u32,
    pub plain_count: u32,
    pub origin_count: u32,
    /// The earliest start of playback without a stall, after the request.
    pub startup_s: f64,
    map: PieceMap,
    pub pieces: PieceSet,
    pub progress: Progress,
    is_piece_set_requested: bool,
    report_at: Timestamp,
}

impl Download {
    pub fn is_served(&self) -> bool {
        self.finished_at.is_some_and(|time| time <= self.spec.deadline)
    }

    fn insert_piece(&mut self, now: Timestamp, piece: PieceIndex) -> bool {
        let segment = &mut self.progress.segments[self.map.locate_piece(piece).0];
        let is_useful = segment.deficit > 0 && !self.pieces.contains(piece);
        self.pieces.insert(piece);
        segment.deficit -= u32::from(is_useful);
        if is_useful && segment.deficit == 0 {
            self.report_at = now;
        }
        is_useful
    }

    /// Returns the seconds from the request to `now`, less the playback time of the first incomplete segment.
    fn measure_lag_s(&self, now: Timestamp, deadline: Duration) -> f64 {
        let mut segments = self.spec.segments.iter().zip(&self.progress.segments);
        let needed_at = segments.find(|(_, progress)| progress.deficit > 0).map(|(segment, _)| segment.start_time);
        needed_at.map_or(f64::NEG_INFINITY, |time| now.seconds_since(self.spec.deadline - deadline + time))
    }
}

enum Event {
    Message(PhoneId, PhoneMessage),
    Transmission(RoundTag, Transmission),
    FetchStart(Grant, Vec<PieceIndex>),
    /// One piece, and the number of pieces that follow it.
    FetchedPiece(Grant, PieceIndex, usize),
}

pub struct MockCell {
    pub parameters: VenueParameters,
    pub placement: Placement,
    pub planner: Planner,
    pub phones: Vec<MockPhone>,
    pub open: Vec<Download>,
    /// These receive nothing and send no reports.
    pub suspended: Vec<Download>,
    pub finished: Vec<Download>,
    pub offers_completed_clips: bool,
    pub request_count: u64,
    pub order_count: u64,
    pub origin_piece_count: usize,
    pub round_times: Vec<Duration>,
    pub planner_time: Duration,
    pub now: Timestamp,
    pub random: fastrand::Rng,
    /// `None` delivers each clip as one segment.
    pub playback: Option<Playback>,
    source_piece_count: u32,
    /// The accepted requests that have not finished, as in the replicated state.
    open_specs: Vec<RequestSpec>,
    /// A new planner gets these after its warm-up, which lasts one step.
    inherited_specs: Vec<RequestSpec>,
    held: HashMap<(PhoneId, ContentId), PieceSet>,
    events: BTreeMap<(Timestamp, u64), Event>,
    event_count: u64,
    bus_free_at_s: f64,
    origin_queue: BTreeMap<(Priority, Timestamp, GrantSerial), (Grant, Vec<PieceIndex>)>,
    origin_tokens: f64,
}

/// Returns one cell of the reference venue with its share of the origin.
pub fn create_reference_parameters() -> VenueParameters {
    VenueParameters { cell_count: 1, origin_mbit_s: 5.0, tolerated_cell_outages: 0, ..VenueParameters::reference(50) }
}

impl MockCell {
    pub fn new(
        parameters: VenueParameters,
        tuning: Tuning,
        clip_count: u32,
        source_piece_count: u32,
        seed: u64,
    ) -> Self {
        let weights: Vec<f64> = (1..=clip_count).map(|rank| f64::from(rank).powf(-0.8)).collect();
        let forecast: Vec<f64> = weights.iter().map(|weight| weight / weights.iter().sum::<f64>()).collect();
        let create_forecast = |(index, &forecast_weight)| ClipForecast {
            content: ContentId(index),
            encoding_hash: [0; 32],
            rendition: xorcast_proto::Rendition::Original,
            low_content: None,
            source_piece_count,
            forecast_weight,
        };
        let allocation =
            allocate_storage(&parameters, &(0..).zip(&forecast).map(create_forecast).collect::<Vec<_>>(), &[]);
        let phone_count = parameters.phones_per_cell as usize;
        let mut placement = Placement {
            layouts: vec![None; clip_count as usize],
            forecast,
            is_withdrawn: false,
            ledger: OriginLedger::default(),
            arrivals: ArrivalHistory::default(),
            holdings: vec![vec![Holding::default(); phone_count]; clip_count as usize],
        };
        for role in 0..phone_count {
            for entry in allocation.build_assignment(Role(role as u32), parameters.typical_quota_bytes) {
                let clip = entry.layout.content.0 as usize;
                placement.layouts[clip] = Some(entry.layout);
                placement.holdings[clip][role].prefix_length = entry.piece_count;
            }
        }
        let status = PhoneStatus {
            cell: CellId(0),
            has_radio: true,
            is_sharing: false,
            downlink_bytes_per_second: None,
            round_trip_ms: None,
            channel: None,
            planner: None,
            decode_mb_s: 300,
            offers: Vec::new(),
        };
        let phone = MockPhone {
            status,
            is_crashed: false,
            loss: parameters.bus_loss,
            is_misreporting: false,
            drops_sent_frames: false,
            is_origin_unreachable: false,
            has_slow_transmitter: false,
            ordered_count: 0,
            renewed_at: START,
        };
        let size_bytes = u64::from(source_piece_count) * parameters.geometry.piece_bytes();
        let mut cell = Self {
            playback: Some(Playback::at_constant_rate(parameters.geometry, size_bytes, Duration::from_secs(60))),
            planner: Planner::with_tuning(
                &parameters,
                tuning,
                CellId(0),
                Epoch { counter: seed, replica: ReplicaIndex(0) },
                START,
            ),
            parameters,
            placement,
            phones: vec![phone; phone_count],
            open: Vec::new(),
            suspended: Vec::new(),
            finished: Vec::new(),
            offers_completed_clips: true,
            request_count: 0,
            order_count: 0,
            origin_piece_count: 0,
            round_times: Vec::new(),
            planner_time: Duration::ZERO,
            now: START,
            random: fastrand::Rng::with_seed(seed),
            source_piece_count,
            open_specs: Vec::new(),
            inherited_specs: Vec::new(),
            held: HashMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
            bus_free_at_s: 0.0,
            origin_queue: BTreeMap::new(),
            origin_tokens: 0.0,
        };
        (0..phone_count).for_each(|index| cell.redraw_consent(index));
        cell
    }

    fn redraw_consent(&mut self, index: usize) {
        let is_sharing = self.random.f64() >= self.parameters.forecast_refusal_share;
        if !self.phones[index].is_crashed {
            self.phones[index].status.is_sharing = is_sharing;
            self.send_status(index);
        }
    }

    /// Delivers the phone's status without delay, so that any later order to a refusing phone is a defect.
    pub fn send_status(&mut self, index: usize) {
        let phone = &mut self.phones[index];
        if !phone.is_crashed {
            phone.renewed_at = self.now;
            self.planner.update_phone(self.now, &self.placement, PhoneId(index as u64), &phone.status);
            self.planner.handle_message(self.now, PhoneId(index as u64), &create_renewal(self.now), &mut Vec::new());
        }
    }

    /// Returns whether the request was accepted.
    pub fn request_clip(&mut self, phone: PhoneId, content: ContentId) -> bool {
        self.request_count += 1;
        let id = RequestId { phone, serial: RequestSerial(self.request_count) };
        let deadline = self.now + self.parameters.get_deadline();
        let whole = Segment { source_piece_count: self.source_piece_count, start_time: Duration::ZERO };
        let spec = RequestSpec {
            is_retry: false,
            is_released: false,
            id,
            content,
            encoding_hash: [0; 32],
            rendition: Rendition::Original,
            segments: self.playback.clone().map_or_else(|| [whole].into_iter().collect(), |playback| playback.segments),
            has_playback: self.playback.is_some(),
            low_piece_count: None,
            deadline,
            play: None,
            deficits: None,
            intact_pieces: None,
            has_peering: false,
        };
        let started_at = Instant::now();
        let result = self.planner.admit_request(self.now, &self.placement, spec.clone()).and_then(|booking| {
            assert!(booking.is_none_or(|booking| self.placement.ledger.try_book(booking)));
            self.planner.activate_request(self.now, &self.placement, id)
        });
        self.planner_time += started_at.elapsed();
        if let Ok(activation) = result {
            self.open_specs.push(spec.clone());
            let held = self.placement.list_held(phone, content);
            let counts: Vec<_> = spec.segments.iter().map(|segment| segment.source_piece_count).collect();
            let segments =
                counts.iter().map(|&deficit| SegmentProgress { deficit, open_fetch_piece_count: 0 }).collect();
            let mut download = Download {
                spec: RequestSpec { has_peering: activation.has_peering, ..spec },
                startup_s: 0.0,
                map: PieceMap::new(&counts),
                finished_at: None,
                xor_count: 0,
                plain_count: 0,
                origin_count: 0,
                pieces: PieceSet::default(),
                progress: Progress { serial: id.serial, segments, ..Progress::default() },
                is_piece_set_requested: false,
                report_at: self.now + PROGRESS_INTERVAL,
            };
            held.into_iter().for_each(|piece| _ = download.insert_piece(self.now, piece));
            self.open.push(download);
        }
        result.is_ok()
    }

    /// Returns a download that was taken out of `open`, as a phone does after a suspension.
    pub fn resume_download(&mut self, download: Download) {
        let progress = Progress { pieces: Some(download.pieces.clone()), ..download.progress.clone() };
        self.planner.resume_request(self.now, &self.placement, download.spec.clone(), &progress, false);
        self.open.push(download);
    }

    /// Moves `suspended` to `open`. Each phone reports a stall of `suspension`.
    pub fn resume_suspended_downloads(&mut self, suspension: Duration) {
        for mut download in std::mem::take(&mut self.suspended) {
            let (pieces, stalled_ms) = (Some(download.pieces.clone()), suspension.as_millis() as u32);
            let progress = Progress { pieces, stalled_ms, ..download.progress.clone() };
            download.spec.deadline =
                self.planner.resume_request(self.now, &self.placement, download.spec.clone(), &progress, true);
            self.open.push(download);
        }
    }

    /// Replaces the planner with a new one for `cell`, to which all phones report.
    pub fn replace_planner(&mut self, cell: CellId) {
        let epoch = Epoch { counter: 2, replica: ReplicaIndex(1) };
        self.planner = Planner::with_tuning(&self.parameters, Tuning::default(), cell, epoch, self.now);
        for index in 0..self.phones.len() {
            self.phones[index].status.cell = cell;
            self.send_status(index);
        }
        self.inherited_specs = self.open_specs.clone();
    }

    /// Runs for `duration_s` with Poisson arrivals at `demand` times the forecast rate, and with consent churn.
    pub fn run_for(&mut self, duration_s: f64, demand: f64) {
        let phone_count = self.phones.len();
        let request_rate =
            demand * phone_count as f64 * self.parameters.forecast_request_share / self.parameters.forecast_burst_s;
        let mut arrivals = self.random.fork();
        for _ in 0..(duration_s / STEP.as_secs_f64()) as usize {
            if arrivals.f64() < request_rate * STEP.as_secs_f64() {
                let (phone, mut mass) = (arrivals.usize(..phone_count), arrivals.f64());
                let clip = self.placement.forecast.iter().position(|share| {
                    mass -= share;
                    mass < 0.0
                });
                if !self.phones[phone].is_crashed {
                    self.request_clip(PhoneId(phone as u64), ContentId(clip.unwrap_or(0) as u32));
                }
            }
            if arrivals.f64() < phone_count as f64 / 60.0 * STEP.as_secs_f64() {
                self.redraw_consent(arrivals.usize(..phone_count));
            }
            self.advance_step();
        }
    }

    pub fn get_statistics(&self) -> PlannerStatistics {
        self.planner.get_statistics()
    }

    fn advance_step(&mut self) {
        self.now += STEP;
        let reservation = Reservation { cell: CellId(0), heard_at: Timestamp(0), state: ReservationState::Active };
        let inherited = self.inherited_specs.drain(..).map(|spec| (spec, reservation.clone())).collect();
        self.planner.reserve_unresumed_requests(self.now, &self.placement, inherited);
        let mut outputs = Vec::new();
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now) {
            match entry.remove() {
                Event::Message(phone, message) => self.planner.handle_message(self.now, phone, &message, &mut outputs),
                Event::Transmission(round, transmission) => self.deliver_transmission(round, &transmission),
                Event::FetchStart(grant, pieces) => {
                    self.origin_queue.insert((grant.priority, grant.deadline, grant.serial), (grant, pieces));
                }
                Event::FetchedPiece(grant, piece, following_count) => {
                    self.deliver_fetched_piece(&grant, piece, following_count)
                }
            }
        }
        for (index, phone) in (0..).zip(&mut self.phones) {
            if phone.status.is_sharing && !phone.is_crashed && self.now >= phone.renewed_at + LEASE_DURATION * 4 / 5 {
                phone.renewed_at = self.now;
                self.planner.handle_message(self.now, PhoneId(index), &create_renewal(self.now), &mut outputs);
            }
        }
        if (self.now - START).as_millis().is_multiple_of(500)
            && let Some(load) = self.planner.measure_load(self.now, &self.placement)
        {
            self.placement.ledger.record_load(load);
        }
        if let Some(report) = self.planner.take_arrival_report(self.now) {
            self.placement.arrivals.record_report(&report);
        }
        self.serve_grants();
        self.report_progress();
        if self.planner.next_timeout().is_some_and(|time| time <= self.now) {
            let started_at = Instant::now();
            self.planner.handle_timeout(self.now, &mut outputs);
            self.round_times.push(started_at.elapsed());
            self.planner_time += started_at.elapsed();
        }
        outputs.into_iter().for_each(|output| self.handle_output(output));
    }

    fn report_progress(&mut self) {
        for mut download in std::mem::take(&mut self.open) {
            let id = download.spec.id;
            let is_misreporting = self.phones[id.phone.0 as usize].is_misreporting;
            if self.phones[id.phone.0 as usize].is_crashed {
                self.open.push(download);
                continue;
            }
            if download.progress.sum_deficits() == 0 && !is_misreporting {
                download.finished_at = Some(self.now);
                self.planner.close_request(id);
                self.open_specs.retain(|spec| spec.id != id);
                if self.offers_completed_clips {
                    self.offer_completed_clip(id.phone, download.spec.content);
                }
                self.finished.push(download);
                continue;
            }
            let lag_s = download.measure_lag_s(self.now + STEP, self.parameters.get_deadline());
            download.startup_s = download.startup_s.max(lag_s);
            if self.now >= download.report_at {
                let is_urgent = download.spec.has_playback && lag_s > -1.0;
                download.report_at = self.now + if is_urgent { URGENT_PROGRESS_INTERVAL } else { PROGRESS_INTERVAL };
                let mut progress = download.progress.clone();
                progress.pieces = download.is_piece_set_requested.then(|| download.pieces.clone());
                if is_misreporting {
                    progress.segments.iter_mut().for_each(|segment| segment.deficit = u32::MAX);
                    progress.pieces = Some(PieceSet::default());
                }
                self.send_message(self.now, id.phone, PhoneMessage::Progress(progress));
            }
            self.open.push(download);
        }
    }

    fn offer_completed_clip(&mut self, phone: PhoneId, content: ContentId) {
        let piece_count = self.source_piece_count;
        (0..piece_count).for_each(|piece| self.get_held(phone, content).insert(piece as PieceIndex));
        self.phones[phone.0 as usize].status.offers.push(ClipOffer { content, piece_count, is_withdrawn: false });
        self.send_status(phone.0 as usize);
    }

    fn get_held(&mut self, phone: PhoneId, content: ContentId) -> &mut PieceSet {
        self.held
            .entry((phone, content))
            .or_insert_with(|| self.placement.list_held(phone, content).into_iter().collect())
    }

    fn schedule_event(&mut self, time: Timestamp, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn send_message(&mut self, time: Timestamp, phone: PhoneId, message: PhoneMessage) {
        self.schedule_event(time + self.parameters.control_rtt() / 2, Event::Message(phone, message));
    }

    fn handle_output(&mut self, output: PlannerOutput) {
        match output {
            PlannerOutput::Send { phone, message: CoordinatorMessage::Order(order) } => {
                self.execute_order(phone, order)
            }
            PlannerOutput::Send {
                phone,
                message: CoordinatorMessage::ProgressAck { serial, is_piece_set_requested, .. },
            } => {
                let downloads = self.open.iter_mut().filter(|download| download.spec.id == RequestId { phone, serial });
                downloads.for_each(|download| download.is_piece_set_requested = is_piece_set_requested);
            }
            PlannerOutput::Send { phone, message } => {
                assert_eq!(message, CoordinatorMessage::RequestLease { sent_at: self.now, is_retry: true });
                self.send_status(phone.0 as usize);
            }
            PlannerOutput::Grant { grant, .. } if self.phones[grant.phone.0 as usize].is_origin_unreachable => {
                let result = PhoneMessage::FetchResult { grant: grant.serial, fetched_count: 0 };
                self.send_message(self.now + FETCH_TIMEOUT, grant.phone, result);
            }
            PlannerOutput::Grant { grant, pieces } => {
                self.origin_piece_count += pieces.len();
                self.schedule_event(self.now + self.parameters.control_rtt(), Event::FetchStart(grant, pieces));
            }
        }
    }

    fn serve_grants(&mut self) {
        let piece_rate =
            to_bytes_per_second(self.parameters.origin_mbit_s) / self.parameters.geometry.piece_bytes() as f64;
        self.origin_tokens = self.origin_tokens.min(1.0) + piece_rate * STEP.as_secs_f64();
        while let Some(mut entry) = self.origin_queue.first_entry().filter(|_| self.origin_tokens >= 1.0) {
            self.origin_tokens -= 1.0;
            let (grant, pieces) = entry.get_mut();
            let event = Event::FetchedPiece(grant.clone(), pieces.pop().unwrap(), pieces.len());
            if pieces.is_empty() {
                entry.remove();
            }
            self.schedule_event(self.now + self.parameters.control_rtt() / 2, event);
        }
    }

    fn deliver_fetched_piece(&mut self, grant: &Grant, piece: PieceIndex, following_count: usize) {
        self.get_held(grant.phone, grant.content).insert(piece);
        let status = &mut self.phones[grant.phone.0 as usize].status;
        if status.downlink_bytes_per_second.replace(LINK_BYTES_PER_SECOND).is_none() {
            self.planner.update_phone(self.now, &self.placement, grant.phone, status);
        }
        for download in &mut self.open {
            if (download.spec.id.phone, download.spec.content) == (grant.phone, grant.content) {
                download.origin_count += u32::from(download.insert_piece(self.now, piece));
                let open_count =
                    &mut download.progress.segments[download.map.locate_piece(piece).0].open_fetch_piece_count;
                *open_count += 1;
                if following_count == 0 {
                    *open_count = open_count.saturating_sub(grant.piece_count);
                    download.report_at = self.now;
                }
            }
        }
        if following_count == 0 {
            self.send_message(
                self.now,
                grant.phone,
                PhoneMessage::FetchResult { grant: grant.serial, fetched_count: grant.piece_count },
            );
        }
    }

    fn execute_order(&mut self, sender: PhoneId, order: Order) {
        let phone = &mut self.phones[sender.0 as usize];
        assert!(phone.status.is_sharing, "order to phone {sender}, which has opted out");
        assert!(self.now < phone.renewed_at + LEASE_DURATION, "order to phone {sender}, whose lease has expired");
        phone.ordered_count += order.transmissions.len() as u64;
        self.order_count += 1;
        if phone.is_crashed {
            return;
        }
        let arrival_s = (self.now + self.parameters.control_rtt() / 2).seconds_since(START);
        let expiry_s = arrival_s + FRAME_LIFETIME.as_secs_f64();
        let (mut outcome, mut end_s) = (OrderOutcome::Sent, arrival_s);
        self.bus_free_at_s = self.bus_free_at_s.max(arrival_s) + self.parameters.bus_turnaround_us * 1e-6;
        for transmission in order.transmissions {
            self.check_transmission(sender, &transmission);
            let mut header = Vec::new();
            FrameHeader { round: order.round, stripe: 0, terms: transmission.terms.clone() }.write_to(&mut header);
            let frame_bytes = header.len() as f64 + f64::from(self.parameters.geometry.symbol_bytes);
            end_s = self.bus_free_at_s.max(arrival_s) + frame_bytes / to_bytes_per_second(self.parameters.bus_mbit_s);
            if end_s > expiry_s || self.phones[sender.0 as usize].has_slow_transmitter {
                (outcome, end_s) = (OrderOutcome::Dropped, expiry_s);
            } else if self.phones[sender.0 as usize].drops_sent_frames {
                self.bus_free_at_s = end_s;
            } else {
                self.bus_free_at_s = end_s;
                self.schedule_event(
                    START + Duration::from_secs_f64(end_s),
                    Event::Transmission(order.round, transmission),
                );
            }
        }
        if outcome == OrderOutcome::Sent && end_s - arrival_s > xorcast_proto::timing::MAX_RADIO_DELAY.as_secs_f64() {
            outcome = OrderOutcome::Delayed;
        }
        if order.is_result_requested {
            self.send_message(
                START + Duration::from_secs_f64(end_s),
                sender,
                PhoneMessage::OrderResult { round: order.round, outcome },
            );
        }
    }

    /// Asserts that the sender holds every term, and that every term has a requester that can cancel the others.
    fn check_transmission(&mut self, sender: PhoneId, transmission: &Transmission) {
        for term in &transmission.terms {
            assert!(self.get_held(sender, term.content).contains(term.piece), "phone {sender} does not hold {term:?}");
            let has_receiver = (0..self.open.len())
                .any(|index| self.find_decodable_term(index, transmission) == Some(*term))
                || self.suspended.iter().any(|download| download.spec.content == term.content);
            assert!(has_receiver, "no requester can decode {term:?} from {transmission:?}");
        }
    }

    fn find_decodable_term(&mut self, index: usize, transmission: &Transmission) -> Option<Term> {
        let (phone, content) = (self.open[index].spec.id.phone, self.open[index].spec.content);
        let own_term = *transmission.terms.iter().find(|term| term.content == content)?;
        let mut others = transmission.terms.iter().filter(|&&term| term != own_term);
        others.all(|term| self.get_held(phone, term.content).contains(term.piece)).then_some(own_term)
    }

    fn deliver_transmission(&mut self, round: RoundTag, transmission: &Transmission) {
        for index in 0..self.open.len() {
            let spec = &self.open[index].spec;
            if transmission.terms.iter().all(|term| term.content != spec.content)
                || transmission.addressee.is_some_and(|phone| phone != spec.id.phone)
                || self.random.f64() < self.phones[spec.id.phone.0 as usize].loss
            {
                continue;
            }
            let term = self.find_decodable_term(index, transmission);
            let download = &mut self.open[index];
            let progress = &mut download.progress;
            progress.frame_count += 1;
            let round_frame_count =
                progress.latest_round.filter(|latest| latest.0 == round).map_or(0, |latest| latest.1);
            progress.latest_round = Some((round, round_frame_count + 1));
            if term.is_some_and(|term| download.insert_piece(self.now, term.piece)) {
                *if transmission.terms.len() > 1 { &mut download.xor_count } else { &mut download.plain_count } += 1;
            }
        }
    }
}

fn create_renewal(requested_at: Timestamp) -> PhoneMessage {
    PhoneMessage::RenewLease { requested_at, has_placement_budget: true }
}
