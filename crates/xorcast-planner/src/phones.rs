//! The cell's phones, their consent leases and their quarantine.
//!
//! A phone is in [`PhoneTable::sharers`] only while it consents, its lease runs, it is not quarantined, and its
//! orders arrive in time for their round.
//! Every sender is drawn from that set. A cell without requests renews no leases, and counts its phones without them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;
use xorcast_proto::timing::LEASE_DURATION;
use xorcast_proto::{ClipOffer, MAX_OFFERS_PER_STATUS, PhoneId, PhoneStatus, Timestamp};

use crate::bits;
use crate::records::PhoneRecords;

/// A sender is quarantined when this many different receivers have reported it.
const QUARANTINE_REPORT_COUNT: usize = 3;
/// One receiver's reports count against at most this many senders.
pub const MAX_REPORTS_PER_RECEIVER: usize = 128;
/// A stall of the whole radio looks like an unheard sender, so only repeated exclusions are long.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_secs(1);
/// Exceeds the default deadline, so that a request meets a failing relay only once.
const RELAY_BACKOFF: Duration = Duration::from_secs(30);
/// The frames of a sender whose round trip exceeds the cell's median by more arrive after they have counted as lost.
const MAX_EXTRA_ROUND_TRIP: Duration = Duration::from_millis(250);
/// A consenting phone that has had no lease for this long is suspended, and not part of a recent sharer loss.
/// Its replica disconnects it at about the same time.
const MIN_DORMANT_TIME: Duration = Duration::from_secs(30);
const QUANTILE_INTERVAL: Duration = Duration::from_millis(250);
/// With fewer measured links, the quantiles of the rates are lower in proportion.
const MIN_RATE_SAMPLES: usize = 10;
/// Phone sets grow in steps of this many words, because each step copies every holder matrix.
const GROWTH_WORDS: usize = bits::BLOCK_WORDS;

/// Index of a phone in its cell's sets.
pub type PhoneSlot = usize;

#[derive(Debug)]
pub struct Phone {
    pub id: PhoneId,
    pub has_radio: bool,
    pub channel: Option<xorcast_proto::ChannelId>,
    pub decode_mb_s: u32,
    pub downlink_bytes_per_second: Option<u64>,
    /// The reported one, or a shorter one of a later lease renewal. Zero if the phone has reported none.
    pub round_trip: Duration,
    reported_round_trip_ms: Option<u32>,
    pub completed_clips: Vec<ClipOffer>,
    is_consenting: bool,
    lease_expires_at: Timestamp,
    /// Until then, the phone is no sharer, because its frames have reached nobody.
    excluded_until: Timestamp,
    exclusion_duration: Duration,
    /// Until then, the phone relays only what no other phone can.
    relay_backoff_until: Timestamp,
    /// The pieces that its receivers have missed since one of them last reported a piece of it.
    unheard_count: u32,
}

#[derive(Debug)]
pub struct PhoneTable {
    phones: Slab<Phone>,
    slots: FxHashMap<PhoneId, PhoneSlot>,
    /// Has the slots of `phones`. It is separate, because a new clip reads all of it.
    pub records: Slab<PhoneRecords>,
    sharers: Vec<u64>,
    excluded_phones: Vec<PhoneId>,
    /// Transmissions ordered from each slot.
    sent_counts: Vec<u32>,
    reporters_by_sender: FxHashMap<PhoneId, Vec<PhoneId>>,
    report_counts: FxHashMap<PhoneId, usize>,
    /// Counts the insertions into and removals from `sharers`.
    change_count: u64,
    are_leases_required: bool,
    /// No sharer's lease expires before this time.
    min_lease_expiry: Timestamp,
    /// Smoothed over the latest renewals.
    round_trip: Duration,
    /// Of all phones, at `quantiles_updated_at`.
    median_round_trip: Duration,
    /// The lowest decile and the lowest percentile of the measured rates, at the same time.
    slow_downlink_rates: Option<[u64; 2]>,
    /// The share of the consenting phones that are not dormant, at the same time.
    running_share: f64,
    quantiles_updated_at: Timestamp,
    /// When this planner issued its first grant, which measures a link.
    pub first_granted_at: Option<Timestamp>,
}

impl Default for PhoneTable {
    fn default() -> Self {
        Self {
            phones: Slab::new(),
            slots: FxHashMap::default(),
            records: Slab::new(),
            sharers: vec![0; GROWTH_WORDS],
            excluded_phones: Vec::new(),
            sent_counts: vec![0; GROWTH_WORDS * 64],
            reporters_by_sender: FxHashMap::default(),
            report_counts: FxHashMap::default(),
            change_count: 0,
            are_leases_required: false,
            min_lease_expiry: Timestamp(0),
            round_trip: Duration::ZERO,
            median_round_trip: Duration::ZERO,
            slow_downlink_rates: None,
            running_share: 1.0,
            quantiles_updated_at: Timestamp(0),
            first_granted_at: None,
        }
    }
}

impl std::ops::Index<PhoneSlot> for PhoneTable {
    type Output = Phone;

    fn index(&self, slot: PhoneSlot) -> &Phone {
        &self.phones[slot]
    }
}

impl PhoneTable {
    pub fn find_slot(&self, id: PhoneId) -> Option<PhoneSlot> {
        self.slots.get(&id).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (PhoneSlot, &Phone)> {
        self.phones.iter()
    }

    pub fn phone_count(&self) -> usize {
        self.phones.len()
    }

    /// Returns the phones whose apps run. Only a consenting phone shows that, so the others count in proportion.
    pub fn estimate_running_count(&self) -> usize {
        ((self.running_share * self.phones.len() as f64).round() as usize).max(self.count_sharers())
    }

    pub fn get_sharers(&self) -> &[u64] {
        &self.sharers
    }

    pub fn is_sharer(&self, slot: PhoneSlot) -> bool {
        bits::contains(&self.sharers, slot)
    }

    /// Returns whether `slot` shares and no receiver has reported it, so that it may be a piece's only holder.
    pub fn can_relay(&self, slot: PhoneSlot) -> bool {
        self.is_sharer(slot) && !self.reporters_by_sender.contains_key(&self.phones[slot].id)
    }

    /// Like [`Self::can_relay`], but also tests the lease, which only [`Self::expire_leases`] ends.
    pub fn is_trusted_sharer(&self, now: Timestamp, slot: PhoneSlot) -> bool {
        self.can_relay(slot) && now < self.phones[slot].lease_expires_at
    }

    /// Makes `slot` the last choice as a relay, after a deadline grant or its frames have delivered no piece.
    pub fn start_relay_backoff(&mut self, now: Timestamp, slot: PhoneSlot) {
        self.phones[slot].relay_backoff_until = now + RELAY_BACKOFF;
    }

    pub fn record_reception(&mut self, sender: PhoneSlot, is_heard: bool) {
        if let Some(phone) = self.phones.get_mut(sender) {
            phone.unheard_count = if is_heard { 0 } else { phone.unheard_count + 1 };
        }
    }

    /// Returns whether the receivers of `sender` have missed at least `min_count` pieces, and if so resets that count.
    pub fn take_unheard_count(&mut self, sender: PhoneSlot, min_count: u32) -> bool {
        let phone = self.phones.get_mut(sender).filter(|phone| phone.unheard_count >= min_count);
        phone.map(|phone| phone.unheard_count = 0).is_some()
    }

    pub fn has_relay_backoff(&self, now: Timestamp, slot: PhoneSlot) -> bool {
        now < self.phones[slot].relay_backoff_until
    }

    pub fn count_sharers(&self) -> usize {
        bits::count_common(&self.sharers, &self.sharers) as usize
    }

    pub fn count_quarantined(&self) -> usize {
        self.reporters_by_sender.keys().filter(|&&id| self.is_quarantined(id)).count()
    }

    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    pub fn update_phone(&mut self, now: Timestamp, id: PhoneId, status: &PhoneStatus) -> PhoneSlot {
        let is_consenting = status.is_sharing && status.has_radio;
        if self.slow_downlink_rates.is_none() && status.downlink_bytes_per_second.is_some() {
            self.quantiles_updated_at = Timestamp(0);
        }
        // A status can have been delayed, so it can only end a lease.
        let previous = self.find_slot(id).filter(|_| is_consenting).map(|slot| &self.phones[slot]);
        let phone = Phone {
            id,
            has_radio: status.has_radio,
            channel: status.channel,
            decode_mb_s: status.decode_mb_s,
            downlink_bytes_per_second: status.downlink_bytes_per_second,
            round_trip: previous
                .filter(|phone| phone.reported_round_trip_ms == status.round_trip_ms)
                .map_or(Duration::from_millis(status.round_trip_ms.unwrap_or(0).into()), |phone| phone.round_trip),
            reported_round_trip_ms: status.round_trip_ms,
            completed_clips: status.offers.iter().take(MAX_OFFERS_PER_STATUS).copied().collect(),
            is_consenting,
            lease_expires_at: previous.map_or(now, |phone| phone.lease_expires_at),
            excluded_until: previous.map_or(Timestamp(0), |phone| phone.excluded_until),
            exclusion_duration: previous.map_or(Duration::ZERO, |phone| phone.exclusion_duration),
            relay_backoff_until: previous.map_or(Timestamp(0), |phone| phone.relay_backoff_until),
            unheard_count: previous.map_or(0, |phone| phone.unheard_count),
        };
        let slot = match self.find_slot(id) {
            Some(slot) => {
                if self.phones[slot].completed_clips != phone.completed_clips {
                    self.records[slot].set_offers(&phone.completed_clips);
                }
                self.phones[slot] = phone;
                slot
            }
            None => {
                self.records.insert(PhoneRecords::new(id, &phone.completed_clips));
                let slot = self.phones.insert(phone);
                self.slots.insert(id, slot);
                if slot == self.sent_counts.len() {
                    self.sharers.resize(self.sharers.len() + GROWTH_WORDS, 0);
                    self.sent_counts.resize(self.sharers.len() * 64, 0);
                }
                self.sent_counts[slot] = 0;
                slot
            }
        };
        self.update_sharer(now, slot);
        slot
    }

    pub fn remove_phone(&mut self, slot: PhoneSlot) {
        self.set_sharer(slot, false);
        self.records.remove(slot);
        self.slots.remove(&self.phones.remove(slot).id);
    }

    /// The lease runs from `requested_at`, the planner's time that the phone has echoed.
    pub fn renew_lease(&mut self, now: Timestamp, slot: PhoneSlot, requested_at: Timestamp) {
        if now - requested_at < LEASE_DURATION {
            // No single answer can raise it by much.
            let sample = (now - requested_at).min(2 * self.round_trip + Duration::from_millis(100));
            self.round_trip = (7 * self.round_trip + sample) / 8;
        }
        let phone = &mut self.phones[slot];
        phone.round_trip = phone.round_trip.min(now - requested_at);
        if phone.is_consenting {
            phone.lease_expires_at = phone.lease_expires_at.max(requested_at.min(now) + LEASE_DURATION);
            self.update_sharer(now, slot);
        }
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn get_median_round_trip(&self) -> Duration {
        self.median_round_trip
    }

    /// Returns the bytes per second that 90% and that 99% of the measured links reach.
    pub fn get_slow_downlink_rates(&self) -> Option<[u64; 2]> {
        self.slow_downlink_rates
    }

    fn update_link_quantiles(&mut self, now: Timestamp) {
        if now - self.quantiles_updated_at < QUANTILE_INTERVAL || self.phones.is_empty() {
            return;
        }
        let mut rates = Vec::from_iter(self.phones.iter().filter_map(|(_, phone)| phone.downlink_bytes_per_second));
        let indexes = [rates.len() / 10, rates.len() / 100];
        // The lowest of a few rates is far above the decile.
        let sample_count = rates.len().min(MIN_RATE_SAMPLES) as u64;
        let get_rate = |index| *rates.select_nth_unstable(index).1 / MIN_RATE_SAMPLES as u64 * sample_count;
        self.slow_downlink_rates = (sample_count > 0).then(|| indexes.map(get_rate));
        let consenting = self.phones.iter().filter(|(_, phone)| phone.is_consenting);
        let is_dormant = |(_, phone): &(_, &Phone)| now - phone.lease_expires_at > MIN_DORMANT_TIME;
        let dormant_count = consenting.clone().filter(is_dormant).count() * usize::from(self.are_leases_required);
        self.running_share = 1.0 - dormant_count as f64 / consenting.count().max(1) as f64;
        let mut round_trips = Vec::from_iter(self.phones.iter().map(|(_, phone)| phone.round_trip));
        let median = *round_trips.select_nth_unstable(self.phones.len() / 2).1;
        let min_limit = median.min(self.median_round_trip) + MAX_EXTRA_ROUND_TRIP;
        (self.median_round_trip, self.quantiles_updated_at) = (median, now);
        let distant = self.phones.iter().filter(|(_, phone)| phone.round_trip > min_limit).map(|(slot, _)| slot);
        Vec::from_iter(distant).into_iter().for_each(|slot| self.update_sharer(now, slot));
    }

    /// Ends the lease of `slot` at `expires_at` unless the phone renews it first.
    pub fn shorten_lease(&mut self, slot: PhoneSlot, expires_at: Timestamp) {
        let phone = &mut self.phones[slot];
        phone.lease_expires_at = phone.lease_expires_at.min(expires_at);
        self.min_lease_expiry = self.min_lease_expiry.min(expires_at);
    }

    /// Treats `slot` as crashed. The duration doubles if its last exclusion has ended less than `max_duration` ago.
    pub fn exclude_sender(&mut self, now: Timestamp, slot: PhoneSlot, max_duration: Duration) {
        let phone = &mut self.phones[slot];
        let is_repeated = now < phone.excluded_until + max_duration;
        let duration = if is_repeated { 2 * phone.exclusion_duration } else { Duration::ZERO };
        phone.exclusion_duration = duration.min(max_duration).max(MIN_EXCLUSION_DURATION);
        phone.excluded_until = now + phone.exclusion_duration;
        self.excluded_phones.push(phone.id);
        self.set_sharer(slot, false);
    }

    fn expire_exclusions(&mut self, now: Timestamp) {
        for id in std::mem::take(&mut self.excluded_phones) {
            match self.find_slot(id) {
                Some(slot) if now < self.phones[slot].excluded_until => self.excluded_phones.push(id),
                Some(slot) => self.update_sharer(now, slot),
                None => {}
            }
        }
    }

    /// Removes the sharers without a lease, if the cell `has_requests`. It must precede each choice of senders.
    pub fn expire_leases(&mut self, now: Timestamp, has_requests: bool) {
        self.are_leases_required = has_requests;
        self.expire_exclusions(now);
        self.update_link_quantiles(now);
        if !has_requests || now < self.min_lease_expiry {
            return;
        }
        let is_expired = |&slot: &PhoneSlot| self.phones[slot].lease_expires_at <= now;
        for slot in bits::iterate(&self.sharers).filter(is_expired).collect::<Vec<_>>() {
            self.set_sharer(slot, false);
        }
        let expiries = bits::iterate(&self.sharers).map(|slot| self.phones[slot].lease_expires_at);
        self.min_lease_expiry = expiries.min().unwrap_or(now);
    }

    /// Records that `reporter` received a wrong symbol from `sender`.
    /// Returns whether the report counts.
    pub fn report_sender(&mut self, reporter: PhoneId, sender: PhoneId) -> bool {
        let Some(slot) = self.find_slot(sender) else { return false };
        let report_count = self.report_counts.entry(reporter).or_default();
        if *report_count == MAX_REPORTS_PER_RECEIVER {
            return false;
        }
        let reporters = self.reporters_by_sender.entry(sender).or_default();
        let is_counted = reporters.len() < QUARANTINE_REPORT_COUNT && !reporters.contains(&reporter);
        if is_counted {
            *report_count += 1;
            reporters.push(reporter);
        }
        if self.is_quarantined(sender) {
            self.set_sharer(slot, false);
        }
        is_counted
    }

    /// Returns the candidate that has been ordered the fewest transmissions.
    pub fn select_least_used(&self, candidates: impl Iterator<Item = PhoneSlot>) -> Option<PhoneSlot> {
        candidates.min_by_key(|&slot| self.sent_counts[slot])
    }

    pub fn record_transmission(&mut self, slot: PhoneSlot) {
        self.sent_counts[slot] += 1;
    }

    fn is_quarantined(&self, id: PhoneId) -> bool {
        self.reporters_by_sender.get(&id).is_some_and(|reporters| reporters.len() >= QUARANTINE_REPORT_COUNT)
    }

    fn update_sharer(&mut self, now: Timestamp, slot: PhoneSlot) {
        let Phone { id, is_consenting, lease_expires_at, excluded_until, .. } = self.phones[slot];
        let has_lease = now < lease_expires_at || !self.are_leases_required;
        let is_near = self.phones[slot].round_trip <= self.median_round_trip + MAX_EXTRA_ROUND_TRIP;
        self.set_sharer(
            slot,
            is_consenting && is_near && has_lease && now >= excluded_until && !self.is_quarantined(id),
        );
    }

    fn set_sharer(&mut self, slot: PhoneSlot, is_sharer: bool) {
        if is_sharer {
            self.min_lease_expiry = self.min_lease_expiry.min(self.phones[slot].lease_expires_at);
        }
        if self.is_sharer(slot) != is_sharer {
            self.sharers[slot / 64] ^= 1 << (slot % 64);
            self.change_count += 1;
        }
    }
}
