//! Connections to the coordinator replicas and to the origins.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use xorcast_config::Address;
use xorcast_net::{Backoff, ConnectError, DatagramClient, MessageReader, ReceiveError, Token, get_timestamp};
use xorcast_origin_client::{FetchClient, FetchEvent};
use xorcast_phone_core::{LIVENESS_ECHO_ID, OriginIndex, RoutedMessage, SessionMessage, route_message};
use xorcast_proto::timing::HANDSHAKE_ROUND_TRIPS;
use xorcast_proto::{ConfigUpdate, CoordinatorMessage, OriginRequest, ReplicaIndex};

use super::configuration::Credentials;
use super::delivery::EXPIRY;
use super::replica_sender::ReplicaSender;
use super::resumption::{ConnectionTester, REPLACEMENT_DELAY};

/// Limit on a received message, and on the unsent bytes of one connection.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
const RECONNECT_DELAYS: RangeInclusive<Duration> = Duration::from_millis(400)..=Duration::from_secs(20);

impl super::Driver {
    /// Runs a link for each replica, also for those that a later configuration adds.
    pub(super) async fn run_replica_links(self: Arc<Self>) {
        let (mut updates, mut links) = (self.credentials.subscribe(), JoinSet::new());
        for replica in (0..=u8::MAX).map(ReplicaIndex) {
            drop(updates.wait_for(|latest| latest.cluster.coordinators.len() > replica.0.into()).await);
            links.spawn(self.clone().run_replica_link(replica));
        }
    }

    /// Keeps a connection to `replica` while the phone needs it.
    async fn run_replica_link(self: Arc<Self>, replica: ReplicaIndex) {
        let get_address =
            |credentials: &Credentials| credentials.cluster.coordinators[usize::from(replica.0)].phone_address.clone();
        let mut updates = self.credentials.subscribe();
        loop {
            self.wait_for_selection(replica, true).await;
            let (mut network_changes, address) =
                (self.network_changes.subscribe(), get_address(&self.get_credentials()));
            let wait_until_moved = async { drop(updates.wait_for(|latest| get_address(latest) != address).await) };
            tokio::select! {
                () = wait_until_moved => self.set_replica_sender(replica, None),
                _ = network_changes.changed() => self.set_replica_sender(replica, None),
                () = self.maintain_replica_connection(replica, &address) => {}
                () = self.wait_until_unneeded(replica) => self.set_replica_sender(replica, None),
            }
            self.set_replica_unreachable(replica, false);
        }
    }

    fn apply_config_update(&self, replica: ReplicaIndex, update: ConfigUpdate) {
        if let Err(error) = self.handle_config_update(update) {
            tracing::warn!(%replica, %error, "ignoring a replica's configuration");
        }
    }

    async fn maintain_replica_connection(self: &Arc<Self>, replica: ReplicaIndex, address: &Address) {
        let (mut backoff, mut was_connected) = (Backoff::new(get_timestamp(), RECONNECT_DELAYS), false);
        let (mut resumptions, mut replacement) = (self.resumptions.subscribe(), None);
        let connect = || async {
            let credentials = self.get_credentials();
            let needs_grace = self.needs_grace();
            let connector = credentials.replica_connector.clone().with_grace(needs_grace);
            let result = connector.connect(address, MAX_MESSAGE_BYTES).await;
            if needs_grace && matches!(result, Err(ConnectError::Rejected(EXPIRY))) {
                self.record_grace_refusal();
            }
            let mut needs_echo = false;
            if let Some(path) = result.as_ref().ok().and_then(|(reader, _)| reader.get_path()) {
                let round_trip = path.started_at.elapsed() / HANDSHAKE_ROUND_TRIPS;
                needs_echo =
                    self.update_delivery(|delivery, now, outputs| delivery.record_handshake(now, round_trip, outputs));
            }
            (result, credentials, needs_echo)
        };
        let connect_replacement = || async {
            Some(connect().await).filter(|(result, ..)| matches!(result, Ok(_) | Err(ConnectError::Rejected(_))))
        };
        loop {
            let (mut retries, mut is_unreachable) = (self.connection_retries.subscribe(), false);
            let mut grace_demands = self.catalog.watch_grace_demands();
            let (result, credentials, needs_echo) = match replacement.take() {
                Some(attempt) => attempt,
                None => {
                    resumptions.mark_unchanged();
                    connect().await
                }
            };
            self.set_replica_unreachable(replica, result.is_err());
            match result {
                Ok((reader, writer)) => {
                    let connected_at = get_timestamp();
                    backoff.record_connection(connected_at);
                    // The phone can have been offline at its start, and each network has its own name servers.
                    self.dialer.prefetch_names();
                    let sender = writer.spawn_sender(MAX_MESSAGE_BYTES);
                    let datagrams = Arc::new(DatagramClient::new(self.get_credentials().cluster.get_emulated_rtt()));
                    let replica_sender = ReplicaSender {
                        replica,
                        stream: sender.clone(),
                        datagrams: datagrams.clone(),
                        liveness: self.liveness.clone(),
                    };
                    self.liveness.lock().set_connected(replica, true);
                    if needs_echo {
                        replica_sender.send_echo();
                    }
                    self.set_replica_sender(replica, Some(replica_sender));
                    // The outage that has ended the previous connection can have ended the others too.
                    if std::mem::replace(&mut was_connected, true) {
                        self.probe_connections(
                            self.list_connected_replicas().into_iter().filter(|&other| other != replica),
                        );
                    }
                    // With its own task, an order does not poll this one's many futures. Dropping the set ends it.
                    let (mut tasks, driver, client) = (JoinSet::new(), self.clone(), datagrams.clone());
                    if let Some(address) = reader.get_path().and_then(|path| path.datagram_address.clone()) {
                        tasks.spawn(async move {
                            client.run(&address, |message| driver.pass_message_to_delivery(replica, message)).await
                        });
                    }
                    let tester = ConnectionTester::default();
                    let result = tokio::select! {
                        result = self.receive_replica_messages(replica, &credentials.token, reader, &datagrams, &tester) => result,
                        () = sender.wait_until_closed() => Err(ReceiveError::Closed),
                        () = self.wait_for_end_of_grace(replica) => Err(ReceiveError::Closed),
                        attempt = tester.wait_for_replacement(&mut resumptions, &sender, connect_replacement) => {
                            replacement = Some(attempt);
                            self.silent_failures.notify_one();
                            Err(std::io::Error::from(std::io::ErrorKind::TimedOut).into())
                        }
                    };
                    tracing::debug!(%replica, ?result, "the connection to a replica has ended");
                    sender.close();
                    drop(tasks);
                    self.set_replica_sender(replica, None);
                    if let Ok(reconnect_after) = result {
                        if !tester.has_unanswered_echo() {
                            // No demand shortens the interval between two connections below the shortest backoff.
                            let min_delay = RECONNECT_DELAYS.start().saturating_sub(get_timestamp() - connected_at);
                            let deferral = self.defer_connection(reconnect_after, &mut resumptions);
                            tokio::join!(deferral, tokio::time::sleep(min_delay));
                        }
                        (backoff, was_connected) = (Backoff::new(get_timestamp(), RECONNECT_DELAYS), false);
                        continue;
                    }
                    self.connection_retries.send_replace(());
                    self.connection_demands.send_replace(());
                    // Without the planner, the standbys must announce changes.
                    if self.update_delivery(|delivery, _, _| {
                        delivery.get_epoch().is_some_and(|epoch| epoch.replica == replica)
                    }) {
                        self.probe_connections(self.list_connected_replicas());
                    }
                    if tester.has_unanswered_echo() || replacement.is_some() {
                        continue;
                    }
                }
                Err(ConnectError::Rejected(rejection)) => self.handle_rejection(replica, &credentials.token, rejection),
                Err(error) => {
                    self.record_connection_error(replica, &error);
                    is_unreachable = true;
                }
            }
            // Only a resumption ends the delay after a connection, or two devices with one token would never back off.
            tokio::select! {
                () = tokio::time::sleep(backoff.draw_delay(get_timestamp())) => {}
                _ = retries.changed(), if is_unreachable => {}
                _ = resumptions.changed() => {}
                _ = grace_demands.changed() => {}
            }
        }
    }

    fn record_connection_error(&self, replica: ReplicaIndex, error: &ConnectError) {
        tracing::debug!(%replica, %error, "cannot connect to a replica");
        self.update_status(|status| {
            if status.connected_replica_count == 0 && status.connection_fault.replace(error.get_fault()).is_none() {
                tracing::warn!(%replica, %error, "no replica is connected");
            }
        });
    }

    fn set_replica_sender(&self, replica: ReplicaIndex, sender: Option<ReplicaSender>) {
        let is_connected = sender.is_some();
        if !is_connected {
            self.liveness.lock().set_connected(replica, false);
        }
        self.catalog.set_replica_sender(replica, sender.as_ref().map(|sender| sender.stream.clone()));
        self.set_grace_connection(replica, false);
        if is_connected {
            self.catalog.set_grace_refused(false);
        }
        let mut state = self.delivery.lock();
        state.replicas.remove(&replica);
        state.revoking_replicas.remove(&replica);
        state.replicas.extend(sender.map(|sender| (replica, sender)));
        drop(state);
        self.update_delivery(|delivery, now, outputs| match is_connected {
            true => delivery.handle_replica_connected(now, replica, outputs),
            false => delivery.handle_replica_disconnected(replica),
        });
        self.update_placement(|placement, _| placement.set_replica_connected(replica, is_connected));
        let state = self.delivery.lock();
        let connected_replica_count = self.count_connected_replicas(&state);
        let rejection = state.find_revocation().or(self.find_expiry());
        self.update_status(|status| {
            status.connection_fault = None;
            (status.connected_replica_count, status.rejection) = (connected_replica_count, rejection)
        });
    }

    /// Returns the `reconnect_after` of a `Disconnect`.
    async fn receive_replica_messages(
        &self,
        replica: ReplicaIndex,
        token: &Token,
        mut reader: MessageReader,
        datagrams: &DatagramClient,
        tester: &ConnectionTester,
    ) -> Result<Duration, ReceiveError> {
        loop {
            let message = match reader.take_buffered().transpose() {
                Some(message) => message,
                None => match reader.read_bytes().await {
                    Ok(()) => {
                        tester.record_bytes();
                        self.liveness.lock().record_received_bytes(replica);
                        continue;
                    }
                    Err(error) => Err(error),
                },
            };
            let get_machine = || MutexGuard::map(self.delivery.lock(), |state| &mut state.machine);
            match route_message(replica, message?, get_machine) {
                RoutedMessage::Session(message) => match message {
                    SessionMessage::Disconnect { reconnect_after } => return Ok(reconnect_after),
                    SessionMessage::Proof { range, digest } => self.proofs.record_answer(&range, digest),
                    SessionMessage::Rehearse(invitation) => self.handle_invitation(replica, invitation),
                    SessionMessage::EchoReply { id: LIVENESS_ECHO_ID } => {
                        let round_trip = self.liveness.lock().finish_echo(get_timestamp(), replica);
                        if let Some(sample) = round_trip {
                            self.update_delivery(|delivery, now, outputs| delivery.record_echo(now, sample, outputs));
                        }
                    }
                    SessionMessage::EchoReply { id } => tester.record_answer(id),
                    SessionMessage::Catalog(message) => self.catalog.handle_message(replica, *message),
                    SessionMessage::TokenExpired => {
                        let has_later_token = self.handle_token_expiry(replica, token);
                        if has_later_token {
                            return Err(ReceiveError::Closed);
                        }
                    }
                    SessionMessage::DatagramKey(key) => datagrams.set_key(&key),
                    SessionMessage::ConfigChanged(update) => self.apply_config_update(replica, *update),
                },
                RoutedMessage::Placement(message) => {
                    self.update_placement(|placement, now| placement.handle_message(now, replica, message));
                }
                RoutedMessage::Delivery(message) => {
                    if message.selects_transport() {
                        datagrams.close_path();
                    }
                    self.pass_message_to_delivery(replica, message);
                }
                RoutedMessage::Stale => {}
            }
        }
    }

    pub(super) fn pass_message_to_delivery(&self, replica: ReplicaIndex, message: CoordinatorMessage) {
        let Some(message) = self.queue_order(replica, message) else { return };
        if let CoordinatorMessage::CheckConnection { replica: doubted_replica } = message {
            self.liveness.lock().expect_reply(doubted_replica);
            self.connection_retries.send_replace(());
        }
        self.update_delivery(|delivery, now, outputs| {
            delivery.handle_coordinator_message(now, replica, message, outputs)
        });
    }

    pub(super) async fn run_route_monitor(self: Arc<Self>) {
        let handle_change = || {
            self.dialer.reset_preference();
            self.network_changes.send_replace(());
        };
        let mut updates = self.credentials.subscribe();
        loop {
            let address =
                self.dialer.get_probe_address(&updates.borrow_and_update().cluster.coordinators[0].phone_address);
            let has_other_address = |latest: &Arc<Credentials>| {
                self.dialer.get_probe_address(&latest.cluster.coordinators[0].phone_address) != address
            };
            let watch_route = async {
                xorcast_net::watch_route(&address, handle_change).await;
                std::future::pending().await
            };
            tokio::select! {
                () = watch_route => {}
                _ = updates.wait_for(has_other_address) => {}
            }
        }
    }

    pub(super) async fn run_fetches(
        self: Arc<Self>,
        mut client: FetchClient,
        mut requests: mpsc::UnboundedReceiver<(OriginIndex, OriginRequest)>,
    ) {
        let (mut network_changes, mut updates) = (self.network_changes.subscribe(), self.credentials.subscribe());
        updates.mark_changed();
        // The time of each connected origin's latest response.
        let mut response_times = BTreeMap::new();
        loop {
            tokio::select! {
                biased;
                Ok(()) = updates.changed() => {
                    let Credentials { cluster, token, .. } = &*self.get_credentials();
                    client.update_config(cluster, token.clone()).expect("the credentials have a connector, so they are valid");
                }
                Ok(()) = network_changes.changed() => client.close_connections(),
                () = self.silent_failures.notified() => {
                    let silent = response_times.iter().filter(|&(_, &time)| get_timestamp() - time >= REPLACEMENT_DELAY);
                    silent.for_each(|(&origin_index, _)| client.close_connection(origin_index));
                }
                Some((origin_index, request)) = requests.recv() => client.send_request(origin_index, request),
                event = client.receive_event() => self.update_delivery(|delivery, now, outputs| match event {
                    FetchEvent::Response { origin_index, response } => {
                        // The network can have returned, and only a planner can reschedule the overdue requests.
                        if response_times.insert(origin_index, now).is_none() {
                            self.connection_retries.send_replace(());
                        }
                        if let Some((byte_count, duration)) = client.take_transfer_totals() {
                            delivery.record_transfer(now, byte_count, duration, outputs);
                        }
                        delivery.handle_origin_response(now, origin_index, response, outputs);
                    }
                    FetchEvent::Disconnected { origin_index } => {
                        response_times.remove(&origin_index);
                        delivery.handle_origin_disconnected(now, origin_index, outputs);
                    }
                }),
            }
        }
    }
}
