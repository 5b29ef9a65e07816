//! Alerts about what fans get although no server has failed: refusals, abandoned requests, and cells that are not ready.

use std::time::Duration;

use xorcast_api::{Readiness, Status};
use xorcast_dashboard::Severity::{Critical, Warning};
use xorcast_dashboard::{Alert, CellView, Interval, RequestCounts, format_count, format_share};
use xorcast_proto::RefusalReason;

use crate::alerts::format_cells;
use crate::view::is_cell_ready;

const RECENT_TIME_S: f64 = 30.0;
/// Fewer recent decisions do not show a trend.
const MIN_RECENT_COUNT: u64 = 20;
const WARNING_PERCENT: u64 = 10;
const CRITICAL_PERCENT: u64 = 50;
/// A fan who leaves after a shorter wait has probably swiped on.
const MIN_LONG_WAIT: Duration = Duration::from_secs(3);
const LONG_WAIT_PERCENT: u64 = 1;

/// Reports the recent refusals if they are frequent, and otherwise those of the whole match.
pub fn find_refusal_alert(cells: &[CellView], intervals: &[Interval]) -> Option<Alert> {
    let recent_intervals = intervals.iter().filter(|interval| interval.end_s > -RECENT_TIME_S && !interval.is_gap);
    let recent = RequestCounts::sum_counts(recent_intervals.map(|interval| &interval.counts));
    let totals = RequestCounts::sum_counts(cells.iter().map(|cell| &cell.counts));
    let recent_count = recent.accepted_count + recent.refused_count;
    // The intervals can be those of a match that has just ended.
    let is_recent = recent_count >= MIN_RECENT_COUNT
        && 100 * recent.refused_count >= WARNING_PERCENT * recent_count
        && recent.refused_count <= totals.refused_count;
    let (counts, request_count, period) = match is_recent {
        true => (&recent, recent_count, format!("the last {RECENT_TIME_S} s")),
        false => (&totals, totals.count_settled(), "this match".to_owned()),
    };
    // The page's share leaves out the open requests, and so is high at the start of every burst.
    let decision_count = counts.accepted_count + counts.refused_count;
    let percent = (100 * counts.refused_count).checked_div(decision_count).filter(|&share| share >= WARNING_PERCENT)?;
    let (&reason, _) = counts.refusal_counts.iter().max_by_key(|(_, count)| **count)?;
    let is_critical = is_recent && percent >= CRITICAL_PERCENT && reason != RefusalReason::Closed;
    let share = format_share(counts.refused_count, request_count);
    let summary = format!("Refused in {period}: {share} of the requests, mostly because {reason}");
    Some(Alert::new(if is_critical { Critical } else { Warning }, summary, get_refusal_remedy(reason)))
}

/// Reports the fans who have left after a long wait. No share of the page includes their requests.
pub fn find_abandonment_alert(cells: &[CellView]) -> Option<Alert> {
    let totals = RequestCounts::sum_counts(cells.iter().map(|cell| &cell.counts));
    let long_waits = totals.abandoned_waits.list_buckets().filter(|&(wait, _)| wait > MIN_LONG_WAIT);
    let count: u64 = long_waits.map(|(_, count)| count).sum();
    let summary =
        format!("Requests abandoned after a wait of over {} s: {}", MIN_LONG_WAIT.as_secs(), format_count(count));
    let remedy =
        "Playback starts late or stalls. Check the radios of the cells with abandoned requests, and the origins.";
    (count > 0 && 100 * count >= LONG_WAIT_PERCENT * totals.accepted_count)
        .then(|| Alert::new(Warning, summary, remedy))
}

fn get_refusal_remedy(reason: RefusalReason) -> &'static str {
    match reason {
        RefusalReason::Overloaded => {
            "Check the worst cells' radios and sharers, and any full Wi-Fi channels. Give the most refused clips a \
             low rendition: \
             `xorcast clip update ID --low-rendition FILE`."
        }
        RefusalReason::Closed => "If fans should watch now, run `xorcast phase live`.",
        RefusalReason::Unavailable => {
            "Run `xorcast status`, and check the origins and the network from the phones to the replicas."
        }
        RefusalReason::UnknownClip => "Compare the app's clip IDs with `xorcast clip list`.",
        _ => "The app requests too much at once. It should cancel the clips that it no longer shows.",
    }
}

/// `readiness` is `None` outside the placement phase, and while it is being computed.
pub fn find_readiness_alert(status: &Status, readiness: Option<&Readiness>) -> Option<Alert> {
    if status.clip_count == 0 {
        return Some(Alert::new(Warning, "The catalog is empty", "Publish clips: `xorcast clip publish DIRECTORY`."));
    }
    let cells = &readiness?.cells;
    let unready_cells = cells.iter().filter(|cell| !is_cell_ready(cell)).map(|cell| cell.cell.0 as usize);
    let names = format_cells(unready_cells)?;
    let summary = match cells.iter().any(is_cell_ready) {
        true => format!("Not ready for a match: {names}"),
        false => "No cell is ready for a match".to_owned(),
    };
    let remedy = "Too few phones have enrolled or filled their caches, so requests would depend on the origin. \
                  `xorcast readiness` has the details.";
    Some(Alert::new(Warning, summary, remedy))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each argument has the played and the refused requests.
    fn find_alert(earlier: [u64; 2], recent: [u64; 2]) -> Option<(bool, String)> {
        let [earlier, recent] = [earlier, recent].map(|[accepted_count, refused_count]| RequestCounts {
            accepted_count,
            served_count: accepted_count,
            refused_count,
            refusal_counts: [(RefusalReason::Overloaded, refused_count)].into(),
            ..RequestCounts::default()
        });
        let cells = [CellView { counts: RequestCounts::sum_counts([&earlier, &recent]), ..CellView::default() }];
        let intervals =
            [(-40.0, earlier), (0.0, recent)].map(|(end_s, counts)| Interval { end_s, counts, ..Interval::default() });
        let alert = find_refusal_alert(&cells, &intervals)?;
        Some((alert.severity == Critical, alert.summary.split_once(" of the").unwrap().0.to_owned()))
    }

    #[test]
    fn refusals_raise_an_alert_while_they_are_frequent_now_or_over_the_match() {
        assert_eq!(find_alert([0, 0], [0, 0]), None);
        assert_eq!(find_alert([1000, 50], [5, 5]), None);
        assert_eq!(find_alert([10_000, 0], [46, 54]), Some((true, "Refused in the last 30 s: 54.0%".to_owned())));
        assert_eq!(find_alert([46, 54], [0, 0]), Some((false, "Refused in this match: 54.0%".to_owned())));
    }

    #[test]
    fn only_frequent_long_waits_of_abandoned_requests_raise_an_alert() {
        for (accepted_count, wait_s, is_expected) in [(3, 15, true), (3, 1, false), (1000, 15, false)] {
            let mut counts = RequestCounts { accepted_count, ..RequestCounts::default() };
            counts.record_stage(xorcast_proto::RequestStage::Abandoned(Duration::from_secs(wait_s)));
            assert_eq!(find_abandonment_alert(&[CellView { counts, ..CellView::default() }]).is_some(), is_expected);
        }
    }
}
