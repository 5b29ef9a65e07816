//! The constants of one simulation, and its clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_coding::{SigningKey, VerifyingKey, hash_bytes};
use xorcast_proto::{Geometry, PhoneId, Timestamp, VenueParameters};
use xorcast_workload::{EventKind, Workload};

use crate::SimulationOptions;
use crate::library::Library;

/// Real bytes of a symbol.
const SYMBOL_BYTES: u32 = 4;
/// Real bytes of a piece if the workload has seeks. A verified block has at least 1,024 bytes, so it then spans 16
/// pieces, against 12 at the nominal size. Nothing else depends on the real size.
const SEEK_PIECE_BYTES: u32 = 64;
/// The start of halftime. It is a realistic Unix time, so that timestamps have their real encoded length.
static TIME_ZERO: AtomicU64 = AtomicU64::new(1_800_000_000_000_000);
/// A shorter delay would need more windows, and change no result that matters at the protocol's time scales.
const MIN_NETWORK_DELAY: Duration = Duration::from_millis(1);
/// One-way delay between two servers.
pub(crate) const SERVER_DELAY: Duration = Duration::from_millis(1);

pub(crate) struct Context<'a> {
    pub workload: &'a Workload,
    pub options: &'a SimulationOptions,
    /// Has the nominal geometry.
    pub parameters: VenueParameters,
    pub payload_geometry: Geometry,
    /// The replicas are real processes, and the payloads have their nominal size.
    pub has_external_replicas: bool,
    /// One-way delay between an origin and a replica, and between a server and a phone without `link_rtt_ms`.
    pub network_delay: Duration,
    /// The one-way delays of the other phones.
    link_delays: FxHashMap<PhoneId, Duration>,
    /// The least of all these delays.
    pub min_delay: Duration,
    /// Whether the workload has channels, or any phone has `link_mbit_s`. Otherwise no connection's window can fill.
    pub has_limited_downlinks: bool,
    pub coordinator_key: SigningKey,
    pub coordinator_public_key: VerifyingKey,
    pub origin_public_key: Arc<VerifyingKey>,
    pub library: Arc<Library>,
}

impl<'a> Context<'a> {
    pub fn new(workload: &'a Workload, options: &'a SimulationOptions) -> Self {
        let [coordinator_key, origin_key] = [[1; 32], [2; 32]].map(SigningKey::from_secret_bytes);
        Self::with_keys(workload, options, coordinator_key, origin_key, false)
    }

    pub fn with_keys(
        workload: &'a Workload,
        options: &'a SimulationOptions,
        coordinator_key: SigningKey,
        origin_key: SigningKey,
        has_external_replicas: bool,
    ) -> Self {
        let parameters = workload.get_venue_parameters(options.scheme);
        let has_seeks = workload.events.iter().any(|event| matches!(event.kind, EventKind::Seek { .. }));
        let seek_symbol_bytes = SEEK_PIECE_BYTES.div_ceil(parameters.geometry.stripe_count.into());
        let symbol_bytes = if has_seeks { seek_symbol_bytes.next_multiple_of(SYMBOL_BYTES) } else { SYMBOL_BYTES };
        let payload_geometry =
            if has_external_replicas { parameters.geometry } else { Geometry { symbol_bytes, ..parameters.geometry } };
        let network_delay = (parameters.control_rtt() / 2).max(MIN_NETWORK_DELAY);
        let to_delay = |rtt_ms: f64| Duration::from_secs_f64(rtt_ms / 2000.0).max(MIN_NETWORK_DELAY);
        let link_delays: FxHashMap<_, _> =
            workload.phones.iter().filter_map(|phone| Some((phone.id, to_delay(phone.link_rtt_ms?)))).collect();
        Self {
            workload,
            options,
            payload_geometry,
            has_external_replicas,
            network_delay,
            min_delay: link_delays.values().copied().fold(network_delay, Duration::min),
            link_delays,
            has_limited_downlinks: workload.has_channels()
                || workload.phones.iter().any(|phone| phone.link_mbit_s.is_some()),
            coordinator_public_key: coordinator_key.verifying_key(),
            coordinator_key,
            origin_public_key: Arc::new(origin_key.verifying_key()),
            library: Arc::new(Library::new(workload, parameters.geometry, payload_geometry, &origin_key)),
            parameters,
        }
    }

    /// Returns the one-way delay between `phone` and a server.
    pub fn get_delay(&self, phone: PhoneId) -> Duration {
        self.link_delays.get(&phone).copied().unwrap_or(self.network_delay)
    }

    /// Returns the random stream of the node with `index` among those named `kind`.
    pub fn create_rng(&self, kind: &str, index: u64) -> fastrand::Rng {
        let hash = hash_bytes(format!("{} {kind} {index}", self.workload.scenario.seed).as_bytes());
        fastrand::Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|byte_index| hash[byte_index])))
    }
}

/// It applies to the whole process.
pub(crate) fn set_time_zero(time: Timestamp) {
    TIME_ZERO.store(time.0, Ordering::Relaxed);
}

/// Converts a workload time, rounding up so that nothing happens early.
pub(crate) fn to_timestamp(time_s: f64) -> Timestamp {
    Timestamp(TIME_ZERO.load(Ordering::Relaxed).saturating_add_signed((time_s * 1e6).floor() as i64 + 1))
}

pub(crate) fn to_seconds(time: Timestamp) -> f64 {
    time.0.wrapping_sub(TIME_ZERO.load(Ordering::Relaxed)) as i64 as f64 / 1e6
}
