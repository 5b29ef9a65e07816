//! A client that fails over between replicas.
//!
//! Any ready replica answers any request, and all attempts of a write have one idempotency key. So the client repeats a
//! request at the next replica after a transport error, a timeout or a status of 503. After a caller has cancelled a request, the next
//! one starts at the next replica, so a caller's own timeout cannot bind it to a replica without a majority.

mod endpoints;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use reqwest::header::HeaderValue;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xorcast_config::{ClusterConfig, ConfigError, ServerRole};
use xorcast_net::{Rejection, Token, build_https_client, is_other_authority};

use crate::types::*;

/// The path of the dashboard on a replica.
pub const DASHBOARD_PATH: &str = "/dashboard";
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// Covers the open requests of crashed phones, which end at most 20 s after their deadline.
pub const DEFAULT_WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const WAIT_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Timeout of a request that a replica answers from memory. It detects a paused replica.
/// A new connection needs three round trips, so the timeout doubles each time that it expires.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(16);
/// Limit on the wait for a response from a replica that answers probes. It covers the largest body at 1 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

const UNCONFIRMED_WARNING: &str = "the write is in effect, but unconfirmed: neither an origin's archive nor every replica has \
    it yet, so a power failure or a restore can lose it; `xorcast status` names the servers to start";

#[derive(Debug, thiserror::Error)]
pub enum PhaseError {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("the phase is now closed, and not yet placement: the cluster is still {0}")]
    OnlyClosed(String),
    #[error("the phase is {}, because another request has set it while this one waited for the open requests", .0.as_str())]
    Superseded(Phase),
}

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    /// A retry would fail too.
    #[error("the coordinator rejected the request with status {status}: {message}")]
    Rejected { status: u16, message: String, code: Option<ErrorCode> },
    /// A write may or may not have taken effect. `causes` has one element per replica that was tried.
    #[error("no coordinator replica answered: {}", causes.join("; "))]
    Unavailable { causes: Vec<String> },
    /// The change is not safe yet.
    #[error("nothing has changed, because the cluster is still {message}")]
    Waiting { message: String },
    /// Like `Waiting`, but an earlier attempt has had no answer, and could not be cancelled.
    #[error(
        "the cluster is still {message}, but a replica that has not answered can yet commit the change; \
         repeat the command, or set the former value again"
    )]
    Unresolved { message: String },
}

impl From<reqwest::Error> for ApiError {
    fn from(error: reqwest::Error) -> Self {
        let sources = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        let root_cause = match is_other_authority(&error) {
            true => Rejection::OutdatedConfig.to_string(),
            false => sources.last().map(ToString::to_string).unwrap_or_default(),
        };
        let authority = error.url().map_or("response", |url| url.authority());
        Self::Unavailable { causes: vec![format!("{authority}: {root_cause}")] }
    }
}

#[derive(Clone)]
pub struct ApiClient {
    http_client: reqwest::Client,
    base_urls: Arc<[String]>,
    token: Arc<str>,
    preferred_index: Arc<AtomicUsize>,
    probe_timeout_s: Arc<AtomicU64>,
    has_unconfirmed_write: Arc<AtomicBool>,
    base_revision: Arc<Mutex<Option<u64>>>,
    idempotency_key: Option<HeaderValue>,
    publication_key: Option<HeaderValue>,
    retry_timeout: Duration,
    wait_timeout: Duration,
    allows_single_copy: bool,
    is_generated: bool,
    overrides: crate::Overrides,
    report_wait: Arc<dyn Fn(&str) + Send + Sync>,
}

impl ApiClient {
    /// `base_urls` are in replica order, such as `https://10.0.0.1:7002`. `http_client` must trust the cluster's CA.
    pub fn new(http_client: reqwest::Client, base_urls: Vec<String>, token: &str) -> Self {
        Self {
            http_client,
            base_urls: base_urls.into(),
            token: token.trim().into(),
            preferred_index: Arc::default(),
            probe_timeout_s: Arc::new(MIN_PROBE_TIMEOUT.as_secs().into()),
            has_unconfirmed_write: Arc::default(),
            base_revision: Arc::default(),
            idempotency_key: None,
            publication_key: None,
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            wait_timeout: DEFAULT_WAIT_TIMEOUT,
            allows_single_copy: false,
            is_generated: false,
            overrides: crate::Overrides::default(),
            report_wait: Arc::new(|_| ()),
        }
    }

    /// Returns a client of all replicas in `config`.
    pub fn for_cluster(config: &ClusterConfig, token: &Token) -> Result<Self, ConfigError> {
        let base_urls = config.coordinators.iter().map(|coordinator| coordinator.api_address.format_url("")).collect();
        Ok(Self::new(build_https_client(config, ServerRole::Coordinator, Some(token))?, base_urls, token.as_str()))
    }

    /// Sets for how long a request is repeated (default: 15 s). Every replica is tried at least once.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Sets for how long a change is repeated while it is not safe (default: 120 s). `report_wait` gets each reason.
    pub fn with_wait_timeout(self, wait_timeout: Duration, report_wait: impl Fn(&str) + Send + Sync + 'static) -> Self {
        Self { wait_timeout, report_wait: Arc::new(report_wait), ..self }
    }

    /// For a caller that has counted the copies of its uploads, or accepts one. The replicas then do not count them.
    pub fn allow_single_copy(self) -> Self {
        Self { allows_single_copy: true, ..self }
    }

    /// See [`GENERATED_HEADER`].
    pub fn for_generated_files(self) -> Self {
        Self { is_generated: true, ..self }
    }

    pub fn with_overrides(self, overrides: crate::Overrides) -> Self {
        Self { overrides, ..self }
    }

    /// Until a write has succeeded, each fails with [`crate::ErrorCode::LaterWrite`] if one after `revision` has named its target.
    pub fn with_base_revision(self, revision: u64) -> Self {
        Self { base_revision: Arc::new(Some(revision).into()), ..self }
    }

    /// For a server that writes for a client, whose [`IDEMPOTENCY_KEY_HEADER`] has `key`. `None` draws a key for each write.
    pub fn with_idempotency_key(self, key: Option<HeaderValue>) -> Self {
        Self { idempotency_key: key, ..self }
    }

    /// Makes all publications of this client attempts of one write. See [`PUBLICATION_KEY_HEADER`].
    pub fn with_publication_key(self, key: HeaderValue) -> Self {
        Self { publication_key: Some(key), ..self }
    }

    fn lock_base_revision(&self) -> MutexGuard<'_, Option<u64>> {
        self.base_revision.lock().expect("no holder of base_revision panics")
    }

    /// Returns a warning if a write of this client, or of a clone, was answered as unconfirmed.
    pub fn get_confirmation_warning(&self) -> Option<&'static str> {
        self.has_unconfirmed_write.load(Ordering::Relaxed).then_some(UNCONFIRMED_WARNING)
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ApiError> {
        Ok(self.send_with_failover(Method::GET, path, |request| request).await?.json().await?)
    }

    async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ApiError> {
        Ok(self.send_with_failover(method, path, |request| request.json(body)).await?.json().await?)
    }

    async fn send_with_failover(
        &self,
        method: Method,
        path: &str,
        add_body: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, ApiError> {
        let start_time = Instant::now();
        let key = self.idempotency_key.clone().unwrap_or_else(|| {
            hex::encode(xorcast_net::generate_random_bytes::<16>()).try_into().expect("digits are valid in a header")
        });
        let base_revision = *self.lock_base_revision();
        let add_revision = |request: RequestBuilder| match base_revision {
            Some(revision) => request.header(crate::BASE_REVISION_HEADER, revision),
            None => request,
        };
        let add_body = |request: RequestBuilder| match method.is_safe() {
            true => add_body(request),
            false => add_revision(add_body(request))
                .header(IDEMPOTENCY_KEY_HEADER, &key)
                .header(GENERATED_HEADER, self.is_generated.to_string())
                .header(crate::SINGLE_COPY_HEADER, self.allows_single_copy.to_string())
                .header(crate::ALLOW_SHORTER_HEADER, self.overrides.allows_shorter.to_string())
                .header(crate::ALLOW_TYPE_CHANGE_HEADER, self.overrides.allows_type_change.to_string()),
        };
        let mut has_open_attempt = false;
        let mut result = loop {
            match self.send_to_any_replica(&method, path, &add_body, &mut has_open_attempt).await {
                Err(ApiError::Waiting { message }) if start_time.elapsed() < self.wait_timeout => {
                    (self.report_wait)(&message);
                    tokio::time::sleep(WAIT_INTERVAL).await;
                }
                result => break result,
            }
        };
        if has_open_attempt && !method.is_safe() {
            result = self.resolve_open_attempts(&method, path, add_body, result).await;
        }
        if result.is_ok() && !method.is_safe() {
            *self.lock_base_revision() = None;
        }
        result
    }

    /// A refusal states that nothing has changed, but an attempt without an answer can commit later. This cancels it.
    async fn resolve_open_attempts(
        &self,
        method: &Method,
        path: &str,
        add_body: impl Fn(RequestBuilder) -> RequestBuilder,
        result: Result<Response, ApiError>,
    ) -> Result<Response, ApiError> {
        let Err(refusal @ (ApiError::Waiting { .. } | ApiError::Rejected { .. })) = result else { return result };
        // The client that has chosen a key may repeat the write with it.
        if self.idempotency_key.is_none() && self.publication_key.is_none() {
            let add_header = |request| add_body(request).header(CANCEL_HEADER, "true");
            match self.send_to_any_replica(method, path, add_header, &mut true).await {
                Ok(response) => return Ok(response),
                Err(ApiError::Rejected { code: Some(ErrorCode::Cancelled), .. }) => return Err(refusal),
                Err(_) => {}
            }
        }
        Err(match refusal {
            ApiError::Waiting { message } => ApiError::Unresolved { message },
            refusal => refusal,
        })
    }

    /// Sets `has_open_attempt` if the outcome of an attempt is unknown.
    async fn send_to_any_replica(
        &self,
        method: &Method,
        path: &str,
        add_body: impl Fn(RequestBuilder) -> RequestBuilder,
        has_open_attempt: &mut bool,
    ) -> Result<Response, ApiError> {
        let deadline = Instant::now() + self.retry_timeout;
        loop {
            let mut all_causes = Vec::new();
            let first_index = self.preferred_index.load(Ordering::Relaxed);
            for index in (0..self.base_urls.len()).map(|offset| (first_index + offset) % self.base_urls.len()) {
                let request = add_body(self.build_request(index, method.clone(), path)).timeout(REQUEST_TIMEOUT);
                let attempt = Attempt { client: self, index };
                let result = self.send_with_probes(index, request).await;
                drop(attempt);
                match result {
                    Err(ApiError::Unavailable { causes }) => {
                        *has_open_attempt = true;
                        all_causes.extend(causes);
                    }
                    result => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return result;
                    }
                }
            }
            if Instant::now() >= deadline {
                return Err(ApiError::Unavailable { causes: all_causes });
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Probes a replica while `request` is in flight, to distinguish a slow request from a paused replica.
    async fn send_with_probes(&self, index: usize, request: RequestBuilder) -> Result<Response, ApiError> {
        let (start_time, timeout) = (Instant::now(), Duration::from_secs(self.probe_timeout_s.load(Ordering::Relaxed)));
        let (result, next_timeout) = tokio::select! {
            result = send_and_buffer(request, &self.has_unconfirmed_write) => {
                let is_fast = result.is_ok() && start_time.elapsed() < MIN_PROBE_TIMEOUT / 4;
                (result, if is_fast { MIN_PROBE_TIMEOUT } else { timeout })
            }
            error = self.wait_until_unresponsive(index, timeout) => (Err(error), MAX_PROBE_TIMEOUT.min(2 * timeout)),
        };
        self.probe_timeout_s.store(next_timeout.as_secs(), Ordering::Relaxed);
        result
    }

    async fn wait_until_unresponsive(&self, index: usize, timeout: Duration) -> ApiError {
        loop {
            tokio::time::sleep(MIN_PROBE_TIMEOUT / 4).await;
            if let Err(error) = send_once(self.build_request(index, Method::GET, "/healthz").timeout(timeout)).await {
                return error;
            }
        }
    }

    fn build_request(&self, index: usize, method: Method, path: &str) -> RequestBuilder {
        let request = self.http_client.request(method, format!("{}{path}", self.base_urls[index]));
        match &self.publication_key {
            Some(key) => request.bearer_auth(&self.token).header(PUBLICATION_KEY_HEADER, key),
            None => request.bearer_auth(&self.token),
        }
    }
}

/// A request at the replica `index`. Dropping it moves the preference to the next replica; an answer moves it back.
struct Attempt<'a> {
    client: &'a ApiClient,
    index: usize,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let ApiClient { preferred_index, base_urls, .. } = self.client;
        let next_index = (self.index + 1) % base_urls.len();
        _ = preferred_index.compare_exchange(self.index, next_index, Ordering::Relaxed, Ordering::Relaxed);
    }
}

/// Also reads the body, so that the failover covers a replica that fails in the middle of its response.
async fn send_and_buffer(request: RequestBuilder, has_unconfirmed_write: &AtomicBool) -> Result<Response, ApiError> {
    let response = send_once(request).await?;
    if response.headers().get(CONFIRMED_HEADER).is_some_and(|value| value == "false") {
        has_unconfirmed_write.store(true, Ordering::Relaxed);
        tracing::warn!("{UNCONFIRMED_WARNING}");
    }
    Ok(axum::http::Response::new(response.bytes().await?).into())
}

pub(crate) async fn send_once(request: RequestBuilder) -> Result<Response, ApiError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let authority = response.url().authority().to_owned();
    let is_waiting = response.headers().contains_key(reqwest::header::RETRY_AFTER);
    let ErrorBody { error: message, code } =
        response.json().await.unwrap_or_else(|_| ErrorBody { error: status.to_string(), code: None });
    Err(match status {
        StatusCode::SERVICE_UNAVAILABLE if is_waiting => ApiError::Waiting { message },
        StatusCode::SERVICE_UNAVAILABLE => ApiError::Unavailable { causes: vec![format!("{authority}: {message}")] },
        _ => ApiError::Rejected { status: status.as_u16(), message, code },
    })
}
