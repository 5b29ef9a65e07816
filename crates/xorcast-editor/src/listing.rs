//! Finds the clips at or below a path, and their default IDs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};
use xorcast_proto::hls_archive::is_generic_playlist_name;
use xorcast_proto::{MediaKind, MediaType};

use crate::EditorError;
use crate::file_filter::FileFilter;
use crate::hls::{PlaylistFile, resolve_uri};

/// Files and directories that an operating system or a file server creates and hides, in lower case.
const SYSTEM_NAMES: [&str; 9] = [
    "thumbs.db",
    "ehthumbs.db",
    "desktop.ini",
    "$recycle.bin",
    "system volume information",
    "__macosx",
    "icon\r",
    "@eadir",
    "lost+found",
];

#[derive(Default)]
pub(crate) struct Listing {
    /// Each clip's default ID and its file. That of an HLS video is its main playlist.
    pub(crate) clips: Vec<(String, PathBuf)>,
    /// The files in an HLS video's directory that no playlist names, each with that video's ID.
    pub(crate) companions: Vec<(String, PathBuf)>,
    /// The other files that are no clips, but that the editor can see.
    pub(crate) skipped: Vec<PathBuf>,
    /// The path is itself one clip: a file, or the directory of an HLS video.
    pub(crate) is_one_clip: bool,
}

/// A clip's ID is its path relative to the directory `path`, without the extension.
/// An HLS video that has a directory of its own takes that directory's name.
pub(crate) fn list_path(path: &Path) -> Result<Listing, EditorError> {
    if path.is_file() {
        let clip_id = match convert_name(path, path.file_stem())? {
            name if is_playlist(path) && is_generic_playlist_name(name) => get_directory_name(path)?,
            name => name.to_owned(),
        };
        return Ok(Listing { clips: vec![(clip_id, path.to_owned())], is_one_clip: true, ..Listing::default() });
    }
    let mut files = list_files(path)?;
    let filter = FileFilter::new(files.keys());
    let (playlists, leftovers) = remove_playlist_members(&mut files);
    let mut directory_ids = BTreeMap::new();
    for name in playlists.iter().filter(|name| has_own_directory(name, &playlists, &leftovers, &files)) {
        let clip_id = match split_directory(name).0 {
            "" => get_directory_name(&files[name])?,
            directory => directory.to_owned(),
        };
        directory_ids.entry(split_directory(name).0).or_insert((name, clip_id));
    }
    let mut listing = Listing::default();
    for (name, file) in files {
        let (directory, file_name) = split_directory(&name);
        let stem = Path::new(&name).with_extension("").to_string_lossy().into_owned();
        let mut ancestors = Path::new(directory).ancestors();
        if playlists.contains(&name) {
            let clip_id = match directory_ids.get(directory) {
                Some((owner, clip_id)) if **owner == name => clip_id.clone(),
                Some((_, clip_id)) => format!("{clip_id}/{}", split_directory(&stem).1),
                None => stem,
            };
            listing.clips.push((clip_id, file));
        } else if let Some((_, clip_id)) = ancestors.find_map(|ancestor| directory_ids.get(ancestor.to_str()?)) {
            listing.companions.push((clip_id.clone(), file));
        } else if has_extension(file_name, "mpd") && playlists.iter().all(|other| split_directory(other).0 != directory)
        {
            return Err(EditorError::DashManifest(file));
        } else if leftovers.contains(&name) || filter.is_skipped(&name, &file) {
            listing.skipped.push(file);
        } else {
            listing.clips.push((stem, file));
        }
    }
    listing.is_one_clip = directory_ids.contains_key("") && listing.clips.len() == 1;
    Ok(listing)
}

/// Maps each file's path within `directory`, with `/` between its components, to its full path.
fn list_files(directory: &Path) -> Result<BTreeMap<String, PathBuf>, EditorError> {
    let is_hidden = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy().to_lowercase();
        SYSTEM_NAMES.contains(&name.as_str())
            || [".", "~$"].iter().any(|prefix| name.starts_with(prefix))
            || ["~", "zone.identifier", ".csv"].iter().any(|suffix| name.ends_with(suffix))
    };
    let (entries, mut files) = (WalkDir::new(directory).follow_links(true).into_iter(), BTreeMap::new());
    for entry in entries.filter_entry(|entry| entry.depth() == 0 || !is_hidden(entry)) {
        let entry = entry.map_err(EditorError::Walk)?;
        if entry.file_type().is_file() {
            let names = entry.path().iter().skip(entry.path().iter().count() - entry.depth());
            let names = names.map(|name| convert_name(entry.path(), Some(name))).collect::<Result<Vec<_>, _>>()?;
            files.insert(names.join("/"), entry.into_path());
        }
    }
    Ok(files)
}

/// Removes the files that an HLS playlist names, and returns the playlists that remain. Also returns the segments of an
/// earlier export: the files whose names differ from that of a removed one only in digits.
fn remove_playlist_members(files: &mut BTreeMap<String, PathBuf>) -> (BTreeSet<String>, BTreeSet<String>) {
    let (mut playlists, mut members) = (BTreeSet::new(), BTreeSet::new());
    for (name, file) in files.iter().filter(|(_, file)| is_playlist(file)) {
        // Checking a clip reports what is wrong with its playlist.
        match PlaylistFile::read(file) {
            Ok(playlist) => members.extend(playlist.list_uris().iter().filter_map(|uri| resolve_uri(name, uri).ok())),
            Err(_) if has_extension(name, "m3u") => continue,
            Err(_) => {}
        }
        playlists.insert(name.clone());
    }
    files.retain(|name, _| !members.contains(name));
    let remove_digits = |name: &String| {
        let (directory, file_name) = split_directory(name);
        format!("{directory}/{}", file_name.replace(|character: char| character.is_ascii_digit(), ""))
    };
    let patterns: BTreeSet<_> = members.iter().map(remove_digits).collect();
    let is_leftover = |name: &&String| {
        matches!(MediaType::from_path(Path::new(name)), MediaType::MpegTs | MediaType::Mp4Segment)
            && patterns.contains(&remove_digits(name))
    };
    (&playlists - &members, files.keys().filter(is_leftover).cloned().collect())
}

/// A directory is one video if it has a main playlist with a generic name, or one without other videos.
fn has_own_directory(
    playlist: &str,
    playlists: &BTreeSet<String>,
    leftovers: &BTreeSet<String>,
    files: &BTreeMap<String, PathBuf>,
) -> bool {
    let (directory, file_name) = split_directory(playlist);
    let is_whole_video = |name: &&String| {
        let media_type = MediaType::from_path(Path::new(name));
        let is_segment = media_type == MediaType::Mp4Segment || leftovers.contains(*name);
        media_type.get_kind() == MediaKind::Video && !is_segment
    };
    let mut neighbors =
        files.range(directory.to_owned()..).map(|(name, _)| name).take_while(|name| name.starts_with(directory));
    let is_other_video = |name: &String| {
        Path::new(name).starts_with(directory)
            && name != playlist
            && (is_whole_video(&name) || playlists.contains(name))
    };
    is_generic_playlist_name(file_name.rsplit_once('.').map_or(file_name, |(stem, _)| stem))
        || !neighbors.any(is_other_video)
}

fn is_playlist(path: &Path) -> bool {
    MediaType::from_path(path) == MediaType::HlsPlaylist
}

fn has_extension(name: &str, extension: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, actual)| actual.eq_ignore_ascii_case(extension))
}

fn split_directory(name: &str) -> (&str, &str) {
    name.rsplit_once('/').unwrap_or(("", name))
}

/// Returns the name of the directory that holds `file`, also if the path spells it `.` or `..`.
fn get_directory_name(file: &Path) -> Result<String, EditorError> {
    let directory = file.with_file_name(".");
    let directory =
        if directory.file_name().is_some() { directory } else { directory.canonicalize().unwrap_or(directory) };
    convert_name(file, directory.file_name()).map(str::to_owned)
}

fn convert_name<'a>(path: &Path, name: Option<&'a std::ffi::OsStr>) -> Result<&'a str, EditorError> {
    name.and_then(|name| name.to_str()).ok_or_else(|| EditorError::InvalidName(path.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn playlist_takes_the_name_of_a_directory_that_is_its_own() {
        for (names, expected_ids) in [
            ("index.m3u8 source.mp4", "goal"),
            ("720p.m3u8 poster.jpg", "goal"),
            ("index.m3u8 index_vtt.m3u8", "goal goal/index_vtt"),
            ("first.m3u8 second.mp4", "first second"),
            ("first.m3u8 half/second.m3u8 half-time/index.m3u8", "first half-time half"),
        ] {
            let root = tempfile::tempdir().unwrap();
            for path in names.split(' ').map(|name| root.path().join("goal").join(name)) {
                std::fs::create_dir_all(path.with_file_name("")).unwrap();
                std::fs::write(path, "#EXTM3U\n#EXT-X-ENDLIST\n").unwrap();
            }
            let clips = list_path(&root.path().join("goal")).unwrap().clips;
            assert_eq!(Vec::from_iter(clips.into_iter().map(|(clip_id, _)| clip_id)).join(" "), expected_ids);
        }
    }
}
