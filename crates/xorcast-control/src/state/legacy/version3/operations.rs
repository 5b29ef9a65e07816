//! The pause of admission, the confirmation of a restore, and the staff tokens.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Operations {
    pub is_paused_for_rollout: bool,
    pub restored_at: u64,
    pub is_restore_unconfirmed: bool,
    pub staff_tokens: BTreeMap<u64, StaffToken>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StaffToken {
    pub token_id: u64,
    /// The index of a variant.
    pub scope: u32,
    pub issuer_token_id: u64,
    pub issued_at_unix_s: u64,
    pub expires_at_unix_s: u64,
    pub signer: [u8; 32],
}

impl Operations {
    pub fn record_token(&mut self, token: StaffToken) {
        let now_unix_s = token.issued_at_unix_s;
        self.staff_tokens.insert(token.token_id, token);
        let issuer_ids: BTreeSet<_> = self.staff_tokens.values().map(|token| token.issuer_token_id).collect();
        self.staff_tokens.retain(|id, token| token.expires_at_unix_s >= now_unix_s || issuer_ids.contains(id));
    }

    /// Lists `token_id` and its descendants, without `kept_token_ids` and their descendants.
    pub fn list_token_tree(&self, token_id: u64, kept_token_ids: &[u64]) -> BTreeSet<u64> {
        let (mut token_ids, mut pending_ids) = (BTreeSet::new(), vec![token_id]);
        while let Some(issuer_id) = pending_ids.pop() {
            if token_ids.insert(issuer_id) {
                let issued_tokens = self.staff_tokens.values().filter(|token| token.issuer_token_id == issuer_id);
                pending_ids.extend(issued_tokens.map(|token| token.token_id).filter(|id| !kept_token_ids.contains(id)));
            }
        }
        token_ids
    }
}
