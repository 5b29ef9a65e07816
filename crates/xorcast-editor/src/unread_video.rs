//! Keeps text, zeros or an image from standing in for a video whose container `xorcast-media` does not read, such as
//! AVI. The catalog lists such a video as opaque content.

use std::path::Path;

use xorcast_proto::{MediaKind, MediaType};

use crate::checked_clip::CheckedClip;
use crate::file_filter::{has_unread_video_signature, is_text, read_prefix};
use crate::media_file::MediaFile;
use crate::{DraftError, Editor, EditorError};

impl Editor {
    /// Downloads an opaque current version only if one of the clip's new files is known to be no video.
    pub(crate) async fn check_unread_video(
        &self,
        clip: &CheckedClip,
        allows_type_change: bool,
    ) -> Result<(), EditorError> {
        let has_stored_video = async || match &clip.current {
            Some(current) if current.media_type == MediaType::Opaque => {
                self.download_clip(current).await.map(|file| is_unread_video(file.path()))
            }
            _ => Ok(false),
        };
        let wrap_error = EditorError::for_clip(&clip.clip_id);
        if let Some(file) = clip.original.as_ref().filter(|_| !allows_type_change && !clip.is_unchanged)
            && let Some(new) = describe_non_video(file)
            && has_stored_video().await?
        {
            return Err(wrap_error(DraftError::TypeChange { path: file.path.clone(), current: "a video".into(), new }));
        }
        let Some(low) = clip.low_rendition.as_ref().filter(|low| describe_non_video(low).is_some()) else {
            return Ok(());
        };
        let has_video = match &clip.original {
            Some(file) => is_unread_video(&file.path),
            None => has_stored_video().await?,
        };
        if has_video { Err(wrap_error(DraftError::LowRenditionWithoutVideo(low.path.clone()))) } else { Ok(()) }
    }
}

fn is_unread_video(path: &Path) -> bool {
    read_prefix(path).is_ok_and(|prefix| has_unread_video_signature(&prefix))
}

/// Returns `None` for other opaque bytes, which can be a video of an unknown format, and for audio, because an Ogg or
/// ASF file can be audio too.
fn describe_non_video(file: &MediaFile) -> Option<String> {
    match file.summary.media_type.get_kind() {
        MediaKind::Image | MediaKind::Subtitles => Some(file.summary.media_type.to_string()),
        MediaKind::Opaque => {
            let prefix = read_prefix(&file.path).ok()?;
            let is_single_line = !prefix.iter().any(u8::is_ascii_control);
            if is_single_line || is_text(&prefix) {
                return Some("text".to_owned());
            }
            prefix.iter().all(|&byte| byte == 0).then(|| "content that starts with zeros".to_owned())
        }
        MediaKind::Video | MediaKind::Playlist | MediaKind::Audio => None,
    }
}
