//! The version of a release, which each side announces in the handshake.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Major, minor and patch. The default, 0.0.0, precedes every release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize, Deserialize)]
#[cbor(transparent)]
#[serde(try_from = "String", into = "String")]
pub struct ReleaseVersion(#[n(0)] pub [u16; 3]);

#[derive(Debug, thiserror::Error)]
#[error("the version is {0:?}; expected MAJOR.MINOR.PATCH, such as 0.5.0")]
pub struct InvalidReleaseVersion(String);

impl ReleaseVersion {
    /// Returns the version of this executable or library.
    pub fn get_own() -> Self {
        let parts = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Self(parts.map(|part| part.parse().expect("each part of the package's version is below 65,536")))
    }

    pub fn is_zero(&self) -> bool {
        *self == Self::default()
    }
}

impl FromStr for ReleaseVersion {
    type Err = InvalidReleaseVersion;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Option<Vec<u16>> = text.split('.').map(|part| part.parse().ok()).collect();
        parts.and_then(|parts| parts.try_into().ok()).map(Self).ok_or_else(|| InvalidReleaseVersion(text.to_owned()))
    }
}

impl TryFrom<String> for ReleaseVersion {
    type Error = InvalidReleaseVersion;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for ReleaseVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

impl From<ReleaseVersion> for String {
    fn from(version: ReleaseVersion) -> Self {
        version.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_have_three_parts_and_are_ordered_by_number() {
        let [earlier, later] = ["0.9.12", "0.10.0"].map(|text| text.parse::<ReleaseVersion>().unwrap());
        assert!(earlier < later && later.to_string() == "0.10.0");
        for text in ["", "0.5", "0.5.0.1", "v0.5.0", "0.5.70000"] {
            assert!(text.parse::<ReleaseVersion>().is_err(), "{text}");
        }
    }
}
