//! Starts the servers' processes, each with its end of the network.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_archive::Archive;
use xorcast_proto::ReplicaIndex;

use super::cluster::{Cluster, Lifetime, ReplicaProcess, Server};
use super::network::Endpoint;
use crate::storage::LogStore;
use crate::{Proposer, RaftNode};

impl Cluster {
    /// Does nothing if the server runs.
    pub fn start_server(self: &Arc<Self>, server: Server) {
        let replica_count = self.lock_state().outdated_counts.get(&server).copied().unwrap_or(self.count_replicas());
        let endpoint =
            Arc::new(Endpoint { cluster: self.clone(), source: server, replica_count, lifetime: Lifetime::default() });
        match server {
            Server::Replica(index) if self.get_replica(index).is_none() => self.start_replica(index, endpoint),
            Server::Origin(index) if self.get_archive(index).is_none() => {
                let status = self.access_origin_disk(index, |log| log.status.clone());
                let archive = Arc::new(Archive::new(self.lock_state().origin_disks[index].clone(), status));
                let lifetime = endpoint.lifetime.clone();
                self.lock_state().archives.insert(index, (archive.clone(), lifetime.clone()));
                lifetime.spawn_task(server, async move { archive.pull_log(index as u8, &*endpoint).await });
            }
            _ => {}
        }
    }

    fn start_replica(self: &Arc<Self>, index: usize, endpoint: Arc<Endpoint>) {
        let is_abandoned = self.access_replica_disk(index, |disk| disk.open_log(endpoint.replica_count));
        let (log_store, mutations) = LogStore::new(self.access_replica_disk(index, |disk| disk.log.clone()));
        let (server, lifetime, mut state) = (endpoint.source, endpoint.lifetime.clone(), self.lock_state());
        let (disk, own_index) = (state.replica_disks[index].clone(), ReplicaIndex(index as u8));
        let node = RaftNode::new(log_store, Arc::new(disk.clone()), own_index, endpoint.clone(), endpoint).unwrap();
        let (proposer, proposals) = Proposer::new();
        let process = ReplicaProcess {
            node: Arc::new(node),
            application: Arc::default(),
            proposer: Arc::new(proposer),
            lifetime: lifetime.clone(),
        };
        state.abandoned_log_count += u64::from(is_abandoned);
        state.replicas.insert(index, process.clone());
        lifetime.spawn_task(server, disk.write_mutations(mutations));
        let cluster = self.clone();
        lifetime.spawn_task(server, async move {
            let wait_for_restart = async {
                process.node.restart_signal.notified().await;
                sleep(Duration::from_millis(fastrand::u64(..300))).await;
            };
            tokio::select! {
                biased;
                Err(error) = process.node.run(process.application.clone(), proposals) => {
                    cluster.lock_state().error.get_or_insert(format!("replica {index} has failed: {error}"));
                }
                () = cluster.run_client(index, &process, &process.proposer) => {}
                () = wait_for_restart => {
                    cluster.crash_server(server);
                    cluster.start_server(server);
                }
            }
        });
    }
}
