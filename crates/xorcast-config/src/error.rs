//! The errors of configuration and secret files.

use std::path::{Path, PathBuf};

use crate::Address;

#[derive(Debug, thiserror::Error)]
#[error("`{key}` is {actual}; expected {expected}")]
pub struct InvalidSetting {
    pub key: String,
    pub actual: String,
    pub expected: String,
}

pub fn check_setting(
    is_valid: bool,
    key: &str,
    actual: impl ToString,
    expected: impl ToString,
) -> Result<(), InvalidSetting> {
    match is_valid {
        true => Ok(()),
        false => {
            Err(InvalidSetting { key: key.to_owned(), actual: actual.to_string(), expected: expected.to_string() })
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: std::io::Error },
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<ConfigError> },
    /// The text contains no secret from the file.
    #[error("{0}")]
    Syntax(String),
    #[error(transparent)]
    Setting(#[from] InvalidSetting),
    #[error("invalid certificate or private key: {0}")]
    Tls(String),
    #[error("the configuration differs from the cluster's: {0}; get the cluster's with `xorcast config pull`")]
    Disagreement(String),
    #[error(
        "this server has moved to {0} in a later configuration; to run it here, copy that configuration to this host"
    )]
    Moved(Address),
}

impl ConfigError {
    pub fn from_io(path: &Path) -> impl Fn(std::io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub fn from_tls(cause: impl std::fmt::Display) -> Self {
        Self::Tls(cause.to_string())
    }
}
