//! The storage of the delivery state machine: the piece cache, and temporary buffers for requested clips.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use tokio::sync::{Notify, watch};
use xorcast_phone_core::{Buffer, PieceRead, Storage};
use xorcast_proto::{ContentId, Hash, PhoneId, PieceIndex, Term};

use crate::buffer::{create_unreserved_buffer, forbid_references, lacks_buffer_space};
use crate::cache::{PieceCache, clear_index};
use crate::create_buffer;
use crate::files::{RecordFormat, open_data_file};
use crate::interrupted_writes::delete_interrupted_writes;
use crate::settings::{Settings, SettingsFile};

/// Names the cluster whose content IDs the cache and the listing have. Releases before 0.4.0 did not write it.
pub(crate) const CLUSTER_ID_FILE: &str = "cluster-id";
const CLUSTER_ID_FORMAT: RecordFormat = RecordFormat { name: "cluster ID", magic: *b"XCPI", version: 1 };
pub(crate) const LISTING_FILE: &str = "catalog";

/// Everything in the data directory. The directory stays locked while any background operation holds this.
pub(crate) struct DiskStorage {
    pub cache: PieceCache,
    pub settings_file: SettingsFile,
    /// Notified when a read finds a damaged piece, or the first scrub may run.
    pub scrub_due: Notify,
    /// Notified when an operation finds that the directory is missing.
    pub deletion_found: Notify,
    /// Changes when the directory has been created again, so that every file must be written again.
    pub recreations: watch::Sender<()>,
    /// Makes the gateway, whose pins hold buffers, release one clip. Returns whether it had one.
    pub clip_releaser: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    directory: PathBuf,
    cluster_id: String,
}

impl DiskStorage {
    /// The cache and the listing of another cluster than `cluster_id` start empty.
    pub fn open(
        directory: &Path,
        phone: PhoneId,
        piece_bytes: usize,
        cluster_id: String,
    ) -> io::Result<(Self, Settings)> {
        fs::create_dir_all(directory)?;
        let (settings_file, settings) = SettingsFile::open(directory, phone)?;
        if let Err(error) = delete_interrupted_writes(directory) {
            tracing::warn!(%error, "cannot delete the files of an interrupted write");
        }
        let stored_id: Option<String> = CLUSTER_ID_FORMAT.load_record(&directory.join(CLUSTER_ID_FILE))?;
        if stored_id.as_ref().is_some_and(|stored_id| *stored_id != cluster_id) {
            clear_index(directory)?;
            open_data_file(&directory.join(LISTING_FILE))?.set_len(0)?;
        }
        let (cache, directory) = (PieceCache::open(directory, piece_bytes)?, directory.to_owned());
        let (scrub_due, deletion_found, recreations, clip_releaser) = Default::default();
        let storage =
            Self { cache, settings_file, scrub_due, deletion_found, recreations, clip_releaser, directory, cluster_id };
        if stored_id.as_ref() != Some(&storage.cluster_id) {
            storage.save_cluster_id();
        }
        Ok((storage, settings))
    }

    /// Creates and locks the directory after a deletion of the settings file.
    pub fn recreate_directory(&self) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        self.settings_file.reopen()?;
        self.save_cluster_id();
        self.recreations.send_replace(());
        Ok(())
    }

    /// A failure, as on a full disk, only leaves the check to [`Storage::verify_encoding`].
    fn save_cluster_id(&self) {
        let (path, record) = (self.directory.join(CLUSTER_ID_FILE), CLUSTER_ID_FORMAT.encode_record(&self.cluster_id));
        if let Err(error) = open_data_file(&path).and_then(|mut file| io::Write::write_all(&mut file, &record)) {
            tracing::warn!(path = %path.display(), %error, "cannot store the cluster's ID");
        }
    }
}

impl Storage for DiskStorage {
    fn list_pieces(&self, content: ContentId, pieces: &mut Vec<PieceIndex>) {
        self.cache.list_pieces(content, pieces);
    }

    fn read_piece(&self, term: Term, output: &mut [u8]) -> PieceRead {
        let result = self.cache.read_piece(term, output);
        if result == PieceRead::Damaged {
            self.scrub_due.notify_one();
        }
        result
    }

    fn verify_encoding(&self, content: ContentId, encoding_hash: &Hash) {
        if !self.cache.verify_encoding(content, encoding_hash) {
            self.scrub_due.notify_one();
        }
    }

    fn create_buffer(&self, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
        match create_buffer(&self.directory, expected_bytes) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.deletion_found.notify_one();
                fs::create_dir_all(&self.directory)?;
                create_buffer(&self.directory, expected_bytes)
            }
            result => result,
        }
    }

    fn create_replacement_buffer(&self, expected_bytes: u64) -> Arc<dyn Buffer> {
        let buffer = self.create_buffer(expected_bytes).unwrap_or_else(|_| create_unreserved_buffer(&self.directory));
        // The damage can be in a page of the log that also has intact symbols.
        forbid_references(&*buffer);
        buffer
    }

    fn lacks_space(&self, buffer_count: u64, expected_bytes: u64) -> bool {
        lacks_buffer_space(&self.directory, buffer_count, expected_bytes)
    }

    fn release_clip(&self) -> bool {
        self.clip_releaser.get().is_some_and(|release_clip| release_clip())
    }
}
