//! One request, and the clip that it yields.

use std::io;
use std::sync::{Arc, Weak};

use tokio::sync::watch;
use xorcast_phone_core::{Buffer, ClipVersion};
use xorcast_proto::{RequestSerial, SourceBytes};

use crate::RequestError;
use crate::driver::Driver;

/// A whole clip that matches its published hash. Its storage is freed when the last clone is dropped and the phone
/// no longer offers the clip to peers.
#[derive(Clone, Debug)]
pub struct Clip {
    pub version: ClipVersion,
    pub source_bytes: SourceBytes,
    /// The gateway serves exactly this version at this URL, without network traffic, while the clip exists.
    pub url: String,
    pub(crate) buffer: Arc<dyn Buffer>,
}

impl Clip {
    /// Returns up to `max_bytes` from `offset` on; fewer only at the clip's end.
    pub fn read_bytes(&self, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.version.size_bytes.saturating_sub(offset).min(max_bytes as u64) as usize];
        self.buffer.read_at(offset.min(self.version.size_bytes), &mut bytes)?;
        Ok(bytes)
    }
}

#[derive(Debug, Default)]
pub(crate) struct RequestState {
    pub acceptance: Option<ClipVersion>,
    pub result: Option<Result<Clip, RequestError>>,
}

/// An open or ended request. Dropping it cancels the request.
#[derive(Debug)]
#[must_use = "dropping a request cancels it"]
pub struct ClipRequest {
    pub(crate) serial: RequestSerial,
    pub(crate) state: watch::Receiver<RequestState>,
    pub(crate) driver: Weak<Driver>,
}

impl ClipRequest {
    /// Waits for the admission decision, which takes at most 3 s.
    pub async fn wait_for_acceptance(&self) -> Result<ClipVersion, RequestError> {
        let mut receiver = self.state.clone();
        let is_decided = |state: &RequestState| state.acceptance.is_some() || state.result.is_some();
        let acceptance = receiver.wait_for(is_decided).await.ok().and_then(|state| state.acceptance);
        match acceptance {
            Some(version) => Ok(version),
            None => Ok(self.wait_for_clip().await?.version),
        }
    }

    /// Waits until the request ends.
    pub async fn wait_for_clip(&self) -> Result<Clip, RequestError> {
        let mut receiver = self.state.clone();
        let state = receiver.wait_for(|state| state.result.is_some()).await;
        state.ok().and_then(|state| state.result.clone()).unwrap_or(Err(RequestError::Stopped))
    }

    /// Returns the share of the clip that has arrived, from 0 to 1.
    pub fn get_progress(&self) -> f64 {
        let driver = self.driver.upgrade();
        let share =
            driver.and_then(|driver| driver.update_delivery(|delivery, _, _| delivery.get_received_share(self.serial)));
        share.unwrap_or_else(|| matches!(self.state.borrow().result, Some(Ok(_))).into())
    }

    /// Ends an open request with [`RequestError::Cancelled`].
    pub fn cancel(&self) {
        if let Some(driver) = self.driver.upgrade() {
            driver.cancel_request(self.serial, RequestError::Cancelled);
        }
    }
}

impl Drop for ClipRequest {
    fn drop(&mut self) {
        self.cancel();
    }
}
