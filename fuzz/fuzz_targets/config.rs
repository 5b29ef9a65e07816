//! Any `cluster.toml` gives an error or a configuration that survives a round trip. Phones accept what servers do.
#![no_main]

use xorcast_config::ClusterConfig;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let (phone_result, peer_result) = (ClusterConfig::parse_for_phone(text), ClusterConfig::parse_known_keys(text));
    if let Ok(config) = ClusterConfig::parse(text) {
        assert_eq!(ClusterConfig::parse(&config.to_toml()).unwrap(), config);
        assert_eq!(phone_result.unwrap(), config);
        assert_eq!(peer_result.unwrap(), config);
    }
});
