//! The transfers that can be sent, in service order, and the pace of each Wi-Fi channel.
//!
//! A channel divides its rate equally among the phones that are receiving, whatever their deadlines. So the origin keeps
//! the channel's queue itself: it offers only the channel's first transfer, and none until the previous chunk has had
//! its airtime. Each channel then serves priorities and deadlines in order, also for the phones of different cells.
//! At the cap, a channel's first transfer ranks by the time at which the channel must start to meet all its deadlines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{ChannelId, FetchId, Priority, Timestamp};

use crate::ConnectionId;
use crate::keys::{FetchKey, Rank};

/// A driver or a disk can be this late without losing a channel's airtime.
const MAX_CREDIT: Duration = Duration::from_millis(30);

#[derive(Default)]
struct ChannelQueue {
    /// Each with the bytes that it had when it became sendable.
    transfers: BTreeMap<Rank, (FetchKey, u64)>,
    /// The first transfer's key in [`SendableTransfers::ready`], if it is there.
    ready_rank: Option<Rank>,
    /// When the last chunk has had its airtime.
    busy_until: Option<Timestamp>,
    is_paused: bool,
    /// The time after `busy_until` that only fetches may use.
    fill_delay: Duration,
    /// The airtime of the keepalives since the last chunk.
    uncharged_airtime: Duration,
}

impl ChannelQueue {
    fn get_ready_transfer(&self, bytes_per_second: f64) -> Option<(Rank, FetchKey)> {
        let (&(priority, deadline, tiebreaker, sequence), &(key, _)) = self.transfers.first_key_value()?;
        if self.is_paused || (priority == Priority::Fill && !self.fill_delay.is_zero()) {
            return None;
        }
        let (mut start, mut total_bytes) = (deadline, 0);
        for (&(_, deadline, ..), (_, byte_count)) in
            self.transfers.iter().take_while(|(rank, _)| rank.0 == Priority::Rescue)
        {
            total_bytes += byte_count;
            start = start.min(deadline - Duration::from_secs_f64(total_bytes as f64 / bytes_per_second.max(1.0)));
        }
        Some(((priority, start, tiebreaker, sequence), key))
    }
}

#[derive(Default)]
pub(crate) struct SendableTransfers {
    /// The configured rate.
    pub channel_bytes_per_second: f64,
    /// Those on no channel, and the first of each channel that is not paused.
    ready: BTreeMap<Rank, FetchKey>,
    connection_channels: FxHashMap<ConnectionId, ChannelId>,
    /// Only the channels that have a transfer or are paused.
    channels: FxHashMap<ChannelId, ChannelQueue>,
    resumptions: BTreeSet<(Timestamp, ChannelId)>,
}

impl SendableTransfers {
    pub fn get_ready(&self) -> &BTreeMap<Rank, FetchKey> {
        &self.ready
    }

    pub fn get_channel(&self, connection: ConnectionId) -> Option<ChannelId> {
        self.connection_channels.get(&connection).copied()
    }

    pub fn is_ready(&self, rank: Rank, connection: ConnectionId) -> bool {
        let is_first =
            |queue: &ChannelQueue| queue.ready_rank.is_some() && queue.transfers.keys().next() == Some(&rank);
        match self.get_channel(connection) {
            Some(channel) => self.channels.get(&channel).is_some_and(is_first),
            None => self.ready.contains_key(&rank),
        }
    }

    pub fn insert(&mut self, rank: Rank, key: FetchKey, byte_count: u64) {
        match self.get_channel(key.0) {
            Some(channel) => _ = self.update_channel(channel, |queue| queue.transfers.insert(rank, (key, byte_count))),
            None => _ = self.ready.insert(rank, key),
        }
    }

    /// Returns whether the transfer was sendable.
    pub fn remove(&mut self, rank: Rank, connection: ConnectionId) -> bool {
        match self.get_channel(connection) {
            Some(channel) => self.update_channel(channel, |queue| queue.transfers.remove(&rank)).is_some(),
            None => self.ready.remove(&rank).is_some(),
        }
    }

    /// `transfers` are those of `connection`, whether sendable or not, with their unsent bytes.
    pub fn set_channel(
        &mut self,
        connection: ConnectionId,
        channel: Option<ChannelId>,
        transfers: impl Iterator<Item = (Rank, FetchId, u64)>,
    ) {
        if self.get_channel(connection) == channel {
            return;
        }
        let moved_transfers = Vec::from_iter(transfers.filter(|&(rank, ..)| self.remove(rank, connection)));
        match channel {
            Some(channel) => self.connection_channels.insert(connection, channel),
            None => self.connection_channels.remove(&connection),
        };
        moved_transfers.into_iter().for_each(|(rank, id, byte_count)| self.insert(rank, (connection, id), byte_count));
    }

    /// Pauses `channel`, which must not be paused, for the `airtime` of a chunk that is sent at `now`.
    pub fn charge_airtime(&mut self, now: Timestamp, channel: ChannelId, airtime: Duration) {
        let end_of_delay = self.channels.get(&channel).and_then(|queue| Some(queue.busy_until? + queue.fill_delay));
        end_of_delay.inspect(|&time| _ = self.resumptions.remove(&(time, channel)));
        let busy_until = self.update_channel(channel, |queue| {
            (queue.is_paused, queue.fill_delay) = (true, Duration::ZERO);
            let airtime = airtime + std::mem::take(&mut queue.uncharged_airtime).min(airtime);
            *queue.busy_until.insert(queue.busy_until.map_or(now, |time| time.max(now - MAX_CREDIT)) + airtime)
        });
        self.resumptions.insert((busy_until, channel));
    }

    /// Keeps fills off the paused `channel` for a further `delay`, or until it has carried a fetch.
    pub fn delay_fills(&mut self, channel: ChannelId, delay: Duration) {
        self.channels.entry(channel).and_modify(|queue| queue.fill_delay = delay);
    }

    /// Adds the `airtime` of a message that cannot wait to that of the channel's next chunk.
    pub fn add_airtime(&mut self, channel: ChannelId, airtime: Duration) {
        self.channels.entry(channel).and_modify(|queue| queue.uncharged_airtime += airtime);
    }

    pub fn resume_channels(&mut self, now: Timestamp) {
        while let Some(&(time, channel)) = self.resumptions.first().filter(|&&(time, _)| time <= now) {
            self.resumptions.remove(&(time, channel));
            let end_of_delay = self.update_channel(channel, |queue| {
                if !std::mem::take(&mut queue.is_paused) {
                    (queue.busy_until, queue.fill_delay) = (Some(time), Duration::ZERO);
                }
                (!queue.fill_delay.is_zero()).then_some(time + queue.fill_delay)
            });
            self.resumptions.extend(end_of_delay.map(|time| (time, channel)));
        }
    }

    pub fn next_timeout(&self) -> Option<Timestamp> {
        self.resumptions.first().map(|&(time, _)| time)
    }

    /// Lists the paused channels on which a deadline or a player waits.
    pub fn list_backlogged_channels(&self) -> impl Iterator<Item = ChannelId> {
        let is_urgent = |(priority, ..): &Rank| *priority <= Priority::Playback;
        let is_backlogged =
            move |queue: &ChannelQueue| queue.is_paused && queue.transfers.keys().next().is_some_and(is_urgent);
        self.channels.iter().filter(move |(_, queue)| is_backlogged(queue)).map(|(&channel, _)| channel)
    }

    fn update_channel<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut ChannelQueue) -> T) -> T {
        let queue = self.channels.entry(channel).or_default();
        queue.ready_rank.inspect(|rank| _ = self.ready.remove(rank));
        let result = change(queue);
        let transfer = queue.get_ready_transfer(self.channel_bytes_per_second);
        queue.ready_rank = transfer.map(|(rank, _)| rank);
        self.ready.extend(transfer);
        if queue.transfers.is_empty() && !queue.is_paused && queue.fill_delay.is_zero() {
            self.channels.remove(&channel);
        }
        result
    }
}
