//! Phones that the lease holder cannot serve.

use std::time::Duration;

use xorcast_origin_core::*;
use xorcast_proto::timing::ORIGIN_TIMEOUT;
use xorcast_proto::{GrantSerial, OriginResponse, Priority, Timestamp};

use crate::failover::{Cluster, FIRST_ORIGIN, STEP};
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
        (cluster.has_backlog, cluster.max_delay_ms) = (false, 2);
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

    fn cut_links(&mut self, origin_index: usize, nodes: impl IntoIterator<Item = usize>) {
        let origin = FIRST_ORIGIN + origin_index;
        self.cluster.cut_links.extend(nodes.into_iter().flat_map(|node| [(origin, node), (node, origin)]));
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
        assert!(find_peak_bytes(&self.cluster.charges) <= CAP_BYTES_PER_SECOND);
    }

    fn reset_latencies(&mut self) {
        for phone in &mut self.phones {
            (phone.max_latency, phone.started_at) = (Duration::ZERO, phone.started_at.max(self.cluster.now));
        }
    }
}

#[test]
fn holder_that_is_cut_off_from_the_servers_releases_its_phones() {
    let mut venue = Venue::new(2, 1);
    venue.add_phone(0b11, 0, Duration::from_millis(100));
    venue.cut_links(0, [0, 1, 2, FIRST_ORIGIN + 1]);
    venue.assert_latency(10_000, 700);
}

#[test]
fn lease_leaves_an_origin_that_no_phone_reaches_and_stays_away() {
    for cut_nodes in [vec![], vec![0, 1, 2], vec![FIRST_ORIGIN + 1]] {
        let mut venue = Venue::new(2, 1);
        venue.add_phone(0b10, 0, Duration::from_millis(700));
        venue.cut_links(0, cut_nodes);
        venue.assert_latency(4000, 1700);
        venue.reset_latencies();
        venue.assert_latency(30_000, 20);
    }
}

#[test]
fn lease_leaves_an_origin_with_slow_links_to_its_voters_and_stays_away() {
    for (round_trip_ms, pause_ms) in [(240, 0), (240, 700), (360, 20), (450, 0), (450, 700), (900, 100)] {
        println!("round trip of {round_trip_ms} ms, pause of {pause_ms} ms");
        let mut venue = Venue::new(2, 1);
        (0..5).for_each(|index| venue.add_phone(0b11, 0, Duration::from_millis(pause_ms + 13 * index)));
        venue.cluster.node_delays_ms.insert(FIRST_ORIGIN, round_trip_ms / 2);
        venue.assert_latency(5000, 2500);
        venue.reset_latencies();
        venue.assert_latency(30_000, 100);
        assert_eq!(venue.cluster.list_holders(), [1]);
    }
}

#[test]
fn lease_settles_if_both_origins_have_slow_links() {
    for (round_trip_ms, pause_ms) in [(220, 0), (220, 100), (220, 700), (300, 0), (300, 300)] {
        for is_holder_paused in [false, true] {
            println!("round trip of {round_trip_ms} ms, pause of {pause_ms} ms, holder paused: {is_holder_paused}");
            let mut venue = Venue::new(2, 1);
            venue.cluster.has_backlog = true;
            (0..20).for_each(|index| venue.add_phone(0b11, 0, Duration::from_millis(pause_ms + 13 * index)));
            venue.cluster.node_delays_ms.extend([FIRST_ORIGIN, FIRST_ORIGIN + 1].map(|node| (node, round_trip_ms / 2)));
            venue.run_until(4000);
            venue.cluster.paused_nodes.extend(is_holder_paused.then_some(FIRST_ORIGIN));
            venue.run_until(5000);
            venue.cluster.paused_nodes.clear();
            venue.run_until(10_000);
            let holders = venue.cluster.list_holders();
            assert_eq!(holders.len(), 1);
            for elapsed_ms in (10_000..20_000).step_by(10) {
                venue.run_until(elapsed_ms);
                assert_eq!(venue.cluster.list_holders(), holders, "after {elapsed_ms} ms");
            }
        }
    }
}

#[test]
fn handover_between_slow_origins_does_not_provoke_another() {
    for round_trip_ms in [220, 260, 300] {
        let mut venue = Venue::new(2, 1);
        venue.cluster.has_backlog = true;
        venue.cluster.node_delays_ms.extend([FIRST_ORIGIN, FIRST_ORIGIN + 1].map(|node| (node, round_trip_ms / 2)));
        // Origin 1 has one turn first, because it learns later that it is slow.
        venue.run_until(10_000);
        (0..20).for_each(|index| venue.add_phone(0b11, 0, Duration::from_millis(7 * index)));
        venue.add_phone(0b10, 1, Duration::from_secs(60));
        let mut holders = Vec::new();
        for elapsed_ms in (10_000..25_000).step_by(10) {
            venue.run_until(elapsed_ms);
            holders.extend(venue.cluster.list_holders());
        }
        holders.dedup();
        assert_eq!(holders, [0, 1], "round trip of {round_trip_ms} ms");
    }
}

#[test]
fn busy_slow_origins_take_long_turns_for_phones_that_reach_only_one() {
    let mut venue = Venue::new(2, 1);
    venue.cluster.has_backlog = true;
    venue.cluster.node_delays_ms.extend([(FIRST_ORIGIN, 110), (FIRST_ORIGIN + 1, 110)]);
    venue.add_phone(0b01, 0, Duration::from_millis(300));
    venue.add_phone(0b10, 0, Duration::from_millis(300));
    let mut holders = Vec::new();
    for elapsed_ms in (5000..35_000).step_by(10) {
        venue.run_until(elapsed_ms);
        holders.extend(venue.cluster.list_holders());
    }
    holders.dedup();
    assert!(holders.len() <= 7, "{} turns in 30 s", holders.len());
    venue.assert_latency(35_000, 7500);
}

#[test]
fn lease_stays_at_the_only_slow_origin_that_phones_reach() {
    let mut venue = Venue::new(2, 1);
    venue.add_phone(0b10, 0, Duration::from_millis(300));
    venue.cluster.node_delays_ms.extend([(FIRST_ORIGIN, 110), (FIRST_ORIGIN + 1, 110)]);
    venue.assert_latency(8000, 2500);
    venue.reset_latencies();
    venue.assert_latency(30_000, 100);
}

#[test]
fn one_pause_of_all_voters_does_not_make_the_holder_slow() {
    let cluster = &mut Venue::new(2, 1).cluster;
    cluster.paused_nodes.extend([0, 1, 2, FIRST_ORIGIN + 1]);
    cluster.run_until(1340);
    cluster.paused_nodes.clear();
    for elapsed_ms in (1400..3000).step_by(2) {
        cluster.run_until(elapsed_ms);
        assert_eq!(cluster.list_holders(), [0], "after {elapsed_ms} ms");
    }
}

#[test]
fn slow_origin_gets_the_lease_if_no_other_can_serve() {
    for is_other_paused in [false, true] {
        let mut venue = Venue::new(2, 1);
        venue.add_phone(0b01, 0, Duration::from_millis(300));
        venue.cluster.node_delays_ms.insert(FIRST_ORIGIN, 120);
        venue.cluster.paused_nodes.extend(is_other_paused.then_some(FIRST_ORIGIN + 1));
        venue.assert_latency(30_000, 2500);
    }
}

#[test]
fn busy_origins_take_turns_for_phones_that_reach_only_one() {
    for cut_nodes in [vec![], vec![FIRST_ORIGIN + 1]] {
        let mut venue = Venue::new(2, 1);
        venue.cluster.has_backlog = true;
        venue.add_phone(0b01, 0, Duration::from_millis(300));
        venue.add_phone(0b10, 0, Duration::from_millis(300));
        venue.cut_links(0, cut_nodes);
        venue.assert_latency(30_000, 2500);
    }
}

#[test]
fn phone_that_provokes_handovers_takes_little_of_the_cap() {
    let mut venue = Venue::new(2, 1);
    venue.cluster.has_backlog = true;
    venue.run_until(2000);
    venue.cluster.charges.clear();
    for elapsed_ms in (2000..22_000).step_by(50) {
        // The phone always asks the origin without the lease.
        venue.phones.clear();
        venue.add_phone(0b11, usize::from(venue.cluster.list_holders() == [0]), Duration::ZERO);
        venue.run_until(elapsed_ms + 50);
    }
    let sent_bytes: u64 = venue.cluster.charges.iter().map(|(_, byte_count)| byte_count).sum();
    assert!(sent_bytes > 20 * CAP_BYTES_PER_SECOND * 88 / 100, "{sent_bytes} bytes in 20 s");
    assert!(find_peak_bytes(&venue.cluster.charges) <= CAP_BYTES_PER_SECOND);
}

/// `Cluster::run_until` asserts that at most one origin holds the lease.
#[test]
fn random_faults_and_bids_never_exceed_the_cap() {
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
                7 => cluster.has_backlog = rng.bool(),
                8..12 => _ = cluster.cut_links.insert((node, other_node)),
                _ => {}
            }
        }
        let cluster = &mut venue.cluster;
        (cluster.paused_nodes, cluster.cut_links, cluster.max_delay_ms) = (Default::default(), Default::default(), 2);
        cluster.has_backlog = false;
        venue.run_until(22_000);
        venue.reset_latencies();
        venue.assert_latency(28_000, 2500);
    }
}

/// Sends a fetch to origin 1, and returns whether that origin holds the lease 100 ms later.
fn is_lease_moved_by_fetch(cluster: &mut Cluster, phone: u64, piece: u16) -> bool {
    let grant = create_grant(phone, 1, Priority::Rescue, START);
    let (request, mut outputs) = (verify_fetch(phone, sign_grant(grant), query_pieces(piece..piece + 1)), Vec::new());
    cluster.origins[1].handle_request(cluster.now, ConnectionId(phone), request, &mut outputs);
    cluster.deliver_outputs(FIRST_ORIGIN + 1, outputs);
    cluster.run_until((cluster.now - START).as_millis() as u64 + 100);
    cluster.list_holders() == [1]
}

#[test]
fn fetch_that_crosses_a_rejection_does_not_move_the_lease() {
    let cluster = &mut Venue::new(2, 1).cluster;
    for piece in 1..5 {
        assert!(!is_lease_moved_by_fetch(cluster, FIRST_PHONE, piece), "piece {piece}");
    }
    assert!(is_lease_moved_by_fetch(cluster, FIRST_PHONE, 4));
}

#[test]
fn rejection_from_before_a_handover_does_not_move_the_lease() {
    let mut venue = Venue::new(2, 1);
    assert!(!is_lease_moved_by_fetch(&mut venue.cluster, FIRST_PHONE, 1));
    venue.cluster.paused_nodes.insert(FIRST_ORIGIN);
    venue.run_until(2000);
    assert_eq!(venue.cluster.list_holders(), [1]);
    venue.cluster.paused_nodes.clear();
    venue.run_until(3000);
    assert!(!is_lease_moved_by_fetch(&mut venue.cluster, FIRST_PHONE, 1));
}

fn create_distant_cluster() -> Cluster {
    let mut venue = Venue::new(2, 1);
    venue.cluster.origins[1] = create_distant_origin(venue.cluster.now, 1, 2, Duration::from_millis(300));
    venue.run_until(2000);
    venue.cluster
}

#[test]
fn distant_phone_moves_the_lease_only_after_the_time_of_a_connection() {
    let cluster = &mut create_distant_cluster();
    assert_eq!((0..20).position(|_| is_lease_moved_by_fetch(cluster, FIRST_PHONE, 1)), Some(11));
}

#[test]
fn download_of_another_clip_does_not_move_the_lease() {
    let mut cluster = Venue::new(2, 1).cluster;
    let holders = [1, 2, 3, 3].map(|clip| {
        let (now, mut outputs) = (cluster.now, Vec::new());
        let fill = VerifiedFill::for_download(now, &[clip; 32]);
        cluster.origins[1].handle_fill(now, ConnectionId(now.0), fill, 1000, 100, &mut outputs);
        cluster.deliver_outputs(FIRST_ORIGIN + 1, outputs);
        cluster.run_until((now - START).as_millis() as u64 + 100);
        cluster.list_holders()
    });
    assert_eq!(holders, [[0], [0], [0], [1]]);
}

fn restart_with_cap(venue: &mut Venue, origin_index: u8, cap_factor: f64) {
    let mut config = OriginConfig { config_revision: 1, ..create_config(origin_index, 2, RETRY_DELAY) };
    config.cap_bytes_per_second *= cap_factor;
    venue.cluster.origins[usize::from(origin_index)] = Origin::new(venue.cluster.now, config, MemorySource::default());
}

#[test]
fn origin_that_reaches_no_replica_loses_the_lease_to_one_with_a_later_cap() {
    for (cap_factor, expected_holder) in [(0.2, 1), (5.0, 1), (1.0, 0)] {
        for cut_origins in [0..1, 0..2] {
            let mut venue = Venue::new(2, 1);
            cut_origins.for_each(|index| venue.cut_links(index, [0, 1, 2]));
            restart_with_cap(&mut venue, 1, cap_factor);
            venue.run_until(1600);
            assert_eq!(venue.cluster.list_holders(), [expected_holder], "cap_factor is {cap_factor}");
        }
    }
}

#[test]
fn phones_move_the_lease_to_an_origin_with_an_earlier_cap_only_through_the_replicas() {
    for (cut_nodes, expected_holder) in [(vec![], 1), (vec![0, 1, 2], 0)] {
        let mut venue = Venue::new(2, 1);
        venue.cut_links(1, cut_nodes);
        restart_with_cap(&mut venue, 0, 5.0);
        venue.add_phone(0b10, 0, Duration::from_millis(100));
        venue.run_until(4000);
        assert_eq!(venue.cluster.list_holders(), [expected_holder]);
    }
}

#[test]
fn failover_is_later_than_the_last_contact_only_of_an_origin_that_phones_cannot_reach() {
    for has_connected_phone in [false, true] {
        let mut venue = Venue::new(2, 1);
        (0..2).for_each(|_| venue.add_phone(0b11, 0, Duration::from_millis(100)));
        venue.run_until(2000);
        venue.phones.iter_mut().skip(has_connected_phone.into()).for_each(|phone| phone.reachable_origins = 0b10);
        venue.run_until(6000);
        let [first, second] = [0, 1].map(|index| venue.cluster.origins[index].get_phone_contact());
        assert_eq!(first.reached_at.unwrap() >= second.failed_over_at.unwrap(), has_connected_phone);
    }
}

/// Moves the lease to origin 1 by repeating `fill`. Returns whether it has recorded a fill's contact and failover.
fn move_lease_with_fill(fill: xorcast_origin_core::VerifiedFill) -> [bool; 2] {
    let mut cluster = Venue::new(2, 1).cluster;
    for _ in 0..2 {
        let (now, mut outputs) = (cluster.now, Vec::new());
        cluster.origins[1].handle_fill(now, ConnectionId(now.0), fill, 1000, 100, &mut outputs);
        cluster.deliver_outputs(FIRST_ORIGIN + 1, outputs);
        cluster.run_until((now - START).as_millis() as u64 + 100);
    }
    assert_eq!(cluster.list_holders(), [1]);
    let contact = cluster.origins[1].get_phone_contact();
    assert_eq!((contact.reached_at, contact.failed_over_at), (None, None));
    [contact.fill_reached_at.is_some(), contact.fill_failed_over_at.is_some()]
}

/// See journal/bugs/fill-hides-origin-failover.md.
#[test]
fn fill_that_moves_the_lease_records_a_failover() {
    let phone = xorcast_proto::PhoneId(FIRST_PHONE);
    let grant =
        COORDINATOR_KEY.sign(xorcast_proto::FillGrant { phone, byte_count: 50_000, expires_at: get_time(9000) });
    let fill = verify_fill(&COORDINATOR_KEY.verifying_key(), phone, &grant).unwrap();
    assert_eq!(move_lease_with_fill(fill), [true; 2]);
}

#[test]
fn download_of_an_editor_records_no_contact_and_no_failover() {
    assert_eq!(move_lease_with_fill(xorcast_origin_core::VerifiedFill::for_download(START, &[1; 32])), [false; 2]);
}
