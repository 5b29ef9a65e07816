//! `xorcast radio`.

use std::path::PathBuf;

use tokio::runtime::{Builder, Runtime};
use xorcast_cluster::{RadioSecrets, SecretFile};
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_radio::{BusServer, BusServerOptions};

use crate::server_command::Server;

/// The total bus rate that one thread simulates by default.
const MBIT_S_PER_THREAD: f64 = 128.0;
const MAX_DEFAULT_THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster configuration.
    #[arg(long, value_name = "FILE", default_value = xorcast_config::CONFIG_FILE)]
    config: PathBuf,
    /// This server's index in the configuration's `radios`.
    #[arg(long, default_value_t = 0)]
    index: usize,
    /// Directory for the latest configuration [default: radio-INDEX beside the configuration]
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The radios' secrets [default: secrets/radio.toml beside the configuration]
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Seed of the frame loss.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Mean length of a loss burst; 1 means independent losses.
    #[arg(long, value_name = "FRAMES", default_value_t = 8.0)]
    loss_burst_frames: f64,
    /// Append a CSV row for each frame: Unix time, cell, sender, bytes, clip count, receiver count.
    #[arg(long, value_name = "FILE")]
    frame_log: Option<PathBuf>,
    /// Append CSV rows of phone ID and sent bytes; the rows of one phone add up.
    #[arg(long, value_name = "FILE")]
    sender_log: Option<PathBuf>,
    /// Append a CSV row of counters for each sender and second, in the format of traffic.csv with Unix times.
    #[arg(long, value_name = "FILE")]
    traffic_log: Option<PathBuf>,
    /// Append a CSV row for each batch of frames and each purge, in the format of radio_commands.csv with Unix times.
    #[arg(long, value_name = "FILE")]
    command_log: Option<PathBuf>,
    /// Worker threads [default: by the total rate of the server's cells].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        config,
        index,
        data_directory,
        secrets,
        seed,
        loss_burst_frames,
        frame_log,
        sender_log,
        traffic_log,
        command_log,
        threads,
    } = arguments;
    let secrets = RadioSecrets::load(&secrets.unwrap_or_else(|| SecretFile::Radio.get_path(&config)))?;
    let options = BusServerOptions { index, seed, loss_burst_frames, frame_log, sender_log, traffic_log, command_log };
    let data_directory = data_directory.unwrap_or_else(|| config.with_file_name(format!("radio-{index}")));
    let server = Server { role: ServerRole::Radio, index, data_directory: &data_directory, claims: None };
    server.run(server.load_config(&config)?, move |config, mut updates| {
        build_runtime(&config, index, threads)?.block_on(async {
            let mut mbit_s = config.venue.bus_mbit_s;
            let bus_server = BusServer::bind(config, &secrets, options.clone())?;
            tracing::info!(index, "the radio is listening");
            let set_rate = bus_server.create_rate_setter();
            let follow_rate = async {
                while updates.wait_for(|next| next.venue.bus_mbit_s != mbit_s).await.is_ok() {
                    mbit_s = updates.borrow().venue.bus_mbit_s;
                    set_rate(mbit_s);
                }
            };
            bus_server.serve(follow_rate).await;
            Ok(())
        })
    })
}

fn build_runtime(config: &ClusterConfig, index: usize, threads: Option<u16>) -> std::io::Result<Runtime> {
    let cell_count = config.radios.get(index).map_or(0, |radio| radio.cells.len());
    let required_threads = (cell_count as f64 * config.venue.bus_mbit_s / MBIT_S_PER_THREAD).ceil() as usize;
    let default_threads = required_threads.min(MAX_DEFAULT_THREADS).min(std::thread::available_parallelism()?.get());
    match threads.map_or(default_threads, usize::from) {
        0 | 1 => Builder::new_current_thread().enable_all().build(),
        thread_count => Builder::new_multi_thread().worker_threads(thread_count).enable_all().build(),
    }
}
