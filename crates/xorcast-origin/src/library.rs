//! The open clips. A clip that is missing or damaged here is copied from another origin when it is needed.

use std::sync::{Arc, Mutex, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use xorcast_coding::{build_manifest, format_hash};
use xorcast_net::Address;
use xorcast_origin_client::protocol::{format_clip_path, send_request};
use xorcast_origin_core::PieceSource;
use xorcast_proto::{FetchRejection, Geometry, Hash, PieceIndex};

use crate::clip::{StoredClip, build_clip_file};
use crate::store::{Store, StoreError};
use crate::{lock_mutex, run_blocking};

/// Beyond this, the least recently used clip is closed. A clip has at most 17 memory mappings, and Linux allows 65,530.
pub const MAX_OPEN_CLIPS: usize = 3000;
/// Each load holds up to five times its clip's size in memory.
const MAX_CONCURRENT_LOADS: usize = 4;
/// Fetches of a clip are rejected for this long after it has failed to load.
const FAILURE_LIFETIME: Duration = Duration::from_millis(200);

pub struct Library {
    pub store: Store,
    geometry: Geometry,
    http_client: reqwest::Client,
    peers: Vec<Address>,
    slots: Mutex<FxHashMap<Hash, (Instant, Arc<Slot>)>>,
    load_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Slot {
    clip: OnceLock<Arc<StoredClip>>,
    load_lock: tokio::sync::Mutex<()>,
}

impl Slot {
    fn get_loaded(&self, pieces: &[PieceIndex]) -> Option<Arc<StoredClip>> {
        self.clip.get().filter(|clip| clip.find_missing_segments(pieces).is_none()).cloned()
    }
}

impl Library {
    pub fn new(store: Store, geometry: Geometry, http_client: reqwest::Client, peers: Vec<Address>) -> Self {
        let load_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_LOADS));
        Self { store, geometry, http_client, peers, slots: Mutex::default(), load_permits }
    }

    fn get_slot(&self, clip_hash: &Hash) -> Arc<Slot> {
        let (mut slots, now) = (lock_mutex(&self.slots), Instant::now());
        if slots.len() > MAX_OPEN_CLIPS
            && let Some((&oldest_hash, _)) = slots.iter().min_by_key(|(_, (used_at, _))| *used_at)
        {
            slots.remove(&oldest_hash);
        }
        let (used_at, slot) = slots.entry(*clip_hash).or_insert_with(|| (now, Arc::default()));
        *used_at = now;
        if slot.clip.get().is_some_and(|clip| clip.is_damaged()) {
            *slot = Arc::default();
        }
        slot.clone()
    }

    /// Transfers in progress keep their data.
    pub fn close_clip(&self, clip_hash: &Hash) {
        lock_mutex(&self.slots).remove(clip_hash);
    }

    /// Returns the clip once those of `pieces` that are within its code are readable.
    pub async fn load_pieces(
        self: &Arc<Self>,
        clip_hash: Hash,
        pieces: &[PieceIndex],
    ) -> Result<Arc<StoredClip>, StoreError> {
        let slot = self.get_slot(&clip_hash);
        if let Some(clip) = slot.get_loaded(pieces) {
            return Ok(clip);
        }
        let _guard = slot.load_lock.lock().await;
        if let Some(clip) = slot.get_loaded(pieces) {
            return Ok(clip);
        }
        let load = async {
            let clip = match slot.clip.get() {
                Some(clip) => clip.clone(),
                None => {
                    let clip = self.open_clip(clip_hash).await?;
                    slot.clip.get_or_init(|| Arc::new(clip)).clone()
                }
            };
            let pieces = pieces.to_vec();
            self.run_load(move |store| clip.encode_pieces(&pieces, store).map(|()| clip)).await
        };
        load.await.inspect_err(|_| self.close_clip(&clip_hash))
    }

    /// Returns the verified bytes of a clip on this origin's disk.
    pub async fn read_content(self: &Arc<Self>, clip_hash: Hash) -> Result<Bytes, StoreError> {
        self.run_load(move |store| StoredClip::open(&clip_hash, &store.map_clip(&clip_hash)?)?.read_content()).await
    }

    async fn run_load<T: Send + 'static>(self: &Arc<Self>, load: impl FnOnce(&Store) -> T + Send + 'static) -> T {
        let (permit, library) = (self.load_permits.clone().acquire_owned().await, self.clone());
        // The load continues when its caller is cancelled, so it owns the permit.
        run_blocking(move || (load(&library.store), permit)).await.0
    }

    async fn open_clip(self: &Arc<Self>, clip_hash: Hash) -> Result<StoredClip, StoreError> {
        let local_error =
            match self.run_load(move |store| StoredClip::open(&clip_hash, &store.map_clip(&clip_hash)?)).await {
                Ok(clip) => return Ok(clip),
                Err(error) => error,
            };
        if !matches!(local_error, StoreError::Missing(_)) {
            tracing::error!(error = %local_error, "cannot open a clip");
        }
        let file = self.download_clip_file(clip_hash).await.ok_or(local_error)?;
        self.run_load(move |store| {
            let stored_file = store.write_clip(&clip_hash, &file).and_then(|()| store.map_clip(&clip_hash));
            StoredClip::open(&clip_hash, &stored_file.or_else(|_| store.cache_data(file))?)
        })
        .await
    }

    /// Returns the clip file built from the first other origin that sends the right bytes.
    pub async fn download_clip_file(&self, clip_hash: Hash) -> Option<Vec<u8>> {
        for address in &self.peers {
            let download = async {
                let response =
                    send_request(self.http_client.get(address.format_url(&format_clip_path(&clip_hash)))).await?;
                let (content, geometry) = (response.bytes().await.map_err(|error| error.to_string())?, self.geometry);
                run_blocking(move || match build_manifest(&content, geometry, None) {
                    Ok(manifest) if manifest.clip_hash == clip_hash => Ok(build_clip_file(&manifest, &content)),
                    _ => Err("the content does not match the clip hash".to_owned()),
                })
                .await
            };
            match download.await {
                Ok(file) => return Some(file),
                Err(error) => {
                    tracing::debug!(clip_hash = format_hash(&clip_hash), %address, error, "cannot copy a clip")
                }
            }
        }
        None
    }
}

enum LoadState {
    Running,
    Failed { at: Instant, reason: FetchRejection },
}

/// The state machine's view of the library. Loads run as tasks, at most one for each clip.
pub struct LibrarySource {
    library: Arc<Library>,
    loads: Arc<Mutex<FxHashMap<Hash, LoadState>>>,
}

impl LibrarySource {
    pub fn new(library: Arc<Library>) -> Self {
        Self { library, loads: Arc::default() }
    }
}

impl PieceSource for LibrarySource {
    type Clip = StoredClip;

    fn poll_clip(&mut self, &clip_hash: &Hash, pieces: &[PieceIndex]) -> Poll<Result<Arc<StoredClip>, FetchRejection>> {
        if let Some(clip) = self.library.get_slot(&clip_hash).get_loaded(pieces) {
            return Poll::Ready(Ok(clip));
        }
        let mut loads = lock_mutex(&self.loads);
        match loads.get(&clip_hash) {
            Some(LoadState::Running) => return Poll::Pending,
            Some(LoadState::Failed { at, reason }) if at.elapsed() < FAILURE_LIFETIME => {
                return Poll::Ready(Err(*reason));
            }
            _ => {}
        }
        loads.retain(|_, state| !matches!(state, LoadState::Failed { at, .. } if at.elapsed() >= FAILURE_LIFETIME));
        loads.insert(clip_hash, LoadState::Running);
        let (library, loads, pieces) = (self.library.clone(), self.loads.clone(), pieces.to_vec());
        tokio::spawn(async move {
            let reason = match library.load_pieces(clip_hash, &pieces).await {
                Ok(_) => return lock_mutex(&loads).remove(&clip_hash),
                Err(StoreError::Missing(_)) => FetchRejection::UnknownClip,
                Err(_) => FetchRejection::Unavailable,
            };
            lock_mutex(&loads).insert(clip_hash, LoadState::Failed { at: Instant::now(), reason })
        });
        Poll::Pending
    }
}
