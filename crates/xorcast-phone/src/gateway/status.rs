//! What a page shows about the phone and the venue, and the page's switch for the consent.

use hyper::StatusCode;
use hyper::http::request::Parts;
use serde::Serialize;

use super::body::build_full_body;
use super::response::{HttpError, Response, VALID_HEADERS, start_response};
use super::source::{RouteContext, SharingState};

#[derive(Serialize)]
struct StatusBody {
    #[serde(flatten)]
    sharing: SharingState,
    can_change_consent: bool,
    is_venue_closed: bool,
}

pub(super) fn build_status_response(context: &RouteContext, can_change_consent: bool) -> Response {
    let is_venue_closed = context.source.get_catalog().is_some_and(|catalog| catalog.is_venue_closed());
    let body = StatusBody { sharing: context.source.get_sharing_state(), can_change_consent, is_venue_closed };
    let body = serde_json::to_string(&body).expect("the status has only string keys");
    start_response(StatusCode::OK, "application/json").body(build_full_body(body)).expect(VALID_HEADERS)
}

/// Responds once the consent is on disk and, after an opt-out, the phone's last frame has been sent.
pub(super) async fn change_consent(
    context: &RouteContext,
    request: &Parts,
    can_change_consent: bool,
) -> Result<Response, HttpError> {
    if !can_change_consent {
        let message = "the gateway may not change the consent; the app has not called `allow_web_consent`";
        return Err(HttpError::new(StatusCode::FORBIDDEN, message));
    }
    let query = request.uri.query().unwrap_or_default();
    let has_consent = query.strip_prefix("has_consent=").and_then(|text| text.parse().ok()).ok_or_else(|| {
        let message = format!("the query is {query:?}; expected has_consent=true or has_consent=false");
        HttpError::new(StatusCode::BAD_REQUEST, message)
    })?;
    let result = context.source.set_consent(has_consent).await;
    result.map_err(|error| {
        HttpError::new(StatusCode::INSUFFICIENT_STORAGE, format!("cannot save the consent: {error}"))
    })?;
    Ok(build_status_response(context, can_change_consent))
}
