//! Any query for a segmented clip ends, under each kind of authorization. A grant yields no more than its pieces.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use xorcast_coding::{SigningKey, hash_encoding};
use xorcast_origin_core::*;
use xorcast_proto::*;

const GEOMETRY: Geometry = Geometry { symbol_bytes: 4, stripe_count: 3 };
const CLIP_BYTES: usize = 2500;
const PHONE: PhoneId = PhoneId(1);
const GRANTED_PIECES: u32 = 10;
static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_secret_bytes([1; 32]));
static CLIP: LazyLock<Arc<MemoryClip>> = LazyLock::new(|| {
    let playback = Playback::at_constant_rate(GEOMETRY, CLIP_BYTES as u64, Duration::from_secs(10));
    Arc::new(MemoryClip::new(vec![7; CLIP_BYTES], GEOMETRY, Some(playback)).unwrap())
});
static AUTHORIZATIONS: LazyLock<[FetchAuthorization; 3]> = LazyLock::new(|| {
    let (content, deadline, encoding_hash) = (ContentId(0), Timestamp(1_000_000), hash_encoding(CLIP.get_manifest()));
    let (phone, serial, priority) = (PHONE, Default::default(), Priority::Rescue);
    let grant = Grant { phone, serial, content, encoding_hash, piece_count: GRANTED_PIECES, priority, deadline };
    let (request, rendition) = (RequestId { phone, serial: RequestSerial(1) }, Rendition::Original);
    let acceptance = KEY.sign(Acceptance {
        request,
        content,
        version: 1,
        rendition,
        encoding_hash,
        deadline,
        has_peering: true,
        play: None,
    });
    [
        FetchAuthorization::Grant(KEY.sign(grant)),
        FetchAuthorization::Acceptance(acceptance.clone()),
        FetchAuthorization::Seek(acceptance),
    ]
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(Some((index, query))) = cbor::decode_cbor::<(u8, _)>(bytes) else { return };
    let Some(authorization) = AUTHORIZATIONS.get(usize::from(index)) else { return };
    let request = OriginRequest::Fetch { id: 1, authorization: Box::new(authorization.clone()), query, channel: None };
    let (mut source, mut outputs) = (MemorySource::default(), Vec::new());
    source.insert_clip(CLIP.clone());
    let mut origin = Origin::new(Timestamp(0), OriginConfig::new(&VenueParameters::reference(1000), 0, 1, 3), source);
    let request = verify_request(&KEY.verifying_key(), PHONE, request);
    origin.handle_request(Timestamp(0), ConnectionId(1), request, &mut outputs);
    while let Some(now) = origin.next_timeout() {
        origin.handle_timeout(now, &mut outputs);
    }
    let count_symbol_bytes = |output: &OriginOutput| match output {
        OriginOutput::Send { response: OriginResponse::Symbols { data, .. }, .. } => data.len() as u64,
        _ => 0,
    };
    assert!(!outputs.is_empty());
    if let FetchAuthorization::Grant(_) = authorization {
        let granted_bytes = u64::from(GRANTED_PIECES) * GEOMETRY.piece_bytes();
        assert!(outputs.iter().map(count_symbol_bytes).sum::<u64>() <= granted_bytes);
    }
});
