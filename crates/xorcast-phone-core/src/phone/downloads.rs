//! Starts and ends downloads, and moves each one forward with jobs and with fetches under its acceptance.

use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::{Accepted, ContentId, Manifest, PhoneId, PhoneMessage, Signed, SourceBytes, Term, Timestamp};
use xorcast_radio::RadioCommand;

use super::Phone;
use crate::download::Download;
use crate::job::{DownloadId, JobDescription, Task, TaskOutcome};
use crate::symbol_check::{CHECK_TIMEOUT, SymbolCheck};
use crate::{CompletedClip, DownloadError, Job, JobResult, Output, PieceRead, RequestEvent};

/// A download fails after starting again this many times.
const MAX_RESTARTS: u32 = 2;
/// Without a planner, a phone has at most this many pieces on order, so little is wasted when a planner returns.
const FALLBACK_WINDOW_PIECES: u32 = 256;
/// The planner needs about this long to replace discarded symbols over the radio.
const PEER_REPLACEMENT_TIME: Duration = Duration::from_millis(500);

impl Phone {
    pub(super) fn find_download(&self, content: ContentId) -> Option<usize> {
        self.downloads.iter().position(|download| download.content == content)
    }

    pub(super) fn start_download(
        &mut self,
        accepted: &Accepted,
        outputs: &mut Vec<Output>,
    ) -> Result<(), DownloadError> {
        let (id, content) = (self.allocate_id(), accepted.acceptance.payload.content);
        let completed_clip = self.retained.find_completed_clip(content, &accepted.manifest.payload);
        let mut download = Download::new(id, content, accepted.manifest.clone(), completed_clip, &*self.storage)?;
        download.seed_piece_count = accepted.seed_piece_count.min(accepted.manifest.payload.code_piece_count);
        for (piece, data) in self.retained.list_relay_pieces(content) {
            download.append_origin_piece(piece, download.store.list_stripes(), data)?;
        }
        self.downloads.push(download);
        self.update_subscriptions(outputs);
        Ok(())
    }

    pub(super) fn update_subscriptions(&self, outputs: &mut Vec<Output>) {
        let contents = self.downloads.iter().map(|download| download.content).collect();
        outputs.push(Output::Radio(RadioCommand::Subscribe(contents)));
    }

    /// Releases what only the requests that have just ended needed.
    pub(super) fn remove_unrequested_downloads(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        for index in (0..self.downloads.len()).rev() {
            let content = self.downloads[index].content;
            if self.accepted_requests.iter().any(|request| request.content == content) {
                continue;
            }
            let mut download = self.downloads.remove(index);
            self.cancel_fetches(now, |fetch| fetch.content == content, outputs);
            self.update_subscriptions(outputs);
            if download.has_granted_pieces && download.store.flush_tails().is_ok() {
                self.retained.retain_store(content, download.store, now + self.config.deadline);
            }
        }
        if self.count_open_requests() == 0 {
            self.link.stop_expecting_reply();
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
        if self.downloads[index].is_verified {
            self.complete_download(now, index, outputs);
            return Ok(());
        }
        self.finish_check(now, index, outputs);
        if let Some(audit) = self.downloads[index].plan_audit()? {
            self.set_check(now, index, Some(audit), outputs);
        }
        self.advance_surplus_repair(now, index, outputs);
        if let Some(task) = self.downloads[index].take_next_task(now)? {
            let Download { content, id, manifest, .. } = &self.downloads[index];
            outputs.push(self.build_job(*content, Some(*id), manifest.clone(), task));
        }
        self.fetch_with_acceptance(now, index, outputs);
        Ok(())
    }

    pub(super) fn build_job(
        &self,
        content: ContentId,
        download: Option<DownloadId>,
        manifest: Arc<Signed<Manifest>>,
        task: Task,
    ) -> Output {
        let storage = self.storage.clone();
        Output::RunJob(Job(Box::new(JobDescription { content, download, manifest, storage, task })))
    }

    /// Returns the index of the request for `content` that has the earliest deadline.
    fn find_earliest_request(&self, content: ContentId) -> usize {
        let requests = self.accepted_requests.iter().enumerate().filter(|(_, request)| request.content == content);
        requests.min_by_key(|(_, request)| request.final_fetch_at).expect("a download has an accepted request").0
    }

    /// Replaces the open check, if any.
    fn set_check(&mut self, now: Timestamp, index: usize, check: Option<SymbolCheck>, outputs: &mut Vec<Output>) {
        let content = self.downloads[index].content;
        self.cancel_fetches(now, |fetch| fetch.content == content && fetch.is_for_hashes(), outputs);
        self.downloads[index].check = check.map(|mut check| {
            (check.key, check.overdue_at) = (self.draw_random_bytes(), now + CHECK_TIMEOUT);
            Box::new(check)
        });
        self.downloads[index].is_fetch_delayed = false;
    }

    fn finish_check(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let Some(check) = self.downloads[index].check.take_if(|check| check.has_all_hashes()) else { return };
        let content = self.downloads[index].content;
        let request = &self.accepted_requests[self.find_earliest_request(content)];
        let download = &mut self.downloads[index];
        let previous_deficit = download.get_deficit();
        let senders = check.apply_hashes(&mut download.store);
        download.are_hashes_overdue = false;
        if check.is_repair {
            download.end_repair();
            download.is_replacing_symbols |= request.final_fetch_at - now < PEER_REPLACEMENT_TIME;
        }
        self.report_wrong_symbols(now, index, senders, previous_deficit, outputs);
    }

    /// Excludes and reports the `senders` of discarded symbols, and reports a deficit other than `previous_deficit`.
    fn report_wrong_symbols(
        &mut self,
        now: Timestamp,
        index: usize,
        mut senders: Vec<PhoneId>,
        previous_deficit: u32,
        outputs: &mut Vec<Output>,
    ) {
        let content = self.downloads[index].content;
        let request = &self.accepted_requests[self.find_earliest_request(content)];
        let download = &mut self.downloads[index];
        senders.retain(|&sender| download.auditor.exclude_sender(sender));
        if !senders.is_empty() {
            download.is_audit_permitted = true;
            self.link.send_to_planner(PhoneMessage::ReportSenders { serial: request.serial, senders }, outputs);
        }
        if download.get_deficit() != previous_deficit {
            self.report_progress(now, content, outputs);
        }
    }

    fn advance_surplus_repair(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let previous_deficit = self.downloads[index].get_deficit();
        if let Some(stripe) = self.downloads[index].update_surplus_repair(now, self.config.origin_mbit_s) {
            let key = self.draw_random_bytes();
            self.downloads[index].start_surplus_repair(now, stripe, key);
        }
        if self.downloads[index].get_deficit() > previous_deficit {
            self.report_progress(now, self.downloads[index].content, outputs);
        }
    }

    pub(super) fn suspect_senders(&mut self, now: Timestamp, senders: &[PhoneId], outputs: &mut Vec<Output>) {
        for download in &mut self.downloads {
            senders.iter().for_each(|&sender| download.auditor.suspect_sender(sender));
            download.is_audit_permitted = true;
        }
        self.advance_downloads(now, outputs);
    }

    fn fetch_with_acceptance(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let download = &self.downloads[index];
        if download.is_fetch_delayed {
            return;
        }
        let request_index = self.find_earliest_request(download.content);
        let deficit = download.get_origin_deficit();
        let target_count = if download.is_replacing_symbols || self.accepted_requests[request_index].is_final_fetch_due
        {
            deficit
        } else if self.link.is_fallback_due(now) {
            deficit.min(FALLBACK_WINDOW_PIECES)
        } else {
            0
        };
        let symbol_query = (target_count > 0).then(|| {
            let (pending, useful_count) = self.list_pending_rescue_pieces(download);
            let missing_count = target_count.saturating_sub(useful_count);
            // The fallback window is refilled in halves, not after every chunk.
            let is_due = target_count == deficit || 2 * missing_count >= target_count;
            download.build_symbol_query(if is_due { missing_count as usize } else { 0 }, &pending)
        });
        let check = download.check.as_ref().filter(|_| !self.is_fetching_hashes(download.content));
        for query in [check.and_then(|check| check.build_query()), symbol_query.flatten()].into_iter().flatten() {
            let acceptance = (*self.accepted_requests[request_index].acceptance).clone();
            self.start_own_fetch(now, acceptance, query, outputs);
        }
    }

    pub fn handle_job_result(&mut self, now: Timestamp, result: JobResult, outputs: &mut Vec<Output>) {
        let JobResult { content, download: download_id, outcome, .. } = result;
        let Some(download_id) = download_id else { return self.finish_seed_encoding(content, outcome, outputs) };
        let Some(index) = self.downloads.iter().position(|download| download.id == download_id) else { return };
        self.downloads[index].is_job_running = false;
        self.downloads[index].is_cache_unverified = false;
        let outcome = outcome.map_err(DownloadError::from);
        match outcome.and_then(|outcome| self.apply_task_outcome(now, index, outcome, outputs)) {
            Ok(()) => {
                if !self.downloads[index].is_cache_unverified {
                    self.confirm_requests(now, content, outputs);
                }
                self.advance_downloads(now, outputs);
            }
            Err(error) => {
                self.remove_clip(content, outputs);
                self.fail_requests(now, content, error, outputs);
            }
        }
    }

    fn apply_task_outcome(
        &mut self,
        now: Timestamp,
        index: usize,
        outcome: TaskOutcome,
        outputs: &mut Vec<Output>,
    ) -> Result<(), DownloadError> {
        let download = &mut self.downloads[index];
        let content = download.content;
        match outcome {
            TaskOutcome::CacheLoaded { failures } if failures.is_empty() => {}
            TaskOutcome::CacheLoaded { failures } => {
                for (position, piece, read) in failures {
                    let store = &mut download.store;
                    store.list_stripes().for_each(|stripe| store.record_verification(stripe, position, false));
                    if read == PieceRead::Damaged {
                        outputs.push(Output::PieceDamaged(Term { content, piece }));
                    }
                }
                self.report_progress(now, content, outputs);
            }
            TaskOutcome::Decoded { stripes, source_bytes, mismatch } => {
                download.record_decoded_stripes(&stripes, source_bytes);
                let Some(selection) = mismatch else { return Ok(()) };
                if !selection.entries.iter().any(|(_, entry)| entry.needs_verification()) {
                    return self.restart_download(now, index, outputs);
                }
                let repair = download.plan_repair()?;
                download.mismatched_stripe = repair.is_some().then_some(selection.stripe);
                self.set_check(now, index, repair, outputs);
            }
            TaskOutcome::Corrected { wrong_symbols, source_bytes } => {
                let previous_deficit = download.get_deficit();
                let senders = download.apply_correction(&wrong_symbols, source_bytes);
                self.set_check(now, index, None, outputs);
                self.report_wrong_symbols(now, index, senders, previous_deficit, outputs);
            }
            TaskOutcome::CorrectionFailed(conflicts) => {
                if let Some(repair) = &mut download.surplus_repair {
                    repair.withholding.conflicts = conflicts;
                }
            }
            TaskOutcome::SymbolsHashed(hashes) => {
                download.check.as_mut().expect("a check waits for its job").local_hashes = Some(hashes);
            }
            TaskOutcome::ClipVerified { is_correct: true } => download.is_verified = true,
            TaskOutcome::ClipVerified { is_correct: false } => self.restart_download(now, index, outputs)?,
            TaskOutcome::SeedEncoded(_) => unreachable!("the job of a seed names no download"),
        }
        Ok(())
    }

    /// Starts again with new buffers, because the old ones have changed verified data.
    fn restart_download(
        &mut self,
        now: Timestamp,
        index: usize,
        outputs: &mut Vec<Output>,
    ) -> Result<(), DownloadError> {
        let Download { content, restart_count, seed_piece_count, .. } = self.downloads[index];
        self.remove_clip(content, outputs);
        if restart_count == MAX_RESTARTS {
            return Err(DownloadError::RepeatedHashMismatch { attempt_count: restart_count + 1 });
        }
        let manifest = self.downloads[index].manifest.clone();
        let mut download = Download::new(self.allocate_id(), content, manifest, None, &*self.storage)?;
        (download.restart_count, download.seed_piece_count) = (restart_count + 1, seed_piece_count);
        self.downloads[index] = download;
        self.set_check(now, index, None, outputs);
        self.report_progress(now, content, outputs);
        Ok(())
    }

    fn complete_download(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let Download { content, source_bytes, seed_piece_count, ref manifest, ref clip, .. } = self.downloads[index];
        let (manifest, buffer) = (manifest.clone(), clip.clone());
        let mut source_bytes = source_bytes.scale_to_total(manifest.payload.size_bytes);
        let shared_bytes = SourceBytes { cache: manifest.payload.size_bytes, ..SourceBytes::default() };
        let build_event = |request: &super::AcceptedRequest| {
            let clip = request.describe_clip(&manifest.payload);
            let source_bytes = std::mem::replace(&mut source_bytes, shared_bytes);
            RequestEvent::Completed(CompletedClip { clip, buffer: buffer.clone(), source_bytes })
        };
        self.close_requests(now, content, build_event, outputs);
        self.add_seed(content, manifest, buffer, seed_piece_count, outputs);
    }
}
