//! The addresses that phones dial, which can differ from those on which servers listen (journal/one-address.md).

use std::fmt;
use std::str::FromStr;

use rustls_pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::{Address, InvalidSetting, check_setting};

/// Limit on both lists together. Each unreachable address delays a connection.
const MAX_ADVERTISED_COUNT: usize = 8;
/// The suffix of a listener's server name if the dialed host is not a load balancer's name.
const DEFAULT_DOMAIN: &str = "xorcast.internal";

/// Phones try `venue`, and then `public`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdvertisedAddresses {
    pub venue: Vec<AdvertisedAddress>,
    pub public: Vec<AdvertisedAddress>,
}

impl Default for AdvertisedAddresses {
    fn default() -> Self {
        Self { venue: vec![AdvertisedAddress::Direct], public: Vec::new() }
    }
}

impl AdvertisedAddresses {
    pub fn list_addresses(&self) -> impl Iterator<Item = &AdvertisedAddress> {
        self.venue.iter().chain(&self.public)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidSetting> {
        let count = self.list_addresses().count();
        let expected = format_args!("1 to {MAX_ADVERTISED_COUNT} in `venue` and `public` together");
        check_setting((1..=MAX_ADVERTISED_COUNT).contains(&count), "advertised", format!("{count} addresses"), expected)
    }
}

/// One way to reach every [`PhoneListener`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum AdvertisedAddress {
    /// `direct`: each listener's own address.
    Direct,
    /// `HOST:PORT`: a load balancer that selects the listener by the TLS server name.
    Shared(Address),
    /// `*.DOMAIN:PORT`: a host name for each listener, which replaces the asterisk.
    Wildcard(Address),
}

#[derive(Debug, thiserror::Error)]
#[error("invalid advertised address {0:?}; expected `direct`, HOST:PORT or *.DOMAIN:PORT")]
pub struct InvalidAdvertisedAddress(String);

impl AdvertisedAddress {
    /// Returns the address to dial for `listener`, whose own address is `listen_address`.
    pub fn get_address(&self, listener: PhoneListener, listen_address: &Address) -> Address {
        match self {
            Self::Direct => listen_address.clone(),
            Self::Shared(address) => address.clone(),
            Self::Wildcard(domain) => Address::new(&format!("{listener}.{}", domain.host), domain.port),
        }
    }

    /// Returns the TLS server name, whose first label names `listener`.
    pub fn get_server_name(&self, listener: PhoneListener) -> ServerName<'static> {
        let build_name = |domain: &str| ServerName::try_from(format!("{listener}.{domain}")).ok();
        let name = match self {
            Self::Shared(address) | Self::Wildcard(address) => build_name(&address.host),
            Self::Direct => None,
        };
        // A label before an IP address gives no valid name.
        name.or_else(|| build_name(DEFAULT_DOMAIN)).expect("a listener's label is valid")
    }
}

impl FromStr for AdvertisedAddress {
    type Err = InvalidAdvertisedAddress;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_address = |text: &str| text.parse().ok().filter(|address: &Address| address.port != 0);
        let is_name = |domain: &Address| domain.host.parse::<std::net::IpAddr>().is_err();
        let address = match text.strip_prefix("*.") {
            Some(domain) => parse_address(domain).filter(is_name).map(Self::Wildcard),
            None if text == "direct" => Some(Self::Direct),
            None => parse_address(text).map(Self::Shared),
        };
        address.ok_or_else(|| InvalidAdvertisedAddress(text.to_owned()))
    }
}

impl fmt::Display for AdvertisedAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Direct => write!(formatter, "direct"),
            Self::Shared(address) => write!(formatter, "{address}"),
            Self::Wildcard(domain) => write!(formatter, "*.{domain}"),
        }
    }
}

impl TryFrom<String> for AdvertisedAddress {
    type Error = InvalidAdvertisedAddress;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<AdvertisedAddress> for String {
    fn from(address: AdvertisedAddress) -> Self {
        address.to_string()
    }
}

/// A server's port for phones, with the server's index. It displays as a DNS label, such as `replica-0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PhoneListener {
    Replica(usize),
    Fetch(usize),
    Fill(usize),
    Radio(usize),
}

impl PhoneListener {
    /// Returns the listener that the first label of `server_name` names.
    pub fn from_server_name(server_name: &str) -> Option<Self> {
        let label = server_name.split('.').next()?;
        let index = label.split_once('-')?.1.parse().ok()?;
        let listeners = [Self::Replica(index), Self::Fetch(index), Self::Fill(index), Self::Radio(index)];
        listeners.into_iter().find(|listener| listener.to_string() == label)
    }
}

impl fmt::Display for PhoneListener {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(index) => write!(formatter, "replica-{index}"),
            Self::Fetch(index) => write!(formatter, "fetch-{index}"),
            Self::Fill(index) => write!(formatter, "fill-{index}"),
            Self::Radio(index) => write!(formatter, "radio-{index}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_gives_an_address_and_a_server_name() {
        let (listener, listen_address) = (PhoneListener::Fetch(1), Address::new("origin", 7411));
        for (text, expected_address, expected_name) in [
            ("direct", "origin:7411", "fetch-1.xorcast.internal"),
            ("video.test:443", "video.test:443", "fetch-1.video.test"),
            ("192.0.2.1:443", "192.0.2.1:443", "fetch-1.xorcast.internal"),
            ("[2001:db8::1]:443", "[2001:db8::1]:443", "fetch-1.xorcast.internal"),
            ("*.video.test:443", "fetch-1.video.test:443", "fetch-1.video.test"),
        ] {
            let advertised: AdvertisedAddress = text.parse().unwrap();
            assert_eq!(advertised.to_string(), text);
            assert_eq!(advertised.get_address(listener, &listen_address).to_string(), expected_address);
            assert_eq!(advertised.get_server_name(listener).to_str(), expected_name);
            assert_eq!(PhoneListener::from_server_name(expected_name), Some(listener));
        }
        for text in ["", "video.test", "video.test:0", "https://video.test:443", "*.192.0.2.1:443", "a.*.test:443"] {
            assert!(text.parse::<AdvertisedAddress>().is_err(), "{text}");
        }
    }
}
