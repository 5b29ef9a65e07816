//! Converts the state of format version 1 to the current one. A field that version 1 lacks gets its initial value.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xorcast_proto::wire::{decode_message, encode_message};
use xorcast_proto::{
    CellId, ContentId, Geometry, Manifest, MediaType, PhoneId, Rendition, RequestId, RequestSerial, Role, Signed,
    Timestamp,
};

use super::types as old;
use crate::ClipVersion;
use crate::state::allocation::{AllocationUpdate, CommittedAllocation};
use crate::state::catalog::{Catalog, ClipEntry, VersionEntry};
use crate::state::phones::{PhoneEntry, PhoneTable};
use crate::state::{OpenRequest, VenueState};

impl From<old::State> for VenueState {
    fn from(state: old::State) -> Self {
        // The last version of a clip has its last weight, unless it has been purged.
        let weights: BTreeMap<_, _> =
            state.versions.values().map(|entry| (&entry.clip_id, entry.forecast_weight)).collect();
        let convert_entry = |(clip_id, clip): (String, _)| {
            let entry = convert_clip(clip, weights.get(&clip_id).copied());
            (clip_id, entry)
        };
        let clips = state.clips.into_iter().map(convert_entry).collect();
        Self {
            phase: transcode_value(state.phase),
            first_live_content: ContentId(state.next_content),
            is_peering_enabled: state.peering == old::Peering::Enabled,
            seats: state.seats.into_iter().map(|(seat, cell)| (seat, CellId(cell))).collect(),
            revoked_token_ids: state.revoked_token_ids,
            catalog: Catalog {
                clips,
                versions: state.versions.into_values().map(convert_version).collect(),
                free_slots: state.free_slots,
                next_content: ContentId(state.next_content),
                revision: state.catalog_revision,
                weight_sum: state.weight_sum,
            },
            allocation: CommittedAllocation {
                revision: state.allocation_revision,
                update: convert_allocation(state.allocation_update),
                clip_indexes: transcode_value(state.allocation_indexes),
            },
            phones: PhoneTable {
                entries: state.phones.into_iter().map(|(id, phone)| (PhoneId(id), convert_phone(phone))).collect(),
                role_counts: transcode_value(state.role_counts),
                holder_counts: state.holder_counts,
            },
            open_requests: state.open_requests.into_iter().map(convert_request).collect(),
            placement_revision: state.placement_revision,
            changed_phones: state.changed_phones.into_iter().map(PhoneId).collect(),
            write_revisions: transcode_value((
                state.latest_write_revision,
                state.write_revisions,
                state.default_write_revision,
            )),
            ..Self::default()
        }
    }
}

/// Converts a value whose encoding has not changed. To append a field to its type, pass a tuple.
fn transcode_value<T: DeserializeOwned>(value: impl Serialize) -> T {
    decode_message(&encode_message(&value)).expect("the type has the encoding of format version 1")
}

fn convert_clip(clip: old::Clip, forecast_weight: Option<f64>) -> ClipEntry {
    ClipEntry {
        version_count: clip.version_count,
        forecast_weight,
        current: clip.current.map(ContentId),
        ..ClipEntry::default()
    }
}

fn convert_version(entry: old::Version) -> (ContentId, VersionEntry) {
    let old::Version { clip_id, version, manifest, slot, forecast_weight, is_retired, .. } = entry;
    let content = ContentId(entry.content);
    let version = ClipVersion {
        content,
        version,
        rendition: Rendition::Original,
        media_type: MediaType::Opaque,
        manifest: Arc::new(convert_manifest(manifest)),
    };
    (content, VersionEntry { clip_id, version, slot, forecast_weight, is_retired })
}

fn convert_manifest((manifest, signature): old::SignedManifest) -> Signed<Manifest> {
    let payload = Manifest {
        clip_hash: manifest.clip_hash,
        size_bytes: manifest.size_bytes,
        geometry: Geometry { symbol_bytes: manifest.symbol_bytes, stripe_count: manifest.stripe_count },
        source_piece_count: manifest.source_piece_count,
        code_piece_count: manifest.code_piece_count,
        stripe_hashes: manifest.stripe_hashes,
        playback: None,
    };
    Signed { payload, signature }
}

fn convert_allocation(update: old::AllocationUpdate) -> AllocationUpdate {
    let old::AllocationUpdate { allocation, base_revision, catalog_revision, is_top_up } = update;
    AllocationUpdate { allocation: transcode_value(allocation), base_revision, catalog_revision, is_top_up }
}

fn convert_phone(phone: old::Phone) -> PhoneEntry {
    PhoneEntry {
        ticket_cell: CellId(phone.ticket_cell),
        role: Role(phone.role),
        quota_bytes: phone.quota_bytes,
        report_sequence: phone.report_sequence,
        prefix_lengths: phone.prefix_lengths,
        retracted: phone.retracted,
    }
}

/// The request keeps its version from being purged, and has no claim on the origin.
fn convert_request(((phone, serial), request): (old::RequestId, old::OpenRequest)) -> (RequestId, OpenRequest) {
    let id = RequestId { phone: PhoneId(phone), serial: RequestSerial(serial) };
    (id, OpenRequest { content: ContentId(request.content), deadline: Timestamp(request.deadline), booking: None })
}
