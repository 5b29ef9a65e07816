//! The order in which a phone tries the origins.

use crate::{ChannelId, PhoneId};

/// The first origins of all phones are spread evenly, and so are the second origins of those that share a first one.
/// The phones of one `channel` have the same order, so that one origin schedules all of the channel's bytes.
pub fn list_origins(phone: PhoneId, channel: Option<ChannelId>, origin_count: usize) -> Vec<usize> {
    // Fibonacci hashing, because IDs can have any pattern.
    let hash = (channel.map_or(phone.0, |channel| channel.0).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize;
    let mut origins = Vec::from_iter(0..origin_count.max(1));
    let (first_index, other_count) = (hash % origins.len(), origins.len() - 1);
    origins.rotate_left(first_index);
    origins[1..].rotate_left(hash / (other_count + 1) % other_count.max(1));
    origins
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_and_second_origins_are_spread_evenly() {
        let mut counts = [[0; 4]; 4];
        for origins in (0..12_000).map(|index| list_origins(PhoneId(4 * index), None, 4)) {
            counts[origins[0]][origins[1]] += 1;
        }
        let is_even = |first: usize, second| first == second || (900..1100).contains(&counts[first][second]);
        assert!((0..4).all(|first| (0..4).all(|second| is_even(first, second))), "{counts:?}");
    }
}
