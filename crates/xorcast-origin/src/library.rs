//! The open clips. A clip that is missing or damaged here is copied from another origin when it is needed.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, Semaphore};
use xorcast_coding::{format_hash, hash_encoding};
use xorcast_net::Address;
use xorcast_origin_client::protocol::{format_clip_path, parse_playback_header, send_request};
use xorcast_proto::{Geometry, Hash, MAX_SEGMENTS, Manifest, PieceIndex};

use crate::clip::StoredClip;
use crate::clip_file::{ClipFile, count_file_bytes, draft_manifest};
use crate::codeword::Purpose;
use crate::ingest::receive_content;
use crate::region::Region;
use crate::store::{Store, StoreError};
use crate::{lock_mutex, run_blocking};

/// Beyond this, the least recently used clip is closed. A clip has two open files.
pub const MAX_OPEN_CLIPS: usize = 3000;
/// Passes over less data than this, such as first segments, have their own permits, so they do not wait for long ones.
const MAX_SHORT_PASS_BYTES: u64 = 12 << 20;
const MAX_SHORT_PASSES: usize = 8;
const MAX_LONG_PASSES: usize = 4;

pub struct Library {
    pub store: Store,
    /// Notified when a clip turns out to be damaged or missing, and when it is intact again.
    pub change_signal: Arc<Notify>,
    geometry: Geometry,
    http_client: reqwest::Client,
    peers: Vec<Address>,
    slots: Mutex<FxHashMap<Hash, (Instant, Arc<Slot>)>>,
    /// Clips whose file was found damaged and has not been verified or replaced since.
    damaged: Mutex<FxHashSet<Hash>>,
    short_pass_permits: Arc<Semaphore>,
    long_pass_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Slot {
    clip: Mutex<Option<Arc<StoredClip>>>,
    open_lock: tokio::sync::Mutex<()>,
}

impl Slot {
    fn get_intact_clip(&self) -> Option<Arc<StoredClip>> {
        lock_mutex(&self.clip).clone().filter(|clip| !clip.is_damaged())
    }

    fn has_damaged_clip(&self) -> bool {
        lock_mutex(&self.clip).as_ref().is_some_and(|clip| clip.is_damaged())
    }
}

impl Library {
    pub fn new(store: Store, geometry: Geometry, http_client: reqwest::Client, peers: Vec<Address>) -> Self {
        Self {
            store,
            change_signal: Arc::default(),
            geometry,
            http_client,
            peers,
            slots: Mutex::default(),
            damaged: Mutex::default(),
            short_pass_permits: Arc::new(Semaphore::new(MAX_SHORT_PASSES)),
            long_pass_permits: Arc::new(Semaphore::new(MAX_LONG_PASSES)),
        }
    }

    fn get_slot(&self, encoding_hash: &Hash) -> Arc<Slot> {
        let (mut slots, now) = (lock_mutex(&self.slots), Instant::now());
        if slots.len() > MAX_OPEN_CLIPS
            && let Some((&oldest_hash, _)) = slots.iter().min_by_key(|(_, (used_at, _))| *used_at)
        {
            slots.remove(&oldest_hash);
        }
        let (used_at, slot) = slots.entry(*encoding_hash).or_insert_with(|| (now, Arc::default()));
        *used_at = now;
        slot.clone()
    }

    pub fn get_open_clip(&self, encoding_hash: &Hash) -> Option<Arc<StoredClip>> {
        self.get_slot(encoding_hash).get_intact_clip()
    }

    /// Forgets a clip whose file has been deleted or replaced. Transfers in progress keep their data.
    pub fn close_clip(&self, encoding_hash: &Hash) {
        lock_mutex(&self.slots).remove(encoding_hash);
        lock_mutex(&self.damaged).remove(encoding_hash);
    }

    /// Returns the clip once those of `pieces` that are within its code are readable.
    pub async fn load_pieces(
        self: &Arc<Self>,
        encoding_hash: Hash,
        pieces: &[PieceIndex],
        purpose: Purpose,
    ) -> Result<Arc<StoredClip>, StoreError> {
        self.load_segments(encoding_hash, 0..MAX_SEGMENTS, pieces, purpose).await
    }

    /// Like [`Self::load_pieces`], for the pieces of `segments` only.
    pub async fn load_segments(
        self: &Arc<Self>,
        encoding_hash: Hash,
        segments: Range<usize>,
        pieces: &[PieceIndex],
        purpose: Purpose,
    ) -> Result<Arc<StoredClip>, StoreError> {
        let mut is_retry = false;
        loop {
            let clip = self.get_clip(encoding_hash).await?;
            match self.load_blocks(&clip, segments.clone(), pieces, purpose).await {
                Err(StoreError::Damaged(..)) if !is_retry => is_retry = true,
                result => return result.map(|()| clip),
            }
        }
    }

    async fn load_blocks(
        self: &Arc<Self>,
        clip: &Arc<StoredClip>,
        segments: Range<usize>,
        pieces: &[PieceIndex],
        purpose: Purpose,
    ) -> Result<(), StoreError> {
        for list in clip.find_missing_blocks(pieces, purpose) {
            if segments.contains(&list.segment) {
                let (_guard, clip) = (clip.load_locks[list.segment].lock().await, clip.clone());
                let byte_count = clip.get_segment_bytes(list.segment);
                self.run_pass(byte_count, move |store| clip.load_blocks(&list, purpose, store)).await?;
            }
        }
        Ok(())
    }

    /// Runs `pass`, which reads `byte_count` bytes, when its buffers fit in memory.
    async fn run_pass<T: Send + 'static>(
        self: &Arc<Self>,
        byte_count: u64,
        pass: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let permits =
            if byte_count < MAX_SHORT_PASS_BYTES { &self.short_pass_permits } else { &self.long_pass_permits };
        let (permit, library) = (permits.clone().acquire_owned().await, self.clone());
        // The pass continues when its caller is cancelled, so it owns the permit.
        run_blocking(move || (pass(&library.store), permit)).await.0
    }

    /// Returns the open clip. If necessary, opens its file or copies it from another origin.
    pub async fn get_clip(self: &Arc<Self>, encoding_hash: Hash) -> Result<Arc<StoredClip>, StoreError> {
        let slot = self.get_slot(&encoding_hash);
        if let Some(clip) = slot.get_intact_clip() {
            return Ok(clip);
        }
        let _guard = slot.open_lock.lock().await;
        if let Some(clip) = slot.get_intact_clip() {
            return Ok(clip);
        }
        // The damage can have been in the recovery pieces, so the file gets another chance.
        let is_suspect = slot.has_damaged_clip() || lock_mutex(&self.damaged).contains(&encoding_hash);
        let clip = match self.open_file(encoding_hash, is_suspect).await {
            Ok(clip) => clip,
            Err(local_error) => self.copy_clip(encoding_hash).await.ok_or(local_error)?,
        };
        if lock_mutex(&self.damaged).remove(&encoding_hash) {
            self.change_signal.notify_one();
        }
        Ok(lock_mutex(&slot.clip).insert(clip).clone())
    }

    /// Returns this origin's own copy, even if it is not verified yet.
    pub async fn get_local_clip(self: &Arc<Self>, encoding_hash: Hash) -> Result<Arc<StoredClip>, StoreError> {
        match self.get_open_clip(&encoding_hash) {
            Some(clip) => Ok(clip),
            None => self.open_file(encoding_hash, false).await,
        }
    }

    async fn open_file(
        self: &Arc<Self>,
        encoding_hash: Hash,
        verifies_pieces: bool,
    ) -> Result<Arc<StoredClip>, StoreError> {
        let library = self.clone();
        let open = async {
            let file = run_blocking(move || library.store.open_clip(&encoding_hash)).await?;
            let (size_bytes, clip) = (file.manifest.size_bytes, self.create_clip(file));
            if verifies_pieces {
                return self.run_pass(size_bytes, move |store| clip.verify_source(store).map(|()| clip)).await;
            }
            Ok(clip)
        };
        open.await.inspect_err(|error| {
            if !matches!(error, StoreError::Missing(_)) && lock_mutex(&self.damaged).insert(encoding_hash) {
                tracing::error!(%error, "cannot open a clip");
                self.change_signal.notify_one();
            }
        })
    }

    fn create_clip(&self, file: ClipFile) -> Arc<StoredClip> {
        Arc::new(StoredClip::new(file, self.change_signal.clone()))
    }

    /// Returns storage for a published file that is about to arrive.
    pub async fn allocate_content(self: &Arc<Self>, size_bytes: u64) -> Result<Region, StoreError> {
        let library = self.clone();
        run_blocking(move || library.store.allocate_scratch(&mut None, 0..size_bytes)).await
    }

    /// Stores the published file in `content` durably, and returns `draft` with its stripe hashes.
    pub async fn store_clip(self: &Arc<Self>, draft: Manifest, content: Region) -> Result<ClipFile, StoreError> {
        self.run_pass(draft.size_bytes, move |store| store.write_clip(draft, &content)).await
    }

    /// Returns the clip from the first other origin that sends the right bytes.
    async fn copy_clip(self: &Arc<Self>, encoding_hash: Hash) -> Option<Arc<StoredClip>> {
        for address in &self.peers {
            match self.download_clip(address, &encoding_hash).await {
                Ok(file) => {
                    tracing::info!(encoding_hash = format_hash(&encoding_hash), %address, "copied a clip");
                    self.change_signal.notify_one();
                    return Some(self.create_clip(file));
                }
                Err(error) => {
                    tracing::debug!(encoding_hash = format_hash(&encoding_hash), %address, %error, "cannot copy a clip")
                }
            }
        }
        None
    }

    async fn download_clip(
        self: &Arc<Self>,
        address: &Address,
        encoding_hash: &Hash,
    ) -> Result<ClipFile, Box<dyn std::error::Error + Send + Sync>> {
        let response = send_request(self.http_client.get(address.format_url(&format_clip_path(encoding_hash)))).await?;
        let size_bytes = response.content_length().ok_or("the response has no Content-Length")?;
        let mut draft = draft_manifest(self.geometry, size_bytes, parse_playback_header(response.headers())?)?;
        let content = self.allocate_content(size_bytes).await?;
        draft.clip_hash = receive_content(response.bytes_stream(), content.clone()).await?;
        if hash_encoding(&draft) != *encoding_hash {
            return Err("the content does not match the encoding hash".into());
        }
        match self.store_clip(draft.clone(), content.clone()).await {
            Ok(file) => return Ok(file),
            Err(error) => tracing::error!(%error, "cannot store a copied clip"),
        }
        let write_scratch = move |store: &Store| {
            let output = store.allocate_scratch(&mut None, 0..count_file_bytes(&draft))?;
            ClipFile::write(draft, &content, &output).map_err(StoreError::Scratch)
        };
        Ok(self.run_pass(size_bytes, write_scratch).await?)
    }
}
