//! New certificates and keys for a running cluster.
//!
//! During a rotation, the trust anchors hold the new and the previous keys, so each server can change its secrets at
//! any time. Pieces do not depend on any key.

use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use tokio_rustls::TlsConnector;
use xorcast_config::{Address, ClusterConfig, ConfigError, ServerId, ServerRole, TrustAnchors};
use xorcast_net::{AddressExt, HANDSHAKE_TIMEOUT, build_client_tls};

use crate::{ClusterSetup, Topology};

impl ClusterSetup {
    /// Generates a new authority and new keys for the cluster of `config`. The result also trusts the present ones,
    /// except those that a rotation in progress has added.
    pub fn generate_successor(config: &ClusterConfig) -> Result<Self, ConfigError> {
        let ClusterConfig { venue, coordinators, origins, radios, trust, .. } = config.clone();
        let previous = trust.get_rotation_base();
        let mut setup = Self::generate(venue, Topology { coordinators, origins, radios })?;
        let next = setup.config.trust;
        let trust = TrustAnchors {
            cluster_id: Some(config.get_cluster_id()),
            origin_key: next.origin_key.with_previous_key(previous.origin_key),
            coordinator_key: next.coordinator_key.with_previous_key(previous.coordinator_key),
            retired_coordinator_keys: previous.retired_coordinator_keys,
            token_key: next.token_key.with_previous_key(previous.token_key),
            ca_certificate: next.ca_certificate + &previous.ca_certificate,
        };
        setup.config = ClusterConfig { trust, ..config.clone() };
        Ok(setup)
    }
}

/// Returns the first running server of `config` whose certificate `trust` does not accept. A server's certificate and
/// its signing keys are in one file, so they are of one generation.
pub async fn find_untrusted_server(config: &ClusterConfig, trust: &TrustAnchors) -> Option<ServerId> {
    let list_servers = |role| {
        (0..).map_while(move |index| Some((ServerId { role, index }, *config.list_addresses(role, index).first()?)))
    };
    let servers = [ServerRole::Coordinator, ServerRole::Origin, ServerRole::Radio].into_iter().flat_map(list_servers);
    let probes = servers.map(|(server, address)| async move {
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, probe_certificate(trust, server.role, address)).await;
        matches!(result, Ok(Ok(false))).then_some(server)
    });
    join_all(Vec::from_iter(probes)).await.into_iter().flatten().next()
}

/// Returns whether `trust` accepts the certificate of the server at `address`. Fails if the server does not answer.
pub async fn probe_certificate(trust: &TrustAnchors, role: ServerRole, address: &Address) -> io::Result<bool> {
    let connector = TlsConnector::from(Arc::new(build_client_tls(trust, role, None).map_err(io::Error::other)?));
    match connector.connect(role.get_server_name(), address.connect().await?).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
        result => result.map(|_| true),
    }
}
