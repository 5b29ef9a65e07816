//! The HTML document around a page's content: its head, its alerts, and the script that updates a live page.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

use crate::{Alert, Severity};

const REFRESH_SCRIPT: &str = include_str!("refresh.js");
const EDITOR_SCRIPT: &str = include_str!("editor.js");
const STYLE: &str = concat!(include_str!("page.css"), include_str!("controls.css"));
/// The dashboard's pages share one path, and differ in their query.
const NAVIGATION: [(PageKind, &str, &str); 3] = [
    (PageKind::Live, "?", "Live"),
    (PageKind::Matches, "?view=matches", "Matches"),
    (PageKind::Editor, "?view=edit", "Clips and phase"),
];
/// For a browser without scripts.
const RELOAD_INTERVAL_S: u32 = 2;
const MAX_BAR_ALERT_COUNT: usize = 3;
const NO_SERVER_REMEDY: &str = "The server does not answer. Check that `xorcast dashboard` or the replica is running.";
const NO_DATA_REMEDY: &str = "Start the replicas, or run `xorcast status`. The page keeps trying.";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PageKind {
    Report,
    Live,
    Matches,
    Editor,
}

/// Allows a page only its inline style and script, its empty icon, and requests to its own server.
pub fn get_content_security_policy() -> &'static str {
    static POLICY: LazyLock<String> = LazyLock::new(|| {
        let hashes = [REFRESH_SCRIPT, EDITOR_SCRIPT]
            .map(|script| format!("'sha256-{}'", BASE64_STANDARD.encode(Sha256::digest(script))));
        format!(
            "default-src 'none'; style-src 'unsafe-inline'; img-src data:; script-src {}; connect-src 'self'; \
             form-action 'self'; base-uri 'none'",
            hashes.join(" ")
        )
    });
    &POLICY
}

/// Returns a page that shows `message` and `causes` in place of the live dashboard, and keeps trying.
pub fn render_message_page(message: &str, causes: &[Alert]) -> String {
    let alerts = [causes, &[Alert::new(Severity::Critical, message, NO_DATA_REMEDY)]].concat();
    render_document("No live data", &[], PageKind::Live, &alerts, &html! {})
}

pub(crate) fn render_document(
    title: &str,
    badges: &[String],
    kind: PageKind,
    alerts: &[Alert],
    content: &Markup,
) -> String {
    let is_live = kind == PageKind::Live;
    let mut alerts: Vec<_> = alerts.iter().collect();
    alerts.sort_by_key(|alert| alert.severity);
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content=(get_content_security_policy());
                @if is_live { noscript { meta http-equiv="refresh" content=(RELOAD_INTERVAL_S); } }
                link rel="icon" href="data:,";
                title { (title) " – xorcast" }
                style { (PreEscaped(STYLE)) }
            }
            body {
                @if is_live {
                    p #stale.alert.critical role="alert" hidden {
                        strong { "These figures are out of date. Last update: " span #stale-time { "–" } }
                        span #stale-cause { (render_remedy(NO_SERVER_REMEDY)) }
                    }
                }
                main {
                    header {
                        h1 { b { "xorcast" } " " (title) }
                        @if is_live { span #updated { "updates every " (RELOAD_INTERVAL_S) " s" } }
                        @for badge in badges { span { (badge) } }
                    }
                    @if kind != PageKind::Report {
                        nav {
                            @for (target, query, label) in NAVIGATION {
                                a href=(query) aria-current=[(target == kind).then_some("page")] { (label) }
                            }
                        }
                    }
                    div #alerts {
                        @for alert in &alerts { (render_alert(alert)) }
                        @if is_live && alerts.is_empty() { p.alert.good { "No alerts" } }
                    }
                    @if is_live { (render_alert_bar(&alerts)) }
                    (content)
                }
                @if is_live { script type="module" { (PreEscaped(REFRESH_SCRIPT)) } }
                @if kind == PageKind::Editor { script type="module" { (PreEscaped(EDITOR_SCRIPT)) } }
            }
        }
    };
    document.into_string()
}

fn render_alert(Alert { severity, summary, remedy }: &Alert) -> Markup {
    // A summary can have a changing count, so the remedy identifies the alert across updates.
    let id = format!("alert-{}", hex::encode(&Sha256::digest(remedy)[..8]));
    html! { p.alert.(get_class(*severity)) id=(id) { strong { (summary) } (render_remedy(remedy)) } }
}

/// Stays at the top of the window while the alerts themselves have scrolled out of it.
fn render_alert_bar(alerts: &[&Alert]) -> Markup {
    html! {
        div #alert-bar {
            @for alert in alerts.iter().take(MAX_BAR_ALERT_COUNT) {
                a.(get_class(alert.severity)) href="#alerts" { strong { (alert.summary) } }
            }
            @if alerts.len() > MAX_BAR_ALERT_COUNT {
                a href="#alerts" { "and " (alerts.len() - MAX_BAR_ALERT_COUNT) " more" }
            }
        }
    }
}

fn get_class(severity: Severity) -> &'static str {
    if severity == Severity::Critical { "critical" } else { "warning" }
}

/// Sets the text between backticks as code.
fn render_remedy(remedy: &str) -> Markup {
    html! {
        small {
            @for (index, text) in remedy.split('`').enumerate() {
                @if index % 2 == 1 { code { (text) } } @else { (text) }
            }
        }
    }
}
