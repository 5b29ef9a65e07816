//! The latest comparison of the store with the catalog.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Notify, watch};
use xorcast_api::OriginClip;
use xorcast_proto::{ContentId, Hash};

/// Covers the interval between two reads, and two replicas that refuse one after 5 s each.
const MAX_CATALOG_AGE: Duration = Duration::from_secs(20);
/// Requests for the current catalog share one read in this interval.
const MIN_CATALOG_INTERVAL: Duration = Duration::from_millis(200);
const CATALOG_TIMEOUT: Duration = Duration::from_secs(5);

/// The answer to a linearizable read.
#[derive(Clone)]
pub struct Catalog {
    pub clips: Arc<[OriginClip]>,
    /// `clips` reflects every write that a majority had committed by this time.
    pub requested_at: Instant,
    /// The cluster has never published a clip, so it can be a new one that awaits a restore from its backup.
    pub is_cluster_new: bool,
    /// The indexes of `clips`, in the order of their encoding hashes.
    indexes_by_hash: Arc<[usize]>,
}

impl Catalog {
    /// `next_content` is the ID of the next file that the cluster publishes.
    pub fn new(clips: Vec<OriginClip>, requested_at: Instant, next_content: ContentId) -> Self {
        let mut indexes = Vec::from_iter(0..clips.len());
        indexes.sort_unstable_by_key(|&index| clips[index].encoding_hash);
        let is_cluster_new = clips.is_empty() && next_content == ContentId(0);
        Self { clips: clips.into(), requested_at, is_cluster_new, indexes_by_hash: indexes.into() }
    }

    /// Several clips can have the same file.
    pub fn list_clips_with_hash(&self, encoding_hash: &Hash) -> impl Iterator<Item = &OriginClip> {
        let start = self.indexes_by_hash.partition_point(|&index| self.clips[index].encoding_hash < *encoding_hash);
        let clips = self.indexes_by_hash[start..].iter().map(|&index| &self.clips[index]);
        clips.take_while(move |clip| clip.encoding_hash == *encoding_hash)
    }
}

/// Each list has the most popular clip first.
#[derive(Default, PartialEq)]
pub struct Survey {
    pub catalog: Arc<[OriginClip]>,
    /// Absent or damaged.
    pub missing: Vec<OriginClip>,
    /// Files that have changed since their verification, or have had none. The suspect ones come first.
    pub unverified: Vec<OriginClip>,
    /// Every file that the origin had at its start has been verified.
    pub is_start_complete: bool,
    /// Until then, the unverified files that have changed since the previous process's last verification.
    pub suspect_contents: Vec<ContentId>,
    /// The latest change time of the catalog's files, if all are intact and verified.
    pub verified_until_ns: Option<i128>,
}

#[derive(Default)]
pub struct Surveyor {
    /// `None` until the catalog has arrived.
    pub survey: watch::Sender<Option<Arc<Survey>>>,
    /// The first read of the catalog has failed, or every missing clip has been copied or tried.
    pub is_caught_up: watch::Sender<bool>,
    catalog: watch::Sender<Option<Catalog>>,
    /// The ID of the cluster's next file, according to the replica that has answered a report last.
    pub next_content: watch::Sender<ContentId>,
    /// The files outside the catalog that only other origins hold. `None` until those have been asked.
    pub missing_retained_count: watch::Sender<Option<usize>>,
    pub publication_signal: Notify,
}

impl Surveyor {
    pub fn get_survey(&self) -> Option<Arc<Survey>> {
        self.survey.borrow().clone()
    }

    pub fn set_catalog(&self, catalog: Catalog) {
        self.catalog.send_replace(Some(catalog));
    }

    /// Returns the latest catalog, if it reflects every write that is older than `max_age`.
    pub fn get_catalog(&self, max_age: Duration) -> Option<Catalog> {
        self.catalog.borrow().clone().filter(|catalog| catalog.requested_at.elapsed() <= max_age)
    }

    pub async fn wait_for_first_catalog(&self) {
        drop(self.catalog.subscribe().wait_for(Option::is_some).await);
    }

    /// Returns a catalog that reflects every write before this call, or `None` after a timeout.
    pub async fn read_current_catalog(&self) -> Option<Catalog> {
        let (called_at, mut catalogs) = (Instant::now(), self.catalog.subscribe());
        let read_catalog = async {
            loop {
                let requested_at = match &*catalogs.borrow_and_update() {
                    Some(catalog) if catalog.requested_at >= called_at => return catalog.clone(),
                    catalog => catalog.as_ref().map_or(called_at, |catalog| catalog.requested_at),
                };
                let due_at = (requested_at + MIN_CATALOG_INTERVAL).into();
                if tokio::time::timeout_at(due_at, catalogs.changed()).await.is_err() {
                    self.publication_signal.notify_one();
                    _ = catalogs.changed().await;
                }
            }
        };
        tokio::time::timeout(CATALOG_TIMEOUT, read_catalog).await.ok()
    }

    /// Returns why the origin is not ready, unless it holds every clip.
    pub fn check_completeness(&self) -> Result<(), String> {
        let survey = self.get_survey().ok_or("the origin has not read the catalog yet")?;
        if self.get_catalog(MAX_CATALOG_AGE).is_none() {
            return Err(format!("no majority of the replicas has sent the catalog for {MAX_CATALOG_AGE:?}"));
        }
        match (&survey.missing[..], survey.unverified.len()) {
            (missing @ [first, ..], _) => Err(format!(
                "{} of the catalog's files are missing or damaged, first {:?}",
                missing.len(),
                first.clip_id
            )),
            (_, count) if !survey.is_start_complete => {
                Err(format!("{count} of the catalog's files await verification"))
            }
            _ => match *self.missing_retained_count.borrow() {
                None => Err("the origin has not compared its store with the other origins yet".to_owned()),
                Some(0) => Ok(()),
                Some(count) => {
                    Err(format!("{count} replaced or removed versions await their copy from another origin"))
                }
            },
        }
    }
}
