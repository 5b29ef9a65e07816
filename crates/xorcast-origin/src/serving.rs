//! Whether a phone may download a clip version without an admission (journal/serving-rule.md).
//!
//! Every route that phones or a CDN read asks [`authorize_download`]. Only a fetch does not: its grant or acceptance
//! belongs to an accepted request, which outlasts a takedown.

use std::time::Duration;

use axum::http::StatusCode;
use xorcast_api::OriginClip;
use xorcast_coding::format_hash;
use xorcast_net::get_timestamp;
use xorcast_proto::Hash;

use crate::context::Context;
use crate::http_error::HttpError;
use crate::run_blocking;
use crate::surveyor::Catalog;

/// A fill follows a takedown within this time, also through a CDN that caches permissions.
const MAX_TAKEDOWN_DELAY: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DownloadPurpose {
    /// Includes embargoed clips.
    Fill,
    /// Works during an outage of the replicas, for as long as the phone's own listing does. It includes replaced
    /// versions, but those have no manifest, so no further play of them starts.
    OfflinePlay,
}

/// Returns the time for which the decision stays valid.
pub async fn authorize_download(
    context: &Context,
    purpose: DownloadPurpose,
    encoding_hash: &Hash,
) -> Result<Duration, HttpError> {
    let has_majority = context.access.get_phase().is_some();
    let max_age = match purpose {
        DownloadPurpose::Fill => MAX_TAKEDOWN_DELAY,
        DownloadPurpose::OfflinePlay => {
            MAX_TAKEDOWN_DELAY.max(Duration::from_secs(context.latest_config.borrow().max_offline_age_s))
        }
    };
    let is_available = |clip: &OriginClip| {
        // With a majority, expiries follow the coordinator's clock.
        let is_expired = !has_majority && clip.expires_at.is_some_and(|time| time <= get_timestamp());
        !is_expired && (purpose == DownloadPurpose::Fill || !clip.is_embargoed)
    };
    let is_served = |catalog: &Catalog| {
        let hash_text = format_hash(encoding_hash);
        let mut successors = catalog.clips.iter().filter(|clip| clip.replaced_hashes.contains(&hash_text));
        catalog.list_clips_with_hash(encoding_hash).any(is_available)
            || purpose == DownloadPurpose::OfflinePlay && successors.any(is_available)
    };
    let mut catalog = match purpose {
        DownloadPurpose::Fill => context.surveyor.get_catalog(max_age),
        DownloadPurpose::OfflinePlay => get_offline_catalog(context, max_age),
    };
    let needs_current_catalog = match &catalog {
        // The publication of a stored file, or the end of its embargo, can be newer than the catalog.
        Some(catalog) => !is_served(catalog) && is_stored(context, *encoding_hash).await,
        None => true,
    };
    if has_majority && needs_current_catalog {
        catalog = context.surveyor.read_current_catalog().await.or_else(|| context.surveyor.get_catalog(max_age));
    }
    match catalog {
        Some(catalog) if is_served(&catalog) => Ok(max_age.saturating_sub(catalog.requested_at.elapsed())),
        Some(_) => Err(build_withdrawal_error()),
        None => Err(build_unknown_catalog_error()),
    }
}

/// Without a majority of the replicas, the catalog of an offline play can be from before the origin's start.
pub fn get_offline_catalog(context: &Context, max_age: Duration) -> Option<Catalog> {
    context.surveyor.get_catalog(max_age).or_else(|| {
        let (_, catalog) = context.stored_catalog.get_previous().filter(|_| context.access.get_phase().is_none())?;
        (catalog.requested_at.elapsed() <= max_age).then_some(catalog)
    })
}

async fn is_stored(context: &Context, encoding_hash: Hash) -> bool {
    let library = context.library.clone();
    run_blocking(move || library.store.get_stamp(&encoding_hash).is_some()).await
}

pub fn build_withdrawal_error() -> HttpError {
    HttpError::new(StatusCode::NOT_FOUND, "the clip version has been replaced or taken down, or is not available yet")
}

pub fn build_unknown_catalog_error() -> HttpError {
    HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "the origin cannot read the catalog from a coordinator majority")
}
