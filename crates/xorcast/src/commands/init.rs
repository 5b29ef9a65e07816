//! `xorcast init`

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_config::{Address, RadioConfig, validate_config};
use xorcast_proto::{Geometry, VenueParameters};

/// With the largest pieces, a clip of this size has the most pieces that the code allows.
const MAX_TYPICAL_CLIP_BYTES: u64 = 45_000_000_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the configuration and the secrets. No file in it is overwritten.
    #[arg(default_value = ".")]
    directory: PathBuf,
    /// Host of each coordinator replica, normally 3 or 5.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', default_value = "127.0.0.1,127.0.0.1,127.0.0.1")]
    coordinators: Vec<String>,
    /// Connect each phone to only this many replicas, at least 2, to save their open files [default: all of three;
    /// of five, as many as give each at most 15,000 connections].
    #[arg(long, value_name = "COUNT")]
    replicas_per_phone: Option<usize>,
    /// Host of each origin.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', default_value = "127.0.0.1,127.0.0.1")]
    origins: Vec<String>,
    /// Host of each simulated radio. The cells are divided evenly among them
    /// [default: 127.0.0.1 if the venue has a radio and the coordinators are on loopback, and otherwise none].
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    radios: Vec<String>,
    /// Each host's nodes take consecutive ports from this one.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// Number of radio cells.
    #[arg(long, default_value_t = 40)]
    cells: u32,
    /// Ticketed phones in a typical cell.
    #[arg(long, default_value_t = 1000)]
    phones_per_cell: u32,
    /// Rate of each cell's broadcast radio; 0 for a venue that has only Wi-Fi.
    #[arg(long, default_value_t = VenueParameters::reference(1).bus_mbit_s)]
    bus_mbit_s: f64,
    /// Goodput of each Wi-Fi channel; 0 ignores channels.
    #[arg(long, default_value_t = 0.0)]
    channel_mbit_s: f64,
    /// Size of a typical clip. It sets the piece size, which cannot change once clips are published.
    #[arg(long, default_value_t = 150_000_000, value_parser = clap::value_parser!(u64).range(1..=MAX_TYPICAL_CLIP_BYTES))]
    typical_clip_bytes: u64,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let venue = VenueParameters {
        cell_count: arguments.cells,
        bus_mbit_s: arguments.bus_mbit_s,
        channel_mbit_s: arguments.channel_mbit_s,
        phones_per_cell: arguments.phones_per_cell,
        tolerated_cell_outages: (arguments.cells / 20).max(1),
        geometry: Geometry::for_clip_size(arguments.typical_clip_bytes),
        ..VenueParameters::reference(1)
    };
    let mut setup = ClusterSetup::generate(venue, build_topology(&arguments)?)?;
    setup.config.replicas_per_phone = arguments.replicas_per_phone;
    validate_config(&setup.config)?;
    let config_path = setup.write_directory(&arguments.directory)?;
    println!("Wrote {} (public). Review its [venue] table before the first start.", config_path.display());
    println!(
        "Wrote {} (private). Give each host only its role's file, and none authority.toml.",
        arguments.directory.join("secrets").display()
    );
    Ok(())
}

fn build_topology(arguments: &Arguments) -> anyhow::Result<Topology> {
    let mut free_ports = BTreeMap::new();
    let mut allocate_address = |host: &String| -> anyhow::Result<Address> {
        let ports = free_ports.entry(host.clone()).or_insert(arguments.first_port..=u16::MAX);
        let port = ports.next().with_context(|| format!("--first-port leaves too few ports on {host}"))?;
        format!("{host}:{port}").parse().with_context(|| format!("{host:?} is not a host name or an IP address"))
    };
    let mut topology = Topology::default();
    for host in &arguments.coordinators {
        topology.add_coordinator(|| allocate_address(host))?;
    }
    for host in &arguments.origins {
        topology.add_origin(|| allocate_address(host))?;
    }
    let mut radio_hosts = arguments.radios.clone();
    if radio_hosts.is_empty()
        && arguments.bus_mbit_s > 0.0
        && topology.coordinators.iter().all(|node| node.phone_address.is_loopback())
    {
        radio_hosts.push("127.0.0.1".to_owned());
    }
    let get_first_cell = |index: usize| (index as u64 * u64::from(arguments.cells) / radio_hosts.len() as u64) as u32;
    for (index, host) in radio_hosts.iter().enumerate() {
        let cells = get_first_cell(index)..get_first_cell(index + 1);
        topology.radios.push(RadioConfig { address: allocate_address(host)?, cells });
    }
    Ok(topology)
}
