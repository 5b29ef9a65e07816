//! Checks the top-level boxes of a CMAF segment or initialization section, and reads a segment's duration.

use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use mp4_atom::{Atom, FourCC, Mdat, Mfhd, Moof, Moov, Sidx};

use super::boxes::{Container, decode_box};
use super::fragment::read_fragment;
use super::recorder::SampleRecorder;
use super::{Movie, Mp4Error, Trailer, find_index_end, read_body, read_header};
use crate::mp4::ignore_parse_error;
use crate::segment_summary::Counter;
use crate::{MediaError, ReadOrder, SegmentRole, SegmentSummary};

pub(crate) fn check_segment_boxes(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    role: SegmentRole,
) -> Result<(), MediaError> {
    let (mut position, mut has_movie, mut has_media_data, mut needs_media_data) = (0, false, false, false);
    while position < size_bytes {
        let trailer = if has_media_data { Trailer::Zeros } else { Trailer::None };
        let current = read_header(file, position, size_bytes, trailer)?;
        match current.kind {
            Moov::KIND => has_movie = true,
            Moof::KIND => needs_media_data = true,
            Mdat::KIND => (has_media_data, needs_media_data) = (true, false),
            Sidx::KIND => _ = find_index_end(&decode_box(&read_body(file, current)?)?, current.end, size_bytes)?,
            _ => {}
        }
        position = current.end;
    }
    match role {
        SegmentRole::Initialization if !has_movie => Err(Mp4Error::MissingMovie.into()),
        SegmentRole::Media if !has_media_data => Err(Mp4Error::NoSamples.into()),
        _ if needs_media_data => Err(Mp4Error::MissingMediaData.into()),
        // A playlist uses such a file in byte ranges, which are not summarized.
        _ if has_movie && has_media_data => ignore_parse_error(summarize_fragments(file, size_bytes, None)).map(drop),
        _ => Ok(()),
    }
}

/// Returns `None` for a segment without video and audio. `initialization`, or else `file`, describes the tracks.
pub(crate) fn summarize_fragments<F: Read + Seek>(
    file: &mut F,
    size_bytes: u64,
    initialization: Option<&mut F>,
) -> Result<Option<SegmentSummary>, MediaError> {
    let order = ReadOrder::new(size_bytes);
    let mut recorder = SampleRecorder { order, size_bytes, sample_bytes: 0, earliest_time: Duration::MAX };
    let (mut movie, mut counter) = (Movie::default(), None::<Counter>);
    visit_containers(initialization.unwrap_or(file), Moov::KIND, |moov, _| {
        movie = Movie::parse(moov, &mut recorder)?;
        Ok(())
    })?;
    visit_containers(file, Moof::KIND, |moof, start| {
        let number = moof.require_box::<Mfhd>()?.sequence_number;
        counter =
            Some(Counter { first: counter.map_or(number, |counter| counter.first), next: number.wrapping_add(1) });
        read_fragment(moof, start, &mut movie.tracks, &movie.fragment_defaults, &mut recorder)
    })?;
    movie.check_zeroed_samples(file, size_bytes)?;
    let counter = counter.filter(|_| movie.has_handler(b"vide") || movie.has_handler(b"soun"));
    Ok(counter.map(|counter| SegmentSummary { counters: [(0, counter)].into(), ..movie.get_duration().into() }))
}

/// Calls `visit_container` with each top-level box of `kind`, and its offset.
fn visit_containers(
    file: &mut (impl Read + Seek),
    kind: FourCC,
    mut visit_container: impl FnMut(&Container, u64) -> Result<(), Mp4Error>,
) -> Result<(), MediaError> {
    let (mut position, size_bytes) = (0, file.seek(SeekFrom::End(0))?);
    while position < size_bytes {
        let current = read_header(file, position, size_bytes, Trailer::Zeros)?;
        if current.kind == kind {
            visit_container(&Container::parse(kind, &read_body(file, current)?)?, position)?;
        }
        position = current.end;
    }
    Ok(())
}
