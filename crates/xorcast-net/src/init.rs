//! Generation of a new cluster's configuration, keys, certificates and tokens.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair};
use tokio::net::TcpSocket;
use xorcast_coding::SigningKey;
use xorcast_proto::VenueParameters;

use crate::{
    Address, CONFIG_FILE, Claims, ClusterConfig, ConfigError, CoordinatorConfig, CoordinatorSecrets, OriginConfig,
    OriginSecrets, RadioConfig, RadioSecrets, Scope, SecretFile, ServerRole, TlsIdentity, Token, TrustAnchors,
    format_toml, validate_config,
};

/// Lifetime of the tokens that [`ClusterSetup`] issues.
pub const INITIAL_TOKEN_LIFETIME: Duration = Duration::from_hours(365 * 24);

/// The addresses of a cluster's nodes.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    pub coordinators: Vec<CoordinatorConfig>,
    pub origins: Vec<OriginConfig>,
    pub radios: Vec<RadioConfig>,
}

impl Topology {
    /// Returns a topology on free loopback ports, with one radio for all cells.
    pub fn allocate_loopback(coordinator_count: usize, origin_count: usize, cell_count: u32) -> io::Result<Self> {
        let mut topology = Self::default();
        for _ in 0..coordinator_count {
            topology.add_coordinator(reserve_loopback_address)?;
        }
        for _ in 0..origin_count {
            topology.add_origin(reserve_loopback_address)?;
        }
        topology.radios.push(RadioConfig { address: reserve_loopback_address()?, cells: 0..cell_count });
        Ok(topology)
    }

    pub fn add_coordinator<E>(&mut self, mut allocate_address: impl FnMut() -> Result<Address, E>) -> Result<(), E> {
        self.coordinators.push(CoordinatorConfig {
            api_address: allocate_address()?,
            phone_address: allocate_address()?,
            peer_address: allocate_address()?,
        });
        Ok(())
    }

    pub fn add_origin<E>(&mut self, mut allocate_address: impl FnMut() -> Result<Address, E>) -> Result<(), E> {
        self.origins.push(OriginConfig { http_address: allocate_address()?, fetch_address: allocate_address()? });
        Ok(())
    }
}

/// Returns a free loopback address on which this or another process can call [`Address::listen`].
///
/// On Linux, a bound socket that does not listen reserves the port until this process exits: the kernel gives it to
/// no other connection, not even while the server that listens on it restarts.
pub fn reserve_loopback_address() -> io::Result<Address> {
    static RESERVATIONS: Mutex<Vec<TcpSocket>> = Mutex::new(Vec::new());
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.set_reuseaddr(true)?;
    let address = socket.local_addr()?.into();
    if cfg!(target_os = "linux") {
        RESERVATIONS.lock().expect("no holder of the list panics").push(socket);
    }
    Ok(address)
}

/// A cluster's configuration with all of its secrets.
#[derive(Clone)]
pub struct ClusterSetup {
    pub config: ClusterConfig,
    pub coordinator: CoordinatorSecrets,
    pub origin: OriginSecrets,
    pub radio: RadioSecrets,
}

impl ClusterSetup {
    /// Generates new keys. The certificate authority's private key is discarded after it has signed each role.
    pub fn generate(venue: VenueParameters, topology: Topology) -> Result<Self, ConfigError> {
        let Topology { coordinators, origins, radios } = topology;
        let authority = generate_authority().map_err(ConfigError::from_tls)?;
        let api_addresses = coordinators.iter().map(|node| &node.api_address);
        let coordinator = CoordinatorSecrets {
            signing_key: SigningKey::generate(),
            token_key: SigningKey::generate(),
            tls: generate_identity(&authority, ServerRole::Coordinator, api_addresses)
                .map_err(ConfigError::from_tls)?,
        };
        let http_addresses = origins.iter().map(|node| &node.http_address);
        let origin = OriginSecrets {
            signing_key: SigningKey::generate(),
            token: Token::issue(Claims::new(Scope::Origin, 10 * INITIAL_TOKEN_LIFETIME), &coordinator.token_key),
            tls: generate_identity(&authority, ServerRole::Origin, http_addresses).map_err(ConfigError::from_tls)?,
        };
        let radio = RadioSecrets {
            tls: generate_identity(&authority, ServerRole::Radio, std::iter::empty()).map_err(ConfigError::from_tls)?,
        };
        let trust = TrustAnchors {
            origin_key: origin.signing_key.verifying_key(),
            coordinator_key: coordinator.signing_key.verifying_key(),
            token_key: coordinator.token_key.verifying_key(),
            ca_certificate: authority.pem(),
        };
        let config = ClusterConfig {
            emulate_control_rtt: false,
            replicas_per_phone: None,
            venue,
            coordinators,
            origins,
            radios,
            trust,
        };
        validate_config(&config)?;
        Ok(Self { config, coordinator, origin, radio })
    }

    /// Reads the configuration at `config_path` and the secrets beside it.
    pub fn load(config_path: &Path) -> Result<Self, ConfigError> {
        let config = ClusterConfig::load(config_path)?;
        let coordinator = CoordinatorSecrets::load(&SecretFile::Coordinator.get_path(config_path), &config)?;
        let origin = OriginSecrets::load(&SecretFile::Origin.get_path(config_path), &config)?;
        let radio = RadioSecrets::load(&SecretFile::Radio.get_path(config_path))?;
        Ok(Self { config, coordinator, origin, radio })
    }

    pub fn issue_token(&self, scope: Scope) -> Token {
        Token::issue(Claims::new(scope, INITIAL_TOKEN_LIFETIME), &self.coordinator.token_key)
    }

    /// Writes all files into `directory` and returns the configuration's path. Never overwrites a file.
    pub fn write_directory(&self, directory: &Path) -> Result<PathBuf, ConfigError> {
        let config_path = directory.join(CONFIG_FILE);
        std::fs::create_dir_all(directory).map_err(ConfigError::from_io(directory))?;
        create_file(&config_path, &self.config.to_toml(), 0o644)?;
        create_file(&directory.join("ca.pem"), &self.config.trust.ca_certificate, 0o644)?;
        for (file, text) in [
            (SecretFile::Coordinator, format_toml(&self.coordinator)),
            (SecretFile::Origin, format_toml(&self.origin)),
            (SecretFile::Radio, format_toml(&self.radio)),
            (SecretFile::OperatorToken, format!("{}\n", self.issue_token(Scope::Operator).as_str())),
            (SecretFile::EditorToken, format!("{}\n", self.issue_token(Scope::Editor).as_str())),
        ] {
            create_file(&file.get_path(&config_path), &text, 0o600)?;
        }
        Ok(config_path)
    }
}

fn create_file(path: &Path, text: &str, mode: u32) -> Result<(), ConfigError> {
    let write_file = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write_file().map_err(ConfigError::from_io(path))
}

/// ring has assembly code for P-256 but not for rcgen's default, P-384. Browsers do not accept Ed25519.
fn generate_tls_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn generate_authority() -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "xorcast CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(parameters, generate_tls_key()?)
}

/// The certificate also names the hosts of `addresses`, for browsers and curl.
fn generate_identity<'a>(
    authority: &CertifiedIssuer<'_, KeyPair>,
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
