//! Converts the state of format version 3.

use serde::de::DeserializeOwned;
use xorcast_proto::wire::decode_message;

use super::*;
use crate::state::legacy::common::{Peering, Phone};
use crate::state::legacy::{version2 as old, version3};

/// Converts a value whose encoding has not changed. To append a field to its type, pass a tuple.
fn transcode_value<T: DeserializeOwned>(value: impl Serialize) -> T {
    decode_message(&encode_message(&value)).expect("the type has the encoding of format version 3")
}

pub fn upgrade_state(version3::State { base: state, arrivals, totals, operations }: version3::State) -> State {
    let mut origin_ledger = OriginLedger::default();
    state.loads.into_values().for_each(|load| origin_ledger.record_load(convert_load(load)));
    // The empty list is the encoding of the empty map `rejected_targets`.
    let write_revisions: WriteRevisions = transcode_value((state.write_revisions, Vec::<()>::new()));
    State {
        phase: transcode_value(state.phase),
        first_live_content: ContentId(state.first_live_content),
        is_peering_enabled: state.peering == Peering::Enabled,
        seats: transcode_value(state.seats),
        revoked_token_ids: state.revoked_token_ids,
        catalog: convert_catalog(state.catalog),
        allocation: transcode_value(state.allocation),
        phones: PhoneTable {
            entries: state.phones.entries.into_iter().map(convert_phone).collect(),
            role_counts: transcode_value(state.phones.role_counts),
            holder_counts: state.phones.holder_counts,
        },
        open_requests: state.open_requests.into_iter().map(convert_request).collect(),
        expired_requests: Default::default(),
        origin_ledger,
        attendance: Default::default(),
        first_reopening_at: None,
        arrivals: transcode_value(arrivals),
        placement_revision: state.placement_changes.revision,
        changed_phones: transcode_value(state.placement_changes.phones),
        restoration: Restoration::for_upgrade(write_revisions.latest),
        write_revisions,
        applied_writes: Default::default(),
        staged_parts: Default::default(),
        config: StoredConfig { revision: state.config_revision, text: state.config_text },
        totals: transcode_value((totals, Timestamp::default())),
        origin_health: transcode_value(state.origin_health),
        operations: transcode_value(operations),
        min_admitted_deadline: Timestamp(0),
    }
}

fn convert_catalog(catalog: old::Catalog) -> Catalog {
    Catalog {
        clips: catalog.clips.into_iter().map(|(clip_id, clip)| (clip_id, convert_clip(clip))).collect(),
        versions: catalog.versions.into_values().map(convert_version).collect(),
        free_slots: catalog.free_slots,
        next_content: ContentId(catalog.next_content),
        min_version: 0,
        revision: catalog.revision,
        weight_sum: catalog.weight_sum,
    }
}

fn convert_clip(clip: old::Clip) -> ClipEntry {
    ClipEntry {
        version_count: clip.version_count,
        taken_down_version: 0,
        forecast_weight: clip.forecast_weight,
        current: clip.current.map(ContentId),
        publication_index: clip.current.unwrap_or(0),
        low_rendition: clip.low_rendition.map(ContentId),
        named_type: transcode_value(clip.named_type),
        title: clip.title,
        poster: transcode_value(clip.poster),
    }
}

fn convert_version(entry: old::Version) -> (ContentId, VersionEntry) {
    let old::Version { clip_id, slot, forecast_weight, is_retired, .. } = entry;
    let version = ClipVersion {
        content: ContentId(entry.content),
        version: entry.version,
        rendition: transcode_value(entry.rendition),
        media_type: transcode_value(entry.media_type),
        manifest: Arc::new(convert_manifest(entry.manifest)),
    };
    (version.content, VersionEntry { clip_id, version, slot, forecast_weight, is_retired })
}

/// The signature is not renewed, so the signed encoding of the result must not change.
fn convert_manifest(old::SignedManifest { base, playback, signature }: old::SignedManifest) -> Signed<Manifest> {
    let payload = Manifest {
        clip_hash: base.clip_hash,
        size_bytes: base.size_bytes,
        geometry: Geometry { symbol_bytes: base.symbol_bytes, stripe_count: base.stripe_count },
        source_piece_count: base.source_piece_count,
        code_piece_count: base.code_piece_count,
        stripe_hashes: base.stripe_hashes,
        playback: transcode_value(playback),
    };
    Signed { payload, signature }
}

fn convert_phone((id, phone): (u64, Phone)) -> (PhoneId, PhoneEntry) {
    let entry = PhoneEntry {
        ticket_cell: CellId(phone.ticket_cell),
        role: Role(phone.role),
        quota_bytes: phone.quota_bytes,
        report_sequence: phone.report_sequence,
        prefix_lengths: phone.prefix_lengths,
        retracted: phone.retracted,
    };
    (PhoneId(id), entry)
}

fn convert_request((id, request): ((u64, u64), old::OpenRequest)) -> (RequestId, OpenRequest) {
    let booking = request.booking.map(|old::Booking { load, limits }| Booking { load: convert_load(load), limits });
    let (content, deadline) = (ContentId(request.content), Timestamp(request.deadline));
    (transcode_value(id), OpenRequest { content, deadline, booking })
}

fn convert_load(load: old::Load) -> CellLoad {
    CellLoad {
        cell: CellId(load.cell),
        measured_at: Timestamp(load.measured_at),
        expires_at: Timestamp(load.expires_at),
        scenarios: load.scenarios.map(|(summed_rate, peak_rate)| ScenarioLoad { summed_rate, peak_rate }),
        moving_rate: load.moving_rate,
        largest_request_rate: load.largest_request_rate,
        occupied_bus_rate: load.occupied_bus_rate,
        sharer_count: load.sharer_count,
        has_failed: load.has_failed,
    }
}
