//! The catalog as phones list it, and the messages that keep their copies current (journal/phone-catalog.md).
//!
//! A listing is divided into buckets by a hash of the clip ID. A phone states the digests of its buckets, and gets
//! those that differ. The coordinator therefore keeps no history, and a copy of any age converges.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{ContentId, Hash, MediaType, PerSegment, Timestamp};

pub const LISTING_BUCKET_COUNT: usize = 64;

/// The leading bytes of a hash.
pub type ListingDigest = [u8; 8];

/// Phones store the CBOR that they have received. `serde` reads the catalogs that earlier releases have stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ListedClip {
    #[n(0)]
    pub clip_id: String,
    #[n(1)]
    pub version: u32,
    #[n(2)]
    pub title: Option<String>,
    #[n(3)]
    pub duration: Option<Duration>,
    #[n(4)]
    pub poster: Option<ListedPoster>,
    #[n(5)]
    pub original: ListedFile,
    #[n(6)]
    pub low_rendition: Option<ListedFile>,
    /// The versions up to this one have been taken down. A phone can miss the listing that lacks the clip.
    #[n(7)]
    pub taken_down_version: u32,
    /// The content ID that the original had when this version was published.
    #[n(8)]
    pub publication_index: u32,
    /// A phone that reaches no replica compares it with its own clock.
    #[serde(skip)]
    #[n(9)]
    pub expires_at: Option<Timestamp>,
    /// A JSON object.
    #[serde(skip)]
    #[n(10)]
    pub metadata: Option<String>,
    #[serde(skip)]
    #[n(11)]
    pub subtitles: Option<Vec<ListedSubtitles>>,
}

/// No clip ID has a control character.
const PLACEHOLDER_PREFIX: char = '\0';

impl ListedClip {
    /// Returns the entry of an embargoed clip, which tells a phone only which pieces to delete at its expiry.
    pub fn into_placeholder(self) -> Self {
        let conceal_file = |file| ListedFile { clip_hash: Hash::default(), ..file };
        Self {
            clip_id: format!("{PLACEHOLDER_PREFIX}{}", self.original.content.0),
            title: None,
            duration: None,
            poster: None,
            original: conceal_file(self.original),
            low_rendition: self.low_rendition.map(conceal_file),
            metadata: None,
            subtitles: None,
            ..self
        }
    }

    pub fn is_placeholder(&self) -> bool {
        self.clip_id.starts_with(PLACEHOLDER_PREFIX)
    }

    /// Lists the files that [`CatalogRequest::Poster`] fetches: the poster and the subtitles.
    pub fn list_attachments(self) -> impl Iterator<Item = ListedPoster> {
        self.poster.into_iter().chain(self.subtitles.into_iter().flatten().map(|subtitles| subtitles.file))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ListedSubtitles {
    #[n(0)]
    pub language: String,
    #[n(1)]
    pub file: ListedPoster,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ListedFile {
    #[n(0)]
    pub content: ContentId,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub clip_hash: Hash,
    #[n(2)]
    pub size_bytes: u64,
    #[n(3)]
    pub media_type: MediaType,
    #[cbor(n(4), with = "crate::cbor::array_vec")]
    pub source_piece_counts: PerSegment<u32>,
    /// The file's ranges in the order of its stream, unless that is the file's own. A phone that has enough pieces
    /// then needs no manifest.
    #[serde(skip)]
    #[n(5)]
    pub extents: Option<Vec<Range<u64>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ListedPoster {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub hash: Hash,
    #[n(1)]
    pub size_bytes: u32,
    #[n(2)]
    pub media_type: MediaType,
}

/// Orders the listings of different replicas. A restore from a backup raises `write_revision` too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct ListingRevision {
    #[n(0)]
    pub write_revision: u64,
    #[n(1)]
    pub next_content: ContentId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ListingSummary {
    #[n(0)]
    pub revision: ListingRevision,
    /// Of all buckets.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub digest: ListingDigest,
    /// During a match, a phone fetches only the posters that its app asks for.
    #[n(2)]
    pub is_live: bool,
    /// New requests are refused as [`crate::RefusalReason::Closed`].
    #[cbor(n(3), default)]
    pub is_closed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum CatalogRequest {
    /// Has the digest of each of the phone's buckets.
    #[n(0)]
    Buckets(#[cbor(n(0), with = "crate::cbor::byte_arrays")] Vec<ListingDigest>),
    #[n(1)]
    Poster(#[cbor(n(0), with = "minicbor::bytes")] Hash),
    /// A replica answers only after it has applied every write that committed before the request arrived.
    #[n(2)]
    CommittedSummary {
        #[n(0)]
        query_id: u64,
    },
    /// Asks whether a stored or a taken-down clip has the ID with this hash. It is answered like `CommittedSummary`.
    #[n(3)]
    KnownClipId {
        #[n(0)]
        query_id: u64,
        #[cbor(n(1), with = "minicbor::bytes")]
        clip_id_hash: Hash,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum CatalogMessage {
    /// Sent on connecting and on each change.
    #[n(0)]
    Summary(#[n(0)] ListingSummary),
    /// The first few buckets that differ, each with its index. A bucket is the encoding of a `Vec<ListedClip>`.
    #[n(1)]
    Buckets {
        #[n(0)]
        summary: ListingSummary,
        #[cbor(n(1), with = "crate::cbor::serde_value")]
        buckets: Vec<(u8, Bytes)>,
    },
    /// `data` is `None` if no current clip has this poster.
    #[n(2)]
    Poster {
        #[cbor(n(0), with = "minicbor::bytes")]
        hash: Hash,
        #[cbor(n(1), with = "crate::cbor::serde_value")]
        data: Option<Bytes>,
    },
    #[n(3)]
    CommittedSummary {
        #[n(0)]
        query_id: u64,
        #[n(1)]
        summary: ListingSummary,
        /// The replica's time when the query arrived.
        #[n(2)]
        queried_at: Option<Timestamp>,
    },
    #[n(4)]
    KnownClipId {
        #[n(0)]
        query_id: u64,
        #[n(1)]
        is_known: bool,
        /// This version and all earlier ones are taken down; `u32::MAX` unless the clip is listed. Release 0.5.0 sends none.
        #[n(2)]
        taken_down_version: Option<u32>,
    },
}
