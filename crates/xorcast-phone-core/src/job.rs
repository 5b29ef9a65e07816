//! Work that is too long for an event loop. A job holds one stripe on the heap at a time.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use xorcast_coding::{Coder, get_stripe_range, hash_block, hash_bytes, hash_symbol};
use xorcast_proto::{
    ContentId, Manifest, PieceIndex, Signed, SourceBytes, StripeIndex, SymbolHash, SymbolHashKey, Term,
};

use crate::codeword::Codeword;
use crate::correction::Correction;
use crate::offered_clip::RecoveryPieces;
use crate::rate_sample::{MIN_SAMPLE_SOURCE_PIECES, RateSample};
use crate::segment_task::{Block, SegmentTask};
use crate::storage::DOWNLOAD_BUFFER_COUNT;
use crate::symbol_store::{Entry, LogReadError, Selection, Source, SymbolLog};
use crate::withholding::Conflicts;
use crate::{Buffer, PieceRead, Storage};

/// Bytes that a job hashes in one step.
const CHUNK_BYTES: usize = 2 << 20;
/// One job hashes this much of the whole file, so that it does not delay the first segment of another download.
const HASHED_BYTES_PER_JOB: u64 = 4 * CHUNK_BYTES as u64;
/// The duration of a correction as a multiple of that of decoding its symbols. See journal/malicious-senders.md.
const CORRECTION_COST_FACTOR: usize = 3;

/// Distinguishes the downloads of one phone, so that the result of an abandoned job is ignored.
pub(crate) type DownloadId = u64;

pub(crate) enum Task {
    Segment {
        segment: usize,
        codeword: Arc<Codeword>,
        log: SymbolLog,
        task: SegmentTask,
    },
    /// Continues the hash of the whole file.
    VerifyClip {
        manifest: Arc<Signed<Manifest>>,
        clip: Arc<dyn Buffer>,
        hasher: Box<blake3::Hasher>,
    },
    /// Encodes the given number of pieces of each codeword.
    EncodeRecoveryPieces(Vec<(Arc<Codeword>, u32)>),
}

#[derive(Debug)]
pub(crate) enum TaskOutcome {
    Segment(usize, SegmentOutcome),
    ClipPartlyHashed(Box<blake3::Hasher>),
    ClipVerified {
        is_correct: bool,
    },
    /// One element per segment.
    RecoveryPiecesEncoded(Vec<RecoveryPieces>),
}

#[derive(Debug)]
pub(crate) enum SegmentOutcome {
    /// The log positions and the version's indexes of the pieces that were not intact.
    CacheLoaded {
        failures: Vec<(u32, PieceIndex, PieceRead)>,
    },
    Decoded {
        stripes: Vec<StripeIndex>,
        source_bytes: SourceBytes,
        /// The symbols of a stripe that does not match its hash. A stripe of an earlier download has none.
        mismatch: Option<Selection>,
        /// If all symbols of `mismatch` are verified, the log positions of those that the storage has damaged.
        damaged_positions: Vec<u32>,
    },
    /// The stripe of `wrong_symbols` is decoded and verified.
    Corrected {
        wrong_symbols: Selection,
        source_bytes: SourceBytes,
    },
    CorrectionFailed(Conflicts),
    /// Each block, and whether it has matched its hash.
    BlocksVerified(Vec<(Block, bool)>),
    /// In the order of the selections and their entries.
    SymbolsHashed(Vec<SymbolHash>),
    /// A read of the symbol log has failed, so the task has no result.
    LogUnreadable(LogReadError),
}

pub(crate) struct JobDescription {
    pub content: ContentId,
    /// `None` for the job of an offered clip.
    pub download: Option<DownloadId>,
    pub storage: Arc<dyn Storage>,
    pub task: Task,
}

/// Jobs can run in any order and concurrently. Running one at a time bounds the heap.
pub struct Job(pub(crate) Box<JobDescription>);

#[derive(Debug)]
pub struct JobResult {
    pub(crate) content: ContentId,
    pub(crate) download: Option<DownloadId>,
    pub(crate) outcome: io::Result<TaskOutcome>,
    pub(crate) rate_sample: Option<RateSample>,
    /// The time that the job took, from which the phone measures its decoding rate. A simulator overwrites it.
    pub duration: Duration,
}

/// Buffers that consecutive jobs, of any phones, reuse. A new workspace allocates nothing.
#[derive(Default)]
pub struct JobWorkspace {
    coder: Coder,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Job").field("content", &self.0.content).finish_non_exhaustive()
    }
}

impl Job {
    /// Returns whether a request waits for the job.
    pub fn is_urgent(&self) -> bool {
        self.0.download.is_some()
    }

    /// Returns the number of source symbols that the job decodes, from which a simulator derives its duration.
    pub fn count_decoded_symbols(&self) -> usize {
        match &self.0.task {
            Task::Segment { task: SegmentTask::Decode(selections), .. } => {
                selections.iter().map(|selection| selection.entries.len()).sum()
            }
            Task::Segment { task: SegmentTask::Correct(correction), .. } => {
                CORRECTION_COST_FACTOR * correction.selection.entries.len()
            }
            _ => 0,
        }
    }

    /// Returns what the job's duration measures, if its speed is that of a large clip.
    fn classify_rate_sample(&self) -> Option<RateSample> {
        match &self.0.task {
            Task::Segment { codeword, task: SegmentTask::Decode(selections), .. } => {
                let Manifest { source_piece_count, geometry, .. } = codeword.manifest;
                let has_recovery_symbol = |selection: &Selection| {
                    selection.entries.iter().any(|(_, entry)| u32::from(entry.piece) >= source_piece_count)
                };
                let byte_count = self.count_decoded_symbols() as u64 * u64::from(geometry.symbol_bytes);
                let is_large = source_piece_count >= MIN_SAMPLE_SOURCE_PIECES;
                (is_large && selections.iter().all(has_recovery_symbol)).then_some(RateSample::Decoding(byte_count))
            }
            Task::VerifyClip { manifest, hasher, .. } => {
                let byte_count = (manifest.payload.size_bytes - hasher.count()).min(HASHED_BYTES_PER_JOB);
                (byte_count >= CHUNK_BYTES as u64).then_some(RateSample::Hashing(byte_count))
            }
            _ => None,
        }
    }

    pub fn run(self, workspace: &mut JobWorkspace) -> JobResult {
        let rate_sample = self.classify_rate_sample();
        let (JobDescription { content, download, storage, task }, started_at) = (*self.0, Instant::now());
        let outcome = match task {
            Task::Segment { segment, codeword, log, task } => match task {
                SegmentTask::LoadCache { first_position, pieces } => {
                    workspace.load_cache(&codeword.manifest, &*storage, content, &log, first_position, &pieces)
                }
                SegmentTask::VerifyStripes(stripes) => workspace.verify_stripes(&codeword, stripes),
                SegmentTask::Decode(selections) => workspace.decode_stripes(&codeword, &log, selections),
                SegmentTask::Correct(correction) => workspace.correct_stripe(&codeword, &log, &correction),
                SegmentTask::VerifyBlocks(blocks) => workspace.verify_blocks(&codeword, &log, blocks),
                SegmentTask::HashSymbols { selections, key } => workspace.hash_symbols(&log, &selections, &key),
            }
            .or_else(|error| error.downcast().map(SegmentOutcome::LogUnreadable))
            .map(|outcome| TaskOutcome::Segment(segment, outcome)),
            Task::VerifyClip { manifest, clip, hasher } => workspace.verify_clip(&manifest.payload, &*clip, hasher),
            Task::EncodeRecoveryPieces(codewords) if lacks_recovery_space(&codewords, &*storage) => {
                Err(io::ErrorKind::StorageFull.into())
            }
            Task::EncodeRecoveryPieces(codewords) => codewords
                .iter()
                .map(|(codeword, piece_count)| workspace.encode_recovery_pieces(codeword, &*storage, *piece_count))
                .collect::<io::Result<_>>()
                .map(TaskOutcome::RecoveryPiecesEncoded),
        };
        JobResult { content, download, outcome, rate_sample, duration: started_at.elapsed() }
    }
}

impl JobWorkspace {
    fn load_cache(
        &mut self,
        manifest: &Manifest,
        storage: &dyn Storage,
        content: ContentId,
        log: &SymbolLog,
        first_position: usize,
        pieces: &[PieceIndex],
    ) -> io::Result<SegmentOutcome> {
        let (piece_bytes, symbol_bytes) =
            (manifest.geometry.piece_bytes() as usize, manifest.geometry.symbol_bytes as usize);
        let (row_bytes, mut failures) = (pieces.len() * symbol_bytes, Vec::new());
        let piece_buffer = get_scratch(&mut self.input, piece_bytes);
        let rows = get_scratch(&mut self.output, pieces.len() * piece_bytes);
        for (index, &piece) in pieces.iter().enumerate() {
            match storage.read_piece(Term { content, piece }, piece_buffer) {
                PieceRead::Intact => {
                    for (row, symbol) in rows.chunks_mut(row_bytes).zip(piece_buffer.chunks(symbol_bytes)) {
                        row[index * symbol_bytes..][..symbol_bytes].copy_from_slice(symbol);
                    }
                }
                failure => failures.push(((first_position + index) as u32, piece, failure)),
            }
        }
        for (stripe, row) in (0..manifest.geometry.stripe_count).zip(rows.chunks(row_bytes)) {
            log.write_symbols(stripe, first_position, row)?;
        }
        Ok(SegmentOutcome::CacheLoaded { failures })
    }

    fn verify_stripes(&mut self, codeword: &Codeword, mut stripes: Vec<StripeIndex>) -> io::Result<SegmentOutcome> {
        let (manifest, mut mismatch) = (&codeword.manifest, None);
        for (index, &stripe) in stripes.iter().enumerate() {
            let range = get_stripe_range(manifest, stripe);
            let bytes = get_scratch(&mut self.input, range.len());
            if codeword.read_at(range.start, bytes).is_err()
                || hash_bytes(bytes) != manifest.stripe_hashes[usize::from(stripe)]
            {
                mismatch = Some(Selection { stripe, entries: Vec::new() });
                stripes.truncate(index);
                break;
            }
        }
        let symbol_count = stripes.len() as u64 * u64::from(manifest.source_piece_count);
        let cache = symbol_count * u64::from(manifest.geometry.symbol_bytes);
        let source_bytes = SourceBytes { cache, ..SourceBytes::default() };
        Ok(SegmentOutcome::Decoded { stripes, source_bytes, mismatch, damaged_positions: Vec::new() })
    }

    fn decode_stripes(
        &mut self,
        codeword: &Codeword,
        log: &SymbolLog,
        selections: Vec<Selection>,
    ) -> io::Result<SegmentOutcome> {
        let (manifest, mut stripes, mut source_bytes) = (&codeword.manifest, Vec::new(), SourceBytes::default());
        for selection in selections {
            let range = get_stripe_range(manifest, selection.stripe);
            let output = get_scratch(&mut self.output, range.len());
            let symbols = log.read_selection(&selection, &mut self.input)?;
            if self.coder.decode_stripe(manifest, selection.stripe, symbols, output).is_err() {
                let damaged_positions =
                    if selection.is_verified() { log.list_damaged_positions(&selection) } else { Vec::new() };
                return Ok(SegmentOutcome::Decoded {
                    stripes,
                    source_bytes,
                    mismatch: Some(selection),
                    damaged_positions,
                });
            }
            codeword.write_stripe(range.start, output, log, &selection)?;
            stripes.push(selection.stripe);
            selection.entries.iter().for_each(|(_, entry)| add_symbol_bytes(&mut source_bytes, manifest, entry));
        }
        Ok(SegmentOutcome::Decoded { stripes, source_bytes, mismatch: None, damaged_positions: Vec::new() })
    }

    fn correct_stripe(
        &mut self,
        codeword: &Codeword,
        log: &SymbolLog,
        correction: &Correction,
    ) -> io::Result<SegmentOutcome> {
        let (manifest, selection) = (&codeword.manifest, &correction.selection);
        let range = get_stripe_range(manifest, selection.stripe);
        let output = get_scratch(&mut self.output, range.len());
        let symbols: Vec<_> = log.read_selection(selection, &mut self.input)?.collect();
        let Some(indexes) = correction.decode_stripe(&mut self.coder, manifest, &symbols, output) else {
            return Ok(SegmentOutcome::CorrectionFailed(correction.compare_copies(&symbols)));
        };
        codeword.write_at(range.start, output)?;
        let mut source_bytes = SourceBytes::default();
        indexes.iter().for_each(|&index| add_symbol_bytes(&mut source_bytes, manifest, &selection.entries[index].1));
        let wrong_symbols = correction.select_wrong_entries(&mut self.coder, manifest, &symbols, output);
        Ok(SegmentOutcome::Corrected { wrong_symbols, source_bytes })
    }

    fn verify_blocks(
        &mut self,
        codeword: &Codeword,
        log: &SymbolLog,
        blocks: Vec<Block>,
    ) -> io::Result<SegmentOutcome> {
        let verify_block = |block: Block| {
            self.output.clear();
            log.read_selection(&block.selection, &mut self.input)?.for_each(|(_, symbol)| self.output.extend(symbol));
            let skipped_bytes = block.range.start % codeword.manifest.geometry.symbol_bytes as usize;
            let bytes = &self.output[skipped_bytes..][..block.range.len()];
            let is_correct = hash_block(block.range.start, bytes) == block.hash;
            if is_correct {
                let stripe_start = get_stripe_range(&codeword.manifest, block.selection.stripe).start;
                codeword.write_at(stripe_start + block.range.start, bytes)?;
            }
            Ok((block, is_correct))
        };
        blocks.into_iter().map(verify_block).collect::<io::Result<_>>().map(SegmentOutcome::BlocksVerified)
    }

    fn hash_symbols(
        &mut self,
        log: &SymbolLog,
        selections: &[Selection],
        key: &SymbolHashKey,
    ) -> io::Result<SegmentOutcome> {
        let mut hashes = Vec::new();
        for selection in selections {
            hashes.extend(log.read_selection(selection, &mut self.input)?.map(|(_, symbol)| hash_symbol(key, symbol)));
        }
        Ok(SegmentOutcome::SymbolsHashed(hashes))
    }

    fn verify_clip(
        &mut self,
        manifest: &Manifest,
        clip: &dyn Buffer,
        mut hasher: Box<blake3::Hasher>,
    ) -> io::Result<TaskOutcome> {
        for offset in
            (hasher.count()..manifest.size_bytes.min(hasher.count() + HASHED_BYTES_PER_JOB)).step_by(CHUNK_BYTES)
        {
            let chunk = get_scratch(&mut self.input, (manifest.size_bytes - offset).min(CHUNK_BYTES as u64) as usize);
            if clip.read_at(offset, chunk).is_err() {
                return Ok(TaskOutcome::ClipVerified { is_correct: false });
            }
            hasher.update(chunk);
        }
        Ok(match hasher.count() < manifest.size_bytes {
            true => TaskOutcome::ClipPartlyHashed(hasher),
            false => TaskOutcome::ClipVerified { is_correct: hasher.finalize() == manifest.clip_hash },
        })
    }

    fn encode_recovery_pieces(
        &mut self,
        codeword: &Codeword,
        storage: &dyn Storage,
        piece_count: u32,
    ) -> io::Result<RecoveryPieces> {
        let manifest = &codeword.manifest;
        let (pieces, symbol_bytes) =
            (manifest.source_piece_count..piece_count, manifest.geometry.symbol_bytes as usize);
        let buffer = storage.create_buffer(pieces.len() as u64 * manifest.geometry.piece_bytes())?;
        for stripe in 0..manifest.geometry.stripe_count {
            let range = get_stripe_range(manifest, stripe);
            let input = get_scratch(&mut self.input, range.len());
            codeword.read_at(range.start, input)?;
            let output = get_scratch(&mut self.output, pieces.len() * symbol_bytes);
            self.coder.encode_stripe_into(manifest, input, pieces.clone(), output, symbol_bytes);
            buffer.write_at(u64::from(stripe) * output.len() as u64, output)?;
        }
        Ok(RecoveryPieces { buffer, piece_count: pieces.len() as u32 })
    }
}

/// Admission counts on a copy with recovery pieces, so it must leave space for another download of its size.
fn lacks_recovery_space(codewords: &[(Arc<Codeword>, u32)], storage: &dyn Storage) -> bool {
    let size_bytes = codewords.iter().map(|(codeword, _)| codeword.manifest.size_bytes).sum();
    storage.lacks_space(1 + DOWNLOAD_BUFFER_COUNT, size_bytes)
}

pub(crate) fn add_symbol_bytes(source_bytes: &mut SourceBytes, manifest: &Manifest, entry: &Entry) {
    *match entry.source {
        Source::Cache | Source::Relayed => &mut source_bytes.cache,
        Source::Origin => &mut source_bytes.origin,
        Source::Xor => &mut source_bytes.xor,
        Source::Plain => &mut source_bytes.plain,
    } += u64::from(manifest.geometry.symbol_bytes);
}

/// Returns `byte_count` bytes of `buffer` with unspecified content.
fn get_scratch(buffer: &mut Vec<u8>, byte_count: usize) -> &mut [u8] {
    if buffer.len() < byte_count {
        buffer.reserve_exact(byte_count - buffer.len());
        buffer.resize(byte_count, 0);
    }
    &mut buffer[..byte_count]
}
