//! The vector operations of the code, and the choice of their implementation.

use reed_solomon_simd::engine::{DefaultEngine, Engine, ShardsRefMut};

use super::field::Factor;
#[cfg(target_arch = "x86_64")]
use super::x86::Kernel;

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

/// An implementation of the field arithmetic that this processor supports. All give the same bytes.
#[derive(Clone, Copy, Debug)]
pub enum Backend {
    #[cfg(target_arch = "x86_64")]
    X86(Kernel),
    /// The engine of `reed_solomon_simd`: NEON on AArch64. Its first use builds 8 MB of tables.
    Portable,
}

impl Default for Backend {
    fn default() -> Self {
        Self::list_supported()[0]
    }
}

impl Backend {
    /// The fastest is first.
    pub fn list_supported() -> Vec<Self> {
        let backends = [Self::Portable].into_iter();
        #[cfg(target_arch = "x86_64")]
        let backends = Kernel::list_supported().map(Self::X86).chain(backends);
        backends.collect()
    }

    pub(super) fn run_operation(self, operation: Operation, blocks: &mut [Block], row_width: usize) {
        #[cfg(target_arch = "x86_64")]
        if let Self::X86(kernel) = self {
            return kernel.run_operation(operation, blocks, row_width);
        }
        let (engine, size) = (DefaultEngine::new(), blocks.len() / row_width);
        let rows = &mut ShardsRefMut::new(size, row_width, blocks);
        match operation {
            Operation::Add(sources) => add_blocks(blocks, sources),
            Operation::AddDerivative => add_derivative(blocks, row_width),
            Operation::Evaluate { first_point, row_count } => engine.fft(rows, 0, size, row_count, first_point),
            Operation::Interpolate { first_point, row_count } => engine.ifft(rows, 0, size, row_count, first_point),
            Operation::Scale(factors) => factors.iter().for_each(|&(row, factor)| engine.mul(&mut rows[row], factor.0)),
        }
    }
}
