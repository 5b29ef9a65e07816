//! Checks that a configuration suits the clips of the replicated state.

use xorcast_config::ClusterConfig;
use xorcast_control::VenueState;

/// Checks that phones with `config` can decode the clips of `state`.
pub fn check_geometry(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    let expected = config.venue.geometry;
    match state.list_manifests().map(|(_, signed)| signed.payload.geometry).find(|&actual| actual != expected) {
        Some(actual) => Err(format!("the stored clips have {actual:?}, but `venue.geometry` is {expected:?}")),
        None => Ok(()),
    }
}

/// Checks that phones with `config` accept the manifests of `state`.
pub fn check_manifests(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    if state.list_manifests().any(|(_, signed)| config.trust.origin_key.verify(signed).is_err()) {
        return Err("the stored clips are signed with another key than `trust.origin_key`".to_owned());
    }
    check_geometry(state, config)
}
