//! One method for each endpoint of docs/http-api.md.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reqwest::{Method, RequestBuilder};
use tokio::task::JoinSet;
use xorcast_proto::{CellId, ContentId, Manifest, PhoneId, Playback, ReplicaIndex, Signed};

use super::{ApiClient, ApiError, MIN_PROBE_TIMEOUT, PhaseError, send_once};
use crate::catalog::*;
use crate::tokens::*;
use crate::types::*;

impl ApiClient {
    /// Returns the status of the first ready replica that answers.
    pub async fn get_status(&self) -> Result<Status, ApiError> {
        self.get_json("/v1/status").await
    }

    /// Returns the status of `replica`, ready or not, after one attempt with a timeout of 1 s.
    pub async fn get_replica_status(&self, replica: ReplicaIndex) -> Result<Status, ApiError> {
        self.get_replica_status_within(replica, MIN_PROBE_TIMEOUT).await
    }

    pub async fn get_replica_status_within(
        &self,
        replica: ReplicaIndex,
        timeout: Duration,
    ) -> Result<Status, ApiError> {
        let request = self.build_request(usize::from(replica.0), Method::GET, "/v1/replica-status");
        Ok(send_once(request.timeout(timeout)).await?.json().await?)
    }

    /// With `plan`, first starts that rehearsal at `replica`. It makes one attempt.
    pub async fn query_rehearsal(
        &self,
        replica: ReplicaIndex,
        plan: Option<&crate::RehearsalPlan>,
        timeout: Duration,
    ) -> Result<crate::RehearsalStatus, ApiError> {
        let build_request = |method| self.build_request(usize::from(replica.0), method, crate::REHEARSAL_PATH);
        let request = plan.map_or_else(|| build_request(Method::GET), |plan| build_request(Method::PUT).json(plan));
        Ok(send_once(request.timeout(timeout)).await?.json().await?)
    }

    /// The result can lack the revocations.
    pub async fn get_origin_policy(&self, known_revision: Option<u64>) -> Result<OriginPolicy, ApiError> {
        Ok(self.query_policy(known_revision, "omits_revocations=true").await?.policy)
    }

    pub async fn fetch_policy_update(
        &self,
        known_revision: Option<u64>,
        cursor: &str,
    ) -> Result<PolicyUpdate, ApiError> {
        self.query_policy(known_revision, &format!("revocation_cursor={cursor}")).await
    }

    async fn query_policy(&self, known_revision: Option<u64>, query: &str) -> Result<PolicyUpdate, ApiError> {
        let revision = known_revision.map(|revision| format!("&known_revision={revision}")).unwrap_or_default();
        self.get_json(&format!("/v1/origin-policy?{query}{revision}")).await
    }

    /// Returns a base revision that includes every write that was acknowledged before the call.
    pub async fn fetch_write_revision(&self) -> Result<u64, ApiError> {
        // The client stays with the replica of this linearizable read.
        self.get_config().await?;
        Ok(self.get_origin_policy(None).await?.write_revision)
    }

    pub async fn send_origin_revocations(&self, token_ids: &[u64]) -> Result<(), ApiError> {
        self.send_json(Method::POST, crate::ORIGIN_REVOCATIONS_PATH, &token_ids).await
    }

    pub async fn list_origin_clips(&self) -> Result<Vec<crate::OriginClip>, ApiError> {
        self.get_json("/v1/origin-clips").await
    }

    /// Returns the next content ID of the first replica, after one attempt with a timeout of 2 s.
    pub async fn send_origin_report(&self, report: &crate::OriginReport) -> Result<xorcast_proto::ContentId, ApiError> {
        let request = self.build_request(0, Method::POST, "/v1/origin-reports").json(report);
        Ok(send_once(request.timeout(2 * MIN_PROBE_TIMEOUT)).await?.json().await?)
    }

    pub async fn set_phase(&self, phase: Phase) -> Result<(), ApiError> {
        self.send_json(Method::PUT, "/v1/phase", &phase).await
    }

    /// Like [`Self::set_phase`]. The placement waits for the open requests, so with any, this first closes the match and
    /// calls `on_close`.
    pub async fn change_phase(&self, phase: Phase, on_close: impl FnOnce()) -> Result<(), PhaseError> {
        if phase != Phase::Placement {
            return Ok(self.set_phase(phase).await?);
        }
        let is_repeated = match self.clone().with_wait_timeout(Duration::ZERO, |_| ()).set_phase(phase).await {
            Err(ApiError::Waiting { .. } | ApiError::Unresolved { .. }) => false,
            // The later write can be the closing by an earlier attempt with this key. Otherwise the closing fails too.
            Err(ApiError::Rejected { code: Some(ErrorCode::LaterWrite), .. }) if self.idempotency_key.is_some() => true,
            result => return Ok(result?),
        };
        self.set_phase(Phase::Closed).await?;
        // Each attempt during the wait would otherwise follow the writes before it, such as a return to `live`.
        let client = self.clone().with_base_revision(self.fetch_write_revision().await?);
        if is_repeated && self.get_status().await?.phase == Phase::Live {
            return Err(PhaseError::Superseded(Phase::Live));
        }
        on_close();
        match client.set_phase(phase).await {
            Err(ApiError::Rejected { code: Some(ErrorCode::LaterWrite), .. }) => match self.get_status().await?.phase {
                Phase::Placement => Ok(()),
                later_phase => Err(PhaseError::Superseded(later_phase)),
            },
            Err(ApiError::Waiting { message }) => Err(PhaseError::OnlyClosed(message)),
            result => Ok(result?),
        }
    }

    pub async fn set_peering(&self, is_enabled: bool) -> Result<(), ApiError> {
        self.send_json(Method::PUT, "/v1/peering", &is_enabled).await
    }

    /// Publishes or replaces clips in one commit, and returns them in the same order. A publication whose clip hash
    /// equals that of the clip's current version creates no version.
    pub async fn publish_clips(&self, publications: &[Publication]) -> Result<Vec<Clip>, ApiError> {
        self.send_json(Method::POST, "/v1/clips", &publications).await
    }

    /// Returns the response to an earlier attempt with the key of [`Self::with_publication_key`], if one has taken effect.
    /// The list is empty if that response is no longer stored.
    pub async fn find_applied_publication(&self) -> Result<Option<Vec<Clip>>, ApiError> {
        if self.publication_key.is_none() {
            return Ok(None);
        }
        match self.get_json(APPLIED_PUBLICATION_PATH).await {
            // A repetition also waits for the confirmation.
            Ok(true) => self.publish_clips(&[]).await.map(Some),
            // A replica that has not been upgraded yet lacks the path.
            Ok(false) | Err(ApiError::Rejected { status: 404, .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Changes stored versions in one commit, and returns the clips in the same order.
    pub async fn update_clips(&self, updates: &[ClipUpdate]) -> Result<Vec<Clip>, ApiError> {
        self.send_json(Method::PATCH, "/v1/clips", &updates).await
    }

    /// Like [`Self::publish_clips`], for one part of a batch.
    pub async fn publish_part(&self, part: BatchPart, publications: &[Publication]) -> Result<Vec<Clip>, ApiError> {
        let add_body = |request: RequestBuilder| request.query(&part).json(publications);
        Ok(self.send_with_failover(Method::POST, "/v1/clips", add_body).await?.json().await?)
    }

    /// Like [`Self::update_clips`], for one part of a batch.
    pub async fn update_part(&self, part: BatchPart, updates: &[ClipUpdate]) -> Result<Vec<Clip>, ApiError> {
        let add_body = |request: RequestBuilder| request.query(&part).json(updates);
        Ok(self.send_with_failover(Method::PATCH, "/v1/clips", add_body).await?.json().await?)
    }

    pub async fn list_clips(&self) -> Result<Vec<Clip>, ApiError> {
        self.get_json("/v1/clips").await
    }

    /// Lists the IDs of the stored and the taken-down clips.
    pub async fn list_known_clip_ids(&self) -> Result<Vec<String>, ApiError> {
        self.get_json("/v1/clip-ids").await
    }

    /// Maps the ID of each clip that has ever been taken down to the version that its last takedown removed.
    pub async fn list_takedowns(&self) -> Result<BTreeMap<String, u32>, ApiError> {
        self.get_json("/v1/takedowns").await
    }

    /// Returns the segments of a stored file, or `None` if it has none or `content` is unknown.
    pub async fn get_playback(&self, content: ContentId) -> Result<Option<Playback>, ApiError> {
        self.get_json(&format!("/v1/playbacks/{}", content.0)).await
    }

    pub async fn take_down_clips(&self, clip_ids: &[String]) -> Result<(), ApiError> {
        self.send_json(Method::POST, "/v1/takedowns", &clip_ids).await
    }

    /// Changes the weights of the named clips only.
    pub async fn set_forecast(&self, forecast: &[Forecast]) -> Result<(), ApiError> {
        self.send_json(Method::PATCH, "/v1/forecast", &forecast).await
    }

    /// Like [`Self::set_forecast`], as a part of a batch that a later [`Self::publish_part`] commits.
    pub async fn stage_forecast(&self, part: BatchPart, forecast: &[Forecast]) -> Result<(), ApiError> {
        let add_body = |request: RequestBuilder| request.query(&part).json(forecast);
        Ok(self.send_with_failover(Method::PATCH, "/v1/forecast", add_body).await?.json().await?)
    }

    /// Replaces the weights of all cells. An empty list leaves every cell with the venue's forecast.
    pub async fn set_cell_forecasts(&self, forecasts: &[crate::CellForecast]) -> Result<(), ApiError> {
        self.send_json(Method::PUT, "/v1/cell-forecasts", &forecasts).await
    }

    pub async fn list_cell_forecasts(&self) -> Result<Vec<crate::CellForecast>, ApiError> {
        self.get_json("/v1/cell-forecasts").await
    }

    /// Lists the viewers of each clip in one match.
    pub async fn list_demand(&self, query: crate::DemandQuery) -> Result<Vec<crate::ClipDemand>, ApiError> {
        let selection = query.match_number.map(|number| format!("&match={number}")).unwrap_or_default();
        self.get_json(&format!("/v1/demand?previous={}{selection}", query.previous)).await
    }

    pub async fn list_matches(&self) -> Result<Vec<crate::MatchSummary>, ApiError> {
        self.get_json("/v1/matches").await
    }

    pub async fn list_match_figures(&self) -> Result<Vec<crate::MatchFigures>, ApiError> {
        self.get_json("/v1/match-figures").await
    }

    /// Returns the totals of the current match, indexed by cell.
    pub async fn list_request_counts(&self) -> Result<Vec<xorcast_proto::RequestCounts>, ApiError> {
        self.get_json("/v1/request-counts").await
    }

    pub async fn get_placement_progress(&self) -> Result<PlacementProgress, ApiError> {
        self.get_json("/v1/placement").await
    }

    pub async fn get_readiness(&self) -> Result<crate::Readiness, ApiError> {
        self.get_json("/v1/readiness").await
    }

    /// Returns the statuses of the replicas that answer, ready or not.
    pub async fn list_replica_statuses(&self) -> Vec<Status> {
        let mut statuses = Vec::new();
        for replica in (0..self.base_urls.len() as u8).map(ReplicaIndex) {
            statuses.extend(self.get_replica_status(replica).await);
        }
        statuses
    }

    /// Directs the next request to a replica that reaches a majority, if one answers.
    async fn prefer_ready_replica(&self) {
        let timeout = Duration::from_secs(self.probe_timeout_s.load(Ordering::Relaxed));
        let probe_replica = |index| {
            let request = self.build_request(index, Method::GET, "/readyz").timeout(timeout);
            async move { send_once(request).await.is_ok().then_some(index) }
        };
        let preferred_index = self.preferred_index.load(Ordering::Relaxed);
        if probe_replica(preferred_index).await.is_some() {
            return;
        }
        let other_indexes = (0..self.base_urls.len()).filter(|&index| index != preferred_index);
        let mut probes = JoinSet::from_iter(other_indexes.map(probe_replica));
        while let Some(result) = probes.join_next().await {
            if let Ok(Some(index)) = result {
                return self.preferred_index.store(index, Ordering::Relaxed);
            }
        }
    }

    /// Returns the dashboard's HTML, after one attempt at each replica. A replica without a majority also has a page,
    /// but its state is frozen, so it answers only if no other is ready.
    pub async fn get_dashboard_page(&self) -> Result<String, ApiError> {
        self.query_dashboard_page("").await
    }

    /// Like [`Self::get_dashboard_page`], with the percent-encoded `query` of the page's URL.
    pub async fn query_dashboard_page(&self, query: &str) -> Result<String, ApiError> {
        self.prefer_ready_replica().await;
        let path = format!("{}?{query}", crate::DASHBOARD_PATH);
        let client = self.clone().with_retry_timeout(Duration::ZERO);
        Ok(client.send_with_failover(Method::GET, &path, |request| request).await?.text().await?)
    }

    /// Returns the committed records of `phone`, or `None` if it is not enrolled. The read is linearizable.
    pub async fn get_phone_placement(&self, phone: PhoneId) -> Result<Option<PhonePlacement>, ApiError> {
        match self.get_json(&format!("/v1/phones/{phone}")).await {
            Err(ApiError::Rejected { status: 404, .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    pub async fn erase_phone(&self, phone: PhoneId) -> Result<crate::Erasure, ApiError> {
        Ok(self
            .send_with_failover(Method::DELETE, &format!("/v1/phones/{phone}"), |request| request)
            .await?
            .json()
            .await?)
    }

    /// Replaces the seat map with the content of a CSV file that has the columns `seat` and `cell`.
    pub async fn import_seats(&self, csv_bytes: &[u8]) -> Result<SeatImport, ApiError> {
        let add_body = |request: RequestBuilder| request.header("content-type", "text/csv").body(csv_bytes.to_vec());
        Ok(self.send_with_failover(Method::PUT, "/v1/seats", add_body).await?.json().await?)
    }

    pub async fn list_channels(&self) -> Result<Vec<crate::ChannelStatus>, ApiError> {
        self.get_json("/v1/channels").await
    }

    pub async fn list_seat_channels(&self) -> Result<BTreeMap<String, xorcast_proto::ChannelId>, ApiError> {
        self.get_json("/v1/seat-channels").await
    }

    pub async fn list_seats(&self) -> Result<BTreeMap<String, CellId>, ApiError> {
        self.get_json("/v1/seats").await
    }

    pub async fn issue_token(&self, request: &TokenRequest) -> Result<IssuedToken, ApiError> {
        self.send_json(Method::POST, "/v1/tokens", request).await
    }

    /// Lists the valid tokens that the API has issued, except those of phones.
    pub async fn list_tokens(&self) -> Result<Vec<StaffToken>, ApiError> {
        self.get_json("/v1/tokens").await
    }

    pub async fn revoke_token(&self, token_id: u64) -> Result<Revocation, ApiError> {
        let path = format!("/v1/tokens/{token_id}");
        Ok(self.send_with_failover(Method::DELETE, &path, |request| request).await?.json().await?)
    }

    /// Like [`Self::revoke_token`], but the phone tokens that those tokens have issued stay valid.
    pub async fn revoke_staff_tokens(&self, token_id: u64) -> Result<Revocation, ApiError> {
        let path = format!("/v1/tokens/{token_id}?keep_phone_tokens=true");
        Ok(self.send_with_failover(Method::DELETE, &path, |request| request).await?.json().await?)
    }

    pub async fn get_token_renewal(&self) -> Result<TokenRenewal, ApiError> {
        self.get_json(TOKEN_RENEWAL_PATH).await
    }

    pub async fn resume_token_renewal(&self) -> Result<TokenRenewal, ApiError> {
        Ok(self.send_with_failover(Method::POST, TOKEN_RENEWAL_PATH, |request| request).await?.json().await?)
    }

    /// Returns the text of the committed cluster configuration.
    pub async fn get_config(&self) -> Result<String, ApiError> {
        Ok(self.send_with_failover(Method::GET, "/v1/config", |request| request).await?.text().await?)
    }

    /// Commits a cluster configuration whose `revision` follows the committed one. Returns the revision that it gets,
    /// which is higher after a restore.
    pub async fn set_config(&self, text: String) -> Result<u64, ApiError> {
        self.put_config("/v1/config", text).await
    }

    /// Like [`Self::set_config`], but fails with status 409 if another request has committed the same configuration.
    pub async fn set_config_exclusively(&self, text: String) -> Result<u64, ApiError> {
        self.put_config("/v1/config?is_exclusive=true", text).await
    }

    async fn put_config(&self, path: &str, text: String) -> Result<u64, ApiError> {
        Ok(self.send_with_failover(Method::PUT, path, |request| request.body(text.clone())).await?.json().await?)
    }

    /// Returns the next page of the stored manifests, in ascending order from `first_content`. It is empty at the end.
    pub async fn list_manifests(
        &self,
        first_content: ContentId,
    ) -> Result<Vec<(ContentId, Signed<Manifest>)>, ApiError> {
        self.get_json(&format!("/v1/manifests?first_content={}", first_content.0)).await
    }

    /// Replaces the signatures of stored manifests with those of the origins' current key.
    pub async fn replace_signatures(&self, manifests: &[(ContentId, Signed<Manifest>)]) -> Result<(), ApiError> {
        self.send_json(Method::PATCH, "/v1/manifests", &manifests).await
    }

    /// Returns a backup that includes every write acknowledged before the call.
    pub async fn download_backup(&self) -> Result<Vec<u8>, ApiError> {
        Ok(self.send_with_failover(Method::GET, "/v1/backup", |request| request).await?.bytes().await?.into())
    }
}
