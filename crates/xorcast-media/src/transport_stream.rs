//! Reads the timestamps of an MPEG transport stream, which has neither an index nor a stated duration.

use std::collections::BTreeMap;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::time::Duration;

use mpeg2ts_reader::packet::Packet;
use mpeg2ts_reader::pes::{PesContents, PesHeader, PtsDts, Timestamp};
use xorcast_proto::transport_stream::{M2TS_PREFIX_BYTES, SIGNATURE_BYTES, find_prefix_bytes};
use xorcast_proto::{Geometry, MediaType};

use crate::segment::Counter;
use crate::{MAX_DURATION, MAX_PADDING_BYTES, Media, MediaError, ReadOrder, SegmentSummary, read_range};

/// ffmpeg reads this many bytes from the end to find the duration, before it plays.
const DURATION_PROBE_BYTES: u64 = 250_000;
/// Before that, it analyzes this much playback time or payload, to find every program. The bytes allow for headers.
const ANALYSIS_DURATION: Duration = Duration::from_secs(5);
const ANALYSIS_BYTES: u64 = 5_500_000;
/// ISO 13818-1 lets a multiplexer send one stream this much earlier than another.
const MAX_STREAM_SKEW: Duration = Duration::from_secs(1);
/// A larger step between timestamps is a discontinuity, such as the joint of two recordings.
const MAX_STEP_TICKS: u64 = 10 * Timestamp::TIMEBASE;
/// The tables before the first frame have fewer bytes.
const MAX_TABLE_BYTES: u64 = 8 << 10;
const M2TS_PACKET_BYTES: usize = M2TS_PREFIX_BYTES + Packet::SIZE;
const COUNTER_MODULUS: u32 = 16;
const PES_START_CODE: [u8; 3] = [0, 0, 1];
/// The length that a PES packet states excludes these bytes.
const PES_PREFIX_BYTES: usize = 6;
/// VC-1 and VC-2 video share this stream ID with Blu-ray audio.
const EXTENDED_STREAM_ID: u8 = 0xfd;
const VC2_START_CODE: &[u8] = b"BBCD";
const READ_BUFFER_BYTES: usize = 256 << 10;

/// The packets of one elementary stream that have a decode time.
#[derive(Default)]
struct Timeline {
    is_video: bool,
    last_timestamp: u64,
    /// The last step that was no discontinuity.
    step_ticks: u64,
    /// Each packet's offset, and its ticks since the first one.
    points: Vec<(u64, u64)>,
    /// For each key frame, the offset of the last program table before it, and the frame's ticks.
    seek_points: Vec<(u64, u64)>,
    /// The offsets of the seek points at which the timestamps step backward.
    restart_offsets: Vec<u64>,
    /// The continuity counters.
    counter: Counter,
    is_last_packet_stuffed: bool,
    stuffed_packet_count: usize,
    last_packet_offset: u64,
    /// The bytes that the last PES packet lacks, if it states its length.
    missing_pes_bytes: Option<usize>,
    /// Another elementary stream has had a packet within one of this stream's PES packets.
    is_interleaved: bool,
}

impl Timeline {
    /// Returns whether `timestamp` precedes the last one.
    fn add_timestamp(&mut self, offset: u64, timestamp: u64) -> bool {
        let step_ticks = timestamp.wrapping_sub(self.last_timestamp) & Timestamp::MAX.value();
        if step_ticks <= MAX_STEP_TICKS && !self.points.is_empty() {
            self.step_ticks = step_ticks;
        }
        self.points.push((offset, self.points.last().map_or(0, |(_, ticks)| ticks + self.step_ticks)));
        self.last_timestamp = timestamp;
        self.points.len() > 1 && step_ticks > Timestamp::MAX.value() / 2
    }

    /// Returns whether the last PES packet has its stated length, or precedes a whole one of another stream in a file
    /// whose PES packets are contiguous.
    fn has_confirmed_end(&self, timelines: &BTreeMap<u16, Self>) -> bool {
        let has_stated_length = |timeline: &Self| timeline.missing_pes_bytes == Some(0);
        let ends_later = |other: &&Self| other.last_packet_offset > self.last_packet_offset && other.points.len() > 1;
        has_stated_length(self)
            || (!self.is_interleaved && timelines.values().filter(ends_later).any(has_stated_length))
    }

    /// Returns whether the last timestamp follows that of `other`, allowing for wraparound.
    fn has_later_timestamp(&self, other: &Self) -> bool {
        other.last_timestamp.wrapping_sub(self.last_timestamp) & Timestamp::MAX.value() > Timestamp::MAX.value() / 2
    }

    /// The last packet is taken to last as long as the one before.
    fn get_duration(&self) -> Duration {
        convert_ticks(self.points.last().map_or(0, |(_, ticks)| ticks + self.step_ticks))
    }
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

#[derive(Default)]
pub struct SeekPoints {
    /// The offsets and times from which a player can start, the first being the file's start. Both increase.
    pub starts: Vec<(u64, Duration)>,
    /// The ascending offsets at which the timestamps step backward, as between concatenated recordings.
    pub restart_offsets: Vec<u64>,
}

/// The result is empty unless the file has video with marked key frames.
pub fn list_seek_points(file: &mut (impl Read + Seek), size_bytes: u64) -> std::io::Result<SeekPoints> {
    let videos = read_timelines(file, size_bytes)?.into_values().filter(|timeline| timeline.is_video);
    let Timeline { seek_points: mut points, restart_offsets, .. } =
        videos.max_by_key(|timeline| timeline.points.len()).unwrap_or_default();
    if !points.is_empty() {
        points.insert(0, (0, 0));
    }
    points.dedup_by(|next, previous| next.0 == previous.0 || next.1 == previous.1);
    let starts = points.into_iter().map(|(offset, ticks)| (offset, convert_ticks(ticks))).collect();
    Ok(SeekPoints { starts, restart_offsets })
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

/// A file without two timestamps has no playback.
pub(crate) fn read_media(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    geometry: Geometry,
) -> Result<Media, MediaError> {
    check_last_packet(file, size_bytes)?;
    let (timelines, empty) = (read_timelines(file, size_bytes)?, Timeline::default());
    let timeline =
        timelines.values().max_by_key(|timeline| (timeline.is_video, timeline.points.len())).unwrap_or(&empty);
    let is_last_frame_whole = timeline.is_last_packet_stuffed || timeline.has_confirmed_end(&timelines);
    let (duration, is_audio_only) = (timeline.get_duration(), !timeline.is_video && !timeline.points.is_empty());
    if duration.is_zero() || duration > MAX_DURATION {
        let is_still_with_audio = is_last_frame_whole
            && timelines.values().any(|other| !other.get_duration().is_zero() && other.has_later_timestamp(timeline));
        // A longer file without a timestamp can be scrambled.
        let has_no_samples =
            duration.is_zero() && !is_still_with_audio && (!timeline.points.is_empty() || size_bytes < MAX_TABLE_BYTES);
        return Ok(Media { has_no_samples, is_audio_only, ..MediaType::MpegTs.into() });
    }
    let (mut order, mut start) = (ReadOrder::new(size_bytes), 0);
    let ends = timeline.points.iter().skip(1).map(|&(offset, _)| offset).chain([size_bytes]);
    for (&(_, ticks), end) in timeline.points.iter().zip(ends) {
        let time = convert_ticks(ticks).saturating_sub(MAX_STREAM_SKEW);
        let is_analyzed = time <= ANALYSIS_DURATION && start < ANALYSIS_BYTES;
        order.record_samples(start..end, |_| if is_analyzed { Duration::ZERO } else { time });
        start = end;
    }
    order.record_header(size_bytes.saturating_sub(DURATION_PROBE_BYTES)..size_bytes, Duration::ZERO);
    Ok(Media {
        playback: Some(order.build_playback(geometry, duration).0),
        // Some multiplexers pad the payload instead.
        has_unconfirmed_end: !is_last_frame_whole && 2 * timeline.stuffed_packet_count > timeline.points.len(),
        is_audio_only,
        ..MediaType::MpegTs.into()
    })
}

/// The keys are packet IDs. Bytes between packets are skipped.
fn read_timelines(file: &mut (impl Read + Seek), size_bytes: u64) -> std::io::Result<BTreeMap<u16, Timeline>> {
    let prefix_bytes = find_prefix_bytes(&read_range(file, 0..size_bytes.min(SIGNATURE_BYTES))?).unwrap_or(0) as u64;
    file.seek(SeekFrom::Start(prefix_bytes))?;
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file);
    let (mut timelines, mut offset, mut bytes) = (BTreeMap::<_, Timeline>::new(), prefix_bytes, [0; Packet::SIZE]);
    let (mut table_offset, mut previous_pid) = (0, None);
    while offset + Packet::SIZE as u64 <= size_bytes {
        reader.read_exact(&mut bytes[..1])?;
        if !Packet::is_sync_byte(bytes[0]) {
            offset += 1;
            continue;
        }
        reader.read_exact(&mut bytes[1..])?;
        let packet = Packet::new(&bytes);
        if packet.pid() == mpeg2ts_reader::psi::pat::PAT_PID && packet.payload_unit_start_indicator() {
            table_offset = offset - prefix_bytes;
        }
        if let Some(payload) = packet.payload_unit_start_indicator().then(|| packet.payload()).flatten()
            && let Some(timestamp) = read_decode_time(payload)
        {
            let timeline = timelines.entry(packet.pid().into()).or_default();
            if timeline.points.is_empty() {
                timeline.counter.first = packet.continuity_counter().count().into();
            }
            timeline.is_video = is_video_pes(payload);
            let is_restart = timeline.add_timestamp(offset, timestamp.value());
            if packet.adaptation_field().is_some_and(|field| field.random_access_indicator()) {
                timeline.seek_points.extend(timeline.points.last().map(|&(_, ticks)| (table_offset, ticks)));
                timeline.restart_offsets.extend(is_restart.then_some(table_offset));
            }
        }
        if let Some(timeline) = timelines.get_mut(&packet.pid().into())
            && let Some(payload) = packet.payload()
        {
            if packet.payload_unit_start_indicator() {
                timeline.missing_pes_bytes = read_pes_size(payload);
            } else {
                timeline.is_interleaved |= previous_pid != Some(packet.pid());
            }
            timeline.missing_pes_bytes = timeline.missing_pes_bytes.and_then(|count| count.checked_sub(payload.len()));
            (timeline.last_packet_offset, previous_pid) = (offset, Some(packet.pid()));
            timeline.counter.next = (u32::from(packet.continuity_counter().count()) + 1) % COUNTER_MODULUS;
            timeline.is_last_packet_stuffed = has_stuffing(&bytes);
            timeline.stuffed_packet_count += usize::from(timeline.is_last_packet_stuffed);
        }
        // A prefix can have the value of a sync byte.
        reader.seek_relative(prefix_bytes as i64)?;
        offset += Packet::SIZE as u64 + prefix_bytes;
    }
    Ok(timelines)
}

/// `payload` starts with a PES header that has a timestamp.
fn is_video_pes(payload: &[u8]) -> bool {
    let frame = payload.get(9 + usize::from(payload[8])..).unwrap_or_default();
    let has_video_start_code = frame.starts_with(VC2_START_CODE) || frame.starts_with(&PES_START_CODE);
    matches!(payload[3], 0xe0..=0xef) || (payload[3] == EXTENDED_STREAM_ID && has_video_start_code)
}

/// Returns the bytes of the PES packet that starts in `payload`. Video need not state them.
fn read_pes_size(payload: &[u8]) -> Option<usize> {
    let &[_, high, low] = payload.strip_prefix(&PES_START_CODE)?.first_chunk()?;
    let length = usize::from(u16::from_be_bytes([high, low]));
    (length != 0).then_some(PES_PREFIX_BYTES + length)
}

fn read_decode_time(payload: &[u8]) -> Option<Timestamp> {
    // The parser would log a warning for each table.
    payload.strip_prefix(&PES_START_CODE)?;
    let PesContents::Parsed(contents) = PesHeader::from_bytes(payload)?.contents() else { return None };
    match contents?.pts_dts().ok()? {
        PtsDts::PtsOnly(timestamp) | PtsDts::Both { dts: timestamp, .. } => timestamp.ok(),
        PtsDts::None | PtsDts::Invalid => None,
    }
}
