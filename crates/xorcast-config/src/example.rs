//! A configuration for tests that open no connection.

use xorcast_coding::SigningKey;
use xorcast_proto::VenueParameters;

use crate::{Address, ClusterConfig, CoordinatorConfig, OriginConfig, RadioConfig, TrustAnchors};

/// Returns revision 1 of a cluster with new keys and one radio. Its authority is not a valid certificate.
pub fn create_example_config(replica_count: usize, origin_count: usize) -> ClusterConfig {
    let venue = VenueParameters { bus_turnaround_us: 100.0, ..VenueParameters::reference(1) };
    let generate_key = || SigningKey::generate().verifying_key();
    let trust = TrustAnchors {
        cluster_id: None,
        origin_key: generate_key(),
        coordinator_key: generate_key(),
        retired_coordinator_keys: Vec::new(),
        token_key: generate_key(),
        ca_certificate: "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n".to_owned(),
    };
    let create_address = |role: &str, index: usize, port: u16| Address::new(&format!("{role}-{index}.invalid"), port);
    let create_replica = |index| {
        let [api_address, phone_address, peer_address] = [1, 2, 3].map(|port| create_address("replica", index, port));
        CoordinatorConfig { api_address, phone_address, peer_address }
    };
    let create_origin = |index| {
        let [http_address, fetch_address] = [1, 2].map(|port| create_address("origin", index, port));
        OriginConfig { http_address, fetch_address }
    };
    ClusterConfig {
        revision: 1,
        coordinators: (0..replica_count).map(create_replica).collect(),
        origins: (0..origin_count).map(create_origin).collect(),
        radios: vec![RadioConfig { address: create_address("radio", 0, 1), cells: 0..venue.cell_count }],
        ..ClusterConfig::new(venue, trust)
    }
}
