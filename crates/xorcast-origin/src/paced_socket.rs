//! Paces a response that began in the placement phase. Each write to its socket needs the pacer's permit, so a change
//! of the phase also applies to the bytes that wait in the buffers of HTTP and TLS.

use std::io;
use std::sync::Arc;
use std::task::{Poll, ready};

use axum::http::Extensions;
use futures_util::future::{BoxFuture, FutureExt};
use xorcast_api::Phase;
use xorcast_net::{ConnectionHandle, WriteGate};
use xorcast_proto::{ChannelId, FetchRejection};

use crate::context::Context;
use crate::pacer::{Command, PacedConnection};

/// Returns the connection of the request that has `extensions`.
pub fn get_connection(extensions: &Extensions) -> Option<&ConnectionHandle> {
    extensions.get::<Option<ConnectionHandle>>()?.as_ref()
}

/// Paces `connection` until its next request. `channel` is the Wi-Fi channel that its phone has stated.
pub fn pace_socket(origin: Arc<Context>, connection: &ConnectionHandle, channel: Option<ChannelId>) {
    let socket =
        PacedSocket { origin, channel, connection: None, next_permit: None, requested_bytes: 0, permitted_bytes: 0 };
    connection.set_write_gate(Some(Box::new(socket)));
}

struct PacedSocket {
    origin: Arc<Context>,
    channel: Option<ChannelId>,
    /// `None` before the first permit, and while `next_permit` owns it.
    connection: Option<PacedConnection>,
    next_permit: Option<BoxFuture<'static, (PacedConnection, Result<usize, FetchRejection>)>>,
    /// What the pacer has not permitted yet.
    requested_bytes: usize,
    /// What the socket has not taken yet.
    permitted_bytes: usize,
}

impl PacedSocket {
    fn request_permit(&mut self, byte_count: usize) {
        let (pacer, connection) = (self.origin.pacer.clone(), self.connection.take());
        let channel = self.channel;
        let is_new_write = self.requested_bytes == 0;
        if is_new_write {
            self.requested_bytes = byte_count;
        }
        let receive_permit = async move {
            let mut connection = match connection {
                Some(connection) => connection,
                None => pacer.open_connection().await,
            };
            if is_new_write {
                pacer
                    .send_command(Command::Write { connection: connection.id, channel, byte_count: byte_count as u64 })
                    .await;
            }
            let permit = connection.receive_permit().await;
            (connection, permit)
        };
        self.next_permit = Some(receive_permit.boxed());
    }
}

impl WriteGate for PacedSocket {
    fn poll_permit(&mut self, context: &mut std::task::Context, byte_count: usize) -> Poll<io::Result<usize>> {
        while self.permitted_bytes == 0 {
            if let Some(next_permit) = &mut self.next_permit {
                let (connection, permit) = ready!(next_permit.poll_unpin(context));
                (self.connection, self.next_permit) = (Some(connection), None);
                self.permitted_bytes = permit.map_err(io::Error::other)?;
                self.requested_bytes -= self.permitted_bytes;
            } else if self.requested_bytes == 0
                && self.origin.pacer.is_link_unlimited()
                && self.origin.access.get_phase() == Some(Phase::Placement)
            {
                return Poll::Ready(Ok(byte_count));
            } else {
                self.request_permit(byte_count);
            }
        }
        Poll::Ready(Ok(byte_count.min(self.permitted_bytes)))
    }

    fn record_write(&mut self, byte_count: usize) {
        self.permitted_bytes = self.permitted_bytes.saturating_sub(byte_count);
    }
}
