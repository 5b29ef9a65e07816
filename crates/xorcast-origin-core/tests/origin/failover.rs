//! Several origins with a permanent backlog each, under crashes, pauses and partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use xorcast_origin_core::*;
use xorcast_proto::{OriginResponse, Priority, ReplicaIndex, Timestamp};

use crate::fixture::*;

pub const STEP: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
struct Message {
    voter: Voter,
    request: LeaseRequest,
    is_vote: bool,
}

/// Nodes 0 to 2 are the replicas; the origins follow.
pub struct Cluster {
    pub now: Timestamp,
    replicas: [LeaseVoter; 3],
    pub origins: Vec<Origin<MemorySource>>,
    pub paused_nodes: BTreeSet<usize>,
    /// Directed.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// Messages in flight, by receiver.
    messages: BTreeMap<usize, Vec<(Timestamp, Message)>>,
    /// Refusals in flight, each with its arrival time. They take as long as the request did.
    refusals: Vec<(Timestamp, Voter, LeaseRequest)>,
    pub max_delay_ms: u64,
    /// Added to each message from or to a node. Between two such nodes, the larger delay applies.
    pub node_delays_ms: BTreeMap<usize, u64>,
    rng: fastrand::Rng,
    fetch_count: u64,
    pub charges: Vec<(Timestamp, u64)>,
    /// The lease holder gets a new fetch whenever it has fewer than two.
    pub has_backlog: bool,
    /// With the sender's origin index.
    pub responses: Vec<(usize, ConnectionId, OriginResponse)>,
}

pub const FIRST_ORIGIN: usize = 3;

impl Cluster {
    pub fn new(origin_count: u8, seed: u64) -> Self {
        Self {
            now: START,
            replicas: std::array::from_fn(|_| LeaseVoter::new(START)),
            origins: (0..origin_count).map(|index| create_origin(START, index, origin_count)).collect(),
            paused_nodes: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            messages: BTreeMap::new(),
            refusals: Vec::new(),
            max_delay_ms: 20,
            node_delays_ms: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
            fetch_count: 0,
            charges: Vec::new(),
            has_backlog: true,
            responses: Vec::new(),
        }
    }

    pub fn restart_node(&mut self, node: usize) {
        self.messages.remove(&node);
        self.paused_nodes.remove(&node);
        match node.checked_sub(FIRST_ORIGIN) {
            Some(index) => self.origins[index] = create_origin(self.now, index as u8, self.origins.len() as u8),
            None => self.replicas[node] = LeaseVoter::new(self.now),
        }
    }

    fn send_message(&mut self, sender: usize, receiver: usize, message: Message) {
        if !self.cut_links.contains(&(sender, receiver)) {
            let node_delays_ms = [sender, receiver].map(|node| self.node_delays_ms.get(&node).copied().unwrap_or(0));
            let node_delay_ms = node_delays_ms[0].max(node_delays_ms[1]);
            let arrival = self.now + Duration::from_millis(node_delay_ms + self.rng.u64(0..=self.max_delay_ms));
            self.messages.entry(receiver).or_default().push((arrival, message));
        }
    }

    fn step_node(&mut self, node: usize) {
        let (now, mut outputs) = (self.now, Vec::new());
        let arrived = self.messages.entry(node).or_default().extract_if(.., |(arrival, _)| *arrival <= now);
        for (_, message @ Message { voter, request, is_vote }) in Vec::from_iter(arrived) {
            let is_granted = match node.checked_sub(FIRST_ORIGIN) {
                Some(index) if is_vote => {
                    self.origins[index].handle_lease_vote(now, voter, request, &mut outputs);
                    false
                }
                Some(index) => self.origins[index].handle_lease_request(now, request, &mut outputs),
                None => self.replicas[node].handle_request(now, request),
            };
            if is_granted {
                self.send_message(
                    node,
                    FIRST_ORIGIN + usize::from(request.origin_index),
                    Message { is_vote: true, ..message },
                );
            } else if !is_vote {
                self.refusals.push((now + (now - request.sent_at), voter, request));
            }
        }
        let Some(origin) = node.checked_sub(FIRST_ORIGIN).map(|index| &mut self.origins[index]) else { return };
        let has_arrived = |(arrival, _, request): &mut (_, _, LeaseRequest)| {
            *arrival <= now && FIRST_ORIGIN + usize::from(request.origin_index) == node
        };
        for (_, voter, request) in self.refusals.extract_if(.., has_arrived) {
            origin.handle_lease_failure(now, voter, request);
        }
        origin.handle_timeout(now, &mut outputs);
        if self.has_backlog && origin.holds_lease(now) && origin.count_open_transfers() < 2 {
            self.fetch_count += 1;
            let grant = sign_grant(create_grant(self.fetch_count, 5000, Priority::Rescue, now));
            let request = verify_fetch(self.fetch_count, grant, query_pieces(0..5000));
            origin.handle_request(now, ConnectionId(self.fetch_count), request, &mut outputs);
        }
        self.deliver_outputs(node, outputs);
    }

    pub fn deliver_outputs(&mut self, node: usize, outputs: Vec<OriginOutput>) {
        for output in outputs {
            let OriginOutput::RequestLease { voter, request } = output else {
                self.charges.push((self.now, output.charged_bytes()));
                if let OriginOutput::Send { connection, response, .. } = output {
                    self.responses.push((node - FIRST_ORIGIN, connection, response));
                }
                continue;
            };
            let receiver = match voter {
                Voter::Origin(index) => FIRST_ORIGIN + usize::from(index),
                Voter::Replica(ReplicaIndex(index)) => index.into(),
            };
            self.send_message(node, receiver, Message { voter, request, is_vote: false });
        }
    }

    pub fn list_holders(&self) -> Vec<usize> {
        (0..self.origins.len()).filter(|&index| self.origins[index].holds_lease(self.now)).collect()
    }

    pub fn run_until(&mut self, elapsed_ms: u64) {
        while self.now < get_time(elapsed_ms) {
            self.now += STEP;
            for node in &BTreeSet::from_iter(0..FIRST_ORIGIN + self.origins.len()) - &self.paused_nodes {
                self.step_node(node);
            }
            assert!(self.list_holders().len() <= 1, "two origins hold the lease after {:?}", self.now - START);
        }
    }

    fn assert_whole_cap_is_used(&mut self, elapsed_ms: Range<u64>, expected_holder: usize) {
        self.run_until(elapsed_ms.start);
        let first_index = self.charges.len();
        self.run_until(elapsed_ms.end);
        let sent_bytes: u64 = self.charges[first_index..].iter().map(|(_, byte_count)| byte_count).sum();
        let utilization = sent_bytes as f64 * 1000.0 / (CAP_BYTES_PER_SECOND * elapsed_ms.count() as u64) as f64;
        assert!(utilization > 0.95, "utilization is {utilization}");
        assert_eq!(self.list_holders(), [expected_holder]);
        assert!(find_peak_bytes(&self.charges) <= CAP_BYTES_PER_SECOND);
    }
}

#[test]
fn survivor_takes_the_whole_cap_and_returns_it() {
    let mut cluster = Cluster::new(2, 1);
    cluster.assert_whole_cap_is_used(200..2000, 0);
    cluster.paused_nodes.extend([FIRST_ORIGIN, 0]);
    cluster.assert_whole_cap_is_used(2550..3550, 1);
    cluster.paused_nodes.clear();
    cluster.assert_whole_cap_is_used(3700..5000, 0);
}

#[test]
fn origins_serve_without_any_replica() {
    let mut cluster = Cluster::new(2, 1);
    cluster.paused_nodes.extend(0..FIRST_ORIGIN);
    cluster.assert_whole_cap_is_used(200..3000, 0);
}

#[test]
fn partition_between_origins_changes_nothing() {
    let mut cluster = Cluster::new(2, 1);
    cluster.run_until(1000);
    cluster.cut_links.extend([(FIRST_ORIGIN, FIRST_ORIGIN + 1), (FIRST_ORIGIN + 1, FIRST_ORIGIN)]);
    cluster.assert_whole_cap_is_used(1000..4000, 0);
}

#[test]
fn random_faults_never_exceed_the_cap_and_service_recovers() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut cluster = Cluster::new(2 + (seed % 2) as u8, seed);
        let (mut rng, node_count) = (cluster.rng.fork(), FIRST_ORIGIN + cluster.origins.len());
        for elapsed_ms in (100..20_000).step_by(100) {
            cluster.run_until(elapsed_ms);
            let (node, other_node) = (rng.usize(..node_count), rng.usize(..node_count));
            match rng.u8(..12) {
                0 | 1 => _ = cluster.paused_nodes.insert(node),
                2 => cluster.paused_nodes.clear(),
                3 | 4 => cluster.restart_node(node),
                5 => cluster.cut_links.retain(|_| rng.bool()),
                6 => cluster.max_delay_ms = rng.choice([1, 20, 600]).unwrap(),
                _ => _ = cluster.cut_links.insert((node, other_node)),
            }
        }
        (cluster.paused_nodes, cluster.cut_links, cluster.max_delay_ms) = (BTreeSet::new(), BTreeSet::new(), 20);
        cluster.assert_whole_cap_is_used(21_000..23_000, 0);
    }
}
