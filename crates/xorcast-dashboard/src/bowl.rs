//! The cells as sections of a stadium bowl. The layout is schematic: clockwise by cell number, inner tier first.

use std::f64::consts::TAU;

use maud::{Markup, html};

use crate::CellView;
use crate::format::{format_points, format_share};
use crate::plot::{AMBER, BACKGROUND, GREEN, HEIGHT, RED, WIDTH, render_legend, render_svg};
use crate::tables::MAX_ROW_COUNT;

const CENTER: (f64, f64) = (WIDTH / 2.0, HEIGHT / 2.0 + 14.0);
const INNER_RADII: (f64, f64) = (80.0, 40.0);
const OUTER_RADII: (f64, f64) = (196.0, 104.0);
const IDLE_COLOR: &str = "#66738a";
const LIME: &str = "#b5dc63";
const ORANGE: &str = "#fb8f52";
/// Sections have room for their number up to this many cells.
const MAX_LABELED_CELL_COUNT: usize = 60;

/// `is_live` pages list only the worst cells, so a section of a large bowl links to a search for its cell.
pub fn render_bowl(title: &str, cells: &[CellView], is_live: bool) -> Markup {
    let tier_count = (cells.len() as f64 / 20.0).sqrt().ceil().max(1.0) as usize;
    let tier_length = cells.len().div_ceil(tier_count).max(1);
    let legend =
        [("≥ 90%", GREEN), ("≥ 75%", LIME), ("≥ 50%", AMBER), ("less", ORANGE), ("fault", RED), ("idle", IDLE_COLOR)];
    let is_searched = is_live && cells.len() > MAX_ROW_COUNT;
    let content = html! {
        (render_legend(legend))
        g transform={ "translate(" (CENTER.0) " " (CENTER.1) ") scale(0.8)" } fill="none" stroke="#4f8f73" {
            rect x="-62" y="-33" width="124" height="66" fill="#17402f" {}
            path d="M0-33v66M-62-17h18v34h-18M62-17h-18v34h18" {}
            circle r="10" {}
        }
        g stroke=[(cells.len() > 1).then_some(BACKGROUND)] stroke-width=(format!("{:.1}", 5.0 / tier_count.max(2) as f64)) {
            @for (tier, tier_cells) in cells.chunks(tier_length).enumerate() {
                @for (index, cell) in tier_cells.iter().enumerate() {
                    @let turns = [index, index + 1].map(|edge| (edge as f64 - 0.5) / tier_cells.len() as f64);
                    @let depths = [tier, tier + 1].map(|edge| edge as f64 / tier_count as f64);
                    (render_section(tier * tier_length + index, cell, [turns, depths], cells.len(), is_searched))
                }
            }
        }
    };
    render_svg(title, &content)
}

fn render_section(
    number: usize,
    cell: &CellView,
    [turns, depths]: [[f64; 2]; 2],
    cell_count: usize,
    is_searched: bool,
) -> Markup {
    let step_count = (120.0 * (turns[1] - turns[0])).ceil() as u32;
    let get_turn = move |step| turns[0] + (turns[1] - turns[0]) * f64::from(step) / f64::from(step_count);
    let trace_arc = |depth| (0..=step_count).map(move |step| locate_point(get_turn(step), depth));
    let (x, y) = locate_point(turns[0].midpoint(turns[1]), depths[0].midpoint(depths[1]));
    let counts = &cell.counts;
    let served_share = format_share(counts.served_count, counts.count_settled());
    html! {
        a.cell href={ @if is_searched { "?cell=" (number) } "#cell-" (number) } tabindex="-1" {
            title {
                "Cell " (number) ": " (served_share) " served"
                @if let Some(fault) = cell.fault { ", " (fault) }
                @if counts.late_count > 0 { ", " (counts.late_count) " late" }
            }
            polygon points=(format_points(trace_arc(depths[0]).chain(trace_arc(depths[1]).rev())))
                fill=(choose_color(cell)) {}
            @if cell_count <= MAX_LABELED_CELL_COUNT {
                text x=(x.round()) y=(y.round()) dy="5" text-anchor="middle" fill="#0c1018" stroke="none" font-weight="bold" {
                    @if cell_count <= 8 { (number) ": " (served_share) } @else { (number) }
                }
            }
        }
    }
}

/// `turn` runs clockwise from 0 at the top to 1, and `depth` from 0 at the pitch to 1.
fn locate_point(turn: f64, depth: f64) -> (f64, f64) {
    let (sine, cosine) = (TAU * turn).sin_cos();
    // A superellipse, which has straighter sides than an ellipse.
    let scale = (sine.abs().powi(3) + cosine.abs().powi(3)).cbrt().recip();
    let get_radius = |inner: f64, outer: f64| scale * (inner + depth * (outer - inner));
    (
        CENTER.0 + sine * get_radius(INNER_RADII.0, OUTER_RADII.0),
        CENTER.1 - cosine * get_radius(INNER_RADII.1, OUTER_RADII.1),
    )
}

fn choose_color(cell: &CellView) -> &'static str {
    match (100 * cell.counts.served_count).checked_div(cell.counts.count_settled()) {
        _ if cell.counts.late_count > 0 || cell.fault.is_some() => RED,
        None => IDLE_COLOR,
        Some(90..) => GREEN,
        Some(75..) => LIME,
        Some(50..) => AMBER,
        Some(_) => ORANGE,
    }
}
