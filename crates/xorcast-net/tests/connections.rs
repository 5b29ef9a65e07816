//! Handshakes, framing and HTTPS over loopback sockets.

use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use minicbor::bytes::ByteVec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use xorcast_cluster::*;
use xorcast_config::ServerRole;
use xorcast_net::*;
use xorcast_proto::cbor::encode_cbor;
use xorcast_proto::{PeerProtocol, PhoneId, PhoneMessage, VenueParameters};

const MAX_MESSAGE_BYTES: usize = 1 << 20;
const PHONE: PhoneId = PhoneId(7);

fn generate_setup() -> ClusterSetup {
    ClusterSetup::generate(VenueParameters::reference(50), Topology::allocate_loopback(1, 1, 40).unwrap()).unwrap()
}

/// Serves phones with the coordinator's certificate, and echoes each message with the sender's ID.
fn start_echo_server() -> ClusterSetup {
    let setup = generate_setup();
    let listener = setup.config.coordinators[0].phone_address.listen().unwrap();
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    tokio::spawn(async move {
        loop {
            let (stream, _) = accept_connection(&listener).await;
            let connection = acceptor.accept(stream, MAX_MESSAGE_BYTES, |claims| claims.require_phone()).await;
            let Ok((phone, mut reader, writer)) = connection else { continue };
            let sender = writer.spawn_sender(4 * MAX_MESSAGE_BYTES);
            while let Ok(message) = reader.receive::<ByteVec>().await {
                sender.send(&(phone, message));
            }
        }
    });
    setup
}

async fn connect_phone(
    setup: &ClusterSetup,
    role: ServerRole,
    token: Token,
) -> Result<(MessageReader, MessageWriter), ConnectError> {
    let connector = Connector::for_phone(&setup.config, role, token).unwrap();
    connector.connect(&setup.config.coordinators[0].phone_address, MAX_MESSAGE_BYTES).await
}

#[tokio::test]
async fn messages_arrive_in_order_after_the_emulated_round_trip() {
    let mut setup = start_echo_server();
    for is_emulated in [false, true] {
        setup.config.emulate_control_rtt = is_emulated;
        let token = setup.issue_token(Scope::Phone(PHONE));
        let (mut reader, mut writer) = connect_phone(&setup, ServerRole::Coordinator, token).await.unwrap();
        let messages = [0, 1, 600_000, 3, 511].map(|length: usize| ByteVec::from(vec![length as u8; length]));
        let start = Instant::now();
        for message in &messages {
            writer.send(message).await.unwrap();
        }
        for message in messages {
            assert_eq!(reader.receive::<(PhoneId, ByteVec)>().await.unwrap(), (PHONE, message));
        }
        assert!(start.elapsed() >= setup.config.get_emulated_rtt());
    }
}

#[tokio::test]
async fn invalid_tokens_are_rejected_with_the_cause() {
    let setup = start_echo_server();
    let expired_token = Token::issue(Claims::new(Scope::Phone(PHONE), Duration::ZERO), &setup.coordinator.token_key);
    for (token, expected) in [
        (Token::from("xc1.text"), TokenError::Malformed),
        (generate_setup().issue_token(Scope::Phone(PHONE)), TokenError::InvalidSignature),
        (expired_token, TokenError::Expired),
        (setup.issue_token(Scope::Operator), TokenError::WrongScope),
    ] {
        let error = connect_phone(&setup, ServerRole::Coordinator, token).await.err().unwrap();
        assert!(matches!(error, ConnectError::Rejected(Rejection::Token(actual)) if actual == expected), "{error}");
    }
}

#[tokio::test]
async fn server_of_another_role_or_cluster_is_rejected() {
    let setup = start_echo_server();
    let mut other_setup = generate_setup();
    other_setup.config.coordinators = setup.config.coordinators.clone();
    for (client_setup, role, expected) in [
        (&setup, ServerRole::Origin, "invalid peer certificate"),
        (&other_setup, ServerRole::Coordinator, "the configuration is outdated or of another cluster"),
    ] {
        let error = connect_phone(client_setup, role, setup.issue_token(Scope::Phone(PHONE))).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn only_a_coordinator_identity_connects_as_a_replica() {
    let setup = generate_setup();
    let address = &setup.config.coordinators[0].peer_address;
    let listener = address.listen().unwrap();
    let acceptor = ReplicaAcceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    for (identity, expected) in
        [(&setup.coordinator.tls, true), (&setup.origin.tls, false), (&generate_setup().coordinator.tls, false)]
    {
        let connector = Connector::for_replica(&setup.config, identity).unwrap();
        let server = async { acceptor.accept(accept_connection(&listener).await.0, 100).await };
        let (server_result, client_result) = tokio::join!(server, connector.connect(address, 100));
        assert_eq!((server_result.is_ok(), client_result.is_ok()), (expected, expected));
    }
}

#[tokio::test]
async fn oversized_message_is_refused_from_its_prefix() {
    let mut reader = MessageReader::new(&[101u8, 0, 0, 0][..], 100);
    assert!(matches!(reader.receive::<u8>().await, Err(ReceiveError::TooLarge { byte_count: 101, .. })));
}

#[tokio::test]
async fn sender_closes_when_the_peer_does_not_read() {
    let (stream, _peer) = tokio::io::duplex(16);
    let sender = MessageWriter::new(stream).spawn_sender(1000);
    let accepted_count = (0..100).take_while(|_| sender.send(&vec![0u8; 94])).count();
    assert_eq!(accepted_count, 11);
    sender.wait_until_closed().await;
}

#[tokio::test]
async fn https_server_checks_the_token_scope() {
    let setup = generate_setup();
    let config = setup.config.clone();
    let address = &setup.config.origins[0].http_address;
    let handler = move |headers: HeaderMap| {
        let result =
            authenticate_request(&headers, &config).and_then(|claims| Ok(claims.require_scope(Scope::Editor)?));
        std::future::ready(result.map_err(TokenError::get_http_status))
    };
    let listener = HttpsListener::new(address.listen().unwrap(), &setup.origin.tls).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handler)).into_future());
    for (scope, expected) in [
        (None, StatusCode::UNAUTHORIZED),
        (Some(Scope::Phone(PHONE)), StatusCode::FORBIDDEN),
        (Some(Scope::Editor), StatusCode::OK),
        (Some(Scope::Operator), StatusCode::OK),
    ] {
        let token = scope.map(|scope| setup.issue_token(scope));
        let client = build_https_client(&setup.config, ServerRole::Origin, token.as_ref()).unwrap();
        assert_eq!(client.get(address.format_url("/")).send().await.unwrap().status(), expected);
    }
    assert!(build_loopback_client().get(format!("http://{address}/")).send().await.is_err());
}

fn join_frames(payloads: &[&[u8]]) -> Vec<u8> {
    payloads.iter().flat_map(|payload| [&(payload.len() as u32).to_le_bytes(), *payload].concat()).collect()
}

/// Sends `payloads` after the TLS handshake, and asserts that the server's next frames are `expected`.
async fn assert_handshake(setup: &ClusterSetup, payloads: &[&[u8]], expected: &[&[u8]]) {
    let tls = build_client_tls(&setup.config.trust, ServerRole::Coordinator, None).unwrap();
    let stream = setup.config.coordinators[0].phone_address.connect().await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(tls));
    let mut stream = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
    stream.write_all(&join_frames(payloads)).await.unwrap();
    let mut answer = vec![0; join_frames(expected).len()];
    stream.read_exact(&mut answer).await.unwrap();
    assert_eq!(answer, join_frames(expected));
}

/// The bytes are the first message of release 0.1.0, and the answer that it decodes as `Rejection::ProtocolVersion`.
#[tokio::test]
async fn client_with_protocol_version_1_is_told_both_versions() {
    assert_handshake(&start_echo_server(), &[&[1, 0]], &[&[1, 0, 1, 5]]).await;
}

#[tokio::test]
async fn later_client_gets_the_highest_common_version_or_both_versions() {
    let setup = start_echo_server();
    let token = setup.issue_token(Scope::Phone(PHONE));
    let encode_hello =
        |min_version: u16| encode_cbor(&(min_version, [0, 900], token.as_str(), [9, 0, 0], false, "an unknown field"));
    let acceptance = encode_cbor(&Ok::<_, ()>(PeerProtocol::describe_own(5)));
    assert_handshake(&setup, &[&[9, 0], &encode_hello(5)], &[&[0], &acceptance]).await;
    assert_handshake(&setup, &[&[9, 0], &encode_hello(7)], &[&[1, 0, 7, 5]]).await;
    let (reader, _) = connect_phone(&setup, ServerRole::Coordinator, token).await.unwrap();
    assert_eq!(reader.get_peer_protocol(), &PeerProtocol::describe_own(5));
}

#[tokio::test]
async fn client_reads_the_rejections_of_earlier_and_later_servers() {
    let setup = generate_setup();
    let listener = setup.config.coordinators[0].phone_address.listen().unwrap();
    let tls = tokio_rustls::TlsAcceptor::from(build_server_tls(&setup.coordinator.tls, None).unwrap());
    let get_error = async |answer: &[&[u8]]| {
        let server = async {
            let mut stream = tls.accept(accept_connection(&listener).await.0).await.unwrap();
            stream.write_all(&join_frames(answer)).await.unwrap();
            stream
        };
        let client = connect_phone(&setup, ServerRole::Coordinator, setup.issue_token(Scope::Phone(PHONE)));
        tokio::join!(server, client).1.err().unwrap()
    };
    let expected = Rejection::ProtocolVersion { client_version: 5, server_version: 4 };
    assert!(matches!(get_error(&[&[1, 0, 5, 4]]).await, ConnectError::Rejected(actual) if actual == expected));
    let unknown_rejection = encode_cbor(&Err::<(), _>((900, ["a field"])));
    assert!(matches!(get_error(&[&[0], &unknown_rejection]).await, ConnectError::UnknownRejection));
}

#[tokio::test]
async fn readers_skip_messages_of_unknown_kinds() {
    let unknown = encode_cbor(&(900, ["a field"]));
    let bytes = join_frames(&[&unknown, &unknown, &encode_cbor(&PhoneMessage::EndLease)]);
    assert_eq!(read_message::<PhoneMessage>(&mut &bytes[..], 100).await.unwrap(), PhoneMessage::EndLease);
    let mut reader = MessageReader::new(std::io::Cursor::new(bytes), 100);
    assert_eq!(reader.receive::<PhoneMessage>().await.unwrap(), PhoneMessage::EndLease);
}

#[test]
fn cached_token_expires() {
    let (setup, cache) = (generate_setup(), TokenCache::default());
    let claims = Claims::new(Scope::Editor, Duration::from_millis(500));
    let value = format!("Bearer {}", Token::issue(claims, &setup.coordinator.token_key).as_str());
    let headers = HeaderMap::from_iter([(axum::http::header::AUTHORIZATION, value.parse().unwrap())]);
    while let Ok(verified) = cache.authenticate_request(&headers, &setup.config) {
        assert!(verified == claims && get_timestamp() < claims.expires_at + Duration::from_secs(10));
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(cache.authenticate_request(&headers, &setup.config), Err(TokenError::Expired));
}
