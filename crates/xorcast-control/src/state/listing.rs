//! The catalog as phones get it: a listing, and the posters that it names.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use xorcast_coding::{Listing, hash_bytes};
use xorcast_proto::{
    CatalogMessage, CatalogRequest, Hash, ListedClip, ListedFile, ListedPoster, ListedSubtitles, ListingRevision,
    ListingSummary, MediaType, Timestamp,
};

use super::VenueState;
use super::catalog::{ClipEntry, VersionEntry};
use crate::ClipVersion;

/// A response ends with the bucket that reaches this size, so that it does not delay the phone's orders.
const MAX_RESPONSE_BYTES: usize = 64 << 10;

/// Limit on the buckets that phones get without a request.
const MAX_CHANGE_BYTES: usize = 8 << 10;

/// Answers phones without reading the replicated state again.
#[derive(Debug, Default)]
pub struct CatalogSnapshot {
    pub summary: ListingSummary,
    /// The earliest end of an embargo or expiry. From then on, the snapshot is outdated.
    pub valid_until: Option<Timestamp>,
    listing: Listing,
    /// Also has the subtitles.
    posters: FxHashMap<Hash, Bytes>,
    /// For each stored or taken-down clip, by the hash of its ID. See [`CatalogMessage::KnownClipId`].
    taken_down_versions: FxHashMap<Hash, u32>,
}

impl CatalogSnapshot {
    /// Returns the message that updates a copy of `previous`: the changed buckets if they are small, or else the summary.
    pub fn build_change_message(&self, previous: &Self) -> CatalogMessage {
        let buckets = Vec::from_iter(self.listing.list_other_buckets(previous.listing.get_bucket_digests()));
        match buckets.iter().map(|(_, bucket)| bucket.len()).sum() {
            1..=MAX_CHANGE_BYTES => CatalogMessage::Buckets { summary: self.summary, buckets },
            _ => CatalogMessage::Summary(self.summary),
        }
    }

    /// Returns whether the catalog has more clips than in `previous`, and has lost none.
    pub fn extends_snapshot(&self, previous: &Self) -> bool {
        let mut previous_clips = previous.listing.list_clips_of_other_buckets(&self.listing);
        self.summary.digest != previous.summary.digest
            && self.summary.is_live == previous.summary.is_live
            && previous_clips.all(|clip| self.listing.find_clip(&clip.clip_id) == Some(clip))
    }

    pub fn answer_request(&self, request: &CatalogRequest) -> CatalogMessage {
        match *request {
            CatalogRequest::Buckets(ref digests) => {
                let mut byte_count = 0;
                let has_room = |(_, bucket): &(u8, Bytes)| {
                    byte_count += bucket.len();
                    byte_count - bucket.len() < MAX_RESPONSE_BYTES
                };
                let buckets = self.listing.list_other_buckets(digests).take_while(has_room).collect();
                CatalogMessage::Buckets { summary: self.summary, buckets }
            }
            CatalogRequest::Poster(hash) => CatalogMessage::Poster { hash, data: self.posters.get(&hash).cloned() },
            CatalogRequest::CommittedSummary { query_id } => {
                CatalogMessage::CommittedSummary { query_id, summary: self.summary, queried_at: None }
            }
            CatalogRequest::KnownClipId { query_id, clip_id_hash } => {
                let version = self.taken_down_versions.get(&clip_id_hash).copied();
                let taken_down_version = Some(version.unwrap_or(u32::MAX));
                CatalogMessage::KnownClipId { query_id, is_known: version.is_some(), taken_down_version }
            }
        }
    }
}

impl VenueState {
    /// Changes whenever [`Self::build_catalog_snapshot`] can.
    pub fn get_listing_revision(&self) -> ListingRevision {
        ListingRevision { next_content: self.catalog.next_content, write_revision: self.get_write_revision() }
    }

    /// Returns whether the planners are about to send every phone of a live match a new assignment.
    pub fn is_top_up_imminent(&self) -> bool {
        self.phase == crate::Phase::Live && !self.is_allocation_current() && !self.is_allocation_deferred()
    }

    pub fn build_catalog_snapshot(&self) -> CatalogSnapshot {
        let build_entry = |entry: &VersionEntry| match self.build_listed_clip(entry) {
            clip if self.catalog.is_embargoed(&entry.clip_id) => clip.expires_at.map(|_| clip.into_placeholder()),
            clip => Some(clip),
        };
        let listing: Listing = self.catalog.list_current().filter_map(build_entry).collect();
        let public_clips = self.catalog.clips.values().filter(|clip| !clip.availability.is_embargoed);
        let posters = public_clips.clone().filter_map(|clip| clip.poster.as_ref());
        let subtitles =
            public_clips.flat_map(|clip| &clip.subtitles).map(|(hash, file)| (*hash, file.text.clone().into()));
        let summary = ListingSummary {
            revision: self.get_listing_revision(),
            digest: listing.compute_digest(),
            is_live: self.is_match_in_progress(),
            is_closed: self.phase == crate::Phase::Closed,
        };
        let describe_takedown = |(clip_id, clip): (&String, &ClipEntry)| {
            let is_listed = self.get_current_version(clip_id).is_some();
            (hash_bytes(clip_id.as_bytes()), if is_listed { clip.taken_down_version } else { u32::MAX })
        };
        CatalogSnapshot {
            summary,
            valid_until: self.catalog.find_next_time(),
            listing,
            posters: posters.map(|(hash, poster)| (*hash, poster.data.clone())).chain(subtitles).collect(),
            taken_down_versions: self.catalog.clips.iter().map(describe_takedown).collect(),
        }
    }

    fn build_listed_clip(&self, VersionEntry { clip_id, version, .. }: &VersionEntry) -> ListedClip {
        let clip = &self.catalog.clips[clip_id];
        let subtitles = clip.subtitles.iter().map(|&(hash, ref file)| ListedSubtitles {
            language: file.language.clone(),
            file: ListedPoster { hash, size_bytes: file.text.len() as u32, media_type: MediaType::Opaque },
        });
        ListedClip {
            clip_id: clip_id.clone(),
            version: version.version,
            title: clip.title.clone(),
            duration: version.manifest.payload.playback.as_ref().map(|playback| playback.duration),
            poster: clip.poster.as_ref().map(|&(hash, ref poster)| ListedPoster {
                hash,
                size_bytes: poster.data.len() as u32,
                media_type: poster.media_type,
            }),
            original: build_listed_file(version),
            low_rendition: self.get_low_rendition(version.content).map(build_listed_file),
            taken_down_version: clip.taken_down_version,
            publication_index: clip.publication_index,
            expires_at: clip.availability.expires_at,
            metadata: clip.metadata.as_ref().map(|metadata| metadata.as_str().to_owned()),
            subtitles: (!clip.subtitles.is_empty()).then(|| subtitles.collect()),
        }
    }
}

fn build_listed_file(version: &ClipVersion) -> ListedFile {
    let manifest = &version.manifest.payload;
    ListedFile {
        content: version.content,
        clip_hash: manifest.clip_hash,
        size_bytes: manifest.size_bytes,
        media_type: version.media_type,
        source_piece_counts: manifest.list_segments().iter().map(|segment| segment.source_piece_count).collect(),
        extents: Some(manifest.list_file_ranges(0..manifest.size_bytes)).filter(|extents| extents.len() > 1),
    }
}
