//! The radios' polls, and the certificates that those report.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use xorcast_cluster::{RadioReport, RevocationCursor};
use xorcast_config::{ClusterConfig, ServerId, ServerRole, TrustAnchors};
use xorcast_net::verify_certificate;

use super::handler::ContextState;
use crate::context::Context;

pub async fn list_revoked_ids(
    State(context): ContextState,
    report: Result<Query<RadioReport>, QueryRejection>,
    headers: HeaderMap,
) -> (HeaderMap, Json<Vec<u64>>) {
    if let Ok(Query(report)) = report {
        drop(context.monitor.radio_reports.0.send(report));
    }
    let (ids, cursor) = context.read_revocations(RevocationCursor::from_headers(&headers));
    (cursor.to_headers(), Json(ids))
}

/// Returns a radio whose next report has a certificate that `trust` does not accept.
pub async fn find_untrusted_radio(context: &Context, config: &ClusterConfig, trust: &TrustAnchors) -> Option<ServerId> {
    if !config.trust.is_rotating() || config.radios.is_empty() {
        return None;
    }
    let mut reports = context.monitor.radio_reports.0.subscribe();
    let receive_untrusted_report = async {
        loop {
            if let Ok(report) = reports.recv().await
                && report.radio_index < config.radios.len()
                && verify_certificate(trust, ServerRole::Radio, &report.certificate).is_err()
                && report.is_authentic(&config.trust)
            {
                return ServerId { role: ServerRole::Radio, index: report.radio_index };
            }
        }
    };
    tokio::time::timeout(RadioReport::TIMEOUT, receive_untrusted_report).await.ok()
}
