//! Measures the goodput that other traffic leaves on each Wi-Fi channel (journal/channels.md).
//!
//! The origin sends to one phone of a channel at a time, so each phone receives at a steady rate: its link's, or the
//! channel's. If the origin sends faster than the channel delivers, the transfers overlap, and a phone's rate falls below
//! its own best. Only that lowers the estimate, so slow links do not. The channel is then saturated, and its goodput is
//! what its phones receive together. Any phone that receives faster than the estimate raises it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{ChannelId, Timestamp, TransferReport};

use crate::ConnectionId;

/// The goodput is the sum of the reports of this period.
const SAMPLE_WINDOW: Duration = Duration::from_secs(2);
/// A phone shares the channel if its rate is below this share of its best.
const OVERLAP_RATE_SHARE: f64 = 0.75;
/// Rates that differ by less than this factor count as equal.
const TOLERANCE_FACTOR: f64 = 1.1;
/// One report raises an estimate by at most this factor.
const MAX_INCREASE_FACTOR: f64 = 1.25;
/// A report above this multiple of the configured rate has timed bursts of an access point. It shows only that the
/// channel has had no queue, so it raises the estimate by the smaller factor.
const BURST_FACTOR: f64 = 1.5;
const BURST_INCREASE_FACTOR: f64 = 1.02;
/// Admission gets the lowest estimate of this period, because each increase is a probe.
const ADMISSION_MEMORY: Duration = Duration::from_secs(8);
/// The configured rate applies again when no report has confirmed an estimate for this long.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(30);
/// No report lowers an estimate below this share of the configured rate, so the channel carries further samples.
const MIN_RATE_SHARE: f64 = 0.02;
/// Phones choose the channels that they name, so further ones are not measured.
const MAX_CHANNEL_COUNT: usize = 1 << 16;
const MAX_SAMPLE_COUNT: usize = 1024;

struct Sample {
    received_at: Timestamp,
    connection: ConnectionId,
    byte_count: f64,
    /// In bytes per second, like all rates.
    rate: f64,
    /// The connection's highest rate since it last was idle for [`SAMPLE_WINDOW`].
    best_rate: f64,
    is_burst: bool,
}

#[derive(Default)]
struct ChannelState {
    /// Oldest first.
    samples: VecDeque<Sample>,
    /// A rate below the configured one, and when it expires.
    estimate: Option<(f64, Timestamp)>,
    /// The lowest recent estimate, and when it expires.
    lowest_estimate: Option<(f64, Timestamp)>,
}

impl ChannelState {
    fn remove_expired(&mut self, now: Timestamp) {
        while self.samples.pop_front_if(|sample| now - sample.received_at > SAMPLE_WINDOW).is_some() {}
        self.estimate.take_if(|&mut (_, expires_at)| expires_at <= now);
        self.lowest_estimate.take_if(|&mut (_, expires_at)| expires_at <= now);
    }
}

pub(crate) struct ChannelMeter {
    configured_rate: f64,
    channels: FxHashMap<ChannelId, ChannelState>,
}

impl ChannelMeter {
    pub fn new(configured_bytes_per_second: f64) -> Self {
        Self { configured_rate: configured_bytes_per_second, channels: FxHashMap::default() }
    }

    pub fn get_rate(&self, channel: ChannelId) -> f64 {
        self.channels.get(&channel).and_then(|state| state.estimate).map_or(self.configured_rate, |(rate, _)| rate)
    }

    pub fn record_report(&mut self, now: Timestamp, connection: ConnectionId, report: TransferReport) {
        let has_room = |channel: &_| self.channels.len() < MAX_CHANNEL_COUNT || self.channels.contains_key(channel);
        let Some(channel) = report.channel.filter(has_room).filter(|_| report.byte_count > 0) else { return };
        let state = self.channels.entry(channel).or_default();
        state.remove_expired(now);
        let (byte_count, samples) = (report.byte_count as f64, &mut state.samples);
        let rate = byte_count / report.duration.as_secs_f64();
        let (rate, is_burst) = (rate.min(self.configured_rate), rate > BURST_FACTOR * self.configured_rate);
        let previous = samples.iter().rfind(|sample| sample.connection == connection);
        let best_rate = previous.map_or(rate, |previous| previous.best_rate.max(rate));
        samples.drain(..samples.len().saturating_sub(MAX_SAMPLE_COUNT - 1));
        samples.push_back(Sample { received_at: now, connection, byte_count, rate, best_rate, is_burst });

        let current_rate = state.estimate.map_or(self.configured_rate, |(rate, _)| rate);
        let has_other_phones = samples.iter().any(|sample| sample.connection != connection);
        let estimate = if rate < OVERLAP_RATE_SHARE * best_rate && has_other_phones {
            let total_rate = samples.iter().map(|sample| sample.byte_count).sum::<f64>() / SAMPLE_WINDOW.as_secs_f64();
            let timed_samples =
                samples.iter().filter(|sample| !sample.is_burst || now - sample.received_at < SAMPLE_WINDOW / 2);
            let goodput = timed_samples.map(|sample| sample.rate).fold(total_rate, f64::max);
            goodput.clamp(MIN_RATE_SHARE * self.configured_rate, current_rate)
        } else if rate * TOLERANCE_FACTOR >= current_rate {
            rate.clamp(current_rate, current_rate * if is_burst { BURST_INCREASE_FACTOR } else { MAX_INCREASE_FACTOR })
        } else {
            return;
        };
        let is_below_configured_rate = estimate * TOLERANCE_FACTOR < self.configured_rate;
        state.estimate = is_below_configured_rate.then_some((estimate, now + ESTIMATE_LIFETIME));
        if is_below_configured_rate && state.lowest_estimate.is_none_or(|(lowest, _)| estimate <= lowest) {
            state.lowest_estimate = Some((estimate, now + ADMISSION_MEMORY));
        }
    }

    /// Returns the estimates, and forgets the idle channels. They are rounded down to two significant digits, because
    /// each change costs the replicas a commit.
    pub fn list_estimates(&mut self, now: Timestamp) -> BTreeMap<ChannelId, u64> {
        self.channels.values_mut().for_each(|state| state.remove_expired(now));
        self.channels
            .retain(|_, state| state.estimate.or(state.lowest_estimate).is_some() || !state.samples.is_empty());
        let round_rate = |rate: u64| rate - rate % 10_u64.pow(rate.max(10).ilog10() - 1);
        let estimates = self
            .channels
            .iter()
            .filter_map(|(&channel, state)| Some((channel, state.lowest_estimate.or(state.estimate)?.0)));
        estimates.map(|(channel, rate)| (channel, round_rate(rate as u64))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHANNEL: ChannelId = ChannelId(3);

    /// Each second of `rates` has each phone's rate while it receives, and the share of the time that it does.
    fn measure_channel(meter: &mut ChannelMeter, start_s: u64, rates: &[&[(f64, f64)]]) -> Option<u64> {
        let mut now = Timestamp(start_s * 1_000_000);
        for phones in rates.iter().flat_map(|phones| [phones; 2]) {
            now += Duration::from_millis(500);
            for (&(rate, busy_share), index) in phones.iter().zip(0..) {
                let duration = Duration::from_secs_f64(0.5 * busy_share);
                let report =
                    TransferReport { channel: Some(CHANNEL), byte_count: (rate * 0.5 * busy_share) as u64, duration };
                meter.record_report(now, ConnectionId(index), report);
            }
        }
        meter.list_estimates(now).get(&CHANNEL).copied()
    }

    #[test]
    fn slow_links_and_one_stalled_phone_leave_the_configured_rate() {
        let meter = &mut ChannelMeter::new(1000.0);
        assert_eq!(measure_channel(meter, 0, &[&[(100.0, 1.0), (40.0, 1.0), (100.0, 1.0)][..]; 5]), None);
        measure_channel(meter, 10, &[&[(1000.0, 0.5), (1000.0, 0.5)]]);
        assert_eq!(measure_channel(meter, 11, &[&[(10.0, 1.0), (1000.0, 0.5)][..]; 5]), None);
    }

    #[test]
    fn overlapping_transfers_lower_the_estimate_until_a_phone_is_faster_or_it_expires() {
        let overlap = |meter: &mut _, start_s| {
            measure_channel(meter, start_s, &[&[(400.0, 1.0)]]);
            measure_channel(meter, start_s + 1, &[&[(200.0, 1.0), (200.0, 1.0)][..]; 3])
        };
        let meter = &mut ChannelMeter::new(1000.0);
        assert_eq!(overlap(meter, 0), Some(400));
        assert_eq!(measure_channel(meter, 4, &[&[(400.0, 0.5), (400.0, 0.5)][..]; 60]), Some(400));
        assert_eq!(measure_channel(meter, 64, &[&[(1000.0, 0.4)][..]; 2]), Some(400));
        assert_eq!(meter.get_rate(CHANNEL), 1000.0);
        assert_eq!(measure_channel(meter, 66, &[&[(1000.0, 0.4)][..]; 7]), None);
        assert_eq!(overlap(meter, 80), Some(400));
        assert_eq!(measure_channel(meter, 84, &[&[(8000.0, 0.05)][..]; 2]), Some(400));
        assert!((420.0..440.0).contains(&meter.get_rate(CHANNEL)), "bursts raise the pace slowly");
        assert!(meter.list_estimates(Timestamp(86_000_000) + ESTIMATE_LIFETIME).is_empty());
    }
}
