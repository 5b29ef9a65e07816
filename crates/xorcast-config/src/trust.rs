//! The public keys of a cluster. During a rotation, they include the previous ones.

use serde::{Deserialize, Serialize};
use xorcast_coding::VerifyingKey;

use crate::deserialize_pem;

const PEM_END: &str = "-----END CERTIFICATE-----";

/// The public keys that nodes verify against.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustAnchors {
    /// Set by the first rotation; see [`crate::ClusterConfig::get_cluster_id`].
    #[serde(default)]
    pub cluster_id: Option<String>,
    /// Verifies what origins sign: manifests and piece hashes.
    pub origin_key: VerifyingKey,
    /// Verifies what coordinators sign: acceptances and grants.
    pub coordinator_key: VerifyingKey,
    /// They identify the version of a request that has outlasted its key, so that its acceptance can be renewed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_coordinator_keys: Vec<VerifyingKey>,
    /// Verifies tokens.
    pub token_key: VerifyingKey,
    /// The certificate of the cluster's certificate authority, in PEM. During a rotation, the previous one follows.
    #[serde(deserialize_with = "deserialize_pem")]
    pub ca_certificate: String,
}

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
    pub fn get_rotation_base(&self) -> Self {
        self.get_previous_generation().unwrap_or_else(|| self.clone())
    }

    /// Returns whether `next` adds a generation to these anchors, or replaces the one that a rotation has added.
    pub fn can_rotate_to(&self, next: &Self) -> bool {
        let base = self.get_rotation_base();
        let (cluster_id, ca_certificate) = (next.cluster_id.clone(), base.ca_certificate.trim_start().to_owned());
        next.get_previous_generation() == Some(Self { cluster_id, ca_certificate, ..base })
    }
}
