//! The faults of a [`Scenario`].

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tokio::time::sleep;
use xorcast_archive::ArchivedLog;

use super::cluster::{Cluster, Server};
use super::scenario::Scenario;

impl Scenario {
    pub(super) async fn inject_faults(&mut self, fault_count: usize) {
        for _ in 0..fault_count {
            let max_pause_ms = self.random.choice([20, 400, 2000, 6000]).unwrap();
            self.pause_randomly(max_pause_ms).await;
            self.inject_fault();
        }
    }

    fn inject_fault(&mut self) {
        let (cluster, servers) = (self.cluster.clone(), self.cluster.list_servers());
        let (any_server, other) = (self.random.choice(&servers).unwrap(), *self.random.choice(&servers).unwrap());
        let server = self.find_leader().filter(|_| self.random.u8(..3) == 0).unwrap_or(*any_server);
        match self.random.u8(..14) {
            0 => self.record_event("crashes", server).crash_server(server),
            1 => self.record_event("reboots", server).reboot_host(server),
            2 => {
                self.record_event("power failures", server);
                servers.iter().for_each(|&server| cluster.reboot_host(server));
                self.start_servers(Some(server));
            }
            3 => {
                self.record_event("restarts", server).crash_server(server);
                cluster.start_server(server);
            }
            4 => self.start_servers(Some(other)),
            5 => self.cut_links(server, &servers),
            6 => self.cut_links(server, &servers[..cluster.count_replicas()]),
            7 => self.cut_links(server, &[other]),
            8 => _ = self.record_event("one-way cuts", server).lock_state().cut_links.insert((server, other)),
            9 => self.heal_links(|(source, target)| source == server || target == server),
            10 => cluster.lock_state().has_slow_messages = self.random.bool(),
            _ => self.damage_disk(server),
        }
    }

    /// The hardest case of the rule, which uniform faults rarely build: the latest writes are on a bare majority and
    /// perhaps an archive, the leader is cut off but keeps running, and the others reboot, some on old disks.
    pub(super) async fn isolate_leader_with_latest_writes(&mut self) {
        let Some(leader) = self.find_leader() else { return };
        let (cluster, servers) = (self.cluster.clone(), self.cluster.list_servers());
        let (replicas, origins) = servers.split_at(cluster.count_replicas());
        let mut followers = Vec::from_iter(replicas.iter().copied().filter(|&server| server != leader));
        self.random.shuffle(&mut followers);
        let (lagging, acknowledging) = followers.split_at(followers.len() / 2);
        self.pause_randomly(100).await;
        lagging.iter().for_each(|&server| self.cut_links(server, replicas));
        if self.random.bool() {
            self.cut_links(leader, origins);
        }
        sleep(Duration::from_millis(self.random.u64(..1500))).await;
        self.cut_links(leader, &servers);
        for &server in acknowledging {
            self.damage_disk(server);
        }
        if self.random.u8(..4) == 0 {
            let origin = *self.random.choice(origins).unwrap();
            self.damage_disk(origin);
        }
        lagging.iter().filter(|_| self.random.bool()).for_each(|&server| cluster.reboot_host(server));
        self.heal_links(|(source, target)| source != leader && target != leader);
        self.start_servers(None);
        self.pause_randomly(12_000).await;
        self.heal_links(|(source, target)| origins.contains(&source) || origins.contains(&target));
    }

    /// An emptied archive does not count against the tolerance, because nothing relies on it until it has caught up.
    fn damage_disk(&mut self, server: Server) {
        let (cluster, is_emptied) = (self.cluster.clone(), self.random.u8(..3) == 0);
        match server {
            Server::Origin(index) if is_emptied || self.disk_fault_budget == 0 => {
                self.record_event("empty archives", server).reboot_host(server);
                cluster.access_origin_disk(index, |log| *log = ArchivedLog::default());
            }
            _ if self.disk_fault_budget == 0 => cluster.reboot_host(server),
            Server::Origin(index) => {
                self.disk_fault_budget -= 1;
                let image = select_image(&mut self.random, &self.origin_images[index]);
                self.record_event("old archives", server).reboot_host(server);
                cluster.access_origin_disk(index, |log| *log = image);
            }
            Server::Replica(index) => {
                self.disk_fault_budget -= 1;
                cluster.crash_server(server);
                if let Some(previous) = self.previous_hosts.remove(&index) {
                    self.record_event("returns to a previous host", server)
                        .access_replica_disk(index, |disk| *disk = previous);
                } else if is_emptied {
                    let previous = self.record_event("empty disks", server).access_replica_disk(index, std::mem::take);
                    self.previous_hosts.extend(self.random.bool().then_some((index, previous)));
                } else {
                    self.roll_back_replica(index);
                }
            }
        }
        if self.random.bool() {
            cluster.start_server(server);
        }
    }

    pub(super) fn roll_back_replica(&mut self, index: usize) {
        let (server, mut image) = (Server::Replica(index), select_image(&mut self.random, &self.replica_images[index]));
        image.log.lineage.is_replaced |= self.random.u8(..4) == 0;
        self.record_event("old disks", server).crash_server(server);
        self.cluster.access_replica_disk(index, |disk| *disk = image);
        self.cluster.reboot_host(server);
    }

    /// Also takes an image of every disk.
    pub(super) async fn pause_randomly(&mut self, max_pause_ms: u64) {
        sleep(Duration::from_millis(self.random.u64(..max_pause_ms))).await;
        for (index, images) in self.replica_images.iter_mut().take(self.cluster.count_replicas()).enumerate() {
            images.push(self.cluster.access_replica_disk(index, |disk| disk.clone()));
        }
        for (index, images) in self.origin_images.iter_mut().enumerate() {
            images.push(self.cluster.access_origin_disk(index, |log| log.clone()));
        }
    }

    pub(super) fn end_faults(&mut self, absent_server: Option<Server>) {
        self.heal_links(|_| true);
        self.cluster.lock_state().has_slow_messages = false;
        self.start_servers(absent_server);
    }

    pub(super) fn start_servers(&mut self, absent_server: Option<Server>) {
        tracing::info!(time = ?self.started_at.elapsed(), ?absent_server, "starting the servers");
        let servers = self.cluster.list_servers().into_iter().filter(|&server| Some(server) != absent_server);
        servers.for_each(|server| self.cluster.start_server(server));
    }

    pub(super) fn cut_links(&mut self, server: Server, others: &[Server]) {
        let links = others.iter().flat_map(|&other| [(server, other), (other, server)]);
        self.record_event("partitions", server).lock_state().cut_links.extend(links);
        tracing::info!(links = ?self.cluster.lock_state().cut_links, "cut");
    }

    fn heal_links(&mut self, is_healed: impl Fn((Server, Server)) -> bool) {
        self.cluster.lock_state().cut_links.retain(|&link| !is_healed(link));
        tracing::info!(time = ?self.started_at.elapsed(), links = ?self.cluster.lock_state().cut_links, "cut");
    }

    fn find_leader(&self) -> Option<Server> {
        self.cluster.list_replicas().iter().find_map(|process| process.node.find_working_leader()).map(Server::Replica)
    }

    pub(super) fn record_event(&mut self, kind: &'static str, server: Server) -> Arc<Cluster> {
        tracing::info!(time = ?self.started_at.elapsed(), ?server, "{kind}");
        *self.statistics.entry(kind).or_default() += 1;
        self.cluster.clone()
    }
}

/// Half of the images are the latest, whose loss of writes is the hardest to see.
fn select_image<T: Clone + Default>(random: &mut Rng, images: &[T]) -> T {
    if random.bool() { images.last() } else { random.choice(images) }.cloned().unwrap_or_default()
}
