//! The behavior of one fan, and the faults of that fan's phone.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use fastrand::Rng;
use nix::sys::signal::Signal;
use serde_json::json;
use tokio::time::timeout;

use crate::app::App;
use crate::network::LinkConditions;
use crate::node::DATA_DIRECTORY;
use crate::options::Scenario;
use crate::record::*;
use crate::staff::{CLIP_COUNT, get_clip_id};
use crate::venue::{CELL_COUNT, draw_between};

/// The share of the apps that are suspended between their requests.
const SUSPENDED_SHARE: f64 = 0.7;
const CONSENT_SHARE: f64 = 0.7;
const BURST_PERIOD_S: f64 = 13.0;
/// After the load, a fan waits this long for open requests. The planner may postpone one by 80 s.
const DRAIN_TIMEOUT_S: f64 = 150.0;
const RECOVERY_TIMEOUT_S: f64 = 90.0;

pub struct Fan {
    app: Arc<App>,
    random: Rng,
    has_consent: bool,
}

impl Fan {
    /// Starts the phone, and waits for its fill.
    pub async fn fill_phone(app: Arc<App>) -> Result<Self> {
        let mut random = app.venue.create_random("fan", app.phone);
        let has_consent = random.f64() < CONSENT_SHARE;
        app.start_process(has_consent.then_some(true)).await?;
        app.wait_for_fill().await;
        Ok(Self { app, random, has_consent })
    }

    pub async fn watch_match(&mut self) -> Result<()> {
        let (app, venue) = (self.app.clone(), self.app.venue.clone());
        // Log-uniform. A typical original needs about 1.7 times the slowest rate.
        let link_mbit_s = 0.2 * f64::from(venue.options.size_factor) * 100f64.powf(self.random.f64());
        let round_trip_s = 0.01 * 30f64.powf(self.random.f64());
        let mut conditions =
            LinkConditions { mbit_s: Some(link_mbit_s), delay_s: round_trip_s / 2.0, ..LinkConditions::default() };
        let cell = app.phone as usize % CELL_COUNT;
        venue.lock_record().phones.insert(app.phone, Phone { cell, link_mbit_s, round_trip_s });
        let is_mostly_suspended = self.random.f64() < SUSPENDED_SHARE;
        let end_s = venue.lock_record().load.end_s;
        self.save_image().await?;
        loop {
            if venue.options.has_channels && (conditions.channel.is_none() || self.random.u32(..5) == 0) {
                app.set_channel(*conditions.channel.insert(self.random.usize(..venue.count_channels())));
            }
            venue.network.set_conditions(app.get_node().host.index, conditions);
            let idle_s = (self.draw_request_time() - get_time()).min(end_s - get_time());
            if is_mostly_suspended {
                self.suspend_app(idle_s).await;
            } else {
                self.change_consent(idle_s).await;
            }
            if !venue.is_loading() {
                return Ok(());
            }
            let session = timeout(Duration::from_secs_f64(end_s + DRAIN_TIMEOUT_S - get_time()), self.run_session());
            // The rules report the requests that are still open.
            session.await.unwrap_or(Ok(()))?;
        }
    }

    /// Half of the fans wait for the next burst.
    fn draw_request_time(&mut self) -> f64 {
        let (now_s, start_s) = (get_time(), self.app.venue.lock_record().load.start_s);
        let burst_s = start_s + ((now_s - start_s) / BURST_PERIOD_S).ceil() * BURST_PERIOD_S;
        if self.random.bool() { burst_s + self.random.f64() } else { now_s + draw_between(&mut self.random, 0.5, 10.0) }
    }

    async fn save_image(&self) -> Result<()> {
        let node = self.app.get_node();
        let index = self.app.venue.begin_fault(node.target, FaultKind::Pause, "for an image".into());
        node.send_signal(Signal::SIGSTOP);
        let result = node.save_image().await;
        node.send_signal(Signal::SIGCONT);
        self.app.venue.end_fault(index);
        result
    }

    /// Half of the suspensions are announced to the library. During a third, no packet of a server arrives.
    async fn suspend_app(&mut self, duration_s: f64) {
        let (app, is_announced, is_offline) = (&self.app, self.random.bool(), self.random.u32(..3) == 0);
        if is_announced {
            app.send_command(json!({"command": "set_suspended", "is_suspended": true}));
            sleep_seconds(0.1).await;
        }
        app.get_node().send_signal(Signal::SIGSTOP);
        let (start_s, partition_id) = (get_time(), usize::MAX - app.phone as usize);
        if is_offline {
            let servers = app.venue.servers.iter().filter(|server| !matches!(server.target, Target::Radio(_)));
            app.venue.network.add_partition(
                partition_id,
                servers.map(|server| (server.host.index, app.get_node().host.index)).collect(),
            );
        }
        sleep_seconds(duration_s).await;
        app.venue.network.remove_partition(partition_id);
        let opt_out = OptOut { phone: app.phone, interval: Interval::end_now(start_s), is_explicit: false };
        app.venue.lock_record().opt_outs.push(opt_out);
        app.get_node().send_signal(Signal::SIGCONT);
        if is_announced {
            app.send_command(json!({"command": "set_suspended", "is_suspended": false}));
        }
        sleep_seconds(draw_between(&mut self.random, 0.0, 1.5)).await;
    }

    async fn change_consent(&mut self, duration_s: f64) {
        let delay_s = duration_s * self.random.f64();
        sleep_seconds(delay_s).await;
        self.has_consent = self.random.f64() < CONSENT_SHARE;
        self.app.set_consent(self.has_consent);
        sleep_seconds(duration_s - delay_s).await;
    }

    /// Makes one or two concurrent requests, during which the phone can fail.
    async fn run_session(&mut self) -> Result<()> {
        let app = self.app.clone();
        if !app.get_node().is_running() {
            app.start_process(None).await?;
        }
        app.read_catalog().await;
        let request_count = if self.random.u32(..4) == 0 { 2 } else { 1 };
        let requests: Vec<_> = (0..request_count).map(|_| make_request(&app, self.random.fork())).collect();
        tokio::join!(futures_util::future::join_all(requests), self.inject_fault()).1
    }

    async fn inject_fault(&mut self) -> Result<()> {
        let (app, venue, node) = (&self.app, &self.app.venue, self.app.get_node());
        let is_gentle = !matches!(venue.options.get_scenario(), Scenario::Overlap | Scenario::Restore);
        let (choice, delay_s) =
            (self.random.u32(..if is_gentle { 50 } else { 25 }), draw_between(&mut self.random, 0.0, 2.0).powi(2));
        let duration_s = draw_between(&mut self.random, 0.5, 10.0);
        let kind = match choice {
            0..3 => FaultKind::Pause,
            3 | 4 => FaultKind::Kill,
            5 => FaultKind::Partition,
            6 => FaultKind::EmptyDisk,
            7 => FaultKind::OldDisk,
            8 => FaultKind::DamagedDisk,
            // The envelope has only "a few" of these.
            9 if app.phone % 10 == 1 => FaultKind::WrongPayloads,
            10..15 => {
                sleep_seconds(delay_s).await;
                self.has_consent = !self.has_consent;
                app.set_consent(self.has_consent);
                return Ok(());
            }
            _ => return Ok(()),
        };
        sleep_seconds(delay_s).await;
        let index = venue.begin_fault(node.target, kind, String::new());
        match kind {
            FaultKind::Pause => {
                node.send_signal(Signal::SIGSTOP);
                sleep_seconds(if choice == 0 { duration_s } else { duration_s / 8.0 }).await;
                node.send_signal(Signal::SIGCONT);
            }
            FaultKind::Partition => {
                let pairs = venue
                    .servers
                    .iter()
                    .flat_map(|server| [(node.host.index, server.host.index), (server.host.index, node.host.index)]);
                venue.network.add_partition(index, pairs.collect());
                sleep_seconds(duration_s).await;
                venue.network.remove_partition(index);
            }
            FaultKind::DamagedDisk => {
                damage_file(&node.directory.join(DATA_DIRECTORY).join("pieces"), &mut self.random)?
            }
            FaultKind::WrongPayloads => app.send_command(json!({"command": "corrupt_payloads"})),
            _ => {
                app.kill_process().await?;
                match kind {
                    FaultKind::EmptyDisk => {
                        node.erase_disk().await?;
                        self.has_consent = false;
                        app.begin_opt_out(get_time());
                    }
                    FaultKind::OldDisk => node.restore_image().await?,
                    _ => {}
                }
                // Old apps stay in use after an upgrade of the servers.
                if self.random.bool() {
                    node.executable.lock().unwrap().clone_from(&venue.options.executable);
                }
                sleep_seconds(duration_s / 4.0).await;
                app.start_process((kind == FaultKind::OldDisk).then_some(self.has_consent)).await?;
            }
        }
        venue.end_fault(index);
        Ok(())
    }

    /// Requests a clip that is never edited, until it is served. No fault may be active.
    pub async fn fetch_final_clip(&self) -> Result<()> {
        let (app, end_s) = (&self.app, get_time() + RECOVERY_TIMEOUT_S);
        if app
            .venue
            .lock_record()
            .writes
            .iter()
            .any(|write| write.key == Key::PhoneToken(app.phone) && write.value == ABSENT)
        {
            return Ok(());
        }
        let mut last_event = None;
        while get_time() < end_s {
            let tag = app.send_request(&get_clip_id(1), RequestKind::Download, true);
            last_event = timeout(Duration::from_secs_f64(DRAIN_TIMEOUT_S), app.wait_for_event(tag, |_| false))
                .await
                .ok()
                .flatten();
            match &last_event {
                Some(Event::Completed { url, .. }) => {
                    app.read_url(tag, url, 0).await;
                    return Ok(());
                }
                Some(Event::Refused { retry_after_ms: Some(delay_ms), .. }) => {
                    sleep_seconds(*delay_ms as f64 / 1e3).await
                }
                _ => break,
            }
        }
        bail!("phone {} is not served within {RECOVERY_TIMEOUT_S} s after the load: {last_event:?}", app.phone)
    }
}

/// Draws a clip by a Zipf distribution, or one of the latest embargoed clips.
fn draw_clip_id(app: &App, random: &mut Rng) -> String {
    let (index, is_embargoed, age) =
        ((CLIP_COUNT as f64 + 1.0).powf(random.f64()) as usize - 1, random.u32(..8) == 0, random.usize(1..3));
    let embargoed_count = app.venue.lock_record().rights.len();
    if is_embargoed { format!("embargoed-{}", embargoed_count.saturating_sub(age)) } else { get_clip_id(index) }
}

async fn make_request(app: &App, mut random: Rng) {
    let clip_id = draw_clip_id(app, &mut random);
    // An earlier release can lack offline plays.
    let can_play_offline = app.venue.options.previous_executable.is_none();
    let mut kind = match random.u32(..11) {
        10 if can_play_offline => RequestKind::OfflinePlay,
        0..4 => RequestKind::Download,
        4..8 => RequestKind::Play,
        _ => return app.fetch_from_gateway(&clip_id).await,
    };
    let allows_low_rendition = random.u32(..4) > 0;
    let wait_for_acceptance = |tag| app.wait_for_event(tag, |event| matches!(event, Event::Accepted { .. }));
    let mut tag = app.send_request(&clip_id, kind, allows_low_rendition);
    if matches!(wait_for_acceptance(tag).await, Some(Event::Refused { reason, .. }) if reason != "Overloaded")
        && can_play_offline
    {
        kind = RequestKind::OfflinePlay;
        tag = app.send_request(&clip_id, kind, allows_low_rendition);
    }
    let Some(Event::Accepted { url, size_bytes, .. }) = wait_for_acceptance(tag).await else { return };
    let wait_for_end = || app.wait_for_event(tag, |_| false);
    let watch_time = Duration::from_secs_f64(draw_between(&mut random, 0.3, 4.0).powi(2));
    match (kind, random.u32(..6)) {
        (_, 0) | (RequestKind::Play, 1) => {
            timeout(watch_time, app.read_url(tag, &url, 0)).await.ok();
            app.send_control(tag, Control::Cancel);
        }
        (RequestKind::Play, 2) => {
            // A pause, possibly long enough to release the booking, and then a jump.
            timeout(watch_time / 4, app.read_url(tag, &url, 0)).await.ok();
            app.send_control(tag, Control::Pause);
            sleep_seconds(draw_between(&mut random, 0.0, 8.0)).await;
            let (fraction, duration_s) =
                (draw_between(&mut random, 0.0, 0.9), app.venue.lock_record().files[0].duration_s);
            app.send_control(tag, Control::Resume { position_s: fraction * duration_s });
            let offset = (fraction * size_bytes as f64) as u64;
            timeout(Duration::from_secs_f64(duration_s + 25.0), app.read_url(tag, &url, offset)).await.ok();
            app.send_control(tag, Control::Cancel);
        }
        // A read ahead of the verified bytes.
        (RequestKind::Download, 1) => app.read_url(tag, &url, random.u64(..size_bytes)).await,
        (RequestKind::Download, 2) => {
            if let Some(Event::Completed { url, .. }) = wait_for_end().await {
                app.read_url(tag, &url, 0).await;
            }
        }
        _ => app.read_url(tag, &url, 0).await,
    }
    wait_for_end().await;
}

/// Overwrites 20 random ranges of 64 bytes.
fn damage_file(path: &std::path::Path, random: &mut Rng) -> Result<()> {
    // A phone that has just lost its disk can lack the file.
    let Ok(file) = std::fs::OpenOptions::new().write(true).open(path) else { return Ok(()) };
    let last_offset = file.metadata()?.len().saturating_sub(64);
    for _ in 0..20 {
        file.write_all_at(&[random.u8(..); 64], random.u64(..=last_offset))?;
    }
    Ok(())
}
