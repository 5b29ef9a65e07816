//! An HTTP listener without TLS whose connections have a [`BaseRevision`].

use std::io;

use tokio::net::TcpListener;
use tokio::sync::watch;

use super::http::{ClientAddress, HttpListener};
use super::stream::AcceptedStream;
use super::table::ConnectionHandle;
use crate::base_revision::{BacklogRevision, BaseRevision};

impl ClientAddress for BaseRevision {
    fn get_connection(&self) -> Option<ConnectionHandle> {
        None
    }

    fn get_base_revision(&self) -> Option<BaseRevision> {
        Some(self.clone())
    }
}

/// Like [`HttpListener`], with base revisions.
pub struct RevisionListener {
    listener: TcpListener,
    backlog_revision: BacklogRevision,
}

impl RevisionListener {
    pub fn new(listener: TcpListener, revisions: watch::Receiver<u64>) -> Self {
        Self { listener, backlog_revision: BacklogRevision::new(revisions) }
    }
}

impl axum::serve::Listener for RevisionListener {
    type Io = AcceptedStream;
    type Addr = BaseRevision;

    async fn accept(&mut self) -> (AcceptedStream, BaseRevision) {
        self.backlog_revision.run_accept(&self.listener, || HttpListener::accept_stream(&self.listener)).await
    }

    fn local_addr(&self) -> io::Result<BaseRevision> {
        Ok(self.backlog_revision.create_base_revision())
    }
}
