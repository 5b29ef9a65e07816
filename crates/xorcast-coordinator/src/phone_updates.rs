//! Tells phones of later configurations, and renews their tokens during a rotation of the keys.

use std::time::Duration;

use xorcast_cluster::CoordinatorSecrets;
use xorcast_config::ClusterConfig;
use xorcast_net::{Claims, MessageSender, Token, get_timestamp};
use xorcast_proto::{ConfigUpdate, CoordinatorMessage};

use crate::configs::Configs;
use crate::health::Health;
use crate::phone_table::PhoneTable;
use crate::session_review::has_expired;
use crate::venue::SharedVenue;

/// Limits how long a token that was forged with the previous key outlasts the rotation.
const MAX_RENEWED_LIFETIME: Duration = Duration::from_hours(30 * 24);

/// Sends nothing at revision 0, which every phone has from its app, and renews no expired token.
pub fn send_config(
    health: &Health,
    venue: &SharedVenue,
    secrets: &CoordinatorSecrets,
    config: &ClusterConfig,
    claims: Claims,
    sender: &MessageSender,
) {
    let is_renewal_suspended = venue.read_state().is_renewal_suspended();
    if config.revision == 0 {
        return;
    }
    let is_suspended = claims.group_id.is_none() && is_renewal_suspended;
    let token_key = &secrets.token_key;
    let can_renew = config.trust.is_rotating()
        && config.trust.token_key.without_previous_key().accepts_signer(token_key)
        && !is_suspended
        && !has_expired(health, &claims);
    let renew_token = || {
        let expires_at = claims.expires_at.min(get_timestamp() + MAX_RENEWED_LIFETIME);
        Token::issue(Claims { expires_at, ..claims }, token_key).as_str().to_owned()
    };
    let update = ConfigUpdate { config: config.to_toml(), renewed_token: can_renew.then(renew_token) };
    sender.send(&CoordinatorMessage::ConfigChanged(Box::new(update)));
}

pub async fn push_configs(
    health: &Health,
    configs: &Configs,
    venue: &SharedVenue,
    phones: &PhoneTable,
    secrets: &CoordinatorSecrets,
) {
    let mut updates = configs.latest.subscribe();
    updates.mark_changed();
    let (mut writes, mut was_suspended) = (venue.write_revision.subscribe(), false);
    loop {
        let has_other_config = tokio::select! {
            _ = updates.changed() => true,
            _ = writes.changed() => false,
        };
        let is_suspended = venue.read_state().is_renewal_suspended();
        let has_resumed = std::mem::replace(&mut was_suspended, is_suspended) && !is_suspended;
        if !has_other_config && !has_resumed {
            continue;
        }
        let (config, mut connections) = (configs.get_latest(), Vec::new());
        phones.visit_connections(|connection| connections.push((connection.claims, connection.sender.clone())));
        for (claims, sender) in connections {
            send_config(health, venue, secrets, &config, claims, &sender);
            tokio::task::coop::consume_budget().await;
        }
    }
}
