//! The HTTP API. docs/http-api.md describes each endpoint.

mod access;
mod archive;
mod audit;
mod body;
mod catalog;
mod committer;
mod configuration;
pub mod dashboard;
mod erasure;
mod error;
mod exposition;
mod handler;
mod openapi;
mod operations;
mod origins;
mod radios;
mod rehearsal;
mod requests;
mod seat_map;
mod status;
mod stored_files;
mod tokens;
mod validation;

pub use stored_files::build_origin_client;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::middleware::{Next, from_fn_with_state, map_response};
use axum::routing;
use xorcast_api::MAX_BODY_BYTES;
use xorcast_net::{HttpsListener, classify_request, serve_http};

use self::access::{Consistency, Permission, check_access};
use self::openapi::{DocumentBuilder, OPENAPI_PATH, delete, get, omit_endpoint, patch, post, put};
use crate::context::Context;

pub async fn serve_api(context: Arc<Context>, listener: HttpsListener) -> io::Result<Infallible> {
    // An earlier state would accept revoked tokens.
    context.raft.wait_until_loaded().await;
    let listener = listener.with_revisions(context.venue.write_revision.subscribe());
    tokio::select! {
        () = serve_http(listener, build_router(context.clone()), drop, std::future::pending()) => {}
        never = crate::retention::compact_log_daily(&context.venue, &context.raft) => match never {},
        result = dashboard::sample_cluster(&context) => return result,
    }
    Err(io::Error::other("the HTTP server has stopped"))
}

async fn classify_connection(
    State(context): State<Arc<Context>>,
    request: Request,
    next: Next,
) -> axum::response::Response {
    let claims = context.verified_tokens.authenticate_request(request.headers(), &context.configs.initial);
    classify_request(claims.ok().filter(|claims| context.check_revocation(claims).is_ok()), request, next).await
}

fn build_router(context: Arc<Context>) -> Router {
    use Consistency::{Any, CaughtUp, Linearizable};
    use Permission::{Edit, Export, IssuePhoneTokens, Monitor, Operate, ServeOrigin, View};
    let routes = [
        ("/metrics", omit_endpoint(routing::get(exposition::get_metrics)), Monitor, Any),
        ("/v1/replica-status", omit_endpoint(routing::get(status::get_status)), Monitor, Any),
        (dashboard::STATISTICS_PATH, omit_endpoint(routing::get(dashboard::get_statistics)), Monitor, Any),
        (xorcast_api::DASHBOARD_PATH, omit_endpoint(routing::get(dashboard::get_page)), View, CaughtUp),
        ("/v1/readiness", get(status::get_cell_readiness), View, Linearizable),
        (
            crate::attendance::ATTENDANCE_PATH,
            omit_endpoint(routing::get(status::commit_attendance)),
            View,
            Linearizable,
        ),
        ("/v1/status", get(status::get_status), Monitor, CaughtUp),
        ("/v1/channels", get(status::list_channels), View, CaughtUp),
        ("/v1/placement", get(status::get_placement_progress), View, Linearizable),
        ("/v1/demand", get(requests::list_demand), View, Linearizable),
        ("/v1/matches", get(requests::list_matches), View, Linearizable),
        ("/v1/match-figures", get(requests::list_match_figures), View, Linearizable),
        ("/v1/request-counts", omit_endpoint(routing::get(requests::list_request_counts)), View, Linearizable),
        ("/v1/clips", get(catalog::list_clips), View, Linearizable),
        ("/v1/clips", post(catalog::publish_clips), Edit, Linearizable),
        ("/v1/clips", patch(catalog::update_clips), Edit, Linearizable),
        (
            xorcast_api::APPLIED_PUBLICATION_PATH,
            omit_endpoint(routing::get(catalog::is_publication_applied)),
            Edit,
            Linearizable,
        ),
        ("/v1/clip-ids", get(catalog::list_known_clip_ids), View, Linearizable),
        ("/v1/playbacks/{content}", get(catalog::get_playback), View, Linearizable),
        ("/v1/takedowns", get(catalog::list_takedowns), View, Linearizable),
        ("/v1/takedowns", post(catalog::take_down_clips), Edit, Linearizable),
        ("/v1/forecast", patch(catalog::set_forecast), Edit, Linearizable),
        ("/v1/phones/{phone}", get(status::get_phone_placement), Operate, Linearizable),
        ("/v1/phones/{phone}", delete(erasure::erase_phone), IssuePhoneTokens, Linearizable),
        ("/v1/phase", put(operations::set_phase), Operate, Linearizable),
        ("/v1/peering", put(operations::set_peering), Operate, Linearizable),
        ("/v1/cell-forecasts", get(requests::list_cell_forecasts), View, Linearizable),
        ("/v1/cell-forecasts", put(requests::set_cell_forecasts), Edit, Linearizable),
        (xorcast_api::REHEARSAL_PATH, get(rehearsal::get_rehearsal), View, CaughtUp),
        (xorcast_api::REHEARSAL_PATH, put(rehearsal::start_rehearsal), Operate, Linearizable),
        ("/v1/seats", get(operations::list_seats), View, Linearizable),
        ("/v1/seat-channels", get(operations::list_seat_channels), View, Linearizable),
        ("/v1/seats", put(operations::import_seats), Operate, Linearizable),
        ("/v1/tokens", get(tokens::list_tokens), Operate, Linearizable),
        ("/v1/tokens", post(tokens::issue_token), IssuePhoneTokens, Linearizable),
        ("/v1/tokens/{token_id}", delete(tokens::revoke_token), IssuePhoneTokens, Linearizable),
        (xorcast_api::TOKEN_RENEWAL_PATH, get(tokens::get_renewal), Operate, Linearizable),
        (xorcast_api::TOKEN_RENEWAL_PATH, post(tokens::resume_renewal), Operate, Linearizable),
        ("/v1/config", get(configuration::get_config), View, Linearizable),
        ("/v1/config", put(configuration::set_config), Operate, Linearizable),
        ("/v1/manifests", get(configuration::list_manifests), Edit, Linearizable),
        ("/v1/manifests", patch(configuration::replace_signatures), Operate, Linearizable),
        ("/v1/backup", get(operations::create_backup), Export, Linearizable),
        ("/v1/origin-policy", omit_endpoint(routing::get(status::get_origin_policy)), View, CaughtUp),
        ("/v1/origin-clips", omit_endpoint(routing::get(origins::list_origin_clips)), View, Linearizable),
        ("/v1/origin-reports", omit_endpoint(routing::post(origins::record_origin_report)), ServeOrigin, CaughtUp),
        (xorcast_api::LOG_PATH, omit_endpoint(routing::post(archive::answer_pull)), ServeOrigin, Any),
        (
            xorcast_api::ORIGIN_REVOCATIONS_PATH,
            omit_endpoint(routing::post(archive::add_revocations)),
            ServeOrigin,
            Linearizable,
        ),
        (
            xorcast_api::ORIGIN_SHARES_PATH,
            omit_endpoint(routing::post(status::vote_on_origin_shares)),
            ServeOrigin,
            Any,
        ),
    ];
    let mut router =
        Router::new().route("/healthz", routing::get("ok\n")).route("/readyz", routing::get(status::check_readiness));
    router = router.route(xorcast_cluster::NODE_REPORT_PATH, routing::get(configuration::get_node_report));
    router = router.route(xorcast_cluster::REVOCATIONS_PATH, routing::get(radios::list_revoked_ids));
    let mut document = DocumentBuilder::new();
    for (path, endpoint, permission, consistency) in routes {
        document.add_operation(path, &endpoint, permission.get_scope_name());
        let access_layer = from_fn_with_state((context.clone(), permission, consistency), check_access);
        router = router.route(path, endpoint.router.route_layer(access_layer));
    }
    let build_document = document.finish_document();
    let get_document =
        async move |State(context): State<Arc<Context>>| axum::Json(build_document(&context.configs.get_latest()));
    let reject_publication = async |State(context): State<Arc<Context>>| {
        let address = &context.configs.get_latest().origins[0].http_address;
        let cause = format!("this is a replica; send the file to an origin's http_address, such as {address}");
        error::HttpError::new(axum::http::StatusCode::NOT_FOUND, cause)
    };
    router
        .route(OPENAPI_PATH, routing::get(get_document))
        .route(&xorcast_api::PUBLICATIONS_PATH.replace('{', "{*"), routing::any(reject_publication))
        .nest(
            &[xorcast_api::DASHBOARD_PATH, xorcast_editor::EDITING_PATH].concat(),
            dashboard::build_editing_routes(context.clone()),
        )
        .layer(from_fn_with_state(context.clone(), classify_connection))
        .layer(axum::middleware::from_fn(dashboard::accept_basic_authentication))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(map_response(xorcast_api::server::convert_to_json))
        .with_state(context)
}
