//! The loopback HTTP gateway, from which a video player reads verified clips.
//!
//! | Path below the base URL | Serves |
//! | --- | --- |
//! | `/clips/{id}` | The current version. HTTP requests share its open download, or else cost one admission each. |
//! | `/versions/{hash}` | A version that the phone holds or is downloading. The path may end in any file extension. |
//! | `/streams/{id}` | The events of a new request, which pins its version until the client disconnects. |
//! | `/catalog`, `/catalog/events`, `/posters/{id}` | The listing, its changes, and a clip's poster. |
//!
//! Headers go out at acceptance, and bytes as they are verified. No method changes consent. The base URL's path is a
//! secret, which can instead be sent as a bearer token. A web page also needs an allowed origin.

mod access;
mod body;
mod catalog;
mod listener;
mod registry;
mod response;
mod sessions;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use percent_encoding::percent_decode_str;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet};
use xorcast_coding::parse_hash;

pub use self::access::parse_origin;
use self::access::{AllowedOrigins, Secret, add_cors_headers, build_preflight_response};
use self::body::Content;
pub(crate) use self::catalog::format_url;
pub use self::listener::Listener;
use self::registry::Registry;
use self::response::{HttpError, Response, build_clip_response, build_events_response};
use self::sessions::Sessions;
pub use self::sessions::{IDLE_DOWNLOAD_TIMEOUT, MAX_IDLE_DOWNLOADS};
use crate::catalog::is_extension_of;
pub use crate::request::RequestPublisher;
use crate::{Catalog, ClipRequest, ClipVersion, InvalidOrigin, RefusalReason, RequestError};

/// At this limit, a new connection replaces the oldest one that has not presented the secret, or is closed.
const MAX_CONNECTIONS: usize = 64;
/// Limit on a request's head, and on the response bytes that a connection buffers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// Where the gateway gets the current version of a clip.
pub trait ClipSource: Send + Sync + 'static {
    fn request_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest;

    fn get_catalog(&self) -> Option<&Catalog> {
        None
    }

    /// Returns whether `version` is known to have been replaced or taken down.
    fn is_outdated(&self, clip_id: &str, version: &ClipVersion) -> bool {
        self.get_catalog().is_some_and(|catalog| catalog.is_outdated(clip_id, version))
    }
}

pub struct Gateway {
    url: String,
    secret: Secret,
    allowed_origins: AllowedOrigins,
    registry: Registry,
    listener_probes: Notify,
}

impl std::fmt::Debug for Gateway {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Gateway").finish_non_exhaustive()
    }
}

impl Gateway {
    /// Listens on `port` of 127.0.0.1; with 0, on a free port.
    pub fn bind(port: u16) -> io::Result<(Arc<Self>, Listener)> {
        let (listener, secret) = (Listener::bind(port)?, Secret::generate());
        let gateway = Self {
            url: format!("http://{}/{}", listener.address, secret.as_str()),
            secret,
            allowed_origins: AllowedOrigins::default(),
            registry: Registry::default(),
            listener_probes: Notify::new(),
        };
        Ok((Arc::new(gateway), listener))
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    pub fn allow_origin(&self, origin: &str) -> Result<(), InvalidOrigin> {
        self.allowed_origins.insert_origin(origin)
    }

    /// Tests the listening socket in the background, because a player is about to connect.
    pub(crate) fn probe_listener(&self) {
        self.listener_probes.notify_one();
    }

    /// Serves until the future is dropped.
    pub async fn serve(self: Arc<Self>, listener: Listener, source: impl ClipSource) {
        let (sessions, retain_idle_requests) = Sessions::new();
        tokio::join!(self.accept_connections(listener, Arc::new(source), Arc::new(sessions)), retain_idle_requests);
    }

    async fn accept_connections(
        self: Arc<Self>,
        mut listener: Listener,
        source: Arc<impl ClipSource>,
        sessions: Arc<Sessions>,
    ) {
        let mut tasks = JoinSet::new();
        let mut connections: Vec<(AbortHandle, Arc<AtomicBool>)> = Vec::new();
        loop {
            let stream = listener.accept_connection(&self.listener_probes).await;
            while tasks.try_join_next().is_some() {}
            connections.retain(|(task, _)| !task.is_finished());
            if connections.len() == MAX_CONNECTIONS {
                match connections.iter().position(|(_, is_authorized)| !is_authorized.load(Ordering::Relaxed)) {
                    Some(index) => connections.remove(index).0.abort(),
                    None => continue,
                }
            }
            let is_authorized = Arc::new(AtomicBool::new(false));
            let (gateway, source, sessions, flag) =
                (self.clone(), source.clone(), sessions.clone(), is_authorized.clone());
            let task = tasks.spawn(async move {
                let service = service_fn(|request| async {
                    Ok::<_, Infallible>(gateway.handle_request(&*source, &sessions, request, &flag).await)
                });
                let mut builder = http1::Builder::new();
                builder.timer(TokioTimer::new()).max_buf_size(MAX_BUFFER_BYTES);
                builder.serve_connection(TokioIo::new(stream), service).await
            });
            connections.push((task, is_authorized));
        }
    }

    async fn handle_request(
        &self,
        source: &impl ClipSource,
        sessions: &Sessions,
        request: Request<Incoming>,
        is_authorized: &AtomicBool,
    ) -> Response {
        let (request, _) = request.into_parts();
        let origin = match self.allowed_origins.authorize_request(&request) {
            Ok(origin) => origin,
            Err(error) => return error.into_response(),
        };
        let result = match self.secret.authorize_request(&request) {
            // A preflight never has the Authorization header.
            _ if request.method == Method::OPTIONS && origin.is_some() => Ok(build_preflight_response()),
            Ok(path) => {
                is_authorized.store(true, Ordering::Relaxed);
                self.route_request(source, sessions, &request, path).await
            }
            Err(error) => Err(error),
        };
        add_cors_headers(result.unwrap_or_else(HttpError::into_response), origin)
    }

    async fn route_request(
        &self,
        source: &impl ClipSource,
        sessions: &Sessions,
        request: &Parts,
        path: &str,
    ) -> Result<Response, HttpError> {
        if request.method != Method::GET && request.method != Method::HEAD {
            return Err(HttpError::new(StatusCode::METHOD_NOT_ALLOWED, "the gateway supports only GET and HEAD"));
        }
        if let Some(catalog) = source.get_catalog()
            && let Some(result) = catalog::route_request(catalog.clone(), path).await
        {
            result
        } else if let Some(encoded_name) = path.strip_prefix("/clips/") {
            let (version, content) = open_named_clip(source, sessions, &decode_clip_id(encoded_name)?).await?;
            build_clip_response(request, version, content)
        } else if let Some(name) = path.strip_prefix("/versions/") {
            let not_found = || HttpError::new(StatusCode::NOT_FOUND, "the phone does not hold this clip version");
            let hash = parse_hash(name.split_once('.').map_or(name, |(hash, _)| hash)).ok_or_else(not_found)?;
            let (version, content) = self.registry.find_content(hash).await.ok_or_else(not_found)??;
            build_clip_response(request, version, content)
        } else if let Some(encoded_id) = path.strip_prefix("/streams/") {
            let allows_low_rendition = match request.uri.query() {
                None | Some("" | "allows_low_rendition=false") => false,
                Some("allows_low_rendition=true") => true,
                Some(query) => {
                    let message = format!("the query is {query:?}; expected allows_low_rendition=true or false");
                    return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
                }
            };
            build_events_response(source.request_clip(&decode_clip_id(encoded_id)?, allows_low_rendition)).await
        } else {
            let message =
                "unknown path; expected /clips/{id}, /versions/{hash}, /streams/{id}, /catalog or /posters/{id}";
            Err(HttpError::new(StatusCode::NOT_FOUND, message))
        }
    }
}

/// `name` is a clip ID, or one with a file extension that suits the clip, as in an HLS playlist.
async fn open_named_clip(
    source: &impl ClipSource,
    sessions: &Sessions,
    name: &str,
) -> Result<(ClipVersion, Content), HttpError> {
    for clip_id in source.get_catalog().map_or_else(|| vec![name], |catalog| catalog.resolve_name(name)) {
        let lease = sessions.acquire_lease(source, clip_id);
        let extension = name.get(clip_id.len() + 1..);
        match Content::open_stream(&lease.request.clone(), Some(lease)).await {
            Err(RequestError::Refused { reason: RefusalReason::UnknownClip, .. }) => {}
            Ok((version, _)) if extension.is_some_and(|extension| !is_extension_of(extension, version.media_type)) => {}
            result => return Ok(result?),
        }
    }
    Err(RequestError::Refused { reason: RefusalReason::UnknownClip, retry_after: Default::default() }.into())
}

fn decode_clip_id(encoded_id: &str) -> Result<String, HttpError> {
    let clip_id = percent_decode_str(encoded_id).decode_utf8().map(String::from);
    clip_id.map_err(|_| HttpError::new(StatusCode::BAD_REQUEST, "the clip ID is not UTF-8"))
}
