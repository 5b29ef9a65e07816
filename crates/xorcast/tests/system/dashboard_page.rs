//! The page of a venue with 40 cells and 600 clips, in headless Chromium. The test supplies the figures.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use axum::response::Html;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use xorcast_dashboard::{Alert, CellView, ClipView, RequestCounts, Severity, VenueView};
use xorcast_proto::RefusalReason;

use crate::browser::Browser;

struct Page {
    view: Arc<Mutex<VenueView>>,
    browser: Browser,
    server: JoinSet<()>,
}

impl Page {
    async fn open(view: VenueView, width: u32) -> Result<Self> {
        let (view, listener) = (Arc::new(Mutex::new(view)), TcpListener::bind("127.0.0.1:0").await?);
        let (url, served_view) = (format!("http://{}/", listener.local_addr()?), view.clone());
        let serve_page = async move || ([("connection", "close")], Html(served_view.lock().unwrap().render_page()));
        let router = axum::Router::new().route("/", axum::routing::get(serve_page));
        let server = JoinSet::from_iter([xorcast_net::serve_http(listener, router, drop, std::future::pending())]);
        let browser = Browser::start(width).await?;
        browser.open_url(&url).await?;
        Ok(Self { view, browser, server })
    }

    /// Changes the figures, and waits until the page shows them.
    async fn update_view(&self, update: impl FnOnce(&mut VenueView)) -> Result<()> {
        let title = {
            let mut view = self.view.lock().unwrap();
            update(&mut view);
            view.title += "+";
            view.title.clone()
        };
        self.browser.wait_for_texts(&[&title]).await
    }

    /// Returns whether the element is the topmost one at its upper and its lower edge.
    async fn is_visible(&self, selector: &str) -> Result<bool> {
        let expression = format!(
            "(element => (bounds => [bounds.top + 2, bounds.bottom - 2].every(y => \
             element.contains(document.elementFromPoint(bounds.left + bounds.width / 2, y))))\
             (element.getBoundingClientRect()))(document.querySelector({selector:?}))"
        );
        Ok(self.browser.evaluate_expression(&expression).await? == true)
    }

    async fn list_row_names(&self, table_id: &str) -> Result<Vec<String>> {
        let expression = format!("[...document.querySelectorAll('#{table_id} bdi')].map(name => name.innerText)");
        Ok(serde_json::from_value(self.browser.evaluate_expression(&expression).await?)?)
    }
}

fn create_counts(served_count: u64, refused_count: u64) -> RequestCounts {
    let refusal_counts = [(RefusalReason::Overloaded, refused_count)].into();
    RequestCounts { accepted_count: served_count, served_count, refused_count, refusal_counts, ..Default::default() }
}

/// The popular clips are never refused, and a cell's refusals fall with its number.
fn create_view(is_live: bool) -> VenueView {
    let create_clip = |index: u64| ClipView {
        clip_id: format!("clip-{index}"),
        counts: create_counts(6000 / (index + 1), index / 60),
        ..ClipView::default()
    };
    VenueView {
        title: "Update".to_owned(),
        is_live,
        cells: (0..40).map(|cell| CellView { counts: create_counts(100, 40 - cell), ..CellView::default() }).collect(),
        clips: (0..600).map(create_clip).collect(),
        ..VenueView::default()
    }
}

fn create_alert(summary: &str, command: &str) -> Alert {
    Alert::new(Severity::Critical, summary, format!("Run `{command}`."))
}

#[tokio::test]
async fn open_row_stays_in_view_while_the_others_are_sorted() -> Result<()> {
    let _permit = crate::acquire_cluster_permit().await;
    for width in [360, 1400] {
        let page = Page::open(create_view(true), width).await?;
        page.browser.tap_element("#cell-20 summary").await?;
        page.update_view(|_| {}).await?;
        assert!(page.is_visible("#cell-20-row").await?);
        let get_top = "Math.round(document.querySelector('#cell-20-row').getBoundingClientRect().top)";
        let top = page.browser.evaluate_expression(get_top).await?;
        page.update_view(|view| {
            view.cells.reverse();
            view.cells[20].counts = create_counts(0, 777);
            view.alerts.push(create_alert("Origin 1 is down", "xorcast origin --index 1"));
        })
        .await?;
        assert_eq!(page.browser.evaluate_expression(get_top).await?, top);
        assert!(page.is_visible("#cell-20-row").await?);
        page.browser
            .wait_for_texts(&["Cell 39", "Cell 20", "Refused: the cell cannot deliver", "777", "Cell 0"])
            .await?;

        page.browser.tap_element("#cell-20 summary").await?;
        page.update_view(|_| {}).await?;
        assert_eq!(page.list_row_names("cells").await?[..2], ["Cell 20", "Cell 39"]);

        page.browser.tap_element("#refused-clips summary").await?;
        page.update_view(|view| view.clips.truncate(500)).await?;
        assert_eq!(page.list_row_names("refused-clips").await?[..2], ["clip-540", "clip-480"]);
        assert!(page.is_visible("#refused-clips .unlisted").await?);
        assert_eq!(page.browser.evaluate_expression("document.documentElement.scrollWidth").await?, width);
        page.browser.check_console().await?;
    }
    Ok(())
}

#[tokio::test]
async fn alerts_stay_visible_and_selected_and_only_a_silent_server_is_stale() -> Result<()> {
    let _permit = crate::acquire_cluster_permit().await;
    let command = "xorcast origin --index 1";
    let view = VenueView { alerts: vec![create_alert("Late requests: 9", command)], ..create_view(true) };
    let mut page = Page::open(view, 360).await?;
    assert!(!page.is_visible("#alert-bar").await?);
    let select_command = "[getSelection().selectAllChildren(document.querySelector('#alerts code')), \
        document.body.dispatchEvent(new PointerEvent('pointerdown', { bubbles: true })), scrollTo(0, 1e6)]";
    page.browser.evaluate_expression(select_command).await?;
    page.update_view(|view| {
        view.alerts =
            vec![create_alert("Replica 0 is down", "xorcast status"), create_alert("Late requests: 10", command)];
    })
    .await?;
    page.update_view(|view| view.alerts.reverse()).await?;
    let state = "[getSelection().toString(), document.querySelector('#alert-bar').innerText]";
    assert_eq!(
        page.browser.evaluate_expression(state).await?,
        json!([command, "Late requests: 10\nReplica 0 is down"])
    );
    assert!(page.is_visible("#alert-bar").await? && !page.is_visible("#stale").await?);
    page.browser.check_console().await?;

    page.server.shutdown().await;
    page.browser.wait_for_texts(&["out of date", "The server does not answer"]).await?;
    assert!(page.is_visible("#stale").await?);
    Ok(())
}

#[tokio::test]
async fn report_leads_with_a_failed_promise_and_lists_the_most_requested_and_refused_clips() -> Result<()> {
    let _permit = crate::acquire_cluster_permit().await;
    let view = VenueView { alerts: vec![create_alert("FAILED: deadlines", "xorcast check")], ..create_view(false) };
    let page = Page::open(view, 360).await?;
    assert!(page.is_visible("#alerts .critical").await?);
    assert_eq!(
        page.list_row_names("requested-clips").await?[..10],
        Vec::from_iter((0..10).map(|index| format!("clip-{index}")))
    );
    page.browser.tap_element("#refused-clips summary").await?;
    let refused_row = ["Most refused", "clip-540", "20", "overloaded", "Refused: the cell cannot deliver", "clip-541"];
    page.browser.wait_for_texts(&[&["Most requested", "clip-0", "6,000"], &refused_row[..]].concat()).await?;
    page.browser.check_console().await
}
