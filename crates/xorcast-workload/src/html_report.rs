//! report.html: the dashboard's page, filled from the records of a finished run.

use std::path::Path;
use std::time::Duration;

use xorcast_dashboard::{
    Alert, CellView, ClipView, Health, Indicator, Interval, RequestCounts, Row, Severity, VenueView, format_rate,
    sum_phones,
};
use xorcast_proto::{Completion, RequestStage};

use crate::check::figures::get_quantile;
use crate::check::{RequestSummary, summarize_requests};
use crate::process_state::ProcessState;
use crate::{
    EventKind, Figures, OriginRecord, Outcome, Report, Verdict, Workload, WorkloadError, read_records, visit_records,
};

const FILE_NAME: &str = "report.html";
/// A longer run has intervals of several seconds.
const MAX_INTERVAL_COUNT: f64 = 300.0;
/// Longer waits fall in the histogram's last bucket.
const MAX_WAIT_S: f64 = 300.0;

pub(crate) fn write_html_report(workload: &Workload, report: &Report, directory: &Path) -> Result<(), WorkloadError> {
    let requests = read_records(directory)?;
    let summaries = summarize_requests(workload, directory, &requests)?;
    let mut view = VenueView {
        title: "Run report".to_owned(),
        badges: vec![
            format!("scheme: {}", report.scheme),
            format!("scale: {}", report.scale),
            if report.has_passed() { "no violation found" } else { "A CHECK FAILED" }.to_owned(),
        ],
        is_live: false,
        alerts: report.verdicts.iter().filter_map(build_alert).collect(),
        readiness: None,
        deadline_s: workload.scenario.deadline_s,
        origin_cap_mbit_s: workload.scenario.origin_mbit_s,
        exact_startups_s: None,
        cells: vec![CellView::default(); workload.scenario.cell_count as usize],
        clips: workload.clips.iter().map(|clip| ClipView { clip_id: clip.id.clone(), ..ClipView::default() }).collect(),
        intervals: create_intervals(&summaries),
        tables: vec![
            ("Promises", report.verdicts.iter().map(describe_verdict).collect()),
            ("Figures", describe_figures(&report.figures)),
            ("Workload, after scaling", describe_workload(workload)),
        ],
        ..VenueView::default()
    };
    summaries.iter().for_each(|summary| add_request(&mut view, summary));
    add_startups(&mut view, &summaries);
    view.clips.retain(|clip| clip.counts != RequestCounts::default());
    add_phone_counts(&mut view, workload);
    visit_records(directory, |record: OriginRecord| {
        if let Some(interval) = find_interval(&mut view.intervals, record.second as f64) {
            *interval.origin_bytes_per_second.get_or_insert_default() += record.sent_bytes as f64 / interval.duration_s;
        }
    })?;
    let path = directory.join(FILE_NAME);
    std::fs::write(&path, view.render_page()).map_err(|error| WorkloadError::from_write(&path, error))
}

/// Returns empty intervals from the first request to the last result.
fn create_intervals(summaries: &[RequestSummary]) -> Vec<Interval> {
    let start_s = summaries.iter().map(|summary| summary.start_s).fold(0.0, f64::min).floor();
    let end_times = summaries.iter().map(|summary| summary.record.finished_at_s.unwrap_or(summary.start_s));
    let span_s = end_times.fold(1.0, f64::max).floor() + 1.0 - start_s;
    let duration_s = (span_s / MAX_INTERVAL_COUNT).ceil();
    let create_interval = |number| Interval {
        end_s: start_s + duration_s * f64::from(number),
        duration_s,
        origin_bytes_per_second: Some(0.0),
        ..Interval::default()
    };
    (1..=(span_s / duration_s).ceil() as u32).map(create_interval).collect()
}

fn find_interval(intervals: &mut [Interval], time_s: f64) -> Option<&mut Interval> {
    let index = intervals.partition_point(|interval| interval.end_s <= time_s);
    intervals.get_mut(index).filter(|interval| interval.end_s - interval.duration_s <= time_s)
}

/// Counts a request as its phone would report it. One that the workload abandons counts in no share.
fn add_request(view: &mut VenueView, summary: &RequestSummary) {
    let record = summary.record;
    let convert_time = |time_s: f64| Duration::from_secs_f64(time_s.clamp(0.0, MAX_WAIT_S));
    let is_refused = record.outcome == Outcome::Refused;
    let acceptance = record.decided_at_s.filter(|_| !is_refused).map(|_| RequestStage::Accepted(record.rendition));
    let lateness = (!(is_refused || summary.is_played() || summary.is_abandoned)).then_some(RequestStage::Late);
    let completion = record.finished_at_s.filter(|_| record.outcome == Outcome::Completed).map(|finished_at_s| {
        RequestStage::Completed(Completion {
            rendition: record.rendition,
            wait: convert_time(finished_at_s - summary.start_s),
            startup: summary.startup_s.filter(|_| !summary.is_abandoned).map(convert_time),
            source_bytes: record.get_source_bytes(),
        })
    });
    let refused_count = u64::from(is_refused && !summary.is_abandoned);
    let reasons = record.refusal_reason.filter(|_| refused_count > 0).map(|reason| (reason, 1));
    let mut decision =
        RequestCounts { refused_count, refusal_counts: reasons.into_iter().collect(), ..Default::default() };
    acceptance.into_iter().for_each(|stage| decision.record_stage(stage));
    let mut result = RequestCounts::default();
    let abandonment = summary.abandoned_wait_s.map(|wait_s| RequestStage::Abandoned(convert_time(wait_s)));
    lateness.into_iter().chain(completion).chain(abandonment).for_each(|stage| result.record_stage(stage));
    for (counts, time_s) in [(decision, record.decided_at_s), (result, record.finished_at_s)] {
        view.cells[summary.cell.0 as usize].counts.add_counts(&counts);
        view.clips[summary.clip].counts.add_counts(&counts);
        if let Some(interval) = time_s.and_then(|time_s| find_interval(&mut view.intervals, time_s)) {
            interval.counts.add_counts(&counts);
        }
    }
}

/// Gives the page the exact quantiles, which report.json has too.
fn add_startups(view: &mut VenueView, summaries: &[RequestSummary]) {
    let counted = summaries.iter().filter(|summary| !summary.is_abandoned && summary.play.is_none());
    let mut startups: Vec<_> = counted.filter_map(|summary| Some((summary.startup_s?, summary))).collect();
    startups.sort_by(|left, right| left.0.total_cmp(&right.0));
    let (mut all, mut by_cell, mut by_clip) =
        (Vec::new(), vec![Vec::new(); view.cells.len()], vec![Vec::new(); view.clips.len()]);
    for (startup_s, summary) in startups {
        all.push(startup_s);
        by_cell[summary.cell.0 as usize].push(startup_s);
        by_clip[summary.clip].push(startup_s);
    }
    let get_quantiles =
        |times_s: Vec<f64>| (!times_s.is_empty()).then(|| [0.5, 0.99].map(|quantile| get_quantile(&times_s, quantile)));
    view.exact_startups_s = get_quantiles(all);
    view.cells.iter_mut().zip(by_cell).for_each(|(cell, times_s)| cell.exact_startups_s = get_quantiles(times_s));
    view.clips.iter_mut().zip(by_clip).for_each(|(clip, times_s)| clip.exact_startups_s = get_quantiles(times_s));
}

/// Replays the phones' events. The cells keep the counts of the last interval.
fn add_phone_counts(view: &mut VenueView, workload: &Workload) {
    let mut phones = workload.phones.clone();
    let mut process_states: Vec<_> = phones.iter().map(ProcessState::new).collect();
    let mut events = workload.events.iter().peekable();
    for interval in &mut view.intervals {
        while let Some(event) = events.next_if(|event| event.time_s < interval.end_s) {
            match event.kind {
                EventKind::OptOut { phone } => phones[phone].is_sharing = false,
                EventKind::OptIn { phone } => phones[phone].is_sharing = true,
                EventKind::Move { phone, cell, .. } => phones[phone].cell = Some(cell),
                _ => {}
            }
            if let Some(phone) = event.kind.get_phone() {
                process_states[phone].apply_event(event.kind);
            }
        }
        view.cells.iter_mut().for_each(|cell| cell.phones = Default::default());
        for (phone, state) in phones.iter().zip(&process_states) {
            if let Some(cell) = phone.cell.filter(|_| state.is_running()) {
                let counts = &mut view.cells[cell.0 as usize].phones;
                counts.phone_count += 1;
                counts.sharer_count += u64::from(phone.is_sharing);
            }
        }
        interval.phones = sum_phones(&view.cells);
    }
}

/// Returns `None` for a promise that has passed.
fn build_alert(verdict: &Verdict) -> Option<Alert> {
    let promise = verdict.promise.get_description();
    if verdict.violations.is_empty() {
        let details = format!("The results have no {}.", verdict.missing_records.join(" and no "));
        return (!verdict.is_checked)
            .then(|| Alert::new(Severity::Warning, format!("NOT CHECKED: {promise}"), details));
    }
    let violations: Vec<_> = verdict.violations.iter().map(ToString::to_string).collect();
    Some(Alert::new(Severity::Critical, format!("FAILED: {promise}"), violations.join("; ")))
}

fn describe_verdict(verdict: &Verdict) -> Row {
    let violations: Vec<_> =
        verdict.violations.iter().map(|violation| format!("{} × {}", violation.count, violation.rule)).collect();
    let (status, health) = match (violations.is_empty(), verdict.is_checked) {
        (false, _) => (violations.join(", "), Health::Failed),
        (true, true) => ("pass".to_owned(), Health::Good),
        (true, false) => (verdict.format_status(), Health::Degraded),
    };
    Row::new(verdict.promise.get_description(), status, Indicator::Health(health))
}

fn describe_figures(figures: &Figures) -> Vec<Row> {
    let shares = [
        ("Started within 1 s", figures.started_share),
        ("Served by bytes", figures.served_byte_share),
        ("Served in the worst cell", figures.worst_cell_served_share),
        ("Served in the least popular quartile", figures.served_share_by_quartile[3]),
        ("Served mostly by XOR", figures.coded_share),
    ];
    let durations = [
        ("Longest startup time", figures.startup_max_s),
        ("Median wait", figures.latency_p50_s),
        ("99th percentile wait", figures.latency_p99_s),
        ("Slowest refusal", figures.slowest_refusal_s),
    ];
    let play_shares = [("Smooth plays", figures.plays.smooth_share), ("Watched plays", figures.plays.watched_share)];
    let shares = shares.into_iter().chain(play_shares.into_iter().filter(|_| figures.plays.play_count > 0));
    let share_rows = shares.map(|(label, share)| {
        Row::new(
            label,
            xorcast_dashboard::format_percentage(share, 1),
            Indicator::Progress { part: (1000.0 * share) as u64, total: 1000 },
        )
    });
    let seek_waits =
        [("Median wait after a seek", figures.seek_p50_s), ("99th percentile after a seek", figures.seek_p99_s)];
    let durations = durations.into_iter().chain(seek_waits.into_iter().filter(|_| figures.seek_count > 0));
    let duration_rows = durations.map(|(label, seconds)| Row::new(label, format!("{seconds:.2} s"), Indicator::None));
    share_rows.chain(duration_rows).collect()
}

fn describe_workload(workload: &Workload) -> Vec<Row> {
    let scenario = &workload.scenario;
    let format_length = |length: usize| xorcast_dashboard::format_count(length as u64);
    let rows = [
        ("Phones", format_length(workload.phones.len())),
        ("Cells", scenario.cell_count.to_string()),
        ("Clips", format_length(workload.clips.len())),
        ("Requests", format_length(workload.list_requests().count())),
        ("Bus of each cell", format!("{}, {:.1}% loss", format_rate(scenario.bus_mbit_s), 100.0 * scenario.bus_loss)),
        ("Origin cap", format_rate(scenario.origin_mbit_s)),
        ("Seed", scenario.seed.to_string()),
    ];
    let overrides = workload.overrides.iter().map(|text| ("Override", text.clone()));
    let channel = workload.has_channels().then(|| ("Each Wi-Fi channel", format_rate(scenario.channel_mbit_s)));
    rows.into_iter()
        .chain(channel)
        .chain(overrides)
        .map(|(label, value)| Row::new(label, value, Indicator::None))
        .collect()
}
