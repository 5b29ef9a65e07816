//! The editor's handlers.

use std::collections::BTreeMap;

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, Uri};
use axum::{Extension, Json};
use xorcast_api::{
    BatchPart, Clip, ClipDetails, ClipUpdate, Forecast, PUBLICATION_KEY_HEADER, Publication, SINGLE_COPY_HEADER,
};
use xorcast_coding::{hash_encoding, verify_manifest};
use xorcast_control::{Command, Response, WriteId};
use xorcast_net::Claims;
use xorcast_proto::{ContentId, MAX_CLIP_COUNT, Manifest, Playback, Signed};

use super::body::{BoundedList, MAX_LIST_LENGTH};
use super::committer::Committer;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state};
use super::stored_files::require_stored_files;
use super::validation::{check_posters, resolve_clip_ids, validate_files};
use crate::context::Context;

type ClipList<T> = Json<BoundedList<T, MAX_CLIP_COUNT>>;

pub async fn list_clips(State(context): ContextState) -> JsonResult<Vec<Clip>> {
    query_state(context, |_, state| state.list_clips()).await
}

pub async fn list_known_clip_ids(State(context): ContextState) -> JsonResult<Vec<String>> {
    query_state(context, |_, state| state.list_known_clip_ids()).await
}

pub async fn list_takedowns(State(context): ContextState) -> JsonResult<BTreeMap<String, u32>> {
    query_state(context, |_, state| state.list_takedowns()).await
}

pub async fn get_playback(
    State(context): ContextState,
    Path(content): Path<ContentId>,
) -> JsonResult<Option<Playback>> {
    let manifest = context.venue.read_state().get_version(content).map(|version| version.manifest.clone());
    Ok(Json(manifest.and_then(|manifest| manifest.payload.playback.clone())))
}

pub async fn is_publication_applied(
    State(context): ContextState,
    Extension(caller): Extension<Claims>,
    headers: HeaderMap,
) -> Json<bool> {
    Json(derive_publication_id(&caller, &headers).is_some_and(|id| context.venue.read_state().has_applied_write(id)))
}

fn derive_publication_id(caller: &Claims, headers: &HeaderMap) -> Option<WriteId> {
    let key = headers.get(PUBLICATION_KEY_HEADER)?;
    blake3::hash(format!("{} publication {key:?}", caller.id).as_bytes()).as_bytes().first_chunk().copied()
}

pub async fn publish_clips(
    State(context): ContextState,
    Extension(caller): Extension<Claims>,
    mut committer: Committer,
    uri: Uri,
    headers: HeaderMap,
    Json(BoundedList(mut publications)): ClipList<Publication>,
) -> JsonResult<Vec<Clip>> {
    committer.set_write_id(derive_publication_id(&caller, &headers).or(committer.conditions.write_id));
    resolve_clip_ids(&context, publications.iter_mut().map(|clip| &mut clip.clip_id));
    for Publication { clip_id, manifest, details, .. } in &publications {
        check_manifests(&context, clip_id, Some(manifest), details).await?;
    }
    commit_versions(&context, committer, &uri, &headers, Command::Publish(publications)).await
}

pub async fn update_clips(
    State(context): ContextState,
    committer: Committer,
    uri: Uri,
    headers: HeaderMap,
    Json(BoundedList(mut updates)): ClipList<ClipUpdate>,
) -> JsonResult<Vec<Clip>> {
    resolve_clip_ids(&context, updates.iter_mut().map(|clip| &mut clip.clip_id));
    for ClipUpdate { clip_id, manifest, details, .. } in &updates {
        check_manifests(&context, clip_id, manifest.as_ref(), details).await?;
    }
    commit_versions(&context, committer, &uri, &headers, Command::UpdateClips(updates)).await
}

pub async fn take_down_clips(
    State(context): ContextState,
    committer: Committer,
    Json(BoundedList(mut clip_ids)): ClipList<String>,
) -> JsonResult<()> {
    resolve_clip_ids(&context, clip_ids.iter_mut());
    committer.commit_command(Command::TakeDown { clip_ids }).await?;
    Ok(Json(()))
}

pub async fn set_forecast(
    State(context): ContextState,
    mut committer: Committer,
    uri: Uri,
    Json(BoundedList(mut forecast)): Json<BoundedList<Forecast, MAX_LIST_LENGTH>>,
) -> JsonResult<()> {
    resolve_clip_ids(&context, forecast.iter_mut().map(|clip| &mut clip.clip_id));
    committer.conditions.batch_part = parse_batch_part(&uri)?;
    committer.commit_command(Command::SetForecast(forecast)).await.map(|_| Json(()))
}

/// Any query must be a [`BatchPart`], because a misspelled part would be committed at once.
fn parse_batch_part(uri: &Uri) -> Result<Option<BatchPart>, HttpError> {
    if uri.query().is_none_or(str::is_empty) {
        return Ok(None);
    }
    let Query(part) = Query::try_from_uri(uri).map_err(|error| HttpError::new(error.status(), error.body_text()))?;
    Ok(Some(part))
}

async fn commit_versions(
    context: &Context,
    mut committer: Committer,
    uri: &Uri,
    headers: &HeaderMap,
    command: Command,
) -> JsonResult<Vec<Clip>> {
    let batch_part = parse_batch_part(uri)?;
    committer.conditions.batch_part = batch_part;
    if !committer.is_repeated() {
        committer.validate_command(&command)?;
        check_posters(&command).await?;
        // The commit reports a missing part.
        let last_part = batch_part.filter(|part| part.is_last && part.part_index > 0);
        let batch = last_part.and_then(|part| context.venue.read_state().merge_batch(part, &command).ok());
        let allows_single_copy = headers.get(SINGLE_COPY_HEADER).is_some_and(|value| value == "true");
        require_stored_files(context, batch.as_ref().unwrap_or(&command), allows_single_copy).await?;
        if batch_part.is_none_or(|part| part.is_last) {
            let batch = batch.as_ref().unwrap_or(&command);
            let result = validate_files(context, batch, headers).await;
            // A client that expects another version, or whose write was delayed, has not seen the current one.
            if result.is_err() {
                committer.check_conflicts(batch)?;
                if let Command::Publish(publications) = batch {
                    context.venue.read_state().check_expected_versions(publications)?;
                }
            }
            result?;
        }
    }
    let Response::Clips(clips) = committer.commit_command(command).await? else {
        unreachable!("the response to an API write of Publish or UpdateClips is Clips or Rejected");
    };
    Ok(Json(clips))
}

async fn check_manifests(
    context: &Context,
    clip_id: &str,
    original: Option<&Signed<Manifest>>,
    details: &ClipDetails,
) -> Result<(), HttpError> {
    // A retired key no longer counts, although the replica may not have restarted yet.
    let origin_key = context.configs.get_committed().map_err(HttpError::for_unavailable_service)?.trust.origin_key;
    let check_manifest = |signed: &Signed<Manifest>| {
        let manifest = verify_manifest(&origin_key, signed, &hash_encoding(&signed.payload));
        match (manifest.map_err(|error| error.to_string())?.geometry, context.configs.initial.venue.geometry) {
            (actual, expected) if actual == expected => Ok(()),
            (actual, expected) => Err(format!("the manifest has {actual:?}; the venue has {expected:?}")),
        }
    };
    tokio::task::coop::consume_budget().await;
    let mut manifests = original.into_iter().chain(details.low_rendition.as_ref().map(|low| &low.manifest));
    manifests
        .try_for_each(check_manifest)
        .map_err(|cause| HttpError::for_invalid_input(format!("clip {clip_id:?}: {cause}")))
}
