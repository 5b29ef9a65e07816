//! The page: headline figures, six charts and the tables.

use maud::{DOCTYPE, Markup, PreEscaped, Render, html};

use crate::bowl::render_bowl;
use crate::format::{format_count, format_share, format_value};
use crate::histogram::render_wait_histogram;
use crate::plot::{AMBER, BLUE, GRAY, GREEN, RED, VIOLET};
use crate::{Health, Indicator, Interval, LineChart, RequestCounts, Row, SOURCE_NAMES, Series, VenueView, sum_crowds};

/// Allows a page nothing but its inline style and its empty icon.
pub const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; img-src data:";
const REFRESH_INTERVAL_S: u32 = 2;
const MEGABITS_PER_BYTE: f64 = 8e-6;

impl VenueView {
    /// Returns a complete HTML document.
    pub fn render_page(&self) -> String {
        let mut totals = RequestCounts::default();
        self.cells.iter().for_each(|cell| totals.add_counts(&cell.counts));
        let (bowl_title, wait_title) = ("Served share by cell", "Waits");
        let [sources, origin, decisions, sharers] = self.create_time_charts();
        let panels = [
            (bowl_title, render_bowl(bowl_title, &self.cells)),
            (&sources.title, sources.render()),
            (&origin.title, origin.render()),
            (wait_title, render_wait_histogram(wait_title, &totals.wait_histogram, self.deadline_s)),
            (&decisions.title, decisions.render()),
            (&sharers.title, sharers.render()),
        ];
        let tables = self.tables.iter().map(|(title, rows)| (*title, html! { table { @for row in rows { (row) } } }));
        let content = html! {
            (self.render_figures(&totals))
            div.panels {
                @for (title, panel) in panels.into_iter().chain(tables) {
                    section { h2 { (title) } (panel) }
                }
            }
        };
        render_document(&self.title, &self.badges, self.is_live, &content)
    }

    fn render_figures(&self, totals: &RequestCounts) -> Markup {
        let (ended_count, crowd) = (totals.count_ended(), sum_crowds(&self.cells));
        let byte_count = totals.source_bytes.into_iter().fold(0, u64::saturating_add);
        let [_, xor_share, _, origin_share] = totals.source_bytes.map(|bytes| format_share(bytes, byte_count));
        let describe_part = |name, part, total, unit| {
            (name, format_share(part, total), format!("{} of {} {unit}", format_count(part), format_count(total)))
        };
        let figures = [
            describe_part("Served", totals.served_count, ended_count, "requests"),
            describe_part("Refused", totals.refused_count, ended_count, "requests"),
            ("Late", format_count(totals.late_count), format!("of {} accepted", format_count(totals.accepted_count))),
            ("By XOR", xor_share, "of delivered bytes".to_owned()),
            ("From the origin", origin_share, "of delivered bytes".to_owned()),
            describe_part("Sharing", crowd.sharer_count, crowd.phone_count, "phones"),
        ];
        html! {
            dl {
                @for (name, value, note) in figures {
                    div.alert[name == "Late" && totals.late_count > 0] { dt { (name) } dd { (value) small { (note) } } }
                }
            }
        }
    }

    fn create_time_charts(&self) -> [LineChart; 4] {
        let create_series = |name: &str, color, get_value: &dyn Fn(&Interval) -> f64| Series {
            name: name.to_owned(),
            color: Some(color),
            points: self.intervals.iter().map(|interval| (interval.end_s, get_value(interval))).collect(),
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
        let sources = [BLUE, GREEN, VIOLET, AMBER].into_iter().enumerate().map(|(index, color)| {
            create_rate(SOURCE_NAMES[index], color, &|counts| counts.source_bytes[index] as f64 * MEGABITS_PER_BYTE)
        });
        let get_egress = |interval: &Interval| interval.origin_bytes_per_second.unwrap_or(f64::NAN) * MEGABITS_PER_BYTE;
        let mut origin = create_chart("Origin load", "Mbit/s", true, vec![create_series("egress", AMBER, &get_egress)]);
        origin.threshold =
            Some((self.origin_cap_mbit_s, format!("cap: {} Mbit/s", format_value(self.origin_cap_mbit_s))));
        let decisions = vec![
            create_rate("accepted", GREEN, &|counts| counts.accepted_count as f64),
            create_rate("refused", RED, &|counts| counts.refused_count as f64),
        ];
        let phones = vec![
            create_series("sharing", GREEN, &|interval| interval.crowd.sharer_count as f64),
            create_series("present", GRAY, &|interval| interval.crowd.phone_count as f64),
        ];
        [
            create_chart("Bytes by source", "Mbit/s, at completion", true, sources.collect()),
            origin,
            create_chart("Admissions and refusals", "requests per second", true, decisions),
            create_chart("Sharers", "phones", false, phones),
        ]
    }

    /// Averages over five seconds around `time_s`, because a small venue has only a few events each second.
    fn average_rate(&self, time_s: f64, get_amount: &dyn Fn(&RequestCounts) -> f64) -> f64 {
        let window = self.intervals.iter().filter(|interval| (interval.end_s - time_s).abs() < 2.5);
        let amount: f64 = window.clone().map(|interval| get_amount(&interval.counts)).sum();
        amount / window.map(|interval| interval.duration_s).sum::<f64>()
    }
}

impl Render for Row {
    fn render(&self) -> Markup {
        let class = match self.indicator {
            Indicator::Health(Health::Good) => Some("good"),
            Indicator::Health(Health::Degraded) => Some("degraded"),
            Indicator::Health(Health::Failed) => Some("failed"),
            _ => None,
        };
        html! {
            tr class=[class] {
                th scope="row" { (self.label) }
                td {
                    (self.value)
                    @if let Indicator::Progress { part, total } = self.indicator {
                        progress value=(part) max=(total.max(1)) aria-label=(self.label) {}
                    }
                }
            }
        }
    }
}

/// Returns a page that shows `message` in place of the live dashboard, and keeps reloading.
pub fn render_message_page(message: &str) -> String {
    render_document("No live data", &[], true, &html! { section.alert role="alert" { (message) } })
}

fn render_document(title: &str, badges: &[String], is_live: bool, content: &Markup) -> String {
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content=(CONTENT_SECURITY_POLICY);
                @if is_live { meta http-equiv="refresh" content=(REFRESH_INTERVAL_S); }
                link rel="icon" href="data:,";
                title { (title) " – xorcast" }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header {
                    h1 { b { "xorcast" } " " (title) }
                    @for badge in badges { span { (badge) } }
                }
                main { (content) }
            }
        }
    };
    document.into_string()
}
