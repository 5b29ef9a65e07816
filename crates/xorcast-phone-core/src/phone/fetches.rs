//! Passes the origins' responses to what each fetch is for, and reports the ends of planned fetches.

use std::time::Duration;

use bytes::Bytes;
use xorcast_proto::{
    ContentId, FetchAuthorization, FetchQuery, FetchRejection, Grant, Hash, OriginResponse, PerSegment, PieceIndex,
    PieceSet, Priority, ReplicaIndex, Signed, SymbolHash, Term, Timestamp,
};

use super::Phone;
use super::progress::GrantResult;
use super::seeks::SEEK_RETRY_DELAY;
use crate::download::Download;
use crate::fetcher::{Fetch, Purpose};
use crate::{DownloadError, OriginIndex, Output};

/// A grant that arrives while this many fetches are open ends at once, with no pieces.
const MAX_OPEN_FETCHES: usize = 256;
/// A takeover cancels a rescue only if its pieces take the link for at most this long.
const MAX_DISCARDED_LINK_TIME: Duration = Duration::from_millis(100);
/// A phone is distant if its round trip exceeds the venue's by this much.
const MIN_DISTANT_DELAY: Duration = Duration::from_millis(250);

impl Phone {
    pub fn handle_origin_response(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        response: OriginResponse,
        outputs: &mut Vec<Output>,
    ) {
        let Some(index) = self.fetcher.record_response(now, origin, &response, outputs) else { return };
        let &Fetch { content, purpose, .. } = self.fetcher.get_fetch(index);
        if let (OriginResponse::Rejected { reason: FetchRejection::UnknownClip, .. }, Purpose::Own) =
            (&response, purpose)
            && self.record_absence(now, origin, content)
        {
            return self.fail_requests(now, content, DownloadError::ClipLost, outputs);
        }
        let is_origin_usable = match response {
            OriginResponse::Symbols { offset, data, .. } => self.receive_symbols(now, index, offset, data, outputs),
            OriginResponse::SymbolHashes { offset, hashes, .. } => self.receive_hashes(index, offset, hashes),
            OriginResponse::BlockHashes { hashes, .. } => self.receive_block_hashes(index, hashes),
            OriginResponse::Rejected { reason: FetchRejection::Unavailable | FetchRejection::UnknownClip, .. } => false,
            OriginResponse::Rejected { reason: FetchRejection::Expired, .. }
                if self.fetcher.get_fetch(index).is_in_transit() =>
            {
                false
            }
            // The acceptance has expired, or its key has been retired. A planner answers a `Resume` with a new one.
            OriginResponse::Rejected { reason: FetchRejection::Expired | FetchRejection::Unauthorized, .. }
                if purpose == Purpose::Own =>
            {
                let ended = self.fetcher.cancel_fetch(index, outputs);
                self.end_fetches(now, [ended], outputs);
                self.schedule_resume(content);
                true
            }
            _ => {
                let ended = self.fetcher.cancel_fetch(index, outputs);
                self.end_fetches(now, [ended], outputs);
                true
            }
        };
        if !is_origin_usable {
            let ended = self.fetcher.retry_fetch(now, index, outputs);
            self.end_fetches(now, ended, outputs);
        }
        self.advance_downloads(now, outputs);
    }

    /// Returns whether the download of `content` cannot complete.
    fn record_absence(&mut self, now: Timestamp, origin: OriginIndex, content: ContentId) -> bool {
        self.downloads.iter_mut().find(|download| download.content == content).is_some_and(|download| {
            let deficit = download.list_deficits().into_iter().sum();
            download.loss_detector.record_absence(now, origin, self.fetcher.origin_count, deficit)
        })
    }

    /// The connection to `origin` has closed or could not be established.
    pub fn handle_origin_disconnected(&mut self, now: Timestamp, origin: OriginIndex, outputs: &mut Vec<Output>) {
        let ended = self.fetcher.handle_disconnect(now, origin, outputs);
        self.end_fetches(now, ended, outputs);
        self.advance_downloads(now, outputs);
    }

    pub(super) fn handle_fetch_timers(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        let ended = self.fetcher.handle_timeout(now, outputs);
        self.end_fetches(now, ended, outputs);
    }

    pub(super) fn start_granted_fetch(
        &mut self,
        now: Timestamp,
        issuer: ReplicaIndex,
        grant: Signed<Grant>,
        pieces: Vec<PieceIndex>,
        outputs: &mut Vec<Output>,
    ) {
        // A former planner's grants arrive when a partition heals. They would only load the origin.
        let has_download = self.find_download(grant.payload.content).is_some();
        let is_needed =
            self.link.get_planner() == Some(issuer) && !pieces.is_empty() && (self.is_sharing() || has_download);
        let query = FetchQuery::Symbols { pieces, stripes: 0..self.config.geometry.stripe_count };
        let mut fetch = Fetch::new(Purpose::Planned(issuer), FetchAuthorization::Grant(grant), query);
        fetch.is_for_other_phones = !has_download;
        if is_needed && self.fetcher.count_fetches() < MAX_OPEN_FETCHES {
            self.fetcher.start_fetch(now, fetch, outputs);
        } else {
            self.end_fetches(now, [fetch], outputs);
        }
    }

    /// A distant phone's link counts as slow until it is measured, which takes several round trips.
    pub(super) fn is_distant(&self) -> bool {
        self.link.extra_delay >= MIN_DISTANT_DELAY
    }

    /// Cancels the grants that a new planner does not know. A slow link keeps its rescues, because their pieces are in
    /// transit and would occupy it anyway. The reports list those as held, so that the planner grants others.
    pub(super) fn end_former_grants(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        let max_count = self.count_link_pieces(MAX_DISCARDED_LINK_TIME);
        let is_distant = self.is_distant();
        let contents = Vec::from_iter(self.downloads.iter().map(|download| download.content));
        self.fetcher.inherit_fetches(|fetch| {
            let is_rescue = fetch.get_grant().is_some_and(|grant| grant.priority == Priority::Rescue);
            let is_long = |max_count| is_rescue && fetch.list_remaining_pieces().len() > max_count as usize;
            max_count.map_or(is_distant, is_long) && contents.contains(&fetch.content)
        });
        self.cancel_fetches(now, |fetch| fetch.get_grant().is_some(), outputs);
    }

    pub(super) fn cancel_fetches(
        &mut self,
        now: Timestamp,
        is_cancelled: impl Fn(&Fetch) -> bool,
        outputs: &mut Vec<Output>,
    ) {
        let ended = self.fetcher.cancel_fetches(is_cancelled, outputs);
        self.end_fetches(now, ended, outputs);
    }

    fn end_fetches(&mut self, now: Timestamp, fetches: impl IntoIterator<Item = Fetch>, outputs: &mut Vec<Output>) {
        let mut results = Vec::new();
        for fetch in fetches {
            let download = self.downloads.iter_mut().find(|download| download.content == fetch.content);
            let mut failed_download = download.filter(|_| !fetch.list_remaining_pieces().is_empty());
            if let Some(download) = &mut failed_download {
                download.are_origins_unreachable |= fetch.has_timed_out;
            }
            match (fetch.purpose, fetch.get_grant(), failed_download) {
                (Purpose::Planned(issuer), Some(grant), _) => {
                    let fetched_count = fetch.list_received_pieces().len() as u32;
                    results.push(GrantResult { issuer, content: fetch.content, grant: grant.serial, fetched_count });
                }
                (Purpose::Own, _, Some(download)) => download.is_fetch_delayed = true,
                (Purpose::Seek, _, Some(Download { seek: Some(seek), .. })) => seek.retry_at = now + SEEK_RETRY_DELAY,
                _ => {}
            }
        }
        self.report_grant_results(now, &results, outputs);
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
        let fetch @ &Fetch { content, purpose, is_for_other_phones, .. } = self.fetcher.get_fetch(index);
        let FetchQuery::Symbols { stripes, .. } = &fetch.query else { return false };
        let piece_bytes = stripes.len() * self.config.geometry.symbol_bytes as usize;
        let Some(pieces) = fetch.list_chunk_pieces(offset, data.len(), piece_bytes) else { return false };
        let (mut chunk, is_planned) = (pieces.iter().zip(data.chunks(piece_bytes)), fetch.get_grant().is_some());
        let has_whole_pieces = stripes.len() == usize::from(self.config.geometry.stripe_count);
        let mut is_deficit_cleared = false;
        if purpose == Purpose::Prefetch {
            chunk.for_each(|(&piece, data)| self.prefetches.insert_piece(Term { content, piece }, data));
        } else if fetch.get_grant().is_some_and(|grant| grant.priority == Priority::Fill) {
            chunk.for_each(|(&piece, data)| self.retained.push_fill_piece(Term { content, piece }, data));
        } else if let Some(download) = self.downloads.iter_mut().find(|download| download.content == content) {
            download.are_origins_unreachable = false;
            let previous_deficits = download.list_deficits();
            pieces.iter().filter(|_| is_planned).for_each(|&piece| download.granted_pieces.insert(piece));
            let unchecked_sender = (purpose == Purpose::Seek && !has_whole_pieces).then_some(self.config.phone);
            let result = chunk.try_for_each(|(&piece, data)| match is_for_other_phones {
                true => download.append_relayed_piece(piece, data),
                false => download.append_origin_symbols(piece, stripes.clone(), data, unchecked_sender),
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
        if purpose == Purpose::Seek && has_whole_pieces {
            self.schedule_piece_set_report(content);
        }
        let ended = self.fetcher.record_chunk(index, data.len() / piece_bytes);
        if is_deficit_cleared && !(is_planned && ended.is_some()) {
            self.report_progress(now, content, outputs);
        }
        self.end_fetches(now, ended, outputs);
        true
    }

    /// Returns whether the chunk is well-formed.
    fn receive_hashes(&mut self, index: usize, offset: u32, hashes: Vec<SymbolHash>) -> bool {
        let fetch = self.fetcher.get_fetch(index);
        let FetchQuery::SymbolHashes { stripes, .. } = &fetch.query else { return false };
        let Some(pieces) = fetch.list_chunk_pieces(offset, hashes.len(), stripes.len()) else { return false };
        let download = self.downloads.iter_mut().find(|download| download.content == fetch.content);
        let check = download.and_then(|download| download.find_check(&fetch.query));
        check.expect("a check waits for its fetch").origin_hashes.extend(hashes);
        self.fetcher.record_chunk(index, pieces.len());
        true
    }

    /// Returns whether the hashes match the manifest.
    fn receive_block_hashes(&mut self, index: usize, hashes: Vec<Hash>) -> bool {
        let &Fetch { content, ref query, .. } = self.fetcher.get_fetch(index);
        let &FetchQuery::BlockHashes { first_piece, stripe } = query else { return false };
        let download = self.downloads.iter_mut().find(|download| download.content == content);
        let Download { seek, segments, map, .. } = download.expect("the end of a download cancels its fetches");
        let key = (map.locate_piece(first_piece).0, stripe);
        let is_valid = seek.as_mut().is_none_or(|seek| seek.record_block_hashes(segments, key, hashes));
        if is_valid {
            self.fetcher.remove_fetch(index);
        }
        is_valid
    }

    /// Returns the values of [`xorcast_proto::SegmentProgress::open_fetch_piece_count`].
    pub(super) fn count_open_fetch_pieces(&self, download: &Download) -> PerSegment<u32> {
        let mut counts: PerSegment<_> = download.segments.iter().map(|_| 0).collect();
        for fetch in self.fetcher.list_fetches(download.content).filter(|fetch| fetch.get_grant().is_some()) {
            let pieces = fetch.list_received_pieces();
            pieces.iter().for_each(|&piece| counts[download.map.locate_piece(piece).0] += 1);
        }
        counts
    }

    /// Returns the codeword's pieces of `segment` that are on order at [`Priority::Rescue`], and by how much they will
    /// reduce its deficit.
    pub(super) fn list_pending_rescue_pieces(&self, download: &Download, segment: usize) -> (PieceSet, u32) {
        let (store, mut pending) = (&download.segments[segment].store, PieceSet::default());
        let mut deficits: Vec<_> = store.list_stripes().map(|stripe| store.get_stripe_deficit(stripe)).collect();
        for fetch in self.fetcher.list_fetches(download.content) {
            let FetchQuery::Symbols { stripes, .. } = &fetch.query else { continue };
            if fetch.purpose != Purpose::Own && fetch.get_grant().is_none_or(|grant| grant.priority != Priority::Rescue)
            {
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
