//! `xorcast seats`

use std::io::Read;
use std::path::PathBuf;

use anyhow::Context;
use xorcast_api::MAX_BODY_BYTES;

use crate::api_command::{ApiArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    api: ApiArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace the seat map.
    Import {
        /// A CSV file with the columns `seat` and `cell`, and optionally `channel`.
        file: PathBuf,
    },
    /// Print every seat with its cell, and its channel if the map has channels.
    List,
}

pub fn run(Arguments { action, api }: Arguments) -> anyhow::Result<()> {
    let Action::Import { file } = action else {
        let (seats, channels) =
            api.call_api(async |client| tokio::try_join!(client.list_seats(), client.list_seat_channels()))?;
        let rows = seats.iter().map(|(seat, cell)| [seat.clone(), cell.to_string()]);
        let add_channel = |[seat, cell]: [String; 2]| {
            let channel = channels.get(&seat).map(ToString::to_string).unwrap_or_default();
            [seat, cell, channel]
        };
        return api.print_result(&seats, |_| match channels.is_empty() {
            true => format_table(["SEAT", "CELL"], rows),
            false => format_table(["SEAT", "CELL", "CHANNEL"], rows.map(add_channel)),
        });
    };
    let mut csv_bytes = Vec::new();
    std::fs::File::open(&file)
        .and_then(|file| file.take(MAX_BODY_BYTES as u64 + 1).read_to_end(&mut csv_bytes))
        .with_context(|| format!("cannot read {}", file.display()))?;
    anyhow::ensure!(
        csv_bytes.len() <= MAX_BODY_BYTES,
        "{} exceeds the limit of {MAX_BODY_BYTES} bytes",
        file.display()
    );
    let import = api.call_api(async |client| client.import_seats(&csv_bytes).await);
    api.print_result(&import.with_context(|| format!("cannot import {}", file.display()))?, |import| {
        let rows = import.seat_counts.iter().enumerate().map(|(cell, count)| [cell.to_string(), count.to_string()]);
        format!(
            "Imported {} seats.\n\n{}",
            import.seat_counts.iter().sum::<usize>(),
            format_table(["CELL", "SEATS"], rows)
        )
    })
}
