//! A clip that is played while it arrives.

use std::sync::Arc;

use xorcast_phone_core::{ClipVersion, DownloadError};
use xorcast_proto::Rendition;

use crate::request::{RequestHandle, RequestState, read_buffer};
use crate::{Clip, RequestError};

/// An accepted request. It pins its version, through a replacement or takedown. When the last clone is dropped and no
/// player reads its URL, an unfinished download is cancelled.
#[derive(Clone, Debug)]
#[must_use = "dropping a stream cancels its download"]
pub struct ClipStream {
    pub version: ClipVersion,
    pub rendition: Rendition,
    /// The gateway serves exactly this version at this URL, each byte as soon as it is verified.
    pub url: String,
    pub(crate) request: Arc<RequestHandle>,
}

impl ClipStream {
    /// Waits until the byte at `offset` is verified, and returns up to `max_bytes` from there on. The result is empty
    /// only at the clip's end, or if `max_bytes` is 0.
    pub async fn read_bytes(&self, offset: u64, max_bytes: usize) -> Result<Vec<u8>, RequestError> {
        if offset >= self.version.size_bytes {
            return Ok(Vec::new());
        }
        let find_readable_end = |state: &RequestState| match &state.result {
            Some(result) => Some(result.clone().map(|clip| (clip.buffer, clip.version.size_bytes))),
            None => {
                let range = state.readable_ranges.iter().find(|range| range.contains(&offset))?;
                Some(Ok((state.acceptance.as_ref()?.buffer.clone(), range.end)))
            }
        };
        let (buffer, end) = self.request.wait_for_state(find_readable_end).await?;
        Ok(read_buffer(&*buffer, offset..end, max_bytes).map_err(DownloadError::from)?)
    }

    /// Waits until the whole clip has arrived and matches its published hash.
    pub async fn wait_for_clip(&self) -> Result<Clip, RequestError> {
        self.request.wait_for_clip().await
    }

    /// Returns the share of the clip that has arrived, from 0 to 1.
    pub fn get_progress(&self) -> f64 {
        self.request.get_progress()
    }
}
