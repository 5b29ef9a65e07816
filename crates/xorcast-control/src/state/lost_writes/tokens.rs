//! What a state takes from a discarded one, so that the loss of writes revives no token and hides none.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_api::{StaffToken, TokenScope, get_phone_group_id};

use crate::{Command, VenueState};

impl VenueState {
    /// Lists the valid staff tokens that only `later` has recorded, except the origins', which can be in use.
    pub fn list_lost_tokens<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = &'a StaffToken> {
        later.list_staff_tokens().filter(|token| {
            token.scope != TokenScope::Origin
                && !self.has_staff_token(token.token_id)
                && !later.revoked_token_ids.contains(&token.token_id)
        })
    }

    /// Returns the commands that add the staff tokens and the revocations of `discarded`. Each revocation of either
    /// state then covers the tokens that only the other one has. After any prefix of them, it returns the remainder.
    pub fn list_token_corrections(&self, discarded: &Self) -> Vec<Command> {
        let revoked_ids = self.merge_revocations(discarded);
        let mut commands = Vec::new();
        for (token, signer) in discarded.list_token_records().filter(|(token, _)| !self.has_staff_token(token.token_id))
        {
            let mut token = token.clone();
            // A revoked issuer can record no token.
            if self.revoked_token_ids.contains(&token.issuer_token_id) {
                if revoked_ids.contains(&token.token_id) {
                    continue;
                }
                token.issuer_token_id = token.token_id;
            }
            commands.push(Command::RecordToken { token, signer: *signer });
        }
        let new_ids = Vec::from_iter(revoked_ids.difference(&self.revoked_token_ids).copied());
        if !new_ids.is_empty() {
            commands.push(Command::AddRevocations(new_ids));
        }
        commands
    }

    fn merge_revocations(&self, discarded: &Self) -> BTreeSet<u64> {
        let mut issued_tokens = BTreeMap::<_, Vec<_>>::new();
        let mut pending_tokens = Vec::new();
        for token in self.list_staff_tokens().chain(discarded.list_staff_tokens()) {
            issued_tokens.entry(token.issuer_token_id).or_default().push(token);
            // `discarded` comes first, because an origin can have returned its revocations to this state.
            let revoking_state =
                [discarded, self].into_iter().find(|state| state.revoked_token_ids.contains(&token.issuer_token_id));
            // A revocation that has known the token has either revoked it or kept it on purpose.
            if let Some(state) = revoking_state.filter(|state| !state.has_staff_token(token.token_id)) {
                match state.operations.kept_token_ids.get(&token.issuer_token_id) {
                    Some(lists) => pending_tokens.extend(lists.iter().map(|kept_ids| (token, kept_ids.as_slice()))),
                    None => pending_tokens.push((token, &[])),
                }
            }
        }
        let mut revoked_ids = &self.revoked_token_ids | &discarded.revoked_token_ids;
        let mut visited = BTreeSet::new();
        while let Some((token, kept_ids)) = pending_tokens.pop() {
            if token.scope == TokenScope::Origin || kept_ids.contains(&token.token_id) {
                continue;
            }
            revoked_ids.insert(token.token_id);
            if revoked_ids.contains(&get_phone_group_id(token.issuer_token_id)) {
                revoked_ids.insert(get_phone_group_id(token.token_id));
            }
            if visited.insert((token.token_id, kept_ids)) {
                let children = issued_tokens.get(&token.token_id).into_iter().flatten();
                pending_tokens.extend(children.map(|&child| (child, kept_ids)));
            }
        }
        revoked_ids
    }
}
