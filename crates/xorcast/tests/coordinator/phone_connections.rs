//! Authentication and limits of phone connections.

use std::time::Duration;

use anyhow::Result;
use tokio::time::timeout;
use xorcast_cluster::ClusterSetup;
use xorcast_coding::{digest_piece, digest_piece_list};
use xorcast_harness::ClipContent;
use xorcast_net::{Claims, ConnectError, Rejection, Scope, Token, TokenError};
use xorcast_origin_client::FillClient;
use xorcast_proto::{
    Assignment, AssignmentEntry, CellId, ContentId, CoordinatorMessage, PhoneId, PhoneMessage, PieceListRange,
};

use crate::scripted_phone::{ScriptedPhone, publish_catalog};
use crate::{TIMEOUT, start_cluster};

const PHONE: PhoneId = PhoneId(1);

async fn wait_until_closed(mut phone: ScriptedPhone) -> Result<()> {
    Ok(timeout(TIMEOUT, async { while phone.reader.receive::<CoordinatorMessage>().await.is_ok() {} }).await?)
}

async fn get_rejection(setup: &ClusterSetup, token: Token) -> Option<TokenError> {
    match ScriptedPhone::connect_with_token(setup, 1, token).await.err()?.downcast() {
        Ok(ConnectError::Rejected(Rejection::Token(error))) => Some(error),
        _ => None,
    }
}

#[tokio::test]
async fn invalid_token_is_refused_and_its_open_connection_is_closed() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let setup = &cluster.setup;
    let claims = Claims::new(Scope::Phone(PHONE), Duration::from_secs(4));
    assert_eq!(get_rejection(setup, setup.issue_token(Scope::Operator)).await, Some(TokenError::WrongScope));
    let foreign_token = Token::issue(claims, &setup.origin.signing_key);
    assert_eq!(get_rejection(setup, foreign_token).await, Some(TokenError::InvalidSignature));

    let expiring_token = Token::issue(claims, &setup.coordinator.token_key);
    let revoked_token = setup.issue_token(Scope::Phone(PhoneId(2)));
    let expiring_phone = ScriptedPhone::connect_with_token(setup, 1, expiring_token.clone()).await?;
    let revoked_phone = ScriptedPhone::connect_with_token(setup, 1, revoked_token.clone()).await?;
    let mut valid_phone = ScriptedPhone::connect(setup, 1, PhoneId(3)).await?;
    cluster.operator.api.revoke_token(revoked_token.read_unverified_claims()?.id).await?;
    tokio::try_join!(wait_until_closed(expiring_phone), wait_until_closed(revoked_phone))?;
    assert_eq!(get_rejection(setup, expiring_token).await, Some(TokenError::Expired));
    assert_eq!(get_rejection(setup, revoked_token).await, Some(TokenError::Revoked));
    valid_phone.request_assignment(CellId(0)).await.map(drop)
}

#[tokio::test]
async fn faulty_phone_is_disconnected_and_others_are_served() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let connect_phone = |phone| ScriptedPhone::connect(&cluster.setup, 0, phone);
    let mut other_phone = connect_phone(PhoneId(2)).await?;

    let replaced_phone = connect_phone(PHONE).await?;
    let mut phone = connect_phone(PHONE).await?;
    wait_until_closed(replaced_phone).await?;

    phone
        .writer
        .send(&PhoneMessage::Enrol { ticket_cell: CellId(3), quota_bytes: 0, options: Default::default() })
        .await?;
    wait_until_closed(phone).await?;

    for malformed_message in [vec![0xff_u8; 100], vec![0; 2 << 20]] {
        let mut phone = connect_phone(PHONE).await?;
        drop(phone.writer.send(&malformed_message).await);
        wait_until_closed(phone).await?;
    }

    // This phone never reads the large assignments that it requests.
    publish_catalog(&cluster, 600).await?;
    let mut phone = connect_phone(PHONE).await?;
    let enrolment =
        PhoneMessage::Enrol { ticket_cell: CellId(0), quota_bytes: 30_000_000, options: Default::default() };
    timeout(TIMEOUT, async { while phone.writer.send(&enrolment).await.is_ok() {} }).await?;

    assert!(!other_phone.request_assignment(CellId(0)).await?.entries.is_empty());
    Ok(())
}

#[tokio::test]
async fn proof_matches_the_origins_pieces_whether_or_not_it_is_urgent() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let content = Vec::from_iter((0..3_000_000_u32).map(|index| (index % 251) as u8)).into();
    cluster.operator.publish_clips([ClipContent { clip_id: "goal".to_owned(), content, forecast_weight: 1.0 }]).await?;
    cluster.operator.wait_for_allocation().await?;
    let mut phone = ScriptedPhone::connect(&cluster.setup, 0, PHONE).await?;
    let Assignment { role, entries, .. } = phone.request_assignment(CellId(0)).await?;
    let (AssignmentEntry { layout, encoding_hash, .. }, mut pieces) =
        (entries.into_iter().max_by_key(|entry| entry.layout.content).unwrap(), Vec::new());
    xorcast_placement::list_pieces(&layout, role, 9, &mut pieces);
    let mut client = FillClient::new(&cluster.setup.config, &cluster.setup.issue_token(Scope::Phone(PHONE)))?;
    let mut digests = Vec::new();
    for &piece in &pieces[2..] {
        digests.push(digest_piece(
            &encoding_hash,
            piece,
            &client.download_pieces(&encoding_hash, &[piece], None).await?,
        ));
    }
    let expected = Some(digest_piece_list(&encoding_hash, &digests).digest);
    let cases = [(layout.content, 2..9, expected), (layout.content, 2..20_000, None), (ContentId(77), 2..9, None)];
    for (content, positions, digest) in cases {
        let range = PieceListRange { content, role, positions };
        phone.writer.send(&PhoneMessage::RequestProof { range: range.clone(), is_urgent: true }).await?;
        let proof = CoordinatorMessage::Proof { range, digest };
        loop {
            match phone.receive_message().await? {
                message @ CoordinatorMessage::Proof { .. } => break assert_eq!(message, proof),
                _ => continue,
            }
        }
    }
    let range = PieceListRange { content: layout.content, role, positions: 2..9 };
    phone.writer.send(&PhoneMessage::RequestProof { range: range.clone(), is_urgent: false }).await?;
    let proof = CoordinatorMessage::Proof { range, digest: expected };
    let receive_proof = async {
        loop {
            phone.writer.send(&PhoneMessage::Echo { id: 1 }).await?;
            if phone.receive_message().await? == proof {
                return Ok(());
            }
        }
    };
    timeout(TIMEOUT, receive_proof).await?
}

/// See journal/bugs/expired-token-ends-resumption.md.
#[tokio::test]
async fn expired_token_with_grace_gets_takedowns_but_no_listing_assignment_or_unproven_booking() -> Result<()> {
    use xorcast_proto::{CatalogMessage, CatalogRequest, PlayRequest, RequestSerial, ResumedPlay};

    let cluster = start_cluster(1).await?;
    publish_catalog(&cluster, 1).await?;
    let config = xorcast_config::ClusterConfig { emulate_control_rtt: false, ..cluster.setup.config.clone() };
    let connect_with_grace = async |claims| {
        let token = Token::issue(claims, &cluster.setup.coordinator.token_key);
        let connector = xorcast_net::Connector::for_phone(&config, xorcast_config::ServerRole::Coordinator, token);
        connector.unwrap().with_grace(true).connect(&config.coordinators[0].phone_address, 1 << 20).await
    };
    let claims = Claims::new(Scope::Phone(PHONE), Duration::ZERO);
    let (mut reader, mut writer) = connect_with_grace(claims).await?;
    let resumed =
        ResumedPlay { content: ContentId(0), encoding_hash: [0; 32], deficits: Default::default(), acceptance: None };
    let play = Some(Box::new(PlayRequest { position: Duration::ZERO, resumed: Some(resumed) }));
    let (serial, clip_id) = (RequestSerial(1), "0".to_owned());
    for message in [
        PhoneMessage::Enrol { ticket_cell: CellId(0), quota_bytes: 1 << 20, options: Default::default() },
        PhoneMessage::Catalog(CatalogRequest::CommittedSummary { query_id: 1 }),
        PhoneMessage::Request {
            serial,
            clip_id,
            allows_low_rendition: true,
            age: Duration::ZERO,
            intact_pieces: None,
            play,
        },
        PhoneMessage::Catalog(CatalogRequest::KnownClipId {
            query_id: 2,
            clip_id_hash: xorcast_coding::hash_bytes(b"0"),
        }),
    ] {
        writer.send(&message).await?;
    }
    let mut is_refused = false;
    loop {
        match timeout(TIMEOUT, reader.receive()).await?? {
            CoordinatorMessage::Refused { .. } => is_refused = true,
            CoordinatorMessage::Catalog(message) => match *message {
                CatalogMessage::KnownClipId { query_id: 2, .. } => break,
                message => assert!(!matches!(message, CatalogMessage::CommittedSummary { .. })),
            },
            _ => {}
        }
    }
    assert!(is_refused);
    assert_eq!(cluster.operator.api.get_status().await?.enrolled_phone_count, 0);

    let expires_at = claims.expires_at - xorcast_proto::timing::TOKEN_GRACE_PERIOD - Duration::from_secs(3600);
    let late_result = connect_with_grace(Claims { expires_at, ..claims }).await;
    assert!(matches!(late_result, Err(ConnectError::Rejected(Rejection::Token(TokenError::Expired)))));
    cluster.operator.api.revoke_token(claims.id).await?;
    let revoked_result = connect_with_grace(claims).await;
    assert!(matches!(revoked_result, Err(ConnectError::Rejected(Rejection::Token(TokenError::Revoked)))));
    Ok(())
}
