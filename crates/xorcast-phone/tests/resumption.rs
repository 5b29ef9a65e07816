//! How a resumed app replaces the connections that have died during its suspension.

use std::time::Duration;

use tokio::net::TcpListener;
use tokio::time::timeout;
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_config::ClusterConfig;
use xorcast_net::{Acceptor, AddressExt, MessageReader, MessageWriter, Scope, get_timestamp};
use xorcast_phone::{CellId, Phone, PhoneOptions, RadioBackEnd, RequestError};
use xorcast_proto::{CoordinatorMessage, Epoch, PhoneId, PhoneMessage, RefusalReason, ReplicaIndex, VenueParameters};

const TIMEOUT: Duration = Duration::from_secs(20);

struct Replica {
    listener: TcpListener,
    acceptor: Acceptor,
}

struct Connection(MessageReader, MessageWriter);

impl Replica {
    async fn accept_connection(&self) -> Connection {
        let (stream, _) = timeout(TIMEOUT, self.listener.accept()).await.expect("the phone has not connected").unwrap();
        let (_, reader, writer) = self.acceptor.accept(stream, 1 << 20, Ok).await.unwrap();
        Connection(reader, writer)
    }
}

impl Connection {
    async fn receive_matching<T>(&mut self, select: impl Fn(PhoneMessage) -> Option<T>) -> T {
        loop {
            if let Some(value) = select(timeout(TIMEOUT, self.0.receive()).await.unwrap().unwrap()) {
                return value;
            }
        }
    }

    async fn receive_echo(&mut self) -> u64 {
        self.receive_matching(|message| if let PhoneMessage::Echo { id } = message { Some(id) } else { None }).await
    }

    async fn send_message(&mut self, message: CoordinatorMessage) {
        self.1.send(&message).await.unwrap();
    }
}

/// Returns a phone that knows its planner, and its connection to it.
async fn start_phone(directory: &std::path::Path) -> (Phone, Replica, Connection) {
    let venue = VenueParameters::reference(50);
    let topology = Topology::allocate_loopback(1, 1, venue.cell_count).unwrap();
    let setup = ClusterSetup::generate(venue, topology).unwrap();
    let replica = Replica {
        listener: setup.config.coordinators[0].phone_address.listen().unwrap(),
        acceptor: Acceptor::new(&setup.config, &setup.coordinator.tls).unwrap(),
    };
    let config = ClusterConfig { emulate_control_rtt: false, ..setup.config.clone() };
    let options =
        PhoneOptions::new(config, setup.issue_token(Scope::Phone(PhoneId(1))), directory.into(), CellId(0), 0);
    let phone = Phone::start(PhoneOptions { radio: RadioBackEnd::None, ..options }).await.unwrap();
    let mut connection = replica.accept_connection().await;
    let epoch = Epoch { counter: 1, replica: ReplicaIndex(0) };
    connection.send_message(CoordinatorMessage::Announce { cell: CellId(0), epoch, sent_at: get_timestamp() }).await;
    // One status follows the handshake, and one the announcement.
    for _ in 0..2 {
        connection.receive_matching(|message| matches!(message, PhoneMessage::Status(_)).then_some(())).await;
    }
    (phone, replica, connection)
}

/// The phone's own refusal after 2.8 s has another reason.
async fn check_decision_on_new_connection(phone: &Phone, replica: &Replica) {
    let request = phone.request_clip("goal");
    let mut connection = replica.accept_connection().await;
    let select_serial = |message| if let PhoneMessage::Request { serial, .. } = message { Some(serial) } else { None };
    let (serial, reason) = (connection.receive_matching(select_serial).await, RefusalReason::Closed);
    connection.send_message(CoordinatorMessage::Refused { serial, reason, retry_after: Duration::ZERO }).await;
    let result = request.wait_for_acceptance().await;
    assert!(matches!(result, Err(RequestError::Refused { reason: RefusalReason::Closed, .. })), "{result:?}");
}

/// journal/bugs/resumed-app-waits-for-dead-connections.md
#[tokio::test]
async fn app_without_notice_replaces_a_silent_connection_despite_its_backlog() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, replica, mut connection) = start_phone(directory.path()).await;
    connection.send_message(CoordinatorMessage::Probe).await;
    // This suspends the runtime's only thread.
    std::thread::sleep(Duration::from_millis(3100));
    check_decision_on_new_connection(&phone, &replica).await;
}

#[tokio::test]
async fn answer_to_an_earlier_echo_does_not_keep_a_silent_connection() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, replica, mut connection) = start_phone(directory.path()).await;
    phone.set_suspended(false);
    let id = connection.receive_echo().await;
    phone.set_suspended(true);
    connection.send_message(CoordinatorMessage::EchoReply { id }).await;
    phone.set_suspended(false);
    check_decision_on_new_connection(&phone, &replica).await;
}

#[tokio::test]
async fn late_answer_keeps_the_connection_and_ends_the_replacement() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, replica, mut connection) = start_phone(directory.path()).await;
    phone.set_suspended(false);
    let id = connection.receive_echo().await;
    let (mut replacement, _) = timeout(TIMEOUT, replica.listener.accept()).await.unwrap().unwrap();
    connection.send_message(CoordinatorMessage::EchoReply { id }).await;
    let mut sink = tokio::io::sink();
    // The handshake's own timeout is 10 s.
    let closure = timeout(Duration::from_secs(8), tokio::io::copy(&mut replacement, &mut sink)).await;
    assert!(closure.is_ok(), "the phone has kept the second connection");
    let _request = phone.request_clip("goal");
    connection.receive_matching(|message| matches!(message, PhoneMessage::Request { .. }).then_some(())).await;
}

/// The backoff doubles after each short connection, so these would take minutes.
#[tokio::test]
async fn resumption_ends_the_backoff_after_a_closed_connection() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, replica, mut connection) = start_phone(directory.path()).await;
    let reconnect_repeatedly = async {
        for index in 0..20 {
            if index % 2 == 0 {
                phone.set_suspended(false);
                connection.receive_echo().await;
            }
            drop(connection);
            if index % 2 == 1 {
                phone.watch_status().wait_for(|status| status.connected_replica_count == 0).await.unwrap();
                phone.set_suspended(false);
            }
            connection = replica.accept_connection().await;
            connection.receive_matching(|message| matches!(message, PhoneMessage::Status(_)).then_some(())).await;
        }
    };
    timeout(TIMEOUT, reconnect_repeatedly).await.expect("the phone has waited for its backoff");
}

/// `reconnect_after` exceeds [`TIMEOUT`].
async fn disconnect_phone(phone: &Phone, mut connection: Connection) {
    connection.send_message(CoordinatorMessage::Disconnect { reconnect_after: Duration::from_secs(600) }).await;
    phone.watch_status().wait_for(|status| status.connected_replica_count == 0).await.unwrap();
}

#[tokio::test]
async fn disconnected_phone_connects_again_for_a_request() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, replica, connection) = start_phone(directory.path()).await;
    disconnect_phone(&phone, connection).await;
    check_decision_on_new_connection(&phone, &replica).await;
}

#[tokio::test]
async fn disconnected_phone_stays_away_until_its_resumption() {
    let directory = tempfile::tempdir().unwrap();
    let (phone, replica, mut connection) = start_phone(directory.path()).await;
    phone.set_suspended(true);
    connection.receive_matching(|message| matches!(message, PhoneMessage::SetSuspended { .. }).then_some(())).await;
    disconnect_phone(&phone, connection).await;
    // After any other end of a connection, the phone waits at most 1.2 s.
    assert!(timeout(Duration::from_secs(2), replica.listener.accept()).await.is_err());
    phone.set_suspended(false);
    replica.accept_connection().await;
}
