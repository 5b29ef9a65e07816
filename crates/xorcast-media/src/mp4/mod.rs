//! Walks the top-level boxes of an MP4 or MOV file, and records when a player reads each part.

mod boxes;
mod fragment;
mod track;

use std::collections::BTreeMap;
use std::io::{Read, Seek};
use std::ops::Range;
use std::time::Duration;

use boxes::{Container, decode_box};
use mp4_atom::{Atom, Decode, FourCC, Header, Mdat, Mfra, Moof, Moov, Mvhd, Sidx, Trex};
use track::Track;
use xorcast_proto::{Geometry, MediaType};

use crate::read_order::ReadOrder;
use crate::{Media, MediaError, read_range};

/// Limit on a `moov`, `moof` or `sidx` box, which is read into memory. An hour of video and audio needs about 4 MB.
pub const MAX_INDEX_BOX_BYTES: u64 = 64 << 20;
const MAX_HEADER_BYTES: u64 = 16;
/// A longer duration comes from a damaged table.
const MAX_DURATION: Duration = Duration::from_secs(1000 * 3600);
/// A start is slow if the first segment has more than these bytes, than 2% of the file, and than the bytes of this
/// playback time. The share allows for the `moov` box of a long file.
const SMALL_SEGMENT_BYTES: u64 = 256 << 10;
const SLOW_START_DURATION: Duration = Duration::from_secs(6);
/// Boxes that only fill space. Players seek past them.
const PADDING_KINDS: [FourCC; 3] = [FourCC::new(b"free"), FourCC::new(b"skip"), FourCC::new(b"wide")];

#[derive(Debug, thiserror::Error)]
pub enum Mp4Error {
    #[error("the {kind} box ends at byte {end}, but the file has {size_bytes} bytes")]
    BoxExceedsFile { kind: FourCC, end: u64, size_bytes: u64 },
    #[error("there is no valid box at byte {0}")]
    InvalidHeader(u64),
    #[error("it has no moov box, which describes the tracks")]
    MissingMovie,
    #[error("the {kind} box has {size_bytes} bytes; the limit is {MAX_INDEX_BOX_BYTES}")]
    BoxTooLarge { kind: FourCC, size_bytes: u64 },
    #[error("the {kind} box exceeds its {parent} box")]
    BoxExceedsParent { kind: FourCC, parent: FourCC },
    #[error("the {parent} box has no {kind} box")]
    MissingBox { kind: FourCC, parent: FourCC },
    #[error("the {kind} box is invalid ({cause})")]
    InvalidBox { kind: FourCC, cause: mp4_atom::Error },
    #[error("track {id} has {cause}")]
    InvalidTrack { id: u32, cause: &'static str },
    #[error("a sample of track {id} ends at byte {end}, but the file has {size_bytes} bytes")]
    SampleExceedsFile { id: u32, end: u64, size_bytes: u64 },
    #[error("the sidx box describes fragments up to byte {end}, but the file has {size_bytes} bytes")]
    IndexExceedsFile { end: u64, size_bytes: u64 },
    #[error("it has no samples")]
    NoSamples,
    #[error("its duration is {} s; the limit is {} s", .0.as_secs(), MAX_DURATION.as_secs())]
    TooLong(Duration),
}

#[derive(Clone, Copy)]
struct TopLevelBox {
    kind: FourCC,
    start: u64,
    body_start: u64,
    end: u64,
}

struct SampleRecorder {
    order: ReadOrder,
    size_bytes: u64,
    sample_bytes: u64,
    /// The earliest read time of a sample since the last reset.
    earliest_time: Duration,
}

impl SampleRecorder {
    /// See [`ReadOrder::record_samples`].
    fn record_samples(
        &mut self,
        id: u32,
        range: Range<u64>,
        get_time: impl Fn(u64) -> Duration,
    ) -> Result<(), Mp4Error> {
        if range.is_empty() {
            return Ok(());
        }
        if range.end > self.size_bytes {
            return Err(Mp4Error::SampleExceedsFile { id, end: range.end, size_bytes: self.size_bytes });
        }
        // Tracks may share samples. The limit bounds the work that a small table can cause.
        self.sample_bytes += range.end - range.start;
        if self.sample_bytes / 16 > self.size_bytes {
            return Err(Mp4Error::InvalidTrack { id, cause: "samples that overlap" });
        }
        self.earliest_time = self.earliest_time.min(get_time(0));
        self.order.record_samples(range, get_time);
        Ok(())
    }
}

#[derive(Default)]
struct Movie {
    tracks: BTreeMap<u32, Track>,
    /// Present for each track of a fragmented file.
    fragment_defaults: BTreeMap<u32, Trex>,
}

impl Movie {
    fn parse(moov: &Container, recorder: &mut SampleRecorder) -> Result<Self, Mp4Error> {
        let (mut movie, timescale) = (Self::default(), moov.require_box::<Mvhd>()?.timescale);
        for trak in moov.list_containers(b"trak") {
            let track = Track::parse(&trak?, timescale, recorder)?;
            movie.tracks.insert(track.id, track);
        }
        for mvex in moov.list_containers(b"mvex") {
            for defaults in mvex?.list_boxes::<Trex>() {
                let defaults = defaults?;
                movie.fragment_defaults.insert(defaults.track_id, defaults);
            }
        }
        Ok(movie)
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
    while position < size_bytes {
        let allows_trailer = movie.as_ref().is_some_and(|movie| !movie.is_fragmented());
        let current = read_header(file, position, size_bytes, allows_trailer)?;
        let TopLevelBox { kind, start, body_start, end } = current;
        match (kind, &mut movie) {
            (Moov::KIND, None) => {
                movie = Some(Movie::parse(&Container::parse(kind, &read_body(file, current)?)?, &mut recorder)?);
            }
            (Moof::KIND, Some(Movie { tracks, fragment_defaults })) => {
                let body = read_body(file, current)?;
                recorder.earliest_time = Duration::MAX;
                fragment::read_fragment(
                    &Container::parse(kind, &body)?,
                    start,
                    tracks,
                    fragment_defaults,
                    &mut recorder,
                )?;
                box_time = if recorder.earliest_time == Duration::MAX { box_time } else { recorder.earliest_time };
            }
            (Sidx::KIND, Some(_)) => {
                let index_end = find_index_end(&decode_box(&read_body(file, current)?)?, end, size_bytes)?;
                let is_complete = index_end == size_bytes
                    || read_header(file, index_end, size_bytes, false).is_ok_and(|next| next.kind == Mfra::KIND);
                if is_complete && indexed_range.is_empty() {
                    indexed_range = end..index_end;
                }
            }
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
    let media_type = match media_type {
        MediaType::QuickTime => media_type,
        _ if movie.has_handler(b"soun") && !movie.has_handler(b"vide") => MediaType::Mp4Audio,
        _ => MediaType::Mp4,
    };
    let durations = movie.tracks.values().map(|track| track.get_duration(movie.is_fragmented()));
    match durations.max().unwrap_or_default() {
        // An initialization segment has its samples in other files.
        _ if recorder.sample_bytes == 0 && !movie.is_fragmented() => Err(Mp4Error::NoSamples.into()),
        Duration::ZERO => Ok(media_type.into()),
        duration if duration > MAX_DURATION => Err(Mp4Error::TooLong(duration).into()),
        duration => {
            let (playback, is_in_file_order) = recorder.order.build_playback(geometry, duration);
            let first_bytes = u64::from(playback.segments[0].source_piece_count) * geometry.piece_bytes();
            let first_duration = duration.mul_f64(first_bytes.min(size_bytes) as f64 / size_bytes as f64);
            let is_first_segment_large =
                first_bytes > SMALL_SEGMENT_BYTES.max(size_bytes / 50) && first_duration > SLOW_START_DURATION;
            Ok(Media {
                media_type,
                playback: Some(playback),
                has_slow_start: !is_in_file_order || is_first_segment_large,
            })
        }
    }
}

/// With `allows_trailer`, bytes that are no box count as padding up to the end. Some cameras append such data.
fn read_header(
    file: &mut (impl Read + Seek),
    start: u64,
    size_bytes: u64,
    allows_trailer: bool,
) -> Result<TopLevelBox, MediaError> {
    let bytes = read_range(file, start..size_bytes.min(start + MAX_HEADER_BYTES))?;
    let mut rest = bytes.as_slice();
    let is_printable = |header: &Header| <[u8; 4]>::from(header.kind).iter().all(|&byte| byte >= b' ');
    let header = Header::decode(&mut rest).ok().filter(is_printable);
    let body_start = start + (bytes.len() - rest.len()) as u64;
    let trailer = TopLevelBox { kind: PADDING_KINDS[0], start, body_start: start + 1, end: size_bytes };
    let Some(Header { kind, size }) = header else {
        return if allows_trailer { Ok(trailer) } else { Err(Mp4Error::InvalidHeader(start).into()) };
    };
    match size.map_or(size_bytes, |size| body_start.saturating_add(size as u64)) {
        end if end <= size_bytes => Ok(TopLevelBox { kind, start, body_start, end }),
        _ if allows_trailer && kind != Mdat::KIND => Ok(trailer),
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
