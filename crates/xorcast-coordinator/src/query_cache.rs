//! Shares the result of a slow query of the replicated state among all viewers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, watch};

const MIN_LIFETIME: Duration = Duration::from_secs(4);
/// A result is kept for this many times the duration of its query, which bounds the query's share of one core.
const LIFETIME_FACTOR: u32 = 10;
/// A page waits this long for a query, and then shows the previous result.
const QUERY_WAIT: Duration = Duration::from_millis(300);

pub struct QueryCache<T> {
    result: watch::Sender<Option<Arc<T>>>,
    /// Locked while a query runs.
    expires_at: Arc<Mutex<Instant>>,
}

impl<T> Default for QueryCache<T> {
    fn default() -> Self {
        Self { result: watch::Sender::new(None), expires_at: Arc::new(Mutex::new(Instant::now())) }
    }
}

impl<T: Send + Sync + 'static> QueryCache<T> {
    /// Runs `query` in the background if the result has expired. Returns `None` until the first one has finished.
    pub async fn get_result(&self, query: impl Future<Output = Option<T>> + Send + 'static) -> Option<Arc<T>> {
        let start_time = Instant::now();
        if let Some(mut expires_at) = self.expires_at.clone().try_lock_owned().ok().filter(|time| **time <= start_time)
        {
            let result = self.result.clone();
            let task = tokio::spawn(async move {
                result.send_replace(query.await.map(Arc::new));
                *expires_at = Instant::now() + MIN_LIFETIME.max(start_time.elapsed() * LIFETIME_FACTOR);
            });
            drop(tokio::time::timeout(QUERY_WAIT, task).await);
        }
        self.result.borrow().clone()
    }
}
