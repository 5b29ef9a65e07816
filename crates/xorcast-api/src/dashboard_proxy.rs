//! Serves the coordinator's dashboard on a loopback port, for a browser that does not trust the cluster's CA.
//!
//! The proxy fails over between replicas and forwards nothing else. Its URL has a random path, which keeps the
//! machine's other users, and other web pages, from reading the dashboard.

use std::io;
use std::net::Ipv4Addr;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Html;
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use xorcast_dashboard::{Alert, Severity, render_message_page};
use xorcast_net::{HttpListener, generate_random_bytes, serve_http};

use crate::{ApiClient, Problem, merge_problems};

/// Dropping it stops the server.
pub struct DashboardProxy {
    url: String,
    client: watch::Sender<ApiClient>,
    _server: JoinSet<()>,
}

impl DashboardProxy {
    /// Starts the server on the current runtime. A `port` of 0 chooses a free one.
    pub async fn start(client: ApiClient, port: u16) -> io::Result<Self> {
        let (client, clients) = watch::channel(client);
        let describe_error =
            |error: io::Error| io::Error::new(error.kind(), format!("cannot listen on port {port}: {error}"));
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await.map_err(describe_error)?;
        let path = format!("/{:032x}", u128::from_le_bytes(generate_random_bytes()));
        let url = format!("http://{}{path}", listener.local_addr()?);
        let router = Router::new().route(&path, get(forward_page)).with_state(clients);
        Ok(Self {
            url,
            client,
            _server: JoinSet::from_iter([serve_http(HttpListener(listener), router, drop, std::future::pending())]),
        })
    }

    pub fn replace_client(&self, client: ApiClient) {
        self.client.send_replace(client);
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }
}

impl From<&Problem> for Alert {
    fn from(Problem { summary, remedy }: &Problem) -> Self {
        Self::new(Severity::Critical, summary, format!("{remedy}."))
    }
}

async fn forward_page(State(clients): State<watch::Receiver<ApiClient>>) -> (StatusCode, Html<String>) {
    let client = clients.borrow().clone();
    match client.get_dashboard_page().await {
        Ok(page) => (StatusCode::OK, Html(page)),
        Err(error) => {
            // A replica that is not ready has no page, but knows what it waits for.
            let statuses = client.list_replica_statuses().await;
            let causes: Vec<_> = merge_problems(&statuses).into_iter().map(Alert::from).collect();
            (StatusCode::BAD_GATEWAY, Html(render_message_page(&error.to_string(), &causes)))
        }
    }
}
