//! One fetch or fill in progress, and its division into chunks.

use std::ops::Range;
use std::sync::Arc;

use xorcast_proto::{FetchId, FetchQuery, FetchRejection, Timestamp};

use crate::authorization::Permission;
use crate::chunk_read::{ChunkRead, PendingChunks};
use crate::selection::Selection;
use crate::wire_bytes::count_wire_bytes;
use crate::{ClipPieces, ConnectionId, OriginOutput};

/// Limit on the pieces read for one chunk, and before the state machine returns to its driver. Hashes and single stripes
/// read far more than they send, so the cap alone does not bound that time.
pub(crate) const MAX_READ_BYTES: u64 = 4 << 20;
/// Limit on the pieces of one [`ChunkRead`], which reads them one after another, unless one piece is larger.
const MAX_READ_AHEAD_CHUNK_BYTES: u64 = 64 << 10;

/// A sequence of units: pieces for a fetch, bytes for a fill. A chunk holds whole units.
pub(crate) struct Transfer<C> {
    pub permission: Permission,
    pub pending_chunks: PendingChunks,
    /// A further limit on its chunks, for a phone on a channel.
    pub max_chunk_bytes: u64,
    selection: Option<Arc<Selection<C>>>,
    /// Charged size of one unit.
    unit_bytes: u64,
    unsent_units: Range<u64>,
    /// Leading units that count against the cap but not against the allowance.
    header_units: u64,
}

impl<C: ClipPieces> Transfer<C> {
    pub fn for_fill(permission: Permission, byte_count: u64, header_bytes: u64) -> Self {
        Self {
            permission,
            pending_chunks: PendingChunks::default(),
            max_chunk_bytes: u64::MAX,
            selection: None,
            unit_bytes: 1,
            unsent_units: 0..header_bytes + byte_count,
            header_units: header_bytes,
        }
    }

    pub fn for_fetch(
        permission: Permission,
        clip: Arc<C>,
        query: FetchQuery,
        charged_symbol_bytes: u32,
    ) -> Result<Self, FetchRejection> {
        let selection = Selection::new(clip, query, permission.is_seek())?;
        Ok(Self {
            permission,
            unit_bytes: selection.count_unit_bytes(charged_symbol_bytes),
            unsent_units: 0..selection.query.pieces().len() as u64,
            header_units: 0,
            pending_chunks: PendingChunks::default(),
            max_chunk_bytes: u64::MAX,
            selection: Some(selection.into()),
        })
    }

    /// Hashes are due at once: they are small, and a malicious sender wastes airtime and origin pieces until they arrive.
    /// So is a fill that is only a signature.
    pub fn get_deadline(&self) -> Timestamp {
        let is_signature = self.unsent_units.end == self.header_units;
        let is_for_hashes = self.selection.as_ref().map_or(is_signature, |selection| selection.query.is_for_hashes());
        if is_for_hashes { Timestamp::default() } else { self.permission.deadline }
    }

    /// At equal deadlines, a phone's own fetches go before its grants, the smallest first: a repair can finish the
    /// request and make the grants unnecessary.
    pub fn get_tiebreaker(&self) -> u64 {
        if self.permission.is_acceptance() { self.unit_bytes * self.unsent_units.end } else { u64::MAX }
    }

    pub fn is_fill(&self) -> bool {
        self.selection.is_none()
    }

    pub fn is_finished(&self) -> bool {
        self.unsent_units.is_empty()
    }

    /// A transfer that has started does not expire.
    pub fn is_expired(&self, now: Timestamp) -> bool {
        self.unsent_units.start == 0 && now > self.permission.expires_at
    }

    /// Returns the unsent amount in the unit of the allowance.
    pub fn count_unsent(&self) -> u64 {
        let symbol_count = self.selection.as_ref().map_or(1, |selection| selection.unit_symbol_count);
        (self.unsent_units.end - self.unsent_units.start.max(self.header_units)) * symbol_count
    }

    pub fn count_unsent_bytes(&self) -> u64 {
        (self.unsent_units.end - self.unsent_units.start) * self.unit_bytes
    }

    fn count_max_units(&self, max_chunk_bytes: u64, max_read_bytes: u64) -> u64 {
        (max_chunk_bytes.min(self.max_chunk_bytes) / self.unit_bytes)
            .min(max_read_bytes / self.get_unit_read_bytes())
            .max(1)
    }

    fn count_chunk_units(&self, max_chunk_bytes: u64) -> u64 {
        self.pending_chunks.count_first_units().unwrap_or_else(|| {
            self.count_max_units(max_chunk_bytes, MAX_READ_BYTES).min(self.unsent_units.end - self.unsent_units.start)
        })
    }

    /// Returns the size of a full chunk of [`Self::request_chunk`].
    pub fn measure_read_ahead_chunk(&self, max_chunk_bytes: u64) -> u64 {
        self.count_max_units(max_chunk_bytes, MAX_READ_AHEAD_CHUNK_BYTES) * self.unit_bytes
    }

    /// Returns the read of the first units that have none yet, if there are any.
    pub fn request_chunk(&mut self, now: Timestamp, id: FetchId, max_chunk_bytes: u64) -> Option<ChunkRead<C>> {
        let start = self.unsent_units.start + self.pending_chunks.count_units();
        let end = self.unsent_units.end.min(start + self.count_max_units(max_chunk_bytes, MAX_READ_AHEAD_CHUNK_BYTES));
        let selection = self.selection.as_ref().filter(|_| start < end)?;
        Some(self.pending_chunks.push_chunk(now, selection.clone(), id, start as usize..end as usize))
    }

    /// After the rate has fallen, the limiter would never have the credit for a chunk of the earlier size.
    pub fn has_oversized_chunk(&self, max_chunk_bytes: u64) -> bool {
        self.pending_chunks.count_first_units() > Some(self.count_max_units(max_chunk_bytes, u64::MAX))
    }

    /// Returns the charged size of the next chunk.
    pub fn measure_chunk(&self, max_chunk_bytes: u64) -> u64 {
        count_wire_bytes(self.count_chunk_units(max_chunk_bytes) * self.unit_bytes)
    }

    /// Returns the size of the pieces that the next chunk reads.
    pub fn measure_read(&self, max_chunk_bytes: u64) -> u64 {
        self.count_chunk_units(max_chunk_bytes) * self.get_unit_read_bytes()
    }

    fn get_unit_read_bytes(&self) -> u64 {
        self.selection.as_deref().map_or(1, Selection::count_unit_read_bytes)
    }

    /// Returns `None` if a piece of the chunk is damaged. The chunk then counts as unsent.
    pub fn take_chunk(
        &mut self,
        connection: ConnectionId,
        id: FetchId,
        max_chunk_bytes: u64,
        charged_bytes: u64,
    ) -> Option<OriginOutput> {
        let unit_count = self.count_chunk_units(max_chunk_bytes);
        let first_unit = self.unsent_units.start as usize;
        let chunk = match &self.selection {
            None => OriginOutput::SendFill { connection, byte_count: unit_count, charged_bytes },
            Some(selection) => {
                let offsets = first_unit..first_unit + unit_count as usize;
                let response = self.pending_chunks.pop_chunk();
                let response = response.unwrap_or_else(|| selection.build_response(id, offsets)).ok()?;
                OriginOutput::Send { connection, response, charged_bytes }
            }
        };
        self.unsent_units.start += unit_count;
        Some(chunk)
    }
}
