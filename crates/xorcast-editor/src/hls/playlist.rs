//! Reads a playlist, and resolves the URIs in it. Tags that name no file are not interpreted, and stay as they are.

use std::io::Read;
use std::path::Path;

use percent_encoding::percent_decode_str;

use super::error::{HlsError, MAX_PLAYLIST_BYTES};
use super::line::{Line, LineError, has_scheme};
use super::master_playlist::MasterPlaylist;
use super::media_playlist::MediaPlaylist;
use crate::source_file::SourceFile;

/// The tags whose attributes decide which files a video has.
const ATTRIBUTE_TAGS: [&str; 4] = ["EXT-X-KEY", "EXT-X-MAP", "EXT-X-MEDIA", "EXT-X-STREAM-INF"];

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
