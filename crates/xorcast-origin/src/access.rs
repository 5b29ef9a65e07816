//! Token checks and the match phase, as the coordinator replicas report them.
//!
//! Fills are free only while a majority of replicas has recently answered and the newest answer says `placement`.
//! An origin that is cut off, alone or with a stale replica, therefore falls back to grants and the cap.
//! Revocations stay in force until a newer policy arrives.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderValue, header};
use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_api::{ApiClient, OriginPolicy, Phase};
use xorcast_net::{Claims, ClusterConfig, TokenError, authenticate_request, get_timestamp};

use crate::lock_mutex;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A replica's answer counts toward the majority for this long after the request.
const POLICY_LIFETIME: Duration = Duration::from_secs(3);
/// At this size the cache of verified tokens is emptied.
const MAX_CACHED_TOKENS: usize = 1 << 17;

pub struct AccessControl {
    config: Arc<ClusterConfig>,
    policy: Mutex<PolicyState>,
    /// A signature check costs as much as the rest of a small fill request.
    verified_tokens: Mutex<FxHashMap<Box<[u8]>, Claims>>,
}

#[derive(Default)]
struct PolicyState {
    /// Each replica's latest answer: the time of the request, and the log index.
    answers: FxHashMap<usize, (Instant, u64)>,
    log_index: u64,
    phase: Option<Phase>,
    revoked_token_ids: FxHashSet<u64>,
}

impl PolicyState {
    fn has_majority(&mut self, replica_count: usize) -> bool {
        self.answers.retain(|_, (requested_at, _)| requested_at.elapsed() < POLICY_LIFETIME);
        2 * self.answers.len() > replica_count
    }
}

impl AccessControl {
    pub fn new(config: Arc<ClusterConfig>) -> Self {
        Self { config, policy: Mutex::default(), verified_tokens: Mutex::default() }
    }

    /// Returns the phase, or `None` without recent answers from a majority.
    pub fn get_phase(&self) -> Option<Phase> {
        let mut policy = lock_mutex(&self.policy);
        policy.phase.filter(|_| policy.has_majority(self.config.coordinators.len()))
    }

    /// Checks expiry and revocation, which can happen while a connection is open.
    pub fn check_claims(&self, claims: Claims) -> Result<Claims, TokenError> {
        if get_timestamp() >= claims.expires_at {
            return Err(TokenError::Expired);
        }
        if lock_mutex(&self.policy).revoked_token_ids.contains(&claims.id) {
            return Err(TokenError::Revoked);
        }
        Ok(claims)
    }

    /// Checks the bearer token, except for its scope.
    pub fn authenticate_request(&self, headers: &HeaderMap) -> Result<Claims, TokenError> {
        let token = headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes).ok_or(TokenError::Missing)?;
        if let Some(&claims) = lock_mutex(&self.verified_tokens).get(token) {
            return self.check_claims(claims);
        }
        let claims = authenticate_request(headers, &self.config)?;
        let mut verified_tokens = lock_mutex(&self.verified_tokens);
        if verified_tokens.len() >= MAX_CACHED_TOKENS {
            verified_tokens.clear();
        }
        verified_tokens.insert(token.into(), claims);
        self.check_claims(claims)
    }

    /// Polls one replica forever. `api` has only that replica's address.
    pub async fn follow_replica(self: Arc<Self>, replica_index: usize, api: ApiClient) {
        loop {
            let requested_at = Instant::now();
            match api.get_origin_policy().await {
                Ok(policy) => self.record_answer(replica_index, requested_at, policy),
                Err(error) => tracing::debug!(replica_index, %error, "cannot read the origin policy"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn record_answer(&self, replica_index: usize, requested_at: Instant, answer: OriginPolicy) {
        let (mut policy, log_index) = (lock_mutex(&self.policy), answer.applied_log_index);
        policy.answers.insert(replica_index, (requested_at, log_index));
        // The newest index among a majority decreases only when the cluster is restored from a backup.
        let is_newest_of_majority = policy.has_majority(self.config.coordinators.len())
            && policy.answers.values().all(|&(_, other_index)| other_index <= log_index);
        if log_index >= policy.log_index || is_newest_of_majority {
            if policy.phase != Some(answer.phase) {
                tracing::info!(phase = ?answer.phase, "the match phase has changed");
            }
            policy.log_index = log_index;
            policy.phase = Some(answer.phase);
            policy.revoked_token_ids = answer.revoked_token_ids.into_iter().collect();
        }
    }
}
