//! The phones' connections.
//!
//! A phone has one connection to this replica; a new one closes the old. Sending never waits: a phone that does not
//! read is disconnected when its queue is full. A phone that sends too fast is read more slowly.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use xorcast_control::{Output, ReplicaInput, Session, SessionActivity, SessionId};
use xorcast_net::{
    AcceptPolicy, Acceptor, Claims, DatagramPath, MessageReader, MessageSender, MessageWriter, ReceiveError,
    accept_client, get_timestamp,
};
use xorcast_proto::timing::TOKEN_GRACE_PERIOD;
use xorcast_proto::{Capability, CoordinatorMessage, PhoneId, PhoneMessage};

use crate::attendance::{record_attendance, record_revoked_phone};
use crate::catalog_feed::CatalogFeed;
use crate::context::Context;
use crate::expired_tokens::{is_message_permitted, reject_message};
use crate::input_lag::measure_input_lag;
use crate::phone_table::{Connection, SessionState, Transport};
use crate::phone_updates::{push_configs, send_config};
use crate::proofs::ProofService;
use crate::session_review::{check_expiry, has_expired, review_sessions};

/// Limit on a phone's message. The largest is a placement report of the whole catalog.
const MAX_MESSAGE_BYTES: usize = 512 << 10;
/// Limit on the unsent messages of one phone.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// Limit on the unhandled datagrams of one phone.
const MAX_QUEUED_DATAGRAMS: usize = 16;
/// Limit on the sum of [`get_message_cost`] over one second.
const MAX_COST_PER_SECOND: usize = 2000;
/// A connection is closed when its data has been unacknowledged for this long. TCP's backoff would otherwise stall it
/// for up to two minutes after a partition, while the replica counts on the phone.
const USER_TIMEOUT: Duration = Duration::from_secs(12);

/// They answer requests without a state machine.
struct Services {
    catalog: Arc<CatalogFeed>,
    proofs: Arc<ProofService>,
}

/// Accepts phones once the replica is ready; until then they wait in the listen backlog.
/// Handshakes run on `handshake_runtime`, so that a burst of them does not delay orders and opt-outs.
pub async fn serve_phones(
    context: Arc<Context>,
    listener: TcpListener,
    acceptor: Acceptor,
    handshake_runtime: Handle,
) -> Infallible {
    context.health.wait_until_ready().await;
    context.venue.wait_for_restore_confirmation().await;
    handshake_runtime.spawn(context.bind_task(async |context| {
        review_sessions(&context.health, &context.configs, &context.venue, &context.phones, &context.metrics).await
    }));
    tokio::spawn(context.bind_task(async |context| measure_input_lag(&context.health, &context.input_lag).await));
    tokio::spawn(context.bind_task(async |context| {
        push_configs(&context.health, &context.configs, &context.venue, &context.phones, &context.secrets).await
    }));
    handshake_runtime.spawn(record_attendance(context.clone()));
    if let (Ok(address), context) = (listener.local_addr(), context.clone()) {
        tokio::spawn(async move {
            let forward = |connection: &_, message| forward_datagram(&context, connection, message);
            context.phones.receive_datagrams(address, forward).await
        });
    }
    let catalog = Arc::new(CatalogFeed::new(&context.venue));
    let (feed, feed_context) = (catalog.clone(), context.clone());
    tokio::spawn(async move { feed.announce_changes(&feed_context).await });
    let (proofs, mut session): (Arc<ProofService>, SessionId) = Default::default();
    loop {
        let (stream, _) = accept_client(&listener, AcceptPolicy::PHONES).await;
        // An origin that returns late can show a loss of writes at any time.
        context.venue.wait_for_restore_confirmation().await;
        stream.set_user_timeout(USER_TIMEOUT);
        session += 1;
        let clock_lead = context.health.clock_state.borrow().get_possible_lead();
        let acceptor = acceptor.clone().with_clock_lead(clock_lead + TOKEN_GRACE_PERIOD);
        let (context, phone_runtime) = (context.clone(), Handle::current());
        let services = Services { catalog: catalog.clone(), proofs: proofs.clone() };
        handshake_runtime.spawn(async move {
            let authorize = |claims, needs_grace| {
                let has_grace = needs_grace && has_expired(&context.health, &claims);
                check_expiry(&context.health, &context.venue, &claims, has_grace)?;
                context.check_revocation(&claims).inspect_err(|_| record_revoked_phone(&context, claims))?;
                Ok((claims.require_phone()?, claims, has_grace))
            };
            match acceptor.accept_with_grace(stream, MAX_MESSAGE_BYTES, authorize).await {
                Ok((identity, reader, writer)) => {
                    phone_runtime.spawn(serve_connection(context, services, identity, session, reader, writer));
                }
                Err(error) => {
                    context.metrics.failed_handshake_count.inc();
                    tracing::debug!(%error, "a phone's handshake failed");
                }
            }
        });
    }
}

async fn serve_connection(
    context: Arc<Context>,
    services: Services,
    (phone, claims, has_grace): (PhoneId, Claims, bool),
    session_id: SessionId,
    reader: MessageReader,
    writer: MessageWriter,
) {
    let sender = writer.spawn_sender(MAX_QUEUED_BYTES);
    let ((path, key), mut outputs) = (DatagramPath::generate(), Vec::new());
    let router = Session::open(&context.configs.initial.venue, phone, session_id, &mut outputs);
    let session = Arc::new(Mutex::new(SessionState { router, activity: SessionActivity::new(get_timestamp()) }));
    let (path, channel_id) = (Arc::new(path), key.channel_id);
    let connection = Connection {
        session: session_id,
        claims,
        has_grace,
        sender: sender.clone(),
        channel_id,
        path: path.clone(),
        state: session.clone(),
        datagram_permits: Arc::new(Semaphore::new(MAX_QUEUED_DATAGRAMS)),
    };
    if !context.phones.insert_connection(phone, connection) {
        return;
    }
    let _version_count = context.metrics.phone_versions.add_connection(reader.get_peer_protocol().release);
    if has_grace {
        sender.send(&CoordinatorMessage::TokenExpired);
    }
    if reader.get_peer_protocol().capabilities.contains(Capability::Datagrams) {
        sender.send(&CoordinatorMessage::DatagramKey(key));
    }
    send_config(&context.health, &context.venue, &context.secrets, &context.configs.get_latest(), claims, &sender);
    context.deliver_session_outputs(&mut outputs).await;
    sender.send(&services.catalog.build_summary_message());
    let result = forward_messages(&context, &services, (phone, &claims), &session, (reader, &sender), &path).await;
    // `Ok` means that the sender has closed, which a timeout in a write also causes.
    if !session.lock().activity.is_disconnected()
        && result.as_ref().err().is_none_or(|error| matches!(error.downcast_ref(), Some(ReceiveError::Io(_))))
    {
        outputs.push(Output::Replica(ReplicaInput::ConnectionLost { phone, session: session_id }));
    }
    if let Err(error) = result {
        tracing::debug!(%phone, %error, "closing a phone's connection");
    }
    sender.close();
    context.phones.remove_connection(phone, session_id);
    session.lock().router.clone().close(&mut outputs);
    context.deliver_session_outputs(&mut outputs).await;
}

async fn forward_messages(
    context: &Arc<Context>,
    services: &Services,
    (phone, claims): (PhoneId, &Claims),
    session: &Mutex<SessionState>,
    (mut reader, sender): (MessageReader, &MessageSender),
    path: &DatagramPath,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let mut outputs = Vec::new();
    let mut closure = std::pin::pin!(sender.wait_until_closed());
    loop {
        let window_end = Instant::now() + Duration::from_secs(1);
        let mut window_cost = 0;
        while window_cost < MAX_COST_PER_SECOND {
            let message: PhoneMessage = tokio::select! {
                biased;
                () = &mut closure => return Ok(()),
                message = reader.receive() => message?,
            };
            // The phone repeats a request on its next connection. Accepted here, it would lose its capacity.
            if !session.lock().record_message(&message) && matches!(message, PhoneMessage::Request { .. }) {
                continue;
            }
            if message.tolerates_loss() {
                path.close_path();
            }
            context.metrics.received_traffic.record_message(&message, Transport::Stream);
            window_cost += get_message_cost(&message);
            match message {
                _ if has_expired(&context.health, claims) && !is_message_permitted(context, phone, &message) => {
                    reject_message(&message, sender)
                }
                PhoneMessage::Catalog(request) => services.catalog.answer_request(context, request, sender),
                PhoneMessage::RequestProof { range, is_urgent } => {
                    services.proofs.answer_request(context, (range, is_urgent), sender)
                }
                PhoneMessage::Rehearsal(report) => context.monitor.rehearsal.record_report(phone, report),
                PhoneMessage::Echo { id } => {
                    let reply = CoordinatorMessage::EchoReply { id };
                    context.metrics.sent_traffic.record_message(&reply, Transport::Stream);
                    sender.send(&reply);
                }
                message => session.lock().router.handle_message(message, &mut outputs)?,
            }
            context.deliver_session_outputs(&mut outputs).await;
        }
        tokio::time::sleep_until(window_end).await;
    }
}

/// Passes `message` to its cell directly, so that it waits for no earlier message of the connection.
pub fn forward_datagram(context: &Context, connection: &Connection, message: PhoneMessage) {
    context.metrics.received_traffic.record_message(&message, Transport::Datagram);
    let (mut outputs, mut session) = (Vec::new(), connection.state.lock());
    session.record_message(&message);
    if let Ok(permit) = connection.datagram_permits.clone().try_acquire_owned()
        && session.router.handle_message(message, &mut outputs).is_ok()
        && let Some(Output::Cell { cell, input }) = outputs.pop()
    {
        context.cells[cell.0 as usize].mailbox.send_with_permit(input, Some(permit));
    }
}

/// Returns the approximate work that `message` causes, relative to a progress report.
fn get_message_cost(message: &PhoneMessage) -> usize {
    match message {
        PhoneMessage::Enrol { .. } | PhoneMessage::RefreshAssignment { .. } => 20,
        PhoneMessage::Status(_) | PhoneMessage::Resume { .. } | PhoneMessage::ReportSenders { .. } => 10,
        PhoneMessage::Catalog(_) => 4,
        PhoneMessage::RequestProof { range, .. } => 10 + range.positions.end as usize / 32,
        _ => 1,
    }
}
