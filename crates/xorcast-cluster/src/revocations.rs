//! The revocation list, for a server that has no token with which to call the API.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use xorcast_config::{ClusterConfig, ConfigError, ServerRole};
use xorcast_net::{Claims, TokenError, build_https_client};

use crate::radio_report::POLL_INTERVAL;
use crate::{RadioReport, fetch_new_revocations, wait_for_replica_move};

/// The path at which a replica lists the revoked IDs. It needs no token, because an ID alone grants nothing.
pub const REVOCATIONS_PATH: &str = "/v1/revocations";

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The union of what every replica has answered. Dropping it ends the polling.
pub struct RevocationList {
    revoked_ids: watch::Sender<HashSet<u64>>,
    _task: JoinSet<()>,
}

impl RevocationList {
    /// Requires a Tokio runtime.
    pub fn spawn(config: &ClusterConfig, report: RadioReport) -> Result<Self, ConfigError> {
        let client = build_https_client(config, ServerRole::Coordinator, None)?;
        let revoked_ids = watch::Sender::new(HashSet::new());
        let task = follow_replicas(Arc::new(config.clone()), client, report, revoked_ids.clone());
        Ok(Self { revoked_ids, _task: JoinSet::from_iter([task]) })
    }

    pub fn check_claims(&self, claims: Claims) -> Result<Claims, TokenError> {
        let revoked_ids = self.revoked_ids.borrow();
        if claims.is_revoked(|id| revoked_ids.contains(id)) { Err(TokenError::Revoked) } else { Ok(claims) }
    }

    pub async fn wait_for_revocation(&self, claims: Claims) {
        drop(
            self.revoked_ids.subscribe().wait_for(|revoked_ids| claims.is_revoked(|id| revoked_ids.contains(id))).await,
        );
    }
}

/// Polls the replicas at the addresses of their latest configuration.
async fn follow_replicas(
    mut config: Arc<ClusterConfig>,
    client: reqwest::Client,
    report: RadioReport,
    revoked_ids: watch::Sender<HashSet<u64>>,
) {
    let query = config.trust.is_rotating().then_some(report);
    loop {
        let urls = config
            .list_http_addresses(ServerRole::Coordinator)
            .into_iter()
            .map(|address| address.format_url(REVOCATIONS_PATH));
        let _tasks =
            JoinSet::from_iter(urls.map(|url| poll_replica(client.clone(), url, query.clone(), revoked_ids.clone())));
        config = wait_for_replica_move(&config).await;
    }
}

async fn poll_replica(
    client: reqwest::Client,
    url: String,
    query: Option<RadioReport>,
    revoked_ids: watch::Sender<HashSet<u64>>,
) {
    let mut cursor = None;
    loop {
        match fetch_new_revocations(client.get(&url).query(&query).timeout(REQUEST_TIMEOUT), &mut cursor).await {
            Ok(ids) => {
                revoked_ids
                    .send_if_modified(|known_ids| ids.into_iter().filter(|&id| known_ids.insert(id)).count() > 0);
            }
            Err(error) => tracing::debug!(url, %error, "cannot read the revocations"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
