//! What keeps an operator's commands safe: the pause of admission, the confirmation of a restore, and who issued a token.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_api::{MAX_TOKEN_LIFETIME_S, Revocation, StaffToken, TokenScope, get_phone_group_id};
use xorcast_coding::VerifyingKey;
use xorcast_proto::Timestamp;

use super::VenueState;
use crate::{Command, CommandError, CommandLevel, Response};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Operations {
    /// Servers are restarting with a configuration that is safe only while no request is open.
    pub(super) is_paused_for_rollout: bool,
    /// The time of the last restore, or zero.
    pub(super) restored_at: Timestamp,
    pub(super) is_restore_unconfirmed: bool,
    /// By ID, each with the public key that verifies it.
    staff_tokens: BTreeMap<u64, (StaffToken, [u8; 32])>,
    /// By revoked ID, the tokens that each of its revocations has kept. It is recorded once the log can have lost the
    /// issue of a token, through which those can descend from it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) kept_token_ids: BTreeMap<u64, BTreeSet<Vec<u64>>>,
}

impl Operations {
    pub(super) fn require_confirmation(&mut self, restored_at: Timestamp) {
        (self.restored_at, self.is_restore_unconfirmed) = (restored_at, true);
    }

    /// The attempts of one request record one ID, and the record must outlast each of their tokens.
    pub(super) fn insert_token(&mut self, token: &StaffToken, signer: [u8; 32]) {
        let tokens = &mut self.staff_tokens;
        if tokens.get(&token.token_id).is_none_or(|(other, _)| other.expires_at_unix_s <= token.expires_at_unix_s) {
            tokens.insert(token.token_id, (token.clone(), signer));
        }
    }
}

impl VenueState {
    pub fn is_paused_for_rollout(&self) -> bool {
        self.operations.is_paused_for_rollout
    }

    pub fn get_unconfirmed_restore_time(&self) -> Option<Timestamp> {
        self.operations.is_restore_unconfirmed.then_some(self.operations.restored_at)
    }

    /// Servers and phones can remember revisions that a backup lacks. Those were committed before the restore, and
    /// fewer than one a second, so none reaches the restore's Unix time. The same holds for a history that can lack writes.
    pub fn get_min_config_revision(&self) -> u64 {
        let restored_at = self.operations.restored_at.max(self.restoration.skipped_at);
        restored_at.max(self.restoration.history_started_at).0 / 1_000_000
    }

    pub fn has_staff_token(&self, token_id: u64) -> bool {
        self.operations.staff_tokens.contains_key(&token_id)
    }

    /// Oldest first.
    pub fn list_valid_tokens(&self, now_unix_s: u64, token_key: &VerifyingKey) -> Vec<StaffToken> {
        let is_trusted = |signer: VerifyingKey| {
            signer == token_key.without_previous_key() || token_key.with_previous_key(signer) == *token_key
        };
        let is_valid = |(token, signer): &&(StaffToken, [u8; 32])| {
            now_unix_s <= token.expires_at_unix_s
                && !self.revoked_token_ids.contains(&token.token_id)
                && VerifyingKey::from_bytes(*signer).is_ok_and(is_trusted)
        };
        let tokens = self.operations.staff_tokens.values().filter(is_valid);
        let mut tokens: Vec<_> = tokens.map(|(token, _)| token.clone()).collect();
        tokens.sort_by_key(|token| token.issued_at_unix_s);
        tokens
    }

    pub(super) fn apply_while_idle(
        &mut self,
        command: &Command,
        pauses_admission: bool,
    ) -> Result<Response, CommandError> {
        if self.is_repeated_write(command) {
            return self.try_apply(command);
        } else if !self.open_requests.is_empty() {
            return Err(CommandError::OpenRequests(self.open_requests.len()));
        }
        let response = self.try_apply(command)?;
        self.operations.is_paused_for_rollout |= pauses_admission;
        self.min_admitted_deadline = Timestamp(0);
        Ok(response)
    }

    pub(super) fn record_token(&mut self, token: &StaffToken, signer: [u8; 32]) -> Result<(), CommandError> {
        if self.revoked_token_ids.contains(&token.issuer_token_id) {
            return Err(CommandError::RevokedIssuer);
        }
        self.operations.insert_token(token, signer);
        let tokens = &mut self.operations.staff_tokens;
        // An expired token still links its issuer to the tokens that it has issued, and phones' are not listed.
        let issuer_ids: BTreeSet<_> = tokens.values().map(|(other, _)| other.issuer_token_id).collect();
        tokens.retain(|id, (other, _)| {
            let can_issue = matches!(other.scope, TokenScope::Operator | TokenScope::PhoneIssuer);
            let last_use_unix_s =
                other.expires_at_unix_s.saturating_add(if can_issue { MAX_TOKEN_LIFETIME_S } else { 0 });
            last_use_unix_s >= token.issued_at_unix_s || issuer_ids.contains(id)
        });
        Ok(())
    }

    pub(super) fn revoke_token_tree(
        &mut self,
        token_id: u64,
        kept_token_ids: &[u64],
        keeps_phone_tokens: bool,
    ) -> Revocation {
        let mut issued_tokens = BTreeMap::<_, Vec<_>>::new();
        for (token, _) in self.operations.staff_tokens.values() {
            issued_tokens.entry(token.issuer_token_id).or_default().push(token);
        }
        let mut revocation = Revocation { is_known: self.is_token_known(token_id), ..Revocation::default() };
        let records_kept_tokens =
            !kept_token_ids.is_empty() && self.can_lack_writes() && self.command_level >= CommandLevel::VERSION_0_6;
        let (mut pending_ids, mut revoked_ids) = (vec![token_id], Vec::new());
        while let Some(token_id) = pending_ids.pop() {
            let group_id = get_phone_group_id(token_id);
            // A repeated revocation must not suspend a renewal that an operator has resumed since.
            if !self.revoked_token_ids.contains(&group_id) || self.command_level < CommandLevel::VERSION_0_6 {
                revoked_ids.push(token_id);
            }
            let is_new = self.revoked_token_ids.insert(token_id);
            if let Some(lists) = self.operations.kept_token_ids.get_mut(&token_id) {
                lists.insert(kept_token_ids.to_vec());
            } else if is_new && records_kept_tokens {
                self.operations.kept_token_ids.insert(token_id, [kept_token_ids.to_vec()].into());
            }
            self.revoked_token_ids.extend((!keeps_phone_tokens).then_some(group_id));
            for token in issued_tokens.remove(&token_id).unwrap_or_default() {
                if kept_token_ids.contains(&token.token_id) {
                    revocation.kept_tokens.push(token.clone());
                } else {
                    pending_ids.push(token.token_id);
                    revocation.revoked_tokens.push(token.clone());
                }
            }
        }
        if !keeps_phone_tokens {
            self.suspend_renewal_for(&revoked_ids);
        }
        revocation
    }

    /// Lists each staff token with the public key that verifies it.
    pub(super) fn list_token_records(&self) -> impl Iterator<Item = &(StaffToken, [u8; 32])> {
        self.operations.staff_tokens.values()
    }

    pub(super) fn list_staff_tokens(&self) -> impl Iterator<Item = &StaffToken> {
        self.operations.staff_tokens.values().map(|(token, _)| token)
    }
}
