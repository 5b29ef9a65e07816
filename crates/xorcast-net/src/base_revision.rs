//! Gives each HTTP request a *base revision*: a value of a counter from before its client sent it.
//!
//! A server cannot know for how long a request has waited in a socket or in the network. It does know that the client
//! sent the request after it connected, and after the connection's previous response (journal/delayed-writes.md).
//!
//! For a write that has no revision, the request also has a *base time*, which precedes it in the same way. A listener
//! renews that time whenever its source of revisions notifies it, also with an unchanged value.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpListener;
use tokio::sync::watch;

/// The base revision of a connection's current or next request. [`crate::serve_http`] adds it as an extension.
#[derive(Clone, Debug)]
pub struct BaseRevision {
    value: Arc<AtomicU64>,
    time: Arc<Mutex<Instant>>,
    revisions: watch::Receiver<u64>,
}

impl BaseRevision {
    /// Returns 0 if the server knew no revision at that time.
    pub fn get_value(&self) -> u64 {
        self.value.load(Ordering::Relaxed)
    }

    /// Returns the base time. It is no earlier than the creation of the listener.
    pub fn get_time(&self) -> Instant {
        *self.time.lock().expect("no holder panics")
    }

    /// For the connection's next request. `revision` must have been committed before the current one's response.
    pub fn advance_to(&self, revision: u64) {
        self.value.fetch_max(revision, Ordering::Relaxed);
    }

    pub(crate) fn record_response(&self) {
        self.advance_to(*self.revisions.borrow());
        *self.time.lock().expect("no holder panics") = Instant::now();
    }
}

/// The base revision of a listener's next connections. The revision at `accept` would be too new after a pause.
pub(crate) struct BacklogRevision {
    revisions: watch::Receiver<u64>,
    /// The value of `revisions` when the listen backlog was last found empty.
    value: u64,
    /// When that was.
    time: Instant,
    /// `revisions` has notified the listener since then.
    is_outdated: bool,
}

impl BacklogRevision {
    pub(crate) fn new(revisions: watch::Receiver<u64>) -> Self {
        Self { revisions, value: 0, time: Instant::now(), is_outdated: true }
    }

    /// Returns the result of `accept`, which takes a connection from `listener`, and that connection's base revision.
    pub(crate) async fn run_accept<F: Future>(
        &mut self,
        listener: &TcpListener,
        accept: impl Fn() -> F,
    ) -> (F::Output, BaseRevision) {
        loop {
            self.is_outdated |= self.revisions.has_changed().unwrap_or_default();
            let (revision, now) = (*self.revisions.borrow(), Instant::now());
            if self.is_outdated && is_backlog_empty(listener) {
                (self.value, self.time, self.is_outdated) = (revision, now, false);
            }
            tokio::select! {
                Ok(()) = self.revisions.changed() => self.is_outdated = true,
                result = accept() => return (result, self.create_base_revision()),
            }
        }
    }

    pub(crate) fn create_base_revision(&self) -> BaseRevision {
        BaseRevision {
            value: Arc::new(self.value.into()),
            time: Arc::new(self.time.into()),
            revisions: self.revisions.clone(),
        }
    }
}

/// Asks the kernel, because the runtime's record of the socket's readiness is stale after a pause.
fn is_backlog_empty(listener: &TcpListener) -> bool {
    poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
}
