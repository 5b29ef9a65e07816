//! Encoding and erasure decoding by the additive FFT of Lin, Chung and Han.
//!
//! Let `K` be `k` rounded up to a power of two. A codeword is a polynomial `f` of degree below `K`: source piece `p` is
//! `f(p)`, `f` is zero from `k` to `K`, and recovery piece `k + r` is `f(K + r)`. This is the low-rate code of
//! `reed_solomon_simd`. Coset `i` is the points from `i * K` to `(i + 1) * K`, and every transform covers one coset.
//!
//! To decode, let `L` vanish at the unknown points. `P = f * L` is known everywhere, and `f(x) = P'(x) / L'(x)` at an
//! unknown point. If `Q_i` interpolates `P` on coset `i`, Lagrange interpolation across the cosets gives, at the unknown
//! points of coset 0, `P' = Q_0' + sum(Q_i / i)` over the other cosets, because subspace polynomials have derivative 1
//! in the Cantor basis. The work therefore needs two buffers of `K` rows, whatever the code's length.

use std::ops::Range;

use xorcast_proto::{Manifest, PieceIndex};

use super::Coder;
use super::field::{Factor, multiply_differences};
use super::matrix::split_columns;
use super::operation::Operation;

#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub source_count: usize,
    pub symbol_bytes: usize,
    coset_size: usize,
}

impl Shape {
    pub fn new(manifest: &Manifest) -> Self {
        let (source_count, symbol_bytes) =
            (manifest.source_piece_count as usize, manifest.geometry.symbol_bytes as usize);
        Self { source_count, symbol_bytes, coset_size: source_count.next_power_of_two() }
    }

    /// Returns the points at which every codeword is zero.
    pub fn list_zero_points(self) -> Range<usize> {
        self.source_count..self.coset_size
    }

    pub fn get_point(self, piece: usize) -> usize {
        piece.checked_sub(self.source_count).map_or(piece, |recovery_index| self.coset_size + recovery_index)
    }
}

/// The received symbols of one coset.
#[derive(Clone, Default)]
struct Coset<'a> {
    /// Each symbol's row and factor.
    factors: Vec<(usize, Factor)>,
    symbols: Vec<&'a [u8]>,
    row_count: usize,
}

impl Coder {
    /// Writes the symbols of the recovery `pieces` to `output`, `stride` bytes apart. Missing source symbols are zero.
    pub(super) fn compute_recovery_symbols<'a>(
        &mut self,
        shape: Shape,
        source_symbols: impl Iterator<Item = &'a [u8]> + Clone,
        pieces: Range<usize>,
        output: &mut [u8],
        stride: usize,
    ) {
        let (backend, [coefficients, values], coset_size) = (self.backend, &mut self.matrices, shape.coset_size);
        let points = shape.get_point(pieces.start)..shape.get_point(pieces.end);
        for columns in split_columns(shape.symbol_bytes, coset_size) {
            coefficients.reset_rows(coset_size, columns.len());
            source_symbols
                .clone()
                .enumerate()
                .for_each(|(row, symbol)| coefficients.load_row(row, &symbol[columns.clone()]));
            coefficients
                .run_operation(backend, Operation::Interpolate { first_point: 0, row_count: shape.source_count });
            for first_point in (points.start / coset_size * coset_size..points.end).step_by(coset_size) {
                let row_count = coset_size.min(points.end - first_point);
                values.copy_from(coefficients);
                values.run_operation(backend, Operation::Evaluate { first_point, row_count });
                for row in points.start.saturating_sub(first_point)..row_count {
                    values.store_row(row, &mut output[(first_point + row - points.start) * stride..][columns.clone()]);
                }
            }
        }
    }

    /// Writes the source symbols that are not among the `k` distinct `symbols` to `output`, which omits the padding.
    pub(super) fn restore_source_symbols(&mut self, shape: Shape, symbols: &[(PieceIndex, &[u8])], output: &mut [u8]) {
        let Shape { source_count, symbol_bytes, coset_size } = shape;
        let points = symbols.iter().map(|&(piece, _)| shape.get_point(piece.into()));
        let Some(last_point) = points.clone().max().filter(|&point| point >= coset_size) else { return };
        // The product over all points of a subspace is 1, so `L(x)` or `L'(x)` is the inverse of `products[x]`.
        let products =
            multiply_differences((last_point + 1).next_power_of_two(), points.clone().chain(shape.list_zero_points()));
        let mut cosets = vec![Coset::default(); last_point / coset_size + 1];
        for (point, &(_, symbol)) in points.zip(symbols) {
            let (index, row) = (point / coset_size, point % coset_size);
            cosets[index]
                .factors
                .push((row, products[point].multiply_by(Factor::from_element(index.max(1))).to_inverse()));
            cosets[index].symbols.push(symbol);
            cosets[index].row_count = cosets[index].row_count.max(row + 1);
        }
        let mut is_missing = vec![true; source_count];
        cosets[0].factors.iter().for_each(|&(row, _)| is_missing[row] = false);
        let missing_rows = (0..output.len().div_ceil(symbol_bytes)).filter(|&row| is_missing[row]);
        let missing: Vec<_> = missing_rows.map(|row| (row, products[row])).collect();
        let Some(&(last_missing_row, _)) = missing.last() else { return };

        let (backend, [sum, term]) = (self.backend, &mut self.matrices);
        let (whole_symbols, tail) = output.split_at_mut(output.len() / symbol_bytes * symbol_bytes);
        let mut padded_tail = super::pad_symbol(tail, symbol_bytes);
        for columns in split_columns(symbol_bytes, coset_size) {
            for (index, coset) in cosets.iter().enumerate().filter(|(index, coset)| *index == 0 || coset.row_count > 0)
            {
                term.reset_rows(coset_size, columns.len());
                for (&(row, _), symbol) in coset.factors.iter().zip(&coset.symbols) {
                    term.load_row(row, &symbol[columns.clone()]);
                }
                term.run_operation(backend, Operation::Scale(&coset.factors));
                term.run_operation(
                    backend,
                    Operation::Interpolate { first_point: index * coset_size, row_count: coset.row_count },
                );
                if index == 0 {
                    // This leaves `Q_0` in the sum, which is harmless: it is zero at the unknown points.
                    term.run_operation(backend, Operation::AddDerivative);
                    std::mem::swap(sum, term);
                } else {
                    sum.run_operation(backend, Operation::Add(term.as_blocks()));
                }
            }
            sum.run_operation(backend, Operation::Evaluate { first_point: 0, row_count: last_missing_row + 1 });
            sum.run_operation(backend, Operation::Scale(&missing));
            for &(row, _) in &missing {
                let symbol =
                    whole_symbols.get_mut(row * symbol_bytes..(row + 1) * symbol_bytes).unwrap_or(&mut padded_tail);
                sum.store_row(row, &mut symbol[columns.clone()]);
            }
        }
        tail.copy_from_slice(&padded_tail[..tail.len()]);
    }
}
