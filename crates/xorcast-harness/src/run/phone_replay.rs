//! Starts one phone, replays its events and records what the client observes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use xorcast_config::ClusterConfig;
use xorcast_net::{ConfigFile, get_timestamp};
use xorcast_phone::console::{ClientEvent, Command, Event, RequestTag};
use xorcast_proto::{Hash, Rendition, SourceBytes, Timestamp, to_bytes_per_second};
use xorcast_workload::{
    Event as WorkloadEvent, EventKind, FillSetting, Outcome, PlacementAckRecord, ReplayRecord, RequestRecord, SeekLog,
    Workload,
};

use super::clock::MatchClock;
use super::link::{Channels, Link};
use super::link_proxy::LinkProxy;
use super::observations::{SharedObservations, count_pieces};
use super::seek_reader::{WrongBytes, read_to_end};
use crate::{PhoneLauncher, PhoneOptions, PhoneProcess};

/// What the replays of all phones have in common.
pub struct ReplayContext {
    pub host: String,
    pub workload: Arc<Workload>,
    /// See [`Workload::get_start_time_s`].
    pub start_time_s: f64,
    pub launcher: Arc<PhoneLauncher>,
    /// Limits the phones that fill at once, and so the memory of placement.
    pub fill_permits: Semaphore,
    /// Set when placement has ended.
    pub clock: watch::Receiver<Option<MatchClock>>,
    pub link_proxy: tokio::sync::Mutex<LinkProxy>,
    pub channels: Arc<Channels>,
    /// A phone that exits during placement counts as crashed, and does not end the run.
    pub tolerates_exits: bool,
}

impl ReplayContext {
    async fn wait_for_clock(&self) -> Result<MatchClock> {
        let clock = *self.clock.clone().wait_for(Option::is_some).await?;
        Ok(clock.expect("the predicate requires a clock"))
    }
}

/// An accepted request that is open.
struct Player {
    url: String,
    version: u32,
    rendition: Rendition,
    /// The length and the hash of the bytes that the client has read.
    prefix: Option<(u64, Hash)>,
    /// The read from the position of the last seek on. Dropping it ends the read.
    seek_read: JoinSet<()>,
}

pub struct PhoneReplay {
    context: Arc<ReplayContext>,
    observations: SharedObservations,
    phone_index: usize,
    options: PhoneOptions,
    config_path: PathBuf,
    link: Option<Arc<Link>>,
    channel: Option<xorcast_proto::ChannelId>,
    is_present: bool,
    is_crashed: bool,
    is_malicious: bool,
    process: Option<PhoneProcess>,
    players: BTreeMap<RequestTag, Player>,
}

impl PhoneReplay {
    pub fn new(context: Arc<ReplayContext>, phone_index: usize, observations: SharedObservations) -> Self {
        let xorcast_workload::Phone { id, ticket_cell, storage_bytes, fill_fraction, cell, is_sharing, .. } =
            context.workload.phones[phone_index];
        let options = PhoneOptions { id, ticket_cell, quota_bytes: storage_bytes, is_sharing, fill_fraction };
        let is_present = cell.is_some();
        Self {
            config_path: context.launcher.config_path.clone(),
            link: None,
            channel: context.workload.phones[phone_index].channel,
            context,
            observations,
            phone_index,
            options,
            is_present,
            is_crashed: false,
            is_malicious: false,
            process: None,
            players: BTreeMap::new(),
        }
    }

    /// Replays the events with `event_indexes`, then keeps the phone running. Returns only with an error.
    pub async fn run(mut self, event_indexes: Vec<usize>) -> Result<()> {
        let context = self.context.clone();
        self.fill_cache().await?;
        // A host could not run all apps of a large crowd at once, and no venue has to.
        if let Some((process, event)) = self.process.as_ref().zip(event_indexes.first())
            && let WorkloadEvent { time_s, kind: EventKind::PhonePause { .. } } = context.workload.events[*event]
            && time_s <= context.start_time_s
        {
            process.set_paused(true);
            self.observations.lock().is_connected = true;
        }
        let clock = self.observe_during(context.wait_for_clock()).await??;
        self.update_process().await?;
        self.send_fill_setting(clock.get_time_s());
        let mut warm_up_changes = context.workload.list_warm_up_changes().peekable();
        for index in event_indexes.into_iter().map(Some).chain([None]) {
            let event = index.map(|index| context.workload.events[index]);
            while let Some(time_s) = warm_up_changes.next_if(|&time_s| event.is_none_or(|event| time_s <= event.time_s))
            {
                self.observe_during(clock.sleep_until(time_s)).await?;
                self.send_fill_setting(time_s);
            }
            let Some((index, event)) = index.zip(event) else { break };
            self.observe_during(clock.sleep_until(event.time_s)).await?;
            let (phone_id, host, replayed_at_s) = (self.options.id, context.host.clone(), clock.get_time_s());
            let record = ReplayRecord { event_index: index, phone_id, host, replayed_at_s, ..Default::default() };
            self.observations.lock().record_replay(record, event.kind, self.process.is_some());
            self.replay_event(index as RequestTag, event.kind, replayed_at_s).await?;
        }
        self.observations.lock().has_replayed_all_events = true;
        self.observe_during(std::future::pending()).await
    }

    /// Starts the process, and waits until it has filled its cache or the replay starts.
    async fn fill_cache(&mut self) -> Result<()> {
        let context = self.context.clone();
        let _permit = tokio::select! {
            permit = context.fill_permits.acquire() => Some(permit?),
            _ = context.wait_for_clock() => None,
        };
        self.add_link().await.context("cannot start the proxies of a phone's link")?;
        self.start_process().await?;
        while !self.observations.lock().is_filled {
            tokio::select! {
                result = self.observe_next_event() => result?,
                _ = context.wait_for_clock() => break,
            }
        }
        Ok(())
    }

    /// If the phone has a link of its own or the venue has channels, gives it a configuration that leads through the proxies.
    async fn add_link(&mut self) -> Result<()> {
        let ReplayContext { workload, link_proxy, channels, .. } = &*self.context;
        let phone = &workload.phones[self.phone_index];
        if !phone.has_link() && !workload.has_channels() {
            return Ok(());
        }
        let round_trip = Duration::from_secs_f64(workload.get_round_trip_s(self.phone_index));
        let (config, rate) = (ClusterConfig::load(&self.config_path)?, phone.link_mbit_s.map(to_bytes_per_second));
        let link = self.link.insert(Link::new(round_trip, rate, channels.clone()));
        link.set_channel(phone.channel);
        let config = link_proxy.lock().await.add_phone(config, link.clone()).await?;
        self.config_path.set_file_name(format!("phone-{}.toml", phone.id));
        Ok(config.save(&self.config_path)?)
    }

    /// A process that cannot be started is handled like one that exits.
    async fn start_process(&mut self) -> Result<()> {
        match self.context.launcher.start_phone_with_config(self.options, self.config_path.clone()).await {
            Ok(process) => self.process = Some(process),
            Err(error) => self.record_exit(error)?,
        }
        self.report_channel();
        Ok(())
    }

    fn report_channel(&self) {
        if self.channel.is_some() && self.context.workload.phones[self.phone_index].reports_channel {
            self.send_command(Command::SetChannel { channel: self.channel });
        }
    }

    async fn replay_event(&mut self, tag: RequestTag, kind: EventKind, time_s: f64) -> Result<()> {
        let workload = &self.context.workload;
        match kind {
            EventKind::Request { clip, .. } | EventKind::Play { clip, .. } => {
                let clip_id = workload.clips[clip].id.clone();
                let record =
                    RequestRecord { phone_id: self.options.id, clip_id: clip_id.clone(), ..Default::default() };
                self.observations.lock().requests.insert(tag, record);
                match &self.process {
                    Some(process) if kind.is_play() => {
                        process.send_command(Command::Play { tag, clip_id, allows_low_rendition: true })
                    }
                    Some(process) => process.send_command(Command::Request {
                        tag,
                        clip_id,
                        allows_low_rendition: true,
                        is_streaming: true,
                    }),
                    None => self.observations.lock().refuse_request(tag, None, time_s),
                }
            }
            EventKind::Cancel { clip, .. } => {
                for (&tag, record) in self.observations.lock().list_open_requests() {
                    if record.clip_id == workload.clips[clip].id {
                        self.send_command(Command::Cancel { tag });
                    }
                }
            }
            EventKind::Prefetch { clip, .. } => {
                self.send_command(Command::Prefetch { clip_id: workload.clips[clip].id.clone() });
            }
            EventKind::Seek { clip, share, .. } => {
                let mut observations = self.observations.lock();
                let latest = observations.requests.iter().rfind(|&(&tag, record)| {
                    record.clip_id == workload.clips[clip].id && !workload.events[tag as usize].kind.is_play()
                });
                if let Some((&tag, record)) = latest
                    && (record.finished_at_s.is_none() || record.outcome == Outcome::Completed)
                {
                    observations.seeks.entry(tag).or_default().start_seek(time_s, share);
                    drop(observations);
                    self.start_seek_read(tag);
                }
            }
            EventKind::OptIn { .. } | EventKind::OptOut { .. } => {
                self.options.is_sharing = matches!(kind, EventKind::OptIn { .. });
                self.send_command(Command::SetConsent { is_sharing: self.options.is_sharing });
                self.send_fill_setting(time_s);
            }
            EventKind::Move { channel, .. } => {
                self.is_present = true;
                if let Some(link) = self.link.as_ref().filter(|_| channel.is_some()) {
                    link.set_channel(channel);
                    self.channel = channel;
                    self.report_channel();
                }
            }
            EventKind::LinkRate { mbit_s, .. } => {
                if let Some(link) = &self.link {
                    link.set_rate(to_bytes_per_second(mbit_s));
                }
            }
            EventKind::PhoneRestart { .. } => self.is_crashed = false,
            EventKind::PhoneCrash { .. } => {
                self.is_crashed = true;
                self.observations.lock().close_all_requests(Outcome::Interrupted, time_s);
            }
            EventKind::PhonePause { .. } | EventKind::PhoneResume { .. } => {
                if let Some(process) = &self.process {
                    process.set_paused(matches!(kind, EventKind::PhonePause { .. }));
                }
            }
            EventKind::PhoneCorrupt { share: damaged_share, .. } => {
                let directory = self.context.launcher.get_data_directory(self.options.id);
                let seed = workload.scenario.seed ^ tag;
                tokio::task::spawn_blocking(move || xorcast_phone::damage_cache(&directory, damaged_share, seed))
                    .await??;
            }
            EventKind::PhoneMalicious { .. } => {
                self.is_malicious = true;
                self.send_command(Command::CorruptPayloads);
            }
            _ => {}
        }
        self.update_process().await
    }

    /// Reports the request's last seek to the phone and reads from there on, if the request is accepted and open.
    fn start_seek_read(&mut self, tag: RequestTag) {
        let (context, observations) = (self.context.clone(), self.observations.clone());
        let share = observations.lock().seeks.get(&tag).and_then(SeekLog::get_share);
        let (Some(share), Some(player), Some(process), Some(clock), EventKind::Request { clip, .. }) = (
            share,
            self.players.get_mut(&tag),
            &self.process,
            *context.clock.borrow(),
            context.workload.events[tag as usize].kind,
        ) else {
            return;
        };
        let (duration_s, url) = (context.workload.clips[clip].duration_s, player.url.clone());
        process.send_command(Command::Seek { tag, position_ms: (share * duration_s * 1000.0) as u64 });
        let size_bytes = context.workload.get_rendition_size(clip, player.rendition) as usize;
        let content = context.workload.generate_content(clip, player.version, player.rendition, size_bytes);
        player.seek_read = JoinSet::new();
        player.seek_read.spawn(async move {
            let record_offset = |offset: usize| {
                let mut observations = observations.lock();
                let seeks = observations.seeks.entry(tag).or_default();
                seeks.record_progress(clock.get_time_s(), offset as f64 / size_bytes as f64, duration_s);
            };
            let offset = ((share * size_bytes as f64) as usize).min(size_bytes - 1);
            match read_to_end(&url, &content, offset, record_offset).await {
                Ok(None) => {}
                Ok(Some(WrongBytes(range))) => {
                    let mut observations = observations.lock();
                    let record = observations.requests.entry(tag).or_default();
                    record.hash = Some(format!("wrong bytes {range:?} after a seek"));
                }
                Err(error) => tracing::debug!(tag, "the read after a seek has ended: {error:#}"),
            }
        });
    }

    /// Starts or kills the process, so that it runs while the phone is present and not crashed.
    async fn update_process(&mut self) -> Result<()> {
        let should_run = self.is_present && !self.is_crashed;
        if let Some(process) = self.process.take_if(|_| !should_run) {
            self.observations.lock().gateway_url = None;
            process.kill().await;
        } else if should_run && self.process.is_none() {
            self.start_process().await?;
            if self.is_malicious {
                self.send_command(Command::CorruptPayloads);
            }
            self.send_fill_setting(self.to_time_s(get_timestamp()));
        }
        Ok(())
    }

    fn send_fill_setting(&self, time_s: f64) {
        let (workload, scheme) = (&self.context.workload, self.context.launcher.setup.config.venue.scheme);
        let FillSetting { is_allowed, fill_fraction } =
            workload.get_fill_setting(self.phone_index, scheme, self.options.is_sharing, time_s);
        self.send_command(Command::SetFill { is_allowed, fill_fraction });
    }

    fn send_command(&self, command: Command) {
        if let Some(process) = &self.process {
            process.send_command(command);
        }
    }

    async fn observe_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        loop {
            tokio::select! {
                biased;
                result = self.observe_next_event() => result?,
                value = &mut future => return Ok(value),
            }
        }
    }

    /// Cancel safe.
    async fn observe_next_event(&mut self) -> Result<()> {
        let Some(process) = &mut self.process else { return std::future::pending().await };
        match process.receive_event().await {
            Ok((time, event)) => {
                self.record_event(time, event.clone());
                self.update_players(event);
            }
            Err(error) => self.record_exit(error)?,
        }
        Ok(())
    }

    /// Returns `error` if the exit ends the run.
    fn record_exit(&mut self, error: anyhow::Error) -> Result<()> {
        if self.context.clock.borrow().is_none() && !self.context.tolerates_exits {
            return Err(error);
        }
        (self.process, self.is_crashed) = (None, true);
        let mut observations = self.observations.lock();
        observations.close_all_requests(Outcome::Unfinished, self.to_time_s(get_timestamp()));
        // The placement does not wait for this phone.
        (observations.is_filled, observations.gateway_url) = (true, None);
        observations.unexpected_exit = Some(error);
        Ok(())
    }

    fn update_players(&mut self, event: ClientEvent) {
        if let ClientEvent::Phone(Event::Accepted { tag, version, rendition, url, .. }) = event {
            self.players.insert(tag, Player { url, version, rendition, prefix: None, seek_read: JoinSet::new() });
            self.start_seek_read(tag);
        } else if let ClientEvent::Readable { tag, prefix, .. } = event {
            self.players.entry(tag).and_modify(|player| player.prefix = Some(prefix));
        }
        let observations = self.observations.lock();
        self.players
            .retain(|tag, _| observations.requests.get(tag).is_some_and(|record| record.finished_at_s.is_none()));
    }

    fn to_time_s(&self, time: Timestamp) -> f64 {
        self.context.clock.borrow().map_or(0.0, |clock| clock.to_time_s(time))
    }

    /// Compares the bytes that the client has read, if any, with the publisher's.
    fn record_cancelled_play(&self, tag: RequestTag, sources: SourceBytes, record: &mut RequestRecord) {
        let workload = &self.context.workload;
        let (Some(&Player { version, rendition, prefix: Some((byte_count, hash)), .. }), Some((_, clip))) =
            (self.players.get(&tag), workload.events[tag as usize].kind.get_request())
        else {
            return;
        };
        let content = workload.generate_content(clip, version, rendition, byte_count as usize);
        record.record_wrong_prefix(xorcast_coding::hash_bytes(&content) != hash);
        record.set_source_bytes(sources);
        record.version = Some(version);
    }

    fn record_event(&self, time: Timestamp, event: ClientEvent) {
        let (phone_id, workload) = (self.options.id, &self.context.workload);
        let time_s = self.to_time_s(time);
        let mut observations = self.observations.lock();
        let event = match event {
            ClientEvent::Phone(event) => event,
            ClientEvent::Received(clip) => {
                if let Some(record) = observations.close_request(clip.tag, Outcome::Completed, time_s) {
                    // A read after a seek that has had wrong bytes has already set the hash.
                    record.hash.get_or_insert(xorcast_coding::format_hash(&clip.hash));
                    record.version = Some(clip.version);
                    record.rendition = clip.rendition;
                    record.set_source_bytes(clip.sources);
                    let Some((_, index)) = workload.events[clip.tag as usize].kind.get_request() else {
                        return;
                    };
                    observations.record_progress(clip.tag, time_s, workload.get_rendition_size(index, clip.rendition));
                }
                return;
            }
            ClientEvent::Readable { tag, stream_bytes, .. } => {
                // A read can end just after the cancellation.
                if self.players.contains_key(&tag) {
                    observations.record_progress(tag, time_s, stream_bytes);
                }
                return;
            }
            ClientEvent::Exited => return,
        };
        match event {
            Event::Ready { gateway_url } => observations.gateway_url = Some(gateway_url),
            Event::Connectivity { replica_count, has_radio } => {
                let replicas = self.context.launcher.setup.config.list_phone_replicas(xorcast_proto::CellId(0));
                // A replica that is short of files disconnects idle phones.
                let was_connected = observations.is_connected || replica_count == replicas.count();
                let lacks_radios = self.context.workload.scenario.bus_mbit_s == 0.0;
                observations.is_connected = (has_radio || lacks_radios) && was_connected;
            }
            Event::FillProgress { stored_bytes, is_complete, .. } => {
                (observations.stored_bytes, observations.is_filled) = (stored_bytes, is_complete);
            }
            Event::PlacementRecorded { sequence, is_full, holdings, .. } => {
                let piece_counts = &mut observations.recorded_piece_counts;
                if is_full {
                    piece_counts.clear();
                }
                piece_counts.extend(holdings.iter().map(|holding| (holding.content, count_pieces(holding))));
                let piece_count = piece_counts.values().sum();
                observations.placement_acks.push(PlacementAckRecord { phone_id, sequence, piece_count });
            }
            Event::Accepted { tag, rendition, .. } => {
                let entry = observations.requests.entry(tag);
                entry.and_modify(|record| (record.decided_at_s, record.rendition) = (Some(time_s), rendition));
            }
            Event::ConsentChanged { is_sharing, applied_at_us } => {
                observations.confirm_consent(is_sharing, self.to_time_s(applied_at_us), time_s)
            }
            Event::Refused { tag, reason, .. } => observations.refuse_request(tag, Some(reason), time_s),
            Event::Cancelled { tag, sources } => {
                if let Some((record, sources)) =
                    observations.close_request(tag, Outcome::Cancelled, time_s).zip(sources)
                {
                    self.record_cancelled_play(tag, sources, record);
                }
            }
            Event::Failed { tag, message } => {
                tracing::warn!(%phone_id, "a request failed: {message}");
                observations.refuse_request(tag, None, time_s);
            }
            Event::Error { message } => {
                tracing::debug!(%phone_id, "{message}");
                observations.last_error = Some(message);
            }
            _ => {}
        }
    }
}
