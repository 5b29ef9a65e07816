//! `xorcast phone`.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tokio::net::unix::pipe;
use tokio::runtime::Builder;
use tokio::sync::mpsc;
use xorcast_config::CONFIG_FILE;
use xorcast_net::{ConfigFile, wait_for_shutdown_signal};
use xorcast_phone::console::{Console, TOKEN_VARIABLE};
use xorcast_phone::{CellId, ClusterConfig, Phone, PhoneOptions, RadioBackEnd, Token};

/// An idle phone has one thread, so that thousands fit a machine's process limit.
const THREAD_KEEP_ALIVE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(
    after_help = r#"The phone writes JSON events to standard output; the first has the gateway's URL. It reads JSON commands from standard input:
  {"command": "set_consent", "is_sharing": true}
  {"command": "request", "tag": 1, "clip_id": "goal"}
  {"command": "cancel", "tag": 1}"#
)]
pub struct Arguments {
    /// The cluster configuration.
    #[arg(long, value_name = "FILE", default_value = CONFIG_FILE)]
    config: PathBuf,
    /// The phone's token. The default is the value of XORCAST_PHONE_TOKEN.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Holds the cache and the consent.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Delete the phone's files in the data directory, and exit.
    #[arg(long)]
    wipe: bool,
    /// The cell of the ticketed seat.
    #[arg(long, value_name = "CELL", default_value_t = 0)]
    ticket_cell: u32,
    /// The Wi-Fi channel of the ticketed seat. The command set_channel replaces it.
    #[arg(long, value_name = "CHANNEL")]
    ticket_channel: Option<u64>,
    /// Limit on the cache. The default is the venue's typical_quota_bytes.
    #[arg(long, value_name = "BYTES")]
    quota_bytes: Option<u64>,
    /// Change the stored consent to share. A new phone does not consent.
    #[arg(long, value_name = "BOOLEAN")]
    consent: Option<bool>,
    /// The origin from which to try filling first. By default, phones spread evenly.
    #[arg(long, value_name = "INDEX")]
    fill_origin: Option<usize>,
    /// The gateway's port on 127.0.0.1. With 0, a free port.
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    gateway_port: u16,
    /// Let the web pages of this origin use the gateway, such as http://127.0.0.1:8000. Repeatable.
    #[arg(long, value_name = "ORIGIN", value_parser = xorcast_phone::gateway::parse_origin)]
    allow_web_origin: Vec<String>,
    /// Let the gateway's clients change the consent, as the example page's sharing switch does.
    #[arg(long)]
    allow_web_consent: bool,
    /// Run without a radio; the origin serves all requests.
    #[arg(long, conflicts_with = "multicast_group")]
    no_radio: bool,
    /// Use UDP multicast instead of the simulated bus, in the ticket's cell.
    #[arg(long, value_name = "ADDRESS:PORT")]
    multicast_group: Option<SocketAddrV4>,
    /// The local address of the interface for multicast.
    #[arg(long, value_name = "ADDRESS", default_value_t = Ipv4Addr::UNSPECIFIED, requires = "multicast_group")]
    multicast_interface: Ipv4Addr,
    /// Exit when standard input closes, and write placement records. Standard input and output must be pipes.
    #[arg(long, help_heading = "Testing")]
    supervised: bool,
    /// The share of its assignment that the phone downloads.
    #[arg(long, value_name = "SHARE", default_value_t = 1.0, help_heading = "Testing")]
    fill_fraction: f64,
    /// Accept the command corrupt_payloads, which makes the phone transmit wrong bytes.
    #[arg(long, help_heading = "Testing")]
    enable_fault_injection: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.wipe {
        let directory = &arguments.data_directory;
        let had_files =
            xorcast_phone::wipe_data(directory).with_context(|| format!("cannot wipe {}", directory.display()))?;
        anyhow::ensure!(had_files, "{} has no files of a phone; nothing is deleted", directory.display());
        return Ok(());
    }
    let mut builder = Builder::new_current_thread();
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    enable_heap_trimming(&mut builder);
    let runtime = builder.enable_all().thread_keep_alive(THREAD_KEEP_ALIVE).build()?;
    let result = runtime.block_on(run_phone(&arguments));
    // A read from a terminal cannot be cancelled.
    runtime.shutdown_background();
    result
}

/// Returns free heap to the kernel whenever a fill or a download has ended (journal/phone-process.md).
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "glibc's allocator has only a C interface")]
fn enable_heap_trimming(builder: &mut Builder) {
    // SAFETY: no other thread has started. Only the main arena can be trimmed completely.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
    // SAFETY: `malloc_trim` is thread-safe and has no preconditions.
    builder.on_thread_stop(|| _ = unsafe { libc::malloc_trim(0) });
}

fn build_options(arguments: &Arguments) -> anyhow::Result<PhoneOptions> {
    let cluster = ClusterConfig::load_for_phone(&arguments.config)?;
    let token = match (&arguments.token_file, std::env::var(TOKEN_VARIABLE)) {
        (Some(path), _) => Token::load(path)?,
        (None, text) => text.with_context(|| format!("pass --token-file or set {TOKEN_VARIABLE}"))?.as_str().into(),
    };
    let quota_bytes = arguments.quota_bytes.unwrap_or(cluster.venue.typical_quota_bytes);
    Ok(PhoneOptions {
        follows_typical_quota: arguments.quota_bytes.is_none(),
        ticket_channel: arguments.ticket_channel.map(xorcast_proto::ChannelId),
        fill_origin: arguments.fill_origin,
        gateway_port: arguments.gateway_port,
        fill_fraction: arguments.fill_fraction,
        radio: match arguments.multicast_group {
            Some(group) => RadioBackEnd::Multicast { group, interface: arguments.multicast_interface },
            None if arguments.no_radio => RadioBackEnd::None,
            None => RadioBackEnd::Bus,
        },
        ..PhoneOptions::new(
            cluster,
            token,
            arguments.data_directory.clone(),
            CellId(arguments.ticket_cell),
            quota_bytes,
        )
    })
}

async fn run_phone(arguments: &Arguments) -> anyhow::Result<()> {
    let shutdown_signal = wait_for_shutdown_signal();
    let (record_sender, placement_records) = mpsc::unbounded_channel();
    let options =
        PhoneOptions { placement_records: arguments.supervised.then_some(record_sender), ..build_options(arguments)? };
    let phone = Phone::start(options).await?;
    phone.set_fill_allowed(true);
    arguments.allow_web_origin.iter().try_for_each(|origin| phone.allow_web_origin(origin))?;
    if arguments.allow_web_consent {
        phone.allow_web_consent();
    }
    if let Some(has_consent) = arguments.consent.filter(|&has_consent| has_consent != phone.get_status().has_consent) {
        phone.set_consent(has_consent).await.context("cannot save the consent")?;
    }
    phone.set_cell(Some(CellId(arguments.ticket_cell)));
    let console = Console {
        phone: &phone,
        placement_records,
        is_supervised: arguments.supervised,
        is_fault_injection_enabled: arguments.enable_fault_injection,
    };
    let result = run_console(console, shutdown_signal).await;
    phone.stop().await.context("cannot save the settings")?;
    result.context("cannot use standard input or output")
}

async fn run_console(console: Console<'_>, shutdown_signal: impl Future<Output = ()>) -> io::Result<()> {
    if !console.is_supervised {
        return console.run(tokio::io::stdin(), tokio::io::stdout(), shutdown_signal).await;
    }
    // Non-blocking pipes need no threads.
    let input = pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
    console.run(input, pipe::Sender::from_owned_fd(io::stdout().as_fd().try_clone_to_owned()?)?, shutdown_signal).await
}
