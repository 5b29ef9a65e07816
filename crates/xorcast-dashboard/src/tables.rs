//! The tables of cells and of clips, and the two-column tables.

use std::cmp::Reverse;

use maud::{Markup, Render, html};

use crate::format::{format_count, format_quantiles, format_share, format_startups};
use crate::search::{render_search, select_rows};
use crate::{ClipView, ExactStartups, Health, Indicator, RequestCounts, Row, VenueView};

pub(crate) const MAX_ROW_COUNT: usize = 50;

struct Entry<'a> {
    /// Unique in the page, and the same at each update.
    id: String,
    name: String,
    counts: &'a RequestCounts,
    exact_startups_s: ExactStartups,
    fault: Option<&'a str>,
    details: Vec<Row>,
}

/// Cells with a fault come first, then those with late requests, then those with the lowest played and served share.
/// A report lists all of them.
pub(crate) fn render_cell_table(view: &VenueView) -> Markup {
    let (query, max_count) = (view.cell_query.as_deref(), if view.is_live { MAX_ROW_COUNT } else { usize::MAX });
    let mut cells: Vec<_> = (0..).zip(&view.cells).collect();
    cells.sort_by_key(|(_, cell)| (cell.fault.is_none(), cell.counts.get_service_rank()));
    let is_found = select_rows(&mut cells, query, max_count);
    let entries = cells.into_iter().map(|(number, cell)| {
        let [sharer_count, phone_count] = [cell.phones.sharer_count, cell.phones.phone_count].map(format_count);
        let sharing = Row::with_text("Sharing", format!("{sharer_count} of {phone_count} phones"));
        Entry {
            id: format!("cell-{number}"),
            name: format!("Cell {number}"),
            counts: &cell.counts,
            exact_startups_s: cell.exact_startups_s,
            fault: cell.fault,
            details: [&[sharing], &cell.details[..]].concat(),
        }
    });
    html! {
        (render_entries("cells", "Cell", entries))
        (render_search("cell", query, is_found, view.cells.len(), max_count))
    }
}

pub(crate) fn render_requested_clips(clips: &[ClipView]) -> Markup {
    let mut clips: Vec<_> = clips.iter().collect();
    clips.sort_by_key(|clip| Reverse(count_requests(&clip.counts)));
    render_clips("requested-clips", &clips, "No clip has been requested.")
}

/// Clips differ widely in their request counts, so they are ordered by counts instead of shares.
pub(crate) fn render_refused_clips(clips: &[ClipView]) -> Markup {
    let count_failures = |clip: &ClipView| clip.counts.refused_count + clip.counts.late_count;
    let mut clips: Vec<_> = clips.iter().filter(|clip| count_failures(clip) > 0).collect();
    clips.sort_by_key(|clip| Reverse(count_failures(clip)));
    render_clips("refused-clips", &clips, "No request for a clip of the catalog has been refused or late.")
}

fn count_requests(counts: &RequestCounts) -> u64 {
    counts.accepted_count + counts.refused_count
}

fn render_clips(id: &str, clips: &[&ClipView], empty_text: &str) -> Markup {
    let entries = clips.iter().take(MAX_ROW_COUNT).map(|clip| Entry {
        id: format!("{id}-{}", hex::encode(&clip.clip_id)),
        name: clip.title.as_ref().unwrap_or(&clip.clip_id).clone(),
        counts: &clip.counts,
        exact_startups_s: clip.exact_startups_s,
        fault: None,
        details: clip.title.iter().map(|_| Row::with_text("ID", &clip.clip_id)).chain(clip.details.clone()).collect(),
    });
    html! {
        (render_entries(id, "Clip", entries))
        @if clips.is_empty() { small { (empty_text) } }
        @if clips.len() > MAX_ROW_COUNT {
            small { "The first " (MAX_ROW_COUNT) " of " (format_count(clips.len() as u64)) " clips." }
        }
    }
}

fn render_entries<'a>(id: &str, kind: &str, entries: impl Iterator<Item = Entry<'a>>) -> Markup {
    html! {
        div.scroll id=(id) {
            table.entries {
                thead {
                    tr {
                        th { (kind) } th { "Requests" } th { "Played" } th.wide { "Served" } th.wide { "Late" }
                        th { "Refused" } th.wide { "Startup p99" }
                    }
                }
                @for entry in entries { (entry) }
            }
        }
    }
}

impl Render for Entry<'_> {
    fn render(&self) -> Markup {
        let counts = self.counts;
        let main_reason = counts.refusal_counts.iter().max_by_key(|(_, count)| **count).map(|(reason, _)| reason);
        let describe_count = |label: &str, count| Row::with_text(label, format_count(count));
        let outcomes = [
            describe_count("Accepted", counts.accepted_count),
            describe_count("Played in the original", counts.served_count),
            describe_count("Played in the low rendition", counts.low_count),
        ];
        let refusals =
            counts.refusal_counts.iter().map(|(reason, &count)| describe_count(&format!("Refused: {reason}"), count));
        let [median, tail] = format_startups(counts, self.exact_startups_s);
        let startup = Row::with_text("Startup p50, p99", format!("{median}, {tail}"));
        let ([median_wait, tail_wait], abandoned_count) =
            (format_quantiles(&counts.abandoned_waits), counts.count_abandoned());
        let abandonment = [
            describe_count("Abandoned", abandoned_count),
            Row::with_text("Their wait p50, p99", format!("{median_wait}, {tail_wait}")),
        ];
        let abandonment = abandonment.into_iter().filter(|_| abandoned_count > 0);
        let details: Vec<_> = outcomes.into_iter().chain(refusals).chain([startup]).chain(abandonment).collect();
        html! {
            tbody id={ (self.id) "-row" } {
                tr {
                    th scope="row" {
                        details id=(self.id) {
                            summary {
                                bdi { (self.name) }
                                @if let Some(fault) = self.fault { " " b.failed { (fault) } }
                            }
                        }
                    }
                    td {
                        (format_count(count_requests(counts)))
                        @if abandoned_count > 0 { small { (format_count(abandoned_count)) " abandoned" } }
                    }
                    td {
                        (format_share(counts.count_played(), counts.count_settled()))
                        @if counts.late_count > 0 { small.narrow.failed { (format_count(counts.late_count)) " late" } }
                    }
                    td.wide { (format_share(counts.served_count, counts.count_settled())) }
                    td.wide.failed[counts.late_count > 0] { (format_count(counts.late_count)) }
                    td {
                        (format_count(counts.refused_count))
                        @if let Some(reason) = main_reason { small { (reason.as_str().replace('_', " ")) } }
                    }
                    td.wide { (tail) }
                }
                tr.details { td colspan="7" { (render_rows(details.iter().chain(&self.details))) } }
            }
        }
    }
}

pub(crate) fn render_rows<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Markup {
    html! { table.rows { @for row in rows { (row) } } }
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
