//! Deletes a clip that has been absent from the catalog for the whole retention time.
//!
//! That time covers requests that were accepted for a replaced version, and uploads that await their commit. Only reads
//! of the catalog count as evidence: the time runs from one read's request to another's, never on the local clock alone.
//! It starts again when the process does, and after an interval without reads, in which the clip can have been listed.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_coding::format_hash;
use xorcast_proto::Hash;

use crate::library::Library;
use crate::lock_mutex;
use crate::store_error::StoreError;
use crate::surveyor::Catalog;

/// A longer interval between two catalogs restarts every retention time.
const MAX_CATALOG_GAP: Duration = Duration::from_secs(600);
/// A file with less retention time left is not copied, so that origins do not restore each other's deletions.
const MIN_COPY_LIFETIME: Duration = Duration::from_secs(900);

pub struct GarbageCollector {
    retention: Duration,
    absences: Mutex<Absences>,
}

#[derive(Default)]
struct Absences {
    unreferenced_since: FxHashMap<Hash, Instant>,
    last_requested_at: Option<Instant>,
}

impl Absences {
    /// Returns the clips of `stored` that every catalog of the last `retention` has omitted.
    fn record_catalog(&mut self, catalog: &Catalog, stored: &FxHashSet<Hash>, retention: Duration) -> Vec<Hash> {
        let &Catalog { ref clips, requested_at, is_cluster_new, .. } = catalog;
        let has_gap =
            self.last_requested_at.replace(requested_at).is_some_and(|last| requested_at - last > MAX_CATALOG_GAP);
        let referenced = FxHashSet::from_iter(clips.iter().map(|clip| clip.encoding_hash));
        let unreferenced = if is_cluster_new { FxHashSet::default() } else { stored - &referenced };
        // A catalog says nothing about a later upload.
        self.unreferenced_since.retain(|hash, since| *since > requested_at || !has_gap && unreferenced.contains(hash));
        let is_expired = |hash: &Hash| {
            let since = *self.unreferenced_since.entry(*hash).or_insert(requested_at);
            requested_at.checked_duration_since(since).is_some_and(|absence| absence >= retention)
        };
        unreferenced.into_iter().filter(is_expired).collect()
    }
}

impl GarbageCollector {
    pub fn new(retention: Duration) -> Self {
        Self { retention, absences: Mutex::default() }
    }

    /// Restarts the clip's retention time. Call before writing the clip.
    pub fn record_upload(&self, encoding_hash: &Hash) {
        lock_mutex(&self.absences).unreferenced_since.insert(*encoding_hash, Instant::now());
    }

    /// Returns the part of the clip's retention time that has passed.
    pub fn get_absence(&self, encoding_hash: &Hash) -> Duration {
        let absences = lock_mutex(&self.absences);
        let times = absences.last_requested_at.zip(absences.unreferenced_since.get(encoding_hash));
        times.map_or(Duration::ZERO, |(last_requested_at, &since)| last_requested_at - since)
    }

    pub fn is_worth_copying(&self, absence: Duration) -> bool {
        absence.saturating_add(MIN_COPY_LIFETIME) < self.retention
    }

    /// Continues the retention time of the origin from which the clip has been copied.
    pub fn record_copy(&self, encoding_hash: &Hash, absence: Duration) {
        let now = Instant::now();
        lock_mutex(&self.absences).unreferenced_since.insert(*encoding_hash, now.checked_sub(absence).unwrap_or(now));
    }

    /// Returns the number of clips that were stored before.
    pub fn remove_expired_clips(&self, library: &Library, catalog: &Catalog) -> Result<usize, StoreError> {
        let stored = FxHashSet::from_iter(library.store.list_clips()?);
        // An upload of an expired clip waits for this lock, so its file is not deleted.
        let mut absences = lock_mutex(&self.absences);
        for encoding_hash in &absences.record_catalog(catalog, &stored, self.retention) {
            library.remove_clip(encoding_hash)?;
            tracing::info!(encoding_hash = format_hash(encoding_hash), "deleted a clip that is not in the catalog");
        }
        Ok(stored.len())
    }
}

#[cfg(test)]
mod tests {
    use xorcast_api::OriginClip;
    use xorcast_proto::ContentId;

    use super::*;

    #[test]
    fn interval_without_a_catalog_restarts_the_retention_time() {
        let (start, stored, mut absences) = (Instant::now(), FxHashSet::from_iter([[1; 32]]), Absences::default());
        let (clip_id, content) = ("other".to_owned(), ContentId(0));
        let clip = OriginClip {
            clip_id,
            content,
            encoding_hash: [2; 32],
            size_bytes: 1,
            forecast_weight: 1.0,
            is_embargoed: false,
            expires_at: None,
            replaced_hashes: Vec::new(),
        };
        let is_expired = |&minute: &u64| {
            let catalog = Catalog::new(vec![clip.clone()], start + Duration::from_mins(minute), ContentId(1));
            !absences.record_catalog(&catalog, &stored, Duration::from_hours(2)).is_empty()
        };
        assert_eq!((0..100).chain(200..400).find(is_expired), Some(320));
    }

    /// journal/bugs/empty-catalog-keeps-removed-clips.md
    #[test]
    fn empty_catalog_expires_files_unless_the_cluster_has_never_published_one() {
        for (next_content, expected_minute) in [(ContentId(0), None), (ContentId(1), Some(120))] {
            let start = Instant::now();
            let stored = FxHashSet::from_iter([[1; 32]]);
            let mut absences = Absences::default();
            let is_expired = |&minute: &u64| {
                let catalog = Catalog::new(Vec::new(), start + Duration::from_mins(minute), next_content);
                !absences.record_catalog(&catalog, &stored, Duration::from_hours(2)).is_empty()
            };
            assert_eq!((0..400).find(is_expired), expected_minute);
        }
    }
}
