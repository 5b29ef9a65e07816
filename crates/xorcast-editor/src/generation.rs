//! Generates a video's missing poster and low rendition with ffmpeg (journal/publishing-from-anywhere.md).
//!
//! A failure is only a warning, and without ffmpeg nothing is generated: the clip is valid without either file.

use std::io;
use std::process::Stdio;
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::stream::{self, StreamExt};
use rustix::process::{Pid, setpriority_process};
use tempfile::{NamedTempFile, TempPath};
use tokio::process::Command;
use xorcast_api::Poster;
use xorcast_proto::{Geometry, MediaType};
use xorcast_validation::check_low_rendition;

use crate::checked_clip::CheckedClip;
use crate::media_file::MediaFile;
use crate::poster::{MAX_SCALED_BYTES, load_poster};
use crate::{Batch, PublicationEvent};

/// The original's bit rate divided by the low rendition's.
const LOW_RATE_DIVISOR: f64 = 16.0;
/// Below this rate, a ball is hard to follow. An original of less than twice that gets no low rendition.
const MIN_LOW_KBIT_S: f64 = 300.0;
const AUDIO_KBIT_S: f64 = 48.0;
/// The lowest video rate in kbit/s for each length of the picture's shorter side, in pixels.
const SIDES_BY_RATE: [(f64, u32); 4] = [(2000.0, 720), (1000.0, 540), (500.0, 360), (0.0, 270)];
/// One ffmpeg process uses several cores.
const MAX_CONCURRENT_CLIPS: usize = 2;
/// An origin's delivery takes precedence.
const NICENESS: i32 = 10;
/// ffmpeg gets this long, and [`TIMEOUT_PER_DURATION`] times the clip's duration.
const MIN_TIMEOUT: Duration = Duration::from_mins(1);
const TIMEOUT_PER_DURATION: u32 = 10;

/// An original that ffmpeg can read.
struct Video<'a> {
    file: &'a MediaFile,
    /// It is forced, so that no content can make ffmpeg open other files.
    demuxer: &'static str,
    duration: Duration,
}

impl<'a> Video<'a> {
    fn from_clip(clip: &'a CheckedClip) -> Option<Self> {
        let file = clip.original.as_ref().filter(|file| file.summary.is_read_video())?;
        let demuxer = match file.summary.facts.media_type {
            MediaType::Mp4 | MediaType::QuickTime => "mov",
            MediaType::WebM | MediaType::Matroska => "matroska",
            MediaType::MpegTs => "mpegts",
            _ => return None,
        };
        Some(Self { file, demuxer, duration: file.summary.facts.duration.filter(|duration| !duration.is_zero())? })
    }

    fn choose_low_kbit_s(&self) -> Option<f64> {
        let kbit_s = self.file.summary.size_bytes as f64 * 8e-3 / self.duration.as_secs_f64();
        (kbit_s >= 2.0 * MIN_LOW_KBIT_S).then_some((kbit_s / LOW_RATE_DIVISOR).max(MIN_LOW_KBIT_S))
    }

    async fn generate_poster(&self) -> io::Result<Poster> {
        // Many clips fade in. An MPEG-TS file has no index, so the position is an option of the output.
        let position_s = (self.duration.as_secs_f64() / 4.0).min(1.0);
        let scale = "scale=iw*sar:ih,scale='min(640,iw)':'min(640,ih)':force_original_aspect_ratio=decrease";
        let options = format!("-map 0:V:0 -ss {position_s} -frames:v 1 -vf {scale} -q:v 6 -f mjpeg");
        load_poster(&self.run_ffmpeg(&options, ".jpg").await?).map_err(io::Error::other)
    }

    async fn generate_low_rendition(&self, kbit_s: f64, geometry: Geometry) -> io::Result<(MediaFile, TempPath)> {
        let video_kbit_s = (kbit_s - AUDIO_KBIT_S).round();
        let (_, side) = SIDES_BY_RATE.into_iter().find(|&(rate, _)| video_kbit_s >= rate).expect("the last rate is 0");
        let factor = format!("min(1,{side}/min(iw,ih))");
        let options = format!(
            "-map 0:V:0 -map 0:a:0? -map_metadata -1 -map_chapters -1 \
             -vf scale='2*trunc(iw*{factor}/2)':'2*trunc(ih*{factor}/2)':flags=bilinear -fpsmax 30 -pix_fmt yuv420p \
             -c:v libx264 -preset veryfast -b:v {video_kbit_s}k -maxrate {video_kbit_s}k -bufsize {video_kbit_s}k \
             -force_key_frames expr:gte(t,2*n_forced) -c:a aac -ac 2 -b:a {AUDIO_KBIT_S}k -movflags +faststart -f mp4"
        );
        let path = self.run_ffmpeg(&options, ".mp4").await?;
        let file = MediaFile::probe(&path, geometry, None).map_err(io::Error::other)?;
        check_low_rendition(&file.summary, &self.file.summary).map_err(io::Error::other)?;
        Ok((file, path))
    }

    /// Returns the output file. Spaces separate the `output_options`.
    async fn run_ffmpeg(&self, output_options: &str, suffix: &str) -> io::Result<TempPath> {
        let output_path = NamedTempFile::with_suffix(suffix)?.into_temp_path();
        let mut command = Command::new("ffmpeg");
        command
            .args(["-nostdin", "-y", "-v", "error", "-f", self.demuxer, "-i"])
            .arg(std::path::absolute(&self.file.path)?);
        command.args(output_options.split(' ')).arg(std::path::absolute(&output_path)?);
        let child =
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
        _ = child.id().and_then(|id| Pid::from_raw(id as i32)).map(|pid| setpriority_process(Some(pid), NICENESS));
        let timeout = MIN_TIMEOUT + self.duration * TIMEOUT_PER_DURATION;
        let output = tokio::time::timeout(timeout, child.wait_with_output()).await??;
        if !output.status.success() {
            let message = String::from_utf8_lossy(&output.stderr);
            return Err(io::Error::other(format!("ffmpeg: {}", message.lines().last().unwrap_or("no message"))));
        }
        Ok(output_path)
    }
}

impl Batch {
    /// Gives each video the files that neither the batch nor the catalog has for it.
    pub(crate) async fn generate_missing_files(&mut self, geometry: Geometry, on_event: &impl Fn(PublicationEvent)) {
        let mut tasks = Vec::new();
        for (index, clip) in self.clips.iter().enumerate() {
            let Some(video) = Video::from_clip(clip) else { continue };
            let stored = clip.current.as_ref();
            let has_low = clip.low_rendition.is_some()
                || clip.is_unchanged && stored.is_some_and(|clip| clip.low_rendition.is_some());
            let has_poster = clip.details.poster.is_some() || stored.is_some_and(|clip| clip.poster_bytes.is_some());
            let needs_poster = !has_poster && self.free_poster_bytes >= MAX_SCALED_BYTES;
            let low_kbit_s = video.choose_low_kbit_s().filter(|_| !has_low);
            tasks.extend((needs_poster || low_kbit_s.is_some()).then_some((index, video, needs_poster, low_kbit_s)));
        }
        if tasks.is_empty() {
            return;
        }
        let total_bytes = tasks.iter().map(|(_, video, ..)| video.file.summary.size_bytes).sum();
        on_event(PublicationEvent::StageStarted { verb: "Transcoding", total_bytes });
        let results = stream::iter(tasks).map(async |(index, video, needs_poster, low_kbit_s)| {
            let poster = OptionFuture::from(needs_poster.then(|| video.generate_poster()));
            let low = OptionFuture::from(low_kbit_s.map(|kbit_s| video.generate_low_rendition(kbit_s, geometry)));
            let (poster, low) = tokio::join!(poster, low);
            on_event(PublicationEvent::FileProcessed { size_bytes: video.file.summary.size_bytes });
            (index, poster, low)
        });
        let results: Vec<_> = results.buffered(MAX_CONCURRENT_CLIPS).collect().await;
        on_event(PublicationEvent::StageEnded);
        for (index, poster, low) in results {
            let clip = &mut self.clips[index];
            let mut report_error = |name: &str, error: io::Error| {
                if error.kind() != io::ErrorKind::NotFound {
                    self.warnings.push(format!("cannot generate a {name} for {:?}: {error}", clip.clip_id));
                }
            };
            let poster = poster.and_then(|result| result.map_err(|error| report_error("poster", error)).ok());
            let low = low.and_then(|result| result.map_err(|error| report_error("low rendition", error)).ok());
            if let Some(poster) = poster.filter(|poster| poster.data.len() <= self.free_poster_bytes) {
                self.free_poster_bytes -= poster.data.len();
                clip.details.poster = Some(poster);
            }
            if let Some((mut file, path)) = low {
                file.adopt_duration(clip.duration);
                clip.low_rendition = Some(file);
                self.generated_files.push(path);
                self.update_expected_version(index);
            }
        }
    }
}
