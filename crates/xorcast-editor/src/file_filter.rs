//! Which of a directory's files are clips. A clip is readable on every phone, so a file in doubt is skipped.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use xorcast_media::identify_media;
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
const SIGNATURE_BYTES: u64 = 16;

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
            // A language can follow the video's name.
            Some(MediaKind::Subtitles) => is_sidecar || self.media_names.contains(split_extension(stem).0),
            Some(_) => false,
            None => {
                let is_named_after_media = !extension.is_empty() && guess_kind(split_extension(stem).1).is_some();
                // The check of an unreadable file reports the error.
                is_sidecar || is_named_after_media || self.is_content_skipped(path).unwrap_or(false)
            }
        }
    }

    /// Beside video or audio, only recognized media are clips. Elsewhere, any content but archives and documents is.
    fn is_content_skipped(&self, path: &Path) -> std::io::Result<bool> {
        let (mut file, mut prefix) = (File::open(path)?, Vec::new());
        if !self.media_names.is_empty() {
            return Ok(identify_media(&mut file, None)? == MediaType::Opaque);
        }
        file.take(SIGNATURE_BYTES).read_to_end(&mut prefix)?;
        Ok(SKIPPED_SIGNATURES.iter().any(|signature| prefix.starts_with(signature)))
    }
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
