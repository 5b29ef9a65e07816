//! `/clips/{id}`: the current version of a clip.

use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use percent_encoding::percent_decode_str;
use xorcast_proto::MediaType;
use xorcast_proto::hls_archive::ENTRY_NAME;

use super::hls;
use super::pins::{Pin, PinKind};
use super::response::{HttpError, Response, build_response_head};
use super::source::RouteContext;
use crate::catalog::is_extension_of;
use crate::{Catalog, RefusalReason, RequestError};

/// `name` is a clip ID, one with a file extension that suits the clip, or that of an HLS video with a file's path.
/// The catalog's only HLS video also answers to the generic name of its playlist.
pub(super) async fn serve_named_clip(
    context: &RouteContext,
    request: &Parts,
    name: &str,
) -> Result<Response, HttpError> {
    // Each request for an ID that the name does not mean would count as a refusal.
    let current_catalog = match context.source.get_catalog().filter(|catalog| catalog.resolve_name(name).len() > 1) {
        Some(catalog) => catalog.synchronize_listing().await?.then_some(catalog),
        None => context.synchronize_for_head(request).await?,
    };
    let mut response = serve_name(context, request, name, current_catalog).await?;
    if let Some(catalog) = context.source.get_catalog().filter(|_| response.is_none())
        && let Some(clip_id) = catalog.find_owner_of_playlist(name).await?
    {
        response = serve_name(context, request, &format!("{clip_id}/{name}"), current_catalog).await?;
    }
    let refusal = RequestError::Refused { reason: RefusalReason::UnknownClip, retry_after: Default::default() };
    Ok(response.ok_or(refusal)?)
}

/// Returns `None` if `name` means no clip. `current_catalog` has been synchronized during this request.
async fn serve_name(
    context: &RouteContext,
    request: &Parts,
    name: &str,
    current_catalog: Option<&Catalog>,
) -> Result<Option<Response>, HttpError> {
    let catalog = context.source.get_catalog();
    let mut clip_ids = catalog.map_or_else(|| vec![name], |catalog| catalog.resolve_name(name));
    clip_ids.retain(|clip_id| current_catalog.is_none_or(|catalog| catalog.find_current_version(clip_id).is_some()));
    // The ID of a taken-down clip names no other clip.
    if let Some(catalog) = catalog.filter(|_| clip_ids.iter().any(|&clip_id| clip_id != name))
        && catalog.is_known_clip_id(name).await?
    {
        clip_ids = vec![name];
    }
    let get_file_path = |clip_id: &str| name[clip_id.len()..].strip_prefix('/');
    if let (&Method::HEAD, Some(catalog), Some(clip_id)) = (&request.method, current_catalog, clip_ids.first())
        && let Some(version) = catalog.find_current_version(clip_id)
    {
        return Ok(Some(match catalog.is_hls_archive(clip_id) {
            true => hls::redirect_to_version(context, &version, get_file_path(clip_id).unwrap_or(ENTRY_NAME)),
            false => build_response_head(request, version.into())?.into_response(None),
        }));
    }
    for clip_id in clip_ids {
        let (version, data) = match context.request_current_version(clip_id).await {
            Err(RequestError::Refused { reason: RefusalReason::UnknownClip, .. }) => continue,
            result => result?,
        };
        let (file_path, extension) = (get_file_path(clip_id), name[clip_id.len()..].strip_prefix('.'));
        if extension.is_some_and(|extension| !is_extension_of(extension, version.media_type)) {
            continue;
        }
        let pin = Pin { kind: PinKind::Download, clip_id: clip_id.to_owned(), version, data };
        if version.media_type == MediaType::HlsPlaylist
            && hls::read_index(&mut context.open_reader(version, pin.data.clone())).await?.is_some()
        {
            if request.method != Method::HEAD {
                drop(context.pins.acquire_pin(Pin { kind: PinKind::Version, ..pin }));
            }
            return Ok(Some(hls::redirect_to_version(context, &version, file_path.unwrap_or(ENTRY_NAME))));
        }
        if file_path.is_none() {
            // A response without a body drops `pin`, which cancels a download that nobody else reads.
            let head = build_response_head(request, version.into())?;
            let reader = head.has_body().then(|| context.open_pinned_reader(pin));
            return Ok(Some(head.into_response(reader)));
        }
    }
    Ok(None)
}

pub(super) fn decode_clip_id(encoded_id: &str) -> Result<String, HttpError> {
    let clip_id = percent_decode_str(encoded_id).decode_utf8().map(String::from);
    clip_id.map_err(|_| HttpError::new(StatusCode::BAD_REQUEST, "the clip ID is not UTF-8"))
}
