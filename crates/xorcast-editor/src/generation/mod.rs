//! Generates a video's missing poster and low rendition with ffmpeg (journal/publishing-from-anywhere.md).
//!
//! A failure is only a warning, and without ffmpeg nothing is generated: the clip is valid without either file.

mod ffmpeg;
mod tracks;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::stream::{self, StreamExt};
use xorcast_api::{ApiError, Clip, ClipDetails, ClipUpdate, ErrorCode, LowRendition, Poster};
use xorcast_proto::{Geometry, MAX_POSTER_BYTES, MAX_TOTAL_POSTER_BYTES, MediaType};
use xorcast_validation::{FileSummary, check_low_rendition};

use self::ffmpeg::Input;
use self::tracks::Tracks;
use crate::checked_clip::CheckedClip;
use crate::media_file::MediaFile;
use crate::poster::{MAX_SCALED_BYTES, load_generated_poster};
use crate::source_file::SourceFile;
use crate::{Batch, Editor, PublicationEvent};

/// The original's bit rate divided by the low rendition's.
const LOW_RATE_DIVISOR: f64 = 16.0;
/// Below this rate, a ball is hard to follow. An original of less than twice that gets no low rendition.
const MIN_LOW_KBIT_S: f64 = 300.0;
const AUDIO_KBIT_S: f64 = 48.0;
/// The lowest video rate in kbit/s for each length of the picture's shorter side, in pixels.
const SIDES_BY_RATE: [(f64, u32); 4] = [(2000.0, 720), (1000.0, 540), (500.0, 360), (0.0, 270)];
/// One ffmpeg process uses several cores.
const MAX_CONCURRENT_CLIPS: usize = 2;

/// An original that ffmpeg can read.
pub(crate) struct Video {
    path: PathBuf,
    summary: FileSummary,
    /// The state of `path` before the checks.
    sources: Vec<SourceFile>,
    demuxer: &'static str,
    duration: Duration,
}

impl Video {
    fn from_clip(clip: &CheckedClip) -> Option<Self> {
        let file = clip.original.as_ref().filter(|file| file.summary.is_read_video())?;
        let demuxer = match file.summary.facts.media_type {
            MediaType::Mp4 | MediaType::QuickTime => "mov",
            MediaType::WebM | MediaType::Matroska => "matroska",
            MediaType::MpegTs => "mpegts",
            _ => return None,
        };
        Some(Self {
            path: file.path.clone(),
            summary: file.summary.clone(),
            sources: file.sources.clone(),
            demuxer,
            duration: file.summary.facts.duration.filter(|duration| !duration.is_zero())?,
        })
    }

    fn choose_low_kbit_s(&self) -> Option<f64> {
        let kbit_s = self.summary.size_bytes as f64 * 8e-3 / self.duration.as_secs_f64();
        (kbit_s >= 2.0 * MIN_LOW_KBIT_S).then_some((kbit_s / LOW_RATE_DIVISOR).max(MIN_LOW_KBIT_S))
    }

    async fn generate_poster(&self) -> io::Result<Poster> {
        let input = self.create_input(&self.path);
        let tracks = Tracks::select(&input).await?;
        let factor = "min(1,640/max(iw*sar,ih))";
        let filters = tracks.format_poster_filters(&format!("'max(1,iw*sar*{factor})':'max(1,ih*{factor})'"));
        let options = format!("{} -frames:v 1 -vf {filters},setsar=1 -q:v 6 -f mjpeg", tracks.format_video_map());
        // Many clips fade in. An MPEG-TS file has no index, so the position is an option of the output.
        let position_s = (self.duration.as_secs_f64() / 4.0).min(1.0);
        let mut file = input.run_ffmpeg(&format!("-ss {position_s} {options}")).await?;
        // The video track ends before `position_s`.
        if file.get_path().metadata()?.len() == 0 {
            file = input.run_ffmpeg(&options).await?;
        }
        load_generated_poster(file.get_path()).map_err(io::Error::other)
    }

    /// `path` is the video's own, or that of a copy.
    async fn generate_low_rendition(&self, path: &Path, kbit_s: f64, geometry: Geometry) -> io::Result<MediaFile> {
        let input = self.create_input(path);
        let tracks = Tracks::select(&input).await?;
        let video_kbit_s = (kbit_s - AUDIO_KBIT_S).round();
        let (_, side) = SIDES_BY_RATE.into_iter().find(|&(rate, _)| video_kbit_s >= rate).expect("the last rate is 0");
        let factor = format!("min(1,{side}/min(iw,ih))");
        let scale_options = format!("'2*trunc(iw*{factor}/2)':'2*trunc(ih*{factor}/2)':flags=bilinear");
        let options = format!(
            "{} {} -map_metadata -1 -map_chapters -1 -vf {} -fpsmax 30 \
             -c:v libx264 -preset veryfast -b:v {video_kbit_s}k -maxrate {video_kbit_s}k -bufsize {video_kbit_s}k \
             -force_key_frames expr:gte(t,2*n_forced) -c:a aac -ac 2 -b:a {AUDIO_KBIT_S}k -movflags +faststart -f mp4",
            tracks.format_video_map(),
            tracks.format_audio_map(),
            tracks.format_low_rendition_filters(&scale_options),
        );
        let file = MediaFile::probe_generated(input.run_ffmpeg(&options).await?, geometry).map_err(io::Error::other)?;
        check_low_rendition(&file.summary, &self.summary).map_err(io::Error::other)?;
        Ok(file)
    }

    fn create_input<'a>(&self, path: &'a Path) -> Input<'a> {
        Input { path, demuxer: self.demuxer, duration: self.duration }
    }
}

fn describe_failure(file_kind: &str, clip_id: &str, error: &io::Error) -> String {
    format!("cannot generate a {file_kind} for {clip_id:?}: {error}")
}

impl CheckedClip {
    /// Returns the video and the bit rate of its low rendition, if the clip needs one.
    fn plan_low_rendition(&self) -> Option<(Video, f64)> {
        let has_stored_low =
            self.is_unchanged && self.current.as_ref().is_some_and(|clip| clip.low_rendition.is_some());
        let video = Video::from_clip(self).filter(|_| self.low_rendition.is_none() && !has_stored_low)?;
        video.choose_low_kbit_s().map(|kbit_s| (video, kbit_s))
    }

    fn count_stored_poster_bytes(&self) -> usize {
        self.current.as_ref().and_then(|clip| clip.poster_bytes).unwrap_or(0)
    }

    fn has_poster(&self) -> bool {
        let is_kept = |clip: &Clip| clip.poster_bytes.is_some() && (self.is_unchanged || !clip.has_generated_poster);
        self.details.poster.is_some() || self.current.as_ref().is_some_and(is_kept)
    }
}

impl Batch {
    /// Gives each video the files that neither the batch nor the catalog has for it.
    ///
    /// A single clip is urgent, so it does not wait for its low rendition. The result is then for
    /// [`Editor::add_low_rendition`]. Several clips are allocated best if all of their files are committed together.
    pub(crate) async fn generate_missing_files(
        &mut self,
        geometry: Geometry,
        on_event: &impl Fn(PublicationEvent),
    ) -> Option<(Video, f64)> {
        if !ffmpeg::is_installed() {
            return None;
        }
        let mut tasks = Vec::new();
        for (index, clip) in self.clips.iter().enumerate() {
            let has_space = self.free_poster_bytes >= MAX_SCALED_BYTES || clip.count_stored_poster_bytes() > 0;
            let needs_poster = !clip.has_poster() && has_space;
            let low_kbit_s = clip.plan_low_rendition().filter(|_| self.clips.len() > 1).map(|(_, kbit_s)| kbit_s);
            let video = Video::from_clip(clip).filter(|_| needs_poster || low_kbit_s.is_some());
            tasks.extend(video.map(|video| (index, video, needs_poster, low_kbit_s)));
        }
        let total_bytes = tasks.iter().map(|(_, video, ..)| video.summary.size_bytes).sum();
        on_event(PublicationEvent::StageStarted { verb: "Transcoding", total_bytes });
        let results = stream::iter(tasks).map(async |(index, video, needs_poster, low_kbit_s)| {
            let poster = OptionFuture::from(needs_poster.then(|| video.generate_poster()));
            let low = OptionFuture::from(
                low_kbit_s.map(|kbit_s| video.generate_low_rendition(&video.path, kbit_s, geometry)),
            );
            let (poster, low) = tokio::join!(poster, low);
            on_event(PublicationEvent::FileProcessed { size_bytes: video.summary.size_bytes });
            (index, poster, low)
        });
        let results: Vec<_> = results.buffered(MAX_CONCURRENT_CLIPS).collect().await;
        on_event(PublicationEvent::StageEnded);
        for (index, poster, low) in results {
            let clip = &mut self.clips[index];
            // A generated poster replaces that of the previous version.
            let available_bytes = self.free_poster_bytes + clip.count_stored_poster_bytes();
            match poster {
                Some(Ok(poster)) if poster.data.len() <= available_bytes => {
                    self.free_poster_bytes = available_bytes - poster.data.len();
                    clip.details.poster = Some(poster);
                }
                Some(Err(error)) => self.warnings.push(describe_failure("poster", &clip.clip_id, &error)),
                _ => {}
            }
            match low {
                Some(Ok(mut file)) => {
                    file.adopt_duration(clip.duration);
                    clip.low_rendition = Some(file);
                    self.update_expected_version(index);
                }
                Some(Err(error)) => self.warnings.push(describe_failure("low rendition", &clip.clip_id, &error)),
                None => {}
            }
        }
        let lacks_poster = |clip: &&CheckedClip| !clip.has_poster() && Video::from_clip(clip).is_some();
        let missing_count = self.clips.iter().filter(lacks_poster).count();
        if missing_count > 0 && self.free_poster_bytes < MAX_POSTER_BYTES {
            self.warnings.push(format!(
                "{missing_count} videos get no poster, because the posters have reached their limit of \
                 {MAX_TOTAL_POSTER_BYTES} bytes in total"
            ));
        }
        self.clips.first().filter(|_| self.clips.len() == 1)?.plan_low_rendition()
    }
}

impl Editor {
    /// Gives the published `clip` a low rendition of its `video`, unless another editor has changed the clip meanwhile.
    pub(crate) async fn add_low_rendition(
        &self,
        clip: &mut Clip,
        (video, kbit_s): (Video, f64),
        on_event: &impl Fn(PublicationEvent),
    ) {
        on_event(PublicationEvent::StageStarted { verb: "Published. Transcoding", total_bytes: clip.size_bytes });
        let update_clip = async {
            let mut file = self.transcode_published_video(clip, &video, kbit_s).await?;
            file.adopt_duration(crate::media_file::get_stored_duration(clip));
            let manifest = file.upload_content(&self.publisher).await.map_err(io::Error::other)?;
            let low_rendition = Some(LowRendition { manifest, media_type: file.summary.facts.media_type });
            let details = ClipDetails { low_rendition, ..ClipDetails::default() };
            let update = ClipUpdate { clip_id: clip.clip_id.clone(), version: clip.version, manifest: None, details };
            self.commit_low_rendition(clip, update).await.map_err(io::Error::other)
        };
        let result: io::Result<_> = update_clip.await;
        on_event(PublicationEvent::StageEnded);
        match result {
            Ok(updated) => updated.into_iter().for_each(|updated| *clip = updated),
            Err(error) => on_event(PublicationEvent::Warning(describe_failure("low rendition", &clip.clip_id, &error))),
        }
    }

    /// Commits `update` only while `clip` is listed with its file and without a low rendition.
    async fn commit_low_rendition(&self, clip: &Clip, update: ClipUpdate) -> Result<Option<Clip>, ApiError> {
        let is_unchanged = |listed: &Clip| listed.content == clip.content && listed.low_rendition.is_none();
        loop {
            let revision = self.api.fetch_write_revision().await?;
            if !self.api.list_clips().await?.iter().any(is_unchanged) {
                return Ok(None);
            }
            let api = self.api.clone().for_generated_files().with_base_revision(revision);
            match api.update_clips(std::slice::from_ref(&update)).await {
                // Another write to the clip has succeeded since `revision`.
                Err(ApiError::Rejected { code: Some(ErrorCode::LaterWrite), .. }) => {}
                result => return Ok(result?.pop()),
            }
        }
    }

    /// The editor may reuse the path of `video` once `clip` is listed. Then an origin's verified copy is transcoded.
    async fn transcode_published_video(&self, clip: &Clip, video: &Video, kbit_s: f64) -> io::Result<MediaFile> {
        let result = video.generate_low_rendition(&video.path, kbit_s, self.geometry).await;
        if !video.sources.iter().any(SourceFile::may_have_changed) {
            return result;
        }
        let copy = self.download_clip(clip).await.map_err(io::Error::other)?;
        video.generate_low_rendition(copy.get_path(), kbit_s, self.geometry).await
    }
}
