//! Reads the timestamps of an MPEG transport stream, which has neither an index nor a stated duration.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::time::Duration;

use mpeg2ts_reader::packet::Packet;
use mpeg2ts_reader::pes::{PesContents, PesHeader, PtsDts, Timestamp};
use xorcast_proto::transport_stream::{M2TS_PREFIX_BYTES, SIGNATURE_BYTES, find_prefix_bytes};
use xorcast_proto::{Geometry, MediaType};

use crate::audio_continuity::AudioContinuity;
use crate::key_frame::{START_CODE_PREFIX, detect_key_frame, detect_recovery_point};
use crate::segment_summary::Counter;
use crate::zero_runs::list_zero_runs;
use crate::{MAX_DURATION, MAX_PADDING_BYTES, Media, MediaError, ReadOrder, SeekPoints, SegmentSummary, read_range};

/// ffmpeg reads this many bytes from the end to find the duration, before it plays.
const DURATION_PROBE_BYTES: u64 = 250_000;
/// Before that, it analyzes this much playback time or payload, to find every program. The bytes allow for headers.
const ANALYSIS_DURATION: Duration = Duration::from_secs(5);
const ANALYSIS_BYTES: u64 = 5_500_000;
/// ISO 13818-1 lets a multiplexer send one stream this much earlier than another.
const MAX_STREAM_SKEW: Duration = Duration::from_secs(1);
/// A larger step between timestamps is a discontinuity, such as the joint of two recordings, unless another stream
/// continues during it.
const MAX_STEP_TICKS: u64 = 10 * Timestamp::TIMEBASE;
/// The tables before the first frame have fewer bytes.
const MAX_TABLE_BYTES: u64 = 8 << 10;
const M2TS_PACKET_BYTES: usize = M2TS_PREFIX_BYTES + Packet::SIZE;
const NULL_PACKET_ID: u16 = 0x1fff;
const COUNTER_MODULUS: u32 = 16;
/// The headers that tell the type of a frame are within this many of its first bytes.
const MAX_FRAME_HEADER_BYTES: usize = 4 << 10;
/// VC-1 and VC-2 video share this stream ID with Blu-ray audio.
const EXTENDED_STREAM_ID: u8 = 0xfd;
const PRIVATE_STREAM_ID: u8 = 0xbd;
const METADATA_STREAM_ID: u8 = 0xfc;
const VC2_START_CODE: &[u8] = b"BBCD";
const READ_BUFFER_BYTES: usize = 256 << 10;

/// The packets of one elementary stream that have a decode time.
#[derive(Default)]
struct Timeline {
    is_video: bool,
    /// The stream has subtitles or metadata, which do not count for the duration.
    is_text: bool,
    last_timestamp: u64,
    /// The last step of at most [`MAX_STEP_TICKS`].
    step_ticks: u64,
    /// The sum of all steps, with `step_ticks` in place of each that exceeds [`MAX_STEP_TICKS`].
    frame_ticks: u64,
    /// The ticks since the last discontinuity.
    continuous_ticks: u64,
    /// The ticks from the decoding to the presentation of the first frame since the last discontinuity.
    first_delay_ticks: u64,
    /// Each packet's offset, and its ticks since the first one.
    points: Vec<(u64, u64)>,
    /// For each key frame, the offset of the last program table before it, and its presentation time in ticks.
    seek_points: Vec<(u64, u64)>,
    /// Those of `seek_points` that are H.264 recovery points.
    recovery_points: BTreeSet<(u64, u64)>,
    /// The offsets of the seek points at which the timestamps are discontinuous.
    restart_offsets: Vec<u64>,
    /// A packet since the last discontinuity has had the random access indicator.
    marks_key_frames: bool,
    /// The seek point and the first bytes of the last frame, until they tell its type.
    unclassified_frame: Option<((u64, u64), Vec<u8>)>,
    /// The continuity counters.
    counter: Counter,
    is_last_packet_stuffed: bool,
    last_packet_offset: u64,
    /// The offsets of the packets before and after each step that seems to be a gap of all streams.
    gaps: Vec<(u64, u64)>,
    /// Empty for video.
    audio: AudioContinuity,
}

impl Timeline {
    /// Returns whether the step to `timestamp` is backward, or is a large one that no stream of `timelines` spans.
    fn is_discontinuity(&self, timestamp: u64, timelines: &BTreeMap<u16, Self>) -> bool {
        let step_ticks = subtract_timestamps(timestamp, self.last_timestamp);
        let spans_step = |other: &Self| {
            measure_distance(timestamp, other.last_timestamp) <= MAX_STEP_TICKS
                && step_ticks <= other.continuous_ticks + MAX_STEP_TICKS
        };
        step_ticks > MAX_STEP_TICKS && !timelines.values().any(spans_step)
    }

    /// Returns whether the step to `timestamp` skips frames, and the file has other streams of which none continues
    /// during it. Chromium stalls at such a gap in the audio.
    fn is_gap_of_all_streams(&self, timestamp: u64, timelines: &BTreeMap<u16, Self>) -> bool {
        let has_continued = |other: &Self| {
            let lead_ticks = subtract_timestamps(other.last_timestamp, self.last_timestamp);
            lead_ticks <= other.continuous_ticks && convert_ticks(lead_ticks) > MAX_STREAM_SKEW
        };
        let skips_frames =
            self.step_ticks > 0 && subtract_timestamps(timestamp, self.last_timestamp) > 2 * self.step_ticks;
        skips_frames && timelines.len() > 1 && !timelines.values().any(has_continued)
    }

    /// The packet is presented `delay_ticks` after `timestamp`. Returns the ticks since the first one's presentation.
    fn add_timestamp(&mut self, offset: u64, timestamp: u64, delay_ticks: u64, is_discontinuity: bool) -> u64 {
        let mut step_ticks = subtract_timestamps(timestamp, self.last_timestamp);
        if !self.points.is_empty() {
            self.frame_ticks += if step_ticks <= MAX_STEP_TICKS { step_ticks } else { self.step_ticks };
        }
        if is_discontinuity || self.points.is_empty() {
            (step_ticks, self.continuous_ticks, self.first_delay_ticks) = (self.step_ticks, 0, delay_ticks);
        } else {
            self.step_ticks = if step_ticks <= MAX_STEP_TICKS { step_ticks } else { self.step_ticks };
            self.continuous_ticks += step_ticks;
        }
        let ticks = self.get_last_ticks() + step_ticks;
        self.points.push((offset, ticks));
        self.last_timestamp = timestamp;
        ticks + delay_ticks.saturating_sub(self.first_delay_ticks)
    }

    /// Adds `bytes` to the unclassified frame, if there is one.
    fn classify_frame(&mut self, bytes: &[u8]) {
        let Some((point, mut frame_start)) = self.unclassified_frame.take() else { return };
        frame_start.extend(bytes);
        if self.seek_points.last() != Some(&point) && detect_key_frame(&frame_start) == Some(true) {
            self.seek_points.push(point);
        }
        let is_key_frame = self.seek_points.last() == Some(&point);
        match if is_key_frame { detect_recovery_point(&frame_start) } else { detect_key_frame(&frame_start) } {
            Some(true) => _ = self.recovery_points.insert(point),
            None if frame_start.len() < MAX_FRAME_HEADER_BYTES => self.unclassified_frame = Some((point, frame_start)),
            _ => {}
        }
    }

    /// Returns whether the last timestamp follows that of `other`, allowing for wraparound.
    fn has_later_timestamp(&self, other: &Self) -> bool {
        subtract_timestamps(other.last_timestamp, self.last_timestamp) > Timestamp::MAX.value() / 2
    }

    /// The last packet is taken to last as long as the one before.
    fn get_duration(&self) -> Duration {
        convert_ticks(self.get_last_ticks() + self.step_ticks)
    }

    fn get_last_ticks(&self) -> u64 {
        self.points.last().map_or(0, |&(_, ticks)| ticks)
    }

    /// Returns the stream that gives the file its duration: this one, unless another outlasts it by more than the skew.
    fn select_longest<'a>(&'a self, timelines: &'a BTreeMap<u16, Self>) -> &'a Self {
        let is_longer = |other: &&Self| convert_ticks(other.get_last_ticks()) > self.get_duration() + MAX_STREAM_SKEW;
        let media_streams = timelines.values().filter(|other| !other.is_text);
        media_streams.max_by_key(|other| other.get_last_ticks()).filter(is_longer).unwrap_or(self)
    }
}

/// Allows for wraparound, so a backward step gives over half of the range of timestamps.
fn subtract_timestamps(timestamp: u64, previous: u64) -> u64 {
    timestamp.wrapping_sub(previous) & Timestamp::MAX.value()
}

/// Returns the ticks between two timestamps in either order.
fn measure_distance(left: u64, right: u64) -> u64 {
    subtract_timestamps(left, right).min(subtract_timestamps(right, left))
}

fn convert_ticks(ticks: u64) -> Duration {
    Duration::from_secs(ticks) / Timestamp::TIMEBASE as u32
}

/// The duration is that of the longest elementary stream.
pub(crate) fn summarize_packets(file: &mut (impl Read + Seek), size_bytes: u64) -> std::io::Result<SegmentSummary> {
    let timelines = read_timelines(file, size_bytes)?;
    Ok(SegmentSummary {
        duration: timelines.values().map(Timeline::get_duration).max().unwrap_or_default(),
        counters: timelines.iter().map(|(&id, timeline)| (id, timeline.counter)).collect(),
        video_duration: (timelines.values().find(|timeline| timeline.is_video))
            .filter(|_| timelines.values().all(|timeline| timeline.is_last_packet_stuffed))
            .map(Timeline::get_duration),
        has_audio: timelines.values().any(|timeline| !timeline.is_video),
    })
}

/// The result is empty unless the first `size_bytes` of the file have video with key frames.
pub fn list_seek_points(file: &mut (impl Read + Seek), size_bytes: u64) -> std::io::Result<SeekPoints> {
    Ok(collect_seek_points(&read_timelines(file, size_bytes)?))
}

fn collect_seek_points(timelines: &BTreeMap<u16, Timeline>) -> SeekPoints {
    let video = timelines.values().filter(|timeline| timeline.is_video).max_by_key(|timeline| timeline.points.len());
    let Some(video) = video.filter(|video| !video.seek_points.is_empty()) else { return SeekPoints::default() };
    let mut points = [&[(0, 0)], &video.seek_points[..]].concat();
    let duration = video.select_longest(timelines).get_duration();
    points.retain(|&(_, ticks)| ticks == 0 || convert_ticks(ticks) < duration);
    points.dedup_by(|next, previous| next.0 <= previous.0 || next.1 <= previous.1);
    let [starts, recovery_points] = [false, true].map(|is_recovery_point| {
        let points =
            points.iter().filter(|point| (point.0 > 0 && video.recovery_points.contains(point)) == is_recovery_point);
        points.map(|&(offset, ticks)| (offset, convert_ticks(ticks))).collect()
    });
    SeekPoints { starts, recovery_points, restart_offsets: video.restart_offsets.clone(), duration }
}

/// Only the last packet of a frame has an adaptation field that is longer than its flags require.
fn has_stuffing(packet: &[u8; Packet::SIZE]) -> bool {
    let (has_field, field_bytes, flags) = (packet[3] & 0x20 != 0, packet[4], packet[5]);
    // One flag announces a clock reference of 6 bytes.
    has_field && (field_bytes == 0 || flags == 0 || field_bytes > if flags & 0x10 == 0 { 1 } else { 7 })
}

/// Checks that the file ends with a whole packet, apart from padding.
pub(crate) fn check_last_packet(file: &mut (impl Read + Seek), size_bytes: u64) -> Result<(), MediaError> {
    const CHECKED_PACKET_COUNT: usize = 4;
    let tail_bytes = MAX_PADDING_BYTES + (CHECKED_PACKET_COUNT * M2TS_PACKET_BYTES) as u64;
    let tail = read_range(file, size_bytes.saturating_sub(tail_bytes)..size_bytes)?;
    let is_packet_end = |end: usize| {
        [Packet::SIZE, M2TS_PACKET_BYTES].into_iter().any(|stride| {
            let mut sync_bytes =
                tail[..end].iter().rev().skip(Packet::SIZE - 1).step_by(stride).take(CHECKED_PACKET_COUNT);
            end >= Packet::SIZE && sync_bytes.all(|&byte| Packet::is_sync_byte(byte))
        })
    };
    let data_end = tail.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
    let is_complete = (data_end..=tail.len()).any(is_packet_end);
    if is_complete { Ok(()) } else { Err(MediaError::TransportStream { size_bytes }) }
}

/// Checks that no zeros replace packets before the last one.
pub(crate) fn check_zeroed_packets(file: &mut (impl Read + Seek), size_bytes: u64) -> Result<(), MediaError> {
    let zero_run = list_zero_runs(file, size_bytes)?.into_iter().find(|run| run.end < size_bytes);
    zero_run.map_or(Ok(()), |range| Err(MediaError::ZeroedPackets { range }))
}

/// A file without two timestamps has no playback.
pub(crate) fn read_media(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    geometry: Geometry,
) -> Result<Media, MediaError> {
    check_last_packet(file, size_bytes)?;
    check_zeroed_packets(file, size_bytes)?;
    let (timelines, empty) = (read_timelines(file, size_bytes)?, Timeline::default());
    let timeline =
        timelines.values().max_by_key(|timeline| (timeline.is_video, timeline.points.len())).unwrap_or(&empty);
    let (longest, is_audio_only) =
        (timeline.select_longest(&timelines), !timeline.is_video && !timeline.points.is_empty());
    let is_still_with_audio =
        timelines.values().any(|other| !other.get_duration().is_zero() && other.has_later_timestamp(timeline));
    // A longer file without a timestamp can be scrambled.
    let has_no_samples = timeline.get_duration().is_zero()
        && !is_still_with_audio
        && (!timeline.points.is_empty() || size_bytes < MAX_TABLE_BYTES);
    let duration = longest.get_duration();
    if has_no_samples || duration.is_zero() || duration > MAX_DURATION {
        return Ok(Media { has_no_samples, is_audio_only, ..MediaType::MpegTs.into() });
    }
    let (mut order, mut start) = (ReadOrder::new(size_bytes), 0);
    let ends = longest.points.iter().skip(1).map(|&(offset, _)| offset).chain([size_bytes]);
    for (&(_, ticks), end) in longest.points.iter().zip(ends) {
        let time = convert_ticks(ticks).saturating_sub(MAX_STREAM_SKEW);
        let is_analyzed = time <= ANALYSIS_DURATION && start < ANALYSIS_BYTES;
        order.record_samples(start..end, |_| if is_analyzed { Duration::ZERO } else { time });
        start = end;
    }
    order.record_header(size_bytes.saturating_sub(DURATION_PROBE_BYTES)..size_bytes, Duration::ZERO);
    let seek_points = collect_seek_points(&timelines);
    Ok(Media {
        has_open_picture_groups: !seek_points.recovery_points.is_empty(),
        playback: Some(seek_points.add_to_playback(order.build_playback(geometry, duration).0)),
        frames_duration: Some(convert_ticks(timeline.frame_ticks + timeline.step_ticks))
            .filter(|duration| !duration.is_zero()),
        is_audio_only,
        ..MediaType::MpegTs.into()
    })
}

/// The keys are packet IDs. Only later audio shows that a gap is one of dropped frames, which needs a second pass.
fn read_timelines(file: &mut (impl Read + Seek), size_bytes: u64) -> std::io::Result<BTreeMap<u16, Timeline>> {
    let timelines = scan_packets(file, size_bytes, &BTreeSet::new())?;
    let gaps = timelines.values().flat_map(|timeline| timeline.gaps.iter().copied());
    let spanned_gaps =
        gaps.filter(|&(start, end)| timelines.values().any(|other| other.audio.is_continuous(start..end)));
    let spanned_gap_ends = BTreeSet::from_iter(spanned_gaps.map(|(_, end)| end));
    if spanned_gap_ends.is_empty() { Ok(timelines) } else { scan_packets(file, size_bytes, &spanned_gap_ends) }
}

/// Bytes between packets are skipped. The packets at the offsets `spanned_gap_ends` follow no gap of all streams.
fn scan_packets(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    spanned_gap_ends: &BTreeSet<u64>,
) -> std::io::Result<BTreeMap<u16, Timeline>> {
    let prefix_bytes = find_prefix_bytes(&read_range(file, 0..size_bytes.min(SIGNATURE_BYTES))?).unwrap_or(0) as u64;
    file.seek(SeekFrom::Start(prefix_bytes))?;
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file);
    let (mut timelines, mut offset, mut bytes) = (BTreeMap::<_, Timeline>::new(), prefix_bytes, [0; Packet::SIZE]);
    let mut table_offset = 0;
    // The continuity counters skip at the joint of two recordings.
    let (mut counters, mut counter_gap_offset) = (BTreeMap::new(), 0);
    while offset + Packet::SIZE as u64 <= size_bytes {
        reader.read_exact(&mut bytes[..1])?;
        if !Packet::is_sync_byte(bytes[0]) {
            offset += 1;
            continue;
        }
        reader.read_exact(&mut bytes[1..])?;
        let packet = Packet::new(&bytes);
        let (id, count) = (u16::from(packet.pid()), u32::from(packet.continuity_counter().count()));
        if id != NULL_PACKET_ID
            && counters.insert(id, count).is_some_and(|last| count != last && count != (last + 1) % COUNTER_MODULUS)
        {
            counter_gap_offset = offset;
        }
        if packet.pid() == mpeg2ts_reader::psi::pat::PAT_PID && packet.payload_unit_start_indicator() {
            table_offset = offset - prefix_bytes;
        }
        if let Some(payload) = packet.payload_unit_start_indicator().then(|| packet.payload()).flatten()
            && let Some((timestamp, delay_ticks)) = read_timestamps(payload)
        {
            let own = timelines.get(&id);
            let is_gap = !spanned_gap_ends.contains(&offset)
                && own.is_some_and(|own| {
                    counter_gap_offset > own.last_packet_offset && own.is_gap_of_all_streams(timestamp, &timelines)
                });
            let is_discontinuity = is_gap || own.is_some_and(|own| own.is_discontinuity(timestamp, &timelines));
            let timeline = timelines.entry(id).or_default();
            timeline.gaps.extend(is_gap.then_some((timeline.last_packet_offset, offset)));
            if timeline.points.is_empty() {
                timeline.counter.first = packet.continuity_counter().count().into();
                timeline.is_text = is_text_pes(payload);
            }
            timeline.is_video = is_video_pes(payload);
            if !timeline.is_video {
                timeline.audio.start_pes_packet(offset, subtract_timestamps(timestamp, timeline.last_timestamp));
                timeline.audio.append_payload(skip_pes_header(payload));
            }
            let is_marked = packet.adaptation_field().is_some_and(|field| field.random_access_indicator());
            // Reordered frames without a decode time step backward a little.
            let is_restart = is_discontinuity
                && (is_marked || convert_ticks(measure_distance(timestamp, timeline.last_timestamp)) > MAX_STREAM_SKEW);
            // The bytes from a restart on must hold no frame of the previous recording.
            let lacks_table = is_restart && table_offset < timeline.last_packet_offset;
            let start = if lacks_table { offset - prefix_bytes } else { table_offset };
            let point = (start, timeline.add_timestamp(offset, timestamp, delay_ticks, is_discontinuity));
            timeline.restart_offsets.extend(is_restart.then_some(start));
            timeline.seek_points.extend((is_marked || is_restart).then_some(point));
            timeline.marks_key_frames = is_marked || (timeline.marks_key_frames && !is_restart);
            timeline.unclassified_frame =
                (timeline.is_video && !is_restart && (is_marked || !timeline.marks_key_frames))
                    .then(|| (point, Vec::new()));
            timeline.classify_frame(skip_pes_header(payload));
        }
        if let Some(timeline) = timelines.get_mut(&packet.pid().into())
            && let Some(payload) = packet.payload()
        {
            if !packet.payload_unit_start_indicator() {
                timeline.classify_frame(payload);
                timeline.audio.append_payload(payload);
            }
            timeline.last_packet_offset = offset;
            timeline.counter.next = (u32::from(packet.continuity_counter().count()) + 1) % COUNTER_MODULUS;
            timeline.is_last_packet_stuffed = has_stuffing(&bytes);
        }
        // A prefix can have the value of a sync byte.
        reader.seek_relative(prefix_bytes as i64)?;
        offset += Packet::SIZE as u64 + prefix_bytes;
    }
    Ok(timelines)
}

/// `payload` starts with a PES header that has a timestamp.
fn skip_pes_header(payload: &[u8]) -> &[u8] {
    payload.get(9 + usize::from(payload[8])..).unwrap_or_default()
}

fn is_video_pes(payload: &[u8]) -> bool {
    let frame = skip_pes_header(payload);
    let has_video_start_code = frame.starts_with(VC2_START_CODE) || frame.starts_with(&START_CODE_PREFIX);
    matches!(payload[3], 0xe0..=0xef) || (payload[3] == EXTENDED_STREAM_ID && has_video_start_code)
}

/// Recognizes DVB subtitles, teletext and timed ID3 tags, which share their stream ID with AC-3 audio.
fn is_text_pes(payload: &[u8]) -> bool {
    let has_text_header = matches!(
        skip_pes_header(payload),
        [0x20, 0x00, 0x0f, ..] | [0x10..=0x1f, 0x02 | 0x03 | 0xff, 0x2c, ..] | [b'I', b'D', b'3', ..]
    );
    payload[3] == METADATA_STREAM_ID || (payload[3] == PRIVATE_STREAM_ID && has_text_header)
}

/// Returns the decode time, and the ticks from then to the presentation.
fn read_timestamps(payload: &[u8]) -> Option<(u64, u64)> {
    // The parser would log a warning for each table.
    payload.strip_prefix(&START_CODE_PREFIX)?;
    let PesContents::Parsed(contents) = PesHeader::from_bytes(payload)?.contents() else { return None };
    match contents?.pts_dts().ok()? {
        PtsDts::PtsOnly(timestamp) => Some((timestamp.ok()?.value(), 0)),
        PtsDts::Both { pts, dts } => {
            let timestamp = dts.ok()?.value();
            Some((timestamp, pts.map_or(0, |pts| measure_distance(pts.value(), timestamp))))
        }
        PtsDts::None | PtsDts::Invalid => None,
    }
}
