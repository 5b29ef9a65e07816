//! The phones' links from the origins.
//!
//! Like TCP flows, the connections that have queued bytes share their phone's rate equally, and each keeps its order.
//! A message leaves the link with its last byte. Until then it counts against the origin's window for its connection.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::Timestamp;

struct Flow<K, M> {
    key: K,
    /// Each message with its unsent bytes. Never empty.
    queue: VecDeque<(f64, M)>,
    /// When the first message began to use the link.
    started_at: Timestamp,
}

struct Downlink<K, M> {
    bytes_per_second: f64,
    flows: Vec<Flow<K, M>>,
    updated_at: Timestamp,
}

impl<K, M> Downlink<K, M> {
    fn get_flow_rate(&self) -> f64 {
        self.bytes_per_second / self.flows.len() as f64
    }

    fn get_next_departure(&self) -> Option<Timestamp> {
        let unsent_bytes = self.flows.iter().map(|flow| flow.queue[0].0).reduce(f64::min)?.max(0.0);
        Some(self.updated_at + Duration::from_micros((unsent_bytes / self.get_flow_rate() * 1e6).ceil() as u64))
    }

    fn advance_time(&mut self, now: Timestamp) {
        let sent_bytes = self.get_flow_rate() * now.seconds_since(self.updated_at);
        self.flows.iter_mut().for_each(|flow| flow.queue[0].0 -= sent_bytes);
        self.updated_at = now;
    }
}

/// `K` names a connection, and `M` is a message. `now` must not decrease between calls.
pub(crate) struct Downlinks<K, M> {
    /// The links that have queued bytes, by phone index.
    links: FxHashMap<usize, Downlink<K, M>>,
    /// The next departure of each of `links`.
    departures: BTreeSet<(Timestamp, usize)>,
}

impl<K: Copy + PartialEq, M> Downlinks<K, M> {
    pub fn new() -> Self {
        Self { links: FxHashMap::default(), departures: BTreeSet::new() }
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.departures.first().map(|&(time, _)| time)
    }

    pub fn push(&mut self, now: Timestamp, phone: usize, bytes_per_second: f64, key: K, byte_count: u64, message: M) {
        let link = self.links.entry(phone).or_insert(Downlink { bytes_per_second, flows: Vec::new(), updated_at: now });
        link.get_next_departure().inspect(|&time| _ = self.departures.remove(&(time, phone)));
        link.advance_time(now);
        let entry = (byte_count as f64, message);
        match link.flows.iter_mut().find(|flow| flow.key == key) {
            Some(flow) => flow.queue.push_back(entry),
            None => link.flows.push(Flow { key, queue: [entry].into(), started_at: now }),
        }
        self.departures.extend(link.get_next_departure().map(|time| (time, phone)));
    }

    /// Returns the next message that has left its link by `now`, and how long it has used the link.
    pub fn pop(&mut self, now: Timestamp) -> Option<(K, M, Duration)> {
        self.get_next_time().filter(|&time| time <= now)?;
        let (_, phone) = self.departures.pop_first()?;
        let link = self.links.get_mut(&phone).expect("each departure has a link");
        link.advance_time(now);
        let get_unsent_bytes = |index: &usize| link.flows[*index].queue[0].0;
        let index =
            (0..link.flows.len()).min_by(|left, right| get_unsent_bytes(left).total_cmp(&get_unsent_bytes(right)))?;
        let flow = &mut link.flows[index];
        let (key, (_, message)) = (flow.key, flow.queue.pop_front()?);
        let duration = now - std::mem::replace(&mut flow.started_at, now);
        link.flows.retain(|flow| !flow.queue.is_empty());
        match link.get_next_departure() {
            Some(time) => _ = self.departures.insert((time, phone)),
            None => _ = self.links.remove(&phone),
        }
        Some((key, message, duration))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_only_their_own_link_and_keep_their_order() {
        let mut links = Downlinks::new();
        for (phone, connection, byte_count, name) in
            [(0, 0, 3000, "fill"), (0, 0, 0, "end"), (0, 1, 500, "fetch"), (1, 2, 2000, "other")]
        {
            links.push(Timestamp(0), phone, 1000.0, connection, byte_count, name);
        }
        let departures = std::iter::from_fn(|| {
            let time = links.get_next_time()?;
            Some((time.0 / 1000, links.pop(time)?.1))
        });
        assert_eq!(Vec::from_iter(departures), [(1000, "fetch"), (2000, "other"), (3500, "fill"), (3500, "end")]);
    }
}
