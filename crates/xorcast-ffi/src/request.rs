//! Requests and clips.

use crate::error::PhoneError;

/// An open or ended request. Destroying it cancels the request.
#[derive(uniffi::Object)]
pub struct ClipRequest(pub xorcast_phone::ClipRequest);

#[derive(uniffi::Record)]
pub struct ClipVersion {
    /// Counted from 1.
    pub version: u32,
    pub size_bytes: u64,
    /// The published BLAKE3 hash.
    pub clip_hash: Vec<u8>,
}

impl From<xorcast_phone::ClipVersion> for ClipVersion {
    fn from(clip: xorcast_phone::ClipVersion) -> Self {
        Self { version: clip.version, size_bytes: clip.size_bytes, clip_hash: clip.clip_hash.into() }
    }
}

#[uniffi::export]
impl ClipRequest {
    /// Waits for the admission decision, which takes at most 3 s.
    pub async fn wait_for_acceptance(&self) -> Result<ClipVersion, PhoneError> {
        Ok(self.0.wait_for_acceptance().await?.into())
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

    pub fn get_source_bytes(&self) -> xorcast_phone::SourceBytes {
        self.0.source_bytes
    }

    /// Returns up to `max_bytes` from `offset` on; fewer only at the clip's end.
    pub fn read_bytes(&self, offset: u64, max_bytes: u32) -> Result<Vec<u8>, PhoneError> {
        Ok(self.0.read_bytes(offset, max_bytes as usize)?)
    }
}
