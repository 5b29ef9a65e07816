//! The phone's end of the console.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use xorcast_net::get_timestamp;
use xorcast_proto::Timestamp;

use crate::gateway::{CLIP_RETENTION, Gateway};
use crate::messages::{Command, Event, RequestTag, encode_line};
use crate::request::RequestHandle;
use crate::request_events::report_request;
use crate::urls::insert_request_serial;
use crate::{ClipRequest, ClusterConfig, FillProgress, Phone, PlacementRecord, Status};

const MAX_LINE_BYTES: usize = 64 << 10;
/// While this many events are unread, the errors of invalid commands are only counted, and other events wait in their tasks.
/// The console never stops reading commands, because the next one can be an opt-out.
const MAX_QUEUED_EVENTS: usize = 1 << 16;
const FILL_PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// At the end, the parent has this long to read the remaining events.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Console<'a> {
    pub phone: &'a Phone,
    /// The receiving end of [`crate::PhoneOptions::placement_records`].
    pub placement_records: mpsc::UnboundedReceiver<PlacementRecord>,
    /// Ends the console when its input closes. Otherwise it keeps writing events.
    pub is_supervised: bool,
    /// Enables [`Command::CorruptPayloads`]. It is off by default because such a phone wastes its cell's airtime;
    /// fault tests turn it on (journal/phone-process.md).
    pub is_fault_injection_enabled: bool,
}

impl Console<'_> {
    /// Before it returns, the console ends each open request and writes its terminal event.
    pub async fn run(
        self,
        input: impl AsyncRead + Unpin,
        output: impl AsyncWrite + Unpin,
        shutdown_signal: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let Self { phone, placement_records, is_supervised, is_fault_injection_enabled } = self;
        let (events, queued_events) = mpsc::channel(MAX_QUEUED_EVENTS);
        let unqueued_error_count = &AtomicU64::new(0);
        let read_commands = async move {
            let consent_reporter = &ConsentReporter { events: events.clone(), last_report: Mutex::default() };
            let requests = BTreeMap::new();
            let mut interpreter = Interpreter {
                phone,
                events,
                unqueued_error_count,
                consent_reporter,
                requests,
                is_fault_injection_enabled,
            };
            let mut report_resets = pin!(consent_reporter.report_resets(phone));
            tokio::select! {
                result = interpreter.read_commands(input) => result?,
                () = &mut report_resets => {}
            }
            if !is_supervised {
                report_resets.await;
            }
            Ok(())
        };
        let mut writer = pin!(write_events(phone, placement_records, queued_events, unqueued_error_count, output));
        let result = tokio::select! {
            result = read_commands => result,
            () = shutdown_signal => Ok(()),
            result = &mut writer => return result,
        };
        phone.close_requests();
        // A parent that has closed or stopped reading the output expects no events.
        _ = tokio::time::timeout(FLUSH_TIMEOUT, writer).await;
        result
    }
}

/// Reports the changes of the consent in the order in which they took effect. Their saves end in any order.
struct ConsentReporter {
    events: mpsc::Sender<Event>,
    last_report: Mutex<Option<JoinHandle<()>>>,
}

impl ConsentReporter {
    /// Runs until the future is dropped.
    async fn report_resets(&self, phone: &Phone) {
        let mut resets = phone.watch_consent_resets();
        while resets.changed().await.is_ok() {
            // A command can have followed the reset.
            self.report_change(phone.get_status().has_consent, get_timestamp(), std::future::ready(Ok(())));
        }
    }

    fn report_change(
        &self,
        is_sharing: bool,
        applied_at_us: Timestamp,
        save: impl Future<Output = io::Result<()>> + Send + 'static,
    ) {
        let mut last_report = self.last_report.lock();
        let (previous_report, events) = (last_report.take(), self.events.clone());
        *last_report = Some(tokio::spawn(async move {
            if let Some(previous_report) = previous_report {
                _ = previous_report.await;
            }
            let event = match save.await {
                Ok(()) => Event::ConsentChanged { is_sharing, applied_at_us },
                Err(error) => Event::Error { message: format!("cannot save the consent: {error}") },
            };
            _ = events.send(event).await;
        }));
    }
}

struct Interpreter<'a> {
    phone: &'a Phone,
    events: mpsc::Sender<Event>,
    unqueued_error_count: &'a AtomicU64,
    consent_reporter: &'a ConsentReporter,
    requests: BTreeMap<RequestTag, Weak<RequestHandle>>,
    is_fault_injection_enabled: bool,
}

impl Interpreter<'_> {
    async fn read_commands(&mut self, input: impl AsyncRead + Unpin) -> io::Result<()> {
        let (mut input, mut line) = (BufReader::with_capacity(1024, input), Vec::new());
        let mut is_continuation = false;
        while (&mut input).take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut line).await? > 0 {
            tokio::task::coop::consume_budget().await;
            let result = match line.len() {
                _ if is_continuation => Ok(()),
                0..=MAX_LINE_BYTES if line.trim_ascii().is_empty() => Ok(()),
                0..=MAX_LINE_BYTES => serde_json::from_slice(&line)
                    .map_err(|error| format!("invalid command: {}", xorcast_config::redact_secrets(&error.to_string())))
                    .and_then(|command| self.execute_command(command)),
                _ => Err(format!("a command line exceeds the limit of {MAX_LINE_BYTES} bytes")),
            };
            if let Err(message) = result
                && self.events.try_send(Event::Error { message }).is_err()
            {
                self.unqueued_error_count.fetch_add(1, Ordering::Relaxed);
            }
            is_continuation = !line.ends_with(b"\n");
            line.clear();
        }
        Ok(())
    }

    fn add_request(
        &mut self,
        tag: RequestTag,
        ClipRequest(request, _): ClipRequest,
        clip_id: String,
        is_streaming: bool,
    ) {
        self.requests.insert(tag, Arc::downgrade(&request));
        let gateway = Arc::downgrade(&self.phone.driver.gateway);
        tokio::spawn(forward_events(tag, request, is_streaming, self.events.clone(), gateway, clip_id));
    }

    fn call_request(&self, tag: RequestTag, call: impl FnOnce(&RequestHandle)) {
        self.requests.get(&tag).and_then(Weak::upgrade).inspect(|request| call(request));
    }

    fn execute_command(&mut self, command: Command) -> Result<(), String> {
        self.requests.retain(|_, request| request.upgrade().is_some_and(|request| request.is_open()));
        match command {
            Command::Request { tag, .. } | Command::Play { tag, .. } | Command::PlayOffline { tag, .. }
                if self.requests.contains_key(&tag) =>
            {
                return Err(format!("tag {tag} belongs to an open request"));
            }
            Command::Request { tag, clip_id, allows_low_rendition, is_streaming } => {
                let request = self.phone.driver.request_clip(&clip_id, allows_low_rendition);
                self.add_request(tag, request, clip_id, is_streaming);
            }
            Command::Play { tag, clip_id, allows_low_rendition } => {
                self.add_request(tag, self.phone.play_clip(&clip_id, allows_low_rendition), clip_id, true);
            }
            Command::PlayOffline { tag, clip_id, allows_low_rendition } => {
                self.add_request(tag, self.phone.play_offline_clip(&clip_id, allows_low_rendition), clip_id, true);
            }
            Command::Cancel { tag } => self.call_request(tag, RequestHandle::cancel_request),
            Command::Pause { tag } => self.call_request(tag, RequestHandle::pause_play),
            Command::Resume { tag, position_ms } => {
                self.call_request(tag, |request| request.resume_play(Duration::from_millis(position_ms)));
            }
            Command::Seek { tag, position_ms } => {
                self.call_request(tag, |request| request.seek_to(Duration::from_millis(position_ms)));
            }
            Command::UpdateCredentials { cluster_config, token } => {
                let cluster = ClusterConfig::parse_for_phone(&cluster_config)
                    .map_err(|error| format!("cluster_config: {error}"))?;
                self.phone.update_credentials(cluster, token).map_err(|error| error.to_string())?;
            }
            Command::Prefetch { clip_id } => self.phone.prefetch_clip(&clip_id),
            Command::SetConsent { is_sharing } => {
                self.consent_reporter.report_change(is_sharing, get_timestamp(), self.phone.set_consent(is_sharing));
            }
            Command::SetChannel { channel } => self.phone.set_channel(channel),
            Command::SetSuspended { is_suspended } => self.phone.set_suspended(is_suspended),
            Command::SetFill { is_allowed, fill_fraction } => {
                self.phone.set_fill_allowed(is_allowed);
                self.phone.set_fill_fraction(fill_fraction);
            }
            Command::CorruptPayloads if self.is_fault_injection_enabled => self.phone.corrupt_payloads(),
            Command::CorruptPayloads => return Err("corrupt_payloads requires --enable-fault-injection".to_owned()),
        }
        Ok(())
    }
}

async fn forward_events(
    tag: RequestTag,
    request: Arc<RequestHandle>,
    is_streaming: bool,
    events: mpsc::Sender<Event>,
    gateway: Weak<Gateway>,
    clip_id: String,
) {
    let (serial, mut is_retained) = (request.serial, false);
    let hold = request.owner.create_hold();
    let mut reports = pin!(report_request(tag, request.clone(), is_streaming));
    while let Some(mut event) = reports.next().await {
        if let Event::Accepted { url, .. } | Event::Completed { url, .. } = &mut event {
            insert_request_serial(url, serial);
        }
        // A `DELETE` can follow the event at once.
        if matches!(event, Event::Completed { .. })
            && let (Ok(clip), Some(gateway)) = (request.wait_for_clip().await, gateway.upgrade())
        {
            let is_play = request.state.borrow().is_play;
            match is_play {
                true => gateway.retain_play(serial, &clip_id, clip),
                false => gateway.retain_clip(serial, &clip_id, clip),
            }
            is_retained = true;
        }
        _ = events.send(event).await;
    }
    drop((request, hold, events));
    if is_retained {
        tokio::time::sleep(CLIP_RETENTION).await;
        gateway.upgrade().inspect(|gateway| gateway.end_retention(serial));
    }
}

/// Returns when every sender of `queued_events` has ended.
async fn write_events(
    phone: &Phone,
    mut placement_records: mpsc::UnboundedReceiver<PlacementRecord>,
    mut queued_events: mpsc::Receiver<Event>,
    unqueued_error_count: &AtomicU64,
    mut output: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut events = vec![Event::Ready { gateway_url: phone.get_gateway_url().to_owned() }];
    let mut reporter = StatusReporter { previous: Status::default(), next_progress_at: Instant::now() };
    let mut status = phone.watch_status();
    status.mark_changed();
    loop {
        for event in events.drain(..) {
            output.write_all(&encode_line(&event)).await?;
        }
        output.flush().await?;
        tokio::select! {
            // A record precedes the progress that it completes.
            biased;
            Some(PlacementRecord { role, sequence, is_full, holdings, is_confirmed }) = placement_records.recv() => {
                events.push(Event::PlacementRecorded { role, sequence, is_full, holdings, is_confirmed });
            }
            event = queued_events.recv() => {
                let Some(event) = event else { return Ok(()) };
                // The counted errors precede the events of later commands.
                if queued_events.is_empty() || !matches!(event, Event::Error { .. }) {
                    for _ in 0..unqueued_error_count.swap(0, Ordering::Relaxed) {
                        let message = format!("invalid command: the cause was discarded, because {MAX_QUEUED_EVENTS} events were unread");
                        output.write_all(&encode_line(&Event::Error { message })).await?;
                    }
                }
                events.push(event);
            }
            _ = status.changed() => reporter.report_changes(status.borrow_and_update().clone(), &mut events),
        }
    }
}

struct StatusReporter {
    previous: Status,
    next_progress_at: Instant,
}

impl StatusReporter {
    fn report_changes(&mut self, status: Status, events: &mut Vec<Event>) {
        let previous = std::mem::replace(&mut self.previous, status.clone());
        let describe_connectivity = |status: &Status| Event::Connectivity {
            replica_count: status.connected_replica_count,
            has_radio: status.radio_cell.is_some(),
        };
        events.extend(Some(describe_connectivity(&status)).filter(|event| *event != describe_connectivity(&previous)));
        let FillProgress { revision, stored_bytes, target_bytes, is_complete } = status.fill;
        let is_due = is_complete || previous.fill.is_complete || Instant::now() >= self.next_progress_at;
        if status.fill != previous.fill && is_due {
            self.next_progress_at = Instant::now() + FILL_PROGRESS_INTERVAL;
            events.push(Event::FillProgress { revision, stored_bytes, target_bytes, is_complete });
        }
        if let Some(rejection) = status.rejection.filter(|_| status.rejection != previous.rejection) {
            events.push(Event::Error { message: format!("a replica refused the connection: {rejection}") });
        }
        if let Some(error) = status.fill_error.as_ref().filter(|_| status.fill_error != previous.fill_error) {
            events.push(Event::Error { message: error.to_string() });
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_phone_core::{AcceptedClip, Buffer, CompletedClip, MemoryBuffer, RequestEvent};
    use xorcast_proto::{ContentId, Geometry, RequestSerial, Signed};

    use super::*;
    use crate::ClipVersion;
    use crate::gateway::{ClipSource, RequestPublisher};

    struct EmptySource(Arc<Gateway>);

    impl ClipSource for EmptySource {
        fn request_clip(&self, _: &str, _: bool) -> ClipRequest {
            RequestPublisher::new(self.0.get_registry().clone(), RequestSerial(0), None).1
        }
    }

    /// Returns the URL of the `Completed` event.
    async fn complete_request(gateway: &Arc<Gateway>, serial: u64, buffer: Arc<dyn Buffer>) -> String {
        let (content, media_type) = (ContentId(1), Default::default());
        let clip = ClipVersion { content, version: 1, clip_hash: [0; 32], size_bytes: 4, media_type };
        let payload = xorcast_coding::build_manifest(b"goal", Geometry::for_clip_size(1 << 20), None).unwrap();
        let manifest = Arc::new(Signed::new(payload, Default::default()));
        let (publisher, request) = RequestPublisher::new(gateway.get_registry().clone(), RequestSerial(serial), None);
        let accepted = AcceptedClip { clip, rendition: Default::default(), manifest, buffer: buffer.clone() };
        publisher.publish_event(RequestEvent::Accepted(accepted));
        let completed = CompletedClip { clip, buffer, source_bytes: Default::default() };
        publisher.publish_event(RequestEvent::Completed(completed));
        let (sender, mut events) = mpsc::channel(2);
        tokio::spawn(forward_events(0, request.0, false, sender, Arc::downgrade(gateway), "goal".to_owned()));
        events.recv().await;
        let Some(Event::Completed { url, .. }) = events.recv().await else { panic!("expected Completed") };
        url
    }

    /// journal/bugs/console-clips-exhaust-disk-reserve.md
    #[tokio::test]
    async fn clip_is_freed_once_each_of_its_urls_has_been_deleted() {
        let (gateway, listener) = Gateway::bind(0, Geometry::for_clip_size(1 << 20)).unwrap();
        tokio::spawn(gateway.clone().serve(listener, EmptySource(gateway.clone())));
        let (buffer, client) = (Arc::new(MemoryBuffer::default()), xorcast_net::build_loopback_client());
        buffer.write_at(0, b"goal").unwrap();
        let first_url = complete_request(&gateway, 1, buffer.clone()).await;
        let second_url = complete_request(&gateway, 2, buffer.clone()).await;
        let weak_buffer = Arc::downgrade(&buffer);
        drop(buffer);

        for _ in 0..2 {
            client.delete(&first_url).send().await.unwrap().error_for_status().unwrap();
        }
        assert_eq!(client.head(&second_url).send().await.unwrap().status(), 200);
        client.delete(&second_url).send().await.unwrap().error_for_status().unwrap();
        assert_eq!(weak_buffer.strong_count(), 0, "the clip is held after the DELETE of each URL");
    }

    /// journal/bugs/delete-unpins-other-request.md
    #[tokio::test]
    async fn url_stays_pinned_after_its_retention_although_another_one_has_been_deleted() {
        let (gateway, listener) = Gateway::bind(0, Geometry::for_clip_size(1 << 20)).unwrap();
        tokio::spawn(gateway.clone().serve(listener, EmptySource(gateway.clone())));
        let (buffer, client) = (Arc::new(MemoryBuffer::default()), xorcast_net::build_loopback_client());
        buffer.write_at(0, b"goal").unwrap();
        let first_url = complete_request(&gateway, 1, buffer.clone()).await;
        let second_url = complete_request(&gateway, 2, buffer.clone()).await;
        drop(buffer);
        // This request has another copy, to which the pin moves.
        let buffer = Arc::new(MemoryBuffer::default());
        buffer.write_at(0, b"goal").unwrap();
        let third_url = complete_request(&gateway, 3, buffer.clone()).await;
        let weak_buffer = Arc::downgrade(&buffer);
        drop(buffer);
        (1..=3).for_each(|serial| gateway.end_retention(RequestSerial(serial)));

        for url in [&first_url, &first_url, &third_url] {
            client.delete(url).send().await.unwrap().error_for_status().unwrap();
            assert_eq!(client.head(&second_url).send().await.unwrap().status(), 200);
        }
        client.delete(&second_url).send().await.unwrap().error_for_status().unwrap();
        assert_eq!(weak_buffer.strong_count(), 0, "the clip is held after the DELETE of each URL");
    }
}
