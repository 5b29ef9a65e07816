//! The bus server: one [`crate::Bus`] for each of its cells, and one connection for each phone in them.
//!
//! It restores nothing from disk. After a restart, an operator must set the phones' cells and the conditions again.

mod cell;
mod connection;
mod control;
mod traffic_log;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use xorcast_cluster::{RadioReport, RadioSecrets, RevocationList};
use xorcast_config::ClusterConfig;
use xorcast_net::{AcceptPolicy, Acceptor, AddressExt, RecordLog, accept_client};
use xorcast_proto::{CellId, PhoneId};

use self::cell::{Cell, Logs};
use crate::BusConfig;

#[derive(Clone, Debug)]
pub struct BusServerOptions {
    /// The server's index in the configuration's `radios`.
    pub index: usize,
    pub seed: u64,
    pub loss_burst_frames: f64,
    /// A file to which to append a row of `frames.csv` for each frame, with the Unix time as `time_s`.
    pub frame_log: Option<PathBuf>,
    /// A file to which to append `phone_id,sent_bytes` when a phone leaves a cell or an operator reads the statistics.
    pub sender_log: Option<PathBuf>,
    /// A file to which to append a row of `traffic.csv` for each sender and second, with Unix times.
    pub traffic_log: Option<PathBuf>,
    /// Gets the rows of radio_commands.csv, with Unix times.
    pub command_log: Option<PathBuf>,
}

/// What an operator has set for one phone.
#[derive(Clone, Copy, Default)]
struct PhoneSettings {
    /// `None` until set; `Some(None)` is out of radio range.
    cell: Option<Option<CellId>>,
    loss: Option<f64>,
    /// Only the phone's latest connection stays open.
    connection_count: u64,
}

struct ServerState {
    config: ClusterConfig,
    acceptor: Acceptor,
    revocations: RevocationList,
    cell_ids: Range<u32>,
    cells: Vec<Cell>,
    command_log: Option<RecordLog>,
    phones: Mutex<FxHashMap<PhoneId, watch::Sender<PhoneSettings>>>,
}

impl ServerState {
    fn find_cell(&self, cell: CellId) -> Option<&Cell> {
        self.cells.get(cell.0.checked_sub(self.cell_ids.start)? as usize)
    }

    fn update_phone(&self, phone: PhoneId, update: impl FnOnce(&mut PhoneSettings)) -> watch::Receiver<PhoneSettings> {
        let mut phones = self.phones.lock().expect("no holder of the settings panics");
        let settings = phones.entry(phone).or_default();
        settings.send_modify(update);
        settings.subscribe()
    }
}

pub struct BusServer {
    listener: TcpListener,
    state: Arc<ServerState>,
}

impl BusServer {
    /// Listens on the server's address. Requires a Tokio runtime.
    pub fn bind(config: ClusterConfig, secrets: &RadioSecrets, options: BusServerOptions) -> io::Result<Self> {
        let BusServerOptions { index, seed, loss_burst_frames, frame_log, sender_log, traffic_log, command_log } =
            options;
        let build_error = |message| io::Error::new(io::ErrorKind::InvalidInput, message);
        let radio = config.radios.get(index).ok_or_else(|| {
            build_error(format!("the radio index is {index}, but the configuration has {} radios", config.radios.len()))
        })?;
        if !(1.0..f64::INFINITY).contains(&loss_burst_frames) {
            return Err(build_error(format!("loss_burst_frames is {loss_burst_frames}; expected at least 1")));
        }
        let (listener, cell_ids) = (radio.address.listen()?, radio.cells.clone());
        let open_log = |path: Option<PathBuf>| path.as_deref().map(RecordLog::open).transpose();
        let logs = Arc::new(Logs {
            frames: open_log(frame_log)?,
            senders: open_log(sender_log)?,
            traffic: open_log(traffic_log)?,
        });
        let create_cell = |cell: u32| {
            let bus_config = BusConfig {
                mbit_s: config.venue.bus_mbit_s,
                loss: config.venue.bus_loss,
                loss_burst_frames,
                turnaround: Duration::from_secs_f64(config.venue.bus_turnaround_us * 1e-6),
                nominal_payload_bytes: None,
                seed: seed ^ u64::from(cell) << 40,
            };
            Cell::new(CellId(cell), bus_config, logs.clone())
        };
        let cells = cell_ids.clone().map(create_cell).collect();
        let acceptor = Acceptor::new(&config, &secrets.tls).map_err(io::Error::other)?;
        let report = RadioReport::new(index, &secrets.tls).map_err(io::Error::other)?;
        let revocations = RevocationList::spawn(&config, report).map_err(io::Error::other)?;
        let command_log = open_log(command_log)?;
        let state =
            ServerState { config, acceptor, revocations, cell_ids, cells, command_log, phones: Mutex::default() };
        Ok(Self { listener, state: Arc::new(state) })
    }

    /// Returns a function that sets the rate of every bus, in Mbit/s.
    pub fn create_rate_setter(&self) -> impl Fn(f64) + use<> {
        let state = self.state.clone();
        move |mbit_s| {
            drop(state.handle_control_request(crate::bus_protocol::ControlRequest::SetRate { cell: None, mbit_s }))
        }
    }

    /// Serves until `shutdown` completes. The logs are complete when it returns.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) {
        let mut tasks = JoinSet::new();
        for index in 0..self.state.cells.len() {
            let state = self.state.clone();
            tasks.spawn(async move { state.cells[index].run_timer().await });
        }
        let accept_connections = async {
            loop {
                let ((stream, peer), state) =
                    (accept_client(&self.listener, AcceptPolicy::STAFF).await, self.state.clone());
                while tasks.try_join_next().is_some() {}
                tasks.spawn(async move {
                    if let Err(error) = connection::serve_connection(&state, stream).await {
                        tracing::debug!(%peer, %error, "connection closed");
                    }
                });
            }
        };
        tokio::select! {
            () = shutdown => {}
            _ = accept_connections => {}
        }
        tasks.shutdown().await;
        self.state.cells.iter().for_each(|cell| _ = cell.get_statistics());
    }
}
