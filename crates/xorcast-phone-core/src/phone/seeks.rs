//! A player's jumps within an accepted request. They are targets: no deadline depends on their fetches.

use std::ops::Range;
use std::time::Duration;

use xorcast_proto::{FetchAuthorization, FetchQuery, RequestSerial, Timestamp};

use super::Phone;
use crate::Output;
use crate::fetcher::{Fetch, Purpose};

/// A download has at most this many open fetches for seeks, and one of each kind for a stripe.
const MAX_SEEK_FETCHES: usize = 16;
/// One read for the video, and one for the audio.
const MAX_WAITING_READS: usize = 2;
/// The delay after a failed fetch.
pub(super) const SEEK_RETRY_DELAY: Duration = Duration::from_millis(250);

impl Phone {
    /// Reports that the request's player has jumped to the playback time `position`, and plays on from there.
    /// It has no effect unless the request is accepted and open, and its clip has a duration. A play is admitted again,
    /// unless its booking covers `position`.
    pub fn seek_request(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        position: Duration,
        outputs: &mut Vec<Output>,
    ) {
        let Some((request_index, index)) = self.find_request_download(serial) else { return };
        self.record_play_position(now, request_index, position);
        let download = &mut self.downloads[index];
        // From a decoded segment on, the booking of a play keeps ahead of the player.
        let segments = download.manifest.payload.list_segments();
        let segment = segments.iter().rposition(|segment| segment.start_time <= position).unwrap_or(0);
        let is_paced = self.accepted_requests[request_index].play.is_some()
            && (segment == 0 || download.segments[segment].is_decoded());
        if is_paced {
            download.seek.iter_mut().for_each(|seek| seek.playheads.end_jumps(now, &download.waiting_reads));
        } else if download.manifest.payload.playback.is_some() {
            let piece_bytes = self.config.geometry.piece_bytes();
            let waiting_reads = download.waiting_reads.clone();
            let playheads = &mut download.enable_seeking(self.config.deadline).playheads;
            playheads.report_position(now, position, piece_bytes);
            waiting_reads.into_iter().for_each(|range| playheads.finish_waiting_read(now, range));
        }
        self.advance_downloads(now, outputs);
    }

    /// Reports that a player waits for the first byte of `file_range`, and will then read the others.
    /// A read ahead of the readable prefix is a jump. The player repeats the call whenever it has to wait.
    pub fn request_range(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        file_range: Range<u64>,
        outputs: &mut Vec<Output>,
    ) {
        let Some((request_index, index)) = self.find_request_download(serial) else { return };
        let download = &mut self.downloads[index];
        let version = &download.manifest.payload;
        let Some(range) = version.locate_file_range(file_range) else { return };
        // The first segment, which has the container's index, is already due.
        let is_in_first_segment = version.playback.is_some() && version.get_segment_range(0).contains(&range.start);
        let segments = version.list_segments();
        let segment = (0..segments.len()).find(|&segment| version.get_segment_range(segment).contains(&range.start));
        let can_be_jump = range.start > download.count_readable_bytes() && !is_in_first_segment;
        download.waiting_reads.retain(|other| other.end != range.end);
        download.waiting_reads.push(range.clone());
        download.waiting_reads.drain(..download.waiting_reads.len().saturating_sub(MAX_WAITING_READS));
        if can_be_jump || download.seek.is_some() {
            let seek = download.enable_seeking(self.config.deadline);
            seek.playheads.record_read(now, range, &seek.readable, can_be_jump);
        }
        self.record_play_read(now, request_index, segments[segment.unwrap_or(0)].start_time);
        self.advance_downloads(now, outputs);
    }

    /// Returns the indexes of the request and of its download.
    fn find_request_download(&self, serial: RequestSerial) -> Option<(usize, usize)> {
        let index = self.find_app_request(serial)?;
        Some((index, self.find_download(self.accepted_requests[index].content)?))
    }

    pub(super) fn fetch_for_seeks(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let download = &self.downloads[index];
        let Some(seek) = download.seek.as_ref().filter(|seek| now >= seek.retry_at) else { return };
        let Some(request) = self.find_earliest_request(download.content) else { return };
        // The final fetch has already ordered every missing symbol.
        if request.deadlines.are_all_final_fetches_due() {
            return;
        }
        let classify_query = |query: &FetchQuery| {
            (download.map.locate_piece(query.pieces()[0]).0, query.get_stripes(), query.is_for_hashes())
        };
        let open_fetches = self.fetcher.list_fetches(download.content).filter(|fetch| fetch.purpose == Purpose::Seek);
        let mut open_classes: Vec<_> = open_fetches.map(|fetch| classify_query(&fetch.query)).collect();
        let acceptance = request.acceptance.clone();
        for query in seek.list_queries(now, &download.segments, &download.map) {
            if open_classes.len() < MAX_SEEK_FETCHES && !open_classes.contains(&classify_query(&query)) {
                open_classes.push(classify_query(&query));
                let fetch = Fetch::new(Purpose::Seek, FetchAuthorization::Seek(*acceptance.clone()), query);
                self.fetcher.start_fetch(now, fetch, outputs);
            }
        }
    }
}
