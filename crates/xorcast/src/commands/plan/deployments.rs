//! `xorcast plan --seats`: the venue from a few numbers, and the comparison of its deployments.

use xorcast_analysis::{Deployment, DeploymentResult};
use xorcast_dashboard::format_percentage;
use xorcast_proto::{Scheme, VenueParameters};
use xorcast_workload::{GeneratorOptions, Preset, Workload, generate_workload};

use crate::api_command::format_table;

/// Clip sizes range from the typical one divided by this factor to its product with it, as in the reference venue.
const CLIP_SIZE_SPREAD: f64 = 1.11;

#[derive(clap::Args)]
#[command(next_help_heading = "Comparing deployments")]
pub struct VenueArguments {
    /// Compare Wi-Fi alone, an origin inside the venue and a broadcast radio, for this many occupied seats.
    #[arg(long = "seats", value_name = "N", requires = "channel_count", conflicts_with_all = ["workload", "schemes"],
          value_parser = clap::value_parser!(u32).range(1..=200_000))]
    seat_count: Option<u32>,
    /// Wi-Fi channels. Access points that share airtime count as one, which is typically five of them.
    #[arg(long = "channels", value_name = "N", requires = "seat_count", value_parser = clap::value_parser!(u32).range(1..))]
    channel_count: Option<u32>,
    /// Goodput of each channel that other traffic leaves.
    #[arg(long, value_name = "RATE", default_value_t = 100.0, requires = "seat_count")]
    channel_mbit_s: f64,
    /// What the origins can send to the venue, which is usually a part of its Internet uplink.
    #[arg(long, value_name = "RATE", default_value_t = 10_000.0, requires = "seat_count")]
    origin_mbit_s: f64,
    /// Share of the fans who have the app.
    #[arg(long, value_name = "SHARE", default_value_t = 1.0, requires = "seat_count")]
    app_share: f64,
    /// Requests per phone in a burst of 90 s.
    #[arg(long, value_name = "COUNT", default_value_t = 0.375, requires = "seat_count")]
    requests_per_phone: f64,
    /// Clips in the catalog.
    #[arg(long = "clips", value_name = "N", default_value_t = 600, requires = "seat_count")]
    clip_count: u32,
    /// Size of a typical original.
    #[arg(long, value_name = "SIZE", default_value_t = 150.0, requires = "seat_count")]
    clip_mb: f64,
    /// Playback rate of an original.
    #[arg(long, value_name = "RATE", default_value_t = 20.0, requires = "seat_count")]
    clip_mbit_s: f64,
    /// Size of the low renditions, relative to the originals; 0 for none.
    #[arg(long, value_name = "RATIO", default_value_t = 0.125, requires = "seat_count")]
    low_rendition_ratio: f64,
    /// Cache quota of a phone.
    #[arg(long, value_name = "SIZE", default_value_t = 1500.0, requires = "seat_count")]
    storage_mb: f64,
    /// Seats that one broadcast radio covers.
    #[arg(long, value_name = "N", default_value_t = 1000, requires = "seat_count", value_parser = clap::value_parser!(u32).range(1..))]
    seats_per_cell: u32,
    /// Rate of each broadcast radio, also for a workload that has channels and no radio.
    #[arg(long, value_name = "RATE", default_value_t = 1600.0)]
    pub bus_mbit_s: f64,
}

impl VenueArguments {
    /// Returns `None` without `--seats`.
    pub fn generate_venue(&self) -> anyhow::Result<Option<Workload>> {
        let ranges = [
            ("--app-share", self.app_share, 0.001, 1.0),
            ("--requests-per-phone", self.requests_per_phone, 0.001, 10.0),
            ("--clip-mb", self.clip_mb, 0.1, 1e4),
            ("--bus-mbit-s", self.bus_mbit_s, 1.0, 1e7),
        ];
        for (name, value, min, max) in ranges {
            anyhow::ensure!((min..=max).contains(&value), "{name} is {value}; expected a value from {min} to {max}");
        }
        let Some((seat_count, channel_count)) = self.seat_count.zip(self.channel_count) else { return Ok(None) };
        let divide_phones =
            |count: u32| (f64::from(seat_count) * self.app_share / f64::from(count)).round().max(1.0) as u32;
        let cell_count = seat_count.div_ceil(self.seats_per_cell);
        let mut venue = generate_workload(&GeneratorOptions {
            cell_count,
            cell_size: divide_phones(cell_count),
            channel_size: divide_phones(channel_count),
            channel_mbit_s: self.channel_mbit_s,
            bus_mbit_s: 0.0,
            origin_mbit_s: Some(self.origin_mbit_s),
            demand: self.requests_per_phone / VenueParameters::reference(1).forecast_request_share,
            clip_count: self.clip_count,
            min_clip_mb: self.clip_mb / CLIP_SIZE_SPREAD,
            max_clip_mb: self.clip_mb * CLIP_SIZE_SPREAD,
            clip_mbit_s: self.clip_mbit_s,
            low_rendition_ratio: self.low_rendition_ratio,
            storage_mb: self.storage_mb,
            ..GeneratorOptions::from_preset(Preset::Reference)
        })?;
        venue.scenario.forecast_request_share = self.requests_per_phone;
        Ok(Some(venue))
    }
}

pub fn format_comparison(venue: &Workload, results: &[DeploymentResult]) -> String {
    let parameters = venue.get_venue_parameters(Scheme::default());
    let format_row = |result: &DeploymentResult| {
        let name = match result.deployment {
            Deployment::WifiAlone => "Wi-Fi alone".to_owned(),
            Deployment::VenueOrigin => "Origin inside the venue".to_owned(),
            Deployment::BroadcastRadio => {
                format!("{} Mbit/s radio per {} phones", result.bus_mbit_s, parameters.phones_per_cell)
            }
        };
        let [played, served, started, coded] =
            [result.played_share, result.served_share, result.started_share, result.coded_share]
                .map(|share| format_percentage(share, 0));
        let (origin_rate, origin_bytes) = (result.origin_mbit_s.round(), result.origin_sent_bytes / 1e9);
        let startup = format!("{:.1} s", result.startup_p99_s);
        [
            name,
            played,
            served,
            started,
            startup,
            coded,
            format!("{origin_rate} Mbit/s"),
            format!("{origin_bytes:.0} GB"),
        ]
    };
    let header =
        ["DEPLOYMENT", "PLAYED", "ORIGINAL", "WITHIN 1 S", "STARTUP P99", "BY XOR", "ORIGIN CAP", "ORIGIN SENDS"];
    format!(
        "{} phones, {} on each channel of {} Mbit/s, make {:.0} requests in {} s.\n\n{}\n\n\
         The radio's figures assume that all phones of a cell receive at its full rate.",
        venue.phones.len(),
        parameters.phones_per_channel,
        parameters.channel_mbit_s,
        venue.phones.len() as f64 * parameters.forecast_request_share,
        parameters.forecast_burst_s,
        format_table(header, results.iter().map(format_row))
    )
}
