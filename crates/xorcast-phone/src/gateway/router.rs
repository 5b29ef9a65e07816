//! Selects the route of an authorized request.

use std::sync::Arc;

use hyper::http::request::Parts;
use hyper::{Method, StatusCode};

use super::catalog;
use super::hints::{prefetch_clip, report_player_state};
use super::names::{decode_clip_id, serve_named_clip};
use super::response::{HttpError, Response};
use super::source::RouteContext;
use super::status::{build_status_response, change_consent};
use super::streams::{OpenStreams, StreamKind, serve_stream};
use super::versions::serve_version;
use crate::urls::parse_stream_id;

/// The state of a running gateway's routes.
pub(super) struct Router {
    pub context: Arc<RouteContext>,
    pub open_streams: OpenStreams,
}

impl Router {
    pub async fn route_request(
        &self,
        request: &Parts,
        path: &str,
        can_change_consent: bool,
    ) -> Result<Response, HttpError> {
        let context = &self.context;
        let catalog_path = path.strip_prefix("/catalog");
        let version_path = catalog_path.unwrap_or(path).strip_prefix("/versions/");
        let prefetch_id = path.strip_prefix("/prefetch/");
        let is_allowed = match request.method {
            Method::GET | Method::HEAD => prefetch_id.is_none() && path != "/consent",
            Method::POST => version_path.or(prefetch_id).is_some() || path == "/consent",
            Method::DELETE => version_path.is_some(),
            _ => false,
        };
        if !is_allowed {
            let message = "expected GET or HEAD; also POST or DELETE for the URL of a version; only POST for /prefetch/{id} and /consent";
            return Err(HttpError::new(StatusCode::METHOD_NOT_ALLOWED, message));
        }
        if let Some(version_path) = version_path {
            if let Some(stream_id) = parse_stream_id(version_path).filter(|_| request.method == Method::DELETE) {
                self.open_streams.end_stream(stream_id);
            }
            if request.method == Method::POST {
                return report_player_state(context, &self.open_streams, request, version_path).await;
            }
            serve_version(context, request, version_path, catalog_path.is_some()).await
        } else if let Some(encoded_id) = prefetch_id {
            Ok(prefetch_clip(context, &decode_clip_id(encoded_id)?))
        } else if let Some(encoded_name) = path.strip_prefix("/clips/") {
            serve_named_clip(context, request, &decode_clip_id(encoded_name)?).await
        } else if let Some(encoded_id) = path.strip_prefix("/streams/") {
            serve_stream(context, &self.open_streams, request, decode_clip_id(encoded_id)?, StreamKind::Request).await
        } else if let Some(encoded_id) = path.strip_prefix("/plays/") {
            serve_stream(context, &self.open_streams, request, decode_clip_id(encoded_id)?, StreamKind::Play).await
        } else if let Some(encoded_id) = path.strip_prefix("/offline-plays/") {
            serve_stream(context, &self.open_streams, request, decode_clip_id(encoded_id)?, StreamKind::OfflinePlay)
                .await
        } else if path == "/status" {
            Ok(build_status_response(context, can_change_consent))
        } else if path == "/consent" {
            change_consent(context, request, can_change_consent).await
        } else if let Some(catalog) = context.source.get_catalog()
            && let Some(result) =
                catalog::route_request(catalog.clone(), path, request.uri.query().unwrap_or_default()).await
        {
            result
        } else {
            let message = "unknown path; expected /clips/{id}, /versions/{hash}, /streams/{id}, /plays/{id}, /offline-plays/{id}, /prefetch/{id}, /catalog, /posters/{id}, /status or /consent";
            Err(HttpError::new(StatusCode::NOT_FOUND, message))
        }
    }
}
