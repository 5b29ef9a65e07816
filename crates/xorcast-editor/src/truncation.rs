//! Signs of a truncation that a complete file can have too. They are a warning, unless a longer version would be lost.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::time::Duration;

use tempfile::NamedTempFile;
use xorcast_api::Clip;
use xorcast_coding::get_stripe_range;
use xorcast_origin_client::PublishError;
use xorcast_proto::{Geometry, Manifest, MediaType};

use crate::checked_clip::CheckedClip;
use crate::media_file::MediaFile;
use crate::{DraftError, Editor, EditorError};

/// An index can change a file's duration by a few frames.
const MAX_DURATION_DIFFERENCE_S: f64 = 0.2;
/// Unrelated files usually differ within this many bytes.
const FIRST_COMPARISON_BYTES: u64 = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum TruncationSign {
    /// With the file's type.
    #[error(
        "it does not mark its end, as the output of `ffmpeg -i INPUT -c copy OUTPUT.{}` does",
        select_remux_type(*.0).get_extension()
    )]
    UnmarkedEnd(MediaType),
    #[error("it has no EXT-X-ENDLIST tag")]
    MissingEndTag,
    #[error("its timestamps cover less than its EXTINF tag states")]
    ShortSegment,
}

#[derive(Debug, thiserror::Error)]
#[error("{} may be truncated: {sign}; the clip has media for {duration:.1?}", path.display())]
pub struct PossibleTruncation {
    pub(crate) path: PathBuf,
    pub(crate) sign: TruncationSign,
    /// Of the file's variant or clip, without what seems to be missing.
    pub(crate) duration: Duration,
}

impl PossibleTruncation {
    /// Returns a warning, or an error if `replaced` is longer.
    pub(crate) fn check_replacement(self, replaced: Option<&Clip>) -> Result<String, DraftError> {
        match replaced.and_then(|clip| clip.duration_s) {
            Some(current_s) if self.duration.as_secs_f64() + MAX_DURATION_DIFFERENCE_S < current_s => {
                Err(DraftError::Truncated { cause: self, current_s })
            }
            _ => Ok(self.to_string()),
        }
    }
}

impl Editor {
    /// Compares a file of unstated length with the rendition that it replaces, which it downloads.
    pub(crate) async fn check_truncated_copies(&self, clip: &CheckedClip) -> Result<(), EditorError> {
        let Some(current) = &clip.current else { return Ok(()) };
        for (file, stored) in [(&clip.original, Some(current)), (&clip.low_rendition, current.low_rendition.as_deref())]
        {
            if let (Some(file), Some(stored)) = (file, stored)
                && file.has_unstated_length
                && !file.is_stored_as(stored)
            {
                let result = match file.last_block_time {
                    Some(time) => self.check_last_block_time(file, time, stored).await,
                    None => self.check_prefix(file, stored).await,
                };
                result.map_err(EditorError::for_clip(&clip.clip_id))?;
            }
        }
        Ok(())
    }

    /// Refuses a `file` that is a prefix of `stored`. A rendition that no origin has must remain replaceable.
    async fn check_prefix(&self, file: &MediaFile, stored: &Clip) -> Result<(), DraftError> {
        if file.summary.media_type != stored.media_type || file.summary.size_bytes >= stored.size_bytes {
            return Ok(());
        }
        let is_prefix = match self.is_prefix_of_stored(file, stored).await {
            Ok(is_prefix) => is_prefix,
            Err(cause) => {
                let download_error = cause.get_ref().and_then(|cause| cause.downcast_ref());
                if download_error.is_some_and(PublishError::is_clip_lost)
                    || self.differs_from_manifest(file, stored).await
                {
                    return Ok(());
                }
                return Err(DraftError::Comparison { path: file.path.clone(), cause });
            }
        };
        if is_prefix {
            // The duration of opaque content is not read from the file.
            if stored.media_type == MediaType::Opaque {
                return Err(DraftError::PrefixOfCurrent(file.path.clone()));
            }
            check_unmarked_end(file, file.summary.duration.unwrap_or_default(), stored)?;
        }
        Ok(())
    }

    /// Returns whether the manifest of `stored` proves that `file` is no prefix of it. That needs no origin.
    async fn differs_from_manifest(&self, file: &MediaFile, stored: &Clip) -> bool {
        let manifests = self.api.list_manifests(stored.content).await.unwrap_or_default();
        let Some((_, signed)) = manifests.iter().find(|(content, _)| *content == stored.content) else { return false };
        File::open(&file.path).and_then(|content| has_different_stripe(content, &signed.payload)).unwrap_or(false)
    }

    /// Downloads no more than the size of `file`, and only [`FIRST_COMPARISON_BYTES`] if those differ.
    async fn is_prefix_of_stored(&self, file: &MediaFile, stored: &Clip) -> io::Result<bool> {
        let (content, size_bytes) = (NamedTempFile::new()?, file.summary.size_bytes);
        let first_bytes = size_bytes.min(FIRST_COMPARISON_BYTES);
        let hash_start =
            |path| io::Result::Ok(blake3::Hasher::new().update_reader(File::open(path)?.take(first_bytes))?.finalize());
        self.publisher.download_prefix(stored, content.path(), first_bytes).await.map_err(io::Error::other)?;
        if hash_start(content.path())? != hash_start(&file.path)? {
            return Ok(false);
        }
        self.publisher.download_prefix(stored, content.path(), size_bytes).await.map_err(io::Error::other)?;
        file.is_prefix_of(content.reopen()?)
    }

    /// A `file` whose caption outlasts its last block at `time` can be cut, unless the blocks of `stored` end there too.
    async fn check_last_block_time(&self, file: &MediaFile, time: Duration, stored: &Clip) -> Result<(), DraftError> {
        let result = check_unmarked_end(file, time, stored);
        if result.is_err()
            && let Ok(content) = self.download_clip(stored).await
            && let Ok(MediaFile { last_block_time: Some(stored_time), .. }) =
                MediaFile::probe(content.path(), Geometry::for_clip_size(stored.size_bytes), None)
            && stored_time.saturating_sub(time).as_secs_f64() <= MAX_DURATION_DIFFERENCE_S
        {
            return Ok(());
        }
        result
    }
}

/// Returns whether `content` covers the file ranges of a stripe of `manifest`, and has other bytes there.
fn has_different_stripe(mut content: impl Read + Seek, manifest: &Manifest) -> io::Result<bool> {
    let size_bytes = content.seek(SeekFrom::End(0))?;
    for segment in 0..manifest.list_segments().len() {
        let (codeword, offset) = (manifest.extract_segment(segment), manifest.get_segment_range(segment).start);
        for (stripe, expected_hash) in (0..).zip(&codeword.stripe_hashes) {
            let range = get_stripe_range(&codeword, stripe);
            let file_ranges = manifest.list_file_ranges(offset + range.start as u64..offset + range.end as u64);
            if file_ranges.iter().any(|range| range.end > size_bytes) {
                continue;
            }
            let mut hasher = blake3::Hasher::new();
            for range in file_ranges {
                content.seek(SeekFrom::Start(range.start))?;
                hasher.update_reader(content.by_ref().take(range.end - range.start))?;
            }
            if hasher.finalize() != *expected_hash {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Refuses a `file` with media for `duration` if `stored` is longer.
fn check_unmarked_end(file: &MediaFile, duration: Duration, stored: &Clip) -> Result<(), DraftError> {
    let sign = TruncationSign::UnmarkedEnd(file.summary.media_type);
    PossibleTruncation { path: file.path.clone(), sign, duration }.check_replacement(Some(stored)).map(drop)
}

/// Returns a container that marks its end, and can hold the codecs of a file of `media_type`.
fn select_remux_type(media_type: MediaType) -> MediaType {
    if media_type == MediaType::MpegTs { MediaType::Mp4 } else { media_type }
}

#[cfg(test)]
mod tests {
    use xorcast_coding::build_manifest;

    use super::*;

    /// The clip has 4 stripes of 6,400 bytes.
    fn create_clip() -> (Vec<u8>, Manifest) {
        let mut clip = vec![0; 25_600];
        fastrand::Rng::with_seed(1).fill(&mut clip);
        let manifest = build_manifest(&clip, Geometry { symbol_bytes: 640, stripe_count: 4 }, None).unwrap();
        (clip, manifest)
    }

    #[test]
    fn manifest_distinguishes_a_prefix_from_a_file_with_another_stripe() {
        let (mut clip, manifest) = create_clip();
        for size_bytes in [0, 6_399, 6_400, 13_000, 25_599] {
            assert!(!has_different_stripe(io::Cursor::new(&clip[..size_bytes]), &manifest).unwrap(), "{size_bytes}");
        }
        clip[12_799] ^= 1;
        assert!(has_different_stripe(io::Cursor::new(&clip[..12_800]), &manifest).unwrap());
    }

    /// journal/bugs/lost-clip-not-replaceable.md
    #[test]
    #[should_panic(expected = "known bug: a file shorter than one stripe cannot be compared")]
    fn manifest_distinguishes_a_prefix_from_a_short_unrelated_file() {
        let is_different = has_different_stripe(io::Cursor::new([7; 6_399]), &create_clip().1).unwrap();
        assert!(is_different, "known bug: a file shorter than one stripe cannot be compared");
    }
}
