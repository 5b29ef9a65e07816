//! Embargoes, expiries and the revocations of phones' tokens.

use super::envelope::is_cluster_healthy;
use super::{Rule, Violations, find_acceptance};
use crate::record::{ABSENT, Interval, Key, Outcome, Record, RequestKind};

/// The manual's limit for an expiry and for a revocation.
const EFFECT_DELAY_S: f64 = 1.0;

pub fn check_rights(record: &Record, violations: &mut Violations) {
    for listing in &record.listings {
        for clip_id in &listing.clip_ids {
            if record.rights.get(clip_id).is_some_and(|rights| listing.time_s < rights.start_s) {
                violations.add(Rule::EmbargoBroken, listing.time_s, format!("phone {} lists {clip_id}", listing.phone));
            }
        }
    }
    let is_expired = |clip_id: &str, interval: Interval| {
        record.rights.get(clip_id).is_some_and(|rights| interval.start_s > rights.end_s + EFFECT_DELAY_S)
            && is_cluster_healthy(record, Interval::new(interval.start_s - EFFECT_DELAY_S, interval.end_s))
    };
    for read in record.reads.iter().filter(|read| read.value != ABSENT) {
        if matches!(&read.key, Key::Clip(clip_id) if is_expired(clip_id, read.interval)) {
            violations.add(Rule::LateExpiry, read.interval.start_s, format!("{} lists {:?}", read.source, read.key));
        }
    }
    for (index, request) in record.requests.iter().enumerate() {
        let Some(acceptance) = find_acceptance(request) else { continue };
        let mut add_violation = |rule, cause: &str| violations.add_for_request(rule, index, request, cause.into());
        if record.rights.get(&request.clip_id).is_some_and(|rights| acceptance.time_s < rights.start_s) {
            add_violation(Rule::EmbargoBroken, "was accepted before `available_from`");
        }
        if request.kind == RequestKind::OfflinePlay {
            // The confirmation's time is rounded down to a second.
            let is_recent = acceptance.confirmation.is_some_and(|confirmation| {
                let min_age_s = request.sent_s - confirmation.confirmed_at_unix_s - 1.0;
                min_age_s <= confirmation.age_s
                    && record.max_offline_age_s.is_none_or(|max_age_s| min_age_s <= max_age_s)
            });
            if !is_recent
                || record
                    .rights
                    .get(&request.clip_id)
                    .is_some_and(|rights| request.sent_s > rights.end_s + EFFECT_DELAY_S)
            {
                add_violation(Rule::OutdatedOfflinePlay, &format!("was accepted with {:?}", acceptance.confirmation));
            }
            continue;
        }
        if is_expired(&request.clip_id, Interval::new(request.sent_s, acceptance.time_s)) {
            add_violation(Rule::LateExpiry, "was accepted after `expires_at`");
        }
        let is_revoked = record.writes.iter().any(|write| {
            (&write.key, write.value.as_str(), write.outcome)
                == (&Key::PhoneToken(request.phone), ABSENT, Outcome::Confirmed)
                && write.interval.end_s + EFFECT_DELAY_S < request.sent_s
        });
        if is_revoked {
            add_violation(Rule::RevokedPhoneAccepted, "was accepted after the revocation of its token");
        }
    }
}
