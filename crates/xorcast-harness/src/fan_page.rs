//! Serves the example fan page for one phone, as an app serves its web view.

use std::net::Ipv4Addr;

use anyhow::Result;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use xorcast_net::serve_http;
use xorcast_phone::Phone;

const DOCUMENT: &str = include_str!("../../../examples/fan-page/index.html");
const SCRIPT: &str = include_str!("../../../examples/fan-page/feed.js");

/// Dropping it stops the server.
pub struct FanPage {
    /// The fragment holds the gateway's secret, which the server never reveals.
    pub url: String,
    _server: JoinSet<()>,
}

impl FanPage {
    pub async fn start(phone: &Phone) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let origin = format!("http://{}", listener.local_addr()?);
        phone.allow_web_origin(&origin)?;
        let router = Router::new()
            .route("/", get(Html(DOCUMENT)))
            .route("/feed.js", get(([(CONTENT_TYPE, "text/javascript")], SCRIPT)));
        let url = format!("{origin}/#gateway={}", phone.get_gateway_url());
        Ok(Self { url, _server: JoinSet::from_iter([serve_http(listener, router, drop, std::future::pending())]) })
    }
}
