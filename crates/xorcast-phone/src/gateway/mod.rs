//! The loopback HTTP gateway, from which a video player reads verified clips.
//!
//! | Path below the base URL | Serves |
//! | --- | --- |
//! | `/clips/{id}` | The current version. Each HTTP request is admitted, and a recent clip is not downloaded again. |
//! | `/versions/{hash}` | A version that the phone holds, without network traffic. |
//!
//! Only `GET` and `HEAD` exist, so the gateway cannot change consent. The base URL's path is a secret, which can
//! instead be sent as a bearer token. Requests from web pages are refused even with the secret.

mod access;
mod response;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use xorcast_coding::{format_hash, parse_hash};
use xorcast_net::{Address, accept_connection};
use xorcast_phone_core::{Buffer, CompletedClip};
use xorcast_proto::Hash;

use self::access::Secret;
use self::response::{HttpError, Response, build_clip_response};
use crate::{Clip, ClipRequest, ClipVersion, RequestError};

/// At this limit, a new connection replaces the oldest one that has not presented the secret, or is closed.
const MAX_CONNECTIONS: usize = 64;
/// Limit on a request's head, and on the response bytes that a connection buffers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// Where the gateway gets the current version of a clip.
pub trait ClipSource: Send + Sync + 'static {
    /// Returns the version, and with `is_content_required` a buffer that starts with its verified bytes.
    fn resolve_clip(
        &self,
        clip_id: &str,
        is_content_required: bool,
    ) -> impl Future<Output = Result<ResolvedClip, RequestError>> + Send;
}

pub type ResolvedClip = (ClipVersion, Option<Arc<dyn Buffer>>);

impl<F: Fn(&str) -> ClipRequest + Send + Sync + 'static> ClipSource for F {
    async fn resolve_clip(&self, clip_id: &str, is_content_required: bool) -> Result<ResolvedClip, RequestError> {
        let request = self(clip_id);
        match is_content_required {
            true => request.wait_for_clip().await.map(|clip| (clip.version, Some(clip.buffer))),
            false => Ok((request.wait_for_acceptance().await?, None)),
        }
    }
}

struct RegisteredClip {
    version: ClipVersion,
    buffer: Weak<dyn Buffer>,
}

pub struct Gateway {
    url: String,
    secret: Secret,
    /// Each download of a version has a buffer of its own.
    clips: Mutex<BTreeMap<(Hash, usize), RegisteredClip>>,
}

impl Gateway {
    /// Listens on `port` of 127.0.0.1; with 0, on a free port.
    pub fn bind(port: u16) -> io::Result<(Arc<Self>, TcpListener)> {
        let listener = Address::new("127.0.0.1", port).listen()?;
        let secret = Secret::generate();
        let url = format!("http://{}/{}", listener.local_addr()?, secret.as_str());
        Ok((Arc::new(Self { url, secret, clips: Mutex::default() }), listener))
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Serves the clip at its `url` for as long as its buffer exists.
    pub fn register_clip(&self, CompletedClip { clip: version, buffer, source_bytes }: CompletedClip) -> Clip {
        let mut clips = self.clips.lock();
        clips.retain(|_, clip| clip.buffer.strong_count() > 0);
        let key = (version.clip_hash, Arc::as_ptr(&buffer).addr());
        clips.insert(key, RegisteredClip { version, buffer: Arc::downgrade(&buffer) });
        Clip {
            version,
            source_bytes,
            url: format!("{}/versions/{}", self.url, format_hash(&version.clip_hash)),
            buffer,
        }
    }

    fn find_clip(&self, hash: Hash) -> Option<ResolvedClip> {
        let clips = self.clips.lock();
        let mut candidates = clips.range((hash, 0)..=(hash, usize::MAX));
        candidates.find_map(|(_, clip)| Some((clip.version, Some(clip.buffer.upgrade()?))))
    }

    /// Serves until the future is dropped.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, source: impl ClipSource) {
        let (source, mut tasks) = (Arc::new(source), JoinSet::new());
        let mut connections: Vec<(AbortHandle, Arc<AtomicBool>)> = Vec::new();
        loop {
            let (stream, _) = accept_connection(&listener).await;
            while tasks.try_join_next().is_some() {}
            connections.retain(|(task, _)| !task.is_finished());
            if connections.len() == MAX_CONNECTIONS {
                match connections.iter().position(|(_, is_authorized)| !is_authorized.load(Ordering::Relaxed)) {
                    Some(index) => connections.remove(index).0.abort(),
                    None => continue,
                }
            }
            let is_authorized = Arc::new(AtomicBool::new(false));
            let (gateway, source, flag) = (self.clone(), source.clone(), is_authorized.clone());
            let task = tasks.spawn(async move {
                let service = service_fn(|request| async {
                    let result = gateway.handle_request(&*source, request, &flag).await;
                    Ok::<_, Infallible>(result.unwrap_or_else(HttpError::into_response))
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
        request: Request<Incoming>,
        is_authorized: &AtomicBool,
    ) -> Result<Response, HttpError> {
        let (request, _) = request.into_parts();
        let path = self.secret.authorize_request(&request)?;
        is_authorized.store(true, Ordering::Relaxed);
        if request.method != Method::GET && request.method != Method::HEAD {
            return Err(HttpError::new(StatusCode::METHOD_NOT_ALLOWED, "the gateway supports only GET and HEAD"));
        }
        let (version, buffer) = if let Some(encoded_id) = path.strip_prefix("/clips/") {
            let clip_id = percent_decode_str(encoded_id).decode_utf8();
            let clip_id = clip_id.map_err(|_| HttpError::new(StatusCode::BAD_REQUEST, "the clip ID is not UTF-8"))?;
            source.resolve_clip(&clip_id, request.method == Method::GET).await?
        } else if let Some(hash) = path.strip_prefix("/versions/") {
            let clip = parse_hash(hash).and_then(|hash| self.find_clip(hash));
            clip.ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, "the phone does not hold this clip version"))?
        } else {
            return Err(HttpError::new(
                StatusCode::NOT_FOUND,
                "unknown path; expected /clips/{id} or /versions/{hash}",
            ));
        };
        build_clip_response(&request, version, buffer)
    }
}
