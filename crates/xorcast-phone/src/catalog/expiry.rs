//! The listing's part in the expiry of clips on a phone that reaches no majority.

use xorcast_coding::Listing;
use xorcast_proto::{ContentId, ListedClip, Timestamp};

use super::Catalog;

fn is_expired(clip: &ListedClip, time: Timestamp) -> bool {
    clip.expires_at.is_some_and(|expires_at| expires_at <= time)
}

fn list_contents(clip: &ListedClip) -> impl Iterator<Item = ContentId> + use<> {
    clip.low_rendition.as_ref().map(|file| file.content).into_iter().chain([clip.original.content])
}

impl Catalog {
    pub(crate) fn find_earliest_expiry(&self) -> Option<Timestamp> {
        self.get_listing().list_entries().filter_map(|clip| clip.expires_at).min()
    }

    /// Lists the files of the clips that have expired at `time`, embargoed ones included.
    pub(crate) fn list_expired_contents(&self, time: Timestamp) -> Vec<ContentId> {
        let listing = self.get_listing();
        let clips = listing.list_entries().filter(|clip| is_expired(clip, time));
        clips.flat_map(|clip| list_contents(&clip)).collect()
    }

    /// Replaces the clips that have expired at `time` with placeholders, which still name their pieces.
    /// Subscribers see a takedown, and the posters are deleted.
    pub(crate) fn unlist_expired_clips(&self, time: Timestamp) {
        self.edit_listing(|clip| Some(if is_expired(&clip, time) { clip.into_placeholder() } else { clip }));
    }

    /// Removes the placeholders whose files are all in `deleted_contents`.
    pub(crate) fn remove_placeholders(&self, deleted_contents: &[ContentId]) {
        self.edit_listing(|clip| {
            let is_deleted =
                clip.is_placeholder() && list_contents(&clip).all(|content| deleted_contents.contains(&content));
            (!is_deleted).then_some(clip)
        });
    }

    /// Returns whether the phone has expired clips itself, and has not matched a replica's listing since.
    pub(crate) fn has_local_expiries(&self) -> bool {
        self.0.state.borrow().has_local_expiries
    }

    fn edit_listing(&self, edit_clip: impl Fn(ListedClip) -> Option<ListedClip>) {
        self.0.state.send_if_modified(|state| {
            let listing: Listing = state.listing.list_entries().filter_map(edit_clip).collect();
            let is_changed = !state.has_local_expiries || listing.compute_digest() != state.listing.compute_digest();
            if is_changed {
                state.listing = listing;
                state.has_local_expiries = true;
                state.committed_revision = None;
            }
            is_changed
        });
    }
}
