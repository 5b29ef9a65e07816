//! Manifests, signatures and hashes.

use xorcast_coding::*;
use xorcast_proto::cbor::{decode_cbor, encode_cbor};
use xorcast_proto::{FillGrant, Geometry, Manifest, PhoneId, Signed, Timestamp};

const GEOMETRY: Geometry = Geometry { symbol_bytes: 64, stripe_count: 2 };

#[test]
fn altered_forged_and_substituted_manifests_are_refused() {
    let (key, manifest) = (SigningKey::generate(), build_manifest(&[1; 1000], GEOMETRY, None).unwrap());
    let verify = |signed| verify_manifest(&key.verifying_key(), &signed, &manifest.clip_hash).cloned();
    assert_eq!(verify(key.sign(manifest.clone())), Ok(manifest.clone()));
    let alterations: [fn(&mut Manifest); 4] = [
        |manifest| manifest.clip_hash[0] ^= 1,
        |manifest| manifest.stripe_hashes[1][31] ^= 1,
        |manifest| manifest.size_bytes -= 1,
        |manifest| manifest.geometry.symbol_bytes += 2,
    ];
    for alter in alterations {
        let mut signed = key.sign(manifest.clone());
        alter(&mut signed.payload);
        assert!(matches!(verify(signed), Err(ManifestError::Signature(_))));
    }
    assert!(matches!(verify(SigningKey::generate().sign(manifest.clone())), Err(ManifestError::Signature(_))));
    let other_clip = key.sign(build_manifest(&[2; 1000], GEOMETRY, None).unwrap());
    assert!(matches!(verify(other_clip), Err(ManifestError::EncodingHashMismatch { .. })));
    assert_eq!(
        verify(key.sign(Manifest { source_piece_count: 0, ..manifest.clone() })),
        Err(ManifestError::InconsistentCount { field: "source_piece_count", expected: 8, actual: 0 })
    );
}

#[test]
fn signature_is_invalid_for_another_type_with_the_same_encoding() {
    struct Wrapper(Manifest);
    impl Signable for Wrapper {
        const DOMAIN: &'static str = "test";

        fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
            encode_manifest(&signed.payload.0)
        }
    }
    let key = SigningKey::generate();
    let Signed { payload, signature, .. } = key.sign(build_manifest(&[1], GEOMETRY, None).unwrap());
    assert!(key.verifying_key().verify(&Signed::new(Wrapper(payload), signature)).is_err());
}

#[test]
fn grant_with_an_unknown_field_stays_valid_through_a_relay_until_it_is_modified() {
    #[derive(PartialEq, minicbor::Encode, minicbor::Decode)]
    struct LaterFillGrant(#[n(0)] u64, #[n(1)] u64, #[n(2)] u64, #[n(3)] String);
    impl Signable for LaterFillGrant {
        const DOMAIN: &'static str = FillGrant::DOMAIN;

        fn encode_payload(signed: &Signed<Self>) -> Vec<u8> {
            signed.encode_payload().into_owned()
        }
    }
    let key = SigningKey::generate();
    let bytes = encode_cbor(&key.sign(LaterFillGrant(6, 300, 8, "new".into())));
    let mut received: Signed<FillGrant> = decode_cbor(&bytes).unwrap().unwrap();
    let expected = FillGrant { phone: PhoneId(6), byte_count: 300, expires_at: Timestamp(8) };
    assert_eq!(key.verifying_key().verify(&received), Ok(&expected));
    assert_eq!(encode_cbor(&received), bytes);
    received.payload.byte_count += 1;
    assert!(key.verifying_key().verify(&received).is_err());
}

#[test]
fn another_clip_fails_verification() {
    let manifest = build_manifest(&[1; 1000], GEOMETRY, None).unwrap();
    assert_eq!(verify_clip(&manifest, &[1; 1000]), Ok(()));
    assert!(matches!(verify_clip(&manifest, &[2; 1000]), Err(ManifestError::ClipHashMismatch { .. })));
}

/// Caches keep signatures over this hash, so a change needs new fill URLs.
#[test]
fn piece_hash_matches_its_vector() {
    assert_eq!(hex::encode(&digest_piece(&[1; 32], 0x0302, b"piece")[..8]), "4be1eedf49f7d266");
}
