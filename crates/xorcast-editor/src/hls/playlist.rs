//! Reads a playlist, and resolves the URIs in it.

use std::io::Read;
use std::path::{Path, PathBuf};

use m3u8_rs::Playlist;
use percent_encoding::percent_decode_str;
use xorcast_proto::hls_archive::ENTRY_NAME;

/// A day of segments of 1 s needs 4 MB.
const MAX_PLAYLIST_BYTES: u64 = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum HlsError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("{} is not a valid HLS playlist of up to {MAX_PLAYLIST_BYTES} bytes", .0.display())]
    InvalidPlaylist(PathBuf),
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

#[derive(Clone)]
pub(crate) struct PlaylistFile {
    /// Without a byte order mark, which players refuse.
    pub(super) text: Vec<u8>,
    pub(super) playlist: Playlist,
}

impl PlaylistFile {
    pub(crate) fn read(path: &Path) -> Result<Self, HlsError> {
        let mut bytes = Vec::new();
        let file = std::fs::File::open(path).map_err(HlsError::for_path(path))?;
        file.take(MAX_PLAYLIST_BYTES + 1).read_to_end(&mut bytes).map_err(HlsError::for_path(path))?;
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        // A music or video player saves its list of whole files in the same format, but without HLS tags.
        let is_valid = bytes.len() as u64 <= MAX_PLAYLIST_BYTES && text.windows(7).any(|tag| tag == b"#EXT-X-");
        match m3u8_rs::parse_playlist(text) {
            Ok((rest, playlist)) if is_valid && rest.trim_ascii().is_empty() => {
                Ok(Self { text: text.into(), playlist })
            }
            _ => Err(HlsError::InvalidPlaylist(path.to_owned())),
        }
    }

    /// Lists the URIs of the playlists, segments and keys that this playlist names itself.
    pub(crate) fn list_uris(&self) -> Vec<&String> {
        match &self.playlist {
            Playlist::MasterPlaylist(master) => (master.variants.iter().map(|variant| &variant.uri))
                .chain(master.alternatives.iter().filter_map(|alternative| alternative.uri.as_ref()))
                .collect(),
            Playlist::MediaPlaylist(media) => (media.segments.iter())
                .flat_map(|segment| {
                    let key_uri = segment.key.as_ref().and_then(|key| key.uri.as_ref());
                    [key_uri, segment.map.as_ref().map(|map| &map.uri), Some(&segment.uri)]
                })
                .flatten()
                .collect(),
        }
    }
}

pub(super) fn has_scheme(uri: &str) -> bool {
    uri.split_once(':').is_some_and(|(scheme, _)| scheme.chars().all(|character| character.is_ascii_alphabetic()))
}

/// Returns the path that a player requests for `uri` in the playlist at `base`. Both paths are relative to one root,
/// which a URI must not leave: the editor has named no other file.
pub(crate) fn resolve_uri(base: &str, uri: &str) -> Result<String, HlsError> {
    let make_error = || HlsError::ExternalUri(uri.to_owned());
    let path = percent_decode_str(uri.trim().split(['?', '#']).next().unwrap_or_default()).decode_utf8_lossy();
    if has_scheme(uri) || path.starts_with('/') {
        return Err(make_error());
    }
    let mut components: Vec<_> = base.split('/').collect();
    components.pop();
    for component in path.split('/') {
        match component {
            "." => {}
            ".." => _ = components.pop().ok_or_else(make_error)?,
            _ => components.push(component),
        }
    }
    Ok(components.join("/"))
}
