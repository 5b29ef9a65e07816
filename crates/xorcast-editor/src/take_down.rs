//! Takes down clips. Release 0.2.0 stored an HLS video as one clip per file, which leave together.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_api::Clip;
use xorcast_proto::MediaType;

use crate::hls::{PlaylistFile, resolve_uri};
use crate::{Editor, EditorError};

impl Editor {
    /// Takes down `clip_ids`, and then the clips that only their playlists name. Returns the IDs of both.
    pub async fn take_down_clips(&self, clip_ids: &[String]) -> Result<Vec<String>, EditorError> {
        let catalog = self.api.list_clips().await?;
        let known_ids = BTreeSet::from_iter(self.api.list_known_clip_ids().await?);
        self.api.take_down_clips(clip_ids).await?;
        let is_lone_playlist = |clip: &&Clip| clip.media_type == MediaType::HlsPlaylist && clip.duration_s.is_none();
        if !catalog.iter().filter(is_lone_playlist).any(|clip| clip_ids.contains(&clip.clip_id)) {
            return Ok(clip_ids.to_vec());
        }
        let stored_ids: BTreeSet<_> = catalog.iter().map(|clip| clip.clip_id.as_str()).collect();
        let mut members = BTreeMap::new();
        for clip in catalog.iter().filter(is_lone_playlist) {
            let file = self.download_clip(clip).await.map_err(|cause| EditorError::FilesRemain(Box::new(cause)))?;
            let Ok(playlist) = PlaylistFile::read(file.get_path()) else { continue };
            let find_clip = |uri: &String| {
                let name = resolve_uri(&clip.clip_id, uri).ok()?;
                stored_ids
                    .get(if known_ids.contains(&name) { name.as_str() } else { name.rsplit_once('.')?.0 })
                    .copied()
            };
            members.insert(clip.clip_id.as_str(), playlist.list_uris().into_iter().filter_map(find_clip).collect());
        }
        let orphans = find_orphans(&members, clip_ids);
        if !orphans.is_empty() {
            self.api.take_down_clips(&orphans).await?;
        }
        Ok([clip_ids, &orphans].concat())
    }
}

/// `members` maps each playlist to the clips that it names. Returns those that are left without a playlist.
fn find_orphans(members: &BTreeMap<&str, BTreeSet<&str>>, removed_ids: &[String]) -> Vec<String> {
    let (mut removed, mut orphans): (BTreeSet<_>, _) = (removed_ids.iter().map(String::as_str).collect(), Vec::new());
    loop {
        let list_members = |is_removed: bool| -> BTreeSet<_> {
            let playlists = members.iter().filter(|(playlist, _)| removed.contains(*playlist) == is_removed);
            playlists.flat_map(|(_, members)| members).copied().collect()
        };
        let found = &(&list_members(true) - &list_members(false)) - &removed;
        if found.is_empty() {
            return orphans;
        }
        orphans.extend(found.iter().map(|&clip_id| clip_id.to_owned()));
        removed.extend(found);
    }
}
