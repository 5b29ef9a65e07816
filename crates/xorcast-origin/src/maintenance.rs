//! Keeps the store equal to the catalog: copies missing clips from other origins, and deletes unreferenced ones.
//! It also encodes large clips in advance.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;
use xorcast_api::{ApiClient, Clip};
use xorcast_coding::format_hash;
use xorcast_proto::{Hash, PieceIndex, count_primary_pieces};

use crate::codeword::Purpose;
use crate::library::{Library, MAX_OPEN_CLIPS};
use crate::server::Context;
use crate::store::StoreError;
use crate::{lock_mutex, run_blocking};

const CATALOG_TIMEOUT: Duration = Duration::from_secs(4);
/// Encoding on demand delays a fetch by about 3 ms per MB of the clip. Smaller clips save the disk space instead.
const MIN_PRE_ENCODED_BYTES: u64 = 10_000_000;
const RECONCILE_INTERVAL: Duration = Duration::from_secs(5);

/// Deletes a clip that has been absent from the catalog for the whole retention time. That time covers requests that
/// were accepted for a replaced version, and uploads that await their commit. It starts again when the process does.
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

    fn remove_expired_clips(&self, library: &Library, unreferenced: &FxHashSet<Hash>) -> Result<(), StoreError> {
        let mut unreferenced_since = lock_mutex(&self.unreferenced_since);
        unreferenced_since.retain(|encoding_hash, _| unreferenced.contains(encoding_hash));
        for encoding_hash in unreferenced {
            if unreferenced_since.entry(*encoding_hash).or_insert_with(Instant::now).elapsed() >= self.retention {
                library.store.remove_clip(encoding_hash)?;
                library.close_clip(encoding_hash);
                tracing::info!(encoding_hash = format_hash(encoding_hash), "deleted a clip that is not in the catalog");
            }
        }
        Ok(())
    }
}

/// Sets `is_caught_up` after the first attempt, even a failed one: a clip that is still missing is copied on demand.
pub async fn maintain_store(context: Arc<Context>, api: ApiClient, is_caught_up: watch::Sender<bool>) {
    loop {
        let mut catalog = Vec::new();
        match tokio::time::timeout(CATALOG_TIMEOUT, api.list_clips()).await {
            Ok(Ok(clips)) => {
                if let Err(error) =
                    reconcile_store(&context, clips.iter().map(|clip| clip.encoding_hash).collect()).await
                {
                    tracing::error!(%error, "cannot bring the store up to date with the catalog");
                }
                catalog = clips;
            }
            Ok(Err(error)) => tracing::warn!(%error, "cannot read the catalog"),
            Err(_) => tracing::warn!("the catalog has not arrived within {CATALOG_TIMEOUT:?}"),
        }
        is_caught_up.send_replace(true);
        let next_reconcile = Instant::now() + RECONCILE_INTERVAL;
        pre_encode_clips(&context, catalog, next_reconcile).await;
        tokio::time::sleep_until(next_reconcile.into()).await;
    }
}

/// Encodes the pieces that fetches use, most popular clip first, until `deadline` or until the disk is nearly full.
async fn pre_encode_clips(context: &Context, mut clips: Vec<Clip>, deadline: Instant) {
    let (library, geometry) = (&context.library, context.config.venue.geometry);
    clips.retain(|clip| clip.size_bytes >= MIN_PRE_ENCODED_BYTES);
    clips.sort_by(|a, b| b.forecast_weight.total_cmp(&a.forecast_weight));
    let mut unencoded_count = clips.len() as i64;
    for clip in clips.iter().take(MAX_OPEN_CLIPS) {
        if Instant::now() >= deadline || library.store.count_free_bytes() < 4 * geometry.max_clip_bytes() {
            break;
        }
        let piece_count = geometry.count_source_pieces(clip.size_bytes).map_or(0, count_primary_pieces);
        let pieces: Vec<_> = (0..piece_count).map(|piece| piece as PieceIndex).collect();
        unencoded_count -= i64::from(library.load_pieces(clip.encoding_hash, &pieces, Purpose::Fill).await.is_ok());
    }
    context.metrics.unencoded_clips.set(unencoded_count);
}

async fn reconcile_store(context: &Arc<Context>, catalog: FxHashSet<Hash>) -> Result<(), StoreError> {
    let task_context = context.clone();
    let missing = run_blocking(move || {
        let Context { library, collector, metrics, .. } = &*task_context;
        let stored = FxHashSet::from_iter(library.store.list_clips()?);
        metrics.stored_clips.set(stored.len() as i64);
        // An empty catalog can be that of a cluster that awaits a restore from its backup.
        let unreferenced = if catalog.is_empty() { FxHashSet::default() } else { &stored - &catalog };
        collector.remove_expired_clips(library, &unreferenced).map(|()| &catalog - &stored)
    })
    .await?;
    context.metrics.missing_clips.set(missing.len() as i64);
    let mut result = Ok(());
    for encoding_hash in missing {
        match context.library.get_clip(encoding_hash).await {
            Ok(_) => _ = context.metrics.missing_clips.dec(),
            Err(error) => result = Err(error),
        }
    }
    result
}
