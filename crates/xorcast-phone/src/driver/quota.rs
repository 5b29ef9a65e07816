//! Divides the app's quota between the posters and the piece cache.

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
