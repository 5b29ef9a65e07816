//! New certificates and keys for a running cluster.
//!
//! During a rotation, the trust anchors hold the new and the previous keys, so each server can change its secrets at
//! any time. Pieces do not depend on any key.

use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use tokio_rustls::TlsConnector;

use crate::{
    Address, ClusterConfig, ClusterSetup, ConfigError, HANDSHAKE_TIMEOUT, ServerId, ServerRole, Topology, TrustAnchors,
    build_client_tls,
};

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

    /// Returns the anchors from before the rotation, or `None` if none is in progress.
    fn get_previous_generation(&self) -> Option<Self> {
        Some(Self {
            origin_key: self.origin_key.get_previous_key()?,
            coordinator_key: self.coordinator_key.get_previous_key()?,
            token_key: self.token_key.get_previous_key()?,
            ca_certificate: self.ca_certificate.split_once(PEM_END)?.1.trim_start().to_owned(),
            ..self.clone()
        })
    }

    /// Returns the anchors on which a new rotation builds: those from before the present one, if any.
    fn get_rotation_base(&self) -> Self {
        self.get_previous_generation().unwrap_or_else(|| self.clone())
    }

    /// Returns whether `next` adds a generation to these anchors, or replaces the one that a rotation has added.
    pub fn can_rotate_to(&self, next: &Self) -> bool {
        let base = self.get_rotation_base();
        let (cluster_id, ca_certificate) = (next.cluster_id.clone(), base.ca_certificate.trim_start().to_owned());
        next.get_previous_generation() == Some(Self { cluster_id, ca_certificate, ..base })
    }
}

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
