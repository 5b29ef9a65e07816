//! The clip that a name in a URL means.

use xorcast_proto::hls_archive::is_generic_playlist_name;
use xorcast_proto::{ListedClip, MediaKind, MediaType};

use super::Catalog;
use super::currency::UNAVAILABLE;
use crate::RequestError;

impl Catalog {
    /// Lists the IDs that `name` can mean, in the order in which to request them. Each is a prefix of `name`, which may
    /// add a file extension, or the path of a file in an HLS video.
    pub(crate) fn resolve_name<'a>(&self, name: &'a str) -> Vec<&'a str> {
        if self.find_listed_clip(name).is_some() {
            return vec![name];
        }
        let stem = name.rsplit_once('.');
        if let Some((clip_id, extension)) = stem
            && self.find_listed_clip(clip_id).is_some_and(|clip| is_extension_of(extension, clip.original.media_type))
        {
            // A clip with the ID `name` may be too new for the listing.
            return vec![name, clip_id];
        }
        let mut directories = name.rmatch_indices('/').map(|(index, _)| &name[..index]);
        let is_playlist = stem.is_some_and(|(_, extension)| is_extension_of(extension, MediaType::HlsPlaylist));
        let directory = directories.clone().find(|clip_id| self.is_hls_archive(clip_id));
        // A clip may be too new for the listing.
        let is_unlisted = |clip_id: &&str| self.find_listed_clip(clip_id).is_none();
        let stem = stem.filter(|(_, extension)| is_extension_of(extension, MediaType::Opaque)).map(|(stem, _)| stem);
        let directory = directory.or_else(|| directories.next().filter(|_| is_playlist).filter(is_unlisted));
        [Some(name), stem.filter(is_unlisted), directory].into_iter().flatten().collect()
    }

    /// Returns the ID of the only HLS video, if `name` is a generic playlist name such as `index.m3u8`, and no ID.
    pub(crate) async fn find_owner_of_playlist(&self, name: &str) -> Result<Option<String>, RequestError> {
        let is_generic = name.rsplit_once('.').is_some_and(|(stem, extension)| {
            is_generic_playlist_name(stem) && MediaType::from_extension(extension) == Some(MediaType::HlsPlaylist)
        });
        if !is_generic || self.is_known_clip_id(name).await? {
            return Ok(None);
        }
        if !self.synchronize_listing().await? {
            return Err(UNAVAILABLE);
        }
        let listing = self.get_listing();
        let mut videos = listing.list_clips().filter(is_hls_archive);
        Ok(videos.next().filter(|_| videos.next().is_none()).map(|clip| clip.clip_id))
    }

    pub(crate) fn is_hls_archive(&self, clip_id: &str) -> bool {
        self.find_listed_clip(clip_id).as_ref().is_some_and(is_hls_archive)
    }
}

/// A lone playlist has no duration.
fn is_hls_archive(clip: &ListedClip) -> bool {
    clip.original.media_type == MediaType::HlsPlaylist && clip.duration.is_some()
}

/// Any other suffix is part of a clip ID. Opaque content can be of any type, or the key of an encrypted HLS stream.
pub(crate) fn is_extension_of(extension: &str, media_type: MediaType) -> bool {
    let guess_kind = || match mime_guess::from_ext(extension).first_raw()?.split_once('/')?.0 {
        "video" => Some(MediaKind::Video),
        "audio" => Some(MediaKind::Audio),
        "image" => Some(MediaKind::Image),
        _ => Some(MediaKind::Opaque),
    };
    let is_playable = |kind| matches!(kind, MediaKind::Video | MediaKind::Audio);
    match (MediaType::from_extension(extension).map(MediaType::get_kind).or_else(guess_kind), media_type.get_kind()) {
        (named, MediaKind::Opaque) => named.is_some() || matches!(extension, "key" | "dat"),
        (Some(named), actual) => named == actual || (is_playable(named) && is_playable(actual)),
        (None, _) => false,
    }
}
