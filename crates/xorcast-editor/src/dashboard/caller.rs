//! The staff member behind a request of the editor page.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use xorcast_api::server::parse_stated_revision;
use xorcast_api::{ApiClient, IDEMPOTENCY_KEY_HEADER};
use xorcast_config::ClusterConfig;
use xorcast_net::{BaseRevision, Scope, Token, TokenError};

use super::error::EditingError;

/// After this time, the response to a write no longer waits for the write's revision.
const REVISION_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) type ConfigSource = Arc<dyn Fn() -> Arc<ClusterConfig> + Send + Sync>;

/// A request's token, which has at least the editor's scope if it is valid. The cluster verifies it.
pub(super) struct Caller {
    /// Its writes have the request's base revision and idempotency key.
    pub(super) api: ApiClient,
    pub(super) base_revision: u64,
    connection_revision: BaseRevision,
    pub(super) config: Arc<ClusterConfig>,
    pub(super) token: Token,
    pub(super) is_operator: bool,
}

impl FromRequestParts<ConfigSource> for Caller {
    type Rejection = EditingError;

    async fn from_request_parts(request: &mut Parts, get_config: &ConfigSource) -> Result<Self, EditingError> {
        let reject_token = |error: TokenError| EditingError::new(StatusCode::UNAUTHORIZED, error);
        let header = request.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token = header.and_then(|text| text.strip_prefix("Bearer ")).ok_or(TokenError::Missing);
        let token = Token::from(token.map_err(reject_token)?);
        let claims = token.read_unverified_claims().map_err(reject_token)?;
        claims.require_scope(Scope::Editor).map_err(|error| EditingError::new(StatusCode::FORBIDDEN, error))?;
        let config = get_config();
        let api = ApiClient::for_cluster(&config, &token);
        let api = api.map_err(|error| EditingError::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
        let connection_revision: BaseRevision =
            request.extensions.get().cloned().expect("serve_http adds the base revision");
        let stated_revision = parse_stated_revision(&request.headers);
        let stated_revision =
            stated_revision.map_err(|error| EditingError::new(StatusCode::UNPROCESSABLE_ENTITY, error))?;
        let base_revision = stated_revision.unwrap_or(connection_revision.get_value());
        let api = api
            .with_base_revision(base_revision)
            .with_idempotency_key(request.headers.get(IDEMPOTENCY_KEY_HEADER).cloned());
        let is_operator = claims.require_scope(Scope::Operator).is_ok();
        Ok(Self { api, base_revision, connection_revision, config, token, is_operator })
    }
}

impl Caller {
    /// Returns the latest write revision, which becomes the base revision of the connection's next request.
    pub(super) async fn advance_revision(&self) -> Result<u64, EditingError> {
        let revision = self.api.fetch_write_revision().await?;
        self.connection_revision.advance_to(revision);
        Ok(revision)
    }

    /// Call after a successful write. This server can learn of it later than the client does, whose next write to the
    /// same target would then conflict with it.
    pub(super) async fn record_write(&self) {
        _ = tokio::time::timeout(REVISION_TIMEOUT, self.advance_revision()).await;
    }
}
