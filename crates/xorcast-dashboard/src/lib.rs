//! SVG charts, the page that the live dashboard and the HTML report share, and the dashboard's other pages.
//!
//! A page is one document without external assets. All text passes through `maud`, which escapes it.

mod bowl;
mod channels;
mod document;
mod editor;
mod format;
mod histogram;
mod history;
mod line_chart;
mod matches;
mod page;
mod plot;
mod search;
mod tables;
mod view;

pub use document::{get_content_security_policy, render_message_page};
pub use editor::render_editor_page;
pub use format::{format_count, format_percentage, format_rate, format_share};
pub use history::*;
pub use line_chart::*;
pub use matches::{MatchView, render_matches_page};
pub use view::*;
