//! Divides the app's quota between the posters and the piece cache.

/// The storage for posters is reserved in steps, so that few changes of the catalog change the cache's quota.
const MAX_STEP_BYTES: u64 = 1 << 20;
/// A quota has at least this many steps, so that a small poster does not displace the pieces of a small quota.
const MIN_STEP_COUNT: u64 = 1024;

#[derive(Clone, Copy)]
pub(crate) struct Quota {
    pub total_bytes: u64,
    pub follows_typical_quota: bool,
    /// The size of the posters for which a part is reserved.
    pub poster_bytes: u64,
    /// What the cache takes on disk, or can take after its current batch. Posters can use the rest.
    pub used_cache_bytes: u64,
}

impl Quota {
    /// Reserves as much of `poster_bytes` as evicts no piece. A starting phone assumes a live match, and its stored
    /// listing can have posters that were published after the last reservation.
    pub fn reserve_unused_bytes(&mut self, poster_bytes: u64) {
        let unused_bytes = self.total_bytes.checked_sub(self.used_cache_bytes).unwrap_or(u64::MAX);
        self.poster_bytes = poster_bytes.min(unused_bytes / self.get_step_bytes() * self.get_step_bytes());
    }

    fn get_step_bytes(self) -> u64 {
        1 << (self.total_bytes / MIN_STEP_COUNT).clamp(1, MAX_STEP_BYTES).ilog2()
    }

    fn get_cache_bytes(self) -> u64 {
        self.total_bytes.saturating_sub(self.poster_bytes.next_multiple_of(self.get_step_bytes()))
    }
}

impl super::Driver {
    /// The phone enrols again only if the cache's part changes.
    pub fn update_quota(&self, update: impl FnOnce(&mut Quota)) {
        let mut quota = self.quota.lock();
        let previous_bytes = quota.get_cache_bytes();
        update(&mut quota);
        let Quota { total_bytes, used_cache_bytes, .. } = *quota;
        let reserved_bytes = total_bytes - quota.get_cache_bytes();
        self.catalog.set_poster_limits(total_bytes.saturating_sub(used_cache_bytes), reserved_bytes);
        if quota.get_cache_bytes() != previous_bytes {
            self.update_placement(|placement, now| placement.set_quota(now, quota.get_cache_bytes()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// journal/bugs/poster-displaces-small-cache.md
    #[test]
    fn small_poster_takes_at_most_a_thousandth_of_the_quota() {
        for (total_bytes, expected_bytes) in [(1_200_000, 1024), (1_500_000_000, MAX_STEP_BYTES)] {
            let quota = Quota { total_bytes, follows_typical_quota: false, poster_bytes: 35, used_cache_bytes: 0 };
            assert_eq!(total_bytes - quota.get_cache_bytes(), expected_bytes);
        }
    }

    #[test]
    fn start_reserves_no_cached_piece_for_the_posters_of_a_live_match() {
        const STEP: u64 = MAX_STEP_BYTES;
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
