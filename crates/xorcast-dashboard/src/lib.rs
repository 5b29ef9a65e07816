//! SVG charts, and the page that the live dashboard and the HTML report share.
//!
//! A page is one document without external assets; only a live one has a script. All text passes through `maud`, which escapes it.

mod bowl;
mod document;
mod format;
mod histogram;
mod history;
mod line_chart;
mod page;
mod plot;
mod tables;
mod view;

pub use document::{get_content_security_policy, render_message_page};
pub use format::{format_count, format_percentage, format_rate, format_share};
pub use history::*;
pub use line_chart::*;
pub use view::*;
