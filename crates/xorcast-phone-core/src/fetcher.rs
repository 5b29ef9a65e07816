//! The open fetches from the origins, and their failover. What a fetch's pieces are for is its caller's concern.
//!
//! A fetch that fails continues with its remaining pieces at the next origin, under a new ID. A slow link looks like a
//! silent origin, so a timeout cancels nothing: the attempts at all origins stay open until the first one has data.
//! After failing for [`FAILOVER_TIMEOUT`] the fetch ends: the planner replaces a grant, and the phone repeats a fetch of
//! its own later. A response that arrives even later doubles that timeout.

use std::time::Duration;

use xorcast_proto::timing::{HANDSHAKE_ROUND_TRIPS, ORIGIN_IDLE_TIMEOUT, ORIGIN_KEEPALIVE_INTERVAL, ORIGIN_TIMEOUT};
use xorcast_proto::{
    ChannelId, ContentId, FetchAuthorization, FetchId, FetchQuery, Grant, OriginRequest, OriginResponse, PhoneId,
    PieceIndex, ReplicaIndex, Timestamp, TransferReport, list_origins,
};

use crate::{OriginIndex, Output};

/// A fetch that every origin has failed waits this long before it tries them again.
const RETRY_DELAY: Duration = Duration::from_millis(40);
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Limit on the doubled [`FAILOVER_TIMEOUT`].
const MAX_FAILOVER_TIMEOUT: Duration = Duration::from_secs(24);
/// Below this rate, a retransmission or one TLS record can silence a connection for [`ORIGIN_TIMEOUT`].
const MAX_SLOW_BYTES_PER_SECOND: u64 = 150_000;
/// On such a link, each response that follows its timeout doubles [`ORIGIN_TIMEOUT`], up to this limit.
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_millis(3600);
/// A timeout that is handled this late follows a stall of the process, during which a response may have arrived unread.
const MIN_STALL: Duration = Duration::from_millis(250);
/// The time to read such a response.
const BACKLOG_READ_TIME: Duration = Duration::from_millis(20);
/// A doubled timeout applies for this long.
const BACKOFF_LIFETIME: Duration = Duration::from_secs(120);
/// A phone that has left its channel's origin tries it with one fetch in this interval.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A phone on a channel reports what it has received at this interval.
const TRANSFER_REPORT_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The planner at this replica waits for the result.
    Planned(ReplicaIndex),
    /// A download needs the pieces or hashes to meet its deadline.
    Own,
    Seek,
    Prefetch,
}

/// A query for the remaining pieces of a fetch that one origin has been sent.
struct Attempt {
    origin: OriginIndex,
    id: FetchId,
    /// The fetch's `received_count` when the attempt started.
    offset: usize,
    /// The first timeout since the origin's last message.
    timed_out_at: Option<Timestamp>,
}

impl Attempt {
    fn build_cancel(&self) -> Output {
        Output::SendToOrigin { origin: self.origin, request: OriginRequest::Cancel { id: self.id } }
    }
}

pub(crate) struct Fetch {
    pub content: ContentId,
    pub purpose: Purpose,
    pub query: FetchQuery,
    /// Whether the failover timeout has ended the fetch.
    pub has_timed_out: bool,
    /// Whether the phone had no download of `content` when the fetch started.
    pub is_for_other_phones: bool,
    /// Whether a former planner has granted it, so that the current one does not know its pieces.
    pub is_inherited: bool,
    authorization: Box<FetchAuthorization>,
    /// At most one for each origin.
    attempts: Vec<Attempt>,
    /// The origin to which `timeout_at` applies.
    origin: OriginIndex,
    /// Pieces of `query` that have arrived.
    received_count: usize,
    /// The time of the first failure since the last chunk, and the number of failures.
    failures: Option<(Timestamp, usize)>,
    /// Every origin has failed the fetch; the next attempt starts at `timeout_at`.
    is_delayed: bool,
    /// False after a rejection, which can concern only this fetch, so that its origin's other responses do not recall it.
    is_movable: bool,
    timeout_at: Timestamp,
}

impl Fetch {
    pub fn new(purpose: Purpose, authorization: FetchAuthorization, query: FetchQuery) -> Self {
        Self {
            content: authorization.get_content(),
            purpose,
            query,
            has_timed_out: false,
            is_for_other_phones: false,
            is_inherited: false,
            authorization: Box::new(authorization),
            attempts: Vec::new(),
            origin: 0,
            received_count: 0,
            failures: None,
            is_delayed: false,
            is_movable: true,
            timeout_at: Timestamp::default(),
        }
    }

    /// Returns the grant of a planned fetch.
    pub fn get_grant(&self) -> Option<&Grant> {
        match (self.purpose, &*self.authorization) {
            (Purpose::Planned(_), FetchAuthorization::Grant(grant)) => Some(&grant.payload),
            _ => None,
        }
    }

    pub fn list_received_pieces(&self) -> &[PieceIndex] {
        &self.query.pieces()[..self.received_count]
    }

    pub fn list_remaining_pieces(&self) -> &[PieceIndex] {
        &self.query.pieces()[self.received_count..]
    }

    /// Returns the pieces of a chunk of `length` items, or `None` if it is out of order or has a wrong length.
    pub fn list_chunk_pieces(&self, offset: u32, length: usize, piece_length: usize) -> Option<&[PieceIndex]> {
        let attempt = self.attempts.iter().find(|attempt| attempt.origin == self.origin)?;
        let is_valid = attempt.offset + offset as usize == self.received_count && length.is_multiple_of(piece_length);
        self.list_remaining_pieces().get(..length / piece_length).filter(|_| is_valid)
    }

    /// Returns whether an origin that has sent pieces still has an attempt. It continues even after a grant has expired.
    pub fn is_in_transit(&self) -> bool {
        self.attempts.iter().any(|attempt| attempt.offset < self.received_count)
    }

    fn is_open_at(&self, origin: OriginIndex) -> bool {
        self.origin == origin && !self.is_delayed
    }

    fn cancel_attempts(&mut self, is_cancelled: impl Fn(&Attempt) -> bool, outputs: &mut Vec<Output>) {
        let cancelled = self.attempts.extract_if(.., |attempt| is_cancelled(attempt));
        outputs.extend(cancelled.map(|attempt| attempt.build_cancel()));
    }
}

/// Each method that ends fetches returns them.
pub(crate) struct Fetcher {
    phone: PhoneId,
    channel: Option<ChannelId>,
    /// The next report, and the time of its first bytes.
    open_report: Option<(Timestamp, TransferReport)>,
    /// When the origin that schedules `channel` has last shown that it serves.
    channel_origin_heard_at: Option<Timestamp>,
    next_probe_at: Timestamp,
    pub origin_count: usize,
    pub round_trip: Duration,
    pub measured_round_trip: Option<Duration>,
    pub measured_bytes_per_second: Option<u64>,
    /// The doubled [`ORIGIN_TIMEOUT`], and when it expires.
    silence_backoff: (Duration, Timestamp),
    /// The origin that has responded last, and when. The phone probably has a connection to it.
    last_response: Option<(OriginIndex, Timestamp)>,
    fetches: Vec<Fetch>,
    preferred_origin: OriginIndex,
    /// Each response and each failover postpone it. The phone then returns to its first origin, which can have restarted.
    preference_expires_at: Timestamp,
    last_id: FetchId,
    /// The highest ID that the failover timeout has cancelled, until a late response has doubled that timeout.
    abandoned_id: Option<FetchId>,
    /// The doubled [`FAILOVER_TIMEOUT`], and when it expires.
    backoff: (Duration, Timestamp),
    /// Whether the last overdue timeouts were deferred. A process that is always late must still fail over.
    are_timeouts_deferred: bool,
}

impl Fetcher {
    pub fn new(phone: PhoneId, origin_count: usize, round_trip: Duration) -> Self {
        Self {
            phone,
            channel: None,
            open_report: None,
            channel_origin_heard_at: None,
            next_probe_at: Timestamp::default(),
            origin_count: origin_count.max(1),
            round_trip,
            measured_round_trip: None,
            measured_bytes_per_second: None,
            silence_backoff: Default::default(),
            last_response: None,
            fetches: Vec::new(),
            preferred_origin: list_origins(phone, None, origin_count)[0],
            preference_expires_at: Timestamp::default(),
            last_id: 0,
            abandoned_id: None,
            backoff: Default::default(),
            are_timeouts_deferred: false,
        }
    }

    pub fn get_channel(&self) -> Option<ChannelId> {
        self.channel
    }

    /// The fetches move to the origin that schedules `channel`, or their origin learns of it.
    pub fn set_channel(&mut self, now: Timestamp, channel: Option<ChannelId>, outputs: &mut Vec<Output>) {
        let previous_origin = self.list_origins()[0];
        (self.channel, self.open_report, self.channel_origin_heard_at) = (channel, None, None);
        // A phone that has failed over stays away from the origin that has failed it.
        if self.preferred_origin == previous_origin {
            self.preferred_origin = self.list_origins()[0];
        }
        let origin = self.preferred_origin;
        if self.fetches.iter().flat_map(|fetch| &fetch.attempts).any(|attempt| attempt.origin == origin) {
            let request = OriginRequest::ReportTransfer(TransferReport { channel, ..TransferReport::default() });
            outputs.push(Output::SendToOrigin { origin, request });
        }
        self.fetches.iter_mut().for_each(|fetch| fetch.is_movable = true);
        self.move_fetches(now, outputs);
    }

    /// Moves the open fetches to the preferred origin, because two origins would each send at the channel's full rate.
    fn move_fetches(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        let origin = self.preferred_origin;
        for index in 0..self.fetches.len() {
            let fetch = &mut self.fetches[index];
            if fetch.origin != origin && !fetch.is_delayed && fetch.is_movable {
                fetch.cancel_attempts(|attempt| attempt.origin != origin, outputs);
                self.send_fetch(now, index, outputs);
            }
        }
    }

    /// Tells the origin what the channel delivers. See [`crate::Phone::record_transfer`].
    pub fn record_transfer(&mut self, now: Timestamp, byte_count: u64, duration: Duration, outputs: &mut Vec<Output>) {
        let (Some(_), Some((origin, responded_at))) = (self.channel, self.last_response) else { return };
        self.open_report.take_if(|_| now - responded_at > TRANSFER_REPORT_INTERVAL);
        let (started_at, report) = self
            .open_report
            .get_or_insert((now, TransferReport { channel: self.channel, ..TransferReport::default() }));
        report.byte_count += byte_count;
        report.duration += duration;
        if now - *started_at >= TRANSFER_REPORT_INTERVAL {
            outputs.push(Output::SendToOrigin { origin, request: OriginRequest::ReportTransfer(*report) });
            self.open_report = None;
        }
    }

    fn list_origins(&self) -> Vec<OriginIndex> {
        list_origins(self.phone, self.channel, self.origin_count)
    }

    pub fn get_timeout(&self) -> Option<Timestamp> {
        self.fetches.iter().map(|fetch| fetch.timeout_at).min()
    }

    pub fn count_fetches(&self) -> usize {
        self.fetches.len()
    }

    pub fn get_fetch(&self, index: usize) -> &Fetch {
        &self.fetches[index]
    }

    pub fn list_fetches(&self, content: ContentId) -> impl Iterator<Item = &Fetch> {
        self.fetches.iter().filter(move |fetch| fetch.content == content)
    }

    pub fn start_fetch(&mut self, now: Timestamp, fetch: Fetch, outputs: &mut Vec<Output>) {
        if self.fetches.is_empty() && now >= self.preference_expires_at {
            (self.preferred_origin, self.last_response) = (self.list_origins()[0], None);
        }
        self.fetches.push(fetch);
        let preferred_origin = self.preferred_origin;
        // The other phones of the channel use its origin as soon as that has restarted.
        if self.channel.is_some() && now >= self.next_probe_at {
            (self.preferred_origin, self.next_probe_at) = (self.list_origins()[0], now + PROBE_INTERVAL);
        }
        self.send_fetch(now, self.fetches.len() - 1, outputs);
        self.preferred_origin = preferred_origin;
    }

    fn get_failover_timeout(&self, now: Timestamp) -> Duration {
        let (timeout, expires_at) = self.backoff;
        if now < expires_at { timeout } else { FAILOVER_TIMEOUT }
    }

    fn get_silence_timeout(&self, now: Timestamp) -> Duration {
        let (timeout, expires_at) = self.silence_backoff;
        if now < expires_at { timeout } else { ORIGIN_TIMEOUT }
    }

    /// Returns how much longer than usual any connection can be silent, because the open fetches congest a slow link.
    pub fn get_congestion_delay(&self, now: Timestamp) -> Duration {
        if self.fetches.is_empty() { Duration::ZERO } else { self.get_silence_timeout(now) - ORIGIN_TIMEOUT }
    }

    /// A second origin halves a slow link's rate, so that both would keep timing out, and both would send the pieces.
    fn extend_silence_timeout(&mut self, now: Timestamp, origin: OriginIndex) {
        let mut attempts = self.fetches.iter().flat_map(|fetch| &fetch.attempts);
        if self.measured_bytes_per_second.is_some_and(|rate| rate <= MAX_SLOW_BYTES_PER_SECOND)
            && attempts.any(|attempt| attempt.origin == origin && attempt.timed_out_at.is_some())
        {
            self.silence_backoff = (MAX_SILENCE_TIMEOUT.min(2 * self.get_silence_timeout(now)), now + BACKOFF_LIFETIME);
        }
    }

    /// A queued fetch's first keepalive takes any handshake, a round trip and one interval. The second is for jitter.
    fn get_first_timeout(&self, now: Timestamp, origin: OriginIndex) -> Duration {
        let is_connected =
            self.last_response.is_some_and(|(other, time)| other == origin && now - time < ORIGIN_IDLE_TIMEOUT);
        let round_trip_count = if is_connected { 1 } else { 1 + HANDSHAKE_ROUND_TRIPS };
        let network_time = self.round_trip.max(self.measured_round_trip.unwrap_or_default() * round_trip_count);
        self.get_silence_timeout(now).max(network_time + 2 * ORIGIN_KEEPALIVE_INTERVAL)
    }

    /// Makes the fetch wait for the preferred origin, and starts an attempt there unless one can still be answered.
    fn send_fetch(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let (origin, failover_timeout) = (self.preferred_origin, self.get_failover_timeout(now));
        let first_timeout = self.get_first_timeout(now, origin);
        let fetch = &mut self.fetches[index];
        (fetch.origin, fetch.is_delayed, fetch.timeout_at) = (origin, false, now + first_timeout);
        let is_expired = |attempt: &Attempt| attempt.timed_out_at.is_some_and(|time| now - time >= failover_timeout);
        fetch.cancel_attempts(is_expired, outputs);
        if let Some(attempt) = fetch.attempts.iter().find(|attempt| attempt.origin == origin) {
            // The origin has responded since its timeout, so the silence of the others is no failure.
            fetch.failures = fetch.failures.filter(|_| attempt.timed_out_at.is_some());
            return;
        }
        self.last_id += 1;
        let id = self.last_id;
        fetch.attempts.push(Attempt { origin, id, offset: fetch.received_count, timed_out_at: None });
        let mut query = fetch.query.clone();
        if let FetchQuery::Symbols { pieces, .. } | FetchQuery::SymbolHashes { pieces, .. } = &mut query {
            pieces.drain(..fetch.received_count);
        }
        let request =
            OriginRequest::Fetch { id, authorization: fetch.authorization.clone(), query, channel: self.channel };
        outputs.push(Output::SendToOrigin { origin, request });
    }

    /// Records that `origin` is running, and returns the index of the open fetch that `response` answers, if any.
    /// Data cancels the fetch's other attempts. A rejection counts only from the origin for which the fetch waits.
    pub fn record_response(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        response: &OriginResponse,
        outputs: &mut Vec<Output>,
    ) -> Option<usize> {
        let (id, is_rejection) = (response.get_fetch_id(), matches!(response, OriginResponse::Rejected { .. }));
        (self.last_response, self.are_timeouts_deferred) = (Some((origin, now)), false);
        self.preference_expires_at = now + ORIGIN_IDLE_TIMEOUT;
        if !is_rejection {
            self.extend_silence_timeout(now, origin);
        }
        // A stall of the phone looks like a silent origin. Two origins cannot keep one channel's order, so it returns.
        if !is_rejection && self.channel.is_some() && origin == self.list_origins()[0] {
            (self.preferred_origin, self.channel_origin_heard_at) = (origin, Some(now));
            self.move_fetches(now, outputs);
        }
        let (mut answered_index, silence_timeout) = (None, self.get_silence_timeout(now));
        for (index, fetch) in self.fetches.iter_mut().enumerate() {
            let Some(attempt) = fetch.attempts.iter_mut().find(|attempt| attempt.origin == origin) else { continue };
            answered_index = answered_index.or((Some(attempt.id) == id).then_some(index));
            if !is_rejection && attempt.timed_out_at.take().is_some() {
                fetch.failures = None;
            }
            if fetch.is_open_at(origin) {
                fetch.timeout_at = fetch.timeout_at.max(now + silence_timeout);
            }
        }
        let Some(index) = answered_index else {
            if self.abandoned_id.take_if(|abandoned_id| id.is_some_and(|id| id <= *abandoned_id)).is_some() {
                self.backoff = (MAX_FAILOVER_TIMEOUT.min(2 * self.get_failover_timeout(now)), now + BACKOFF_LIFETIME);
            }
            return None;
        };
        let fetch = &mut self.fetches[index];
        if is_rejection {
            fetch.is_movable = false;
            fetch.attempts.retain(|attempt| attempt.origin != origin);
            return fetch.is_open_at(origin).then_some(index);
        }
        fetch.cancel_attempts(|attempt| attempt.origin != origin, outputs);
        (fetch.origin, fetch.is_delayed, fetch.timeout_at) = (origin, false, now + silence_timeout);
        if self.channel_origin_heard_at.is_none_or(|time| now - time >= ORIGIN_TIMEOUT) {
            self.preferred_origin = origin;
        }
        Some(index)
    }

    pub fn record_chunk(&mut self, index: usize, piece_count: usize) -> Option<Fetch> {
        let fetch = &mut self.fetches[index];
        (fetch.received_count, fetch.failures) = (fetch.received_count + piece_count, None);
        fetch.list_remaining_pieces().is_empty().then(|| self.remove_fetch(index))
    }

    /// Removes a fetch whose only attempt is complete.
    pub fn remove_fetch(&mut self, index: usize) -> Fetch {
        self.fetches.remove(index)
    }

    pub fn cancel_fetch(&mut self, index: usize, outputs: &mut Vec<Output>) -> Fetch {
        self.fetches[index].cancel_attempts(|_| true, outputs);
        self.remove_fetch(index)
    }

    /// Ends the attempt at the origin for which the fetch waits, and continues at the next one.
    pub fn retry_fetch(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) -> Option<Fetch> {
        let fetch @ &mut Fetch { origin, .. } = &mut self.fetches[index];
        fetch.attempts.retain(|attempt| attempt.origin != origin);
        self.switch_origin(now, index, outputs)
    }

    fn switch_origin(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) -> Option<Fetch> {
        let failover_timeout = self.get_failover_timeout(now);
        let origins = self.list_origins();
        let fetch = &mut self.fetches[index];
        let position = origins.iter().position(|&origin| origin == fetch.origin).unwrap_or_default();
        self.preferred_origin = origins[(position + 1) % origins.len()];
        self.preference_expires_at = now + ORIGIN_IDLE_TIMEOUT;
        let (first_failure_at, failure_count) = fetch.failures.get_or_insert((now, 0));
        *failure_count += 1;
        if now - *first_failure_at >= if fetch.attempts.is_empty() { FAILOVER_TIMEOUT } else { failover_timeout } {
            self.abandoned_id = self.abandoned_id.max(fetch.attempts.iter().map(|attempt| attempt.id).max());
            fetch.has_timed_out = true;
            return Some(self.cancel_fetch(index, outputs));
        } else if failure_count.is_multiple_of(self.origin_count) {
            (fetch.is_delayed, fetch.timeout_at) = (true, now + RETRY_DELAY);
        } else {
            self.send_fetch(now, index, outputs);
        }
        None
    }

    /// Moves each fetch that waits for `origin` to the next one.
    fn leave_origin(&mut self, now: Timestamp, origin: OriginIndex, outputs: &mut Vec<Output>) -> Vec<Fetch> {
        let (mut ended, mut index) = (Vec::new(), 0);
        while let Some(fetch) = self.fetches.get(index) {
            match fetch.is_open_at(origin).then(|| self.switch_origin(now, index, outputs)).flatten() {
                Some(fetch) => ended.push(fetch),
                None => index += 1,
            }
        }
        ended
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, origin: OriginIndex, outputs: &mut Vec<Output>) -> Vec<Fetch> {
        self.last_response.take_if(|(other, _)| *other == origin);
        self.fetches.iter_mut().for_each(|fetch| fetch.attempts.retain(|attempt| attempt.origin != origin));
        self.leave_origin(now, origin, outputs)
    }

    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<Output>) -> Vec<Fetch> {
        let mut ended = Vec::new();
        let Some(timeout) = self.get_timeout().filter(|&timeout| timeout <= now) else { return ended };
        // A second origin would send the same pieces, and a slow link would have to carry both copies.
        self.are_timeouts_deferred = !self.are_timeouts_deferred && now - timeout >= MIN_STALL;
        for fetch in self.fetches.iter_mut().filter(|fetch| self.are_timeouts_deferred && !fetch.is_delayed) {
            fetch.timeout_at = fetch.timeout_at.max(now + BACKLOG_READ_TIME);
        }
        while let Some(index) = self.fetches.iter().position(|fetch| fetch.timeout_at <= now) {
            let Fetch { origin, is_delayed, .. } = self.fetches[index];
            if is_delayed {
                self.send_fetch(now, index, outputs);
                continue;
            }
            let attempts = self.fetches.iter_mut().flat_map(|fetch| &mut fetch.attempts);
            for attempt in attempts.filter(|attempt| attempt.origin == origin) {
                attempt.timed_out_at.get_or_insert(now);
            }
            ended.extend(self.leave_origin(now, origin, outputs));
        }
        ended
    }

    /// Makes the planned fetches for which `is_kept` is true the phone's own.
    pub fn inherit_fetches(&mut self, is_kept: impl Fn(&Fetch) -> bool) {
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.get_grant().is_some() && is_kept(fetch)) {
            (fetch.purpose, fetch.is_inherited) = (Purpose::Own, true);
        }
    }

    pub fn cancel_fetches(&mut self, is_cancelled: impl Fn(&Fetch) -> bool, outputs: &mut Vec<Output>) -> Vec<Fetch> {
        let mut ended: Vec<_> = self.fetches.extract_if(.., |fetch| is_cancelled(fetch)).collect();
        ended.iter_mut().for_each(|fetch| fetch.cancel_attempts(|_| true, outputs));
        ended
    }
}
