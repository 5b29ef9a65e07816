//! What the cell's requests need from their phones' Wi-Fi channels (journal/channels.md).

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_admission::time_budget::get_origin_time_s;
use xorcast_admission::{ChannelBooking, ChannelClaim, ChannelReport, CommittedChannels, Scenario, compute_schedule};
use xorcast_proto::{ChannelId, RefusalReason, RequestId, Timestamp, to_bytes_per_second};

use super::Planner;
use crate::cell::Cell;
use crate::phones::PhoneSlot;
use crate::request::RequestSlot;
use crate::{PlacementView, Refusal};

/// The share of a channel that remains after framing, repairs and the gaps between grants.
const PAYLOAD_SHARE: f64 = 0.95;
/// What the origin's keepalives take while a phone's fetches wait. It matters only on a very slow channel.
const KEEPALIVE_BYTES_PER_SECOND: f64 = 210.0;
/// A link limits its phone if its usable rate is below this share of the channel's.
const SLOW_LINK_SHARE: f64 = 0.6;
/// A deadline is tight if its channel has less slack than this. The origin then gets all work that is due by it at once,
/// so that it serves the channel in deadline order. Otherwise players go first.
const MIN_SLACK: Duration = Duration::from_secs(4);

impl Planner {
    /// Tests a request that [`Self::admit_request`] has admitted against its channel, and forgets it if it is refused.
    /// The commit must also enter the returned booking, if any, in the channel ledger.
    ///
    /// An original whose phone would take a low rendition of `low_piece_count` pieces leaves the channel enough for the
    /// low renditions of all its forecast requests.
    pub fn book_channel(
        &mut self,
        now: Timestamp,
        view: &dyn PlacementView,
        request: RequestId,
        low_piece_count: Option<u32>,
    ) -> Result<Option<ChannelBooking>, Refusal> {
        let Some(slot) = self.cell.find_request(request) else { return Ok(None) };
        let Some(mut booking) = self.build_channel_booking(now, slot) else { return Ok(None) };
        let (claim, parameters) = (&booking.claims[&request], &self.cell.parameters);
        let (channel, low_bytes) =
            (claim.channel, u64::from(low_piece_count.unwrap_or(0)) * parameters.geometry.piece_bytes());
        if claim.count_bytes() > low_bytes {
            let phone_count = self.cell.phones.iter().filter(|(_, phone)| phone.channel == Some(channel)).count();
            let request_rate = phone_count as f64 * parameters.forecast_request_share / parameters.forecast_burst_s;
            booking.reserved_bytes_per_second = (request_rate * low_bytes as f64) as u64;
        }
        if view.fits_channel(request, &booking) {
            return Ok(Some(booking));
        }
        if low_piece_count.is_none() {
            *self.channel_refusals.entry(channel).or_default() += 1;
        }
        self.remove_request(slot);
        Err(self.draw_refusal(RefusalReason::Overloaded))
    }

    /// Returns the claims that progress, roaming or a resumption have changed enough to record them in the ledger.
    /// A silent phone keeps its recorded claim. It also finds the channels' tight deadlines.
    pub fn take_channel_report(&mut self, now: Timestamp, channels: CommittedChannels) -> ChannelReport {
        let mut report =
            ChannelReport { claims: Vec::new(), refused_counts: std::mem::take(&mut self.channel_refusals) };
        let rate = to_bytes_per_second(self.cell.parameters.channel_mbit_s) as u64;
        if rate == 0 || self.cell.requests.is_empty() {
            return report;
        }
        let (mut claims, ledger) = (self.measure_claims(now, |_| true), channels.ledger);
        let mut bookings = BTreeMap::new();
        for (&request, claim) in &claims {
            let booking = bookings.entry(claim.channel).or_insert_with(|| self.create_booking(BTreeMap::new()));
            booking.claims.insert(request, claim.clone());
        }
        let find_tight_time = |(channel, booking)| {
            let due_at =
                ledger.find_last_tight_deadline(&booking, channels.get_measured_rate(channel), now + MIN_SLACK);
            Some((channel, due_at?.seconds_since(now)))
        };
        self.cell.tight_channel_times_s = bookings.into_iter().filter_map(find_tight_time).collect();
        for (_, request) in self.cell.requests.iter().filter(|(_, request)| request.is_reporting(now)) {
            // A phone that has left its channel for another network needs nothing more of it.
            let empty_claim = |recorded: &ChannelClaim| ChannelClaim {
                channel: recorded.channel,
                measured_at: now,
                steps: Vec::new(),
            };
            let claim = claims.remove(&request.id).or_else(|| ledger.get_claim(request.id).map(empty_claim));
            let claim = claim.filter(|claim| ledger.is_report_due(request.id, claim, rate));
            report.claims.extend(claim.map(|claim| (request.id, claim)));
        }
        report
    }

    pub(super) fn fits_channel(&self, now: Timestamp, view: &dyn PlacementView, slot: RequestSlot) -> bool {
        let id = self.cell.requests[slot].id;
        self.build_channel_booking(now, slot).is_none_or(|booking| view.fits_channel(id, &booking))
    }

    /// Returns `None` if the request needs no channel.
    fn build_channel_booking(&self, now: Timestamp, slot: RequestSlot) -> Option<ChannelBooking> {
        let (request, parameters) = (&self.cell.requests[slot], &self.cell.parameters);
        let has_work = parameters.channel_mbit_s > 0.0 && request.sum_deficits() > 0;
        let channel = self.cell.phones[request.phone].channel.filter(|_| has_work)?;
        let claims = self.measure_claims(now, |other| other == channel);
        claims.contains_key(&request.id).then(|| self.create_booking(claims))
    }

    fn create_booking(&self, claims: BTreeMap<RequestId, ChannelClaim>) -> ChannelBooking {
        let parameters = &self.cell.parameters;
        ChannelBooking {
            claims,
            configured_bytes_per_second: to_bytes_per_second(parameters.channel_mbit_s) as u64,
            usable_percent: (100.0 * PAYLOAD_SHARE * (1.0 - parameters.tolerated_moving_share)) as u64,
            reserved_bytes_per_second: 0,
        }
    }

    /// Returns the claims on the channels for which `is_included` is true. A request claims what the origin would send
    /// for it now or after the tolerated sharer loss. Like a link, a channel need not survive the loss of the radio.
    fn measure_claims(
        &self,
        now: Timestamp,
        is_included: impl Fn(ChannelId) -> bool,
    ) -> BTreeMap<RequestId, ChannelClaim> {
        let cell = &self.cell;
        let demands = cell.list_demands(&self.clock, now, |_| true);
        let schedules = demands.iter().any(|demand| demand.is_reachable).then(|| {
            [Scenario::Nominal, Scenario::SharerLoss]
                .map(|scenario| compute_schedule(&cell.envelope, self.clock.get_conditions(0.0), scenario, &demands))
        });
        let mut claims = BTreeMap::new();
        for (index, demand) in demands.iter().enumerate() {
            let Some(channel) = cell.phones[demand.phone].channel.filter(|&channel| is_included(channel)) else {
                continue;
            };
            let piece_count = match &schedules {
                Some([nominal, loss]) if demand.is_reachable => {
                    nominal[index].origin_count.max(loss[index].origin_count)
                }
                _ => demand.piece_count,
            };
            let due_at = now + Duration::from_secs_f64(demand.get_origin_time_s());
            let byte_count = (piece_count * cell.parameters.geometry.piece_bytes() as f64) as u64;
            let new_claim = || ChannelClaim { channel, measured_at: now, steps: Vec::new() };
            let steps = &mut claims.entry(cell.requests[demand.request].id).or_insert_with(new_claim).steps;
            match steps.last_mut() {
                Some((last_due_at, last_count)) if *last_due_at == due_at => *last_count += byte_count,
                _ => steps.extend((byte_count > 0).then_some((due_at, byte_count))),
            }
        }
        claims.retain(|_, claim| !claim.steps.is_empty());
        for (due_at, byte_count) in claims.values_mut().map(|claim| &mut claim.steps[0]) {
            *byte_count +=
                (KEEPALIVE_BYTES_PER_SECOND * due_at.seconds_since(now).min(cell.parameters.deadline_s)) as u64;
        }
        claims
    }
}

impl Cell {
    /// Returns whether the grants of request `slot` that are due in `time_left_s` rank by their deadline, because its
    /// tight channel orders them. A request that is long, or whose link is slow or unmeasured, ranks by its latest start.
    pub fn is_channel_bound(&self, slot: RequestSlot, time_left_s: f64) -> bool {
        let (request, piece_bytes) = (&self.requests[slot], self.parameters.geometry.piece_bytes() as f64);
        let piece_rate = to_bytes_per_second(self.parameters.channel_mbit_s) / piece_bytes;
        self.is_channel_tight(request.phone, time_left_s)
            && request.sum_remaining() <= piece_rate * MIN_SLACK.as_secs_f64()
            && self
                .get_link(request.phone)
                .piece_rate
                .is_some_and(|link_rate| link_rate >= SLOW_LINK_SHARE * piece_rate)
    }

    /// Returns whether the channel of `phone` must not idle, or serve a later deadline, before one in `time_left_s`.
    pub fn is_channel_tight(&self, phone: PhoneSlot, time_left_s: f64) -> bool {
        let tight_time_s = self.phones[phone].channel.and_then(|channel| self.tight_channel_times_s.get(&channel));
        // The tight time is that of a claim, which is rounded to microseconds.
        tight_time_s.is_some_and(|tight_time_s| get_origin_time_s(time_left_s) <= tight_time_s + 1e-3)
    }
}
