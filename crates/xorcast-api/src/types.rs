//! Request and response bodies.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, Holding, PhoneId, ReplicaIndex, Role, Timestamp};

/// Limit on a request body. The largest is the publication of a whole catalog.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// A write that repeats this header's value, the token and the body of an earlier one takes no second effect.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// On the response to a write: `true` if a majority and an archive, or all replicas, have it, and otherwise `false`.
pub const CONFIRMED_HEADER: &str = "xorcast-confirmed";
/// On a write that a server makes for its client: an [`OriginPolicy::write_revision`] from before the client sent it.
pub const BASE_REVISION_HEADER: &str = "xorcast-base-revision";
/// On a `POST /v1/clips` that an origin makes for its client. It is like [`IDEMPOTENCY_KEY_HEADER`], but the attempts'
/// queries and bodies can differ, because each attempt derives them from the catalog of its time.
pub const PUBLICATION_KEY_HEADER: &str = "xorcast-publication-key";
/// Tells whether a publication with the request's [`PUBLICATION_KEY_HEADER`] and token has been applied.
pub const APPLIED_PUBLICATION_PATH: &str = "/v1/applied-publication";
/// With the value `true` on a write that only adds a generated file. Such a write supersedes no delayed one.
pub const GENERATED_HEADER: &str = "xorcast-generated";
/// With the value `true` on the last attempt of a write. The response is [`ErrorCode::Cancelled`], or that of a
/// repetition if an attempt has been applied. Until all replicas support this, it is that of an ordinary attempt.
pub const CANCEL_HEADER: &str = "xorcast-cancel";

/// The phase of the match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
#[cfg_attr(feature = "client", derive(clap::ValueEnum))]
pub enum Phase {
    /// Phones fill their caches, and the origins serve fills without a cap.
    Placement,
    /// The origins serve only grants, under their cap.
    Live,
    /// New requests are refused; accepted requests finish.
    Closed,
}

impl Phase {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Placement => "placement",
            Self::Live => "live",
            Self::Closed => "closed",
        }
    }
}

/// The body of every response with a status of 400 or above.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ErrorBody {
    pub error: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<ErrorCode>,
}

/// Identifies an error that a program can act on. Its message can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// A clip is not as [`crate::Publication::expected_version`] states.
    VersionConflict,
    /// An earlier [`crate::BatchPart`] is not stored.
    MissingPart,
    /// See [`crate::Overrides::allows_shorter`].
    ShorterReplacement,
    /// See [`crate::Overrides::allows_type_change`].
    TypeChange,
    /// A write after the one that [`BASE_REVISION_HEADER`] names has changed a target.
    LaterWrite,
    /// The client has cancelled the write, so none of its attempts takes effect.
    Cancelled,
    /// The code of a later release.
    #[serde(other)]
    Unknown,
}

/// One replica's view of the cluster. The replica answers without a majority, so the counts can lag.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub replica: ReplicaIndex,
    /// The replica has caught up with the replicated state and serves phones.
    pub is_ready: bool,
    pub leader: Option<ReplicaIndex>,
    pub term: u64,
    pub applied_log_index: u64,
    pub replicas: Vec<ReplicaStatus>,
    /// The cells that this replica plans.
    pub planned_cells: Vec<CellId>,
    pub phase: Phase,
    pub is_peering_enabled: bool,
    pub clip_count: usize,
    pub enrolled_phone_count: usize,
    pub connected_phone_count: usize,
    /// The connected phones by the version of their library.
    #[serde(default)]
    pub phone_counts_by_version: std::collections::BTreeMap<xorcast_proto::ReleaseVersion, usize>,
    pub open_request_count: usize,
    /// Indexed by origin. It is empty until the first leader has observed the origins.
    pub origins: Vec<crate::OriginStatus>,
    /// Clips with a file that every live origin lacks.
    pub lost_clip_count: usize,
    pub problems: Vec<Problem>,
    pub server_version: ServerVersion,
    /// Indexed by origin; `None` if it does not answer.
    pub origin_versions: Vec<Option<ServerVersion>>,
    pub is_clock_wrong: bool,
    /// The replica reaches a majority, but has waited for seconds for a commit.
    #[serde(default)]
    pub is_commit_stalled: bool,
    /// The time since this replica last ordered a phone to transmit, or since its start.
    #[serde(default)]
    pub last_order_age_s: f64,
    /// The age of the oldest open request of the replicated state.
    #[serde(default)]
    pub oldest_request_age_s: Option<f64>,
    /// A planner of this replica has peering on, or a request that was accepted with it.
    #[serde(default)]
    pub may_order_frames: bool,
    /// The requests of the current match that their fans have left.
    #[serde(default)]
    pub abandoned_request_count: u64,
    /// The median and the 99th percentile of the time that those fans had waited for playback.
    #[serde(default)]
    pub abandoned_waits_s: Option<[f64; 2]>,
    /// Indexed by origin: the number of applied log entries that its archive lacks; `None` if that is unknown.
    #[serde(default)]
    pub archive_lags: Vec<Option<u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ServerVersion {
    /// The program's version.
    pub version: String,
    /// Servers work together only if it is equal. Releases before 0.5.0 omit it.
    #[serde(default)]
    pub protocol_version: u16,
    /// The revision of the cluster configuration that is in effect.
    pub config_revision: u64,
}

/// A fault that needs an operator. Each text is one sentence without its period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Problem {
    pub summary: String,
    pub remedy: String,
}

impl Problem {
    pub fn for_unreachable_replica(replica: ReplicaIndex) -> Self {
        Self {
            summary: format!("Replica {replica} is down or cut off"),
            remedy: format!(
                "Check its machine, network and log, and start it: `xorcast coordinator --index {replica}`. \
                 If it runs with a `cluster.toml` from before `xorcast keys rotate`, restart it with the current one"
            ),
        }
    }
}

/// Lists the problems of all `statuses`. Replicas can word one problem differently, but give it the same remedy.
pub fn merge_problems<'a>(statuses: impl IntoIterator<Item = &'a Status>) -> Vec<&'a Problem> {
    let mut problems: Vec<&Problem> = Vec::new();
    let statuses = Vec::from_iter(statuses);
    // Servers of two protocols report each other as faulty, and an upgrade only goes forward.
    let protocol_version = statuses.iter().map(|status| status.server_version.protocol_version).max();
    for status in statuses.iter().filter(|status| Some(status.server_version.protocol_version) == protocol_version) {
        let is_new = |problem: &&Problem| problems.iter().all(|listed| listed.remedy != problem.remedy);
        problems.extend(status.problems.iter().filter(is_new).collect::<Vec<_>>());
    }
    problems
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReplicaStatus {
    pub replica: ReplicaIndex,
    /// Heartbeats pass in both directions between this replica and the one that answers.
    pub is_reachable: bool,
}

/// What an origin enforces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OriginPolicy {
    /// A policy with a higher index is newer.
    pub applied_log_index: u64,
    pub phase: Phase,
    pub revoked_token_ids: Vec<u64>,
    /// The time of a restore that awaits its confirmation.
    pub unconfirmed_restore_time: Option<Timestamp>,
    /// Counts the API's writes.
    pub write_revision: u64,
}

/// A replica's answer to an origin's poll.
#[derive(Serialize, Deserialize)]
pub struct PolicyUpdate {
    /// It omits the revocations up to the request's `revocation_cursor`, if that is of the replica's current process.
    #[serde(flatten)]
    pub policy: OriginPolicy,
    /// For the next request. Release 0.5.0 sends none.
    #[serde(default)]
    pub revocation_cursor: Option<String>,
}

/// A replica delays its [`OriginPolicy`] by up to this long while the caller knows the latest write.
pub const POLICY_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(200);

/// Committed placement over all enrolled phones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PlacementProgress {
    pub allocation_revision: u64,
    /// The allocation reflects the current catalog and forecast.
    pub is_allocation_current: bool,
    pub enrolled_phone_count: usize,
    /// Up to this many of those have a revoked token. Release 0.3.0 recorded no phone's, so only a connection shows which.
    #[serde(default)]
    pub possibly_revoked_phone_count: usize,
    /// Phones whose records cover their whole assignment. During a match, the earlier clips' rebuild minimums suffice.
    pub complete_phone_count: usize,
    pub assigned_piece_count: u64,
    pub recorded_piece_count: u64,
    /// The clips of which no phone has recorded a piece.
    pub unplaced_clip_count: usize,
}

/// One phone's committed enrolment and placement records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PhonePlacement {
    pub phone: PhoneId,
    pub ticket_cell: CellId,
    pub role: Role,
    pub quota_bytes: u64,
    /// The sequence number of the last recorded report.
    pub sequence: u64,
    pub holdings: Vec<Holding>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SeatImport {
    /// Indexed by cell.
    pub seat_counts: Vec<usize>,
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn replicas_of_an_earlier_protocol_do_not_advise_replacing_an_upgraded_one() {
        let create_status = |server_version, remedy: &str| -> Status {
            let status = json!({"replica": 0, "is_ready": true, "term": 1, "applied_log_index": 1, "replicas": [],
                "planned_cells": [], "phase": "closed", "is_peering_enabled": true, "clip_count": 0,
                "enrolled_phone_count": 0, "connected_phone_count": 0, "open_request_count": 0, "origins": [],
                "lost_clip_count": 0, "problems": [{"summary": "", "remedy": remedy}], "server_version": server_version,
                "origin_versions": [], "is_clock_wrong": false});
            serde_json::from_value(status).unwrap()
        };
        let earlier = create_status(json!({"version": "0.4.0", "config_revision": 0}), "Replace replica 0");
        let later = create_status(
            json!({"version": "0.5.0", "protocol_version": 5, "config_revision": 0}),
            "Replace replica 1",
        );
        assert_eq!(merge_problems([&earlier, &later, &earlier]), [&later.problems[0]]);
        assert_eq!(merge_problems([&earlier, &earlier]), [&earlier.problems[0]]);
    }
}
