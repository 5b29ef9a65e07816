//! The unverified pieces of one clip version that a phone has received from the radio.

use std::io;
use std::sync::Arc;

use xorcast_placement::list_pieces;
use xorcast_proto::{ContentId, Geometry, PhoneId, PieceIndex, Role, StripeIndex};

use super::DownloadRange;
use crate::Buffer;

/// The pieces of a [`super::DownloadBatch`] with one range, as they came from the radio.
#[derive(Clone, Debug)]
pub struct ReceivedPieces {
    buffer: Arc<dyn Buffer>,
    /// The list position of the buffer's first piece.
    first_position: u32,
    piece_bytes: u64,
}

impl ReceivedPieces {
    /// Fills `output` with the pieces of the role's list from `position` on.
    pub fn read_pieces(&self, position: u32, output: &mut [u8]) -> io::Result<()> {
        self.buffer.read_unchecked_at(u64::from(position - self.first_position) * self.piece_bytes, output)
    }
}

#[derive(Clone, Copy, Debug)]
struct PieceState {
    piece: PieceIndex,
    /// Index of the piece in the buffer.
    offset: u16,
    missing_symbol_count: u16,
    /// The sender of all received symbols, if they have only one.
    sender: Option<PhoneId>,
}

/// 64 consecutive piece indexes. Every frame needs a lookup, and a binary search would miss the cache at each step.
#[derive(Clone, Copy, Debug, Default)]
struct IndexBlock {
    members: u64,
    /// The index in `states` of the first member.
    first_index: u16,
}

#[derive(Debug)]
pub(super) struct Collection {
    role: Role,
    range: DownloadRange,
    geometry: Geometry,
    buffer: Arc<dyn Buffer>,
    /// Sorted by piece.
    states: Vec<PieceState>,
    index_blocks: Vec<IndexBlock>,
    /// One element for each symbol of the buffer.
    is_received: Vec<bool>,
    missing_piece_count: usize,
}

impl Collection {
    pub fn new(role: Role, range: DownloadRange, geometry: Geometry, buffer: Arc<dyn Buffer>) -> Self {
        let mut pieces = Vec::new();
        list_pieces(&range.entry.layout, role, range.list_range.end, &mut pieces);
        let build_state =
            |(piece, offset)| PieceState { piece, offset, missing_symbol_count: geometry.stripe_count, sender: None };
        let mut states: Vec<_> =
            pieces.into_iter().skip(range.list_range.start as usize).zip(0..=u16::MAX).map(build_state).collect();
        states.sort_unstable_by_key(|state| state.piece);
        let mut index_blocks = vec![IndexBlock::default(); states.last().map_or(0, |last| last.piece / 64 + 1).into()];
        for (index, state) in states.iter().enumerate().rev() {
            let block = &mut index_blocks[usize::from(state.piece / 64)];
            *block = IndexBlock { members: block.members | 1 << (state.piece % 64), first_index: index as u16 };
        }
        let is_received = vec![false; states.len() * usize::from(geometry.stripe_count)];
        Self { role, range, geometry, buffer, is_received, missing_piece_count: states.len(), states, index_blocks }
    }

    fn find_index(&self, piece: PieceIndex) -> Option<usize> {
        let (block, bit) = (self.index_blocks.get(usize::from(piece / 64))?, 1 << (piece % 64));
        let rank = (block.members & (bit - 1)).count_ones();
        (block.members & bit != 0).then_some(usize::from(block.first_index) + rank as usize)
    }

    pub fn get_content(&self) -> ContentId {
        self.range.entry.layout.content
    }

    pub fn is_complete(&self) -> bool {
        self.missing_piece_count == 0
    }

    /// Returns whether the collection has room for every piece of `range`.
    pub fn covers_range(&self, role: Role, range: &DownloadRange) -> bool {
        let identify = |role, range: &DownloadRange| (role, range.entry.layout, range.entry.encoding_hash);
        identify(self.role, &self.range) == identify(role, range)
            && self.range.list_range.start <= range.list_range.start
            && self.range.list_range.end >= range.list_range.end
    }

    pub fn list_missing_pieces(&self) -> Vec<PieceIndex> {
        self.states.iter().filter(|state| state.missing_symbol_count > 0).map(|state| state.piece).collect()
    }

    pub fn get_received_pieces(&self) -> ReceivedPieces {
        let (first_position, piece_bytes) = (self.range.list_range.start, self.geometry.piece_bytes());
        ReceivedPieces { buffer: self.buffer.clone(), first_position, piece_bytes }
    }

    /// Keeps the first copy of each symbol, so a complete collection does not change while it is verified.
    pub fn add_symbol(
        &mut self,
        sender: PhoneId,
        piece: PieceIndex,
        stripe: StripeIndex,
        symbol: &[u8],
    ) -> io::Result<()> {
        let Geometry { symbol_bytes, stripe_count } = self.geometry;
        let Some(index) = self.find_index(piece) else { return Ok(()) };
        let state = &mut self.states[index];
        let symbol_index = usize::from(state.offset) * usize::from(stripe_count) + usize::from(stripe);
        if stripe >= stripe_count || symbol.len() != symbol_bytes as usize || self.is_received[symbol_index] {
            return Ok(());
        }
        self.buffer.write_at(symbol_index as u64 * u64::from(symbol_bytes), symbol)?;
        self.is_received[symbol_index] = true;
        let is_only_sender = state.missing_symbol_count == stripe_count || state.sender == Some(sender);
        state.sender = is_only_sender.then_some(sender);
        state.missing_symbol_count -= 1;
        self.missing_piece_count -= usize::from(state.missing_symbol_count == 0);
        Ok(())
    }

    /// Discards a complete `piece` that has failed verification. Returns its sender, if it had only one.
    pub fn discard_piece(&mut self, piece: PieceIndex) -> Option<PhoneId> {
        let index = self.find_index(piece)?;
        let (state, stripe_count) = (&mut self.states[index], self.geometry.stripe_count);
        self.missing_piece_count += usize::from(std::mem::replace(&mut state.missing_symbol_count, stripe_count) == 0);
        self.is_received[usize::from(state.offset) * usize::from(stripe_count)..][..stripe_count.into()].fill(false);
        state.sender.take()
    }
}
