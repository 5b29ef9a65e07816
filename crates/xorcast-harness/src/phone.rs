//! One phone process.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use tokio::sync::mpsc;
use xorcast_cluster::ClusterSetup;
use xorcast_net::{Scope, get_timestamp};
use xorcast_phone::console::{ClientEvent, Command, ConsoleClient, Event, ProcessOptions, TOKEN_VARIABLE};
use xorcast_proto::{CellId, PhoneId, Timestamp};

use crate::ProcessKind;
use crate::node::{open_log, read_log_tail};
use crate::process::{Process, Supervisor};

const EVENT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
pub struct PhoneOptions {
    pub id: PhoneId,
    pub ticket_cell: CellId,
    pub quota_bytes: u64,
    pub is_sharing: bool,
    /// The share of its assignment that the phone downloads.
    pub fill_fraction: f64,
}

impl PhoneOptions {
    /// Returns the options of a sharing phone in cell 0 that fills its whole cache.
    pub fn new(id: PhoneId, quota_bytes: u64) -> Self {
        Self { id, ticket_cell: CellId(0), quota_bytes, is_sharing: true, fill_fraction: 1.0 }
    }
}

/// Starts the phones of one cluster.
pub struct PhoneLauncher {
    pub(crate) executable: PathBuf,
    pub(crate) config_path: PathBuf,
    /// Shared by all phones.
    pub(crate) log_path: PathBuf,
    pub(crate) log_filter: Option<String>,
    /// The origin on this host, in a run on several hosts.
    pub(crate) fill_origin: Option<usize>,
    pub(crate) setup: Arc<ClusterSetup>,
    pub(crate) supervisor: Arc<Supervisor>,
}

impl PhoneLauncher {
    pub fn get_data_directory(&self, id: PhoneId) -> PathBuf {
        self.supervisor.get_directory().join("phones").join(id.to_string())
    }

    pub async fn start_phone(&self, options: PhoneOptions) -> Result<PhoneProcess> {
        self.start_phone_with_config(options, self.config_path.clone()).await
    }

    pub(crate) async fn start_phone_with_config(
        &self,
        options: PhoneOptions,
        config_path: PathBuf,
    ) -> Result<PhoneProcess> {
        let PhoneOptions { id, ticket_cell, quota_bytes, is_sharing, fill_fraction } = options;
        let process_options = ProcessOptions {
            config_path,
            data_directory: self.get_data_directory(id),
            ticket_cell,
            quota_bytes,
            consent: Some(is_sharing),
            fill_fraction,
        };
        let mut command = crate::priority::create_command(ProcessKind::Phone, &self.executable);
        command.args(process_options.to_arguments()).args(["--log", self.log_filter.as_deref().unwrap_or("warn")]);
        command.args(self.fill_origin.map(|index| format!("--fill-origin={index}")));
        command.env(TOKEN_VARIABLE, self.setup.issue_token(Scope::Phone(id)).as_str());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(open_log(&self.log_path)?);
        let mut process = self.supervisor.spawn_process(ProcessKind::Phone, command).await?;
        let (stdin, stdout) = process.child.stdin.take().zip(process.child.stdout.take()).context("no pipes")?;
        // Unbounded because every event is part of the record. A phone emits a few per request and placement report.
        let (sender, events) = mpsc::unbounded_channel();
        let console = ConsoleClient::attach(stdin, stdout, move |event| drop(sender.send((get_timestamp(), event))));
        Ok(PhoneProcess { id, gateway_url: None, log_path: self.log_path.clone(), process, console, events })
    }
}

/// Dropping it sends SIGKILL.
pub struct PhoneProcess {
    pub id: PhoneId,
    /// Known once the first event has been received.
    pub gateway_url: Option<String>,
    log_path: PathBuf,
    process: Process,
    console: ConsoleClient,
    events: mpsc::UnboundedReceiver<(Timestamp, ClientEvent)>,
}

impl PhoneProcess {
    pub fn send_command(&self, command: Command) {
        if !self.console.send_command(command) {
            tracing::warn!(%self.id, "the phone does not read its commands");
        }
    }

    /// Returns the next event with its arrival time, or an error if the process has exited. Cancel safe.
    pub async fn receive_event(&mut self) -> Result<(Timestamp, ClientEvent)> {
        match self.events.recv().await {
            None | Some((_, ClientEvent::Exited)) => {
                let status = self.process.child.wait().await?;
                bail!("phone {} exited unexpectedly ({status}):\n{}", self.id, read_log_tail(&self.log_path))
            }
            Some((time, event)) => {
                if let ClientEvent::Phone(Event::Ready { gateway_url }) = &event {
                    self.gateway_url = Some(gateway_url.clone());
                }
                Ok((time, event))
            }
        }
    }

    /// Discards events until `select` returns a value.
    pub async fn wait_for_event<T>(&mut self, mut select: impl FnMut(ClientEvent) -> Option<T>) -> Result<T> {
        let (id, deadline) = (self.id, tokio::time::Instant::now() + EVENT_TIMEOUT);
        loop {
            let result = tokio::time::timeout_at(deadline, self.receive_event()).await;
            let (_, event) = result.with_context(|| format!("phone {id} did not emit the expected event"))??;
            if let Some(value) = select(event) {
                return Ok(value);
            }
        }
    }

    /// Waits until the phone next completes a fill, and returns the bytes that it stores.
    pub async fn wait_for_fill(&mut self) -> Result<u64> {
        self.wait_for_event(|event| match event {
            ClientEvent::Phone(Event::FillProgress { stored_bytes, is_complete: true, .. }) => Some(stored_bytes),
            _ => None,
        })
        .await
    }

    /// Requests a clip, and returns the event that ends the request: `Received`, `Refused` or `Failed`.
    pub async fn request_clip(&mut self, clip_id: &str) -> Result<ClientEvent> {
        self.send_command(Command::Request {
            tag: 0,
            clip_id: clip_id.to_owned(),
            allows_low_rendition: false,
            is_streaming: false,
        });
        self.wait_for_event(|event| match event {
            ClientEvent::Received(_) | ClientEvent::Phone(Event::Refused { .. } | Event::Failed { .. }) => Some(event),
            _ => None,
        })
        .await
    }

    /// Sends SIGSTOP or SIGCONT.
    pub fn set_paused(&self, is_paused: bool) {
        self.process.send_signal(if is_paused { Signal::STOP } else { Signal::CONT });
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill(self) {
        self.process.terminate(Signal::KILL).await;
    }
}
