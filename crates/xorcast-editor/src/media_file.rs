//! A file whose size and format have been checked.

use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::NamedTempFile;
use xorcast_api::Clip;
use xorcast_coding::validate_clip_size;
use xorcast_media::{Edit, Media, MediaError, has_only_audio, probe_media};
use xorcast_origin_client::{ClipContent, Publisher};
use xorcast_proto::{
    Geometry, Hash, Manifest, MediaKind, MediaType, Playback, Signed, validate_low_duration, validate_low_rendition,
};

use crate::DraftError;
use crate::content::Concatenation;
use crate::hls::{PlaylistFile, build_archive};
use crate::source_file::SourceFile;
use crate::truncation::{PossibleTruncation, TruncationSign};

/// An index changes the file's hash, so it is added only if it divides the first segment by this much.
const MIN_INDEX_GAIN: u32 = 2;
const COPY_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub(crate) struct FileSummary {
    pub(crate) size_bytes: u64,
    pub(crate) media_type: MediaType,
    /// The type that the extension suggests.
    pub(crate) named_type: MediaType,
    pub(crate) duration: Option<Duration>,
}

#[derive(Debug)]
pub(crate) struct MediaFile {
    pub(crate) path: PathBuf,
    pub(crate) summary: FileSummary,
    pub(crate) playback: Option<Playback>,
    pub(crate) has_slow_start: bool,
    has_no_samples: bool,
    pub(crate) has_unstated_length: bool,
    /// See [`Media::last_block_time`].
    pub(crate) last_block_time: Option<Duration>,
    /// Not set for an HLS video.
    is_audio_only: bool,
    /// The duration that version 0.3 stored for such a file.
    former_duration: Option<Duration>,
    truncations: Vec<PossibleTruncation>,
    /// The files that the clip's bytes come from, as they were before the checks.
    sources: Vec<SourceFile>,
    /// The hash of the bytes that have been checked.
    pub(crate) clip_hash: Hash,
    /// The clip's bytes, unless they are those of `path`.
    content: Option<Concatenation>,
    /// The edits that would add an index to a fragmented MP4 file.
    index_edits: Option<Vec<Edit>>,
}

impl MediaFile {
    /// `default_duration` applies to a file that plays, but states no duration.
    pub(crate) fn probe(
        path: &Path,
        geometry: Geometry,
        default_duration: Option<Duration>,
    ) -> Result<Self, DraftError> {
        let wrap_error = |cause: MediaError| DraftError::Media { path: path.to_owned(), cause };
        let source = SourceFile::record_state(path).map_err(|error| wrap_error(error.into()))?;
        let (mut file, size_bytes) =
            (File::open(path).map_err(|error| wrap_error(error.into()))?, source.count_bytes());
        validate_clip_size(geometry, size_bytes).map_err(|cause| DraftError::Size { path: path.to_owned(), cause })?;
        let named_type = MediaType::from_path(path);
        let Media {
            media_type,
            playback,
            has_slow_start,
            has_unconfirmed_end,
            has_unstated_length,
            last_block_time,
            has_no_samples,
            is_audio_only,
            start_offset,
            frames_duration,
            index_edits,
        } = probe_media(&mut file, Some(named_type), geometry).map_err(wrap_error)?;
        let is_timed =
            !has_no_samples && matches!(media_type.get_kind(), MediaKind::Video | MediaKind::Audio | MediaKind::Opaque);
        let playback = playback
            .or_else(|| Some(Playback::at_constant_rate(geometry, size_bytes, default_duration.filter(|_| is_timed)?)));
        let duration = playback.as_ref().map(|playback| playback.duration);
        let sources = vec![source];
        Ok(Self {
            path: path.to_owned(),
            clip_hash: hash_content(path, &mut file, &sources)?,
            sources,
            summary: FileSummary { size_bytes, media_type, named_type, duration },
            playback,
            has_slow_start,
            has_no_samples,
            has_unstated_length,
            last_block_time,
            is_audio_only,
            former_duration: frames_duration.or(duration.map(|duration| duration.saturating_add(start_offset))),
            truncations: Vec::from_iter(has_unconfirmed_end.then(|| PossibleTruncation {
                path: path.to_owned(),
                sign: TruncationSign::UnmarkedEnd(media_type),
                duration: duration.unwrap_or_default(),
            })),
            content: None,
            index_edits,
        })
    }

    /// Returns the clip of one `variant` of the playlist at `path`.
    pub(crate) fn archive_variant(path: &Path, variant: &PlaylistFile, geometry: Geometry) -> Result<Self, DraftError> {
        let mut archive = build_archive(path, variant)?;
        let (size_bytes, media_type) = (archive.content.count_bytes(), MediaType::HlsPlaylist);
        validate_clip_size(geometry, size_bytes).map_err(|cause| DraftError::Size { path: path.to_owned(), cause })?;
        let playback = archive.build_playback(geometry);
        Ok(Self {
            path: path.to_owned(),
            summary: FileSummary { size_bytes, media_type, named_type: media_type, duration: Some(playback.duration) },
            playback: Some(playback),
            has_slow_start: false,
            has_no_samples: false,
            has_unstated_length: false,
            last_block_time: None,
            is_audio_only: false,
            former_duration: None,
            truncations: archive.truncations,
            clip_hash: hash_content(path, &mut archive.content, &archive.sources)?,
            sources: archive.sources,
            content: Some(archive.content),
            index_edits: None,
        })
    }

    pub(crate) fn has_index_edits(&self) -> bool {
        self.index_edits.is_some()
    }

    /// Adds an index to a fragmented MP4 file whose start needs one. Returns whether it has.
    pub(crate) fn add_index(&mut self, geometry: Geometry) -> Result<bool, DraftError> {
        let Some(edits) = self.index_edits.take() else { return Ok(false) };
        let mut content = Concatenation::edit_file(&self.path, self.summary.size_bytes, edits);
        let size_bytes = content.count_bytes();
        let indexed =
            validate_clip_size(geometry, size_bytes).ok().and_then(|_| probe_media(&mut content, None, geometry).ok());
        let count_first_pieces = |playback: &Option<Playback>| Some(playback.as_ref()?.segments[0].source_piece_count);
        let is_faster = |indexed: &Media| {
            let counts = count_first_pieces(&indexed.playback).zip(count_first_pieces(&self.playback));
            counts.is_some_and(|(indexed_count, count)| indexed_count * MIN_INDEX_GAIN <= count)
        };
        let Some(indexed) = indexed.filter(is_faster) else { return Ok(false) };
        self.clip_hash = hash_content(&self.path, &mut content, &self.sources)?;
        (self.playback, self.has_slow_start) = (indexed.playback, indexed.has_slow_start);
        (self.summary.size_bytes, self.content) = (size_bytes, Some(content));
        Ok(true)
    }

    pub(crate) fn has_only_audio(&self, geometry: Geometry) -> bool {
        match self.content.as_ref().filter(|_| self.summary.media_type == MediaType::HlsPlaylist) {
            Some(archive) => has_only_audio(&mut archive.clone_from_start(), geometry).unwrap_or(false),
            None => self.is_audio_only,
        }
    }

    pub(crate) fn is_stored_as(&self, clip: &Clip) -> bool {
        self.clip_hash == clip.clip_hash
    }

    pub(crate) fn is_prefix_of(&self, content: impl Read) -> std::io::Result<bool> {
        Ok(blake3::Hasher::new().update_reader(content.take(self.summary.size_bytes))?.finalize() == self.clip_hash)
    }

    pub(crate) fn has_duration_of(&self, clip: &Clip) -> bool {
        let durations = self.summary.duration.zip(FileSummary::from(clip).duration);
        durations.is_some_and(|(duration, stored)| duration.abs_diff(stored) < Duration::from_millis(1))
    }

    /// Fails if a file has changed since before its checks.
    pub(crate) fn check_sources(&self) -> Result<(), DraftError> {
        check_unchanged(&self.sources)
    }

    /// Fails unless the origins have stored exactly the bytes that were checked.
    pub(crate) async fn upload_content(&self, publisher: &Publisher) -> Result<Signed<Manifest>, DraftError> {
        check_unchanged(&self.sources)?;
        let result = self.send_content(publisher).await;
        // A change is also the cause of any error of the transfer.
        check_unchanged(&self.sources)?;
        Some(result?)
            .filter(|manifest| manifest.payload.clip_hash == self.clip_hash)
            .ok_or_else(|| DraftError::Changed(self.path.clone()))
    }

    async fn send_content(&self, publisher: &Publisher) -> Result<Signed<Manifest>, DraftError> {
        let write_content = |mut content: Concatenation| {
            let file = NamedTempFile::new()?;
            let mut writer = BufWriter::with_capacity(COPY_BUFFER_BYTES, file.as_file());
            std::io::copy(&mut content, &mut writer).and_then(|_| writer.flush())?;
            drop(writer);
            Ok(file)
        };
        let content = self.content.as_ref().map(Concatenation::clone_from_start);
        let joined = tokio::task::spawn_blocking(move || content.map(write_content).transpose()).await;
        let joined: Option<NamedTempFile> =
            joined.expect("copying does not panic").map_err(DraftError::TemporaryFile)?;
        let path = joined.as_ref().map_or(self.path.as_path(), NamedTempFile::path);
        Ok(publisher.upload_clip(&ClipContent::File(path.to_owned()), self.playback.as_ref()).await?)
    }

    /// Checks that the file is the same kind of content as `current`, the version that it would replace.
    pub(crate) fn check_replacement(&self, current: FileSummary) -> Result<(), DraftError> {
        // An MP4 file that was cut after its moov box looks like an initialization segment.
        let has_lost_samples = current.duration.is_some() && self.has_no_samples;
        if self.summary.has_kind_of(current) && !has_lost_samples {
            return Ok(());
        }
        let container = if self.summary.media_type == MediaType::MpegTs { "MPEG-TS" } else { "MP4" };
        let new =
            if has_lost_samples { format!("an {container} file without samples") } else { self.summary.format_type() };
        Err(DraftError::TypeChange { path: self.path.clone(), current: current.format_type(), new })
    }

    /// Checks that the file is not likely to be a truncated copy of `stored`, which it would replace. Returns warnings.
    pub(crate) fn check_completeness(&mut self, stored: Option<&Clip>) -> Result<Vec<String>, DraftError> {
        let replaced = stored.filter(|clip| !self.is_stored_as(clip));
        // `check_truncated_copies` decides whether such a file may replace `stored`.
        let caption_warning = self.last_block_time.filter(|_| self.has_unstated_length).map(|duration| {
            let sign = TruncationSign::UnmarkedEnd(self.summary.media_type);
            Ok(PossibleTruncation { path: self.path.clone(), sign, duration }.to_string())
        });
        self.truncations
            .drain(..)
            .map(|truncation| truncation.check_replacement(replaced))
            .chain(caption_warning)
            .collect()
    }

    /// A duration that version 0.3 has stored includes an MP4 file's start offset, and lacks an MPEG-TS file's longer
    /// audio. A low rendition of such an `original` gets its duration by the same rules.
    pub(crate) fn match_stored_duration(&mut self, original: FileSummary) {
        let (Some(playback), Some(original), Some(former)) =
            (&mut self.playback, original.duration, self.former_duration)
        else {
            return;
        };
        if former.abs_diff(original) < playback.duration.abs_diff(original) {
            (playback.duration, self.summary.duration) = (former, Some(former));
        }
    }

    /// An MPEG-TS file's duration omits the gaps between its recordings, which a transcoder keeps if they are short.
    /// A low rendition with those gaps gets the duration of `original`.
    pub(crate) fn omit_gaps_of(&mut self, original: &Self) {
        if let (Some(playback), Some(duration), Some(duration_with_gaps)) =
            (&mut self.playback, original.summary.duration, original.former_duration)
            && original.summary.media_type == MediaType::MpegTs
            && duration_with_gaps > duration
            && validate_low_duration(playback.duration, duration).is_err()
            && validate_low_duration(playback.duration, duration_with_gaps).is_ok()
        {
            (playback.duration, self.summary.duration) = (duration, Some(duration));
        }
    }

    /// Checks that the file can be the low rendition of `original`.
    pub(crate) fn check_low_rendition(&self, original: FileSummary) -> Result<(), DraftError> {
        let (path, low) = (self.path.clone(), self.summary);
        validate_low_rendition(low.size_bytes, original.size_bytes)?;
        if !low.has_kind_of(original) {
            return Err(DraftError::LowRenditionType { path, original: original.media_type, low: low.media_type });
        }
        match (original.duration, low.duration.or(self.has_no_samples.then_some(Duration::ZERO))) {
            (Some(original), Some(low)) if validate_low_duration(low, original).is_err() => {
                Err(DraftError::LowRenditionDuration {
                    path,
                    original_s: original.as_secs_f64(),
                    low_s: low.as_secs_f64(),
                })
            }
            _ => Ok(()),
        }
    }
}

fn check_unchanged(sources: &[SourceFile]) -> Result<(), DraftError> {
    let changed = sources.iter().find(|source| source.has_changed());
    changed.map_or(Ok(()), |source| Err(DraftError::Changed(source.path.clone())))
}

/// Returns the hash of `content`, the clip at `path`, if `sources` have not changed since before its checks.
fn hash_content(path: &Path, content: &mut (impl Read + Seek), sources: &[SourceFile]) -> Result<Hash, DraftError> {
    let hash = content.rewind().and_then(|()| Ok(blake3::Hasher::new().update_reader(content)?.finalize().into()));
    check_unchanged(sources)?;
    hash.map_err(|error| DraftError::Media { path: path.to_owned(), cause: error.into() })
}

impl FileSummary {
    /// Content that was recognized must stay of its kind. The extension stands in for the type of opaque content.
    fn has_kind_of(self, other: Self) -> bool {
        let get_kind = |media_type: MediaType| match media_type.get_kind() {
            MediaKind::Playlist => MediaKind::Video,
            kind => kind,
        };
        let get_likely_kind =
            |file: Self| get_kind(if file.media_type == MediaType::Opaque { file.named_type } else { file.media_type });
        match (other.media_type, [self, other].map(get_likely_kind)) {
            (MediaType::Opaque, kinds) => kinds[0] == kinds[1] || kinds.contains(&MediaKind::Opaque),
            (recognized, _) => get_kind(self.media_type) == get_kind(recognized),
        }
    }

    fn format_type(self) -> String {
        match (self.media_type, self.named_type) {
            (MediaType::Opaque, MediaType::Opaque) => "content of no known format".to_owned(),
            (MediaType::Opaque, named) => format!("content of no known format, named .{}", named.get_extension()),
            (media_type, _) => media_type.to_string(),
        }
    }
}

impl From<&Clip> for FileSummary {
    fn from(clip: &Clip) -> Self {
        Self {
            size_bytes: clip.size_bytes,
            media_type: clip.media_type,
            named_type: clip.named_type.unwrap_or_default(),
            duration: clip.duration_s.and_then(|duration_s| Duration::try_from_secs_f64(duration_s).ok()),
        }
    }
}
