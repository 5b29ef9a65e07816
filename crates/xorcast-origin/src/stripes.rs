//! Passes over one codeword in bounded memory.
//!
//! Files hold whole pieces, but hashes and the code work on stripes. A pass therefore takes a *group* of consecutive
//! stripes at a time, which is one *row* of each piece. Threads divide the rows for I/O, and the stripes for computing.

use std::io;
use std::ops::Range;

use crc32fast::Hasher;
use rayon::prelude::*;
use rayon::slice::ChunksMut;
use xorcast_coding::{get_stripe_range, hash_bytes};
use xorcast_proto::{Geometry, Manifest, StripeIndex};

use crate::region::{Region, Rows};
use crate::store_error::Damage;

/// Limit on the groups of a pass, unless one stripe is larger.
const MAX_PASS_BYTES: usize = 384 << 20;
/// Within that limit, a group has at least this many stripes, so that rows are long and threads have work.
const MIN_GROUP_STRIPES: usize = 16;
const MIN_GROUP_BYTES: usize = 16 << 20;
/// Waking another thread costs more than it saves on less data. A small codeword stays on the calling thread.
const MIN_JOB_BYTES: usize = 3 << 20;
/// Rows pass through a buffer of this size, which stays in the processor's cache.
const BATCH_BYTES: usize = 128 << 10;

/// Divides the stripes into groups, for a pass that buffers the symbols of `piece_count` pieces.
pub fn list_groups(geometry: Geometry, piece_count: u32) -> impl Iterator<Item = Range<StripeIndex>> {
    let stripe_bytes = piece_count as usize * geometry.symbol_bytes as usize;
    let max_length = (MIN_GROUP_BYTES / stripe_bytes).max(MIN_GROUP_STRIPES).min(MAX_PASS_BYTES / stripe_bytes);
    let count = geometry.stripe_count;
    let length = count.div_ceil(usize::from(count).div_ceil(max_length.max(1)) as u16);
    (0..count).step_by(length.into()).map(move |start| start..count.min(start.saturating_add(length)))
}

/// The symbols of consecutive pieces in a group of stripes, one stripe after another.
pub struct StripeGroup {
    geometry: Geometry,
    stripes: Range<StripeIndex>,
    data: Vec<u8>,
    /// For each piece, over the rows that have been read or written so far.
    checksums: Vec<Hasher>,
}

impl StripeGroup {
    pub fn new(geometry: Geometry, piece_count: u32) -> Self {
        Self { geometry, stripes: 0..0, data: Vec::new(), checksums: vec![Hasher::new(); piece_count as usize] }
    }

    fn stripe_bytes(&self) -> usize {
        self.checksums.len() * self.geometry.symbol_bytes as usize
    }

    /// The symbols are unspecified afterwards.
    pub fn select_stripes(&mut self, stripes: Range<StripeIndex>) {
        let byte_count = stripes.len() * self.stripe_bytes();
        if byte_count > self.data.len() {
            // Zeroed memory is untouched until the threads write it.
            self.data = vec![0; byte_count];
        }
        self.data.truncate(byte_count);
        self.stripes = stripes;
    }

    pub fn split_stripes(&mut self) -> ChunksMut<'_, u8> {
        let stripe_bytes = self.stripe_bytes();
        self.data.par_chunks_mut(stripe_bytes)
    }

    /// Like [`Self::split_stripes`], with each stripe's index, in jobs that are worth a thread.
    pub fn iterate_stripes(&mut self) -> impl IndexedParallelIterator<Item = (StripeIndex, &mut [u8])> {
        let min_length = (MIN_JOB_BYTES / self.stripe_bytes()).max(1);
        self.stripes.clone().into_par_iter().zip(self.split_stripes()).with_min_len(min_length)
    }

    /// Reads `stripes` of the source pieces in `source`, and verifies each with its padding.
    pub fn read_source(
        &mut self,
        codeword: &Manifest,
        source: &Region,
        stripes: Range<StripeIndex>,
    ) -> Result<(), Damage> {
        self.select_stripes(stripes);
        self.transfer_rows(|rows, buffer, stripes| {
            source.read_rows(rows, buffer)?;
            visit_symbols(rows, buffer, stripes, |row_symbol, symbol| symbol.copy_from_slice(row_symbol));
            Ok(())
        })?;
        self.iterate_stripes().try_for_each(|(stripe, symbols)| {
            let (bytes, padding) = symbols.split_at(get_stripe_range(codeword, stripe).len());
            let has_hash = hash_bytes(bytes) == codeword.stripe_hashes[usize::from(stripe)];
            if has_hash && padding.iter().all(|&byte| byte == 0) { Ok(()) } else { Err(Damage::Stripe(stripe)) }
        })
    }

    pub fn write_pieces(&mut self, output: &Region) -> io::Result<()> {
        self.transfer_rows(|rows, buffer, stripes| {
            visit_symbols(rows, buffer, stripes, |row_symbol, symbol| row_symbol.copy_from_slice(symbol));
            output.write_rows(rows, buffer)
        })
    }

    /// Calls `transfer` for batches of pieces, with their position, a buffer that it fills with their rows, and their
    /// symbols in each stripe.
    fn transfer_rows(
        &mut self,
        transfer: impl Fn(Rows, &mut [u8], &mut [&mut [u8]]) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let (symbol_bytes, stride) = (self.geometry.symbol_bytes as usize, self.geometry.piece_bytes());
        let (row_bytes, stripe_bytes) = (self.stripes.len() * symbol_bytes, self.stripe_bytes());
        let (batch_length, first_offset) =
            (BATCH_BYTES.div_ceil(row_bytes), u64::from(self.stripes.start) * symbol_bytes as u64);
        let mut stripes = Vec::from_iter(
            self.data.chunks_mut(stripe_bytes).map(|stripe| stripe.chunks_mut(batch_length * symbol_bytes)),
        );
        let batches = self.checksums.chunks_mut(batch_length);
        let batches =
            Vec::from_iter(batches.map(|batch| (batch, Vec::from_iter(stripes.iter_mut().filter_map(Iterator::next)))));
        let batches = batches.into_par_iter().enumerate().with_min_len(MIN_JOB_BYTES / BATCH_BYTES);
        batches.try_for_each_init(Vec::new, |buffer, (index, (checksums, mut stripes))| {
            buffer.resize(checksums.len() * row_bytes, 0);
            let offset = first_offset + (index * batch_length) as u64 * stride;
            transfer(Rows { offset, stride, row_bytes }, buffer, &mut stripes)?;
            checksums.iter_mut().zip(buffer.chunks(row_bytes)).for_each(|(checksum, row)| checksum.update(row));
            Ok(())
        })
    }

    /// Returns the CRC-32 of each piece, once every group has been read or written in order.
    pub fn into_checksums(self) -> Vec<u32> {
        self.checksums.into_iter().map(Hasher::finalize).collect()
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.data
    }
}

/// Calls `visit` with each symbol's bytes in `buffer` and in `stripes`.
fn visit_symbols(rows: Rows, buffer: &mut [u8], stripes: &mut [&mut [u8]], visit: impl Fn(&mut [u8], &mut [u8])) {
    let symbol_bytes = rows.row_bytes / stripes.len();
    for (index, row) in buffer.chunks_mut(rows.row_bytes).enumerate() {
        for (row_symbol, stripe) in row.chunks_mut(symbol_bytes).zip(&mut *stripes) {
            visit(row_symbol, &mut stripe[index * symbol_bytes..][..symbol_bytes]);
        }
    }
}
