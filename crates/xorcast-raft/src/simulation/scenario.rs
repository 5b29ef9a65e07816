//! One run: rounds of random faults within the tolerance, restores, and finally perhaps a rollback beyond it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tokio::time::{Instant, sleep};
use xorcast_archive::ArchivedLog;
use xorcast_proto::Timestamp;

use super::Defect;
use super::cluster::{Cluster, LOSS_TEXT, Server, WriteList};
use super::disk::ReplicaDisk;
use crate::storage::write_pending_backup;
use crate::{Obstacle, ReplayedLog, select_longest_archive};

/// From the end of the faults until the cluster must confirm writes again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(40);
const ROUND_COUNT: usize = 3;

/// How often each kind of event has occurred.
pub type Statistics = BTreeMap<&'static str, u64>;

struct Scenario {
    cluster: Arc<Cluster>,
    random: Rng,
    started_at: Instant,
    replica_images: Vec<Vec<ReplicaDisk>>,
    origin_images: Vec<Vec<ArchivedLog>>,
    /// The directory that each replica has left on its previous host, which still has the evidence that it is current.
    previous_hosts: BTreeMap<usize, ReplicaDisk>,
    /// How many more disks may lose writes before all servers have caught up.
    disk_fault_budget: usize,
    statistics: Statistics,
}

pub async fn run_scenario(seed: u64, defect: Option<Defect>) -> Result<Statistics, String> {
    let mut random = Rng::with_seed(seed);
    let (replica_count, origin_count) = (if random.u8(..3) == 0 { 5 } else { 3 }, random.usize(1..=2));
    let mut scenario = Scenario {
        cluster: Cluster::new(replica_count, origin_count, defect),
        random,
        started_at: Instant::now(),
        replica_images: vec![Vec::new(); replica_count],
        origin_images: vec![Vec::new(); origin_count],
        previous_hosts: BTreeMap::new(),
        disk_fault_budget: 0,
        statistics: Statistics::new(),
    };
    let result = scenario.run_rounds().await;
    scenario.cluster.list_servers().into_iter().for_each(|server| scenario.cluster.crash_server(server));
    let state = scenario.cluster.lock_state();
    scenario.statistics.extend([("abandoned logs", state.abandoned_log_count), ("writes", state.last_write)]);
    scenario.statistics.insert("virtual seconds", scenario.started_at.elapsed().as_secs());
    result.map(|()| scenario.statistics.clone())
}

impl Scenario {
    async fn run_rounds(&mut self) -> Result<(), String> {
        self.begin_generation().await?;
        for _ in 0..ROUND_COUNT {
            self.disk_fault_budget = (self.cluster.replica_count - 1) / 2;
            if self.random.bool() {
                self.isolate_leader_with_latest_writes().await;
            }
            let fault_count = self.random.usize(..12);
            self.inject_faults(fault_count).await;
            self.check_recovery_without_one_server().await?;
            self.check_full_recovery().await?;
            match self.random.u8(..6) {
                0 => self.restore_cluster().await?,
                1 => self.check_power_failure().await?,
                _ => {}
            }
        }
        if self.random.u8(..3) == 0 { self.roll_back_all_replicas().await } else { Ok(()) }
    }

    /// Until the first replication, one disk has the only copy, so the faults spare the disks.
    async fn begin_generation(&mut self) -> Result<(), String> {
        self.start_servers(None);
        self.disk_fault_budget = 0;
        let fault_count = self.random.usize(..4);
        self.inject_faults(fault_count).await;
        self.check_full_recovery().await
    }

    async fn inject_faults(&mut self, fault_count: usize) {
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
            6 => self.cut_links(server, &servers[..cluster.replica_count]),
            7 => self.cut_links(server, &[other]),
            8 => _ = self.record_event("one-way cuts", server).lock_state().cut_links.insert((server, other)),
            9 => self.heal_links(|(source, target)| source == server || target == server),
            10 => cluster.lock_state().has_slow_messages = self.random.bool(),
            _ => self.damage_disk(server),
        }
    }

    /// The hardest case of the rule, which uniform faults rarely build: the latest writes are on a bare majority and
    /// perhaps an archive, the leader is cut off but keeps running, and the others reboot, some on old disks.
    async fn isolate_leader_with_latest_writes(&mut self) {
        let Some(leader) = self.find_leader() else { return };
        let (cluster, servers) = (self.cluster.clone(), self.cluster.list_servers());
        let (replicas, origins) = servers.split_at(cluster.replica_count);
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

    fn roll_back_replica(&mut self, index: usize) {
        let (server, mut image) = (Server::Replica(index), select_image(&mut self.random, &self.replica_images[index]));
        image.log.lineage.is_replaced |= self.random.u8(..4) == 0;
        self.record_event("old disks", server).crash_server(server);
        self.cluster.access_replica_disk(index, |disk| *disk = image);
        self.cluster.reboot_host(server);
    }

    /// The rule promises service without one origin, and without one replica if no archive is empty.
    async fn check_recovery_without_one_server(&mut self) -> Result<(), String> {
        let (cluster, servers) = (self.cluster.clone(), self.cluster.list_servers());
        let absent_server = *self.random.choice(&servers).unwrap();
        cluster.crash_server(absent_server);
        if self.random.bool() {
            servers.iter().for_each(|&server| cluster.reboot_host(server));
        }
        self.end_faults(Some(absent_server));
        let get_number =
            |index| cluster.access_origin_disk(index, |log| log.status.position.map(|_| log.status.generation.number));
        let number = Some(1 + self.statistics.get("restores").copied().unwrap_or_default());
        if matches!(absent_server, Server::Replica(_))
            && (0..cluster.origin_count).any(|index| get_number(index) != number)
        {
            self.pause_randomly(6000).await;
            return Ok(());
        }
        self.record_event("recoveries without one server", absent_server);
        let last_write = cluster.lock_state().last_write;
        let has_confirmed = || cluster.count_confirming_replicas(last_write) > 0;
        self.wait_until(&format!("a confirmation without {absent_server:?}"), has_confirmed).await
    }

    /// All hosts but one boot within seconds, on intact disks. Each running replica then confirms writes.
    async fn check_power_failure(&mut self) -> Result<(), String> {
        let (cluster, mut servers) = (self.cluster.clone(), self.cluster.list_servers());
        servers.iter().for_each(|&server| cluster.reboot_host(server));
        self.random.shuffle(&mut servers);
        let (absent_server, last_write) = (servers.pop().unwrap(), cluster.lock_state().last_write);
        self.record_event("power failures", absent_server);
        for server in servers {
            self.pause_randomly(1000).await;
            cluster.start_server(server);
        }
        let expected_count = cluster.list_replicas().len();
        let has_recovered = || cluster.count_confirming_replicas(last_write) == expected_count;
        self.wait_until(&format!("every replica's confirmation without {absent_server:?}"), has_recovered).await?;
        self.check_full_recovery().await
    }

    /// Every replica confirms a new write, and every archive then has all confirmed writes.
    async fn check_full_recovery(&mut self) -> Result<(), String> {
        self.end_faults(None);
        let (cluster, last_write) = (self.cluster.clone(), self.cluster.lock_state().last_write);
        self.wait_until("a confirmation by every replica", || {
            cluster.count_confirming_replicas(last_write) == cluster.replica_count
        })
        .await?;
        let node = cluster.list_replicas().remove(0).node;
        let expected = cluster.lock_state().confirmed_writes.clone();
        let (generation, confirmed) =
            (node.get_generation(), cluster.list_replicas().iter().map(|own| own.node.get_confirmed_index()).max());
        let get_index = |index| {
            cluster.access_origin_disk(index, |log| log.status.get_position_in(&generation).map(|own| own.index))
        };
        self.wait_until("the archives", || (0..cluster.origin_count).all(|index| get_index(index) >= confirmed))
            .await?;
        for index in 0..cluster.origin_count {
            if !self.replay_archive(index).await?.application.0.lock().starts_with(&expected) {
                return Err(format!("{LOSS_TEXT}: archive {index} lacks it"));
            }
        }
        Ok(())
    }

    /// Restores from the archives, or from a backup while perhaps an archive is missing.
    async fn restore_cluster(&mut self) -> Result<(), String> {
        let cluster = self.cluster.clone();
        let backup = match cluster.get_replica(0).filter(|_| self.random.u8(..3) == 0) {
            Some(process) => process.node.create_backup().await.ok(),
            None => None,
        };
        self.pause_randomly(1000).await;
        cluster.list_servers().into_iter().for_each(|server| cluster.reboot_host(server));
        let read_count = cluster.origin_count - usize::from(backup.is_some() && self.random.bool());
        let archives =
            Vec::from_iter((0..read_count).map(|index| cluster.access_origin_disk(index, |log| log.status.clone())));
        let log = match backup {
            Some(backup) => ReplayedLog::from_backup(backup.into(), WriteList::default())
                .await
                .map_err(|error| error.to_string())?,
            None => self.replay_archive(select_longest_archive(&archives).ok_or("every archive is empty")?).await?,
        };
        let writes = log.application.0.lock().clone();
        for (index, archive) in archives.iter().enumerate().filter(|(_, archive)| log.includes_archive(archive)) {
            if archive.position.is_some()
                && !writes.starts_with(&self.replay_archive(index).await?.application.0.lock())
            {
                return Err(format!("{LOSS_TEXT}: the restore lacks writes of archive {index}, and does not say so"));
            }
        }
        let index = self.random.usize(..cluster.replica_count);
        self.record_event("restores", Server::Replica(index));
        (0..cluster.replica_count).for_each(|index| drop(cluster.access_replica_disk(index, std::mem::take)));
        let (disk, restored_at) = (cluster.lock_state().replica_disks[index].clone(), Timestamp(1));
        write_pending_backup(&disk, restored_at, &log.encode_restore(&archives, restored_at)).unwrap();
        cluster.lock_state().confirmed_writes = writes;
        self.begin_generation().await
    }

    /// Beyond the tolerance, the cluster may serve while the origins are down. Once they are back, it either has their
    /// writes and its own, or has stopped and names a remedy that works.
    async fn roll_back_all_replicas(&mut self) -> Result<(), String> {
        let cluster = self.cluster.clone();
        self.pause_randomly(1000).await;
        sleep(Duration::from_millis(self.random.u64(..1000))).await;
        cluster.list_servers().into_iter().for_each(|server| cluster.reboot_host(server));
        let archived_writes = self.replay_archive(0).await?.application.0.lock().clone();
        let generation_id = Some(cluster.access_origin_disk(0, |log| log.status.generation.id));
        for index in 0..cluster.replica_count {
            let images = &mut self.replica_images[index];
            images.retain(|image| image.log.lineage.get_generation_id() == generation_id && image.log.is_current);
            self.roll_back_replica(index);
            cluster.start_server(Server::Replica(index));
        }
        cluster.lock_state().confirmed_writes.clear();
        sleep(Duration::from_millis(self.random.u64(..6000))).await;
        self.start_servers(None);
        let has_conflict = |obstacles: Vec<Obstacle>| {
            obstacles.iter().any(|own| matches!(own, Obstacle::ArchiveConflict(_) | Obstacle::ReplicaConflict(_)))
        };
        let has_stopped = || cluster.list_replicas().iter().all(|process| has_conflict(process.node.list_obstacles()));
        let has_archived_writes = || {
            let writes = &cluster.lock_state().confirmed_writes;
            writes.len() > archived_writes.len() && writes.starts_with(&archived_writes)
        };
        self.wait_until("the archived writes or a conflict", || has_archived_writes() || has_stopped()).await?;
        sleep(Duration::from_secs(5)).await;
        if !has_stopped() {
            self.record_event("rollbacks of all replicas without a loss", Server::Origin(0));
            return self.check_full_recovery().await;
        }
        self.record_event("conflicts", Server::Origin(0));
        let names_replica = |process: &super::cluster::ReplicaProcess| {
            process.node.list_obstacles().iter().any(|own| matches!(own, Obstacle::ReplicaConflict(_)))
        };
        if self.random.bool() || cluster.list_replicas().iter().any(names_replica) {
            return self.restore_cluster().await;
        }
        for index in 0..cluster.origin_count {
            cluster.crash_server(Server::Origin(index));
            cluster.access_origin_disk(index, |log| *log = ArchivedLog::default());
        }
        self.check_full_recovery().await
    }

    async fn replay_archive(&self, index: usize) -> Result<ReplayedLog<WriteList>, String> {
        let log = self.cluster.access_origin_disk(index, |log| log.clone());
        ReplayedLog::from_archive(&log, WriteList::default()).await.map_err(|error| format!("archive {index}: {error}"))
    }

    async fn wait_until(&self, description: &str, condition: impl Fn() -> bool) -> Result<(), String> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while self.cluster.lock_state().error.is_none() && !condition() {
            if Instant::now() > deadline {
                let obstacles =
                    Vec::from_iter(self.cluster.list_replicas().iter().map(|own| own.node.list_obstacles()));
                return Err(format!("timeout while waiting for {description}; obstacles: {obstacles:?}"));
            }
            sleep(Duration::from_millis(100)).await;
        }
        self.cluster.lock_state().error.clone().map_or(Ok(()), Err)
    }

    /// Also takes an image of every disk.
    async fn pause_randomly(&mut self, max_pause_ms: u64) {
        sleep(Duration::from_millis(self.random.u64(..max_pause_ms))).await;
        for (index, images) in self.replica_images.iter_mut().enumerate() {
            images.push(self.cluster.access_replica_disk(index, |disk| disk.clone()));
        }
        for (index, images) in self.origin_images.iter_mut().enumerate() {
            images.push(self.cluster.access_origin_disk(index, |log| log.clone()));
        }
    }

    fn end_faults(&mut self, absent_server: Option<Server>) {
        self.heal_links(|_| true);
        self.cluster.lock_state().has_slow_messages = false;
        self.start_servers(absent_server);
    }

    fn start_servers(&mut self, absent_server: Option<Server>) {
        tracing::info!(time = ?self.started_at.elapsed(), ?absent_server, "starting the servers");
        let servers = self.cluster.list_servers().into_iter().filter(|&server| Some(server) != absent_server);
        servers.for_each(|server| self.cluster.start_server(server));
    }

    fn cut_links(&mut self, server: Server, others: &[Server]) {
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

    fn record_event(&mut self, kind: &'static str, server: Server) -> Arc<Cluster> {
        tracing::info!(time = ?self.started_at.elapsed(), ?server, "{kind}");
        *self.statistics.entry(kind).or_default() += 1;
        self.cluster.clone()
    }
}

/// Half of the images are the latest, whose loss of writes is the hardest to see.
fn select_image<T: Clone + Default>(random: &mut Rng, images: &[T]) -> T {
    if random.bool() { images.last() } else { random.choice(images) }.cloned().unwrap_or_default()
}
