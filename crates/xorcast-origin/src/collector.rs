//! Deletes a clip that has been absent from the catalog for the whole retention time.
//!
//! That time covers requests that were accepted for a replaced version, and uploads that await their commit. It starts
//! again when the process does.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_api::OriginClip;
use xorcast_coding::format_hash;
use xorcast_proto::Hash;

use crate::library::Library;
use crate::lock_mutex;
use crate::store_error::StoreError;

pub struct GarbageCollector {
    retention: Duration,
    unreferenced_since: Mutex<FxHashMap<Hash, Instant>>,
}

impl GarbageCollector {
    pub fn new(retention: Duration) -> Self {
        Self { retention, unreferenced_since: Mutex::default() }
    }

    /// Restarts the clip's retention time. Call before writing the clip.
    pub fn record_upload(&self, encoding_hash: &Hash) {
        lock_mutex(&self.unreferenced_since).remove(encoding_hash);
    }

    /// Returns the number of clips that were stored before.
    pub fn remove_expired_clips(&self, library: &Library, catalog: &[OriginClip]) -> Result<usize, StoreError> {
        let stored = FxHashSet::from_iter(library.store.list_clips()?);
        let referenced = FxHashSet::from_iter(catalog.iter().map(|clip| clip.encoding_hash));
        // An empty catalog can be that of a cluster that awaits a restore from its backup.
        let unreferenced = if catalog.is_empty() { FxHashSet::default() } else { &stored - &referenced };
        let mut unreferenced_since = lock_mutex(&self.unreferenced_since);
        unreferenced_since.retain(|encoding_hash, _| unreferenced.contains(encoding_hash));
        for encoding_hash in &unreferenced {
            if unreferenced_since.entry(*encoding_hash).or_insert_with(Instant::now).elapsed() >= self.retention {
                library.remove_clip(encoding_hash)?;
                tracing::info!(encoding_hash = format_hash(encoding_hash), "deleted a clip that is not in the catalog");
            }
        }
        Ok(stored.len())
    }
}
