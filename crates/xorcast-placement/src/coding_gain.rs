//! Estimates how many other requests a transmission serves by XOR.
//!
//! A group of requesters has one term per member. The candidates for a term are the pieces that all other members
//! cache, and one sharer must hold a candidate of every term. So a group yields at most as many XORs as its scarcest
//! term has candidates, and at most as many as there are combinations of candidates that some sharer holds.

use xorcast_proto::SubsetFamily;

use crate::Calibration;
use crate::catalog::ClipClass;
use crate::policy::ClassStorage;

/// Partners are interpolated onto this many levels of stored fraction, which bounds the number of triples.
const LEVEL_COUNT: usize = 7;

/// The statistics of one clip's term.
#[derive(Clone, Copy, Debug)]
struct Term {
    /// Pieces on one phone.
    cached_count: f64,
    /// Probability that a phone holds a given piece.
    density: f64,
    /// Phones among which a piece's holders are dealt without replacement; infinite if they are independent.
    block_size: f64,
}

impl Term {
    /// Returns the probability that a phone holds a piece of which `known_count` other holders are known.
    fn get_density(self, known_count: f64) -> f64 {
        (self.density - known_count / self.block_size).max(0.0)
    }

    /// Returns the candidates in a group of `size` 2 or 3, and the expected candidates on one sharer.
    fn count_candidates(self, size: usize) -> (f64, f64) {
        let count = if size == 2 { self.cached_count } else { self.cached_count * self.get_density(1.0) };
        (count, count * self.get_density((size - 1) as f64))
    }
}

/// Returns a smooth minimum of the limits on the XORs of one group.
fn count_group_xors<const N: usize>(terms: [Term; N], sharer_count: f64) -> f64 {
    let candidates = terms.map(|term| term.count_candidates(N));
    let combination_count = sharer_count * candidates.iter().map(|(_, held_count)| held_count).product::<f64>();
    let scarcity = candidates.iter().map(|(count, _)| count.powi(-2)).sum::<f64>().sqrt();
    (scarcity + combination_count.recip()).recip()
}

/// What one request of a class can exchange, in XORs per piece that it lacks.
struct ClassExchange {
    class_index: usize,
    /// The class's position among the levels.
    level: f64,
    expansion: f64,
    per_partner: [f64; LEVEL_COUNT],
    per_partner_pair: [[f64; LEVEL_COUNT]; LEVEL_COUNT],
}

pub(crate) struct CodingGainModel {
    exchanges: Vec<ClassExchange>,
    /// Share of the cell's phones that can be partners of one request.
    partner_share: f64,
}

impl CodingGainModel {
    pub(crate) fn new(classes: &[ClipClass], storage: &[ClassStorage], phone_count: f64, sharing_share: f64) -> Self {
        let mut partner_share = 1.0;
        let mut terms = Vec::new();
        for (class_index, (class, storage)) in classes.iter().zip(storage).enumerate() {
            let block_size = match storage.family {
                SubsetFamily::Random => f64::INFINITY,
                SubsetFamily::Balanced { role_count } | SubsetFamily::Complete { role_count, .. } => role_count.into(),
                SubsetFamily::Grouped { group_size } => {
                    partner_share = f64::from(group_size) / phone_count.max(1.0);
                    group_size.into()
                }
            };
            let cached_count = storage.fraction * class.source_piece_count;
            let term = Term { cached_count, density: storage.fraction / storage.expansion, block_size };
            if storage.fraction < 1.0 && term.get_density(1.0) > 1e-9 {
                terms.push((class_index, term));
            }
        }
        let densities = terms.iter().map(|(_, term)| term.density);
        let (min_density, max_density) = (densities.clone().fold(1.0, f64::min), densities.fold(0.0, f64::max));
        let level_step = ((max_density / min_density).ln() / (LEVEL_COUNT - 1) as f64).max(1e-3);
        let get_level = |term: &Term| (term.density / min_density).ln() / level_step;
        let build_level = |level: usize| {
            let get_distance = |term| (get_level(term) - level as f64).abs();
            let (_, nearest) =
                terms.iter().min_by(|left, right| get_distance(&left.1).total_cmp(&get_distance(&right.1)))?;
            let density = min_density * (level as f64 * level_step).exp();
            Some(Term { cached_count: nearest.cached_count * density / nearest.density, density, ..*nearest })
        };
        let levels: Vec<_> = (0..LEVEL_COUNT).filter_map(build_level).collect();

        let sharer_count = phone_count * partner_share * sharing_share;
        let build_exchange = |&(class_index, term): &(usize, Term)| {
            let deficit = classes[class_index].source_piece_count - term.cached_count;
            let mut per_partner_pair = [[0.0; LEVEL_COUNT]; LEVEL_COUNT];
            for (first, second) in (0..LEVEL_COUNT).flat_map(|first| (0..=first).map(move |second| (first, second))) {
                let order_count = if first == second { 1.0 } else { 2.0 };
                per_partner_pair[first][second] =
                    order_count * count_group_xors([term, levels[first], levels[second]], sharer_count) / deficit;
            }
            let per_partner =
                std::array::from_fn(|level| count_group_xors([term, levels[level]], sharer_count) / deficit);
            ClassExchange {
                class_index,
                level: get_level(&term),
                expansion: storage[class_index].expansion,
                per_partner,
                per_partner_pair,
            }
        };
        Self { exchanges: terms.iter().map(build_exchange).collect(), partner_share }
    }

    /// Returns each class's additional receivers per transmission, given each class's concurrent requests.
    pub(crate) fn estimate_gains(&self, concurrent_counts: &[f64], calibration: &Calibration) -> Vec<f64> {
        let mut partner_counts = [0.0; LEVEL_COUNT];
        for exchange in &self.exchanges {
            let lower_level = (exchange.level as usize).min(LEVEL_COUNT - 2);
            let upper_share = exchange.level - lower_level as f64;
            let count = concurrent_counts[exchange.class_index] * self.partner_share;
            partner_counts[lower_level] += count * (1.0 - upper_share).max(0.0);
            partner_counts[lower_level + 1] += count * upper_share;
        }
        let sum_over_partners = |values: [f64; LEVEL_COUNT]| -> f64 {
            values.iter().zip(partner_counts).map(|(value, count)| value * count).sum()
        };
        let mut gains = vec![0.0; concurrent_counts.len()];
        for exchange in &self.exchanges {
            // During its window, a request meets twice the concurrent requests, and three times the concurrent pairs.
            let pair_supply = 2.0 * sum_over_partners(exchange.per_partner);
            let triple_supply = 1.5 * sum_over_partners(exchange.per_partner_pair.map(sum_over_partners));
            let gain = calibration.pair_gain * (calibration.pair_efficiency * pair_supply).tanh()
                + calibration.triple_gain * (calibration.triple_efficiency * triple_supply).ln_1p();
            gains[exchange.class_index] =
                gain * (1.0 - calibration.depletion_loss / exchange.expansion.powi(3)).max(0.0);
        }
        gains
    }
}
