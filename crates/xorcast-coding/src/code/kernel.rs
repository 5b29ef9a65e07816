//! What all kernels share: the additive FFT without large tables (journal/reed-solomon.md).
//!
//! Multiplication by a constant is a linear map, which a kernel represents as shuffle tables or bit matrices. That
//! representation is itself linear in the constant, so it is the XOR of one table entry for each of its four nibbles.

use bytemuck::{Pod, cast};
use reed_solomon_simd::engine::{GF_MODULUS, tables};

use super::operation::{Block, Operation, add_blocks, add_derivative};

/// Indexed by the nibble's position and value. Each entry has `N` vectors.
pub type NibbleTable<V, const N: usize> = [[[V; N]; 16]; 4];

/// `get_byte(multiply, vector_index, byte_index)` gives one byte of the representation of the map `multiply`.
pub fn build_table<V: Pod, const N: usize>(
    get_byte: impl Fn(&dyn Fn(usize) -> u16, usize, usize) -> u8,
) -> NibbleTable<V, N> {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    let represent_constant = |constant: u16| {
        let multiply = |element: usize| if element == 0 { 0 } else { tables::mul(constant, log[element], exp, log) };
        std::array::from_fn(|vector| {
            let bytes = Vec::from_iter((0..size_of::<V>()).map(|byte| get_byte(&multiply, vector, byte)));
            bytemuck::pod_read_unaligned(&bytes)
        })
    };
    std::array::from_fn(|position| std::array::from_fn(|value| represent_constant((value << (4 * position)) as u16)))
}

/// Vector `2 * i + j` of each entry repeats the lookup table from input nibble `i` to output byte `j`.
pub fn build_shuffle_table<V: Pod>() -> NibbleTable<V, 8> {
    build_table(|multiply, vector, byte| multiply((byte % 16) << (4 * (vector / 2))).to_le_bytes()[vector % 2])
}

#[inline(always)]
pub fn look_up_constant<V: Pod, const N: usize>(
    table: &NibbleTable<V, N>,
    constant: u16,
    add: impl Fn(V, V) -> V,
) -> [V; N] {
    let mut sum = [V::zeroed(); N];
    for (position, entries) in table.iter().enumerate() {
        let entry = &entries[usize::from(constant >> (4 * position) & 15)];
        for index in 0..N {
            sum[index] = add(sum[index], entry[index]);
        }
    }
    sum
}

/// Visits the butterfly groups depth first, so that the lower levels run in the L1 cache. It has no closure or
/// recursion of its own, because those would not inherit the caller's target features.
#[inline(always)]
pub fn run_generic<M, V: Pod>(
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
                    let (group, distance) = (&mut blocks[row * row_width..], row_width << level);
                    let Some(constant) = get_twiddle(exp, skew, first_point + row + (1 << level)) else {
                        add_first_half(group, distance);
                        continue;
                    };
                    let twiddle = prepare(constant);
                    for (x, y) in pair_blocks(group, distance) {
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
                    let (group, distance) = (&mut blocks[row * row_width..], row_width << level);
                    let Some(constant) = get_twiddle(exp, skew, first_point + row + (1 << level)) else {
                        add_first_half(group, distance);
                        continue;
                    };
                    let twiddle = prepare(constant);
                    for (x, y) in pair_blocks(group, distance) {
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

/// Returns the constant of the butterfly group whose second half starts at `point`, unless it is zero.
#[inline(always)]
fn get_twiddle(exp: &tables::Exp, skew: &tables::Skew, point: usize) -> Option<u16> {
    if skew[point - 1] == GF_MODULUS { None } else { Some(exp[usize::from(skew[point - 1])]) }
}

/// The butterflies of a group whose constant is zero, in either direction.
#[inline(always)]
fn add_first_half(group: &mut [Block], distance: usize) {
    let (first_half, remainder) = group.split_at_mut(distance);
    add_blocks(&mut remainder[..distance], first_half);
}

#[inline(always)]
fn pair_blocks(blocks: &mut [Block], distance: usize) -> impl Iterator<Item = (&mut Block, &mut Block)> {
    let (first_half, remainder) = blocks.split_at_mut(distance);
    first_half.iter_mut().zip(remainder)
}
