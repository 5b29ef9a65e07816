//! Joins the files of one variant in playback order.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use xorcast_media::{MAX_DURATION, ReadOrder, SegmentRole, identify_media};
use xorcast_proto::hls_archive::{ArchivedFile, ENTRY_NAME, encode_header};
use xorcast_proto::{Geometry, MediaType, Playback};
use xorcast_validation::PossibleTruncation;

use super::error::HlsError;
use super::integrity::{
    MeasuredSegment, check_block_alignment, check_ciphertext, check_container, list_short_segments,
};
use super::media_playlist::{Encryption, MediaPlaylist, Resource};
use super::playlist::{Playlist, PlaylistFile, resolve_uri};
use crate::content::{Concatenation, Part};
use crate::source_file::SourceFile;

/// A player needs a whole HLS segment this long before it plays the segment's first frame.
const READ_AHEAD: Duration = Duration::from_millis(500);
/// Chromium starts a playlist only when it has this many segments (journal/one-video-one-clip.md).
const INITIAL_SEGMENT_COUNT: usize = 2;

pub(crate) struct Archive {
    pub(crate) content: Concatenation,
    pub(crate) sources: Vec<SourceFile>,
    pub(crate) truncations: Vec<PossibleTruncation>,
    duration: Duration,
    /// Each range of `content` that a player reads, and when.
    reads: Vec<(Range<u64>, Duration)>,
}

struct Member {
    file: ArchivedFile,
    source: SourceFile,
    part: Part,
    reads: Vec<(Range<u64>, Duration)>,
}

struct Builder<'a> {
    entry_path: &'a Path,
    /// In the order in which they were found, so the first is the playlist that a player opens.
    members: Vec<Member>,
    indexes: BTreeMap<String, usize>,
    truncations: Vec<PossibleTruncation>,
    duration: Duration,
}

/// `variant` stands in for the playlist at `path`. Media files are archived unchanged.
pub(crate) fn build_archive(path: &Path, variant: &PlaylistFile) -> Result<Archive, HlsError> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let mut builder = Builder {
        entry_path: path,
        members: vec![],
        indexes: BTreeMap::new(),
        truncations: vec![],
        duration: Duration::ZERO,
    };
    builder.add_playlist(&name, variant)?;
    if let Playlist::Master(master) = &variant.playlist {
        for uri in &master.playlist_uris {
            let name = resolve_uri(&name, uri)?;
            builder.add_playlist(&name, &PlaylistFile::read(&path.with_file_name(&name))?)?;
        }
        // A player can do without these files, so they need not exist.
        for name in master.session_uris.iter().filter_map(|uri| resolve_uri(&name, uri).ok()) {
            if !builder.indexes.contains_key(&name) && path.with_file_name(&name).is_file() {
                builder.record_read(&name, None, Duration::ZERO)?;
            }
        }
    }
    let Builder { mut members, duration, indexes, truncations, .. } = builder;
    if indexes.get(ENTRY_NAME).is_some_and(|&index| index > 0) {
        return Err(HlsError::ReservedName);
    }
    if duration.is_zero() || duration > MAX_DURATION {
        return Err(HlsError::NoSegments(path.to_owned()));
    }
    members.sort_by_key(|member| (member.file.media_type != MediaType::HlsPlaylist, member.reads[0].1));
    let header = encode_header(&members.iter().map(|member| member.file.clone()).collect::<Vec<_>>());
    let mut offset = header.len() as u64;
    let mut reads = vec![(0..offset, Duration::ZERO)];
    for member in &members {
        reads.extend(member.reads.iter().map(|(range, time)| (offset + range.start..offset + range.end, *time)));
        offset += member.file.size_bytes;
    }
    let sources = members.iter().map(|member| member.source.clone()).collect();
    let content = [Part::Bytes(header)].into_iter().chain(members.into_iter().map(|member| member.part)).collect();
    Ok(Archive { content, sources, truncations, duration, reads })
}

impl Archive {
    /// The archive's size must be within the limit of `geometry`.
    pub(crate) fn build_playback(&self, geometry: Geometry) -> Playback {
        let mut order = ReadOrder::new(self.content.count_bytes());
        // A player requests each range separately, as it does a header.
        self.reads.iter().for_each(|(range, time)| order.record_header(range.clone(), *time));
        order.build_playback(geometry, self.duration).0
    }
}

impl Builder<'_> {
    fn add_playlist(
        &mut self,
        name: &str,
        PlaylistFile { source, text, playlist }: &PlaylistFile,
    ) -> Result<(), HlsError> {
        let media = match playlist {
            _ if self.indexes.contains_key(name) => return Ok(()),
            Playlist::Master(_) if self.members.is_empty() => None,
            Playlist::Media(media) if media.is_vod && !media.has_end_tag => {
                return Err(HlsError::MissingEndTag(source.path.clone()));
            }
            Playlist::Media(media) if !media.segments.is_empty() => Some(media),
            _ => return Err(HlsError::NoSegments(self.entry_path.with_file_name(name))),
        };
        // Without this tag, a player starts near the end and waits for more segments.
        let end_tag = if media.is_some_and(|media| !media.has_end_tag) { "\n#EXT-X-ENDLIST\n" } else { "" };
        let part = Part::Bytes([text, end_tag.as_bytes()].concat());
        let reads = vec![(0..part.count_bytes(), Duration::ZERO)];
        self.add_member(name, MediaType::HlsPlaylist, source.clone(), part).reads = reads;
        media.map_or(Ok(()), |media| self.add_segments(name, media))
    }

    fn add_segments(&mut self, base: &str, playlist: &MediaPlaylist) -> Result<(), HlsError> {
        let (mut start_time, mut initialization_path, mut measured_segments) = (Duration::ZERO, None, Vec::new());
        for (index, segment) in playlist.segments.iter().enumerate() {
            let time =
                if index < INITIAL_SEGMENT_COUNT { Duration::ZERO } else { start_time.saturating_sub(READ_AHEAD) };
            for uri in &segment.key_uris {
                self.record_read(&resolve_uri(base, uri)?, None, time)?;
            }
            for map in &segment.maps {
                self.add_resource(base, map, SegmentRole::Initialization, time)?;
                initialization_path = self.find_plain_file(base, map)?;
            }
            if !segment.is_gap {
                self.add_resource(base, &segment.media, SegmentRole::Media, time)?;
            }
            let path = if segment.is_gap { None } else { self.find_plain_file(base, &segment.media)? };
            let measured =
                path.map(|path| MeasuredSegment::read(path, initialization_path.as_deref(), segment.duration));
            measured_segments.push(measured.transpose()?.flatten());
            start_time = start_time.saturating_add(segment.duration);
        }
        let short_segments = list_short_segments(&measured_segments);
        let missing_time = short_segments.iter().fold(Duration::ZERO, |sum, (_, time)| sum.saturating_add(*time));
        let short_path = short_segments.into_iter().next().map(|(path, _)| path);
        let unmarked_path = (!playlist.has_end_tag).then(|| self.entry_path.with_file_name(base));
        for (path, sign) in [
            (short_path, "its timestamps cover less than its EXTINF tag states"),
            (unmarked_path, "it has no EXT-X-ENDLIST tag"),
        ] {
            self.truncations.extend(path.map(|path| PossibleTruncation {
                cause: format!("{} may be truncated: {sign}", path.display()),
                duration: Some(start_time - missing_time),
            }));
        }
        let is_subtitle_file = |resource: &Resource| {
            let index = resolve_uri(base, &resource.uri).ok().and_then(|name| self.indexes.get(&name));
            index.is_some_and(|&index| self.members[index].file.media_type == MediaType::WebVtt)
        };
        // The subtitles of a video do not count for its duration.
        let is_variant_member = self.indexes.get(base).is_some_and(|&index| index > 0);
        if !(is_variant_member && playlist.segments.iter().any(|segment| is_subtitle_file(&segment.media))) {
            self.duration = self.duration.max(start_time);
        }
        Ok(())
    }

    /// Returns the path of `resource` if it is a whole file without encryption.
    fn find_plain_file(&self, base: &str, resource: &Resource) -> Result<Option<PathBuf>, HlsError> {
        let is_plain = resource.range.is_none() && resource.encryption == Encryption::None;
        is_plain.then(|| Ok(self.entry_path.with_file_name(resolve_uri(base, &resource.uri)?))).transpose()
    }

    fn add_resource(
        &mut self,
        base: &str,
        resource: &Resource,
        role: SegmentRole,
        time: Duration,
    ) -> Result<(), HlsError> {
        let name = resolve_uri(base, &resource.uri)?;
        let (path, is_new) = (self.entry_path.with_file_name(&name), !self.indexes.contains_key(&name));
        let range = self.record_read(&name, resource.range, time)?;
        match &resource.encryption {
            Encryption::None if is_new => check_container(&path, role),
            // Some packagers leave an initialization section unencrypted.
            Encryption::KeyFile(_) | Encryption::ExternalKey
                if role == SegmentRole::Initialization && check_container(&path, role).is_ok() =>
            {
                Ok(())
            }
            Encryption::KeyFile(uri) => {
                check_ciphertext(&path, range, &self.entry_path.with_file_name(resolve_uri(base, uri)?))
            }
            Encryption::ExternalKey => check_block_alignment(&path, &range),
            Encryption::None | Encryption::Other => Ok(()),
        }
    }

    /// `range` is an offset and a length, or `None` for the whole file. Returns the bytes that are read.
    fn record_read(&mut self, name: &str, range: Option<(u64, u64)>, time: Duration) -> Result<Range<u64>, HlsError> {
        let path = self.entry_path.with_file_name(name);
        let member = match self.indexes.get(name) {
            Some(&index) => &mut self.members[index],
            None => {
                let source = SourceFile::record_state(&path).map_err(HlsError::for_path(&path))?;
                let (mut file, size_bytes) =
                    (File::open(&path).map_err(HlsError::for_path(&path))?, source.count_bytes());
                let named_type = MediaType::from_path(&path);
                // An encrypted segment has no signature.
                let media_type = match identify_media(&mut file, Some(named_type)).map_err(HlsError::for_path(&path))? {
                    MediaType::Opaque => named_type,
                    media_type => media_type,
                };
                self.add_member(name, media_type, source, Part::File { path: path.clone(), range: 0..size_bytes })
            }
        };
        let size_bytes = member.file.size_bytes;
        let range = range.map_or(0..size_bytes.max(1), |(offset, length)| offset..offset.saturating_add(length));
        if range.end > size_bytes {
            return Err(HlsError::ShortFile { path, size_bytes, needed_bytes: range.end });
        }
        member.reads.push((range.clone(), time));
        Ok(range)
    }

    fn add_member(&mut self, name: &str, media_type: MediaType, source: SourceFile, part: Part) -> &mut Member {
        self.indexes.insert(name.to_owned(), self.members.len());
        let file = ArchivedFile { path: name.to_owned(), size_bytes: part.count_bytes(), media_type };
        self.members.push_mut(Member { file, source, part, reads: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_segment_of_the_stream_has_the_two_files_that_a_player_needs_to_start() {
        const FILE_BYTES: u64 = 1 << 20;
        let (directory, mut text) = (tempfile::tempdir().unwrap(), "#EXTM3U\n#EXT-X-TARGETDURATION:6\n".to_owned());
        for index in 0..6 {
            std::fs::write(directory.path().join(format!("{index}.ts")), vec![0x47; FILE_BYTES as usize]).unwrap();
            text += &format!("#EXTINF:6,\n{index}.ts\n");
        }
        let (path, geometry) = (directory.path().join("index.m3u8"), Geometry::for_clip_size(6 * FILE_BYTES));
        std::fs::write(&path, text).unwrap();
        let playback = build_archive(&path, &PlaylistFile::read(&path).unwrap()).unwrap().build_playback(geometry);
        let first_bytes = u64::from(playback.segments[0].source_piece_count) * geometry.piece_bytes();
        assert_eq!(first_bytes / FILE_BYTES, 2);
    }
}
