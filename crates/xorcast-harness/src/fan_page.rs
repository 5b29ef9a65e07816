//! Serves the example fan page for one phone, as an app serves its web view.

use std::net::Ipv4Addr;

use anyhow::Result;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;
use axum::serve::Listener;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use xorcast_net::{ClientAddress, HttpListener, HttpsListener, TlsIdentity, serve_http};
use xorcast_phone::Phone;

const DOCUMENT: &str = include_str!("../../../examples/fan-page/index.html");
/// Each file's path, media type and content.
const ASSETS: [(&str, &str, &str); 4] = [
    ("/feed.js", "text/javascript", include_str!("../../../examples/fan-page/feed.js")),
    ("/player.js", "text/javascript", include_str!("../../../examples/fan-page/player.js")),
    ("/status.js", "text/javascript", include_str!("../../../examples/fan-page/status.js")),
    ("/style.css", "text/css", include_str!("../../../examples/fan-page/style.css")),
];

/// Dropping it stops the server.
pub struct FanPage {
    /// The fragment holds the gateway's secret, which the server never reveals.
    pub url: String,
    _server: JoinSet<()>,
}

impl FanPage {
    pub async fn start(phone: &Phone) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        Self::serve(phone, &format!("http://{}", listener.local_addr()?), HttpListener(listener))
    }

    /// Serves the page over HTTPS, as Android's web view does.
    pub async fn start_https(phone: &Phone, identity: &TlsIdentity) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let origin = format!("https://{}", listener.local_addr()?);
        Self::serve(phone, &origin, HttpsListener::new(listener, identity)?)
    }

    fn serve(phone: &Phone, origin: &str, listener: impl Listener<Addr: ClientAddress>) -> Result<Self> {
        phone.allow_web_origin(origin)?;
        phone.allow_web_consent();
        let mut router = Router::new().route("/", get(Html(DOCUMENT)));
        for (path, media_type, content) in ASSETS {
            router = router.route(path, get(([(CONTENT_TYPE, media_type)], content)));
        }
        let url = format!("{origin}/#gateway={}", phone.get_gateway_url());
        Ok(Self { url, _server: JoinSet::from_iter([serve_http(listener, router, drop, std::future::pending())]) })
    }
}
