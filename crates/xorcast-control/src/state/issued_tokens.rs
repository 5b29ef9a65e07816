//! What the state knows of tokens beyond the staff's list: the recent requests, and the phone tokens without an issuer.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xorcast_api::{TokenRenewal, TokenScope, get_phone_group_id};
use xorcast_proto::{PhoneId, Timestamp};

use super::VenueState;
use crate::TokenIds;

/// Covers two requests of each phone in the largest venue.
const MAX_TOKEN_REQUEST_COUNT: usize = 1 << 18;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct IssuedTokens {
    /// The time of each recent request's first attempt, by token ID.
    issue_times: FxHashMap<u64, Timestamp>,
    /// The keys of `issue_times`, oldest first.
    token_ids: VecDeque<u64>,
    /// The phone of each of those tokens, until its record is removed. Command level 1 does not record it.
    #[serde(default, skip_serializing_if = "FxHashMap::is_empty")]
    phones: FxHashMap<u64, PhoneId>,
    /// See [`TokenRenewal::is_suspended`].
    pub(super) is_renewal_suspended: bool,
}

impl IssuedTokens {
    /// Lists the IDs of the recent requests that `other` lacks.
    pub(super) fn list_missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u64> {
        self.token_ids.iter().copied().filter(|token_id| !other.issue_times.contains_key(token_id))
    }

    pub(super) fn has_request(&self, token_id: u64) -> bool {
        self.issue_times.contains_key(&token_id)
    }

    /// Returns the time of the request's first attempt.
    pub(super) fn record_request(&mut self, token_id: u64, now: Timestamp) -> Timestamp {
        if let Some(&issued_at) = self.issue_times.get(&token_id) {
            return issued_at;
        }
        if self.token_ids.len() == MAX_TOKEN_REQUEST_COUNT
            && let Some(oldest_id) = self.token_ids.pop_front()
        {
            self.issue_times.remove(&oldest_id);
            self.phones.remove(&oldest_id);
        }
        self.token_ids.push_back(token_id);
        *self.issue_times.entry(token_id).or_insert(now)
    }

    /// Like [`Self::record_request`]. A repeated request does not bring back a phone that has been erased since.
    pub(super) fn record_phone_request(&mut self, token_id: u64, phone: PhoneId, now: Timestamp) -> Timestamp {
        if !self.issue_times.contains_key(&token_id) {
            self.phones.insert(token_id, phone);
        }
        self.record_request(token_id, now)
    }

    /// Lists the ID and the phone of each recent token.
    pub(super) fn list_phone_tokens(&self) -> impl Iterator<Item = (u64, PhoneId)> {
        self.phones.iter().map(|(&token_id, &phone)| (token_id, phone))
    }

    /// `is_kept` gets a token's phone and the time of its issue.
    pub(super) fn retain_phones(&mut self, is_kept: impl Fn(PhoneId, Timestamp) -> bool) {
        self.phones.retain(|token_id, &mut phone| is_kept(phone, self.issue_times[token_id]));
    }
}

impl VenueState {
    pub(super) fn is_token_revoked(&self, (token_id, group_id): TokenIds) -> bool {
        group_id.into_iter().chain([token_id]).any(|id| self.revoked_token_ids.contains(&id))
    }

    /// Returns whether a token with this ID has been requested recently, is listed, has connected, or has issued such a token.
    pub fn is_token_known(&self, token_id: u64) -> bool {
        self.list_known_token_ids().any(|known_id| known_id == token_id)
    }

    /// Returns whether a phone's token with this ID has been requested recently, or is that of a phone's latest connection.
    pub fn is_phone_token(&self, token_id: u64) -> bool {
        (self.issued_tokens.issue_times.contains_key(&token_id) && !self.has_staff_token(token_id))
            || self.attendance.list_token_ids().any(|(known_id, _)| known_id == token_id)
    }

    fn list_known_token_ids(&self) -> impl Iterator<Item = u64> {
        let staff_ids = self.list_staff_tokens().flat_map(|token| [token.token_id, token.issuer_token_id]);
        let phone_ids = self.attendance.list_token_ids();
        let phone_ids = phone_ids.flat_map(|(token_id, group_id)| [Some(token_id), group_id.map(get_phone_group_id)]);
        staff_ids.chain(phone_ids.flatten()).chain(self.issued_tokens.token_ids.iter().copied())
    }

    /// Returns an upper bound on the expected phones that have a revoked token. Release 0.3.0 recorded no phone's token,
    /// so each revoked ID that is not known can be that of a phone that has not connected since.
    pub(super) fn count_possibly_revoked_phones(&self) -> usize {
        let phone_count = self.list_expected_phones().filter(|&(phone, _)| self.has_unknown_token(phone)).count();
        if phone_count == 0 {
            return 0;
        }
        // One revocation adds a token's ID and that of its group.
        let get_pair_id = |id: u64| id.min(get_phone_group_id(id));
        let known_ids = FxHashSet::from_iter(self.list_known_token_ids().map(get_pair_id));
        let revoked_ids = BTreeSet::from_iter(self.revoked_token_ids.iter().copied().map(get_pair_id));
        phone_count.min(revoked_ids.iter().filter(|id| !known_ids.contains(id)).count())
    }

    /// Suspends the renewal if one of `revoked_ids`, which have been revoked with their groups, can be an issuer's.
    pub(super) fn suspend_renewal_for(&mut self, revoked_ids: &[u64]) {
        let can_issue = |scope| matches!(scope, TokenScope::Operator | TokenScope::PhoneIssuer);
        let mut suspected_ids = FxHashSet::from_iter(revoked_ids.iter().copied());
        let staff_ids = self.list_staff_tokens().filter(|token| !can_issue(token.scope)).map(|token| token.token_id);
        let phone_ids = self.attendance.list_token_ids().map(|(token_id, _)| token_id);
        // A recorded request is later than every token without an issuer.
        for token_id in staff_ids.chain(phone_ids).chain(self.issued_tokens.token_ids.iter().copied()) {
            suspected_ids.remove(&token_id);
            suspected_ids.remove(&get_phone_group_id(token_id));
        }
        self.issued_tokens.is_renewal_suspended |= !suspected_ids.is_empty();
    }

    pub fn is_renewal_suspended(&self) -> bool {
        self.issued_tokens.is_renewal_suspended
    }

    pub fn get_token_renewal(&self) -> TokenRenewal {
        let phones = self.list_expected_phones().filter(|&(phone, _)| !self.attendance.has_token_issuer(phone));
        TokenRenewal { is_suspended: self.is_renewal_suspended(), phone_count: phones.count() }
    }
}
