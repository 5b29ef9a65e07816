//! What an app gets from the catalog.

use std::time::Duration;

use bytes::Bytes;
use serde::{Serialize, Serializer};
use xorcast_proto::{MediaType, Rendition};

/// The current version of a clip. `size_bytes`, `media_type`, `starts_from_cache` and `cached_share` describe the original.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CatalogClip {
    pub clip_id: String,
    pub version: u32,
    /// Greater for a clip that was published or replaced later.
    pub publication_index: u32,
    pub title: Option<String>,
    #[serde(rename = "duration_s", serialize_with = "serialize_seconds")]
    pub duration: Option<Duration>,
    pub size_bytes: u64,
    pub media_type: MediaType,
    /// The phone holds the first segment, so playback can start as soon as a request is accepted.
    pub starts_from_cache: bool,
    /// The original, then any low rendition.
    pub renditions: Vec<CatalogRendition>,
    /// The gateway's URL of exactly this version's original. Its first read is a request, and later reads are not.
    pub url: String,
    pub poster_url: Option<String>,
    /// The share of the file that the phone holds, from 0 to 1. A request costs the venue the rest.
    pub cached_share: f64,
    pub subtitles: Vec<CatalogSubtitles>,
    /// The editor's JSON object.
    pub metadata: Option<serde_json::Value>,
    /// The time at which the clip is taken down.
    pub expires_at_unix_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CatalogSubtitles {
    /// A BCP 47 tag.
    pub language: String,
    /// The gateway's URL of the WebVTT file.
    pub url: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CatalogRendition {
    pub rendition: Rendition,
    pub size_bytes: u64,
    pub media_type: MediaType,
    pub starts_from_cache: bool,
    pub cached_share: f64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Poster {
    pub media_type: MediaType,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the file is not stored on the phone, and no coordinator replica has sent it")]
pub struct PosterError;

fn serialize_seconds<S: Serializer>(duration: &Option<Duration>, serializer: S) -> Result<S::Ok, S::Error> {
    duration.map(|duration| duration.as_secs_f64()).serialize(serializer)
}
