//! A work buffer: a few columns of one coset's symbols, small enough for the L2 cache.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::backend::Backend;
use super::operation::{Block, Operation};

const BLOCK_BYTES: usize = size_of::<Block>();
/// The target size of a matrix. See journal/reed-solomon.md.
const MATRIX_BYTES: usize = 768 << 10;

/// Divides a symbol's bytes into the ranges that matrices of `row_count` rows process in turn.
pub fn split_columns(symbol_bytes: usize, row_count: usize) -> impl Iterator<Item = Range<usize>> {
    let slice_bytes = (MATRIX_BYTES / row_count).next_multiple_of(BLOCK_BYTES);
    (0..symbol_bytes).step_by(slice_bytes).map(move |start| start..symbol_bytes.min(start + slice_bytes))
}

/// Iterates over the field elements of a symbol, in the layout of [`Matrix::load_row`].
pub fn iterate_elements(symbol: &[u8]) -> impl Iterator<Item = u16> {
    symbol.chunks(BLOCK_BYTES).flat_map(|block| {
        let (low_bytes, high_bytes) = block.split_at(block.len() / 2);
        low_bytes.iter().zip(high_bytes).map(|(&low, &high)| u16::from_le_bytes([low, high]))
    })
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine(Block);

#[derive(Default)]
pub struct Matrix {
    lines: Vec<CacheLine>,
    /// In blocks.
    row_width: usize,
}

impl Matrix {
    /// Sets the dimensions, and every element to zero.
    pub fn reset_rows(&mut self, row_count: usize, row_bytes: usize) {
        self.row_width = row_bytes.div_ceil(BLOCK_BYTES);
        self.lines.clear();
        self.lines.resize(row_count * self.row_width, CacheLine::zeroed());
    }

    pub fn copy_from(&mut self, other: &Self) {
        self.lines.clone_from(&other.lines);
        self.row_width = other.row_width;
    }

    pub fn as_blocks(&self) -> &[Block] {
        bytemuck::cast_slice(&self.lines)
    }

    pub fn run_operation(&mut self, backend: Backend, operation: Operation) {
        backend.run_operation(operation, bytemuck::cast_slice_mut(&mut self.lines), self.row_width);
    }

    /// The first half of a partial block at the end of `bytes` holds low bytes, and the second half high bytes.
    #[inline]
    pub fn load_row(&mut self, row: usize, bytes: &[u8]) {
        let (lines, (blocks, tail)) = (&mut self.lines[row * self.row_width..], bytes.as_chunks());
        lines.iter_mut().zip(blocks).for_each(|(line, block)| line.0 = *block);
        if !tail.is_empty() {
            for (target, half) in lines[blocks.len()].0.chunks_mut(BLOCK_BYTES / 2).zip(tail.chunks(tail.len() / 2)) {
                target[..half.len()].copy_from_slice(half);
            }
        }
    }

    /// Inverse of [`Self::load_row`].
    #[inline]
    pub fn store_row(&self, row: usize, bytes: &mut [u8]) {
        let (lines, (blocks, tail)) = (&self.lines[row * self.row_width..], bytes.as_chunks_mut());
        lines.iter().zip(&mut *blocks).for_each(|(line, block)| *block = line.0);
        if !tail.is_empty() {
            for (source, half) in lines[blocks.len()].0.chunks(BLOCK_BYTES / 2).zip(tail.chunks_mut(tail.len() / 2)) {
                half.copy_from_slice(&source[..half.len()]);
            }
        }
    }
}
