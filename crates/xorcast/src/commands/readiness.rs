//! `xorcast readiness`

use anyhow::Context;
use serde::Serialize;
use xorcast_api::{CellReadiness, Coverage, PlacementProgress, Readiness};

use crate::api_command::{ApiArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Show only this cell, and list the clips that it could not rebuild.
    #[arg(long)]
    cell: Option<usize>,
    #[command(flatten)]
    api: ApiArguments,
}

#[derive(Serialize)]
struct Report {
    placement: PlacementProgress,
    #[serde(flatten)]
    readiness: Readiness,
}

pub fn run(Arguments { cell, api }: Arguments) -> anyhow::Result<()> {
    let (placement, mut readiness) =
        api.call_api(async |client| tokio::try_join!(client.get_placement_progress(), client.get_readiness()))?;
    let mut details = String::new();
    if let Some(index) = cell {
        let cell_count = readiness.cells.len();
        let describe_error =
            || format!("cell {index} does not exist; the venue has {cell_count} cells, numbered from 0");
        readiness.cells = vec![readiness.cells.get(index).with_context(describe_error)?.clone()];
        details = format!("\n\n{}", format_missing_clips(&readiness.cells[0]));
    }
    api.print_result(&Report { placement, readiness }, |report| {
        format!("{}\n\n{}{details}", format_placement(&report.placement), format_cells(&report.readiness))
    })
}

/// It states a percentage of 100 only if every clip is placed, and the assignments therefore are final and fill the quotas.
fn format_placement(progress: &PlacementProgress) -> String {
    let PlacementProgress { enrolled_phone_count, complete_phone_count, unplaced_clip_count, .. } = progress;
    let is_final = progress.is_allocation_current && *unplaced_clip_count == 0;
    let pieces = match 100 * progress.recorded_piece_count / progress.assigned_piece_count.max(1) {
        100 if !is_final => "their assigned pieces recorded".to_owned(),
        percentage => format!("{percentage}% of pieces recorded"),
    };
    let unplaced = match unplaced_clip_count {
        0 => String::new(),
        1 => "\n1 clip is on no phone.".to_owned(),
        count => format!("\n{count} clips are on no phone."),
    };
    let notice = if progress.is_allocation_current { "" } else { " The allocation is being recomputed." };
    let revocation_notice = match progress.possibly_revoked_phone_count {
        0 => String::new(),
        count => {
            format!(" Up to {count} of the phones that have not connected since the upgrade have a revoked token.")
        }
    };
    format!(
        "Placement: {complete_phone_count} of {enrolled_phone_count} phones complete, {pieces}.{notice}{revocation_notice}{unplaced}"
    )
}

fn format_cells(readiness: &Readiness) -> String {
    let [forecast_header, tolerated_header] = [readiness.forecast_refusal_share, readiness.tolerated_refusal_share]
        .map(|share| format!("REBUILDABLE AT {:.0}% REFUSING", 100.0 * share));
    let format_coverage = |coverage: &Coverage| {
        let percentage = xorcast_dashboard::format_percentage(coverage.rebuildable_request_share, 0);
        format!("{} of {} clips, {percentage} of requests", coverage.rebuildable_clip_count, readiness.clip_count)
    };
    let format_row = |cell: &CellReadiness| {
        let [forecast, tolerated] =
            match cell.cache_hit_share.map(|share| xorcast_dashboard::format_percentage(share, 0)) {
                Some(percentage) => [format!("no radio; {percentage} of requests are cache hits"), String::new()],
                None => [&cell.at_forecast_refusals, &cell.at_tolerated_refusals].map(format_coverage),
            };
        [cell.cell.to_string(), cell.enrolled_phone_count.to_string(), forecast, tolerated]
    };
    format_table(["CELL", "PHONES", &forecast_header, &tolerated_header], readiness.cells.iter().map(format_row))
}

fn format_missing_clips(cell: &CellReadiness) -> String {
    let format_row = |clip_id: &String| {
        let is_always_missing = cell.at_forecast_refusals.missing_clip_ids.contains(clip_id);
        [clip_id.clone(), if is_always_missing { "the forecast refusals" } else { "the tolerated refusals" }.to_owned()]
    };
    match cell.at_tolerated_refusals.missing_clip_ids.as_slice() {
        _ if cell.cache_hit_share.is_some() => {
            "The cell has no radio, so the origin serves every cache miss.".to_owned()
        }
        [] => "The cell could rebuild every clip.".to_owned(),
        clip_ids => format_table(["CLIP", "NEEDS THE ORIGIN AT"], clip_ids.iter().map(format_row)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placement_is_not_100_percent_beside_an_unplaced_clip_or_an_outdated_allocation() {
        for (unplaced_clip_count, is_allocation_current, expected) in [
            (0, true, "100% of pieces recorded."),
            (3, true, "their assigned pieces recorded.\n3 clips are on no phone."),
            (0, false, "their assigned pieces recorded. The allocation is being recomputed."),
        ] {
            let progress = PlacementProgress {
                is_allocation_current,
                unplaced_clip_count,
                enrolled_phone_count: 2,
                complete_phone_count: 2,
                assigned_piece_count: 50,
                recorded_piece_count: 50,
                ..Default::default()
            };
            assert_eq!(format_placement(&progress), format!("Placement: 2 of 2 phones complete, {expected}"));
        }
    }
}
