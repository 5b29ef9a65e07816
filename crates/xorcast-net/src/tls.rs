//! TLS 1.3 configuration.
//!
//! A certificate names a role, and clients verify the role instead of the host that they dialed. Nodes can therefore
//! change address without new certificates, and an origin's key cannot impersonate a coordinator.

use std::sync::Arc;
use std::time::Duration;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use serde::{Deserialize, Serialize};
use xorcast_config::{ClusterConfig, ConfigError, ServerRole, TrustAnchors, deserialize_pem};

/// A certificate and its private key, in PEM.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsIdentity {
    #[serde(deserialize_with = "deserialize_pem")]
    pub certificate: String,
    #[serde(deserialize_with = "deserialize_pem")]
    pub private_key: String,
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; see journal/transport.md")]
pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // X25519 and AES-128 match the 128-bit strength of the certificates, at less CPU time (journal/fill.md).
    // A rustls server selects P-384 whenever the client lists it, in any order.
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// The library's errors quote a line, which is the whole key if the text has lost its line breaks.
fn convert_pem_error(error: pem::Error) -> ConfigError {
    ConfigError::from_tls(match error {
        pem::Error::NoItemsFound => "the PEM text has no section of the expected kind",
        pem::Error::IllegalSectionStart { .. } => "the PEM text has a malformed BEGIN line",
        pem::Error::MissingSectionEnd { .. } => "the PEM text has no matching END line",
        _ => "the PEM section is not valid base64",
    })
}

fn parse_certificate(pem: &str) -> Result<CertificateDer<'static>, ConfigError> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(convert_pem_error)
}

fn parse_roots(trust: &TrustAnchors) -> Result<Arc<RootCertStore>, ConfigError> {
    parse_root_store(&trust.ca_certificate)
}

fn parse_root_store(pem: &str) -> Result<Arc<RootCertStore>, ConfigError> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate.map_err(convert_pem_error)?).map_err(ConfigError::from_tls)?;
    }
    Ok(Arc::new(roots))
}

/// Returns a client configuration that verifies the CDN's host name, under `fill_ca_certificate` or else the public authorities.
pub fn build_cdn_tls(config: &ClusterConfig) -> Result<ClientConfig, ConfigError> {
    let roots = match &config.fill_ca_certificate {
        Some(pem) => parse_root_store(pem)?,
        None => RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()).into(),
    };
    let builder = ClientConfig::builder_with_provider(create_provider()).with_safe_default_protocol_versions();
    Ok(builder.map_err(ConfigError::from_tls)?.with_root_certificates(roots).with_no_client_auth())
}

fn parse_identity(
    identity: &TlsIdentity,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), ConfigError> {
    let key = PrivateKeyDer::from_pem_slice(identity.private_key.as_bytes()).map_err(convert_pem_error)?;
    Ok((vec![parse_certificate(&identity.certificate)?], key))
}

/// Returns a client configuration that accepts only servers of `role`, and presents `identity` if given.
pub fn build_client_tls(
    trust: &TrustAnchors,
    role: ServerRole,
    identity: Option<&TlsIdentity>,
) -> Result<ClientConfig, ConfigError> {
    let builder = ClientConfig::builder_with_details(create_provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(ConfigError::from_tls)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(RoleVerifier::new(trust, role)?));
    let mut config = match identity.map(parse_identity).transpose()? {
        Some((chain, key)) => builder.with_client_auth_cert(chain, key).map_err(ConfigError::from_tls)?,
        None => builder.with_no_client_auth(),
    };
    config.resumption = rustls::client::Resumption::disabled();
    Ok(config)
}

/// Fails unless clients with `trust` accept the certificate in `pem` from a server of `role`.
pub fn verify_certificate(trust: &TrustAnchors, role: ServerRole, pem: &str) -> Result<(), ConfigError> {
    let (verifier, time) = (RoleVerifier::new(trust, role)?, FixedTime.current_time().expect("the time is fixed"));
    let result = verifier.verify_server_cert(&parse_certificate(pem)?, &[], &role.get_server_name(), &[], time);
    result.map(drop).map_err(ConfigError::from_tls)
}

pub fn sign_with_identity(identity: &TlsIdentity, message: &[u8]) -> Result<Vec<u8>, ConfigError> {
    let (provider, (_, key)) = (create_provider(), parse_identity(identity)?);
    let key = provider.key_provider.load_private_key(key).map_err(ConfigError::from_tls)?;
    let signer = key.choose_scheme(&provider.signature_verification_algorithms.supported_schemes());
    signer
        .ok_or_else(|| ConfigError::from_tls("the key has no supported signature scheme"))?
        .sign(message)
        .map_err(ConfigError::from_tls)
}

/// Returns whether the key of the certificate `pem` has signed `message`.
pub fn verify_identity_signature(pem: &str, message: &[u8], signature: &[u8]) -> bool {
    let Ok(certificate) = parse_certificate(pem) else { return false };
    let mut algorithms = create_provider().signature_verification_algorithms.all.iter();
    webpki::EndEntityCert::try_from(&certificate).is_ok_and(|certificate| {
        algorithms.any(|&algorithm| certificate.verify_signature(algorithm, message, signature).is_ok())
    })
}

/// Returns whether `error`, or one of its causes, reports a certificate from an xorcast authority that is not trusted.
/// All of those have one name, so their signature fails; a captive portal's certificate has an unknown issuer instead.
pub fn is_other_authority(error: &(dyn std::error::Error + 'static)) -> bool {
    if let Some(rustls::Error::InvalidCertificate(cause)) = error.downcast_ref() {
        return *cause == rustls::CertificateError::BadSignature;
    }
    // The `source` of an `io::Error` skips the error that it wraps.
    let wrapped = error.downcast_ref::<std::io::Error>().and_then(|error| Some(error.get_ref()? as _));
    wrapped.or_else(|| error.source()).is_some_and(is_other_authority)
}

/// Returns a server configuration. With `client_trust`, clients must present a coordinator's certificate,
/// which is the only one that permits client authentication.
pub fn build_server_tls(
    identity: &TlsIdentity,
    client_trust: Option<&TrustAnchors>,
) -> Result<Arc<ServerConfig>, ConfigError> {
    let provider = create_provider();
    let client_verifier = match client_trust {
        Some(trust) => WebPkiClientVerifier::builder_with_provider(parse_roots(trust)?, provider.clone())
            .build()
            .map_err(ConfigError::from_tls)?,
        None => WebPkiClientVerifier::no_client_auth(),
    };
    let (chain, key) = parse_identity(identity)?;
    let mut config = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|builder| builder.with_client_cert_verifier(client_verifier).with_single_cert(chain, key))
        .map_err(ConfigError::from_tls)?;
    // Phones reconnect mostly after a server's restart, when its session cache is empty.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// The cluster's certificates do not expire, so they are verified at one time within their validity.
/// A node then connects whatever its clock says, even in 1970.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1 << 31)))
    }
}

/// The standard verifier, applied to the role's name.
#[derive(Debug)]
struct RoleVerifier {
    inner: Arc<WebPkiServerVerifier>,
    role: ServerRole,
}

impl RoleVerifier {
    fn new(trust: &TrustAnchors, role: ServerRole) -> Result<Self, ConfigError> {
        let builder = WebPkiServerVerifier::builder_with_provider(parse_roots(trust)?, create_provider());
        Ok(Self { inner: builder.build().map_err(ConfigError::from_tls)?, role })
    }
}

impl ServerCertVerifier for RoleVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialed_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.inner.verify_server_cert(end_entity, intermediates, &self.role.get_server_name(), ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

/// Installs the process's default provider, which `reqwest` needs to build a client even for plain HTTP.
pub(crate) fn install_default_provider() {
    // An error means that a provider is installed already.
    let _ = Arc::unwrap_or_clone(create_provider()).install_default();
}
