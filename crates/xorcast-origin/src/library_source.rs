//! The state machine's view of the library. Loads run as tasks, at most one for each segment of a clip.

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_origin_core::PieceSource;
use xorcast_proto::{FetchRejection, Hash, PieceIndex};

use crate::clip::StoredClip;
use crate::codeword::Purpose;
use crate::library::Library;
use crate::lock_mutex;
use crate::store_error::StoreError;

/// Fetches of a clip are rejected for this long after it has failed to load.
const FAILURE_LIFETIME: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Loads {
    running: FxHashSet<(Hash, usize)>,
    failures: FxHashMap<Hash, (Instant, FetchRejection)>,
}

pub struct LibrarySource {
    library: Arc<Library>,
    loads: Arc<Mutex<Loads>>,
}

impl LibrarySource {
    pub fn new(library: Arc<Library>) -> Self {
        Self { library, loads: Arc::default() }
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
                Err(_) => FetchRejection::Unavailable,
            };
            loads.failures.retain(|_, (failed_at, _)| failed_at.elapsed() < FAILURE_LIFETIME);
            loads.failures.insert(encoding_hash, (Instant::now(), reason));
        });
    }
}

impl PieceSource for LibrarySource {
    type Clip = StoredClip;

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
        for segment in segments.into_iter().filter(|&segment| loads.running.insert((encoding_hash, segment))) {
            self.spawn_load(encoding_hash, segment, pieces.to_vec());
        }
        Poll::Pending
    }
}
