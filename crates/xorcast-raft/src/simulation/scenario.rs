//! One run: rounds of random faults within the tolerance, restores, and finally perhaps a loss of writes beyond it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tokio::time::{Instant, sleep};
use xorcast_archive::ArchivedLog;
use xorcast_proto::Timestamp;

use super::Defect;
use super::cluster::{Cluster, LOSS_TEXT, MAX_REPLICA_COUNT, ReplicaProcess, Server, WriteList};
use super::disk::ReplicaDisk;
use crate::storage::write_pending_backup;
use crate::{Application, Obstacle, ReplayedLog, select_longest_archive};

/// From the end of the faults until the cluster must confirm writes again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(40);
const ROUND_COUNT: usize = 3;

/// How often each kind of event has occurred.
pub type Statistics = BTreeMap<&'static str, u64>;

pub struct Scenario {
    pub cluster: Arc<Cluster>,
    pub random: Rng,
    pub started_at: Instant,
    pub replica_images: Vec<Vec<ReplicaDisk>>,
    pub origin_images: Vec<Vec<ArchivedLog>>,
    /// The directory that each replica has left on its previous host, which still has the evidence that it is current.
    pub previous_hosts: BTreeMap<usize, ReplicaDisk>,
    /// How many more disks may lose writes before all servers have caught up.
    pub disk_fault_budget: usize,
    pub statistics: Statistics,
}

/// With `grows`, the cluster begins with fewer replicas.
pub async fn run_scenario(
    seed: u64,
    defect: Option<Defect>,
    grows: bool,
    routine_share: f64,
) -> Result<Statistics, String> {
    let mut random = Rng::with_seed(seed);
    let (replica_count, origin_count) = (if random.u8(..3) == 0 { 5 } else { 3 }, random.usize(1..=2));
    let (initial_count, replica_count) = match grows {
        true => random.choice([(1, 3), (1, 5), (3, 5), (3, 5)]).unwrap(),
        false => (replica_count, replica_count),
    };
    let mut scenario = Scenario {
        cluster: Cluster::new(initial_count, origin_count, defect),
        random,
        started_at: Instant::now(),
        replica_images: vec![Vec::new(); MAX_REPLICA_COUNT],
        origin_images: vec![Vec::new(); origin_count],
        previous_hosts: BTreeMap::new(),
        disk_fault_budget: 0,
        statistics: Statistics::new(),
    };
    scenario.cluster.lock_state().routine_share = routine_share;
    let result = scenario.run_rounds(replica_count).await;
    scenario.cluster.list_servers().into_iter().for_each(|server| scenario.cluster.crash_server(server));
    let state = scenario.cluster.lock_state();
    scenario.statistics.extend([("abandoned logs", state.abandoned_log_count), ("writes", state.last_write)]);
    let routine_count = state.confirmed_writes.iter().filter(|&write| WriteList::is_routine(write)).count();
    scenario.statistics.insert("confirmed routine writes", routine_count as u64);
    scenario.statistics.insert("virtual seconds", scenario.started_at.elapsed().as_secs());
    result.map(|()| scenario.statistics.clone())
}

impl Scenario {
    async fn run_rounds(&mut self, replica_count: usize) -> Result<(), String> {
        self.begin_generation().await?;
        if replica_count > self.cluster.count_replicas() {
            self.add_replicas(replica_count).await?;
        }
        for _ in 0..ROUND_COUNT {
            self.disk_fault_budget = (self.cluster.count_replicas() - 1) / 2;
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
        if self.random.u8(..3) == 0 {
            self.roll_back_all_replicas().await
        } else if self.random.u8(..3) == 0 {
            self.empty_all_replicas().await
        } else {
            Ok(())
        }
    }

    /// Until the first replication, one disk has the only copy, so the faults spare the disks.
    async fn begin_generation(&mut self) -> Result<(), String> {
        self.start_servers(None);
        self.disk_fault_budget = 0;
        let fault_count = self.random.usize(..4);
        self.inject_faults(fault_count).await;
        self.check_full_recovery().await
    }

    /// The earlier replicas keep writing until each has read the configuration. Their count limits the disk faults.
    async fn add_replicas(&mut self, replica_count: usize) -> Result<(), String> {
        let cluster = self.record_event("additions of replicas", Server::Replica(replica_count - 1));
        if self.random.u8(..6) == 0 {
            cluster.add_replicas(replica_count, 0);
            return self.restore_cluster().await;
        }
        self.disk_fault_budget = (cluster.count_replicas() - 1) / 2;
        if self.disk_fault_budget > 0 && self.random.bool() {
            self.isolate_leader_with_latest_writes().await;
        }
        cluster.add_replicas(replica_count, self.random.choice([20, 1000, 15_000]).unwrap());
        self.start_servers(None);
        let fault_count = self.random.usize(..12);
        self.inject_faults(fault_count).await;
        self.wait_until("the new configuration", || cluster.lock_state().outdated_counts.is_empty()).await?;
        self.check_full_recovery().await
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
        let has_confirmed = || cluster.count_confirming_replicas(last_write) == cluster.list_replicas().len();
        self.wait_until(&format!("every replica's confirmation without {absent_server:?}"), has_confirmed).await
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
            cluster.count_confirming_replicas(last_write) == cluster.count_replicas()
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
            Some(process) => process.node.create_backup(None).await.ok(),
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
        let index = self.random.usize(..cluster.count_replicas());
        self.record_event("restores", Server::Replica(index));
        (0..cluster.count_replicas()).for_each(|index| drop(cluster.access_replica_disk(index, std::mem::take)));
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
        for index in 0..cluster.count_replicas() {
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
        let names_replica = |process: &ReplicaProcess| {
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

    /// Only origin 0 keeps its disk, and it is down or cut off. The replicas wait for it, and then refuse to begin a cluster.
    async fn empty_all_replicas(&mut self) -> Result<(), String> {
        let (cluster, origin) =
            (self.record_event("losses of all replicas' disks", Server::Origin(0)), Server::Origin(0));
        let servers = cluster.list_servers();
        servers.iter().for_each(|&server| cluster.reboot_host(server));
        (0..cluster.count_replicas()).for_each(|index| drop(cluster.access_replica_disk(index, std::mem::take)));
        (1..cluster.origin_count).for_each(|index| drop(cluster.access_origin_disk(index, std::mem::take)));
        let is_cut_off = self.random.bool();
        if is_cut_off {
            self.cut_links(origin, &servers);
        }
        self.start_servers((!is_cut_off).then_some(origin));
        self.pause_randomly(10_000).await;
        let is_waiting = |own: &ReplicaProcess| own.node.list_obstacles() == [Obstacle::AbsentOriginAtFirstStart(0)];
        self.wait_until("every replica's wait for origin 0", || cluster.list_replicas().iter().all(is_waiting)).await?;
        self.end_faults(None);
        match self.wait_until("the refusal of an empty cluster", || false).await {
            Err(error) if error.contains("no replica has state, but origin 0 has a log archive") => {
                cluster.lock_state().error = None;
                self.restore_cluster().await
            }
            result => result,
        }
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
}
