//! Open transfers in service order, with each connection's flow control and keepalive time.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use xorcast_proto::{ChannelId, FetchId, Priority, Timestamp};

use crate::ClipPieces;
use crate::authorization::AuthorizedFetch;
use crate::keys::{ConnectionId, FetchKey, Rank};
use crate::sendable::SendableTransfers;
use crate::transfer::Transfer;
use crate::wire_bytes::count_wire_bytes;

/// Further fetches of the connection are `Unavailable`.
pub const MAX_FETCHES_PER_CONNECTION: usize = 1024;
/// Further fetches are `Unavailable`. Only `Rescue` fetches can use the second half.
pub const MAX_QUEUED_FETCHES: usize = 1 << 18;

pub(crate) enum Entry<C> {
    /// The source has not returned the clip yet.
    Loading(AuthorizedFetch),
    Ready(Transfer<C>),
}

impl<C: ClipPieces> Entry<C> {
    fn count_unsent_bytes(&self) -> u64 {
        match self {
            Self::Loading(_) => 0,
            Self::Ready(transfer) => transfer.count_unsent_bytes(),
        }
    }

    fn get_priority(&self) -> Priority {
        match self {
            Self::Loading(fetch) => fetch.permission.priority,
            Self::Ready(transfer) => transfer.permission.priority,
        }
    }
}

struct Connection<C> {
    entries: FxHashMap<FetchId, (Option<Rank>, Entry<C>)>,
    /// `None` for a fill, which gets no keepalives.
    last_sent_at: Option<Timestamp>,
    unflushed_bytes: u64,
}

pub(crate) struct TransferQueue<C> {
    /// Only connections with an entry or unflushed bytes.
    connections: FxHashMap<ConnectionId, Connection<C>>,
    /// Ready transfers of connections that have room in their window.
    pub sendable: SendableTransfers,
    loading: BTreeSet<FetchKey>,
    window_bytes: Option<u64>,
    entry_count: usize,
    sequence: u64,
}

impl<C: ClipPieces> TransferQueue<C> {
    pub fn new(window_bytes: Option<u64>) -> Self {
        let (connections, sendable, loading) = Default::default();
        Self { connections, sendable, loading, window_bytes, entry_count: 0, sequence: 0 }
    }

    pub fn entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn loading_keys(&self) -> &BTreeSet<FetchKey> {
        &self.loading
    }

    pub fn has_capacity(&self, connection: ConnectionId, priority: Priority) -> bool {
        let limit = if priority == Priority::Rescue { MAX_QUEUED_FETCHES } else { MAX_QUEUED_FETCHES / 2 };
        self.entry_count < limit
            && self.connections.get(&connection).is_none_or(|state| state.entries.len() < MAX_FETCHES_PER_CONNECTION)
    }

    /// `key` must not be in the queue.
    pub fn insert(&mut self, now: Timestamp, key: FetchKey, mut entry: Entry<C>) {
        if let Entry::Ready(transfer) = &mut entry {
            transfer.permission.demote_if_overdue(now);
        }
        let is_fill = matches!(&entry, Entry::Ready(transfer) if transfer.is_fill());
        let state = self.connections.entry(key.0).or_insert_with(|| Connection {
            entries: FxHashMap::default(),
            last_sent_at: (!is_fill).then_some(now),
            unflushed_bytes: 0,
        });
        self.sequence += 1;
        self.entry_count += 1;
        let rank = match &entry {
            Entry::Loading(_) => None,
            Entry::Ready(transfer @ Transfer { permission, .. }) => {
                Some((permission.priority, transfer.get_deadline(), transfer.get_tiebreaker(), self.sequence))
            }
        };
        match rank {
            None => _ = self.loading.insert(key),
            Some(_) if self.window_bytes.is_some_and(|window_bytes| state.unflushed_bytes >= window_bytes) => {}
            Some(rank) => self.sendable.insert(rank, key, entry.count_unsent_bytes()),
        }
        state.entries.insert(key.1, (rank, entry));
    }

    pub fn remove(&mut self, key: FetchKey) -> Option<Entry<C>> {
        let state = self.connections.get_mut(&key.0)?;
        let (rank, entry) = state.entries.remove(&key.1)?;
        if state.entries.is_empty() && state.unflushed_bytes == 0 {
            self.connections.remove(&key.0);
        }
        match rank {
            Some(rank) => _ = self.sendable.remove(rank, key.0),
            None => _ = self.loading.remove(&key),
        }
        self.entry_count -= 1;
        Some(entry)
    }

    /// Moves the connection's current and future transfers to `channel`.
    pub fn set_channel(&mut self, connection: ConnectionId, channel: Option<ChannelId>) {
        let entries = self.connections.get(&connection).into_iter().flat_map(|state| &state.entries);
        self.sendable.set_channel(
            connection,
            channel,
            entries.filter_map(|(&id, (rank, entry))| Some(((*rank)?, id, entry.count_unsent_bytes()))),
        );
    }

    pub fn get_entry(&mut self, key: FetchKey) -> Option<&mut Entry<C>> {
        Some(&mut self.connections.get_mut(&key.0)?.entries.get_mut(&key.1)?.1)
    }

    pub fn has_sendable_fetch(&self) -> bool {
        self.sendable.get_ready().first_key_value().is_some_and(|(&(priority, ..), _)| priority < Priority::Fill)
    }

    pub fn get_first_key(&self) -> Option<FetchKey> {
        self.sendable.get_ready().first_key_value().map(|(_, &key)| key)
    }

    pub fn get_sendable_transfer(&self, key: FetchKey) -> Option<&Transfer<C>> {
        match self.connections.get(&key.0)?.entries.get(&key.1)? {
            (Some(rank), Entry::Ready(transfer)) if self.sendable.is_ready(*rank, key.0) => Some(transfer),
            _ => None,
        }
    }

    /// Returns each transfer in service order, with the bytes that fit its connection's window.
    pub fn list_sendable_transfers(&self) -> impl Iterator<Item = (FetchKey, &Transfer<C>, u64)> {
        let mut free_bytes_by_connection = FxHashMap::default();
        self.sendable.get_ready().values().map(move |&(connection, id)| {
            let state = &self.connections[&connection];
            let Entry::Ready(transfer) = &state.entries[&id].1 else { unreachable!("fetch {id} is sendable") };
            let get_free_bytes = || self.window_bytes.map_or(u64::MAX, |bytes| bytes - state.unflushed_bytes);
            let free_bytes = free_bytes_by_connection.entry(connection).or_insert_with(get_free_bytes);
            let byte_count = count_wire_bytes(transfer.count_unsent_bytes()).min(*free_bytes);
            *free_bytes -= byte_count;
            ((connection, id), transfer, byte_count)
        })
    }

    /// Like [`Self::list_sendable_transfers`], with each transfer's priority and deadline.
    pub fn list_sendable_bytes(&self) -> impl Iterator<Item = (Priority, Timestamp, u64)> {
        let transfers = self.list_sendable_transfers();
        transfers.map(|(_, transfer, byte_count)| (transfer.permission.priority, transfer.get_deadline(), byte_count))
    }

    pub fn get_highest_priority(&self, connection: ConnectionId) -> Option<Priority> {
        self.connections.get(&connection)?.entries.values().map(|(_, entry)| entry.get_priority()).min()
    }

    /// Counts the connections that get keepalives while they wait.
    pub fn count_waiting_connections(&self) -> usize {
        self.connections.values().filter(|state| state.last_sent_at.is_some() && state.unflushed_bytes == 0).count()
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.connections.keys().copied().collect()
    }

    pub fn list_keys(&self, connection: ConnectionId) -> Vec<FetchKey> {
        let ids = self.connections.get(&connection).into_iter().flat_map(|state| state.entries.keys());
        ids.map(|&id| (connection, id)).collect()
    }

    /// Ranks the transfers again whose requests have become overdue.
    pub fn demote_overdue_transfers(&mut self, now: Timestamp) {
        for key in self.list_transfer_keys(|transfer| transfer.permission.is_demotion_due(now)) {
            let last_sent_at = self.connections[&key.0].last_sent_at;
            let entry = self.remove(key).expect("the key has just been listed");
            self.insert(now, key, entry);
            self.connections.entry(key.0).and_modify(|state| state.last_sent_at = last_sent_at);
        }
    }

    pub fn list_expired_keys(&self, now: Timestamp) -> Vec<FetchKey> {
        self.list_transfer_keys(|transfer| transfer.is_expired(now))
    }

    fn list_transfer_keys(&self, predicate: impl Fn(&Transfer<C>) -> bool) -> Vec<FetchKey> {
        let is_listed = |entry: &Entry<C>| matches!(entry, Entry::Ready(transfer) if predicate(transfer));
        let keys = self.connections.iter().flat_map(|(&connection, state)| {
            state.entries.iter().filter(|(_, (_, entry))| is_listed(entry)).map(move |(&id, _)| (connection, id))
        });
        keys.collect()
    }

    pub fn record_sent(&mut self, now: Timestamp, connection: ConnectionId, byte_count: u64) {
        let Some(state) = self.connections.get_mut(&connection) else { return };
        state.last_sent_at = state.last_sent_at.and(Some(now));
        let Some(window_bytes) = self.window_bytes else { return };
        state.unflushed_bytes += byte_count;
        if state.unflushed_bytes >= window_bytes {
            state
                .entries
                .values()
                .filter_map(|(rank, _)| *rank)
                .for_each(|rank| _ = self.sendable.remove(rank, connection));
        }
    }

    pub fn record_flushed(&mut self, connection: ConnectionId, byte_count: u64) {
        let (Some(state), Some(window_bytes)) = (self.connections.get_mut(&connection), self.window_bytes) else {
            return;
        };
        let was_blocked = state.unflushed_bytes >= window_bytes;
        state.unflushed_bytes = state.unflushed_bytes.saturating_sub(byte_count);
        if was_blocked && state.unflushed_bytes < window_bytes {
            for (&id, (rank, entry)) in &state.entries {
                rank.inspect(|&rank| self.sendable.insert(rank, (connection, id), entry.count_unsent_bytes()));
            }
        }
        if state.entries.is_empty() && state.unflushed_bytes == 0 {
            self.connections.remove(&connection);
        }
    }

    /// Returns the connections with an open fetch and no message after `time`, the least recently served first.
    pub fn list_idle_connections(&self, time: Timestamp) -> Vec<(Timestamp, ConnectionId)> {
        let mut idle: Vec<_> = (self.connections.iter())
            .filter(|(_, state)| state.unflushed_bytes == 0)
            .filter_map(|(&connection, state)| Some((state.last_sent_at.filter(|&last| last <= time)?, connection)))
            .collect();
        idle.sort_unstable();
        idle
    }
}
