//! Reads ahead of the pacer, so that neither a disk's latency nor copies and hashes limit its rate.
//!
//! The transfers that are next in service order have their next chunks built by the driver's threads. A transfer whose
//! chunk is not ready yields the cap to the following ones until it is.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use rustc_hash::FxHashSet;
use xorcast_proto::{FetchId, OriginResponse, Timestamp};

use crate::queue::{Entry, FetchKey, TransferQueue};
use crate::selection::Selection;
use crate::{ClipPieces, DamagedPiece, PieceSource};

/// The reads cover this much of the origin's current rate, which hides a latency of that length.
const READ_AHEAD_TIME: Duration = Duration::from_millis(20);
/// Limits on the number of reads that are ahead, whatever the rate.
const READ_COUNTS: Range<usize> = 8..512;
/// After this many bytes have been read, the transfers that others have displaced lose their chunks.
const MAX_DISPLACED_BYTES: u64 = 64 << 20;

type ReadResult = OnceLock<Result<OriginResponse, DamagedPiece>>;

/// The work of building one chunk.
pub struct ChunkRead<C> {
    selection: Arc<Selection<C>>,
    id: FetchId,
    units: Range<usize>,
    result: Weak<ReadResult>,
}

impl<C: ClipPieces> ChunkRead<C> {
    /// Blocks on the disk, unless the chunk is no longer needed. The driver then calls [`crate::Origin::handle_timeout`].
    pub fn run(self) {
        if let Some(result) = self.result.upgrade() {
            result.get_or_init(|| self.selection.build_response(self.id, self.units));
        }
    }
}

struct PendingChunk {
    unit_count: u64,
    requested_at: Timestamp,
    result: Arc<ReadResult>,
}

/// The chunks of one transfer's first unsent units.
#[derive(Default)]
pub(crate) struct PendingChunks {
    chunks: VecDeque<PendingChunk>,
    unit_count: u64,
}

impl PendingChunks {
    pub fn count_units(&self) -> u64 {
        self.unit_count
    }

    pub fn count_first_units(&self) -> Option<u64> {
        self.chunks.front().map(|chunk| chunk.unit_count)
    }

    pub fn is_first_ready(&self) -> bool {
        self.chunks.front().is_some_and(|chunk| chunk.result.get().is_some())
    }

    pub fn is_stalled(&self, stalled_before: Timestamp) -> bool {
        !self.is_first_ready() && self.chunks.front().is_some_and(|chunk| chunk.requested_at < stalled_before)
    }

    pub fn push_chunk<C>(
        &mut self,
        now: Timestamp,
        selection: Arc<Selection<C>>,
        id: FetchId,
        units: Range<usize>,
    ) -> ChunkRead<C> {
        let (result, unit_count) = (Arc::default(), units.len() as u64);
        let read = ChunkRead { selection, id, units, result: Arc::downgrade(&result) };
        self.unit_count += unit_count;
        self.chunks.push_back(PendingChunk { unit_count, requested_at: now, result });
        read
    }

    /// Returns `None` unless the first chunk is ready.
    pub fn pop_chunk(&mut self) -> Option<Result<OriginResponse, DamagedPiece>> {
        let chunk = self.chunks.pop_front_if(|chunk| chunk.result.get().is_some())?;
        self.unit_count -= chunk.unit_count;
        chunk.result.get().cloned()
    }
}

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The fetches within the horizon, in service order.
    next_keys: Vec<FetchKey>,
    /// The fetches that can have chunks.
    holders: FxHashSet<FetchKey>,
    /// The size of the chunks that were requested since displaced ones were last discarded.
    requested_bytes: u64,
}

impl ReadAhead {
    pub fn get_next_keys(&self) -> &[FetchKey] {
        &self.next_keys
    }

    /// Requests the chunks that the origin will send next at `rate`, in bytes per second.
    pub fn request_chunks<S: PieceSource>(
        &mut self,
        now: Timestamp,
        queue: &mut TransferQueue<S::Clip>,
        source: &mut S,
        (rate, max_chunk_bytes): (f64, u64),
    ) {
        let (mut remaining_bytes, mut read_count) = ((rate * READ_AHEAD_TIME.as_secs_f64()) as u64, 0);
        let mut targets = Vec::new();
        for (key, transfer, sendable_bytes) in queue.list_sendable_transfers() {
            let chunk_bytes = transfer.measure_read_ahead_chunk(max_chunk_bytes);
            let min_count = READ_COUNTS.start.saturating_sub(read_count) as u64;
            let max_count = remaining_bytes.div_ceil(chunk_bytes).max(min_count) as usize;
            let count = max_count.min(READ_COUNTS.end - read_count);
            if count == 0 || transfer.is_fill() {
                break;
            }
            let count = count.min(sendable_bytes.div_ceil(chunk_bytes) as usize);
            // A fetch behind another one of its connection gets no read while that fills the window.
            targets.extend((count > 0).then_some((key, count)));
            remaining_bytes = remaining_bytes.saturating_sub(sendable_bytes.min(count as u64 * chunk_bytes));
            read_count += count;
        }
        self.next_keys.clear();
        for (key, count) in targets {
            let Some(Entry::Ready(transfer)) = queue.get_entry(key) else { unreachable!("{key:?} is sendable") };
            self.next_keys.push(key);
            if transfer.has_oversized_chunk(max_chunk_bytes) {
                transfer.pending_chunks = PendingChunks::default();
            }
            while transfer.pending_chunks.chunks.len() < count
                && let Some(read) = transfer.request_chunk(now, key.1, max_chunk_bytes)
            {
                self.requested_bytes += transfer.measure_read_ahead_chunk(max_chunk_bytes);
                self.holders.insert(key);
                source.start_read(read);
            }
        }
        if self.requested_bytes > MAX_DISPLACED_BYTES {
            let next_keys = FxHashSet::from_iter(self.next_keys.iter().copied());
            for &key in self.holders.difference(&next_keys) {
                if let Some(Entry::Ready(transfer)) = queue.get_entry(key) {
                    transfer.pending_chunks = PendingChunks::default();
                }
            }
            (self.holders, self.requested_bytes) = (next_keys, 0);
        }
    }
}
