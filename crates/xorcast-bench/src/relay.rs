//! Child processes that own the phones' sockets. One process could not open the files of 20 cells.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream as StdUnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use minicbor::{Decode, Encode};
use rustc_hash::FxHashMap;
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::mpsc;
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_net::{ConfigFile, Connector, DatagramClient, MessageSender, split_stream};
use xorcast_proto::{CoordinatorMessage, PhoneMessage, ReplicaIndex, Timestamp};

const MAX_MESSAGE_BYTES: usize = 16 << 20;
const MAX_QUEUED_BYTES: usize = 1 << 30;
/// A phone has at most two connections and two UDP sockets.
const PHONES_PER_RELAY: usize = 4500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct ConnectionId {
    /// Index into the workload's phones.
    #[n(0)]
    pub phone_index: usize,
    #[n(1)]
    pub is_standby: bool,
    /// Counts the attempts of this phone and role.
    #[n(2)]
    pub serial: u32,
}

#[derive(Encode, Decode)]
pub enum RelayCommand {
    /// Has the token.
    #[n(0)]
    Connect(#[n(0)] String),
    #[n(1)]
    Send(#[n(0)] PhoneMessage),
    #[n(2)]
    Close,
    /// Measures the relay's delay.
    #[n(3)]
    Ping(#[n(0)] Timestamp),
}

#[derive(Encode, Decode)]
pub enum RelayEvent {
    #[n(0)]
    Connected,
    #[n(1)]
    Message(#[n(0)] CoordinatorMessage),
    #[n(2)]
    Datagram(#[n(0)] CoordinatorMessage),
    #[n(3)]
    Closed,
    /// The attempt to connect has failed with this error.
    #[n(4)]
    Failed(#[n(0)] String),
    #[n(5)]
    Pong(#[n(0)] Timestamp),
}

/// Dropping it kills the processes.
pub struct RelayPool {
    senders: Vec<MessageSender>,
    events: Arc<Mutex<Vec<(ConnectionId, RelayEvent)>>>,
    _processes: Vec<Child>,
}

impl RelayPool {
    /// All connections go to `replica`.
    pub fn start(config_path: &Path, replica: ReplicaIndex, phone_count: usize) -> Result<Self> {
        let mut pool = Self { senders: Vec::new(), events: Arc::default(), _processes: Vec::new() };
        for _ in 0..phone_count.div_ceil(PHONES_PER_RELAY) {
            let (stream, child_stream) = StdUnixStream::pair()?;
            let mut command = Command::new(std::env::current_exe()?);
            command.arg("relay").arg(config_path).arg(replica.0.to_string());
            pool._processes.push(command.stdin(OwnedFd::from(child_stream)).kill_on_drop(true).spawn()?);
            stream.set_nonblocking(true)?;
            let (mut reader, writer) = split_stream(UnixStream::from_std(stream)?, MAX_MESSAGE_BYTES);
            pool.senders.push(writer.spawn_sender(MAX_QUEUED_BYTES));
            let events = pool.events.clone();
            tokio::spawn(async move {
                while let Ok(event) = reader.receive().await {
                    events.lock().expect("no holder of the events panics").push(event);
                }
            });
        }
        Ok(pool)
    }

    pub fn count_relays(&self) -> usize {
        self.senders.len()
    }

    /// The command waits for [`Self::flush_commands`].
    pub fn queue_command(&self, id: ConnectionId, command: RelayCommand) {
        self.senders[id.phone_index % self.senders.len()].defer_message(&(id, command));
    }

    pub fn flush_commands(&self) -> Result<()> {
        self.senders.iter().all(MessageSender::flush).then_some(()).context("a relay process has exited")
    }

    pub fn take_events(&self) -> Vec<(ConnectionId, RelayEvent)> {
        std::mem::take(&mut self.events.lock().expect("no holder of the events panics"))
    }
}

/// Runs until the parent closes the socket on standard input.
pub async fn run_relay(config_path: &Path, replica: usize) -> Result<()> {
    xorcast_net::raise_file_limit();
    let config = Arc::new(ClusterConfig { emulate_control_rtt: false, ..ClusterConfig::load(config_path)? });
    let stream = StdUnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    stream.set_nonblocking(true)?;
    let (mut reader, writer) = split_stream(UnixStream::from_std(stream)?, MAX_MESSAGE_BYTES);
    let events = writer.spawn_sender(MAX_QUEUED_BYTES);
    let mut connections = FxHashMap::default();
    while let Ok((id, command)) = reader.receive::<(ConnectionId, RelayCommand)>().await {
        match command {
            RelayCommand::Connect(token) => {
                let (sender, messages) = mpsc::unbounded_channel();
                connections.insert(id, sender);
                let (config, events) = (config.clone(), events.clone());
                tokio::spawn(async move {
                    let send_event = |event| _ = events.send(&(id, event));
                    send_event(match run_connection(&config, replica, &token, messages, send_event).await {
                        Ok(()) => RelayEvent::Closed,
                        Err(error) => RelayEvent::Failed(format!("{error:#}")),
                    });
                });
            }
            RelayCommand::Send(message) => _ = connections.get(&id).map(|sender| sender.send(message).is_ok()),
            RelayCommand::Close => _ = connections.remove(&id),
            RelayCommand::Ping(sent_at) => _ = events.send(&(id, RelayEvent::Pong(sent_at))),
        }
    }
    Ok(())
}

/// Selects the transport of each message as the phone library does.
async fn run_connection(
    config: &ClusterConfig,
    replica: usize,
    token: &str,
    mut messages: mpsc::UnboundedReceiver<PhoneMessage>,
    send_event: impl Fn(RelayEvent),
) -> Result<()> {
    let address = &config.coordinators[replica].phone_address;
    let connector = Connector::for_phone(config, ServerRole::Coordinator, token.into())?;
    let (mut reader, writer) = connector.connect(address, MAX_MESSAGE_BYTES).await?;
    send_event(RelayEvent::Connected);
    let (sender, datagrams) = (writer.spawn_sender(MAX_MESSAGE_BYTES), DatagramClient::new(Default::default()));
    let send_messages = async {
        while let Some(message) = messages.recv().await {
            if !(message.tolerates_loss() && datagrams.send_message(&message)) {
                sender.send(&message);
            }
        }
    };
    let receive_messages = async {
        while let Ok(message) = reader.receive::<CoordinatorMessage>().await {
            if let CoordinatorMessage::DatagramKey(key) = &message {
                datagrams.set_key(key);
            }
            if message.selects_transport() {
                datagrams.close_path();
            }
            send_event(RelayEvent::Message(message));
        }
    };
    tokio::select! {
        () = send_messages => {}
        () = receive_messages => {}
        _ = datagrams.run(address, |message| send_event(RelayEvent::Datagram(message))) => {}
    }
    sender.close();
    Ok(())
}
