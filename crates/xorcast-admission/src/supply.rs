//! What the sharers' distinct pieces deliver over a lossy bus.

/// Returns the expected pieces that a receiver gains from each distinct piece that sharers hold.
/// A piece of which most symbols have arrived is not repeated, so its lost symbols need another piece.
pub fn compute_piece_yield(delivery_ratio: f64, stripe_count: u16) -> f64 {
    let unrepeated_share = (1.0 - 2.0 / f64::from(stripe_count)).max(0.0);
    1.0 - (1.0 - delivery_ratio).min(0.5) * unrepeated_share
}
