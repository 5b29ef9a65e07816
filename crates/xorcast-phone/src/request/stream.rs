//! A clip that is played while it arrives.

use std::sync::Arc;
use std::time::Duration;

use xorcast_phone_core::{AcceptedClip, ClipVersion};
use xorcast_proto::Rendition;

use super::clip::Clip;
use super::handle::RequestHandle;
use super::owner::AppHold;
use crate::Confirmation;
use crate::error::RequestError;
use crate::urls::format_version_url;

/// An accepted request or play. It pins its version, through a replacement or takedown. When the last clone is dropped and no
/// player reads its URL, an unfinished download is cancelled.
#[derive(Clone, Debug)]
#[must_use = "dropping a stream cancels its download"]
pub struct ClipStream {
    pub version: ClipVersion,
    pub rendition: Rendition,
    /// The gateway serves exactly this version at this URL, each byte as soon as it is verified.
    pub url: String,
    /// `None` unless this is an offline play, whose version may not be the current one.
    pub confirmation: Option<Confirmation>,
    request: Arc<RequestHandle>,
    _hold: AppHold,
}

impl ClipStream {
    /// Waits for the acceptance.
    pub(crate) async fn open(request: &Arc<RequestHandle>) -> Result<Self, RequestError> {
        let AcceptedClip { clip: version, rendition, .. } = request.wait_for_acceptance().await?;
        let url = format_version_url(&request.gateway_url, &version);
        let confirmation = request.state.borrow().confirmation;
        Ok(Self { version, rendition, url, confirmation, request: request.clone(), _hold: request.owner.create_hold() })
    }

    /// Waits until the byte at `offset` is verified, and returns up to `max_bytes` from there on. The result is empty
    /// only at the clip's end, or if `max_bytes` is 0.
    pub async fn read_bytes(&self, offset: u64, max_bytes: usize) -> Result<Vec<u8>, RequestError> {
        if offset >= self.version.size_bytes {
            return Ok(Vec::new());
        }
        self.request.read_bytes(offset..self.version.size_bytes, max_bytes).await
    }

    /// Reports that the player has jumped to the playback time `position`. A read ahead of the verified bytes has the
    /// same effect, but a jump within the player's own buffer causes no such read.
    ///
    /// A play's deadlines follow only this call and [`Self::resume`]. See [`Self::wait_for_booking`].
    pub fn seek_to(&self, position: Duration) {
        self.request.seek_to(position);
    }

    /// Reports that the player has paused. After 5 s, a play releases its booking, and keeps its bytes.
    pub fn pause(&self) {
        self.request.pause_play();
    }

    /// Reports that the player continues from `position`, and returns [`Self::wait_for_booking`].
    /// Dropping the future does not undo the call.
    pub fn resume(&self, position: Duration) -> impl Future<Output = Result<(), RequestError>> {
        self.request.resume_play(position);
        self.wait_for_booking()
    }

    /// Waits for the admission of the same version that a jump or a resumption has made necessary, if any. After
    /// [`RequestError::Refused`], the play stays open, and only the reads of missing bytes fail.
    pub async fn wait_for_booking(&self) -> Result<(), RequestError> {
        self.request.wait_for_booking().await
    }

    /// Waits until the whole clip has arrived and matches its published hash. A play fetches no part that its
    /// player has skipped.
    pub async fn wait_for_clip(&self) -> Result<Clip, RequestError> {
        self.request.wait_for_clip().await
    }

    /// Returns the share of the clip that has arrived, from 0 to 1.
    pub fn get_progress(&self) -> f64 {
        self.request.get_progress()
    }
}
