//! A file whose size and format have been checked.

use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use xorcast_api::Clip;
use xorcast_coding::validate_clip_size;
use xorcast_media::{Edit, Media, MediaError, inspect_file, probe_media};
use xorcast_origin_client::{ClipContent, Publisher};
use xorcast_proto::{Geometry, Hash, Manifest, MediaKind, MediaType, Playback, Signed, validate_low_duration};
use xorcast_validation::FileSummary;

use crate::DraftError;
use crate::content::Concatenation;
use crate::hls::{PlaylistFile, UnpackedArchive, build_archive};
use crate::source_file::SourceFile;
use crate::temporary_file::TemporaryFile;

/// An index changes the file's hash, so it is added only if it divides the first segment by this much.
const MIN_INDEX_GAIN: u32 = 2;
const COPY_BUFFER_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(crate) struct MediaFile {
    pub(crate) path: PathBuf,
    /// Its `clip_hash` is that of the bytes that have been checked.
    pub(crate) summary: FileSummary,
    pub(crate) playback: Option<Playback>,
    pub(crate) has_slow_start: bool,
    pub(crate) has_open_picture_groups: bool,
    /// The duration that version 0.3 stored for such a file.
    former_duration: Option<Duration>,
    /// The files that the clip's bytes come from, as they were before the checks.
    pub(crate) sources: Vec<SourceFile>,
    /// The file at `path`, if this process has generated it.
    _generated_file: Option<TemporaryFile>,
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
        Self::probe_as(path, MediaType::from_path(path), geometry, default_duration)
    }

    fn probe_as(
        path: &Path,
        named_type: MediaType,
        geometry: Geometry,
        default_duration: Option<Duration>,
    ) -> Result<Self, DraftError> {
        let wrap_error = |cause: MediaError| DraftError::Media { path: path.to_owned(), cause };
        let source = SourceFile::record_state(path).map_err(|error| wrap_error(error.into()))?;
        let (mut file, size_bytes) =
            (File::open(path).map_err(|error| wrap_error(error.into()))?, source.count_bytes());
        validate_clip_size(geometry, size_bytes).map_err(|cause| DraftError::Size { path: path.to_owned(), cause })?;
        let (media, facts) = inspect_file(&mut file, Some(named_type), geometry).map_err(wrap_error)?;
        let Media { media_type, playback, has_no_samples, start_offset, frames_duration, .. } = media;
        let is_timed =
            !has_no_samples && matches!(media_type.get_kind(), MediaKind::Video | MediaKind::Audio | MediaKind::Opaque);
        let playback = playback
            .or_else(|| Some(Playback::at_constant_rate(geometry, size_bytes, default_duration.filter(|_| is_timed)?)));
        let duration = playback.as_ref().map(|playback| playback.duration);
        let sources = vec![source];
        Ok(Self {
            path: path.to_owned(),
            summary: FileSummary {
                name: path.display().to_string(),
                clip_hash: hash_content(path, &mut file, &sources)?,
                size_bytes,
                named_type,
                duration,
                facts,
                member_truncation: None,
            },
            sources,
            _generated_file: None,
            playback,
            has_slow_start: media.has_slow_start,
            has_open_picture_groups: media.has_open_picture_groups,
            former_duration: frames_duration.or(duration.map(|duration| duration.saturating_add(start_offset))),
            content: None,
            index_edits: media.index_edits,
        })
    }

    pub(crate) fn probe_generated(file: TemporaryFile, geometry: Geometry) -> Result<Self, DraftError> {
        let mut probed = Self::probe(file.get_path(), geometry, None)?;
        probed.summary.name = "from ffmpeg".to_owned();
        Ok(Self { _generated_file: Some(file), ..probed })
    }

    /// Like [`Self::probe`] for a downloaded copy of `clip`, which has no name, and can be an HLS archive.
    pub(crate) fn probe_stored(
        copy: &TemporaryFile,
        clip: &Clip,
        geometry: Geometry,
        default_duration: Option<Duration>,
    ) -> Result<Self, DraftError> {
        let path = copy.get_path();
        let wrap_error = |cause: MediaError| DraftError::Media { path: path.to_owned(), cause };
        let mut file = Self::probe_as(path, clip.media_type, geometry, default_duration)?;
        if let Some(archive) = UnpackedArchive::unpack(path).map_err(wrap_error)? {
            let repacked = PlaylistFile::read(&archive.entry_path).map_err(DraftError::from);
            let repacked =
                repacked.and_then(|playlist| Self::archive_variant(&archive.entry_path, &playlist, geometry));
            let repacked = repacked.map_err(|error| wrap_error(std::io::Error::other(error.to_string()).into()))?;
            if !repacked.is_stored_as(clip) {
                let cause = "this release orders its files differently; publish its directory again";
                return Err(wrap_error(std::io::Error::other(cause).into()));
            }
            file.playback = repacked.playback;
            file.summary.duration = repacked.summary.duration;
        }
        Ok(file)
    }

    /// Returns the clip of one `variant` of the playlist at `path`.
    pub(crate) fn archive_variant(path: &Path, variant: &PlaylistFile, geometry: Geometry) -> Result<Self, DraftError> {
        let mut archive = build_archive(path, variant)?;
        let size_bytes = archive.content.count_bytes();
        validate_clip_size(geometry, size_bytes).map_err(|cause| DraftError::Size { path: path.to_owned(), cause })?;
        let playback = archive.build_playback(geometry);
        let clip_hash = hash_content(path, &mut archive.content, &archive.sources)?;
        let (_, facts) = inspect_file(&mut archive.content, None, geometry)
            .map_err(|cause| DraftError::Media { path: path.to_owned(), cause })?;
        Ok(Self {
            path: path.to_owned(),
            summary: FileSummary {
                name: path.display().to_string(),
                clip_hash,
                size_bytes,
                named_type: MediaType::HlsPlaylist,
                duration: Some(playback.duration),
                facts,
                member_truncation: archive.truncations.into_iter().min_by_key(|truncation| truncation.duration),
            },
            playback: Some(playback),
            has_slow_start: false,
            has_open_picture_groups: false,
            former_duration: None,
            sources: archive.sources,
            _generated_file: None,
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
        self.summary.clip_hash = hash_content(&self.path, &mut content, &self.sources)?;
        (self.playback, self.has_slow_start) = (indexed.playback, indexed.has_slow_start);
        (self.summary.size_bytes, self.content) = (size_bytes, Some(content));
        Ok(true)
    }

    pub(crate) fn is_stored_as(&self, clip: &Clip) -> bool {
        self.summary.clip_hash == clip.clip_hash
    }

    pub(crate) fn has_duration_of(&self, clip: &Clip) -> bool {
        let durations = self.summary.duration.zip(get_stored_duration(clip));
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
            .filter(|manifest| manifest.payload.clip_hash == self.summary.clip_hash)
            .ok_or_else(|| DraftError::Changed(self.path.clone()))
    }

    async fn send_content(&self, publisher: &Publisher) -> Result<Signed<Manifest>, DraftError> {
        let write_content = |mut content: Concatenation| {
            let file = TemporaryFile::new()?;
            let mut writer = BufWriter::with_capacity(COPY_BUFFER_BYTES, File::create(file.get_path())?);
            std::io::copy(&mut content, &mut writer).and_then(|_| writer.flush())?;
            Ok(file)
        };
        let content = self.content.as_ref().map(Concatenation::clone_from_start);
        let joined = tokio::task::spawn_blocking(move || content.map(write_content).transpose()).await;
        let joined: Option<TemporaryFile> =
            joined.expect("copying does not panic").map_err(DraftError::TemporaryFile)?;
        let path = joined.as_ref().map_or(self.path.as_path(), TemporaryFile::get_path);
        Ok(publisher.upload_clip(&ClipContent::File(path.to_owned()), self.playback.as_ref()).await?)
    }

    /// A duration that version 0.3 has stored includes an MP4 file's start offset, and lacks an MPEG-TS file's longer
    /// audio. A low rendition of such an `original` gets its duration by the same rules.
    pub(crate) fn match_stored_duration(&mut self, original: Duration) {
        if let Some((own, former)) = self.summary.duration.zip(self.former_duration)
            && former.abs_diff(original) < own.abs_diff(original)
        {
            self.set_duration(former);
        }
    }

    /// The catalog requires a low rendition to have the duration of its `original`, which can omit gaps, or be that of an
    /// earlier release. A file that has passed the checks gets it.
    pub(crate) fn adopt_duration(&mut self, original: Option<Duration>) {
        if let Some((own, original)) = self.summary.duration.zip(original)
            && validate_low_duration(own, original).is_err()
        {
            self.set_duration(original);
        }
    }

    fn set_duration(&mut self, duration: Duration) {
        if let Some(playback) = &mut self.playback {
            (playback.duration, self.summary.duration) = (duration, Some(duration));
        }
    }
}

pub(crate) fn get_stored_duration(clip: &Clip) -> Option<Duration> {
    FileSummary::for_stored_clip(clip, None).duration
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
