//! SVG charts, and the page that the live dashboard and the HTML report share.
//!
//! A page is one document without scripts or external assets. All text passes through `maud`, which escapes it.

mod bowl;
mod format;
mod histogram;
mod history;
mod line_chart;
mod page;
mod plot;
mod view;

pub use format::{format_count, format_share};
pub use history::*;
pub use line_chart::*;
pub use page::{CONTENT_SECURITY_POLICY, render_message_page};
pub use view::*;
