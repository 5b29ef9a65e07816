//! The histogram of waits, with the deadline.

use maud::{Markup, html};
use xorcast_proto::DurationHistogram;

use crate::format::{format_count, format_value};
use crate::plot::{Axis, BLUE, BOTTOM, Plot, RED, TOP, WIDTH};

pub fn render_wait_histogram(title: &str, waits: &DurationHistogram, deadline_s: f64) -> Markup {
    // Element `i` counts the waits from `i` to `i + 1` seconds.
    let mut counts = Vec::new();
    for (limit, count) in waits.list_buckets() {
        let index = (limit.as_secs_f64().ceil() as usize).saturating_sub(1);
        counts.resize(index + 1, 0);
        counts[index] += count;
    }
    let plot = Plot {
        title,
        x_axis: Axis::linear(0.0, (1.1 * deadline_s).max(counts.len() as f64)),
        y_axis: Axis::from_zero(counts.iter().fold(5, |max, &count| count.max(max)) as f64),
        x_label: "seconds from the request to the verified clip",
        y_label: "requests",
    };
    let deadline_x = plot.map_x(deadline_s);
    plot.render_frame(&html! {
        @for (index, &count) in counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
            @let (start_s, y) = (index as f64, plot.map_y(count as f64).min(BOTTOM - 1.5));
            @let width = 0.88 * (plot.map_x(start_s + 1.0) - plot.map_x(start_s));
            rect x=(plot.map_x(start_s + 0.06)) y=(y) width=(format_value(width)) height=(format_value(BOTTOM - y))
                rx="1.5" fill=(if start_s < deadline_s { BLUE } else { RED }) {
                title { (index) " to " (index + 1) " s: " (format_count(count)) }
            }
        }
        line x1=(deadline_x) x2=(deadline_x) y1=(TOP - 6.0) y2=(BOTTOM) stroke=(RED) stroke-width="1.5"
            stroke-dasharray="6 4" {}
        text x=(deadline_x) y=(TOP - 12.0) text-anchor=(if deadline_x > WIDTH / 2.0 { "end" } else { "start" }) fill=(RED) { (format_value(deadline_s)) " s deadline" }
    })
}
