//! The tasks that call other servers. They follow changes of the configuration that need no restart.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use xorcast_api::ApiClient;
use xorcast_config::ClusterConfig;
use xorcast_net::Token;
use xorcast_origin_core::Voter;
use xorcast_proto::{ReplicaIndex, to_bytes_per_second};

use crate::context::Context;
use crate::pacer::Command;
use crate::retained_clips::copy_retained_clips;
use crate::survey::{follow_catalog, report_to_replica};

pub struct ClusterLinks {
    pub context: Arc<Context>,
    pub origin_index: u8,
    pub token: Token,
    pub coordinator_client: reqwest::Client,
    pub origin_client: reqwest::Client,
}

impl ClusterLinks {
    pub async fn follow_configs(self) {
        let mut configs = self.context.latest_config.subscribe();
        configs.mark_changed();
        let mut config = self.context.config.clone();
        let mut tasks = self.spawn_tasks(&config);
        while configs.changed().await.is_ok() {
            let next = configs.borrow_and_update().clone();
            let bytes_per_second = to_bytes_per_second(next.venue.origin_mbit_s);
            self.context
                .pacer
                .send_command(Command::RaiseCap { bytes_per_second, config_revision: next.revision })
                .await;
            if (&next.coordinators, &next.origins) != (&config.coordinators, &config.origins) {
                tasks.shutdown().await;
                tasks = self.spawn_tasks(&next);
            }
            config = next;
        }
    }

    fn spawn_tasks(&self, config: &ClusterConfig) -> JoinSet<()> {
        let (&Self { ref context, origin_index, .. }, mut tasks) = (self, JoinSet::new());
        let peers = (0..).zip(&config.origins).filter(|&(index, _)| index != origin_index);
        let peer_addresses: Vec<_> = peers.clone().map(|(_, peer)| peer.http_address.clone()).collect();
        context.library.set_peers(peer_addresses.clone());
        for (index, peer) in peers {
            tasks.spawn(context.access.clone().follow_origin(self.origin_client.clone(), peer.http_address.clone()));
            let (address, client) = (peer.http_address.clone(), self.origin_client.clone());
            tasks.spawn(context.pacer.clone().request_votes(Voter::Origin(index), address, client));
        }
        let base_urls: Vec<_> = config.coordinators.iter().map(|replica| replica.api_address.format_url("")).collect();
        for (index, replica) in config.coordinators.iter().enumerate() {
            let (address, client) = (replica.api_address.clone(), self.coordinator_client.clone());
            tasks.spawn(context.pacer.clone().request_votes(
                Voter::Replica(ReplicaIndex(index as u8)),
                address,
                client,
            ));
            let api = self.create_api_client(vec![base_urls[index].clone()]);
            tasks.spawn(context.access.clone().follow_replica(index, api.clone()));
            tasks.spawn(report_to_replica(context.clone(), origin_index, api));
        }
        tasks.spawn(context.access.clone().return_revocations(self.create_api_client(base_urls.clone())));
        tasks.spawn(follow_catalog(context.clone(), self.create_api_client(base_urls)));
        tasks.spawn(copy_retained_clips(context.clone(), self.origin_client.clone(), peer_addresses));
        tasks
    }

    fn create_api_client(&self, base_urls: Vec<String>) -> ApiClient {
        ApiClient::new(self.coordinator_client.clone(), base_urls, self.token.as_str())
            .with_retry_timeout(Duration::ZERO)
    }
}
