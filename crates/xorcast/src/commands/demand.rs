//! `xorcast demand`

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use xorcast_api::ClipDemand;

use crate::api_command::{ApiArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    /// Use the last match that has ended. This is the default in the placement phase.
    #[arg(long)]
    previous: bool,
    /// Also write the counts as a forecast for `xorcast clip forecast` or `xorcast clip publish --forecast`.
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
}

pub fn run(Arguments { api, previous, export }: Arguments) -> anyhow::Result<()> {
    let clips = api.call_api(async |client| client.list_demand(previous).await)?;
    if let Some(path) = export {
        write_forecast(&path, &clips).with_context(|| format!("cannot export the forecast to {}", path.display()))?;
    }
    let format_row = |clip: &ClipDemand| {
        [
            clip.clip_id.clone(),
            clip.counts.requested_count.to_string(),
            clip.counts.original_count.to_string(),
            clip.counts.low_count.to_string(),
            clip.counts.refused_count.to_string(),
            if clip.is_published { format!("{:.2}%", 100.0 * clip.expected_share) } else { "taken down".to_owned() },
        ]
    };
    let header = ["CLIP", "REQUESTED", "ORIGINAL", "LOW", "REFUSED", "EXPECTED SHARE"];
    api.print_result(&clips, |clips| format_table(header, clips.iter().map(format_row)))
}

/// A clip's weight is its count plus one half (the Jeffreys prior), so a clip that nobody requested is still placed.
/// Clips that have been taken down are left out, because `clip forecast` refuses unknown IDs.
fn write_forecast(path: &Path, clips: &[ClipDemand]) -> anyhow::Result<()> {
    let clips = clips.iter().filter(|clip| clip.is_published);
    let has_request = clips.clone().any(|clip| clip.counts.requested_count > 0);
    ensure!(has_request, "no clip of the catalog was requested in this match");
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(["clip_id", "forecast_weight"])?;
    for clip in clips {
        writer.serialize((xorcast_csv::escape_text(&clip.clip_id), clip.counts.requested_count as f64 + 0.5))?;
    }
    Ok(writer.flush()?)
}
