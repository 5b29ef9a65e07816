//! The parent process's end of the console.

use std::ffi::OsString;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::{Request, StatusCode, Uri, header};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use xorcast_proto::{CellId, Hash, SourceBytes};

use super::{Command, Event, RequestTag};

/// Limit on commands that wait for a phone to read its standard input.
const MAX_QUEUED_COMMANDS: usize = 1024;

/// The options of a supervised `xorcast phone` process. Its token goes in [`super::TOKEN_VARIABLE`].
#[derive(Clone, Debug)]
pub struct ProcessOptions {
    pub config_path: PathBuf,
    pub data_directory: PathBuf,
    pub ticket_cell: CellId,
    pub quota_bytes: u64,
    /// `None` keeps the stored consent.
    pub consent: Option<bool>,
    /// The share of its assignment that the phone downloads.
    pub fill_fraction: f64,
}

impl ProcessOptions {
    /// Returns the arguments of the `xorcast` executable. The process exits when its standard input closes.
    pub fn to_arguments(&self) -> Vec<OsString> {
        let mut arguments: Vec<OsString> = vec![
            "phone".into(),
            "--supervised".into(),
            "--enable-fault-injection".into(),
            "--config".into(),
            self.config_path.clone().into(),
            "--data-directory".into(),
            self.data_directory.clone().into(),
            format!("--ticket-cell={}", self.ticket_cell).into(),
            format!("--quota-bytes={}", self.quota_bytes).into(),
            format!("--fill-fraction={}", self.fill_fraction).into(),
        ];
        arguments.extend(self.consent.map(|is_sharing| format!("--consent={is_sharing}").into()));
        arguments
    }
}

/// A clip that the client has read from the phone's gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceivedClip {
    pub tag: RequestTag,
    pub version: u32,
    pub sources: SourceBytes,
    /// The client's own hash of the received bytes.
    pub hash: Hash,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ClientEvent {
    /// Any event except `Completed`, which becomes `Received`, or `Failed` if the clip cannot be read.
    Phone(Event),
    Received(ReceivedClip),
    /// The phone's standard output has closed.
    Exited,
}

/// Sends commands to one phone process. Dropping it closes the process's standard input.
#[derive(Debug)]
pub struct ConsoleClient {
    commands: mpsc::Sender<Command>,
}

impl ConsoleClient {
    /// Spawns tasks that serve the two pipes of a phone process and pass its events to `handle_event`.
    pub fn attach(
        mut stdin: impl AsyncWrite + Send + Unpin + 'static,
        stdout: impl AsyncRead + Send + Unpin + 'static,
        handle_event: impl Fn(ClientEvent) + Send + Sync + 'static,
    ) -> Self {
        let (commands, mut queued_commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
        tokio::spawn(async move {
            while let Some(command) = queued_commands.recv().await {
                stdin.write_all(&super::messages::encode_line(&command)).await?;
            }
            io::Result::Ok(())
        });
        tokio::spawn(read_events(stdout, Arc::new(handle_event)));
        Self { commands }
    }

    /// Queues `command`. Returns `false` if the process has exited or has stopped reading.
    pub fn send_command(&self, command: Command) -> bool {
        self.commands.try_send(command).is_ok()
    }
}

async fn read_events(stdout: impl AsyncRead + Unpin, handle_event: Arc<impl Fn(ClientEvent) + Send + Sync + 'static>) {
    let mut lines = BufReader::new(stdout).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        let event = serde_json::from_str(&line)
            .unwrap_or_else(|error| Event::Error { message: format!("malformed event line: {error}") });
        let Event::Completed { tag, version, sources, url } = event else {
            handle_event(ClientEvent::Phone(event));
            continue;
        };
        let handle_event = handle_event.clone();
        tokio::spawn(async move {
            handle_event(match hash_response_body(&url).await {
                Ok(hash) => ClientEvent::Received(ReceivedClip { tag, version, sources, hash }),
                Err(error) => {
                    ClientEvent::Phone(Event::Failed { tag, message: format!("cannot read from the gateway: {error}") })
                }
            });
        });
    }
    handle_event(ClientEvent::Exited);
}

async fn hash_response_body(url: &str) -> Result<Hash, Box<dyn std::error::Error + Send + Sync>> {
    let uri: Uri = url.parse()?;
    let authority = uri.authority().ok_or("the URL has no host")?.as_str();
    let stream = TokioIo::new(TcpStream::connect(authority).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    tokio::spawn(connection);
    let request = Request::get(uri.path()).header(header::HOST, authority).body(Empty::<Bytes>::new())?;
    let mut response = sender.send_request(request).await?;
    if response.status() != StatusCode::OK {
        return Err(format!("the status is {}", response.status()).into());
    }
    let mut hasher = blake3::Hasher::new();
    while let Some(frame) = response.frame().await {
        if let Some(data) = frame?.data_ref() {
            hasher.update(data);
        }
    }
    Ok(hasher.finalize().into())
}
