//! The crate's error type.

use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error(transparent)]
    Csv(#[from] xorcast_csv::CsvError),
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: String },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: String },
    #[error("invalid override {text:?}, expected KEY=VALUE with a key of scenario.toml: {cause}")]
    InvalidOverride { text: String, cause: String },
    #[error("{name} is {value}; expected {expected}")]
    InvalidValue { name: String, value: String, expected: String },
}

impl WorkloadError {
    pub(crate) fn from_read(path: &Path, cause: impl ToString) -> Self {
        Self::Read { path: path.to_owned(), cause: cause.to_string() }
    }

    pub(crate) fn from_write(path: &Path, cause: impl ToString) -> Self {
        Self::Write { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// Fails unless `minimum <= value <= maximum`.
pub(crate) fn check_range(name: &str, value: f64, minimum: f64, maximum: f64) -> Result<(), WorkloadError> {
    if (minimum..=maximum).contains(&value) {
        return Ok(());
    }
    let expected = format!("a value from {minimum} to {maximum}");
    Err(WorkloadError::InvalidValue { name: name.to_owned(), value: value.to_string(), expected })
}
