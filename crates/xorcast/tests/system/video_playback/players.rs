//! What ffmpeg and Chromium do with a URL.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::FRAME_RATE;

/// A frame that is decoded this long after its time is a stall.
const MAX_FRAME_DELAY: Duration = Duration::from_millis(250);

/// Defines `playVideo(attach)`, which resolves at the end of a new `<video>` element that `attach` gives a source.
pub const PLAY_VIDEO_SCRIPT: &str = "window.playVideo = (attach) => new Promise((resolve, reject) => {
  const video = Object.assign(document.createElement('video'), {muted: true, autoplay: true, style: 'height: 20px'});
  const report = {firstFrameUnixMs: null, stalls: []};
  video.addEventListener('playing', () => report.firstFrameUnixMs ??= Date.now());
  video.addEventListener('waiting', () => report.firstFrameUnixMs && report.stalls.push(video.currentTime));
  video.addEventListener('error', () => reject(new Error(video.error.message)));
  video.addEventListener('ended', () => resolve({...report, endTime: video.currentTime}));
  document.body.prepend(video);
  attach(video);
}), 0";

pub struct DecodedVideo {
    pub frame_hashes: Vec<String>,
    pub first_frame_at: Instant,
    /// The times in seconds at which playback from `first_frame_at` would have stalled.
    pub stalls: Vec<f64>,
}

/// Decodes the video and the audio as fast as they arrive.
pub async fn decode_video(input: &str) -> Result<DecodedVideo> {
    let mut command = Command::new("ffmpeg");
    command.args(["-nostdin", "-v", "error", "-xerror", "-threads", "1", "-i", input]).env("no_proxy", "127.0.0.1");
    command.args("-map 0:v -threads 1 -vsync passthrough -flush_packets 1 -f framecrc -".split(' '));
    command.args("-map 0:v -map 0:a? -c:v copy -f null -".split(' '));
    let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().context("cannot run ffmpeg")?;
    let mut lines = BufReader::new(process.stdout.take().context("no pipe")?).lines();
    let (mut frame_hashes, mut frame_times) = (Vec::new(), Vec::new());
    while let Some(line) = lines.next_line().await? {
        if !line.starts_with('#') {
            frame_hashes.extend(line.rsplit(' ').next().map(str::to_owned));
            frame_times.push(Instant::now());
        }
    }
    ensure!(process.wait().await?.success(), "ffmpeg cannot decode {input}");
    let first_frame_at = *frame_times.first().context("no frame")?;
    let (mut stalls, mut started_at) = (Vec::new(), first_frame_at);
    for (index, &time) in frame_times.iter().enumerate() {
        let delay = time - (started_at + Duration::from_secs(index as u64) / FRAME_RATE);
        if delay > MAX_FRAME_DELAY {
            stalls.push(index as f64 / f64::from(FRAME_RATE));
            started_at += delay;
        }
    }
    Ok(DecodedVideo { frame_hashes, first_frame_at, stalls })
}
