//! `xorcast demand`

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use xorcast_api::{ClipDemand, DemandQuery, MatchSummary};
use xorcast_proto::{CellId, MAX_FORECAST_WEIGHT};

use crate::api_command::{ApiArguments, format_table};

/// The present forecast weighs as much as this many viewers for each clip, like the Jeffreys prior.
const PRIOR_COUNT_PER_CLIP: f64 = 0.5;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    /// Use the last match that has ended. This is the default in the placement phase.
    #[arg(long)]
    previous: bool,
    /// Use the match with this number.
    #[arg(long = "match", value_name = "NUMBER", conflicts_with = "previous")]
    match_number: Option<u64>,
    /// List the matches whose counts are kept.
    #[arg(long, conflicts_with_all = ["previous", "match_number", "export"])]
    list_matches: bool,
    /// Also write the forecast that follows from the counts, for `xorcast clip forecast` or `clip publish --forecast`.
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Export a separate forecast for these cells together, such as 12,13 for an away section. Repeat it for another section.
    #[arg(long = "section", value_name = "CELLS", requires = "export", value_parser = parse_section)]
    sections: Vec<BTreeSet<CellId>>,
}

fn parse_section(text: &str) -> Result<BTreeSet<CellId>, String> {
    let parse_cell = |cell: &str| cell.trim().parse().map(CellId).map_err(|_| format!("{cell:?} is not a cell number"));
    text.split(',').map(parse_cell).collect()
}

pub fn run(Arguments { api, previous, match_number, list_matches, export, sections }: Arguments) -> anyhow::Result<()> {
    if list_matches {
        let matches = api.call_api(async |client| client.list_matches().await)?;
        let header = ["MATCH", "STATE", "VIEWERS", "LAST NEW VIEWER"];
        return api.print_result(&matches, |matches| format_table(header, matches.iter().map(format_match)));
    }
    let clips = api.call_api(async |client| client.list_demand(DemandQuery { previous, match_number }).await)?;
    if let Some(path) = export {
        write_forecast(&path, &clips, &sections)
            .with_context(|| format!("cannot export the forecast to {}", path.display()))?;
        let viewer_count: u64 = clips.iter().map(|clip| clip.counts.requested_count).sum();
        eprintln!("Wrote {}. Viewers: {viewer_count}. `--list-matches` lists the other matches.", path.display());
    }
    let header = ["CLIP", "REQUESTED", "ORIGINAL", "LOW", "REFUSED", "EXPECTED SHARE"];
    api.print_result(&clips, |clips| format_table(header, clips.iter().map(format_clip)))
}

fn format_match(summary: &MatchSummary) -> [String; 4] {
    let format_time = |time_s| humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(time_s)).to_string();
    [
        summary.number.to_string(),
        if summary.has_ended { "ended" } else { "current" }.to_owned(),
        summary.viewer_count.to_string(),
        summary.last_viewer_at_s.map_or("-".to_owned(), format_time),
    ]
}

fn format_clip(clip: &ClipDemand) -> [String; 6] {
    [
        clip.clip_id.clone(),
        clip.counts.requested_count.to_string(),
        clip.counts.original_count.to_string(),
        clip.counts.low_count.to_string(),
        clip.counts.refused_count.to_string(),
        if clip.is_published { format!("{:.2}%", 100.0 * clip.expected_share) } else { "taken down".to_owned() },
    ]
}

fn write_forecast(path: &Path, clips: &[ClipDemand], sections: &[BTreeSet<CellId>]) -> anyhow::Result<()> {
    let has_request = clips.iter().any(|clip| clip.is_published && clip.counts.requested_count > 0);
    ensure!(has_request, "no clip of the catalog was requested in this match");
    let mut section_cells = BTreeSet::new();
    for &cell in sections.iter().flatten() {
        ensure!(section_cells.insert(cell), "cell {cell} is in two sections");
    }
    let venue_clips = match sections {
        [] => clips.to_vec(),
        _ => select_viewers(clips, |cell| !section_cells.contains(&cell)).context("the cells outside the sections")?,
    };
    let mut forecasts = vec![(vec![None], venue_clips)];
    for cells in sections {
        let describe_section = || format!("the section of cell {}", cells.first().copied().unwrap_or_default());
        let section_clips = select_viewers(clips, |cell| cells.contains(&cell)).with_context(describe_section)?;
        forecasts.push((cells.iter().copied().map(Some).collect(), section_clips));
    }
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(&["clip_id", "forecast_weight", "cell"][..2 + usize::from(!sections.is_empty())])?;
    for (cells, clips) in forecasts {
        let clips: Vec<_> = clips.iter().filter(|clip| clip.is_published).collect();
        for (clip, weight) in clips.iter().zip(compute_weights(&clips)) {
            // A clip without a match follows later changes of the venue's weight.
            for cell in cells.iter().filter(|cell| cell.is_none() || clip.sample_count > 0) {
                let cell_field = Vec::from_iter((!sections.is_empty()).then_some(cell));
                writer.serialize((xorcast_csv::escape_text(&clip.clip_id), weight, cell_field))?;
            }
        }
    }
    Ok(writer.flush()?)
}

/// Returns `clips` with only the viewers in the cells for which `is_selected` holds, and that share of each sample.
fn select_viewers(clips: &[ClipDemand], is_selected: impl Fn(CellId) -> bool) -> anyhow::Result<Vec<ClipDemand>> {
    let count_viewers = |clip: &ClipDemand| {
        clip.cell_counts.iter().filter(|(cell, _)| is_selected(*cell)).map(|(_, count)| count).sum()
    };
    let selected_count: u64 = clips.iter().map(count_viewers).sum();
    ensure!(selected_count > 0, "no viewer is recorded there; only the last two matches keep their viewers by cell");
    let total_count: u64 = clips.iter().map(|clip| clip.counts.requested_count).sum();
    let select_clip = |clip: &ClipDemand| {
        let mut clip = clip.clone();
        clip.counts.requested_count = count_viewers(&clip);
        clip.sample_count = (clip.sample_count * selected_count).div_ceil(total_count);
        clip
    };
    Ok(clips.iter().map(select_clip).collect())
}

/// Divides the total weight of the clips that had the match by their posterior shares (journal/learned-demand.md).
/// Every other clip therefore keeps both its weight and its share, also one that is published before the import.
fn compute_weights(clips: &[&ClipDemand]) -> Vec<f64> {
    let sampled_clips = || clips.iter().filter(|clip| clip.sample_count > 0);
    let (clip_count, weight_sum) =
        (sampled_clips().count() as f64, sampled_clips().map(|clip| clip.forecast_weight).sum::<f64>());
    let prior_count = PRIOR_COUNT_PER_CLIP * clip_count;
    let estimate_share = |clip: &&ClipDemand| {
        let prior_share = if weight_sum > 0.0 { clip.forecast_weight / weight_sum } else { 1.0 / clip_count };
        (clip.counts.requested_count as f64 + prior_count * prior_share) / (clip.sample_count as f64 + prior_count)
    };
    let scale =
        if weight_sum > 0.0 { weight_sum } else { clip_count } / sampled_clips().map(estimate_share).sum::<f64>();
    let compute_weight = |clip: &&ClipDemand| match clip.sample_count {
        0 => clip.forecast_weight,
        _ => round_weight(scale * estimate_share(clip)).min(MAX_FORECAST_WEIGHT),
    };
    clips.iter().map(compute_weight).collect()
}

/// Keeps five significant digits.
fn round_weight(weight: f64) -> f64 {
    format!("{weight:.4e}").parse().expect("a formatted number parses")
}

#[cfg(test)]
mod tests {
    use xorcast_api::ViewerCounts;

    use super::*;

    /// Takes each clip's weight, viewers and `sample_count`.
    fn export_weights<const N: usize>(clips: [(f64, u64, u64); N]) -> Vec<f64> {
        let clips = clips.map(|(forecast_weight, requested_count, sample_count)| ClipDemand {
            counts: ViewerCounts { requested_count, ..ViewerCounts::default() },
            forecast_weight,
            sample_count,
            ..ClipDemand::default()
        });
        compute_weights(&clips.each_ref())
    }

    #[test]
    fn clip_without_a_match_keeps_its_weight_and_its_share() {
        assert_eq!(export_weights([(0.2, 7499, 9999), (0.2, 2500, 9999), (0.6, 0, 0)]), [0.29998, 0.10002, 0.6]);
        assert_eq!(export_weights([(0.0, 3, 3), (0.0, 0, 3), (1e300, 0, 0)]), [1.75, 0.25, 1e300]);
    }

    #[test]
    fn clip_of_a_part_of_the_match_is_compared_with_that_part() {
        let weights = export_weights([(1.0, 5000, 10_000), (1.0, 500, 1000)]);
        assert_eq!(weights, [1.0, 1.0]);
    }

    #[test]
    fn section_gets_the_weights_of_its_own_viewers() {
        let create_clip = |(clip_id, counts): (&str, [u64; 3])| ClipDemand {
            clip_id: clip_id.to_owned(),
            is_published: true,
            counts: ViewerCounts { requested_count: counts.iter().sum(), ..ViewerCounts::default() },
            cell_counts: (0..).map(CellId).zip(counts).collect(),
            forecast_weight: 1.0,
            sample_count: 108,
            ..ClipDemand::default()
        };
        let clips = [("home", [99, 0, 0]), ("away", [0, 4, 5])].map(create_clip);
        let file = tempfile::NamedTempFile::new().unwrap();
        let export_sections = |sections: &[&str]| {
            let sections = Vec::from_iter(sections.iter().map(|text| parse_section(text).unwrap()));
            write_forecast(file.path(), &clips, &sections).map_err(|error| format!("{error:#}"))
        };
        export_sections(&["1, 2"]).unwrap();
        assert_eq!(
            std::fs::read_to_string(&file).unwrap(),
            "clip_id,forecast_weight,cell\nhome,1.99,\naway,0.01,\nhome,0.1,1\nhome,0.1,2\naway,1.9,1\naway,1.9,2\n"
        );
        assert!(export_sections(&["7"]).unwrap_err().contains("the section of cell 7: no viewer"));
        assert!(export_sections(&["1,2", "2"]).unwrap_err().contains("cell 2 is in two sections"));
    }

    #[test]
    fn one_viewer_hardly_changes_the_forecast() {
        let clips: [_; 100] = std::array::from_fn(|index| (1.0 / (index + 1) as f64, u64::from(index == 99), 1));
        let weights = export_weights(clips);
        assert!((0..99).all(|index| (0.98..1.0).contains(&(weights[index] / clips[index].0))), "{weights:?}");
    }
}
