//! The loopback HTTP gateway, from which a video player reads verified clips.
//!
//! | Path below the base URL | Serves |
//! | --- | --- |
//! | `/clips/{id}` | The current version. HTTP requests share its open download, or else cost one admission each. |
//! | `/versions/{hash}-{content}/{file}` | A version that the app holds or is downloading. |
//! | `/catalog/versions/{hash}-{content}/{file}` | A listed version. The first read requests it, and pins it. |
//! | `/streams/{id}` | The events of a new request, which pins its version until the client disconnects. |
//! | `POST /prefetch/{id}`; `POST` to a version with `?position_s=` | A prefetch; the report of a seek. |
//! | `/catalog`, `/catalog/events`, `/posters/{id}` | The listing, its changes, and a clip's poster. |
//! | `/status`, `POST /consent` | The sharing state and the venue's closure; a change of the consent, if the app allows it. |
//!
//! Headers go out at acceptance, and bytes as they are verified. The base URL's path is a secret,
//! which can instead be sent as a bearer token. A web page also needs an allowed origin.

mod access;
mod authorization;
mod body;
mod catalog;
mod hints;
mod hls;
mod listener;
mod names;
mod pins;
mod response;
mod router;
mod source;
mod status;
mod streams;
mod transport_stream;
mod versions;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet};
use xorcast_net::get_timestamp;
use xorcast_proto::{Geometry, RequestSerial};

pub use self::access::parse_origin;
use self::access::{AllowedOrigins, Secret, add_cors_headers, build_preflight_response};
pub use self::listener::Listener;
pub(crate) use self::pins::CLIP_RETENTION;
pub use self::pins::{IDLE_DOWNLOAD_TIMEOUT, MAX_IDLE_DOWNLOADS};
use self::pins::{Pin, PinKind, Pins};
use self::response::{HttpError, Response};
use self::router::Router;
pub use self::source::ClipSource;
use self::source::RouteContext;
pub use self::source::SharingState;
pub use self::streams::MAX_PAGE_STREAMS;
use crate::request::VersionData;
pub use crate::request::{Registry, RequestControl, RequestPublisher};
use crate::{Clip, InvalidOrigin};

/// At this limit, a new connection replaces the oldest one that has not presented the secret, or is closed.
const MAX_CONNECTIONS: usize = 64;
/// Limit on a request's head, and on the response bytes that a connection buffers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

pub struct Gateway {
    secret: Secret,
    allowed_origins: AllowedOrigins,
    can_change_consent: AtomicBool,
    registry: Arc<Registry>,
    pins: Arc<Pins>,
    listener_probes: Notify,
}

impl std::fmt::Debug for Gateway {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Gateway").finish_non_exhaustive()
    }
}

impl Gateway {
    /// Listens on `port` of 127.0.0.1; with 0, on a free port. `geometry` scales the limit on pinned bytes.
    pub fn bind(port: u16, geometry: Geometry) -> io::Result<(Arc<Self>, Listener)> {
        let (listener, secret) = (Listener::bind(port)?, Secret::generate());
        let gateway = Self {
            registry: Arc::new(Registry::new(format!("http://{}/{}", listener.address, secret.as_str()))),
            secret,
            allowed_origins: AllowedOrigins::default(),
            can_change_consent: AtomicBool::new(false),
            pins: Arc::new(Pins::new(geometry)),
            listener_probes: Notify::new(),
        };
        Ok((Arc::new(gateway), listener))
    }

    pub fn get_url(&self) -> &str {
        &self.registry.gateway_url
    }

    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// Pins a completed clip at its own URL. No limit evicts it before [`Self::end_retention`] or a `DELETE` that names
    /// `serial`.
    pub(crate) fn retain_clip(&self, serial: RequestSerial, clip_id: &str, clip: Clip) {
        self.pin_completed_clip(PinKind::Retained, serial, clip_id, clip);
    }

    /// Like [`Self::retain_clip`], for a play, whose pin outlasts a takedown.
    pub(crate) fn retain_play(&self, serial: RequestSerial, clip_id: &str, clip: Clip) {
        self.pin_completed_clip(PinKind::RetainedPlay, serial, clip_id, clip);
    }

    fn pin_completed_clip(&self, kind: PinKind, serial: RequestSerial, clip_id: &str, clip: Clip) {
        let (clip_id, data) = (clip_id.to_owned(), VersionData::Buffer(clip.buffer.clone(), clip.duration));
        self.pins.replace_data(clip.version, &data);
        let pin = Pin { kind, clip_id, version: clip.version, data };
        drop(self.pins.acquire_pin_for_request(pin, Some(serial)));
        self.pins.recent_clips.lock().insert(serial, clip);
    }

    pub(crate) fn end_retention(&self, serial: RequestSerial) {
        self.pins.recent_clips.lock().remove(&serial);
    }

    /// Implements [`xorcast_phone_core::Storage::release_clip`] for the clips of [`Self::retain_clip`].
    pub(crate) fn release_retained_clip(&self) -> bool {
        self.pins.release_retained_pin(get_timestamp())
    }

    pub fn allow_origin(&self, origin: &str) -> Result<(), InvalidOrigin> {
        self.allowed_origins.insert_origin(origin)
    }

    pub fn allow_consent_changes(&self) {
        self.can_change_consent.store(true, Ordering::Relaxed);
    }

    /// Tests the listening socket in the background, because a player is about to connect.
    pub(crate) fn probe_listener(&self) {
        self.listener_probes.notify_one();
    }

    /// Serves until the future is dropped.
    pub async fn serve(self: Arc<Self>, listener: Listener, source: impl ClipSource) {
        let context = RouteContext::new(source, self.registry.clone(), self.pins.clone());
        let router = Arc::new(Router { context, open_streams: Default::default() });
        let evict_pins = self.pins.run_eviction(router.context.source.get_catalog());
        tokio::join!(self.accept_connections(listener, &router), evict_pins);
    }

    async fn accept_connections(self: &Arc<Self>, mut listener: Listener, router: &Arc<Router>) {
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
            let (gateway, router, flag) = (self.clone(), router.clone(), is_authorized.clone());
            let task = tasks.spawn(async move {
                let service = service_fn(|request| async {
                    Ok::<_, Infallible>(gateway.handle_request(&router, request, &flag).await)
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
        router: &Router,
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
                router.route_request(&request, path, self.can_change_consent.load(Ordering::Relaxed)).await
            }
            Err(error) => Err(error),
        };
        add_cors_headers(result.unwrap_or_else(HttpError::into_response), origin)
    }
}
