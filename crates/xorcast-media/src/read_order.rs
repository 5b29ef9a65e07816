//! Derives a [`Playback`] from the time at which a player first reads each block of a file.
//!
//! A segment is verified as a whole, so only a block's segment matters, and a segment's blocks keep their file order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use xorcast_proto::{Geometry, MAX_EXTENTS, Playback, list_segment_end_times, merge_adjacent_ranges};

/// Chromium requests aligned blocks of this size, and passes only complete ones to its demuxer.
const BLOCK_BYTES: u64 = 32 << 10;
/// Before a header, players wait for the bytes of a shorter gap instead of seeking: Chromium for 5 blocks, and ffmpeg for its socket's
/// receive buffer, which starts at 4 blocks, beyond its own buffer.
const MAX_READ_THROUGH_BLOCKS: usize = 6;
/// Between samples, Chromium skips no gap, and ffmpeg none up to about 10 s, once Linux has enlarged its receive buffer.
/// A gap of more playback time than this stays late, because closing it would delay every other player as much.
const MAX_SAMPLE_GAP_S: f64 = 15.0;
/// ffmpeg reads samples in file order unless their times differ by more than this.
const FILE_ORDER_WINDOW: Duration = Duration::from_secs(1);

/// The time at which a player first reads each part of a file.
pub struct ReadOrder {
    size_bytes: u64,
    /// For each block, the time of its earliest sample, or `Duration::MAX`.
    sample_times: Vec<Duration>,
    /// The same for its other parts. A player reads them in short requests.
    header_times: Vec<Duration>,
}

/// Consecutive blocks of one segment.
#[derive(Clone, Debug)]
struct Run {
    segment: usize,
    blocks: Range<usize>,
}

impl ReadOrder {
    pub fn new(size_bytes: u64) -> Self {
        let times = vec![Duration::MAX; size_bytes.div_ceil(BLOCK_BYTES) as usize];
        Self { size_bytes, sample_times: times.clone(), header_times: times }
    }

    /// `range` must be within the file. `get_time` maps an offset from its start to the time at which it is read.
    pub fn record_samples(&mut self, range: Range<u64>, get_time: impl Fn(u64) -> Duration) {
        lower_times(&mut self.sample_times, range, get_time);
    }

    pub fn record_header(&mut self, range: Range<u64>, time: Duration) {
        lower_times(&mut self.header_times, range, |_| time);
    }

    /// Counts the bytes of the blocks that have a sample of `time` or earlier.
    pub(crate) fn count_sample_bytes(&self, time: Duration) -> u64 {
        self.sample_times.iter().filter(|&&other| other <= time).count() as u64 * BLOCK_BYTES
    }

    /// Also returns whether a player that reads the samples in file order gets each in time.
    pub fn build_playback(self, geometry: Geometry, duration: Duration) -> (Playback, bool) {
        let end_times = list_segment_end_times(duration);
        let find_segment = |time: Duration| end_times.partition_point(|&end_time| end_time < time);
        let mut segments = self.assign_sample_segments(find_segment);
        let bytes_per_s = self.size_bytes as f64 / duration.as_secs_f64();
        close_gaps(&mut segments, (bytes_per_s * MAX_SAMPLE_GAP_S) as usize / BLOCK_BYTES as usize);
        let sample_blocks = segments.iter().zip(&self.sample_times).filter(|(_, time)| **time != Duration::MAX);
        let is_in_file_order = sample_blocks.map(|(segment, _)| segment).is_sorted();
        segments
            .iter_mut()
            .zip(&self.header_times)
            .for_each(|(segment, &time)| *segment = find_segment(time).min(*segment));
        close_gaps(&mut segments, MAX_READ_THROUGH_BLOCKS);
        let mut runs = limit_run_count(list_runs(&segments));
        runs.sort_by_key(|run| run.segment);
        let get_offset = |block: usize| (block as u64 * BLOCK_BYTES).min(self.size_bytes);
        let get_extent = |run: &Run| get_offset(run.blocks.start)..get_offset(run.blocks.end);
        let count_needed_bytes = |time: Duration| {
            let is_needed = |run: &&Run| time >= duration || run.segment <= find_segment(time);
            runs.iter().filter(is_needed).map(get_extent).map(|extent| extent.end - extent.start).sum()
        };
        let extents = merge_adjacent_ranges(runs.iter().map(get_extent).collect());
        (Playback::new(geometry, duration, extents, count_needed_bytes), is_in_file_order)
    }

    /// Returns each block's segment. A block is read before every later one within [`FILE_ORDER_WINDOW`] of its time.
    fn assign_sample_segments(&self, find_segment: impl Fn(Duration) -> usize) -> Vec<usize> {
        let mut later_times = BTreeSet::new();
        let assign_segment = |&time: &Duration| {
            later_times.insert(time);
            find_segment(*later_times.range(time.saturating_sub(FILE_ORDER_WINDOW)..).next().unwrap_or(&time))
        };
        let mut segments: Vec<_> = self.sample_times.iter().rev().map(assign_segment).collect();
        segments.reverse();
        segments
    }
}

fn lower_times(block_times: &mut [Duration], range: Range<u64>, get_time: impl Fn(u64) -> Duration) {
    let mut position = range.start;
    while position < range.end {
        let time = &mut block_times[(position / BLOCK_BYTES) as usize];
        *time = get_time(position - range.start).min(*time);
        position = (position + 1).next_multiple_of(BLOCK_BYTES);
    }
}

/// Moves up to `max_block_count` consecutive blocks that lie between two blocks of earlier segments into the later of those.
fn close_gaps(segments: &mut [usize], max_block_count: usize) {
    for segment in 0..segments.iter().copied().max().unwrap_or(0) {
        let mut groups = segments.chunk_by_mut(|left, right| (*left <= segment) == (*right <= segment));
        groups.next_back();
        let gaps = groups.skip(1).filter(|group| group[0] > segment && group.len() <= max_block_count);
        gaps.for_each(|gap| gap.fill(segment));
    }
}

fn list_runs(segments: &[usize]) -> Vec<Run> {
    let mut end = 0;
    let build_run = |group: &[usize]| {
        end += group.len();
        Run { segment: group[0], blocks: end - group.len()..end }
    };
    segments.chunk_by(PartialEq::eq).map(build_run).collect()
}

/// Merges runs until [`MAX_EXTENTS`] remain, shortest first. A merged run has the earlier segment, so no block is late.
fn limit_run_count(runs: Vec<Run>) -> Vec<Run> {
    let mut queue: BTreeSet<_> = runs.iter().map(|run| (run.blocks.len(), run.blocks.start)).collect();
    let mut runs: BTreeMap<_, _> = runs.into_iter().map(|run| (run.blocks.start, run)).collect();
    while runs.len() > MAX_EXTENTS
        && let Some((_, start)) = queue.pop_first()
    {
        let Some(mut run) = runs.remove(&start) else { continue };
        let neighbors = [runs.range(..start).next_back(), runs.range(start..).next()];
        let neighbors: Vec<Run> = neighbors.into_iter().flatten().map(|(_, neighbor)| neighbor.clone()).collect();
        let earlier_segments = neighbors.iter().map(|neighbor| neighbor.segment).filter(|&other| other < run.segment);
        if let Some(segment) = earlier_segments.max() {
            run.segment = segment;
            for Run { blocks, .. } in neighbors.iter().filter(|neighbor| neighbor.segment == segment) {
                runs.remove(&blocks.start);
                queue.remove(&(blocks.len(), blocks.start));
                run.blocks = run.blocks.start.min(blocks.start)..run.blocks.end.max(blocks.end);
            }
            queue.insert((run.blocks.len(), run.blocks.start));
        }
        runs.insert(run.blocks.start, run);
    }
    runs.into_values().collect()
}
