//! Turns periodic samples of the venue's totals and the origins' counters into a time series.

use std::collections::{BTreeMap, VecDeque};

use xorcast_proto::{RefusalReason, SourceBytes};

use crate::{Interval, PhoneCounts, RequestCounts};

/// The series covers this long.
const SPAN_S: f64 = 150.0;
/// Samples are due each second, so a longer interval lacks some.
const MAX_INTERVAL_S: f64 = 2.5;

#[derive(Default)]
pub struct History {
    intervals: VecDeque<Interval>,
    /// The time and the totals of the last sample.
    last_sample: Option<(f64, RequestCounts)>,
    /// The time and the value of each origin's last sample.
    origin_samples: BTreeMap<usize, (f64, u64)>,
}

impl History {
    /// `origin_bytes` holds each origin's counter of capped egress, or `None` if the origin did not answer.
    pub fn add_sample(
        &mut self,
        time_s: f64,
        totals: RequestCounts,
        phones: PhoneCounts,
        origin_bytes: &[Option<u64>],
    ) {
        let origin_bytes_per_second = self.measure_origin_rate(time_s, origin_bytes);
        if let Some((start_s, previous)) = &self.last_sample {
            let (duration_s, counts) = (time_s - start_s, subtract_counts(&totals, previous));
            let is_gap = duration_s > MAX_INTERVAL_S;
            self.intervals.push_back(Interval {
                end_s: time_s,
                duration_s,
                is_gap,
                counts,
                origin_bytes_per_second,
                phones,
            });
        }
        self.intervals.drain(..self.intervals.partition_point(|interval| interval.end_s <= time_s - SPAN_S));
        self.last_sample = Some((time_s, totals));
    }

    /// Lists the intervals with times relative to the last sample.
    pub fn list_intervals(&self) -> Vec<Interval> {
        let now_s = self.last_sample.as_ref().map_or(0.0, |(time_s, _)| *time_s);
        self.intervals.iter().map(|interval| Interval { end_s: interval.end_s - now_s, ..interval.clone() }).collect()
    }

    fn measure_origin_rate(&mut self, time_s: f64, origin_bytes: &[Option<u64>]) -> Option<f64> {
        let rates = origin_bytes.iter().enumerate().filter_map(|(index, &byte_count)| {
            let (previous_time_s, previous_count) = self.origin_samples.insert(index, (time_s, byte_count?))?;
            let duration_s = Some(time_s - previous_time_s).filter(|&duration_s| duration_s <= MAX_INTERVAL_S)?;
            Some(byte_count?.checked_sub(previous_count)? as f64 / duration_s)
        });
        rates.reduce(|sum, rate| sum + rate)
    }
}

/// Returns the new decisions and bytes. The totals fall when a match ends.
fn subtract_counts(totals: &RequestCounts, previous: &RequestCounts) -> RequestCounts {
    let subtract_bytes =
        |select: fn(SourceBytes) -> u64| select(totals.source_bytes).saturating_sub(select(previous.source_bytes));
    let subtract_refusals = |(reason, count): (&RefusalReason, &u64)| {
        (*reason, count.saturating_sub(previous.refusal_counts.get(reason).copied().unwrap_or(0)))
    };
    RequestCounts {
        accepted_count: totals.accepted_count.saturating_sub(previous.accepted_count),
        refused_count: totals.refused_count.saturating_sub(previous.refused_count),
        refusal_counts: totals.refusal_counts.iter().map(subtract_refusals).collect(),
        source_bytes: SourceBytes {
            cache: subtract_bytes(|bytes| bytes.cache),
            origin: subtract_bytes(|bytes| bytes.origin),
            xor: subtract_bytes(|bytes| bytes.xor),
            plain: subtract_bytes(|bytes| bytes.plain),
        },
        ..RequestCounts::default()
    }
}
