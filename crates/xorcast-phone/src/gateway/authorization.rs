//! Whether a new read may get a version that the phone holds, without an admission (journal/serving-rule.md).

use hyper::StatusCode;
use xorcast_net::{Rejection, TokenError};
use xorcast_proto::timing::TOKEN_GRACE_PERIOD;

use super::pins::{Pin, PinKind};
use super::response::HttpError;
use super::source::RouteContext;
use crate::catalog::UNAVAILABLE;
use crate::urls::VersionKey;
use crate::{Catalog, RequestError};

/// `pin` is the one that the URL has selected, if any.
///
/// What the app holds outlasts everything, at its own URL; the console's pin is its hold, for a request until a known
/// takedown. Any other read asks a majority. The gateway's own pin then outlasts a replacement, and a copy without a pin nothing.
pub(super) async fn authorize_read(
    context: &RouteContext,
    key: VersionKey,
    pin: Option<&Pin>,
    is_catalog_url: bool,
) -> Result<(), HttpError> {
    let is_stream = pin.is_some_and(|pin| matches!(pin.kind, PinKind::Stream(_)));
    let is_retained = || PinKind::RETAINED_KINDS.into_iter().any(|kind| context.pins.find_pin(kind, key).is_some());
    let is_held_by_app = || is_stream || context.registry.is_held_by_app(key) || is_retained();
    let Some(catalog) = context.source.get_catalog() else { return Ok(()) };
    let is_served = match pin {
        _ if !is_catalog_url && is_held_by_app() => true,
        Some(pin) => !is_pin_taken_down(context, catalog, pin).await?,
        None => is_listed(catalog, key).await?,
    };
    if is_served { Ok(()) } else { Err(build_outdated_error()) }
}

async fn is_pin_taken_down(context: &RouteContext, catalog: &Catalog, pin: &Pin) -> Result<bool, RequestError> {
    if catalog.is_taken_down(&pin.clip_id, &pin.version) {
        return Ok(true);
    }
    let max_age = context.source.get_max_offline_age().min(TOKEN_GRACE_PERIOD);
    match catalog.query_takedown(&pin.clip_id, &pin.version).await {
        // Replicas of 0.5.0 answer no expired token. The rule of offline plays applies, within the grace period.
        Err(RequestError::Unauthorized(Rejection::Token(TokenError::Expired)))
            if catalog.find_confirmed_clip(&pin.clip_id, max_age).is_ok() =>
        {
            Ok(false)
        }
        result => result,
    }
}

async fn is_listed(catalog: &Catalog, key: VersionKey) -> Result<bool, RequestError> {
    if catalog.find_listed_version(key).is_none() {
        return Ok(false);
    }
    if catalog.synchronize_listing().await? { Ok(catalog.find_listed_version(key).is_some()) } else { Err(UNAVAILABLE) }
}

pub(super) fn build_outdated_error() -> HttpError {
    HttpError::new(StatusCode::NOT_FOUND, "this clip version has been replaced or taken down; read the catalog again")
}

#[cfg(test)]
mod tests {
    use xorcast_phone_core::CompletedClip;
    use xorcast_proto::{ContentId, Rendition, RequestSerial};

    use crate::{ClipVersion, Phone, PhoneOptions};

    /// journal/bugs/plays-around-a-takedown.md
    #[tokio::test]
    async fn completed_play_of_the_console_outlasts_a_takedown_until_its_release_but_a_request_does_not() {
        let directory = tempfile::tempdir().unwrap();
        let phone = Phone::start(PhoneOptions::new_offline(directory.path())).await.unwrap();
        let gateway = &phone.driver.gateway;
        let [request, play] = [0, 1].map(|index| {
            let (content, media_type) = (ContentId(index.into()), Default::default());
            let version = ClipVersion { content, version: 1, clip_hash: [index; 32], size_bytes: 1, media_type };
            let buffer = crate::create_buffer(directory.path(), version.size_bytes).unwrap();
            let completed = CompletedClip { clip: version, buffer, source_bytes: Default::default() };
            gateway.get_registry().register_clip(completed, Rendition::Original, None)
        });
        let (request_url, play_url) = (request.url.clone(), play.url.clone());
        gateway.retain_clip(RequestSerial(1), "foul", request);
        gateway.retain_play(RequestSerial(2), "goal", play);
        (1..=2).for_each(|serial| gateway.end_retention(RequestSerial(serial)));
        gateway.pins.apply_takedowns(|_| true);
        let client = xorcast_net::build_loopback_client();
        assert_eq!(client.head(&request_url).send().await.unwrap().status(), 404);
        assert_eq!(client.head(&play_url).send().await.unwrap().status(), 200);
        assert_eq!(client.delete(&play_url).send().await.unwrap().status(), 204);
        assert_eq!(client.head(&play_url).send().await.unwrap().status(), 404);
    }

    /// journal/bugs/pin-check-stops-players.md
    #[tokio::test]
    async fn completed_clip_of_the_console_needs_no_majority_until_its_release() {
        let directory = tempfile::tempdir().unwrap();
        let phone = Phone::start(PhoneOptions::new_offline(directory.path())).await.unwrap();
        let version = ClipVersion {
            content: ContentId(0),
            version: 1,
            clip_hash: [0; 32],
            size_bytes: 1,
            media_type: Default::default(),
        };
        let buffer = crate::create_buffer(directory.path(), version.size_bytes).unwrap();
        let completed = CompletedClip { clip: version, buffer, source_bytes: Default::default() };
        let gateway = &phone.driver.gateway;
        let clip = gateway.get_registry().register_clip(completed, Rendition::Original, None);
        let url = clip.url.clone();
        gateway.retain_clip(RequestSerial(1), "goal", clip);
        gateway.end_retention(RequestSerial(1));
        let client = xorcast_net::build_loopback_client();
        assert_eq!(client.head(&url).send().await.unwrap().status(), 200);
        assert_eq!(client.delete(&url).send().await.unwrap().status(), 204);
        assert_eq!(client.head(&url).send().await.unwrap().status(), 404);
    }
}
