//! The layouts by which phones store pieces. A backup from before the first enrolment can have others, so origins
//! remember them. A frozen layout never changes, so all origins that know it agree.

use xorcast_api::RecordedAllocation;
use xorcast_coding::hash_encoding;
use xorcast_placement::ClipAllocation;

use super::VenueState;

impl VenueState {
    /// Lists none until a phone has enrolled.
    pub fn list_frozen_layouts(&self) -> impl Iterator<Item = RecordedAllocation> {
        let clips = if self.count_enrolled_phones() > 0 { &self.get_allocation().clips[..] } else { &[] };
        clips.iter().map(|clip| RecordedAllocation {
            layout: clip.layout,
            hash: clip.encoding_hash,
            millipiece_count: clip.millipiece_count,
        })
    }

    /// See [`crate::Command::AdoptLayouts`].
    pub(super) fn adopt_layouts(&mut self, layouts: impl Iterator<Item = RecordedAllocation>) {
        let mut has_changed = false;
        for RecordedAllocation { layout, hash, millipiece_count } in layouts {
            let version = self.get_version(layout.content);
            if self.count_enrolled_phones() > 0
                || version.is_none_or(|version| hash_encoding(&version.manifest.payload) != hash)
                || self.allocation.get_clip(layout.content).is_some_and(|clip| clip.layout == layout)
            {
                continue;
            }
            let clips = &mut self.allocation.update.allocation.clips;
            let index = *self.allocation.clip_indexes.entry(layout.content).or_insert_with(|| {
                clips.push(ClipAllocation { layout, encoding_hash: hash, millipiece_count });
                clips.len() as u32 - 1
            });
            (clips[index as usize].layout, has_changed) = (layout, true);
        }
        self.allocation.revision += u64::from(has_changed);
    }
}
