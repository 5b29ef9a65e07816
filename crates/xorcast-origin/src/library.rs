//! The open clips. A clip that is missing or damaged here is copied from another origin when it is needed.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use xorcast_coding::{format_hash, hash_encoding};
use xorcast_config::Address;
use xorcast_origin_client::Inspection;
use xorcast_origin_client::protocol::{format_clip_path, parse_playback_header, send_request};
use xorcast_proto::{Geometry, Hash, MAX_SEGMENTS, Manifest, PieceIndex};

use crate::clip::StoredClip;
use crate::clip_file::{ClipFile, count_file_bytes, draft_manifest};
use crate::codeword::Purpose;
use crate::ingest::receive_content;
use crate::inventory::Inventory;
use crate::region::Region;
use crate::store::Store;
use crate::store_error::StoreError;
use crate::{lock_mutex, run_blocking};

const MAX_OPEN_CLIPS: u64 = 3000;
/// A clip has two open files, which must fit the quarter of the process limit that connections leave free.
const FILE_LIMIT_PER_CLIP: u64 = 10;
/// Passes over less data than this, such as first segments, have their own permits, so they do not wait for long ones.
const MAX_SHORT_PASS_BYTES: u64 = 12 << 20;
const MAX_SHORT_PASSES: usize = 8;
const MAX_LONG_PASSES: usize = 4;
/// At the file limit, an open is repeated at this interval until a transfer or a connection has ended.
const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A fetch that waits for a load holds no clip, but polls for it far more often than this.
const MIN_IDLE_TIME: Duration = Duration::from_millis(100);

pub struct Library {
    pub store: Store,
    pub inventory: Arc<Inventory>,
    /// The results for files without a name, by encoding hash.
    pub inspections: Mutex<FxHashMap<Hash, Inspection>>,
    /// Beyond this, the least recently used clip is closed.
    pub max_open_clips: usize,
    geometry: Geometry,
    http_client: reqwest::Client,
    peers: Mutex<Vec<Address>>,
    slots: Mutex<FxHashMap<Hash, (Instant, Arc<Slot>)>>,
    short_pass_permits: Arc<Semaphore>,
    long_pass_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Slot {
    clip: Mutex<Option<Arc<StoredClip>>>,
    open_lock: tokio::sync::Mutex<()>,
}

impl Slot {
    /// Returns whether the slot has a clip that no transfer or load holds.
    fn is_idle(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1 && lock_mutex(&self.clip).as_ref().is_some_and(|clip| Arc::strong_count(clip) == 1)
    }

    fn get_intact_clip(&self) -> Option<Arc<StoredClip>> {
        lock_mutex(&self.clip).clone().filter(|clip| !clip.is_damaged())
    }

    /// Keeps an intact clip that is already open, with its recovery pieces. Returns the open clip.
    fn offer_clip(&self, clip: Arc<StoredClip>) -> Arc<StoredClip> {
        let mut open_clip = lock_mutex(&self.clip);
        open_clip.take_if(|open_clip| open_clip.is_damaged());
        open_clip.get_or_insert(clip).clone()
    }
}

impl Library {
    pub fn new(store: Store, geometry: Geometry, http_client: reqwest::Client, peers: Vec<Address>) -> Self {
        Self {
            store,
            inventory: Arc::default(),
            inspections: Mutex::default(),
            max_open_clips: MAX_OPEN_CLIPS.min(xorcast_net::raise_file_limit() / FILE_LIMIT_PER_CLIP).max(1) as usize,
            geometry,
            http_client,
            peers: Mutex::new(peers),
            slots: Mutex::default(),
            short_pass_permits: Arc::new(Semaphore::new(MAX_SHORT_PASSES)),
            long_pass_permits: Arc::new(Semaphore::new(MAX_LONG_PASSES)),
        }
    }

    pub fn has_peers(&self) -> bool {
        !lock_mutex(&self.peers).is_empty()
    }

    pub fn set_peers(&self, peers: Vec<Address>) {
        *lock_mutex(&self.peers) = peers;
    }

    /// A slot without a clip displaces no open one, because any phone can name any hash.
    fn get_slot(self: &Arc<Self>, encoding_hash: &Hash) -> Arc<Slot> {
        let (mut slots, now) = (lock_mutex(&self.slots), Instant::now());
        if !slots.contains_key(encoding_hash) {
            self.evict_clips(&mut slots);
        }
        let (used_at, slot) = slots.entry(*encoding_hash).or_insert_with(|| (now, Arc::default()));
        *used_at = now;
        slot.clone()
    }

    /// A clip that is still needed keeps its slot and its recovery pieces, and only closes its files.
    fn evict_clips(self: &Arc<Self>, slots: &mut FxHashMap<Hash, (Instant, Arc<Slot>)>) {
        if slots.len() <= self.max_open_clips {
            return;
        }
        let is_open = |slot: &Slot| lock_mutex(&slot.clip).is_some();
        slots.retain(|_, (_, slot)| is_open(slot) || Arc::strong_count(slot) > 1);
        let open_slots = slots.iter().filter(|(_, (_, slot))| is_open(slot));
        let mut uses = Vec::from_iter(open_slots.map(|(&hash, &(used_at, _))| (used_at, hash)));
        let Some(excess_count @ 1..) = uses.len().checked_sub(self.max_open_clips) else { return };
        for (used_at, hash) in &*uses.select_nth_unstable(excess_count).0 {
            let (_, slot) = &slots[hash];
            if slot.is_idle() && used_at.elapsed() > MIN_IDLE_TIME {
                slots.remove(hash);
            } else if let Some(clip) = lock_mutex(&slot.clip).clone().filter(|clip| clip.mark_closed()) {
                let library = self.clone();
                tokio::task::spawn_blocking(move || clip.close_files(&library.store));
            }
        }
    }

    pub fn get_open_clip(self: &Arc<Self>, encoding_hash: &Hash) -> Option<Arc<StoredClip>> {
        self.get_slot(encoding_hash).get_intact_clip()
    }

    /// Transfers in progress keep their data.
    pub fn remove_clip(&self, encoding_hash: &Hash) -> Result<(), StoreError> {
        self.store.remove_clip(encoding_hash)?;
        lock_mutex(&self.slots).remove(encoding_hash);
        lock_mutex(&self.inspections).remove(encoding_hash);
        self.inventory.remove_clip(encoding_hash);
        Ok(())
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
    async fn get_clip(self: &Arc<Self>, encoding_hash: Hash) -> Result<Arc<StoredClip>, StoreError> {
        let slot = self.get_slot(&encoding_hash);
        if let Some(clip) = slot.get_intact_clip() {
            return Ok(clip);
        }
        let _guard = slot.open_lock.lock().await;
        if let Some(clip) = slot.get_intact_clip() {
            return Ok(clip);
        }
        let clip = match self.reopen_file(encoding_hash).await {
            Ok(clip) => clip,
            Err(local_error) => self.copy_clip(encoding_hash).await.ok_or(local_error)?,
        };
        let clip = slot.offer_clip(clip);
        self.evict_clips(&mut lock_mutex(&self.slots));
        Ok(clip)
    }

    /// Makes sure that the store has a file for the clip that is not known to be damaged.
    /// Unlike a load, it copies nothing if the disk cannot take it.
    pub async fn repair_clip(self: &Arc<Self>, encoding_hash: Hash, size_bytes: u64) -> Result<(), StoreError> {
        let (slot, library) = (self.get_slot(&encoding_hash), self.clone());
        let _guard = slot.open_lock.lock().await;
        let clip = match self.reopen_file(encoding_hash).await {
            Ok(clip) => clip,
            Err(local_error) => {
                run_blocking(move || library.store.check_free_space(size_bytes)).await?;
                self.copy_clip(encoding_hash).await.ok_or(local_error)?
            }
        };
        slot.offer_clip(clip);
        Ok(())
    }

    /// Recorded damage can have been in the recovery pieces, or the operator can have restored the file.
    async fn reopen_file(self: &Arc<Self>, encoding_hash: Hash) -> Result<Arc<StoredClip>, StoreError> {
        self.open_file(encoding_hash, self.inventory.is_damaged(&encoding_hash)).await
    }

    /// Reads the clip's whole file, unless it is unchanged since the last call, and records the result.
    pub async fn verify_clip(self: &Arc<Self>, encoding_hash: Hash) {
        let stamp = self.store.get_stamp(&encoding_hash);
        let Some(stamp) = stamp.filter(|&stamp| !self.inventory.is_verified(&encoding_hash, stamp)) else { return };
        let result = self.open_file(encoding_hash, true).await;
        self.inventory.record_verification(encoding_hash, stamp);
        match result {
            Ok(clip) => _ = self.get_slot(&encoding_hash).offer_clip(clip),
            Err(_) => *lock_mutex(&self.get_slot(&encoding_hash).clip) = None,
        }
        self.inventory.change_signal.notify_one();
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
        let open = async {
            let file = self.open_within_file_limit(encoding_hash).await?;
            let (size_bytes, library) = (file.manifest.size_bytes, self.clone());
            let clip = run_blocking(move || library.create_clip(file)).await;
            if !verifies_pieces {
                return Ok(clip);
            }
            let clip = self.run_pass(size_bytes, move |store| clip.verify_source(store).map(|()| clip)).await?;
            self.inventory.clear_damage(&encoding_hash);
            Ok(clip)
        };
        open.await.inspect_err(|error| {
            if !matches!(error, StoreError::Missing(_)) {
                self.inventory.record_damage(encoding_hash, error);
            }
        })
    }

    /// Waits for a free file descriptor, which uploads and other servers' connections can have taken.
    async fn open_within_file_limit(self: &Arc<Self>, encoding_hash: Hash) -> Result<ClipFile, StoreError> {
        let mut has_warned = false;
        loop {
            let library = self.clone();
            match run_blocking(move || library.store.open_clip(&encoding_hash)).await {
                Err(error) if error.is_file_limit() => {
                    if !self.close_idle_clip() {
                        if !std::mem::replace(&mut has_warned, true) {
                            tracing::warn!(%error, "waiting for a free file descriptor; raise the file limit");
                        }
                        tokio::time::sleep(OPEN_RETRY_INTERVAL).await;
                    }
                }
                result => return result,
            }
        }
    }

    /// Closes the least recently used clip that no transfer or load holds, and returns whether there was one.
    fn close_idle_clip(&self) -> bool {
        let mut slots = lock_mutex(&self.slots);
        let idle_slots = slots.iter().filter(|(_, (_, slot))| slot.is_idle());
        let oldest_use = idle_slots.map(|(&hash, &(used_at, _))| (used_at, hash)).min();
        let closed_slot = oldest_use.and_then(|(_, hash)| slots.remove(&hash));
        drop(slots);
        closed_slot.is_some()
    }

    /// Blocks. The recorded damage of a clip can be in its recovery pieces, so those are then encoded again.
    fn create_clip(&self, file: ClipFile) -> Arc<StoredClip> {
        let encoding_hash = hash_encoding(&file.manifest);
        if self.inventory.is_damaged(&encoding_hash) {
            self.store.remove_recovery_file(&encoding_hash);
        }
        Arc::new(StoredClip::new(file, self.inventory.clone()).restore_recovery(&self.store))
    }

    /// Returns storage for a published file that is about to arrive.
    pub async fn allocate_content(self: &Arc<Self>, size_bytes: u64) -> Result<Region, StoreError> {
        let library = self.clone();
        run_blocking(move || library.store.allocate_scratch(&mut None, 0..size_bytes)).await
    }

    /// Stores the published file in `content` durably, and returns `draft` with its stripe hashes.
    pub async fn store_clip(self: &Arc<Self>, draft: Manifest, content: Region) -> Result<ClipFile, StoreError> {
        let file = self.run_pass(draft.size_bytes, move |store| store.write_clip(draft, &content)).await?;
        self.inventory.clear_damage(&hash_encoding(&file.manifest));
        Ok(file)
    }

    /// Returns the clip from the first other origin that sends the right bytes.
    async fn copy_clip(self: &Arc<Self>, encoding_hash: Hash) -> Option<Arc<StoredClip>> {
        let peers = lock_mutex(&self.peers).clone();
        for address in &peers {
            match self.download_clip(address, &encoding_hash).await {
                Ok(file) => {
                    tracing::info!(encoding_hash = format_hash(&encoding_hash), %address, "copied a clip");
                    let library = self.clone();
                    return Some(run_blocking(move || library.create_clip(file)).await);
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_config::ServerRole;
    use xorcast_net::build_https_client;
    use xorcast_origin_core::ClipPieces;
    use xorcast_proto::VenueParameters;

    use super::*;

    /// Loads `piece` of 20 clips in a library of 2 open clips. Each clip's bytes are 1.
    async fn queue_clips(piece: PieceIndex) -> (tempfile::TempDir, Vec<Arc<StoredClip>>) {
        let (directory, geometry) = (tempfile::tempdir().unwrap(), Geometry { symbol_bytes: 1024, stripe_count: 1 });
        let store = Store::open(directory.path(), geometry).unwrap();
        let topology = Topology::allocate_loopback(1, 1, 1).unwrap();
        let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
        let config = ClusterSetup::generate(venue, topology).unwrap().config;
        let http_client = build_https_client(&config, ServerRole::Origin, None).unwrap();
        let library = Library::new(store, geometry, http_client, Vec::new());
        let (library, mut queued_clips) = (Arc::new(Library { max_open_clips: 2, ..library }), Vec::new());
        for size_bytes in 1000..1020 {
            let content = library.allocate_content(size_bytes).await.unwrap();
            let (bytes, mut draft) =
                (vec![1; size_bytes as usize], draft_manifest(geometry, size_bytes, None).unwrap());
            draft.clip_hash = xorcast_coding::hash_bytes(&bytes);
            content.write_bytes(0, &bytes).unwrap();
            let file = library.store_clip(draft, content).await.unwrap();
            queued_clips
                .push(library.load_pieces(hash_encoding(&file.manifest), &[piece], Purpose::Fetch).await.unwrap());
        }
        (directory, queued_clips)
    }

    fn count_open_files(directory: &tempfile::TempDir) -> usize {
        let targets = std::fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|entry| entry.path().read_link());
        targets.filter(|path| path.starts_with(directory.path())).count()
    }

    #[tokio::test]
    async fn open_files_do_not_grow_with_the_clips_of_queued_transfers() {
        let (directory, queued_clips) = queue_clips(0).await;
        let file_count = count_open_files(&directory);
        assert!(file_count < queued_clips.len(), "known bug: queued transfers keep the files of evicted clips open");
    }

    #[test]
    fn recovery_pieces_of_closed_clips_stay_readable_until_their_transfers_end() {
        // With one blocking thread, an empty task follows those that close files.
        let runtime =
            tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
        let (directory, queued_clips) = runtime.block_on(queue_clips(1));
        runtime.block_on(runtime.spawn_blocking(|| ())).unwrap();
        assert_eq!(count_open_files(&directory), 4);
        for clip in &queued_clips {
            let (manifest, mut bytes) = (clip.get_manifest(), Vec::new());
            (0..2).for_each(|piece| clip.append_piece(piece, &mut bytes).unwrap());
            let content = vec![1; manifest.size_bytes as usize];
            assert_eq!(bytes, xorcast_coding::Coder::default().encode_pieces(manifest, &content, 0..2));
            clip.report_damage(std::io::Error::from(rustix::io::Errno::MFILE).into());
            assert!(!clip.is_damaged());
        }
        drop(queued_clips);
        assert_eq!(std::fs::read_dir(directory.path().join("temporary")).unwrap().count(), 0);
    }
}
