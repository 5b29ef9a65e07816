//! Checks the samples that the tables describe, and records when a player reads them.

use std::ops::Range;
use std::time::Duration;

use super::Mp4Error;
use crate::ReadOrder;

pub(super) struct SampleRecorder {
    pub(super) order: ReadOrder,
    pub(super) size_bytes: u64,
    pub(super) sample_bytes: u64,
    /// The earliest read time of a sample since the last reset.
    pub(super) earliest_time: Duration,
}

impl SampleRecorder {
    /// See [`ReadOrder::record_samples`].
    pub(super) fn record_samples(
        &mut self,
        id: u32,
        range: Range<u64>,
        get_time: impl Fn(u64) -> Duration,
    ) -> Result<(), Mp4Error> {
        if range.is_empty() {
            return Ok(());
        }
        if range.end > self.size_bytes {
            return Err(Mp4Error::SampleExceedsFile { id, end: range.end, size_bytes: self.size_bytes });
        }
        // Tracks may share samples. The limit bounds the work that a small table can cause.
        self.sample_bytes += range.end - range.start;
        if self.sample_bytes / 16 > self.size_bytes {
            return Err(Mp4Error::InvalidTrack { id, cause: "samples that overlap" });
        }
        self.earliest_time = self.earliest_time.min(get_time(0));
        self.order.record_samples(range, get_time);
        Ok(())
    }
}
