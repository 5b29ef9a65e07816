//! The catalog.

use std::time::Duration;

use tokio::sync::Mutex;
use xorcast_phone::Rendition;

use crate::error::PhoneError;
use crate::run_task;

/// The phone's copy of the catalog. It is stored, so it is available offline.
#[derive(uniffi::Object)]
pub struct Catalog(pub xorcast_phone::Catalog);

/// The changes since `Catalog.subscribe`.
#[derive(uniffi::Object)]
pub struct CatalogEvents(Mutex<xorcast_phone::CatalogEvents>);

/// The current version of a clip. `size_bytes`, `media_type` and `starts_from_cache` describe the original.
#[derive(uniffi::Record)]
pub struct CatalogClip {
    pub clip_id: String,
    pub version: u32,
    pub title: Option<String>,
    pub duration: Option<Duration>,
    pub size_bytes: u64,
    pub media_type: String,
    /// The phone holds the first segment, so playback can start as soon as a request is accepted.
    pub starts_from_cache: bool,
    /// The original, then any low rendition.
    pub renditions: Vec<CatalogRendition>,
    /// The gateway's URL of exactly this version's original. Its first read is a request, and later reads are not.
    pub url: String,
    pub poster_url: Option<String>,
    /// Greater for a clip that was published or replaced later.
    #[uniffi(default = 0)]
    pub publication_index: u32,
    /// The share of the original that the phone holds, from 0 to 1.
    #[uniffi(default = 0.0)]
    pub cached_share: f64,
    #[uniffi(default = [])]
    pub subtitles: Vec<CatalogSubtitles>,
    /// The editor's JSON object.
    #[uniffi(default = None)]
    pub metadata_json: Option<String>,
    #[uniffi(default = None)]
    pub expires_at_unix_s: Option<u64>,
}

#[derive(uniffi::Record)]
pub struct CatalogSubtitles {
    pub language: String,
    /// The gateway's URL of the WebVTT file.
    pub url: String,
}

#[derive(uniffi::Record)]
pub struct CatalogRendition {
    pub rendition: Rendition,
    pub size_bytes: u64,
    pub media_type: String,
    pub starts_from_cache: bool,
    #[uniffi(default = 0.0)]
    pub cached_share: f64,
}

#[derive(uniffi::Record)]
pub struct Poster {
    pub media_type: String,
    pub data: Vec<u8>,
}

#[derive(uniffi::Enum)]
pub enum CatalogEvent {
    Published {
        clip: CatalogClip,
    },
    /// The clip has a new version.
    Replaced {
        clip: CatalogClip,
    },
    /// The version has another title, poster, low rendition or duration.
    Updated {
        clip: CatalogClip,
    },
    TakenDown {
        clip_id: String,
    },
}

#[uniffi::export]
impl Catalog {
    /// Returns the clips in the order of their IDs, without waiting for the network.
    pub fn list_clips(&self) -> Vec<CatalogClip> {
        self.0.list_clips().into_iter().map(CatalogClip::from).collect()
    }

    pub fn find_clip(&self, clip_id: &str) -> Option<CatalogClip> {
        self.0.find_clip(clip_id).map(CatalogClip::from)
    }

    /// Returns whether the listing has every change that was committed over 4 s before the call, after waiting up to
    /// `timeout` for that.
    pub async fn wait_until_synchronized(&self, timeout: Duration) -> bool {
        let catalog = self.0.clone();
        run_task(async move { catalog.wait_until_synchronized(timeout).await }).await
    }

    /// Returns nothing unless the listing has the clip, with a poster.
    pub async fn get_poster(&self, clip_id: String) -> Result<Option<Poster>, PhoneError> {
        let catalog = self.0.clone();
        let poster = run_task(async move { catalog.get_poster(&clip_id).await }).await?;
        Ok(poster.map(|poster| Poster { media_type: poster.media_type.to_string(), data: poster.data.into() }))
    }

    /// Returns the changes from now on. To miss none, call it before `list_clips`.
    pub fn subscribe(&self) -> CatalogEvents {
        CatalogEvents(Mutex::new(self.0.subscribe()))
    }
}

#[uniffi::export]
impl CatalogEvents {
    /// Waits for the next event, and returns nothing when the phone has stopped.
    pub async fn wait_for_event(&self) -> Option<CatalogEvent> {
        Some(match self.0.lock().await.wait_for_event().await? {
            xorcast_phone::CatalogEvent::Published { clip } => CatalogEvent::Published { clip: clip.into() },
            xorcast_phone::CatalogEvent::Replaced { clip } => CatalogEvent::Replaced { clip: clip.into() },
            xorcast_phone::CatalogEvent::Updated { clip } => CatalogEvent::Updated { clip: clip.into() },
            xorcast_phone::CatalogEvent::TakenDown { clip_id } => CatalogEvent::TakenDown { clip_id },
        })
    }
}

impl From<xorcast_phone::CatalogClip> for CatalogClip {
    fn from(clip: xorcast_phone::CatalogClip) -> Self {
        let convert_rendition = |file: xorcast_phone::CatalogRendition| CatalogRendition {
            rendition: file.rendition,
            size_bytes: file.size_bytes,
            media_type: file.media_type.to_string(),
            starts_from_cache: file.starts_from_cache,
            cached_share: file.cached_share,
        };
        Self {
            clip_id: clip.clip_id,
            version: clip.version,
            title: clip.title,
            duration: clip.duration,
            size_bytes: clip.size_bytes,
            media_type: clip.media_type.to_string(),
            starts_from_cache: clip.starts_from_cache,
            renditions: clip.renditions.into_iter().map(convert_rendition).collect(),
            url: clip.url,
            poster_url: clip.poster_url,
            publication_index: clip.publication_index,
            cached_share: clip.cached_share,
            subtitles: clip
                .subtitles
                .into_iter()
                .map(|file| CatalogSubtitles { language: file.language, url: file.url })
                .collect(),
            metadata_json: clip.metadata.map(|metadata| metadata.to_string()),
            expires_at_unix_s: clip.expires_at_unix_s,
        }
    }
}
