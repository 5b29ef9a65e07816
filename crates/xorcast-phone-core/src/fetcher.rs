//! The open fetches from the origins, and their failover. What a fetch's pieces are for is its caller's concern.
//!
//! A fetch that fails continues with its remaining pieces at the next origin, under a new ID. After failing for
//! [`FAILOVER_TIMEOUT`] it ends: the planner replaces a grant, and the phone repeats a fetch of its own later.

use std::time::Duration;

use xorcast_proto::timing::ORIGIN_TIMEOUT;
use xorcast_proto::{
    ContentId, FetchAuthorization, FetchId, FetchQuery, Grant, OriginRequest, OriginResponse, PieceIndex, ReplicaIndex,
    Timestamp,
};

use crate::{OriginIndex, Output};

/// A fetch that every origin has failed waits this long before it tries them again.
const RETRY_DELAY: Duration = Duration::from_millis(40);
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The planner at this replica waits for the result.
    Planned(ReplicaIndex),
    /// A download needs the pieces or hashes to meet its deadline.
    Own,
    Seek,
    Prefetch,
}

pub(crate) struct Fetch {
    pub content: ContentId,
    pub purpose: Purpose,
    pub query: FetchQuery,
    authorization: Box<FetchAuthorization>,
    id: FetchId,
    origin: OriginIndex,
    /// Pieces of `query` that have arrived.
    received_count: usize,
    /// The value of `received_count` when the current attempt started.
    attempt_offset: usize,
    /// The time of the first failure since the last chunk, and the number of failures.
    failures: Option<(Timestamp, usize)>,
    /// No origin has the fetch; the next attempt starts at `timeout_at`.
    is_delayed: bool,
    timeout_at: Timestamp,
}

impl Fetch {
    pub fn new(purpose: Purpose, authorization: FetchAuthorization, query: FetchQuery) -> Self {
        Self {
            content: authorization.get_content(),
            purpose,
            query,
            authorization: Box::new(authorization),
            id: 0,
            origin: 0,
            received_count: 0,
            attempt_offset: 0,
            failures: None,
            is_delayed: false,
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
        let is_valid =
            self.attempt_offset + offset as usize == self.received_count && length.is_multiple_of(piece_length);
        self.list_remaining_pieces().get(..length / piece_length).filter(|_| is_valid)
    }

    fn is_open_at(&self, origin: OriginIndex) -> bool {
        self.origin == origin && !self.is_delayed
    }

    fn build_cancel(&self) -> Output {
        Output::SendToOrigin { origin: self.origin, request: OriginRequest::Cancel { id: self.id } }
    }
}

/// Each method that ends fetches returns them.
pub(crate) struct Fetcher {
    pub origin_count: usize,
    fetches: Vec<Fetch>,
    preferred_origin: OriginIndex,
    last_id: FetchId,
}

impl Fetcher {
    pub fn new(origin_count: usize) -> Self {
        Self { origin_count: origin_count.max(1), fetches: Vec::new(), preferred_origin: 0, last_id: 0 }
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
        self.fetches.push(fetch);
        self.send_fetch(now, self.fetches.len() - 1, outputs);
    }

    fn send_fetch(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        self.last_id += 1;
        let (id, origin, fetch) = (self.last_id, self.preferred_origin, &mut self.fetches[index]);
        (fetch.id, fetch.origin, fetch.attempt_offset) = (id, origin, fetch.received_count);
        (fetch.is_delayed, fetch.timeout_at) = (false, now + ORIGIN_TIMEOUT);
        let mut query = fetch.query.clone();
        if let FetchQuery::Symbols { pieces, .. } | FetchQuery::SymbolHashes { pieces, .. } = &mut query {
            pieces.drain(..fetch.received_count);
        }
        let request = OriginRequest::Fetch { id, authorization: fetch.authorization.clone(), query };
        outputs.push(Output::SendToOrigin { origin, request });
    }

    /// Records that `origin` is running, and returns the index of the open fetch that `response` answers, if any.
    pub fn record_response(&mut self, now: Timestamp, origin: OriginIndex, response: &OriginResponse) -> Option<usize> {
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.is_open_at(origin)) {
            fetch.timeout_at = now + ORIGIN_TIMEOUT;
        }
        let id = response.get_fetch_id()?;
        let index = self.fetches.iter().position(|fetch| fetch.id == id && fetch.is_open_at(origin))?;
        if !matches!(response, OriginResponse::Rejected { .. }) {
            self.preferred_origin = origin;
        }
        Some(index)
    }

    pub fn record_chunk(&mut self, index: usize, piece_count: usize) -> Option<Fetch> {
        let fetch = &mut self.fetches[index];
        (fetch.received_count, fetch.failures) = (fetch.received_count + piece_count, None);
        fetch.list_remaining_pieces().is_empty().then(|| self.remove_fetch(index))
    }

    pub fn remove_fetch(&mut self, index: usize) -> Fetch {
        self.fetches.remove(index)
    }

    pub fn retry_fetch(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) -> Option<Fetch> {
        let fetch = &mut self.fetches[index];
        self.preferred_origin = (fetch.origin + 1) % self.origin_count;
        let (first_failure_at, failure_count) = fetch.failures.get_or_insert((now, 0));
        *failure_count += 1;
        if now - *first_failure_at >= FAILOVER_TIMEOUT {
            return Some(self.remove_fetch(index));
        } else if failure_count.is_multiple_of(self.origin_count) {
            (fetch.is_delayed, fetch.timeout_at) = (true, now + RETRY_DELAY);
        } else {
            self.send_fetch(now, index, outputs);
        }
        None
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, origin: OriginIndex, outputs: &mut Vec<Output>) -> Vec<Fetch> {
        let ids: Vec<_> = self.fetches.iter().filter(|fetch| fetch.is_open_at(origin)).map(|fetch| fetch.id).collect();
        let mut ended = Vec::new();
        while let Some(index) = self.fetches.iter().position(|fetch| ids.contains(&fetch.id) && !fetch.is_delayed) {
            ended.extend(self.retry_fetch(now, index, outputs));
        }
        ended
    }

    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<Output>) -> Vec<Fetch> {
        let mut ended = Vec::new();
        while let Some(index) = self.fetches.iter().position(|fetch| fetch.timeout_at <= now) {
            let Fetch { origin, is_delayed, .. } = self.fetches[index];
            if is_delayed {
                self.send_fetch(now, index, outputs);
                continue;
            }
            outputs.extend(self.fetches.iter().filter(|fetch| fetch.is_open_at(origin)).map(Fetch::build_cancel));
            ended.extend(self.handle_disconnect(now, origin, outputs));
        }
        ended
    }

    pub fn cancel_fetches(&mut self, is_cancelled: impl Fn(&Fetch) -> bool, outputs: &mut Vec<Output>) -> Vec<Fetch> {
        let ended: Vec<_> = self.fetches.extract_if(.., |fetch| is_cancelled(fetch)).collect();
        outputs.extend(ended.iter().filter(|fetch| !fetch.is_delayed).map(Fetch::build_cancel));
        ended
    }
}
