//! The app's handle of a running phone.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use xorcast_config::ClusterConfig;
use xorcast_net::{Token, get_timestamp};
use xorcast_phone_core::Battery;
use xorcast_proto::CellId;

use crate::driver::Driver;
use crate::files::run_blocking;
use crate::{
    Catalog, Clip, ClipRequest, CredentialError, InvalidOrigin, PhoneOptions, RequestError, SharingLimits, StartError,
    Status,
};

/// A running phone. Dropping it stops the phone.
pub struct Phone {
    pub(crate) driver: Arc<Driver>,
    tasks: JoinSet<()>,
}

impl Phone {
    /// Opens the data directory and spawns the phone's tasks on the current Tokio runtime.
    ///
    /// The phone connects and enrols in the background, so this succeeds offline too. It does not fill before
    /// [`Self::set_fill_allowed`], and a new phone does not share before [`Self::set_consent`].
    pub async fn start(options: PhoneOptions) -> Result<Self, StartError> {
        let (mut tasks, ticket_channel) = (JoinSet::new(), options.ticket_channel);
        let driver = Driver::start(options, &mut tasks).await?;
        driver.update_delivery(|delivery, now, outputs| delivery.set_channel(now, ticket_channel, outputs));
        Ok(Self { driver, tasks })
    }

    /// Cancels the open requests, saves the upload count, and waits until the data directory is released.
    pub async fn stop(mut self) -> io::Result<()> {
        self.driver.close_requests();
        // A deleted directory stays deleted, and the next start then has no consent.
        let driver = self.driver.clone();
        let result =
            run_blocking(
                move || if driver.storage.settings_file.is_deleted() { Ok(()) } else { driver.save_settings() },
            )
            .await;
        self.tasks.shutdown().await;
        let storage = self.driver.storage.clone();
        drop(self);
        // A disk operation that has started cannot be aborted.
        while Arc::strong_count(&storage) > 1 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        result
    }

    pub fn get_status(&self) -> Status {
        self.driver.status.borrow().clone()
    }

    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.driver.status.subscribe()
    }

    /// Replaces the configuration and the token after a [`Status::rejection`]. Accepted requests then continue.
    /// `token` must be for the same phone. Pass both to the next [`Self::start`] too.
    pub fn update_credentials(&self, cluster: ClusterConfig, token: Token) -> Result<(), CredentialError> {
        self.driver.update_credentials(cluster, token)
    }

    /// Sets the HTTP proxy of the device's network, such as `http://proxy:3128`, for the addresses that the phone does
    /// not reach directly. Until the first call, `HTTPS_PROXY` and `NO_PROXY` apply.
    pub fn set_http_proxy(&self, url: Option<&str>) -> Result<(), xorcast_net::InvalidProxy> {
        self.driver.set_proxy_settings(url.map(xorcast_net::ProxySettings::from_url).transpose()?);
        Ok(())
    }

    /// Returns the gateway's base URL. It contains a secret that changes at each start.
    pub fn get_gateway_url(&self) -> &str {
        self.driver.gateway.probe_listener();
        self.driver.gateway.get_url()
    }

    /// Returns the phone's copy of the catalog.
    pub fn get_catalog(&self) -> Catalog {
        self.driver.gateway.probe_listener();
        self.driver.catalog.clone()
    }

    /// Lets the pages of `origin`, such as the app's own web view, use the gateway with its secret until the phone stops.
    pub fn allow_web_origin(&self, origin: &str) -> Result<(), InvalidOrigin> {
        self.driver.gateway.allow_origin(origin)
    }

    /// Lets any holder of the gateway's secret, such as the app's web view, change the consent until the phone stops.
    pub fn allow_web_consent(&self) {
        self.driver.gateway.allow_consent_changes();
    }

    /// Lets the phone store its assignment, for example while it charges on Wi-Fi. During a live match, the pieces
    /// come over the radio if the phone has a link. Off at each start.
    pub fn set_fill_allowed(&self, is_allowed: bool) {
        self.driver.update_scrub_conditions(|conditions| conditions.is_fill_allowed = is_allowed);
        self.driver.update_placement(|placement, _| placement.set_fill_allowed(is_allowed));
        self.driver.catalog.set_fill_allowed(is_allowed);
    }

    /// Changes [`PhoneOptions::fill_fraction`], within 0 to 1.
    pub(crate) fn set_fill_fraction(&self, fill_fraction: f64) {
        self.driver.update_placement(|placement, now| placement.set_fill_fraction(now, fill_fraction.clamp(0.0, 1.0)));
    }

    /// A smaller quota takes effect when a coordinator majority has recorded the evictions.
    pub fn set_quota(&self, quota_bytes: u64) {
        self.driver.update_quota(|quota| (quota.total_bytes, quota.follows_typical_quota) = (quota_bytes, false));
    }

    /// Takes effect at once. The future completes when the consent is on disk and, after an opt-out, when the
    /// operating system holds no frame of the phone. Dropping it does not cancel the write.
    pub fn set_consent(&self, has_consent: bool) -> impl Future<Output = io::Result<()>> + use<> {
        crate::gateway::ClipSource::set_consent(&self.driver, has_consent)
    }

    /// Changes when a deletion of the data directory has withdrawn the consent.
    pub(crate) fn watch_consent_resets(&self) -> watch::Receiver<()> {
        self.driver.consent_resets.subscribe()
    }

    /// Takes effect and is saved like [`Self::set_consent`].
    pub fn set_sharing_limits(&self, limits: SharingLimits) -> impl Future<Output = io::Result<()>> + use<> {
        self.driver.change_settings(false, move |settings| settings.limits = limits)
    }

    /// Starts a new period of the upload budget.
    pub fn reset_uploaded_bytes(&self) -> impl Future<Output = io::Result<()>> + use<> {
        self.driver.change_settings(false, |settings| settings.uploaded_bytes = 0)
    }

    /// Returns the bytes transmitted since the last reset.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.driver.update_delivery(|delivery, _, _| delivery.get_uploaded_bytes())
    }

    /// Call it with `true` when the system announces a suspension of the app, and with `false` when the app runs again.
    ///
    /// A suspended phone does not share, and its planner stops counting on it at once instead of after 5 s. A resumed
    /// one tests its connections. Without the call, the phone detects a suspension of over 3 s by itself.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.driver.set_suspended(is_suspended);
    }

    /// Until the first call, the battery does not restrict sharing. The phone verifies its whole cache when it first
    /// charges after a start; without this call, when the fill is first allowed.
    pub fn set_battery(&self, battery: Battery) {
        self.driver.update_scrub_conditions(|conditions| conditions.is_charging = Some(battery.is_charging));
        self.driver.update_delivery(|delivery, now, outputs| delivery.set_battery(now, battery, outputs));
    }

    /// Tells [`crate::RadioBackEnd::Multicast`] the cell of the phone's access point. With `None`, the initial value, it has
    /// no link.
    pub fn set_cell(&self, cell: Option<CellId>) {
        self.driver.access_point_cell.send_if_modified(|current| std::mem::replace(current, cell) != cell);
    }

    /// Tells the venue the Wi-Fi channel of the phone's access point, so that its requests get their share of it.
    /// Pass `None` on another network. A phone with `None` is served like any other, at the rate that it measures.
    pub fn set_channel(&self, channel: Option<xorcast_proto::ChannelId>) {
        self.driver.update_delivery(|delivery, now, outputs| delivery.set_channel(now, channel, outputs));
    }

    /// Requests the current version of a clip in its original rendition.
    pub fn request_clip(&self, clip_id: &str) -> ClipRequest {
        self.driver.request_clip(clip_id, false)
    }

    /// Like [`Self::request_clip`], but accepts the low rendition instead of a refusal.
    pub fn request_any_rendition(&self, clip_id: &str) -> ClipRequest {
        self.driver.request_clip(clip_id, true)
    }

    /// Streams the current version of a clip: the byte at playback time t arrives within the deadline plus t. With
    /// `allows_low_rendition`, it accepts the low rendition instead of a refusal. Drop it when the fan leaves.
    pub fn play_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.driver.play_clip(clip_id, allows_low_rendition)
    }

    /// Plays the listed version of a clip without an admission, so also offline and while the venue is closed.
    ///
    /// That version may not be current: see [`crate::ClipStream::confirmation`]. If the phone lacks a part of it, that
    /// comes from an origin or its CDN, without a deadline, and not during a match. With `allows_low_rendition`, a low
    /// rendition that the phone holds precedes that download.
    pub fn play_offline_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.driver.play_offline_clip(clip_id, allows_low_rendition)
    }

    /// Fetches the first second of a clip with idle origin capacity, so that a later request or play starts at its acceptance.
    /// It is no request, and has no result. The phone keeps the last four.
    pub fn prefetch_clip(&self, clip_id: &str) {
        self.driver.prefetch_clip(clip_id);
    }

    /// Requests a clip, and repeats a refused request after its retry delay if that ends within `retry_timeout`.
    pub fn fetch_clip(
        &self,
        clip_id: &str,
        retry_timeout: Duration,
    ) -> impl Future<Output = Result<Clip, RequestError>> + use<> {
        let (driver, clip_id, started_at) = (Arc::downgrade(&self.driver), clip_id.to_owned(), get_timestamp());
        async move {
            loop {
                let request = driver.upgrade().ok_or(RequestError::Stopped)?.request_clip(&clip_id, false);
                let result = request.wait_for_clip().await;
                match result.as_ref().err().and_then(RequestError::get_retry_delay) {
                    Some(delay) if delay < retry_timeout.saturating_sub(get_timestamp() - started_at) => {
                        tokio::time::sleep(delay).await
                    }
                    _ => return result,
                }
            }
        }
    }

    /// Ends each open request with [`RequestError::Stopped`].
    pub(crate) fn close_requests(&self) {
        self.driver.close_requests();
    }

    /// Fault injection: makes the phone transmit wrong payloads.
    pub(crate) fn corrupt_payloads(&self) {
        self.driver.corrupt_payloads();
    }
}
