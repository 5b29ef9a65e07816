//! Why an HLS video cannot be read.

use std::path::{Path, PathBuf};

use xorcast_media::MediaError;
use xorcast_proto::hls_archive::ENTRY_NAME;

/// A day of segments of 1 s needs 4 MB.
pub(super) const MAX_PLAYLIST_BYTES: u64 = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum HlsError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("{} is not a valid HLS playlist of up to {MAX_PLAYLIST_BYTES} bytes", .0.display())]
    InvalidPlaylist(PathBuf),
    #[error("line {line_number} of {} is truncated or invalid: {cause}", path.display())]
    InvalidLine { path: PathBuf, line_number: usize, cause: &'static str },
    #[error("{} is truncated or unfinished: its type is VOD, but it has no EXT-X-ENDLIST tag", .0.display())]
    MissingEndTag(PathBuf),
    #[error("cannot read {}: {cause}", path.display())]
    Damaged { path: PathBuf, cause: MediaError },
    #[error("{} is truncated or damaged, or {} is not its key", path.display(), key_path.display())]
    Ciphertext { path: PathBuf, key_path: PathBuf },
    #[error("{} is truncated or damaged: AES-128 yields a multiple of 16 bytes", .0.display())]
    PartialBlock(PathBuf),
    #[error("{} is truncated or damaged: an AES-128 key has 16 bytes", .0.display())]
    ShortKey(PathBuf),
    #[error("{} lists no segments with a duration", .0.display())]
    NoSegments(PathBuf),
    #[error("the URI {0:?} is not a relative path within the playlist's directory")]
    ExternalUri(String),
    #[error("{} has {size_bytes} bytes, but its playlist needs {needed_bytes}", path.display())]
    ShortFile { path: PathBuf, size_bytes: u64, needed_bytes: u64 },
    #[error("only the main playlist can have the name {ENTRY_NAME}")]
    ReservedName,
}

impl HlsError {
    pub(super) fn for_path(path: &Path) -> impl Fn(std::io::Error) -> Self {
        move |cause| Self::Read { path: path.to_owned(), cause }
    }
}
