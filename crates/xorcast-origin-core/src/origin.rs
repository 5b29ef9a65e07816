//! The origin's scheduler. It serves priorities strictly in order, and each priority in deadline order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use xorcast_proto::timing::ORIGIN_KEEPALIVE_INTERVAL;
use xorcast_proto::{
    FetchRejection, Geometry, OriginResponse, Priority, Timestamp, VenueParameters, to_bytes_per_second,
};

use crate::authorization::{Action, Allowances, AuthorizedFetch};
use crate::lease::CapLease;
use crate::limiter::RateLimiter;
use crate::queue::{Entry, FetchKey, TransferQueue};
use crate::redirect::Redirector;
use crate::transfer::{KEEPALIVE_BYTES, MAX_READ_BYTES, Transfer, count_wire_bytes};
use crate::{ClipPieces, ConnectionId, LeaseRequest, PieceSource, VerifiedFill, VerifiedRequest, Voter};

/// A phone that does not read takes this much of the cap, plus its socket buffers, before others are served instead.
pub const CONNECTION_WINDOW_BYTES: u64 = 1 << 20;
/// A chunk holds at most this many bytes, unless one piece is larger.
const MAX_CHUNK_BYTES: u64 = 256 * 1024;
/// A chunk takes at most this much of the cap's time, unless one piece is larger.
const MAX_CHUNK_SECONDS: f64 = 0.02;
/// Limits how much a burst of handshakes slows the transfers.
const CHUNK_BYTES_PER_HANDSHAKE_BYTE: u64 = 4;
/// A driver can be this late without losing capacity.
const BURST: Duration = Duration::from_millis(25);
/// Several origins divide this share of the cap among them, for the messages that they send without the lease.
const STANDBY_CAP_SHARE: f64 = 0.01;
/// Keepalives take at most this share of the cap, so that a long queue on a small cap still drains.
const MAX_KEEPALIVE_CAP_SHARE: f64 = 0.5;
const KEEPALIVE_SCAN_INTERVAL: Duration = Duration::from_millis(20);
const SOURCE_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// Limit on unsent rejections. Further ones are dropped, and their phones time out.
const MAX_PENDING_REJECTIONS: usize = 1 << 16;

#[derive(Clone, Debug)]
pub struct OriginConfig {
    /// The cap of all origins together.
    pub cap_bytes_per_second: f64,
    /// The revision of the cluster configuration that has this cap.
    pub config_revision: u64,
    /// The size at which symbols are charged. A simulator's clips can have smaller symbols.
    pub charged_geometry: Geometry,
    pub origin_index: u8,
    pub origin_count: u8,
    pub replica_count: u8,
    pub phone_round_trip: Duration,
    /// A connection gets no chunks while it has this many charged bytes that the driver has not reported to
    /// [`Origin::handle_flush`]. `None` disables flow control.
    pub connection_window_bytes: Option<u64>,
}

impl OriginConfig {
    /// Returns a configuration of revision 0 without flow control.
    pub fn new(parameters: &VenueParameters, origin_index: u8, origin_count: u8, replica_count: u8) -> Self {
        Self {
            cap_bytes_per_second: to_bytes_per_second(parameters.origin_mbit_s),
            config_revision: 0,
            charged_geometry: parameters.geometry,
            origin_index,
            origin_count,
            replica_count,
            phone_round_trip: parameters.control_rtt(),
            connection_window_bytes: None,
        }
    }

    /// Returns the rates of the lease's holder and of each origin without the lease.
    fn split_cap(&self) -> (f64, f64) {
        let standby_rate = if self.origin_count > 1 { self.cap_bytes_per_second * STANDBY_CAP_SHARE } else { 0.0 };
        (self.cap_bytes_per_second - standby_rate, standby_rate / f64::from(self.origin_count))
    }
}

fn get_max_chunk_bytes(lease_rate: f64) -> u64 {
    ((lease_rate * MAX_CHUNK_SECONDS) as u64).min(MAX_CHUNK_BYTES)
}

/// Over any one second, the `charged_bytes` of all origins' outputs sum to at most the cap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OriginOutput {
    Send {
        connection: ConnectionId,
        response: OriginResponse,
        charged_bytes: u64,
    },
    /// The driver may send the next `byte_count` bytes of the fill.
    SendFill {
        connection: ConnectionId,
        byte_count: u64,
        charged_bytes: u64,
    },
    /// For the voter's [`Origin::handle_lease_request`] or [`crate::LeaseVoter::handle_request`].
    RequestLease {
        voter: Voter,
        request: LeaseRequest,
    },
}

impl OriginOutput {
    pub fn charged_bytes(&self) -> u64 {
        match self {
            Self::Send { charged_bytes, .. } | Self::SendFill { charged_bytes, .. } => *charged_bytes,
            Self::RequestLease { .. } => 0,
        }
    }
}

/// What an origin knows about which origins the phones reach.
#[derive(Clone, Copy, Debug, Default)]
pub struct PhoneContact {
    /// The last handshake or request of any phone.
    pub reached_at: Option<Timestamp>,
    /// A phone has tried the other origins after this time, and has then returned to this one.
    pub failed_over_at: Option<Timestamp>,
    /// Like `reached_at`, for capped fills. They use another address, so they do not show that a fetch would arrive.
    pub fill_reached_at: Option<Timestamp>,
    /// Like `failed_over_at`, for capped fills.
    pub fill_failed_over_at: Option<Timestamp>,
}

/// One origin process. `now` must not decrease between calls.
pub struct Origin<S: PieceSource> {
    config: OriginConfig,
    source: S,
    queue: TransferQueue<S::Clip>,
    allowances: Allowances,
    rejections: VecDeque<(FetchKey, FetchRejection)>,
    keepalives: VecDeque<ConnectionId>,
    /// Rejections alternate with chunks, so that invalid requests cannot take the cap.
    is_rejection_next: bool,
    lease: CapLease,
    was_lease_held: bool,
    redirector: Redirector,
    reached_at: Option<Timestamp>,
    fill_reached_at: Option<Timestamp>,
    lease_limiter: RateLimiter,
    standby_limiter: RateLimiter,
    max_chunk_bytes: u64,
    uncharged_handshake_bytes: u64,
    next_send: Option<Timestamp>,
    next_keepalive_scan: Timestamp,
    next_source_poll: Timestamp,
}

impl<S: PieceSource> Origin<S> {
    pub fn new(now: Timestamp, config: OriginConfig, source: S) -> Self {
        let (lease_rate, standby_rate) = config.split_cap();
        // With a smaller burst, each keepalive would discard the credit that a waiting piece has accumulated.
        let piece_time_s = count_wire_bytes(config.charged_geometry.piece_bytes()) as f64 / lease_rate;
        let burst = BURST.max(Duration::from_secs_f64(piece_time_s.min(1.0)));
        let mut standby_limiter = RateLimiter::new(now, standby_rate, 4 * BURST);
        standby_limiter.take_over(now, count_wire_bytes(0));
        Self {
            source,
            queue: TransferQueue::new(config.connection_window_bytes),
            allowances: Allowances::default(),
            rejections: VecDeque::new(),
            keepalives: VecDeque::new(),
            is_rejection_next: true,
            lease: CapLease::new(now, &config),
            was_lease_held: false,
            redirector: Redirector::new(config.phone_round_trip),
            reached_at: None,
            fill_reached_at: None,
            lease_limiter: RateLimiter::new(now, lease_rate, burst),
            standby_limiter,
            max_chunk_bytes: get_max_chunk_bytes(lease_rate),
            uncharged_handshake_bytes: 0,
            next_send: Some(now),
            next_keepalive_scan: now,
            next_source_poll: now,
            config,
        }
    }

    /// `cap_bytes_per_second` must not be lower than before, because another origin may still enforce the earlier cap.
    pub fn raise_cap(&mut self, now: Timestamp, cap_bytes_per_second: f64, config_revision: u64) {
        self.config = OriginConfig { cap_bytes_per_second, config_revision, ..self.config };
        let (lease_rate, standby_rate) = self.config.split_cap();
        self.lease_limiter.set_rate(lease_rate);
        self.standby_limiter.set_rate(standby_rate);
        self.lease.set_cap(&self.config);
        (self.max_chunk_bytes, self.next_send) = (get_max_chunk_bytes(lease_rate), Some(now));
    }

    pub fn holds_lease(&self, now: Timestamp) -> bool {
        self.lease.is_held(now)
    }

    pub fn get_phone_contact(&self) -> PhoneContact {
        PhoneContact {
            reached_at: self.reached_at,
            failed_over_at: self.redirector.failed_over_at,
            fill_reached_at: self.fill_reached_at,
            fill_failed_over_at: self.redirector.fill_failed_over_at,
        }
    }

    pub fn count_open_transfers(&self) -> usize {
        self.queue.entry_count()
    }

    /// Returns the most urgent priority among the connection's open transfers.
    pub fn get_highest_priority(&self, connection: ConnectionId) -> Option<Priority> {
        self.queue.get_highest_priority(connection)
    }

    /// Adds the bytes of a connection's handshake to the charge of the next chunks. Only the lease holder has chunks.
    pub fn handle_handshake(&mut self, now: Timestamp, byte_count: u64) {
        self.reached_at = Some(now);
        if self.lease.is_held(now) {
            self.uncharged_handshake_bytes += byte_count;
        }
    }

    /// A fetch replaces any open fetch of the connection with the same ID.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        request: VerifiedRequest,
        outputs: &mut Vec<OriginOutput>,
    ) {
        self.reached_at = Some(now);
        let key = (connection, request.id);
        self.remove_transfer(key);
        if let Action::Fetch(fetch) = &request.action {
            self.redirector.record_fetch(now, connection, fetch.get_redirect_key(), &self.lease);
        }
        match request.action {
            Action::Cancel => {}
            Action::Reject => self.reject_fetch(key, FetchRejection::Unauthorized),
            Action::Fetch(fetch) if !self.queue.has_capacity(connection, fetch.permission.priority) => {
                self.reject_fetch(key, FetchRejection::Unavailable);
            }
            Action::Fetch(fetch) => match self.source.poll_clip(&fetch.encoding_hash, fetch.query.pieces()) {
                Poll::Ready(clip) => self.start_fetch(now, key, fetch, clip),
                Poll::Pending => self.queue.insert(now, key, Entry::Loading(fetch)),
            },
        }
        self.handle_timeout(now, outputs);
    }

    /// Queues a fill of `byte_count` bytes on a `connection` that carries nothing else. It ends when `SendFill`
    /// outputs have covered `byte_count + header_bytes`, or with a `Rejected` response.
    pub fn handle_fill(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        fill: VerifiedFill,
        byte_count: u64,
        header_bytes: u64,
        outputs: &mut Vec<OriginOutput>,
    ) {
        let (key, mut permission) = ((connection, 0), fill.permission);
        if !permission.is_download() {
            self.fill_reached_at = Some(now);
        }
        // A signature alone completes pieces that the phone has from the radio, and its wait would hold a connection.
        if byte_count == 0 {
            permission.deadline = now;
        }
        self.redirector.record_fetch(now, connection, permission.get_redirect_key(None), &self.lease);
        self.remove_transfer(key);
        if !self.queue.has_capacity(connection, permission.priority) {
            self.reject_fetch(key, FetchRejection::Unavailable);
        } else if let Err(reason) = self.allowances.charge_amount(now, &mut permission, byte_count, fill.byte_limit) {
            self.reject_fetch(key, reason);
        } else {
            self.queue.insert(now, key, Entry::Ready(Transfer::for_fill(permission, byte_count, header_bytes)));
        }
        self.handle_timeout(now, outputs);
    }

    /// Reports that outputs with this sum of `charged_bytes` have been written to the connection's socket.
    pub fn handle_flush(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        charged_bytes: u64,
        outputs: &mut Vec<OriginOutput>,
    ) {
        self.queue.record_flushed(connection, charged_bytes);
        self.handle_timeout(now, outputs);
    }

    /// Cancels the connection's transfers.
    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.queue.list_keys(connection).into_iter().for_each(|key| self.remove_transfer(key));
        self.queue.record_flushed(connection, u64::MAX);
    }

    /// Returns whether this origin votes for the candidate. If so, it sends its waiting phones to other origins.
    pub fn handle_lease_request(
        &mut self,
        now: Timestamp,
        request: LeaseRequest,
        outputs: &mut Vec<OriginOutput>,
    ) -> bool {
        let is_yielding = self.lease.is_held(now) && request.bid.is_needed && !self.lease.latencies.is_slow();
        let is_granted = self.lease.handle_request(now, request, self.find_bid_priority(now));
        if is_granted {
            if is_yielding {
                self.redirector.record_yield(now);
            }
            self.redirect_phones(now);
        }
        self.handle_timeout(now, outputs);
        is_granted
    }

    /// Reports that `voter` has granted `request`.
    pub fn handle_lease_vote(
        &mut self,
        now: Timestamp,
        voter: Voter,
        request: LeaseRequest,
        outputs: &mut Vec<OriginOutput>,
    ) {
        self.was_lease_held &= self.lease.is_held(now);
        self.lease.handle_vote(now, voter, request);
        self.handle_timeout(now, outputs);
    }

    /// Reports that `voter` has refused `request`, or has not answered it.
    pub fn handle_lease_failure(&mut self, now: Timestamp, voter: Voter, request: LeaseRequest) {
        self.lease.latencies.record_answer(now, voter, request.sent_at);
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        let keepalive_scan = (self.queue.entry_count() > 0).then_some(self.next_keepalive_scan);
        let source_poll = (!self.queue.loading_keys().is_empty()).then_some(self.next_source_poll);
        [self.next_send, keepalive_scan, source_poll, self.lease.next_timeout()].into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<OriginOutput>) {
        if self.lease.is_request_due(now) {
            if self.lease.latencies.exceeds_vote_lifetime() {
                self.redirector.clear_waits();
            }
            self.lease.request_votes(now, self.find_bid_priority(now), outputs);
        }
        let is_lease_held = self.lease.is_held(now);
        if is_lease_held && !self.was_lease_held {
            let max_payload_bytes = self.max_chunk_bytes.max(self.config.charged_geometry.piece_bytes());
            let chunk_bytes = count_wire_bytes(max_payload_bytes);
            self.lease_limiter.take_over(now, chunk_bytes + chunk_bytes / CHUNK_BYTES_PER_HANDSHAKE_BYTE);
            self.redirector.record_acquisition();
        }
        self.was_lease_held = is_lease_held;
        if now >= self.next_source_poll {
            self.next_source_poll = now + SOURCE_POLL_INTERVAL;
            self.poll_loading_fetches(now);
        }
        if now >= self.next_keepalive_scan {
            // A scan sends at least one keepalive, so a tiny cap needs fewer scans.
            let min_interval_s = KEEPALIVE_BYTES as f64 / (self.config.cap_bytes_per_second * MAX_KEEPALIVE_CAP_SHARE);
            self.next_keepalive_scan =
                now + KEEPALIVE_SCAN_INTERVAL.max(Duration::from_secs_f64(min_interval_s.min(1.0)));
            self.queue
                .list_expired_keys(now)
                .into_iter()
                .for_each(|key| self.reject_fetch(key, FetchRejection::Expired));
            if self.lease.is_overdue(now) {
                self.redirect_phones(now);
            }
            self.schedule_keepalives(now);
        }
        self.next_send = self.send_messages(now, outputs).err();
    }

    fn find_bid_priority(&self, now: Timestamp) -> Option<Priority> {
        let holds_lease = self.lease.is_held(now);
        let is_selected = |connection| holds_lease || self.redirector.is_kept(now, connection);
        (holds_lease || self.redirector.has_waits(now)).then(|| self.queue.find_first_priority(is_selected)).flatten()
    }

    /// Rejects the transfers that do not wait for the lease.
    fn redirect_phones(&mut self, now: Timestamp) {
        let mut connections = self.queue.list_connections();
        connections.retain(|&connection| !self.redirector.is_kept(now, connection));
        for connection in connections {
            for key in self.queue.list_keys(connection) {
                if let Some(redirect_key) = self.queue.get_entry(key).map(|entry| entry.get_redirect_key()) {
                    self.redirector.record_redirect(now, redirect_key);
                }
                self.reject_fetch(key, FetchRejection::Unavailable);
            }
        }
    }

    fn poll_loading_fetches(&mut self, now: Timestamp) {
        for key in self.queue.loading_keys().clone() {
            if let Some(Entry::Loading(fetch)) = self.queue.get_entry(key)
                && let Poll::Ready(clip) = self.source.poll_clip(&fetch.encoding_hash, fetch.query.pieces())
                && let Some(Entry::Loading(fetch)) = self.queue.remove(key)
            {
                self.start_fetch(now, key, fetch, clip);
            }
        }
    }

    fn start_fetch(
        &mut self,
        now: Timestamp,
        key: FetchKey,
        fetch: AuthorizedFetch,
        clip: Result<Arc<S::Clip>, FetchRejection>,
    ) {
        let transfer = clip.and_then(|clip| {
            let piece_limit = fetch.piece_limit.unwrap_or(clip.get_manifest().source_piece_count);
            let symbol_limit = u64::from(piece_limit) * u64::from(clip.get_manifest().geometry.stripe_count);
            let symbol_bytes = self.config.charged_geometry.symbol_bytes;
            let mut transfer = Transfer::for_fetch(fetch.permission, clip, fetch.query, symbol_bytes)?;
            let symbol_count = transfer.count_unsent();
            self.allowances.charge_amount(now, &mut transfer.permission, symbol_count, symbol_limit)?;
            Ok(transfer)
        });
        match transfer {
            Ok(transfer) => self.queue.insert(now, key, Entry::Ready(transfer)),
            Err(reason) => self.reject_fetch(key, reason),
        }
    }

    fn remove_transfer(&mut self, key: FetchKey) {
        if let Some(Entry::Ready(transfer)) = self.queue.remove(key) {
            self.allowances.refund_amount(&transfer.permission, transfer.count_unsent());
        }
    }

    fn reject_fetch(&mut self, key: FetchKey, reason: FetchRejection) {
        self.remove_transfer(key);
        if self.rejections.len() < MAX_PENDING_REJECTIONS {
            self.rejections.push_back((key, reason));
        }
    }

    fn schedule_keepalives(&mut self, now: Timestamp) {
        let max_bytes =
            self.config.cap_bytes_per_second * MAX_KEEPALIVE_CAP_SHARE * KEEPALIVE_SCAN_INTERVAL.as_secs_f64();
        let max_count = (max_bytes as u64).div_ceil(KEEPALIVE_BYTES) as usize;
        let idle = self.queue.list_idle_connections(now - (ORIGIN_KEEPALIVE_INTERVAL - KEEPALIVE_SCAN_INTERVAL));
        self.keepalives = idle.into_iter().take(max_count).map(|(_, connection)| connection).collect();
    }

    /// Sends until nothing is left, or returns the time at which to continue.
    fn send_messages(&mut self, now: Timestamp, outputs: &mut Vec<OriginOutput>) -> Result<(), Timestamp> {
        while let Some(&connection) = self.keepalives.front() {
            self.send_control_message(now, connection, OriginResponse::Keepalive, KEEPALIVE_BYTES, outputs)?;
            self.keepalives.pop_front();
        }
        let mut read_bytes = 0;
        loop {
            if read_bytes >= MAX_READ_BYTES {
                return Err(now);
            }
            let first = if self.was_lease_held { self.queue.get_first() } else { None };
            if let Some(&((connection, id), reason)) = self.rejections.front()
                && (self.is_rejection_next || first.is_none())
            {
                let response = OriginResponse::Rejected { id, reason };
                self.send_control_message(now, connection, response, count_wire_bytes(0), outputs)?;
                self.rejections.pop_front();
                self.is_rejection_next = false;
                continue;
            }
            let Some((key, transfer)) = first else { return Ok(()) };
            if transfer.is_expired(now) {
                self.reject_fetch(key, FetchRejection::Expired);
                continue;
            }
            let chunk_bytes = transfer.measure_chunk(self.max_chunk_bytes);
            let handshake_bytes = self.uncharged_handshake_bytes.min(chunk_bytes / CHUNK_BYTES_PER_HANDSHAKE_BYTE);
            // Under a small cap, the chunk must still fit into one second beside the keepalives.
            let handshake_bytes = handshake_bytes.min(self.lease_limiter.get_rate().saturating_sub(chunk_bytes) / 2);
            let charged_bytes = chunk_bytes + handshake_bytes;
            self.lease_limiter.try_charge(now, charged_bytes)?;
            read_bytes += transfer.measure_read(self.max_chunk_bytes);
            let Some(chunk) = transfer.take_chunk(key.0, key.1, self.max_chunk_bytes, charged_bytes) else {
                self.reject_fetch(key, FetchRejection::Unavailable);
                continue;
            };
            self.uncharged_handshake_bytes -= handshake_bytes;
            outputs.push(chunk);
            let is_finished = transfer.is_finished();
            self.queue.record_sent(now, key.0, charged_bytes);
            self.is_rejection_next = true;
            if is_finished {
                self.queue.remove(key);
            }
        }
    }

    fn send_control_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        response: OriginResponse,
        charged_bytes: u64,
        outputs: &mut Vec<OriginOutput>,
    ) -> Result<(), Timestamp> {
        let limiter = if self.was_lease_held { &mut self.lease_limiter } else { &mut self.standby_limiter };
        limiter.try_charge(now, charged_bytes)?;
        self.queue.record_sent(now, connection, charged_bytes);
        outputs.push(OriginOutput::Send { connection, response, charged_bytes });
        Ok(())
    }
}
