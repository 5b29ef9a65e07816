//! The additive FFT on AVX2 and GFNI, without large tables (journal/reed-solomon.md).
//!
//! Multiplication by a constant is a linear map, which a kernel represents as shuffle tables or bit matrices. That
//! representation is itself linear in the constant, so it is the XOR of one table entry for each of its four nibbles.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use bytemuck::{Pod, cast};
use reed_solomon_simd::engine::{GF_MODULUS, tables};

use super::backend::{Block, Operation, add_blocks, add_derivative};

/// A value exists only if the processor has the instructions.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(InstructionSet);

#[derive(Clone, Copy, Debug)]
enum InstructionSet {
    Gfni512,
    Gfni256,
    Avx2,
}

impl Kernel {
    pub(super) fn list_supported() -> impl Iterator<Item = Self> {
        let (has_avx2, has_gfni) = (is_x86_feature_detected!("avx2"), is_x86_feature_detected!("gfni"));
        let candidates = [
            (InstructionSet::Gfni512, has_gfni && is_x86_feature_detected!("avx512bw")),
            (InstructionSet::Gfni256, has_gfni && has_avx2),
            (InstructionSet::Avx2, has_avx2),
        ];
        candidates.into_iter().filter_map(|(instructions, is_supported)| is_supported.then_some(Self(instructions)))
    }

    #[allow(unsafe_code)]
    pub(super) fn run_operation(self, operation: Operation, blocks: &mut [Block], row_width: usize) {
        let run = match self.0 {
            InstructionSet::Gfni512 => run_with_gfni512,
            InstructionSet::Gfni256 => run_with_gfni256,
            InstructionSet::Avx2 => run_with_avx2,
        };
        // SAFETY: `list_supported` has detected the function's target features.
        unsafe { run(operation, blocks, row_width) }
    }
}

/// A [`Block`] in registers.
type Vectors = [__m256i; 2];

/// Indexed by the nibble's position and value.
type NibbleTable<const N: usize> = [[[__m256i; N]; 16]; 4];

/// `get_byte(multiply, vector_index, byte_index)` gives one byte of the representation of the map `multiply`.
fn build_table<const N: usize>(get_byte: impl Fn(&dyn Fn(usize) -> u16, usize, usize) -> u8) -> NibbleTable<N> {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    let represent_constant = |constant: u16| {
        let multiply = |element: usize| if element == 0 { 0 } else { tables::mul(constant, log[element], exp, log) };
        std::array::from_fn(|vector| cast::<[u8; 32], _>(std::array::from_fn(|byte| get_byte(&multiply, vector, byte))))
    };
    std::array::from_fn(|position| std::array::from_fn(|value| represent_constant((value << (4 * position)) as u16)))
}

#[inline]
#[target_feature(enable = "avx2")]
fn look_up_constant<const N: usize>(table: &NibbleTable<N>, constant: u16) -> [__m256i; N] {
    let mut sum = [_mm256_setzero_si256(); N];
    for (position, entries) in table.iter().enumerate() {
        let entry = &entries[usize::from(constant >> (4 * position) & 15)];
        for index in 0..N {
            sum[index] = _mm256_xor_si256(sum[index], entry[index]);
        }
    }
    sum
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_vectors(a: Vectors, b: Vectors) -> Vectors {
    [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])]
}

/// Each vector repeats an 8x8 bit matrix between bytes: low to low, high to high, high to low, and low to high.
static MATRICES: LazyLock<NibbleTable<4>> = LazyLock::new(|| {
    build_table(|multiply, vector, byte| {
        let (first_input_bit, output_bit) = ([0, 8, 8, 0][vector], 8 * (vector % 2) + 7 - byte % 8);
        (0..8).map(|bit| (multiply(1 << (first_input_bit + bit)) >> output_bit & 1) << bit).sum::<u16>() as u8
    })
});

#[target_feature(enable = "avx512bw,gfni")]
fn run_with_gfni512(operation: Operation, blocks: &mut [Block], row_width: usize) {
    let (table, add) = (&*MATRICES, |a, b| _mm512_xor_si512(a, b));
    let multiply = |[direct, crossed]: &[__m512i; 2], block| {
        let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(block, block);
        add(_mm512_gf2p8affine_epi64_epi8::<0>(block, *direct), _mm512_gf2p8affine_epi64_epi8::<0>(swapped, *crossed))
    };
    run_generic(operation, blocks, row_width, |constant| cast(look_up_constant(table, constant)), multiply, add);
}

#[target_feature(enable = "avx2,gfni")]
fn run_with_gfni256(operation: Operation, blocks: &mut [Block], row_width: usize) {
    let table = &*MATRICES;
    let prepare = |constant| look_up_constant(table, constant);
    let multiply = |matrices: &[__m256i; 4], [low, high]: Vectors| {
        let apply = |bytes, index: usize| _mm256_gf2p8affine_epi64_epi8::<0>(bytes, matrices[index]);
        add_vectors([apply(low, 0), apply(high, 1)], [apply(high, 2), apply(low, 3)])
    };
    run_generic(operation, blocks, row_width, prepare, multiply, |a, b| add_vectors(a, b));
}

#[target_feature(enable = "avx2")]
fn run_with_avx2(operation: Operation, blocks: &mut [Block], row_width: usize) {
    /// Vector `2 * i + j` repeats the lookup table from input nibble `i` to output byte `j`.
    static SHUFFLES: LazyLock<NibbleTable<8>> = LazyLock::new(|| {
        build_table(|multiply, vector, byte| multiply((byte % 16) << (4 * (vector / 2))).to_le_bytes()[vector % 2])
    });
    let table = &*SHUFFLES;
    let prepare = |constant| look_up_constant(table, constant);
    let multiply = |shuffles: &[__m256i; 8], [low, high]: Vectors| {
        let apply = |bytes, index: usize| {
            let nibbles = _mm256_and_si256(bytes, _mm256_set1_epi8(15));
            [_mm256_shuffle_epi8(shuffles[index], nibbles), _mm256_shuffle_epi8(shuffles[index + 1], nibbles)]
        };
        let from_low = add_vectors(apply(low, 0), apply(_mm256_srli_epi64::<4>(low), 2));
        add_vectors(from_low, add_vectors(apply(high, 4), apply(_mm256_srli_epi64::<4>(high), 6)))
    };
    run_generic(operation, blocks, row_width, prepare, multiply, |a, b| add_vectors(a, b));
}

/// Visits the butterfly groups depth first, so that the lower levels run in the L1 cache. It has no closure or
/// recursion of its own, because those would not inherit the caller's target features.
#[inline(always)]
fn run_generic<M, V: Pod>(
    operation: Operation,
    blocks: &mut [Block],
    row_width: usize,
    prepare: impl Fn(u16) -> M,
    multiply: impl Fn(&M, V) -> V,
    add: impl Fn(V, V) -> V,
) {
    let (exp, skew) = (&*tables::get_exp_log().exp, tables::get_skew());
    match operation {
        Operation::Evaluate { first_point, row_count } => {
            let size = blocks.len() / row_width;
            for row in (0..row_count).step_by(2) {
                for level in (0..(row | size).trailing_zeros()).rev() {
                    let twiddle = prepare(get_twiddle(exp, skew, first_point + row + (1 << level)));
                    for (x, y) in pair_blocks(&mut blocks[row * row_width..], row_width << level) {
                        let sum = add(cast(*x), multiply(&twiddle, cast(*y)));
                        (*x, *y) = (cast(sum), cast(add(sum, cast(*y))));
                    }
                }
            }
        }
        Operation::Interpolate { first_point, row_count } => {
            let size = blocks.len() / row_width;
            for row in (0..row_count).step_by(2).rev() {
                for level in 0..(row | size).trailing_zeros() {
                    let twiddle = prepare(get_twiddle(exp, skew, first_point + row + (1 << level)));
                    for (x, y) in pair_blocks(&mut blocks[row * row_width..], row_width << level) {
                        let sum = add(cast(*x), cast(*y));
                        (*x, *y) = (cast(add(cast(*x), multiply(&twiddle, sum))), cast(sum));
                    }
                }
            }
        }
        Operation::Add(sources) => add_blocks(blocks, sources),
        Operation::AddDerivative => add_derivative(blocks, row_width),
        Operation::Scale(factors) => {
            for &(row, factor) in factors {
                let multiplier = prepare(exp[usize::from(factor.0)]);
                for block in &mut blocks[row * row_width..][..row_width] {
                    *block = cast(multiply(&multiplier, cast(*block)));
                }
            }
        }
    }
}

/// Returns the constant of the butterfly group whose second half starts at `point`.
#[inline(always)]
fn get_twiddle(exp: &tables::Exp, skew: &tables::Skew, point: usize) -> u16 {
    if skew[point - 1] == GF_MODULUS { 0 } else { exp[usize::from(skew[point - 1])] }
}

#[inline(always)]
fn pair_blocks(blocks: &mut [Block], distance: usize) -> impl Iterator<Item = (&mut Block, &mut Block)> {
    let (first_half, remainder) = blocks.split_at_mut(distance);
    first_half.iter_mut().zip(remainder)
}
