//! The app's handle of a request.

use std::sync::Arc;

use xorcast_phone_core::ClipVersion;

use super::clip::Clip;
use super::handle::RequestHandle;
use super::owner::AppHold;
use super::stream::ClipStream;
use crate::error::RequestError;

/// An open or ended request. Dropping it cancels the request, unless a [`ClipStream`] of it exists.
#[derive(Debug)]
#[must_use = "dropping a request cancels it"]
pub struct ClipRequest(pub(crate) Arc<RequestHandle>, pub(crate) AppHold);

impl ClipRequest {
    /// Waits for the admission decision, which takes at most 3 s.
    pub async fn wait_for_acceptance(&self) -> Result<ClipVersion, RequestError> {
        Ok(self.0.wait_for_acceptance().await?.clip)
    }

    /// Waits for the admission decision, and returns a stream that a player can read at once.
    pub async fn wait_for_stream(&self) -> Result<ClipStream, RequestError> {
        ClipStream::open(&self.0).await
    }

    /// Waits until the request ends.
    pub async fn wait_for_clip(&self) -> Result<Clip, RequestError> {
        self.0.wait_for_clip().await
    }

    /// Returns the share of the clip that has arrived, from 0 to 1.
    pub fn get_progress(&self) -> f64 {
        self.0.get_progress()
    }

    /// Ends an open request and its streams with [`RequestError::Cancelled`].
    pub fn cancel(&self) {
        self.0.cancel_request();
    }
}
