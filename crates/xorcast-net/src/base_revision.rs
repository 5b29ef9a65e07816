//! Gives each HTTP request a *base revision*: a value of a counter from before its client sent it.
//!
//! A server cannot know for how long a request has waited in a socket or in the network. It does know that the client
//! sent the request after it connected, and after the connection's previous response (journal/delayed-writes.md).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpListener;
use tokio::sync::watch;

/// The base revision of a connection's current or next request. [`crate::serve_http`] adds it as an extension.
#[derive(Clone, Debug)]
pub struct BaseRevision {
    value: Arc<AtomicU64>,
    revisions: watch::Receiver<u64>,
}

impl BaseRevision {
    /// Returns 0 if the server knew no revision at that time.
    pub fn get_value(&self) -> u64 {
        self.value.load(Ordering::Relaxed)
    }

    /// For the connection's next request. `revision` must have been committed before the current one's response.
    pub fn advance_to(&self, revision: u64) {
        self.value.fetch_max(revision, Ordering::Relaxed);
    }

    pub(crate) fn record_response(&self) {
        self.advance_to(*self.revisions.borrow());
    }
}

/// The base revision of a listener's next connections. The revision at `accept` would be too new after a pause.
pub(crate) struct BacklogRevision {
    revisions: watch::Receiver<u64>,
    /// The value of `revisions` when the listen backlog was last found empty.
    value: u64,
}

impl BacklogRevision {
    pub(crate) fn new(revisions: watch::Receiver<u64>) -> Self {
        Self { revisions, value: 0 }
    }

    /// Returns the result of `accept`, which takes a connection from `listener`, and that connection's base revision.
    pub(crate) async fn run_accept<F: Future>(
        &mut self,
        listener: &TcpListener,
        accept: impl Fn() -> F,
    ) -> (F::Output, BaseRevision) {
        loop {
            let revision = *self.revisions.borrow_and_update();
            if revision != self.value && is_backlog_empty(listener) {
                self.value = revision;
            }
            tokio::select! {
                Ok(()) = self.revisions.changed() => {}
                result = accept() => return (result, self.create_base_revision()),
            }
        }
    }

    pub(crate) fn create_base_revision(&self) -> BaseRevision {
        BaseRevision { value: Arc::new(self.value.into()), revisions: self.revisions.clone() }
    }
}

/// Asks the kernel, because the runtime's record of the socket's readiness is stale after a pause.
fn is_backlog_empty(listener: &TcpListener) -> bool {
    poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
}
