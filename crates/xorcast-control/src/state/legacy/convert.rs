//! Converts the state of format version 4 to the current one. This is the only legacy module that follows current types.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xorcast_api::get_phone_group_id;

use super::version4;
use crate::state::VenueState;
use crate::{decode_stored, encode_stored};

/// Converts by the names of fields and variants. A field that `T` lacks is dropped, and one that `value` lacks needs a
/// serde default. Remove the variants that `T` lacks from `value` first.
fn transcode_value<T: DeserializeOwned>(value: impl Serialize) -> T {
    decode_stored(&encode_stored(&value)).expect("the current type reads its value of format version 4")
}

pub fn convert_state(mut state: version4::State) -> VenueState {
    // An allocation that the download limit has kept from its optimum is replaced like a top-up.
    state.allocation.update.is_top_up |= state.allocation.update.allocation.unallocated_millionths > 0;
    state.write_revisions.by_target.retain(|target, _| !matches!(target, version4::Target::Revocation { .. }));
    let mut converted = VenueState {
        command_level: Default::default(),
        retention: Default::default(),
        issued_tokens: Default::default(),
        phase: transcode_value(state.phase),
        first_live_content: transcode_value(state.first_live_content),
        is_peering_enabled: transcode_value(state.is_peering_enabled),
        seats: transcode_value(state.seats),
        seat_channels: Default::default(),
        revoked_token_ids: transcode_value(state.revoked_token_ids),
        catalog: transcode_value(state.catalog),
        allocation: transcode_value(state.allocation),
        phones: transcode_value(state.phones),
        open_requests: transcode_value(state.open_requests),
        expired_requests: transcode_value(state.expired_requests),
        reservations: Default::default(),
        origin_ledger: transcode_value(state.origin_ledger),
        channel_ledger: Default::default(),
        arrivals: transcode_value(state.arrivals),
        placement_revision: transcode_value(state.placement_revision),
        changed_phones: transcode_value(state.changed_phones),
        write_revisions: transcode_value(state.write_revisions),
        applied_writes: transcode_value(state.applied_writes),
        staged_parts: transcode_value(state.staged_parts),
        config: transcode_value(state.config),
        totals: transcode_value(state.totals),
        origin_health: transcode_value(state.origin_health),
        operations: transcode_value(state.operations),
        restoration: transcode_value(state.restoration),
        attendance: transcode_value(state.attendance),
        first_reopening_at: transcode_value(state.first_reopening_at),
        min_admitted_deadline: transcode_value(state.min_admitted_deadline),
    };
    // Release 0.3.0 recorded no takedown, but only a takedown leaves a clip without a current version.
    for clip in converted.catalog.clips.values_mut().filter(|clip| clip.current.is_none()) {
        clip.taken_down_version = clip.version_count;
    }
    let revoked_ids = &converted.revoked_token_ids;
    let ids_with_groups = revoked_ids.iter().copied().filter(|&id| revoked_ids.contains(&get_phone_group_id(id)));
    converted.suspend_renewal_for(&Vec::from_iter(ids_with_groups));
    converted
}
