//! Records and enumerations.

use std::fmt::Display;
use std::net::Ipv4Addr;
use std::str::FromStr;

use xorcast_phone::{
    Battery, CellId, ClusterConfig, FillError, FillProgress, RadioBackEnd, RefusalReason, Rendition, SharingLimits,
    SourceBytes,
};

use crate::error::PhoneError;

#[derive(uniffi::Record)]
pub struct PhoneOptions {
    /// The text of the venue's `cluster.toml`.
    pub cluster_config: String,
    pub token: String,
    /// Holds the cache, the consent and the clips being played.
    pub data_directory: String,
    pub ticket_cell: u32,
    /// Limit on everything stored except requested clips.
    pub quota_bytes: u64,
    pub radio: Radio,
    /// The Wi-Fi channel of the ticketed seat. It applies until the first `set_channel`.
    #[uniffi(default = None)]
    pub ticket_channel: Option<u64>,
}

#[derive(uniffi::Enum)]
pub enum Radio {
    /// The origin serves the phone's requests, and the phone never transmits.
    Disabled,
    /// The simulated bus of the cluster configuration.
    Bus,
    /// UDP multicast. `group` is `ADDRESS:PORT`. Without `local_address`, the route to `group` selects the interface.
    Multicast { group: String, local_address: Option<String> },
}

fn parse_option<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T, PhoneError> {
    text.parse().map_err(|error| PhoneError::InvalidOptions { detail: format!("{name} is {text:?}: {error}") })
}

pub(crate) fn parse_cluster_config(text: &str) -> Result<ClusterConfig, PhoneError> {
    ClusterConfig::parse_for_phone(text)
        .map_err(|error| PhoneError::InvalidOptions { detail: format!("cluster_config: {error}") })
}

impl TryFrom<PhoneOptions> for xorcast_phone::PhoneOptions {
    type Error = PhoneError;

    fn try_from(options: PhoneOptions) -> Result<Self, PhoneError> {
        let PhoneOptions { cluster_config, token, data_directory, ticket_cell, quota_bytes, radio, ticket_channel } =
            options;
        let cluster = parse_cluster_config(&cluster_config)?;
        let radio = match radio {
            Radio::Disabled => RadioBackEnd::None,
            Radio::Bus => RadioBackEnd::Bus,
            Radio::Multicast { group, local_address } => RadioBackEnd::Multicast {
                group: parse_option("group", &group)?,
                interface: local_address
                    .map_or(Ok(Ipv4Addr::UNSPECIFIED), |text| parse_option("local_address", &text))?,
            },
        };
        Ok(Self {
            radio,
            ticket_channel: ticket_channel.map(xorcast_phone::ChannelId),
            ..Self::new(cluster, token.as_str().into(), data_directory.into(), CellId(ticket_cell), quota_bytes)
        })
    }
}

#[derive(PartialEq, uniffi::Record)]
pub struct Status {
    pub connected_replica_count: u32,
    /// Why a replica refused the latest connection attempt, such as an expired token.
    pub rejection: Option<String>,
    /// While no replica is connected, why the latest attempt has failed, such as a name that does not resolve.
    pub connection_fault: Option<String>,
    /// Absent without a radio link.
    pub radio_cell: Option<u32>,
    pub has_consent: bool,
    /// The phone has consent and a radio link, and is within its sharing limits.
    pub is_sharing: bool,
    pub fill: FillProgress,
    pub fill_failure: Option<FillFailure>,
}

/// Why a fill is not progressing. The phone retries by itself.
#[derive(PartialEq, uniffi::Enum)]
pub enum FillFailure {
    DiskFull { detail: String },
    Storage { detail: String },
    Origin { detail: String },
}

impl From<xorcast_phone::Status> for Status {
    fn from(status: xorcast_phone::Status) -> Self {
        Self {
            connected_replica_count: status.connected_replica_count as u32,
            rejection: status.rejection.map(|rejection| rejection.to_string()),
            connection_fault: status.connection_fault.map(|fault| fault.to_string()),
            radio_cell: status.radio_cell.map(|cell| cell.0),
            has_consent: status.has_consent,
            is_sharing: status.is_sharing,
            fill: status.fill,
            fill_failure: status.fill_error.map(|error| match error {
                FillError::DiskFull(detail) => FillFailure::DiskFull { detail },
                FillError::Storage(detail) => FillFailure::Storage { detail },
                FillError::Origin(detail) => FillFailure::Origin { detail },
            }),
        }
    }
}

#[uniffi::remote(Record)]
pub struct FillProgress {
    /// The assignment's revision; 0 before enrolment.
    pub revision: u64,
    pub stored_bytes: u64,
    pub target_bytes: u64,
    /// The phone has stored its target, and a coordinator majority has recorded all of it.
    pub is_complete: bool,
}

#[uniffi::remote(Record)]
pub struct SharingLimits {
    /// The phone does not transmit while its battery is below this level and not charging.
    pub min_battery_percent: u8,
    /// Limit on the bytes that the phone transmits until the count is reset.
    pub upload_budget_bytes: Option<u64>,
}

#[uniffi::remote(Record)]
pub struct Battery {
    pub percent: u8,
    pub is_charging: bool,
}

/// Useful bytes of one request, by source.
#[uniffi::remote(Record)]
pub struct SourceBytes {
    pub cache: u64,
    pub origin: u64,
    pub xor: u64,
    pub plain: u64,
}

#[uniffi::remote(Enum)]
pub enum Rendition {
    Original,
    Low,
}

#[uniffi::remote(Enum)]
pub enum RefusalReason {
    UnknownClip,
    Overloaded,
    TooManyRequests,
    Unavailable,
    Closed,
    RateLimited,
}
