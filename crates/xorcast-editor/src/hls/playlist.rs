//! Reads a playlist, and resolves the URIs in it. Tags that name no file are not interpreted, and stay as they are.

use std::io::Read;
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;
use xorcast_media::MediaError;
use xorcast_proto::hls_archive::ENTRY_NAME;

use super::line::Line;
use super::master_playlist::MasterPlaylist;
use super::media_playlist::MediaPlaylist;
use crate::source_file::SourceFile;

/// A day of segments of 1 s needs 4 MB.
const MAX_PLAYLIST_BYTES: u64 = 16 << 20;
/// The tags whose attributes decide which files a video has.
const ATTRIBUTE_TAGS: [&str; 4] = ["EXT-X-KEY", "EXT-X-MAP", "EXT-X-MEDIA", "EXT-X-STREAM-INF"];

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

pub(super) struct LineError {
    line_number: usize,
    cause: &'static str,
}

impl LineError {
    pub(super) fn new(line: &Line, cause: &'static str) -> Self {
        Self { line_number: line.number, cause }
    }

    pub(super) fn report_missing_uri(line: &Line) -> Self {
        Self::new(line, "expected a URI after this tag")
    }

    pub(super) fn add_path(self, path: &Path) -> HlsError {
        HlsError::InvalidLine { path: path.to_owned(), line_number: self.line_number, cause: self.cause }
    }
}

#[derive(Clone)]
pub(super) enum Playlist {
    Master(MasterPlaylist),
    Media(MediaPlaylist),
}

#[derive(Clone)]
pub(crate) struct PlaylistFile {
    pub(super) source: SourceFile,
    /// Without a byte order mark, which players refuse.
    pub(super) text: Vec<u8>,
    pub(super) playlist: Playlist,
}

impl PlaylistFile {
    pub(crate) fn read(path: &Path) -> Result<Self, HlsError> {
        let (source, mut bytes) = (SourceFile::record_state(path).map_err(HlsError::for_path(path))?, Vec::new());
        let file = std::fs::File::open(path).map_err(HlsError::for_path(path))?;
        file.take(MAX_PLAYLIST_BYTES + 1).read_to_end(&mut bytes).map_err(HlsError::for_path(path))?;
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        // A music or video player saves its list of whole files in the same format, but without HLS tags.
        let is_hls = text.starts_with(b"#EXTM3U") && text.windows(7).any(|tag| tag == b"#EXT-X-");
        if !is_hls || bytes.len() as u64 > MAX_PLAYLIST_BYTES {
            return Err(HlsError::InvalidPlaylist(path.to_owned()));
        }
        Self::parse_lines(source, Line::split_text(text)).map_err(|error| error.add_path(path))
    }

    pub(super) fn parse_lines(source: SourceFile, lines: Vec<Line>) -> Result<Self, LineError> {
        if let Some(line) = lines.iter().find(|line| ATTRIBUTE_TAGS.contains(&line.get_tag()) && line.has_open_quote())
        {
            return Err(LineError::new(line, "expected a closing quote"));
        }
        let text = lines.iter().flat_map(|line| &line.bytes).copied().collect();
        let playlist = match lines.iter().any(|line| matches!(line.get_tag(), "EXT-X-STREAM-INF" | "EXT-X-MEDIA")) {
            true => Playlist::Master(MasterPlaylist::parse(lines)?),
            false => Playlist::Media(MediaPlaylist::parse(&lines)?),
        };
        Ok(Self { source, text, playlist })
    }

    /// Lists the URIs of the playlists, segments and keys that this playlist names itself.
    pub(crate) fn list_uris(&self) -> Vec<&String> {
        match &self.playlist {
            Playlist::Master(master) => master.playlist_uris.iter().chain(&master.session_uris).collect(),
            Playlist::Media(media) => (media.segments.iter())
                .flat_map(|segment| {
                    let resources = segment.maps.iter().chain([&segment.media]);
                    segment.key_uris.iter().chain(resources.map(|resource| &resource.uri))
                })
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
