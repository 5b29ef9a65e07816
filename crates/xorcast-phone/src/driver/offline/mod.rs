//! Offline plays: clips that the phone serves without an admission (journal/offline-playback.md).
//!
//! Each is a task that passes the events of a request to its [`ClipRequest`]. The delivery state machine never learns of
//! it, so it is neither offered to peers nor counted as demand.

mod download;
mod held_clip;
mod manifest;

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, mem, ops};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use xorcast_origin_client::CdnBackoff;
use xorcast_phone_core::ClipAssembler;
use xorcast_proto::timing::DECISION_TIMEOUT;
use xorcast_proto::{ContentId, ListedClip, Manifest, Rendition, RequestSerial};

use self::manifest::LateManifest;
use super::Driver;
use super::delivery::REVOCATION;
use super::expiry::is_offline;
use crate::request::{RequestControl, RequestPublisher};
use crate::{ClipRequest, Confirmation, OfflineRefusal, RefusalReason, RequestError};

/// Each one decodes on a thread, and can have a connection to an origin.
const MAX_OPEN_PLAYS: usize = 8;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// With a usable confirmation, a phone that is not known to be offline waits this long for a new one.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct OfflinePlays {
    /// Those whose task has not ended.
    open_plays: Mutex<Vec<Weak<OfflinePlay>>>,
    unstarted_plays: Mutex<Vec<Arc<OfflinePlay>>>,
    start_due: Notify,
    cdn_backoff: CdnBackoff,
    late_manifest: LateManifest,
}

struct OfflinePlay {
    clip_id: String,
    allows_low_rendition: bool,
    /// No wait for the network before the acceptance lasts beyond this time.
    decide_by: Instant,
    /// `None` once the request has ended.
    publisher: watch::Sender<Option<RequestPublisher>>,
    received_fraction: Mutex<f64>,
}

impl OfflinePlay {
    /// Does nothing after the end.
    fn publish_progress(&self, publish: impl FnOnce(&RequestPublisher)) {
        self.publisher.borrow().as_ref().map(publish);
    }

    /// Only the first call has an effect.
    fn end_play(&self, publish: impl FnOnce(&RequestPublisher)) {
        self.publisher.send_replace(None).as_ref().map(publish);
    }
}

/// The pieces arrive in playback order whatever the player does.
impl RequestControl for OfflinePlay {
    fn cancel_request(&self, _: RequestSerial, error: RequestError) {
        self.end_play(|publisher| publisher.publish_error(error));
    }

    fn get_received_fraction(&self, _: RequestSerial) -> Option<f64> {
        self.publisher.borrow().as_ref().map(|_| *self.received_fraction.lock())
    }

    fn seek_request(&self, _: RequestSerial, _: Duration) {}

    fn pause_play(&self, _: RequestSerial) {}

    fn resume_play(&self, _: RequestSerial, _: Duration) {
        self.publish_progress(RequestPublisher::repeat_booking);
    }

    fn request_range(&self, _: RequestSerial, _: ops::Range<u64>) {}
}

impl Driver {
    pub fn play_offline_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.prepare_admission();
        let serial = self.update_delivery(|delivery, now, _| delivery.allocate_serial(now));
        let play = Arc::new(OfflinePlay {
            clip_id: clip_id.to_owned(),
            allows_low_rendition,
            decide_by: Instant::now() + DECISION_TIMEOUT,
            publisher: watch::Sender::default(),
            received_fraction: Mutex::default(),
        });
        let (registry, control) = (self.gateway.get_registry().clone(), Arc::downgrade(&play));
        let (publisher, request) = RequestPublisher::new(registry, serial, Some(control));
        publisher.mark_as_play();
        let mut open_plays = self.offline_plays.open_plays.lock();
        open_plays.retain(|play| play.upgrade().is_some_and(|play| play.publisher.borrow().is_some()));
        if open_plays.len() >= MAX_OPEN_PLAYS {
            let reason = RefusalReason::TooManyRequests;
            publisher.publish_error(RequestError::Refused { reason, retry_after: RETRY_DELAY });
            return request;
        }
        play.publisher.send_replace(Some(publisher));
        open_plays.push(Arc::downgrade(&play));
        self.offline_plays.unstarted_plays.lock().push(play);
        self.offline_plays.start_due.notify_one();
        request
    }

    pub(super) fn close_offline_plays(&self) {
        for play in self.offline_plays.open_plays.lock().iter().filter_map(Weak::upgrade) {
            play.end_play(|publisher| publisher.publish_error(RequestError::Stopped));
        }
    }

    pub(super) async fn run_offline_plays(self: Arc<Self>) {
        let start_plays = async {
            let mut tasks = JoinSet::new();
            loop {
                self.offline_plays.start_due.notified().await;
                while tasks.try_join_next().is_some() {}
                for play in mem::take(&mut *self.offline_plays.unstarted_plays.lock()) {
                    tasks.spawn(self.clone().run_offline_play(play));
                }
            }
        };
        let reset_backoff = async {
            let (mut network_changes, mut updates) = (self.network_changes.subscribe(), self.credentials.subscribe());
            loop {
                tokio::select! {
                    _ = network_changes.changed() => {}
                    _ = updates.changed() => {}
                }
                self.offline_plays.cdn_backoff.reset();
            }
        };
        tokio::join!(start_plays, reset_backoff, self.catalog.run_confirmations(|| self.get_max_offline_age()));
    }

    async fn run_offline_play(self: Arc<Self>, play: Arc<OfflinePlay>) {
        let mut publishers = play.publisher.subscribe();
        tokio::select! {
            biased;
            () = async { drop(publishers.wait_for(Option::is_none).await) } => {}
            Err(error) = self.serve_offline_play(&play) => play.end_play(|publisher| publisher.publish_error(error)),
        }
    }

    async fn serve_offline_play(self: &Arc<Self>, play: &OfflinePlay) -> Result<(), RequestError> {
        _ = timeout_at(play.decide_by, self.renew_confirmation(&play.clip_id)).await;
        let (clip, _) = self.check_offline_clip(&play.clip_id)?;
        let low_rendition = clip.low_rendition.as_ref().filter(|_| play.allows_low_rendition);
        let mut storage_error = None;
        for (rendition, file) in [(Rendition::Original, Some(&clip.original)), (Rendition::Low, low_rendition)] {
            let Some(file) = file else { continue };
            match self.open_held_clip(&clip, rendition, file).await {
                Ok(Some((accepted, source_bytes))) => {
                    let confirmation = self.confirm_version(&clip)?;
                    play.end_play(|publisher| publisher.publish_held_clip(accepted, confirmation, source_bytes));
                    return Ok(());
                }
                Ok(None) => {}
                // The low rendition needs less space.
                Err(error) => storage_error = Some(error),
            }
        }
        match storage_error {
            Some(error) => Err(error.into()),
            None => Box::pin(self.download_offline_clip(play, &clip)).await,
        }
    }

    /// Blocks. Like a request, an offline play takes the space of the clips that the fan has watched.
    fn create_assembler(&self, content: ContentId, manifest: &Manifest) -> io::Result<ClipAssembler> {
        self.update_delivery(|delivery, _, outputs| delivery.reclaim_space(manifest.size_bytes, outputs));
        ClipAssembler::new(content, manifest, self.storage.clone())
    }

    pub(super) fn get_max_offline_age(&self) -> Duration {
        Duration::from_secs(self.get_credentials().cluster.max_offline_age_s)
    }

    fn check_offline_clip(&self, clip_id: &str) -> Result<(ListedClip, Confirmation), RequestError> {
        if self.status.borrow().rejection == Some(REVOCATION) {
            return Err(REVOCATION.into());
        }
        self.catalog.find_confirmed_clip(clip_id, self.get_max_offline_age())
    }

    /// Waits beyond [`RENEWAL_TIMEOUT`] only if the present confirmation is unusable.
    async fn renew_confirmation(&self, clip_id: &str) {
        let renewal = self.catalog.synchronize_listing();
        match self.check_offline_clip(clip_id) {
            Err(RequestError::Offline(OfflineRefusal::AgeUnknown | OfflineRefusal::TooOld { .. })) => _ = renewal.await,
            _ => {
                let mut statuses = self.status.subscribe();
                tokio::select! {
                    biased;
                    _ = tokio::time::timeout(RENEWAL_TIMEOUT, statuses.wait_for(is_offline)) => {}
                    _ = renewal => {}
                }
            }
        }
    }

    /// Repeats the checks at the acceptance, because the listing can have changed while the clip was prepared.
    fn confirm_version(&self, clip: &ListedClip) -> Result<Confirmation, RequestError> {
        let (latest, confirmation) = self.check_offline_clip(&clip.clip_id)?;
        if (&latest.original, &latest.low_rendition) != (&clip.original, &clip.low_rendition) {
            return Err(RequestError::Refused { reason: RefusalReason::Unavailable, retry_after: Duration::ZERO });
        }
        Ok(confirmation)
    }
}
