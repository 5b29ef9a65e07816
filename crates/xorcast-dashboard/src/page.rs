//! The page: alerts, headline figures, the tables of cells and clips, charts, and further tables.

use maud::{Markup, Render, html};
use xorcast_proto::SourceBytes;

use crate::bowl::render_bowl;
use crate::channels::{find_channel_alert, render_channel_table};
use crate::document::{PageKind, render_document};
use crate::format::{format_count, format_quantiles, format_rate, format_share, format_startups};
use crate::histogram::render_wait_histogram;
use crate::plot::{AMBER, BLUE, GRAY, GREEN, RED, VIOLET};
use crate::tables::{MAX_ROW_COUNT, render_cell_table, render_refused_clips, render_requested_clips, render_rows};
use crate::{Figure, Interval, LineChart, RequestCounts, Series, VenueView};

const MEGABITS_PER_BYTE: f64 = 8e-6;
/// A live page averages the origin's load over this many of the latest intervals.
const ORIGIN_INTERVAL_COUNT: usize = 3;

/// A source's name, its color, and its part of the bytes.
type Source = (&'static str, &'static str, fn(SourceBytes) -> u64);
const SOURCES: [Source; 4] = [
    ("cache", BLUE, |bytes| bytes.cache),
    ("XOR", GREEN, |bytes| bytes.xor),
    ("plain", VIOLET, |bytes| bytes.plain),
    ("origin", AMBER, |bytes| bytes.origin),
];

impl VenueView {
    /// Returns a complete HTML document.
    pub fn render_page(&self) -> String {
        let totals = RequestCounts::sum_counts(self.cells.iter().map(|cell| &cell.counts));
        let (bowl_title, wait_title) = ("Served share by cell", "Time to the whole clip");
        let [sources, origin, decisions, sharers] = self.create_time_charts();
        let charts = [
            (origin.title.as_str(), origin.render()),
            (&decisions.title, decisions.render()),
            (&sources.title, sources.render()),
            (wait_title, render_wait_histogram(wait_title, &totals.waits, self.deadline_s)),
            (&sharers.title, sharers.render()),
        ];
        let tables = self.tables.iter().map(|(title, rows)| (*title, render_rows(rows)));
        let content = html! {
            @if let Some(readiness) = &self.readiness {
                (render_figures("readiness-figures", &readiness.figures))
                section {
                    h2 { "Forecast requests that each cell can serve without the origin, worst first" }
                    div #readiness.scroll { (render_rows(readiness.cells.iter().take(MAX_ROW_COUNT))) }
                    @if readiness.cells.len() > MAX_ROW_COUNT {
                        small { "The worst " (MAX_ROW_COUNT) " of " (format_count(readiness.cells.len() as u64)) "." }
                    }
                }
            }
            (render_figures("figures", &self.list_figures(&totals)))
            div.lists {
                section { h2 { "Cells, worst first" } (render_cell_table(self)) }
                section { h2 { (bowl_title) } (render_bowl(bowl_title, &self.cells, self.is_live)) }
                @if let Some(channels) = &self.channels {
                    section.full {
                        h2 { "Wi-Fi channels, worst first" }
                        (render_channel_table(channels, self.channel_query.as_deref()))
                    }
                }
                section { h2 { "Most requested clips" } (render_requested_clips(&self.clips)) }
                section { h2 { "Most refused or late clips" } (render_refused_clips(&self.clips)) }
            }
            div.panels {
                @for (title, panel) in charts.into_iter().chain(tables) {
                    section { h2 { (title) } (panel) }
                }
            }
        };
        let kind = if self.is_live { PageKind::Live } else { PageKind::Report };
        let alerts =
            Vec::from_iter(self.alerts.iter().cloned().chain(self.channels.as_deref().and_then(find_channel_alert)));
        render_document(&self.title, &self.badges, kind, &alerts, &content)
    }

    fn list_figures(&self, totals: &RequestCounts) -> [Figure; 9] {
        let settled_count = totals.count_settled();
        let byte_count =
            SOURCES.map(|(.., select)| select(totals.source_bytes)).into_iter().fold(0, u64::saturating_add);
        let [median_startup, tail_startup] = format_startups(totals, self.exact_startups_s);
        let describe_startup = |name, value| Figure::new(name, value, "until playback can begin");
        let accepted_note = format!("of {} accepted", format_count(totals.accepted_count));
        let [median_wait, tail_wait] = format_quantiles(&totals.abandoned_waits);
        let abandoned_note = match totals.count_abandoned() {
            0 => "left by the fan".to_owned(),
            _ => format!("waited {median_wait}; p99 {tail_wait}"),
        };
        let origin_note = format!("of bytes; origin {}", format_share(totals.source_bytes.origin, byte_count));
        [
            Figure::with_share("Played", totals.count_played(), settled_count, "requests"),
            Figure::with_share("Served", totals.served_count, settled_count, "in the original"),
            describe_startup("Startup p50", median_startup),
            describe_startup("Startup p99", tail_startup),
            Figure {
                is_failed: totals.late_count > 0,
                ..Figure::new("Late", format_count(totals.late_count), accepted_note)
            },
            Figure::with_share("Refused", totals.refused_count, settled_count, "requests"),
            Figure::new("Abandoned", format_count(totals.count_abandoned()), abandoned_note),
            self.describe_origin_load(),
            Figure::new("By XOR", format_share(totals.source_bytes.xor, byte_count), origin_note),
        ]
    }

    /// Returns the current load in a live page, and the mean load in a report.
    fn describe_origin_load(&self) -> Figure {
        let intervals = self.intervals.iter().rev().take(if self.is_live { ORIGIN_INTERVAL_COUNT } else { usize::MAX });
        let rates: Vec<_> = intervals.filter_map(|interval| interval.origin_bytes_per_second).collect();
        let share = rates.iter().sum::<f64>() / rates.len() as f64 * MEGABITS_PER_BYTE / self.origin_cap_mbit_s;
        let value = if share.is_finite() { format!("{:.0}%", 100.0 * share) } else { "–".to_owned() };
        let name = if self.is_live { "Origin load" } else { "Mean origin load" };
        Figure::new(name, value, format!("of the {} cap", format_rate(self.origin_cap_mbit_s)))
    }

    fn create_time_charts(&self) -> [LineChart; 4] {
        let create_series = |name: &str, color, get_value: &dyn Fn(&Interval) -> f64| Series {
            name: name.to_owned(),
            color: Some(color),
            points: (self.intervals.iter())
                .map(|interval| (interval.end_s, if interval.is_gap { f64::NAN } else { get_value(interval) }))
                .collect(),
        };
        let create_rate = |name, color, get_amount: &dyn Fn(&RequestCounts) -> f64| {
            create_series(name, color, &|interval| self.average_rate(interval.end_s, get_amount))
        };
        let create_chart = |title: &str, y_label: &str, is_stacked, series| LineChart {
            title: title.to_owned(),
            x_label: if self.is_live { "seconds from now" } else { "seconds from the start of halftime" }.to_owned(),
            y_label: y_label.to_owned(),
            series,
            is_stacked,
            ..LineChart::default()
        };
        let sources = SOURCES.map(|(name, color, select)| {
            create_rate(name, color, &|counts| select(counts.source_bytes) as f64 * MEGABITS_PER_BYTE)
        });
        let get_egress = |interval: &Interval| interval.origin_bytes_per_second.unwrap_or(f64::NAN) * MEGABITS_PER_BYTE;
        let mut origin = create_chart("Origin load", "Mbit/s", true, vec![create_series("egress", AMBER, &get_egress)]);
        origin.threshold = Some((self.origin_cap_mbit_s, format!("cap: {}", format_rate(self.origin_cap_mbit_s))));
        let decisions = vec![
            create_rate("accepted", GREEN, &|counts| counts.accepted_count as f64),
            create_rate("refused", RED, &|counts| counts.refused_count as f64),
        ];
        let phones = vec![
            create_series("sharing", GREEN, &|interval| interval.phones.sharer_count as f64),
            create_series("present", GRAY, &|interval| interval.phones.phone_count as f64),
        ];
        [
            create_chart("Bytes by source", "Mbit/s, at completion", true, sources.into()),
            origin,
            create_chart("Admissions and refusals", "requests per second", true, decisions),
            create_chart("Sharers", "phones", false, phones),
        ]
    }

    /// Averages over five seconds around `time_s`, because a small venue has only a few events each second.
    fn average_rate(&self, time_s: f64, get_amount: &dyn Fn(&RequestCounts) -> f64) -> f64 {
        let window = self.intervals.iter().filter(|interval| !interval.is_gap && (interval.end_s - time_s).abs() < 2.5);
        let amount: f64 = window.clone().map(|interval| get_amount(&interval.counts)).sum();
        amount / window.map(|interval| interval.duration_s).sum::<f64>()
    }
}

fn render_figures(id: &str, figures: &[Figure]) -> Markup {
    html! {
        dl id=(id) {
            @for Figure { name, value, note, is_failed } in figures {
                div.failed[*is_failed] { dt { (name) } dd { (value) small { (note) } } }
            }
        }
    }
}
