//! The driver of the delivery state machine: requests, settings, jobs and timeouts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use xorcast_net::{Rejection, Token, TokenError, get_timestamp};
use xorcast_phone_core::{Job, JobWorkspace, OriginIndex, Output, Phone as Delivery, RequestCall, RequestKind};
use xorcast_proto::{OriginRequest, PhoneMessage, ReplicaIndex, RequestSerial, Timestamp};
use xorcast_radio::{ConfirmationId, FrameBatch, RadioCommand, RadioSender};

use super::Driver;
use super::configuration::is_rejection_applicable;
use super::replica_sender::ReplicaSender;
use crate::files::run_blocking;
use crate::gateway::ClipSource;
use crate::request::{RequestControl, RequestPublisher};
use crate::settings::Settings;
use crate::{ClipRequest, RequestError, Status};

/// A timeout that is handled this late shows that the process was suspended or starved.
const STALL_THRESHOLD: Duration = Duration::from_millis(100);
/// After a stall, the connections get this long to deliver what has arrived.
const STALL_GRACE_PERIOD: Duration = Duration::from_millis(5);
/// A changed upload count is synced at most this often.
const UPLOAD_SAVE_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const REVOCATION: Rejection = Rejection::Token(TokenError::Revoked);
pub(super) const EXPIRY: Rejection = Rejection::Token(TokenError::Expired);

/// The tasks that perform outputs. The one for `origins` moves each item to a bounded queue at once, and the state
/// machine has at most one job per download or offered clip.
pub(super) struct OutputQueues {
    /// No queue precedes the radio's own, so that no frame can overtake the `Purge` of an opt-out.
    pub radio: Option<RadioSender>,
    pub origins: mpsc::UnboundedSender<(OriginIndex, OriginRequest)>,
    pub urgent_jobs: mpsc::UnboundedSender<Job>,
    /// Offered clips are encoded separately, so that no request waits for one.
    pub offer_jobs: mpsc::UnboundedSender<Job>,
}

pub(super) struct DeliveryState {
    pub machine: Delivery,
    pub outputs: Vec<Output>,
    pub queues: OutputQueues,
    pub transmissions: Transmissions,
    pub replicas: BTreeMap<ReplicaIndex, ReplicaSender>,
    /// The replicas whose latest answer to a connection is that the phone's token has been revoked.
    pub revoking_replicas: BTreeSet<ReplicaIndex>,
    /// Each with its clip ID.
    requests: BTreeMap<RequestSerial, RequestPublisher>,
    pub settings: Settings,
    is_corrupting_payloads: bool,
}

impl DeliveryState {
    pub fn new(machine: Delivery, queues: OutputQueues) -> Self {
        Self {
            machine,
            outputs: Vec::new(),
            queues,
            transmissions: Transmissions::default(),
            replicas: BTreeMap::new(),
            revoking_replicas: BTreeSet::new(),
            requests: BTreeMap::new(),
            settings: Settings::default(),
            is_corrupting_payloads: false,
        }
    }

    pub fn send_placement_message(&self, replica: ReplicaIndex, message: &PhoneMessage) {
        _ = self.replicas.get(&replica).map(|sender| sender.send(message));
    }

    pub fn send_radio_command(&self, command: RadioCommand) {
        if let Some(radio) = &self.queues.radio {
            radio.send_command(command);
        }
    }

    /// A replica that is paused or cut off can miss a revocation, so the report of one replica outweighs the others.
    pub fn find_revocation(&self) -> Option<Rejection> {
        (!self.revoking_replicas.is_empty()).then_some(REVOCATION)
    }

    pub fn refresh_settings(&mut self) -> &mut Settings {
        self.settings.uploaded_bytes = self.machine.get_uploaded_bytes();
        &mut self.settings
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn has_accepted_requests(&self) -> bool {
        self.requests.values().any(RequestPublisher::is_accepted)
    }

    fn has_unsaved_uploads(&self) -> bool {
        self.settings.uploaded_bytes != self.machine.get_uploaded_bytes()
    }
}

impl Driver {
    /// Passes an input to the delivery state machine, and dispatches its outputs.
    pub fn update_delivery<T>(&self, input: impl FnOnce(&mut Delivery, Timestamp, &mut Vec<Output>) -> T) -> T {
        self.update_delivery_state(|state, now| input(&mut state.machine, now, &mut state.outputs))
    }

    pub(super) fn update_delivery_state<T>(&self, update: impl FnOnce(&mut DeliveryState, Timestamp) -> T) -> T {
        let _limit = self.wait_limit.enter();
        let state = &mut *self.delivery.lock();
        let (was_sharing, now) = (state.machine.is_sharing(), get_timestamp());
        let result = update(state, now);
        self.dispatch_outputs(state, now);
        self.advance_transmissions(state, now);
        self.dispatch_outputs(state, now);
        self.delivery_timer.schedule_timeout(state.machine.next_timeout());
        self.delivery_timer.schedule_timeout(state.transmissions.paused_until);
        if state.has_unsaved_uploads() {
            self.delivery_timer.schedule_timeout(Some(get_timestamp() + UPLOAD_SAVE_INTERVAL));
        }
        if state.machine.is_sharing() != was_sharing {
            self.update_status(|status| status.is_sharing = !was_sharing);
        }
        result
    }

    fn dispatch_outputs(&self, state: &mut DeliveryState, now: Timestamp) {
        let mut outputs = std::mem::take(&mut state.outputs);
        outputs.drain(..).for_each(|output| self.dispatch_output(state, now, output));
        outputs.append(&mut state.outputs);
        state.outputs = outputs;
    }

    /// A send fails only if its connection is ending, which the state machine then learns, or if the phone is stopping.
    fn dispatch_output(&self, state: &mut DeliveryState, now: Timestamp, output: Output) {
        if let Output::SendToReplica { message: PhoneMessage::RenewLease { .. }, .. } = output {
            self.lease_renewed.notify_one();
        }
        match output {
            Output::SendToReplica { replica, message } => {
                _ = state.replicas.get(&replica).map(|sender| sender.send(&message))
            }
            Output::SendToOrigin { origin, request } => _ = state.queues.origins.send((origin, request)),
            Output::Radio(RadioCommand::Transmit { frames, confirmation }) => {
                let frames = if state.is_corrupting_payloads { frames.corrupt_payloads() } else { frames };
                state.transmissions.unchecked.push((frames, confirmation));
            }
            Output::Radio(RadioCommand::Purge) => {
                state.discard_transmissions(now);
                state.send_radio_command(RadioCommand::Purge);
            }
            Output::Radio(command) => state.send_radio_command(command),
            Output::RunJob(job) if job.is_urgent() => _ = state.queues.urgent_jobs.send(job),
            Output::RunJob(job) => _ = state.queues.offer_jobs.send(job),
            Output::Request { serial, event } => {
                let Some(request) = state.requests.get(&serial) else { return };
                request.publish_partial_source_bytes(state.machine.get_source_bytes(serial));
                if request.publish_event(event) {
                    state.requests.remove(&serial);
                }
            }
            // The storage has notified the scrubber.
            Output::PieceDamaged(_) => {}
        }
    }

    pub fn request_clip(self: &Arc<Self>, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.open_request(clip_id, allows_low_rendition, RequestKind::Download)
    }

    pub fn play_clip(self: &Arc<Self>, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.open_request(clip_id, allows_low_rendition, RequestKind::Play)
    }

    /// The app can have been suspended, or offline, until this call.
    pub(super) fn prepare_admission(&self) {
        self.gateway.probe_listener();
        self.detect_suspension();
        if self.delivery.lock().replicas.is_empty() {
            self.connection_retries.send_replace(());
        }
    }

    pub(super) fn open_request(
        self: &Arc<Self>,
        clip_id: &str,
        allows_low_rendition: bool,
        kind: RequestKind,
    ) -> ClipRequest {
        self.prepare_admission();
        let request = self.update_delivery_state(|state, now| {
            let serial = state.machine.allocate_serial(now);
            let (registry, control) = (self.gateway.get_registry().clone(), Arc::downgrade(self));
            let (publisher, request) = RequestPublisher::new(registry, serial, Some(control));
            if kind == RequestKind::Play {
                publisher.mark_as_play();
            }
            state.requests.insert(serial, publisher);
            self.connection_demands.send_replace(());
            let call = RequestCall { kind, clip_id: clip_id.to_owned(), allows_low_rendition };
            state.machine.open_request(now, serial, call, &mut state.outputs);
            request
        });
        self.fail_requests_if_rejected();
        request
    }

    /// Returns a predicate that holds while the fill must leave the link to an accepted request.
    pub(super) fn build_downlink_condition(self: &Arc<Self>) -> impl Fn() -> bool + Send + Sync + use<> {
        let driver = Arc::downgrade(self);
        move || driver.upgrade().is_some_and(|driver| driver.delivery.lock().machine.needs_downlink(get_timestamp()))
    }

    /// Returns a function that takes room for a poster on the link, if the accepted requests leave any.
    pub(super) fn build_poster_limit(self: &Arc<Self>) -> impl Fn(u64) -> bool + Send + Sync + use<> {
        let driver = Arc::downgrade(self);
        move |byte_count| {
            let try_reserve =
                |driver: Arc<Self>| driver.delivery.lock().machine.try_reserve_downlink(get_timestamp(), byte_count);
            driver.upgrade().is_none_or(try_reserve)
        }
    }

    pub fn prefetch_clip(&self, clip_id: &str) {
        self.connection_demands.send_replace(());
        self.update_delivery(|delivery, now, outputs| delivery.prefetch_clip(now, clip_id.to_owned(), outputs));
    }

    fn fail_requests(&self, error: RequestError, is_affected: impl Fn(&RequestPublisher) -> bool) {
        self.update_delivery_state(|state, now| {
            for (serial, request) in state.requests.extract_if(.., |_, request| is_affected(request)) {
                state.machine.cancel_request(now, serial, &mut state.outputs);
                request.publish_error(error.clone());
            }
        });
    }

    /// Accepted requests wait for [`Self::update_credentials`], unless the operator has revoked the token.
    fn fail_requests_if_rejected(&self) {
        let Some(rejection) = find_effective_rejection(&self.status.borrow()) else { return };
        let is_revoked = rejection == REVOCATION;
        self.fail_requests(rejection.into(), |request| is_revoked || !request.is_accepted());
    }

    /// `replica` keeps its connection with `token` only for the accepted requests. Returns whether the phone has a token
    /// that expires later, with which the caller must replace the connection.
    pub(super) fn handle_token_expiry(&self, replica: ReplicaIndex, token: &Token) -> bool {
        self.set_grace_connection(replica, true);
        self.handle_rejection(replica, token, EXPIRY);
        let has_later_token = !is_rejection_applicable(EXPIRY, token, &self.get_credentials().token);
        if !has_later_token {
            self.fail_requests(EXPIRY.into(), |request| !request.is_accepted());
        }
        has_later_token
    }

    /// `replica` has refused a connection with `token`. That is ignored unless it holds for the phone's token.
    pub(super) fn handle_rejection(&self, replica: ReplicaIndex, token: &Token, rejection: Rejection) {
        if matches!(rejection, Rejection::Token(TokenError::Expired | TokenError::InvalidSignature)) {
            self.discard_rejected_renewal(token, rejection);
        }
        let mut state = self.delivery.lock();
        if !is_rejection_applicable(rejection, token, &self.get_credentials().token) {
            return;
        }
        state.revoking_replicas.remove(&replica);
        state.revoking_replicas.extend((rejection == REVOCATION).then_some(replica));
        let connected_replica_count = self.count_connected_replicas(&state);
        self.update_status(|status| {
            status.connected_replica_count = connected_replica_count;
            (status.rejection, status.connection_fault) = (state.find_revocation().or(Some(rejection)), None)
        });
        drop(state);
        self.fail_requests_if_rejected();
    }

    /// Tells the planner that the phone neither receives nor transmits any longer.
    pub fn close_requests(&self) {
        self.fail_requests(RequestError::Stopped, |_| true);
        self.close_offline_plays();
        self.update_delivery(|delivery, now, outputs| delivery.set_consent(now, false, outputs));
    }

    pub fn corrupt_payloads(&self) {
        self.delivery.lock().is_corrupting_payloads = true;
    }

    pub fn apply_settings(&self, update: impl FnOnce(&mut Settings)) {
        self.update_delivery_state(|state, now| {
            update(state.refresh_settings());
            state.machine.set_uploaded_bytes(now, state.settings.uploaded_bytes, &mut state.outputs);
            state.machine.set_sharing_policy(now, state.settings.to_policy(), &mut state.outputs);
            self.update_status(|status| status.has_consent = state.settings.has_consent);
        });
    }

    pub(super) async fn run_delivery_timer(self: Arc<Self>, emulated_rtt: Duration) {
        let mut next_save_at = Timestamp(0);
        let mut last_save: Option<JoinHandle<_>> = None;
        loop {
            let timeout = self.delivery_timer.wait_for_timeout().await;
            if get_timestamp() > timeout + STALL_THRESHOLD {
                tokio::time::sleep(STALL_GRACE_PERIOD + emulated_rtt / 2).await;
            }
            self.update_delivery(|delivery, now, outputs| delivery.handle_timeout(now, outputs));
            // On a stalled disk, each further save would take another thread of the blocking pool.
            let is_saving = last_save.as_ref().is_some_and(|save| !save.is_finished());
            if timeout >= next_save_at && !is_saving && self.delivery.lock().has_unsaved_uploads() {
                next_save_at = timeout + UPLOAD_SAVE_INTERVAL;
                let driver = self.clone();
                last_save = Some(self.runtime.spawn_blocking(move || driver.save_settings()));
            }
        }
    }

    /// Runs one job at a time, and frees the workspace when none is queued.
    pub(super) async fn run_jobs(self: Arc<Self>, mut queue: mpsc::UnboundedReceiver<Job>) {
        let mut idle_workspace: Option<JobWorkspace> = None;
        while let Some(job) = queue.recv().await {
            let mut workspace = idle_workspace.take().unwrap_or_default();
            let (result, workspace) = run_blocking(move || (job.run(&mut workspace), workspace)).await;
            self.update_delivery(|delivery, now, outputs| delivery.handle_job_result(now, result, outputs));
            idle_workspace = (!queue.is_empty()).then_some(workspace);
        }
    }
}

impl RequestControl for Driver {
    fn cancel_request(&self, serial: RequestSerial, error: RequestError) {
        self.update_delivery_state(|state, now| {
            if let Some(request) = state.requests.remove(&serial) {
                request.publish_partial_source_bytes(state.machine.get_source_bytes(serial));
                state.machine.cancel_request(now, serial, &mut state.outputs);
                request.publish_error(error);
            }
        });
    }

    fn get_received_fraction(&self, serial: RequestSerial) -> Option<f64> {
        self.update_delivery(|delivery, _, _| delivery.get_received_fraction(serial))
    }

    fn seek_request(&self, serial: RequestSerial, position: Duration) {
        self.update_delivery(|delivery, now, outputs| delivery.seek_request(now, serial, position, outputs));
    }

    fn pause_play(&self, serial: RequestSerial) {
        self.update_delivery(|delivery, now, _| delivery.pause_play(now, serial));
    }

    fn resume_play(&self, serial: RequestSerial, position: Duration) {
        self.prepare_admission();
        self.connection_demands.send_replace(());
        self.update_delivery(|delivery, now, outputs| delivery.resume_play(now, serial, position, outputs));
        self.delivery.lock().requests.get(&serial).inspect(|request| request.repeat_booking());
    }

    fn request_range(&self, serial: RequestSerial, file_range: Range<u64>) {
        self.update_delivery(|delivery, now, outputs| delivery.request_range(now, serial, file_range, outputs));
    }
}

/// Returns the rejection that fails a new request: a revocation, or any other while no replica is connected.
pub(super) fn find_effective_rejection(status: &Status) -> Option<Rejection> {
    status.rejection.filter(|&rejection| rejection == REVOCATION || status.connected_replica_count == 0)
}

impl ClipSource for Arc<Driver> {
    fn request_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        Driver::request_clip(self, clip_id, allows_low_rendition)
    }

    fn play_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        Driver::play_clip(self, clip_id, allows_low_rendition)
    }

    fn play_offline_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        Driver::play_offline_clip(self, clip_id, allows_low_rendition)
    }

    fn prefetch_clip(&self, clip_id: &str) {
        Driver::prefetch_clip(self, clip_id);
    }

    fn get_catalog(&self) -> Option<&crate::Catalog> {
        Some(&self.catalog)
    }

    fn get_max_offline_age(&self) -> std::time::Duration {
        Driver::get_max_offline_age(self)
    }

    fn get_sharing_state(&self) -> crate::gateway::SharingState {
        let Status { has_consent, is_sharing, .. } = *self.status.borrow();
        let uploaded_bytes = self.update_delivery(|delivery, _, _| delivery.get_uploaded_bytes());
        crate::gateway::SharingState { has_consent, is_sharing, uploaded_bytes }
    }

    fn set_consent(&self, has_consent: bool) -> futures_util::future::BoxFuture<'static, std::io::Result<()>> {
        let save = self.change_settings(has_consent, move |settings| settings.has_consent = has_consent);
        let drain = (!has_consent).then(|| self.wait_until_radio_drained());
        Box::pin(async {
            futures_util::future::OptionFuture::from(drain).await;
            save.await
        })
    }
}

#[derive(Default)]
pub(super) struct Transmissions {
    /// The frames that no check covers yet.
    pub unchecked: Vec<(FrameBatch, Option<ConfirmationId>)>,
    /// The frames that the running check covers.
    pub(super) checking: Vec<(FrameBatch, Option<ConfirmationId>)>,
    pub(super) is_check_overdue: bool,
    /// The latest write of the upload count has failed.
    pub(super) has_write_failed: bool,
    pub paused_until: Option<Timestamp>,
}
