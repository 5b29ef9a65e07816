//! Range and consistency checks of the cluster configuration.

use std::collections::BTreeSet;

use xorcast_coding::parse_hash;
use xorcast_proto::VenueParameters;

use crate::cdn::validate_cdn_authority;
use crate::{ClusterConfig, ConfigError, InvalidSetting, check_setting, parse_toml};

pub const MAX_COORDINATORS: usize = 7;
pub const MAX_ORIGINS: usize = u8::MAX as usize;

impl ClusterConfig {
    /// Parses and validates the text of a configuration file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        parse_toml(text, validate_config)
    }
}

pub fn validate_venue(venue: &VenueParameters) -> Result<(), InvalidSetting> {
    let symbol_bytes = venue.geometry.symbol_bytes;
    let rate_ranges = [
        ("bus_mbit_s", venue.bus_mbit_s, 0.0, 1e7),
        ("origin_mbit_s", venue.origin_mbit_s, 0.0, 1e8),
        ("channel_mbit_s", venue.channel_mbit_s, 0.0, 1e7),
    ];
    for (key, value, min, max) in venue.list_ranges().into_iter().chain(rate_ranges) {
        let expected = format_args!("a value from {min} to {max}");
        check_setting((min..=max).contains(&value), &format!("venue.{key}"), value, expected)?;
    }
    check_setting(symbol_bytes.is_multiple_of(64), "venue.geometry.symbol_bytes", symbol_bytes, "a multiple of 64")
}

pub fn validate_config(config: &ClusterConfig) -> Result<(), InvalidSetting> {
    validate_venue(&config.venue)?;
    config.advertised.validate()?;
    config.fill_ca_certificate.as_deref().map_or(Ok(()), validate_cdn_authority)?;
    for (key, count, max) in
        [("coordinators", config.coordinators.len(), MAX_COORDINATORS), ("origins", config.origins.len(), MAX_ORIGINS)]
    {
        check_setting((1..=max).contains(&count), key, format_args!("a list of {count}"), format_args!("1 to {max}"))?;
    }
    let cluster_id = config.get_cluster_id();
    check_setting(parse_hash(&cluster_id).is_some(), "trust.cluster_id", &cluster_id, "64 hexadecimal digits")?;
    if let Some(count) = config.replicas_per_phone {
        let is_valid = (2..=config.coordinators.len()).contains(&count);
        check_setting(is_valid, "replicas_per_phone", count, "2 to the number of coordinators")?;
    }

    let coordinator_addresses =
        config.coordinators.iter().flat_map(|node| [&node.phone_address, &node.peer_address, &node.api_address]);
    let origin_addresses = config.origins.iter().flat_map(|node| [&node.fetch_address, &node.http_address]);
    let radio_addresses = config.radios.iter().map(|node| &node.address);
    let mut addresses = BTreeSet::new();
    for address in coordinator_addresses.chain(origin_addresses).chain(radio_addresses) {
        check_setting(addresses.insert(address), "address", format_args!("{address} twice"), "distinct addresses")?;
    }

    let cell_count = config.venue.cell_count;
    let mut cells = BTreeSet::new();
    for radio in &config.radios {
        let is_valid = radio.cells.end <= cell_count && radio.cells.clone().all(|cell| cells.insert(cell));
        let expected = format_args!("a range within 0..{cell_count} that overlaps no other radio's");
        check_setting(is_valid, "radios.cells", format_args!("{:?}", radio.cells), expected)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_endings_do_not_change_the_trust_table() {
        let config = crate::create_example_config(3, 2);
        let parsed = ClusterConfig::parse(&config.to_toml().replace('\n', "\r\n")).unwrap();
        assert!(parsed.trust == config.trust, "CRLF changes the authority");
    }

    /// A cluster that began with such a file under 0.3.0 has stored it with escaped carriage returns.
    #[test]
    fn stored_carriage_returns_do_not_change_the_trust_table() {
        let config = crate::create_example_config(3, 2);
        let mut stored = config.clone();
        stored.trust.ca_certificate = config.trust.ca_certificate.replace('\n', "\r\n");
        assert_eq!(ClusterConfig::parse(&stored.to_toml()).unwrap(), config);
    }
}
