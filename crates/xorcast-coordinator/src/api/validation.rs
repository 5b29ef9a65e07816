//! Applies the checks of `xorcast-validation` to a publication or an update, with the facts that an origin has read.
//!
//! The checks compare with the catalog before the commit. A write that changes one of the clips meanwhile makes the
//! commit fail with a conflict, after which the client repeats the request.

use std::collections::HashMap;

use axum::http::{HeaderMap, StatusCode};
use xorcast_api::{
    ALLOW_SHORTER_HEADER, ALLOW_TYPE_CHANGE_HEADER, Clip, ClipDetails, ErrorCode, KnownClipIds, Overrides,
};
use xorcast_coding::hash_encoding;
use xorcast_control::Command;
use xorcast_origin_client::{Inspection, InspectionQuery, inspect_files};
use xorcast_proto::{ClipError, Manifest, MediaType};
use xorcast_validation::{ClipChange, FileSummary, ValidationError, check_poster};

use super::error::HttpError;
use super::stored_files::{build_origin_client, create_missing_file_error, list_changed_clips};
use crate::context::Context;

/// Gives each of `clip_ids` the spelling of the stored or taken-down clip that it names.
pub fn resolve_clip_ids<'a>(context: &Context, clip_ids: impl Iterator<Item = &'a mut String>) {
    let stored_ids = context.venue.read_state().list_known_clip_ids();
    let mut known_ids = KnownClipIds::new(stored_ids);
    clip_ids.for_each(|clip_id| known_ids.resolve_id(clip_id));
}

pub async fn check_posters(command: &Command) -> Result<(), HttpError> {
    let clips = list_changed_clips(command).into_iter();
    let posters =
        Vec::from_iter(clips.filter_map(|(clip_id, _, details)| Some((clip_id.clone(), details.poster.clone()?))));
    let task = tokio::task::spawn_blocking(move || {
        posters
            .iter()
            .try_for_each(|(clip_id, poster)| check_poster(poster).map_err(|cause| reject_clip(clip_id, cause)))
    });
    task.await.map_err(HttpError::for_unavailable_service)?
}

/// The files of one clip that need a comparison. An origin has refused a damaged file at its upload, so a new clip
/// without a low rendition needs none.
struct NewFiles<'a> {
    clip_id: &'a str,
    current: Option<Clip>,
    /// The original and the low rendition, each with the type that its name suggests.
    files: [Option<(&'a Manifest, Option<MediaType>)>; 2],
}

/// `command` has all parts of its batch.
pub async fn validate_files(context: &Context, command: &Command, headers: &HeaderMap) -> Result<(), HttpError> {
    let is_set = |name| headers.get(name).is_some_and(|value| value == "true");
    let overrides = Overrides {
        allows_shorter: is_set(ALLOW_SHORTER_HEADER),
        allows_type_change: is_set(ALLOW_TYPE_CHANGE_HEADER),
    };
    reject_equivalent_ids(context, command)?;
    let select_files = |(clip_id, original, details): (_, Option<_>, _)| {
        select_new_files(context, clip_id, original.map(|signed: &xorcast_proto::Signed<_>| &signed.payload), details)
    };
    let mut clips = Vec::from_iter(list_changed_clips(command).into_iter().filter_map(select_files));
    // With both overrides, no fact can refuse an original, so its publication does not wait for an origin.
    clips.retain(|NewFiles { files: [_, low], .. }| low.is_some() || overrides != Overrides::ALL);
    let files = clips.iter().flat_map(|clip| clip.files.into_iter().flatten());
    let queries = files.map(|(manifest, named_type)| InspectionQuery::new(&hash_encoding(manifest), named_type));
    let mut inspections = inspect_at_origins(context, queries.collect()).await?.into_iter();
    let mut changes = Vec::new();
    for NewFiles { clip_id, current, files } in clips {
        let mut summarize_file = |(manifest, named_type): (&Manifest, Option<MediaType>)| match inspections.next() {
            Some(Inspection::Facts(facts)) => Ok(FileSummary {
                name: "the uploaded file".to_owned(),
                clip_hash: manifest.clip_hash,
                size_bytes: manifest.size_bytes,
                named_type: named_type.unwrap_or_default(),
                duration: manifest.playback.as_ref().map(|playback| playback.duration),
                facts,
                member_truncation: None,
            }),
            Some(Inspection::Invalid(cause)) => Err(reject_clip(clip_id, cause)),
            Some(Inspection::Missing) | None => Err(create_missing_file_error(clip_id)),
        };
        let [original, low_rendition] = files.map(|file| file.map(&mut summarize_file).transpose());
        let (original, low_rendition) = (original?, low_rendition?);
        // Only the editor's command builds archives, and it knows their playlists.
        let has_hls_variants = low_rendition.as_ref().is_some_and(|low| low.facts.media_type == MediaType::HlsPlaylist);
        changes.push((clip_id, ClipChange { current, original, low_rendition, has_hls_variants, overrides }));
    }
    let needed = changes.iter().filter(|(_, change)| change.needs_stored_facts());
    let stored_clips = Vec::from_iter(needed.filter_map(|(_, change)| change.current.as_ref()));
    let queries = stored_clips.iter().copied().map(InspectionQuery::for_clip).collect();
    let stored_ids = stored_clips.iter().map(|clip| clip.clip_id.as_str());
    let inspections: HashMap<_, _> = stored_ids.zip(inspect_at_origins(context, queries).await?).collect();
    changes.iter().try_for_each(|(clip_id, change)| {
        let result = change.validate(inspections.get(clip_id).and_then(Inspection::get_facts));
        result.map(drop).map_err(|cause| convert_error(clip_id, cause))
    })
}

/// Leaves out the files that the clip has already.
fn select_new_files<'a>(
    context: &Context,
    clip_id: &'a String,
    original: Option<&'a Manifest>,
    details: &'a ClipDetails,
) -> Option<NewFiles<'a>> {
    let current = {
        let state = context.venue.read_state();
        state.get_published_version(clip_id).map(|version| state.describe_version(clip_id, version))
    };
    let is_new = |file: &Manifest, stored: Option<&Clip>| stored.is_none_or(|clip| clip.clip_hash != file.clip_hash);
    let original = original.filter(|file| is_new(file, current.as_ref()));
    let stored_low = current.as_ref().filter(|_| original.is_none()).and_then(|clip| clip.low_rendition.as_deref());
    let low = details
        .low_rendition
        .as_ref()
        .filter(|low| !details.keeps_low_file && is_new(&low.manifest.payload, stored_low));
    let files = [
        original.map(|manifest| (manifest, details.named_type.or(details.media_type))),
        low.map(|low| (&low.manifest.payload, Some(low.media_type))),
    ];
    (low.is_some() || (original.is_some() && current.is_some())).then_some(NewFiles { clip_id, current, files })
}

/// The parts of a batch are resolved separately, so two of them can spell one new ID in different ways.
fn reject_equivalent_ids(context: &Context, command: &Command) -> Result<(), HttpError> {
    let clips = list_changed_clips(command);
    let mut resolved_ids = Vec::from_iter(clips.iter().map(|(clip_id, ..)| (*clip_id).clone()));
    resolve_clip_ids(context, resolved_ids.iter_mut());
    let respelled = clips.iter().zip(&resolved_ids).find(|((clip_id, ..), resolved_id)| clip_id != resolved_id);
    respelled.map_or(Ok(()), |(_, clip_id)| Err(reject_clip(clip_id, ClipError::DuplicateId)))
}

async fn inspect_at_origins(context: &Context, queries: Vec<InspectionQuery>) -> Result<Vec<Inspection>, HttpError> {
    if queries.is_empty() {
        return Ok(Vec::new());
    }
    let (client, addresses) = build_origin_client(context)?;
    inspect_files(&client, &addresses, &queries).await.map_err(HttpError::for_unavailable_service)
}

fn reject_clip(clip_id: &str, cause: impl std::fmt::Display) -> HttpError {
    HttpError::for_invalid_input(format!("clip {clip_id:?}: {cause}"))
}

fn convert_error(clip_id: &str, cause: ValidationError) -> HttpError {
    let (code, header) = match cause {
        ValidationError::Shorter { .. } => (ErrorCode::ShorterReplacement, ALLOW_SHORTER_HEADER),
        ValidationError::TypeChange { .. } => (ErrorCode::TypeChange, ALLOW_TYPE_CHANGE_HEADER),
        _ => return reject_clip(clip_id, cause),
    };
    let message = format!("clip {clip_id:?}: {cause} (the header `{header}: true`)");
    HttpError::new(StatusCode::UNPROCESSABLE_ENTITY, message).with_code(code)
}
