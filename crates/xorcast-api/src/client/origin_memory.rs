//! The endpoint from which an origin gets its [`OriginRecord`].

use std::time::Duration;

use reqwest::Method;

use super::{ApiClient, ApiError, send_once};
use crate::{CATALOG_RECORD_PATH, CatalogRecordQuery, OriginRecord};

/// After a restore, the replica reads the origin's memory and commits it before it answers.
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);

impl ApiClient {
    /// Returns the first replica's record if it is later than the queried revision, after one attempt.
    pub async fn query_catalog_record(&self, query: &CatalogRecordQuery) -> Result<Option<OriginRecord>, ApiError> {
        let request = self.build_request(0, Method::POST, CATALOG_RECORD_PATH).json(query);
        Ok(send_once(request.timeout(QUERY_TIMEOUT)).await?.json().await?)
    }
}
