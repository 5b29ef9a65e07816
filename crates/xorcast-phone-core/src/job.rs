//! Work that is too long for an event loop. A job holds one stripe on the heap at a time.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use xorcast_coding::{Coder, get_stripe_range, hash_symbol};
use xorcast_proto::{
    ContentId, Manifest, PieceIndex, Signed, SourceBytes, StripeIndex, SymbolHash, SymbolHashKey, Term,
};

use crate::correction::Correction;
use crate::seed::RecoveryPieces;
use crate::symbol_store::{Entry, Selection, Source, SymbolLog};
use crate::withholding::Conflicts;
use crate::{Buffer, PieceRead, Storage};

/// Bytes that a job copies or hashes in one step.
const CHUNK_BYTES: usize = 2 << 20;
/// The duration of a correction as a multiple of that of decoding its symbols. See journal/lying-senders.md.
const CORRECTION_COST_FACTOR: usize = 3;

/// Distinguishes the downloads of one phone, so that the result of an abandoned job is ignored.
pub(crate) type DownloadId = u64;

pub(crate) enum Task {
    /// Verifies the cached `pieces` and copies them to the first positions of the log.
    LoadCache {
        log: SymbolLog,
        pieces: Vec<PieceIndex>,
    },
    /// Decodes and verifies stripes, up to the first one that does not match its hash.
    Decode {
        log: SymbolLog,
        selections: Vec<Selection>,
        clip: Arc<dyn Buffer>,
    },
    Correct {
        log: SymbolLog,
        correction: Correction,
        clip: Arc<dyn Buffer>,
    },
    HashSymbols {
        log: SymbolLog,
        selections: Arc<[Selection]>,
        key: SymbolHashKey,
    },
    VerifyClip {
        clip: Arc<dyn Buffer>,
    },
    EncodeSeed {
        clip: Arc<dyn Buffer>,
        piece_count: u32,
    },
}

#[derive(Debug)]
pub(crate) enum TaskOutcome {
    /// The log positions and indexes of the pieces that were not intact.
    CacheLoaded {
        failures: Vec<(u32, PieceIndex, PieceRead)>,
    },
    Decoded {
        stripes: Vec<StripeIndex>,
        source_bytes: SourceBytes,
        mismatch: Option<Selection>,
    },
    /// The stripe of `wrong_symbols` is decoded and verified.
    Corrected {
        wrong_symbols: Selection,
        source_bytes: SourceBytes,
    },
    CorrectionFailed(Conflicts),
    /// In the order of the selections and their entries.
    SymbolsHashed(Vec<SymbolHash>),
    ClipVerified {
        is_correct: bool,
    },
    SeedEncoded(RecoveryPieces),
}

pub(crate) struct JobDescription {
    pub content: ContentId,
    /// `None` for the job of a seed.
    pub download: Option<DownloadId>,
    pub manifest: Arc<Signed<Manifest>>,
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
            Task::Decode { selections, .. } => selections.iter().map(|selection| selection.entries.len()).sum(),
            Task::Correct { correction, .. } => CORRECTION_COST_FACTOR * correction.selection.entries.len(),
            _ => 0,
        }
    }

    pub fn run(self, workspace: &mut JobWorkspace) -> JobResult {
        let JobDescription { content, download, manifest, storage, task } = *self.0;
        let (manifest, started_at) = (&manifest.payload, Instant::now());
        let outcome = match task {
            Task::LoadCache { log, pieces } => workspace.load_cache(manifest, &*storage, content, &log, &pieces),
            Task::Decode { log, selections, clip } => workspace.decode_stripes(manifest, &log, selections, &*clip),
            Task::Correct { log, correction, clip } => workspace.correct_stripe(manifest, &log, &correction, &*clip),
            Task::HashSymbols { log, selections, key } => workspace.hash_symbols(&log, &selections, &key),
            Task::VerifyClip { clip } => workspace.verify_clip(manifest, &*clip),
            Task::EncodeSeed { clip, piece_count } => workspace.encode_seed(manifest, &*storage, &*clip, piece_count),
        };
        JobResult { content, download, outcome, duration: started_at.elapsed() }
    }
}

impl JobWorkspace {
    fn load_cache(
        &mut self,
        manifest: &Manifest,
        storage: &dyn Storage,
        content: ContentId,
        log: &SymbolLog,
        pieces: &[PieceIndex],
    ) -> io::Result<TaskOutcome> {
        let (piece_bytes, symbol_bytes) =
            (manifest.geometry.piece_bytes() as usize, manifest.geometry.symbol_bytes as usize);
        let (chunk_length, mut failures) = (CHUNK_BYTES.div_ceil(piece_bytes), Vec::new());
        let piece_buffer = get_scratch(&mut self.input, piece_bytes);
        for (first_position, chunk) in (0..).step_by(chunk_length).zip(pieces.chunks(chunk_length)) {
            let row_bytes = chunk.len() * symbol_bytes;
            let rows = get_scratch(&mut self.output, chunk.len() * piece_bytes);
            for (index, &piece) in chunk.iter().enumerate() {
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
        }
        Ok(TaskOutcome::CacheLoaded { failures })
    }

    fn decode_stripes(
        &mut self,
        manifest: &Manifest,
        log: &SymbolLog,
        selections: Vec<Selection>,
        clip: &dyn Buffer,
    ) -> io::Result<TaskOutcome> {
        let (mut stripes, mut source_bytes) = (Vec::new(), SourceBytes::default());
        for selection in selections {
            let range = get_stripe_range(manifest, selection.stripe);
            let output = get_scratch(&mut self.output, range.len());
            let symbols = log.read_selection(&selection, &mut self.input)?;
            if self.coder.decode_stripe(manifest, selection.stripe, symbols, output).is_err() {
                return Ok(TaskOutcome::Decoded { stripes, source_bytes, mismatch: Some(selection) });
            }
            clip.write_at(range.start as u64, output)?;
            stripes.push(selection.stripe);
            selection.entries.iter().for_each(|(_, entry)| add_symbol_bytes(&mut source_bytes, manifest, entry));
        }
        Ok(TaskOutcome::Decoded { stripes, source_bytes, mismatch: None })
    }

    fn correct_stripe(
        &mut self,
        manifest: &Manifest,
        log: &SymbolLog,
        correction: &Correction,
        clip: &dyn Buffer,
    ) -> io::Result<TaskOutcome> {
        let selection = &correction.selection;
        let range = get_stripe_range(manifest, selection.stripe);
        let output = get_scratch(&mut self.output, range.len());
        let symbols: Vec<_> = log.read_selection(selection, &mut self.input)?.collect();
        let Some(indexes) = correction.decode_stripe(&mut self.coder, manifest, &symbols, output) else {
            return Ok(TaskOutcome::CorrectionFailed(correction.compare_copies(&symbols)));
        };
        clip.write_at(range.start as u64, output)?;
        let mut source_bytes = SourceBytes::default();
        indexes.iter().for_each(|&index| add_symbol_bytes(&mut source_bytes, manifest, &selection.entries[index].1));
        let wrong_symbols = correction.select_wrong_entries(&mut self.coder, manifest, &symbols, output);
        Ok(TaskOutcome::Corrected { wrong_symbols, source_bytes })
    }

    fn hash_symbols(
        &mut self,
        log: &SymbolLog,
        selections: &[Selection],
        key: &SymbolHashKey,
    ) -> io::Result<TaskOutcome> {
        let mut hashes = Vec::new();
        for selection in selections {
            hashes.extend(log.read_selection(selection, &mut self.input)?.map(|(_, symbol)| hash_symbol(key, symbol)));
        }
        Ok(TaskOutcome::SymbolsHashed(hashes))
    }

    fn verify_clip(&mut self, manifest: &Manifest, clip: &dyn Buffer) -> io::Result<TaskOutcome> {
        let mut hasher = blake3::Hasher::new();
        for offset in (0..manifest.size_bytes).step_by(CHUNK_BYTES) {
            let chunk = get_scratch(&mut self.input, (manifest.size_bytes - offset).min(CHUNK_BYTES as u64) as usize);
            clip.read_at(offset, chunk)?;
            hasher.update(chunk);
        }
        Ok(TaskOutcome::ClipVerified { is_correct: hasher.finalize() == manifest.clip_hash })
    }

    fn encode_seed(
        &mut self,
        manifest: &Manifest,
        storage: &dyn Storage,
        clip: &dyn Buffer,
        piece_count: u32,
    ) -> io::Result<TaskOutcome> {
        let (pieces, symbol_bytes) =
            (manifest.source_piece_count..piece_count, manifest.geometry.symbol_bytes as usize);
        let buffer = storage.create_buffer(pieces.len() as u64 * manifest.geometry.piece_bytes())?;
        for stripe in 0..manifest.geometry.stripe_count {
            let range = get_stripe_range(manifest, stripe);
            let input = get_scratch(&mut self.input, range.len());
            clip.read_at(range.start as u64, input)?;
            let output = get_scratch(&mut self.output, pieces.len() * symbol_bytes);
            self.coder.encode_stripe_into(manifest, input, pieces.clone(), output, symbol_bytes);
            buffer.write_at(u64::from(stripe) * output.len() as u64, output)?;
        }
        Ok(TaskOutcome::SeedEncoded(RecoveryPieces { buffer, piece_count: pieces.len() as u32 }))
    }
}

fn add_symbol_bytes(source_bytes: &mut SourceBytes, manifest: &Manifest, entry: &Entry) {
    *match entry.source {
        Source::Cache => &mut source_bytes.cache,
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
