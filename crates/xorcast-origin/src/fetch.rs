//! Phones' connections for `OriginRequest` and `OriginResponse`.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;
use xorcast_net::{AcceptPolicy, AcceptedStream, Acceptor, Claims, ConnectError, ConnectionClass, accept_client};
use xorcast_origin_client::protocol::MAX_REQUEST_BYTES;
use xorcast_origin_core::{OriginOutput, verify_request};
use xorcast_proto::timing::TOKEN_GRACE_PERIOD;

use crate::context::Context;
use crate::pacer::Command;

/// Leaves descriptors for the files of the open clips.
pub const HTTP_ACCEPT_POLICY: AcceptPolicy = AcceptPolicy { reserved_file_count: 8192, ..AcceptPolicy::STAFF };
/// A new connection can be that of an accepted request, so it also displaces fills and preemptible fetches.
const FETCH_ACCEPT_POLICY: AcceptPolicy =
    AcceptPolicy { max_evicted_class: ConnectionClass::Preemptible, ..HTTP_ACCEPT_POLICY };
/// Further connections are closed at once.
const MAX_CONNECTIONS: usize = 200_000;
/// A connection is closed when it has had nothing to write, or has not completed a write, for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A write of about this size is encoded and encrypted within the processor's cache.
const MAX_BUFFERED_BYTES: usize = 48 << 10;

pub async fn serve_fetches(context: Arc<Context>, listener: TcpListener, acceptor: Acceptor) {
    let acceptor = acceptor.with_clock_lead(TOKEN_GRACE_PERIOD);
    let mut connections = JoinSet::new();
    loop {
        let (stream, peer) = accept_client(&listener, FETCH_ACCEPT_POLICY).await;
        while connections.try_join_next().is_some() {}
        if connections.len() < MAX_CONNECTIONS {
            let (context, acceptor) = (context.clone(), acceptor.clone());
            connections.spawn(async move {
                if let Err(error) = serve_connection(&context, &acceptor, stream).await {
                    tracing::debug!(%peer, %error, "fetch connection ended");
                }
            });
        }
    }
}

async fn serve_connection(context: &Context, acceptor: &Acceptor, stream: AcceptedStream) -> Result<(), ConnectError> {
    let handle = stream.get_connection();
    // The token only identifies the phone. Each fetch needs a grant or an acceptance, which has its own expiry.
    let authorize = |claims: Claims| {
        let claims = Claims { expires_at: claims.expires_at + TOKEN_GRACE_PERIOD, ..claims };
        Ok((claims, context.access.check_claims(claims)?.require_phone()?))
    };
    let ((claims, phone), mut reader, mut writer) = acceptor.accept(stream, MAX_REQUEST_BYTES, authorize).await?;
    // The first request takes a round trip, like a step of the handshake.
    handle.set_class(ConnectionClass::Anonymous);
    let mut connection = context.pacer.open_connection().await;
    let connection_id = connection.id;
    context.pacer.send_command(Command::Classify(connection_id, handle)).await;
    context.pacer.send_command(Command::Handshake { byte_count: context.handshake_bytes }).await;
    let read_requests = async {
        let mut is_first = true;
        loop {
            let request: xorcast_proto::OriginRequest = reader.receive().await?;
            if std::mem::take(&mut is_first) {
                context.phone_contact.record_connection(phone, request.get_channel());
            }
            context.access.check_claims(claims).map_err(|error| ConnectError::Rejected(error.into()))?;
            context.phone_contact.record_request();
            let request = verify_request(&context.config.trust.coordinator_key, phone, request);
            context.pacer.send_command(Command::Request(connection_id, request)).await;
        }
    };
    let write_responses = async {
        let mut outputs = Vec::new();
        while let Ok(1..) = timeout(IDLE_TIMEOUT, connection.outputs.recv_many(&mut outputs, usize::MAX)).await {
            let charged_bytes = outputs.iter().map(OriginOutput::charged_bytes).sum();
            for output in outputs.drain(..) {
                if let OriginOutput::Send { response, .. } = output {
                    writer.enqueue(&response);
                }
                if writer.count_buffered_bytes() >= MAX_BUFFERED_BYTES {
                    timeout(IDLE_TIMEOUT, writer.flush()).await.map_err(std::io::Error::from)??;
                }
            }
            timeout(IDLE_TIMEOUT, writer.flush()).await.map_err(std::io::Error::from)??;
            connection.report_flush(charged_bytes).await;
        }
        Ok(())
    };
    tokio::select! {
        result = read_requests => result,
        result = write_responses => result,
        error = context.access.wait_for_revocation(claims) => Err(ConnectError::Rejected(error.into())),
    }
}
