//! Phones that only some origins can serve.

use std::time::Duration;

use xorcast_origin_core::*;
use xorcast_proto::timing::ORIGIN_TIMEOUT;
use xorcast_proto::{GrantSerial, OriginResponse, Priority, Timestamp};

use crate::cluster::{Cluster, FIRST_ORIGIN, STEP};
use crate::fixture::*;

const RETRY_DELAY: Duration = Duration::from_millis(40);
/// Above the IDs of the cluster's backlog.
const FIRST_PHONE: u64 = 1 << 32;

/// Fetches one piece after another. It leaves an origin after a rejection or a silence.
struct Phone {
    id: u64,
    /// One bit per origin.
    reachable_origins: u8,
    origin: usize,
    /// Between two fetches.
    pause: Duration,
    /// The start of the current fetch.
    started_at: Timestamp,
    is_waiting: bool,
    timeout_at: Timestamp,
    max_latency: Duration,
}

struct Venue {
    cluster: Cluster,
    phones: Vec<Phone>,
    grant_count: u64,
}

impl Venue {
    fn new(origin_count: u8, seed: u64) -> Self {
        let mut cluster = Cluster::new(origin_count, seed);
        (cluster.backlogs, cluster.max_delay_ms) = (vec![None; origin_count.into()], 2);
        cluster.run_until(1000);
        Self { cluster, phones: Vec::new(), grant_count: 0 }
    }

    fn add_phone(&mut self, reachable_origins: u8, origin: usize, pause: Duration) {
        let (id, now, max_latency) = (FIRST_PHONE + self.phones.len() as u64, self.cluster.now, Duration::ZERO);
        let (started_at, is_waiting, timeout_at) = (now, false, now);
        self.phones.push(Phone {
            id,
            reachable_origins,
            origin,
            pause,
            started_at,
            is_waiting,
            timeout_at,
            max_latency,
        });
    }

    fn step_phone(&mut self, index: usize, responses: &[(usize, ConnectionId, OriginResponse)]) {
        let (now, phone) = (self.cluster.now, &mut self.phones[index]);
        let sender = (phone.origin, ConnectionId(phone.id));
        for (.., response) in responses.iter().filter(|&&(origin, connection, _)| (origin, connection) == sender) {
            match response {
                _ if !phone.is_waiting => {}
                OriginResponse::Keepalive => phone.timeout_at = now + ORIGIN_TIMEOUT,
                OriginResponse::Rejected { .. } => phone.timeout_at = now,
                _ => {
                    (phone.is_waiting, phone.started_at, phone.timeout_at) =
                        (false, now + phone.pause, now + phone.pause)
                }
            }
        }
        phone.max_latency = phone.max_latency.max(now - phone.started_at);
        if now < phone.timeout_at {
            return;
        }
        if std::mem::take(&mut phone.is_waiting) {
            phone.origin = (phone.origin + 1) % self.cluster.origins.len();
            phone.timeout_at = now + RETRY_DELAY;
            return;
        }
        (phone.is_waiting, phone.timeout_at) = (true, now + ORIGIN_TIMEOUT);
        let node = FIRST_ORIGIN + phone.origin;
        if phone.reachable_origins & (1 << phone.origin) != 0 && !self.cluster.paused_nodes.contains(&node) {
            self.grant_count += 1;
            let mut grant = create_grant(phone.id, 1, Priority::Rescue, START);
            grant.serial = GrantSerial(self.grant_count);
            let (request, mut outputs) = (verify_fetch(phone.id, sign_grant(grant), query_pieces(0..1)), Vec::new());
            self.cluster.origins[phone.origin].handle_request(now, ConnectionId(phone.id), request, &mut outputs);
            self.cluster.deliver_outputs(node, outputs);
        }
    }

    fn run_until(&mut self, elapsed_ms: u64) {
        while self.cluster.now < get_time(elapsed_ms) {
            self.cluster.run_until((self.cluster.now + STEP - START).as_millis() as u64);
            let responses = std::mem::take(&mut self.cluster.responses);
            (0..self.phones.len()).for_each(|index| self.step_phone(index, &responses));
        }
    }

    fn assert_latency(&mut self, elapsed_ms: u64, limit_ms: u128) {
        self.run_until(elapsed_ms);
        let latencies_ms = Vec::from_iter(self.phones.iter().map(|phone| phone.max_latency.as_millis()));
        assert!(latencies_ms.iter().all(|&latency_ms| latency_ms <= limit_ms), "latencies are {latencies_ms:?} ms");
        self.cluster.assert_cap_holds();
    }

    fn reset_latencies(&mut self) {
        for phone in &mut self.phones {
            (phone.max_latency, phone.started_at) = (Duration::ZERO, phone.started_at.max(self.cluster.now));
        }
    }
}

#[test]
fn origin_that_is_cut_off_from_the_servers_releases_its_phones() {
    let mut venue = Venue::new(2, 1);
    venue.add_phone(0b11, 0, Duration::from_millis(100));
    venue.cluster.cut_origin_from(0, [0, 1, 2, FIRST_ORIGIN + 1]);
    venue.assert_latency(10_000, 700);
}

#[test]
fn phone_that_reaches_only_its_second_origin_waits_for_one_timeout() {
    for cut_nodes in [vec![], vec![0, 1, 2], vec![FIRST_ORIGIN + 1]] {
        let mut venue = Venue::new(2, 1);
        venue.add_phone(0b10, 0, Duration::from_millis(700));
        venue.cluster.cut_origin_from(0, cut_nodes);
        venue.assert_latency(4000, 520);
        venue.reset_latencies();
        venue.assert_latency(30_000, 20);
    }
}

#[test]
fn origin_with_slow_links_to_its_voters_delays_no_phone_for_long() {
    for (round_trip_ms, pause_ms) in [(240, 0), (240, 700), (360, 20), (450, 0), (450, 700), (900, 100)] {
        println!("round trip of {round_trip_ms} ms, pause of {pause_ms} ms");
        let mut venue = Venue::new(2, 1);
        (0..5).for_each(|index| venue.add_phone(0b11, 0, Duration::from_millis(pause_ms + 13 * index)));
        venue.cluster.node_delays_ms.insert(FIRST_ORIGIN, round_trip_ms / 2);
        venue.assert_latency(5000, 2500);
        venue.reset_latencies();
        venue.assert_latency(30_000, 20);
    }
}

#[test]
fn origins_serve_if_both_have_slow_links() {
    for round_trip_ms in [240, 300, 360] {
        println!("round trip of {round_trip_ms} ms");
        let mut venue = Venue::new(2, 1);
        (0..4).for_each(|index| venue.add_phone(0b11, index % 2, Duration::from_millis(100)));
        venue.cluster.node_delays_ms.extend([FIRST_ORIGIN, FIRST_ORIGIN + 1].map(|node| (node, round_trip_ms / 2)));
        venue.assert_latency(5000, 2500);
        venue.reset_latencies();
        venue.assert_latency(30_000, 100);
    }
}

#[test]
fn phone_that_reaches_only_one_origin_takes_little_of_the_cap_from_the_other() {
    for pause_ms in [0, 30, 300] {
        let mut venue = Venue::new(2, 1);
        venue.cluster.backlogs[0] = Some(Priority::Spare);
        venue.add_phone(0b10, 1, Duration::from_millis(pause_ms));
        venue.assert_latency(2000, 150);
        let first_index = venue.cluster.charges.len();
        venue.assert_latency(12_000, 150);
        let sent_bytes: u64 = venue.cluster.charges[first_index..].iter().map(|(_, byte_count)| byte_count).sum();
        assert!(sent_bytes > 9 * CAP_BYTES_PER_SECOND, "{sent_bytes} bytes in 10 s with a pause of {pause_ms} ms");
    }
}

#[test]
fn busy_origins_serve_phones_that_reach_only_one() {
    for (cut_nodes, delay_ms, limit_ms) in [(vec![], 0, 2500), (vec![FIRST_ORIGIN + 1], 0, 2500), (vec![], 110, 7500)] {
        let mut venue = Venue::new(2, 1);
        venue.cluster.backlogs.fill(Some(Priority::Rescue));
        venue.cluster.node_delays_ms.extend([FIRST_ORIGIN, FIRST_ORIGIN + 1].map(|node| (node, delay_ms)));
        venue.add_phone(0b01, 0, Duration::from_millis(300));
        venue.add_phone(0b10, 0, Duration::from_millis(300));
        venue.cluster.cut_origin_from(0, cut_nodes);
        venue.assert_latency(35_000, limit_ms);
    }
}

#[test]
fn slow_origin_serves_if_no_other_can() {
    for is_other_paused in [false, true] {
        let mut venue = Venue::new(2, 1);
        venue.add_phone(0b01, 0, Duration::from_millis(300));
        venue.cluster.node_delays_ms.insert(FIRST_ORIGIN, 120);
        venue.cluster.paused_nodes.extend(is_other_paused.then_some(FIRST_ORIGIN + 1));
        venue.assert_latency(30_000, 2500);
    }
}

/// `Cluster::run_until` asserts that the origins hold at most `SHARE_COUNT` shares.
#[test]
fn random_faults_and_backlogs_never_exceed_the_cap_and_every_phone_recovers() {
    for seed in 0..100 {
        println!("seed {seed}");
        let (origin_count, mut rng) = (2 + (seed % 2) as usize, fastrand::Rng::with_seed(seed));
        let mut venue = Venue::new(origin_count as u8, seed);
        (0..origin_count)
            .for_each(|origin| venue.add_phone(1 << origin, origin, Duration::from_millis(rng.u64(50..900))));
        for elapsed_ms in (1100..20_000).step_by(100) {
            venue.run_until(elapsed_ms);
            let [node, other_node] = [(); 2].map(|()| rng.usize(..FIRST_ORIGIN + origin_count));
            let cluster = &mut venue.cluster;
            match rng.u8(..16) {
                0 => _ = cluster.paused_nodes.insert(node),
                1 | 2 => cluster.paused_nodes.clear(),
                3 => cluster.restart_node(node),
                4 | 5 => cluster.cut_links.retain(|_| rng.bool()),
                6 => cluster.max_delay_ms = rng.choice([1, 20, 200, 600]).unwrap(),
                7 => cluster.backlogs.fill(rng.bool().then_some(Priority::Rescue)),
                8..12 => _ = cluster.cut_links.insert((node, other_node)),
                _ => {}
            }
        }
        let cluster = &mut venue.cluster;
        (cluster.paused_nodes, cluster.cut_links, cluster.max_delay_ms) = (Default::default(), Default::default(), 2);
        cluster.backlogs.fill(None);
        venue.run_until(22_000);
        venue.reset_latencies();
        venue.assert_latency(28_000, 2500);
    }
}

#[test]
fn phone_stays_at_the_only_slow_origin_that_it_reaches() {
    let mut venue = Venue::new(2, 1);
    venue.add_phone(0b10, 0, Duration::from_millis(300));
    venue.cluster.node_delays_ms.extend([(FIRST_ORIGIN, 110), (FIRST_ORIGIN + 1, 110)]);
    venue.assert_latency(8000, 2500);
    venue.reset_latencies();
    venue.assert_latency(30_000, 100);
}
