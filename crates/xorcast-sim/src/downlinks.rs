//! The phones' links from the origins, and the Wi-Fi channels that they share.
//!
//! A channel divides its rate equally among the phones that have queued bytes, and gives what a slower link leaves to
//! the others. Like TCP flows, a phone's connections share its rate equally, and each keeps its order.
//! A message leaves the link with its last byte. Until then it counts against the origin's window for its connection.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{ChannelId, Timestamp};

/// What limits one phone.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    /// Infinite for a link without a limit.
    pub link_bytes_per_second: f64,
    pub channel: Option<ChannelId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum MediumId {
    /// The link of the phone with this index, which is on no channel.
    Link(usize),
    Channel(ChannelId),
}

struct Flow<K, M> {
    key: K,
    phone: usize,
    link_bytes_per_second: f64,
    /// The flow's current share.
    bytes_per_second: f64,
    /// Each message with its unsent bytes. Never empty.
    queue: VecDeque<(f64, M)>,
    /// When the first message began to use the link.
    started_at: Timestamp,
}

impl<K, M> Flow<K, M> {
    fn get_time_left_s(&self) -> f64 {
        self.queue[0].0 / self.bytes_per_second
    }
}

struct Medium<K, M> {
    flows: Vec<Flow<K, M>>,
    updated_at: Timestamp,
}

impl<K, M> Medium<K, M> {
    fn get_next_departure(&self) -> Option<Timestamp> {
        let time_left_s = self.flows.iter().map(Flow::get_time_left_s).reduce(f64::min)?.max(0.0);
        Some(self.updated_at + Duration::from_micros((time_left_s * 1e6).ceil() as u64))
    }

    fn advance_time(&mut self, now: Timestamp) {
        let elapsed_s = now.seconds_since(std::mem::replace(&mut self.updated_at, now));
        self.flows.iter_mut().for_each(|flow| flow.queue[0].0 -= flow.bytes_per_second * elapsed_s);
    }

    /// Gives the phones max-min fair shares of `bytes_per_second`.
    fn divide_rate(&mut self, mut bytes_per_second: f64) {
        let flows = &mut self.flows;
        flows.sort_by(|left, right| {
            left.link_bytes_per_second.total_cmp(&right.link_bytes_per_second).then(left.phone.cmp(&right.phone))
        });
        let is_same_phone = |left: &Flow<K, M>, right: &Flow<K, M>| left.phone == right.phone;
        let phone_count = flows.chunk_by(is_same_phone).count();
        for (index, flows) in flows.chunk_by_mut(is_same_phone).enumerate() {
            let share = flows[0].link_bytes_per_second.min(bytes_per_second / (phone_count - index) as f64);
            bytes_per_second -= share;
            let flow_rate = share / flows.len() as f64;
            flows.iter_mut().for_each(|flow| flow.bytes_per_second = flow_rate);
        }
    }
}

/// `K` names a connection, and `M` is a message. `now` must not decrease between calls.
pub(crate) struct Downlinks<K, M> {
    /// By phone index.
    routes: Vec<Route>,
    /// The rate of the channels that are not in `channel_rates`.
    channel_bytes_per_second: f64,
    channel_rates: FxHashMap<ChannelId, f64>,
    /// The links and channels that have queued bytes.
    media: FxHashMap<MediumId, Medium<K, M>>,
    /// The next departure of each of `media`.
    departures: BTreeSet<(Timestamp, MediumId)>,
}

impl<K: Copy + PartialEq, M> Downlinks<K, M> {
    pub fn new(routes: Vec<Route>, channel_bytes_per_second: f64) -> Self {
        let (channel_rates, media, departures) = Default::default();
        Self { routes, channel_bytes_per_second, channel_rates, media, departures }
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.departures.first().map(|&(time, _)| time)
    }

    /// Returns about the rate at which `phone` would receive now. It is infinite if nothing limits the phone.
    pub fn estimate_rate(&self, phone: usize) -> f64 {
        let id = self.get_medium_id(phone);
        let flows = self.media.get(&id).into_iter().flat_map(|medium| &medium.flows);
        let other_count = flows.filter(|flow| flow.phone != phone).count();
        self.routes[phone].link_bytes_per_second.min(self.get_medium_rate(id) / (other_count + 1) as f64)
    }

    /// The phone must have a finite [`Self::estimate_rate`].
    pub fn push(&mut self, now: Timestamp, phone: usize, key: K, byte_count: u64, message: M) {
        let (entry, link_bytes_per_second) = ((byte_count as f64, message), self.routes[phone].link_bytes_per_second);
        self.update_medium(now, self.get_medium_id(phone), |flows| {
            match flows.iter_mut().find(|flow| flow.key == key) {
                Some(flow) => flow.queue.push_back(entry),
                None => {
                    let queue = [entry].into();
                    flows.push(Flow {
                        key,
                        phone,
                        link_bytes_per_second,
                        bytes_per_second: 0.0,
                        queue,
                        started_at: now,
                    })
                }
            }
        });
    }

    /// Returns the next message that has left its link by `now`, and how long it has used the link.
    pub fn pop(&mut self, now: Timestamp) -> Option<(K, M, Duration)> {
        let &(_, id) = self.departures.first().filter(|&&(time, _)| time <= now)?;
        self.update_medium(now, id, |flows| {
            let flow =
                flows.iter_mut().min_by(|left, right| left.get_time_left_s().total_cmp(&right.get_time_left_s()))?;
            let (key, (_, message)) = (flow.key, flow.queue.pop_front()?);
            let duration = now - std::mem::replace(&mut flow.started_at, now);
            flows.retain(|flow| !flow.queue.is_empty());
            Some((key, message, duration))
        })
    }

    /// Moves `phone` to `channel`, with its queued bytes.
    pub fn set_channel(&mut self, now: Timestamp, phone: usize, channel: ChannelId) {
        let extract_flows =
            |flows: &mut Vec<Flow<K, M>>| Vec::from_iter(flows.extract_if(.., |flow| flow.phone == phone));
        let moved_flows = self.update_medium(now, self.get_medium_id(phone), extract_flows);
        self.routes[phone].channel = Some(channel);
        self.update_medium(now, MediumId::Channel(channel), |flows| flows.extend(moved_flows));
    }

    pub fn set_link_rate(&mut self, now: Timestamp, phone: usize, bytes_per_second: f64) {
        self.routes[phone].link_bytes_per_second = bytes_per_second;
        self.update_medium(now, self.get_medium_id(phone), |flows| {
            let own_flows = flows.iter_mut().filter(|flow| flow.phone == phone);
            own_flows.for_each(|flow| flow.link_bytes_per_second = bytes_per_second);
        });
    }

    /// Sets the rate of `channel`, or of all channels if it is `None`.
    pub fn set_channel_rate(&mut self, now: Timestamp, channel: Option<ChannelId>, bytes_per_second: f64) {
        match channel {
            Some(channel) => _ = self.channel_rates.insert(channel, bytes_per_second),
            None => (self.channel_bytes_per_second, self.channel_rates) = (bytes_per_second, FxHashMap::default()),
        }
        Vec::from_iter(self.media.keys().copied()).into_iter().for_each(|id| self.update_medium(now, id, |_| ()));
    }

    fn get_medium_id(&self, phone: usize) -> MediumId {
        self.routes[phone].channel.map_or(MediumId::Link(phone), MediumId::Channel)
    }

    fn get_medium_rate(&self, id: MediumId) -> f64 {
        match id {
            MediumId::Link(_) => f64::INFINITY,
            MediumId::Channel(channel) => *self.channel_rates.get(&channel).unwrap_or(&self.channel_bytes_per_second),
        }
    }

    /// Advances the medium `id` to `now`, lets `change` edit its flows, and schedules its next departure.
    fn update_medium<T>(&mut self, now: Timestamp, id: MediumId, change: impl FnOnce(&mut Vec<Flow<K, M>>) -> T) -> T {
        let bytes_per_second = self.get_medium_rate(id);
        let medium = self.media.entry(id).or_insert(Medium { flows: Vec::new(), updated_at: now });
        medium.get_next_departure().inspect(|&time| _ = self.departures.remove(&(time, id)));
        medium.advance_time(now);
        let result = change(&mut medium.flows);
        medium.divide_rate(bytes_per_second);
        match medium.get_next_departure() {
            Some(time) => _ = self.departures.insert((time, id)),
            None => _ = self.media.remove(&id),
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each message with its departure time in milliseconds.
    fn list_departures(mut links: Downlinks<usize, &str>) -> Vec<(u64, &str)> {
        Vec::from_iter(std::iter::from_fn(|| {
            let time = links.get_next_time()?;
            Some((time.0 / 1000, links.pop(time)?.1))
        }))
    }

    #[test]
    fn connections_share_only_their_own_link_and_keep_their_order() {
        let mut links = Downlinks::new(vec![Route { link_bytes_per_second: 1000.0, channel: None }; 2], 1.0);
        for (phone, connection, byte_count, name) in
            [(0, 0, 3000, "fill"), (0, 0, 0, "end"), (0, 1, 500, "fetch"), (1, 2, 2000, "other")]
        {
            links.push(Timestamp(0), phone, connection, byte_count, name);
        }
        assert_eq!(list_departures(links), [(1000, "fetch"), (2000, "other"), (3500, "fill"), (3500, "end")]);
    }

    #[test]
    fn channel_divides_its_rate_among_phones_and_follows_roaming_and_other_traffic() {
        let create_route = |link_bytes_per_second| Route { link_bytes_per_second, channel: Some(ChannelId(7)) };
        let mut links = Downlinks::new([100.0, f64::INFINITY, f64::INFINITY].map(create_route).into(), 1000.0);
        for (phone, byte_count, name) in [(0, 200, "slow link"), (1, 2250, "stays"), (2, 950, "roams")] {
            links.push(Timestamp(0), phone, phone, byte_count, name);
        }
        // The fast phones get 450 bytes each in the first second.
        links.set_channel(Timestamp(1_000_000), 2, ChannelId(8));
        links.set_channel_rate(Timestamp(1_000_000), Some(ChannelId(8)), 125.0);
        assert_eq!(list_departures(links), [(2000, "slow link"), (2900, "stays"), (5000, "roams")]);
    }
}
