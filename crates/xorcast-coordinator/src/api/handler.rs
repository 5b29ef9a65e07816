//! What the handlers share.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use xorcast_cluster::ClusterSampler;
use xorcast_config::ClusterConfig;
use xorcast_control::VenueState;
use xorcast_rollout::ClusterSurvey;

use super::error::HttpError;
use crate::context::Context;

/// A request that needs a majority fails with status 503 after this time.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

pub type ContextState = State<Arc<Context>>;
pub type JsonResult<T> = Result<axum::Json<T>, HttpError>;

pub async fn wait_for_commit<T>(commit: impl Future<Output = Option<T>>) -> Result<T, HttpError> {
    let response = tokio::time::timeout(COMMIT_TIMEOUT, commit).await.ok().flatten();
    response.ok_or_else(|| HttpError::for_unavailable_service("no majority of the replicas is reachable"))
}

pub async fn fetch_survey(config: &ClusterConfig) -> Result<ClusterSurvey, HttpError> {
    Ok(ClusterSampler::new(config).map_err(HttpError::for_unavailable_service)?.fetch_survey().await)
}

/// Runs a slow query on a copy of the state and on another thread, so that it delays neither commits nor requests.
pub async fn query_state<T: Send + 'static>(
    context: Arc<Context>,
    query: impl FnOnce(&Context, &VenueState) -> T + Send + 'static,
) -> JsonResult<T> {
    let task = tokio::task::spawn_blocking(move || {
        let state = context.venue.read_state().clone();
        query(&context, &state)
    });
    task.await.map(axum::Json).map_err(HttpError::for_unavailable_service)
}
