//! Any query under a valid grant ends, and returns no more than the granted pieces.
#![no_main]

use std::sync::{Arc, LazyLock};

use xorcast_coding::SigningKey;
use xorcast_origin_core::*;
use xorcast_proto::*;

const GEOMETRY: Geometry = Geometry { symbol_bytes: 4, stripe_count: 3 };
const GRANTED_PIECES: u32 = 10;
static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_secret_bytes([1; 32]));
static CLIP: LazyLock<Arc<MemoryClip>> = LazyLock::new(|| Arc::new(MemoryClip::new(vec![7; 250], GEOMETRY).unwrap()));
static GRANT: LazyLock<Signed<Grant>> = LazyLock::new(|| {
    let ((phone, serial, content, deadline), encoding_hash) = (Default::default(), CLIP.get_manifest().clip_hash);
    KEY.sign(Grant {
        phone,
        serial,
        content,
        encoding_hash,
        piece_count: GRANTED_PIECES,
        priority: Priority::Rescue,
        deadline,
    })
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(query) = wire::decode_message(bytes) else { return };
    let request =
        OriginRequest::Fetch { id: 1, authorization: Box::new(FetchAuthorization::Grant(GRANT.clone())), query };
    let (mut source, mut outputs) = (MemorySource::default(), Vec::new());
    source.insert_clip(CLIP.clone());
    let mut origin = Origin::new(Timestamp(0), OriginConfig::new(&VenueParameters::reference(1000), 0, 1, 3), source);
    let request = verify_request(&KEY.verifying_key(), GRANT.payload.phone, request);
    origin.handle_request(Timestamp(0), ConnectionId(1), request, &mut outputs);
    while let Some(now) = origin.next_timeout() {
        origin.handle_timeout(now, &mut outputs);
    }
    let count_symbol_bytes = |output: &OriginOutput| match output {
        OriginOutput::Send { response: OriginResponse::Symbols { data, .. }, .. } => data.len() as u64,
        _ => 0,
    };
    assert!(!outputs.is_empty());
    assert!(outputs.iter().map(count_symbol_bytes).sum::<u64>() <= u64::from(GRANTED_PIECES) * GEOMETRY.piece_bytes());
});
