//! The reads of chunks that run on another thread, and their results.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use xorcast_proto::{FetchId, OriginResponse, Timestamp};

use crate::selection::Selection;
use crate::{ClipPieces, DamagedPiece};

pub(crate) type ReadResult = OnceLock<Result<OriginResponse, DamagedPiece>>;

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

pub(crate) struct PendingChunk {
    unit_count: u64,
    requested_at: Timestamp,
    result: Arc<ReadResult>,
}

/// The chunks of one transfer's first unsent units.
#[derive(Default)]
pub(crate) struct PendingChunks {
    pub(crate) chunks: VecDeque<PendingChunk>,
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
