//! The samples that a `moof` box describes.

use std::collections::BTreeMap;

use mp4_atom::{Tfdt, Tfhd, Trex, Trun, TrunEntry, TrunSamples};

use super::Mp4Error;
use super::boxes::Container;
use super::recorder::SampleRecorder;
use super::track::{FragmentRun, SampleRun, Track};

/// The bit `sample_is_non_sync_sample` of a sample's flags.
const NON_SYNC_FLAG: u32 = 1 << 16;
/// Sample groups, subsamples and auxiliary information.
const ANNOTATION_KINDS: [&[u8; 4]; 5] = [b"sbgp", b"sgpd", b"csgp", b"subs", b"saiz"];

/// Appends the samples of the `moof` box at `moof_offset` to `tracks`. Both maps have track IDs as keys.
pub(super) fn read_fragment(
    moof: &Container,
    moof_offset: u64,
    tracks: &mut BTreeMap<u32, Track>,
    defaults: &BTreeMap<u32, Trex>,
    recorder: &mut SampleRecorder,
) -> Result<(), Mp4Error> {
    let mut offset = moof_offset;
    for traf in moof.list_containers(b"traf") {
        let traf = traf?;
        let header: Tfhd = traf.require_box()?;
        let id = header.track_id;
        let (Some(track), Some(defaults)) = (tracks.get_mut(&id), defaults.get(&id)) else {
            return Err(Mp4Error::InvalidTrack { id, cause: "a fragment, but no description in the moov box" });
        };
        track.has_fragment_annotations |=
            traf.children.iter().any(|&(kind, _)| ANNOTATION_KINDS.contains(&&kind.into()));
        if let Ok(Some(Tfdt { base_media_decode_time })) = traf.find_box() {
            track.set_decode_time(base_media_decode_time);
        }
        let default_flags = header.default_sample_flags.unwrap_or(defaults.default_sample_flags);
        let description_index = header.sample_description_index.unwrap_or(defaults.default_sample_description_index);
        let base_offset =
            header.base_data_offset.unwrap_or(if header.default_base_is_moof { moof_offset } else { offset });
        offset = base_offset;
        for trun in traf.list_boxes::<Trun>() {
            let Trun { data_offset, samples } = trun?;
            offset = data_offset.map_or(offset, |data_offset| base_offset.wrapping_add_signed(data_offset.into()));
            let entries = match samples {
                TrunSamples::Inherited { count, first_flags } => vec![
                    (count.min(1), TrunEntry { flags: first_flags, ..TrunEntry::default() }),
                    (count.saturating_sub(1), TrunEntry::default()),
                ],
                TrunSamples::Explicit(entries) => entries.into_iter().map(|entry| (1, entry)).collect(),
            };
            for (count, entry) in entries.into_iter().filter(|&(count, _)| count > 0) {
                let run = SampleRun {
                    offset,
                    count,
                    sample_bytes: entry.size.or(header.default_sample_size).unwrap_or(defaults.default_sample_size),
                    sample_ticks: (entry.duration.or(header.default_sample_duration))
                        .unwrap_or(defaults.default_sample_duration),
                    composition_offset: entry.cts.unwrap_or(0),
                };
                offset = track.append_samples(run, recorder)?;
                let is_sync = entry.flags.unwrap_or(default_flags) & NON_SYNC_FLAG == 0;
                track.fragment_runs.push(FragmentRun { samples: run, is_sync, description_index });
            }
        }
    }
    Ok(())
}
