//! Locates the wrong symbols of a stripe from surplus symbols, without their hashes.
//!
//! The code is linear, so one random linear combination of each symbol's field elements, its fingerprint, gives a
//! codeword of single elements. With `s` surplus symbols, that codeword has `s` syndromes
//! `S_j = sum(f(x) * x^j / product(x - y))`, where `x` and `y` are distinct known points. They depend only on the
//! errors, and the Berlekamp-Massey algorithm derives the points of up to `s / 2` errors from them.

use xorcast_proto::{Manifest, PieceIndex};

use super::field::{Factor, multiply_differences, multiply_elements};
use super::matrix::iterate_elements;
use super::transform::Shape;

/// Selects the linear combination. A sender that does not know it hides a wrong symbol with probability about 2^-16.
pub type FingerprintKey = [u8; 32];

/// The fingerprints of one stripe's symbols.
pub struct ErrorLocator {
    shape: Shape,
    /// The point and the fingerprint of each symbol.
    fingerprints: Vec<(usize, u16)>,
}

impl ErrorLocator {
    /// `symbols` must have the manifest's symbol length, and distinct pieces below its `code_piece_count`.
    pub fn new<'a>(
        manifest: &Manifest,
        key: &FingerprintKey,
        symbols: impl IntoIterator<Item = (PieceIndex, &'a [u8])>,
    ) -> Self {
        let shape = Shape::new(manifest);
        let mut random_bytes = vec![0; shape.symbol_bytes];
        blake3::Hasher::new_keyed(key).finalize_xof().fill(&mut random_bytes);
        let weights: Vec<_> = iterate_elements(&random_bytes).map(Factor).collect();
        let compute_fingerprint = |(piece, symbol): (PieceIndex, &[u8])| {
            let terms =
                iterate_elements(symbol).enumerate().map(|(index, element)| weights[index].scale_element(element));
            (shape.get_point(piece.into()), terms.fold(0, |sum, term| sum ^ term))
        };
        Self { shape, fingerprints: symbols.into_iter().map(compute_fingerprint).collect() }
    }

    /// Returns those of the distinct symbol `indexes` that are wrong, if they are at most half of the indexes beyond `k`.
    ///
    /// With more errors the result is usually `None`, but can be any list, so only the stripe's hash proves it.
    pub fn locate_errors(&self, indexes: &[usize]) -> Option<Vec<usize>> {
        let surplus_count = indexes.len().checked_sub(self.shape.source_count)?;
        let polynomial = find_minimal_polynomial(&self.compute_syndromes(indexes, surplus_count));
        let error_count = polynomial.len() - 1;
        if 2 * error_count > surplus_count {
            return None;
        }
        let mut values = vec![0; indexes.len()];
        for coefficient in polynomial {
            for (value, &index) in values.iter_mut().zip(indexes) {
                *value = multiply_elements(*value, self.fingerprints[index].0 as u16) ^ coefficient;
            }
        }
        let roots: Vec<_> =
            indexes.iter().zip(values).filter(|(_, value)| *value == 0).map(|(&index, _)| index).collect();
        (roots.len() == error_count).then_some(roots)
    }

    fn compute_syndromes(&self, indexes: &[usize], syndrome_count: usize) -> Vec<u16> {
        let fingerprints = indexes.iter().map(|&index| self.fingerprints[index]);
        let known_points = fingerprints.clone().map(|(point, _)| point).chain(self.shape.list_zero_points());
        let point_count = (known_points.clone().max().unwrap_or(0) + 1).next_power_of_two();
        let products = multiply_differences(point_count, known_points);
        let mut terms: Vec<_> = fingerprints
            .map(|(point, value)| (point as u16, products[point].to_inverse().scale_element(value)))
            .collect();
        let compute_next_syndrome = |_| {
            let advance_term =
                |(point, term): &mut (u16, u16)| std::mem::replace(term, multiply_elements(*term, *point));
            terms.iter_mut().map(advance_term).fold(0, |sum, term| sum ^ term)
        };
        (0..syndrome_count).map(compute_next_syndrome).collect()
    }
}

/// Returns the characteristic polynomial of the shortest linear recurrence of `sequence`, highest coefficient first.
/// This is the Berlekamp-Massey algorithm.
fn find_minimal_polynomial(sequence: &[u16]) -> Vec<u16> {
    let (mut current, mut previous) = (vec![1], vec![1]);
    let (mut previous_discrepancy, mut shift) = (Factor::from_element(1), 0);
    for index in 0..sequence.len() {
        shift += 1;
        let terms = current.iter().zip(sequence[..=index].iter().rev());
        let discrepancy = terms.fold(0, |sum, (&coefficient, &value)| sum ^ multiply_elements(coefficient, value));
        if discrepancy == 0 {
            continue;
        }
        let discrepancy = Factor::from_element(discrepancy.into());
        let factor = discrepancy.multiply_by(previous_discrepancy.to_inverse());
        let mut next = current.clone();
        next.resize(current.len().max(previous.len() + shift), 0);
        next[shift..]
            .iter_mut()
            .zip(&previous)
            .for_each(|(target, &coefficient)| *target ^= factor.scale_element(coefficient));
        if next.len() > current.len() {
            (previous, previous_discrepancy, shift) = (current, discrepancy, 0);
        }
        current = next;
    }
    current
}
