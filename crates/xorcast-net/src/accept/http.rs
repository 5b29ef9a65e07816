//! The classes of HTTP connections, which follow their requests' tokens.

use std::io;

use axum::body::Body;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use http_body_util::BodyExt;
use tokio::net::TcpListener;

use super::{AcceptPolicy, AcceptedStream, ConnectionClass, ConnectionHandle, accept_client};
use crate::{BaseRevision, Claims, Scope};

/// What a listener of [`crate::serve_http`] knows about a client.
pub trait ClientAddress {
    /// Returns `None` for a connection that is never evicted.
    fn get_connection(&self) -> Option<ConnectionHandle>;

    fn get_base_revision(&self) -> Option<BaseRevision> {
        None
    }
}

impl ClientAddress for () {
    fn get_connection(&self) -> Option<ConnectionHandle> {
        None
    }
}

impl ClientAddress for std::net::SocketAddr {
    fn get_connection(&self) -> Option<ConnectionHandle> {
        None
    }
}

/// A listener without TLS, for a local page.
pub struct HttpListener(pub TcpListener);

impl HttpListener {
    pub(crate) async fn accept_stream(listener: &TcpListener) -> AcceptedStream {
        let (stream, _) = accept_client(listener, AcceptPolicy::STAFF).await;
        stream.get_connection().set_class(ConnectionClass::Anonymous);
        stream
    }
}

impl axum::serve::Listener for HttpListener {
    type Io = AcceptedStream;
    type Addr = ();

    async fn accept(&mut self) -> (AcceptedStream, ()) {
        (Self::accept_stream(&self.0).await, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Runs `request`, and sets the class of its connection. `claims` are those of its token, if that is valid.
///
/// A phone only downloads pieces for its cache, on which no deadline depends. An origin keeps its connection between
/// requests, because its shares of the cap depend on their latency.
pub async fn classify_request(claims: Option<Claims>, request: Request, next: Next) -> Response {
    let (Some(claims), Some(Some(connection))) = (claims, request.extensions().get::<Option<ConnectionHandle>>())
    else {
        return next.run(request).await;
    };
    let is_phone = matches!(claims.scope, Scope::Phone(_));
    connection.set_class(if is_phone { ConnectionClass::Preemptible } else { ConnectionClass::Active });
    let guard = (claims.scope != Scope::Origin).then(|| RequestGuard(connection.clone()));
    let hold_guard = move |error| {
        let _guard = &guard;
        error
    };
    next.run(request).await.map(|body| Body::new(body.map_err(hold_guard)))
}

/// Makes the connection idle when the response ends.
struct RequestGuard(ConnectionHandle);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.set_class(ConnectionClass::Idle);
    }
}
