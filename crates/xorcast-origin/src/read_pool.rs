//! Runs the pacer's reads on threads of their own, in the order of their requests. No other work can occupy those.
//!
//! One thread keeps up with the page cache, and waking another costs as much as a read. So further threads start only
//! for the reads that have waited, as behind a slow or stalled disk (journal/origin-disk.md).

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use xorcast_origin_core::ChunkRead;

use crate::clip::StoredClip;
use crate::lock_mutex;

/// The queue depth at the disk. 10 Gbit/s of 67 kB pieces need 19 threads for each millisecond of latency.
const MAX_THREADS: usize = 64;
/// A read gets its own thread after this long in the queue. The queue is checked at this interval.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(1);
/// While reads are queued, a thread reports its completed ones at this interval.
const COMPLETION_INTERVAL: Duration = Duration::from_micros(250);

type Read = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    /// Each with the time of its request.
    reads: VecDeque<(Instant, Read)>,
    thread_count: usize,
    /// The threads that have not taken their first read yet.
    starting_count: usize,
    is_monitored: bool,
}

pub struct ReadPool {
    /// Only its blocking threads are used. It is `None` only during the drop.
    threads: Option<Runtime>,
    state: Mutex<State>,
    /// Notified after reads have completed.
    pub completion_signal: Notify,
}

impl Default for ReadPool {
    fn default() -> Self {
        let threads = Builder::new_current_thread().max_blocking_threads(MAX_THREADS).thread_name("read").build();
        let threads = threads.expect("a runtime without drivers needs no resources");
        Self { threads: Some(threads), state: Mutex::default(), completion_signal: Notify::new() }
    }
}

impl Drop for ReadPool {
    /// The last reference can be that of a task or of one of the threads, which must not wait for a stalled read.
    fn drop(&mut self) {
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
        }
    }
}

impl ReadPool {
    pub fn start_read(self: &Arc<Self>, read: ChunkRead<StoredClip>) {
        self.queue_read(Box::new(move || read.run()));
    }

    fn queue_read(self: &Arc<Self>, read: Read) {
        let mut state = lock_mutex(&self.state);
        state.reads.push_back((Instant::now(), read));
        if state.thread_count == 0 {
            self.start_threads(&mut state, 1);
        } else if !std::mem::replace(&mut state.is_monitored, true) {
            tokio::spawn(self.clone().monitor_queue());
        }
    }

    fn start_threads(self: &Arc<Self>, state: &mut State, count: usize) {
        for _ in 0..count.min(MAX_THREADS - state.thread_count) {
            (state.thread_count, state.starting_count) = (state.thread_count + 1, state.starting_count + 1);
            let pool = self.clone();
            self.threads.as_ref().expect("the pool is in use").spawn_blocking(move || pool.run_reads());
        }
    }

    /// Runs until the queue is empty.
    async fn monitor_queue(self: Arc<Self>) {
        loop {
            tokio::time::sleep(MAX_QUEUE_TIME).await;
            let (mut state, now) = (lock_mutex(&self.state), Instant::now());
            let overdue_count = state.reads.partition_point(|&(requested_at, _)| requested_at + MAX_QUEUE_TIME < now);
            let count = overdue_count.saturating_sub(state.starting_count);
            self.start_threads(&mut state, count);
            // A thread can have stalled before it has reported its previous read.
            self.completion_signal.notify_one();
            if state.reads.is_empty() {
                state.is_monitored = false;
                return;
            }
        }
    }

    fn run_reads(&self) {
        let (mut state, mut notified_at) = (lock_mutex(&self.state), Instant::now());
        state.starting_count -= 1;
        while let Some((_, read)) = state.reads.pop_front() {
            drop(state);
            read();
            state = lock_mutex(&self.state);
            if state.reads.is_empty() || notified_at.elapsed() >= COMPLETION_INTERVAL {
                drop(state);
                self.completion_signal.notify_one();
                (notified_at, state) = (Instant::now(), lock_mutex(&self.state));
            }
        }
        state.thread_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// journal/bugs/revocations-stop-origin-reads.md
    #[test]
    fn read_completes_while_other_work_occupies_every_blocking_thread() {
        let runtime = Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
        let (_stall, stall_end) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || stall_end.recv());
        runtime.block_on(async {
            let pool = Arc::new(ReadPool::default());
            pool.queue_read(Box::new(|| {}));
            tokio::time::timeout(Duration::from_secs(60), pool.completion_signal.notified()).await.unwrap();
        });
    }

    #[tokio::test]
    async fn stalled_reads_delay_neither_a_later_read_nor_the_report_of_an_earlier_one() {
        let (pool, (sender, mut indexes)) = (Arc::new(ReadPool::default()), tokio::sync::mpsc::unbounded_channel());
        let mut stalls = Vec::new();
        for index in 0..MAX_THREADS + 1 {
            let ((stall, stall_end), sender) = (std::sync::mpsc::channel::<()>(), sender.clone());
            stalls.extend((index % MAX_THREADS != 0).then_some(stall));
            pool.queue_read(Box::new(move || _ = stall_end.recv().map_err(|_| sender.send(index))));
        }
        let receive_completions = async {
            pool.completion_signal.notified().await;
            [indexes.recv().await, indexes.recv().await]
        };
        let mut completed = tokio::time::timeout(Duration::from_secs(60), receive_completions).await.unwrap();
        completed.sort();
        assert_eq!(completed, [Some(0), Some(MAX_THREADS)]);
    }
}
