//! Scalar arithmetic in GF(2^16), in the Cantor basis of `reed_solomon_simd`.

use reed_solomon_simd::engine::{GF_MODULUS, tables};

/// A nonzero field element, as its discrete logarithm.
#[derive(Clone, Copy)]
pub struct Factor(pub u16);

impl Factor {
    pub fn from_element(element: usize) -> Self {
        Self(tables::get_exp_log().log[element])
    }

    pub fn multiply_by(self, other: Self) -> Self {
        Self(((u32::from(self.0) + u32::from(other.0)) % u32::from(GF_MODULUS)) as u16)
    }

    pub fn to_inverse(self) -> Self {
        Self((GF_MODULUS - self.0) % GF_MODULUS)
    }

    /// Returns the product with `element`, which can be zero.
    #[inline]
    pub fn scale_element(self, element: u16) -> u16 {
        let tables = tables::get_exp_log();
        tables::mul(element, self.0, &tables.exp, &tables.log)
    }
}

#[inline]
pub fn multiply_elements(left: u16, right: u16) -> u16 {
    if right == 0 { 0 } else { Factor::from_element(right.into()).scale_element(left) }
}

/// Returns, for each `x` below `point_count` (a power of two), the product of `x - root` over all other `roots`.
///
/// Subtraction is XOR, so the sum of logarithms is an XOR convolution, which the Walsh-Hadamard transform computes.
pub fn multiply_differences(point_count: usize, roots: impl Iterator<Item = usize>) -> Vec<Factor> {
    let mut logarithms: Vec<u64> = tables::get_exp_log().log[..point_count].iter().map(|&log| log.into()).collect();
    logarithms[0] = 0;
    let mut sums = vec![0; point_count];
    roots.for_each(|root| sums[root] = 1);
    transform_walsh(&mut logarithms);
    transform_walsh(&mut sums);
    sums.iter_mut().zip(logarithms).for_each(|(sum, logarithm)| *sum = sum.wrapping_mul(logarithm));
    transform_walsh(&mut sums);
    // Each result is below 2^48, so the wrapping arithmetic is exact.
    sums.iter().map(|sum| Factor(((sum >> point_count.ilog2()) % u64::from(GF_MODULUS)) as u16)).collect()
}

fn transform_walsh(values: &mut [u64]) {
    for level in 0..values.len().ilog2() {
        for group in values.chunks_exact_mut(2 << level) {
            let (low, high) = group.split_at_mut(1 << level);
            low.iter_mut().zip(high).for_each(|(a, b)| (*a, *b) = (a.wrapping_add(*b), a.wrapping_sub(*b)));
        }
    }
}
