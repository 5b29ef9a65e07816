//! The rates of a phone's link and of the Wi-Fi channel that it shares with other phones.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep_until};
use xorcast_proto::{ChannelId, to_bytes_per_second};
use xorcast_workload::{EventKind, Workload};

/// A connection takes its link for this long at a time, but for at least [`MIN_TURN_BYTES`].
const LINK_TURN_DURATION: Duration = Duration::from_millis(10);
/// Shorter, because a phone waits for the turns of all other receivers.
const CHANNEL_TURN_DURATION: Duration = Duration::from_millis(2);
/// About one segment, divided by the default scale like the rate.
const MIN_TURN_BYTES: usize = 32;
const MAX_TURN_BYTES: usize = 64 << 10;
/// A medium makes up for a late timer within this time.
pub const MAX_BURST: Duration = Duration::from_millis(20);

pub fn lock_value<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of a link's lock panics")
}

/// A link or a channel. It carries its users' turns in the order of their reservations.
struct Medium {
    bytes_per_second: Mutex<f64>,
    turn_duration: Duration,
    /// When the bytes that have entered the medium will have left it.
    free_at: Mutex<Instant>,
}

impl Medium {
    fn new(bytes_per_second: f64, turn_duration: Duration) -> Self {
        Self { bytes_per_second: bytes_per_second.into(), turn_duration, free_at: Instant::now().into() }
    }

    fn get_turn_bytes(&self) -> usize {
        let turn_bytes = *lock_value(&self.bytes_per_second) * self.turn_duration.as_secs_f64();
        (turn_bytes as usize).clamp(MIN_TURN_BYTES, MAX_TURN_BYTES)
    }

    /// Returns when `byte_count` further bytes will have left the medium.
    fn reserve_turn(&self, byte_count: usize) -> Instant {
        let duration = Duration::from_secs_f64(byte_count as f64 / *lock_value(&self.bytes_per_second));
        let mut free_at = lock_value(&self.free_at);
        *free_at = (*free_at).max(Instant::now() - MAX_BURST) + duration;
        *free_at
    }
}

/// The Wi-Fi channels that this host's phones can be on.
#[derive(Default)]
pub struct Channels(FxHashMap<ChannelId, Medium>);

impl Channels {
    pub fn new(ids: impl IntoIterator<Item = ChannelId>, bytes_per_second: f64) -> Self {
        Self(ids.into_iter().map(|id| (id, Medium::new(bytes_per_second, CHANNEL_TURN_DURATION))).collect())
    }

    pub fn for_workload(workload: &Workload) -> Self {
        let later_ids = workload.events.iter().filter_map(|event| match event.kind {
            EventKind::Move { channel, .. } => channel,
            _ => None,
        });
        let ids = workload.phones.iter().filter_map(|phone| phone.channel).chain(later_ids);
        Self::new(ids.filter(|_| workload.has_channels()), to_bytes_per_second(workload.scenario.channel_mbit_s))
    }

    /// Without `id`, sets the rate of every channel.
    pub fn set_rate(&self, id: Option<ChannelId>, bytes_per_second: f64) {
        for (_, channel) in self.0.iter().filter(|(other, _)| id.is_none_or(|id| id == **other)) {
            *lock_value(&channel.bytes_per_second) = bytes_per_second;
        }
    }
}

pub struct Link {
    pub round_trip: Duration,
    own_medium: Option<Medium>,
    channels: Arc<Channels>,
    channel_id: Mutex<Option<ChannelId>>,
    /// Held for each turn, so that a phone with several connections gets one share of its channel.
    turn_lock: tokio::sync::Mutex<()>,
}

impl Link {
    /// The link starts on no channel.
    pub fn new(round_trip: Duration, bytes_per_second: Option<f64>, channels: Arc<Channels>) -> Arc<Self> {
        let own_medium = bytes_per_second.map(|bytes_per_second| Medium::new(bytes_per_second, LINK_TURN_DURATION));
        Arc::new(Self { round_trip, own_medium, channels, channel_id: None.into(), turn_lock: Default::default() })
    }

    /// Returns whether a rate limits the link, or can limit it after a move.
    pub fn has_rate(&self) -> bool {
        self.own_medium.is_some() || !self.channels.0.is_empty()
    }

    /// Does nothing on a link without a rate of its own.
    pub fn set_rate(&self, bytes_per_second: f64) {
        if let Some(medium) = &self.own_medium {
            *lock_value(&medium.bytes_per_second) = bytes_per_second;
        }
    }

    pub fn set_channel(&self, id: Option<ChannelId>) {
        *lock_value(&self.channel_id) = id;
    }

    fn get_channel(&self) -> Option<&Medium> {
        let id = (*lock_value(&self.channel_id))?;
        self.channels.0.get(&id)
    }

    /// Connections alternate, because they wait for their turns in order.
    pub async fn copy_at_rate(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut buffer = Vec::new();
        loop {
            let turn_sizes = self.own_medium.iter().chain(self.get_channel()).map(Medium::get_turn_bytes);
            buffer.resize(turn_sizes.min().unwrap_or(MAX_TURN_BYTES), 0);
            let byte_count @ 1.. = reader.read(&mut buffer).await? else { return Ok(()) };
            self.wait_for_turn(byte_count).await;
            writer.write_all(&buffer[..byte_count]).await?;
        }
    }

    async fn wait_for_turn(&self, byte_count: usize) {
        let _turn = self.turn_lock.lock().await;
        let ends = self.own_medium.iter().chain(self.get_channel()).map(|medium| medium.reserve_turn(byte_count));
        if let Some(end) = ends.max() {
            sleep_until(end).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    /// Returns the seconds in which `link` carries `byte_count` bytes on each of `connection_count` connections.
    async fn measure_transfer_s(link: Arc<Link>, connection_count: usize, byte_count: u64) -> f64 {
        let started_at = Instant::now();
        let copy_bytes = |_| link.copy_at_rate(tokio::io::repeat(0).take(byte_count), tokio::io::sink());
        assert!(join_all((0..connection_count).map(copy_bytes)).await.iter().all(Result::is_ok));
        started_at.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn channel_is_divided_by_phone_and_a_slow_link_leaves_its_share_to_the_others() {
        let channels = Arc::new(Channels::new([ChannelId(0)], 250e3));
        let create_link = |bytes_per_second| {
            let link = Link::new(Duration::ZERO, bytes_per_second, channels.clone());
            link.set_channel(Some(ChannelId(0)));
            link
        };
        let durations_s = join_all([
            measure_transfer_s(create_link(None), 1, 1_000_000),
            measure_transfer_s(create_link(None), 4, 250_000),
            measure_transfer_s(create_link(Some(50e3)), 1, 500_000),
        ]);
        let durations_s = durations_s.await;
        assert!(durations_s.iter().all(|duration_s| (9.8..10.2).contains(duration_s)), "{durations_s:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn transfer_follows_the_rate_of_the_current_channel() {
        let channels = Arc::new(Channels::new([ChannelId(0), ChannelId(1)], 100e3));
        channels.set_rate(Some(ChannelId(0)), 10e3);
        let link = Link::new(Duration::ZERO, None, channels);
        link.set_channel(Some(ChannelId(0)));
        let move_phone = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            link.set_channel(Some(ChannelId(1)));
        };
        let (duration_s, ()) = tokio::join!(measure_transfer_s(link.clone(), 1, 130_000), move_phone);
        assert!((3.9..4.1).contains(&duration_s), "{duration_s}");
    }
}
