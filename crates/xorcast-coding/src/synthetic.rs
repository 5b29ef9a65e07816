//! Deterministic clip content for workloads.

/// Returns `size_bytes` pseudo-random bytes that depend only on the arguments.
pub fn generate_clip(seed: u64, clip_id: &str, version: u32, size_bytes: usize) -> Vec<u8> {
    let mut hasher = blake3::Hasher::new_derive_key("xorcast synthetic clip v1");
    hasher.update(&seed.to_le_bytes()).update(&version.to_le_bytes()).update(clip_id.as_bytes());
    let mut clip = vec![0; size_bytes];
    hasher.finalize_xof().fill(&mut clip);
    clip
}
