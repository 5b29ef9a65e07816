//! Links that delay, reorder and drop messages, in each direction separately.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};
use xorcast_archive::{
    ArchiveRequest, ArchiveStatus, LogPosition, STALL_TIMEOUT, Transport, decode_record, encode_record,
};
use xorcast_proto::ReplicaIndex;

use super::Defect;
use super::cluster::{Cluster, Lifetime, Server, spawn_task};
use crate::{PeerRequest, PeerTransport, ProgressTimer};

/// The connections of one process.
#[derive(Clone)]
pub struct Endpoint {
    pub cluster: Arc<Cluster>,
    pub source: Server,
    /// That of the configuration with which the process has started.
    pub replica_count: usize,
    pub lifetime: Lifetime,
}

impl Endpoint {
    /// The request outlives a sender that gives up or crashes.
    async fn call_server(&self, target: Server, request: Bytes, stall_timeout: Duration) -> io::Result<Bytes> {
        let (endpoint, (sender, receiver)) = (self.clone(), oneshot::channel());
        let progress = Arc::new(Notify::new());
        if self.lifetime.is_running() {
            let progress = progress.clone();
            spawn_task(async move {
                let response = endpoint.exchange_messages(target, request, &progress).await;
                response.map(|response| sender.send(response))
            });
        }
        let response = async {
            match receiver.await {
                Ok(response) => response,
                Err(_) => std::future::pending().await,
            }
        };
        let wait_for_stall = async { while timeout(stall_timeout, progress.notified()).await.is_ok() {} };
        tokio::select! {
            biased;
            response = response => response,
            () = wait_for_stall => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// A report that the link drops ends the connection.
    async fn report_progress(&self, target: Server, progress: &Notify) -> Infallible {
        let timer = ProgressTimer::start();
        loop {
            timer.wait_for_report().await;
            if self.cluster.lock_state().cut_links.contains(&(target, self.source)) {
                return std::future::pending().await;
            }
            progress.notify_one();
        }
    }

    /// Returns `None` if a message is lost.
    async fn exchange_messages(&self, target: Server, request: Bytes, progress: &Notify) -> Option<io::Result<Bytes>> {
        *self.cluster.lock_state().request_counts.entry(self.source).or_default() += 1;
        self.cross_link(self.source, target).await?;
        let refusal = || fastrand::bool().then(|| Err(io::ErrorKind::ConnectionRefused.into()));
        let response = match (self.source, target) {
            (source, Server::Replica(index)) => {
                let Some(process) = self.cluster.get_replica(index) else { return refusal() };
                if matches!(source, Server::Replica(source) if source >= process.node.network.count_replicas()) {
                    return refusal();
                }
                let response = async {
                    match source {
                        Server::Replica(source) => tokio::select! {
                            biased;
                            response = process.node.answer_request(ReplicaIndex(source as u8), request) => response,
                            never = self.report_progress(target, progress) => match never {},
                        },
                        Server::Origin(_) => {
                            process.node.answer_pull(request).await.map(|parts| Vec::from_iter(parts).concat().into())
                        }
                    }
                };
                process.lifetime.run_future(response).await
            }
            (_, Server::Origin(index)) => {
                let Some((archive, lifetime)) = self.cluster.get_archive(index) else { return refusal() };
                lifetime.run_future(archive.answer_request(request)).await
            }
        };
        let Some(response) = response else { return refusal() };
        self.cross_link(target, self.source).await.map(|()| response)
    }

    async fn cross_link(&self, source: Server, target: Server) -> Option<()> {
        let is_slow = self.cluster.lock_state().has_slow_messages && fastrand::u32(..40) == 0;
        let link_delay = self.cluster.lock_state().link_delay;
        sleep(link_delay + Duration::from_millis(fastrand::u64(1..if is_slow { 4000 } else { 6 }))).await;
        (!self.cluster.lock_state().cut_links.contains(&(source, target))).then_some(())
    }

    /// Shows the replica an archive's status with which its rule amounts to the broken one.
    async fn call_defective_archive(&self, index: usize, request: Bytes, defect: Defect) -> io::Result<Bytes> {
        let (Server::Replica(replica), target) = (self.source, Server::Origin(index)) else { unreachable!() };
        let is_first_start = self.cluster.get_replica(replica).is_some_and(|own| own.node.get_timeline() == 0);
        if defect == Defect::SkipsAbsentOrigins && is_first_start && self.cluster.get_archive(index).is_none() {
            return Ok(encode_record(&ArchiveStatus::default()));
        }
        let request = match decode_record(&request)? {
            ArchiveRequest::ReadLog => return self.call_server(target, request, STALL_TIMEOUT).await,
            _ if defect == Defect::KeepsArchiveTimelines => encode_record(&ArchiveRequest::GetStatus),
            _ => request,
        };
        let mut status: ArchiveStatus = decode_record(&self.call_server(target, request, STALL_TIMEOUT).await?)?;
        let node = self.cluster.get_replica(replica).ok_or(io::ErrorKind::NotConnected)?.node;
        let first_position = Some(LogPosition { term: 0, leader: 0, index: 0 });
        match (defect, status.position) {
            (Defect::KeepsArchiveTimelines, _) => status.timeline = status.timeline.max(node.get_timeline()),
            (Defect::IgnoresArchivedEntries, Some(_)) => status.position = first_position,
            (Defect::CountsEmptyArchives, None) if node.get_timeline() > 0 => {
                let (generation, timeline) = (node.get_generation(), node.get_timeline());
                status = ArchiveStatus { generation, timeline, position: first_position, ..status };
            }
            _ => {}
        }
        Ok(encode_record(&status))
    }
}

impl PeerTransport for Endpoint {
    fn count_replicas(&self) -> usize {
        self.replica_count
    }

    /// No simulated fault rolls a configuration back.
    fn has_added_replicas(&self) -> bool {
        false
    }

    fn send_request(&self, target: ReplicaIndex, request: PeerRequest) -> BoxFuture<'_, io::Result<Bytes>> {
        Box::pin(self.call_server(Server::Replica(target.0.into()), request.bytes, request.timeout))
    }
}

impl Transport for Endpoint {
    fn count_servers(&self) -> usize {
        match self.source {
            Server::Replica(_) => self.cluster.origin_count,
            Server::Origin(_) => self.replica_count,
        }
    }

    fn send_request(&self, index: usize, request: Bytes) -> BoxFuture<'_, io::Result<Bytes>> {
        match (self.source, self.cluster.defect) {
            (Server::Origin(_), _) => Box::pin(self.call_server(Server::Replica(index), request, STALL_TIMEOUT)),
            (_, None) => Box::pin(self.call_server(Server::Origin(index), request, STALL_TIMEOUT)),
            (_, Some(defect)) => Box::pin(self.call_defective_archive(index, request, defect)),
        }
    }
}
