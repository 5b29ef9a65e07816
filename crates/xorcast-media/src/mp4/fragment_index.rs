//! Adds the `sidx` boxes that a fragmented file lacks. Without them, a player reads every `moof` box before it starts.
//!
//! ffmpeg, which is Chromium's demuxer too, skips a fragment without a reference, and seeks to the last reference that
//! starts at the target time or earlier. So every fragment has one, but those between two sync samples have the time of
//! the later one, and are never a target (journal/mp4-layout.md).

use std::collections::BTreeMap;
use std::ops::Range;

use mp4_atom::{Encode, SegmentReference, Sidx};

use super::fragment::Fragment;
use super::track::Track;

const EMPTY_BOX: &[u8] = b"\0\0\0\x08free";

/// Replaces `range` of a file with `bytes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edit {
    pub range: Range<u64>,
    pub bytes: Vec<u8>,
}

/// Returns the edits in file order, or `None` if a `sidx` box cannot describe the file. They change no sample.
pub(super) fn plan_index(tracks: &BTreeMap<u32, Track>, fragments: &[Fragment], size_bytes: u64) -> Option<Vec<Edit>> {
    let position = fragments.first()?.prefix_start;
    let main_id = tracks.values().find(|track| track.handler == *b"vide").or(tracks.values().next())?.id;
    // Without `tfdt` boxes, ffmpeg takes the decode times from the index, so every fragment must be a target.
    let has_stated_times =
        fragments.iter().flat_map(|fragment| fragment.spans.values()).all(|span| span.has_stated_time);
    let mut main_spans = fragments.iter().filter_map(|fragment| fragment.spans.get(&main_id));
    let is_indexable = (has_stated_times || main_spans.all(|span| span.sync_ticks == Some(span.ticks.start)))
        && fragments.len() <= u16::MAX.into()
        && tracks.values().all(|track| track.table_samples_end <= position)
        && fragments
            .iter()
            .all(|fragment| fragment.samples.start > fragment.offset && fragment.samples.end <= fragment.end);
    if !is_indexable {
        return None;
    }
    // After media data, ffmpeg stops at the first `sidx` box that reaches the end of the file. With this trailer, only
    // the last box does.
    let trailer = if tracks.values().any(|track| track.table_samples_end > 0) { EMPTY_BOX } else { &[] };
    let mut index_bytes = Vec::new();
    // A box states its distance from the fragments, so the last one is encoded first.
    for track in tracks.values().rev() {
        let Some(times) = list_reference_times(fragments, track.id, has_stated_times.then_some(main_id)) else {
            continue;
        };
        let trailer_bytes = if index_bytes.is_empty() { trailer.len() as u64 } else { 0 };
        let build_reference = |(index, fragment): (usize, &Fragment)| {
            let referenced_bytes =
                fragment.end - fragment.offset + if index + 1 == fragments.len() { trailer_bytes } else { 0 };
            Some(SegmentReference {
                reference_type: false,
                referenced_size: i32::try_from(referenced_bytes).ok()? as u32,
                subsegment_duration: times[index + 1].checked_sub(times[index])?.try_into().ok()?,
                starts_with_sap: false,
                sap_type: 0,
                sap_delta_time: 0,
            })
        };
        let references = fragments.iter().enumerate().map(build_reference).collect::<Option<_>>()?;
        let (reference_id, timescale, first_offset) = (track.id, track.timescale, index_bytes.len() as u64);
        let mut bytes = Vec::new();
        Sidx { reference_id, timescale, earliest_presentation_time: times[0], first_offset, references }
            .encode(&mut bytes)
            .ok()?;
        index_bytes.splice(..0, bytes);
    }
    // ffmpeg reads a fragment twice after a seek unless it directly follows the previous one, so the boxes between go.
    let mut new_offset = position + index_bytes.len() as u64;
    let (mut edits, mut end) = (vec![Edit { range: position..position, bytes: index_bytes }], position);
    for fragment in fragments {
        edits.extend((end < fragment.offset).then(|| Edit { range: end..fragment.offset, bytes: Vec::new() }));
        for &(field_offset, base_offset) in &fragment.base_offsets {
            let base_offset = base_offset.checked_add(new_offset)?.checked_sub(fragment.offset)?;
            edits.push(Edit { range: field_offset..field_offset + 8, bytes: base_offset.to_be_bytes().into() });
        }
        (end, new_offset) = (fragment.end, new_offset + fragment.end - fragment.offset);
    }
    edits.push(Edit { range: end..size_bytes, bytes: trailer.into() });
    Some(edits)
}

/// Returns a time of track `id` for each fragment, and then the track's end; `None` if no fragment has the track.
/// Its targets are its first fragments from each sync sample of track `main_id` on, or without that track all of them.
fn list_reference_times(fragments: &[Fragment], id: u32, main_id: Option<u32>) -> Option<Vec<u64>> {
    let end_ticks = fragments.iter().rev().find_map(|fragment| fragment.spans.get(&id))?.ticks.end;
    let (mut times, mut needs_target) = (Vec::new(), true);
    for (index, Fragment { spans, .. }) in fragments.iter().enumerate() {
        needs_target |= main_id.is_none_or(|main_id| spans.get(&main_id).is_some_and(|span| span.sync_ticks.is_some()));
        if let Some(span) = spans.get(&id).filter(|_| needs_target) {
            let sync_ticks = span.sync_ticks.filter(|_| span.has_stated_time);
            times.resize(index + 1, sync_ticks.unwrap_or(span.ticks.start));
            needs_target = false;
        }
    }
    times.resize(fragments.len() + 1, end_ticks);
    Some(times)
}
