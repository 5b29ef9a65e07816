//! Generation of a new cluster's configuration, keys, certificates and tokens.

use std::fs::{DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use tokio::net::TcpSocket;
use xorcast_coding::SigningKey;
use xorcast_config::{
    Address, CONFIG_FILE, ClusterConfig, ConfigError, CoordinatorConfig, OriginConfig, RadioConfig, TrustAnchors,
    format_toml, validate_config,
};
use xorcast_net::{Claims, ConfigFile, Scope, TlsIdentity, Token, load_toml, replace_file};
use xorcast_proto::VenueParameters;

use crate::certificates::{generate_authority, issue_certificates};
use crate::{CoordinatorSecrets, OriginSecrets, RadioSecrets, SecretFile};

/// File name of the authority's certificate, beside the cluster configuration.
pub const CA_FILE: &str = "ca.pem";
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

/// Returns a free loopback address on which this or another process can call [`xorcast_net::AddressExt::listen`].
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
    /// `None` if its file is absent. Release 0.1.0 did not keep it.
    pub authority: Option<TlsIdentity>,
}

impl ClusterSetup {
    /// Generates new keys.
    pub fn generate(venue: VenueParameters, topology: Topology) -> Result<Self, ConfigError> {
        let Topology { coordinators, origins, radios } = topology;
        let authority = generate_authority().map_err(ConfigError::from_tls)?;
        let [coordinator_tls, origin_tls, radio_tls] = issue_certificates(&authority, &coordinators, &origins)?;
        let coordinator = CoordinatorSecrets {
            signing_key: SigningKey::generate(),
            token_key: SigningKey::generate(),
            report_key: None,
            tls: coordinator_tls,
        };
        let origin = OriginSecrets {
            signing_key: SigningKey::generate(),
            token: Token::issue(Claims::new(Scope::Origin, 10 * INITIAL_TOKEN_LIFETIME), &coordinator.token_key),
            tls: origin_tls,
        };
        let trust = TrustAnchors {
            cluster_id: None,
            origin_key: origin.signing_key.verifying_key(),
            coordinator_key: coordinator.signing_key.verifying_key(),
            retired_coordinator_keys: Vec::new(),
            token_key: coordinator.token_key.verifying_key(),
            ca_certificate: authority.certificate.clone(),
        };
        let config = ClusterConfig { coordinators, origins, radios, ..ClusterConfig::new(venue, trust) };
        validate_config(&config)?;
        Ok(Self { config, coordinator, origin, radio: RadioSecrets { tls: radio_tls }, authority: Some(authority) })
    }

    /// Reads the configuration at `config_path` and the secrets beside it.
    pub fn load(config_path: &Path) -> Result<Self, ConfigError> {
        let config = ClusterConfig::load(config_path)?;
        let coordinator = CoordinatorSecrets::load(&SecretFile::Coordinator.get_path(config_path), &config)?;
        let origin = OriginSecrets::load(&SecretFile::Origin.get_path(config_path), &config)?;
        let radio = RadioSecrets::load(&SecretFile::Radio.get_path(config_path))?;
        let authority_path = SecretFile::Authority.get_path(config_path);
        let authority = authority_path.exists().then(|| load_toml(&authority_path, |_| Ok(()))).transpose()?;
        Ok(Self { config, coordinator, origin, radio, authority })
    }

    /// Replaces the TLS identities in the servers' secret files beside `config_path` with new ones from `authority`.
    pub fn reissue_certificates(&mut self, authority: &TlsIdentity, config_path: &Path) -> Result<(), ConfigError> {
        [self.coordinator.tls, self.origin.tls, self.radio.tls] =
            issue_certificates(authority, &self.config.coordinators, &self.config.origins)?;
        self.format_server_secrets()
            .iter()
            .try_for_each(|(file, text)| replace_file(&file.get_path(config_path), text, 0o600))
    }

    fn format_server_secrets(&self) -> [(SecretFile, String); 3] {
        [
            (SecretFile::Coordinator, format_toml(&self.coordinator)),
            (SecretFile::Origin, format_toml(&self.origin)),
            (SecretFile::Radio, format_toml(&self.radio)),
        ]
    }

    pub fn issue_token(&self, scope: Scope) -> Token {
        Token::issue(Claims::new(scope, INITIAL_TOKEN_LIFETIME), &self.coordinator.token_key)
    }

    /// Writes all files into `directory` and returns the configuration's path. Never overwrites a file.
    pub fn write_directory(&self, directory: &Path) -> Result<PathBuf, ConfigError> {
        let config_path = directory.join(CONFIG_FILE);
        std::fs::create_dir_all(directory).map_err(ConfigError::from_io(directory))?;
        create_file(&config_path, &self.config.to_toml(), 0o644)?;
        create_file(&directory.join(CA_FILE), &self.config.trust.ca_certificate, 0o644)?;
        let authority = self.authority.as_ref().map(|authority| (SecretFile::Authority, format_toml(authority)));
        for (file, text) in self.format_server_secrets().into_iter().chain(authority).chain([
            (SecretFile::OperatorToken, format!("{}\n", self.issue_token(Scope::Operator).as_str())),
            (SecretFile::EditorToken, format!("{}\n", self.issue_token(Scope::Editor).as_str())),
        ]) {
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
