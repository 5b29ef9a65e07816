//! The library that an app embeds: piece cache, connections and HTTP gateway.

pub mod console;

/// Fault injection: flips one bit in `share` of the pieces that the phone with `data_directory` has stored.
/// The phone may be running. Returns the number of damaged pieces.
pub fn damage_cache(_data_directory: &std::path::Path, _share: f64, _seed: u64) -> std::io::Result<u64> {
    todo!()
}
