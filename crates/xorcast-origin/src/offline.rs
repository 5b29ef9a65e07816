//! Downloads for offline plays, which have no grant: whether a phone may make one, and a clip's manifest.
//!
//! An origin without a majority of the replicas decides by the last phase and catalog that it knows. That is safe if a
//! match has begun meanwhile, because its responses are then under the cap, after every grant.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use xorcast_api::Phase;
use xorcast_origin_client::protocol::OFFLINE_PLAY_HEADER;
use xorcast_proto::ContentId;
use xorcast_proto::cbor::encode_cbor;

use crate::codeword::Purpose;
use crate::context::Context;
use crate::http_error::HttpError;
use crate::serving::{
    DownloadPurpose, authorize_download, build_unknown_catalog_error, build_withdrawal_error, get_offline_catalog,
};

/// After this long, the origin uses its last catalog.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(1);

pub fn is_offline_play(headers: &HeaderMap) -> bool {
    headers.contains_key(OFFLINE_PLAY_HEADER)
}

pub fn get_download_purpose(headers: &HeaderMap) -> DownloadPurpose {
    if is_offline_play(headers) { DownloadPurpose::OfflinePlay } else { DownloadPurpose::Fill }
}

pub fn require_no_match(context: &Context) -> Result<(), HttpError> {
    let get_stored_phase = || context.stored_catalog.get_previous().map(|(phase, _)| phase);
    match context.access.get_last_phase().or_else(get_stored_phase).ok_or_else(HttpError::for_unknown_phase)? {
        Phase::Live => Err(HttpError::new(StatusCode::FORBIDDEN, "a download needs an admission during a match")),
        Phase::Placement | Phase::Closed => Ok(()),
    }
}

/// Returns the signed manifest in CBOR.
pub async fn get_manifest(
    State(context): State<Arc<Context>>,
    Path(content): Path<u32>,
    headers: HeaderMap,
) -> Result<Vec<u8>, HttpError> {
    context.access.authenticate_request(&headers)?.require_phone()?;
    require_no_match(&context)?;
    if context.access.get_phase().is_some() {
        _ = tokio::time::timeout(CATALOG_TIMEOUT, context.surveyor.read_current_catalog()).await;
    }
    let catalog = get_offline_catalog(&context, Duration::MAX).ok_or_else(build_unknown_catalog_error)?;
    let clip = catalog.clips.iter().find(|clip| clip.content == ContentId(content));
    let encoding_hash = clip.ok_or_else(build_withdrawal_error)?.encoding_hash;
    authorize_download(&context, DownloadPurpose::OfflinePlay, &encoding_hash).await?;
    let clip = context.library.load_pieces(encoding_hash, &[], Purpose::Fill).await?;
    Ok(encode_cbor(&context.signing_key.sign(clip.file.manifest.clone())))
}
