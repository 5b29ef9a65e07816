//! Passes over one codeword in bounded memory.
//!
//! Files hold whole pieces, but hashes and the code work on stripes. A pass therefore takes a *group* of consecutive
//! stripes at a time, which is one row of each piece.

use std::ops::Range;

use crc32fast::Hasher;
use rayon::prelude::*;
use xorcast_coding::{Coder, get_stripe_range, hash_bytes};
use xorcast_proto::{Manifest, StripeIndex};

use crate::region::{Region, Rows};
use crate::store::Damage;

/// Limit on a group's buffers, unless one stripe is larger. A codeword below it is processed on the calling thread.
const MAX_GROUP_BYTES: usize = 16 << 20;
/// Limit on the groups of all threads of a pass, unless one group is larger. A thread can also hold one stripe.
const MAX_PASS_BYTES: usize = 192 << 20;

/// One thread's buffers.
#[derive(Default)]
pub struct Workspace {
    pub coder: Coder,
    /// A row of each source piece.
    pub source_rows: Vec<u8>,
    pub output_rows: Vec<u8>,
    pub stripe_bytes: Vec<u8>,
}

/// Returns the stripe count of a group whose buffers have rows of `piece_count` pieces.
pub fn count_group_stripes(codeword: &Manifest, piece_count: u32) -> u16 {
    let stripe_bytes = piece_count as usize * codeword.geometry.symbol_bytes as usize;
    (MAX_GROUP_BYTES / stripe_bytes).clamp(1, codeword.geometry.stripe_count.into()) as u16
}

/// Returns the position of `stripes` in a region of whole pieces.
pub fn locate_rows(codeword: &Manifest, stripes: &Range<StripeIndex>) -> Rows {
    let symbol_bytes = codeword.geometry.symbol_bytes;
    Rows {
        offset: u64::from(stripes.start) * u64::from(symbol_bytes),
        stride: codeword.geometry.piece_bytes(),
        row_bytes: stripes.len() * symbol_bytes as usize,
    }
}

/// Calls `process` for each group, in parallel, and returns each thread's accumulator in stripe order.
/// `process` buffers rows of `piece_count` pieces.
pub fn process_groups<T: Default + Send, E: Send>(
    codeword: &Manifest,
    piece_count: u32,
    process: impl Fn(&mut Workspace, &mut T, Range<StripeIndex>) -> Result<(), E> + Sync,
) -> Result<Vec<T>, E> {
    let (group_length, stripe_count) = (count_group_stripes(codeword, piece_count), codeword.geometry.stripe_count);
    let starts = Vec::from_iter((0..stripe_count).step_by(group_length.into()));
    let symbol_count = usize::from(group_length) * piece_count as usize;
    let max_job_count = MAX_PASS_BYTES / (symbol_count * codeword.geometry.symbol_bytes as usize);
    let run_job = |starts: &[StripeIndex]| {
        let (mut workspace, mut accumulator) = (Workspace::default(), T::default());
        for &start in starts {
            process(&mut workspace, &mut accumulator, start..stripe_count.min(start.saturating_add(group_length)))?;
        }
        Ok(accumulator)
    };
    let job_count = max_job_count.clamp(1, rayon::current_num_threads());
    starts.par_chunks(starts.len().div_ceil(job_count)).map(run_job).collect()
}

/// Reads the source pieces' rows of `stripes` into `workspace.source_rows`. Verifies each stripe with its padding, and
/// passes it to `visit` with the coder, `workspace.output_rows` and its offset in a row.
pub fn visit_stripes(
    codeword: &Manifest,
    source: &Region,
    stripes: Range<StripeIndex>,
    workspace: &mut Workspace,
    mut visit: impl FnMut(&[u8], &mut Coder, &mut [u8], usize),
) -> Result<(), Damage> {
    let Workspace { coder, source_rows, output_rows, stripe_bytes } = workspace;
    let (rows, symbol_bytes) = (locate_rows(codeword, &stripes), codeword.geometry.symbol_bytes as usize);
    source_rows.resize(codeword.source_piece_count as usize * rows.row_bytes, 0);
    source.read_rows(rows, source_rows)?;
    for (stripe, offset) in stripes.zip((0..).step_by(symbol_bytes)) {
        let padded: &[u8] = if rows.row_bytes == symbol_bytes {
            source_rows
        } else {
            stripe_bytes.clear();
            let symbols = source_rows.chunks(rows.row_bytes).map(|row| &row[offset..][..symbol_bytes]);
            symbols.for_each(|symbol| stripe_bytes.extend_from_slice(symbol));
            stripe_bytes
        };
        let (bytes, padding) = padded.split_at(get_stripe_range(codeword, stripe).len());
        if hash_bytes(bytes) != codeword.stripe_hashes[usize::from(stripe)] || padding.iter().any(|&byte| byte != 0) {
            return Err(Damage::Stripe(stripe));
        }
        visit(bytes, coder, output_rows, offset);
    }
    Ok(())
}

/// The CRC-32 of some consecutive stripes of each piece.
#[derive(Default)]
pub struct PartialChecksums(Vec<Hasher>);

impl PartialChecksums {
    pub fn append_rows(&mut self, rows: &[u8], row_bytes: usize) {
        self.0.resize_with(rows.len() / row_bytes, Hasher::new);
        self.0.iter_mut().zip(rows.chunks(row_bytes)).for_each(|(hasher, row)| hasher.update(row));
    }

    /// Returns the CRC-32 of each whole piece. `parts` are in stripe order.
    pub fn combine_parts(parts: Vec<Self>) -> Vec<u32> {
        let append_part = |mut first: Self, second: Self| {
            first.0.iter_mut().zip(&second.0).for_each(|(hasher, later)| hasher.combine(later));
            first
        };
        parts.into_iter().reduce(append_part).unwrap_or_default().0.into_iter().map(Hasher::finalize).collect()
    }
}
