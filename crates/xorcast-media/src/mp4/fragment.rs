//! The samples that a `moof` box describes.

use std::collections::BTreeMap;

use mp4_atom::{Tfhd, Trex, Trun, TrunEntry, TrunSamples};

use super::boxes::Container;
use super::track::{SampleRun, Track};
use super::{Mp4Error, SampleRecorder};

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
        let base_offset =
            header.base_data_offset.unwrap_or(if header.default_base_is_moof { moof_offset } else { offset });
        offset = base_offset;
        for trun in traf.list_boxes::<Trun>() {
            let Trun { data_offset, samples } = trun?;
            offset = data_offset.map_or(offset, |data_offset| base_offset.wrapping_add_signed(data_offset.into()));
            let (count, entries) = match samples {
                TrunSamples::Inherited { count, .. } => (count, vec![TrunEntry::default()]),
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
            }
        }
    }
    Ok(())
}
