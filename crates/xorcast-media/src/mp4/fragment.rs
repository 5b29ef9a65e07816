//! The samples that a `moof` box describes.

use std::collections::BTreeMap;
use std::ops::Range;

use mp4_atom::{Atom, Tfdt, Tfhd, Trex, Trun, TrunEntry, TrunSamples};

use super::Mp4Error;
use super::boxes::Container;
use super::recorder::SampleRecorder;
use super::track::{SampleRun, Track};

/// The bit `sample_is_non_sync_sample` of a sample's flags.
const NON_SYNC_FLAG: u32 = 1 << 16;
/// In the body of a `tfhd` box, the flags and the track ID precede `base_data_offset`.
const BASE_OFFSET_POSITION: u64 = 8;

/// What an index needs to know of a `moof` box.
pub(super) struct Fragment {
    /// The start of the dispensable boxes that precede it.
    pub(super) prefix_start: u64,
    pub(super) offset: u64,
    /// The end of its media data, before any dispensable boxes.
    pub(super) end: u64,
    /// The smallest range that holds its samples.
    pub(super) samples: Range<u64>,
    /// By track ID.
    pub(super) spans: BTreeMap<u32, Span>,
    /// The position in the file and the value of each `base_data_offset` field.
    pub(super) base_offsets: Vec<(u64, u64)>,
}

/// The decode times of one track's samples in a fragment.
pub(super) struct Span {
    pub(super) ticks: Range<u64>,
    /// That of the first sync sample.
    pub(super) sync_ticks: Option<u64>,
    /// Without a `tfdt` box, a player takes the fragment's start time from the index.
    pub(super) has_stated_time: bool,
}

/// Appends the samples of a `moof` box to `tracks`. `head` is the range of its header. Both maps have track IDs as keys.
pub(super) fn read_fragment(
    moof: &Container,
    head: Range<u64>,
    tracks: &mut BTreeMap<u32, Track>,
    defaults: &BTreeMap<u32, Trex>,
    recorder: &mut SampleRecorder,
) -> Result<Fragment, Mp4Error> {
    let mut fragment = Fragment {
        prefix_start: head.start,
        offset: head.start,
        end: head.end,
        samples: Range { start: u64::MAX, end: 0 },
        spans: BTreeMap::new(),
        base_offsets: Vec::new(),
    };
    let mut offset = head.start;
    for traf in moof.list_containers(b"traf") {
        let traf = traf?;
        let header: Tfhd = traf.require_box()?;
        let id = header.track_id;
        let (Some(track), Some(defaults)) = (tracks.get_mut(&id), defaults.get(&id)) else {
            return Err(Mp4Error::InvalidTrack { id, cause: "a fragment, but no description in the moov box" });
        };
        if let Some((body, base_offset)) = traf.list_bodies(Tfhd::KIND).next().zip(header.base_data_offset) {
            fragment.base_offsets.push((head.end + moof.locate_descendant(body) + BASE_OFFSET_POSITION, base_offset));
        }
        let stated_ticks = traf.find_box::<Tfdt>()?.map(|time| time.base_media_decode_time);
        let start_ticks = stated_ticks.unwrap_or(track.decode_time);
        let span = Span { ticks: start_ticks..start_ticks, sync_ticks: None, has_stated_time: stated_ticks.is_some() };
        let span = fragment.spans.entry(id).or_insert(span);
        let base_offset =
            header.base_data_offset.unwrap_or(if header.default_base_is_moof { head.start } else { offset });
        let default_flags = header.default_sample_flags.unwrap_or(defaults.default_sample_flags);
        offset = base_offset;
        for trun in traf.list_boxes::<Trun>() {
            let Trun { data_offset, samples } = trun?;
            offset = data_offset.map_or(offset, |data_offset| base_offset.wrapping_add_signed(data_offset.into()));
            fragment.samples.start = fragment.samples.start.min(offset);
            let (count, entries) = match samples {
                TrunSamples::Inherited { count, first_flags } => {
                    (count, vec![TrunEntry { flags: first_flags, ..TrunEntry::default() }])
                }
                TrunSamples::Explicit(entries) => (1, entries),
            };
            for entry in entries {
                let run = SampleRun {
                    offset,
                    count,
                    sample_bytes: entry.size.or(header.default_sample_size).unwrap_or(defaults.default_sample_size),
                    sample_ticks: (entry.duration.or(header.default_sample_duration))
                        .unwrap_or(defaults.default_sample_duration),
                    composition_offset: entry.cts.unwrap_or(0),
                };
                offset = track.append_samples(run, recorder)?;
                fragment.samples.end = fragment.samples.end.max(offset);
                if entry.flags.unwrap_or(default_flags) & NON_SYNC_FLAG == 0 {
                    span.sync_ticks.get_or_insert(span.ticks.end);
                }
                span.ticks.end = span.ticks.end.saturating_add(u64::from(count) * u64::from(run.sample_ticks));
            }
        }
    }
    Ok(fragment)
}
