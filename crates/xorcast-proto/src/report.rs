//! What phones report about their requests, and the totals of those reports.
//!
//! Only the phone sees a request's whole life: the time of the fan's call, a refusal for lack of a planner, and a
//! completion from the origin while no replica answers. All statistics of requests therefore come from these reports.

use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{CellId, Rendition, RequestSerial};

/// Limit on the reports of one message.
pub const MAX_REQUEST_REPORTS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RequestReport {
    #[n(0)]
    pub serial: RequestSerial,
    #[n(1)]
    pub clip_id: String,
    /// The phone's cell at the time of the request.
    #[n(2)]
    pub cell: CellId,
    #[n(3)]
    pub stage: RequestStage,
    /// The time from the request to this transmission of the report. It decides in which match the request counts.
    #[n(4)]
    pub age_ms: u32,
}

/// A request reaches each stage at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum RequestStage {
    #[n(0)]
    Refused(#[n(0)] RefusalReason),
    #[n(1)]
    Accepted(#[n(0)] Rendition),
    /// The fan's deadline has passed, or the download has failed. A completion can follow.
    #[n(2)]
    Late,
    /// The request has failed before its acceptance. Up to release 0.4.0, it was also the stage `Abandoned`.
    #[n(3)]
    Cancelled,
    #[n(4)]
    Completed(#[n(0)] Completion),
    /// The app has ended the request before it was late. Until then, the fan had waited this long for playback to
    /// begin or to continue.
    #[n(5)]
    Abandoned(#[n(0)] Duration),
}

/// Times count from the fan's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Completion {
    #[n(0)]
    pub rendition: Rendition,
    #[n(1)]
    pub wait: Duration,
    /// The earliest time at which playback could begin and never stall. `None` if the request was late.
    #[n(2)]
    pub startup: Option<Duration>,
    #[n(3)]
    pub source_bytes: SourceBytes,
}

impl RefusalReason {
    /// Returns the reason's name in metrics and tables.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::UnknownClip => "unknown_clip",
            Self::Overloaded => "overloaded",
            Self::TooManyRequests => "too_many_requests",
            Self::Unavailable => "unavailable",
            Self::Closed => "closed",
            Self::RateLimited => "rate_limited",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    pub accepted_count: u64,
    pub refused_count: u64,
    /// The refusals whose reason is known.
    pub refusal_counts: BTreeMap<RefusalReason, u64>,
    /// Completed by the deadline in the original rendition.
    pub served_count: u64,
    /// Completed by the deadline in the low rendition.
    pub low_count: u64,
    /// Failed, or incomplete at the deadline, whether or not they are still open.
    pub late_count: u64,
    /// Abandoned, or failed before the acceptance.
    pub cancelled_count: u64,
    /// Of the completed requests.
    pub source_bytes: SourceBytes,
    /// Of the completed requests.
    pub waits: DurationHistogram,
    /// Of the played requests.
    pub startups: DurationHistogram,
    /// Of the abandoned requests.
    #[serde(default)]
    pub abandoned_waits: DurationHistogram,
}

impl RequestCounts {
    /// Counts the requests that completed by the deadline in either rendition.
    pub fn count_played(&self) -> u64 {
        self.served_count + self.low_count
    }

    pub fn count_abandoned(&self) -> u64 {
        self.abandoned_waits.count_durations()
    }

    /// Returns the denominator of the served and the played share.
    pub fn count_settled(&self) -> u64 {
        self.count_played() + self.late_count + self.refused_count
    }

    /// Returns a key that sorts the worst service first: by late requests, then by the played and the served share.
    pub fn get_service_rank(&self) -> impl Ord + use<> {
        let get_share = |count: u64| (count << 20).checked_div(self.count_settled()).unwrap_or(u64::MAX);
        (std::cmp::Reverse(self.late_count), get_share(self.count_played()), get_share(self.served_count))
    }

    pub fn record_stage(&mut self, stage: RequestStage) {
        match stage {
            RequestStage::Refused(reason) => {
                self.refused_count += 1;
                *self.refusal_counts.entry(reason).or_default() += 1;
            }
            RequestStage::Accepted(_) => self.accepted_count += 1,
            RequestStage::Late => self.late_count += 1,
            RequestStage::Cancelled => self.cancelled_count += 1,
            RequestStage::Abandoned(wait) => {
                self.cancelled_count += 1;
                self.abandoned_waits.record_duration(wait);
            }
            RequestStage::Completed(Completion { rendition, wait, startup, source_bytes }) => {
                self.add_source_bytes(source_bytes);
                self.waits.record_duration(wait);
                let Some(startup) = startup else { return };
                self.startups.record_duration(startup);
                match rendition {
                    Rendition::Original => self.served_count += 1,
                    Rendition::Low => self.low_count += 1,
                }
            }
        }
    }

    pub fn sum_counts<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut totals = Self::default();
        parts.into_iter().for_each(|part| totals.add_counts(part));
        totals
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.accepted_count += other.accepted_count;
        self.refused_count += other.refused_count;
        add_map(&mut self.refusal_counts, &other.refusal_counts);
        self.served_count += other.served_count;
        self.low_count += other.low_count;
        self.late_count += other.late_count;
        self.cancelled_count += other.cancelled_count;
        self.add_source_bytes(other.source_bytes);
        self.waits.add_histogram(&other.waits);
        self.startups.add_histogram(&other.startups);
        self.abandoned_waits.add_histogram(&other.abandoned_waits);
    }

    fn add_source_bytes(&mut self, added: SourceBytes) {
        let SourceBytes { cache, origin, xor, plain } = &mut self.source_bytes;
        for (total, byte_count) in
            [(cache, added.cache), (origin, added.origin), (xor, added.xor), (plain, added.plain)]
        {
            *total = total.saturating_add(byte_count);
        }
    }
}

/// Returns the index of a quantile among `count` sorted values: the first that covers that share of them.
/// So the 99th percentile of up to 99 values is their maximum.
pub fn get_quantile_index(quantile: f64, count: u64) -> u64 {
    ((quantile * count as f64).ceil() as u64).saturating_sub(1)
}

/// Counts durations, each rounded up to two significant digits of milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurationHistogram {
    counts_by_limit_ms: BTreeMap<u32, u64>,
    sum_us: u64,
}

impl DurationHistogram {
    /// A longer duration counts as this.
    const MAX_DURATION: Duration = Duration::from_secs(1000);

    pub fn record_duration(&mut self, duration: Duration) {
        let duration_us = duration.min(Self::MAX_DURATION).as_micros() as u32;
        let duration_ms = duration_us.div_ceil(1000);
        let step_ms = 10_u32.pow(duration_ms.max(10).ilog10() - 1);
        *self.counts_by_limit_ms.entry(duration_ms.next_multiple_of(step_ms)).or_default() += 1;
        self.sum_us += u64::from(duration_us);
    }

    /// Lists each upper limit that has a count, in ascending order.
    pub fn list_buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.counts_by_limit_ms.iter().map(|(&limit_ms, &count)| (Duration::from_millis(limit_ms.into()), count))
    }

    pub fn count_durations(&self) -> u64 {
        self.counts_by_limit_ms.values().sum()
    }

    pub fn get_sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    /// Returns the duration at [`get_quantile_index`] of the sorted durations.
    pub fn get_quantile(&self, quantile: f64) -> Option<Duration> {
        let (index, mut count) = (get_quantile_index(quantile, self.count_durations()), 0);
        self.list_buckets().find_map(|(limit, bucket_count)| {
            count += bucket_count;
            (count > index).then_some(limit)
        })
    }

    pub fn add_histogram(&mut self, other: &Self) {
        add_map(&mut self.counts_by_limit_ms, &other.counts_by_limit_ms);
        self.sum_us += other.sum_us;
    }
}

fn add_map<K: Copy + Ord>(totals: &mut BTreeMap<K, u64>, counts: &BTreeMap<K, u64>) {
    counts.iter().for_each(|(&key, count)| *totals.entry(key).or_default() += count);
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error, strum::FromRepr,
)]
pub enum RefusalReason {
    #[error("the clip is not in the catalog")]
    UnknownClip,
    #[error("the cell cannot deliver the clip before the deadline")]
    Overloaded,
    #[error("the phone's open requests are at their limit in count or in bytes")]
    TooManyRequests,
    #[error("no coordinator majority or no origin with the clip is reachable, or an operator has paused admission")]
    Unavailable,
    #[error("the match is closed")]
    Closed,
    #[error("the phone has exceeded its limit on requests per second")]
    RateLimited,
}

/// Useful symbol bytes of one request, by source. Padding is not useful, so they add up to the clip's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SourceBytes {
    #[n(0)]
    pub cache: u64,
    #[n(1)]
    pub origin: u64,
    /// From frames that combine two or more clips.
    #[n(2)]
    pub xor: u64,
    /// From all other frames.
    #[n(3)]
    pub plain: u64,
}

impl SourceBytes {
    /// Returns counts in the same proportions whose sum is `total_bytes`, unless all are 0.
    pub fn scale_to_total(self, total_bytes: u64) -> Self {
        let counts = [self.cache, self.origin, self.xor, self.plain].map(u128::from);
        let (mut remaining_count, mut remaining_bytes) = (counts.iter().sum::<u128>(), total_bytes);
        let [cache, origin, xor, plain] = counts.map(|count| {
            let byte_count = (count * u128::from(remaining_bytes) / remaining_count.max(1)) as u64;
            remaining_count -= count;
            remaining_bytes -= byte_count;
            byte_count
        });
        Self { cache, origin, xor, plain }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_rounded_up_to_two_significant_digits() {
        let mut histogram = DurationHistogram::default();
        assert_eq!(histogram.get_quantile(0.5), None);
        for duration_us in [0, 7_001, 431_000, 1_000_000, 19_000_001, u64::MAX] {
            histogram.record_duration(Duration::from_micros(duration_us));
        }
        let quantiles = [0.0, 0.2, 0.5, 0.6, 0.8, 1.0].map(|quantile| histogram.get_quantile(quantile).unwrap());
        assert_eq!(quantiles, [0, 8, 440, 1000, 20_000, 1_000_000].map(Duration::from_millis));
    }

    /// journal/bugs/tail-startup-of-few-requests.md
    #[test]
    fn tail_of_two_durations_is_the_longer_one() {
        let (mut histogram, durations) = (DurationHistogram::default(), [40, 800].map(Duration::from_millis));
        durations.into_iter().for_each(|duration| histogram.record_duration(duration));
        assert_eq!([0.5, 0.99].map(|quantile| histogram.get_quantile(quantile).unwrap()), durations);
    }
}
