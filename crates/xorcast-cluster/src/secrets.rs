//! Secret files. Each role has its own, so a host needs only the file of the role that it runs.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xorcast_coding::{SigningKey, VerifyingKey};
use xorcast_config::{ClusterConfig, ConfigError, InvalidSetting, check_setting};
use xorcast_net::{TlsIdentity, Token, load_toml};

/// The secret files that `xorcast init` writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecretFile {
    Coordinator,
    Origin,
    Radio,
    /// The certificate authority. No server needs it.
    Authority,
    OperatorToken,
    EditorToken,
}

impl SecretFile {
    pub const ALL: [Self; 6] =
        [Self::Coordinator, Self::Origin, Self::Radio, Self::Authority, Self::OperatorToken, Self::EditorToken];

    /// Returns the default path: in the directory `secrets` beside the cluster configuration.
    pub fn get_path(self, config_path: &Path) -> PathBuf {
        config_path.with_file_name("secrets").join(match self {
            Self::Coordinator => "coordinator.toml",
            Self::Origin => "origin.toml",
            Self::Radio => "radio.toml",
            Self::Authority => "authority.toml",
            Self::OperatorToken => "operator.token",
            Self::EditorToken => "editor.token",
        })
    }
}

/// Shared by all coordinator replicas.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorSecrets {
    /// Signs acceptances and grants.
    pub signing_key: SigningKey,
    /// Signs tokens.
    pub token_key: SigningKey,
    /// See [`Self::get_report_key`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub report_key: Option<SigningKey>,
    pub tls: TlsIdentity,
}

/// Shared by all origins.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OriginSecrets {
    /// Signs manifests and piece hashes.
    pub signing_key: SigningKey,
    /// Authenticates an origin at the coordinator's API.
    pub token: Token,
    pub tls: TlsIdentity,
}

/// Shared by all bus servers.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioSecrets {
    pub tls: TlsIdentity,
}

impl RadioSecrets {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_toml(path, |_| Ok(()))
    }
}

impl CoordinatorSecrets {
    /// Reads the file at `path` and checks that it belongs to the cluster of `config`.
    pub fn load(path: &Path, config: &ClusterConfig) -> Result<Self, ConfigError> {
        load_toml(path, |secrets: &Self| secrets.check_keys(config))
    }

    /// Returns the key of the hashes that replace phone IDs in the demand. It is the cluster's first `signing_key`:
    /// a rotation keeps it, because a new one would count each phone again.
    pub fn get_report_key(&self) -> &SigningKey {
        self.report_key.as_ref().unwrap_or(&self.signing_key)
    }

    pub fn check_keys(&self, config: &ClusterConfig) -> Result<(), InvalidSetting> {
        check_key_pair("signing_key", &self.signing_key, &config.trust.coordinator_key)?;
        check_key_pair("token_key", &self.token_key, &config.trust.token_key)
    }
}

impl OriginSecrets {
    /// Reads the file at `path` and checks that it belongs to the cluster of `config`.
    pub fn load(path: &Path, config: &ClusterConfig) -> Result<Self, ConfigError> {
        load_toml(path, |secrets: &Self| {
            check_setting(secrets.token.read_unverified_claims().is_ok(), "token", "malformed", "an origin token")?;
            secrets.check_keys(config)
        })
    }

    pub fn check_keys(&self, config: &ClusterConfig) -> Result<(), InvalidSetting> {
        check_key_pair("signing_key", &self.signing_key, &config.trust.origin_key)
    }
}

fn check_key_pair(key: &str, secret: &SigningKey, public: &VerifyingKey) -> Result<(), InvalidSetting> {
    let expected = "the key that matches `trust` in the cluster configuration";
    check_setting(public.accepts_signer(secret), key, "the key of another cluster, or a retired one", expected)
}
