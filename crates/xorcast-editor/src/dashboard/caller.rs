//! The staff member behind a request of the editor page.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use xorcast_api::ApiClient;
use xorcast_config::ClusterConfig;
use xorcast_net::{Scope, Token, TokenError};

use super::error::EditingError;

pub(super) type ConfigSource = Arc<dyn Fn() -> Arc<ClusterConfig> + Send + Sync>;

/// A request's token, which has at least the editor's scope if it is valid. The cluster verifies it.
pub(super) struct Caller {
    pub(super) api: ApiClient,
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
        Ok(Self { api, config, token, is_operator: claims.require_scope(Scope::Operator).is_ok() })
    }
}
