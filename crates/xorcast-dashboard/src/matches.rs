//! The page that lists the matches' figures and compares two of them.

use maud::{Markup, Render, html};

use crate::document::{PageKind, render_document};
use crate::format::{format_count, format_percentage, format_share};
use crate::plot::{BLUE, GREEN};
use crate::tables::render_rows;
use crate::{Alert, LineChart, RequestCounts, Row, Series, Severity};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct MatchView {
    pub number: u64,
    /// The date, or that the match has not ended.
    pub label: String,
    pub viewer_count: u64,
    pub enrolled_phone_count: u64,
    pub counts: RequestCounts,
    pub most_requested_clips: Vec<Row>,
    pub worst_cells: Vec<Row>,
}

#[derive(Clone, Copy)]
enum Unit {
    Count,
    Share,
    Seconds,
}

/// A figure's name, its unit, the sign of a change for the better (0 for neither), and its value, which is NaN if absent.
type Metric = (&'static str, Unit, f64, fn(&MatchView) -> f64);

const PLAYED: Metric = ("Played", Unit::Share, 1.0, |view| get_share(view, view.counts.count_played()));
const SERVED: Metric = ("Served in the original", Unit::Share, 1.0, |view| get_share(view, view.counts.served_count));
const METRICS: [Metric; 14] = [
    ("Requests", Unit::Count, 0.0, |view| (view.counts.accepted_count + view.counts.refused_count) as f64),
    ("Viewers", Unit::Count, 0.0, |view| view.viewer_count as f64),
    ("Enrolled phones", Unit::Count, 0.0, |view| view.enrolled_phone_count as f64),
    PLAYED,
    SERVED,
    ("Refused", Unit::Share, -1.0, |view| get_share(view, view.counts.refused_count)),
    ("Late", Unit::Count, -1.0, |view| view.counts.late_count as f64),
    ("Abandoned", Unit::Count, 0.0, |view| view.counts.count_abandoned() as f64),
    ("Startup p50", Unit::Seconds, -1.0, |view| get_startup_s(view, 0.5)),
    ("Startup p99", Unit::Seconds, -1.0, |view| get_startup_s(view, 0.99)),
    ("Bytes from the cache", Unit::Share, 0.0, |view| get_byte_share(view, view.counts.source_bytes.cache)),
    ("Bytes by XOR", Unit::Share, 0.0, |view| get_byte_share(view, view.counts.source_bytes.xor)),
    ("Bytes from peers, plain", Unit::Share, 0.0, |view| get_byte_share(view, view.counts.source_bytes.plain)),
    ("Bytes from the origin", Unit::Share, 0.0, |view| get_byte_share(view, view.counts.source_bytes.origin)),
];

fn get_share(view: &MatchView, count: u64) -> f64 {
    count as f64 / view.counts.count_settled() as f64
}

fn get_startup_s(view: &MatchView, quantile: f64) -> f64 {
    view.counts.startups.get_quantile(quantile).map_or(f64::NAN, |time| time.as_secs_f64())
}

fn get_byte_share(view: &MatchView, byte_count: u64) -> f64 {
    let bytes = view.counts.source_bytes;
    byte_count as f64
        / [bytes.cache, bytes.xor, bytes.plain, bytes.origin].map(|count| count as f64).iter().sum::<f64>()
}

fn format_figure(unit: Unit, value: f64) -> String {
    match unit {
        _ if value.is_nan() => "–".to_owned(),
        Unit::Count => format_count(value as u64),
        Unit::Share => format_percentage(value, 1),
        Unit::Seconds => format!("{} s", (value * 1000.0).round() / 1000.0),
    }
}

fn render_change(unit: Unit, better_sign: f64, change: f64) -> Markup {
    let change = (change * 1000.0).round() / 1000.0;
    let sign = if change > 0.0 { "+" } else { "−" };
    let text = match unit {
        _ if change.is_nan() || change == 0.0 => "–".to_owned(),
        Unit::Share => format!("{sign}{:.1} pt", 100.0 * change.abs()),
        _ => format!("{sign}{}", format_figure(unit, change.abs())),
    };
    html! { td.better[change * better_sign > 0.0].failed[change * better_sign < 0.0] { (text) } }
}

/// `matches` are in ascending order. `queries` are the numbers of the match to show, by default the latest, and of the
/// one to compare it with, by default its predecessor.
pub fn render_matches_page(matches: &[MatchView], queries: [Option<&str>; 2]) -> String {
    let mut alerts = Vec::new();
    let [selected, baseline] = queries.map(|query| {
        let query = query?;
        let index = matches.iter().position(|view| query.trim().parse() == Ok(view.number));
        let summary = format!("No figures of match “{query}” are kept");
        alerts.extend(index.is_none().then(|| Alert::new(Severity::Warning, summary, "Choose one of the list.")));
        index
    });
    let Some(selected) = selected.or(matches.len().checked_sub(1)) else {
        let content = html! { section { h2 { "No match yet" } "A match appears here with its first request." } };
        return render_document("Matches", &[], PageKind::Matches, &alerts, &content);
    };
    let (selected, baseline) = (&matches[selected], baseline.or(selected.checked_sub(1)).map(|index| &matches[index]));
    let compared = || [selected].into_iter().chain(baseline);
    let content = html! {
        div.lists {
            section { (render_comparison(matches, selected, baseline)) }
            div.stack {
                @if matches.len() > 1 { section { h2 { "Shares by match" } (create_chart(matches).render()) } }
                section { h2 { "All matches" } (render_match_table(matches)) }
            }
            @for view in compared() {
                section { h2 { "Most requested clips of match " (view.number) } (render_rows(&view.most_requested_clips)) }
            }
            @for view in compared() {
                section { h2 { "Worst cells of match " (view.number) } (render_rows(&view.worst_cells)) }
            }
        }
    };
    render_document("Matches", &[], PageKind::Matches, &alerts, &content)
}

fn render_comparison(matches: &[MatchView], selected: &MatchView, baseline: Option<&MatchView>) -> Markup {
    let render_select = |name: &str, number: Option<u64>| {
        html! {
            select name=(name) aria-label=(name) {
                @for view in matches.iter().rev() {
                    option value=(view.number) selected[Some(view.number) == number] { (view.number) ": " (view.label) }
                }
            }
        }
    };
    html! {
        h2 { "Match " (selected.number) @if let Some(baseline) = baseline { ", compared with match " (baseline.number) } }
        @if matches.len() > 1 {
            form.toolbar {
                input type="hidden" name="view" value="matches";
                (render_select("match", Some(selected.number)))
                (render_select("baseline", baseline.map(|view| view.number)))
                button { "Compare" }
            }
        }
        table #comparison.rows {
            thead {
                tr {
                    th { "Figure" } th { "Match " (selected.number) }
                    @if let Some(baseline) = baseline { th { "Match " (baseline.number) } th { "Change" } }
                }
            }
            @for (name, unit, better_sign, get_value) in METRICS {
                tr {
                    th scope="row" { (name) }
                    td { (format_figure(unit, get_value(selected))) }
                    @if let Some(baseline) = baseline {
                        td { (format_figure(unit, get_value(baseline))) }
                        (render_change(unit, better_sign, get_value(selected) - get_value(baseline)))
                    }
                }
            }
        }
    }
}

fn create_chart(matches: &[MatchView]) -> LineChart {
    let create_series = |name: &str, color, (.., get_value): Metric| Series {
        name: name.to_owned(),
        color: Some(color),
        points: matches.iter().map(|view| (view.number as f64, 100.0 * get_value(view))).collect(),
    };
    LineChart {
        title: "Shares by match".to_owned(),
        x_label: "match".to_owned(),
        y_label: "% of the requests".to_owned(),
        series: vec![create_series("played", BLUE, PLAYED), create_series("served", GREEN, SERVED)],
        has_integer_x: true,
        ..LineChart::default()
    }
}

fn render_match_table(matches: &[MatchView]) -> Markup {
    html! {
        div #matches.scroll {
            table.rows {
                thead { tr { th { "Match" } th { "Requests" } th { "Played" } th { "Served" } th.wide { "Late" } } }
                @for MatchView { number, label, counts, .. } in matches.iter().rev() {
                    tr {
                        th scope="row" { a href={ "?view=matches&match=" (number) } { "Match " (number) } small { (label) } }
                        td { (format_count(counts.accepted_count + counts.refused_count)) }
                        td { (format_share(counts.count_played(), counts.count_settled())) }
                        td { (format_share(counts.served_count, counts.count_settled())) }
                        td.wide.failed[counts.late_count > 0] { (format_count(counts.late_count)) }
                    }
                }
            }
        }
    }
}
