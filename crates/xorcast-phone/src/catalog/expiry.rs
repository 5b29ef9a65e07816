//! The listing's part in the expiry of clips on a phone that reaches no replica.

use xorcast_proto::{ContentId, ListedClip, Timestamp};

use super::Catalog;

fn is_expired(clip: &ListedClip, time: Timestamp) -> bool {
    clip.expires_at.is_some_and(|expires_at| expires_at <= time)
}

impl Catalog {
    pub(crate) fn find_earliest_expiry(&self) -> Option<Timestamp> {
        self.get_listing().list_entries().filter_map(|clip| clip.expires_at).min()
    }

    /// Lists the files of the clips that have expired at `time`, embargoed ones included.
    pub(crate) fn list_expired_contents(&self, time: Timestamp) -> Vec<ContentId> {
        let listing = self.get_listing();
        let clips = listing.list_entries().filter(|clip| is_expired(clip, time));
        clips.flat_map(|clip| clip.low_rendition.into_iter().chain([clip.original])).map(|file| file.content).collect()
    }

    /// Subscribers see a takedown, and the posters are deleted. The next connection corrects the listing.
    pub(crate) fn remove_expired_clips(&self, time: Timestamp) {
        self.0.state.send_modify(|state| {
            state.listing = state.listing.list_entries().filter(|clip| !is_expired(clip, time)).collect();
        });
    }
}
