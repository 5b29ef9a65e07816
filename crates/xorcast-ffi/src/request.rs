//! Requests and clips.

use std::time::Duration;

use parking_lot::Mutex;
use xorcast_phone::{Confirmation, Rendition};

use crate::error::PhoneError;

/// An open or ended request. Destroying it cancels the request, unless a `ClipStream` of it exists.
#[derive(uniffi::Object)]
pub struct ClipRequest(pub xorcast_phone::ClipRequest);

#[derive(uniffi::Record)]
pub struct ClipVersion {
    /// Counted from 1.
    pub version: u32,
    pub size_bytes: u64,
    /// The published BLAKE3 hash.
    pub clip_hash: Vec<u8>,
    /// Such as `video/mp4`.
    #[uniffi(default = "")]
    pub media_type: String,
}

impl From<xorcast_phone::ClipVersion> for ClipVersion {
    fn from(clip: xorcast_phone::ClipVersion) -> Self {
        Self {
            version: clip.version,
            size_bytes: clip.size_bytes,
            clip_hash: clip.clip_hash.into(),
            media_type: clip.media_type.to_string(),
        }
    }
}

#[uniffi::export]
impl ClipRequest {
    /// Waits for the admission decision, which takes at most 3 s.
    pub async fn wait_for_acceptance(&self) -> Result<ClipVersion, PhoneError> {
        Ok(self.0.wait_for_acceptance().await?.into())
    }

    /// Waits for the admission decision, and returns a stream that a player can read at once.
    pub async fn wait_for_stream(&self) -> Result<ClipStream, PhoneError> {
        Ok(self.0.wait_for_stream().await?.into())
    }

    /// Waits until the request ends.
    pub async fn wait_for_clip(&self) -> Result<Clip, PhoneError> {
        Ok(Clip(self.0.wait_for_clip().await?))
    }

    /// Returns the share of the clip that has arrived, from 0 to 1.
    pub fn get_progress(&self) -> f64 {
        self.0.get_progress()
    }

    pub fn cancel(&self) {
        self.0.cancel();
    }
}

/// A whole clip that matches its published hash. Keep it while a player uses its URL.
#[derive(uniffi::Object)]
pub struct Clip(pub xorcast_phone::Clip);

#[uniffi::export]
impl Clip {
    /// Returns the loopback URL of exactly this version.
    pub fn get_url(&self) -> String {
        self.0.url.clone()
    }

    pub fn get_version(&self) -> ClipVersion {
        self.0.version.into()
    }

    pub fn get_rendition(&self) -> Rendition {
        self.0.rendition
    }

    pub fn get_source_bytes(&self) -> xorcast_phone::SourceBytes {
        self.0.source_bytes
    }

    /// Returns up to `max_bytes` from `offset` on; fewer only at the clip's end.
    pub fn read_bytes(&self, offset: u64, max_bytes: u32) -> Result<Vec<u8>, PhoneError> {
        Ok(self.0.read_bytes(offset, max_bytes as usize)?)
    }
}

/// The last time at which the phone knew of every takedown and replacement.
#[uniffi::remote(Record)]
pub struct Confirmation {
    /// By the coordinator's clock.
    pub confirmed_at_unix_s: u64,
    /// The time from then until the call, which does not depend on the phone's clock.
    pub age_s: u64,
}

/// An accepted request or play. It pins its version, through a replacement or takedown, until it is released or destroyed.
#[derive(uniffi::Object)]
pub struct ClipStream(Mutex<Option<xorcast_phone::ClipStream>>);

impl From<xorcast_phone::ClipStream> for ClipStream {
    fn from(stream: xorcast_phone::ClipStream) -> Self {
        Self(Mutex::new(Some(stream)))
    }
}

impl ClipStream {
    fn get_stream(&self) -> Result<xorcast_phone::ClipStream, PhoneError> {
        self.0.lock().clone().ok_or(PhoneError::Cancelled)
    }
}

#[uniffi::export]
impl ClipStream {
    /// Returns the loopback URL of exactly this version, which serves each byte as soon as it is verified.
    pub fn get_url(&self) -> Result<String, PhoneError> {
        Ok(self.get_stream()?.url)
    }

    pub fn get_version(&self) -> Result<ClipVersion, PhoneError> {
        Ok(self.get_stream()?.version.into())
    }

    pub fn get_rendition(&self) -> Result<Rendition, PhoneError> {
        Ok(self.get_stream()?.rendition)
    }

    /// Returns a value only for an offline play, whose version may not be the current one.
    pub fn get_confirmation(&self) -> Result<Option<Confirmation>, PhoneError> {
        Ok(self.get_stream()?.confirmation)
    }

    /// Returns the share of the clip that has arrived, from 0 to 1.
    pub fn get_progress(&self) -> Result<f64, PhoneError> {
        Ok(self.get_stream()?.get_progress())
    }

    /// Waits until the byte at `offset` is verified, and returns up to `max_bytes` from there on.
    pub async fn read_bytes(&self, offset: u64, max_bytes: u32) -> Result<Vec<u8>, PhoneError> {
        Ok(self.get_stream()?.read_bytes(offset, max_bytes as usize).await?)
    }

    /// Reports that the player has jumped to the playback time `position`.
    pub fn seek_to(&self, position: Duration) -> Result<(), PhoneError> {
        self.get_stream().map(|stream| stream.seek_to(position))
    }

    /// Reports that the player has paused. After 5 s, a play releases its booking, and keeps its bytes.
    pub fn pause(&self) -> Result<(), PhoneError> {
        self.get_stream().map(|stream| stream.pause())
    }

    /// Reports that the player continues from `position`, and calls `wait_for_booking`.
    pub async fn resume(&self, position: Duration) -> Result<(), PhoneError> {
        Ok(self.get_stream()?.resume(position).await?)
    }

    /// Waits for the admission of the same version that a jump or a resumption has made necessary, if any. After
    /// `Refused`, the play stays open, and only the reads of missing bytes fail.
    pub async fn wait_for_booking(&self) -> Result<(), PhoneError> {
        Ok(self.get_stream()?.wait_for_booking().await?)
    }

    /// Waits until the whole clip has arrived and matches its published hash. A play fetches no part that its player has
    /// skipped.
    pub async fn wait_for_clip(&self) -> Result<Clip, PhoneError> {
        Ok(Clip(self.get_stream()?.wait_for_clip().await?))
    }

    /// Releases the version without waiting for garbage collection. An unfinished download is cancelled when no
    /// player, pending call or `ClipRequest` uses it. Later calls fail with `Cancelled`.
    pub fn release(&self) {
        self.0.lock().take();
    }
}
