//! What the accepted requests and plays lack at the time of a fault. Nothing here reads what was delivered afterwards.

use std::path::Path;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::list_segment_end_times;

use super::playback::Progress;
use super::summaries::RequestSummary;
use crate::{RemainderRecord, Workload, WorkloadError, visit_records};

/// The missing bytes of one request or play that have one deadline.
#[derive(Clone, Copy)]
pub(super) struct Remainder {
    /// The row of requests.csv.
    pub request: usize,
    pub due_s: f64,
    pub byte_count: f64,
}

pub(super) struct RemainderHistory<'a> {
    workload: &'a Workload,
    summaries: &'a [RequestSummary<'a>],
    progress: &'a FxHashMap<usize, Progress>,
    /// The rows of remainders.csv by request index; `None` without that file.
    records: Option<FxHashMap<usize, Vec<RemainderRecord>>>,
}

impl<'a> RemainderHistory<'a> {
    pub fn read(
        workload: &'a Workload,
        directory: &Path,
        summaries: &'a [RequestSummary<'a>],
        progress: &'a FxHashMap<usize, Progress>,
    ) -> Result<Self, WorkloadError> {
        let mut records: FxHashMap<_, Vec<_>> = FxHashMap::default();
        let has_file =
            visit_records(directory, |row: RemainderRecord| records.entry(row.request_index).or_default().push(row))?;
        Ok(Self { workload, summaries, progress, records: has_file.then_some(records) })
    }

    /// Returns what the accepted requests that are open at `time_s` lack, of the phones for which `is_included` holds.
    /// It omits the bytes that are already overdue, and those that the fan's cancel or crash makes unnecessary.
    pub fn list_remainders(&self, time_s: f64, is_included: impl Fn(usize) -> bool) -> Vec<Remainder> {
        let mut open_requests = Vec::from_iter((0..self.summaries.len()).filter(|&request| {
            let summary = &self.summaries[request];
            summary.get_open_period(self.workload).contains(&time_s) && is_included(summary.phone)
        }));
        // A phone's requests for one file share its bytes. They count once, for the earliest download or else play.
        let get_file = |&request: &usize| {
            let summary = &self.summaries[request];
            (summary.phone, summary.clip, summary.record.rendition as u8)
        };
        open_requests.sort_by_key(|request| (get_file(request), self.summaries[*request].play.is_some()));
        open_requests.dedup_by_key(|request| get_file(request));
        let mut remainders = Vec::new();
        for request in open_requests {
            let summary = &self.summaries[request];
            let size_bytes = self.workload.get_rendition_size(summary.clip, summary.record.rendition) as f64;
            let duration_s = if summary.play.is_some() { self.workload.clips[summary.clip].duration_s } else { 0.0 };
            for (offset_bytes, byte_count) in self.list_missing_bytes(request, size_bytes, time_s) {
                let due_s =
                    summary.start_s + self.workload.scenario.deadline_s + duration_s * offset_bytes / size_bytes;
                if byte_count > 0.0 && (time_s..summary.abandoned_at_s.unwrap_or(f64::INFINITY)).contains(&due_s) {
                    remainders.push(Remainder { request, due_s, byte_count });
                }
            }
        }
        remainders
    }

    /// Returns the offset of each segment, and the bytes of it that the request lacks at `time_s`.
    fn list_missing_bytes(&self, request: usize, size_bytes: f64, time_s: f64) -> Vec<(f64, f64)> {
        let Some(records) = &self.records else { return self.estimate_missing_bytes(request, size_bytes, time_s) };
        // The first sample from `time_s` on is a lower bound. The one before would include bytes that had arrived.
        let rows = records.get(&request).map_or(&[][..], Vec::as_slice);
        let later_rows = &rows[rows.partition_point(|row| row.time_s < time_s)..];
        let sample = later_rows.chunk_by(|left, right| left.time_s == right.time_s).next().unwrap_or_default();
        sample.iter().map(|row| (row.offset_bytes as f64, row.missing_bytes as f64)).collect()
    }

    /// Without samples, every byte counts as missing that is neither readable nor cached. That is an upper bound.
    fn estimate_missing_bytes(&self, request: usize, size_bytes: f64, time_s: f64) -> Vec<(f64, f64)> {
        let summary = &self.summaries[request];
        let rows = self.progress.get(&request).into_iter().flatten();
        let readable_bytes = rows.take_while(|row| row.0 <= time_s).last().map_or(0.0, |row| row.1 as f64);
        let uncached_share = (1.0 - summary.record.get_source_bytes().cache as f64 / size_bytes).max(0.0);
        let duration_s = self.workload.clips[summary.clip].duration_s;
        let end_times = list_segment_end_times(Duration::from_secs_f64(duration_s));
        let ends = end_times.iter().map(|time| size_bytes * time.as_secs_f64() / duration_s);
        let (mut segments, mut offset_bytes) = (Vec::new(), 0.0);
        for end_bytes in ends.filter(|&end_bytes| end_bytes < size_bytes).chain([size_bytes]) {
            segments.push((offset_bytes, (end_bytes - readable_bytes.max(offset_bytes)).max(0.0) * uncached_share));
            offset_bytes = end_bytes;
        }
        segments
    }
}
