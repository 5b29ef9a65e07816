//! Closes the connections of phones that are unauthorized or suspended, or that exceed the limit on open files.

use std::time::Duration;

use xorcast_control::{Phase, ReviewedSession, SessionAction, SessionLimits};
use xorcast_net::{AcceptPolicy, Claims, TokenError, get_timestamp};
use xorcast_proto::CoordinatorMessage;
use xorcast_proto::timing::TOKEN_GRACE_PERIOD;

use crate::configs::Configs;
use crate::health::Health;
use crate::metrics::Metrics;
use crate::phone_table::PhoneTable;
use crate::phone_table::Transport;
use crate::venue::SharedVenue;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces it while connections exceed the limit, because further phones then wait in the listen backlog.
const SHORTAGE_REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// The share of the phones' file descriptors that stays free for handshakes and for closing connections.
const FREE_DESCRIPTOR_SHARE: f64 = 0.04;
/// The store, the listeners and the other servers use about this many descriptors.
const OTHER_DESCRIPTOR_COUNT: u64 = 100;

pub fn get_max_session_count() -> usize {
    let limit = AcceptPolicy::PHONES.get_descriptor_limit();
    ((limit - OTHER_DESCRIPTOR_COUNT.min(limit / 2)) as f64 * (1.0 - FREE_DESCRIPTOR_SHARE)) as usize
}

pub async fn review_sessions(
    health: &Health,
    configs: &Configs,
    venue: &SharedVenue,
    phones: &PhoneTable,
    metrics: &Metrics,
) {
    let max_session_count = get_max_session_count();
    loop {
        let has_shortage = phones.count_phones() > max_session_count;
        tokio::time::sleep(if has_shortage { SHORTAGE_REVIEW_INTERVAL } else { REVIEW_INTERVAL }).await;
        close_unauthorized_connections(health, venue, phones);
        disconnect_idle_phones(health, configs, venue, phones, metrics, max_session_count);
    }
}

fn close_unauthorized_connections(health: &Health, venue: &SharedVenue, phones: &PhoneTable) {
    let revoked_ids = venue.read_state().get_revoked_token_ids().clone();
    let mut expired_sessions = Vec::new();
    phones.visit_connections(|connection| {
        if connection.claims.is_revoked(|id| revoked_ids.contains(id)) {
            connection.sender.close();
        } else if has_expired(health, &connection.claims) {
            expired_sessions.push((connection.claims, connection.has_grace, connection.sender.clone()));
        }
    });
    for (claims, has_grace, sender) in expired_sessions {
        if check_expiry(health, venue, &claims, has_grace).is_err() {
            sender.close();
        }
    }
}

pub fn has_expired(health: &Health, claims: &Claims) -> bool {
    claims.expires_at <= get_timestamp() - health.clock_state.borrow().get_possible_lead()
}

/// A phone whose token has expired can have a connection while it has an open request, or with `has_grace` until the
/// end of the grace period. [`crate::expired_tokens`] limits its messages.
pub fn check_expiry(health: &Health, venue: &SharedVenue, claims: &Claims, has_grace: bool) -> Result<(), TokenError> {
    let grace_period = if has_grace { TOKEN_GRACE_PERIOD } else { Duration::ZERO };
    let claims = &Claims { expires_at: claims.expires_at + grace_period, ..*claims };
    let has_open_request = || claims.require_phone().is_ok_and(|phone| venue.read_state().has_open_request(phone));
    if has_expired(health, claims) && !has_open_request() { Err(TokenError::Expired) } else { Ok(()) }
}

fn disconnect_idle_phones(
    health: &Health,
    configs: &Configs,
    venue: &SharedVenue,
    phones: &PhoneTable,
    metrics: &Metrics,
    max_session_count: usize,
) {
    let planned_cells = health.view.borrow().planned_cells.clone();
    let (mut identities, mut sessions) = (Vec::new(), Vec::new());
    phones.visit_connections(|connection| {
        let state = connection.state.lock();
        if state.activity.is_disconnected() {
            // The `Disconnect` of the last review has left by now.
            return connection.sender.close();
        }
        let is_planned = state.router.get_cell().is_some_and(|cell| planned_cells.binary_search(&cell).is_ok());
        identities.push((state.router.get_phone(), connection.session));
        sessions.push(ReviewedSession { activity: state.activity, is_planned });
    });
    let replicas_per_phone = configs.get_latest().count_phone_replicas();
    let is_match_live = venue.read_state().get_phase() == Phase::Live;
    let (now, limits) = (get_timestamp(), SessionLimits { max_session_count, replicas_per_phone, is_match_live });
    let has_open_request = |index: usize| venue.read_state().has_open_request(identities[index].0);
    for (index, action) in limits.review_sessions(now, &sessions, has_open_request) {
        let (phone, session) = identities[index];
        phones.visit_connection(phone, |connection| {
            if connection.session == session
                && connection.state.lock().activity.record_action(now, &sessions[index].activity, action)
            {
                let message = match action {
                    SessionAction::Probe => CoordinatorMessage::Probe,
                    SessionAction::Disconnect { reconnect_after } => CoordinatorMessage::Disconnect { reconnect_after },
                };
                metrics.sent_traffic.record_message(&message, Transport::Stream);
                connection.sender.send(&message);
            }
        });
    }
}
