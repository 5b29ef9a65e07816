//! Which of a directory's files are clips. A clip is readable on every phone, so a file in doubt is skipped.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use xorcast_media::{CONTENT_PREFIX_BYTES, has_unread_video_signature, identify_media, is_text};
use xorcast_proto::{MediaKind, MediaType};

/// Each group is a list of extensions.
const SKIPPED_EXTENSIONS: [&str; 5] = [
    // Spreadsheets, documents and archives.
    "tsv xls xlsx ods numbers doc docx odt pages pdf zip 7z rar tar gz",
    // Configuration and secrets.
    "toml yaml yml json xml ini conf cfg config properties plist env token pem crt der p12 pfx jks kdbx gpg log db sqlite",
    // Unfinished copies.
    "part partial filepart crdownload download opdownload !qb !ut aria2 tmp temp bak swp lock",
    // The files that cameras, editing tools and file managers add.
    "lnk xmp thm lrv lrf aae prproj aep drp pek cfa sfk bim cpi mpl bdm md5 sha1 sha256 sfv mhl nfo srt",
    // Playlists of no HLS video.
    "m3u m3u8 mpd pls asx wpl",
];
/// ZIP and the documents based on it, gzip, xz, zstd, bzip2, 7z, RAR, OLE documents, PDF, SQLite, and xorcast's backups.
const SKIPPED_SIGNATURES: [&[u8]; 11] = [
    b"PK\x03\x04",
    b"\x1f\x8b\x08",
    b"\xfd7zXZ",
    b"\x28\xb5\x2f\xfd",
    b"BZh",
    b"7z\xbc\xaf",
    b"Rar!",
    b"\xd0\xcf\x11\xe0",
    b"%PDF",
    b"SQLite format",
    b"XCSNAPSH",
];
/// Video containers whose layout `xorcast-media` does not read.
const UNREAD_VIDEO_EXTENSIONS: [&str; 7] = ["avi", "flv", "mpeg", "mpg", "mxf", "ogv", "wmv"];
/// Extensions of both videos and source code.
const AMBIGUOUS_EXTENSIONS: [&str; 3] = ["mod", "mts", "ts"];

pub(crate) struct FileFilter {
    /// The names of the video and audio files, with and without their extensions.
    media_names: BTreeSet<String>,
}

impl FileFilter {
    /// `names` are the relative paths of all files.
    pub(crate) fn new<'a>(names: impl Iterator<Item = &'a String>) -> Self {
        let is_playable = |name: &&String| {
            matches!(
                guess_kind(split_extension(name).1),
                Some(MediaKind::Video | MediaKind::Audio | MediaKind::Playlist)
            )
        };
        let media_names = names.filter(is_playable).flat_map(|name| [name.clone(), split_extension(name).0.to_owned()]);
        Self { media_names: media_names.collect() }
    }

    /// `name` is the relative path of the file at `path`.
    pub(crate) fn is_skipped(&self, name: &str, path: &Path) -> bool {
        let (stem, extension) = split_extension(name);
        if SKIPPED_EXTENSIONS
            .iter()
            .flat_map(|group| group.split(' '))
            .any(|other| other.eq_ignore_ascii_case(extension))
        {
            return true;
        }
        let is_sidecar = !extension.is_empty() && self.media_names.contains(stem);
        match guess_kind(extension) {
            // A language and flags can follow the video's name.
            Some(MediaKind::Subtitles) => name
                .rmatch_indices(['.', '/'])
                .take_while(|&(_, separator)| separator == ".")
                .any(|(index, _)| self.media_names.contains(&name[..index])),
            Some(_) => {
                AMBIGUOUS_EXTENSIONS.iter().any(|other| other.eq_ignore_ascii_case(extension))
                    && read_prefix(path).is_ok_and(|prefix| is_text(&prefix))
            }
            None => {
                let is_named_after_media = !extension.is_empty() && guess_kind(split_extension(stem).1).is_some();
                // The check of an unreadable file reports the error.
                is_sidecar || is_named_after_media || self.is_content_skipped(path).unwrap_or(false)
            }
        }
    }

    /// Beside video or audio, only recognized media are clips. Elsewhere, any content but archives and documents is.
    fn is_content_skipped(&self, path: &Path) -> std::io::Result<bool> {
        let prefix = read_prefix(path)?;
        if self.media_names.is_empty() {
            return Ok(SKIPPED_SIGNATURES.iter().any(|signature| prefix.starts_with(signature)));
        }
        Ok(!has_unread_video_signature(&prefix) && identify_media(&mut File::open(path)?, None)? == MediaType::Opaque)
    }
}

pub(crate) fn read_prefix(path: &Path) -> std::io::Result<Vec<u8>> {
    let mut prefix = Vec::new();
    File::open(path)?.take(CONTENT_PREFIX_BYTES).read_to_end(&mut prefix).map(|_| prefix)
}

pub(crate) fn is_unread_video_extension(extension: &str) -> bool {
    UNREAD_VIDEO_EXTENSIONS.iter().any(|other| other.eq_ignore_ascii_case(extension))
}

/// Returns `None` unless `extension` is that of media, or of opaque content.
pub(crate) fn guess_kind(extension: &str) -> Option<MediaKind> {
    MediaType::from_extension(extension).map(MediaType::get_kind).or_else(|| {
        match mime_guess::from_ext(extension).first_raw()?.split_once('/')?.0 {
            "video" => Some(MediaKind::Video),
            "audio" => Some(MediaKind::Audio),
            "image" => Some(MediaKind::Image),
            _ => None,
        }
    })
}

/// The extension is empty if the last component of `name` has none.
fn split_extension(name: &str) -> (&str, &str) {
    name.rsplit_once('.').filter(|(_, extension)| !extension.contains('/')).unwrap_or((name, ""))
}
