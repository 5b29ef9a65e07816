//! The vector operations of the code.

use super::field::Factor;

/// The low bytes of 32 field elements, then their high bytes.
pub(super) type Block = [u8; 64];

/// An operation on a power-of-two number of rows. Each column of elements is independent.
#[derive(Clone, Copy)]
pub(super) enum Operation<'a> {
    /// Turns polynomial coefficients into the values at `first_point + row`. Only `row_count` rows are computed.
    Evaluate {
        first_point: usize,
        row_count: usize,
    },
    /// The inverse of `Evaluate`. Rows from `row_count` on must be zero.
    Interpolate {
        first_point: usize,
        row_count: usize,
    },
    /// Multiplies each listed row by its factor.
    Scale(&'a [(usize, Factor)]),
    Add(&'a [Block]),
    /// Adds the formal derivative to the polynomial whose coefficients the rows hold.
    AddDerivative,
}

/// Inlined, so that it uses the vector width of the calling kernel.
#[inline(always)]
pub(super) fn add_blocks(targets: &mut [Block], sources: &[Block]) {
    let sources = &sources[..targets.len()];
    crate::xor_into(targets.as_flattened_mut(), sources.as_flattened());
}

#[inline(always)]
pub(super) fn add_derivative(blocks: &mut [Block], row_width: usize) {
    for row in 1..blocks.len() / row_width {
        let (head, tail) = blocks.split_at_mut(row * row_width);
        add_blocks(&mut head[(row & (row - 1)) * row_width..], tail);
    }
}
