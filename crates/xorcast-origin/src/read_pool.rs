//! Runs the pacer's reads on blocking threads, in the order of their requests.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tokio::sync::Notify;
use xorcast_origin_core::ChunkRead;

use crate::clip::StoredClip;
use crate::lock_mutex;

/// The queue depth at the disk. 10 Gbit/s of 67 kB pieces need 19 threads for each millisecond of latency.
const MAX_THREADS: usize = 64;

#[derive(Default)]
struct State {
    reads: VecDeque<ChunkRead<StoredClip>>,
    thread_count: usize,
}

#[derive(Default)]
pub struct ReadPool {
    state: Mutex<State>,
    /// Notified after each read.
    pub completion_signal: Notify,
}

impl ReadPool {
    pub fn start_read(self: &Arc<Self>, read: ChunkRead<StoredClip>) {
        let mut state = lock_mutex(&self.state);
        state.reads.push_back(read);
        if state.thread_count < MAX_THREADS {
            state.thread_count += 1;
            drop(state);
            let pool = self.clone();
            tokio::task::spawn_blocking(move || {
                while let Some(read) = pool.take_read() {
                    read.run();
                    pool.completion_signal.notify_one();
                }
            });
        }
    }

    /// After `None`, the calling thread no longer counts.
    fn take_read(&self) -> Option<ChunkRead<StoredClip>> {
        let mut state = lock_mutex(&self.state);
        let read = state.reads.pop_front();
        state.thread_count -= usize::from(read.is_none());
        read
    }
}
