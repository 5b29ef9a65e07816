//! The origin's scheduler. It serves priorities strictly in order, and each priority in deadline order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use xorcast_proto::timing::{ORIGIN_KEEPALIVE_INTERVAL, ORIGIN_TIMEOUT};
use xorcast_proto::{ChannelId, FetchRejection, OriginResponse, Priority, Timestamp, TransferReport};

use crate::authorization::{Action, Allowances, AuthorizedFetch};
use crate::channel_meter::ChannelMeter;
use crate::config::OriginConfig;
use crate::keys::{FetchKey, UNKNOWN_CHANNEL};
use crate::limiter::RateLimiter;
use crate::link::LinkQueue;
use crate::output::OriginOutput;
use crate::queue::{Entry, TransferQueue};
use crate::read_ahead::ReadAhead;
use crate::shares::{CapShares, Demand};
use crate::transfer::{MAX_READ_BYTES, Transfer};
use crate::wire_bytes::{KEEPALIVE_BYTES, count_wire_bytes};
use crate::{ClipPieces, ConnectionId, PieceSource, ShareRequest, ShareVote, VerifiedFill, VerifiedRequest, Voter};

/// A phone that does not read takes this much of the cap, plus its socket buffers, before others are served instead.
pub const CONNECTION_WINDOW_BYTES: u64 = 1 << 20;
/// Limits how much a burst of handshakes slows the transfers.
const CHUNK_BYTES_PER_HANDSHAKE_BYTE: u64 = 4;
/// The base rate saves credit for this long, in addition to one rejection.
const BASE_BURST_S: f64 = 0.1;
/// Keepalives take at most this share of the cap, so that a long queue on a small cap still drains.
const MAX_KEEPALIVE_CAP_SHARE: f64 = 0.5;
/// A channel is paced at this share of its rate, so that a queue in its access point drains.
const CHANNEL_PACE_SHARE: f64 = 0.985;
/// A chunk takes at most this much of a channel's airtime, unless one piece is larger.
const CHANNEL_CHUNK_S: f64 = 0.02;
/// Limits the pause after one message on a channel whose rate is almost 0.
const MAX_AIRTIME_S: f64 = 60.0;
/// A message's framing is about 1% of a chunk of this size, so a slow channel's chunks are no smaller.
const MIN_CHANNEL_CHUNK_BYTES: u64 = 4096;
/// Fills use at most this share of a channel. Their phones measure nothing, so a slower channel would queue their bytes.
const FILL_AIRTIME_SHARE: f64 = 0.5;
/// In the placement phase, a channel's fills are paced until this long after its last fetch.
const CHANNEL_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The fills of all origins to phones on an unknown channel count as one channel of this share of the configured rate.
/// That fits into the reserve for roaming.
const UNKNOWN_FILL_SHARE: f64 = 0.1;
const KEEPALIVE_SCAN_INTERVAL: Duration = Duration::from_millis(20);
const SOURCE_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// Limit on unsent rejections. Further ones are dropped, and their phones time out.
const MAX_PENDING_REJECTIONS: usize = 1 << 16;

/// One origin process. `now` must not decrease between calls.
pub struct Origin<S: PieceSource> {
    config: OriginConfig,
    source: S,
    queue: TransferQueue<S::Clip>,
    channel_meter: ChannelMeter,
    read_ahead: ReadAhead,
    is_placement: bool,
    /// Empty unless `is_placement`.
    link: LinkQueue,
    /// When each channel becomes idle that has had a fetch in the placement phase. A phone at home can name its ticket's
    /// channel, so an idle channel does not limit the fill.
    channel_idle_times: BTreeMap<ChannelId, Timestamp>,
    allowances: Allowances,
    rejections: VecDeque<(FetchKey, FetchRejection)>,
    keepalives: VecDeque<ConnectionId>,
    /// Rejections alternate with chunks, so that invalid requests cannot take the cap.
    is_rejection_next: bool,
    shares: CapShares,
    share_limiter: RateLimiter,
    base_limiter: RateLimiter,
    uncharged_handshake_bytes: u64,
    next_send: Option<Timestamp>,
    next_keepalive_scan: Timestamp,
    next_source_poll: Timestamp,
}

impl<S: PieceSource> Origin<S> {
    pub fn new(now: Timestamp, config: OriginConfig, source: S) -> Self {
        let mut origin = Self {
            source,
            queue: TransferQueue::new(config.connection_window_bytes),
            channel_meter: ChannelMeter::new(config.channel_bytes_per_second.unwrap_or_default()),
            read_ahead: ReadAhead::default(),
            is_placement: false,
            link: LinkQueue::default(),
            channel_idle_times: BTreeMap::new(),
            allowances: Allowances::default(),
            rejections: VecDeque::new(),
            keepalives: VecDeque::new(),
            is_rejection_next: true,
            shares: CapShares::new(now, &config),
            share_limiter: RateLimiter::default(),
            base_limiter: RateLimiter::default(),
            uncharged_handshake_bytes: 0,
            next_send: Some(now),
            next_keepalive_scan: now,
            next_source_poll: now,
            config,
        };
        origin.queue.sendable.channel_bytes_per_second = origin.config.channel_bytes_per_second.unwrap_or_default();
        origin.update_limiters(now);
        origin.base_limiter.take_over();
        origin
    }

    /// `cap_bytes_per_second` must not be lower than before, because another origin may still enforce the earlier cap.
    pub fn raise_cap(&mut self, now: Timestamp, cap_bytes_per_second: f64, config_revision: u64) {
        self.config = OriginConfig { cap_bytes_per_second, config_revision, ..self.config };
        self.shares.set_cap(&self.config);
        self.next_send = Some(now);
    }

    /// Selects the rate of [`Self::handle_write`], also for the writes that wait.
    pub fn set_placement(&mut self, now: Timestamp, is_placement: bool) {
        self.is_placement = is_placement;
        while !is_placement && let Some((connection, byte_count)) = self.link.pop_write() {
            self.queue_capped_write(now, connection, byte_count);
        }
    }

    fn queue_capped_write(&mut self, now: Timestamp, connection: ConnectionId, byte_count: u64) {
        let mut fill = VerifiedFill::for_download(now);
        fill.channel = self.queue.sendable.get_channel(connection);
        self.queue_fill(now, connection, fill, byte_count, 0);
        self.next_send = Some(now);
    }

    /// Returns whether a write in the placement phase would be permitted at once, whatever its size.
    pub fn is_link_unlimited(&self) -> bool {
        let has_fetches = self.queue.has_sendable_fetch() || !self.channel_idle_times.is_empty();
        self.config.link_bytes_per_second.is_none() && !self.link.is_busy() && !has_fetches
    }

    /// Returns whether enough voters answer, so that the origin gets shares for its transfers.
    pub fn is_serving(&self, now: Timestamp) -> bool {
        self.shares.is_serving(now)
    }

    /// Returns how many of the [`crate::SHARE_COUNT`] shares the origin holds.
    pub fn count_shares(&self, now: Timestamp) -> usize {
        self.shares.count_held_shares(now)
    }

    pub fn count_open_transfers(&self) -> usize {
        self.queue.entry_count()
    }

    /// Returns the most urgent priority among the connection's open transfers.
    pub fn get_highest_priority(&self, connection: ConnectionId) -> Option<Priority> {
        self.queue.get_highest_priority(connection)
    }

    /// Returns the goodput in bytes per second of each channel that delivers less than its configured rate.
    pub fn list_channel_rates(&mut self, now: Timestamp) -> BTreeMap<ChannelId, u64> {
        self.channel_meter.list_estimates(now)
    }

    /// Adds the bytes of a connection's handshake to the charge of the next chunks.
    pub fn handle_handshake(&mut self, now: Timestamp, byte_count: u64) {
        if self.is_serving(now) {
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
        let key = (connection, request.id);
        if let Action::Fetch(_, channel) | Action::Report(TransferReport { channel, .. }) = request.action {
            self.set_channel(connection, channel);
        }
        if !matches!(request.action, Action::Report(_)) {
            self.shares.schedule_review(now);
            self.remove_transfer(key);
        }
        match request.action {
            Action::Report(report) if self.config.channel_bytes_per_second.is_some() => {
                self.channel_meter.record_report(now, connection, report);
            }
            Action::Cancel | Action::Report(_) => {}
            Action::Reject => self.reject_fetch(key, FetchRejection::Unauthorized),
            Action::Fetch(fetch, _) if !self.queue.has_capacity(connection, fetch.permission.priority) => {
                self.reject_fetch(key, FetchRejection::Unavailable);
            }
            Action::Fetch(fetch, _) => match self.source.poll_clip(&fetch.encoding_hash, fetch.query.pieces()) {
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
        self.queue_fill(now, connection, fill, byte_count, header_bytes);
        self.handle_timeout(now, outputs);
    }

    /// Queues a write of a response that needs no grant, on a `connection` that has no other. It ends like a fill, and
    /// waits for all fetches. Its rate is the link's in the placement phase, and otherwise the cap. On a channel that has
    /// fetches, it is paced like any fill; see [`Self::set_channel`].
    pub fn handle_write(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        byte_count: u64,
        outputs: &mut Vec<OriginOutput>,
    ) {
        let idle_time = self.queue.sendable.get_channel(connection).and_then(|id| self.channel_idle_times.get(&id));
        if self.is_placement && idle_time.is_none_or(|&time| time <= now) {
            self.link.insert(connection, byte_count);
        } else {
            self.queue_capped_write(now, connection, byte_count);
        }
        self.handle_timeout(now, outputs);
    }

    fn queue_fill(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        fill: VerifiedFill,
        byte_count: u64,
        header_bytes: u64,
    ) {
        let (key, mut permission) = ((connection, 0), fill.permission);
        self.shares.schedule_review(now);
        // A signature alone completes pieces that the phone has from the radio, and its wait would hold a connection.
        if byte_count == 0 {
            permission.deadline = now;
        }
        self.remove_transfer(key);
        self.set_channel(connection, fill.channel);
        if !self.queue.has_capacity(connection, permission.priority) {
            self.reject_fetch(key, FetchRejection::Unavailable);
        } else if let Err(reason) = self.allowances.charge_amount(now, &mut permission, byte_count, fill.byte_limit) {
            self.reject_fetch(key, reason);
        } else {
            self.insert_transfer(now, key, Transfer::for_fill(permission, byte_count, header_bytes));
        }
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
        self.queue.set_channel(connection, None);
        self.link.remove(connection);
    }

    /// Returns this origin's vote as one of the voters, if it gives one.
    pub fn handle_share_request(&mut self, now: Timestamp, request: ShareRequest) -> Option<ShareVote> {
        self.shares.handle_request(now, request)
    }

    /// Reports that `voter` has answered `request`.
    pub fn handle_share_vote(
        &mut self,
        now: Timestamp,
        (voter, request): (Voter, ShareRequest),
        vote: ShareVote,
        outputs: &mut Vec<OriginOutput>,
    ) {
        // Shares that have expired since the last update must add no credit.
        self.update_limiters(now);
        self.shares.handle_vote(now, voter, request, vote);
        self.handle_timeout(now, outputs);
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        let keepalive_scan = (self.queue.entry_count() > 0).then_some(self.next_keepalive_scan);
        let source_poll = (!self.queue.loading_keys().is_empty()).then_some(self.next_source_poll);
        [
            self.next_send,
            keepalive_scan,
            source_poll,
            self.queue.sendable.next_timeout(),
            self.shares.next_timeout(),
            self.link.next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<OriginOutput>) {
        self.update_limiters(now);
        self.queue.sendable.resume_channels(now);
        self.channel_idle_times.retain(|_, time| now < *time);
        if self.shares.next_timeout().is_some_and(|time| now >= time) {
            let send_request = |voter, request| outputs.push(OriginOutput::RequestShares { voter, request });
            self.shares.review_claim(now, self.measure_demand(now), send_request);
            self.update_limiters(now);
        }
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
            self.queue.demote_overdue_transfers(now);
            if self.shares.is_overdue(now) {
                self.redirect_phones();
            }
            if self.config.origin_count > 1 {
                self.reject_stalled_fetches(now);
            }
            self.schedule_keepalives(now);
        }
        let output_count = outputs.len();
        self.request_chunks(now);
        self.next_send = self.send_messages(now, outputs).err();
        if outputs.len() > output_count {
            self.request_chunks(now);
        }
        let capped_bytes = outputs[output_count..].iter().map(OriginOutput::charged_bytes).sum();
        self.link.record_capped_bytes(now, &self.config, capped_bytes);
        if !self.queue.has_sendable_fetch() {
            self.link.permit_writes(&self.config, outputs);
        }
    }

    fn request_chunks(&mut self, now: Timestamp) {
        let rate = self.share_limiter.get_rate();
        if !S::IS_BLOCKING || rate <= 0.0 {
            return;
        }
        let limits = (rate, self.shares.budget.get_max_chunk_bytes(rate));
        self.read_ahead.request_chunks(now, &mut self.queue, &mut self.source, limits);
    }

    /// The phones then try another origin, as they would after that much silence.
    fn reject_stalled_fetches(&mut self, now: Timestamp) {
        for key in self.read_ahead.get_next_keys().to_vec() {
            let transfer = self.queue.get_sendable_transfer(key);
            if transfer.is_some_and(|transfer| transfer.pending_chunks.is_stalled(now - ORIGIN_TIMEOUT)) {
                self.reject_fetch(key, FetchRejection::Unavailable);
            }
        }
    }

    /// Returns the transfer to serve next. A fill waits for the fetches, also while their reads are pending.
    fn select_transfer(&self, max_chunk_bytes: u64) -> Option<FetchKey> {
        // A relay's fetch can have the priority of a fill, and is read ahead like any other fetch.
        let first_key = self.queue.get_first_key()?;
        if !S::IS_BLOCKING || self.queue.get_sendable_transfer(first_key).is_some_and(Transfer::is_fill) {
            return Some(first_key);
        }
        let is_ready = |transfer: &Transfer<S::Clip>| {
            transfer.pending_chunks.is_first_ready() && !transfer.has_oversized_chunk(max_chunk_bytes)
        };
        let mut keys = self.read_ahead.get_next_keys().iter().copied();
        keys.find(|&key| self.queue.get_sendable_transfer(key).is_some_and(is_ready))
    }

    fn update_limiters(&mut self, now: Timestamp) {
        let (budget, previous_rate) = (self.shares.budget, self.share_limiter.get_rate());
        let rate = budget.get_rate(self.shares.count_held_shares(now));
        self.share_limiter.max_window_bytes = budget.total_rate as u64;
        // The margin allows for the credit of a piece at an origin without shares.
        let max_credit = if budget.is_exclusive && rate == 0.0 { 0.0 } else { budget.get_max_credit(rate) };
        self.share_limiter.update_rate(now, rate, max_credit);
        if budget.is_exclusive && previous_rate == 0.0 {
            self.share_limiter.take_over();
        }
        self.base_limiter.max_window_bytes = budget.base_rate as u64;
        self.base_limiter.update_rate(
            now,
            budget.base_rate,
            budget.base_rate * BASE_BURST_S + count_wire_bytes(0) as f64,
        );
    }

    fn measure_demand(&self, now: Timestamp) -> Demand {
        let mut demand = Demand::measure(now, self.queue.list_sendable_bytes());
        let channel_rates = self.queue.sendable.list_backlogged_channels().map(|id| self.channel_meter.get_rate(id));
        demand.add_urgent_rate(channel_rates.sum::<f64>() as u64);
        let budget = &self.shares.budget;
        if !budget.is_exclusive {
            let keepalive_interval = ORIGIN_KEEPALIVE_INTERVAL - KEEPALIVE_SCAN_INTERVAL;
            let keepalive_bytes = self.queue.count_waiting_connections() as u64 * KEEPALIVE_BYTES;
            demand
                .add_urgent_rate((keepalive_bytes as f64 / keepalive_interval.as_secs_f64() - budget.base_rate) as u64);
        }
        demand
    }

    /// Rejects every transfer, so that its phone tries another origin.
    fn redirect_phones(&mut self) {
        for connection in self.queue.list_connections() {
            for key in self.queue.list_keys(connection) {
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
            Ok(transfer) => self.insert_transfer(now, key, transfer),
            Err(reason) => self.reject_fetch(key, reason),
        }
    }

    /// Sets the Wi-Fi channel of the connection's later writes. A fetch or a fill states its own.
    pub fn set_channel(&mut self, connection: ConnectionId, channel: Option<ChannelId>) {
        self.queue.set_channel(connection, channel.filter(|_| self.config.channel_bytes_per_second.is_some()));
    }

    /// Returns the bytes per second that the origin sends on `channel`.
    fn get_channel_pace(&self, channel: ChannelId) -> f64 {
        let share = match channel {
            UNKNOWN_CHANNEL => UNKNOWN_FILL_SHARE / f64::from(self.config.origin_count),
            _ => CHANNEL_PACE_SHARE,
        };
        share * self.channel_meter.get_rate(channel)
    }

    /// Returns the channel of `connection`, if it has one, and the airtime of `byte_count` bytes on it.
    fn measure_airtime(&self, connection: ConnectionId, byte_count: u64) -> Option<(ChannelId, Duration)> {
        let channel = self.queue.sendable.get_channel(connection)?;
        let airtime_s = byte_count as f64 / self.get_channel_pace(channel);
        Some((channel, Duration::from_secs_f64(airtime_s.min(MAX_AIRTIME_S))))
    }

    fn insert_transfer(&mut self, now: Timestamp, key: FetchKey, mut transfer: Transfer<S::Clip>) {
        if let Some(channel) = self.queue.sendable.get_channel(key.0) {
            transfer.max_chunk_bytes =
                MIN_CHANNEL_CHUNK_BYTES.max((self.get_channel_pace(channel) * CHANNEL_CHUNK_S) as u64);
        }
        self.queue.insert(now, key, Entry::Ready(transfer));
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
        let (mut read_bytes, rate) = (0, self.share_limiter.get_rate());
        let max_chunk_bytes = self.shares.budget.get_max_chunk_bytes(rate);
        loop {
            if read_bytes >= MAX_READ_BYTES {
                return Err(now);
            }
            let first = if rate > 0.0 { self.select_transfer(max_chunk_bytes) } else { None };
            if let Some(&((connection, id), reason)) = self.rejections.front()
                && (self.is_rejection_next || first.is_none())
            {
                let response = OriginResponse::Rejected { id, reason };
                self.send_control_message(now, connection, response, count_wire_bytes(0), outputs)?;
                self.rejections.pop_front();
                self.is_rejection_next = false;
                continue;
            }
            let Some(key) = first else { return Ok(()) };
            let Some(Entry::Ready(transfer)) = self.queue.get_entry(key) else { unreachable!("{key:?} is sendable") };
            if transfer.is_expired(now) {
                self.reject_fetch(key, FetchRejection::Expired);
                continue;
            }
            let chunk_bytes = transfer.measure_chunk(max_chunk_bytes);
            let handshake_bytes = self.uncharged_handshake_bytes.min(chunk_bytes / CHUNK_BYTES_PER_HANDSHAKE_BYTE);
            let handshake_bytes = handshake_bytes.min(self.share_limiter.count_spare_bytes(chunk_bytes));
            let charged_bytes = chunk_bytes + handshake_bytes;
            self.share_limiter.try_charge(charged_bytes)?;
            read_bytes += transfer.measure_read(max_chunk_bytes);
            let Some(chunk) = transfer.take_chunk(key.0, key.1, max_chunk_bytes, charged_bytes) else {
                self.reject_fetch(key, FetchRejection::Unavailable);
                continue;
            };
            self.uncharged_handshake_bytes -= handshake_bytes;
            outputs.push(chunk);
            let (is_finished, is_fill) = (transfer.is_finished(), transfer.is_fill());
            if let Some((channel, airtime)) = self.measure_airtime(key.0, chunk_bytes) {
                self.queue.sendable.charge_airtime(now, channel, airtime);
                if is_fill {
                    self.queue.sendable.delay_fills(channel, airtime.mul_f64(FILL_AIRTIME_SHARE.recip() - 1.0));
                } else if self.is_placement {
                    self.channel_idle_times.insert(channel, now + airtime + CHANNEL_IDLE_TIMEOUT);
                }
            }
            self.queue.record_sent(now, key.0, charged_bytes);
            self.is_rejection_next = true;
            if is_finished {
                self.queue.remove(key);
                self.shares.schedule_review(now);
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
        if let Err(base_time) = self.base_limiter.try_charge(charged_bytes) {
            self.share_limiter.try_charge(charged_bytes).map_err(|share_time| share_time.min(base_time))?;
        }
        if let Some((channel, airtime)) = self.measure_airtime(connection, charged_bytes) {
            self.queue.sendable.add_airtime(channel, airtime);
        }
        self.queue.record_sent(now, connection, charged_bytes);
        outputs.push(OriginOutput::Send { connection, response, charged_bytes });
        Ok(())
    }
}
