//! The venue's ledger of Wi-Fi channels, which the replicated state owns. It only adds and compares integers.
//!
//! A request's claim commits together with its admission, and lasts until the request is closed. The claims belong to
//! requests, not to cells, so a takeover loses none, and a channel can have the phones of any number of cells. A planner
//! lowers a claim as its bytes arrive, and moves it when its phone roams. The origin sends each channel's bytes in
//! deadline order, so a request fits if the bytes that are due by each deadline take no longer than the time until then.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{ChannelId, PhoneId, RequestId, RequestSerial, Timestamp};

/// A claim that no planner has renewed for this long has ended. It covers the reservation of a silent phone.
const CLAIM_LIFETIME: Duration = Duration::from_secs(36);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
/// A claim is reported when its bytes differ from the committed ones by this much airtime, or a deadline by this time.
const REPORTED_DIFFERENCE: Duration = Duration::from_millis(500);
/// Phones choose the channels that they name, so the refusals of further ones are not counted.
const MAX_LISTED_CHANNELS: usize = 1 << 16;

/// What one request needs from the origins on its phone's channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelClaim {
    pub channel: ChannelId,
    pub measured_at: Timestamp,
    /// Each time by which bytes must have been sent, with their count, earliest first.
    pub steps: Vec<(Timestamp, u64)>,
}

impl ChannelClaim {
    pub fn count_bytes(&self) -> u64 {
        self.steps.iter().map(|&(_, byte_count)| byte_count).sum()
    }

    fn is_current(&self, now: Timestamp) -> bool {
        now - self.measured_at < CLAIM_LIFETIME
    }
}

/// One admission's claim on a channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelBooking {
    /// The current claims of the cell's requests on the channel, the admitted one's included.
    pub claims: BTreeMap<RequestId, ChannelClaim>,
    pub configured_bytes_per_second: u64,
    /// The part of the channel's rate that the claims may use. The remainder is for framing and roaming.
    pub usable_percent: u64,
    /// The further part that the request leaves to the low renditions of later ones.
    pub reserved_bytes_per_second: u64,
}

impl ChannelBooking {
    fn get_usable_rate(&self, measured_rate: Option<u64>) -> u64 {
        let rate = measured_rate.unwrap_or(u64::MAX).min(self.configured_bytes_per_second);
        (rate * self.usable_percent / 100).saturating_sub(self.reserved_bytes_per_second)
    }
}

/// A planner's changes between its admissions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelReport {
    pub claims: Vec<(RequestId, ChannelClaim)>,
    /// The refusals since the previous report.
    pub refused_counts: BTreeMap<ChannelId, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelLoad {
    pub channel: ChannelId,
    /// The lowest constant rate that meets all deadlines.
    pub bytes_per_second: u64,
    pub request_count: usize,
    pub refused_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelLedger {
    claims: BTreeMap<(ChannelId, RequestId), ChannelClaim>,
    request_channels: BTreeMap<RequestId, ChannelId>,
    /// Has every channel that has had a claim or a refusal.
    refused_counts: BTreeMap<ChannelId, u64>,
}

impl ChannelLedger {
    pub fn is_empty(&self) -> bool {
        self.refused_counts.is_empty()
    }

    pub fn get_claim(&self, request: RequestId) -> Option<&ChannelClaim> {
        self.claims.get(&(*self.request_channels.get(&request)?, request))
    }

    /// Returns whether `request`, and all that is due after it, meets its deadlines. `get_measured_rate` returns the
    /// bytes per second of a channel that delivers less than its configured rate.
    pub fn fits_booking(
        &self,
        request: RequestId,
        booking: &ChannelBooking,
        get_measured_rate: impl FnOnce(ChannelId) -> Option<u64>,
    ) -> bool {
        let Some(ChannelClaim { channel, measured_at: now, steps }) = booking.claims.get(&request) else { return true };
        let Some(&(first_due_at, _)) = steps.first() else { return true };
        let last_due_at = self.find_last_tight_deadline(booking, get_measured_rate(*channel), *now);
        last_due_at.is_none_or(|due_at| due_at < first_due_at)
    }

    /// Returns the last deadline that the channel of `booking` would miss if it started to send at `start`.
    pub fn find_last_tight_deadline(
        &self,
        booking: &ChannelBooking,
        measured_rate: Option<u64>,
        start: Timestamp,
    ) -> Option<Timestamp> {
        let (own, usable_rate) = (booking.claims.values().next()?, booking.get_usable_rate(measured_rate));
        let others =
            self.iterate_claims(own.channel, own.measured_at).filter(|(id, _)| !booking.claims.contains_key(id));
        let claims = others.map(|(_, claim)| claim).chain(booking.claims.values());
        list_needed_rates(claims, start).filter(|&(_, rate)| rate > usable_rate).last().map(|(due_at, _)| due_at)
    }

    /// Replaces the request's claim, unless a later one has been recorded.
    pub fn record_claim(&mut self, request: RequestId, claim: &ChannelClaim) {
        if self.get_claim(request).is_none_or(|recorded| recorded.measured_at <= claim.measured_at) {
            self.remove_claim(request);
            self.claims.insert((claim.channel, request), claim.clone());
            self.request_channels.insert(request, claim.channel);
            self.add_refusals(claim.channel, 0);
        }
    }

    pub fn remove_claim(&mut self, request: RequestId) {
        self.request_channels.remove(&request).inspect(|&channel| _ = self.claims.remove(&(channel, request)));
    }

    pub fn retain_claims(&mut self, is_kept: impl Fn(&RequestId) -> bool) {
        self.claims.retain(|(_, request), _| is_kept(request));
        self.request_channels.retain(|request, _| is_kept(request));
    }

    /// Removes the claims that have ended by `now`, or were measured after `latest_time`. Planners report open ones again.
    pub fn remove_outdated_claims(&mut self, now: Timestamp, latest_time: Timestamp) {
        let is_outdated = |_: &_, claim: &mut ChannelClaim| !claim.is_current(now) || claim.measured_at > latest_time;
        self.claims
            .extract_if(.., is_outdated)
            .for_each(|((_, request), _)| _ = self.request_channels.remove(&request));
    }

    pub fn add_refusals(&mut self, channel: ChannelId, count: u64) {
        if self.refused_counts.len() < MAX_LISTED_CHANNELS || self.refused_counts.contains_key(&channel) {
            *self.refused_counts.entry(channel).or_default() += count;
        }
    }

    /// Returns whether `claim` differs enough from the recorded one to be worth a commit.
    pub fn is_report_due(&self, request: RequestId, claim: &ChannelClaim, configured_bytes_per_second: u64) -> bool {
        let max_bytes = configured_bytes_per_second * REPORTED_DIFFERENCE.as_millis() as u64 / 1000;
        let Some(recorded) = self.get_claim(request) else { return !claim.steps.is_empty() };
        let last_times = [recorded, claim].map(|claim| claim.steps.last().map(|&(due_at, _)| due_at));
        recorded.channel != claim.channel
            || recorded.count_bytes().abs_diff(claim.count_bytes()) > max_bytes
            || (claim.measured_at - recorded.measured_at >= RENEWAL_INTERVAL && !recorded.steps.is_empty())
            || matches!(last_times, [Some(old), Some(new)] if (new - old).max(old - new) > 4 * REPORTED_DIFFERENCE)
    }

    pub fn list_loads(&self, now: Timestamp) -> impl Iterator<Item = ChannelLoad> {
        self.refused_counts.iter().map(move |(&channel, &refused_count)| {
            let claims = self.iterate_claims(channel, now).map(|(_, claim)| claim);
            let request_count = claims.clone().count();
            let rates = list_needed_rates(claims, now).filter(|&(due_at, _)| due_at > now + REPORTED_DIFFERENCE);
            let bytes_per_second = rates.map(|(_, rate)| rate).max().unwrap_or(0);
            ChannelLoad { channel, bytes_per_second, request_count, refused_count }
        })
    }

    fn iterate_claims(
        &self,
        channel: ChannelId,
        now: Timestamp,
    ) -> impl Iterator<Item = (RequestId, &ChannelClaim)> + Clone {
        let [first, last] =
            [0, u64::MAX].map(|id| (channel, RequestId { phone: PhoneId(id), serial: RequestSerial(id) }));
        let claims = self.claims.range(first..=last).filter(move |(_, claim)| claim.is_current(now));
        claims.map(|(&(_, request), claim)| (request, claim))
    }
}

/// The ledger, with what each live origin has measured.
pub struct CommittedChannels<'a> {
    pub ledger: &'a ChannelLedger,
    pub measured_rates: Vec<&'a BTreeMap<ChannelId, u64>>,
}

impl CommittedChannels<'_> {
    /// Returns the bytes per second of a channel that delivers less than its configured rate.
    pub fn get_measured_rate(&self, channel: ChannelId) -> Option<u64> {
        self.measured_rates.iter().filter_map(|rates| rates.get(&channel).copied()).min()
    }
}

/// Returns each due time of `claims`, with the bytes per second that send everything that is due by then.
fn list_needed_rates<'a>(
    claims: impl Iterator<Item = &'a ChannelClaim>,
    now: Timestamp,
) -> impl Iterator<Item = (Timestamp, u64)> {
    let mut steps = Vec::from_iter(claims.flat_map(|claim| claim.steps.iter().copied()));
    steps.sort_unstable();
    let mut total_bytes = 0_u128;
    steps.into_iter().map(move |(due_at, byte_count)| {
        total_bytes += u128::from(byte_count);
        (due_at, u64::try_from(total_bytes * 1_000_000 / (due_at - now).as_micros().max(1)).unwrap_or(u64::MAX))
    })
}
