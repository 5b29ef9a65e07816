//! The listing and the posters in the data directory.
//!
//! The file `catalog` is one record with every bucket, `confirmation` says when that listing was current, and `posters/HASH` is a poster or a file of subtitles. Nothing is synced: every read is
//! verified, and what is missing or damaged is fetched again.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use xorcast_coding::{Listing, format_hash, hash_bytes};
use xorcast_proto::wire::decode_message;
use xorcast_proto::{Hash, ListedClip, ListedPoster, ListingDigest};

use super::confirmation::ConfirmationRecord;
use crate::PhoneOptions;
use crate::files::{RecordFormat, open_data_file, require_free_space, run_blocking};
use crate::storage::{DiskStorage, LISTING_FILE};

const NEW_LISTING_FILE: &str = "catalog.new";
const POSTER_DIRECTORY: &str = "posters";
const CONFIRMATION_FILE: &str = "confirmation";
const CONFIRMATION_FORMAT: RecordFormat = RecordFormat { name: "confirmation", magic: *b"XCPN", version: 1 };
const FORMAT: RecordFormat = RecordFormat { name: "catalog", magic: *b"XCPL", version: 3 };
const FORMAT_2: RecordFormat = RecordFormat { version: 2, ..FORMAT };
const FORMAT_1: RecordFormat = RecordFormat { version: 1, ..FORMAT };

/// The posters' part of the quota.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PosterLimits {
    /// No poster is stored beyond this total.
    pub available_bytes: u64,
    /// Stored posters are deleted beyond this total. It is higher while the cache has yet to shrink.
    pub retained_bytes: u64,
}

pub(super) struct CatalogStore {
    pub poster_limits: watch::Sender<PosterLimits>,
    /// An upper bound on the size of the stored posters, or `None` if unknown. Its lock orders their changes.
    poster_bytes: Arc<Mutex<Option<u64>>>,
    /// The posters whose latest read since the start has matched their hash.
    verified_posters: Mutex<BTreeSet<Hash>>,
    directory: PathBuf,
    min_free_bytes: u64,
    /// An operation holds it, which keeps the directory locked.
    storage: Weak<DiskStorage>,
}

impl CatalogStore {
    pub fn new(options: &PhoneOptions, storage: &Arc<DiskStorage>) -> Self {
        let (directory, min_free_bytes) = (options.data_directory.clone(), options.min_free_bytes);
        let (poster_limits, poster_bytes, verified_posters) = Default::default();
        Self {
            poster_limits,
            poster_bytes,
            verified_posters,
            directory,
            min_free_bytes,
            storage: Arc::downgrade(storage),
        }
    }

    /// A listing that cannot be read, such as one of a later format version, counts as empty.
    pub async fn load_listing(&self) -> Listing {
        let result = self.run_operation(|directory| read_listing(&directory.join(LISTING_FILE))).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot read the stored catalog")).unwrap_or_default()
    }

    /// Returns the stored confirmation if it is that of the listing with `digest`.
    pub async fn load_confirmation(&self, digest: ListingDigest) -> Option<ConfirmationRecord> {
        let load_record = |directory: &Path| CONFIRMATION_FORMAT.load_record(&directory.join(CONFIRMATION_FILE));
        let (stored_digest, record): (ListingDigest, _) = self.run_operation(load_record).await.ok()??;
        (stored_digest == digest).then_some(record)
    }

    /// `digest` is that of the stored listing. With `None`, it deletes the confirmation.
    pub async fn save_confirmation(&self, digest: ListingDigest, record: Option<ConfirmationRecord>) -> io::Result<()> {
        self.run_operation(move |directory| match record {
            Some(record) => {
                write_file(&directory.join(CONFIRMATION_FILE), &CONFIRMATION_FORMAT.encode_record(&(digest, record)), 0)
            }
            None => delete_confirmation(directory),
        })
        .await
    }

    /// Also deletes the posters that `listing` does not name, and the confirmation. So if the write fails, as on a full
    /// disk, no later start plays a clip whose takedown the phone has known.
    pub async fn save_listing(&self, listing: Listing) -> io::Result<()> {
        let hashes: BTreeSet<_> =
            listing.list_clips().flat_map(ListedClip::list_attachments).map(|file| file.hash).collect();
        self.verified_posters.lock().retain(|hash| hashes.contains(hash));
        self.run_operation(move |directory| {
            delete_confirmation(directory)?;
            let paths: BTreeSet<_> = hashes.iter().map(|hash| get_poster_path(directory, hash)).collect();
            let unused_files = list_poster_files(directory).into_iter().filter(|(path, _)| !paths.contains(path));
            unused_files.for_each(|(path, _)| _ = fs::remove_file(path));
            write_file(&directory.join(NEW_LISTING_FILE), &encode_listing(&listing), 0)?;
            fs::rename(directory.join(NEW_LISTING_FILE), directory.join(LISTING_FILE))
        })
        .await
    }

    /// Reads an intact poster only once after each start, because a power loss can keep its length but not its bytes.
    pub async fn has_poster(&self, poster: ListedPoster) -> bool {
        let is_verified = self.verified_posters.lock().contains(&poster.hash);
        self.has_poster_file(poster).await && (is_verified || self.load_poster(poster.hash).await.is_some())
    }

    async fn has_poster_file(&self, poster: ListedPoster) -> bool {
        let metadata = self.run_operation(move |directory| get_poster_path(directory, &poster.hash).metadata()).await;
        metadata.is_ok_and(|metadata| metadata.len() == u64::from(poster.size_bytes))
    }

    pub async fn load_poster(&self, hash: Hash) -> Option<Bytes> {
        let data = self.run_operation(move |directory| fs::read(get_poster_path(directory, &hash))).await;
        let data = data.ok().filter(|data| hash_bytes(data) == hash);
        match data {
            Some(_) => self.verified_posters.lock().insert(hash),
            None => self.verified_posters.lock().remove(&hash),
        };
        data.map(Bytes::from)
    }

    pub async fn has_poster_space(&self, poster: ListedPoster) -> bool {
        let fits = move |directory: &Path, total_bytes: &mut u64, limits: PosterLimits| {
            Ok(fits_limit(directory, total_bytes, poster.size_bytes.into(), limits.available_bytes))
        };
        self.has_poster_file(poster).await || self.change_posters(fits).await.unwrap_or(false)
    }

    /// Fails with [`io::ErrorKind::QuotaExceeded`] if the poster does not fit [`PosterLimits::available_bytes`].
    pub async fn save_poster(&self, hash: Hash, data: Bytes) -> io::Result<()> {
        let min_free_bytes = self.min_free_bytes;
        self.change_posters(move |directory, total_bytes, limits| {
            let path = get_poster_path(directory, &hash);
            let added_bytes = (data.len() as u64).saturating_sub(path.metadata().map_or(0, |metadata| metadata.len()));
            if !fits_limit(directory, total_bytes, added_bytes, limits.available_bytes) {
                return Err(io::ErrorKind::QuotaExceeded.into());
            }
            *total_bytes += added_bytes;
            fs::create_dir_all(directory.join(POSTER_DIRECTORY))?;
            write_file(&path, &data, min_free_bytes)
        })
        .await
    }

    /// Deletes posters until the others fit [`PosterLimits::retained_bytes`].
    pub async fn trim_posters(&self) {
        let retained_bytes = self.poster_limits.borrow().retained_bytes;
        if self.poster_bytes.try_lock().is_some_and(|total| total.is_some_and(|total| total <= retained_bytes)) {
            return;
        }
        let delete_excess = |directory: &Path, total_bytes: &mut u64, limits: PosterLimits| {
            let mut files = list_poster_files(directory);
            *total_bytes = files.iter().map(|(_, size_bytes)| size_bytes).sum();
            while let Some((path, size_bytes)) = files.pop_if(|_| *total_bytes > limits.retained_bytes) {
                fs::remove_file(path)?;
                *total_bytes -= size_bytes;
            }
            Ok(())
        };
        if let Err(error) = self.change_posters(delete_excess).await {
            tracing::warn!(%error, "cannot delete the posters that exceed the quota");
        }
    }

    /// `operation` gets the data directory, the bound on the posters' size, and the current limits.
    async fn change_posters<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Path, &mut u64, PosterLimits) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (poster_bytes, limits) = (self.poster_bytes.clone(), self.poster_limits.subscribe());
        self.run_operation(move |directory| {
            let mut poster_bytes = poster_bytes.lock();
            let limits = *limits.borrow();
            operation(directory, poster_bytes.get_or_insert_with(|| measure_posters(directory)), limits)
        })
        .await
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let storage = self.storage.upgrade().ok_or_else(|| io::Error::other("the phone has stopped"))?;
        let directory = self.directory.clone();
        run_blocking(move || {
            let _storage = storage;
            operation(&directory)
        })
        .await
    }
}

fn delete_confirmation(directory: &Path) -> io::Result<()> {
    match fs::remove_file(directory.join(CONFIRMATION_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Returns `None` unless the file has `format`, in which the buckets are not in CBOR.
fn read_postcard_clips<T: DeserializeOwned>(format: &RecordFormat, path: &Path) -> Option<impl Iterator<Item = T>> {
    let buckets: Vec<(u8, Bytes)> = format.load_record(path).ok()??;
    Some(buckets.into_iter().flat_map(|(_, bucket)| decode_message::<Vec<T>>(&bucket).unwrap_or_default()))
}

fn read_listing(path: &Path) -> io::Result<Listing> {
    if let Some(clips) = read_postcard_clips::<ListedClip>(&FORMAT_2, path) {
        return Ok(clips.collect());
    } else if let Some(clips) = read_postcard_clips(&FORMAT_1, path) {
        let convert_clip = |(clip_id, version, title, duration, poster, original, low_rendition)| ListedClip {
            clip_id,
            version,
            title,
            duration,
            poster,
            original,
            low_rendition,
            taken_down_version: 0,
            publication_index: 0,
            expires_at: None,
            metadata: None,
            subtitles: None,
        };
        let set_index = |clip: ListedClip| ListedClip { publication_index: clip.original.content.0, ..clip };
        return Ok(clips.map(convert_clip).map(set_index).collect());
    }
    let mut listing = Listing::default();
    listing.replace_buckets(FORMAT.load_record(path)?.unwrap_or_default());
    Ok(listing)
}

fn encode_listing(listing: &Listing) -> Vec<u8> {
    FORMAT.encode_record(&Vec::from_iter(listing.list_other_buckets(&[])))
}

fn get_poster_path(directory: &Path, hash: &Hash) -> PathBuf {
    directory.join(POSTER_DIRECTORY).join(format_hash(hash))
}

/// Returns each stored poster's path and size.
fn list_poster_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(directory.join(POSTER_DIRECTORY)).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len()))).collect()
}

fn measure_posters(directory: &Path) -> u64 {
    list_poster_files(directory).iter().map(|(_, size_bytes)| size_bytes).sum()
}

/// Returns whether `added_bytes` more fit `limit_bytes`. Before it denies that, it makes the bound `total_bytes` exact.
fn fits_limit(directory: &Path, total_bytes: &mut u64, added_bytes: u64, limit_bytes: u64) -> bool {
    if *total_bytes + added_bytes > limit_bytes {
        *total_bytes = measure_posters(directory);
    }
    *total_bytes + added_bytes <= limit_bytes
}

/// Overwrites in place, so that a concurrent write of the same bytes never shortens the file.
fn write_file(path: &Path, bytes: &[u8], min_free_bytes: u64) -> io::Result<()> {
    let mut file = open_data_file(path)?;
    require_free_space(&file, min_free_bytes + bytes.len() as u64)?;
    file.write_all(bytes)?;
    file.set_len(bytes.len() as u64)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use xorcast_proto::wire::encode_message;
    use xorcast_proto::{ContentId, ListedFile, MediaType};

    use super::*;

    #[test]
    fn format_versions_are_pinned_and_earlier_ones_are_converted() {
        let file = ListedFile {
            content: ContentId(7),
            clip_hash: [1; 32],
            size_bytes: 3_000_000,
            media_type: MediaType::QuickTime,
            source_piece_counts: [45, 2188].into_iter().collect(),
            extents: None,
        };
        let clip = ListedClip {
            clip_id: "goal".into(),
            version: 2,
            title: Some("1:0".into()),
            duration: Some(Duration::from_millis(60_040)),
            poster: Some(ListedPoster { hash: [2; 32], size_bytes: 7700, media_type: MediaType::Png }),
            original: file.clone(),
            low_rendition: Some(file),
            taken_down_version: 0,
            publication_index: 7,
            expires_at: None,
            metadata: None,
            subtitles: None,
        };
        let ListedClip { clip_id, version, title, duration, poster, original, low_rendition, .. } = clip.clone();
        let first_bucket = encode_message(&vec![(clip_id, version, title, duration, poster, original, low_rendition)]);
        let second_bucket = encode_message(&vec![&clip]);
        let listing = Listing::from_iter([clip]);
        let encode_old_listing = |format: RecordFormat, old_bucket: Vec<u8>| {
            let convert_bucket =
                |(index, bucket): (u8, Bytes)| (index, if bucket.len() > 1 { old_bucket.clone() } else { vec![0] });
            format.encode_record(&Vec::from_iter(listing.list_other_buckets(&[]).map(convert_bucket)))
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        for (bytes, expected_hash) in [
            (
                encode_old_listing(FORMAT_1, first_bucket),
                "fbe38186712997b8631b5ed771c143a424e833242a24f0741a617c76cab144d9",
            ),
            (
                encode_old_listing(FORMAT_2, second_bucket),
                "15c624f1136305ad72b98f5286323521ecb06a122c648082a7e2c5167609643c",
            ),
            (encode_listing(&listing), "6a02ca0cd755798fc65eacc8428290f90bc308647412864f3c887ebaf5604b2e"),
        ] {
            fs::write(&file, &bytes).unwrap();
            assert_eq!(read_listing(file.path()).unwrap(), listing);
            assert_eq!(format_hash(&hash_bytes(&bytes)), expected_hash);
        }
    }
}
