//! The rate of the placement phase: fills get the time that capped bytes leave on the origin's link (journal/origin-pacer.md).

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::Timestamp;

use crate::{ConnectionId, OriginConfig, OriginOutput};

/// An Ethernet frame's bytes for each byte of TCP payload. Without them, fills would build a queue on the link.
const FRAME_BYTES_PER_BYTE: f64 = 1538.0 / 1448.0;
/// A driver can be this late without losing capacity, and a round of permits takes this long.
const BURST_S: f64 = 0.02;
/// A phone can read nothing of a partial TLS record.
const MIN_PERMIT_BYTES: u64 = 16 << 10;
/// A link of unknown rate can be full of fills' bytes. Capped bytes then take this multiple of the cap's time.
const DRAIN_FACTOR: f64 = 2.0;
/// Fills resume at most this long after the last capped byte.
const MAX_DRAIN_S: f64 = 2.0;
/// The drain time is an estimate, so it gets at most this share of the time, after a first `MAX_DRAIN_BUDGET_S`.
const MAX_DRAIN_SHARE: f64 = 0.5;
const MAX_DRAIN_BUDGET_S: f64 = 12.0;

/// The writes that wait for the link, in round-robin order.
#[derive(Default)]
pub(crate) struct LinkQueue {
    /// Can have closed connections.
    order: VecDeque<ConnectionId>,
    unsent_bytes: FxHashMap<ConnectionId, u64>,
    /// How long after `updated_at` the link is busy. A negative value is credit.
    busy_s: f64,
    used_drain_budget_s: f64,
    updated_at: Timestamp,
}

impl LinkQueue {
    pub fn insert(&mut self, connection: ConnectionId, byte_count: u64) {
        if self.unsent_bytes.insert(connection, byte_count).is_none() {
            self.order.push_back(connection);
        }
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        self.unsent_bytes.remove(&connection);
    }

    pub fn pop_write(&mut self) -> Option<(ConnectionId, u64)> {
        std::iter::from_fn(|| self.order.pop_front()).find_map(|connection| self.unsent_bytes.remove_entry(&connection))
    }

    pub fn is_busy(&self) -> bool {
        self.busy_s > 0.0
    }

    /// Accounts for the time up to `now`, and for `capped_bytes` that are sent then.
    pub fn record_capped_bytes(&mut self, now: Timestamp, config: &OriginConfig, capped_bytes: u64) {
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        if let Some(rate) = config.link_bytes_per_second {
            let (busy_s, added_s) = ((self.busy_s - elapsed_s).max(-BURST_S), capped_bytes as f64 / rate);
            // Capped bytes can use the whole rate without their frames, which must not accumulate.
            self.busy_s = (busy_s + added_s * FRAME_BYTES_PER_BYTE).min(busy_s.max(MAX_DRAIN_S));
            return;
        }
        self.busy_s = (self.busy_s - elapsed_s).max(0.0);
        self.used_drain_budget_s = (self.used_drain_budget_s - elapsed_s * MAX_DRAIN_SHARE).max(0.0);
        let max_drain_s = (MAX_DRAIN_S - self.busy_s).min(MAX_DRAIN_BUDGET_S - self.used_drain_budget_s);
        let drain_s = max_drain_s.min(DRAIN_FACTOR * capped_bytes as f64 / config.cap_bytes_per_second.max(1.0));
        self.busy_s += drain_s;
        self.used_drain_budget_s += drain_s;
    }

    /// Permits writes until the link is busy.
    pub fn permit_writes(&mut self, config: &OriginConfig, outputs: &mut Vec<OriginOutput>) {
        let rate = config.link_bytes_per_second.unwrap_or(f64::INFINITY);
        let max_bytes = MIN_PERMIT_BYTES.max((rate * BURST_S / self.order.len().max(1) as f64) as u64);
        while !self.is_busy()
            && let Some((connection, unsent_bytes)) = self.pop_write()
        {
            let byte_count = unsent_bytes.min(max_bytes);
            self.busy_s += byte_count as f64 * FRAME_BYTES_PER_BYTE / rate;
            outputs.push(OriginOutput::SendFill { connection, byte_count, charged_bytes: 0 });
            if byte_count < unsent_bytes {
                self.insert(connection, unsent_bytes - byte_count);
            }
        }
    }

    /// Returns when the link becomes idle, if a write waits for that.
    pub fn next_timeout(&self) -> Option<Timestamp> {
        (self.is_busy() && !self.order.is_empty())
            .then(|| self.updated_at + Duration::from_micros((1e6 * self.busy_s).ceil() as u64))
    }
}
