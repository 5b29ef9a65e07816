//! Applies the result of a job to its download.

use xorcast_proto::{SourceBytes, Term, Timestamp};

use super::Phone;
use crate::job::{SegmentOutcome, TaskOutcome};
use crate::{DownloadError, JobResult, Output, PieceRead, is_out_of_space};

/// A download fails after starting a segment or the whole clip again this many times.
const MAX_RESTARTS: u32 = 2;

impl Phone {
    pub fn handle_job_result(&mut self, now: Timestamp, result: JobResult, outputs: &mut Vec<Output>) {
        let JobResult { content, download: download_id, outcome, rate_sample, duration } = result;
        let Some(download_id) = download_id else { return self.finish_recovery_encoding(content, outcome, outputs) };
        // A job that fails ends early, so it would overstate the rate.
        let has_failed = matches!(
            outcome,
            Err(_)
                | Ok(TaskOutcome::Segment(
                    _,
                    SegmentOutcome::Decoded { mismatch: Some(_), .. } | SegmentOutcome::LogUnreadable(_)
                ))
        );
        if let Some(sample) = rate_sample
            && !has_failed
            && self.decode_rate.record_sample(sample, duration, &self.config)
        {
            self.broadcast_status(outputs);
        }
        let Some(index) = self.downloads.iter().position(|download| download.id == download_id) else { return };
        self.downloads[index].is_job_running = false;
        let outcome = outcome.map_err(DownloadError::from);
        match outcome.and_then(|outcome| self.apply_task_outcome(now, index, outcome, outputs)) {
            Ok(()) => {
                self.confirm_checked_requests(now, content, outputs);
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
        match outcome {
            TaskOutcome::Segment(segment, outcome) => {
                self.apply_segment_outcome(now, index, segment, outcome, outputs)?
            }
            TaskOutcome::ClipPartlyHashed(hasher) => download.clip_hasher = Some(hasher),
            TaskOutcome::ClipVerified { is_correct: true } => download.is_verified = true,
            TaskOutcome::ClipVerified { is_correct: false } => {
                download.restart_count += 1;
                require_restart_count(download.restart_count)?;
                download.replace_clip_buffer(&*self.storage);
                self.report_restart(now, index, outputs);
            }
            TaskOutcome::RecoveryPiecesEncoded(_) => unreachable!("the job of an offered clip names no download"),
        }
        Ok(())
    }

    fn apply_segment_outcome(
        &mut self,
        now: Timestamp,
        index: usize,
        segment_index: usize,
        outcome: SegmentOutcome,
        outputs: &mut Vec<Output>,
    ) -> Result<(), DownloadError> {
        let download = &mut self.downloads[index];
        let (content, previous_deficit) = (download.content, download.sum_deficits());
        let segment = &mut download.segments[segment_index];
        match outcome {
            SegmentOutcome::CacheLoaded { failures } if failures.is_empty() => {}
            SegmentOutcome::CacheLoaded { failures } => {
                for (position, piece, read) in failures {
                    let store = &mut segment.store;
                    store.list_stripes().for_each(|stripe| store.record_verification(stripe, position, false));
                    if read == PieceRead::Damaged {
                        outputs.push(Output::PieceDamaged(Term { content, piece }));
                    }
                }
                download.require_full_cache_check();
                self.report_progress(now, content, outputs);
            }
            SegmentOutcome::Decoded { stripes, source_bytes, mismatch, damaged_positions } => {
                segment.record_decoded_stripes(&stripes);
                self.record_decoding(now, index, segment_index, source_bytes, outputs);
                let Some(selection) = mismatch else { return Ok(()) };
                let segment = &mut self.downloads[index].segments[segment_index];
                if segment.discard_damaged_symbols(&selection, &damaged_positions) {
                    self.report_restart(now, index, outputs);
                    return Ok(());
                }
                if selection.is_verified() {
                    return self.restart_segment(now, index, segment_index, outputs);
                }
                let repair = segment.plan_repair()?;
                segment.mismatched_stripe = repair.is_some().then_some(selection.stripe);
                self.set_check(now, index, segment_index, repair, outputs);
            }
            SegmentOutcome::Corrected { wrong_symbols, source_bytes } => {
                let senders = segment.apply_correction(&wrong_symbols);
                download.discard_senders(&senders);
                self.record_decoding(now, index, segment_index, source_bytes, outputs);
                self.set_check(now, index, segment_index, None, outputs);
                self.report_wrong_symbols(now, index, senders, previous_deficit, outputs);
            }
            SegmentOutcome::CorrectionFailed(conflicts) => {
                if let Some(repair) = &mut segment.surplus_repair {
                    repair.withholding.conflicts = conflicts;
                }
            }
            SegmentOutcome::BlocksVerified(blocks) => {
                let seek = download.seek.as_mut().expect("only the result of another job ends seeking");
                for (block, is_correct) in blocks {
                    seek.record_block(&mut download.segments, segment_index, &block, is_correct);
                }
                if download.sum_deficits() != previous_deficit {
                    self.report_progress(now, content, outputs);
                }
            }
            SegmentOutcome::SymbolsHashed(hashes) => {
                segment.check.as_mut().expect("a check waits for its job").local_hashes = Some(hashes);
            }
            // A read also reports the error of a deferred write, which a new log would repeat on a full disk.
            SegmentOutcome::LogUnreadable(error)
                if segment.restart_count >= MAX_RESTARTS || is_out_of_space(&error.0) =>
            {
                return Err(error.0.into());
            }
            SegmentOutcome::LogUnreadable(_) => self.restart_segment(now, index, segment_index, outputs)?,
        }
        Ok(())
    }

    /// A segment that is decoded no longer needs its audit.
    fn record_decoding(
        &mut self,
        now: Timestamp,
        index: usize,
        segment: usize,
        source_bytes: SourceBytes,
        outputs: &mut Vec<Output>,
    ) {
        self.downloads[index].record_decoding(now, segment, source_bytes);
        let decoded = &self.downloads[index].segments[segment];
        if decoded.is_decoded() && decoded.check.is_some() {
            self.set_check(now, index, segment, None, outputs);
        }
    }

    fn restart_segment(
        &mut self,
        now: Timestamp,
        index: usize,
        segment: usize,
        outputs: &mut Vec<Output>,
    ) -> Result<(), DownloadError> {
        require_restart_count(self.downloads[index].segments[segment].restart_count + 1)?;
        self.set_check(now, index, segment, None, outputs);
        self.downloads[index].restart_segment(segment, &*self.storage);
        self.downloads[index].require_full_cache_check();
        self.report_restart(now, index, outputs);
        Ok(())
    }

    /// The storage has changed verified data, so the phone no longer offers its other copies of the clip.
    fn report_restart(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let content = self.downloads[index].content;
        self.remove_clip(content, outputs);
        self.report_progress(now, content, outputs);
    }
}

fn require_restart_count(restart_count: u32) -> Result<(), DownloadError> {
    match restart_count {
        ..=MAX_RESTARTS => Ok(()),
        attempt_count => Err(DownloadError::RepeatedHashMismatch { attempt_count }),
    }
}
