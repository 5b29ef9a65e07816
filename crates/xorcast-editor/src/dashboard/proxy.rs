//! Serves the coordinator's dashboard on a loopback port, for a browser that does not trust the cluster's CA.
//!
//! The proxy fails over between replicas. Its URL has a random path, which keeps the machine's other users, and other web
//! pages, from reading the dashboard. It uses its own token only to read the pages: an edit needs the reader's token.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use xorcast_api::{ApiClient, POLICY_POLL_INTERVAL, merge_problems};
use xorcast_config::ClusterConfig;
use xorcast_dashboard::render_message_page;
use xorcast_diagnostics::create_alert;
use xorcast_net::{RevisionListener, generate_random_bytes, serve_http};

use super::{EDITING_PATH, build_editing_router, build_page_headers};

type Cluster = (ApiClient, Arc<ClusterConfig>);

/// Dropping it stops the server.
pub struct DashboardProxy {
    url: String,
    cluster: watch::Sender<Cluster>,
    _tasks: JoinSet<()>,
}

impl DashboardProxy {
    /// Starts the server on the current runtime. A `port` of 0 chooses a free one.
    pub async fn start(client: ApiClient, config: ClusterConfig, port: u16) -> io::Result<Self> {
        let (cluster, clusters) = watch::channel((client, Arc::new(config)));
        let describe_error =
            |error: io::Error| io::Error::new(error.kind(), format!("cannot listen on port {port}: {error}"));
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await.map_err(describe_error)?;
        let path = format!("/{:032x}", u128::from_le_bytes(generate_random_bytes()));
        let url = format!("http://{}{path}", listener.local_addr()?);
        let configs = clusters.clone();
        let editing_router = build_editing_router(move || configs.borrow().1.clone());
        let router =
            Router::new().route(&path, get(forward_page)).nest(&format!("{path}{EDITING_PATH}"), editing_router);
        let (revision, revisions) = watch::channel(0);
        let mut tasks = JoinSet::new();
        tasks.spawn(follow_write_revision(clusters.clone(), revision));
        let listener = RevisionListener::new(listener, revisions);
        tasks.spawn(serve_http(listener, router.with_state(clusters), drop, std::future::pending()));
        Ok(Self { url, cluster, _tasks: tasks })
    }

    pub fn replace_client(&self, client: ApiClient, config: ClusterConfig) {
        self.cluster.send_replace((client, Arc::new(config)));
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }
}

/// A replica answers the poll at the next write.
async fn follow_write_revision(clusters: watch::Receiver<Cluster>, revision: watch::Sender<u64>) {
    loop {
        let client = clusters.borrow().0.clone();
        let known_revision = *revision.borrow();
        match client.get_origin_policy(Some(known_revision)).await {
            Ok(policy) if policy.write_revision > known_revision => _ = revision.send_replace(policy.write_revision),
            Ok(policy) if policy.write_revision == known_revision => {}
            _ => tokio::time::sleep(POLICY_POLL_INTERVAL).await,
        }
    }
}

async fn forward_page(
    State(clusters): State<watch::Receiver<Cluster>>,
    RawQuery(query): RawQuery,
) -> impl IntoResponse {
    let client = clusters.borrow().0.clone();
    let (status, page) = match client.query_dashboard_page(&query.unwrap_or_default()).await {
        Ok(page) => (StatusCode::OK, page),
        Err(error) => {
            // A replica that is not ready has no page, but knows what it waits for.
            let statuses = client.list_replica_statuses().await;
            let causes: Vec<_> = merge_problems(&statuses).into_iter().map(create_alert).collect();
            (StatusCode::BAD_GATEWAY, render_message_page(&error.to_string(), &causes))
        }
    };
    // A replica of another release has other scripts, so the policy in the page itself applies.
    let headers =
        build_page_headers().into_iter().filter(|(name, _)| name != axum::http::header::CONTENT_SECURITY_POLICY);
    (status, axum::response::AppendHeaders(headers), Html(page))
}
