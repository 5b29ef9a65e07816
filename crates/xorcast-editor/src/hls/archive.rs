//! Joins the files of one variant in playback order.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use m3u8_rs::{MediaPlaylist, Playlist};
use xorcast_media::{MAX_DURATION, ReadOrder, identify_media};
use xorcast_proto::hls_archive::{ArchivedFile, ENTRY_NAME, encode_header};
use xorcast_proto::{Geometry, MediaType, Playback};

use super::playlist::{HlsError, PlaylistFile, has_scheme, resolve_uri};
use crate::content::{Concatenation, Part};

/// A player needs a whole HLS segment this long before it plays the segment's first frame.
const READ_AHEAD: Duration = Duration::from_millis(500);
/// Chromium starts a playlist only when it has this many segments (journal/one-video-one-clip.md).
const INITIAL_SEGMENT_COUNT: usize = 2;

pub(crate) struct Archive {
    pub(crate) content: Concatenation,
    duration: Duration,
    /// Each range of `content` that a player reads, and when.
    reads: Vec<(Range<u64>, Duration)>,
}

struct Member {
    file: ArchivedFile,
    part: Part,
    reads: Vec<(Range<u64>, Duration)>,
}

struct Builder<'a> {
    entry_path: &'a Path,
    /// In the order in which they were found, so the first is the playlist that a player opens.
    members: Vec<Member>,
    indexes: BTreeMap<String, usize>,
    duration: Duration,
}

/// `variant` stands in for the playlist at `path`. Media files are archived unchanged.
pub(crate) fn build_archive(path: &Path, variant: &PlaylistFile) -> Result<Archive, HlsError> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let mut builder = Builder { entry_path: path, members: vec![], indexes: BTreeMap::new(), duration: Duration::ZERO };
    builder.add_playlist(&name, variant)?;
    if let Playlist::MasterPlaylist(_) = variant.playlist {
        for uri in variant.list_uris() {
            let name = resolve_uri(&name, uri)?;
            builder.add_playlist(&name, &PlaylistFile::read(&path.with_file_name(&name))?)?;
        }
    }
    let Builder { mut members, duration, indexes, .. } = builder;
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
    let content = [Part::Bytes(header)].into_iter().chain(members.into_iter().map(|member| member.part)).collect();
    Ok(Archive { content, duration, reads })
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
    fn add_playlist(&mut self, name: &str, PlaylistFile { text, playlist }: &PlaylistFile) -> Result<(), HlsError> {
        let media = match playlist {
            _ if self.indexes.contains_key(name) => return Ok(()),
            Playlist::MasterPlaylist(_) if self.members.is_empty() => None,
            Playlist::MediaPlaylist(media) if !media.segments.is_empty() => Some(media),
            _ => return Err(HlsError::NoSegments(self.entry_path.with_file_name(name))),
        };
        // Without this tag, a player starts near the end and waits for more segments.
        let end_tag = if media.is_some_and(|media| !media.end_list) { "\n#EXT-X-ENDLIST\n" } else { "" };
        let part = Part::Bytes([text, end_tag.as_bytes()].concat());
        let reads = vec![(0..part.count_bytes(), Duration::ZERO)];
        self.add_member(name, MediaType::HlsPlaylist, part).reads = reads;
        media.map_or(Ok(()), |media| self.add_segments(name, media))
    }

    fn add_segments(&mut self, base: &str, playlist: &MediaPlaylist) -> Result<(), HlsError> {
        let (mut start_time, mut range_end) = (Duration::ZERO, 0_u64);
        for (index, segment) in playlist.segments.iter().enumerate() {
            let time =
                if index < INITIAL_SEGMENT_COUNT { Duration::ZERO } else { start_time.saturating_sub(READ_AHEAD) };
            // A key server is the app's to reach.
            if let Some(uri) = segment.key.as_ref().and_then(|key| key.uri.as_ref()).filter(|uri| !has_scheme(uri)) {
                self.record_read(&resolve_uri(base, uri)?, None, time)?;
            }
            if let Some(map) = &segment.map {
                let range = map.byte_range.as_ref().map(|range| (range.offset.unwrap_or(0), range.length));
                self.record_read(&resolve_uri(base, &map.uri)?, range, time)?;
            }
            let range = segment.byte_range.as_ref().map(|range| (range.offset.unwrap_or(range_end), range.length));
            range_end = self.record_read(&resolve_uri(base, &segment.uri)?, range, time)?;
            // The parser's 32-bit number has no more digits.
            let duration = Duration::from_micros((f64::from(segment.duration) * 1e5).round() as u64).saturating_mul(10);
            start_time = start_time.saturating_add(duration);
        }
        self.duration = self.duration.max(start_time);
        Ok(())
    }

    /// `range` is an offset and a length, or `None` for the whole file. Returns its end.
    fn record_read(&mut self, name: &str, range: Option<(u64, u64)>, time: Duration) -> Result<u64, HlsError> {
        let path = self.entry_path.with_file_name(name);
        let member = match self.indexes.get(name) {
            Some(&index) => &mut self.members[index],
            None => {
                let mut file = File::open(&path).map_err(HlsError::for_path(&path))?;
                let size_bytes = file.metadata().map_err(HlsError::for_path(&path))?.len();
                let named_type = MediaType::from_path(&path);
                // An encrypted segment has no signature.
                let media_type = match identify_media(&mut file, Some(named_type)).map_err(HlsError::for_path(&path))? {
                    MediaType::Opaque => named_type,
                    media_type => media_type,
                };
                self.add_member(name, media_type, Part::File { path: path.clone(), range: 0..size_bytes })
            }
        };
        let size_bytes = member.file.size_bytes;
        let range = range.map_or(0..size_bytes.max(1), |(offset, length)| offset..offset.saturating_add(length));
        if range.end > size_bytes {
            return Err(HlsError::ShortFile { path, size_bytes, needed_bytes: range.end });
        }
        member.reads.push((range.clone(), time));
        Ok(range.end)
    }

    fn add_member(&mut self, name: &str, media_type: MediaType, part: Part) -> &mut Member {
        self.indexes.insert(name.to_owned(), self.members.len());
        let file = ArchivedFile { path: name.to_owned(), size_bytes: part.count_bytes(), media_type };
        self.members.push_mut(Member { file, part, reads: Vec::new() })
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
            std::fs::write(directory.path().join(format!("{index}.ts")), vec![0; FILE_BYTES as usize]).unwrap();
            text += &format!("#EXTINF:6,\n{index}.ts\n");
        }
        let (path, geometry) = (directory.path().join("index.m3u8"), Geometry::for_clip_size(6 * FILE_BYTES));
        std::fs::write(&path, text).unwrap();
        let playback = build_archive(&path, &PlaylistFile::read(&path).unwrap()).unwrap().build_playback(geometry);
        let first_bytes = u64::from(playback.segments[0].source_piece_count) * geometry.piece_bytes();
        assert_eq!(first_bytes / FILE_BYTES, 2);
    }
}
