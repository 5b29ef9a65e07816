//! What all charts share: the palette, the SVG element, axes and the legend.

use maud::{Markup, html};

use crate::format::format_value;

/// On a screen 360 px wide a unit is 0.8 px, so the text is over 11 px high.
pub const WIDTH: f64 = 400.0;
pub const HEIGHT: f64 = 240.0;
const FONT_SIZE: f64 = 14.0;
pub const LEFT: f64 = 72.0;
pub const RIGHT: f64 = WIDTH - 18.0;
pub const TOP: f64 = 46.0;
pub const BOTTOM: f64 = HEIGHT - 42.0;

pub const BACKGROUND: &str = "#151b26";
pub const GRID: &str = "#273042";
pub const TEXT: &str = "#9aa7bd";
pub const BLUE: &str = "#5b9dff";
pub const GREEN: &str = "#34d3a0";
pub const VIOLET: &str = "#b08cff";
pub const AMBER: &str = "#f7b84b";
pub const RED: &str = "#ff6b7a";
pub const GRAY: &str = "#8592a8";

/// Maps values to one coordinate of the plot.
pub struct Axis {
    start: f64,
    end: f64,
    ticks: Vec<f64>,
    is_logarithmic: bool,
}

impl Axis {
    /// Returns an axis from `start` to `end`, with round ticks in between.
    pub fn linear(start: f64, end: f64) -> Self {
        let (start, end) = if start < end { (start, end) } else { (end.max(1.0) - 1.0, end.max(0.0) + 1.0) };
        Self::with_step(start, end, choose_step((end - start) / 6.0))
    }

    /// Like [`Self::linear`], with ticks only at integers. `start` is less than `end`.
    pub fn integer(start: f64, end: f64) -> Self {
        Self::with_step(start, end, choose_step((end - start) / 6.0).max(1.0))
    }

    /// Returns an axis from 0 to the first tick above `max_value`.
    pub fn from_zero(max_value: f64) -> Self {
        let max_value = if max_value > 0.0 { max_value } else { 1.0 };
        let step = choose_step(max_value / 5.0);
        Self::with_step(0.0, (max_value / step).ceil() * step, step)
    }

    /// Returns an axis with a tick at each of `values`, which are positive, ascending and at least two.
    pub fn logarithmic(values: Vec<f64>) -> Self {
        Self { start: values[0], end: values[values.len() - 1], ticks: values, is_logarithmic: true }
    }

    fn with_step(start: f64, end: f64, step: f64) -> Self {
        let indexes = (start / step).ceil() as i64..=(end / step + 1e-9).floor() as i64;
        Self { start, end, ticks: indexes.map(|index| index as f64 * step).collect(), is_logarithmic: false }
    }

    fn map_value(&self, value: f64, from: f64, to: f64) -> f64 {
        let [value, start, end] = [value, self.start, self.end].map(|x| if self.is_logarithmic { x.ln() } else { x });
        ((from + (to - from) * (value - start) / (end - start)) * 10.0).round() / 10.0
    }
}

/// Returns the least of 1, 2, 5, 10, 20, ... times a power of ten that is at least `min_step`.
fn choose_step(min_step: f64) -> f64 {
    let power = 10_f64.powf(min_step.log10().floor());
    power * [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= min_step).unwrap_or(10.0)
}

pub struct Plot<'a> {
    pub title: &'a str,
    pub x_axis: Axis,
    pub y_axis: Axis,
    pub x_label: &'a str,
    pub y_label: &'a str,
}

impl Plot<'_> {
    pub fn map_x(&self, value: f64) -> f64 {
        self.x_axis.map_value(value, LEFT, RIGHT)
    }

    pub fn map_y(&self, value: f64) -> f64 {
        self.y_axis.map_value(value, BOTTOM, TOP)
    }

    /// Renders the axes, and `content` above them.
    pub fn render_frame(&self, content: &Markup) -> Markup {
        let content = html! {
            @for &tick in &self.y_axis.ticks {
                @let y = self.map_y(tick);
                line x1=(LEFT) x2=(RIGHT) y1=(y) y2=(y) stroke=(GRID) {}
                text x=(LEFT - 7.0) y=(y) dy="4" text-anchor="end" { (format_value(tick)) }
            }
            g text-anchor="middle" {
                @for &tick in &self.x_axis.ticks {
                    text x=(self.map_x(tick)) y=(BOTTOM + 17.0) { (format_value(tick)) }
                }
                text x=((LEFT + RIGHT) / 2.0) y=(HEIGHT - 6.0) { (self.x_label) }
                text transform="rotate(-90)" x=(-(TOP + BOTTOM) / 2.0) y="13" { (self.y_label) }
            }
            (content)
        };
        render_svg(self.title, &content)
    }
}

pub fn render_svg(title: &str, content: &Markup) -> Markup {
    html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="group" aria-label=(title)
            font-family="Helvetica, Arial, sans-serif" font-size=(FONT_SIZE) fill=(TEXT) {
            rect width=(WIDTH) height=(HEIGHT) fill=(BACKGROUND) {}
            (content)
        }
    }
}

/// Renders names and colors above the plot, which leaves room for two rows.
pub fn render_legend<'a>(entries: impl IntoIterator<Item = (&'a str, &'a str)>) -> Markup {
    let (mut next_x, mut y) = (0.0, 14);
    let render_entry = |(name, color): (&str, &str)| {
        let width = (FONT_SIZE * (2.0 + 0.5 * name.chars().count() as f64)).round();
        if next_x + width > WIDTH {
            (next_x, y) = (0.0, y + 18);
        }
        next_x += width;
        html! { text x=(next_x - width) y=(y) { tspan fill=(color) { "■ " } (name) } }
    };
    html! { @for entry in entries.into_iter().map(render_entry) { (entry) } }
}
