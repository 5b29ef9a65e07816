//! An HLS video, with MPEG-TS or CMAF segments, as one clip (journal/one-video-one-clip.md).

mod archive;
mod error;
mod integrity;
mod line;
mod master_playlist;
mod media_playlist;
mod playlist;
mod unpacked_archive;
mod variants;

pub(crate) use archive::build_archive;
pub use error::HlsError;
pub(crate) use playlist::{PlaylistFile, resolve_uri};
pub(crate) use unpacked_archive::UnpackedArchive;
pub(crate) use variants::list_variants;
