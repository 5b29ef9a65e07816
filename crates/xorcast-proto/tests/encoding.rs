//! Fixed byte vectors and parser properties. A vector may only gain fields at the end of an array.

use std::fmt::Debug;
use std::time::Duration;

use minicbor::Decoder;
use proptest::collection::vec;
use proptest::prelude::*;
use xorcast_proto::cbor::{DecodeCbor, EncodeCbor, count_cbor_bytes, decode_cbor, encode_cbor};
use xorcast_proto::*;

const HASH: Hash = [0xaa; 32];
const EPOCH: Epoch = Epoch { counter: 9, replica: ReplicaIndex(2) };
const CELL: CellId = CellId(3);
const SERIAL: RequestSerial = RequestSerial(4);
const CONTENT: ContentId = ContentId(5);
const PHONE: PhoneId = PhoneId(6);

/// In `expected_hex`, `H` stands for the bytes of `HASH`.
#[track_caller]
fn assert_encoding<T: EncodeCbor + DecodeCbor + PartialEq + Debug>(message: T, expected_hex: &str) {
    let bytes = encode_cbor(&message);
    assert_eq!(hex::encode(&bytes), expected_hex.replace(' ', "").replace('H', &hex::encode(HASH)), "{message:?}");
    assert_eq!(decode_cbor::<T>(&bytes).unwrap().as_ref(), Some(&message));
    assert_eq!(count_cbor_bytes(&message), bytes.len());
    assert!((0..bytes.len()).all(|length| decode_cbor::<T>(&bytes[..length]).is_err()));
    assert!(decode_cbor::<T>(&[&bytes[..], &[0]].concat()).is_err());
}

fn add_signature<T>(payload: T) -> Signed<T> {
    Signed::new(payload, [HASH; 2])
}

#[test]
fn phone_messages_match_their_vectors() {
    assert_encoding(
        PhoneMessage::Enrol { ticket_cell: CELL, quota_bytes: 300, options: Default::default() },
        "8200 83 03 19012c 8300f6f4",
    );
    let holdings = vec![Holding { content: CONTENT, prefix_length: 8, retracted: vec![7] }];
    assert_encoding(
        PhoneMessage::ReportPlacement { sequence: 2, is_full: true, holdings },
        "8201 83 02 f5 81 8305088107",
    );
    assert_encoding(
        PhoneMessage::RenewLease { requested_at: Timestamp(300), has_placement_budget: true },
        "8203 82 19012c f5",
    );
    assert_encoding(
        PhoneMessage::Request {
            serial: SERIAL,
            clip_id: "é".into(),
            allows_low_rendition: true,
            age: Duration::new(1, 2),
            intact_pieces: None,
            play: None,
        },
        "8204 84 04 62c3a9 f5 820102",
    );
    assert_encoding(PhoneMessage::Close { serial: SERIAL }, "8207 81 04");
    assert_encoding(PhoneMessage::Superseded { cell: CELL, epoch: EPOCH }, "820c 82 03 820902");
    assert_encoding(PieceSet::from_iter([0, 9]), "42 0102");
}

#[test]
fn coordinator_messages_match_their_vectors() {
    assert_encoding(
        CoordinatorMessage::Announce { cell: CELL, epoch: EPOCH, sent_at: Timestamp(7) },
        "8205 83 03 820902 07",
    );
    assert_encoding(CoordinatorMessage::RequestLease { sent_at: Timestamp(7), is_retry: true }, "8211 82 07 f5");
    let refusal =
        CoordinatorMessage::Refused { serial: SERIAL, reason: RefusalReason::Closed, retry_after: Duration::ZERO };
    assert_encoding(refusal, "8207 83 04 04 820000");
    let terms = Terms::from_iter([Term { content: CONTENT, piece: 300 }]);
    let transmissions = vec![Transmission { terms, addressee: Some(PHONE) }];
    let order = Order { cell: CELL, epoch: EPOCH, round: RoundTag(1), transmissions, ..Order::default() };
    assert_encoding(CoordinatorMessage::Order(order), "8209 81 88 03 820902 01 f4 f4 00 f6 47 01 01 05 ac02 0106");
}

#[test]
fn config_update_matches_its_vectors() {
    for (renewed_token, expected_hex) in [(None, "8210 81 81 63613d31"), (Some("t".into()), "8210 81 82 63613d31 6174")]
    {
        let update = ConfigUpdate { config: "a=1".into(), renewed_token };
        assert_encoding(CoordinatorMessage::ConfigChanged(Box::new(update)), expected_hex);
    }
}

#[test]
fn delivery_messages_match_their_vectors() {
    let offers = vec![ClipOffer { content: CONTENT, piece_count: 8, is_withdrawn: false }];
    let status = PhoneStatus {
        downlink_bytes_per_second: None,
        round_trip_ms: None,
        channel: None,
        planner: None,
        cell: CELL,
        has_radio: true,
        is_sharing: false,
        decode_mb_s: 300,
        offers,
    };
    assert_encoding(PhoneMessage::Status(status.clone()), "8202 81 85 03 f5 f4 19012c 81830508f4");
    let status = PhoneStatus { downlink_bytes_per_second: Some(1000), round_trip_ms: Some(40), ..status };
    assert_encoding(PhoneMessage::Status(status), "8202 81 87 03 f5 f4 19012c 81830508f4 1903e8 1828");
    let segments = PerSegment::from_iter([SegmentProgress { deficit: 300, open_fetch_piece_count: 2 }]);
    let progress = Progress { serial: SERIAL, segments, frame_count: 7, ..Progress::default() };
    assert_encoding(PhoneMessage::Progress(progress), "8206 81 86 04 818219012c02 07 f6 f6 00");
    assert_encoding(PhoneMessage::FetchResult { grant: GrantSerial(4), fetched_count: 2 }, "8209 82 04 02");
    assert_encoding(PhoneMessage::ReportSenders { serial: SERIAL, senders: vec![PHONE] }, "820a 82 04 8106");
    assert_encoding(CoordinatorMessage::SuspectSenders { senders: vec![PHONE] }, "820b 81 8106");
    let reports = vec![RequestReport {
        serial: SERIAL,
        clip_id: "a".into(),
        cell: CELL,
        stage: RequestStage::Accepted(Rendition::Low),
        age_ms: 7,
    }];
    assert_encoding(
        PhoneMessage::ReportRequests { sequence: 2, reports, min_sent_at: Timestamp(9) },
        "820d 83 02 81 85 04 6161 03 82018101 07 09",
    );
    assert_encoding(CoordinatorMessage::RequestsRecorded { sequence: 2 }, "820d 81 02");
}

#[test]
fn fill_and_catalog_messages_match_their_vectors() {
    let demand = FillReport::Demand { contents: vec![CONTENT], wrong_senders: vec![PHONE] };
    assert_encoding(PhoneMessage::Fill(demand), "820e 81 8200 82 8105 8106");
    assert_encoding(
        PhoneMessage::Fill(FillReport::Missing { content: CONTENT, pieces: vec![300] }),
        "820e 81 8201 82 05 8119012c",
    );
    assert_encoding(CoordinatorMessage::Fill(FillCommand::Poll(CONTENT)), "820e 81 8200 81 05");
    assert_encoding(PhoneMessage::Catalog(CatalogRequest::Poster(HASH)), "820f 81 8201 81 5820H");
    let revision = ListingRevision { next_content: CONTENT, write_revision: 2 };
    let summary = CatalogMessage::Summary(ListingSummary { revision, digest: [1; 8], is_live: true, is_closed: false });
    assert_encoding(
        CoordinatorMessage::Catalog(Box::new(summary)),
        "820f 81 8200 81 84 820205 480101010101010101 f5 f4",
    );
    let request = CatalogRequest::KnownClipId { query_id: 7, clip_id_hash: HASH };
    assert_encoding(PhoneMessage::Catalog(request), "820f 81 8203 82 07 5820H");
    let answer = CatalogMessage::KnownClipId { query_id: 7, is_known: true, taken_down_version: None };
    assert_encoding(CoordinatorMessage::Catalog(Box::new(answer)), "820f 81 8204 82 07 f5");
    let answer = CatalogMessage::KnownClipId { query_id: 7, is_known: true, taken_down_version: Some(2) };
    assert_encoding(CoordinatorMessage::Catalog(Box::new(answer)), "820f 81 8204 83 07 f5 02");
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
    assert_encoding(add_signature(manifest), "83 586f 86 5820H 19012c 82184002 03 1840 5840HH 5820H 5820H");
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
            play: None,
        },
        "87 820604 05 01 01 5820H 08 f5",
    );
    assert_encoding(FillGrant { phone: PHONE, byte_count: 300, expires_at: Timestamp(8) }, "83 06 19012c 08");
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
        OriginRequest::Fetch { id: 7, authorization, query, channel: None },
        "8200 83 07 8200 81 83 5829 87 06 04 05 5820H 02 02 08 5820H 5820H 8200 82 820119012c 82001832",
    );
    assert_encoding(OriginRequest::Cancel { id: 7 }, "8201 81 07");
    assert_encoding(OriginResponse::Symbols { id: 7, offset: 1, data: vec![8, 9].into() }, "8200 83 07 01 420809");
    assert_encoding(
        OriginResponse::SymbolHashes { id: 7, offset: 1, hashes: vec![[1, 2, 3, 4]] },
        "8201 83 07 01 4401020304",
    );
    assert_encoding(OriginResponse::Keepalive, "8202 80");
    assert_encoding(OriginResponse::Rejected { id: 7, reason: FetchRejection::Unavailable }, "8203 82 07 05");
}

#[test]
fn bytes_after_a_signed_payload_are_an_error() {
    let decode_grant = |payload_hex: &str| {
        let bytes = hex::decode(format!("83{payload_hex}5820{0}5820{0}", hex::encode(HASH))).unwrap();
        decode_cbor::<Signed<FillGrant>>(&bytes)
    };
    assert!(decode_grant("4483060708").unwrap().is_some());
    assert!(decode_grant("458306070800").is_err());
}

#[test]
fn huge_declared_length_is_an_error() {
    assert!(
        decode_cbor::<OriginResponse>(&hex::decode("8201830701 5b7fffffffffffffff".replace(' ', "")).unwrap()).is_err()
    );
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

/// Returns the bytes that the next value of `encoding` has for fields which that of `input` omits or sets to null.
fn count_default_bytes(input: &mut Decoder, encoding: &mut Decoder) -> usize {
    let skip_values = |decoder: &mut Decoder, count: u64| {
        let start = decoder.position();
        (0..count).for_each(|_| _ = decoder.skip());
        decoder.position() - start
    };
    let (Ok(Some(input_count)), Ok(Some(count))) = (input.probe().array(), encoding.probe().array()) else {
        let is_null = input.probe().null().is_ok();
        skip_values(input, 1);
        return usize::from(is_null) * skip_values(encoding, 1);
    };
    _ = (input.array(), encoding.array());
    let byte_count: usize = (0..input_count.min(count)).map(|_| count_default_bytes(input, encoding)).sum();
    skip_values(input, input_count.saturating_sub(count));
    byte_count + skip_values(encoding, count.saturating_sub(input_count))
}

fn assert_round_trip<T: EncodeCbor + DecodeCbor + PartialEq + Debug>(bytes: &[u8]) {
    if let Ok(Some(message)) = decode_cbor::<T>(bytes) {
        let encoding = encode_cbor(&message);
        let max_length = bytes.len() + count_default_bytes(&mut Decoder::new(bytes), &mut Decoder::new(&encoding));
        assert!(encoding.len() <= max_length, "{bytes:02x?} is encoded as {encoding:02x?}");
        assert_eq!(decode_cbor(&encoding).unwrap(), Some(message));
    }
}

proptest! {
    /// Most bytes are small integers, the headers of short arrays and strings, Booleans or null.
    #[test]
    fn arbitrary_message_is_rejected_or_survives_a_round_trip(
        fields in vec(prop_oneof![4 => 0u8..14, 2 => 0x80u8..0x86, 1 => 0x40u8..0x44, 1 => 0x60u8..0x64, 1 => 0xf4u8..0xf7, 1 => any::<u8>()], 200),
        field_count in 0u8..8,
    ) {
        for kind in 0u8..48 {
            let bytes = [&[0x82], &encode_cbor(&kind)[..], &[0x80 + field_count], &fields].concat();
            for input in (0..bytes.len()).map(|length| &bytes[..length]) {
                assert_round_trip::<PhoneMessage>(input);
                assert_round_trip::<CoordinatorMessage>(input);
                assert_round_trip::<OriginRequest>(input);
                assert_round_trip::<OriginResponse>(input);
            }
        }
    }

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
    fn damaged_message_is_rejected_or_survives_a_round_trip(index in 0..32usize, byte: u8) {
        let mut bytes = hex::decode("820d83028185046161038201810107").unwrap();
        bytes.push(9);
        let index = index % bytes.len();
        bytes[index] = byte;
        assert_round_trip::<PhoneMessage>(&bytes);
    }
}
