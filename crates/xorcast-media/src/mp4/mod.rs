//! Walks the top-level boxes of an MP4 or MOV file, and records when a player reads each part.

mod boxes;
mod defragment;
mod error;
mod fragment;
mod nal_units;
mod recorder;
mod sample_table;
mod segment;
mod track;

use std::collections::BTreeMap;
use std::io::{Read, Seek};
use std::time::Duration;

use boxes::{Container, decode_box};
pub use defragment::Edit;
pub use error::{MAX_INDEX_BOX_BYTES, Mp4Error};
use fragment::read_fragment;
use mp4_atom::{Atom, Decode, FourCC, Header, Mdat, Mehd, Mfra, Moof, Moov, Mvhd, Sidx, Trex};
use recorder::SampleRecorder;
pub(crate) use segment::{check_segment_boxes, summarize_fragments};
use track::{Track, convert_ticks, read_handler};
use xorcast_proto::{Geometry, MediaType};

use crate::read_order::ReadOrder;
use crate::zero_runs::list_zero_runs_from;
use crate::{MAX_DURATION, MAX_PADDING_BYTES, Media, MediaError, read_range};

const MAX_HEADER_BYTES: u64 = 16;
/// A start is slow if the first segment has more than these bytes, and more than the `moov` box with the samples of
/// this playback time.
const SMALL_SEGMENT_BYTES: u64 = 256 << 10;
const SLOW_START_DURATION: Duration = Duration::from_secs(6);
/// A track that starts this much later than the movie delays the start, which no layout can change.
const MAX_TRACK_DELAY: Duration = Duration::from_secs(1);
/// Edit lists and composition offsets make a stated duration differ from that of the samples by up to this.
const DURATION_TOLERANCE: Duration = Duration::from_millis(500);
/// Chromium cannot decode cover art, so it analyzes 5 MB of samples before it plays. The rest allows for its buffers.
const COVER_ANALYSIS_BYTES: u64 = 5_500_000;
/// Boxes that only fill space. Players seek past them.
const PADDING_KINDS: [FourCC; 3] = [FourCC::new(b"free"), FourCC::new(b"skip"), FourCC::new(b"wide")];

#[derive(Clone, Copy)]
struct TopLevelBox {
    kind: FourCC,
    start: u64,
    body_start: u64,
    end: u64,
}

/// The bytes that may follow the last box.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trailer {
    None,
    /// Anything else can be a damaged fragment.
    Zeros,
    /// Some cameras append data to a complete movie.
    Any,
}

#[derive(Default)]
struct Movie {
    tracks: BTreeMap<u32, Track>,
    /// Present for each track of a fragmented file.
    fragment_defaults: BTreeMap<u32, Trex>,
    /// `None` if it is unknown, or covers only the samples in `moov`.
    stated_duration: Option<Duration>,
    has_cover_art: bool,
}

impl Movie {
    fn parse(moov: &Container, recorder: &mut SampleRecorder) -> Result<Self, Mp4Error> {
        let (mut movie, Mvhd { timescale, duration: mut stated_ticks, .. }) = (Self::default(), moov.require_box()?);
        for trak in moov.list_containers(b"trak") {
            let trak = trak?;
            match Track::parse(&trak, timescale, recorder) {
                Ok(track) => _ = movie.tracks.insert(track.id, track),
                // Players ignore a camera's metadata track that they cannot read.
                Err(Mp4Error::MissingBox { .. } | Mp4Error::InvalidBox { .. } | Mp4Error::InvalidTrack { .. })
                    if read_handler(&trak).is_some_and(|handler| !matches!(&handler, b"vide" | b"soun")) => {}
                Err(error) => return Err(error),
            }
        }
        for mvex in moov.list_containers(b"mvex") {
            let mvex = mvex?;
            stated_ticks = mvex.find_box::<Mehd>().ok().flatten().map_or(stated_ticks, |mehd| mehd.fragment_duration);
            for defaults in mvex.list_boxes::<Trex>() {
                let defaults = defaults?;
                movie.fragment_defaults.insert(defaults.track_id, defaults);
            }
        }
        // A field with all bits set means unknown.
        if timescale > 0 && ![u32::MAX.into(), u64::MAX].contains(&stated_ticks) {
            let known_duration = movie.get_duration_of_all_tracks().saturating_add(movie.get_longest_delay());
            movie.stated_duration = Some(convert_ticks(stated_ticks, timescale))
                .filter(|stated| stated.saturating_sub(known_duration) > DURATION_TOLERANCE);
        }
        let mut user_data = moov.list_bodies(FourCC::new(b"udta"));
        movie.has_cover_art = user_data.any(|body| body.windows(4).any(|kind| kind == b"covr"));
        Ok(movie)
    }

    /// From the first sample of video or audio to the end of the last. Time codes and subtitles do not count.
    fn get_duration(&self) -> Duration {
        self.get_end_time() - self.get_start_offset()
    }

    /// The headers state this duration.
    fn get_duration_of_all_tracks(&self) -> Duration {
        self.find_latest_end(self.tracks.values()) - self.get_start_offset()
    }

    fn get_end_time(&self) -> Duration {
        let has_media = self.tracks.values().any(Track::is_video_or_audio);
        self.find_latest_end(self.tracks.values().filter(|track| track.is_video_or_audio() || !has_media))
    }

    fn find_latest_end<'a>(&self, tracks: impl Iterator<Item = &'a Track>) -> Duration {
        tracks.map(|track| track.get_duration(self.is_fragmented())).max().unwrap_or_default()
    }

    fn get_start_offset(&self) -> Duration {
        let tracks = self.tracks.values().filter(|track| track.is_video_or_audio() && track.decode_time > 0);
        let start = tracks.map(|track| track.start_delay).min();
        start.filter(|&start| start < self.get_end_time() && !self.is_fragmented()).unwrap_or_default()
    }

    fn get_longest_delay(&self) -> Duration {
        self.tracks.values().map(|track| track.start_delay).max().unwrap_or_default()
    }

    /// Returns whether the stated duration confirms that the fragments are complete.
    fn check_stated_duration(&self) -> Result<bool, Mp4Error> {
        let duration = self.get_duration_of_all_tracks();
        let (Some(stated_duration), delay) = (self.stated_duration, self.get_longest_delay()) else { return Ok(false) };
        // An excerpt of a stream has the whole stream's header.
        let is_excerpt = self
            .tracks
            .values()
            .any(|track| convert_ticks(track.first_decode_time, track.timescale) > DURATION_TOLERANCE);
        if !is_excerpt && stated_duration.saturating_sub(delay).saturating_sub(duration) > DURATION_TOLERANCE {
            let [stated_s, actual_s] = [stated_duration, duration].map(|duration| duration.as_secs_f64());
            return Err(Mp4Error::MissingFragments { stated_s, actual_s });
        }
        Ok(stated_duration.abs_diff(duration) <= DURATION_TOLERANCE)
    }

    fn check_zeroed_samples(&self, file: &mut (impl Read + Seek), size_bytes: u64) -> Result<(), MediaError> {
        if self.tracks.values().any(Track::has_compressed_samples) {
            let mut zero_runs = list_zero_runs_from(file, size_bytes, nal_units::MIN_ZERO_RUN_BYTES)?;
            self.tracks.values().try_for_each(|track| track.check_nal_units(file, &zero_runs))?;
            zero_runs.retain(|zeros| zeros.end - zeros.start >= MAX_PADDING_BYTES);
            self.tracks.values().try_for_each(|track| track.check_zeroed_samples(&zero_runs))?;
        }
        Ok(())
    }

    fn is_fragmented(&self) -> bool {
        !self.fragment_defaults.is_empty()
    }

    fn has_handler(&self, handler: &[u8; 4]) -> bool {
        self.tracks.values().any(|track| track.handler == *handler)
    }
}

pub(crate) fn read_movie(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    media_type: MediaType,
    geometry: Geometry,
) -> Result<Media, MediaError> {
    let order = ReadOrder::new(size_bytes);
    let mut recorder = SampleRecorder { order, size_bytes, sample_bytes: 0, earliest_time: Duration::MAX };
    let mut movie: Option<Movie> = None;
    // A player that opens the file reads every box but the media data. Only an index of all fragments stops it early.
    let (mut position, mut indexed_range, mut box_time) = (0, 0..0, Duration::ZERO);
    let (mut moov_offset, mut moov_body, mut has_unindexed_fragment) = (0, Vec::new(), false);
    let (mut has_trailer, mut has_global_index, mut media_start) = (false, false, size_bytes);
    while position < size_bytes {
        let trailer = match &movie {
            Some(movie) if !movie.is_fragmented() => Trailer::Any,
            _ if recorder.sample_bytes > 0 => Trailer::Zeros,
            _ => Trailer::None,
        };
        let current = read_header(file, position, size_bytes, trailer)?;
        let TopLevelBox { kind, start, body_start, end } = current;
        match (kind, &mut movie) {
            (Moov::KIND, None) => {
                (moov_offset, moov_body) = (start, read_body(file, current)?);
                let moov = Container::parse(kind, &moov_body)?;
                // Old QuickTime files compress their tables. They play, but their layout stays unknown.
                if moov.list_bodies(FourCC::new(b"cmov")).next().is_some() {
                    return Ok(media_type.into());
                }
                movie = Some(Movie::parse(&moov, &mut recorder)?);
            }
            (Moof::KIND, Some(Movie { tracks, fragment_defaults, .. })) => {
                let body = read_body(file, current)?;
                recorder.earliest_time = Duration::MAX;
                let moof = Container::parse(kind, &body)?;
                read_fragment(&moof, start, tracks, fragment_defaults, &mut recorder)?;
                has_unindexed_fragment |= !indexed_range.contains(&start);
                box_time = if recorder.earliest_time == Duration::MAX { box_time } else { recorder.earliest_time };
            }
            (Sidx::KIND, Some(_)) => {
                let index: Sidx = decode_box(&read_body(file, current)?)?;
                let index_end = find_index_end(&index, end, size_bytes)?;
                let is_complete = index_end == size_bytes
                    || read_header(file, index_end, size_bytes, Trailer::None)
                        .is_ok_and(|next| next.kind == Mfra::KIND);
                if is_complete && indexed_range.is_empty() {
                    // An index of one fragment can be the first of several.
                    (indexed_range, has_global_index) = (end..index_end, index.references.len() > 1);
                } else if index_end < size_bytes {
                    // ffmpeg looks for the size of an `mfra` box in the last bytes.
                    recorder.order.record_header(size_bytes - 4..size_bytes, Duration::ZERO);
                }
            }
            (Mfra::KIND, _) => has_trailer = true,
            (Mdat::KIND, _) => media_start = media_start.min(start),
            _ => {}
        }
        let is_skipped = kind == Mdat::KIND || PADDING_KINDS.contains(&kind);
        let time = if indexed_range.contains(&start) { box_time } else { Duration::ZERO };
        recorder.order.record_header(start..if is_skipped { body_start } else { end }, time);
        position = end;
    }
    let movie = match (movie, media_type) {
        (None, MediaType::Mp4Segment) => return Ok(media_type.into()),
        (movie, _) => movie.ok_or(Mp4Error::MissingMovie)?,
    };
    movie.check_zeroed_samples(file, size_bytes)?;
    let is_audio_only = movie.has_handler(b"soun") && !movie.has_handler(b"vide");
    let media_type = match media_type {
        MediaType::QuickTime => media_type,
        _ if is_audio_only => MediaType::Mp4Audio,
        _ => MediaType::Mp4,
    };
    match movie.get_duration() {
        // An initialization segment has its samples in other files.
        _ if recorder.sample_bytes == 0 && !movie.is_fragmented() => Err(Mp4Error::NoSamples.into()),
        Duration::ZERO => Ok(Media { has_no_samples: movie.is_fragmented(), is_audio_only, ..media_type.into() }),
        duration if duration > MAX_DURATION => Err(Mp4Error::TooLong(duration).into()),
        duration => {
            let is_end_marked = has_trailer || (has_global_index && !has_unindexed_fragment);
            let has_proven_end = !movie.is_fragmented() || is_end_marked || movie.check_stated_duration()?;
            if movie.has_cover_art {
                let analyzed_range = media_start..size_bytes.min(media_start + COVER_ANALYSIS_BYTES);
                recorder.order.record_header(analyzed_range, Duration::ZERO);
            }
            let early_bytes = moov_body.len() as u64 + recorder.order.count_sample_bytes(SLOW_START_DURATION);
            let (playback, is_in_file_order) = recorder.order.build_playback(geometry, duration);
            let first_bytes = u64::from(playback.segments[0].source_piece_count - 1) * geometry.piece_bytes();
            let is_first_segment_large = first_bytes > SMALL_SEGMENT_BYTES.max(early_bytes);
            let moov = Container::parse(Moov::KIND, &moov_body)?;
            let plan_edits = || defragment::plan_edits(&moov, moov_offset, &movie.tracks, size_bytes);
            Ok(Media {
                index_edits: has_unindexed_fragment.then(plan_edits).flatten(),
                media_type,
                has_proven_end,
                has_no_samples: false,
                is_audio_only,
                start_offset: movie.get_start_offset(),
                frames_duration: None,
                has_open_picture_groups: false,
                playback: Some(playback),
                has_slow_start: (!is_in_file_order || is_first_segment_large)
                    && !movie.tracks.values().any(|track| track.start_delay > MAX_TRACK_DELAY),
            })
        }
    }
}

/// An `allowed` trailer counts as padding up to the end.
fn read_header(
    file: &mut (impl Read + Seek),
    start: u64,
    size_bytes: u64,
    allowed: Trailer,
) -> Result<TopLevelBox, MediaError> {
    let bytes = read_range(file, start..size_bytes.min(start + MAX_HEADER_BYTES))?;
    let mut rest = bytes.as_slice();
    let is_printable = |header: &Header| <[u8; 4]>::from(header.kind).iter().all(|&byte| byte >= b' ');
    let header = Header::decode(&mut rest).ok().filter(is_printable);
    let body_start = start + (bytes.len() - rest.len()) as u64;
    let trailer = TopLevelBox { kind: PADDING_KINDS[0], start, body_start: start + 1, end: size_bytes };
    let Some(Header { kind, size }) = header else {
        let is_padding = allowed == Trailer::Zeros
            && size_bytes - start < MAX_PADDING_BYTES
            && read_range(file, start..size_bytes)?.iter().all(|&byte| byte == 0)
            // The start of a box's size is zero too.
            && size_bytes - start >= 4;
        return if allowed == Trailer::Any || is_padding {
            Ok(trailer)
        } else {
            Err(Mp4Error::InvalidHeader(start).into())
        };
    };
    match size.map_or(size_bytes, |size| body_start.saturating_add(size as u64)) {
        end if end <= size_bytes => Ok(TopLevelBox { kind, start, body_start, end }),
        _ if allowed == Trailer::Any && kind != Mdat::KIND => Ok(trailer),
        end => Err(Mp4Error::BoxExceedsFile { kind, end, size_bytes }.into()),
    }
}

fn read_body(file: &mut (impl Read + Seek), current: TopLevelBox) -> Result<Vec<u8>, MediaError> {
    match current.end - current.start {
        size_bytes if size_bytes > MAX_INDEX_BOX_BYTES => {
            Err(Mp4Error::BoxTooLarge { kind: current.kind, size_bytes }.into())
        }
        _ => Ok(read_range(file, current.body_start..current.end)?),
    }
}

/// Returns the end of the fragments that `index` describes. `index_end` is the end of the box itself.
fn find_index_end(index: &Sidx, index_end: u64, size_bytes: u64) -> Result<u64, Mp4Error> {
    let fragment_bytes: u64 = index.references.iter().map(|reference| u64::from(reference.referenced_size)).sum();
    match index.first_offset.saturating_add(index_end + fragment_bytes) {
        end if end > size_bytes => Err(Mp4Error::IndexExceedsFile { end, size_bytes }),
        end => Ok(end),
    }
}

pub(crate) fn ignore_parse_error<T>(result: Result<Option<T>, MediaError>) -> Result<Option<T>, MediaError> {
    match result {
        Err(error @ (MediaError::Read(_) | MediaError::Mp4(Mp4Error::ZeroedSamples { .. }))) => Err(error),
        // `check_segment` decides what else is damage.
        result => Ok(result.ok().flatten()),
    }
}
