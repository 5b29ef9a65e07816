//! A track's timeline, and the samples that its tables in `moov` describe.

use std::io::{Read, Seek};
use std::ops::Range;
use std::time::Duration;

use mp4_atom::{Atom, Co64, Ctts, Elst, FourCC, Hdlr, Mdhd, Stco, Stsc, Stsz, StszSamples, Stts, Tkhd};

use super::Mp4Error;
use super::boxes::Container;
use super::nal_units::find_interruption;
use super::recorder::SampleRecorder;
use crate::{MAX_PADDING_BYTES, MediaError};

/// Formats in which no sample consists of zeros, as uncompressed silence or black does. Each group is a list of prefixes.
const COMPRESSED_FORMATS: [&str; 4] = [
    // Video for delivery.
    "avc hvc1 hev1 dvh dva vvc1 av01 vp0 mp4v s263 h263 SVQ encv",
    // ProRes, Motion JPEG and JPEG 2000, PNG, DNxHD, CineForm, DV and AVC-Intra.
    "apc ap4 apr jpeg mjp png AVd CFHD dvc dvp dv5 ai1 ai5",
    // MPEG-1 and MPEG-2, with XDCAM, HDV and IMX.
    "m1v m2v xd hdv mx",
    // Audio.
    "mp4a .mp3 Opus fLaC alac ac-3 ec-3 enca",
];
const NAL_FORMATS: [&[u8; 4]; 4] = [b"avc1", b"avc3", b"hvc1", b"hev1"];

pub(super) struct Track {
    pub(super) id: u32,
    pub(super) handler: [u8; 4],
    /// Ticks per second.
    pub(super) timescale: u32,
    /// Ticks by which the edit list moves a sample earlier, at most.
    edit_shift: u64,
    /// The empty edits before the first sample.
    pub(super) start_delay: Duration,
    /// The sum of the edits, if the track has any.
    edited_duration: Option<Duration>,
    /// The sum of the durations of the samples so far, in ticks.
    pub(super) decode_time: u64,
    /// The decode time that the file states for the first sample, in ticks.
    pub(super) first_decode_time: u64,
    pub(super) fragment_runs: Vec<FragmentRun>,
    /// A fragment says more about its samples than `fragment_runs` holds.
    pub(super) has_fragment_annotations: bool,
    is_compressed: bool,
    /// The samples are unencrypted H.264 or HEVC.
    has_nal_units: bool,
    /// If `is_compressed`, the bytes of each run of samples that has any, and the size of one sample.
    compressed_runs: Vec<(Range<u64>, u64)>,
}

#[derive(Clone, Copy)]
pub(super) struct FragmentRun {
    pub(super) samples: SampleRun,
    pub(super) is_sync: bool,
    pub(super) description_index: u32,
}

/// Samples of equal size and duration that are adjacent in the file and in time.
#[derive(Clone, Copy)]
pub(super) struct SampleRun {
    pub(super) offset: u64,
    pub(super) count: u32,
    pub(super) sample_bytes: u32,
    pub(super) sample_ticks: u32,
    /// The lowest composition offset. A negative one presents a sample before its decode time.
    pub(super) composition_offset: i64,
}

impl Track {
    pub(super) fn parse(
        trak: &Container,
        movie_timescale: u32,
        recorder: &mut SampleRecorder,
    ) -> Result<Self, Mp4Error> {
        let (id, mdia) = (trak.require_box::<Tkhd>()?.track_id, trak.require_container(b"mdia")?);
        let timescale = mdia.require_box::<Mdhd>()?.timescale;
        if timescale == 0 || movie_timescale == 0 {
            return Err(Mp4Error::InvalidTrack { id, cause: "a timescale of 0" });
        }
        let stbl = mdia.require_container(b"minf")?.require_container(b"stbl")?;
        let mut track = Self {
            id,
            handler: read_handler(trak).unwrap_or_default(),
            timescale,
            edit_shift: 0,
            start_delay: Duration::ZERO,
            edited_duration: None,
            decode_time: 0,
            first_decode_time: 0,
            fragment_runs: Vec::new(),
            has_fragment_annotations: false,
            is_compressed: read_format(&stbl).is_some_and(is_compressed_format),
            has_nal_units: read_format(&stbl).is_some_and(|format| NAL_FORMATS.iter().any(|name| format == &name[..])),
            compressed_runs: Vec::new(),
        };
        if let Some(edts) = trak.list_containers(b"edts").next() {
            // Players ignore an edit list that they cannot read.
            track.apply_edits(&edts.and_then(|edts| edts.require_box()).unwrap_or_default(), movie_timescale);
        }
        track.read_sample_tables(&stbl, recorder)?;
        Ok(track)
    }

    pub(super) fn is_video_or_audio(&self) -> bool {
        matches!(&self.handler, b"vide" | b"soun")
    }

    /// An edit list describes only the samples in `moov`, so it does not limit a track that `is_fragmented`.
    pub(super) fn get_duration(&self, is_fragmented: bool) -> Duration {
        let media_duration = convert_ticks(self.decode_time, self.timescale);
        self.edited_duration.filter(|_| !is_fragmented && self.decode_time > 0).unwrap_or(media_duration)
    }

    /// Records when a player reads `run`, and returns the offset of its end.
    pub(super) fn append_samples(&mut self, run: SampleRun, recorder: &mut SampleRecorder) -> Result<u64, Mp4Error> {
        let end = run.offset.saturating_add(u64::from(run.count) * u64::from(run.sample_bytes));
        let shift = self.edit_shift.saturating_add(run.composition_offset.min(0).unsigned_abs());
        // ffmpeg reads the chapter titles and the time code when it opens a file.
        let is_read_at_open = matches!(&self.handler, b"text" | b"tmcd");
        recorder.record_samples(self.id, run.offset..end, |offset| {
            if is_read_at_open {
                return Duration::MAX;
            }
            let elapsed_ticks = offset / u64::from(run.sample_bytes) * u64::from(run.sample_ticks);
            let ticks = self.decode_time.saturating_add(elapsed_ticks).saturating_sub(shift);
            convert_ticks(ticks, self.timescale)
        })?;
        if is_read_at_open {
            recorder.order.record_header(run.offset..end, Duration::ZERO);
        }
        self.decode_time = self.decode_time.saturating_add(u64::from(run.count) * u64::from(run.sample_ticks));
        if self.is_compressed && end > run.offset {
            self.compressed_runs.push((run.offset..end, run.sample_bytes.into()));
        }
        Ok(end)
    }

    pub(super) fn has_compressed_samples(&self) -> bool {
        !self.compressed_runs.is_empty()
    }

    /// Detects an unfinished copy into a preallocated file. An encoder can pad a sample's end with zeros, but not its start.
    pub(super) fn check_zeroed_samples(&self, zero_runs: &[Range<u64>]) -> Result<(), Mp4Error> {
        for (samples, sample_bytes) in self.compressed_runs.iter().cloned() {
            let later_runs = &zero_runs[zero_runs.partition_point(|zeros| zeros.end <= samples.start)..];
            for zeros in later_runs.iter().take_while(|zeros| zeros.start < samples.end) {
                let offset = samples.start + zeros.start.saturating_sub(samples.start).next_multiple_of(sample_bytes);
                if offset + sample_bytes.min(MAX_PADDING_BYTES) <= zeros.end.min(samples.end) {
                    return Err(Mp4Error::ZeroedSamples { id: self.id, offset });
                }
            }
        }
        Ok(())
    }

    /// Detects zeros that are too few for [`Self::check_zeroed_samples`], or within one sample.
    pub(super) fn check_nal_units(
        &self,
        file: &mut (impl Read + Seek),
        zero_runs: &[Range<u64>],
    ) -> Result<(), MediaError> {
        for (samples, sample_bytes) in self.compressed_runs.iter().filter(|_| self.has_nal_units) {
            let mut next_start = samples.start;
            while let Some(zeros) = zero_runs.get(zero_runs.partition_point(|zeros| zeros.end <= next_start))
                && zeros.start.max(next_start) < samples.end
            {
                let start = next_start + zeros.start.saturating_sub(next_start) / sample_bytes * sample_bytes;
                next_start = start + sample_bytes;
                if let Some(offset) = find_interruption(file, start..next_start, zero_runs)? {
                    return Err(Mp4Error::ZeroedSamples { id: self.id, offset }.into());
                }
            }
        }
        Ok(())
    }

    /// Applies the decode time that a fragment states. After a gap, such as dropped frames, the last sample lasts longer.
    pub(super) fn set_decode_time(&mut self, ticks: u64) {
        if self.decode_time == 0 {
            self.first_decode_time = ticks;
        }
        let decode_time = ticks.saturating_sub(self.first_decode_time);
        let Some(last) = self.fragment_runs.last_mut().filter(|_| decode_time != self.decode_time) else { return };
        let last_ticks = i128::from(last.samples.sample_ticks) + i128::from(decode_time) - i128::from(self.decode_time);
        let Ok(sample_ticks) = u32::try_from(last_ticks) else { return };
        last.samples.count -= 1;
        let offset = last.samples.offset + u64::from(last.samples.count) * u64::from(last.samples.sample_bytes);
        let extended = FragmentRun { samples: SampleRun { offset, count: 1, sample_ticks, ..last.samples }, ..*last };
        self.fragment_runs.pop_if(|last| last.samples.count == 0);
        self.fragment_runs.push(extended);
        self.decode_time = decode_time;
    }

    fn apply_edits(&mut self, edits: &Elst, movie_timescale: u32) {
        let mut movie_ticks = 0_u64;
        // A delay at the start is ignored, so that the first segment holds the start of every track.
        let mut presented_ticks = 0_u64;
        for edit in &edits.entries {
            if let Some(media_time) = edit.media_time {
                if presented_ticks == 0 {
                    self.start_delay = convert_ticks(movie_ticks, movie_timescale);
                }
                let start_ticks =
                    u128::from(presented_ticks) * u128::from(self.timescale) / u128::from(movie_timescale);
                self.edit_shift = self.edit_shift.max(u128::from(media_time).saturating_sub(start_ticks) as u64);
                presented_ticks = presented_ticks.saturating_add(edit.segment_duration);
            }
            movie_ticks = movie_ticks.saturating_add(edit.segment_duration);
        }
        self.edited_duration = (presented_ticks > 0).then(|| convert_ticks(movie_ticks, movie_timescale));
    }

    /// Returns pairs of a count and a size. The parser lacks the compact table `stz2`.
    fn read_sample_sizes(&self, stbl: &Container) -> Result<Vec<(u32, u32)>, Mp4Error> {
        let sizes = match stbl.list_bodies(FourCC::new(b"stz2")).next() {
            Some(body) => {
                parse_compact_sizes(body).ok_or(Mp4Error::InvalidTrack { id: self.id, cause: "an invalid stz2 box" })?
            }
            None => match stbl.require_box::<Stsz>()?.samples {
                StszSamples::Identical { count, size } => return Ok(vec![(count, size)]),
                StszSamples::Different { sizes } => sizes,
            },
        };
        Ok(sizes.into_iter().map(|size| (1, size)).collect())
    }

    fn read_sample_tables(&mut self, stbl: &Container, recorder: &mut SampleRecorder) -> Result<(), Mp4Error> {
        let chunk_offsets = read_chunk_offsets(stbl)?;
        let (chunks, durations) = (stbl.require_box::<Stsc>()?.entries, stbl.require_box::<Stts>()?.entries);
        let composition_offsets = stbl.find_box::<Ctts>()?.unwrap_or_default().entries;
        let composition_offset = composition_offsets.iter().map(|entry| entry.sample_offset).min().unwrap_or(0);
        let mut sizes = RunLengths::new(self.read_sample_sizes(stbl)?);
        let mut durations = RunLengths::new(durations.iter().map(|run| (run.sample_count, run.sample_delta)).collect());
        let mut chunks = chunks.iter().peekable();
        let mut samples_per_chunk = 0;
        for (chunk_number, mut offset) in (1..).zip(chunk_offsets) {
            while let Some(entry) = chunks.next_if(|entry| entry.first_chunk <= chunk_number) {
                samples_per_chunk = entry.samples_per_chunk;
            }
            let mut remaining_count = samples_per_chunk;
            while remaining_count > 0
                && let Some((size_count, sample_bytes)) = sizes.peek_run()
            {
                // Players accept a table of durations that is too short.
                let (duration_count, sample_ticks) = durations.peek_run().unwrap_or((u32::MAX, 0));
                let count = remaining_count.min(size_count).min(duration_count);
                let run = SampleRun { offset, count, sample_bytes, sample_ticks, composition_offset };
                offset = self.append_samples(run, recorder)?;
                sizes.consume_values(count);
                durations.consume_values(count);
                remaining_count -= count;
            }
        }
        match sizes.peek_run() {
            Some(_) => Err(Mp4Error::InvalidTrack { id: self.id, cause: "samples that are in no chunk" }),
            None => Ok(()),
        }
    }
}

pub(super) fn read_chunk_offsets(stbl: &Container) -> Result<Vec<u64>, Mp4Error> {
    Ok(match stbl.find_box::<Co64>()? {
        Some(table) => table.entries,
        None => stbl.require_box::<Stco>()?.entries.into_iter().map(u64::from).collect(),
    })
}

/// Returns the format of a track's first sample description.
pub(super) fn read_format<'a>(stbl: &Container<'a>) -> Option<&'a [u8]> {
    stbl.list_bodies(FourCC::new(b"stsd")).next()?.get(12..16)
}

fn is_compressed_format(format: &[u8]) -> bool {
    COMPRESSED_FORMATS.iter().flat_map(|group| group.split(' ')).any(|prefix| format.starts_with(prefix.as_bytes()))
}

/// Returns a track's kind. The rest of the `hdlr` box is a name, whose encoding varies.
pub(super) fn read_handler(trak: &Container) -> Option<[u8; 4]> {
    trak.require_container(b"mdia").ok()?.list_bodies(Hdlr::KIND).find_map(|body| body.get(8..12)?.try_into().ok())
}

/// The body has the bits per size at byte 7, then the sample count and the sizes.
fn parse_compact_sizes(body: &[u8]) -> Option<Vec<u32>> {
    let (count, table) = body.get(8..)?.split_first_chunk()?;
    let mut sizes: Vec<u32> = match body[7] {
        4 => table.iter().flat_map(|byte| [byte >> 4, byte & 0xf]).map(u32::from).collect(),
        8 => table.iter().copied().map(u32::from).collect(),
        16 => table.as_chunks().0.iter().map(|&size| u16::from_be_bytes(size).into()).collect(),
        _ => return None,
    };
    let count = u32::from_be_bytes(*count) as usize;
    sizes.truncate(count);
    (sizes.len() == count).then_some(sizes)
}

/// A run-length encoded table: pairs of a count and a value, last first.
struct RunLengths(Vec<(u32, u32)>);

impl RunLengths {
    fn new(mut runs: Vec<(u32, u32)>) -> Self {
        runs.retain(|&(count, _)| count > 0);
        runs.reverse();
        Self(runs)
    }

    fn peek_run(&self) -> Option<(u32, u32)> {
        self.0.last().copied()
    }

    /// `count` must not exceed that of the next run.
    fn consume_values(&mut self, count: u32) {
        self.0.pop_if(|run| {
            run.0 -= count;
            run.0 == 0
        });
    }
}

pub(super) fn convert_ticks(ticks: u64, timescale: u32) -> Duration {
    Duration::from_secs(ticks) / timescale
}
