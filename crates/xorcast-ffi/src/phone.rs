//! The phone object.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use xorcast_phone::{Battery, CellId, SharingLimits};

use crate::catalog::Catalog;
use crate::error::PhoneError;
use crate::request::{Clip, ClipRequest, ClipStream};
use crate::types::{PhoneOptions, Status, parse_cluster_config};
use crate::{RUNTIME, run_final_task, run_task};

/// A running phone. Destroying it stops the phone.
#[derive(uniffi::Object)]
pub struct Phone {
    phone: Mutex<Option<xorcast_phone::Phone>>,
    /// Present once the first `stop` has released the data directory.
    stop_result: watch::Sender<Option<Result<(), PhoneError>>>,
}

impl Phone {
    fn call_phone<T>(&self, method: impl FnOnce(&xorcast_phone::Phone) -> T) -> Result<T, PhoneError> {
        self.phone.lock().as_ref().map(method).ok_or(PhoneError::Stopped)
    }
}

/// Deletes everything that the library has stored in `data_directory`. It blocks, and fails until the phone has stopped.
#[uniffi::export]
pub fn wipe_data(data_directory: &str) -> Result<(), PhoneError> {
    xorcast_phone::wipe_data(data_directory.as_ref())?;
    Ok(())
}

#[uniffi::export]
impl Phone {
    /// Starts a phone, which connects and enrols in the background.
    #[uniffi::constructor]
    pub async fn start(options: PhoneOptions) -> Result<Self, PhoneError> {
        let phone = run_final_task(xorcast_phone::Phone::start(options.try_into()?)).await?;
        Ok(Self { phone: Mutex::new(Some(phone)), stop_result: watch::Sender::default() })
    }

    /// Cancels the open requests and releases the data directory. Every call returns after that, with the same result,
    /// also if an earlier one is running or has been cancelled.
    pub async fn stop(&self) -> Result<(), PhoneError> {
        if let Some(phone) = self.phone.lock().take() {
            let result = self.stop_result.clone();
            RUNTIME.spawn(async move { result.send_replace(Some(phone.stop().await.map_err(PhoneError::from))) });
        }
        let mut results = self.stop_result.subscribe();
        let wait_for_result = async move { results.wait_for(Option::is_some).await.ok()?.clone() };
        run_final_task(wait_for_result).await.unwrap_or(Err(PhoneError::Stopped))
    }

    pub fn get_status(&self) -> Result<Status, PhoneError> {
        self.call_phone(|phone| phone.get_status().into())
    }

    /// Waits until the status differs from `previous`, and returns it.
    pub async fn wait_for_status_change(&self, previous: Status) -> Result<Status, PhoneError> {
        let mut receiver = self.call_phone(|phone| phone.watch_status())?;
        let status = receiver.wait_for(|status| Status::from(status.clone()) != previous).await;
        status.map(|status| status.clone().into()).map_err(|_| PhoneError::Stopped)
    }

    /// Replaces the configuration and the token after a `Status.rejection`. Accepted requests then continue.
    pub fn update_credentials(&self, cluster_config: &str, token: &str) -> Result<(), PhoneError> {
        let cluster = parse_cluster_config(cluster_config)?;
        let result = self.call_phone(|phone| phone.update_credentials(cluster, token.into()))?;
        result.map_err(|error| PhoneError::InvalidOptions { detail: error.to_string() })
    }

    /// Sets the HTTP proxy of the device's network, such as `http://proxy:3128`, or none.
    pub fn set_http_proxy(&self, url: Option<String>) -> Result<(), PhoneError> {
        let result = self.call_phone(|phone| phone.set_http_proxy(url.as_deref()))?;
        result.map_err(|error| PhoneError::InvalidOptions { detail: error.to_string() })
    }

    /// Returns the gateway's base URL. It contains a secret that changes at each start.
    pub fn get_gateway_url(&self) -> Result<String, PhoneError> {
        self.call_phone(|phone| phone.get_gateway_url().to_owned())
    }

    /// Returns the phone's copy of the catalog.
    pub fn get_catalog(&self) -> Result<Catalog, PhoneError> {
        self.call_phone(|phone| Catalog(phone.get_catalog()))
    }

    /// Lets the pages of `origin`, such as the app's own web view, use the gateway with its secret.
    pub fn allow_web_origin(&self, origin: &str) -> Result<(), PhoneError> {
        let result = self.call_phone(|phone| phone.allow_web_origin(origin))?;
        result.map_err(|error| PhoneError::InvalidOptions { detail: error.to_string() })
    }

    /// Lets any holder of the gateway's secret, such as the app's web view, change the consent. Off at each start.
    pub fn allow_web_consent(&self) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.allow_web_consent())
    }

    /// Lets the phone download its assignment. Off at each start.
    pub fn set_fill_allowed(&self, is_allowed: bool) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.set_fill_allowed(is_allowed))
    }

    pub fn set_quota(&self, quota_bytes: u64) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.set_quota(quota_bytes))
    }

    /// Takes effect at once, and returns when the consent is on disk.
    pub async fn set_consent(&self, has_consent: bool) -> Result<(), PhoneError> {
        Ok(self.call_phone(|phone| phone.set_consent(has_consent))?.await?)
    }

    pub async fn set_sharing_limits(&self, limits: SharingLimits) -> Result<(), PhoneError> {
        Ok(self.call_phone(|phone| phone.set_sharing_limits(limits))?.await?)
    }

    /// Starts a new period of the upload budget.
    pub async fn reset_uploaded_bytes(&self) -> Result<(), PhoneError> {
        Ok(self.call_phone(|phone| phone.reset_uploaded_bytes())?.await?)
    }

    pub fn get_uploaded_bytes(&self) -> Result<u64, PhoneError> {
        self.call_phone(|phone| phone.get_uploaded_bytes())
    }

    /// Call it with `true` when the system announces a suspension of the app, and with `false` when the app runs again.
    pub fn set_suspended(&self, is_suspended: bool) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.set_suspended(is_suspended))
    }

    /// Until the first call, the battery does not restrict sharing.
    pub fn set_battery(&self, battery: Battery) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.set_battery(battery))
    }

    /// Tells a multicast radio the cell of the phone's access point.
    pub fn set_cell(&self, cell: Option<u32>) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.set_cell(cell.map(CellId)))
    }

    /// Tells the venue the Wi-Fi channel of the phone's access point, or none on another network.
    pub fn set_channel(&self, channel: Option<u64>) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.set_channel(channel.map(xorcast_phone::ChannelId)))
    }

    /// Requests the current version of a clip in its original rendition.
    pub fn request_clip(&self, clip_id: &str) -> Result<ClipRequest, PhoneError> {
        self.call_phone(|phone| ClipRequest(phone.request_clip(clip_id)))
    }

    /// Like `request_clip`, but accepts the low rendition instead of a refusal.
    pub fn request_any_rendition(&self, clip_id: &str) -> Result<ClipRequest, PhoneError> {
        self.call_phone(|phone| ClipRequest(phone.request_any_rendition(clip_id)))
    }

    /// Fetches the first second of a clip with idle origin capacity, so that a later request or play starts at its acceptance.
    pub fn prefetch_clip(&self, clip_id: &str) -> Result<(), PhoneError> {
        self.call_phone(|phone| phone.prefetch_clip(clip_id))
    }

    /// Requests a clip, and returns at its acceptance a stream that a player can read.
    pub async fn open_stream(&self, clip_id: String, allows_low_rendition: bool) -> Result<ClipStream, PhoneError> {
        let request = self.call_phone(|phone| match allows_low_rendition {
            true => phone.request_any_rendition(&clip_id),
            false => phone.request_clip(&clip_id),
        })?;
        Ok(request.wait_for_stream().await?.into())
    }

    /// Streams a clip, and returns at its acceptance. The byte at playback time t arrives within the deadline plus t.
    /// Release the stream when the fan leaves.
    pub async fn play_clip(&self, clip_id: String, allows_low_rendition: bool) -> Result<ClipStream, PhoneError> {
        Ok(self.call_phone(|phone| phone.play_clip(&clip_id, allows_low_rendition))?.wait_for_stream().await?.into())
    }

    /// Plays the listed version of a clip without an admission, so also offline and while the venue is closed. It may
    /// not be current: see `ClipStream.get_confirmation`. Outside a match, missing parts come from an origin or its CDN.
    pub async fn play_offline_clip(
        &self,
        clip_id: String,
        allows_low_rendition: bool,
    ) -> Result<ClipStream, PhoneError> {
        let request = self.call_phone(|phone| phone.play_offline_clip(&clip_id, allows_low_rendition))?;
        Ok(request.wait_for_stream().await?.into())
    }

    /// Requests a clip, and repeats a refused request after its retry delay if that ends within `retry_timeout`.
    pub async fn fetch_clip(&self, clip_id: String, retry_timeout: Duration) -> Result<Clip, PhoneError> {
        Ok(Clip(run_task(self.call_phone(|phone| phone.fetch_clip(&clip_id, retry_timeout))?).await?))
    }
}
