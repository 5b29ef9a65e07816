//! New certificates and keys for a running cluster.
//!
//! During a rotation, the trust anchors hold the new and the previous keys, so each server can change its secrets at
//! any time. Pieces do not depend on any key.

use std::io;
use std::sync::Arc;

use tokio_rustls::TlsConnector;

use crate::{Address, ClusterConfig, ClusterSetup, ConfigError, ServerRole, Topology, TrustAnchors, build_client_tls};

const PEM_END: &str = "-----END CERTIFICATE-----";

impl TrustAnchors {
    pub fn is_rotating(&self) -> bool {
        *self != self.without_previous_keys()
    }

    pub fn without_previous_keys(&self) -> Self {
        let ca_certificate = match self.ca_certificate.split_once(PEM_END) {
            Some((first, others)) if others.contains(PEM_END) => format!("{first}{PEM_END}\n"),
            _ => self.ca_certificate.clone(),
        };
        Self {
            cluster_id: self.cluster_id.clone(),
            origin_key: self.origin_key.without_previous_key(),
            coordinator_key: self.coordinator_key.without_previous_key(),
            retired_coordinator_keys: [
                &self.retired_coordinator_keys[..],
                self.coordinator_key.get_previous_key().as_slice(),
            ]
            .concat(),
            token_key: self.token_key.without_previous_key(),
            ca_certificate,
        }
    }
}

impl ClusterSetup {
    /// Generates a new authority and new keys for the cluster of `config`. The result also trusts the present ones.
    pub fn generate_successor(config: &ClusterConfig) -> Result<Self, ConfigError> {
        let ClusterConfig { venue, coordinators, origins, radios, trust: previous, .. } = config.clone();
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

/// Returns whether `trust` accepts the certificate of the server at `address`. Fails if the server does not answer.
pub async fn probe_certificate(trust: &TrustAnchors, role: ServerRole, address: &Address) -> io::Result<bool> {
    let connector = TlsConnector::from(Arc::new(build_client_tls(trust, role, None).map_err(io::Error::other)?));
    match connector.connect(role.get_server_name(), address.connect().await?).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
        result => result.map(|_| true),
    }
}
