//! A radio's proof of the certificate with which it runs. Replicas need not be able to connect to a radio.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use xorcast_config::{ConfigError, ServerRole, TrustAnchors};
use xorcast_net::{TlsIdentity, verify_certificate};
use xorcast_net::{sign_with_identity, verify_identity_signature};

/// The interval at which a radio asks each replica for the revocations.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The query of a radio's polls during a rotation.
#[derive(Clone, Serialize, Deserialize)]
pub struct RadioReport {
    pub radio_index: usize,
    /// In PEM.
    pub certificate: String,
    /// By the certificate's key, in Base64. Any client can get the certificate itself from the radio.
    signature: String,
}

impl RadioReport {
    /// A running radio reports within this time.
    pub const TIMEOUT: Duration = POLL_INTERVAL.saturating_mul(3);

    pub fn new(radio_index: usize, identity: &TlsIdentity) -> Result<Self, ConfigError> {
        let signature = URL_SAFE_NO_PAD.encode(sign_with_identity(identity, &format_statement(radio_index))?);
        Ok(Self { radio_index, certificate: identity.certificate.clone(), signature })
    }

    /// Returns whether a radio that `trust` accepts has created the report.
    pub fn is_authentic(&self, trust: &TrustAnchors) -> bool {
        let signature = URL_SAFE_NO_PAD.decode(&self.signature).unwrap_or_default();
        verify_certificate(trust, ServerRole::Radio, &self.certificate).is_ok()
            && verify_identity_signature(&self.certificate, &format_statement(self.radio_index), &signature)
    }
}

/// No message that TLS signs has this prefix.
fn format_statement(radio_index: usize) -> Vec<u8> {
    format!("xorcast radio report v1\0{radio_index}").into_bytes()
}

#[cfg(test)]
mod tests {
    use xorcast_proto::VenueParameters;

    use super::*;
    use crate::{ClusterSetup, Topology};

    #[test]
    fn only_a_radio_of_the_cluster_can_report() {
        let topology = || Topology::allocate_loopback(1, 1, 40).unwrap();
        let [setup, other] =
            [(); 2].map(|()| ClusterSetup::generate(VenueParameters::reference(50), topology()).unwrap());
        let create_report = |identity| RadioReport::new(0, identity).unwrap();
        let report = create_report(&setup.radio.tls);
        assert!(report.is_authentic(&setup.config.trust));
        let invalid_reports = [
            create_report(&other.radio.tls),
            create_report(&setup.origin.tls),
            RadioReport { signature: create_report(&other.radio.tls).signature, ..report.clone() },
            RadioReport { radio_index: 1, ..report },
        ];
        assert!(invalid_reports.iter().all(|report| !report.is_authentic(&setup.config.trust)));
    }
}
