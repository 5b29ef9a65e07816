//! Line charts and stacked area charts.

use maud::{Markup, Render, html};

use crate::format::{format_points, format_value};
use crate::plot::{AMBER, Axis, BLUE, GRAY, GREEN, LEFT, Plot, RED, RIGHT, VIOLET, render_legend};

const DEFAULT_COLORS: [&str; 6] = [GREEN, BLUE, AMBER, VIOLET, GRAY, RED];
/// A series of at most this many points has a marker on each.
const MAX_MARKER_COUNT: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Series {
    pub name: String,
    /// By ascending x. No y is negative. A y that is not finite is a gap.
    pub points: Vec<(f64, f64)>,
    /// A CSS color; by default, the next of the palette.
    pub color: Option<&'static str>,
}

#[derive(Clone, Debug, Default)]
pub struct LineChart {
    /// The accessible name. It is not drawn.
    pub title: String,
    pub x_label: String,
    pub y_label: String,
    pub series: Vec<Series>,
    /// A dashed horizontal line: its y and its label.
    pub threshold: Option<(f64, String)>,
    /// Draws each series as an area on top of the previous ones. All series must have the same x values.
    pub is_stacked: bool,
    /// Has an effect only if every x is positive.
    pub is_x_logarithmic: bool,
    /// The x axis has no tick between two integers.
    pub has_integer_x: bool,
}

impl LineChart {
    /// Returns an `svg` element that is also a complete SVG file.
    pub fn render_svg(&self) -> String {
        self.render().into_string()
    }

    /// Returns each series' points, raised by the series below it if the chart is stacked.
    fn list_lines(&self) -> Vec<Vec<(f64, f64)>> {
        let mut lines: Vec<Vec<(f64, f64)>> = Vec::new();
        for series in &self.series {
            let mut line: Vec<_> = series.points.iter().copied().filter(|(x, _)| x.is_finite()).collect();
            if let Some(base) = lines.last().filter(|_| self.is_stacked) {
                line.iter_mut().zip(base).for_each(|(point, base_point)| point.1 += base_point.1);
            }
            lines.push(line);
        }
        lines
    }

    fn create_plot(&self, lines: &[Vec<(f64, f64)>]) -> Plot<'_> {
        let (mut x_values, y_values): (Vec<f64>, Vec<f64>) = lines.iter().flatten().copied().unzip();
        x_values.sort_by(f64::total_cmp);
        x_values.dedup();
        let x_axis = match x_values[..] {
            [first, .., _] if self.is_x_logarithmic && first > 0.0 => Axis::logarithmic(x_values),
            [first, .., last] if self.has_integer_x => Axis::integer(first, last),
            [first, .., last] | [first @ last] => Axis::linear(first, last),
            [] => Axis::linear(0.0, 1.0),
        };
        let max_y = y_values
            .into_iter()
            .filter(|y| y.is_finite())
            .fold(self.threshold.as_ref().map_or(0.0, |(y, _)| *y), f64::max);
        Plot {
            title: &self.title,
            x_axis,
            y_axis: Axis::from_zero(max_y),
            x_label: &self.x_label,
            y_label: &self.y_label,
        }
    }
}

impl Render for LineChart {
    fn render(&self) -> Markup {
        let lines = self.list_lines();
        let plot = self.create_plot(&lines);
        let map_point = |&(x, y): &(f64, f64)| (plot.map_x(x), plot.map_y(y));
        let get_color = |index: usize| self.series[index].color.unwrap_or(DEFAULT_COLORS[index % DEFAULT_COLORS.len()]);
        let format_area = |index: usize, run: &[(usize, (f64, f64))]| {
            let get_base = |&(position, (x, _)): &(usize, (f64, f64))| {
                index.checked_sub(1).map_or((x, 0.0), |below| lines[below][position])
            };
            let outline = run.iter().map(|(_, point)| *point).chain(run.iter().rev().map(get_base));
            format_points(outline.map(|point| map_point(&point)))
        };
        plot.render_frame(&html! {
            (render_legend(self.series.iter().enumerate().map(|(index, series)| (&*series.name, get_color(index)))))
            @for (index, line) in lines.iter().enumerate().rev() {
                @let points: Vec<_> = line.iter().copied().enumerate().collect();
                @for run in points.split(|(_, (_, y))| !y.is_finite()).filter(|run| !run.is_empty()) {
                    @if self.is_stacked {
                        polygon points=(format_area(index, run)) fill=(get_color(index)) fill-opacity="0.85" {}
                    } @else {
                        polyline points=(format_points(run.iter().map(|(_, point)| map_point(point)))) fill="none"
                            stroke=(get_color(index)) stroke-width="2" stroke-linejoin="round" {}
                        @for (_, point) in run.iter().filter(|_| line.len() <= MAX_MARKER_COUNT) {
                            @let (x, y) = map_point(point);
                            circle cx=(x) cy=(y) r="3" fill=(get_color(index)) {
                                title { (self.series[index].name) ": " (format_value(point.1)) }
                            }
                        }
                    }
                }
            }
            @if let Some((value, label)) = &self.threshold {
                @let y = plot.map_y(*value);
                line x1=(LEFT) x2=(RIGHT) y1=(y) y2=(y) stroke=(RED) stroke-width="1.5" stroke-dasharray="6 4" {}
                text x=(RIGHT) y=(y) dy="-5" text-anchor="end" fill=(RED) { (label) }
            }
        })
    }
}
