//! What the sharers' distinct pieces deliver over a lossy bus.

/// Returns the expected pieces that a receiver gains from each distinct piece that sharers hold.
/// A piece of which most symbols have arrived is not repeated, so its lost symbols need another piece.
pub fn compute_piece_yield(delivery_ratio: f64, stripe_count: u16) -> f64 {
    let unrepeated_share = (1.0 - 2.0 / f64::from(stripe_count)).max(0.0);
    1.0 - (1.0 - delivery_ratio).min(0.5) * unrepeated_share
}

/// Standard deviations by which [`estimate_surviving_share`] is below its expected value.
const SUPPLY_DEVIATION_COUNT: f64 = 2.0;

/// Element `t` counts the pieces with `t` holders. The last one includes those with more.
#[derive(Clone, Copy, Default)]
pub struct HolderHistogram([u32; 32]);

impl HolderHistogram {
    pub fn add_piece(&mut self, holder_count: usize) {
        self.0[holder_count.min(self.0.len() - 1)] += 1;
    }

    /// Returns the mean over the pieces of `function` of the holder count.
    pub fn compute_mean(&self, function: impl Fn(i32) -> f64) -> f64 {
        let counts = (0..).zip(self.0).filter(|&(_, count)| count > 0);
        let sum: f64 = counts.map(|(holder_count, count)| function(holder_count) * f64::from(count)).sum();
        sum / f64::from(self.0.iter().sum::<u32>().max(1))
    }
}

/// How unequal the caches of one clip are.
#[derive(Clone, Copy, Default)]
pub struct CacheDispersion {
    phone_count: f64,
    sum: f64,
    square_sum: f64,
}

impl CacheDispersion {
    pub fn add_cache(&mut self, piece_count: u32) {
        self.phone_count += 1.0;
        self.sum += f64::from(piece_count);
        self.square_sum += f64::from(piece_count).powi(2);
    }

    /// Returns the root of the summed squared deviations of the piece counts, divided by their sum.
    fn compute_ratio(self) -> f64 {
        let Self { phone_count, sum, square_sum } = self;
        if sum > 0.0 { (square_sum - sum * sum / phone_count).max(0.0).sqrt() / sum } else { 0.0 }
    }
}

/// Returns a lower estimate of the share of the pieces that keep a holder, if each has `survival_probability`.
pub fn estimate_surviving_share(
    histogram: &HolderHistogram,
    dispersion: CacheDispersion,
    survival_probability: f64,
) -> f64 {
    let loss_probability = 1.0 - survival_probability;
    let expected_share = histogram.compute_mean(|holder_count| 1.0 - loss_probability.powi(holder_count));
    // Unequal caches make the supply depend on which sharers survive.
    let sole_copy_count = histogram
        .compute_mean(|holder_count| f64::from(holder_count) * loss_probability.powi((holder_count - 1).max(0)));
    let deviation = (survival_probability * loss_probability).sqrt() * dispersion.compute_ratio() * sole_copy_count;
    (expected_share - SUPPLY_DEVIATION_COUNT * deviation).max(0.0)
}
