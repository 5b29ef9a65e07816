//! What ends a phone's wait between its attempts to reach a replica.

use std::time::Duration;

use tokio::net::TcpListener;
use tokio::time::timeout;
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_coding::Listing;
use xorcast_net::{Acceptor, AddressExt, MessageReader, Scope};
use xorcast_phone::{CellId, Phone, PhoneOptions};
use xorcast_proto::{
    CatalogMessage, CatalogRequest, ContentId, CoordinatorMessage, Epoch, Grant, GrantSerial, ListingSummary,
    OriginResponse, PhoneId, PhoneMessage, Priority, ReplicaIndex, VenueParameters,
};
use xorcast_radio::{BusServer, BusServerOptions};

const ATTEMPT_COUNT: u32 = 50;
/// The backoff alone waits at least 200 ms after each attempt.
const TIMEOUT: Duration = Duration::from_millis(200).saturating_mul(ATTEMPT_COUNT - 1);

/// Returns a phone, and the listeners of replicas 0 and 1.
async fn start_phone(directory: &std::path::Path) -> (Phone, ClusterSetup, [TcpListener; 2]) {
    let venue = VenueParameters::reference(50);
    let topology = Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
    let setup = ClusterSetup::generate(venue, topology).unwrap();
    let listeners = [0, 1].map(|index| setup.config.coordinators[index].phone_address.listen().unwrap());
    let (config, token) = (setup.config.clone(), setup.issue_token(Scope::Phone(PhoneId(1))));
    let config = xorcast_config::ClusterConfig { emulate_control_rtt: false, ..config };
    let options = PhoneOptions::new(config, token, directory.to_owned(), CellId(0), 1 << 20);
    (Phone::start(options).await.unwrap(), setup, listeners)
}

fn start_radio(setup: &ClusterSetup) {
    let [frame_log, sender_log, traffic_log, command_log] = [None, None, None, None];
    let options =
        BusServerOptions { index: 0, seed: 0, loss_burst_frames: 1.0, frame_log, sender_log, traffic_log, command_log };
    tokio::spawn(BusServer::bind(setup.config.clone(), &setup.radio, options).unwrap().serve(std::future::pending()));
}

/// Fails each of the phone's attempts, and expects `trigger` to cause the next one.
async fn check_attempts(listener: &TcpListener, mut trigger: impl AsyncFnMut()) {
    let fail_attempts = async {
        for _ in 0..ATTEMPT_COUNT {
            drop(listener.accept().await.unwrap());
            trigger().await;
        }
    };
    timeout(TIMEOUT, fail_attempts).await.expect("the phone has waited for its backoff");
}

#[tokio::test]
async fn request_without_a_replica_ends_the_backoff() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, _, [listener, _]) = start_phone(directory.path()).await;
    check_attempts(&listener, async || drop(phone.request_clip("goal"))).await;
}

#[tokio::test]
async fn status_names_the_fault_until_a_replica_is_connected() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, setup, [listener, _unanswered_listener]) = start_phone(directory.path()).await;
    let mut statuses = phone.watch_status();
    let refusal = statuses.wait_for(|status| status.connection_fault == Some(xorcast_phone::ConnectionFault::Refused));
    drop(timeout(TIMEOUT, refusal).await.expect("nothing listens on the port of replica 2"));
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let _connection = acceptor.accept(listener.accept().await.unwrap().0, 1 << 20, Ok).await.unwrap();
    assert_eq!(statuses.wait_for(|status| status.connected_replica_count == 1).await.unwrap().connection_fault, None);
}

#[tokio::test]
async fn notice_of_a_restart_ends_the_backoff() {
    let directory = tempfile::tempdir().unwrap();
    let (_phone, setup, [listener, planner_listener]) = start_phone(directory.path()).await;
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let (stream, _) = planner_listener.accept().await.unwrap();
    let (_, _reader, mut writer) = acceptor.accept(stream, 1 << 20, Ok).await.unwrap();
    let notice = CoordinatorMessage::CheckConnection { replica: ReplicaIndex(0) };
    check_attempts(&listener, async || writer.send(&notice).await.unwrap()).await;
}

/// Only a packet of the phone reveals a connection that its replica has closed during an outage.
#[tokio::test]
async fn idle_phone_tests_one_connection_periodically_and_all_after_it_has_replaced_one() {
    const STATUS_TIMEOUT: Duration = Duration::from_secs(25);
    let directory = tempfile::tempdir().unwrap();
    let (_phone, setup, listeners) = start_phone(directory.path()).await;
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let receive_status = async |reader: &mut MessageReader| {
        while !matches!(reader.receive().await.unwrap(), PhoneMessage::Status(_)) {}
    };
    let accept_connection = async |index: usize| loop {
        // An attempt that has waited in the backlog can have timed out.
        let (stream, _) = listeners[index].accept().await.unwrap();
        if let Ok((_, mut reader, writer)) = acceptor.accept(stream, 1 << 20, Ok).await {
            receive_status(&mut reader).await;
            break (reader, writer);
        }
    };
    let (mut reader, mut writer) = accept_connection(0).await;
    timeout(STATUS_TIMEOUT, receive_status(&mut reader)).await.expect("the idle phone has sent no status");

    // Outside a match, the phone sends no periodic status.
    let summary = ListingSummary { digest: Listing::default().compute_digest(), ..Default::default() };
    writer.send(&CoordinatorMessage::Catalog(Box::new(CatalogMessage::Summary(summary)))).await.unwrap();
    drop(accept_connection(1).await);
    let _connection = accept_connection(1).await;
    timeout(STATUS_TIMEOUT, receive_status(&mut reader)).await.expect("the reconnection has caused no status");
}

/// journal/bugs/outage-before-match-delays-catalog.md
#[tokio::test]
async fn idle_phone_with_a_radio_link_tests_its_connection_before_the_match() {
    const STATUS_TIMEOUT: Duration = Duration::from_secs(25);
    let directory = tempfile::tempdir().unwrap();
    let (phone, setup, [listener, _]) = start_phone(directory.path()).await;
    start_radio(&setup);
    let mut status = phone.watch_status();
    timeout(STATUS_TIMEOUT, status.wait_for(|status| status.radio_cell.is_some())).await.unwrap().unwrap();
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let (_, mut reader, mut writer) = loop {
        if let Ok(connection) = acceptor.accept(listener.accept().await.unwrap().0, 1 << 20, Ok).await {
            break connection;
        }
    };
    let summary = ListingSummary { digest: Listing::default().compute_digest(), ..Default::default() };
    writer.send(&CoordinatorMessage::Catalog(Box::new(CatalogMessage::Summary(summary)))).await.unwrap();
    // The first status follows the handshake.
    for _ in 0..2 {
        let receive_status = async { while !matches!(reader.receive().await.unwrap(), PhoneMessage::Status(_)) {} };
        timeout(STATUS_TIMEOUT, receive_status).await.expect("the idle phone has sent no status");
    }
}

/// journal/bugs/offline-phones-take-origin.md
#[tokio::test]
async fn first_response_of_an_origin_ends_the_backoff() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, setup, [listener, planner_listener]) = start_phone(directory.path()).await;
    let origin_listener = setup.config.origins[0].fetch_address.listen().unwrap();
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let (stream, _) = planner_listener.accept().await.unwrap();
    let (_, _reader, mut planner) = acceptor.accept(stream, 1 << 20, Ok).await.unwrap();
    // A sharer fetches under a grant without a request.
    start_radio(&setup);
    phone.set_consent(true).await.unwrap();
    timeout(TIMEOUT, phone.watch_status().wait_for(|status| status.is_sharing)).await.unwrap().unwrap();
    let (epoch, sent_at) = (Epoch { counter: 1, replica: ReplicaIndex(1) }, xorcast_net::get_timestamp());
    planner.send(&CoordinatorMessage::Announce { cell: CellId(0), epoch, sent_at }).await.unwrap();
    let grant = xorcast_coding::SigningKey::generate().sign(Grant {
        phone: PhoneId(1),
        serial: GrantSerial(1),
        content: ContentId(0),
        encoding_hash: Default::default(),
        piece_count: 1,
        priority: Priority::Rescue,
        deadline: sent_at,
    });
    let fetch = CoordinatorMessage::Fetch { grant: Box::new(grant), pieces: vec![0] };
    let acceptor = Acceptor::new(&setup.config, &setup.origin.tls).unwrap();
    let answer_fetch = async || {
        planner.send(&fetch).await.unwrap();
        let (stream, _) = origin_listener.accept().await.unwrap();
        let (_, mut reader, mut writer) = acceptor.accept(stream, 1 << 20, Ok).await.unwrap();
        let _: xorcast_proto::OriginRequest = reader.receive().await.unwrap();
        writer.send(&OriginResponse::Keepalive).await.unwrap();
        // The phone closes the connection at this invalid response, so no reset can overtake the keepalive.
        writer.send(&u32::MAX).await.unwrap();
        while reader.receive::<xorcast_proto::OriginRequest>().await.is_ok() {}
    };
    check_attempts(&listener, answer_fetch).await;
}

/// journal/bugs/idle-phone-without-radio-misses-catalog.md
#[tokio::test]
async fn listing_of_an_idle_phone_is_synchronized_only_after_a_recent_answer() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, setup, [listener, _]) = start_phone(directory.path()).await;
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let (_, mut reader, mut writer) = acceptor.accept(listener.accept().await.unwrap().0, 1 << 20, Ok).await.unwrap();
    let summary = ListingSummary { digest: Listing::default().compute_digest(), ..Default::default() };
    writer.send(&CoordinatorMessage::Catalog(Box::new(CatalogMessage::Summary(summary)))).await.unwrap();
    let (catalog, url) = (phone.get_catalog(), format!("{}/catalog", phone.get_gateway_url()));
    for _ in 0..2 {
        let answer_queries = async {
            loop {
                if let PhoneMessage::Catalog(CatalogRequest::CommittedSummary { query_id }) =
                    reader.receive().await.unwrap()
                {
                    let answer = CatalogMessage::CommittedSummary { query_id, summary, queried_at: None };
                    writer.send(&CoordinatorMessage::Catalog(Box::new(answer))).await.unwrap();
                }
            }
        };
        tokio::select! {
            is_synchronized = catalog.wait_until_synchronized(TIMEOUT) => assert!(is_synchronized),
            () = answer_queries => {}
        }
        // The connection is dead for this time, without a packet that shows it.
        tokio::time::sleep(Duration::from_millis(4100)).await;
        let response = xorcast_net::build_loopback_client().get(&url).send().await.unwrap();
        assert!(response.text().await.unwrap().contains(r#""is_synchronized":false"#));
        assert!(!catalog.wait_until_synchronized(Duration::ZERO).await);
    }
}

/// journal/bugs/idle-phone-without-radio-misses-catalog.md
#[tokio::test]
async fn phone_without_a_radio_link_tests_its_connection_while_the_app_uses_the_catalog() {
    let check_probes = async |is_subscribed: bool| {
        let directory = tempfile::tempdir().unwrap();
        let (phone, setup, [listener, _]) = start_phone(directory.path()).await;
        let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
        let (_, mut reader, mut writer) = loop {
            if let Ok(connection) = acceptor.accept(listener.accept().await.unwrap().0, 1 << 20, Ok).await {
                break connection;
            }
        };
        let summary = ListingSummary { digest: Listing::default().compute_digest(), ..Default::default() };
        writer.send(&CoordinatorMessage::Catalog(Box::new(CatalogMessage::Summary(summary)))).await.unwrap();
        let (catalog, mut events) = (phone.get_catalog(), None);
        // The first status follows the handshake.
        for _ in 0..3 {
            let receive_status = async { while !matches!(reader.receive().await.unwrap(), PhoneMessage::Status(_)) {} };
            timeout(Duration::from_secs(25), receive_status).await.expect("the phone has sent no status");
            match is_subscribed {
                true => _ = events.get_or_insert_with(|| catalog.subscribe()),
                false => drop(catalog.list_clips()),
            }
        }
    };
    tokio::join!(check_probes(true), check_probes(false));
}

/// journal/bugs/expiry-in-rotation-reconnects-forever.md
#[tokio::test]
async fn no_expiry_renewal_or_disconnection_causes_reconnections_without_a_delay() {
    use xorcast_net::{Claims, Token};

    const RECONNECTION_COUNT: u32 = 3;
    // The replica renews the token for `renewal_lifetime`, and then sends `last_message`.
    let check_delays = async |renewal_lifetime: Duration, last_message: CoordinatorMessage| {
        let venue = VenueParameters::reference(50);
        let topology = Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
        let setup = ClusterSetup::generate(venue, topology).unwrap();
        let mut config = xorcast_config::ClusterConfig { emulate_control_rtt: false, ..setup.config.clone() };
        let new_key = xorcast_coding::SigningKey::generate();
        config.trust.token_key = new_key.verifying_key().with_previous_key(config.trust.token_key);
        let claims = Claims::new(Scope::Phone(PhoneId(1)), Duration::from_hours(2));
        let expires_at = claims.expires_at - Duration::from_hours(2) + renewal_lifetime;
        let renewed_token = Some(Token::issue(Claims { expires_at, ..claims }, &new_key).as_str().to_owned());
        let update = xorcast_proto::ConfigUpdate { config: config.to_toml(), renewed_token };
        let messages = [CoordinatorMessage::ConfigChanged(Box::new(update)), last_message];

        let listener = config.coordinators[0].phone_address.listen().unwrap();
        let acceptor = Acceptor::new(&config, &setup.coordinator.tls).unwrap();
        let (directory, token) = (tempfile::tempdir().unwrap(), Token::issue(claims, &setup.coordinator.token_key));
        let options = PhoneOptions::new(config, token, directory.path().to_owned(), CellId(0), 1 << 20);
        let _phone = Phone::start(options).await.unwrap();
        let (mut connections, mut first_answer_at) = (Vec::new(), None);
        while connections.len() <= RECONNECTION_COUNT as usize {
            let attempt = timeout(Duration::from_secs(60), listener.accept()).await.expect("the phone stays away");
            let Ok((_, reader, mut writer)) = acceptor.accept(attempt.unwrap().0, 1 << 20, Ok).await else { continue };
            first_answer_at.get_or_insert_with(std::time::Instant::now);
            for message in &messages {
                _ = writer.send(message).await;
            }
            connections.push((reader, writer));
        }
        let elapsed = first_answer_at.unwrap().elapsed();
        assert!(elapsed >= Duration::from_millis(200) * RECONNECTION_COUNT, "{elapsed:?} after {:?}", messages[1]);
    };
    tokio::join!(
        check_delays(Duration::from_hours(2), CoordinatorMessage::TokenExpired),
        check_delays(Duration::from_hours(1), CoordinatorMessage::TokenExpired),
        check_delays(Duration::from_hours(2), CoordinatorMessage::Disconnect { reconnect_after: Duration::ZERO }),
    );
}

/// journal/bugs/displaced-phone-misses-takedown.md
#[tokio::test]
#[should_panic(expected = "known bug: a displaced subscriber hears of no takedown")]
async fn displaced_phone_with_a_subscription_returns_in_time_for_a_takedown() {
    let venue = VenueParameters::reference(50);
    let topology = Topology::allocate_loopback(1, 1, venue.cell_count).unwrap();
    let setup = ClusterSetup::generate(venue, topology).unwrap();
    let listener = setup.config.coordinators[0].phone_address.listen().unwrap();
    let (directory, token) = (tempfile::tempdir().unwrap(), setup.issue_token(Scope::Phone(PhoneId(1))));
    let options = PhoneOptions::new(setup.config.clone(), token, directory.path().to_owned(), CellId(0), 0);
    let phone = Phone::start(options).await.unwrap();
    let _events = phone.get_catalog().subscribe();
    let acceptor = Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap();
    let mut connections = Vec::new();
    // A stall of the test resembles a resumption, which ends one wait.
    for _ in 0..3 {
        let (_, reader, mut writer) = loop {
            if let Ok(connection) = acceptor.accept(listener.accept().await.unwrap().0, 1 << 20, Ok).await {
                break connection;
            }
        };
        _ = writer.send(&CoordinatorMessage::Disconnect { reconnect_after: Duration::from_secs(90) }).await;
        connections.push((reader, writer));
        let attempt = timeout(Duration::from_secs(4), listener.accept()).await;
        drop(attempt.expect("known bug: a displaced subscriber hears of no takedown"));
    }
}
