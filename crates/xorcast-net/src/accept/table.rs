//! The process's accepted connections, in the order in which they are evicted.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use tokio::sync::Notify;

use super::WriteGate;

/// What a connection is good for, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConnectionClass {
    /// The client has sent nothing that the server could answer. Its grace period includes its time in the listen
    /// backlog, so a backlog of silent sockets costs one period in all.
    Silent,
    /// The client has presented no valid token.
    Anonymous,
    /// The client has no open request.
    Idle,
    /// No deadline depends on the client's requests.
    Preemptible,
    /// The client waits for the server's part of the handshake. It is not evicted.
    Queued,
    /// It is not evicted.
    Active,
}

impl ConnectionClass {
    const EVICTABLE: [Self; 4] = [Self::Silent, Self::Anonymous, Self::Idle, Self::Preemptible];

    /// Returns how long a connection in this class is safe from eviction: the time that a client needs for its next step.
    fn get_grace_period(self) -> Duration {
        match self {
            Self::Idle => Duration::from_millis(100),
            Self::Preemptible => Duration::from_millis(200),
            Self::Silent | Self::Anonymous | Self::Queued | Self::Active => Duration::from_secs(2),
        }
    }
}

/// The start of a connection's grace period, and its ID.
type Key = (Instant, u64);

/// Indexed by class. An active connection has no entry.
type Table<T> = [BTreeMap<Key, T>; ConnectionClass::Active as usize];

static TABLE: Mutex<Table<ConnectionHandle>> = Mutex::new([const { BTreeMap::new() }; _]);
static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the connection table panics")
}

/// Sets the class of one accepted connection. Cheap to clone.
#[derive(Clone, Debug)]
pub struct ConnectionHandle(Arc<Connection>);

#[derive(Debug)]
struct Connection {
    opened_at: Instant,
    /// `None` once the connection has closed. It is locked before [`TABLE`].
    entry: Mutex<Option<(ConnectionClass, Key)>>,
    /// It is locked after `entry`.
    write_gate: Mutex<Option<Box<dyn WriteGate>>>,
    is_evicted: AtomicBool,
    /// Of the reader and the writer.
    wakers: [AtomicWaker; 2],
    closure: Notify,
}

impl ConnectionHandle {
    pub(super) fn register_connection(class: ConnectionClass, opened_at: Instant) -> Self {
        let key = (opened_at, CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed));
        let connection = Self(Arc::new(Connection {
            opened_at,
            entry: Mutex::new(Some((class, key))),
            write_gate: Mutex::new(None),
            is_evicted: AtomicBool::new(false),
            wakers: Default::default(),
            closure: Notify::new(),
        }));
        lock_mutex(&TABLE)[class as usize].insert(key, connection.clone());
        connection
    }

    /// A change of the class starts its grace period, except that of [`ConnectionClass::Silent`].
    pub fn set_class(&self, class: ConnectionClass) {
        let mut entry = lock_mutex(&self.0.entry);
        let Some((current_class, key)) = entry.as_mut().filter(|(current_class, _)| *current_class != class) else {
            return;
        };
        let mut table = lock_mutex(&TABLE);
        table.get_mut(*current_class as usize).map(|connections| connections.remove(key));
        *current_class = class;
        key.0 = if class == ConnectionClass::Silent { self.0.opened_at } else { Instant::now() };
        table.get_mut(class as usize).map(|connections| connections.insert(*key, self.clone()));
    }

    /// Replaces the gate of the connection's writes, unless the connection has closed.
    pub fn set_write_gate(&self, gate: Option<Box<dyn WriteGate>>) {
        let entry = lock_mutex(&self.0.entry);
        *self.lock_write_gate() = gate.filter(|_| entry.is_some());
    }

    pub(super) fn lock_write_gate(&self) -> MutexGuard<'_, Option<Box<dyn WriteGate>>> {
        lock_mutex(&self.0.write_gate)
    }

    fn signal_eviction(&self) {
        self.0.is_evicted.store(true, Ordering::Release);
        self.0.wakers.iter().for_each(AtomicWaker::wake);
    }

    /// Returns whether the connection has been evicted. If not, an eviction wakes `waker`.
    pub(super) fn poll_eviction(&self, is_writer: bool, waker: &Waker) -> bool {
        self.0.wakers[usize::from(is_writer)].register(waker);
        self.0.is_evicted.load(Ordering::Acquire)
    }

    pub(super) fn record_closure(&self) {
        if let Some((class, key)) = lock_mutex(&self.0.entry).take() {
            lock_mutex(&TABLE).get_mut(class as usize).map(|connections| connections.remove(&key));
        }
        self.set_write_gate(None);
        self.0.closure.notify_one();
    }

    pub(super) async fn wait_until_closed(&self) {
        self.0.closure.notified().await
    }
}

pub(super) fn count_anonymous_connections() -> usize {
    let table = lock_mutex(&TABLE);
    let classes = [ConnectionClass::Silent, ConnectionClass::Queued, ConnectionClass::Anonymous];
    classes.into_iter().map(|class| table[class as usize].len()).sum()
}

/// Returns the least class, up to `max_class`, whose oldest connection has outlasted its grace period at `now`.
fn select_evicted_class<T>(table: &Table<T>, max_class: ConnectionClass, now: Instant) -> Option<ConnectionClass> {
    ConnectionClass::EVICTABLE.into_iter().filter(|&class| class <= max_class).find(|&class| {
        table[class as usize].first_key_value().is_some_and(|(key, _)| now >= key.0 + class.get_grace_period())
    })
}

/// Evicts the oldest connection of the class that [`select_evicted_class`] returns.
pub(super) fn evict_connection(max_class: ConnectionClass) -> Option<ConnectionHandle> {
    let mut table = lock_mutex(&TABLE);
    let class = select_evicted_class(&table, max_class, Instant::now())?;
    let (_, connection) = table[class as usize].pop_first()?;
    drop(table);
    connection.signal_eviction();
    Some(connection)
}

#[cfg(test)]
mod tests {
    use super::ConnectionClass::{Idle, Silent};
    use super::*;

    /// See journal/bugs/displacement-starves-distant-phones.md.
    #[test]
    #[should_panic(expected = "the only handshake is evicted")]
    fn handshake_of_a_distant_phone_outlasts_a_shortage_that_handshakes_have_not_caused() {
        let (start, mut table) = (Instant::now(), Table::default());
        table[ConnectionClass::Anonymous as usize].insert((start, 0), ());
        let evicted_class = select_evicted_class(&table, Idle, start + Duration::from_secs(3));
        assert_eq!(evicted_class, None, "the only handshake is evicted");
    }

    #[test]
    fn late_hello_outlasts_idle_connections() {
        let start = Instant::now();
        let select_class = |silent_count: u64, idle_count: u64, elapsed_ms| {
            let mut table = Table::default();
            table[Silent as usize].extend((0..silent_count).map(|id| ((start, id), ())));
            table[Idle as usize].extend((0..idle_count).map(|id| ((start, id), ())));
            select_evicted_class(&table, Idle, start + Duration::from_millis(elapsed_ms))
        };
        assert_eq!(select_class(1, 100, 50), None);
        assert_eq!(select_class(1, 100, 500), Some(Idle));
        assert_eq!(select_class(1, 100, 2500), Some(Silent));
        assert_eq!(select_class(100, 1, 500), Some(Idle));
        assert_eq!(select_class(1, 0, 500), None);
    }
}
