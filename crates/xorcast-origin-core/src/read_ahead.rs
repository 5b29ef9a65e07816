//! Reads ahead of the pacer, so that neither a disk's latency nor copies and hashes limit its rate.
//!
//! The transfers that are next in service order have their next chunks built by the driver's threads. A transfer whose
//! chunk is not ready yields the cap to the following ones until it is.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashSet;
use xorcast_proto::Timestamp;

use crate::PieceSource;
use crate::chunk_read::PendingChunks;
use crate::keys::FetchKey;
use crate::queue::{Entry, TransferQueue};

/// The reads cover this much of the origin's current rate, which hides a latency of that length.
const READ_AHEAD_TIME: Duration = Duration::from_millis(20);
/// Limits on the number of reads that are ahead, whatever the rate.
const READ_COUNTS: Range<usize> = 8..512;
/// After this many bytes have been read, the transfers that others have displaced lose their chunks.
const MAX_DISPLACED_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The fetches within the horizon, in service order.
    next_keys: Vec<FetchKey>,
    /// The fetches that can have chunks.
    holders: FxHashSet<FetchKey>,
    /// The size of the chunks that were requested since displaced ones were last discarded.
    requested_bytes: u64,
}

impl ReadAhead {
    pub fn get_next_keys(&self) -> &[FetchKey] {
        &self.next_keys
    }

    /// Requests the chunks that the origin will send next at `rate`, in bytes per second.
    pub fn request_chunks<S: PieceSource>(
        &mut self,
        now: Timestamp,
        queue: &mut TransferQueue<S::Clip>,
        source: &mut S,
        (rate, max_chunk_bytes): (f64, u64),
    ) {
        let (mut remaining_bytes, mut read_count) = ((rate * READ_AHEAD_TIME.as_secs_f64()) as u64, 0);
        let mut targets = Vec::new();
        for (key, transfer, sendable_bytes) in queue.list_sendable_transfers() {
            let chunk_bytes = transfer.measure_read_ahead_chunk(max_chunk_bytes);
            let min_count = READ_COUNTS.start.saturating_sub(read_count) as u64;
            let max_count = remaining_bytes.div_ceil(chunk_bytes).max(min_count) as usize;
            let count = max_count.min(READ_COUNTS.end - read_count);
            if count == 0 || transfer.is_fill() {
                break;
            }
            let count = count.min(sendable_bytes.div_ceil(chunk_bytes) as usize);
            // A fetch behind another one of its connection gets no read while that fills the window.
            targets.extend((count > 0).then_some((key, count)));
            remaining_bytes = remaining_bytes.saturating_sub(sendable_bytes.min(count as u64 * chunk_bytes));
            read_count += count;
        }
        self.next_keys.clear();
        for (key, count) in targets {
            let Some(Entry::Ready(transfer)) = queue.get_entry(key) else { unreachable!("{key:?} is sendable") };
            self.next_keys.push(key);
            if transfer.has_oversized_chunk(max_chunk_bytes) {
                transfer.pending_chunks = PendingChunks::default();
            }
            while transfer.pending_chunks.chunks.len() < count
                && let Some(read) = transfer.request_chunk(now, key.1, max_chunk_bytes)
            {
                self.requested_bytes += transfer.measure_read_ahead_chunk(max_chunk_bytes);
                self.holders.insert(key);
                source.start_read(read);
            }
        }
        if self.requested_bytes > MAX_DISPLACED_BYTES {
            let next_keys = FxHashSet::from_iter(self.next_keys.iter().copied());
            for &key in self.holders.difference(&next_keys) {
                if let Some(Entry::Ready(transfer)) = queue.get_entry(key) {
                    transfer.pending_chunks = PendingChunks::default();
                }
            }
            (self.holders, self.requested_bytes) = (next_keys, 0);
        }
    }
}
