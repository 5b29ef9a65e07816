//! Fetches from the origins, under a grant or an acceptance, and their failover.
//!
//! A fetch that fails continues with its remaining pieces at the next origin, under a new ID. After failing for
//! [`FAILOVER_TIMEOUT`] it ends: the planner replaces a grant, and the phone repeats a fetch of its own later.

use std::time::Duration;

use bytes::Bytes;
use xorcast_proto::timing::ORIGIN_TIMEOUT;
use xorcast_proto::{
    ContentId, FetchAuthorization, FetchId, FetchQuery, FetchRejection, Grant, Hash, OriginRequest, OriginResponse,
    PerSegment, PhoneMessage, PieceIndex, PieceMap, PieceSet, Priority, ReplicaIndex, Signed, SymbolHash, Term,
    Timestamp,
};

use super::Phone;
use super::seeks::SEEK_RETRY_DELAY;
use crate::download::Download;
use crate::{DownloadError, OriginIndex, Output};

/// A grant that arrives while this many fetches are open ends at once, with no pieces.
const MAX_OPEN_FETCHES: usize = 256;
/// A fetch that every origin has failed waits this long before it tries them again.
const RETRY_DELAY: Duration = Duration::from_millis(40);
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) struct Fetch {
    id: FetchId,
    origin: OriginIndex,
    pub content: ContentId,
    authorization: Box<FetchAuthorization>,
    /// The sender of the grant.
    issuer: Option<ReplicaIndex>,
    query: FetchQuery,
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
    fn new(content: ContentId, authorization: FetchAuthorization, query: FetchQuery) -> Self {
        Self {
            id: 0,
            origin: 0,
            content,
            authorization: Box::new(authorization),
            issuer: None,
            query,
            received_count: 0,
            attempt_offset: 0,
            failures: None,
            is_delayed: false,
            timeout_at: Timestamp::default(),
        }
    }

    pub fn get_timeout(&self) -> Timestamp {
        self.timeout_at
    }

    /// Returns whether this is the fetch of the check of `segment`.
    pub fn is_for_hashes(&self, content: ContentId, map: &PieceMap, segment: usize) -> bool {
        let FetchQuery::SymbolHashes { pieces, .. } = &self.query else { return false };
        self.content == content && map.locate_piece(pieces[0]).0 == segment
    }

    fn is_open_at(&self, origin: OriginIndex) -> bool {
        self.origin == origin && !self.is_delayed
    }

    fn record_chunk(&mut self, piece_count: usize) {
        self.received_count += piece_count;
        self.failures = None;
    }

    pub fn get_grant(&self) -> Option<&Grant> {
        match &*self.authorization {
            FetchAuthorization::Grant(grant) => Some(&grant.payload),
            FetchAuthorization::Acceptance(_) | FetchAuthorization::Seek(_) => None,
        }
    }

    fn is_for_seek(&self) -> bool {
        matches!(*self.authorization, FetchAuthorization::Seek(_))
    }

    fn list_remaining_pieces(&self) -> &[PieceIndex] {
        &self.query.pieces()[self.received_count..]
    }

    /// Returns the pieces of a chunk of `length` items, or `None` if it is out of order or has a wrong length.
    fn list_chunk_pieces(&self, offset: u32, length: usize, piece_length: usize) -> Option<&[PieceIndex]> {
        let is_valid =
            self.attempt_offset + offset as usize == self.received_count && length.is_multiple_of(piece_length);
        self.list_remaining_pieces().get(..length / piece_length).filter(|_| is_valid)
    }
}

impl Phone {
    pub fn handle_origin_response(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        response: OriginResponse,
        outputs: &mut Vec<Output>,
    ) {
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.is_open_at(origin)) {
            fetch.timeout_at = now + ORIGIN_TIMEOUT;
        }
        let (OriginResponse::Symbols { id, .. }
        | OriginResponse::SymbolHashes { id, .. }
        | OriginResponse::BlockHashes { id, .. }
        | OriginResponse::Rejected { id, .. }) = response
        else {
            return;
        };
        let Some(index) = self.fetches.iter().position(|fetch| fetch.id == id && fetch.is_open_at(origin)) else {
            return;
        };
        if !matches!(response, OriginResponse::Rejected { .. }) {
            self.preferred_origin = origin;
        }
        let is_origin_usable = match response {
            OriginResponse::Symbols { offset, data, .. } => self.receive_symbols(now, index, offset, data, outputs),
            OriginResponse::SymbolHashes { offset, hashes, .. } => self.receive_hashes(index, offset, hashes),
            OriginResponse::BlockHashes { hashes, .. } => self.receive_block_hashes(index, hashes),
            OriginResponse::Rejected { reason: FetchRejection::Unavailable | FetchRejection::UnknownClip, .. } => false,
            OriginResponse::Rejected { reason: FetchRejection::Expired, .. }
                if matches!(*self.fetches[index].authorization, FetchAuthorization::Acceptance(_)) =>
            {
                self.fail_requests(now, self.fetches[index].content, DownloadError::AcceptanceExpired, outputs);
                true
            }
            _ => {
                self.end_fetch(now, index, outputs);
                true
            }
        };
        if !is_origin_usable {
            self.retry_fetch(now, index, outputs);
        }
        self.advance_downloads(now, outputs);
    }

    /// The connection to `origin` has closed or could not be established.
    pub fn handle_origin_disconnected(&mut self, now: Timestamp, origin: OriginIndex, outputs: &mut Vec<Output>) {
        let ids: Vec<_> = self.fetches.iter().filter(|fetch| fetch.is_open_at(origin)).map(|fetch| fetch.id).collect();
        while let Some(index) = self.fetches.iter().position(|fetch| ids.contains(&fetch.id) && !fetch.is_delayed) {
            self.retry_fetch(now, index, outputs);
        }
        self.advance_downloads(now, outputs);
    }

    pub(super) fn handle_fetch_timers(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        while let Some(index) = self.fetches.iter().position(|fetch| fetch.timeout_at <= now) {
            let Fetch { origin, is_delayed, .. } = self.fetches[index];
            if is_delayed {
                self.send_fetch(now, index, outputs);
                continue;
            }
            outputs.extend(self.fetches.iter().filter(|fetch| fetch.is_open_at(origin)).map(build_cancel));
            self.handle_origin_disconnected(now, origin, outputs);
        }
    }

    pub(super) fn start_granted_fetch(
        &mut self,
        now: Timestamp,
        issuer: ReplicaIndex,
        grant: Signed<Grant>,
        pieces: Vec<PieceIndex>,
        outputs: &mut Vec<Output>,
    ) {
        let (content, index) = (grant.payload.content, self.fetches.len());
        // A former planner's grants arrive when a partition heals. They would only load the origin.
        let is_needed = self.link.get_planner() == Some(issuer)
            && !pieces.is_empty()
            && (self.is_sharing() || self.find_download(content).is_some());
        let query = FetchQuery::Symbols { pieces, stripes: 0..self.config.geometry.stripe_count };
        let fetch = Fetch::new(content, FetchAuthorization::Grant(grant), query);
        self.fetches.push(Fetch { issuer: Some(issuer), ..fetch });
        if is_needed && index < MAX_OPEN_FETCHES {
            self.send_fetch(now, index, outputs);
        } else {
            self.end_fetch(now, index, outputs);
        }
    }

    /// Starts a fetch whose result no planner waits for.
    pub(super) fn start_fetch(
        &mut self,
        now: Timestamp,
        content: ContentId,
        authorization: FetchAuthorization,
        query: FetchQuery,
        outputs: &mut Vec<Output>,
    ) {
        self.fetches.push(Fetch::new(content, authorization, query));
        self.send_fetch(now, self.fetches.len() - 1, outputs);
    }

    fn send_fetch(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let (id, origin) = (self.allocate_id(), self.preferred_origin);
        let fetch = &mut self.fetches[index];
        (fetch.id, fetch.origin, fetch.attempt_offset) = (id, origin, fetch.received_count);
        fetch.is_delayed = false;
        fetch.timeout_at = now + ORIGIN_TIMEOUT;
        let mut query = fetch.query.clone();
        if let FetchQuery::Symbols { pieces, .. } | FetchQuery::SymbolHashes { pieces, .. } = &mut query {
            pieces.drain(..fetch.received_count);
        }
        let request = OriginRequest::Fetch { id, authorization: fetch.authorization.clone(), query };
        outputs.push(Output::SendToOrigin { origin, request });
    }

    fn retry_fetch(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let fetch = &mut self.fetches[index];
        self.preferred_origin = (fetch.origin + 1) % self.config.origin_count;
        let (first_failure_at, failure_count) = fetch.failures.get_or_insert((now, 0));
        *failure_count += 1;
        if now - *first_failure_at >= FAILOVER_TIMEOUT {
            self.end_fetch(now, index, outputs);
        } else if failure_count.is_multiple_of(self.config.origin_count) {
            (fetch.is_delayed, fetch.timeout_at) = (true, now + RETRY_DELAY);
        } else {
            self.send_fetch(now, index, outputs);
        }
    }

    pub(super) fn cancel_fetches(
        &mut self,
        now: Timestamp,
        is_cancelled: impl Fn(&Fetch) -> bool,
        outputs: &mut Vec<Output>,
    ) {
        while let Some(index) = self.fetches.iter().position(&is_cancelled) {
            outputs.extend(Some(&self.fetches[index]).filter(|fetch| !fetch.is_delayed).map(build_cancel));
            self.end_fetch(now, index, outputs);
        }
    }

    fn end_fetch(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let fetch = self.fetches.remove(index);
        if let Some((grant, issuer)) = fetch.get_grant().zip(fetch.issuer) {
            let message = PhoneMessage::FetchResult { grant: grant.serial, fetched_count: fetch.received_count as u32 };
            self.link.send_to_replica(issuer, message, outputs);
            self.report_progress(now, fetch.content, outputs);
        } else if !fetch.list_remaining_pieces().is_empty()
            && let Some(index) = self.find_download(fetch.content)
        {
            match (fetch.is_for_seek(), &mut self.downloads[index]) {
                (true, download) => download.seek.iter_mut().for_each(|seek| seek.retry_at = now + SEEK_RETRY_DELAY),
                (false, download) => download.is_fetch_delayed = true,
            }
        }
    }

    /// Returns whether the chunk is well-formed.
    fn receive_symbols(
        &mut self,
        now: Timestamp,
        index: usize,
        offset: u32,
        data: Bytes,
        outputs: &mut Vec<Output>,
    ) -> bool {
        let fetch = &self.fetches[index];
        let (content, is_granted) = (fetch.content, fetch.get_grant().is_some());
        let FetchQuery::Symbols { stripes, .. } = &fetch.query else { return false };
        let piece_bytes = stripes.len() * self.config.geometry.symbol_bytes as usize;
        let Some(pieces) = fetch.list_chunk_pieces(offset, data.len(), piece_bytes) else { return false };
        let mut chunk = pieces.iter().zip(data.chunks(piece_bytes));
        let mut is_deficit_cleared = false;
        let has_whole_pieces = stripes.len() == usize::from(self.config.geometry.stripe_count);
        let (is_for_seek, own_id) = (fetch.is_for_seek(), self.config.phone);
        let unchecked_sender = (is_for_seek && !has_whole_pieces).then_some(own_id);
        if fetch.get_grant().is_some_and(|grant| grant.priority == Priority::Fill) {
            chunk.for_each(|(&piece, data)| self.retained.push_fill_piece(Term { content, piece }, data));
        } else if let Some(download) = self.downloads.iter_mut().find(|download| download.content == content) {
            let previous_deficits = download.list_deficits();
            download.has_granted_pieces |= is_granted;
            let result = chunk.try_for_each(|(&piece, data)| {
                download.append_origin_symbols(piece, stripes.clone(), data, unchecked_sender)
            });
            let mut deficits = previous_deficits.into_iter().zip(download.list_deficits());
            is_deficit_cleared = deficits.any(|(previous, current)| previous > 0 && current == 0);
            if let Err(error) = result {
                self.fail_requests(now, content, error.into(), outputs);
                return true;
            }
        } else {
            chunk.for_each(|(&piece, data)| self.retained.push_relay_piece(Term { content, piece }, data));
        }
        self.fetches[index].record_chunk(data.len() / piece_bytes);
        if is_for_seek && has_whole_pieces {
            self.schedule_piece_set_report(content);
        }
        let is_finished = self.fetches[index].list_remaining_pieces().is_empty();
        if is_finished {
            self.end_fetch(now, index, outputs);
        }
        if is_deficit_cleared && !(is_finished && is_granted) {
            self.report_progress(now, content, outputs);
        }
        true
    }

    /// Returns whether the chunk is well-formed.
    fn receive_hashes(&mut self, index: usize, offset: u32, hashes: Vec<SymbolHash>) -> bool {
        let fetch = &mut self.fetches[index];
        let FetchQuery::SymbolHashes { stripes, .. } = &fetch.query else { return false };
        let Some(pieces) = fetch.list_chunk_pieces(offset, hashes.len(), stripes.len()) else { return false };
        fetch.record_chunk(pieces.len());
        let download = self.downloads.iter_mut().find(|download| download.content == fetch.content);
        let check = download.and_then(|download| {
            download.segments[download.map.locate_piece(fetch.query.pieces()[0]).0].check.as_mut()
        });
        check.expect("a check waits for its fetch").origin_hashes.extend(hashes);
        if fetch.list_remaining_pieces().is_empty() {
            self.fetches.remove(index);
        }
        true
    }

    /// Returns whether the hashes match the manifest.
    fn receive_block_hashes(&mut self, index: usize, hashes: Vec<Hash>) -> bool {
        let Fetch { content, query: FetchQuery::BlockHashes { first_piece, stripe }, .. } = self.fetches[index] else {
            return false;
        };
        let download = self.downloads.iter_mut().find(|download| download.content == content);
        let Download { seek, segments, map, .. } = download.expect("the end of a download cancels its fetches");
        let key = (map.locate_piece(first_piece).0, stripe);
        let is_valid = seek.as_mut().is_none_or(|seek| seek.record_block_hashes(segments, key, hashes));
        if is_valid {
            self.fetches.remove(index);
        }
        is_valid
    }

    pub(super) fn list_seek_queries(&self, content: ContentId) -> impl Iterator<Item = &FetchQuery> {
        self.list_fetches(content).filter(|fetch| fetch.is_for_seek()).map(|fetch| &fetch.query)
    }

    fn list_fetches(&self, content: ContentId) -> impl Iterator<Item = &Fetch> {
        self.fetches.iter().filter(move |fetch| fetch.content == content)
    }

    pub(super) fn is_fetching_hashes(&self, download: &Download, segment: usize) -> bool {
        self.fetches.iter().any(|fetch| fetch.is_for_hashes(download.content, &download.map, segment))
    }

    /// Returns the values of [`xorcast_proto::SegmentProgress::open_fetch_piece_count`].
    pub(super) fn count_open_fetch_pieces(&self, download: &Download) -> PerSegment<u32> {
        let mut counts: PerSegment<_> = download.segments.iter().map(|_| 0).collect();
        for fetch in self.list_fetches(download.content).filter(|fetch| fetch.get_grant().is_some()) {
            let pieces = &fetch.query.pieces()[..fetch.received_count];
            pieces.iter().for_each(|&piece| counts[download.map.locate_piece(piece).0] += 1);
        }
        counts
    }

    /// Returns the codeword's pieces of `segment` that are on order at [`Priority::Rescue`], and by how much they will
    /// reduce its deficit.
    pub(super) fn list_pending_rescue_pieces(&self, download: &Download, segment: usize) -> (PieceSet, u32) {
        let (store, mut pending) = (&download.segments[segment].store, PieceSet::default());
        let mut deficits: Vec<_> = store.list_stripes().map(|stripe| store.get_stripe_deficit(stripe)).collect();
        for fetch in self.list_fetches(download.content) {
            let FetchQuery::Symbols { stripes, .. } = &fetch.query else { continue };
            if fetch.is_for_seek() || fetch.get_grant().is_some_and(|grant| grant.priority != Priority::Rescue) {
                continue;
            }
            let locations = fetch.list_remaining_pieces().iter().map(|&piece| download.map.locate_piece(piece));
            for (_, piece) in locations.filter(|&(other, _)| other == segment) {
                for stripe in stripes.clone().filter(|&stripe| store.needs_symbol(stripe, piece)) {
                    let deficit = &mut deficits[usize::from(stripe)];
                    *deficit = deficit.saturating_sub(u32::from(!pending.contains(piece)));
                }
                pending.insert(piece);
            }
        }
        (pending, store.get_deficit() - deficits.into_iter().max().unwrap_or(0))
    }
}

fn build_cancel(fetch: &Fetch) -> Output {
    Output::SendToOrigin { origin: fetch.origin, request: OriginRequest::Cancel { id: fetch.id } }
}
