//! The parent process's end of the console.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;
use xorcast_proto::{CellId, Hash, Rendition, SourceBytes};

use super::reader::ClipReader;
use crate::messages::{Command, Event, RequestTag, encode_line};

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
    pub rendition: Rendition,
    pub sources: SourceBytes,
    /// The client's own hash of the received bytes.
    pub hash: Hash,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ClientEvent {
    /// Any event except `Readable` and `Completed`. The latter becomes `Failed` if the clip cannot be read.
    Phone(Event),
    /// The client has read the first `stream_bytes` bytes in playback order.
    Readable {
        tag: RequestTag,
        stream_bytes: u64,
        /// The length and the client's own hash of the file's prefix that it has read.
        prefix: (u64, Hash),
    },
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
                stdin.write_all(&encode_line(&command)).await?;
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
    let (mut lines, mut readers) = (BufReader::new(stdout).lines(), BTreeMap::new());
    while let Ok(Some(line)) = lines.next_line().await {
        let event = serde_json::from_str(&line)
            .unwrap_or_else(|error| Event::Error { message: format!("malformed event line: {error}") });
        match event {
            Event::Accepted { tag, size_bytes, ref url, .. } => {
                let (sender, events) = mpsc::unbounded_channel();
                let task =
                    tokio::spawn(read_clip(ClipReader::new(url.clone(), size_bytes), events, handle_event.clone()));
                readers.insert(tag, (sender, task));
            }
            Event::Readable { tag, .. } => {
                _ = readers.get(&tag).map(|(sender, _)| sender.send(event));
                continue;
            }
            Event::Completed { tag, .. } => {
                _ = readers.remove(&tag).map(|(sender, _)| sender.send(event));
                continue;
            }
            Event::Cancelled { tag, .. } | Event::Failed { tag, .. } | Event::NotPlayableOffline { tag, .. } => {
                _ = readers.remove(&tag).map(|(_, task)| task.abort())
            }
            _ => {}
        }
        handle_event(ClientEvent::Phone(event));
    }
    handle_event(ClientEvent::Exited);
}

/// Handles the `Readable` and `Completed` events of one request.
async fn read_clip(
    mut reader: ClipReader,
    mut events: mpsc::UnboundedReceiver<Event>,
    handle_event: Arc<impl Fn(ClientEvent)>,
) {
    // A read fails when its request is ending, so the terminal event decides what the error means.
    let mut read_result = Ok(());
    while let Some(event) = events.recv().await {
        match event {
            Event::Readable { tag, stream_bytes, ranges, .. } if read_result.is_ok() => {
                read_result = reader.read_ranges(&ranges).await;
                if read_result.is_ok() {
                    handle_event(ClientEvent::Readable { tag, stream_bytes, prefix: reader.hash_prefix() });
                }
            }
            Event::Completed { tag, version, rendition, sources, .. } => {
                return handle_event(
                    match async {
                        read_result?;
                        reader.read_remainder().await
                    }
                    .await
                    {
                        Ok(hash) => ClientEvent::Received(ReceivedClip { tag, version, rendition, sources, hash }),
                        Err(error) => ClientEvent::Phone(Event::Failed {
                            tag,
                            message: format!("cannot read from the gateway: {error}"),
                        }),
                    },
                );
            }
            _ => {}
        }
    }
}
