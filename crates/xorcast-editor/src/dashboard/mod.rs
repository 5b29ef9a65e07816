//! The servers behind the dashboard's pages: the editing routes, and the proxy of `xorcast dashboard`.

mod caller;
mod clip_row;
mod editing;
mod error;
mod proxy;
mod upload;

use axum::http::{HeaderName, header};

pub use self::editing::{EDITING_PATH, build_editing_router};
pub use self::proxy::DashboardProxy;

/// Keeps a page out of caches and of other sites' frames, and its URL out of `Referer` headers.
pub fn build_page_headers() -> [(HeaderName, &'static str); 4] {
    [
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, xorcast_dashboard::get_content_security_policy()),
        (header::X_FRAME_OPTIONS, "DENY"),
        (header::REFERRER_POLICY, "no-referrer"),
    ]
}
