//! Token checks and the match phase, as the coordinator replicas report them.
//!
//! Fills are free only while a majority of replicas has recently answered and the newest answer says `placement`.
//! An origin that is cut off, alone or with a stale replica, therefore falls back to grants and the cap.
//! A revocation is final. The origin stores it, and returns it to a cluster whose restore has discarded it.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, watch};
use xorcast_api::{ApiClient, ApiError, OriginPolicy, POLICY_POLL_INTERVAL, Phase, PolicyUpdate, REVOKED_TOKENS_PATH};
use xorcast_cluster::{RevocationCursor, RevocationLog, fetch_new_revocations};
use xorcast_config::{Address, ClusterConfig};
use xorcast_net::{Claims, Scope, TokenCache, TokenError, get_timestamp};
use xorcast_proto::Timestamp;

use crate::http_error::HttpError;
use crate::lock_mutex;
use crate::state_file::StateFile;

const ORIGIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A replica's answer counts toward the majority for this long after the request.
pub const POLICY_LIFETIME: Duration = Duration::from_secs(3);
/// A cluster that cannot have lost a write ignores returned revocations, and each attempt costs it a log entry.
const REVOCATION_RETURN_INTERVAL: Duration = Duration::from_secs(10);
/// The IDs of one request, which stay far below the limit on its body.
const REVOCATION_PAGE_LENGTH: usize = 20_000;
/// Without an archive, the replicas confirm a write after 2 s. This leaves time for the poll before and the poll after.
const SETTLING_TIME: Duration = Duration::from_millis(1500);
/// One token ID per line, within the data directory.
const REVOCATIONS_FILE: &str = "revoked-tokens";

pub struct AccessControl {
    config: Arc<ClusterConfig>,
    policy: Mutex<PolicyState>,
    revocations_file: StateFile,
    verified_tokens: TokenCache,
    revocation_signal: Notify,
    /// Notifies one task of each change of [`Self::get_last_phase`].
    pub phase_signal: Notify,
    unconfirmed_restore_time: watch::Sender<Option<Timestamp>>,
    /// The latest [`OriginPolicy::write_revision`], or 0 while no majority answers, because it can then be outdated.
    pub write_revision: watch::Sender<u64>,
}

#[derive(Default)]
struct PolicyState {
    /// Each replica's latest answer: the time of the request, and the log index.
    answers: FxHashMap<usize, (Instant, u64)>,
    log_index: u64,
    write_revision: u64,
    phase: Option<Phase>,
    revoked_token_ids: RevocationLog,
    /// The revocations that each replica has listed since its start.
    recorded_ids: FxHashMap<usize, FxHashSet<u64>>,
    /// The replica with the newest answer.
    newest_replica_index: Option<usize>,
    /// The latest write revision after which the replicas have answered for [`SETTLING_TIME`].
    settled_revision: u64,
    /// The later ones, each with the time of its first answer.
    unsettled_revisions: VecDeque<(Instant, u64)>,
    /// A majority has answered requests that were sent at this time or later.
    majority_heard_at: Option<Timestamp>,
}

impl PolicyState {
    fn record_write_revision(&mut self, now: Instant, revision: u64) {
        if self.unsettled_revisions.back().map_or(self.settled_revision, |&(_, last)| last) != revision {
            self.unsettled_revisions.push_back((now, revision));
        }
        while let Some((_, revision)) = self.unsettled_revisions.pop_front_if(|(time, _)| now - *time >= SETTLING_TIME)
        {
            self.settled_revision = revision;
        }
    }

    /// Lists the revocations that the newest answer lacks.
    fn list_unrecorded_ids(&self) -> Vec<u64> {
        let ids = self.revoked_token_ids.get_ids();
        match self.newest_replica_index.map(|index| &self.recorded_ids[&index]) {
            Some(recorded) if recorded.len() < ids.len() => {
                ids.iter().copied().filter(|id| !recorded.contains(id)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn has_majority(&mut self, replica_count: usize) -> bool {
        self.answers.retain(|_, (requested_at, _)| requested_at.elapsed() < POLICY_LIFETIME);
        2 * self.answers.len() > replica_count
    }
}

impl AccessControl {
    pub fn new(config: Arc<ClusterConfig>, data_directory: &Path) -> Self {
        // The replicas have the revocations too, so a missing or damaged file loses nothing.
        let path = data_directory.join(REVOCATIONS_FILE);
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let mut revoked_token_ids = RevocationLog::default();
        revoked_token_ids.add_ids(text.lines().filter_map(|line| line.parse().ok()));
        let policy = Mutex::new(PolicyState { revoked_token_ids, ..PolicyState::default() });
        Self {
            config,
            policy,
            revocations_file: StateFile::new(path),
            verified_tokens: TokenCache::default(),
            revocation_signal: Notify::new(),
            phase_signal: Notify::new(),
            unconfirmed_restore_time: watch::Sender::new(None),
            write_revision: watch::Sender::new(0),
        }
    }

    /// See [`RevocationLog::read_ids`].
    pub fn read_revocations(&self, cursor: Option<RevocationCursor>) -> (Vec<u64>, RevocationCursor) {
        lock_mutex(&self.policy).revoked_token_ids.read_ids(cursor)
    }

    /// Stores the revocations forever. A stalled disk thus stops no poll, and occupies only one thread.
    pub async fn save_revocations(self: Arc<Self>) {
        let format_ids = || self.read_revocations(None).0.iter().map(|token_id| format!("{token_id}\n")).collect();
        self.revocations_file.save_changes("the revocations", format_ids).await;
    }

    /// Returns the latest write that the replicas can have confirmed without an archive, as far as this process has heard.
    pub fn get_settled_revision(&self) -> u64 {
        lock_mutex(&self.policy).settled_revision
    }

    /// Returns when this process last heard from a majority, and the latest write revision that it has heard of.
    pub fn get_latest_contact(&self) -> (Option<Timestamp>, u64) {
        let policy = lock_mutex(&self.policy);
        (policy.majority_heard_at, policy.write_revision)
    }

    /// Returns the phase, or `None` without recent answers from a majority.
    pub fn get_phase(&self) -> Option<Phase> {
        let mut policy = lock_mutex(&self.policy);
        policy.phase.filter(|_| policy.has_majority(self.config.coordinators.len()))
    }

    /// Returns the phase in the newest answer since the start, however old that is.
    pub fn get_last_phase(&self) -> Option<Phase> {
        lock_mutex(&self.policy).phase
    }

    /// Checks expiry and revocation, which can happen while a connection is open.
    pub fn check_claims(&self, claims: Claims) -> Result<Claims, TokenError> {
        if get_timestamp() >= claims.expires_at {
            return Err(TokenError::Expired);
        }
        if claims.is_revoked(|id| lock_mutex(&self.policy).revoked_token_ids.contains(id)) {
            return Err(TokenError::Revoked);
        }
        Ok(claims)
    }

    /// Returns once the token of `claims` is revoked, so that the caller can end a transfer in progress.
    pub async fn wait_for_revocation(&self, claims: Claims) -> TokenError {
        loop {
            let next_revocation = self.revocation_signal.notified();
            if claims.is_revoked(|id| lock_mutex(&self.policy).revoked_token_ids.contains(id)) {
                return TokenError::Revoked;
            }
            next_revocation.await;
        }
    }

    /// Checks the bearer token, except for its scope.
    pub fn authenticate_request(&self, headers: &HeaderMap) -> Result<Claims, TokenError> {
        self.check_claims(self.verified_tokens.authenticate_request(headers, &self.config)?)
    }

    /// Until a restore is confirmed, only a recovery token is an editor: any other can have lost its revocation.
    pub async fn require_editor(&self, claims: Claims) -> Result<(), HttpError> {
        claims.require_scope(Scope::Editor)?;
        let mut restore_times = self.unconfirmed_restore_time.subscribe();
        // The request can follow a confirmation that the next poll will report.
        let permission = restore_times.wait_for(|time| time.is_none_or(|time| claims.is_recovery_since(time)));
        tokio::time::timeout(POLICY_LIFETIME, permission).await.map(drop).map_err(|_| {
            let cause = "the cluster has been restored; until an operator confirms that, use the token of `xorcast token recover`";
            HttpError::new(StatusCode::FORBIDDEN, cause)
        })
    }

    /// Polls one replica forever. `api` has only that replica's address.
    pub async fn follow_replica(self: Arc<Self>, replica_index: usize, api: ApiClient) {
        let mut known_revision = None;
        let mut cursor: Option<RevocationCursor> = None;
        loop {
            let (requested_at, previous_revision) = (Instant::now(), known_revision);
            let cursor_text = cursor.map(|cursor| cursor.to_string()).unwrap_or_default();
            match api.fetch_policy_update(known_revision, &cursor_text).await {
                Ok(PolicyUpdate { policy, revocation_cursor }) => {
                    known_revision = Some(policy.write_revision);
                    let previous_cursor = cursor;
                    cursor = revocation_cursor.and_then(|text| text.parse().ok());
                    let is_continued = previous_cursor.zip(cursor).is_some_and(|(old, new)| old.log_id == new.log_id);
                    if self.record_answer(replica_index, requested_at, policy, is_continued) {
                        self.publish_revocations();
                    }
                }
                Err(error) => {
                    tracing::debug!(replica_index, %error, "cannot read the origin policy");
                    let mut policy = lock_mutex(&self.policy);
                    if !policy.has_majority(self.config.coordinators.len()) {
                        self.set_write_revision(0);
                    }
                }
            }
            if known_revision == previous_revision {
                tokio::time::sleep(POLICY_POLL_INTERVAL.saturating_sub(requested_at.elapsed())).await;
            }
        }
    }

    /// Polls another origin forever, which can have revocations from replicas that this one does not reach.
    pub async fn follow_origin(self: Arc<Self>, client: reqwest::Client, address: Address) {
        let mut cursor = None;
        loop {
            let request = client.get(address.format_url(REVOKED_TOKENS_PATH)).timeout(POLICY_LIFETIME);
            match fetch_new_revocations(request, &mut cursor).await {
                Ok(ids) => {
                    let has_new_id = lock_mutex(&self.policy).revoked_token_ids.add_ids(ids);
                    if has_new_id {
                        self.publish_revocations();
                    }
                }
                Err(error) => tracing::debug!(%address, %error, "cannot read an origin's revocations"),
            }
            tokio::time::sleep(ORIGIN_POLL_INTERVAL).await;
        }
    }

    fn set_write_revision(&self, next: u64) {
        self.write_revision.send_if_modified(|revision| std::mem::replace(revision, next) != next);
    }

    fn publish_revocations(&self) {
        self.revocation_signal.notify_waiters();
        self.revocations_file.mark_changed();
    }

    /// Sends the cluster the revocations that it lacks. A set union needs no order, so it cannot conflict.
    pub async fn return_revocations(self: Arc<Self>, api: ApiClient) {
        let mut is_failing = false;
        loop {
            tokio::time::sleep(POLICY_POLL_INTERVAL).await;
            let ids = lock_mutex(&self.policy).list_unrecorded_ids();
            if ids.is_empty() {
                continue;
            }
            let send_pages = async {
                for page in ids.chunks(REVOCATION_PAGE_LENGTH) {
                    api.send_origin_revocations(page).await?;
                }
                Ok::<_, ApiError>(())
            };
            let result = send_pages.await;
            let was_failing = std::mem::replace(&mut is_failing, result.is_err());
            match result {
                Ok(()) => tokio::time::sleep(REVOCATION_RETURN_INTERVAL).await,
                Err(_) if was_failing => {}
                Err(error) => tracing::warn!(%error, "cannot send the revocations that the cluster lacks"),
            }
        }
    }

    /// Returns whether `answer` has a new revocation. Unless `is_continued`, it lists all of the replica's.
    fn record_answer(
        &self,
        replica_index: usize,
        requested_at: Instant,
        answer: OriginPolicy,
        is_continued: bool,
    ) -> bool {
        let (mut policy, log_index) = (lock_mutex(&self.policy), answer.applied_log_index);
        policy.answers.insert(replica_index, (requested_at, log_index));
        let recorded_ids = policy.recorded_ids.entry(replica_index).or_default();
        if !is_continued {
            recorded_ids.clear();
        }
        recorded_ids.extend(&answer.revoked_token_ids);
        // The newest index among a majority decreases only when the cluster is restored from a backup.
        let is_newest_of_majority = policy.has_majority(self.config.coordinators.len())
            && policy.answers.values().all(|&(_, other_index)| other_index <= log_index);
        if log_index >= policy.log_index || is_newest_of_majority {
            if policy.phase != Some(answer.phase) {
                tracing::info!(phase = ?answer.phase, "the match phase has changed");
                self.phase_signal.notify_one();
            }
            policy.log_index = log_index;
            policy.newest_replica_index = Some(replica_index);
            policy.record_write_revision(Instant::now(), answer.write_revision);
            policy.phase = Some(answer.phase);
            self.unconfirmed_restore_time.send_replace(answer.unconfirmed_restore_time);
            policy.write_revision = answer.write_revision;
        }
        let has_majority = policy.has_majority(self.config.coordinators.len());
        if has_majority {
            let mut ages = Vec::from_iter(policy.answers.values().map(|(requested_at, _)| requested_at.elapsed()));
            ages.sort_unstable();
            policy.majority_heard_at = Some(get_timestamp() - ages[self.config.coordinators.len() / 2]);
        }
        self.set_write_revision(if has_majority { policy.write_revision } else { 0 });
        policy.revoked_token_ids.add_ids(answer.revoked_token_ids)
    }
}
