//! Measurements that the drivers record as they run. `api::exposition` adds those of the state machines.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use xorcast_net::{DATAGRAM_OVERHEAD_BYTES, LENGTH_PREFIX_BYTES};
use xorcast_proto::cbor::{EncodeCbor, count_cbor_bytes};

use crate::phone_table::Transport;

const DURATION_BUCKETS_S: [f64; 17] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5];

/// Header, content type and authentication tag of a TLS 1.3 record.
const TLS_RECORD_OVERHEAD_BYTES: usize = 22;

/// One direction of all phone connections.
#[derive(Default)]
pub struct Traffic {
    pub message_count: Counter,
    pub counts_by_kind: Mutex<BTreeMap<&'static str, Counter>>,
    pub datagram_count: Counter,
    /// An upper bound on the TCP and UDP payload after the handshake: messages that share a record count one each.
    pub byte_count: Counter,
}

impl Traffic {
    pub fn record_message<'a, T: EncodeCbor>(&self, message: &'a T, transport: Transport)
    where
        &'a T: Into<&'static str>,
    {
        let overhead_bytes = match transport {
            Transport::Stream => TLS_RECORD_OVERHEAD_BYTES + LENGTH_PREFIX_BYTES,
            Transport::Datagram => DATAGRAM_OVERHEAD_BYTES,
        };
        self.message_count.inc();
        self.counts_by_kind.lock().entry(message.into()).or_default().inc();
        self.datagram_count.inc_by((transport == Transport::Datagram).into());
        self.byte_count.inc_by((overhead_bytes + count_cbor_bytes(message)) as u64);
    }
}

pub struct Metrics {
    pub phone_versions: crate::phone_versions::PhoneVersions,
    pub commit_seconds: Histogram,
    pub round_planning_seconds: Histogram,
    pub round_cpu_seconds: Histogram,
    pub round_delay_seconds: Histogram,
    pub reduced_effort_count: Counter,
    pub cell_busy_seconds: Counter<f64>,
    pub received_traffic: Traffic,
    pub sent_traffic: Traffic,
    pub order_count: Counter,
    /// Initially the time of the start, before which an earlier process can have sent orders.
    pub last_order_at: Mutex<Instant>,
    pub failed_handshake_count: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            phone_versions: Default::default(),
            commit_seconds: Histogram::new(DURATION_BUCKETS_S),
            round_planning_seconds: Histogram::new(DURATION_BUCKETS_S),
            round_cpu_seconds: Histogram::new(DURATION_BUCKETS_S),
            round_delay_seconds: Histogram::new(DURATION_BUCKETS_S),
            reduced_effort_count: Counter::default(),
            cell_busy_seconds: Counter::default(),
            received_traffic: Traffic::default(),
            sent_traffic: Traffic::default(),
            order_count: Counter::default(),
            last_order_at: Instant::now().into(),
            failed_handshake_count: Counter::default(),
        }
    }
}
