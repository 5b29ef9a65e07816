//! Reads and writes TOML, with error messages that quote no secret.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::redaction::describe_toml_error;
use crate::{ConfigError, InvalidSetting};

pub fn format_toml<T: Serialize>(value: &T) -> String {
    toml::to_string_pretty(value).expect("configuration types are representable in TOML")
}

pub fn parse_toml<T: DeserializeOwned>(
    text: &str,
    validate: impl FnOnce(&T) -> Result<(), InvalidSetting>,
) -> Result<T, ConfigError> {
    let value = toml::from_str(text).map_err(|error| ConfigError::Syntax(describe_toml_error(text, &error)))?;
    validate(&value)?;
    Ok(value)
}

/// A multi-line TOML string keeps the file's line endings, and certificates are compared as text.
pub fn deserialize_pem<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    String::deserialize(deserializer).map(|text| text.replace('\r', ""))
}
