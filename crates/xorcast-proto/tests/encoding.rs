//! Fixed byte vectors and parser properties. A changed vector needs a new `PROTOCOL_VERSION`.

use std::fmt::Debug;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xorcast_proto::wire::{decode_message, encode_message};
use xorcast_proto::*;

const HASH: Hash = [0xaa; 32];
const EPOCH: Epoch = Epoch { counter: 9, replica: ReplicaIndex(2) };
const CELL: CellId = CellId(3);
const SERIAL: RequestSerial = RequestSerial(4);
const CONTENT: ContentId = ContentId(5);
const PHONE: PhoneId = PhoneId(6);

/// In `expected_hex`, `H` stands for the bytes of `HASH`.
#[track_caller]
fn assert_encoding<T: Serialize + DeserializeOwned + PartialEq + Debug>(message: T, expected_hex: &str) {
    let bytes = encode_message(&message);
    assert_eq!(hex::encode(&bytes), expected_hex.replace(' ', "").replace('H', &hex::encode(HASH)), "{message:?}");
    assert_eq!(decode_message::<T>(&bytes).unwrap(), message);
    assert!((0..bytes.len()).all(|length| decode_message::<T>(&bytes[..length]).is_err()));
    assert!(decode_message::<T>(&[&bytes[..], &[0]].concat()).is_err());
}

fn add_signature<T>(payload: T) -> Signed<T> {
    Signed { payload, signature: [HASH; 2] }
}

#[test]
fn phone_messages_match_their_vectors() {
    assert_encoding(
        PhoneMessage::Enrol { ticket_cell: CELL, quota_bytes: 300, options: Default::default() },
        "00 03 ac02 000000",
    );
    let holdings = vec![Holding { content: CONTENT, prefix_length: 8, retracted: vec![7] }];
    assert_encoding(PhoneMessage::ReportPlacement { sequence: 2, is_full: true, holdings }, "01 02 01 01 05 08 0107");
    assert_encoding(
        PhoneMessage::RenewLease { requested_at: Timestamp(300), has_placement_budget: true },
        "03 ac02 01",
    );
    assert_encoding(
        PhoneMessage::Request {
            serial: SERIAL,
            clip_id: "é".into(),
            allows_low_rendition: true,
            age: Duration::new(1, 2),
            intact_pieces: None,
        },
        "04 04 02c3a9 01 0102 00",
    );
    assert_encoding(PhoneMessage::Close { serial: SERIAL }, "07 04");
    assert_encoding(PhoneMessage::Superseded { cell: CELL, epoch: EPOCH }, "0c 03 0902");
    assert_encoding(PieceSet::from_iter([0, 9]), "02 0102");
}

#[test]
fn coordinator_messages_match_their_vectors() {
    assert_encoding(CoordinatorMessage::Announce { cell: CELL, epoch: EPOCH, sent_at: Timestamp(7) }, "05 03 0902 07");
    assert_encoding(CoordinatorMessage::RequestLease { sent_at: Timestamp(7), is_retry: true }, "11 07 01");
    let refusal =
        CoordinatorMessage::Refused { serial: SERIAL, reason: RefusalReason::Closed, retry_after: Duration::ZERO };
    assert_encoding(refusal, "07 04 04 0000");
    let terms = Terms::from_iter([Term { content: CONTENT, piece: 300 }]);
    assert_encoding(Transmission { terms, addressee: Some(PHONE) }, "01 05 ac02 0106");
}

#[test]
fn config_update_matches_its_vectors() {
    for (renewed_token, expected_hex) in [(None, "10 03613d31 00"), (Some("t".into()), "10 03613d31 010174")] {
        let update = ConfigUpdate { config: "a=1".into(), renewed_token };
        assert_encoding(CoordinatorMessage::ConfigChanged(Box::new(update)), expected_hex);
    }
}

#[test]
fn delivery_messages_match_their_vectors() {
    let offers = vec![ClipOffer { content: CONTENT, piece_count: 8, is_evicted: false }];
    let status = PhoneStatus { cell: CELL, has_radio: true, is_sharing: false, decode_mb_s: 300, offers };
    assert_encoding(PhoneMessage::Status(status), "02 03 01 00 ac02 01050800");
    let segments = PerSegment::from_iter([SegmentProgress { deficit: 300, open_fetch_piece_count: 2 }]);
    let progress =
        Progress { serial: SERIAL, segments, frame_count: 7, latest_round: None, pieces: None, stalled_ms: 0 };
    assert_encoding(PhoneMessage::Progress(progress), "06 04 01ac0202 07 00 00 00");
    assert_encoding(PhoneMessage::FetchResult { grant: GrantSerial(4), fetched_count: 2 }, "09 04 02");
    assert_encoding(PhoneMessage::ReportSenders { serial: SERIAL, senders: vec![PHONE] }, "0a 04 0106");
    assert_encoding(CoordinatorMessage::SuspectSenders { senders: vec![PHONE] }, "0b 0106");
    let reports = vec![RequestReport {
        serial: SERIAL,
        clip_id: "a".into(),
        cell: CELL,
        stage: RequestStage::Accepted(Rendition::Low),
        age_ms: 7,
    }];
    assert_encoding(
        PhoneMessage::ReportRequests { sequence: 2, reports, min_sent_at: Timestamp(9) },
        "0d 02 01 04 0161 03 0101 07 09",
    );
    assert_encoding(CoordinatorMessage::RequestsRecorded { sequence: 2 }, "0d 02");
}

#[test]
fn fill_and_catalog_messages_match_their_vectors() {
    let demand = FillReport::Demand { contents: vec![CONTENT], wrong_senders: vec![PHONE] };
    assert_encoding(PhoneMessage::Fill(demand), "0e 00 0105 0106");
    assert_encoding(PhoneMessage::Fill(FillReport::Missing { content: CONTENT, pieces: vec![300] }), "0e 01 05 01ac02");
    assert_encoding(CoordinatorMessage::Fill(FillCommand::Poll(CONTENT)), "0e 00 05");
    assert_encoding(PhoneMessage::Catalog(CatalogRequest::Poster(HASH)), "0f 01 H");
    let revision = ListingRevision { next_content: CONTENT, write_revision: 2 };
    let summary = CatalogMessage::Summary(ListingSummary { revision, digest: [1; 8], is_live: true });
    assert_encoding(CoordinatorMessage::Catalog(Box::new(summary)), "0f 00 0205 0101010101010101 01");
    let request = CatalogRequest::KnownClipId { query_id: 7, clip_id_hash: HASH };
    assert_encoding(PhoneMessage::Catalog(request), "0f 03 07 H");
    let answer = CatalogMessage::KnownClipId { query_id: 7, is_known: true };
    assert_encoding(CoordinatorMessage::Catalog(Box::new(answer)), "0f 04 07 01");
}

#[test]
fn signed_payloads_match_their_vectors() {
    let manifest = Manifest {
        clip_hash: HASH,
        size_bytes: 300,
        geometry: Geometry { symbol_bytes: 64, stripe_count: 2 },
        source_piece_count: 3,
        code_piece_count: 64,
        stripe_hashes: vec![HASH; 2],
        playback: None,
    };
    assert_encoding(add_signature(manifest), "H ac02 4002 03 40 02HH 00 HH");
    let request = RequestId { phone: PHONE, serial: SERIAL };
    assert_encoding(
        Acceptance {
            request,
            content: CONTENT,
            version: 1,
            rendition: Rendition::Low,
            encoding_hash: HASH,
            deadline: Timestamp(8),
            has_peering: true,
        },
        "0604 05 01 01 H 08 01",
    );
    assert_encoding(FillGrant { phone: PHONE, byte_count: 300, expires_at: Timestamp(8) }, "06 ac02 08");
}

#[test]
fn origin_messages_match_their_vectors() {
    let authorization = Box::new(FetchAuthorization::Grant(add_signature(Grant {
        phone: PHONE,
        serial: GrantSerial(4),
        content: CONTENT,
        encoding_hash: HASH,
        piece_count: 2,
        priority: Priority::Spare,
        deadline: Timestamp(8),
    })));
    let query = FetchQuery::Symbols { pieces: vec![1, 300], stripes: 0..50 };
    assert_encoding(
        OriginRequest::Fetch { id: 7, authorization, query },
        "00 07 00 06 04 05 H 02 02 08 HH 00 0201ac02 0032",
    );
    assert_encoding(OriginRequest::Cancel { id: 7 }, "01 07");
    assert_encoding(OriginResponse::Symbols { id: 7, offset: 1, data: vec![8, 9].into() }, "00 07 01 020809");
    assert_encoding(
        OriginResponse::SymbolHashes { id: 7, offset: 1, hashes: vec![[1, 2, 3, 4]] },
        "01 07 01 0101020304",
    );
    assert_encoding(OriginResponse::Keepalive, "02");
    assert_encoding(OriginResponse::Rejected { id: 7, reason: FetchRejection::Unavailable }, "03 07 05");
}

#[test]
fn huge_declared_length_is_an_error() {
    assert!(decode_message::<OriginResponse>(&hex::decode("010701ffffffffffffff7f").unwrap()).is_err());
}

#[test]
fn frame_matches_its_vector() {
    let header = FrameHeader {
        round: RoundTag(0x1234),
        stripe: 7,
        terms: Terms::from_iter([Term { content: CONTENT, piece: 300 }]),
    };
    assert_eq!(FrameHeader::parse(&[0x11, 0x34, 0x12, 7, 5, 0xac, 2, 0xff]), Ok((header, &[0xff][..])));
}

#[test]
fn malformed_frames_name_the_cause() {
    assert_eq!(FrameHeader::parse(&[0x11; 1401]), Err(FrameError::TooLong(1401)));
    assert_eq!(FrameHeader::parse(&[0x21]), Err(FrameError::UnknownVersion(2)));
    assert_eq!(FrameHeader::parse(&[0x10]), Err(FrameError::InvalidTermCount(0)));
    assert_eq!(FrameHeader::parse(&[0x1f]), Err(FrameError::InvalidTermCount(15)));
    assert_eq!(FrameHeader::parse(&[0x11, 0, 0, 0, 0, 0xff, 0xff, 0x04]), Err(FrameError::MalformedHeader));
}

proptest! {
    #[test]
    fn every_header_fits_a_frame_with_the_largest_symbol(round: u16, stripe: u16, terms in vec(any::<(u32, u16)>(), 1..=MAX_TERMS)) {
        let terms = terms.into_iter().map(|(content, piece)| Term { content: ContentId(content), piece }).collect();
        let (header, payload) = (FrameHeader { round: RoundTag(round), stripe, terms }, [0x80; MAX_SYMBOL_BYTES as usize]);
        let mut frame = Vec::new();
        header.write_to(&mut frame);
        prop_assert!((0..frame.len()).all(|length| FrameHeader::parse(&frame[..length]).is_err()));
        frame.extend_from_slice(&payload);
        prop_assert_eq!(FrameHeader::parse(&frame), Ok((header, &payload[..])));
    }

    #[test]
    fn decoded_message_is_no_longer_than_its_input(bytes in vec(prop_oneof![4 => 0u8..14, 1 => any::<u8>()], 200)) {
        for input in (0..bytes.len()).map(|length| &bytes[..length]) {
            let encodings = [
                decode_message(input).map(|message: PhoneMessage| encode_message(&message)),
                decode_message(input).map(|message: CoordinatorMessage| encode_message(&message)),
                decode_message(input).map(|message: OriginRequest| encode_message(&message)),
                decode_message(input).map(|message: OriginResponse| encode_message(&message)),
            ];
            prop_assert!(encodings.iter().flatten().all(|encoding| encoding.len() <= input.len()));
        }
    }
}
