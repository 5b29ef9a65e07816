//! One clip, and signed requests for it.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use xorcast_coding::{SigningKey, generate_clip};
use xorcast_origin_core::*;
use xorcast_proto::*;

pub const START: Timestamp = Timestamp(1_000_000_000);
pub const CAP_BYTES_PER_SECOND: u64 = 1_000_000;
pub const SOURCE_PIECE_COUNT: u16 = 1000;
pub static COORDINATOR_KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_secret_bytes([1; 32]));
pub static CLIP: LazyLock<Arc<MemoryClip>> = LazyLock::new(|| {
    let content = generate_clip(1, "clip", 1, 8 * usize::from(SOURCE_PIECE_COUNT));
    Arc::new(MemoryClip::new(content, Geometry { symbol_bytes: 4, stripe_count: 2 }, None).unwrap())
});

pub fn get_time(elapsed_ms: u64) -> Timestamp {
    START + Duration::from_millis(elapsed_ms)
}

/// Charges 1,000 bytes for each piece.
pub fn create_origin(now: Timestamp, origin_index: u8, origin_count: u8) -> Origin<MemorySource> {
    start_origin(now, create_config(origin_index, origin_count))
}

pub fn start_origin(now: Timestamp, config: OriginConfig) -> Origin<MemorySource> {
    let mut source = MemorySource::default();
    source.insert_clip(CLIP.clone());
    Origin::new(now, config, source)
}

pub fn create_config(origin_index: u8, origin_count: u8) -> OriginConfig {
    OriginConfig {
        cap_bytes_per_second: CAP_BYTES_PER_SECOND as f64,
        config_revision: 0,
        charged_geometry: Geometry { symbol_bytes: 500, stripe_count: 2 },
        origin_index,
        origin_count,
        replica_count: 3,
        link_bytes_per_second: None,
        channel_bytes_per_second: None,
        connection_window_bytes: (origin_count == 1).then_some(100_000),
    }
}

pub fn create_grant(phone: u64, piece_count: u16, priority: Priority, deadline: Timestamp) -> Grant {
    let (phone, encoding_hash, piece_count) = (PhoneId(phone), CLIP.get_manifest().clip_hash, piece_count.into());
    Grant { phone, serial: GrantSerial(1), content: ContentId(1), encoding_hash, piece_count, priority, deadline }
}

pub fn sign_grant(grant: Grant) -> FetchAuthorization {
    FetchAuthorization::Grant(COORDINATOR_KEY.sign(grant))
}

pub fn query_pieces(pieces: Range<PieceIndex>) -> FetchQuery {
    FetchQuery::Symbols { pieces: pieces.collect(), stripes: 0..2 }
}

pub fn verify_fetch(phone: u64, authorization: FetchAuthorization, query: FetchQuery) -> VerifiedRequest {
    let request = OriginRequest::Fetch { id: 1, authorization: Box::new(authorization), query, channel: None };
    verify_request(&COORDINATOR_KEY.verifying_key(), PhoneId(phone), request)
}

/// Returns the most bytes in any interval of one second. `charges` are in time order.
pub fn find_peak_bytes(charges: &[(Timestamp, u64)]) -> u64 {
    let sum_window = |index: usize| {
        let end = charges[index].0 + Duration::from_secs(1);
        charges[index..].iter().take_while(|(time, _)| *time < end).map(|(_, byte_count)| byte_count).sum()
    };
    (0..charges.len()).map(sum_window).max().unwrap_or(0)
}
