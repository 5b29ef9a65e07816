//! Whether a new read may get a version that the phone holds, without an admission (journal/serving-rule.md).

use hyper::StatusCode;

use super::pins::{Pin, PinKind};
use super::response::HttpError;
use super::source::RouteContext;
use crate::ClipVersion;
use crate::catalog::UNAVAILABLE;
use crate::urls::VersionKey;

/// `pin` is the one that the URL has selected, if any.
///
/// What the app holds outlasts everything, at its own URL. Any other read needs a listing with every change that was
/// committed before it. The gateway's own pin then outlasts a replacement, and a copy without a pin nothing.
pub(super) async fn authorize_read(
    context: &RouteContext,
    key: VersionKey,
    version: &ClipVersion,
    pin: Option<&Pin>,
    is_catalog_url: bool,
) -> Result<(), HttpError> {
    let is_stream = pin.is_some_and(|pin| matches!(pin.kind, PinKind::Stream(_)));
    let is_held_by_app = !is_catalog_url && (is_stream || context.registry.is_held_by_app(key));
    let Some(catalog) = context.source.get_catalog().filter(|_| !is_held_by_app) else { return Ok(()) };
    let check_listing = || {
        let is_withdrawn = match pin {
            Some(pin) => catalog.is_taken_down(&pin.clip_id, version),
            None => catalog.find_listed_version(key).is_none(),
        };
        if is_withdrawn { Err(build_outdated_error()) } else { Ok(()) }
    };
    // This refusal needs no network.
    check_listing()?;
    if !catalog.synchronize_listing().await? {
        return Err(UNAVAILABLE.into());
    }
    check_listing()
}

pub(super) fn build_outdated_error() -> HttpError {
    HttpError::new(StatusCode::NOT_FOUND, "this clip version has been replaced or taken down; read the catalog again")
}
