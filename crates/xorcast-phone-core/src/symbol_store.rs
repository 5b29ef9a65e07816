//! The symbols that one segment of a download has collected, and where each came from.
//!
//! Each stripe is an append-only log, so a job can read a prefix while frames keep arriving. The buffer starts with
//! the copies of cached pieces, stripe by stripe; blocks of received symbols follow, one block of each stripe in turn.
//! Only each stripe's last block is on the heap.
//!
//! An entry that is not discarded is either present or withheld. A withheld one counts as missing, but can be restored.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use xorcast_proto::{Manifest, PhoneId, PieceIndex, StripeIndex};

use crate::{Buffer, StoredCopy};

const MAX_BLOCK_BYTES: usize = 64 << 10;
/// Limit on the last blocks of all stripes together.
const MAX_TAIL_BYTES: usize = 2 << 20;
const ABSENT: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Cache,
    /// Fetched for other phones before the request, so it counts like the cache.
    Relayed,
    Origin,
    Xor,
    Plain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Verified,
    /// If the symbol is wrong, its sender's frame was wrong.
    Unverified,
    /// Decoded with unverified side information, or read unchecked by an origin, so no sender is at fault if it is wrong.
    Unattributable,
    Discarded,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub piece: PieceIndex,
    pub source: Source,
    pub validity: Validity,
    /// Meaningful for symbols from frames.
    pub sender: PhoneId,
}

impl Entry {
    pub fn new_verified(piece: PieceIndex, source: Source) -> Self {
        Self { piece, source, validity: Validity::Verified, sender: PhoneId::default() }
    }

    pub fn needs_verification(&self) -> bool {
        matches!(self.validity, Validity::Unverified | Validity::Unattributable)
    }
}

/// Some entries of one stripe with their log positions, all of which are in the buffer.
#[derive(Clone, Debug)]
pub(crate) struct Selection {
    pub stripe: StripeIndex,
    pub entries: Vec<(u32, Entry)>,
}

impl Selection {
    pub fn is_verified(&self) -> bool {
        !self.entries.iter().any(|(_, entry)| entry.needs_verification())
    }
}

/// The payload of an [`io::Error`] from [`SymbolLog::read_selection`].
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct LogReadError(pub io::Error);

/// Maps log positions to the buffer.
#[derive(Clone, Debug)]
pub(crate) struct SymbolLog {
    pub buffer: Arc<dyn Buffer>,
    symbol_bytes: usize,
    stripe_count: usize,
    cached_count: usize,
    block_symbols: usize,
}

impl SymbolLog {
    /// Returns the offset of a symbol, and the number of consecutive positions that are stored from there.
    fn locate_symbol(&self, stripe: StripeIndex, position: usize) -> (u64, usize) {
        let stripe = usize::from(stripe);
        let (index, run_length) = match position.checked_sub(self.cached_count) {
            None => (stripe * self.cached_count + position, self.cached_count - position),
            Some(received) => {
                let (block, index_in_block) = (received / self.block_symbols, received % self.block_symbols);
                let block_start = (block * self.stripe_count + stripe) * self.block_symbols;
                let index = self.cached_count * self.stripe_count + block_start + index_in_block;
                (index, self.block_symbols - index_in_block)
            }
        };
        (index as u64 * self.symbol_bytes as u64, run_length)
    }

    /// Writes symbols that do not cross the end of a block or of the cached positions.
    pub fn write_symbols(&self, stripe: StripeIndex, position: usize, symbols: &[u8]) -> io::Result<()> {
        self.buffer.write_at(self.locate_symbol(stripe, position).0, symbols)
    }

    /// Locates the selected source symbols of a stripe that has `stripe_bytes`, in ascending order.
    pub fn list_source_copies(&self, selection: &Selection, stripe_bytes: usize) -> Vec<StoredCopy> {
        let locate_copy = |&(position, entry): &(u32, Entry)| {
            let start = usize::from(entry.piece) * self.symbol_bytes;
            let (source_offset, _) = self.locate_symbol(selection.stripe, position as usize);
            (start < stripe_bytes)
                .then(|| StoredCopy { range: start..stripe_bytes.min(start + self.symbol_bytes), source_offset })
        };
        let mut copies = Vec::from_iter(selection.entries.iter().filter_map(locate_copy));
        copies.sort_unstable_by_key(|copy| copy.range.start);
        copies
    }

    /// Returns the positions of the selected symbols that the buffer reports as damaged.
    pub fn list_damaged_positions(&self, selection: &Selection) -> Vec<u32> {
        let mut symbol = vec![0; self.symbol_bytes];
        let is_damaged = |&position: &u32| {
            self.buffer.read_at(self.locate_symbol(selection.stripe, position as usize).0, &mut symbol).is_err()
        };
        selection.entries.iter().map(|&(position, _)| position).filter(is_damaged).collect()
    }

    /// Reads the selected symbols into `scratch` and iterates over them.
    pub fn read_selection<'a>(
        &self,
        selection: &'a Selection,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<impl Iterator<Item = (PieceIndex, &'a [u8])> + use<'a>> {
        let symbol_bytes = self.symbol_bytes;
        let byte_count = selection.entries.len() * symbol_bytes;
        scratch.reserve_exact(byte_count.saturating_sub(scratch.len()));
        scratch.resize(byte_count, 0);
        let mut index = 0;
        while let Some(&(first_position, _)) = selection.entries.get(index) {
            let (offset, max_length) = self.locate_symbol(selection.stripe, first_position as usize);
            let run = selection.entries[index..].iter().zip(first_position..).take(max_length);
            let run_length = run.take_while(|((position, _), expected)| position == expected).count();
            let output = &mut scratch[index * symbol_bytes..][..run_length * symbol_bytes];
            self.buffer.read_unchecked_at(offset, output).map_err(|error| io::Error::other(LogReadError(error)))?;
            index += run_length;
        }
        Ok(selection.entries.iter().map(|(_, entry)| entry.piece).zip(scratch.chunks(symbol_bytes)))
    }
}

#[derive(Default)]
struct Stripe {
    entries: Vec<Entry>,
    /// The log position of each piece's symbol, or [`ABSENT`].
    positions: Vec<u32>,
    /// Entries that are present.
    symbol_count: u32,
    /// Symbols that the stripe needs beyond the source piece count.
    surplus_count: u32,
    /// A seek has fetched symbols for this stripe alone, so it does not tell which pieces have arrived.
    has_seek_symbols: bool,
    /// The symbols of the last block, if it is incomplete.
    tail: Vec<u8>,
}

pub(crate) struct SymbolStore {
    log: SymbolLog,
    stripes: Vec<Stripe>,
    source_piece_count: u32,
    code_piece_count: u32,
}

impl SymbolStore {
    /// Creates a store that counts the distinct `cached_pieces` as present. A job copies them to its first positions.
    pub fn new(manifest: &Manifest, cached_pieces: &[PieceIndex], buffer: Arc<dyn Buffer>) -> Self {
        let symbol_bytes = manifest.geometry.symbol_bytes as usize;
        let stripe_count = usize::from(manifest.geometry.stripe_count);
        let block_symbols = (MAX_BLOCK_BYTES.min(MAX_TAIL_BYTES / stripe_count) / symbol_bytes).max(1);
        let create_stripe = |_| {
            let entries = Vec::with_capacity(manifest.source_piece_count as usize);
            let mut stripe = Stripe { entries, ..Stripe::default() };
            cached_pieces.iter().for_each(|&piece| stripe.push_entry(Entry::new_verified(piece, Source::Cache)));
            stripe
        };
        Self {
            log: SymbolLog { buffer, symbol_bytes, stripe_count, cached_count: cached_pieces.len(), block_symbols },
            stripes: (0..stripe_count).map(create_stripe).collect(),
            source_piece_count: manifest.source_piece_count,
            code_piece_count: manifest.code_piece_count,
        }
    }

    pub fn clone_log(&self) -> SymbolLog {
        self.log.clone()
    }

    pub fn occupies_storage(&self) -> bool {
        self.log.buffer.occupies_storage()
    }

    pub fn list_stripes(&self) -> Range<StripeIndex> {
        0..self.stripes.len() as StripeIndex
    }

    pub fn list_entries(&self, stripe: StripeIndex) -> &[Entry] {
        &self.stripes[usize::from(stripe)].entries
    }

    pub fn is_present(&self, stripe: StripeIndex, position: u32) -> bool {
        self.stripes[usize::from(stripe)].is_present(position as usize)
    }

    pub fn iterate_present_entries(&self, stripe: StripeIndex) -> impl Iterator<Item = &Entry> {
        let entries = (0..).zip(self.list_entries(stripe));
        entries.filter(move |&(position, _)| self.is_present(stripe, position)).map(|(_, entry)| entry)
    }

    pub fn count_stripe_symbols(&self, stripe: StripeIndex) -> u32 {
        self.stripes[usize::from(stripe)].symbol_count
    }

    pub fn set_surplus(&mut self, stripes: &[StripeIndex], surplus_count: u32) {
        stripes.iter().for_each(|&stripe| self.stripes[usize::from(stripe)].surplus_count = surplus_count);
    }

    /// Withholds the unverified symbols of the senders that satisfy `is_withheld`, and restores those of the others
    /// unless they have been replaced.
    pub fn withhold_senders(&mut self, stripes: &[StripeIndex], is_withheld: impl Fn(PhoneId) -> bool) {
        let is_entry_withheld = |entry: &Entry| entry.needs_verification() && is_withheld(entry.sender);
        for &stripe in stripes {
            let stripe = &mut self.stripes[usize::from(stripe)];
            let (withheld, others): (Vec<_>, Vec<_>) =
                (0..stripe.entries.len()).partition(|&position| is_entry_withheld(&stripe.entries[position]));
            withheld.into_iter().for_each(|position| stripe.withhold_entry(position));
            others.into_iter().for_each(|position| stripe.restore_entry(position));
        }
    }

    /// Discards the unverified symbols of `stripes` that satisfy `predicate`.
    pub fn discard_unverified_symbols(&mut self, stripes: &[StripeIndex], predicate: impl Fn(&Entry) -> bool) {
        for &stripe in stripes {
            let stripe = &mut self.stripes[usize::from(stripe)];
            for position in 0..stripe.entries.len() {
                if stripe.entries[position].needs_verification() && predicate(&stripe.entries[position]) {
                    stripe.discard_entry(position);
                }
            }
        }
    }

    pub fn get_stripe_deficit(&self, stripe: StripeIndex) -> u32 {
        let Stripe { symbol_count, surplus_count, .. } = self.stripes[usize::from(stripe)];
        (self.source_piece_count + surplus_count).saturating_sub(symbol_count)
    }

    /// Returns the number of symbols that the least complete stripe lacks.
    pub fn get_deficit(&self) -> u32 {
        self.list_stripes().map(|stripe| self.get_stripe_deficit(stripe)).max().unwrap_or(0)
    }

    pub fn find_least_complete_stripe(&self) -> StripeIndex {
        self.list_stripes().max_by_key(|&stripe| self.get_stripe_deficit(stripe)).unwrap_or(0)
    }

    /// Returns whether the symbol would reduce its stripe's deficit. The indexes can be out of range.
    pub fn needs_symbol(&self, stripe: StripeIndex, piece: PieceIndex) -> bool {
        u32::from(piece) < self.code_piece_count
            && self.stripes.get(usize::from(stripe)).is_some_and(|stripe| {
                stripe.symbol_count < self.source_piece_count + stripe.surplus_count
                    && stripe.find_position(piece).is_none()
            })
    }

    /// Returns the number of stripes that have a symbol of `piece`.
    pub fn count_symbols(&self, piece: PieceIndex) -> usize {
        self.stripes.iter().filter(|stripe| stripe.find_position(piece).is_some()).count()
    }

    /// Returns the pieces of which more than half of the symbols are present. If `are_partial_pieces_missing`, returns
    /// those of the least complete stripe: no origin completes the partial pieces, so peers must repeat them.
    pub fn list_held_pieces(&self, are_partial_pieces_missing: bool) -> Vec<PieceIndex> {
        if are_partial_pieces_missing {
            return self.iterate_present_entries(self.find_least_complete_stripe()).map(|entry| entry.piece).collect();
        }
        let piece_end = self.stripes.iter().map(|stripe| stripe.positions.len()).max().unwrap_or(0);
        let has_typical_stripe = self.stripes.iter().any(|stripe| !stripe.has_seek_symbols);
        let stripes: Vec<_> =
            self.stripes.iter().filter(|stripe| !(has_typical_stripe && stripe.has_seek_symbols)).collect();
        let mut symbol_counts = vec![0; piece_end];
        for stripe in &stripes {
            let counts = symbol_counts.iter_mut().zip(&stripe.positions);
            counts.for_each(|(count, &position)| *count += u32::from(position != ABSENT));
        }
        let is_held = |&piece: &usize| 2 * symbol_counts[piece] as usize > stripes.len();
        (0..piece_end).filter(is_held).map(|piece| piece as PieceIndex).collect()
    }

    pub fn count_cached_pieces(&self) -> usize {
        self.log.cached_count
    }

    /// Returns the cached pieces that have not been found damaged.
    pub fn list_cached_pieces(&self) -> Vec<PieceIndex> {
        let entries = self.list_entries(0)[..self.log.cached_count].iter();
        entries.filter(|entry| entry.validity == Validity::Verified).map(|entry| entry.piece).collect()
    }

    /// Adds a symbol that is absent or verified. A verified one confirms or replaces an unverified one.
    pub fn append_symbol(&mut self, stripe_index: StripeIndex, entry: Entry, symbol: &[u8]) -> io::Result<()> {
        let stripe = &self.stripes[usize::from(stripe_index)];
        if let Some(position) = stripe.find_position(entry.piece) {
            let mut stored = vec![0; symbol.len()];
            let is_correct = !stripe.entries[position].needs_verification()
                || (self.read_symbol(stripe_index, entry.piece, &mut stored).is_some() && stored == symbol);
            self.record_verification(stripe_index, position as u32, is_correct);
        }
        let stripe = &mut self.stripes[usize::from(stripe_index)];
        if u32::from(entry.piece) >= self.code_piece_count || stripe.find_position(entry.piece).is_some() {
            return Ok(());
        }
        stripe.push_entry(entry);
        stripe.has_seek_symbols |= entry.source == Source::Origin && entry.needs_verification();
        let block_bytes = self.log.block_symbols * symbol.len();
        if stripe.tail.capacity() == 0 {
            stripe.tail.reserve_exact(block_bytes.min(self.source_piece_count as usize * symbol.len()));
        }
        stripe.tail.extend_from_slice(symbol);
        if stripe.tail.len() == block_bytes {
            self.log.write_symbols(stripe_index, stripe.entries.len() - self.log.block_symbols, &stripe.tail)?;
            stripe.tail.clear();
        }
        Ok(())
    }

    /// Moves the last blocks from the heap to the buffer. No symbol may be appended afterwards.
    pub fn flush_tails(&mut self) -> io::Result<()> {
        self.list_stripes().zip(&mut self.stripes).try_for_each(|(index, stripe)| {
            let tail = std::mem::take(&mut stripe.tail);
            self.log.write_symbols(index, stripe.entries.len() - tail.len() / self.log.symbol_bytes, &tail)
        })
    }

    /// Reads a symbol that came from an origin or a peer. Returns `None` if it is absent or unreadable.
    pub fn read_symbol(&self, stripe_index: StripeIndex, piece: PieceIndex, output: &mut [u8]) -> Option<Validity> {
        let stripe = &self.stripes[usize::from(stripe_index)];
        let position = stripe.find_position(piece).filter(|&position| position >= self.log.cached_count)?;
        match stripe.tail.len().checked_sub((stripe.entries.len() - position) * output.len()) {
            Some(offset) => output.copy_from_slice(&stripe.tail[offset..][..output.len()]),
            None => self.log.buffer.read_at(self.log.locate_symbol(stripe_index, position).0, output).ok()?,
        }
        Some(stripe.entries[position].validity)
    }

    /// Reads a whole piece, and returns whether all of its symbols are present and verified.
    pub fn read_verified_piece(&self, piece: PieceIndex, output: &mut [u8]) -> bool {
        let mut symbols = self.list_stripes().zip(output.chunks_mut(self.log.symbol_bytes));
        symbols.all(|(stripe, symbol)| self.read_symbol(stripe, piece, symbol) == Some(Validity::Verified))
    }

    /// Marks the symbol at `position` as verified, or discards it.
    pub fn record_verification(&mut self, stripe: StripeIndex, position: u32, is_correct: bool) {
        let (stripe, position) = (&mut self.stripes[usize::from(stripe)], position as usize);
        match stripe.entries[position].validity {
            Validity::Discarded => {}
            _ if is_correct => stripe.entries[position].validity = Validity::Verified,
            _ => stripe.discard_entry(position),
        }
    }

    /// Selects the symbols from which to decode a complete stripe, verified ones first.
    pub fn select_for_decoding(&self, stripe: StripeIndex) -> io::Result<Selection> {
        let mut selection = self.select_entries(stripe, |_| true)?;
        selection.entries.retain(|&(position, _)| self.is_present(stripe, position));
        if selection.entries.len() > self.source_piece_count as usize {
            selection.entries.sort_by_key(|(_, entry)| entry.needs_verification());
            selection.entries.truncate(self.source_piece_count as usize);
        }
        Ok(selection)
    }

    /// Selects the symbols of `pieces` in that order, unless one is missing.
    pub fn select_pieces(&self, stripe: StripeIndex, pieces: Range<PieceIndex>) -> io::Result<Option<Selection>> {
        if pieces.clone().any(|piece| self.stripes[usize::from(stripe)].find_position(piece).is_none()) {
            return Ok(None);
        }
        let mut selection = self.select_entries(stripe, |entry| pieces.contains(&entry.piece))?;
        selection.entries.retain(|&(position, _)| self.is_present(stripe, position));
        selection.entries.sort_unstable_by_key(|(_, entry)| entry.piece);
        Ok(Some(selection))
    }

    /// Selects the entries that satisfy `predicate`, and writes the stripe's last block if it holds one of them.
    pub fn select_entries(&self, stripe: StripeIndex, predicate: impl Fn(&Entry) -> bool) -> io::Result<Selection> {
        let Stripe { entries, tail, .. } = &self.stripes[usize::from(stripe)];
        let tail_position = entries.len() - tail.len() / self.log.symbol_bytes;
        let entries: Vec<_> = (0..).zip(entries.iter().copied()).filter(|(_, entry)| predicate(entry)).collect();
        if entries.last().is_some_and(|&(position, _)| position as usize >= tail_position) {
            self.log.write_symbols(stripe, tail_position, tail)?;
        }
        Ok(Selection { stripe, entries })
    }
}

impl Stripe {
    fn find_position(&self, piece: PieceIndex) -> Option<usize> {
        self.positions.get(usize::from(piece)).filter(|&&position| position != ABSENT).map(|&found| found as usize)
    }

    fn push_entry(&mut self, entry: Entry) {
        let piece = usize::from(entry.piece);
        if piece >= self.positions.len() {
            self.positions.resize(piece + 1, ABSENT);
        }
        self.positions[piece] = self.entries.len() as u32;
        self.entries.push(entry);
        self.symbol_count += 1;
    }

    fn is_present(&self, position: usize) -> bool {
        self.find_position(self.entries[position].piece) == Some(position)
    }

    fn withhold_entry(&mut self, position: usize) {
        if self.is_present(position) {
            self.positions[usize::from(self.entries[position].piece)] = ABSENT;
            self.symbol_count -= 1;
        }
    }

    fn restore_entry(&mut self, position: usize) {
        let Entry { piece, validity, .. } = self.entries[position];
        if validity != Validity::Discarded && self.find_position(piece).is_none() {
            self.positions[usize::from(piece)] = position as u32;
            self.symbol_count += 1;
        }
    }

    fn discard_entry(&mut self, position: usize) {
        self.withhold_entry(position);
        self.entries[position].validity = Validity::Discarded;
    }
}

/// Returns the shortest range that contains the ascending `stripes`.
pub(crate) fn find_span(mut stripes: impl Iterator<Item = StripeIndex>) -> Option<Range<StripeIndex>> {
    let first = stripes.next()?;
    Some(first..stripes.last().unwrap_or(first) + 1)
}
