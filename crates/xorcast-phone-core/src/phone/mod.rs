//! The delivery state machine. This file holds its state and timers; each submodule handles one kind of input.

mod control;
mod delayed_orders;
mod downlink;
mod downloads;
mod fetches;
mod frame_counter;
mod job_results;
mod link_measurement;
mod own_fetches;
mod pieces;
mod plays;
mod prefetch;
mod progress;
mod progress_state;
mod receive;
mod remainders;
mod repairs;
mod report_filter;
mod reports;
mod requests;
mod seeks;
mod sharing;

use std::sync::Arc;
use std::time::Duration;

use xorcast_coding::{VerifyingKey, hash_bytes};
use xorcast_proto::{CellId, ChannelId, RequestSerial, Timestamp, VenueParameters};
use xorcast_radio_core::RadioEvent;

use self::control::PlannerLink;
use self::delayed_orders::DelayedOrder;
use self::pieces::RetainedPieces;
pub use self::plays::LONG_PAUSE;
use self::receive::SideInformation;
pub use self::remainders::SegmentRemainder;
use self::reports::RequestReporter;
use self::requests::{AcceptedRequest, UndecidedRequest};
use self::sharing::Sharing;
use crate::decode_rate::DecodeRate;
use crate::download::Download;
use crate::fetcher::Fetcher;
use crate::link_meter::LinkMeter;
use crate::prefetches::Prefetches;
use crate::{Output, PhoneConfig, Storage};

/// A new phone has no connections, no radio link and no consent.
pub struct Phone {
    config: PhoneConfig,
    storage: Arc<dyn Storage>,
    radio_cell: Option<CellId>,
    reported_channel: Option<ChannelId>,
    venue_has_channels: bool,
    link: PlannerLink,
    sharing: Sharing,
    delayed_orders: Vec<DelayedOrder>,
    reporter: RequestReporter,
    undecided_requests: Vec<UndecidedRequest>,
    /// Each of these has a download of its clip version, and each download has at least one of these.
    accepted_requests: Vec<AcceptedRequest>,
    downloads: Vec<Download>,
    fetcher: Fetcher,
    prefetches: Prefetches,
    retained: RetainedPieces,
    side_information: SideInformation,
    decode_rate: DecodeRate,
    link_meter: LinkMeter,
    /// While a request needs the link, no poster is requested before this time.
    next_poster_at: Timestamp,
    last_id: u64,
    last_serial: RequestSerial,
}

impl Phone {
    pub fn new(config: PhoneConfig, storage: Arc<dyn Storage>) -> Self {
        Self {
            fetcher: Fetcher::new(config.phone, config.origin_count, config.control_rtt),
            decode_rate: DecodeRate::new(config.decode_mb_s),
            link_meter: LinkMeter::default(),
            config,
            storage,
            radio_cell: None,
            reported_channel: None,
            venue_has_channels: false,
            link: PlannerLink::default(),
            sharing: Sharing::default(),
            delayed_orders: Vec::new(),
            reporter: RequestReporter::default(),
            undecided_requests: Vec::new(),
            accepted_requests: Vec::new(),
            downloads: Vec::new(),
            prefetches: Prefetches::default(),
            retained: RetainedPieces::default(),
            side_information: SideInformation::default(),
            next_poster_at: Timestamp::default(),
            last_id: 0,
            last_serial: RequestSerial::default(),
        }
    }

    /// Follows a later cluster configuration, which has the same geometry.
    pub fn set_venue(&mut self, venue: &VenueParameters, origin_count: usize, origin_key: VerifyingKey) {
        (self.config.deadline, self.config.origin_mbit_s) = (venue.get_deadline(), venue.origin_mbit_s);
        self.config.tolerated_stall = std::time::Duration::from_secs_f64(venue.tolerated_stall_s);
        self.config.control_rtt = venue.control_rtt();
        self.fetcher.round_trip = venue.control_rtt();
        (self.fetcher.origin_count, self.config.origin_key) = (origin_count, Arc::new(origin_key));
    }

    /// A [`RadioEvent::Frame`] that produces no output does not change [`Self::next_timeout`].
    pub fn handle_radio_event(&mut self, now: Timestamp, event: RadioEvent<'_>, outputs: &mut Vec<Output>) {
        match event {
            RadioEvent::Frame { sender, frame } => self.receive_frame(now, sender, frame, outputs),
            RadioEvent::Cell(cell) => self.change_cell(now, cell, outputs),
            RadioEvent::Confirmation { id, outcome } => self.confirm_order(now, id, outcome, outputs),
        }
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        let decisions = self.undecided_requests.iter().map(UndecidedRequest::get_timeout);
        let reports = self.accepted_requests.iter().filter_map(AcceptedRequest::get_timeout);
        let others = [
            self.link.get_timeout(),
            self.delayed_orders.iter().map(|delayed| delayed.due_at).min(),
            self.retained.get_timeout(),
            self.reporter.get_timeout(),
            self.fetcher.get_timeout(),
            self.prefetches.get_timeout(),
        ];
        decisions.chain(reports).chain(others.into_iter().flatten()).min()
    }

    /// An early call is harmless. A driver that has fallen behind passes the queued messages first, so that the phone
    /// does not take its own delay for the silence of a server.
    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        self.execute_due_orders(now, outputs);
        self.refuse_expired_requests(now, outputs);
        self.report_unresponsive_planner(now, outputs);
        self.handle_fetch_timers(now, outputs);
        self.handle_request_timers(now, outputs);
        self.remove_expired_pieces(now);
        self.advance_downloads(now, outputs);
        self.send_prefetch_requests(now, outputs);
        self.send_request_reports(now, outputs);
    }

    /// Returns the serial for a new request. The clock keeps serials increasing across restarts, even with a wiped disk.
    pub fn allocate_serial(&mut self, now: Timestamp) -> RequestSerial {
        self.last_serial = RequestSerial(now.0.max(self.last_serial.0 + 1));
        self.last_serial
    }

    pub fn get_connected_planner(&self) -> Option<xorcast_proto::ReplicaIndex> {
        self.link.get_planner().filter(|_| self.is_planner_connected())
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns up to 32 bytes that a peer cannot predict.
    fn draw_random_bytes<const N: usize>(&mut self) -> [u8; N] {
        let counter = self.allocate_id().to_le_bytes();
        let hash = hash_bytes(&[&self.config.secret[..], &self.config.phone.0.to_le_bytes(), &counter].concat());
        std::array::from_fn(|index| hash[index])
    }

    /// Returns a uniformly distributed duration of at most `limit`.
    fn draw_jitter(&mut self, limit: Duration) -> Duration {
        limit * u32::from(u16::from_le_bytes(self.draw_random_bytes())) / u32::from(u16::MAX)
    }
}
