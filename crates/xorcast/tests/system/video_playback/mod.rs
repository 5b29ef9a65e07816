//! Real videos travel from the publisher, by XOR between phones, to ffmpeg and Chromium. Needs both on the PATH.

mod fan_page;
mod hls;
mod layouts;
mod players;
mod seeks;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;
use xorcast_harness::{ClusterOptions, FanPage, LocalCluster, PhoneOptions, PhoneProcess};
use xorcast_phone::Phone;
use xorcast_phone::console::{self, ClientEvent, Event};
use xorcast_proto::{Geometry, PhoneId, VenueParameters};

use self::players::{PLAY_VIDEO_SCRIPT, decode_video};
use crate::browser::Browser;
use crate::{XORCAST, acquire_cluster_permit};

const TIMEOUT: Duration = Duration::from_secs(120);
const FRAME_RATE: u32 = 25;
const DURATION_S: u32 = 45;
const REQUEST_INTERVAL: Duration = Duration::from_millis(300);

async fn open_page(page: &FanPage) -> Result<Browser> {
    let browser = Browser::start(400).await?;
    browser.open_url(&page.url).await?;
    Ok(browser)
}

/// Opens the first phone's page, and lets it use the gateways of all `phones`.
async fn open_page_for_phones(phones: &[Phone]) -> Result<(FanPage, Browser)> {
    let page = FanPage::start(&phones[0]).await?;
    phones.iter().try_for_each(|phone| phone.allow_web_origin(page.url.split_once("/#").unwrap().0))?;
    let browser = open_page(&page).await?;
    Ok((page, browser))
}

async fn run_program(directory: &Path, program: &str, arguments: &str) -> Result<()> {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).current_dir(directory);
    let output = command.output().await.with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program} {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Writes an H.264 video of about `size_bytes`. Each `seed` gives other frames.
async fn encode_video(
    directory: &Path,
    path: &str,
    seed: usize,
    size_bytes: u64,
    duration_s: u32,
    options: &str,
) -> Result<()> {
    std::fs::create_dir_all(directory.join(path).parent().context("no directory")?)?;
    let bit_rate = size_bytes * 8 / u64::from(duration_s);
    let size = if bit_rate > 5_000_000 { "640x360" } else { "160x90" };
    let source = format!("testsrc2=s={size}:r={FRAME_RATE}:d={duration_s},noise=alls=30:allf=t:all_seed={seed}");
    let encoding = format!("-c:v libx264 -preset ultrafast -threads 2 -g {} -b:v {bit_rate}", 2 * FRAME_RATE);
    run_program(directory, "ffmpeg", &format!("-nostdin -f lavfi -i {source} {options} {encoding} {path}")).await
}

struct Cell {
    clip_bytes: u64,
    /// The share of the library that a cache holds.
    stored_share: f64,
    video_count: usize,
    /// The clips `load-0` and so on, which other phones request to load the cell. Half of them have no cache, so that
    /// XORs cannot clear the backlog.
    load_clip_count: usize,
    /// The time in which the bus carries one request for each clip without XORs.
    backlog_s: f64,
}

impl Cell {
    /// Counts the phones with a cache.
    fn count_phones(&self) -> usize {
        self.video_count + self.load_clip_count / 2 + 3
    }

    fn get_quota_bytes(&self) -> u64 {
        (self.get_library_bytes() * self.stored_share) as u64
    }

    fn get_library_bytes(&self) -> f64 {
        (self.video_count + self.load_clip_count) as f64 * self.clip_bytes as f64
    }

    async fn start_cluster(&self) -> Result<LocalCluster> {
        let bus_mbit_s = self.get_library_bytes() * (1.0 - self.stored_share) * 8e-6 / self.backlog_s;
        let venue = VenueParameters {
            cell_count: 1,
            phones_per_cell: self.count_phones() as u32,
            typical_quota_bytes: self.get_quota_bytes(),
            bus_mbit_s,
            origin_mbit_s: bus_mbit_s / 8.0,
            forecast_request_share: 1.0,
            forecast_burst_s: 1.0,
            forecast_refusal_share: 0.0,
            tolerated_cell_outages: 0,
            tolerated_sharer_loss: 0.0,
            tolerated_moving_share: 0.0,
            geometry: Geometry::for_clip_size(self.clip_bytes),
            ..VenueParameters::reference(50)
        };
        LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await
    }

    /// Publishes the directory `clips` with the load clips, fills every phone, and starts the match. Returns the phone
    /// processes, those without a cache first, and `app_count` phones in this process.
    async fn place_clips(&self, cluster: &LocalCluster, app_count: usize) -> Result<(Vec<PhoneProcess>, Vec<Phone>)> {
        // The allocation stores less of the largest clips, which must not be the videos.
        let mut content = vec![0; self.clip_bytes as usize * 21 / 20];
        for index in 0..self.load_clip_count {
            fastrand::Rng::with_seed(index as u64).fill(&mut content);
            std::fs::write(cluster.get_directory().join(format!("clips/load-{index}.bin")), &content)?;
        }
        run_program(cluster.get_directory(), XORCAST, "clip publish clips --weight 1 --no-generate").await?;
        cluster.operator.wait_for_allocation().await?;
        let (mut peers, mut apps) = (Vec::new(), Vec::new());
        for id in (0..self.count_phones() as u64).map(PhoneId) {
            if apps.len() < app_count {
                apps.push(Phone::start(cluster.build_app_options(id, self.get_quota_bytes())).await?);
            } else {
                peers.push(cluster.start_phone(PhoneOptions::new(id, self.get_quota_bytes())).await?);
            }
        }
        for app in &apps {
            app.set_fill_allowed(true);
            app.set_consent(true).await?;
            tokio::time::timeout(TIMEOUT, app.watch_status().wait_for(|status| status.fill.is_complete)).await??;
        }
        for peer in &mut peers {
            peer.wait_for_fill().await?;
        }
        for index in 0..self.load_clip_count / 2 {
            let mut peer =
                cluster.start_phone(PhoneOptions::new(PhoneId((self.count_phones() + index) as u64), 0)).await?;
            peer.wait_for_fill().await?;
            peers.insert(0, peer);
        }
        cluster.operator.start_match().await?;
        Ok((peers, apps))
    }
}

/// Each of these peers requests the load clip with its index.
async fn apply_load(peers: &mut [PhoneProcess], indexes: Range<usize>) -> Result<()> {
    for index in indexes {
        let clip_id = format!("load-{index}");
        peers[index].send_command(console::Command::Request {
            tag: 0,
            clip_id,
            allows_low_rendition: false,
            is_streaming: false,
        });
        let select_decision = |event| match event {
            ClientEvent::Phone(event @ (Event::Accepted { .. } | Event::Refused { .. })) => Some(event),
            _ => None,
        };
        let event = peers[index].wait_for_event(select_decision).await?;
        ensure!(matches!(event, Event::Accepted { .. }), "expected an acceptance of load-{index}, got {event:?}");
    }
    Ok(())
}
