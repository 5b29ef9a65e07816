//! Serves HTTP with timeouts, so that a client that stalls holds no connection. A slow client that makes progress does.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, Request};
use axum::serve::Listener;
use axum::{BoxError, Router};
use bytes::Bytes;
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::task::JoinSet;
use tower_http::timeout::TimeoutBody;

use crate::{BaseRevision, ClientAddress};

/// Limit on the wait for a request's headers, from the handshake or the previous response.
pub const HTTP_HEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// Limit on the time for which a body makes no progress.
pub const HTTP_BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves `router` until `shutdown` completes and the open requests have ended. Dropping the future aborts them.
/// Each request has the [`ConnectInfo`] that `describe_connection` returned for its connection, the
/// extension that [`crate::classify_request`] needs, and any [`BaseRevision`].
pub async fn serve_http<L: Listener<Addr: ClientAddress>, T: Clone + Send + Sync + 'static>(
    mut listener: L,
    router: Router,
    describe_connection: impl Fn(L::Addr) -> T,
    shutdown: impl Future<Output = ()>,
) {
    let (mut connections, drain, mut shutdown) = (JoinSet::new(), GracefulShutdown::new(), std::pin::pin!(shutdown));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HTTP_HEADER_TIMEOUT);
    // Converts the handlers to services once, instead of at each request.
    let router = TowerToHyperService::new(router.with_state(()));
    loop {
        let (stream, address) = tokio::select! {
            connection = listener.accept() => connection,
            () = &mut shutdown => break,
        };
        let connection = address.get_connection();
        let base_revision = address.get_base_revision();
        let (router, info) = (router.clone(), ConnectInfo(describe_connection(address)));
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(info.clone());
            request.extensions_mut().insert(connection.clone());
            let base_revision = base_revision.clone();
            if let Some(base_revision) = &base_revision {
                request.extensions_mut().insert(base_revision.clone());
            }
            let response = router.call(request.map(|body| Body::new(RequestBody::new(body))));
            async move {
                let response = response.await;
                base_revision.iter().for_each(BaseRevision::record_response);
                response
            }
        });
        while connections.try_join_next().is_some() {}
        connections.spawn(drain.watch(builder.serve_connection(TokioIo::new(stream), service)));
    }
    drop(listener);
    drain.shutdown().await;
}

/// [`TimeoutBody`] alone hides the length, by which handlers refuse a large body before they read it.
struct RequestBody {
    initial_size: SizeHint,
    inner: Pin<Box<TimeoutBody<Incoming>>>,
}

impl RequestBody {
    fn new(body: Incoming) -> Self {
        Self { initial_size: body.size_hint(), inner: Box::pin(TimeoutBody::new(HTTP_BODY_TIMEOUT, body)) }
    }
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        self.initial_size = SizeHint::default();
        self.inner.as_mut().poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.initial_size
    }
}
