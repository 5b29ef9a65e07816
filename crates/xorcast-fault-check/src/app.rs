//! The app of one phone: a client of the process's console and gateway that records every request.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::ChildStdout;
use tokio::sync::{mpsc, watch};

use crate::node::Node;
use crate::record::*;
use crate::venue::{CELL_COUNT, Venue};

/// Its methods must run on the phone's host, because the gateway listens on loopback.
pub struct App {
    pub venue: Arc<Venue>,
    pub phone: PhoneId,
    client: reqwest::Client,
    commands: Mutex<mpsc::UnboundedSender<Value>>,
    /// Notifies its receivers of every event, also of those that only change the record.
    state: watch::Sender<AppState>,
}

#[derive(Default)]
struct AppState {
    gateway_url: Option<String>,
    is_filled: bool,
    channel: Option<usize>,
    /// The index in the record of the opt-out that is in effect.
    opt_out_index: Option<usize>,
    unanswered_consent_count: usize,
}

impl App {
    pub fn create(venue: Arc<Venue>, phone: PhoneId) -> Result<Arc<Self>> {
        // A pooled connection would outlast a restart of the phone.
        let client = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build()?;
        let commands = Mutex::new(mpsc::unbounded_channel().0);
        let app = Self { venue, phone, client, commands, state: watch::Sender::default() };
        app.begin_opt_out(get_time());
        Ok(Arc::new(app))
    }

    pub fn get_node(&self) -> &Node {
        &self.venue.phones[self.phone as usize]
    }

    /// Starts the process with its stored consent, unless `consent` is given, and waits for its first event.
    pub async fn start_process(self: &Arc<Self>, consent: Option<bool>) -> Result<()> {
        let mut arguments = format!(
            "phone --supervised --enable-fault-injection --token-file phone.token --ticket-cell {}",
            self.phone as usize % CELL_COUNT
        );
        arguments.extend(consent.map(|is_sharing| format!(" --consent {is_sharing}")));
        arguments.extend(self.state.borrow().channel.map(|channel| format!(" --ticket-channel {channel}")));
        if consent == Some(true) {
            self.end_opt_out();
        }
        self.state.send_modify(|state| (state.gateway_url, state.unanswered_consent_count) = (None, 0));
        let arguments: Vec<_> = arguments.split(' ').map(String::from).collect();
        let (mut stdin, stdout) = self.get_node().start_process(&arguments).await?;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        *self.commands.lock().unwrap() = sender;
        tokio::spawn(async move {
            while let Some(command) = receiver.recv().await {
                // A dead process is a fault of this program, or is reported as an exit.
                stdin.write_all(format!("{command}\n").as_bytes()).await.ok();
            }
        });
        tokio::spawn(self.clone().receive_events(stdout));
        let wait_for_start = self.wait_until(|| self.state.borrow().gateway_url.is_some());
        let result = tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_start).await;
        result.with_context(|| format!("phone {} has not written `ready`", self.phone))
    }

    pub async fn kill_process(&self) -> Result<()> {
        let time_s = get_time();
        let is_open = |request: &Request| {
            request.phone == self.phone && !request.events.iter().any(|(_, event)| event.is_final())
        };
        for request in self.venue.lock_record().requests.iter_mut().filter(|request| is_open(request)) {
            request.interrupted_s.get_or_insert(time_s);
        }
        self.state.send_modify(|_| {});
        self.get_node().end_process(Signal::SIGKILL).await
    }

    pub fn send_command(&self, command: Value) {
        self.commands.lock().unwrap().send(command).ok();
    }

    pub fn set_channel(&self, channel: usize) {
        self.state.send_modify(|state| state.channel = Some(channel));
        self.send_command(json!({"command": "set_channel", "channel": channel}));
    }

    pub fn set_consent(&self, is_sharing: bool) {
        if is_sharing {
            self.end_opt_out();
        }
        self.state.send_modify(|state| state.unanswered_consent_count += 1);
        self.send_command(json!({"command": "set_consent", "is_sharing": is_sharing}));
    }

    /// Records that the phone has no consent from `time_s` on.
    pub fn begin_opt_out(&self, time_s: f64) {
        self.state.send_modify(|state| {
            state.opt_out_index.get_or_insert_with(|| {
                let opt_outs = &mut self.venue.lock_record().opt_outs;
                opt_outs.push(OptOut { phone: self.phone, interval: Interval::new(time_s, NEVER), is_explicit: true });
                opt_outs.len() - 1
            });
        });
    }

    fn end_opt_out(&self) {
        self.state.send_modify(|state| {
            if let Some(index) = state.opt_out_index.take() {
                self.venue.lock_record().opt_outs[index].interval.end_s = get_time();
            }
        });
    }

    pub async fn wait_for_fill(&self) {
        self.wait_until(|| self.state.borrow().is_filled).await;
    }

    async fn wait_until(&self, is_done: impl Fn() -> bool) {
        let mut changes = self.state.subscribe();
        while !is_done() {
            changes.changed().await.ok();
        }
    }

    async fn receive_events(self: Arc<Self>, stdout: ChildStdout) {
        let mut lines = BufReader::new(stdout).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            // A kill can truncate the last line.
            let Ok(line) = serde_json::from_str::<Value>(&line) else { continue };
            let event = Event::deserialize(&line).with_context(|| format!("phone {} wrote {line}", self.phone));
            match (line["tag"].as_u64(), self.venue.check_step(event)) {
                (Some(tag), Some(event)) => self.record_event(tag as usize, event),
                (None, Some(event)) => self.handle_event(event),
                (_, None) => {}
            }
        }
    }

    fn handle_event(&self, event: Event) {
        match event {
            Event::Ready { gateway_url } => self.state.send_modify(|state| state.gateway_url = Some(gateway_url)),
            Event::FillProgress { is_complete } => self.state.send_modify(|state| state.is_filled |= is_complete),
            Event::PlacementRecorded { sequence, holdings, is_confirmed: true } => {
                let interval = Interval::end_now(get_time());
                let placement = Placement { phone: self.phone, interval, sequence: Some(sequence), holdings };
                self.venue.lock_record().acknowledgments.push(placement);
            }
            Event::ConsentChanged { is_sharing, applied_at_us } => {
                self.state.send_modify(|state| {
                    state.unanswered_consent_count = state.unanswered_consent_count.saturating_sub(1)
                });
                if !is_sharing && self.state.borrow().unanswered_consent_count == 0 {
                    self.begin_opt_out(applied_at_us as f64 / 1e6);
                }
            }
            _ => {}
        }
    }

    fn record_event(&self, tag: usize, event: Event) {
        self.venue.lock_record().requests[tag].events.push((get_time(), event));
        self.state.send_modify(|_| {});
    }

    /// Returns the request's tag, which is its index in the record.
    fn record_request(&self, clip_id: &str, kind: RequestKind, allows_low_rendition: bool) -> usize {
        let (events, controls, bodies) = Default::default();
        let (phone, clip_id, sent_s) = (self.phone, clip_id.into(), get_time());
        let channel = self.state.borrow().channel;
        let requests = &mut self.venue.lock_record().requests;
        requests.push(Request {
            phone,
            clip_id,
            kind,
            allows_low_rendition,
            channel,
            sent_s,
            events,
            controls,
            bodies,
            interrupted_s: None,
        });
        requests.len() - 1
    }

    pub fn send_request(&self, clip_id: &str, kind: RequestKind, allows_low_rendition: bool) -> usize {
        let tag = self.record_request(clip_id, kind, allows_low_rendition);
        let command = match kind {
            RequestKind::Play => "play",
            RequestKind::OfflinePlay => "play_offline",
            _ => "request",
        };
        self.send_command(
            json!({"command": command, "tag": tag, "clip_id": clip_id, "allows_low_rendition": allows_low_rendition}),
        );
        tag
    }

    pub fn send_control(&self, tag: usize, control: Control) {
        self.venue.lock_record().requests[tag].controls.push((get_time(), control));
        self.send_command(match control {
            Control::Cancel => json!({"command": "cancel", "tag": tag}),
            Control::Pause => json!({"command": "pause", "tag": tag}),
            Control::Resume { position_s } => {
                json!({"command": "resume", "tag": tag, "position_ms": (position_s * 1e3) as u64})
            }
        });
    }

    /// Returns the request's first event that is final or satisfies `is_expected`, or `None` after a kill.
    pub async fn wait_for_event(&self, tag: usize, is_expected: impl Fn(&Event) -> bool) -> Option<Event> {
        let find_event = || {
            let request = &self.venue.lock_record().requests[tag];
            let event =
                request.events.iter().map(|(_, event)| event).find(|event| event.is_final() || is_expected(event));
            (event.cloned(), request.interrupted_s.is_some())
        };
        self.wait_until(|| !matches!(find_event(), (None, false))).await;
        find_event().0
    }

    /// Reads `url` from `offset` to its end. The record has the bytes so far, also if the future is dropped.
    pub async fn read_url(&self, tag: usize, url: &str, offset: u64) {
        let mut request = self.client.get(url);
        if offset > 0 {
            request = request.header("Range", format!("bytes={offset}-"));
        }
        self.read_body(tag, offset, get_time(), request.send().await).await;
    }

    async fn read_body(
        &self,
        tag: usize,
        offset: u64,
        start_s: f64,
        response: reqwest::Result<reqwest::Response>,
    ) -> Option<String> {
        let mut hasher = blake3::Hasher::new();
        let index = {
            let bodies = &mut self.venue.lock_record().requests[tag].bodies;
            bodies.push(Body::default());
            bodies.len() - 1
        };
        let record_body = |hasher: &blake3::Hasher, error| {
            let (interval, received_bytes, hash) =
                (Interval::end_now(start_s), hasher.count(), hasher.finalize().to_string());
            let body = &mut self.venue.lock_record().requests[tag].bodies[index];
            body.chunks.push((interval.end_s, offset + received_bytes));
            *body = Body { interval, offset, received_bytes, hash, error, chunks: std::mem::take(&mut body.chunks) };
        };
        let receive_bytes = async {
            let mut response = response?.error_for_status()?;
            while let Some(chunk) = response.chunk().await? {
                record_body(hasher.update(&chunk), Some("abandoned by the reader".into()));
            }
            Ok::<_, reqwest::Error>(())
        };
        let error = receive_bytes.await.err().map(|error| format!("{:#}", anyhow::Error::from(error.without_url())));
        record_body(&hasher, error.clone());
        error
    }

    fn get_url(&self, path: &str) -> String {
        format!("{}{path}", self.state.borrow().gateway_url.as_deref().unwrap_or_default())
    }

    /// Reads `/clips/{clip_id}`, and records the response as the console's events.
    pub async fn fetch_from_gateway(&self, clip_id: &str) {
        let (tag, url) =
            (self.record_request(clip_id, RequestKind::Gateway, false), self.get_url(&format!("/clips/{clip_id}")));
        let response = match self.client.get(&url).send().await {
            Ok(response) => response,
            Err(error) => return self.record_event(tag, Event::Failed { message: error.without_url().to_string() }),
        };
        let get_header = |name| Some(response.headers().get(name)?.to_str().ok()?.trim_matches('"').to_owned());
        let get_number = |name| get_header(name)?.parse::<u64>().ok();
        if !response.status().is_success() {
            let retry_after_ms = get_number("Retry-After").map(|seconds| seconds * 1000);
            let event = get_header("Xorcast-Refusal")
                .map(|reason| Event::Refused { reason: convert_to_pascal_case(&reason), retry_after_ms });
            let message = format!("{} {}", response.status(), response.text().await.unwrap_or_default());
            return self.record_event(tag, event.unwrap_or(Event::Failed { message }));
        }
        let (version, rendition) = (get_number("Xorcast-Version").unwrap_or(0) as u32, Rendition::Original);
        let size_bytes = get_number("Content-Length").unwrap_or(0);
        let hash = get_header("ETag").unwrap_or_default();
        self.venue.lock_record().versions.push(Version { clip_id: clip_id.into(), version, hash, time_s: get_time() });
        self.record_event(
            tag,
            Event::Accepted { version, size_bytes, rendition, url: url.clone(), confirmation: None },
        );
        let event = match self.read_body(tag, 0, get_time(), Ok(response)).await {
            None => Event::Completed { version, rendition, url, sources: None },
            Some(message) => Event::Failed { message },
        };
        self.record_event(tag, event);
    }

    pub async fn read_catalog(&self) -> Option<()> {
        let catalog: Value = self.client.get(self.get_url("/catalog")).send().await.ok()?.json().await.ok()?;
        let clip_ids = catalog["clips"].as_array()?.iter().filter_map(|clip| Some(clip["clip_id"].as_str()?.into()));
        let listing = Listing { phone: self.phone, time_s: get_time(), clip_ids: clip_ids.collect() };
        self.venue.lock_record().listings.push(listing);
        Some(())
    }
}

/// The gateway spells a refusal's reason in snake case, unlike the console.
fn convert_to_pascal_case(name: &str) -> String {
    name.split('_')
        .filter_map(|word| word.split_at_checked(1))
        .map(|(first, rest)| first.to_uppercase() + rest)
        .collect()
}
