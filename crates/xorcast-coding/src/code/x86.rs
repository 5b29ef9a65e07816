//! The kernels for AVX2 and GFNI, which origins use.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use bytemuck::cast;

use super::kernel::{NibbleTable, build_shuffle_table, build_table, look_up_constant, run_generic};
use super::operation::{Block, Operation};

/// A [`Block`] in registers.
type Vectors = [__m256i; 2];

#[inline]
#[target_feature(enable = "avx2")]
fn add_vectors(a: Vectors, b: Vectors) -> Vectors {
    [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])]
}

/// Each vector repeats an 8x8 bit matrix between bytes: low to low, high to high, high to low, and low to high.
static MATRICES: LazyLock<NibbleTable<__m256i, 4>> = LazyLock::new(|| {
    build_table(|multiply, vector, byte| {
        let (first_input_bit, output_bit) = ([0, 8, 8, 0][vector], 8 * (vector % 2) + 7 - byte % 8);
        (0..8).map(|bit| (multiply(1 << (first_input_bit + bit)) >> output_bit & 1) << bit).sum::<u16>() as u8
    })
});

#[target_feature(enable = "avx512bw,gfni")]
pub fn run_with_gfni512(operation: Operation, blocks: &mut [Block], row_width: usize) {
    let (table, add) = (&*MATRICES, |a, b| _mm512_xor_si512(a, b));
    let multiply = |[direct, crossed]: &[__m512i; 2], block| {
        let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(block, block);
        add(_mm512_gf2p8affine_epi64_epi8::<0>(block, *direct), _mm512_gf2p8affine_epi64_epi8::<0>(swapped, *crossed))
    };
    run_generic(
        operation,
        blocks,
        row_width,
        |constant| cast(look_up_constant(table, constant, |a, b| _mm256_xor_si256(a, b))),
        multiply,
        add,
    );
}

#[target_feature(enable = "avx2,gfni")]
pub fn run_with_gfni256(operation: Operation, blocks: &mut [Block], row_width: usize) {
    let table = &*MATRICES;
    let prepare = |constant| look_up_constant(table, constant, |a, b| _mm256_xor_si256(a, b));
    let multiply = |matrices: &[__m256i; 4], [low, high]: Vectors| {
        let apply = |bytes, index: usize| _mm256_gf2p8affine_epi64_epi8::<0>(bytes, matrices[index]);
        add_vectors([apply(low, 0), apply(high, 1)], [apply(high, 2), apply(low, 3)])
    };
    run_generic(operation, blocks, row_width, prepare, multiply, |a, b| add_vectors(a, b));
}

#[target_feature(enable = "avx2")]
pub fn run_with_avx2(operation: Operation, blocks: &mut [Block], row_width: usize) {
    static SHUFFLES: LazyLock<NibbleTable<__m256i, 8>> = LazyLock::new(build_shuffle_table);
    let table = &*SHUFFLES;
    let prepare = |constant| look_up_constant(table, constant, |a, b| _mm256_xor_si256(a, b));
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
