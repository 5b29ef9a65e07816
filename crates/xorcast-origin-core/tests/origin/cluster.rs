//! Origins and three replicas in virtual time, with crashes, pauses, partitions and delays.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use xorcast_origin_core::*;
use xorcast_proto::{OriginResponse, Priority, ReplicaIndex, Timestamp};

use crate::fixture::*;

pub const STEP: Duration = Duration::from_millis(2);
/// Nodes 0 to 2 are the replicas; the origins follow.
pub const FIRST_ORIGIN: usize = 3;

/// A request, or with a vote its answer.
type Message = (Voter, ShareRequest, Option<ShareVote>);

pub struct Cluster {
    pub now: Timestamp,
    replicas: [ShareVoter; 3],
    pub configs: Vec<OriginConfig>,
    pub origins: Vec<Origin<MemorySource>>,
    pub paused_nodes: BTreeSet<usize>,
    /// Directed.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// Messages in flight, by receiver.
    messages: BTreeMap<usize, Vec<(Timestamp, Message)>>,
    pub max_delay_ms: u64,
    /// Added to each message from or to a node. Between two such nodes, the larger delay applies.
    pub node_delays_ms: BTreeMap<usize, u64>,
    pub rng: fastrand::Rng,
    fetch_count: u64,
    pub charges: Vec<(Timestamp, u64)>,
    /// The share requests of all origins to all voters.
    pub request_count: u64,
    /// By origin index. A serving origin gets a fetch of this priority whenever it has fewer than two.
    pub backlogs: Vec<Option<Priority>>,
    /// With the sender's origin index.
    pub responses: Vec<(usize, ConnectionId, OriginResponse)>,
}

impl Cluster {
    pub fn new(origin_count: u8, seed: u64) -> Self {
        Self::with_configs((0..origin_count).map(|index| create_config(index, origin_count)).collect(), seed)
    }

    pub fn with_configs(configs: Vec<OriginConfig>, seed: u64) -> Self {
        Self {
            now: START,
            replicas: std::array::from_fn(|_| ShareVoter::new(START)),
            origins: configs.iter().map(|config| start_origin(START, config.clone())).collect(),
            paused_nodes: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            messages: BTreeMap::new(),
            max_delay_ms: 20,
            node_delays_ms: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
            fetch_count: 0,
            charges: Vec::new(),
            request_count: 0,
            backlogs: vec![Some(Priority::Rescue); configs.len()],
            responses: Vec::new(),
            configs,
        }
    }

    pub fn restart_node(&mut self, node: usize) {
        self.messages.remove(&node);
        self.paused_nodes.remove(&node);
        match node.checked_sub(FIRST_ORIGIN) {
            Some(index) => self.origins[index] = start_origin(self.now, self.configs[index].clone()),
            None => self.replicas[node] = ShareVoter::new(self.now),
        }
    }

    pub fn cut_origin_from(&mut self, origin_index: usize, nodes: impl IntoIterator<Item = usize>) {
        let origin = FIRST_ORIGIN + origin_index;
        self.cut_links.extend(nodes.into_iter().flat_map(|node| [(origin, node), (node, origin)]));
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
        let (now, mut outputs, origin_index) = (self.now, Vec::new(), node.checked_sub(FIRST_ORIGIN));
        let arrived = self.messages.entry(node).or_default().extract_if(.., |(arrival, _)| *arrival <= now);
        for (_, (voter, request, vote)) in Vec::from_iter(arrived) {
            let answer = match (origin_index, vote) {
                (Some(index), Some(vote)) => {
                    self.origins[index].handle_share_vote(now, (voter, request), vote, &mut outputs);
                    None
                }
                (Some(index), None) => self.origins[index].handle_share_request(now, request),
                (None, _) => self.replicas[node].handle_request(now, request),
            };
            if answer.is_some() {
                self.send_message(node, FIRST_ORIGIN + usize::from(request.origin_index), (voter, request, answer));
            }
        }
        let Some(index) = origin_index else { return };
        let origin = &mut self.origins[index];
        origin.handle_timeout(now, &mut outputs);
        if let Some(priority) =
            self.backlogs[index].filter(|_| origin.is_serving(now) && origin.count_open_transfers() < 2)
        {
            self.fetch_count += 1;
            let grant = sign_grant(create_grant(self.fetch_count, 5000, priority, now + Duration::from_secs(20)));
            let request = verify_fetch(self.fetch_count, grant, query_pieces(0..5000));
            origin.handle_request(now, ConnectionId(self.fetch_count), request, &mut outputs);
        }
        self.deliver_outputs(node, outputs);
    }

    pub fn deliver_outputs(&mut self, node: usize, outputs: Vec<OriginOutput>) {
        for output in outputs {
            let OriginOutput::RequestShares { voter, request } = output else {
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
            self.request_count += 1;
            self.send_message(node, receiver, (voter, request, None));
        }
    }

    pub fn count_shares(&self) -> Vec<usize> {
        self.origins.iter().map(|origin| origin.count_shares(self.now)).collect()
    }

    pub fn run_until(&mut self, elapsed_ms: u64) {
        while self.now < get_time(elapsed_ms) {
            self.now += STEP;
            for node in &BTreeSet::from_iter(0..FIRST_ORIGIN + self.origins.len()) - &self.paused_nodes {
                self.step_node(node);
            }
            let counts = self.count_shares();
            assert!(counts.iter().sum::<usize>() <= SHARE_COUNT, "shares {counts:?} after {:?}", self.now - START);
        }
    }

    /// Applies a random fault every 100 ms, and then ends all of them.
    pub fn run_random_faults(&mut self, end_ms: u64) {
        let (mut rng, node_count) = (self.rng.fork(), FIRST_ORIGIN + self.origins.len());
        for elapsed_ms in (100..end_ms).step_by(100) {
            self.run_until(elapsed_ms);
            let (node, other_node) = (rng.usize(..node_count), rng.usize(..node_count));
            match rng.u8(..12) {
                0 | 1 => _ = self.paused_nodes.insert(node),
                2 => self.paused_nodes.clear(),
                3 | 4 => self.restart_node(node),
                5 => self.cut_links.retain(|_| rng.bool()),
                6 => self.max_delay_ms = rng.choice([1, 20, 600]).unwrap(),
                _ => _ = self.cut_links.insert((node, other_node)),
            }
        }
        (self.paused_nodes, self.cut_links, self.max_delay_ms) = (BTreeSet::new(), BTreeSet::new(), 20);
    }

    #[track_caller]
    pub fn assert_cap_holds(&self) {
        let cap = self.configs.iter().map(|config| config.cap_bytes_per_second as u64).max().unwrap();
        assert!(find_peak_bytes(&self.charges) <= cap, "the peak is {} bytes", find_peak_bytes(&self.charges));
    }

    /// Returns the fraction of the cap that the origins send.
    pub fn measure_utilization(&mut self, elapsed_ms: Range<u64>) -> f64 {
        self.run_until(elapsed_ms.start);
        let first_index = self.charges.len();
        self.run_until(elapsed_ms.end);
        let sent_bytes: u64 = self.charges[first_index..].iter().map(|(_, byte_count)| byte_count).sum();
        sent_bytes as f64 * 1000.0 / (self.configs[0].cap_bytes_per_second * elapsed_ms.count() as f64)
    }

    #[track_caller]
    pub fn assert_whole_cap_is_used(&mut self, elapsed_ms: Range<u64>) {
        let utilization = self.measure_utilization(elapsed_ms);
        println!("utilization {utilization:.3}, shares {:?}", self.count_shares());
        assert!(utilization > 0.95, "utilization is {utilization}");
        self.assert_cap_holds();
    }
}
