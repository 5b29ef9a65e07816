//! The handlers that track which clips the origins hold, and the problems that follow from it.

use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use xorcast_api::{OriginClip, OriginReport, Problem};
use xorcast_control::{ReplicaInput, VenueState};
use xorcast_net::{Claims, has_same_protocol};
use xorcast_proto::ContentId;
use xorcast_rollout::ClusterSurvey;

use super::error::HttpError;
use super::handler::{ContextState, JsonResult, query_state};

const MAX_NAMED_CLIPS: usize = 5;

pub async fn list_origin_clips(State(context): ContextState) -> JsonResult<Vec<OriginClip>> {
    query_state(context, |_, state| state.list_origin_clips()).await
}

/// Returns the next content ID, from whose change an origin learns of a publication.
pub async fn record_origin_report(
    State(context): ContextState,
    Extension(claims): Extension<Claims>,
    headers: HeaderMap,
    Json(report): Json<OriginReport>,
) -> Json<ContentId> {
    context.origin_tokens.record_report(report.origin_index.into(), claims);
    // An origin that counts as down gets no new requests, and still serves the accepted ones.
    if has_same_protocol(&headers) && claims.outlasts_requests(&context.configs.initial.venue) {
        context.replica_mailbox.send_internal(ReplicaInput::OriginReport(report));
    }
    Json(context.venue.read_state().get_next_content())
}

/// Lists the origins that are alive, but have not answered this replica in `survey`.
pub fn list_unobserved_origins(state: &VenueState, survey: &ClusterSurvey) -> Vec<usize> {
    let origins = state.get_origin_health().iter().zip(&survey.origins.0).enumerate();
    origins.filter(|(_, (health, sample))| health.is_alive && sample.is_err()).map(|(index, _)| index).collect()
}

/// The client then tries another replica.
pub fn create_unobserved_error(origin_index: usize) -> HttpError {
    HttpError::for_unavailable_service(format!("origin {origin_index} is running, but this replica cannot reach it"))
}

/// Returns the most severe first.
pub fn list_origin_problems(state: &VenueState) -> Vec<Problem> {
    let (origins, lost_clips, mut problems) = (state.list_origin_statuses(), state.list_lost_clips(), Vec::new());
    let mut add_problem = |summary: String, remedy: &str| problems.push(Problem { summary, remedy: remedy.to_owned() });
    if !origins.is_empty() && !origins.iter().any(|origin| origin.is_alive) {
        let summary = "No origin is running, so requests that need one are refused";
        add_problem(summary.to_owned(), "Start an origin: `xorcast origin --index 0`");
    }
    if !lost_clips.is_empty() {
        let names = Vec::from_iter(lost_clips.iter().take(MAX_NAMED_CLIPS).map(|clip_id| format!("{clip_id:?}")));
        let others = match lost_clips.len() - names.len() {
            0 => String::new(),
            count => format!(" and {count} other clips"),
        };
        add_problem(
            format!(
                "No running origin has an intact copy of {}{others}; requests that need one are refused",
                names.join(", ")
            ),
            "Start an origin that has the files, or publish them again: `xorcast clip publish FILE --id ID`",
        );
    }
    for (index, origin) in origins.iter().enumerate() {
        if !origin.is_alive {
            let remedy =
                format!("Start it with `xorcast origin --index {index}`, or restore its connection to the replicas");
            add_problem(format!("Origin {index} is down"), &remedy);
        } else if origin.missing_clip_count > 0 {
            let summary = format!("Origin {index} lacks {} of the clips", origin.missing_clip_count);
            let remedy = format!(
                "Keep the other origins running while it copies them. If this lasts, read the log of \
                 `xorcast origin --index {index}`"
            );
            add_problem(summary, &remedy);
        }
    }
    problems
}
