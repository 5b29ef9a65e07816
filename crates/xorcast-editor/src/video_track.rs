//! Keeps audio in a video's container from standing in for a video. The catalog has only the container's type.

use xorcast_media::has_only_audio;
use xorcast_proto::{Geometry, MediaKind};

use crate::checked_clip::CheckedClip;
use crate::media_file::MediaFile;
use crate::{DraftError, Editor, EditorError};

impl Editor {
    /// Downloads the current version only if one of the clip's new files has no video track.
    pub(crate) async fn check_video_tracks(
        &self,
        clip: &CheckedClip,
        allows_type_change: bool,
        geometry: Geometry,
    ) -> Result<(), EditorError> {
        let is_audio = |file: &&MediaFile| file.has_only_audio(geometry);
        let has_stored_video = async || match &clip.current {
            Some(current) if matches!(current.media_type.get_kind(), MediaKind::Video | MediaKind::Playlist) => {
                let result = self.download_clip(current).await;
                result.map(|mut file| matches!(has_only_audio(&mut file, geometry), Ok(false)))
            }
            _ => Ok(false),
        };
        let wrap_error = EditorError::for_clip(&clip.clip_id);
        if let Some(file) =
            clip.original.as_ref().filter(|_| !allows_type_change && !clip.is_unchanged).filter(is_audio)
            && has_stored_video().await?
        {
            let (current, new) = ("a video".to_owned(), "only audio".to_owned());
            return Err(wrap_error(DraftError::TypeChange { path: file.path.clone(), current, new }));
        }
        let Some(low) = clip.low_rendition.as_ref().filter(is_audio) else { return Ok(()) };
        let has_video = match &clip.original {
            // One playlist's variants are the packager's choice.
            Some(file) => file.path != low.path && !is_audio(&file),
            None => has_stored_video().await?,
        };
        if has_video { Err(wrap_error(DraftError::LowRenditionWithoutVideo(low.path.clone()))) } else { Ok(()) }
    }
}
