//! Messages between this release and a later one, whose schema has more fields, kinds and values.

mod frozen;

use std::time::Duration;

use minicbor::{Decode, Encode};
use xorcast_proto::cbor::{decode_cbor, encode_cbor};
use xorcast_proto::*;

#[derive(Debug, PartialEq, Encode, Decode)]
enum LaterCoordinatorMessage {
    #[n(4)]
    Probe {
        #[n(0)]
        note: Option<String>,
    },
    #[n(5)]
    Announce {
        #[n(0)]
        cell: u32,
        #[n(1)]
        epoch: LaterEpoch,
        #[n(2)]
        sent_at: u64,
        #[cbor(n(3), default)]
        rates: Vec<(u8, f64)>,
    },
    #[n(7)]
    Refused {
        #[n(0)]
        serial: u64,
        #[n(1)]
        reason: u32,
        #[n(2)]
        retry_after: Duration,
    },
    #[n(14)]
    Fill(#[n(0)] LaterKind),
    #[n(900)]
    New {
        #[n(0)]
        names: Vec<String>,
    },
}

#[derive(Debug, PartialEq, Encode, Decode)]
struct LaterEpoch(#[n(0)] u64, #[n(1)] u8, #[cbor(n(2), default)] u32);

#[derive(Debug, PartialEq, Encode, Decode)]
enum LaterKind {
    #[n(2)]
    Late,
    #[n(900)]
    New(#[n(0)] Duration),
}

#[derive(Encode)]
enum LaterPhoneMessage {
    #[n(13)]
    ReportRequests(#[n(0)] u64, #[n(1)] Vec<(u64, &'static str, u32, LaterKind, u32)>, #[n(2)] u64),
}

fn decode_later_message(message: LaterCoordinatorMessage) -> Option<CoordinatorMessage> {
    decode_cbor(&encode_cbor(&message)).unwrap()
}

const ANNOUNCEMENT: CoordinatorMessage = CoordinatorMessage::Announce {
    cell: CellId(3),
    epoch: Epoch { counter: 9, replica: ReplicaIndex(2) },
    sent_at: Timestamp(7),
};

#[test]
fn unknown_fields_are_skipped_at_every_depth() {
    let later = LaterCoordinatorMessage::Announce {
        cell: 3,
        epoch: LaterEpoch(9, 2, 70_000),
        sent_at: 7,
        rates: vec![(1, 0.5)],
    };
    assert_eq!(decode_later_message(later), Some(ANNOUNCEMENT));
    let later = LaterCoordinatorMessage::Probe { note: Some("a".into()) };
    assert_eq!(decode_later_message(later), Some(CoordinatorMessage::Probe));
}

#[test]
fn later_release_takes_defaults_for_missing_fields() {
    let expected = LaterCoordinatorMessage::Announce { cell: 3, epoch: LaterEpoch(9, 2, 0), sent_at: 7, rates: vec![] };
    assert_eq!(decode_cbor(&encode_cbor(&ANNOUNCEMENT)).unwrap(), Some(expected));
    let expected = LaterCoordinatorMessage::Probe { note: None };
    assert_eq!(decode_cbor(&encode_cbor(&CoordinatorMessage::Probe)).unwrap(), Some(expected));
}

#[test]
fn message_with_an_unknown_kind_is_skipped_unless_it_is_truncated() {
    let nested = LaterCoordinatorMessage::Fill(LaterKind::New(Duration::from_secs(1)));
    for message in [LaterCoordinatorMessage::New { names: vec!["a".into()] }, nested] {
        let bytes = encode_cbor(&message);
        assert_eq!(decode_later_message(message), None);
        assert!(decode_cbor::<CoordinatorMessage>(&bytes[..bytes.len() - 1]).is_err());
    }
}

#[test]
fn unknown_values_decode_as_their_fallback() {
    let retry_after = Duration::from_secs(2);
    let expected =
        CoordinatorMessage::Refused { serial: RequestSerial(4), reason: RefusalReason::Unavailable, retry_after };
    assert_eq!(
        decode_later_message(LaterCoordinatorMessage::Refused { serial: 4, reason: 900, retry_after }),
        Some(expected)
    );
    let unknown_value = encode_cbor(&900);
    assert_eq!(decode_cbor(&unknown_value).unwrap(), Some(FetchRejection::Unavailable));
    assert_eq!(decode_cbor(&unknown_value).unwrap(), Some(MediaType::Opaque));
    assert_eq!(decode_cbor(&unknown_value).unwrap(), Some(OrderOutcome::Declined));
    assert_eq!(decode_cbor(&unknown_value).unwrap(), Some(Priority::Spare));
    assert_eq!(decode_cbor(&unknown_value).unwrap(), Some(ProgressPace::Normal));
}

#[test]
fn report_with_an_unknown_stage_does_not_block_the_others() {
    let reports = vec![(1, "a", 3, LaterKind::New(Duration::from_secs(1)), 7), (2, "b", 3, LaterKind::Late, 7)];
    let bytes = encode_cbor(&LaterPhoneMessage::ReportRequests(5, reports, 9));
    let report = RequestReport {
        serial: RequestSerial(2),
        clip_id: "b".into(),
        cell: CellId(3),
        stage: RequestStage::Late,
        age_ms: 7,
    };
    let expected = PhoneMessage::ReportRequests { sequence: 5, reports: vec![report], min_sent_at: Timestamp(9) };
    assert_eq!(decode_cbor(&bytes).unwrap(), Some(expected));
}

#[test]
fn highest_common_version_is_selected() {
    assert_eq!(select_version(&(1..=900)), Some(PROTOCOL_VERSION));
    assert_eq!([1..=4, PROTOCOL_VERSION + 1..=900].map(|versions| select_version(&versions)), [None, None]);
}

#[test]
fn unknown_capabilities_do_not_hide_known_ones() {
    let decode_capabilities = |numbers: &[u32]| decode_cbor::<Capabilities>(&encode_cbor(&numbers)).unwrap().unwrap();
    assert!(decode_capabilities(&[900, 0]).contains(Capability::Datagrams));
    assert!(!decode_capabilities(&[900]).contains(Capability::Datagrams));
}

#[test]
fn frozen_messages_decode() {
    frozen::assert_variants_decodable::<PhoneMessage>("PhoneMessage");
    frozen::assert_variants_decodable::<CoordinatorMessage>("CoordinatorMessage");
    frozen::assert_variants_decodable::<OriginRequest>("OriginRequest");
    frozen::assert_variants_decodable::<OriginResponse>("OriginResponse");
    frozen::assert_variants_decodable::<FillReport>("FillReport");
    frozen::assert_variants_decodable::<FillCommand>("FillCommand");
    frozen::assert_variants_decodable::<CatalogRequest>("CatalogRequest");
    frozen::assert_variants_decodable::<CatalogMessage>("CatalogMessage");
    frozen::assert_variants_decodable::<FetchAuthorization>("FetchAuthorization");
    frozen::assert_variants_decodable::<FetchQuery>("FetchQuery");
    frozen::assert_variants_decodable::<RequestStage>("RequestStage");
    frozen::assert_decodable::<Manifest>("Manifest");
    frozen::assert_decodable::<Acceptance>("Acceptance");
    frozen::assert_decodable::<Grant>("Grant");
    frozen::assert_decodable::<FillGrant>("FillGrant");
    frozen::assert_decodable::<DatagramKey>("DatagramKey");
    frozen::assert_decodable::<Vec<ListedClip>>("ListedClips");
}
