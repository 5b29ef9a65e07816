//! Fills the page of the matches from their stored figures.

use xorcast_api::{ClipTime, MatchFigures, Outcomes};
use xorcast_dashboard::{MatchView, Row, format_count, format_share};
use xorcast_proto::Timestamp;

pub fn describe_match(figures: MatchFigures) -> MatchView {
    let time = ClipTime(Some(Timestamp(figures.last_viewer_at_s * 1_000_000))).to_string();
    let date = time.split('T').next().unwrap_or_default();
    let clips = figures.most_requested_clips.into_iter();
    let cells = figures.worst_cells.into_iter();
    MatchView {
        number: figures.number,
        label: if figures.has_ended { date } else { "current" }.to_owned(),
        viewer_count: figures.viewer_count,
        enrolled_phone_count: figures.enrolled_phone_count,
        counts: figures.counts,
        most_requested_clips: clips.map(|clip| create_row(clip.title.unwrap_or(clip.clip_id), clip.outcomes)).collect(),
        worst_cells: cells.map(|cell| create_row(format!("Cell {}", cell.cell), cell.outcomes)).collect(),
    }
}

fn create_row(label: String, Outcomes { served_count, low_count, late_count, refused_count }: Outcomes) -> Row {
    let (played_count, count) = (served_count + low_count, served_count + low_count + late_count + refused_count);
    let late = if late_count > 0 { format!(", {} late", format_count(late_count)) } else { String::new() };
    Row::with_text(label, format!("{} of {} played{late}", format_share(played_count, count), format_count(count)))
}
