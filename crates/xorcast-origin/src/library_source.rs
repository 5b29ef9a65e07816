//! The state machine's view of the library. Loads run as tasks, at most one for each segment of a clip.

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use xorcast_origin_core::{ChunkRead, PieceSource};
use xorcast_proto::{FetchRejection, Hash, PieceIndex};

use crate::clip::StoredClip;
use crate::codeword::Purpose;
use crate::library::Library;
use crate::lock_mutex;
use crate::read_pool::ReadPool;
use crate::store_error::StoreError;

/// Fetches of a clip are rejected for this long after it has failed to load.
const FAILURE_LIFETIME: Duration = Duration::from_millis(200);
/// While a load has run for longer, its fetches are rejected if another origin exists. The load continues.
const MAX_LOAD_WAIT: Duration = Duration::from_secs(1);
/// A damaged clip that no other origin has replaced within this time counts as absent, so that its requests can end.
const MAX_REPAIR_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Loads {
    /// The start time of each load.
    running: FxHashMap<(Hash, usize), Instant>,
    failures: FxHashMap<Hash, (Instant, FetchRejection)>,
}

pub struct LibrarySource {
    library: Arc<Library>,
    loads: Arc<Mutex<Loads>>,
    pub read_pool: Arc<ReadPool>,
}

impl LibrarySource {
    pub fn new(library: Arc<Library>) -> Self {
        Self { library, loads: Arc::default(), read_pool: Arc::default() }
    }

    fn spawn_load(&self, encoding_hash: Hash, segment: usize, pieces: Vec<PieceIndex>) {
        let (library, loads) = (self.library.clone(), self.loads.clone());
        tokio::spawn(async move {
            let result = library.load_segments(encoding_hash, segment..segment + 1, &pieces, Purpose::Fetch).await;
            let mut loads = lock_mutex(&loads);
            loads.running.remove(&(encoding_hash, segment));
            let reason = match result {
                Ok(_) => return,
                Err(StoreError::Missing(_)) => FetchRejection::UnknownClip,
                Err(_) if library.inventory.get_damage_age(&encoding_hash) > Some(MAX_REPAIR_TIME) => {
                    FetchRejection::UnknownClip
                }
                Err(_) => FetchRejection::Unavailable,
            };
            loads.failures.retain(|_, (failed_at, _)| failed_at.elapsed() < FAILURE_LIFETIME);
            loads.failures.insert(encoding_hash, (Instant::now(), reason));
        });
    }
}

impl PieceSource for LibrarySource {
    type Clip = StoredClip;

    const IS_BLOCKING: bool = true;

    fn start_read(&mut self, read: ChunkRead<StoredClip>) {
        self.read_pool.start_read(read);
    }

    fn poll_clip(
        &mut self,
        &encoding_hash: &Hash,
        pieces: &[PieceIndex],
    ) -> Poll<Result<Arc<StoredClip>, FetchRejection>> {
        let segments = match self.library.get_open_clip(&encoding_hash) {
            Some(clip) => match &clip.find_missing_blocks(pieces, Purpose::Fetch)[..] {
                [] => return Poll::Ready(Ok(clip)),
                lists => lists.iter().map(|list| list.segment).collect(),
            },
            None => vec![0],
        };
        let mut loads = lock_mutex(&self.loads);
        if let Some(&(failed_at, reason)) = loads.failures.get(&encoding_hash)
            && failed_at.elapsed() < FAILURE_LIFETIME
        {
            return Poll::Ready(Err(reason));
        }
        let mut is_late = false;
        for segment in segments {
            let started_at = loads.running.entry((encoding_hash, segment)).or_insert_with(|| {
                self.spawn_load(encoding_hash, segment, pieces.to_vec());
                Instant::now()
            });
            is_late |= started_at.elapsed() > MAX_LOAD_WAIT;
        }
        if is_late && self.library.has_peers() { Poll::Ready(Err(FetchRejection::Unavailable)) } else { Poll::Pending }
    }
}
