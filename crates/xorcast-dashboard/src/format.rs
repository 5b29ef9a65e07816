//! Numbers as text.

use std::time::Duration;

use xorcast_proto::{DurationHistogram, RequestCounts};

/// Groups the digits by three: `12,345`.
pub fn format_count(count: u64) -> String {
    match count {
        0..1000 => count.to_string(),
        _ => format!("{},{:03}", format_count(count / 1000), count % 1000),
    }
}

/// Formats `part / total` as a percentage, or as a dash if `total` is 0.
pub fn format_share(part: u64, total: u64) -> String {
    if total == 0 { "–".to_owned() } else { format_percentage(part as f64 / total as f64, 1) }
}

/// Formats `share` with `decimal_count` decimal places. Only none is 0%, and only all is 100%.
pub fn format_percentage(share: f64, decimal_count: usize) -> String {
    /// A sum of floating-point shares can miss 1 by this much.
    const ROUNDING_ERROR: f64 = 1e-9;
    let (percentage, step) = (100.0 * share, 0.1_f64.powi(decimal_count as i32));
    let is_partial = share > 0.0 && share < 1.0 - ROUNDING_ERROR;
    format!("{:.decimal_count$}%", if is_partial { percentage.clamp(step, 100.0 - step) } else { percentage })
}

/// Keeps two decimal places.
pub fn format_rate(mbit_s: f64) -> String {
    format!("{} Mbit/s", format_value((mbit_s * 100.0).round() / 100.0))
}

/// Formats the p50 and the p99 startup time: `exact_s` if it is known, and otherwise the limits of the histogram's buckets.
pub(crate) fn format_startups(counts: &RequestCounts, exact_s: Option<[f64; 2]>) -> [String; 2] {
    match exact_s {
        Some(times_s) => times_s.map(|time_s| format!("{time_s:.2} s")),
        None => format_quantiles(&counts.startups),
    }
}

/// Formats the p50 and the p99.
pub(crate) fn format_quantiles(histogram: &DurationHistogram) -> [String; 2] {
    let format_limit = |limit: Duration| format!("{} s", limit.as_secs_f64() as f32);
    [0.5, 0.99].map(|quantile| histogram.get_quantile(quantile).map_or("–".to_owned(), format_limit))
}

/// Formats an axis value without floating-point noise.
pub(crate) fn format_value(value: f64) -> String {
    if value >= 1000.0 { format_count(value.round() as u64) } else { ((value * 1e6).round() / 1e6 + 0.0).to_string() }
}

/// Formats the `points` attribute of a polyline or a polygon.
pub(crate) fn format_points(points: impl IntoIterator<Item = (f64, f64)>) -> String {
    points.into_iter().map(|(x, y)| format!("{x:.1},{y:.1}")).collect::<Vec<_>>().join(" ")
}
