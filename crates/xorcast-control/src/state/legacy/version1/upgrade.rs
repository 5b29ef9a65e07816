//! Converts the state to format version 2, as release 0.2.0 did. A field that version 1 lacks gets its initial value.

use std::collections::BTreeMap;

use super::types::{Clip, OpenRequest, State, Version};
use crate::state::legacy::version2 as next;

impl From<State> for next::State {
    fn from(state: State) -> Self {
        // The last version of a clip has its last weight, unless it has been purged.
        let weights: BTreeMap<_, _> =
            state.versions.values().map(|entry| (&entry.clip_id, entry.forecast_weight)).collect();
        let convert_clip = |(clip_id, Clip { version_count, current }): (String, _)| {
            let forecast_weight = weights.get(&clip_id).copied();
            (clip_id, next::Clip { version_count, forecast_weight, current, ..Default::default() })
        };
        let clips = state.clips.into_iter().map(convert_clip).collect();
        // The request keeps its version from being purged, and has no claim on the origin.
        let convert_request =
            |(id, OpenRequest { content, deadline, .. })| (id, next::OpenRequest { content, deadline, booking: None });
        Self {
            phase: state.phase,
            first_live_content: state.next_content,
            peering: state.peering,
            seats: state.seats,
            revoked_token_ids: state.revoked_token_ids,
            catalog: next::Catalog {
                clips,
                versions: state.versions.into_values().map(convert_version).collect(),
                free_slots: state.free_slots,
                next_content: state.next_content,
                revision: state.catalog_revision,
                weight_sum: state.weight_sum,
            },
            allocation: state.allocation,
            phones: state.phones,
            open_requests: state.open_requests.into_iter().map(convert_request).collect(),
            placement_changes: state.placement_changes,
            write_revisions: state.write_revisions,
            ..Self::default()
        }
    }
}

fn convert_version(entry: Version) -> (u32, next::Version) {
    let Version { clip_id, content, version, manifest: (base, signature), slot, forecast_weight, is_retired } = entry;
    let manifest = next::SignedManifest { base, playback: None, signature };
    let (rendition, media_type) = (next::Rendition::Original, next::OPAQUE_TYPE);
    let entry =
        next::Version { clip_id, content, version, rendition, media_type, manifest, slot, forecast_weight, is_retired };
    (content, entry)
}
