//! Walks the element headers of a Matroska or WebM file, and records when a player reads each part.
//!
//! The walk is flat, so a segment or cluster needs no size. A live recording states none, and no duration either.

use std::io::{BufReader, Read, Seek};
use std::time::Duration;

use mkv_element::io::blocking_impl::{ReadElement, ReadFrom};
use mkv_element::prelude::{
    self as element, Block, BlockDuration, BlockGroup, Cluster, DefaultDuration, Element, Header, Info, Segment,
    SimpleBlock, Timestamp, TimestampScale, TrackEntry, TrackNumber, TrackType, Tracks, VInt64, Void,
};
use xorcast_proto::{Geometry, MediaType};

use crate::{MAX_DURATION, Media, MediaError, ReadOrder};

/// The 8-byte encoding of an unknown size, which the parser reports as a number.
const UNKNOWN_SIZE: u64 = (1 << 56) - 1;
/// Chromium analyzes about 48 frames of H.264 before it plays, which last this long at 24 per second. WebM needs none.
const ANALYSIS_DURATION: Duration = Duration::from_secs(2);
const VIDEO_TRACK_TYPE: u64 = 1;
const AUDIO_TRACK_TYPE: u64 = 2;
/// A number has at most this many bytes.
const MAX_NUMBER_BYTES: u64 = 8;

#[derive(Debug, thiserror::Error)]
pub enum MatroskaError {
    #[error("an element ends at byte {end}, but the file has {size_bytes} bytes")]
    ElementExceedsFile { end: u64, size_bytes: u64 },
    #[error("there is no valid element at byte {0}")]
    InvalidElement(u64),
    #[error("it has no frames")]
    NoFrames,
}

#[derive(Default)]
struct Track {
    number: u64,
    track_type: u64,
    default_frame_duration: Duration,
}

struct Walker<R> {
    reader: BufReader<R>,
    order: ReadOrder,
    /// A player reads the blocks up to this time before it starts.
    analysis_duration: Duration,
    /// The end of the segment, or of the file.
    end: u64,
    is_live_recording: bool,
    /// The bytes from here on have not been recorded.
    recorded_end: u64,
    tick_ns: u64,
    stated_duration_ticks: f64,
    cluster_ticks: u64,
    first_block_ticks: Option<u64>,
    /// The latest time of a block that counts for the duration.
    last_time: Duration,
    tracks: Vec<Track>,
    /// The duration that the last such block or its track states, or zero.
    last_frame_duration: Duration,
    /// What a block group has stated so far. Its duration can precede or follow its block.
    group_has_frame: bool,
    group_duration: Option<Duration>,
}

/// A file of one frame has no playback.
pub(crate) fn read_media(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    media_type: MediaType,
    geometry: Geometry,
) -> Result<Media, MediaError> {
    file.rewind()?;
    let mut walker = Walker {
        reader: BufReader::new(file),
        order: ReadOrder::new(size_bytes),
        analysis_duration: if media_type == MediaType::WebM { Duration::ZERO } else { ANALYSIS_DURATION },
        end: size_bytes,
        is_live_recording: false,
        recorded_end: 0,
        tick_ns: TimestampScale::default().0,
        stated_duration_ticks: 0.0,
        cluster_ticks: 0,
        first_block_ticks: None,
        last_time: Duration::ZERO,
        tracks: Vec::new(),
        last_frame_duration: Duration::ZERO,
        group_has_frame: false,
        group_duration: None,
    };
    let mut position = 0;
    while position < walker.end {
        position = match walker.read_element(position) {
            Ok(next_position) => next_position,
            // A recorder can stop anywhere.
            Err(MediaError::Matroska(_)) if walker.is_live_recording => break,
            Err(error) => return Err(error),
        };
    }
    let first_ticks = walker.first_block_ticks.ok_or(MatroskaError::NoFrames)?;
    let stated_s = (walker.stated_duration_ticks - first_ticks as f64) * walker.tick_ns as f64 * 1e-9;
    let stated_duration = Duration::try_from_secs_f64(stated_s).unwrap_or_default();
    // On a pipe, ffmpeg states the duration of its input. Any stated duration includes the subtitles.
    let is_stated_duration_usable = !stated_duration.is_zero()
        && !walker.is_live_recording
        && walker.tracks.iter().all(|track| walker.counts_for_duration(track));
    let duration = match is_stated_duration_usable {
        true => stated_duration.max(walker.last_time),
        false => walker.last_time.saturating_add(walker.last_frame_duration),
    };
    let is_valid = !walker.last_time.max(stated_duration).is_zero() && !duration.is_zero() && duration <= MAX_DURATION;
    let playback = is_valid.then(|| walker.order.build_playback(geometry, duration).0);
    let is_audio_only = walker.tracks.iter().all(|track| track.track_type != VIDEO_TRACK_TYPE);
    Ok(Media { playback, has_proven_end: !walker.is_live_recording, is_audio_only, ..media_type.into() })
}

impl<R: Read + Seek> Walker<R> {
    /// Subtitles and metadata count only in a file without video or audio.
    fn counts_for_duration(&self, track: &Track) -> bool {
        let is_media = |track: &Track| matches!(track.track_type, VIDEO_TRACK_TYPE | AUDIO_TRACK_TYPE);
        is_media(track) || !self.tracks.iter().any(is_media)
    }

    /// Reads the element at `start`, where the reader is. Returns the position of the next element or first child.
    fn read_element(&mut self, start: u64) -> Result<u64, MediaError> {
        let wrap_error = |_| MatroskaError::InvalidElement(start);
        let header = Header::read_from(&mut self.reader).map_err(wrap_error)?;
        let body_start = self.reader.stream_position()?;
        let is_unsized = header.size.is_unknown || *header.size == UNKNOWN_SIZE;
        let end = if is_unsized { self.end } else { body_start + *header.size };
        if end > self.end && !(self.is_live_recording && header.id == Cluster::ID) {
            return Err(MatroskaError::ElementExceedsFile { end, size_bytes: self.end }.into());
        }
        let is_number = *header.size <= MAX_NUMBER_BYTES;
        if matches!(header.id, BlockGroup::ID | SimpleBlock::ID) {
            (self.group_has_frame, self.group_duration) = (false, None);
        } else if header.id == TrackEntry::ID {
            self.tracks.push(Track::default());
        }
        match header.id {
            Segment::ID => {
                (self.end, self.is_live_recording) = (end, is_unsized);
                return Ok(body_start);
            }
            Info::ID | Cluster::ID | BlockGroup::ID => return Ok(body_start),
            TrackNumber::ID if is_number => {
                let number = TrackNumber::read_element(&header, &mut self.reader).map_err(wrap_error)?.0;
                if let Some(track) = self.tracks.last_mut() {
                    track.number = number;
                }
                self.recorded_end = end;
            }
            DefaultDuration::ID if is_number => {
                let duration_ns = DefaultDuration::read_element(&header, &mut self.reader).map_err(wrap_error)?.0;
                if let Some(track) = self.tracks.last_mut() {
                    track.default_frame_duration = Duration::from_nanos(duration_ns);
                }
                self.recorded_end = end;
            }
            BlockDuration::ID if is_number => {
                let ticks = BlockDuration::read_element(&header, &mut self.reader).map_err(wrap_error)?.0;
                self.group_duration = Some(Duration::from_nanos(ticks.saturating_mul(self.tick_ns)));
            }
            Tracks::ID | TrackEntry::ID => {
                self.order.record_header(start..end, Duration::ZERO);
                return Ok(body_start);
            }
            TrackType::ID if is_number => {
                let track_type = TrackType::read_element(&header, &mut self.reader).map_err(wrap_error)?.0;
                if let Some(track) = self.tracks.last_mut() {
                    track.track_type = track_type;
                }
                self.recorded_end = end;
            }
            TimestampScale::ID if is_number => {
                self.tick_ns = TimestampScale::read_element(&header, &mut self.reader).map_err(wrap_error)?.0;
            }
            element::Duration::ID if is_number => {
                self.stated_duration_ticks =
                    element::Duration::read_element(&header, &mut self.reader).map_err(wrap_error)?.0;
            }
            Timestamp::ID if is_number => {
                self.cluster_ticks = Timestamp::read_element(&header, &mut self.reader).map_err(wrap_error)?.0;
            }
            SimpleBlock::ID | Block::ID => {
                let (track_number, time) = self.read_block_header().map_err(wrap_error)?;
                let read_time = if time <= self.analysis_duration { Duration::ZERO } else { time };
                self.order.record_samples(self.recorded_end..end, |_| read_time);
                self.recorded_end = end;
                let track = self.tracks.iter().find(|track| track.number == track_number);
                if track.is_none_or(|track| self.counts_for_duration(track)) {
                    self.last_frame_duration = track.map(|track| track.default_frame_duration).unwrap_or_default();
                    (self.last_time, self.group_has_frame) = (self.last_time.max(time), true);
                }
            }
            Void::ID => self.recorded_end = end,
            // Only the segment's children have IDs of 4 bytes. A player reads the cues and tags when it opens the file.
            id if self.first_block_ticks.is_none() || id.as_encoded() >= 1 << 24 => {
                self.order.record_header(start..end, Duration::ZERO);
                self.recorded_end = end;
            }
            _ => {}
        }
        if let Some(duration) = self.group_duration.filter(|_| self.group_has_frame) {
            self.last_frame_duration = duration;
        }
        let position = self.reader.stream_position()?;
        self.reader.seek_relative(end as i64 - position as i64)?;
        Ok(end)
    }

    /// A block starts with its track number and its time relative to the cluster.
    fn read_block_header(&mut self) -> mkv_element::Result<(u64, Duration)> {
        let mut relative_ticks = [0; 2];
        let track_number = *VInt64::read_from(&mut self.reader)?;
        self.reader.read_exact(&mut relative_ticks)?;
        let ticks = self.cluster_ticks.saturating_add_signed(i16::from_be_bytes(relative_ticks).into());
        let elapsed_ticks = ticks.saturating_sub(*self.first_block_ticks.get_or_insert(ticks));
        Ok((track_number, Duration::from_nanos(elapsed_ticks.saturating_mul(self.tick_ns))))
    }
}
