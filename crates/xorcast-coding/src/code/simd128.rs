//! The kernel for 128-bit shuffles: NEON, which phones use, and SSSE3, which runs the same code on x86.

use std::sync::LazyLock;

use self::instructions::{Vector, look_up_high_nibbles, look_up_low_nibbles, xor_vectors};
use super::kernel::{NibbleTable, build_shuffle_table, look_up_constant, run_generic};
use super::operation::{Block, Operation};

#[cfg(target_arch = "aarch64")]
mod instructions {
    pub use std::arch::aarch64::{uint8x16_t as Vector, veorq_u8 as xor_vectors};
    use std::arch::aarch64::{vandq_u8, vdupq_n_u8, vqtbl1q_u8, vshrq_n_u8};

    #[inline]
    #[target_feature(enable = "neon")]
    pub fn look_up_low_nibbles(table: Vector, bytes: Vector) -> Vector {
        vqtbl1q_u8(table, vandq_u8(bytes, vdupq_n_u8(15)))
    }

    #[inline]
    #[target_feature(enable = "neon")]
    pub fn look_up_high_nibbles(table: Vector, bytes: Vector) -> Vector {
        vqtbl1q_u8(table, vshrq_n_u8::<4>(bytes))
    }
}

#[cfg(target_arch = "x86_64")]
mod instructions {
    pub use std::arch::x86_64::{__m128i as Vector, _mm_xor_si128 as xor_vectors};
    use std::arch::x86_64::{_mm_and_si128, _mm_set1_epi8, _mm_shuffle_epi8, _mm_srli_epi64};

    #[inline]
    #[target_feature(enable = "ssse3")]
    pub fn look_up_low_nibbles(table: Vector, bytes: Vector) -> Vector {
        _mm_shuffle_epi8(table, _mm_and_si128(bytes, _mm_set1_epi8(15)))
    }

    #[inline]
    #[target_feature(enable = "ssse3")]
    pub fn look_up_high_nibbles(table: Vector, bytes: Vector) -> Vector {
        look_up_low_nibbles(table, _mm_srli_epi64::<4>(bytes))
    }
}

/// A [`Block`] in registers: two vectors of low bytes, then two of high bytes.
type Vectors = [Vector; 4];

#[cfg_attr(target_arch = "aarch64", target_feature(enable = "neon"))]
#[cfg_attr(target_arch = "x86_64", target_feature(enable = "ssse3"))]
pub fn run_with_simd128(operation: Operation, blocks: &mut [Block], row_width: usize) {
    static SHUFFLES: LazyLock<NibbleTable<Vector, 8>> = LazyLock::new(build_shuffle_table);
    let (table, xor) = (&*SHUFFLES, |a, b| xor_vectors(a, b));
    // In the Cantor basis, the elements below 256 are a subfield, so such a constant maps low bytes to low bytes.
    let prepare = |constant| (look_up_constant(table, constant, xor), constant < 256);
    let multiply = |(shuffles, is_in_subfield): &([Vector; 8], bool), block: Vectors| {
        let look_up = |index: usize, bytes| {
            xor(look_up_low_nibbles(shuffles[index], bytes), look_up_high_nibbles(shuffles[index + 2], bytes))
        };
        let compute = |byte: usize, half: usize| xor(look_up(byte, block[half]), look_up(4 + byte, block[2 + half]));
        match is_in_subfield {
            true => [compute(0, 0), compute(0, 1), look_up(5, block[2]), look_up(5, block[3])],
            false => [compute(0, 0), compute(0, 1), compute(1, 0), compute(1, 1)],
        }
    };
    let add = |a: Vectors, b: Vectors| [xor(a[0], b[0]), xor(a[1], b[1]), xor(a[2], b[2]), xor(a[3], b[3])];
    run_generic(operation, blocks, row_width, prepare, multiply, add);
}
