//! The catalog as phones list it, and the messages that keep their copies current (journal/phone-catalog.md).
//!
//! A listing is divided into buckets by a hash of the clip ID. A phone states the digests of its buckets, and gets
//! those that differ. The coordinator therefore keeps no history, and a copy of any age converges.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ContentId, Hash, MediaType, PerSegment};

pub const LISTING_BUCKET_COUNT: usize = 64;

/// The leading bytes of a hash.
pub type ListingDigest = [u8; 8];

/// Phones store this encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedClip {
    pub clip_id: String,
    pub version: u32,
    pub title: Option<String>,
    pub duration: Option<Duration>,
    pub poster: Option<ListedPoster>,
    pub original: ListedFile,
    pub low_rendition: Option<ListedFile>,
    /// The versions up to this one have been taken down. A phone can miss the listing that lacks the clip.
    pub taken_down_version: u32,
    /// The content ID that the original had when this version was published.
    pub publication_index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFile {
    pub content: ContentId,
    pub clip_hash: Hash,
    pub size_bytes: u64,
    pub media_type: MediaType,
    pub source_piece_counts: PerSegment<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedPoster {
    pub hash: Hash,
    pub size_bytes: u32,
    pub media_type: MediaType,
}

/// Orders the listings of different replicas. A restore from a backup raises `write_revision` too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListingRevision {
    pub write_revision: u64,
    pub next_content: ContentId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingSummary {
    pub revision: ListingRevision,
    /// Of all buckets.
    pub digest: ListingDigest,
    /// During a match, a phone fetches only the posters that its app asks for.
    pub is_live: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogRequest {
    /// Has the digest of each of the phone's buckets.
    Buckets(Vec<ListingDigest>),
    Poster(Hash),
    /// A replica answers only after it has applied every write that committed before the request arrived.
    CommittedSummary {
        query_id: u64,
    },
    /// Asks whether a stored or a taken-down clip has the ID with this hash. It is answered like `CommittedSummary`.
    KnownClipId {
        query_id: u64,
        clip_id_hash: Hash,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogMessage {
    /// Sent on connecting and on each change.
    Summary(ListingSummary),
    /// The first few buckets that differ, each with its index. A bucket is the encoding of a `Vec<ListedClip>`.
    Buckets {
        summary: ListingSummary,
        buckets: Vec<(u8, Bytes)>,
    },
    /// `data` is `None` if no current clip has this poster.
    Poster {
        hash: Hash,
        data: Option<Bytes>,
    },
    CommittedSummary {
        query_id: u64,
        summary: ListingSummary,
    },
    KnownClipId {
        query_id: u64,
        is_known: bool,
    },
}
