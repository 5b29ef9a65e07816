//! Starts and ends downloads, and moves each one forward after every input.

use xorcast_proto::timing::estimate_decode_time;
use xorcast_proto::{Accepted, ContentId, SourceBytes, Timestamp};
use xorcast_radio_core::RadioCommand;

use super::own_fetches::MAX_FETCH_JITTER;
use super::{AcceptedRequest, Phone};
use crate::download::Download;
use crate::fetcher::Purpose;
use crate::job::{DownloadId, JobDescription, Task};
use crate::segment_deadlines::SegmentDeadline;
use crate::{CompletedClip, DownloadError, Job, Output, RequestEvent};

impl Phone {
    pub(super) fn find_download(&self, content: ContentId) -> Option<usize> {
        self.downloads.iter().position(|download| download.content == content)
    }

    pub(super) fn start_download(
        &mut self,
        now: Timestamp,
        accepted: &Accepted,
        outputs: &mut Vec<Output>,
    ) -> Result<(), DownloadError> {
        let (id, content, manifest) = (self.allocate_id(), accepted.acceptance.payload.content, &accepted.manifest);
        self.storage.verify_encoding(content, &accepted.acceptance.payload.encoding_hash);
        let completed_clip = self.retained.find_completed_clip(content, &manifest.payload);
        if completed_clip.is_none() {
            self.reclaim_space(manifest.payload.size_bytes, outputs);
            self.withdraw_copies_for_space(self.downloads.len() + 1, manifest.payload.size_bytes, outputs);
        }
        let mut download = Download::new(now, id, content, manifest.clone(), completed_clip, &*self.storage)?;
        download.offered_piece_count = accepted.offer_piece_count.min(manifest.payload.code_piece_count);
        download.fetch_jitter = self.draw_jitter(MAX_FETCH_JITTER);
        // Damage that is found after the acceptance must not make the request late, even if no peer has the pieces.
        if !self.config.can_origin_supply(download.count_unchecked_bytes(), self.config.deadline / 2) {
            download.require_full_cache_check();
        }
        self.cancel_fetches(now, |fetch| fetch.content == content && fetch.purpose == Purpose::Prefetch, outputs);
        let prefetched_pieces = self.prefetches.list_pieces(content, accepted.acceptance.payload.encoding_hash);
        for (piece, data) in self.retained.list_relay_pieces(content) {
            download.append_relayed_piece(piece, data)?;
        }
        for (piece, data) in prefetched_pieces {
            download.append_origin_symbols(piece, 0..self.config.geometry.stripe_count, data, None)?;
        }
        self.downloads.push(download);
        self.update_subscriptions(outputs);
        Ok(())
    }

    pub(super) fn update_subscriptions(&self, outputs: &mut Vec<Output>) {
        let contents = self.downloads.iter().map(|download| download.content);
        let contents = contents.filter(|&content| self.find_earliest_request(content).is_some()).collect();
        outputs.push(Output::Radio(RadioCommand::Subscribe(contents)));
    }

    /// Releases what only the requests that have just ended needed.
    pub(super) fn remove_unrequested_downloads(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        for index in (0..self.downloads.len()).rev() {
            let content = self.downloads[index].content;
            if self.find_earliest_request(content).is_some() {
                continue;
            }
            // A play without a booking keeps its download, but receives nothing.
            if self.accepted_requests.iter().any(|request| request.content == content) {
                self.cancel_fetches(now, |fetch| fetch.content == content && fetch.get_grant().is_none(), outputs);
                self.update_subscriptions(outputs);
                continue;
            }
            let download = self.downloads.remove(index);
            self.cancel_fetches(now, |fetch| fetch.content == content, outputs);
            self.update_subscriptions(outputs);
            if download.granted_pieces.count_pieces() > 0 {
                self.retained.retain_stores(download, now + self.config.deadline);
            }
        }
        if self.undecided_requests.is_empty() && !self.accepted_requests.iter().any(AcceptedRequest::is_booked) {
            self.link.stop_expecting_reply();
        }
        if self.count_open_requests() == 0 {
            (self.downloads, self.accepted_requests, self.side_information) = Default::default();
        }
    }

    pub(super) fn advance_downloads(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        // A download removes only itself, so iterating downward visits each one.
        for index in (0..self.downloads.len()).rev() {
            if let Err(error) = self.advance_download(now, index, outputs) {
                self.fail_requests(now, self.downloads[index].content, error, outputs);
            }
        }
    }

    fn advance_download(
        &mut self,
        now: Timestamp,
        index: usize,
        outputs: &mut Vec<Output>,
    ) -> Result<(), DownloadError> {
        self.announce_readable_bytes(now, index, outputs);
        if self.downloads[index].is_verified {
            self.complete_download(now, index, outputs);
            return Ok(());
        }
        self.advance_plays(now, index, outputs);
        self.schedule_final_fetch(index);
        self.advance_repairs(now, index, outputs)?;
        if let Some(task) = self.downloads[index].take_next_task(now)? {
            let Download { content, id, .. } = self.downloads[index];
            outputs.push(self.build_job(content, Some(id), task));
        }
        self.fetch_with_acceptance(now, index, outputs);
        self.fetch_for_seeks(now, index, outputs);
        Ok(())
    }

    /// Leaves time to decode the segments that remain, at this phone's rate.
    fn schedule_final_fetch(&mut self, index: usize) {
        let download = &self.downloads[index];
        let estimate_time =
            |byte_count| estimate_decode_time(self.config.to_nominal_bytes(byte_count), self.decode_rate.get_mb_s());
        for request in self.accepted_requests.iter_mut().filter(|request| request.content == download.content) {
            request.deadlines.schedule_final_fetches(request.deadline, download, estimate_time);
        }
    }

    pub(super) fn build_job(&self, content: ContentId, download: Option<DownloadId>, task: Task) -> Output {
        Output::RunJob(Job(Box::new(JobDescription { content, download, storage: self.storage.clone(), task })))
    }

    /// Returns the booked request for `content` that has the earliest deadline.
    pub(super) fn find_earliest_request(&self, content: ContentId) -> Option<&AcceptedRequest> {
        let requests = self.accepted_requests.iter().filter(|request| request.content == content);
        requests.filter(|request| request.is_booked()).min_by_key(|request| request.deadline)
    }

    /// Returns the earliest deadline of `segment` of `content`, and the request that has it.
    pub(super) fn find_segment_deadline(
        &self,
        content: ContentId,
        segment: usize,
    ) -> Option<(&AcceptedRequest, SegmentDeadline)> {
        let requests = self.accepted_requests.iter().filter(|request| request.content == content);
        let deadlines = requests.filter_map(|request| Some((request, request.deadlines.get_deadline(segment)?)));
        deadlines.min_by_key(|(request, deadline)| request.deadline + deadline.delay)
    }

    fn complete_download(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let Download { content, source_bytes, offered_piece_count, ref manifest, ref clip, .. } = self.downloads[index];
        let (manifest, buffer) = (manifest.clone(), clip.clone());
        let mut source_bytes = source_bytes.scale_to_total(manifest.payload.size_bytes);
        let repeated_bytes = SourceBytes { cache: manifest.payload.size_bytes, ..SourceBytes::default() };
        let build_event = |request: &AcceptedRequest| {
            let clip = request.describe_clip(&manifest.payload);
            let source_bytes = std::mem::replace(&mut source_bytes, repeated_bytes);
            RequestEvent::Completed(CompletedClip { clip, buffer: buffer.clone(), source_bytes })
        };
        self.close_requests(now, content, build_event, outputs);
        let size_bytes = manifest.payload.size_bytes;
        self.offer_clip(now, content, manifest, buffer, offered_piece_count, outputs);
        self.withdraw_copies_for_space(self.downloads.len(), size_bytes, outputs);
    }
}
