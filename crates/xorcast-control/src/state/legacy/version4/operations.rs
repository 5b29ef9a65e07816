//! Staff tokens, the configuration and admission pauses.

use super::*;

impl State {
    pub fn list_manifests(&self) -> impl Iterator<Item = (ContentId, &Signed<Manifest>)> {
        self.catalog.versions.iter().map(|(&content, entry)| (content, &*entry.version.manifest))
    }

    pub fn set_config(&mut self, config: &StoredConfig, needs_allocation: bool) -> Result<(), CommandError> {
        if config.revision > self.config.revision {
            self.config = config.clone();
            self.catalog.revision += u64::from(needs_allocation);
        }
        if self.config == *config { Ok(()) } else { Err(CommandError::StaleConfig { revision: self.config.revision }) }
    }

    pub fn merge_config(&mut self, base_revision: u64, config: &StoredConfig) -> Result<(), CommandError> {
        match self.config.revision {
            revision if revision == base_revision => self.set_config(config, true),
            revision => Err(CommandError::StaleConfig { revision }),
        }
    }

    pub fn replace_signatures(&mut self, manifests: &[(ContentId, Signed<Manifest>)]) {
        for (content, signed) in manifests {
            let manifest = self.catalog.versions.get_mut(content).map(|entry| &mut entry.version.manifest);
            if let Some(manifest) = manifest.filter(|manifest| manifest.payload == signed.payload) {
                *manifest = Arc::new(signed.clone());
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Operations {
    pub is_paused_for_rollout: bool,
    pub restored_at: Timestamp,
    pub is_restore_unconfirmed: bool,
    pub staff_tokens: BTreeMap<u64, (StaffToken, [u8; 32])>,
}

impl Operations {
    pub fn require_confirmation(&mut self, restored_at: Timestamp) {
        (self.restored_at, self.is_restore_unconfirmed) = (restored_at, true);
    }

    pub fn insert_token(&mut self, token: &StaffToken, signer: [u8; 32]) {
        let tokens = &mut self.staff_tokens;
        if tokens.get(&token.token_id).is_none_or(|(other, _)| other.expires_at_unix_s <= token.expires_at_unix_s) {
            tokens.insert(token.token_id, (token.clone(), signer));
        }
    }
}

impl State {
    pub fn get_unconfirmed_restore_time(&self) -> Option<Timestamp> {
        self.operations.is_restore_unconfirmed.then_some(self.operations.restored_at)
    }

    pub fn has_staff_token(&self, token_id: u64) -> bool {
        self.operations.staff_tokens.contains_key(&token_id)
    }

    pub fn merge_tokens(&mut self, tokens: &[RecordedToken]) {
        let new_tokens = Vec::from_iter(
            tokens.iter().map(|recorded| &recorded.token).filter(|token| !self.has_staff_token(token.token_id)),
        );
        let callers = self
            .operations
            .staff_tokens
            .values()
            .map(|(token, _)| token)
            .filter(|token| token.token_id == token.issuer_token_id);
        let origin_tokens = new_tokens.iter().copied().filter(|token| token.scope == TokenScope::Origin);
        let mut kept_token_ids = Vec::from_iter(callers.chain(origin_tokens).map(|token| token.token_id));
        tokens.iter().for_each(|recorded| self.operations.insert_token(&recorded.token, recorded.signer));
        kept_token_ids.extend(self.list_kept_callers());
        for token in new_tokens {
            if self.revoked_token_ids.contains(&token.issuer_token_id) && !kept_token_ids.contains(&token.token_id) {
                let keeps_phone_tokens = !self.revoked_token_ids.contains(&get_phone_group_id(token.issuer_token_id));
                self.revoke_token_tree(token.token_id, &kept_token_ids, keeps_phone_tokens);
            }
        }
    }

    fn list_kept_callers(&self) -> Vec<u64> {
        let tokens = &self.operations.staff_tokens;
        let mut revocations = Vec::from_iter(self.write_revisions.list_callers());
        revocations.retain(|(token_id, _)| self.revoked_token_ids.contains(token_id));
        let is_kept = |&id: &u64| {
            let lineage = std::iter::successors(Some(id), |id| Some(tokens.get(id)?.0.issuer_token_id));
            // Issuers can form a cycle.
            let lineage = lineage.take(tokens.len() + 1);
            revocations.iter().all(|&(token_id, caller_id)| {
                lineage.clone().find(|&id| id == token_id || id == caller_id) != Some(token_id)
            })
        };
        revocations.iter().map(|&(_, caller_id)| caller_id).filter(is_kept).collect()
    }

    pub fn apply_while_idle(&mut self, command: &Command, pauses_admission: bool) -> Result<Response, CommandError> {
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

    pub fn record_token(&mut self, token: &StaffToken, signer: [u8; 32]) -> Result<(), CommandError> {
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

    pub fn revoke_token_tree(&mut self, token_id: u64, kept_token_ids: &[u64], keeps_phone_tokens: bool) -> Revocation {
        let mut issued_tokens = BTreeMap::<_, Vec<_>>::new();
        for (token, _) in self.operations.staff_tokens.values() {
            issued_tokens.entry(token.issuer_token_id).or_default().push(token);
        }
        let (mut revocation, mut pending_ids) = (Revocation::default(), vec![token_id]);
        while let Some(token_id) = pending_ids.pop() {
            self.revoked_token_ids.insert(token_id);
            self.revoked_token_ids.extend((!keeps_phone_tokens).then(|| get_phone_group_id(token_id)));
            for token in issued_tokens.remove(&token_id).unwrap_or_default() {
                if kept_token_ids.contains(&token.token_id) {
                    revocation.kept_tokens.push(token.clone());
                } else {
                    pending_ids.push(token.token_id);
                    revocation.revoked_tokens.push(token.clone());
                }
            }
        }
        revocation
    }
}
