//! Range and consistency checks of the cluster configuration.

use std::collections::BTreeSet;

use xorcast_coding::parse_hash;
use xorcast_proto::{MAX_SYMBOL_BYTES, VenueParameters};

use crate::ClusterConfig;

pub const MAX_COORDINATORS: usize = 7;
pub const MAX_ORIGINS: usize = u8::MAX as usize;
pub const MAX_CELLS: u32 = 4096;

#[derive(Debug, thiserror::Error)]
#[error("`{key}` is {actual}; expected {expected}")]
pub struct InvalidSetting {
    pub key: String,
    pub actual: String,
    pub expected: String,
}

pub(crate) fn check_setting(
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

pub fn validate_venue(venue: &VenueParameters) -> Result<(), InvalidSetting> {
    let symbol_bytes = venue.geometry.symbol_bytes;
    for (key, value, min, max) in [
        ("deadline_s", venue.deadline_s, 1.0, 3600.0),
        ("cell_count", venue.cell_count.into(), 1.0, MAX_CELLS.into()),
        ("phones_per_cell", venue.phones_per_cell.into(), 1.0, 100_000.0),
        ("typical_quota_bytes", venue.typical_quota_bytes as f64, 0.0, 1e13),
        ("bus_mbit_s", venue.bus_mbit_s, 0.0, 1e7),
        ("bus_loss", venue.bus_loss, 0.0, 1.0),
        ("bus_turnaround_us", venue.bus_turnaround_us, 0.0, 1e6),
        ("origin_mbit_s", venue.origin_mbit_s, 0.0, 1e8),
        ("control_rtt_ms", venue.control_rtt_ms, 0.0, 10_000.0),
        ("forecast_request_share", venue.forecast_request_share, 0.0, 1000.0),
        ("forecast_burst_s", venue.forecast_burst_s, 0.001, 86_400.0),
        ("forecast_refusal_share", venue.forecast_refusal_share, 0.0, 1.0),
        ("tolerated_sharer_loss", venue.tolerated_sharer_loss, 0.0, 1.0),
        ("tolerated_moving_share", venue.tolerated_moving_share, 0.0, 1.0),
        ("tolerated_stall_s", venue.tolerated_stall_s, 0.0, 5.0),
        ("tolerated_cell_outages", venue.tolerated_cell_outages.into(), 0.0, venue.cell_count.into()),
        ("geometry.symbol_bytes", symbol_bytes.into(), 64.0, MAX_SYMBOL_BYTES.into()),
        ("geometry.stripe_count", venue.geometry.stripe_count.into(), 1.0, 1024.0),
    ] {
        let expected = format_args!("a value from {min} to {max}");
        check_setting((min..=max).contains(&value), &format!("venue.{key}"), value, expected)?;
    }
    check_setting(symbol_bytes.is_multiple_of(64), "venue.geometry.symbol_bytes", symbol_bytes, "a multiple of 64")
}

pub fn validate_config(config: &ClusterConfig) -> Result<(), InvalidSetting> {
    validate_venue(&config.venue)?;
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
