//! The settings with which phones reach a CDN. Phones verify all that it sends, so any certificate authority will do.

use std::fmt;
use std::str::FromStr;

use http::Uri;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::{Address, InvalidSetting, check_setting};

/// `https://HOST[:PORT][/PATH]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BaseUrl {
    pub address: Address,
    /// The value of the `Host` header.
    pub authority: String,
    /// Empty, or without a slash at its end.
    pub path: String,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid base URL; expected https://HOST[:PORT][/PATH], without a user name, a query or a fragment")]
pub struct InvalidBaseUrl;

impl FromStr for BaseUrl {
    type Err = InvalidBaseUrl;

    fn from_str(text: &str) -> Result<Self, InvalidBaseUrl> {
        let uri: Uri = text.parse().map_err(|_| InvalidBaseUrl)?;
        let is_plain = uri.scheme_str() == Some("https") && !text.contains(['@', '?', '#']);
        let authority = uri.authority().filter(|_| is_plain).ok_or(InvalidBaseUrl)?;
        let address =
            if authority.host() == authority.as_str() { format!("{authority}:443") } else { authority.to_string() };
        Ok(Self {
            address: address.parse().map_err(|_| InvalidBaseUrl)?,
            authority: authority.to_string(),
            path: uri.path().trim_end_matches('/').to_owned(),
        })
    }
}

impl fmt::Display for BaseUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "https://{}{}", self.authority, self.path)
    }
}

impl TryFrom<String> for BaseUrl {
    type Error = InvalidBaseUrl;

    fn try_from(text: String) -> Result<Self, InvalidBaseUrl> {
        text.parse()
    }
}

impl From<BaseUrl> for String {
    fn from(url: BaseUrl) -> Self {
        url.to_string()
    }
}

pub(crate) fn validate_cdn_authority(pem: &str) -> Result<(), InvalidSetting> {
    // The configuration is public.
    check_setting(!pem.contains("PRIVATE KEY"), "fill_ca_certificate", "a private key", "only certificates")?;
    let mut certificates = CertificateDer::pem_slice_iter(pem.as_bytes()).peekable();
    let is_valid = certificates.peek().is_some()
        && certificates.all(|result| result.is_ok_and(|der| webpki::anchor_from_trusted_cert(&der).is_ok()));
    check_setting(is_valid, "fill_ca_certificate", "text without a valid certificate", "certificates in PEM")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_url_has_a_default_port_and_no_final_slash() {
        for (text, address, expected) in [
            ("https://cdn.test", "cdn.test:443", "https://cdn.test"),
            ("https://cdn.test:8443/venue/a/", "cdn.test:8443", "https://cdn.test:8443/venue/a"),
            ("https://[::1]/", "[::1]:443", "https://[::1]"),
        ] {
            let url: BaseUrl = text.parse().unwrap();
            assert_eq!((url.address.to_string(), url.to_string()), (address.to_owned(), expected.to_owned()));
        }
        for text in ["", "cdn.test", "http://cdn.test", "https://a@cdn.test", "https://cdn.test/?a", "https://a:99999"]
        {
            assert!(text.parse::<BaseUrl>().is_err(), "{text}");
        }
    }
}
