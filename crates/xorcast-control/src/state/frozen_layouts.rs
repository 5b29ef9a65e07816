//! The layouts by which phones store pieces. A backup from before the first enrolment can have others, so origins
//! remember them. A frozen layout never changes, so all origins that know it agree.

use xorcast_api::FrozenLayout;
use xorcast_coding::hash_encoding;
use xorcast_placement::ClipAllocation;

use super::VenueState;

impl VenueState {
    /// Lists none until a phone has enrolled.
    pub fn list_frozen_layouts(&self) -> impl Iterator<Item = FrozenLayout> {
        let clips = if self.count_enrolled_phones() > 0 { &self.get_allocation().clips[..] } else { &[] };
        clips.iter().map(|clip| FrozenLayout { layout: clip.layout, hash: clip.encoding_hash })
    }

    /// See [`crate::Command::AdoptLayouts`].
    pub(super) fn adopt_layouts(&mut self, layouts: &[FrozenLayout]) {
        let mut has_changed = false;
        for &FrozenLayout { layout, hash } in layouts {
            let version = self.get_version(layout.content);
            if self.count_enrolled_phones() > 0
                || version.is_none_or(|version| hash_encoding(&version.manifest.payload) != hash)
                || self.allocation.get_clip(layout.content).is_some_and(|clip| clip.layout == layout)
            {
                continue;
            }
            let clips = &mut self.allocation.update.allocation.clips;
            let index = *self.allocation.clip_indexes.entry(layout.content).or_insert_with(|| {
                clips.push(ClipAllocation { layout, encoding_hash: hash, millipiece_count: 0 });
                clips.len() as u32 - 1
            });
            (clips[index as usize].layout, has_changed) = (layout, true);
        }
        self.allocation.revision += u64::from(has_changed);
    }
}
