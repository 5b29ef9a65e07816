//! The tokens with which origins report. An origin cannot serve without a valid one.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use xorcast_api::Problem;
use xorcast_net::{Claims, get_timestamp};
use xorcast_proto::Timestamp;

use crate::configs::Configs;
use crate::surveys::Surveys;
use crate::venue::SharedVenue;

/// `status` names a token this long before it expires.
const EXPIRY_NOTICE: Duration = Duration::from_hours(14 * 24);
/// A report that is older shows nothing about the token that its origin has now.
const MAX_REPORT_AGE: Duration = Duration::from_secs(2);
pub const TOKEN_REMEDY: &str =
    "a token from `xorcast token issue origin` into secrets/origin.toml, and restart the origins one at a time";

#[derive(Default)]
pub struct OriginTokens {
    /// The time and the token of each origin's last report to this replica.
    reports: Mutex<BTreeMap<usize, (Timestamp, Claims)>>,
}

impl OriginTokens {
    pub fn record_report(&self, origin_index: usize, claims: Claims) {
        self.reports.lock().insert(origin_index, (get_timestamp(), claims));
    }

    pub fn get_recent_token_id(&self, origin_index: usize) -> Option<u64> {
        let (reported_at, claims) = *self.reports.lock().get(&origin_index)?;
        (get_timestamp() - reported_at <= MAX_REPORT_AGE).then_some(claims.id)
    }
}

/// Names each running origin whose token is revoked, has expired or expires soon.
pub fn list_token_problems(
    surveys: &Surveys,
    configs: &Configs,
    venue: &SharedVenue,
    origin_tokens: &OriginTokens,
) -> Vec<Problem> {
    let (survey, now) = (surveys.origins.lock().clone(), get_timestamp());
    let describe_token = |index: usize, token_id: u64| {
        if venue.read_state().get_revoked_token_ids().contains(&token_id) {
            return Some("has been revoked, so it serves nothing".to_owned());
        }
        let (_, claims) = *origin_tokens.reports.lock().get(&index).filter(|(_, claims)| claims.id == token_id)?;
        match claims.expires_at - now {
            Duration::ZERO => Some("has expired, so it serves nothing".to_owned()),
            time_left if time_left > EXPIRY_NOTICE => None,
            time_left if claims.outlasts_requests(&configs.initial.venue) => {
                Some(format!("expires in {:.1} hours, and it then serves nothing", time_left.as_secs_f64() / 3600.0))
            }
            time_left => Some(format!("expires in {} s, so it gets no new requests", time_left.as_secs())),
        }
    };
    let describe_problem = |index: usize, token_id: Option<u64>| {
        let summary = format!("The token of origin {index} {}", describe_token(index, token_id?)?);
        Some(Problem { summary, remedy: format!("Put {TOKEN_REMEDY}") })
    };
    survey.list_samples().filter_map(|(index, sample)| describe_problem(index, sample.report.token_id)).collect()
}
