//! The storage of the delivery state machine: the piece cache, and temporary buffers for requested clips.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::sync::Notify;
use xorcast_phone_core::{Buffer, PieceRead, Storage};
use xorcast_proto::{ContentId, PieceIndex, Term};

use crate::cache::PieceCache;
use crate::create_buffer;
use crate::settings::{Settings, SettingsFile};

/// Everything in the data directory. The directory stays locked while any background operation holds this.
pub(crate) struct DiskStorage {
    pub cache: PieceCache,
    pub settings_file: SettingsFile,
    /// Notified when a read finds a damaged piece.
    pub damage_found: Notify,
    directory: PathBuf,
}

impl DiskStorage {
    pub fn open(directory: &Path, piece_bytes: usize) -> io::Result<(Self, Settings)> {
        std::fs::create_dir_all(directory)?;
        let (settings_file, settings) = SettingsFile::open(directory)?;
        let cache = PieceCache::open(directory, piece_bytes)?;
        Ok((Self { cache, settings_file, damage_found: Notify::new(), directory: directory.to_owned() }, settings))
    }
}

impl Storage for DiskStorage {
    fn list_pieces(&self, content: ContentId, pieces: &mut Vec<PieceIndex>) {
        self.cache.list_pieces(content, pieces);
    }

    fn read_piece(&self, term: Term, output: &mut [u8]) -> PieceRead {
        let result = self.cache.read_piece(term, output);
        if result == PieceRead::Damaged {
            self.damage_found.notify_one();
        }
        result
    }

    fn create_buffer(&self, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
        create_buffer(&self.directory, expected_bytes)
    }
}
