//! Divides the app's quota between the posters and the piece cache.

use crate::catalog::RESERVATION_STEP_BYTES;

#[derive(Clone, Copy)]
pub(crate) struct Quota {
    pub total_bytes: u64,
    pub follows_typical_quota: bool,
    /// The part that is reserved for posters.
    pub poster_bytes: u64,
    /// What the cache takes on disk, or can take after its current batch. Posters can use the rest.
    pub used_cache_bytes: u64,
}

impl Quota {
    /// Reserves as much of `poster_bytes` as evicts no piece. A starting phone assumes a live match, and its stored
    /// listing can have posters that were published after the last reservation.
    pub fn reserve_unused_bytes(&mut self, poster_bytes: u64) {
        let unused_bytes = self.total_bytes.checked_sub(self.used_cache_bytes).unwrap_or(u64::MAX);
        self.poster_bytes = poster_bytes.min(unused_bytes / RESERVATION_STEP_BYTES * RESERVATION_STEP_BYTES);
    }

    fn get_cache_bytes(self) -> u64 {
        self.total_bytes.saturating_sub(self.poster_bytes)
    }
}

impl super::Driver {
    /// The phone enrols again only if the cache's part changes.
    pub fn update_quota(&self, update: impl FnOnce(&mut Quota)) {
        let mut quota = self.quota.lock();
        let previous_bytes = quota.get_cache_bytes();
        update(&mut quota);
        let Quota { total_bytes, poster_bytes, used_cache_bytes, .. } = *quota;
        self.catalog.set_poster_limits(total_bytes.saturating_sub(used_cache_bytes), poster_bytes.min(total_bytes));
        if quota.get_cache_bytes() != previous_bytes {
            self.update_placement(|placement, now| placement.set_quota(now, quota.get_cache_bytes()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_reserves_no_cached_piece_for_the_posters_of_a_live_match() {
        const STEP: u64 = RESERVATION_STEP_BYTES;
        // The cases are a full cache, a partial one, and one that exceeds a lowered quota.
        for (used_cache_bytes, expected_bytes) in [(9 * STEP - 100, STEP), (5 * STEP, 2 * STEP), (11 * STEP, 2 * STEP)]
        {
            let mut quota =
                Quota { total_bytes: 10 * STEP, follows_typical_quota: false, poster_bytes: 0, used_cache_bytes };
            quota.reserve_unused_bytes(2 * STEP);
            assert_eq!(quota.poster_bytes, expected_bytes);
        }
    }
}
