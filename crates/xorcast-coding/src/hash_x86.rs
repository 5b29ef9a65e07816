//! SHA-256 of 16 pieces at once, one in each 32-bit lane of AVX-512 (journal/fill.md).

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::cast;

use crate::hash::PieceInput;

pub(crate) const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
/// The clip hash and the piece index, which follow a piece's bytes.
const IDENTITY_BYTES: usize = 34;
/// FIPS 180-4 defines both tables by the roots of the first primes.
const INITIAL_STATE: [u32; 8] = list_root_fractions(2);
const ROUND_CONSTANTS: [u32; 64] = list_root_fractions(3);

/// Returns the first 32 fraction bits of the root of `degree` of each of the first `N` primes.
const fn list_root_fractions<const N: usize>(degree: u32) -> [u32; N] {
    let (mut fractions, mut count, mut candidate) = ([0; N], 0, 2u128);
    while count < N {
        let mut divisor = 2;
        while candidate % divisor != 0 {
            divisor += 1;
        }
        if divisor == candidate {
            let (mut root, mut bit) = (0u128, 1u128 << 36);
            while bit > 0 {
                if (root | bit).pow(degree) <= candidate << (32 * degree) {
                    root |= bit;
                }
                bit >>= 1;
            }
            fractions[count] = root as u32;
            count += 1;
        }
        candidate += 1;
    }
    fractions
}

/// Returns the digests of 1 to [`LANE_COUNT`] `inputs` in the first elements, or `None` if their lengths differ or the
/// processor lacks the instructions.
#[allow(unsafe_code)]
pub(crate) fn digest_group(inputs: &[PieceInput]) -> Option<[[u8; 32]; LANE_COUNT]> {
    let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    let is_uniform = inputs.iter().all(|input| input.bytes.len() == inputs[0].bytes.len());
    // SAFETY: `is_supported` covers the function's target features.
    (is_supported && is_uniform).then(|| unsafe { digest_lanes(&from_fn(|lane| inputs[lane % inputs.len()])) })
}

#[target_feature(enable = "avx512f,avx512bw")]
fn digest_lanes(inputs: &[PieceInput; LANE_COUNT]) -> [[u8; 32]; LANE_COUNT] {
    let piece_bytes = inputs[0].bytes.len();
    let mut state = INITIAL_STATE.map(|word| cast([word; LANE_COUNT]));
    compress_blocks(&mut state, &inputs.map(|input| input.bytes));

    // The padding is the byte 0x80, zeros, and the message's length in bits as 8 bytes.
    let remainder_bytes = piece_bytes % BLOCK_BYTES;
    let tail_bytes = (remainder_bytes + IDENTITY_BYTES + 9).next_multiple_of(BLOCK_BYTES);
    let mut tails = [[0; 2 * BLOCK_BYTES]; LANE_COUNT];
    for (tail, input) in tails.iter_mut().zip(inputs) {
        tail[..remainder_bytes].copy_from_slice(&input.bytes[piece_bytes - remainder_bytes..]);
        tail[remainder_bytes..][..32].copy_from_slice(input.encoding_hash);
        tail[remainder_bytes..][32..IDENTITY_BYTES].copy_from_slice(&input.piece.to_le_bytes());
        tail[remainder_bytes + IDENTITY_BYTES] = 0x80;
        tail[tail_bytes - 8..tail_bytes].copy_from_slice(&((piece_bytes + IDENTITY_BYTES) as u64 * 8).to_be_bytes());
    }
    compress_blocks(&mut state, &from_fn(|lane| &tails[lane][..tail_bytes]));

    let words: [[u32; LANE_COUNT]; 8] = cast(state);
    from_fn(|lane| cast(from_fn::<_, 8, _>(|index| words[index][lane].to_be_bytes())))
}

/// Processes the whole blocks of `messages`, which have equal lengths.
#[target_feature(enable = "avx512f,avx512bw")]
fn compress_blocks(state: &mut [__m512i; 8], messages: &[&[u8]; LANE_COUNT]) {
    // Truth tables of `_mm512_ternarylogic_epi32`.
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;
    macro_rules! add_words {
        ($first:expr) => { $first };
        ($first:expr, $($others:expr),+) => { _mm512_add_epi32($first, add_words!($($others),+)) };
    }
    macro_rules! compute_sigma {
        ($word:expr, $first:literal, $second:literal, $shift:ident, $third:literal) => {
            _mm512_ternarylogic_epi32::<XOR>(
                _mm512_ror_epi32::<$first>($word),
                _mm512_ror_epi32::<$second>($word),
                $shift::<$third>($word),
            )
        };
    }
    let byte_swap = cast(from_fn::<u8, BLOCK_BYTES, _>(|index| (index as u8 % 16) ^ 3));
    for block_index in 0..messages[0].len() / BLOCK_BYTES {
        let mut schedule = [_mm512_setzero_si512(); 16];
        for (row, message) in schedule.iter_mut().zip(messages) {
            *row = _mm512_shuffle_epi8(cast(message.as_chunks::<BLOCK_BYTES>().0[block_index]), byte_swap);
        }
        schedule = interleave_rows(interleave_rows(interleave_rows(interleave_rows(schedule))));
        let mut variables = *state;
        for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
            // Constant indexes keep `schedule` in registers.
            macro_rules! run_rounds {
                ($($round:literal)+) => {$({
                    let index: usize = $round;
                    if pass > 0 {
                        let sigma0 = compute_sigma!(schedule[(index + 1) % 16], 7, 18, _mm512_srli_epi32, 3);
                        let sigma1 = compute_sigma!(schedule[(index + 14) % 16], 17, 19, _mm512_srli_epi32, 10);
                        schedule[index] = add_words!(sigma1, sigma0, schedule[(index + 9) % 16], schedule[index]);
                    }
                    let [a, b, c, d, e, f, g, h] = variables;
                    let t1 = add_words!(
                        compute_sigma!(e, 6, 11, _mm512_ror_epi32, 25),
                        _mm512_ternarylogic_epi32::<CHOICE>(e, f, g),
                        h,
                        schedule[index],
                        _mm512_set1_epi32(constants[index] as i32)
                    );
                    let t2 = add_words!(
                        compute_sigma!(a, 2, 13, _mm512_ror_epi32, 22),
                        _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c)
                    );
                    variables = [add_words!(t1, t2), a, b, c, add_words!(d, t1), e, f, g];
                })+};
            }
            run_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        }
        for (word, variable) in state.iter_mut().zip(variables) {
            *word = add_words!(*word, variable);
        }
    }
}

/// A perfect shuffle of all 256 words. Four of them transpose the matrix.
#[inline]
#[target_feature(enable = "avx512f")]
fn interleave_rows(rows: [__m512i; 16]) -> [__m512i; 16] {
    let selectors: [__m512i; 2] = cast(from_fn::<u32, 32, _>(|index| (index / 2 + index % 2 * 16) as u32));
    let mut output = rows;
    for (index, row) in output.iter_mut().enumerate() {
        *row = _mm512_permutex2var_epi32(rows[index / 2], selectors[index % 2], rows[index / 2 + 8]);
    }
    output
}
