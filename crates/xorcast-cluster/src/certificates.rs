//! The certificate authority, and the certificates of the three roles.

use std::collections::BTreeSet;

use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use xorcast_config::{Address, ConfigError, CoordinatorConfig, OriginConfig, ServerRole};
use xorcast_net::TlsIdentity;

/// ring has assembly code for P-256 but not for rcgen's default, P-384. Browsers do not accept Ed25519.
fn generate_tls_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "xorcast CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    parameters
}

pub fn generate_authority() -> Result<TlsIdentity, rcgen::Error> {
    let key = generate_tls_key()?;
    Ok(TlsIdentity {
        certificate: build_authority_parameters().self_signed(&key)?.pem(),
        private_key: key.serialize_pem(),
    })
}

/// Returns new identities of the coordinators, the origins and the radios.
pub fn issue_certificates(
    authority: &TlsIdentity,
    coordinators: &[CoordinatorConfig],
    origins: &[OriginConfig],
) -> Result<[TlsIdentity; 3], ConfigError> {
    let issue_all = || {
        let issuer = Issuer::new(build_authority_parameters(), KeyPair::from_pem(&authority.private_key)?);
        Ok([
            generate_identity(&issuer, ServerRole::Coordinator, coordinators.iter().map(|node| &node.api_address))?,
            generate_identity(&issuer, ServerRole::Origin, origins.iter().map(|node| &node.http_address))?,
            generate_identity(&issuer, ServerRole::Radio, std::iter::empty())?,
        ])
    };
    issue_all().map_err(|error: rcgen::Error| ConfigError::from_tls(xorcast_config::redact_secrets(&error.to_string())))
}

/// The certificate also names the hosts of `addresses`, for browsers and curl.
fn generate_identity<'a>(
    authority: &Issuer<'_, KeyPair>,
    role: ServerRole,
    addresses: impl Iterator<Item = &'a Address>,
) -> Result<TlsIdentity, rcgen::Error> {
    let mut names: BTreeSet<String> = addresses.map(|address| address.host.clone()).collect();
    names.insert(role.get_dns_name().to_owned());
    let mut parameters = CertificateParams::new(Vec::from_iter(names))?;
    parameters.distinguished_name.push(DnType::CommonName, role.get_dns_name());
    parameters.use_authority_key_identifier_extension = true;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    if role == ServerRole::Coordinator {
        parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    }
    let key = generate_tls_key()?;
    Ok(TlsIdentity { certificate: parameters.signed_by(&key, authority)?.pem(), private_key: key.serialize_pem() })
}

#[cfg(test)]
mod tests {
    use xorcast_config::{ClusterConfig, create_example_config, validate_config};

    use super::*;

    #[test]
    fn cdn_authority_must_be_certificates_without_a_private_key() {
        let (config, identity) = (create_example_config(3, 2), generate_authority().unwrap());
        let is_valid =
            |pem: String| validate_config(&ClusterConfig { fill_ca_certificate: Some(pem), ..config.clone() }).is_ok();
        assert!(is_valid(identity.certificate.replace('\n', "\r\n")));
        assert!(!is_valid(identity.certificate + &identity.private_key) && !is_valid("text".to_owned()));
    }
}
